//! Remembering which disks have a keeper whose mark is too old to judge by.
//!
//! A keeper that was away for a log's last checkpoint keeps the one before until the log next has a writer, which for
//! a deleted disk may be never. That mark is safe to go by, but the pages that it names may have been freed.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_types::{DiskId, Position};

/// A disk that is forgotten costs one more failed judgement.
const DISKS_MAX: usize = 4096;
/// While a log has a writer, its keepers catch up by themselves.
const CATCHING_UP: Duration = Duration::from_secs(30);

/// Only a hint, which chooses among committed checkpoints.
#[derive(Default)]
pub(crate) struct OutdatedMarks(RefCell<BTreeMap<DiskId, Failure>>);

struct Failure {
    through: Position,
    /// When a later mark first served, which shows that the fault was this one's, and not the holders' or the network's.
    superseded_at: Option<Instant>,
}

impl OutdatedMarks {
    fn superseded_at(&self, disk: DiskId, through: Position) -> Option<Instant> {
        self.0.borrow().get(&disk).filter(|it| through <= it.through)?.superseded_at
    }

    pub fn includes(&self, disk: DiskId, through: Position, now: Instant) -> bool {
        self.superseded_at(disk, through).is_some_and(|since| now - since >= CATCHING_UP)
    }

    pub fn note_unreadable(&self, disk: DiskId, through: Position) {
        if self.superseded_at(disk, through).is_some() {
            return;
        }
        let mut failures = self.0.borrow_mut();
        if failures.len() >= DISKS_MAX && !failures.contains_key(&disk) {
            failures.pop_first();
        }
        failures.insert(disk, Failure { through, superseded_at: None });
    }

    pub fn note_readable(&self, disk: DiskId, through: Position, now: Instant) {
        let mut failures = self.0.borrow_mut();
        match failures.get_mut(&disk) {
            Some(failure) if through > failure.through => _ = failure.superseded_at.get_or_insert(now),
            Some(_) => _ = failures.remove(&disk),
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK: DiskId = DiskId::FIRST;

    #[test]
    fn a_mark_is_outdated_once_it_has_failed_and_a_later_one_has_served() {
        let (marks, start) = (OutdatedMarks::default(), Instant::default());
        let later = start + CATCHING_UP;
        marks.note_unreadable(DISK, Position(80));
        assert!(!marks.includes(DISK, Position(80), later));
        marks.note_readable(DISK, Position(84), start);
        assert!(!marks.includes(DISK, Position(80), start));
        marks.note_readable(DISK, Position(84), later);
        marks.note_unreadable(DISK, Position(70));
        assert_eq!([70, 80, 84].map(|it| marks.includes(DISK, Position(it), later)), [true, true, false]);
        // As after a salvage, which may take positions back.
        marks.note_readable(DISK, Position(60), later);
        assert!(!marks.includes(DISK, Position(60), later));
    }

    #[test]
    fn only_so_many_disks_are_remembered() {
        let marks = OutdatedMarks::default();
        (0..2 * DISKS_MAX as u64).for_each(|disk| marks.note_unreadable(DiskId(disk), Position(1)));
        assert_eq!(marks.0.borrow().len(), DISKS_MAX);
    }
}
