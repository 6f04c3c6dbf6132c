//! Reading a disk whose rollback no checkpoint covers yet. That checkpoint needs room, so reads can't wait for it.
//!
//! The disk is then some stored inode, and those stretches of the tail that no rollback has undone.

use std::collections::VecDeque;
use std::ops::Range;

use kelpie_inode::{Inode, Step};
use kelpie_types::{ObjectId, Position};

pub(crate) const NOW: Position = Position(u64::MAX);

pub(super) struct Rollback {
    pub position: Position,
    /// The position of the snapshot that it went back to, and that one's root.
    pub snapshot: Position,
    pub root: Option<ObjectId>,
}

/// What the disk is made of.
pub(crate) struct Lineage {
    /// A snapshot's, or else the last checkpoint's.
    pub inode: Option<Inode>,
    /// The positions of the records that lie over it, newest first.
    stretches: Vec<Range<Position>>,
}

impl Lineage {
    /// Follows the `rollbacks` of a tail from the end of `tail` back to its start.
    pub(super) fn trace(rollbacks: &[Rollback], tail: Range<Position>) -> Self {
        let (mut stretches, mut end) = (Vec::new(), tail.end);
        for rollback in rollbacks.iter().rev() {
            if rollback.position < end {
                stretches.push(rollback.position..end);
                end = rollback.snapshot;
                if end <= tail.start {
                    return Self { inode: Some(Inode::stored(rollback.root)), stretches };
                }
            }
        }
        stretches.push(tail.start..end);
        Self { inode: None, stretches }
    }

    /// The records that lie over the inode, oldest first.
    pub fn steps<'a>(&self, tail: &'a VecDeque<Step>) -> impl Iterator<Item = &'a Step> {
        self.stretches.iter().rev().flat_map(|stretch| {
            let [start, end] =
                [stretch.start, stretch.end].map(|at| tail.partition_point(|step| step.position <= at));
            tail.range(start..end)
        })
    }
}
