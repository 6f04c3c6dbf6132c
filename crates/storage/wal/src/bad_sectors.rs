//! Reading a whole file at start, around its bad sectors.

use bytes::Bytes;
use futures::future::join_all;
use kelpie_env::{ALIGNMENT, File, FileError, Witness};

/// A drive with more in one file is past using, unless a power cut left them.
pub const BAD_PAGES_MAX: usize = 64;

/// What the first `length` bytes really are, with zeros for up to `bad_pages_max` pages on bad sectors, and where those
/// are. Reads that fail for any other reason are an error.
pub async fn read_around(
    witness: &Witness,
    file: &dyn File,
    length: usize,
    bad_pages_max: usize,
    is_good: impl Fn(&Bytes) -> bool,
) -> Result<(Bytes, Vec<u64>), FileError> {
    let error = match witness.read_surely(file, 0, length, is_good).await {
        Ok(bytes) => return Ok((bytes, Vec::new())),
        Err(error) => error,
    };
    let (mut bytes, mut bad_pages) = (vec![0; length], Vec::new());
    // Offsets and lengths. Each failure takes a while to be sure of, so all of one size are tried together.
    let mut pieces = vec![(0, length)];
    while !pieces.is_empty() {
        let read =
            |&(offset, length): &(usize, usize)| witness.read_surely(file, offset as u64, length, |_| false);
        let outcomes = join_all(pieces.iter().map(read)).await;
        for ((offset, length), outcome) in std::mem::take(&mut pieces).into_iter().zip(outcomes) {
            match outcome {
                Ok(read) => bytes[offset..offset + length].copy_from_slice(&read),
                Err(_) if length > ALIGNMENT => {
                    let half = (length / 2).next_multiple_of(ALIGNMENT);
                    pieces.extend([(offset, half), (offset + half, length - half)]);
                }
                Err(_) => bad_pages.push(offset as u64),
            }
        }
        if bad_pages.len() + pieces.len() / 2 > bad_pages_max {
            return Err(error);
        }
    }
    bad_pages.sort_unstable();
    if join_all(bad_pages.iter().map(|&page| witness.has_bad_sector(file, page, ALIGNMENT)))
        .await
        .contains(&false)
    {
        return Err(error);
    }
    if let Some(offset) = bad_pages.first() {
        tracing::warn!(offset, pages = bad_pages.len(), "one of the keeper's files has a bad sector");
    }
    Ok((bytes.into(), bad_pages))
}
