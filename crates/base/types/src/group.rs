//! What a disk and the catalog both know of a group of snapshots.

use serde::{Deserialize, Serialize};

use crate::DiskId;

/// One attempt at taking snapshots of several disks at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Random. Two copies of one command cut the disks at different instants, and so mustn't share their snapshots.
    pub attempt: u64,
    /// The lowest of its disks, whose shard of the catalog decides whether it is made.
    pub leader: DiskId,
    /// A hash of the name of that disk's snapshot. With the disk, it is what a command and its repeat have in common.
    pub name: u64,
    /// The command's id, and the count that its ticket saw in that shard. See [`crate::Recent`].
    pub ticket: u64,
    pub seen: u64,
}
