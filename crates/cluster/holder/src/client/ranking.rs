//! Which of an object's holders to read from, and how long to give it before another is asked too.

use std::time::Duration;

use kelpie_env::Lane;
use kelpie_epoch::Nodes;
use kelpie_peers::{Hedge, Kind, Peers};
use kelpie_types::{BLOCK_SIZE, NodeId, Partition};
use smallvec::SmallVec;

/// With this many reads under way, the node's thread is what they wait for.
const DEEP_QUEUE: usize = 32;
/// It leaves a request time for another holder, if the first has died.
pub(super) const QUEUEING_MAX: Duration = Duration::from_secs(10);

/// The holders' estimates at one moment, each looked up once however many reads go out then.
pub(super) struct Ranking<'a> {
    peers: &'a Peers,
    is_queue_deep: bool,
    estimates: SmallVec<[(NodeId, Duration); 8]>,
}

impl<'a> Ranking<'a> {
    pub fn new(peers: &'a Peers, reads_under_way: usize) -> Self {
        Self { peers, is_queue_deep: reads_under_way >= DEEP_QUEUE, estimates: SmallVec::new() }
    }

    /// The holders, the most promising first. A read can join a message to those that are `being_asked`.
    pub fn holders(&mut self, partition: Partition, being_asked: impl Fn(NodeId) -> bool) -> Nodes {
        let view = self.peers.view();
        let homes = (!view.all_up()).then(|| view.homes(partition));
        let rank = |node| {
            let is_stand_in = homes.as_ref().is_some_and(|homes| !homes.contains(&node));
            // Writes are many more than reads, so they are usually the first to meet a holder that is frozen or slow.
            let is_late = self.peers.stores().is_suspect(node);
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
        Hedge::Read { blocks }.after(self.expected(node))
    }
}
