//! Freeing what no backup needs.
//!
//! What is needed of a dead increment only ever shrinks. So two collections at once can leave garbage, but lose nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::chain::{Plan, Wanted};
use crate::error::{Error, Result};
use crate::format::{DiskKey, File, Id, Increment, Index, Pack, Runs, count_blocks};
use crate::survey::{State, Survey};
use crate::{Key, PACKS_AT_ONCE, Repository, SMALL_FILES_AT_ONCE, directory};

/// What can be freed. Each file has its size beside it.
#[derive(Default)]
pub struct Garbage {
    files: Vec<(File, u64)>,
    /// Dead ones that nothing builds on.
    increments: BTreeSet<Id>,
    /// Theirs, and those that have outlived their records.
    entries: BTreeMap<Id, BTreeSet<File>>,
    sparse_packs: Vec<SparsePack>,
    /// How many more of those are encrypted with a key that wasn't given.
    pub locked_packs: usize,
}

/// A pack that is mostly unneeded.
struct SparsePack {
    file: File,
    size: u64,
    needed: Runs,
    key: Option<Key>,
}

impl Garbage {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty() && self.increments.is_empty() && self.sparse_packs.is_empty()
    }

    /// Adds what a dead increment's packs have beyond `plan`.
    fn add_beyond(&mut self, mut plan: Plan, id: Id, index: &Index, survey: &Survey, key: Option<&Key>) {
        let key_id = survey.increments[&id].record.as_ref().and_then(Increment::key_id);
        let key = key.filter(|it| Some(it.id()) == key_id);
        for (number, whole) in index.packs().iter().enumerate() {
            let file = File::Pack(id, number);
            let Some(&size) = survey.data.get(&file) else { continue };
            match plan.remove(&(id, number)) {
                None => self.files.push((file, size)),
                Some(needed) if !is_worth_rewriting(&needed, whole) => {}
                Some(_) if key_id.is_some() && key.is_none() => self.locked_packs += 1,
                Some(needed) => self.sparse_packs.push(SparsePack { file, size, needed, key: key.cloned() }),
            }
        }
    }
}

