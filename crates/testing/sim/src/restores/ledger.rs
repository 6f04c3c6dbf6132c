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
    /// The blocks that may be errors. A write that is saved takes its blocks off this list.
    at_risk: BTreeSet<usize>,
    /// Whether the backups may lack a part of its log or inode, so that it can't be opened or changed.
    pub is_damaged: bool,
}

impl Expected {
    pub fn absent() -> Self {
        Self::exactly(None)
    }

    pub fn empty() -> Self {
        Self::exactly(Some([ZEROS; WATCHED]))
    }

    fn exactly(state: Option<Image>) -> Self {
        Self { states: [state].into(), at_risk: BTreeSet::new(), is_damaged: false }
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
        *self.entry(to) = self.entry(from).clone();
    }

    /// From now on each name may be as it was in either ledger.
    pub fn widen(&mut self, other: &Self) {
        for name in self.names().iter().chain(other.0.keys()) {
            self.entry(name).widen(other.0.get(name).unwrap_or(&Expected::absent()));
        }
    }

    /// Every block that has been written so far may become an error.
    pub fn put_at_risk(&mut self) {
        self.0.values_mut().for_each(|expected| expected.at_risk.extend(0..WATCHED));
    }

    pub fn note_damage(&mut self) {
        self.put_at_risk();
        self.0.values_mut().for_each(|it| it.is_damaged = true);
    }

    /// A salvage may take the disk and its snapshots back to any state that they had `lived` through by the last backup.
    pub fn note_salvaged(&mut self, disk: &str, lived: &Self) {
        for (name, past) in lived.0.iter().filter(|(name, _)| disk_of(name) == disk) {
            let expected = self.entry(name);
            expected.widen(past);
            expected.at_risk.extend(0..WATCHED);
            expected.is_damaged = true;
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
        window.note_damage();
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
    fn a_write_that_is_saved_since_is_the_only_answer() {
        let mut disk = staggered();
        disk.note_saved(1, 3);
        assert!(disk.is_at_risk(0) && !disk.is_at_risk(1));
        assert_eq!(disk.note_read(1, 2), Err([3].into()));
    }
}
