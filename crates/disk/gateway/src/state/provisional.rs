//! The disk's size, its last writer and its count of relays' writes, as of the committed log.
//!
//! The head's may be those of a record that is then abandoned. A write could then land beyond the real end. And a relay
//! refuses its guest if it later finds another writer or a lower count, although nothing was written or lost.

use std::collections::VecDeque;

use kelpie_inode::{Guests, Meta};
use kelpie_types::Position;

use super::DiskState;

/// What the records that may not be committed have changed.
#[derive(Default)]
pub(super) struct Provisional {
    growths: Changes<u64>,
    guests: Changes<Guests>,
}

/// Each record that changed a value, with the value before it.
#[derive(Default)]
struct Changes<T>(VecDeque<(Position, T)>);

impl<T: Copy> Changes<T> {
    fn push(&mut self, position: Position, before: T, committed: Position) {
        while self.0.pop_front_if(|(position, _)| *position <= committed).is_some() {}
        self.0.push_back((position, before));
    }

    /// The values before each uncommitted change, oldest first.
    fn after(&self, committed: Position) -> impl Iterator<Item = T> {
        self.0
            .range(self.0.partition_point(|&(position, _)| position <= committed)..)
            .map(|&(_, before)| before)
    }
}

impl Provisional {
    /// Notes what `change` does to the head, for the record at `position`.
    pub fn watch(
        &mut self,
        head: &mut Meta,
        position: Position,
        committed: Position,
        change: impl FnOnce(&mut Meta),
    ) {
        let (size, guests) = (head.size, head.guests);
        change(head);
        if head.size > size {
            self.growths.push(position, size, committed);
        }
        if head.guests != guests {
            self.guests.push(position, guests, committed);
        }
    }
}

impl DiskState {
    pub fn committed_size(&self) -> u64 {
        self.provisional.growths.after(self.log.committed()).fold(self.head.size, u64::min)
    }

    pub fn committed_guests(&self) -> Guests {
        self.provisional.guests.after(self.log.committed()).next().unwrap_or(self.head.guests)
    }
}
