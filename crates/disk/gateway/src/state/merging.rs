//! The slots whose layers may be merged now, because a guest's write to them waits for the next checkpoint anyway.

use std::collections::VecDeque;

use kelpie_inode::{Op, Step, slot_runs};
use kelpie_types::{Set, Slot};

use super::DiskState;

/// Each checkpoint empties it. What is left of a slot then waits for the next write to it.
#[derive(Default)]
pub(super) struct MergeQueue {
    written: Set<Slot>,
    /// Those of them that are yet to be looked at.
    waiting: VecDeque<Slot>,
}

impl DiskState {
    /// For a guest's record.
    pub(super) fn queue_merges(&mut self, step: &Step) {
        let blocks = step.blocks().filter(|_| !matches!(step.op, Op::Zero { .. }));
        for (slot, _) in blocks.into_iter().flat_map(slot_runs) {
            if self.merges.written.insert(slot) {
                self.merges.waiting.push_back(slot);
                self.signals.merge_due.notify();
            }
        }
    }

    pub fn has_slot_to_merge(&self) -> bool {
        !self.merges.waiting.is_empty()
    }

    pub fn take_slot_to_merge(&mut self) -> Option<Slot> {
        // Until the disk's clones are known, nothing that is copied would be freed.
        if self.head.may_lack_holds() { None } else { self.merges.waiting.pop_front() }
    }

    pub fn may_merge(&self, slot: Slot) -> bool {
        let is_tight = self.is_out_of_space() || self.is_short_of_log_space() || self.share().is_due();
        self.merges.written.contains(&slot) && !is_tight
    }
}
