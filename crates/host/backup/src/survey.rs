//! What a prune goes by.
//!
//! A listing may fail to show a file, so it only ever adds to what is looked at. An increment is dead if its tombstone has
//! been seen, and its manifest has then been asked for by name. Its children are asked for by name too.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};

use crate::error::{Error, Result};
use crate::format::{Backup, DATA, File, Id, Increment, TOMBSTONES};
use crate::{Repository, SMALL_FILES_AT_ONCE};

pub struct Survey {
    pub data: BTreeMap<File, u64>,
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
    /// It is needed only as far as others build on it.
    Dead,
}

impl Survey {
    pub fn unfinished(&self) -> impl Iterator<Item = Id> {
        self.increments.iter().filter(|(_, it)| it.state == State::Unfinished).map(|(&id, _)| id)
    }

    pub fn is_dead(&self, id: Id) -> bool {
        self.increments[&id].state == State::Dead
    }
}

impl Repository {
    pub(crate) async fn survey(&self) -> Result<Survey> {
        // In this order, since a backup writes its record and its manifest before it looks for tombstones.
        let data = self.list(DATA).await?;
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
        let mut increments = BTreeMap::new();
        while !pending.is_empty() {
            let examine = async |id| {
                let found = self.examine(id, names.get(&id).copied(), tombstones.contains(&id)).await?;
                // A live increment keeps all that its children could want of it.
                let mut relatives =
                    if found.state == State::Dead { self.children(id).await? } else { Vec::new() };
                relatives.extend(found.record.as_ref().and_then(|it| it.parent));
                Result::Ok(((id, found), relatives))
            };
            let examined = stream::iter(pending).map(examine).buffer_unordered(SMALL_FILES_AT_ONCE);
            let (found, relatives): (Vec<_>, Vec<_>) = examined.try_collect().await?;
            increments.extend(found);
            pending = relatives.into_iter().flatten().filter(|id| !increments.contains_key(id)).collect();
        }
        Ok(Survey { data, backups: listing.backups, damage: listing.damage, increments })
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
