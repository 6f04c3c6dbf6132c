//! Removing backups, and freeing what no other needs.
//!
//! It takes no lock, so a command that dies or pauses holds nobody up. An increment is **live** from when its record is
//! written until it has a tombstone and no manifest. A collection lists tombstones before records, and a new increment
//! writes its record before it looks for its parent's tombstone. So either the collection sees the new increment, or it
//! takes the parent as live, or the new increment gives up. A manifest and its own increment's tombstone meet likewise.
//!
//! What is needed of a dead increment only ever shrinks. So two collections at once can leave garbage, but lose nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use crate::chain::{Plan, Wanted};
use crate::error::{Error, Result};
use crate::format::{DATA, File, INCREMENTS, Id, Increment, Index, Pack, Runs, TOMBSTONES, count_blocks};
use crate::{PACKS_AT_ONCE, Repository, SMALL_FILES_AT_ONCE};

#[derive(Default, Serialize)]
pub struct Freed {
    pub bytes_freed: u64,
    /// Increments that have no name yet: backups that are under way, or were interrupted.
    pub unfinished: usize,
}

/// What a collection goes by. The fields are listed in this order.
struct Survey {
    data: BTreeMap<File, u64>,
    tombstones: BTreeSet<Id>,
    named: BTreeSet<Id>,
    recorded: BTreeSet<Id>,
}

impl Survey {
    fn unfinished(&self) -> impl Iterator<Item = Id> {
        self.recorded.iter().copied().filter(|id| !self.named.contains(id) && !self.tombstones.contains(id))
    }

    fn data_of(&self, id: Id) -> impl Iterator<Item = (&File, &u64)> {
        self.data.range(File::Pack(id, 0)..=File::Pack(id, usize::MAX))
    }
}

