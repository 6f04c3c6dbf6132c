//! Watching neighbours over datagrams, apart from everything else that the node does.
//!
//! Only an answer to one of this life's recent pings counts as a sign of life. So a replayed datagram
//! proves nothing, and a node that can send but not hear is as silent as a dead one. Silence is counted
//! in pings, not in seconds, so a watcher that was paused has nothing to hold against anybody.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use kelpie_env::{Address, Datagrams, Rt, race};
use kelpie_epoch::{Identity, State};
use kelpie_types::{ClusterId, Life, NodeId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};

use crate::ledger::{Ledger, Stamp};
use crate::verdict::Ring;

const INTERVAL: Duration = Duration::from_millis(500);
/// A neighbour that missed this many pings in a row is suspected.
const MISSES_SUSPECT: u64 = 5;
/// A peer that missed fewer than this many is being heard.
const MISSES_HEARD: u64 = 2;
/// A beat that is this late shows that the watcher itself is slow.
const LATE: Duration = Duration::from_millis(750);
/// The node stops answering pings when its main thread has ignored this many beats.
const BEATS_STUCK: u64 = 20;
/// How many random nodes are told of each new epoch, besides the neighbours.
const NEWS_FANOUT: usize = 6;
const HINTS_QUEUED: usize = 4;

type Peer = (NodeId, Address);

/// Whom to ping during one epoch.
#[derive(Clone)]
pub struct Plan {
    cluster: ClusterId,
    stamp: Stamp,
    neighbours: Vec<Peer>,
    /// The other voters. Pinged while no neighbour answers, to learn on which side the fault is.
    witnesses: Vec<Peer>,
    /// Pinged once, to pass the epoch on.
    news: Vec<Peer>,
    /// Nodes that aren't up. Voters ping them in turn, in case they live on under a rival epoch.
    strays: Vec<Peer>,
}

impl Plan {
    pub fn new(ledger: &Ledger, me: NodeId, rt: &Rt) -> Self {
        let peers = |ids: &[NodeId]| -> Vec<Peer> {
            let others = ids.iter().filter(|&&id| id != me).filter_map(|&id| ledger.member(id));
            others.map(|member| (member.id, member.address.clone())).collect()
        };
        let anybody = |_| ledger.members[rt.random() as usize % ledger.members.len()].id;
        let mut news: Vec<_> = (0..NEWS_FANOUT).map(anybody).collect();
        let mut strays = Vec::new();
        if ledger.voters.contains(&me) {
            news.extend(&ledger.voters);
            strays.extend(ledger.members.iter().filter(|it| it.state != State::Up).map(|it| it.id));
        }
        Self {
            cluster: ledger.cluster,
            stamp: ledger.stamp(),
            neighbours: peers(&Ring::new(ledger).neighbours(me)),
            witnesses: peers(&ledger.voters),
            news: peers(&news),
            strays: peers(&strays),
        }
    }
}

/// What the heartbeats saw, sent to the main thread at every beat.
#[derive(Clone, Default)]
pub struct Findings {
    pub epoch: u64,
    pub suspects: Vec<NodeId>,
    /// At least half of the neighbours answer, so this node would not be marked down.
    pub well_heard: bool,
    /// Nobody answers.
    pub deaf: bool,
    /// A peer's epoch that has this node's number but another hash.
    pub rival: Option<Stamp>,
}

/// The main thread's end of the channels.
pub struct Inbox {
    pub findings: mpsc::Receiver<Findings>,
    /// Newer epochs, and who has them.
    pub hints: mpsc::Receiver<(u64, Address)>,
}

#[derive(Serialize, Deserialize)]
struct Datagram {
    cluster: ClusterId,
    stamp: Stamp,
    from: NodeId,
    address: Address,
    to: NodeId,
    is_answer: bool,
    /// The pinger's life and beat, which an answer echoes.
    challenge: (Life, u64),
}

/// The failure detector. It is `Send`, so that it can have a thread of its own.
pub struct Heartbeats {
    node: NodeId,
    life: Life,
    address: Address,
    plans: watch::Receiver<Option<Plan>>,
    findings: mpsc::Sender<Findings>,
    hints: mpsc::Sender<(u64, Address)>,
}

