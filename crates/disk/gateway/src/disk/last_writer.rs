//! The disk's last writer, and its count of relays' writes, as of the committed log.
//!
//! A relay is told both, and refuses its guest if it later finds another writer or a lower count. The head's may be
//! those of a write which is then abandoned, so that they would seem to change although nothing was written or lost.

use std::collections::VecDeque;

use kelpie_inode::Guests;
use kelpie_types::Position;

use super::session::Session;

/// The records that changed either and weren't known to be committed, each with the values before.
#[derive(Default)]
pub(super) struct WriterChanges(VecDeque<(Position, Guests)>);

impl WriterChanges {
    pub fn note(&mut self, position: Position, before: Guests, committed: Position) {
        self.0.push_back((position, before));
        while self.0.pop_front_if(|(position, _)| *position <= committed).is_some() {}
    }
}

impl Session {
    pub(super) fn committed_guests(&self) -> Guests {
        let (changes, committed) = (&self.writer_changes.borrow().0, self.writer.committed());
        let first_uncommitted = changes.get(changes.partition_point(|&(position, _)| position <= committed));
        first_uncommitted.map_or_else(|| self.head.borrow().guests, |&(_, before)| before)
    }
}
