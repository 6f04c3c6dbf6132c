//! Reading all that some backups need, as a restore would.

use std::collections::BTreeMap;

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};

use crate::chain::Links;
use crate::error::{Error, Result};
use crate::format::{BLOCK, Backup, DiskKey, File, Id, Runs, count_blocks, spare_name};
use crate::{PACKS_AT_ONCE, Progress, Repository, SMALL_FILES_AT_ONCE};

impl Repository {
    /// An error for each backup that has succeeded, and has lost its manifest. With `disk`, only of those that were made
    /// under that name. `listed` are known to have theirs.
    pub async fn find_mislaid(&self, disk: Option<&str>, listed: &[Backup]) -> Result<Vec<Error>> {
        let mut ids = match disk {
            Some(disk) => self
                .list(&DiskKey::Name(disk.into()).to_string())
                .await?
                .keys()
                .filter_map(File::id)
                .collect(),
            None => self.recorded().await?,
        };
        listed.iter().for_each(|it| _ = ids.remove(&it.id()));
        let look = async |id| {
            let Some(backup) = self.outcome(id).await? else { return Ok(None) };
            let name = backup.name();
            // In this order, since a prune writes a tombstone before it deletes a manifest.
            let is_mislaid = !self.is_named(id, name).await?
                && !self.is_named(id, &spare_name(name, id)).await?
                && self.is_unpruned(id).await?;
            let file = self.url_of(&File::Manifest(name.into()));
            Ok(is_mislaid.then(|| Error::Mislaid { name: name.into(), file }))
        };
        // A manifest that is damaged is in the listing's own report.
        let tolerate = async |error| self.blame_file(error).await.map(|_| None);
        let looks = stream::iter(ids).map(|id| look(id).or_else(tolerate)).buffered(SMALL_FILES_AT_ONCE);
        looks.try_filter_map(async |found| Ok(found)).try_collect().await
    }

    /// What is wrong with each of `backups`, in words that name the files. A pack that they share is read once.
    /// Those that have been pruned meanwhile are left out.
    pub async fn verify<'a>(
        &self,
        backups: &'a [Backup],
        progress: Progress<'_>,
    ) -> Result<Vec<(&'a Backup, Vec<String>)>> {
        let mut links = Links::new();
        let mut findings = vec![Vec::new(); backups.len()];
        let mut needs = BTreeMap::<(Id, usize), Vec<(usize, Runs)>>::new();
        for (nth, backup) in backups.iter().enumerate() {
            match self.authentic_plan(backup, &mut links).await {
                Ok(plan) => {
                    plan.into_iter().for_each(|(pack, runs)| needs.entry(pack).or_default().push((nth, runs)))
                }
                Err(error) => findings[nth].push(self.blame_file(error).await?.to_string()),
            }
        }
        let weigh = |users: &[(usize, Runs)]| users.iter().map(|(_, runs)| count_blocks(runs) * BLOCK).max();
        let (mut done, total) = (0, needs.values().filter_map(|users| weigh(users)).sum());
        let read = async |((id, number), users)| {
            let file = File::Pack(id, number);
            let pack = match self.read_pack(file.clone(), self.key.as_ref()).await {
                Err(error) => Err(self.blame_file(error).await?),
                pack => pack,
            };
            Result::Ok((pack, file, users))
        };
        let mut reads = stream::iter(needs).map(read).buffered(PACKS_AT_ONCE);
        while let Some((pack, file, users)) = reads.try_next().await? {
            for (nth, runs) in &users {
                findings[*nth].extend(match &pack {
                    Ok(pack) => self.select(&file, pack, runs).err().map(|error| error.to_string()),
                    Err(error) => Some(error.to_string()),
                });
            }
            done += weigh(&users).unwrap_or(0);
            progress(done, total);
        }
        let mut verdicts = Vec::new();
        for (backup, damage) in backups.iter().zip(findings) {
            if damage.is_empty() || self.is_named(backup.id(), backup.name()).await? {
                verdicts.push((backup, damage));
            }
        }
        Ok(verdicts)
    }
}
