//! Which of an object's holders to read from, and how long to give it before another is asked too.
//!
//! The estimates of `peers` fade, so that a holder that was slow gets another chance. A guest shouldn't pay
//! for that each time. So a holder that has been far too slow is on probation: whatever is asked of it is
//! asked of the next holder as well, until it has answered several calls in a row in good time.

use std::cell::RefCell;
use std::time::Duration;

use kelpie_env::Lane;
use kelpie_epoch::Nodes;
use kelpie_peers::{Kind, Peers};
use kelpie_types::{BLOCK_SIZE, Map, NodeId, Partition};
use smallvec::SmallVec;

use super::lateness::Lateness;

const HEDGE_MIN: Duration = Duration::from_millis(2);
pub(super) const HEDGE_MAX: Duration = Duration::from_millis(250);
/// Each of these waits is as long again for this many blocks.
const BLOCKS_PER_WAIT: usize = 64;
/// A call that takes this long, while another holder serves its reads, is no mere hiccup.
const FAR_TOO_SLOW: Duration = Duration::from_millis(10);
const PROBATION_CALLS: u8 = 16;
/// With this many reads under way, the node's thread is what they wait for.
const DEEP_QUEUE: usize = 32;
/// It leaves a request time for another holder, if the first has died.
pub(super) const QUEUEING_MAX: Duration = Duration::from_secs(10);

/// The holders' estimates at one moment, each looked up once however many reads go out then.
pub(super) struct Ranking<'a> {
    peers: &'a Peers,
    lateness: &'a Lateness,
    is_queue_deep: bool,
    estimates: SmallVec<[(NodeId, Duration); 8]>,
}

impl<'a> Ranking<'a> {
    pub fn new(peers: &'a Peers, lateness: &'a Lateness, reads_under_way: usize) -> Self {
        Self { peers, lateness, is_queue_deep: reads_under_way >= DEEP_QUEUE, estimates: SmallVec::new() }
    }

    /// The holders, the most promising first. A read can join a message to those that are `being_asked`.
    pub fn holders(&mut self, partition: Partition, being_asked: impl Fn(NodeId) -> bool) -> Nodes {
        let view = self.peers.view();
        let homes = (!view.all_up()).then(|| view.homes(partition));
        let rank = |node| {
            let is_stand_in = homes.as_ref().is_some_and(|homes| !homes.contains(&node));
            // Writes are many more than reads, so they are usually the first to meet a holder that is frozen or slow.
            let is_late = self.lateness.is_suspect(node);
            ((is_stand_in, is_late, self.cost(node, being_asked(node))), node)
        };
        let mut ranked: SmallVec<[_; 3]> = view.holders(partition).into_iter().map(rank).collect();
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, node)| node).collect()
    }

    fn cost(&mut self, node: NodeId, is_being_asked: bool) -> Duration {
        let expected = self.expected(node);
        match node == self.peers.me() {
            // Its own store takes more of this node's thread than a share in a message does.
            true if self.is_queue_deep => expected * 4,
            // Otherwise its own copy saves a call, so it has to be clearly slower to be passed over.
            true => expected / 4,
            // Sharing a message saves a call too.
            false if is_being_asked => expected / 4,
            false => expected,
        }
    }

    fn expected(&mut self, node: NodeId) -> Duration {
        if let Some(&(_, expected)) = self.estimates.iter().find(|(other, _)| *other == node) {
            return expected;
        }
        let expected = self.peers.expected(node, Kind::Read);
        self.estimates.push((node, expected));
        expected
    }

    /// How much longer a read is waited for, because all of `holders` had long queues when last heard. Asking another
    /// would then only lengthen those, as when they share this node's full link.
    pub fn queueing(&self, holders: &[NodeId], blocks: usize) -> Duration {
        let backlogs = holders
            .iter()
            .map(|&node| self.peers.standing_backlog(node, Lane::for_holder(blocks * BLOCK_SIZE)));
        (2 * backlogs.min().unwrap_or_default()).min(QUEUEING_MAX)
    }

    pub fn hedge_delay(&mut self, node: NodeId, blocks: usize) -> Duration {
        for_blocks((self.expected(node) * 4).clamp(HEDGE_MIN, HEDGE_MAX), blocks)
    }
}

fn for_blocks(wait: Duration, blocks: usize) -> Duration {
    wait * (1 + blocks / BLOCKS_PER_WAIT) as u32
}

/// How many more calls each holder on probation has to answer in good time.
#[derive(Default)]
pub(super) struct Probation(RefCell<Map<NodeId, u8>>);

impl Probation {
    pub fn has(&self, node: NodeId) -> bool {
        self.0.borrow().contains_key(&node)
    }

    /// Takes in a call for `blocks` that has ended. It `was_overtaken` if no read was waiting for it by then.
    pub fn record(&self, node: NodeId, blocks: usize, took: Duration, was_overtaken: bool) {
        let mut calls_left = self.0.borrow_mut();
        if was_overtaken && took >= for_blocks(FAR_TOO_SLOW, blocks) {
            calls_left.insert(node, PROBATION_CALLS);
        } else if let Some(left @ 2..) = calls_left.get_mut(&node) {
            *left -= 1;
        } else {
            calls_left.remove(&node);
        }
    }
}
