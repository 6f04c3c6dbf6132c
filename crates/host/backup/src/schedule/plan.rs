//! Which disks a schedule is for, which of them are one VM's, and when each was last saved.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;

use futures::{StreamExt, stream};
use kelpie_client::Client;
use kelpie_node_api::{
    DiskDetails, DiskFilter, DiskSummary, GROUP_SIZE_MAX, Schedule, UsageMode, VM_LABEL, device_owner,
};

use super::expiry::taken;
use super::runs::backup_name;
use crate::Repository;
use crate::disks::{Disk, Snapshots};
use crate::error::Result;

const LOOKS_AT_ONCE: usize = 16;

/// The disks that are taken together.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vm {
    /// By id.
    pub disks: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub name: String,
    pub id: u64,
    pub owner: Option<String>,
}

impl fmt::Display for Vm {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&Vec::from_iter(self.disks.iter().map(|it| &*it.name)).join(", "))
    }
}

/// What a listing doesn't say of a disk. It is asked once, and again when the disk's reservation has changed.
#[derive(Clone, Default)]
pub struct Known {
    /// As of the last look. It is unset if that failed, or has been found out of date.
    pub reserved_at: Option<Vec<String>>,
    owner: Option<String>,
    is_mirror: bool,
    /// When its newest snapshot that is where it belongs was taken.
    pub saved: Option<u64>,
}

/// The VM that has the disk, if its reservation names one.
pub fn owner_of(disk: &DiskDetails) -> Option<String> {
    disk.reservation.as_ref()?.owner.clone().filter(|owner| *owner != device_owner(None))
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

/// Gives what there is to learn of those disks of which `known` is out of date. A disk that doesn't answer is left out.
pub async fn look(
    client: &Client,
    repository: Option<&Repository>,
    schedule: &Schedule,
    disks: Vec<&DiskSummary>,
) -> Vec<(u64, Known)> {
    let look_at = async |listed: &DiskSummary| {
        let unused = Cell::new(false);
        let (disk, details) =
            Disk::find(client, &listed.name, &unused).await.ok().filter(|(it, _)| it.id == listed.id)?;
        // Whose it is matters more, so that is kept though the store fails.
        let saved = Box::pin(last_saved(&disk, repository, schedule)).await.ok().flatten();
        let (owner, is_mirror) = (owner_of(&details), details.mirror.is_some());
        Some((listed.id, Known { reserved_at: Some(listed.reserved_at.clone()), owner, is_mirror, saved }))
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
    /// A mirror may be promoted, and no listing shows that.
    pub fn is_current(&self, disk: &DiskSummary) -> bool {
        self.reserved_at.as_ref() == Some(&disk.reserved_at) && !self.is_mirror
    }
}

/// Each VM, by a key that stays while its disks do. It also gives the keys of those that are too large to be taken together.
pub fn group(disks: &[DiskSummary], known: &BTreeMap<u64, Known>) -> (BTreeMap<String, Vm>, Vec<String>) {
    let owner = |disk: &DiskSummary| known.get(&disk.id)?.owner.as_ref();
    let label = |disk: &DiskSummary| disk.labels.get(VM_LABEL).filter(|it| !it.is_empty()).cloned();
    let labels_of_owners: BTreeMap<_, _> = disks.iter().filter_map(|it| owner(it).zip(label(it))).collect();
    let mut vms = BTreeMap::<String, Vm>::new();
    for disk in disks.iter().filter(|it| !known.get(&it.id).is_some_and(|it| it.is_mirror)) {
        let key = match (label(disk).or_else(|| labels_of_owners.get(owner(disk)?).cloned()), owner(disk)) {
            (Some(label), _) => format!("the label {VM_LABEL}={label}"),
            (None, Some(owner)) => format!("the owner {owner}"),
            (None, None) => disk.id.to_string(),
        };
        let member = Member { name: disk.name.clone(), id: disk.id, owner: owner(disk).cloned() };
        vms.entry(key).or_insert(Vm { disks: Vec::new() }).disks.push(member);
    }
    let (too_large, members): (Vec<_>, Vec<_>) =
        vms.extract_if(.., |_, vm| vm.disks.len() > GROUP_SIZE_MAX).unzip();
    vms.extend(
        members.into_iter().flat_map(|vm| vm.disks).map(|it| (it.id.to_string(), Vm { disks: vec![it] })),
    );
    (vms, too_large)
}