/// A peer that is pinged.
struct Watch {
    /// Its misses are counted from the beat after this.
    excused: u64,
    /// The latest beat that it answered.
    answered: Option<u64>,
}

enum Event {
    Beat,
    Plan(Option<Plan>),
    Datagram(bytes::Bytes),
}

struct Watcher {
    link: Heartbeats,
    socket: Rc<dyn Datagrams>,
    plan: Plan,
    beat: u64,
    beats_ignored: u64,
    beats_deaf: u64,
    watches: BTreeMap<NodeId, Watch>,
    rival: Option<Stamp>,
}

impl Heartbeats {
    pub(crate) fn new(identity: &Identity, address: Address) -> (Self, watch::Sender<Option<Plan>>, Inbox) {
        let (plan, plans) = watch::channel(None);
        let (findings, findings_out) = mpsc::channel(1);
        let (hints, hints_out) = mpsc::channel(HINTS_QUEUED);
        let heartbeats = Self { node: identity.node, life: identity.life, address, plans, findings, hints };
        (heartbeats, plan, Inbox { findings: findings_out, hints: hints_out })
    }

    /// Silent until the node has joined. Ends when the [`Membership`](crate::Membership) is gone.
    pub async fn run(self, rt: Rt, socket: Rc<dyn Datagrams>) {
        let mut plans = self.plans.clone();
        let mut next_plan = async move || {
            plans.changed().await.ok()?;
            plans.borrow_and_update().clone()
        };
        let Some(plan) = next_plan().await else { return };
        let mut watcher = Watcher::new(self, socket.clone(), plan);
        // The first beat comes early, so that a node that was down can soon ask to be up.
        let mut due = rt.now() + rt.jitter(INTERVAL / 5);
        let mut timer = rt.sleep_until(due);
        loop {
            let input = race(next_plan().map(Event::Plan), socket.receive().map(Event::Datagram));
            match race((&mut timer).map(|()| Event::Beat), input).await {
                Event::Beat => {
                    watcher.beat(rt.now() - due > LATE);
                    due = rt.now() + INTERVAL;
                    timer = rt.sleep_until(due);
                }
                Event::Plan(Some(plan)) => watcher.follow(plan),
                Event::Plan(None) => return,
                Event::Datagram(bytes) => watcher.receive(&bytes),
            }
        }
    }
}

impl Watcher {
    fn new(link: Heartbeats, socket: Rc<dyn Datagrams>, plan: Plan) -> Self {
        let watches = BTreeMap::new();
        let mut watcher = Self {
            link,
            socket,
            plan: plan.clone(),
            beat: 0,
            beats_ignored: 0,
            beats_deaf: 0,
            watches,
            rival: None,
        };
        watcher.follow(plan);
        watcher
    }

    fn send(&self, (to, address): &Peer, is_answer: bool, challenge: (Life, u64)) {
        let (cluster, stamp, from) = (self.plan.cluster, self.plan.stamp, self.link.node);
        let datagram = Datagram {
            cluster,
            stamp,
            from,
            address: self.link.address.clone(),
            to: *to,
            is_answer,
            challenge,
        };
        self.socket.send(address, &codec::encode(&datagram));
    }

