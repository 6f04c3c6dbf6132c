//! Watchers that are handed each other's datagrams, beat by beat.

use std::cell::RefCell;

use super::watcher::{BEATS_STUCK, MISSES_SUSPECT};
use super::*;
use crate::ledger::Ledger;

/// Keeps what is sent, and receives nothing.
#[derive(Default)]
struct Tap(RefCell<Vec<Vec<u8>>>);

impl Datagrams for Tap {
    fn send(&self, _: &Address, datagram: &[u8]) {
        self.0.borrow_mut().push(datagram.to_vec());
    }
    fn receive(&self) -> kelpie_env::Local<'_, Bytes> {
        Box::pin(std::future::pending())
    }
}

struct Rig {
    watcher: Watcher,
    tap: Rc<Tap>,
    inbox: Inbox,
}

impl Rig {
    /// Node `index` of three.
    fn new(index: u64, life: u64) -> Self {
        let identity = Identity { node: NodeId(index), life: Life(life) };
        let (link, _, inbox) = Heartbeats::new(&identity, "a:1".into());
        let plan = Plan::new(&Ledger::sample(3, 1), identity.node, &kelpie_sim_env::World::new(1).rt());
        let tap = Rc::new(Tap::default());
        let mut watcher = Watcher::new(link, tap.clone(), plan);
        watcher.beat(Duration::ZERO);
        Self { watcher, tap, inbox }
    }

    /// Pings `peers`, and gives their answers.
    fn exchange(&mut self, peers: &mut [&mut Rig]) -> Vec<Vec<u8>> {
        let (pings, mut answers) = (self.tap.0.take(), Vec::new());
        for peer in peers {
            peer.tap.0.take();
            pings.iter().for_each(|ping| peer.watcher.receive(ping));
            answers.extend(peer.tap.0.take());
        }
        answers.iter().for_each(|answer| self.watcher.receive(answer));
        answers
    }

    fn beat(&mut self, late: bool) -> Vec<NodeId> {
        let _ = self.inbox.findings.findings.try_recv();
        self.watcher.beat(if late { 2 * LATE } else { Duration::ZERO });
        self.inbox.findings.findings.try_recv().expect("every beat has findings").suspects
    }
}

#[test]
fn replayed_answers_keep_nobody_alive() {
    let (mut one, mut two) = (Rig::new(1, 1), Rig::new(2, 2));
    let mut watcher = Rig::new(0, 10);
    let mut recorded = Vec::new();
    for _ in 0..10 {
        recorded.extend(watcher.exchange(&mut [&mut one, &mut two]));
        assert_eq!(watcher.beat(false), []);
    }
    for mut watcher in [watcher, Rig::new(0, 11)] {
        let mut suspects = Vec::new();
        for _ in 0..MISSES_SUSPECT {
            watcher.exchange(&mut [&mut one]);
            recorded.iter().for_each(|answer| watcher.watcher.receive(answer));
            suspects = watcher.beat(false);
        }
        assert_eq!(suspects, [NodeId(2)]);
    }
}

#[test]
fn a_slow_or_deaf_watcher_accuses_nobody() {
    let (mut slow, mut deaf, mut one) = (Rig::new(0, 1), Rig::new(0, 2), Rig::new(1, 3));
    for beat in 0..30 {
        slow.exchange(&mut [&mut one]);
        assert_eq!(slow.beat(beat % 3 == 0), []);
        assert_eq!(deaf.beat(false), []);
    }
}

#[test]
fn a_node_whose_main_thread_is_stuck_stops_answering() {
    let (mut watcher, mut stuck) = (Rig::new(0, 1), Rig::new(1, 2));
    (0..BEATS_STUCK).for_each(|_| stuck.watcher.beat(Duration::ZERO));
    assert!(watcher.exchange(&mut [&mut stuck]).is_empty());
    stuck.beat(false);
    watcher.beat(false);
    assert!(!watcher.exchange(&mut [&mut stuck]).is_empty());
}

/// Bug 2330.
#[test]
fn a_node_whose_main_thread_works_through_a_long_queue_goes_on_answering() {
    let (mut watcher, mut busy) = (Rig::new(0, 1), Rig::new(1, 2));
    for _ in 0..2 * BEATS_STUCK {
        busy.inbox.has_worked.store(true, Relaxed);
        busy.watcher.beat(Duration::ZERO);
    }
    assert!(!watcher.exchange(&mut [&mut busy]).is_empty());
}

/// Bug 1582.
#[test]
fn answers_that_queue_count_for_as_long_as_calls_would_wait() {
    for slack in [0, 10] {
        let (mut watcher, mut one, mut slow) = (Rig::new(0, 1), Rig::new(1, 2), Rig::new(2, 3));
        watcher.inbox.findings.slack_beats.store(slack, Relaxed);
        let mut queue = std::collections::VecDeque::new();
        // The link carries half of what is sent, so each answer is a beat older than the last.
        let first_suspected = (0..100).find(|beat| {
            queue.push_back(watcher.tap.0.borrow().clone());
            watcher.exchange(&mut [&mut one]);
            if beat % 2 == 0 {
                watcher.tap.0.replace(queue.pop_front().unwrap());
                watcher.exchange(&mut [&mut slow]);
            }
            watcher.beat(false) == [NodeId(2)]
        });
        assert_eq!(first_suspected, Some(2 * (MISSES_SUSPECT + slack - 1) + MISSES_SUSPECT));
    }
}
