//! A few bytes in a file of their own, checksummed and replaced whole.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::{ALIGNMENT, File, FileError, Folder};

/// `None` if there is no such file. Wrong bytes are an error, since the next read may be fine.
pub async fn load(folder: &dyn Folder, name: &str) -> Result<Option<Bytes>, FileError> {
    if !folder.list().await?.iter().any(|other| other == name) {
        return Ok(None);
    }
    let file = folder.open(name).await?;
    let bytes = file.read_uncached(0, (file.size() as usize).next_multiple_of(ALIGNMENT)).await?;
    let body = unframe(&bytes).ok_or_else(|| FileError::Failed(format!("the file `{name}` is damaged")))?;
    Ok(Some(bytes.slice_ref(body)))
}

/// A crash leaves the old contents or the new. Saves of one name must not overlap.
pub async fn save(folder: &dyn Folder, name: &str, body: &[u8]) -> Result<(), FileError> {
    save_with(folder, name, |_| body.to_vec()).await
}

/// The same, with contents that depend on the new file itself.
pub async fn save_with(
    folder: &dyn Folder,
    name: &str,
    body: impl FnOnce(&dyn File) -> Vec<u8>,
) -> Result<(), FileError> {
    let draft = format!("{name}.new");
    let file = folder.open(&draft).await?;
    let body = &body(&*file)[..];
    let length = u32::try_from(body.len()).expect("a small file is far smaller than 4 GiB");
    let mut bytes = [&xxh3_64(body).to_le_bytes()[..], &length.to_le_bytes(), body].concat();
    bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
    file.write_synced(0, vec![bytes.into()]).await?;
    drop(file);
    folder.rename(&draft, name).await?;
    folder.sync().await
}

fn unframe(bytes: &[u8]) -> Option<&[u8]> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (u64::from_le_bytes(*checksum) == xxh3_64(body)).then_some(body)
}
