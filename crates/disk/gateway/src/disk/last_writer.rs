//! The disk's last writer as of the committed log.
//!
//! A relay is told the last writer when it opens a disk, and is fenced if it later finds another. The head's may be
//! that of a write which is then abandoned, so that the last writer would seem to change although nobody had written.

use std::collections::VecDeque;

use kelpie_types::Position;

/// The records that changed it and weren't known to be committed, each with the value before.
#[derive(Default)]
pub(super) struct WriterChanges(VecDeque<(Position, Option<u64>)>);

impl WriterChanges {
    pub fn note(&mut self, position: Position, before: Option<u64>, committed: Position) {
        self.0.push_back((position, before));
        while self.0.pop_front_if(|(position, _)| *position <= committed).is_some() {}
    }

    pub fn as_of(&self, committed: Position, head: Option<u64>) -> Option<u64> {
        self.0.iter().find(|(position, _)| *position > committed).map_or(head, |&(_, before)| before)
    }
}
