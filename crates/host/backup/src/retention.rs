//! Which backups `prune --keep` deletes: those that enough whole ones follow.

use std::collections::BTreeMap;

use crate::Repository;
use crate::chain::Plan;
use crate::error::Result;
use crate::format::{Backup, File, Id};
use crate::inspection::{Flaws, Inspection};
use crate::survey::Survey;

pub struct Retention<'a> {
    repository: &'a Repository,
    inspection: Inspection<'a>,
    /// The packs of each backup that counts towards those that are kept.
    counted: BTreeMap<Id, Vec<(Id, usize)>>,
    /// Each disk's newest first.
    pub outdated: Vec<Backup>,
    /// A sentence for each backup that would have counted if it were whole.
    pub damage: Vec<String>,
}

impl<'a> Retention<'a> {
    pub fn new(repository: &'a Repository) -> Self {
        let inspection = Inspection::keyless(repository);
        Self { repository, inspection, counted: BTreeMap::new(), outdated: Vec::new(), damage: Vec::new() }
    }

    pub async fn decide(repository: &'a Repository, survey: &Survey, keep: usize) -> Result<Self> {
        let history = survey.history();
        let backups: BTreeMap<_, _> = survey.backups.iter().map(|it| (it.id(), it)).collect();
        // Names only group the work, so that one disk's indexes are in memory at a time.
        let mut by_disk = Vec::from_iter(&survey.backups);
        by_disk.sort_by_key(|&it| std::cmp::Reverse(&it.manifest.disk));

        let mut this = Self::new(repository);
        let (mut followers_of, mut disk) = (BTreeMap::<Id, BTreeMap<Id, &Backup>>::new(), "");
        for id in history.oldest_first(by_disk).into_iter().rev() {
            let mut followers = followers_of.remove(&id).unwrap_or_default();
            if let Some(&backup) = backups.get(&id) {
                if std::mem::replace(&mut disk, &backup.manifest.disk) != backup.manifest.disk {
                    this.inspection = Inspection::keyless(repository);
                }
                if followers.len() >= keep {
                    this.compare(backup, followers.values().copied()).await?;
                }
                followers.retain(|id, _| this.counted.contains_key(id));
                if followers.len() >= keep {
                    this.outdated.push(backup.clone());
                } else if this.count(backup).await? {
                    followers.insert(id, backup);
                }
            }
            for &earlier in history.just_before(id) {
                followers_of.entry(earlier).or_default().extend(&followers);
            }
        }
        Ok(this)
    }

    pub fn is_counted(&self, backup: &Backup) -> bool {
        self.counted.contains_key(&backup.id())
    }

    /// Counts a backup if it is there to stay, and has every file at its right length.
    pub async fn count(&mut self, backup: &Backup) -> Result<bool> {
        let id = backup.id();
        // A manifest is written before its backup has succeeded, and is taken back if that fails.
        let has_succeeded = backup.follows.is_none() || self.repository.outcome(id).await?.is_some();
        if !has_succeeded || self.repository.exists(File::Tombstone(id)).await? {
            return Ok(false);
        }
        let flaws = async {
            let plan = self.inspection.plan(id).await?;
            self.counted.insert(id, plan.keys().copied().collect());
            self.inspection.measure(&plan).await
        };
        let flaws = flaws.await;
        self.discount_for(flaws, backup).await?;
        Ok(self.counted.contains_key(&id))
    }

    /// Leaves counted only those `followers` that restore if `old` does. A pack that both need spoils both or neither,
    /// so only the others are read.
    pub async fn compare(&mut self, old: &Backup, followers: impl Iterator<Item = &Backup>) -> Result {
        let shared = match self.inspection.plan(old.id()).await {
            Ok(plan) => plan,
            Err(error) => self.repository.blame_file(error).await.map(|_| Plan::new())?,
        };
        for follower in followers {
            let Some(packs) = self.counted.get(&follower.id()) else { continue };
            let own = packs.iter().copied().filter(|pack| !shared.contains_key(pack)).collect();
            let flaws = self.inspection.read(own).await;
            self.discount_for(flaws, follower).await?;
        }
        Ok(())
    }

    async fn discount_for(&mut self, flaws: Result<Flaws>, backup: &Backup) -> Result {
        let flaw = match flaws.map(|all| all.into_values().next()) {
            Ok(None) => return Ok(()),
            Ok(Some(flaw)) => flaw,
            Err(error) => self.repository.blame_file(error).await?.to_string(),
        };
        self.counted.remove(&backup.id());
        // Otherwise another prune has just freed it.
        if self.repository.is_named(backup.id(), backup.name()).await? {
            self.damage.push(format!("{} was not counted as kept, because {flaw}", backup.name()));
        }
        Ok(())
    }
}
