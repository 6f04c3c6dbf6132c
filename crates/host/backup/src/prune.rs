//! One run of `kelpie backup prune`: choosing backups, removing them, and freeing what no other needs.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::num::NonZeroUsize;

use kelpie_node_api::check_name;
use serde::Serialize;

use crate::Repository;
use crate::error::{Error, Result};
use crate::format::{Backup, DiskKey, File, Id};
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
    /// Encrypted packs that are mostly unneeded, or were when they were last thinned. It takes their key to thin them.
    pub locked_packs: usize,
}

/// What a prune looks at.
enum Scope {
    Store,
    /// These disks, and those of these increments.
    Disks(Vec<DiskKey>, Vec<Id>),
}

pub struct Pruning<'a> {
    repository: &'a Repository,
    /// If set, only backups that were made under this name of a disk are deleted or given up.
    pub disk: Option<&'a str>,
    has_begun: Cell<bool>,
}

impl<'a> Pruning<'a> {
    pub fn new(repository: &'a Repository) -> Self {
        Self { repository, disk: None, has_begun: Cell::new(false) }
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
        let mut scope = self.scope(&named, abandons_unfinished).await?;
        let mut survey = self.survey(&mut scope).await?;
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
                let Retention { mut outdated, damage, .. } =
                    Retention::decide(repository, &survey, keep.get()).await?;
                outdated.retain(|it| self.disk.is_none_or(|disk| it.manifest.disk == disk));
                // Oldest first, since a backup may be all that tells of the order of those before it.
                for backup in outdated.iter().rev() {
                    self.has_begun.set(true);
                    repository.remove(backup).await?;
                }
                pruned.deleted.extend(outdated.into_iter().map(|it| it.manifest.name));
                pruned.damage = damage;
            }
        }
        for id in self.unfinished(&survey).filter(|_| abandons_unfinished) {
            self.has_begun.set(true);
            repository.abandon(id).await?;
        }
        if self.has_begun() {
            survey = self.survey(&mut scope).await?;
        }
        Box::pin(self.collect(&survey, &mut pruned)).await?;
        if matches!(scope, Scope::Store) {
            repository.enter_all(&survey).await?;
        }
        Ok(Pruned { unfinished: self.unfinished(&survey).count(), ..pruned })
    }

    async fn scope(&self, named: &[Option<Backup>], abandons_unfinished: bool) -> Result<Scope> {
        let ids: Option<Vec<_>> = named.iter().map(|it| it.as_ref().map(Backup::id)).collect();
        self.disk.map(check_name).transpose()?;
        Ok(match (self.disk, ids) {
            (Some(disk), Some(ids)) if self.repository.exists(File::AllEntered).await? => {
                Scope::Disks(vec![DiskKey::Name(disk.into())], ids)
            }
            (None, Some(ids)) if !ids.is_empty() && !abandons_unfinished => Scope::Disks(Vec::new(), ids),
            _ => Scope::Store,
        })
    }

    /// It widens the scope if that leaves anything in doubt.
    async fn survey(&self, scope: &mut Scope) -> Result<Survey> {
        if let Scope::Disks(disks, increments) = scope {
            match Box::pin(self.repository.survey_disks(disks, increments)).await {
                Ok(survey) if survey.is_conclusive() => return Ok(survey),
                Err(error) if !error.is_damage() => return Err(error),
                _ => *scope = Scope::Store,
            }
        }
        Box::pin(self.repository.survey()).await
    }

    fn unfinished(&self, survey: &Survey) -> impl Iterator<Item = Id> {
        let disk_of = |id: &Id| Some(&*survey.increments[id].record.as_ref()?.source.as_ref()?.disk);
        survey.unfinished().filter(move |id| self.disk.is_none() || disk_of(id) == self.disk)
    }

    /// Frees what no backup needs, and puts mislaid manifests back.
    pub(crate) async fn collect(&self, survey: &Survey, pruned: &mut Pruned) -> Result {
        let repository = self.repository;
        let free = async {
            let garbage = repository.find_garbage(survey).await?;
            pruned.locked_packs = garbage.locked_packs;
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
        pruned.bytes_freed = freed?;
        Ok(())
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
