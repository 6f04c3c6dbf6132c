//! Disks that have been deleted, and can still be brought back.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{DELETED_LABEL, DiskSummary, Labels};

/// Selects the disks that are in the trash. Their other labels are below, and nobody can set any of them.
pub const TRASH_SELECTOR: &str = "kelpie/deleted=trash";
/// The name that it had.
pub const DELETED_NAME_LABEL: &str = "kelpie/deleted-name";
/// In seconds since 1970, by one node's clock. Nothing is decided by it.
pub const DELETED_AT_LABEL: &str = "kelpie/deleted-at";
/// How many more seconds are to be counted before it goes.
pub const SECONDS_LEFT_LABEL: &str = "kelpie/deleted-seconds-left";

/// What becomes of a disk's snapshots as it leaves the trash for good.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TrashedSnapshots {
    /// The command is refused if there are any.
    #[default]
    Refuse,
    Delete,
    Keep,
}

/// One stay in the trash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trash {
    /// Time that was counted for an earlier stay must not count for this one.
    pub id: u64,
    pub name: String,
    pub deleted_at: u64,
    pub seconds: u32,
    pub snapshots: TrashedSnapshots,
}

impl Trash {
    pub fn labels(&self, seconds_left: u64) -> [(String, String); 4] {
        [
            (DELETED_LABEL.into(), "trash".into()),
            (DELETED_NAME_LABEL.into(), self.name.clone()),
            (DELETED_AT_LABEL.into(), self.deleted_at.to_string()),
            (SECONDS_LEFT_LABEL.into(), seconds_left.to_string()),
        ]
    }
}

/// The name that a disk with these labels had, if it is in the trash.
pub fn name_before_trash(labels: &Labels) -> Option<&str> {
    labels.get(DELETED_NAME_LABEL).filter(|_| labels.contains_key(DELETED_LABEL)).map(String::as_str)
}

impl DiskSummary {
    pub fn is_in_trash(&self) -> bool {
        name_before_trash(&self.labels).is_some()
    }
}
