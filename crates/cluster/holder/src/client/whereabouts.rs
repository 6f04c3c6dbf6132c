//! Which nodes are likely to have a partition's copies, when its holders don't. These are only hints.

use std::cell::RefCell;

use kelpie_types::{COPIES, Map, NodeId, Partition};
use smallvec::SmallVec;

use super::Objects;
use crate::NEAR_NODES;

/// Enough for all the stripes of 128 disks of 100 GiB.
const PARTITIONS_MAX: usize = 4096;

/// Where each partition's copies were last found, the latest first.
#[derive(Default)]
pub(super) struct Whereabouts(RefCell<Map<Partition, SmallVec<[NodeId; COPIES]>>>);

impl Whereabouts {
    pub fn of(&self, partition: Partition) -> SmallVec<[NodeId; COPIES]> {
        self.0.borrow().get(&partition).cloned().unwrap_or_default()
    }

    pub fn note(&self, partition: Partition, node: NodeId) {
        let mut known = self.0.borrow_mut();
        if known.len() >= PARTITIONS_MAX && !known.contains_key(&partition) {
            known.clear();
        }
        let nodes = known.entry(partition).or_default();
        nodes.retain(|other| *other != node);
        nodes.truncate(COPIES - 1);
        nodes.insert(0, node);
    }
}

impl Objects {
    /// Those that are up and worth asking before everybody is, the likeliest first. Placement passes over a node that
    /// is draining, though it keeps its copies until they have been handed on.
    pub(super) fn likely_nodes(&self, partition: Partition) -> Vec<NodeId> {
        let (view, mut likely) = (self.peers.view(), Vec::new());
        let draining = view.members.iter().filter(|member| member.draining).map(|member| member.id);
        let remembered = self.whereabouts.of(partition);
        for node in remembered.into_iter().chain(view.first_up(partition, NEAR_NODES)).chain(draining) {
            if view.is_up(node) && !likely.contains(&node) {
                likely.push(node);
            }
        }
        likely
    }
}
