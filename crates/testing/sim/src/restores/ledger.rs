//! What each disk and snapshot may read as. It shares no code with the nodes.

use std::collections::{BTreeMap, BTreeSet};

/// The blocks of each disk that are watched.
pub const WATCHED: usize = 12;

/// Names one write, in whichever history it was made.
pub type Stamp = u64;
pub const ZEROS: Stamp = 0;

/// The last write to each watched block.
pub type Image = [Stamp; WATCHED];

/// A disk or snapshot. Backups that were made host by host may bring it back as of any one moment between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Expected {
    /// What it may be, with `None` for absent. Each read rules out those that it contradicts.
    states: BTreeSet<Option<Image>>,
    /// The blocks that may be errors. One that has been written or read since is off this list.
    at_risk: BTreeSet<usize>,
    /// Whether the backups may lack a part of its inode or its other blocks, so that it can't be changed.
    is_damaged: bool,
    /// The same for its log, until it has been opened.
    pub may_not_open: bool,
}

impl Expected {
    pub fn absent() -> Self {
        Self::exactly(None)
    }

    pub fn empty() -> Self {
        Self::exactly(Some([ZEROS; WATCHED]))
    }

    fn exactly(state: Option<Image>) -> Self {
        Self { states: [state].into(), at_risk: BTreeSet::new(), is_damaged: false, may_not_open: false }
    }

    pub fn may_exist(&self) -> bool {
        self.states.iter().any(Option::is_some)
    }

    pub fn must_exist(&self) -> bool {
        !self.states.contains(&None)
    }

    pub fn is_at_risk(&self, block: usize) -> bool {
        self.at_risk.contains(&block)
    }

    /// Whether a change to it may fail for want of something that a restore has cost it.
    pub fn is_impaired(&self) -> bool {
        self.is_damaged || !self.at_risk.is_empty()
    }

    pub fn note_existence(&mut self, exists: bool) {
        self.states.retain(|state| state.is_some() == exists);
        self.may_not_open = false;
        if !exists {
            *self = Self::absent();
        }
    }

    /// On a wrong answer, gives what the block could have been.
    pub fn note_read(&mut self, block: usize, stamp: Stamp) -> Result<(), BTreeSet<Stamp>> {
        let allowed: BTreeSet<_> = self.states.iter().flatten().map(|image| image[block]).collect();
        if !allowed.contains(&stamp) {
            return Err(allowed);
        }
        self.states.retain(|state| state.is_some_and(|image| image[block] == stamp));
        self.at_risk.remove(&block);
        Ok(())
    }

    pub fn note_saved(&mut self, block: usize, stamp: Stamp) {
        let written = |mut image: Image| {
            image[block] = stamp;
            image
        };
        self.states = self.states.iter().map(|state| state.map(written)).collect();
        self.at_risk.remove(&block);
    }

    /// From now on it may be as either of the two was.
    fn widen(&mut self, other: &Self) {
        self.states.extend(&other.states);
        self.at_risk.extend(&other.at_risk);
        self.is_damaged |= other.is_damaged;
        self.may_not_open |= other.may_not_open;
    }

    fn note_damage(&mut self) {
        self.at_risk.extend(0..WATCHED);
        (self.is_damaged, self.may_not_open) = (true, true);
    }
}

pub fn disk_of(export: &str) -> &str {
    export.split_once('@').map_or(export, |(disk, _)| disk)
}

/// By export name, such as `d1` or `d1@s0`. A name that is missing is absent.
#[derive(Clone, Debug, Default)]
pub struct Ledger(BTreeMap<String, Expected>);

impl Ledger {
    /// Every name that was ever used.
    pub fn names(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }

    pub fn entry(&mut self, name: &str) -> &mut Expected {
        self.0.entry(name.into()).or_insert_with(Expected::absent)
    }

    pub fn copy(&mut self, from: &str, to: &str) {
        let source = self.entry(from).clone();
        // A snapshot opens once it is written back, and that waits for any inode page that is lost.
        *self.entry(to) = Expected { may_not_open: source.is_damaged, ..source };
    }

    /// From now on each name may be as it was in either ledger.
    pub fn widen(&mut self, other: &Self) {
        for name in self.names().iter().chain(other.0.keys()) {
            self.entry(name).widen(other.0.get(name).unwrap_or(&Expected::absent()));
        }
    }

    /// The disk was in use between two hosts' backups, so those may not have it and its snapshots whole.
    pub fn note_damage(&mut self, disk: &str) {
        self.0.iter_mut().filter(|(name, _)| disk_of(name) == disk).for_each(|(_, it)| it.note_damage());
    }

    /// A salvage may take the disk and its snapshots back to any state that they had `lived` through by the last backup.
    pub fn note_salvaged(&mut self, disk: &str, lived: &Self) {
        for (name, past) in lived.0.iter().filter(|(name, _)| disk_of(name) == disk) {
            let expected = self.entry(name);
            expected.widen(past);
            expected.note_damage();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A disk whose blocks 0 and 1 were written, in that order, between two hosts' backups.
    fn staggered() -> Expected {
        let mut ledger = Ledger::default();
        *ledger.entry("disk") = Expected::empty();
        let mut window = ledger.clone();
        for (block, stamp) in [(0, 1), (1, 2)] {
            ledger.entry("disk").note_saved(block, stamp);
            window.widen(&ledger);
        }
        window.note_damage("disk");
        window.entry("disk").clone()
    }

    #[test]
    fn a_disk_must_come_back_as_of_one_moment() {
        let mut disk = staggered();
        assert_eq!(disk.note_read(0, ZEROS), Ok(()));
        assert_eq!(disk.note_read(1, 2), Err([ZEROS].into()));
        assert_eq!(disk.note_read(0, 1), Err([ZEROS].into()));
    }

    #[test]
    fn a_block_that_has_been_read_must_stay_readable() {
        let mut disk = staggered();
        assert_eq!(disk.note_read(0, 1), Ok(()));
        assert!(!disk.is_at_risk(0) && disk.is_at_risk(1));
    }

    #[test]
    fn a_write_that_is_saved_since_is_the_only_answer() {
        let mut disk = staggered();
        disk.note_saved(1, 3);
        assert!(disk.is_at_risk(0) && !disk.is_at_risk(1));
        assert_eq!(disk.note_read(1, 2), Err([3].into()));
    }
}
