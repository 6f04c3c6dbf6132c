//! Space that is known not to have been written in this lap.
//!
//! Zeros, or rubbish, are also what a drive shows that has lost a frame. So only a sector that is **blank** shows that
//! no frame over it was ever synced. That is one with the [last lap's stamp](crate::layout), or in format 11 one with a
//! pattern. Guests never see a salt, so neither their data nor an earlier lap can pass for either.

use std::ops::Range;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, File, FileError, Local};
use kelpie_types::crc32c;

use crate::layout::{Layout, SECTOR, fill_pages, has_stamp};
use crate::manifest::Listing;

const BLANK_MAGIC: &[u8; 8] = b"unwrit\n\n";

#[derive(Clone)]
pub struct Blank {
    /// What is written where there is nothing of the last lap's to rely on.
    page: Bytes,
    last_lap: Option<u64>,
}

/// Makes a random number the salt of a [blanked](Layout::Blanked) segment, by putting a checksum in its lower half.
///
/// The salt says that, and no field of the manifest, so that it stays true under a release that doesn't blank: that
/// draws another salt for each segment that it recycles. Guests know the id no more than they do the upper half.
pub fn blanked_salt(id: u64, random: u64) -> u64 {
    let upper = random >> 32 << 32;
    upper | u64::from(crc32c(&[id.to_le_bytes(), upper.to_le_bytes()].concat()))
}

impl Blank {
    pub fn of(listing: Listing, layout: Layout) -> Option<Self> {
        let (unit, last_lap) = match layout {
            Layout::Bare => return None,
            // Inverted, so that no header seems to begin there.
            Layout::Blanked => ([*BLANK_MAGIC, (!listing.salt).to_le_bytes()].concat(), None),
            Layout::Stamped { last_lap } => (BLANK_MAGIC.to_vec(), Some(last_lap)),
        };
        let mut page = vec![0; ALIGNMENT];
        fill_pages(&mut page, last_lap, std::iter::repeat_n(&unit[..], layout.page_payload() / unit.len()));
        Some(Self { page: page.into(), last_lap })
    }

    fn is(&self, sector: &[u8]) -> bool {
        self.last_lap.map_or_else(|| *sector == self.page[..SECTOR], |salt| has_stamp(sector, salt))
    }

    pub fn is_any_sector_of(&self, pages: &[u8]) -> bool {
        pages.chunks(SECTOR).any(|sector| self.is(sector))
    }

    /// The stretches of pages, from `offset` on, that aren't wholly blank.
    pub fn exceptions(&self, segment: &[u8], offset: u64) -> Vec<Range<u64>> {
        let mut stretches: Vec<Range<u64>> = Vec::new();
        let pages = (offset..).step_by(ALIGNMENT).zip(segment[offset as usize..].chunks(ALIGNMENT));
        for (start, _) in pages.filter(|(_, page)| !page.chunks(SECTOR).all(|sector| self.is(sector))) {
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
            vec![self.page.clone(); (extent.end - extent.start) as usize / ALIGNMENT],
        )
    }
}
