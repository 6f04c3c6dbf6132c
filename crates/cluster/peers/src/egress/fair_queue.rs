//! Disks take turns by bytes: self-clocked fair queueing, with credit for a burst.
//!
//! Each transfer is tagged with the virtual time at which it would end if every waiting disk were served at the same
//! rate, and the lowest tag goes first. So a disk's transfers keep their order, and a short one passes long ones.
//!
//! A disk that has been quiet starts some way back in virtual time. Say that a backup is streaming, and a database
//! writes 2 MiB and flushes. Equal turns would double the database's wait, to end the backup no sooner.

use std::collections::BTreeMap;

use kelpie_env::Instant;
use kelpie_types::{DiskId, Map};

/// The most credit that a disk can save up. It also bounds how far ahead of its share any disk can get.
const BURST_BYTES: u64 = 4 << 20;
/// Virtual time runs at least this fast, so that credit comes back while nothing is sent.
const IDLE_BYTES_PER_MICROSECOND: u64 = 32;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket {
    finish: u64,
    arrival: u64,
}

pub(super) struct FairQueue<T> {
    waiting: BTreeMap<Ticket, Waiting<T>>,
    /// The tag of each disk's last transfer. A disk that has all its credit may be missing.
    last_finish: Map<DiskId, u64>,
    virtual_time: u64,
    as_of: Instant,
    arrivals: u64,
}

struct Waiting<T> {
    disk: DiskId,
    bytes: u64,
    item: T,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (waiting, last_finish, as_of) = Default::default();
        Self { waiting, last_finish, virtual_time: BURST_BYTES, as_of, arrivals: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// `item` is told whether the disk's credit covers the bytes.
    pub fn push(&mut self, now: Instant, disk: DiskId, bytes: u64, item: impl FnOnce(bool) -> T) -> Ticket {
        if self.is_empty() {
            self.virtual_time += (now - self.as_of).as_micros() as u64 * IDLE_BYTES_PER_MICROSECOND;
        }
        self.as_of = self.as_of.max(now);
        let earliest = self.virtual_time - BURST_BYTES;
        if self.last_finish.len() == self.last_finish.capacity() {
            self.last_finish.retain(|_, finish| *finish > earliest);
            self.last_finish.reserve(self.last_finish.len());
        }
        let finish = self.last_finish.entry(disk).or_default();
        *finish = earliest.max(*finish) + bytes;
        self.arrivals += 1;
        let ticket = Ticket { finish: *finish, arrival: self.arrivals };
        self.waiting.insert(ticket, Waiting { disk, bytes, item: item(ticket.finish <= self.virtual_time) });
        ticket
    }

    pub fn pop_if(&mut self, may_go: impl FnOnce(&T) -> bool) -> Option<T> {
        let first = self.waiting.first_entry().filter(|first| may_go(&first.get().item))?;
        self.virtual_time = self.virtual_time.max(first.key().finish);
        Some(first.remove().item)
    }

    /// False if it has had its turn.
    pub fn cancel(&mut self, ticket: Ticket) -> bool {
        let Some(Waiting { disk, bytes, .. }) = self.waiting.remove(&ticket) else { return false };
        self.last_finish.entry(disk).and_modify(|finish| *finish = finish.saturating_sub(bytes));
        true
    }
}
