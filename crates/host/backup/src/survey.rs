//! What a prune goes by.
//!
//! A listing may fail to show a file, so it only ever adds to what is looked at. An increment is dead if its tombstone has
//! been seen, and its manifest has then been asked for by name. Its children are asked for by name too.
//! So a survey of a few disks proves as much about those as one of the whole store, but for what earlier releases wrote.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};

use crate::error::{Error, Result};
use crate::format::{BY_ID, BY_NAME, Backup, DATA, DiskKey, File, Id, Increment, TOMBSTONES, spare_name};
use crate::history::History;
use crate::repository::sort_oldest_first;
use crate::{Repository, SMALL_FILES_AT_ONCE};

#[derive(Default)]
pub struct Survey {
    pub data: BTreeMap<File, u64>,
    pub entries: BTreeSet<File>,
    pub backups: Vec<Backup>,
    /// One for each manifest that can't be used.
    pub damage: Vec<Error>,
    pub increments: BTreeMap<Id, Found>,
}

pub struct Found {
    /// Unset if it is missing or damaged.
    pub record: Option<Increment>,
    pub state: State,
}

#[derive(PartialEq)]
pub enum State {
    /// The manifest with this name is its own, or is damaged and may be.
    Named(String),
    /// Its backup succeeded and has no tombstone, but the manifest is gone.
    Mislaid(Box<Backup>),
    /// Its backup is under way, or was interrupted.
    Unfinished,
    /// It has been pruned, but may have children of release 0.2.0, which only a survey of the whole store finds.
    Undecided,
    /// It is needed only as far as others build on it.
    Dead,
}

impl Survey {
    pub fn unfinished(&self) -> impl Iterator<Item = Id> {
        let with_data: BTreeSet<_> = self.data.keys().filter_map(File::id).collect();
        // Of the others, nothing is left but an entry, or their parent's note of them.
        let has_files = move |id: &Id, it: &Found| it.record.is_some() || with_data.contains(id);
        let unfinished = move |(id, it): &(&Id, &Found)| it.state == State::Unfinished && has_files(id, it);
        self.increments.iter().filter(unfinished).map(|(&id, _)| id)
    }

    pub fn history(&self) -> History {
        let parents = self.increments.iter().filter_map(|(&id, it)| Some((id, it.record.as_ref()?.parent?)));
        History::of(&self.backups, parents)
    }

    pub fn is_conclusive(&self) -> bool {
        self.increments.values().all(|it| it.state != State::Undecided)
    }

    pub fn is_dead(&self, id: Id) -> bool {
        self.increments[&id].state == State::Dead
    }
}

impl Repository {
    pub(crate) async fn survey(&self) -> Result<Survey> {
        // In this order, since a backup writes its record and its manifest before it looks for tombstones.
        let data = self.list(DATA).await?;
        let mut entries = BTreeSet::from_iter(self.list(BY_NAME).await?.into_keys());
        entries.extend(self.list(BY_ID).await?.into_keys());
        let tombstones: BTreeSet<_> = self.list(TOMBSTONES).await?.keys().filter_map(File::id).collect();
        let listing = self.backups().await?;
        if !tombstones.is_empty() && !self.exists(File::Marker).await? {
            // Release 0.2.0 wrote none, and nothing may be freed by a listing that could be cut short unnoticed.
            self.mark().await?;
        }
        let mut pending = self.recorded().await?;

        let names: BTreeMap<_, _> = listing.backups.iter().map(|it| (it.id(), it.name())).collect();
        pending
            .extend(data.keys().filter_map(File::id).chain(tombstones.iter().chain(names.keys()).copied()));
        pending.extend(entries.iter().filter_map(File::id));
        let mut increments = BTreeMap::new();
        while !pending.is_empty() {
            let examine = async |id| {
                let found = self.examine(id, names.get(&id).copied(), tombstones.contains(&id)).await?;
                let relatives = self.relatives(id, &found).await?;
                Result::Ok(((id, found), relatives))
            };
            let examined = stream::iter(pending).map(examine).buffer_unordered(SMALL_FILES_AT_ONCE);
            let (found, relatives): (Vec<_>, Vec<_>) = examined.try_collect().await?;
            increments.extend(found);
            pending = relatives.into_iter().flatten().filter(|id| !increments.contains_key(id)).collect();
        }
        Ok(Survey { data, entries, backups: listing.backups, damage: listing.damage, increments })
    }

