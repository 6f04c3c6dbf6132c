//! How a segment's sectors hold its frames.
//!
//! ```text
//! 504 bytes of frames | the lap's salt | 504 bytes of frames | the lap's salt | ...
//! ```
//!
//! Each use of a segment is a **lap**, with a salt of its own, and every sector ends in that: its **stamp**. A sector
//! that still has the last lap's stamp is [blank](crate::blank), so nothing has to be written to make it so.
//! What is left without the stamps is the **payload**. Offsets of parts count in that, and all others in the file.

use std::ops::Range;

use bytes::Bytes;
use kelpie_env::ALIGNMENT;

/// A power cut keeps or loses this much of a write at a time.
pub const SECTOR: usize = 512;
const STAMP_SIZE: usize = size_of::<u64>();
const SECTOR_PAYLOAD: usize = SECTOR - STAMP_SIZE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// Formats 9 and 10: all is payload, and nothing shows what is unwritten.
    Bare,
    /// Format 11: all is payload, and the segment is filled with a pattern before each lap.
    Blanked,
    Stamped {
        last_lap: u64,
    },
}

impl Layout {
    pub fn is_stamped(self) -> bool {
        matches!(self, Self::Stamped { .. })
    }

    pub fn page_payload(self) -> usize {
        if self.is_stamped() { ALIGNMENT / SECTOR * SECTOR_PAYLOAD } else { ALIGNMENT }
    }

    /// The payload in so many bytes of whole pages.
    pub fn capacity(self, length: u64) -> u64 {
        length / ALIGNMENT as u64 * self.page_payload() as u64
    }

    /// The pages of the file that hold this much of the payload.
    pub fn pages(self, payload: Range<u64>) -> Range<u64> {
        let page = self.page_payload() as u64;
        payload.start / page * ALIGNMENT as u64..payload.end.div_ceil(page) * ALIGNMENT as u64
    }

    pub fn payload(self, pages: Bytes) -> Bytes {
        if !self.is_stamped() {
            return pages;
        }
        let mut payload = Vec::with_capacity(pages.len());
        pages.chunks_exact(SECTOR).for_each(|sector| payload.extend_from_slice(&sector[..SECTOR_PAYLOAD]));
        payload.into()
    }
}

pub fn has_stamp(sector: &[u8], salt: u64) -> bool {
    sector.ends_with(&salt.to_le_bytes())
}

/// Lays a payload out in pages, with a stamp in each sector if there is one.
pub fn fill_pages<'a>(pages: &mut [u8], stamp: Option<u64>, payload: impl IntoIterator<Item = &'a [u8]>) {
    let mut filled = 0;
    for mut bytes in payload {
        if let Some(stamp) = stamp {
            while let Some(piece) = bytes.split_off(..SECTOR_PAYLOAD - filled % SECTOR) {
                let (rest_of_payload, end) =
                    pages[filled..][..piece.len() + STAMP_SIZE].split_at_mut(piece.len());
                rest_of_payload.copy_from_slice(piece);
                end.copy_from_slice(&stamp.to_le_bytes());
                filled += piece.len() + STAMP_SIZE;
            }
        }
        pages[filled..][..bytes.len()].copy_from_slice(bytes);
        filled += bytes.len();
    }
    assert_eq!(filled, pages.len(), "the payload must fill its pages, which have somebody else's bytes");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_comes_back_however_it_was_cut_and_every_sector_is_stamped() {
        let layout = Layout::Stamped { last_lap: 1 };
        let payload = Vec::from_iter((0..3 * layout.page_payload()).map(|at| (at % 251) as u8));
        for piece in [1, 503, 504, 505, 512, 4032, 5000, payload.len()] {
            let mut pages = vec![0; 3 * ALIGNMENT];
            fill_pages(&mut pages, Some(7), payload.chunks(piece));
            assert!(pages.chunks(SECTOR).all(|sector| has_stamp(sector, 7)));
            assert!(layout.payload(pages.into()) == payload);
        }
        assert_eq!(layout.pages(4031..4033), 0..8192);
        assert_eq!(layout.pages(4032..8064), 4096..8192);
    }
}
