//! One run of `kelpie backup prune`: choosing backups, removing them, and freeing what no other needs.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use serde::Serialize;

use crate::Repository;
use crate::error::{Error, Result};
use crate::format::File;
use crate::retention::Retention;
use crate::survey::{State, Survey};

/// Which backups to delete.
pub enum Selection {
    Named(BTreeSet<String>),
    /// Those that this many whole backups of the same disk follow.
    AllButNewest(NonZeroUsize),
}

#[derive(Default, Serialize)]
pub struct Pruned {
    pub deleted: Vec<String>,
    pub bytes_freed: u64,
    /// Increments that have no name yet: backups that are under way, or were interrupted.
    pub unfinished: usize,
    /// A sentence for each backup that was found not to be whole, and has been left.
    pub damage: Vec<String>,
}

pub struct Pruning<'a> {
    repository: &'a Repository,
    has_begun: Cell<bool>,
}

impl<'a> Pruning<'a> {
    pub fn new(repository: &'a Repository) -> Self {
        Self { repository, has_begun: Cell::new(false) }
    }

    /// Whether it may have deleted anything.
    pub fn has_begun(&self) -> bool {
        self.has_begun.get()
    }

    /// With `abandons_unfinished`, a backup that is under way then fails.
    pub async fn run(&self, selection: Selection, abandons_unfinished: bool) -> Result<Pruned> {
        let (repository, mut pruned) = (self.repository, Pruned::default());
        // Names are looked up first and once, since they come round. A misspelt one stops it before anything is deleted.
        let mut named = Vec::new();
        if let Selection::Named(names) = &selection {
            for name in names {
                named.push(match repository.backup(name).await {
                    Err(Error::Damaged { .. }) => None,
                    backup => Some(backup?),
                });
            }
        }
        let mut survey = repository.survey().await?;
        match selection {
            Selection::Named(names) => {
                for (name, backup) in names.iter().zip(named) {
                    self.has_begun.set(true);
                    match backup {
                        Some(backup) => repository.remove(&backup).await?,
                        None => self.remove_damaged(name, &survey).await?,
                    }
                }
                pruned.deleted.extend(names);
            }
            Selection::AllButNewest(keep) => {
                let Retention { outdated, damage, .. } =
                    Retention::decide(repository, &survey, keep.get()).await?;
                // Oldest first, since a backup may be all that tells of the order of those before it.
                for backup in outdated.iter().rev() {
                    self.has_begun.set(true);
                    repository.remove(backup).await?;
                }
                pruned.deleted.extend(outdated.into_iter().map(|it| it.manifest.name));
                pruned.damage = damage;
            }
        }
        for id in survey.unfinished().filter(|_| abandons_unfinished) {
            self.has_begun.set(true);
            repository.abandon(id).await?;
        }
        if self.has_begun() {
            survey = repository.survey().await?;
        }

        let free = async {
            let garbage = repository.find_garbage(&survey).await?;
            self.has_begun.update(|has_begun| has_begun || !garbage.is_empty());
            repository.free(&garbage).await
        };
        let freed = Box::pin(free).await;
        // Only now, since it takes room.
        for found in survey.increments.values() {
            if let State::Mislaid(backup) = &found.state {
                repository.reinstate((**backup).clone()).await?;
            }
        }
        pruned.damage.extend(survey.damage.iter().map(ToString::to_string));
        Ok(Pruned { bytes_freed: freed?, unfinished: survey.unfinished().count(), ..pruned })
    }

    /// The manifest no longer says which increment it had. Unless just one was to have that name, they are all left.
    async fn remove_damaged(&self, name: &str, survey: &Survey) -> Result {
        let (repository, mut candidates) = (self.repository, Vec::new());
        if !matches!(repository.backup(name).await, Err(Error::Damaged { .. })) {
            return Err(Error::Superseded);
        }
        for (&id, found) in &survey.increments {
            if matches!(&found.state, State::Named(it) if it == name) && repository.is_unpruned(id).await? {
                candidates.push(id);
            }
        }
        if let [id] = candidates[..] {
            repository.write_tombstone(id).await?;
        }
        repository.delete(&File::Manifest(name.into())).await
    }
}
