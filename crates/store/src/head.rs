//! The store's format version, and where its log starts.
//!
//! Nothing can be found without it, so it is kept in every sector of two files. Old and new values may
//! be mixed after a crash. Either is good, since the log is only trimmed when both files are written.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::sabotage::StoreSync;
use kelpie_env::{ALIGNMENT, File, FileError, Folder, Witness};
use kelpie_types::crc32c;

use crate::OpenError;
use crate::pages::PAGES_MAX;

/// Every format must keep the first 24 bytes' layout, so that older releases can tell it from damage.
const FORMAT: u32 = 3;
const MAGIC: &[u8; 8] = b"kelpieST";
const NAMES: [&str; 2] = ["store-head-a", "store-head-b"];
const SECTOR: usize = 512;

pub struct Head([Rc<dyn File>; 2]);

/// Whether a store has been opened in the folder.
pub async fn exists_in(folder: &dyn Folder) -> Result<bool, FileError> {
    Ok(folder.list().await?.iter().any(|name| NAMES.contains(&name.as_str())))
}

impl Head {
    /// Also gives the log's first page, unless the store is new or nothing of its head is left.
    pub async fn open(witness: &Witness, folder: &dyn Folder) -> Result<(Self, Option<u64>), OpenError> {
        let files = [folder.open(NAMES[0]).await?, folder.open(NAMES[1]).await?];
        let read = |at: usize| witness.read_surely(&*files[at], 0, ALIGNMENT, is_intact);
        let reads = [read(0).await, read(1).await];
        let sectors = reads.iter().flatten().flat_map(|page| page.chunks(SECTOR));
        match (sectors.filter_map(decode).max(), reads) {
            (Some((found, _)), _) if found != FORMAT => {
                Err(OpenError::OtherFormat { found, supported: FORMAT })
            }
            // The file that can't be read now may be fine: don't take the store for empty.
            (None, [Err(error), _] | [_, Err(error)]) => Err(error.into()),
            (newest, _) => Ok((Self(files), newest.map(|(_, start)| start))),
        }
    }

    /// Whether the drive gives back something known, and so can be believed about other things.
    pub async fn is_readable(&self) -> bool {
        for file in &self.0 {
            if file.read_uncached(0, ALIGNMENT).await.is_ok_and(|page| is_intact(&page)) {
                return true;
            }
        }
        false
    }

    pub async fn write(&self, start: u64) -> Result<(), FileError> {
        let mut sector = [&MAGIC[..], &FORMAT.to_le_bytes(), &start.to_le_bytes()].concat();
        sector.extend(crc32c(&sector).to_le_bytes());
        sector.resize(SECTOR, 0);
        let page = Bytes::from(sector.repeat(ALIGNMENT / SECTOR));
        for file in &self.0 {
            let parts = vec![page.clone()];
            if StoreSync::Head.is_made() { file.write_synced(0, parts) } else { file.write(0, parts) }
                .await?;
        }
        Ok(())
    }
}

fn is_intact(page: &Bytes) -> bool {
    page.chunks(SECTOR).any(|sector| decode(sector).is_some())
}

fn decode(sector: &[u8]) -> Option<(u32, u64)> {
    let (format, rest) = sector.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (start, rest) = rest.split_first_chunk()?;
    let intact = *rest.first_chunk()? == crc32c(&sector[..20]).to_le_bytes();
    let (format, start) = (u32::from_le_bytes(*format), u64::from_le_bytes(*start));
    (intact && (format > FORMAT || start < PAGES_MAX)).then_some((format, start))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_that_would_overflow_is_damage() {
        let sector = |start: u64| {
            let fields = [&MAGIC[..], &FORMAT.to_le_bytes(), &start.to_le_bytes()].concat();
            [&fields[..], &crc32c(&fields).to_le_bytes()].concat()
        };
        assert_eq!((decode(&sector(7)), decode(&sector(u64::MAX))), (Some((FORMAT, 7)), None));
    }
}
