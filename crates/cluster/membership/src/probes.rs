//! Trying whether data gets through to each neighbour, which heartbeats can't show.
//!
//! A probe is a large call, which the neighbour answers only after a large call back. So it fails if either
//! end can't connect to the other, or if large packets are lost in either direction, and both ends see the
//! same. Probes have a lane of their own, and a late answer counts. But they wait for the CPU like any call, so a
//! link's rounds are longer while the heartbeats say that either end is busy.
//!
//! A gateway-only node is probed by those that watch it. It sends probes itself only while it is sick, to learn when
//! that has ended.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Address, FULL_PACKET};
use kelpie_epoch::Sickness;
use kelpie_types::NodeId;

use crate::node::Node;
use crate::verdict::Ring;
use crate::wire::{Answer, Ask};

const ROUND: Duration = Duration::from_secs(1);
/// A link that works is left alone for this many rounds.
const ROUNDS_SKIPPED: u32 = 4;
/// A link is blocked after this many probes with no answer: as long as a main thread may be stuck.
const UNANSWERED_BLOCKED: u32 = 10;
const PROBE_TIMEOUT: Duration = ROUND.saturating_mul(UNANSWERED_BLOCKED);
/// With more than this unanswered, a link no longer counts as working, though it isn't blocked yet.
const UNANSWERED_WORKING: u32 = 3;
/// How many answers in a row show that a link which was blocked has been mended.
const ANSWERS_MENDED: u32 = 3;
/// A probe takes a main thread up to this many turns, and one that is all but stuck takes [`PROBE_TIMEOUT`] for each.
const BUSY_STRETCH: u32 = 8;

/// Counts rounds and not seconds, so that a node which was paused has nothing to hold against anybody.
#[derive(Default)]
struct Link {
    rounds_to_skip: u32,
    rounds_since_probe: u32,
    /// Probes sent since the last answer.
    unanswered: u32,
    /// Answers since the link last stopped working.
    answers: u32,
}

impl Link {
    /// Counts a round, and says whether a probe is to be sent in it. Unanswered ones are `stretch` rounds apart.
    fn begin_round(&mut self, stretch: u32) -> bool {
        if let Some(left) = self.rounds_to_skip.checked_sub(1) {
            self.rounds_to_skip = left;
            return false;
        }
        self.rounds_since_probe += 1;
        if self.unanswered > 0 && self.rounds_since_probe < stretch {
            return false;
        }
        self.rounds_since_probe = 0;
        self.unanswered = self.unanswered.saturating_add(1);
        if self.unanswered > UNANSWERED_WORKING {
            self.answers = 0;
        }
        true
    }
}

/// The link to each neighbour.
#[derive(Default)]
pub struct Links {
    /// The epoch whose neighbours these are. It is 0 until the first round.
    epoch: u64,
    by_node: BTreeMap<NodeId, Link>,
    /// To the gateway-only nodes that this one watches. They say nothing of its own health.
    wards: BTreeMap<NodeId, Link>,
}

fn blocked(links: &BTreeMap<NodeId, Link>) -> impl Iterator<Item = NodeId> {
    links.iter().filter(|(_, link)| link.unanswered > UNANSWERED_BLOCKED).map(|(&node, _)| node)
}

fn follow(links: &mut BTreeMap<NodeId, Link>, nodes: Vec<NodeId>, draw: impl Fn() -> u32) {
    links.retain(|node, _| nodes.contains(node));
    for node in nodes {
        // Out of step with the other links.
        links.entry(node).or_insert_with(|| Link { rounds_to_skip: draw(), ..Link::default() });
    }
}

impl Links {
    /// The neighbours to accuse. If no link works, the fault is probably here.
    pub fn suspects(&self) -> Vec<NodeId> {
        let some_link_works = self.by_node.values().any(|link| link.answers > 0);
        blocked(&self.by_node).chain(blocked(&self.wards)).filter(|_| some_link_works).collect()
    }

    pub fn are_mostly_blocked(&self) -> bool {
        2 * blocked(&self.by_node).count() > self.by_node.len()
    }

    /// Whether too few neighbours would accuse this node to have it marked down again.
    pub fn are_mended(&self) -> bool {
        let mended = self.by_node.values().filter(|link| link.answers >= ANSWERS_MENDED).count();
        self.epoch > 0 && 2 * mended >= self.by_node.len()
    }
}

impl Node {
    pub async fn probe_neighbours(self: Rc<Self>) {
        let rt = &self.env.rt;
        loop {
            // The neighbour may be a voter, with everybody's calls ahead of the probe.
            rt.sleep(ROUND + self.timeout_slack() / 2).await;
            let (ledger, findings, mut links) =
                (self.ledger(), self.findings.borrow(), self.links.borrow_mut());
            let (me, Links { epoch, by_node, wards }) = (self.identity.node, &mut *links);
            if self.config.gateway_only && ledger.sickness(me) != Some(Sickness::Network) {
                *links = Links::default();
                continue;
            }
            if std::mem::replace(epoch, ledger.number) != ledger.number {
                let draw = || rt.random() as u32 % (ROUNDS_SKIPPED + 1);
                let ring = Ring::new(&ledger);
                follow(by_node, ring.neighbours(me), draw);
                follow(wards, ring.wards(&ledger, me), draw);
            }
            for (&node, link) in by_node.iter_mut().chain(wards) {
                // That is for the heartbeats to judge. Once they are heard again, probes start afresh.
                if findings.deaf || findings.suspects.contains(&node) {
                    *link = Link::default();
                } else if link.begin_round(self.stretch(node)) {
                    let address = self.address_of(ledger.member(node).expect("neighbours are members"));
                    rt.spawn(self.clone().probe(node, address));
                }
            }
        }
    }

    /// How many times as long as usual the link to `node` is given.
    fn stretch(&self, node: NodeId) -> u32 {
        let busy = &self.findings.borrow().busy;
        if busy.contains(&node) || busy.contains(&self.identity.node) { BUSY_STRETCH } else { 1 }
    }

    async fn probe(self: Rc<Self>, node: NodeId, address: Address) {
        if !self.send_probe(node, &address, true).await {
            return;
        }
        let is_sick = self.ledger().sickness(self.identity.node) == Some(Sickness::Network);
        let Links { by_node, wards, .. } = &mut *self.links.borrow_mut();
        if let Some(link) = by_node.get_mut(&node).or(wards.get_mut(&node)) {
            let rounds_to_skip = if is_sick { 0 } else { ROUNDS_SKIPPED };
            *link = Link { rounds_to_skip, answers: link.answers.saturating_add(1), ..Link::default() };
        }
        if is_sick {
            self.changed.notify();
        }
    }

    /// Says whether `node` answered, after calling back if it was asked to.
    pub async fn send_probe(self: &Rc<Self>, node: NodeId, address: &Address, call_back: bool) -> bool {
        let probe = Ask::Probe { call_back, padding: Bytes::from_static(&FULL_PACKET) };
        let reply = self.ask(address, probe, PROBE_TIMEOUT * self.stretch(node) + self.timeout_slack()).await;
        reply.is_ok_and(|reply| reply.from.node == node && matches!(reply.body, Answer::Probed(true)))
    }
}
