//! The names of a folder's files, which need a sync of their own to outlast a power cut.

use std::collections::{BTreeMap, VecDeque};

use crate::inode::SharedInode;

pub(crate) type Names = BTreeMap<String, SharedInode>;

/// An atomic change of names: one is removed, one is added, or both.
pub(crate) struct Renaming {
    pub from: Option<String>,
    pub to: Option<(String, SharedInode)>,
}

impl Renaming {
    fn apply(&self, names: &mut Names) {
        if let Some(name) = &self.from {
            names.remove(name);
        }
        names.extend(self.to.clone());
    }
}

#[derive(Default)]
pub(crate) struct Directory {
    pub cached: Names,
    durable: Names,
    unsynced: VecDeque<(u64, Renaming)>,
}

impl Directory {
    pub fn holding(names: Names) -> Self {
        Self { cached: names.clone(), durable: names, unsynced: VecDeque::new() }
    }

    pub fn change(&mut self, serial: u64, renaming: Renaming) {
        renaming.apply(&mut self.cached);
        self.unsynced.push_back((serial, renaming));
    }

    /// Makes a change that no power cut undoes.
    pub fn change_durably(&mut self, renaming: &Renaming) {
        renaming.apply(&mut self.cached);
        renaming.apply(&mut self.durable);
    }

    /// Forgets the changes that weren't synced, but for those that `survives` keeps.
    pub fn lose_cache(&mut self, survives: impl Fn() -> bool) {
        for (_, renaming) in self.unsynced.drain(..).filter(|_| survives()) {
            renaming.apply(&mut self.durable);
        }
        self.cached = self.durable.clone();
    }

    pub fn sync_before(&mut self, serial: u64) {
        while let Some((_, renaming)) = self.unsynced.pop_front_if(|(made, _)| *made < serial) {
            renaming.apply(&mut self.durable);
        }
    }
}
