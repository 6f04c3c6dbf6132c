//! Space that is known never to have been written.
//!
//! Zeros, or a segment's earlier contents, are also what a drive shows that has lost a frame. So a segment is filled
//! with a pattern before it is listed. A sector that still has it shows that no frame over it was ever synced.
//! The pattern has the salt in it, so neither a guest's data nor an earlier filling can pass for it.

use std::ops::Range;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, File, FileError, Local};
use kelpie_types::crc32c;

use crate::manifest::Listing;

/// A power cut keeps or loses this much of a write at a time.
const SECTOR: usize = 512;
const BLANK_MAGIC: &[u8; 8] = b"unwrit\n\n";

/// A page of one segment's pattern.
#[derive(Clone)]
pub struct Blank(Bytes);

/// Makes a random number the salt of a blanked segment, by putting a checksum in its lower half.
///
/// The salt says that, and no field of the manifest, so that it stays true under a release that doesn't blank: that
/// draws another salt for each segment that it recycles. Guests know the id no more than they do the upper half.
pub fn blanked_salt(id: u64, random: u64) -> u64 {
    let upper = random >> 32 << 32;
    upper | u64::from(crc32c(&[id.to_le_bytes(), upper.to_le_bytes()].concat()))
}

impl Listing {
    pub fn is_blanked(&self) -> bool {
        self.salt == blanked_salt(self.id, self.salt)
    }
}

impl Blank {
    pub fn of(listing: Listing) -> Option<Self> {
        // Inverted, so that no stamp seems to begin there.
        let unit = [*BLANK_MAGIC, (!listing.salt).to_le_bytes()].concat();
        listing.is_blanked().then(|| Self(unit.repeat(ALIGNMENT / unit.len()).into()))
    }

    pub fn is_any_sector_of(&self, pages: &[u8]) -> bool {
        pages.chunks(SECTOR).any(|sector| *sector == self.0[..SECTOR])
    }

    /// The stretches of pages, from `offset` on, that aren't wholly blank.
    pub fn exceptions(&self, segment: &[u8], offset: u64) -> Vec<Range<u64>> {
        let mut stretches: Vec<Range<u64>> = Vec::new();
        let pages = (offset..).step_by(ALIGNMENT).zip(segment[offset as usize..].chunks(ALIGNMENT));
        for (start, _) in pages.filter(|&(_, page)| page != self.0) {
            match stretches.last_mut().filter(|last| last.end == start) {
                Some(last) => last.end += ALIGNMENT as u64,
                None => stretches.push(start..start + ALIGNMENT as u64),
            }
        }
        stretches
    }

    pub fn write(&self, file: &dyn File, extent: Range<u64>) -> Local<'static, Result<(), FileError>> {
        file.write_synced(
            extent.start,
            vec![self.0.clone(); (extent.end - extent.start) as usize / ALIGNMENT],
        )
    }
}