impl Repository {
    /// It fails if it can't tell what some backup needs.
    pub(crate) async fn find_garbage(&self, survey: &Survey) -> Result<Garbage> {
        let (needed, mut garbage) = (self.live_and_ancestors(survey).await?, Garbage::default());

        // Children come before their parents, and hand on what they still want. So each index is read once.
        let mut in_order = Vec::from_iter(&needed);
        in_order.sort_by_key(|(_, (first, increment))| (*first, Reverse(increment.depth)));
        let has_dead: BTreeSet<_> =
            needed.iter().filter(|(id, _)| survey.is_dead(**id)).map(|(_, (first, _))| first).collect();
        let mut wanted_of = BTreeMap::<Id, Wanted>::new();
        for (&id, (_, increment)) in in_order.into_iter().filter(|(_, (first, _))| has_dead.contains(first)) {
            let by_children = wanted_of.remove(&id).unwrap_or_default();
            let is_live = !survey.is_dead(id);
            let mut wanted = if is_live { Wanted::everything() } else { by_children };
            match self.read::<Index>(File::Index(id)).await {
                Ok(index) => {
                    let plan = wanted.settle(id, increment, &index);
                    if !is_live {
                        garbage.add_beyond(plan, id, &index, survey, self.key.as_ref());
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

        let is_unneeded = |id: &Id| survey.is_dead(*id) && !needed.contains_key(id);
        garbage.increments = survey.increments.keys().copied().filter(is_unneeded).collect();
        let files = survey.data.iter().filter(|(file, _)| file.id().is_some_and(|id| is_unneeded(&id)));
        garbage.files.extend(files.map(|(file, &size)| (file.clone(), size)));
        let is_left_over = |id: &Id| {
            survey.increments[id].record.is_none() && survey.increments[id].state == State::Unfinished
        };
        let listed = survey
            .entries
            .iter()
            .filter(|it| it.id().is_some_and(|id| is_unneeded(&id) || is_left_over(&id)));
        let recorded = garbage
            .increments
            .iter()
            .flat_map(|&id| survey.increments[&id].record.iter().flat_map(move |it| it.entries(id)));
        for entry in listed.cloned().chain(recorded) {
            garbage.entries.entry(entry.id().expect("it is an increment's")).or_default().insert(entry);
        }
        Ok(garbage)
    }

    /// Gives how many bytes it has freed. Rewriting takes room, so that comes after all that gives some.
    pub(crate) async fn free(&self, garbage: &Garbage) -> Result<u64> {
        let deletions = stream::iter(&garbage.files).map(|(file, _)| self.delete(file));
        deletions.buffer_unordered(SMALL_FILES_AT_ONCE).try_collect::<()>().await?;
        let gone = BTreeSet::from_iter(garbage.increments.iter().chain(garbage.entries.keys()));
        let dead = stream::iter(gone).map(|&id| self.forget(id, garbage));
        dead.buffer_unordered(SMALL_FILES_AT_ONCE).try_collect::<()>().await?;

        let mut bytes_freed = garbage.files.iter().map(|(_, size)| size).sum();
        let rewrites = stream::iter(&garbage.sparse_packs).map(|pack| self.thin(pack));
        let tolerate = async |error| self.blame_file(error).await.map(|_| None);
        let rewrites = rewrites.map(|rewrite| rewrite.map_ok(Some).or_else(tolerate));
        let outcomes: Vec<_> = rewrites.buffered(PACKS_AT_ONCE).try_collect().await?;
        for (pack, outcome) in garbage.sparse_packs.iter().zip(outcomes) {
            bytes_freed += match outcome {
                Some(freed) => freed,
                // There may be room for one at a time, now that the others have shrunk.
                None => self.thin(pack).await?,
            };
        }
        Ok(bytes_freed)
    }

    /// The records of the live increments and of all that they build on, each with the first increment of its chain.
    async fn live_and_ancestors<'a>(&self, survey: &'a Survey) -> Result<BTreeMap<Id, (Id, &'a Increment)>> {
        let mut needed = BTreeMap::<Id, (Id, &Increment)>::new();
        for (&newest, found) in survey.increments.iter().filter(|(_, it)| it.state != State::Dead) {
            let (mut chain, mut next, mut first) = (Vec::<(Id, &Increment)>::new(), Some(newest), newest);
            while let Some(id) = next {
                let child_depth = chain.last().map_or(u64::MAX, |(_, child)| child.depth);
                if let Some((known_first, known)) = needed.get(&id) {
                    self.check_depth(id, known, child_depth)?;
                    first = *known_first;
                    break;
                }
                first = id;
                let Some(increment) = &survey.increments[&id].record else { break };
                self.check_depth(id, increment, child_depth)?;
                next = increment.parent;
                chain.push((id, increment));
            }
            if survey.increments[&first].record.is_none() && self.is_backup(newest, &found.state).await? {
                // Any dead increment may be the next in its chain, and is needed if the record is put back.
                self.read::<Increment>(File::Increment(first)).await?;
                return Err(Error::Superseded);
            }
            needed.extend(chain.into_iter().map(|(id, increment)| (id, (first, increment))));
        }
        Ok(needed)
    }

    /// Whether a gap in a live increment's chain is damage. It isn't if another prune has just freed the increment, or if
    /// its run was given up and has yet to see that, or was killed before it could take its manifest back.
    async fn is_backup(&self, id: Id, state: &State) -> Result<bool> {
        let State::Named(name) = state else {
            return Ok(matches!(state, State::Mislaid(_)) && self.is_unpruned(id).await?);
        };
        let has_files = self.exists(File::Increment(id)).await? || self.exists(File::Index(id)).await?;
        Ok(has_files && self.is_named(id, name).await?)
    }

    /// Replaces a pack, in one step, by one that has only what is needed. A damaged one is left as it is, for `verify` to name.
    async fn thin(&self, SparsePack { file, size, needed: runs, key }: &SparsePack) -> Result<u64> {
        let pack = match self.read_pack(file.clone(), key.as_ref()).await {
            Err(error) if error.is_damage() => return Ok(0),
            pack => pack?,
        };
        let Some(parts) = pack.select(runs).filter(|_| is_worth_rewriting(runs, &pack.runs)) else {
            return Ok(0);
        };
        let thinned = Pack { runs: runs.clone(), data: parts.concat().into() };
        Ok(size.saturating_sub(self.write_pack(file.clone(), thinned, key.as_ref()).await?))
    }

    async fn forget(&self, id: Id, garbage: &Garbage) -> Result {
        let is_dead = garbage.increments.contains(&id);
        if is_dead {
            self.in_directory(move |root| directory::clear_away(root, id)).await?;
            // A listing may have left it out, and an index with no record would look like a damaged backup's.
            self.delete(&File::Index(id)).await?;
            self.delete(&File::Increment(id)).await?;
        }
        for entry in garbage.entries.get(&id).into_iter().flatten() {
            if let File::Entry(DiskKey::Id(disk), _) = entry {
                // Release 0.4.0 wrote none, and this may be the disk's last trace. A full store must still be freed.
                let _ = self.enter([File::Seen(disk.clone())]).await;
            }
            self.delete(entry).await?;
            if let File::Entry(disk, _) = entry.clone() {
                self.in_directory(move |root| directory::tidy(root, &disk)).await?;
            }
        }
        if is_dead { self.delete(&File::Tombstone(id)).await } else { Ok(()) }
    }
}

/// At a half, all the rewrites of a pack add up to no more than its first size, and no pack is mostly garbage.
fn is_worth_rewriting(needed: &Runs, held: &Runs) -> bool {
    2 * count_blocks(needed) <= count_blocks(held)
}
