//! Which backups follow which, in their disks' histories.
//!
//! Names come round and clocks go wrong, so neither has a say. The order is partial: backups of two disks are never
//! compared, nor those of two histories of one disk, nor any whose files leave it in doubt.

use std::collections::{BTreeMap, BTreeSet};

use crate::format::{Backup, Id};

/// For each increment, some that are known to be of the same disk at an earlier moment. The rest follow from those.
pub struct History(BTreeMap<Id, Vec<Id>>);

impl History {
    /// `parents` has increments, each with the one that it builds on.
    pub fn of(backups: &[Backup], parents: impl IntoIterator<Item = (Id, Id)>) -> Self {
        let by_snapshots = backups.iter().flat_map(|it| it.follows.iter().flatten().map(|&id| (it.id(), id)));
        let mut placed = Vec::from_iter(backups.iter().filter_map(|it| Some((it.origin.as_ref()?, it.id()))));
        placed.sort();
        let by_positions =
            placed.iter().zip(placed.iter().skip(1)).filter_map(|((old, earlier), (new, later))| {
                (old.history_id == new.history_id && old.position < new.position)
                    .then_some((*later, *earlier))
            });
        let mut history = BTreeMap::<Id, Vec<Id>>::new();
        for (later, earlier) in parents.into_iter().chain(by_snapshots).chain(by_positions) {
            history.entry(later).or_default().push(earlier);
        }
        Self(history)
    }

    pub fn just_before(&self, id: Id) -> &[Id] {
        self.0.get(&id).map_or(&[], Vec::as_slice)
    }

    /// The increments of `backups` and all before them. Each comes after those that it follows, and otherwise as given.
    pub fn oldest_first<'a>(&self, backups: impl IntoIterator<Item = &'a Backup>) -> Vec<Id> {
        let (mut order, mut seen) = (Vec::new(), BTreeSet::new());
        for backup in backups {
            let mut path = Vec::from_iter(seen.insert(backup.id()).then(|| backup.id()));
            while let Some(&id) = path.last() {
                match self.just_before(id).iter().find(|&&earlier| seen.insert(earlier)) {
                    Some(&earlier) => path.push(earlier),
                    None => order.extend(path.pop()),
                }
            }
        }
        order
    }
}
