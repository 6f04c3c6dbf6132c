//! The disk's size, its last writer and its count of relays' writes, as of the committed log.
//!
//! The head's may be those of a record that is then abandoned. A write could then land beyond the real end. And a relay
//! refuses its guest if it later finds another writer or a lower count, although nothing was written or lost.

use std::cell::RefCell;
use std::collections::VecDeque;

use kelpie_inode::{Guests, Meta};
use kelpie_types::Position;

use crate::session::Session;

/// What the records that may not be committed have changed.
#[derive(Default)]
pub(crate) struct Provisional {
    growths: Changes<u64>,
    guests: Changes<Guests>,
}

/// Each record that changed a value, with the value before it.
#[derive(Default)]
struct Changes<T>(RefCell<VecDeque<(Position, T)>>);

impl<T> Changes<T> {
    fn after(&self, committed: Position) -> std::cell::RefMut<'_, VecDeque<(Position, T)>> {
        let mut changes = self.0.borrow_mut();
        while changes.pop_front_if(|(position, _)| *position <= committed).is_some() {}
        changes
    }
}

impl Provisional {
    /// Notes what `change` does to the head, for the record at `position`.
    pub fn watch(
        &self,
        head: &mut Meta,
        position: Position,
        committed: Position,
        change: impl FnOnce(&mut Meta),
    ) {
        let (size, guests) = (head.size, head.guests);
        change(head);
        if head.size > size {
            self.growths.after(committed).push_back((position, size));
        }
        if head.guests != guests {
            self.guests.after(committed).push_back((position, guests));
        }
    }
}

impl Session {
    pub fn committed_size(&self) -> u64 {
        let growths = self.provisional.growths.after(self.writer.committed());
        growths.iter().map(|&(_, before)| before).fold(self.head.borrow().size, u64::min)
    }

    pub(crate) fn committed_guests(&self) -> Guests {
        let changes = self.provisional.guests.after(self.writer.committed());
        changes.front().map_or_else(|| self.head.borrow().guests, |&(_, before)| before)
    }
}
