//! Empty files in the data folder, each of which records something that no reboot may make the node forget.
//!
//! Only the name counts, so a sign can't be torn or damaged, and a release that doesn't know it leaves it alone.

use kelpie_env::{FileError, Folder};

/// The folder was found to be behind its marker, and no epoch has listed a start since.
pub const ROLLED_BACK: &str = "rolled-back";
/// The same, but it was found to be behind its [anchor](crate::anchor).
pub const BEHIND_ANCHOR: &str = "behind-anchor";
/// Its anchor was a copy or was gone, and so showed nothing, and no epoch has listed a start since.
pub const UNANCHORED: &str = "unanchored";

/// The folder is a gateway-only node's, for as long as it lasts.
pub const GATEWAY_ONLY: &str = "gateway-only";

pub async fn is_put(folder: &dyn Folder, sign: &str) -> Result<bool, FileError> {
    Ok(folder.list().await?.iter().any(|name| name == sign))
}

pub async fn put(folder: &dyn Folder, sign: &str) -> Result<(), FileError> {
    folder.open(sign).await?;
    folder.sync().await
}

pub async fn remove(folder: &dyn Folder, sign: &str) -> Result<(), FileError> {
    if is_put(folder, sign).await? {
        folder.remove(sign).await?;
    }
    folder.sync().await
}
