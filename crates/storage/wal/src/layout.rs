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

use bytes::{BufMut, Bytes, BytesMut};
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

/// Lays a payload out in pages. They are aligned in memory too, so this is the only copy on the way to the drive.
pub struct PageWriter<'a> {
    buffer: &'a mut BytesMut,
    stamp: Option<[u8; STAMP_SIZE]>,
}

impl<'a> PageWriter<'a> {
    /// `buffer` is used again if its last pages have been dropped.
    pub fn new(buffer: &'a mut BytesMut, stamp: Option<u64>, length: usize) -> Self {
        if !buffer.try_reclaim(length + ALIGNMENT) {
            *buffer = BytesMut::with_capacity(length + ALIGNMENT);
        }
        let misalignment = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
        buffer.put_bytes(0, misalignment);
        drop(buffer.split());
        Self { buffer, stamp: stamp.map(u64::to_le_bytes) }
    }

    pub fn put(&mut self, mut bytes: &[u8]) {
        if let Some(stamp) = &self.stamp {
            while let Some(piece) = bytes.split_off(..SECTOR_PAYLOAD - self.buffer.len() % SECTOR) {
                self.buffer.extend_from_slice(piece);
                self.buffer.extend_from_slice(stamp);
            }
        }
        self.buffer.extend_from_slice(bytes);
    }

    pub fn finish(self) -> Bytes {
        assert!(self.buffer.len().is_multiple_of(ALIGNMENT), "the payload must fill its last page");
        self.buffer.split().freeze()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payload_comes_back_however_it_was_cut_and_every_sector_is_stamped() {
        let (layout, mut buffer) = (Layout::Stamped { last_lap: 1 }, BytesMut::new());
        let payload = Vec::from_iter((0..3 * layout.page_payload()).map(|at| (at % 251) as u8));
        for piece in [1, 503, 504, 505, 512, 4032, 5000, payload.len()] {
            let mut writer = PageWriter::new(&mut buffer, Some(7), 3 * ALIGNMENT);
            payload.chunks(piece).for_each(|piece| writer.put(piece));
            let pages = writer.finish();
            assert_eq!((pages.as_ptr().addr() % ALIGNMENT, pages.len()), (0, 3 * ALIGNMENT));
            assert!(pages.chunks(SECTOR).all(|sector| has_stamp(sector, 7)));
            assert!(layout.payload(pages) == payload);
        }
        assert_eq!(layout.pages(4031..4033), 0..8192);
        assert_eq!(layout.pages(4032..8064), 4096..8192);
    }
}
