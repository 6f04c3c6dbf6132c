//! What an operator would lose by giving nodes up.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct DiskRef {
    /// Absent if no node that answers has it.
    pub name: Option<String>,
    pub id: u64,
}

impl fmt::Display for DiskRef {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.name {
            Some(name) => out.write_str(name),
            None => write!(out, "the disk with id {}", self.id),
        }
    }
}

/// Only the nodes that answer are counted on: one that is silent may never return.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stakes {
    /// Disks with data, their own or their snapshots', of which no other node has a copy.
    pub last_copies: Vec<DiskRef>,
    /// Disks whose logs would have lost three keepers, and so perhaps their latest saved writes.
    pub latest_writes: Vec<DiskRef>,
    /// The same for the catalog, whose latest changes are names. Also any shard that could not be read.
    pub catalog_shards: Vec<u64>,
    /// Disks that couldn't be looked over in time.
    pub unexamined: Vec<DiskRef>,
    /// Disks that are attached or reserved at one of the nodes.
    pub in_use: Vec<DiskRef>,
    /// Voters that run on copies of their folders, if they make three with those that are absent. If the copies are
    /// old, so may the list of members be, and then every disk would go back to their time.
    pub restored: Vec<String>,
    /// The only voter, if it is among the nodes and doesn't answer. The epoch that is forced without it outranks any
    /// that it had made, so if this node is behind, every disk would go back to what this node has.
    pub sole_voter: Option<String>,
    /// The one voter that would be left, if it has been rebooted. Nobody else can vouch that it wasn't restored
    /// from a snapshot of its volume, and then every disk would go back to that time.
    pub last_voter: Option<String>,
    /// The other nodes that don't answer. Bringing them back may shorten the lists.
    pub silent: Vec<String>,
    /// Those of the nodes that still answer.
    pub answering: Vec<String>,
}

impl Stakes {
    pub fn risks_data(&self) -> bool {
        let disks = [&self.last_copies, &self.latest_writes, &self.unexamined];
        disks.iter().any(|disks| !disks.is_empty())
            || !self.catalog_shards.is_empty()
            || !self.restored.is_empty()
            || self.sole_voter.is_some()
            || self.last_voter.is_some()
    }

    pub fn is_harmless(&self) -> bool {
        !self.risks_data() && self.in_use.is_empty()
    }
}
