//! A small value that is kept in two files, so that one bad sector doesn't cost a drive.

use kelpie_env::{FileError, Folder, small_file};
use kelpie_types::codec;
use serde::Serialize;
use serde::de::DeserializeOwned;

fn names(stem: &str) -> [String; 2] {
    [format!("{stem}-a"), format!("{stem}-b")]
}

/// `None` if it was never saved.
pub async fn load<T: DeserializeOwned>(folder: &dyn Folder, stem: &str) -> Result<Option<T>, FileError> {
    let mut failure = None;
    for name in names(stem) {
        match small_file::load(folder, &name).await {
            Ok(Some(bytes)) => match codec::decode(&bytes) {
                Ok(value) => return Ok(Some(value)),
                Err(error) => {
                    failure = Some(FileError::Failed(format!("`{name}` is in another format: {error}")))
                }
            },
            Ok(None) => {}
            Err(error) => failure = Some(error),
        }
    }
    failure.map_or(Ok(None), Err)
}

pub async fn save<T: Serialize>(folder: &dyn Folder, stem: &str, value: &T) -> Result<(), FileError> {
    for name in names(stem) {
        small_file::save(folder, &name, &codec::encode(value)).await?;
    }
    Ok(())
}

pub async fn is_in_both<T: Serialize>(folder: &dyn Folder, stem: &str, value: &T) -> bool {
    for name in names(stem) {
        if small_file::load(folder, &name).await != Ok(Some(codec::encode(value))) {
            return false;
        }
    }
    true
}

/// Mends either file from the other. It must not overlap a save.
pub async fn mend<T: Serialize + DeserializeOwned>(folder: &dyn Folder, stem: &str) {
    if let Ok(Some(value)) = load::<T>(folder, stem).await
        && !is_in_both(folder, stem, &value).await
        && let Err(error) = save(folder, stem, &value).await
    {
        tracing::warn!(%error, "can't mend `{stem}-a` and `{stem}-b`");
    }
}
