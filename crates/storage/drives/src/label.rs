//! What a drive or a data directory says of itself.
//!
//! Two clusters number their disks alike, so the objects of one would pass for the other's. Any node of the
//! cluster may serve its copies.

use kelpie_env::{FileError, Folder};
use kelpie_types::ClusterId;
use serde::{Deserialize, Serialize};

use crate::mirrored;
use crate::placement::Share;

const STEM: &str = "label";
/// A data directory's label has other names than a drive's, so that one isn't taken for a drive.
const DATA_STEM: &str = "cluster";

/// The cluster of the logs and the store in a data directory, which may once have been a drive.
pub async fn cluster_of(data_folder: &dyn Folder) -> Result<Option<ClusterId>, FileError> {
    match mirrored::load(data_folder, DATA_STEM).await? {
        None => Ok(Label::load(data_folder).await?.and_then(|label| label.cluster)),
        found => Ok(found),
    }
}

pub async fn label_data_directory(data_folder: &dyn Folder, cluster: ClusterId) -> Result<(), FileError> {
    mirrored::save(data_folder, DATA_STEM, &cluster).await
}

/// Whether the folder has any of a store's files.
pub async fn has_store(folder: &dyn Folder) -> Result<bool, FileError> {
    Ok(folder.list().await?.iter().any(|name| name.starts_with(kelpie_store::FILE_PREFIX)))
}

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

    pub async fn is_in_both_files(&self, folder: &dyn Folder) -> bool {
        mirrored::is_in_both(folder, STEM, self).await
    }

    /// Whether a folder without a label has nothing but what a crash may leave of writing one.
    pub async fn may_claim(folder: &dyn Folder) -> Result<bool, FileError> {
        Ok(folder.list().await?.iter().all(|name| name.starts_with(STEM)))
    }
}
