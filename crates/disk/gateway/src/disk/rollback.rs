//! Reading a disk whose rollback no checkpoint covers yet. That checkpoint needs room, so reads can't wait for it.
//!
//! The disk is then some stored inode, and those stretches of the tail that no rollback has undone.

use std::collections::VecDeque;
use std::ops::Range;

use kelpie_inode::{Inode, Step};
use kelpie_types::{ObjectId, Position};

use super::session::Session;
use crate::dirty::DirtyMap;

const NOW: Position = Position(u64::MAX);

pub(super) struct Rollback {
    pub position: Position,
    /// The position of the snapshot that it went back to, and that one's root.
    pub snapshot: Position,
    pub root: Option<ObjectId>,
}

/// What the disk is made of.
pub(super) struct Lineage {
    /// A snapshot's, or else the last checkpoint's.
    pub inode: Option<Inode>,
    /// The positions of the records that lie over it, newest first.
    stretches: Vec<Range<Position>>,
}

impl Lineage {
    /// The records that lie over the inode, oldest first.
    pub fn steps<'a>(&self, tail: &'a VecDeque<Step>) -> impl Iterator<Item = &'a Step> {
        self.stretches.iter().rev().flat_map(|stretch| {
            let [start, end] =
                [stretch.start, stretch.end].map(|at| tail.partition_point(|step| step.position <= at));
            tail.range(start..end)
        })
    }
}

impl Session {
    /// As of the record at `end`, which no checkpoint covers.
    pub fn lineage(&self, mut end: Position) -> Lineage {
        let through = self.base.borrow().through;
        let mut stretches = Vec::new();
        for rollback in self.rollbacks.borrow().iter().rev().take_while(|it| it.position > through) {
            if rollback.position < end {
                stretches.push(rollback.position..end);
                end = rollback.snapshot;
                if end <= through {
                    return Lineage { inode: Some(Inode::stored(rollback.root)), stretches };
                }
            }
        }
        stretches.push(through..end);
        Lineage { inode: None, stretches }
    }

    /// The snapshot that the dirty map lies over, if that isn't the last checkpoint's inode.
    pub fn inode_rolled_back_to(&self) -> Option<Inode> {
        self.lineage(NOW).inode
    }

    /// Makes the dirty map anew from the tail, since it can't undo writes.
    pub fn rebuild_dirty_map(&self) {
        let (tail, mut dirty) = (self.tail.borrow(), DirtyMap::default());
        for run in self.lineage(NOW).steps(&tail).filter_map(|step| self.run_of(step)) {
            dirty.insert(run);
        }
        self.dirty.replace(dirty);
    }
}
