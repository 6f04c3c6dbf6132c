//! The drives that hold a node's objects, and the commands on them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum DriveState {
    Opening,
    Ok,
    /// It hangs, or reads back wrongly. It is used again when that ends.
    Stalled,
    /// It failed a write. It is tried again by `drive add`, or when the node restarts.
    Failed,
    /// It can't be opened. The node keeps trying.
    Missing,
    /// The node's settings name it, but an operator has removed it.
    Removed,
}

impl DriveState {
    /// Whether such a drive may have copies that its node can't see.
    pub fn hides_copies(self) -> bool {
        !matches!(self, Self::Ok | Self::Removed)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DriveStatus {
    pub path: String,
    pub state: DriveState,
    /// Why it is stalled, failed or missing.
    pub cause: Option<String>,
    /// Whether it is out of use, and the cluster copies its data afresh instead of waiting for it.
    pub given_up: bool,
    /// Whether its objects are being moved to the node's other drives.
    pub draining: bool,
    pub objects: u64,
    pub used_bytes: u64,
    pub free_bytes: u64,
    /// Copies that have a block which failed when it was last read.
    pub damaged_objects: u64,
    /// What a small synced write lately took. Zero if it hasn't been timed.
    pub write_micros: u64,
    /// Bytes that have been moved off it to other drives since the node started.
    pub moved_bytes: u64,
}

impl DriveStatus {
    pub fn is_loading(&self) -> bool {
        self.state == DriveState::Opening
    }

    /// If not, its objects and bytes are zero only because it can't be looked at.
    pub fn has_figures(&self) -> bool {
        self.state == DriveState::Ok || self.used_bytes > 0 || self.free_bytes > 0
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeDrives {
    /// It changes with each command that is carried out or refused, and at each start.
    pub revision: u64,
    pub drives: Vec<DriveStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DriveCommand {
    /// Absolute, on the node that the command is addressed to.
    pub path: String,
    pub action: DriveAction,
    /// From [`NodeDrives`]. The command is superseded if another has been carried out or refused since.
    pub revision: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DriveAction {
    /// Starts using a folder that is empty or is one of this cluster's drives, or tries a listed one again.
    Add,
    Drain {
        on: bool,
    },
    /// Stops using it, and deletes nothing. Without `force` it must be drained, or given up.
    Remove {
        force: bool,
    },
}
