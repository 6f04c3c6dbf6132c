//! Reading a whole file at start, around its bad sectors.

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, File, FileError, Witness};

/// Each takes over a second to prove, and a drive with more in one file is past using.
const BAD_PAGES_MAX: usize = 64;

/// What the first `length` bytes really are, with zeros for pages on bad sectors, and where those are.
/// Reads that fail for any other reason are an error.
pub async fn read_around(
    witness: &Witness,
    file: &dyn File,
    length: usize,
    is_good: impl Fn(&Bytes) -> bool,
) -> Result<(Bytes, Vec<u64>), FileError> {
    if let Ok(bytes) = witness.read_surely(file, 0, length, is_good).await {
        return Ok((bytes, Vec::new()));
    }
    let (mut bytes, mut bad_pages) = (Vec::with_capacity(length), Vec::new());
    // The lengths of the pieces that are left, the next one last.
    let mut pieces = vec![length];
    while let Some(piece) = pieces.pop() {
        let offset = bytes.len() as u64;
        match witness.read_surely(file, offset, piece, |_| false).await {
            Ok(read) => bytes.extend_from_slice(&read),
            Err(_) if piece > ALIGNMENT => {
                let half = (piece / 2).next_multiple_of(ALIGNMENT);
                pieces.extend([piece - half, half]);
            }
            Err(_)
                if bad_pages.len() < BAD_PAGES_MAX && witness.has_bad_sector(file, offset, piece).await =>
            {
                tracing::warn!(offset, "one of the keeper's files has a bad sector");
                bad_pages.push(offset);
                bytes.resize(bytes.len() + piece, 0);
            }
            Err(error) => return Err(error),
        }
    }
    Ok((bytes.into(), bad_pages))
}
