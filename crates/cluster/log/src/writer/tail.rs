//! The records after the mark, and which keepers have each.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use kelpie_env::Instant;
use kelpie_types::Position;

use super::members::Bits;
use crate::record::Record;

/// An idle log keeps room for this many records, however long its tail once was.
const IDLE_CAPACITY: usize = 16;

pub(super) struct Entry {
    pub record: Record,
    /// Members that have it durably.
    pub held: Bits,
    /// Members that it is on its way to.
    pub sent: Bits,
    pub sent_at: Instant,
    /// Members that had it at the takeover, and so need only accept it again.
    pub had: Bits,
    /// The size of the body, if `record` is without it.
    pub shed_bytes: usize,
}

impl Entry {
    pub fn weight(&self) -> usize {
        self.record.weight() + self.shed_bytes
    }

    pub fn is_shed(&self) -> bool {
        self.shed_bytes > 0
    }

    pub fn shed(&mut self) {
        if self.record.carries_bulk() {
            self.shed_bytes = std::mem::take(&mut self.record.payload.body).len();
        }
    }
}

/// Positions run: `base` (trimmed) ≤ `committed` ≤ `dispatched` ≤ `last`.
#[derive(Default)]
pub(super) struct Tail {
    base: Position,
    committed: Position,
    dispatched: Position,
    /// The weight of the records that are dispatched and not committed.
    in_flight: usize,
    entries: VecDeque<Entry>,
}

impl Tail {
    pub fn after(base: Position) -> Self {
        Self { base, committed: base, dispatched: base, ..Self::default() }
    }

    pub fn last(&self) -> Position {
        Position(self.base.0 + self.entries.len() as u64)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn is_committed(&self) -> bool {
        self.committed == self.last()
    }

    pub fn committed(&self) -> Position {
        self.committed
    }

    pub fn records(&self) -> impl DoubleEndedIterator<Item = &Record> {
        self.entries.iter().map(|entry| &entry.record)
    }

    pub fn uncommitted_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.range((self.committed.0 - self.base.0) as usize..)
    }

    pub fn get(&self, position: Position) -> Option<&Entry> {
        self.entries.get(position.0.checked_sub(self.base.0 + 1)? as usize)
    }

    pub fn get_mut(&mut self, position: Position) -> Option<&mut Entry> {
        self.entries.get_mut(position.0.checked_sub(self.base.0 + 1)? as usize)
    }

    pub fn push(&mut self, record: Record, had: Bits) {
        assert_eq!(record.position, self.last().next(), "a log has no gaps");
        self.entries.push_back(Entry {
            record,
            held: 0,
            sent: 0,
            sent_at: Instant::default(),
            had,
            shed_bytes: 0,
        });
    }

    pub fn trim(&mut self, through: Position) {
        assert!(through <= self.committed, "only committed records are trimmed");
        self.entries.drain(..(through.0 - self.base.0) as usize);
        self.base = through;
        if self.entries.is_empty() {
            self.entries.shrink_to(IDLE_CAPACITY);
        }
    }

    /// Stops counting on these members for anything.
    pub fn forget(&mut self, members: Bits) {
        for entry in &mut self.entries {
            entry.held &= !members;
            entry.sent &= !members;
            entry.had &= !members;
        }
    }

    /// No answer will be heard about what is on its way.
    pub fn forget_sending(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.sent = 0);
    }

    /// Takes the records that haven't been sent yet, as far as `window` allows.
    pub fn dispatch(&mut self, window: usize) -> RangeInclusive<u64> {
        let first = self.dispatched.next();
        while self.in_flight < window
            && let Some(entry) = self.get(self.dispatched.next())
        {
            self.in_flight += entry.record.weight();
            self.dispatched = self.dispatched.next();
        }
        first.0..=self.dispatched.0
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    pub fn has_undispatched(&self) -> bool {
        self.dispatched < self.last()
    }

    pub fn uncommitted(&self) -> RangeInclusive<u64> {
        self.committed.0 + 1..=self.dispatched.0
    }

    pub fn untrimmed_committed(&self) -> RangeInclusive<u64> {
        self.base.0 + 1..=self.committed.0
    }

    /// For records that an earlier writer committed, whether or not they have been sent again.
    pub fn commit_through(&mut self, position: Position) {
        assert!(self.committed <= position && position <= self.last(), "only the tail can be committed");
        (self.committed, self.dispatched) = (position, self.dispatched.max(position));
        let sent = self.uncommitted_entries().take_while(|entry| entry.record.position <= self.dispatched);
        self.in_flight = sent.map(Entry::weight).sum();
    }

    /// Commits as far as `is_enough` allows, and says whether that was any distance.
    pub fn advance(&mut self, is_enough: impl Fn(Bits) -> bool) -> bool {
        let (before, mut last_enough) = (self.committed, None);
        while let Some(entry) = self.get(self.committed.next())
            && (last_enough == Some(entry.held) || is_enough(entry.held))
        {
            last_enough = Some(entry.held);
            self.in_flight -= entry.record.weight();
            self.committed = self.committed.next();
        }
        self.committed > before
    }
}
