//! A mirror: a disk that holds copies of another cluster's snapshots, and that nobody else can write.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum MirrorCommand {
    /// Announces the next snapshot, and ends any transfer of another. An empty disk becomes a mirror by it.
    /// The caller then writes the snapshot's changes, and creates it.
    Receive {
        /// No other transfer may ever have had this name.
        snapshot: String,
        /// What the changes are from, which must be the newest snapshot. Without it, every byte must be written or zeroed.
        base: Option<String>,
        size: u64,
        /// Seconds since 1970, at the original.
        created: u64,
    },
    /// Makes a mirror an ordinary disk. It must be as its newest snapshot is.
    Promote,
    /// The reverse, on the same condition.
    Demote,
}

/// What a mirror reads as, and would be if it were promoted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MirrorInfo {
    /// Unset until the first transfer has ended.
    pub snapshot: Option<String>,
    /// Since its original was taken, if the two clusters' clocks agree. Unset if that snapshot is the disk's own, from its demotion.
    pub lag_seconds: Option<u64>,
    /// Changes whenever this cluster may have lost data. A sender then checks the mirror before it builds on it.
    pub loss_serial: Option<u64>,
}

impl MirrorInfo {
    /// Begins the name of the snapshot that keeps what a disk had when it was demoted.
    pub const DEMOTED: &str = "demoted";
}
