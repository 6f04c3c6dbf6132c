//! What a drive says of itself.
//!
//! Two clusters number their disks alike, so the objects of one would pass for the other's. It names no node: any
//! node of the cluster may serve any of its copies.

use kelpie_env::{FileError, Folder};
use kelpie_types::ClusterId;
use serde::{Deserialize, Serialize};

use crate::mirrored;
use crate::placement::Share;

const STEM: &str = "label";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// Unset on a drive that has never been served.
    pub cluster: Option<ClusterId>,
    pub share: Share,
}

impl Label {
    /// The cluster that it belongs to, unless that is none or `ours`.
    pub fn other_cluster(&self, ours: ClusterId) -> Option<ClusterId> {
        self.cluster.filter(|&cluster| cluster != ours && cluster != ours.as_founded())
    }

    pub async fn load(folder: &dyn Folder) -> Result<Option<Self>, FileError> {
        mirrored::load(folder, STEM).await
    }

    pub async fn save(&self, folder: &dyn Folder) -> Result<(), FileError> {
        mirrored::save(folder, STEM, self).await
    }

    /// Whether a folder without a label has nothing but what a crash may leave of writing one.
    pub async fn may_claim(folder: &dyn Folder) -> Result<bool, FileError> {
        Ok(folder.list().await?.iter().all(|name| name.starts_with(STEM)))
    }
}
