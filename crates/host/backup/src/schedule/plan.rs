//! Which disks a schedule is for, who has them, and when each was last saved.

use std::cell::Cell;
use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use kelpie_client::Client;
use kelpie_node_api::{DiskFilter, DiskSummary, Schedule, UsageMode};

use super::expiry::taken;
use super::runs::backup_name;
use super::vms::{self, Owner, Vm};
use crate::Repository;
use crate::disks::{Disk, Snapshots};
use crate::error::Result;

const LOOKS_AT_ONCE: usize = 16;
/// In seconds. Up to this, a reserved disk is looked at twice a period.
const LOOK_INTERVAL_MAX: u64 = 3600;

/// What a listing doesn't say of a disk.
#[derive(Clone, Default)]
pub struct Known {
    /// It is unset if the last look failed, or has been found out of date.
    pub as_of: Option<Sighting>,
    owner: Option<Owner>,
    is_mirror: bool,
    /// When its newest snapshot that is where it belongs was taken.
    pub saved: Option<u64>,
}

/// A disk is looked at again whenever this changes.
#[derive(Clone, PartialEq, Eq)]
pub struct Sighting {
    reserved_at: Vec<String>,
    /// A listing doesn't show that a disk has gone to another VM on the same host, and its last VM may be another
    /// runner's. So this moves on regularly, for each disk at a time of its own.
    round: u64,
}

impl Sighting {
    /// `now` is in seconds.
    pub fn of(disk: &DiskSummary, schedule: &Schedule, now: u64) -> Self {
        let interval = (schedule.every / 2).clamp(1, LOOK_INTERVAL_MAX);
        let lead = hash(&disk.id.to_string()) % interval;
        let round = if disk.reserved_at.is_empty() { 0 } else { (now + lead) / interval };
        Self { reserved_at: disk.reserved_at.clone(), round }
    }
}

/// In one piece, since every page would cost the catalog nearly as much.
pub async fn list(client: &Client, schedule: &Schedule) -> Result<Vec<DiskSummary>> {
    let filter =
        DiskFilter { label: Some(schedule.label.clone()), usage: UsageMode::Skip, ..Default::default() };
    let mut all = client.find_disks(&filter).await?;
    all.retain(|it| !it.is_deleted());
    all.sort_by_key(|it| it.id);
    Ok(all)
}

/// Fills in the rest of what is known of each disk, given its `as_of` and any `saved`. One that doesn't answer is left out.
pub async fn look(
    client: &Client,
    repository: Option<&Repository>,
    schedule: &Schedule,
    disks: Vec<(&DiskSummary, Known)>,
) -> Vec<(u64, Known)> {
    let look_at = async |(listed, Known { as_of, saved, .. }): (&DiskSummary, Known)| {
        let unused = Cell::new(false);
        let (disk, details) =
            Disk::find(client, &listed.name, &unused).await.ok().filter(|(it, _)| it.id == listed.id)?;
        // Whose it is matters more, so that is kept though the store fails.
        let saved = match saved {
            None => Box::pin(last_saved(&disk, repository, schedule)).await.ok().flatten(),
            known => known,
        };
        let (owner, is_mirror) = (Owner::of(&details), details.mirror.is_some());
        Some((listed.id, Known { as_of, owner, is_mirror, saved }))
    };
    stream::iter(disks).map(look_at).buffer_unordered(LOOKS_AT_ONCE).filter_map(async |it| it).collect().await
}

async fn last_saved(
    disk: &Disk<'_>,
    repository: Option<&Repository>,
    schedule: &Schedule,
) -> Result<Option<u64>> {
    for (_, snapshot) in taken(disk, schedule).await?.iter().rev() {
        let name = backup_name(&disk.name, &disk.identity(), snapshot);
        match repository {
            Some(repository) if !repository.has_succeeded(&name).await? => {}
            _ => return Ok(Some(snapshot.created)),
        }
    }
    Ok(None)
}

impl Known {
    /// What to give [`look`], unless this is current. A mirror may be promoted, and no listing shows that.
    pub fn if_outdated(known: Option<&Self>, sighting: Sighting) -> Option<Self> {
        let is_current = known.is_some_and(|it| it.as_of.as_ref() == Some(&sighting) && !it.is_mirror);
        (!is_current).then(|| Self { as_of: Some(sighting), ..known.cloned().unwrap_or_default() })
    }
}

/// As [`vms::group`], without the mirrors, and only those VMs that have a disk whose share `is_own`.
pub fn group(
    disks: &[DiskSummary],
    known: &BTreeMap<u64, Known>,
    is_own: impl Fn(&str) -> bool,
) -> (BTreeMap<String, Vm>, Vec<String>) {
    let disks = disks.iter().map(|disk| (disk, known.get(&disk.id)));
    let disks = disks.filter(|(_, known)| !known.is_some_and(|it| it.is_mirror));
    let disks = Vec::from_iter(disks.map(|(disk, known)| (disk, known.and_then(|it| it.owner.as_ref()))));
    let ((mut vms, too_large), shares) = (vms::group(&disks), vms::share_keys(&disks));
    vms.retain(|_, vm| vm.disks.iter().any(|it| is_own(&shares[&it.id])));
    (vms, too_large)
}

pub fn hash(text: &str) -> u64 {
    u64::from_le_bytes(*blake3::hash(text.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
}
