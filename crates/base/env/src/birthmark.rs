//! A small file that holds its own birth time, which no tool that copies files can set.
//!
//! A copy that is written over the file in place takes on that file's birth time. So it is told only if the file has
//! been made afresh since the copy was taken.

use crate::{FileError, Folder, small_file};

/// Changes nothing. A file that can't be read is no sign, or a bad read could keep a cluster from starting.
pub async fn is_copy(folder: &dyn Folder, name: &str) -> bool {
    let births = async {
        let noted = small_file::load(folder, name).await.ok()??[..].try_into().ok()?;
        Some((u64::from_le_bytes(noted), folder.open(name).await.ok()?.birth_time()?))
    };
    births.await.is_some_and(|(noted, actual)| noted != actual)
}

/// The file is empty where there are no birth times.
pub async fn renew(folder: &dyn Folder, name: &str) -> Result<(), FileError> {
    small_file::save_with(folder, name, |file| {
        file.birth_time().into_iter().flat_map(u64::to_le_bytes).collect()
    })
    .await
}