impl Repository {
    /// Takes a backup's name away. [`Self::collect`] frees its space.
    pub async fn remove(&self, name: &str) -> Result {
        match self.manifest(name).await {
            Ok(manifest) => self.write_tombstone(manifest.increment).await?,
            // Nothing says which increment it had, so that is left as unfinished.
            Err(Error::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
        self.delete(&File::Manifest(name.into())).await
    }

    /// Gives up every increment that has no name. A backup that is under way then fails.
    pub async fn abandon_unfinished(&self) -> Result {
        for id in self.survey().await?.unfinished() {
            self.write_tombstone(id).await?;
        }
        Ok(())
    }

    /// It frees nothing if it can't tell what some backup needs.
    pub async fn collect(&self) -> Result<Freed> {
        let survey = self.survey().await?;
        let live: BTreeSet<_> = survey.named.iter().copied().chain(survey.unfinished()).collect();
        let needed = self.with_ancestors(&live, &survey).await?;
        let mut freed = Freed { bytes_freed: 0, unfinished: survey.unfinished().count() };

        // Children come before their parents, and hand on what they still want. So each index is read once.
        let mut in_order = Vec::from_iter(&needed);
        in_order.sort_by_key(|(_, (first, increment))| (*first, Reverse(increment.depth)));
        let has_dead: BTreeSet<_> =
            needed.iter().filter(|(id, _)| !live.contains(id)).map(|(_, (first, _))| first).collect();
        let mut wanted_of = BTreeMap::<Id, Wanted>::new();
        for (&id, (_, increment)) in in_order.into_iter().filter(|(_, (first, _))| has_dead.contains(first)) {
            let by_children = wanted_of.remove(&id).unwrap_or_default();
            let is_live = live.contains(&id);
            let mut wanted = if is_live { Wanted::everything() } else { by_children };
            match self.read::<Index>(File::Index(id)).await {
                Ok(index) => {
                    let plan = wanted.settle(id, increment, &index);
                    if !is_live {
                        freed.bytes_freed += self.shrink(id, &index, &plan, &survey).await?;
                    }
                }
                // It may be yet to be written. Either way, all its packs stay, and its parent is asked for everything.
                Err(error) if error.is_damage() => {}
                Err(error) => return Err(error),
            }
            if let Some(parent) = increment.parent {
                wanted_of.entry(parent).or_default().add(wanted);
            }
        }

        let is_unneeded = |id: &Id| !needed.contains_key(id) && !live.contains(id);
        let garbage = survey.data.iter().filter(|(file, _)| file.id().is_some_and(|id| is_unneeded(&id)));
        freed.bytes_freed += garbage.clone().map(|(_, size)| size).sum::<u64>();
        let deletions = stream::iter(garbage).map(|(file, _)| self.delete(file));
        deletions.buffer_unordered(SMALL_FILES_AT_ONCE).try_collect::<()>().await?;
        let dead = stream::iter(survey.tombstones.iter().copied().filter(is_unneeded));
        dead.map(|id| self.forget(id)).buffer_unordered(SMALL_FILES_AT_ONCE).try_collect::<()>().await?;
        Ok(freed)
    }

    async fn survey(&self) -> Result<Survey> {
        let ids = async |folder| Result::Ok(self.list(folder).await?.keys().filter_map(File::id).collect());
        // Data is written after its record. So what is listed before the records, and has none, is garbage.
        let (data, tombstones) = (self.list(DATA).await?, ids(TOMBSTONES).await?);
        let mut listing = self.backups().await?;
        if let Some(damage) = listing.damage.pop() {
            return Err(damage);
        }
        let named = listing.backups.iter().map(|it| it.increment).collect();
        Ok(Survey { data, tombstones, named, recorded: ids(INCREMENTS).await? })
    }

    /// The records of the `live` increments and of all that they build on, each with the first increment of its chain.
    async fn with_ancestors(
        &self,
        live: &BTreeSet<Id>,
        survey: &Survey,
    ) -> Result<BTreeMap<Id, (Id, Increment)>> {
        let read = async |&id: &Id| (id, self.read::<Increment>(File::Increment(id)).await);
        let reads = stream::iter(&survey.recorded).map(read).buffer_unordered(SMALL_FILES_AT_ONCE);
        let mut records: BTreeMap<_, _> = reads.collect().await;
        let mut needed = BTreeMap::<Id, (Id, Increment)>::new();
        // Backups first, so that a gap in one's chain is never passed over as an unfinished increment's.
        for &newest in survey.named.iter().chain(live.difference(&survey.named)) {
            let (mut chain, mut next, mut first) = (Vec::<(Id, Increment)>::new(), Some(newest), newest);
            while let Some(id) = next {
                let child_depth = chain.last().map_or(u64::MAX, |(_, child)| child.depth);
                if let Some((known_first, known)) = needed.get(&id) {
                    self.check_depth(id, known, child_depth)?;
                    first = *known_first;
                    break;
                }
                let missing = || Err(Error::Missing { file: self.url_of(&File::Increment(id)) });
                let increment = match records.remove(&id).unwrap_or_else(missing) {
                    // It began on a parent that had been pruned, and will give up when it sees that.
                    Err(Error::Missing { .. }) if !survey.named.contains(&newest) => break,
                    record => record?,
                };
                self.check_depth(id, &increment, child_depth)?;
                (first, next) = (id, increment.parent);
                chain.push((id, increment));
            }
            needed.extend(chain.into_iter().map(|(id, increment)| (id, (first, increment))));
        }
        Ok(needed)
    }

    /// Frees what a dead increment's packs have beyond `plan`, and gives how many bytes that was.
    async fn shrink(&self, id: Id, index: &Index, plan: &Plan, survey: &Survey) -> Result<u64> {
        let whole_packs = index.packs();
        let shrink_one = async |(file, &size): (&File, &u64)| {
            let &File::Pack(_, number) = file else { unreachable!("only packs lie in that range") };
            match plan.get(&(id, number)) {
                None => self.delete(file).await.map(|()| size),
                Some(runs) if is_worth_rewriting(runs, &whole_packs[number]) => {
                    self.thin(file, size, runs).await
                }
                Some(_) => Ok(0),
            }
        };
        let sizes = stream::iter(survey.data_of(id)).map(shrink_one).buffer_unordered(PACKS_AT_ONCE);
        sizes.try_fold(0, async |sum, size| Ok(sum + size)).await
    }

    /// Replaces a pack, in one step, by one that has only `runs`. A damaged one is left as it is, for `verify` to name.
    async fn thin(&self, file: &File, size: u64, runs: &Runs) -> Result<u64> {
        let pack: Pack = match self.read(file.clone()).await {
            Err(error) if error.is_damage() => return Ok(0),
            pack => pack?,
        };
        let Some(parts) = pack.select(runs).filter(|_| is_worth_rewriting(runs, &pack.runs)) else {
            return Ok(0);
        };
        let thinned = Pack { runs: runs.clone(), data: parts.concat().into() };
        Ok(size.saturating_sub(self.write(file.clone(), thinned).await?))
    }

    async fn forget(&self, id: Id) -> Result {
        if let Some(directory) = &self.location.directory {
            // A killed command leaves half-written files there, which the store doesn't list. They only cost space.
            let _ = std::fs::remove_dir_all(directory.join(DATA).join(id.to_string()));
        }
        self.delete(&File::Increment(id)).await?;
        self.delete(&File::Tombstone(id)).await
    }
}

/// At a half, all the rewrites of a pack add up to no more than its first size, and no pack is mostly garbage.
fn is_worth_rewriting(needed: &Runs, held: &Runs) -> bool {
    2 * count_blocks(needed) <= count_blocks(held)
}
