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
