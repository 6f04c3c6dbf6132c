//! Which pack has each block of a backup.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;

use crate::Repository;
use crate::error::{Error, Result};
use crate::format::{BLOCK, Backup, File, Id, Increment, Index, Pack, Runs};

/// The blocks to take from each pack, by its increment and number. All others are zeros.
pub type Plan = BTreeMap<(Id, usize), Runs>;

/// The records and indexes that have been read. Neither ever changes.
pub type Links = BTreeMap<Id, (Increment, Index)>;

/// The blocks that are still to be found, on a walk from newer increments to older ones.
#[derive(Default)]
pub struct Wanted(RangeSet<u64>);

impl Wanted {
    pub fn everything() -> Self {
        Self(RangeSet::from_iter(Some(0..u64::MAX)))
    }

    pub fn add(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Takes out what an increment settles, and gives the part of that which is in its packs. What is left is for its parent.
    pub fn settle(&mut self, id: Id, increment: &Increment, index: &Index) -> Plan {
        // A rollback can shrink a disk. If it then grows again, what older increments had out there must not show.
        self.0.remove(increment.size.div_ceil(BLOCK)..u64::MAX);
        let mut plan = Plan::new();
        for (number, runs) in index.packs().into_iter().enumerate() {
            let wanted: Runs = runs.iter().flat_map(|run| self.within(run)).collect();
            plan.extend((!wanted.is_empty()).then_some(((id, number), wanted)));
        }
        index.written.iter().chain(&index.zeroed).for_each(|run| self.0.remove(run.clone()));
        plan
    }

    fn within<'a>(&'a self, run: &'a Range<u64>) -> impl Iterator<Item = Range<u64>> {
        self.0.overlapping(run).map(|it| it.start.max(run.start)..it.end.min(run.end))
    }
}

impl Repository {
    /// With a key, all that the plan rests on is as that key's holder wrote it.
    pub(crate) async fn authentic_plan(&self, backup: &Backup, links: &mut Links) -> Result<Plan> {
        self.authenticate(backup)?;
        let plan = self.plan(backup.id(), links).await?;
        self.authenticate_chain(backup.id(), links).map(|()| plan)
    }

    pub(crate) async fn plan(&self, newest: Id, links: &mut Links) -> Result<Plan> {
        let (mut plan, mut wanted) = (Plan::new(), Wanted::everything());
        let (mut next, mut child_depth) = (Some(newest), u64::MAX);
        while let Some(id) = next {
            let (increment, index) = match links.entry(id) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => place
                    .insert(futures::try_join!(self.read(File::Increment(id)), self.read(File::Index(id)))?),
            };
            self.check_depth(id, increment, child_depth)?;
            plan.extend(wanted.settle(id, increment, index));
            (next, child_depth) = (increment.parent, increment.depth);
        }
        Ok(plan)
    }

    /// So that every walk up a chain ends.
    pub(crate) fn check_depth(&self, id: Id, parent: &Increment, child_depth: u64) -> Result {
        if parent.depth < child_depth {
            return Ok(());
        }
        Err(Error::Damaged {
            file: self.url_of(&File::Increment(id)),
            why: "it is no older than its child".into(),
        })
    }

    /// The bytes of each of `runs`.
    pub(crate) async fn read_blocks(&self, (id, number): (Id, usize), runs: &Runs) -> Result<Vec<Bytes>> {
        let file = File::Pack(id, number);
        self.select(&file, &self.read_pack(file.clone(), self.key.as_ref()).await?, runs)
    }

    pub(crate) fn select(&self, file: &File, pack: &Pack, runs: &Runs) -> Result<Vec<Bytes>> {
        let why = "it lacks blocks that this backup needs".into();
        pack.select(runs).ok_or_else(|| Error::Damaged { file: self.url_of(file), why })
    }
}
