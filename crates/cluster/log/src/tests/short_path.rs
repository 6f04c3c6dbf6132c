//! A call on the short path ends once, and as its policy would have ended it.

use std::cell::RefCell;

use kelpie_env::{Instant, Rt};
use kelpie_peers::{CallError, Caller, Once, Outcome, Recipient, Reliable};

use super::*;
use crate::messages::Confirm;

const LIMIT: Duration = Duration::from_secs(2);
const MILLISECOND: Duration = Duration::from_millis(1);

/// How each call ended, and how long it took.
type Endings = Rc<RefCell<Vec<(Result<(), CallError>, Duration)>>>;

struct Noted(Endings, Rt, Instant);

impl Recipient for Noted {
    type Call = Confirm;

    fn receive(self, outcome: Outcome<Confirm>) {
        self.0.borrow_mut().push((outcome.map(drop), self.1.now() - self.2));
    }
}

/// Node 0 calls `to` between the two changes, the second of which comes `after` so long.
fn call(
    to: u64,
    is_reliable: bool,
    before: impl FnOnce(&Rig),
    (after, change): (Duration, fn(&Rig)),
) -> (Result<(), CallError>, Duration) {
    let ((rig, _writer), endings) = (Rig::new(0), Endings::default());
    let peers = rig.nodes[0].logs.peers();
    let (caller, noted) = (Caller::new(peers), Noted(endings.clone(), peers.rt().clone(), peers.rt().now()));
    let confirm = Confirm { logs: Vec::new(), direct: false, padding: Bytes::new(), consents: Vec::new() };
    before(&rig);
    match is_reliable {
        true => caller.send_reliably(NodeId(to), confirm, Reliable(LIMIT), noted),
        false => caller.send(NodeId(to), confirm, Once(LIMIT), noted),
    }
    assert_eq!(*endings.borrow(), []);
    rig.world.run_for(after);
    change(&rig);
    rig.world.run_for(4 * LIMIT);
    let [ending] = endings.take()[..] else { panic!("it didn't end just once") };
    ending
}

fn pause(rig: &Rig) {
    rig.nodes[1].process.pause();
}

fn resume(rig: &Rig) {
    rig.nodes[1].process.resume();
}

#[test]
fn a_late_reply_counts_until_the_timeout() {
    for after in [0, 199, 200, 201, 1900].map(|millis| millis * MILLISECOND) {
        let (outcome, took) = call(1, false, pause, (after, resume));
        assert!(outcome.is_ok() && took < after + 2 * MILLISECOND, "{outcome:?} in {took:?}");
    }
    let (outcome, took) = call(1, false, pause, (LIMIT + SLOW, resume));
    assert_eq!((outcome, took.as_millis()), (Err(CallError::TimedOut), LIMIT.as_millis()));
}

#[test]
fn only_a_reliable_call_is_sent_again_when_it_is_lost() {
    let cut = |rig: &Rig| rig.world.cut(&rig.nodes[0].machine, &rig.nodes[1].machine);
    let heal: fn(&Rig) = |rig| rig.world.heal();
    assert_eq!(call(1, false, cut, (SLOW, heal)).0, Err(CallError::TimedOut));
    let (outcome, took) = call(1, true, cut, (SLOW, heal));
    assert!(outcome.is_ok() && took < 2 * SLOW, "{outcome:?} in {took:?}");
}

#[test]
fn an_error_is_told_at_once() {
    let (outcome, took) = call(1, false, |rig| rig.nodes[1].process.kill(), (SLOW, |_| {}));
    assert!(matches!(outcome, Err(CallError::Net(_))) && took < 2 * MILLISECOND, "{outcome:?} in {took:?}");
    assert_eq!(call(9, false, |_| {}, (SLOW, |_| {})).0, Err(CallError::NoSuchNode));
}

#[test]
fn a_request_from_a_barred_node_is_refused() {
    let bar = |rig: &Rig| {
        let mut epoch = Epoch::clone(&rig.views.borrow());
        epoch.number += 1;
        epoch.barred.extend([NodeId(0)]);
        rig.views.send_replace(View::new(epoch));
    };
    assert_eq!(call(1, false, bar, (SLOW, |_| {})).0, Err(CallError::NoSuchNode));
}