    /// Of these disks, the disks of these increments, and whatever those share files with. It fails at a damaged or
    /// missing record, since it has no listing of the manifests to tell whose that is.
    pub(crate) async fn survey_disks(&self, disks: &[DiskKey], increments: &[Id]) -> Result<Survey> {
        let (mut survey, mut listed) = (Survey::default(), BTreeSet::new());
        let (mut disks, mut pending) = (disks.to_vec(), BTreeSet::from_iter(increments.iter().copied()));
        while !disks.is_empty() || !pending.is_empty() {
            for disk in std::mem::take(&mut disks).into_iter().filter(|it| listed.insert(it.clone())) {
                let entries = self.list(&disk.to_string()).await?;
                pending.extend(entries.keys().filter_map(File::id));
                survey.entries.extend(entries.into_keys());
            }
            let unseen =
                std::mem::take(&mut pending).into_iter().filter(|id| !survey.increments.contains_key(id));
            let look = async |id| {
                let data = self.list(&format!("{DATA}/{id}")).await?;
                let (found, manifest) = Box::pin(self.examine_alone(id)).await?;
                Result::Ok((id, data, self.relatives(id, &found).await?, found, manifest))
            };
            let looks = stream::iter(unseen).map(look).buffer_unordered(SMALL_FILES_AT_ONCE);
            for (id, data, relatives, found, manifest) in looks.try_collect::<Vec<_>>().await? {
                let source = found.record.as_ref().and_then(|it| it.source.as_ref());
                disks.extend(source.map(|it| DiskKey::Id(it.disk_id.clone())));
                pending.extend(relatives);
                survey.data.extend(data);
                survey.increments.insert(id, found);
                match manifest {
                    Ok(backup) => survey.backups.extend(backup),
                    Err(damage) => survey.damage.push(damage),
                }
            }
        }
        sort_oldest_first(&mut survey.backups);
        Ok(survey)
    }

    async fn relatives(&self, id: Id, found: &Found) -> Result<Vec<Id>> {
        // A live increment keeps all that its children could want of it.
        let mut relatives = if found.state == State::Dead { self.children(id).await? } else { Vec::new() };
        relatives.extend(found.record.as_ref().and_then(|it| it.parent));
        Ok(relatives)
    }

    /// Asks for everything by name. It also gives the manifest, or what is wrong with one that may be the increment's.
    async fn examine_alone(&self, id: Id) -> Result<(Found, Result<Option<Backup>>)> {
        let has_tombstone = self.exists(File::Tombstone(id)).await?;
        let Some(record) = self.try_read::<Increment>(File::Increment(id)).await? else {
            // A prune deletes the index first. A run that was given up may write one late, but never an outcome.
            if self.exists(File::Index(id)).await? && (has_tombstone || self.outcome(id).await?.is_some()) {
                return Err(Error::Missing { file: self.url_of(&File::Increment(id)) });
            }
            let state = if has_tombstone { State::Dead } else { State::Unfinished };
            return Ok((Found { record: None, state }, Ok(None)));
        };
        for name in [record.backup.clone(), spare_name(&record.backup, id)] {
            let manifest = match self.manifest(&name).await {
                Ok(Some(backup)) if backup.id() == id => Ok(Some(backup)),
                Ok(_) => continue,
                Err(error) => Err(self.blame_file(error).await?),
            };
            return Ok((Found { record: Some(record), state: State::Named(name) }, manifest));
        }
        let state = match has_tombstone {
            true if record.source.is_some() => State::Dead,
            true => State::Undecided,
            false => self.outcome(id).await?.map_or(State::Unfinished, |it| State::Mislaid(it.into())),
        };
        Ok((Found { record: Some(record), state }, Ok(None)))
    }

    async fn examine(&self, id: Id, listed_as: Option<&str>, has_tombstone: bool) -> Result<Found> {
        let record = match self.try_read::<Increment>(File::Increment(id)).await {
            Err(Error::Damaged { .. }) => None,
            record => record?,
        };
        let may_be_named = async |name| match self.is_named(id, name).await {
            Err(error) => self.blame_file(error).await.map(|_| true),
            known => known,
        };
        let state = match (listed_as, &record) {
            (Some(name), _) => State::Named(name.into()),
            (None, Some(record)) if may_be_named(&record.backup).await? => {
                State::Named(record.backup.clone())
            }
            _ if has_tombstone => State::Dead,
            (None, Some(_)) if let Some(backup) = self.outcome(id).await? => State::Mislaid(backup.into()),
            _ => State::Unfinished,
        };
        Ok(Found { record, state })
    }
}