    fn ping<'a>(&self, peers: impl IntoIterator<Item = &'a Peer>) {
        peers.into_iter().for_each(|peer| self.send(peer, false, (self.link.life, self.beat)));
    }

    fn follow(&mut self, plan: Plan) {
        let mut before = std::mem::take(&mut self.watches);
        // A witness wasn't being pinged, so its silence means nothing if it becomes a neighbour.
        before.retain(|&id, _| self.plan.neighbours.iter().any(|peer| peer.0 == id));
        for (id, _) in plan.neighbours.iter().chain(&plan.witnesses) {
            let fresh = Watch { excused: self.beat, answered: None };
            self.watches.entry(*id).or_insert_with(|| before.remove(id).unwrap_or(fresh));
        }
        self.plan = plan;
        self.ping(self.plan.neighbours.iter().chain(&self.plan.news));
    }

    fn receive(&mut self, bytes: &[u8]) {
        let Ok(datagram) = codec::decode::<Datagram>(bytes) else { return };
        let Datagram { cluster, stamp, from, address, to, is_answer, challenge: (life, beat) } = datagram;
        if cluster != self.plan.cluster || to != self.link.node {
            return;
        }
        if stamp.number > self.plan.stamp.number {
            // If the queue is full, a fetch is on its way already.
            let _ = self.link.hints.try_send((stamp.number, address.clone()));
        }
        if !is_answer {
            if self.beats_ignored < BEATS_STUCK {
                self.send(&(from, address), true, (life, beat));
            }
        } else if life == self.link.life && beat <= self.beat {
            if let Some(watch) = self.watches.get_mut(&from) {
                watch.answered = watch.answered.max(Some(beat));
            }
            if stamp.number == self.plan.stamp.number && stamp != self.plan.stamp {
                self.rival = Some(stamp);
            }
        }
    }

    fn count_heard(&self, peers: &[Peer]) -> usize {
        let recent = |beat| self.beat - beat < MISSES_HEARD;
        peers.iter().filter(|(id, _)| self.watches[id].answered.is_some_and(recent)).count()
    }

    fn beat(&mut self, late: bool) {
        if late {
            self.watches.values_mut().for_each(|watch| watch.excused = self.beat);
        }
        let neighbours = &self.plan.neighbours;
        let heard = self.count_heard(neighbours);
        // With a single neighbour there may be nobody else to hear.
        let alone = heard == 0 && neighbours.len() + self.plan.witnesses.len() > 1;
        let deaf = alone && self.count_heard(&self.plan.witnesses) == 0;
        self.beats_deaf = if deaf { self.beats_deaf + 1 } else { 0 };
        if self.beats_deaf > MISSES_HEARD {
            // The fault is probably here. When it ends, the others need time to be heard again.
            self.watches.values_mut().for_each(|watch| watch.excused = self.beat);
        }
        let misses = |watch: &Watch| self.beat - watch.excused.max(watch.answered.unwrap_or(0));
        let suspects = neighbours.iter().map(|peer| peer.0);
        let findings = Findings {
            epoch: self.plan.stamp.number,
            suspects: suspects.filter(|id| !deaf && misses(&self.watches[id]) >= MISSES_SUSPECT).collect(),
            well_heard: 2 * heard >= neighbours.len(),
            deaf: self.beats_deaf > MISSES_HEARD,
            rival: self.rival.take(),
        };
        let taken = self.link.findings.try_send(findings).is_ok();
        self.beats_ignored = if taken { 0 } else { self.beats_ignored + 1 };

        self.beat += 1;
        self.ping(neighbours);
        if alone {
            self.ping(self.plan.witnesses.iter().filter(|witness| !neighbours.contains(witness)));
        }
        self.ping(self.plan.strays.get(self.beat as usize % self.plan.strays.len().max(1)));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use super::*;

    /// Keeps what is sent, and receives nothing.
    #[derive(Default)]
    struct Tap(RefCell<Vec<Vec<u8>>>);

    impl Datagrams for Tap {
        fn send(&self, _: &Address, datagram: &[u8]) {
            self.0.borrow_mut().push(datagram.to_vec());
        }
        fn receive(&self) -> kelpie_env::Local<'_, bytes::Bytes> {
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
            let identity = Identity { node: NodeId(index), life: Life(life), lineage: Vec::new() };
            let (link, _, inbox) = Heartbeats::new(&identity, "a:1".into());
            let plan = Plan::new(&Ledger::sample(3, 1), identity.node, &kelpie_fake::World::new(1).rt());
            let tap = Rc::new(Tap::default());
            let mut watcher = Watcher::new(link, tap.clone(), plan);
            watcher.beat(false);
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
            let _ = self.inbox.findings.try_recv();
            self.watcher.beat(late);
            self.inbox.findings.try_recv().expect("every beat has findings").suspects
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
        (0..BEATS_STUCK).for_each(|_| stuck.watcher.beat(false));
        assert!(watcher.exchange(&mut [&mut stuck]).is_empty());
        stuck.beat(false);
        watcher.beat(false);
        assert!(!watcher.exchange(&mut [&mut stuck]).is_empty());
    }
}
