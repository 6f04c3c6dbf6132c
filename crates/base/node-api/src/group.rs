//! Snapshots of several disks, all of one instant.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Labels, Refusal, Ticket, check_name, check_new_labels};

pub const GROUP_SIZE_MAX: usize = 64;

/// Either all are taken, at one instant, or none is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotGroup {
    /// Of 1 to 64 different disks.
    pub snapshots: Vec<GroupMember>,
    /// Each snapshot has these for life.
    #[serde(default)]
    pub labels: std::collections::BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GroupMember {
    pub disk: String,
    pub snapshot: String,
    /// The disk's.
    pub ticket: Ticket,
}

impl SnapshotGroup {
    pub fn check(&self) -> Result<(), Refusal> {
        let names = Vec::from_iter(self.snapshots.iter().map(|it| (&*it.disk, &*it.snapshot)));
        check_group(&names, &self.labels)
    }
}

/// Each of the `snapshots` is a disk's name, and its snapshot's.
pub fn check_group(snapshots: &[(&str, &str)], labels: &Labels) -> Result<(), Refusal> {
    let disks = BTreeSet::from_iter(snapshots.iter().map(|(disk, _)| disk));
    if !(1..=GROUP_SIZE_MAX).contains(&snapshots.len()) || disks.len() < snapshots.len() {
        return Err(Refusal::BadGroup);
    }
    snapshots.iter().try_for_each(|(disk, snapshot)| check_name(disk).and(check_name(snapshot)))?;
    check_new_labels(labels)
}
