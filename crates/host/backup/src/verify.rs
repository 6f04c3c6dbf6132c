//! Reading all that some backups need, as a restore would.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};

use crate::error::Result;
use crate::format::{BLOCK, File, Id, Manifest, Pack, Runs, count_blocks};
use crate::{PACKS_AT_ONCE, Progress, Repository};

impl Repository {
    /// What is wrong with each of `backups`, in words that name the files. A pack that they share is read once.
    pub async fn verify(&self, backups: &[Manifest], progress: Progress<'_>) -> Result<Vec<Vec<String>>> {
        let mut findings = vec![Vec::new(); backups.len()];
        let mut needs = BTreeMap::<(Id, usize), Vec<(usize, Runs)>>::new();
        for (nth, backup) in backups.iter().enumerate() {
            match self.plan(backup.increment).await {
                Ok(plan) => {
                    plan.into_iter().for_each(|(pack, runs)| needs.entry(pack).or_default().push((nth, runs)))
                }
                Err(error) if error.is_damage() => findings[nth].push(error.to_string()),
                Err(error) => return Err(error),
            }
        }
        let weigh = |users: &[(usize, Runs)]| users.iter().map(|(_, runs)| count_blocks(runs) * BLOCK).max();
        let (mut done, total) = (0, needs.values().filter_map(|users| weigh(users)).sum());
        let read = async |((id, number), users)| {
            let file = File::Pack(id, number);
            (self.read::<Pack>(file.clone()).await, file, users)
        };
        let mut reads = stream::iter(needs).map(read).buffered(PACKS_AT_ONCE);
        while let Some((pack, file, users)) = reads.next().await {
            let pack = match pack {
                Err(error) if !error.is_damage() => return Err(error),
                pack => pack,
            };
            for (nth, runs) in &users {
                findings[*nth].extend(match &pack {
                    Ok(pack) => self.select(&file, pack, runs).err().map(|error| error.to_string()),
                    Err(error) => Some(error.to_string()),
                });
            }
            done += weigh(&users).unwrap_or(0);
            progress(done, total);
        }
        Ok(findings)
    }
}
