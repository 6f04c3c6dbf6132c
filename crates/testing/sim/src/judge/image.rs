//! A snapshot, which starts as what it may hold and narrows with every read: P3.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use super::{Stamp, Tick, Write, ZEROS};

struct Sector {
    /// Newest first. None stands for the parent's contents.
    candidates: Vec<Option<Rc<Write>>>,
    seen: Cell<Option<Stamp>>,
}

pub struct Image {
    issued: Tick,
    /// What its disk started with.
    parent: Option<Rc<Image>>,
    sectors: Vec<Sector>,
    /// When the newest write that it is known to hold was issued.
    holds: Cell<Tick>,
    /// Writes that it is known to lack, by when they were issued.
    lacks: RefCell<BTreeMap<Tick, Rc<Write>>>,
}

impl Image {
    pub fn blank(sectors: usize) -> Self {
        let sectors = (0..sectors).map(|_| Sector { candidates: Vec::new(), seen: Cell::new(Some(ZEROS)) });
        let (holds, lacks) = Default::default();
        Self { issued: 0, parent: None, sectors: sectors.collect(), holds, lacks }
    }

    pub(super) fn new(
        issued: Tick,
        parent: Rc<Self>,
        sectors: impl Iterator<Item = Vec<Option<Rc<Write>>>>,
    ) -> Self {
        let sectors = sectors.map(|candidates| Sector { candidates, seen: Cell::new(None) }).collect();
        let (holds, lacks) = Default::default();
        Self { issued, parent: Some(parent), sectors, holds, lacks }
    }

    pub(super) fn sectors(&self) -> usize {
        self.sectors.len()
    }

    fn newest_match(&self, index: usize, stamp: Stamp) -> Option<usize> {
        self.sectors[index].candidates.iter().position(|candidate| match candidate {
            Some(write) => write.stamp == stamp,
            None => self.parent.as_ref().is_some_and(|parent| parent.allows(index, stamp)),
        })
    }

    pub(super) fn allows(&self, index: usize, stamp: Stamp) -> bool {
        let seen = self.sectors[index].seen.get();
        seen.map_or_else(|| self.newest_match(index, stamp).is_some(), |seen| seen == stamp)
    }

    /// Judges one sector, whether it was read from the snapshot or from a disk that started as it.
    pub fn read(&self, index: usize, stamp: Stamp) -> Result<(), String> {
        let Sector { candidates, seen } = &self.sectors[index];
        match seen.replace(Some(stamp)) {
            Some(before) if before == stamp => return Ok(()),
            Some(before) => return Err(format!("a snapshot showed {before}, and now shows {stamp}")),
            None => {}
        }
        let Some(at) = self.newest_match(index, stamp) else {
            return Err(format!(
                "the snapshot issued at {} shows {stamp}, not one of {candidates:?}",
                self.issued
            ));
        };
        let newer = candidates[..at].iter().flatten();
        self.lacks.borrow_mut().extend(newer.map(|write| (write.issued, write.clone())));
        match (&candidates[at], &self.parent) {
            (Some(write), _) if stamp != ZEROS => self.holds.update(|newest| newest.max(write.issued)),
            (None, Some(parent)) => parent.read(index, stamp)?,
            _ => {}
        }
        self.check_point()
    }

    /// There must be one moment that comes after all that it holds, and before all that it lacks.
    pub fn check_point(&self) -> Result<(), String> {
        let point = self.holds.get().max(self.issued);
        for write in self.lacks.borrow().values() {
            if write.answered.get() < point {
                return Err(format!("a snapshot is from after tick {point}, but lacks {write:?}"));
            }
        }
        Ok(())
    }
}
