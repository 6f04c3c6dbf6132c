//! How a segment's sectors hold its frames.
//!
//! ```text
//! 504 bytes of frames | the lap's salt | 504 bytes of frames | the lap's salt | ...
//! ```
//!
//! Each use of a segment is a **lap**, with a salt of its own, and every sector ends in that: its **stamp**. A sector
//! that still has the last lap's stamp is [blank](crate::blank), so nothing has to be written to make it so.
//! What is left without the stamps is the **payload**. Offsets of parts count in that, and all others in the file.
//!
//! Only the stamp says which lap a sector is of. A checksum doesn't: guests choose their bytes, and all blocks that
//! contain their own CRC-32C have the same one.

use std::ops::Range;

use bytes::Bytes;
use kelpie_env::ALIGNMENT;
use kelpie_env::sabotage::{Rule, broken};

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
}

/// What it takes to write or find a segment's frames.
#[derive(Clone, Copy)]
pub struct Lap {
    pub salt: u64,
    pub layout: Layout,
}

/// The payload of some pages of a segment. It gives out nothing from a sector that this lap didn't write.
pub struct Payload {
    /// Where it begins in the segment's.
    start: u64,
    bytes: Bytes,
    /// Where the sectors that haven't this lap's stamp are in the segment's payload, in order.
    unstamped: Vec<Range<u64>>,
}

impl Payload {
    /// Of the pages that begin at `offset` in the file.
    pub fn of(pages: &Bytes, offset: u64, Lap { salt, layout }: Lap) -> Self {
        let (start, mut unstamped) = (layout.capacity(offset), Vec::<Range<u64>>::new());
        if !layout.is_stamped() {
            return Self { start, bytes: pages.clone(), unstamped };
        }
        let mut bytes = Vec::with_capacity(pages.len());
        for (at, sector) in (start..).step_by(SECTOR_PAYLOAD).zip(pages.chunks_exact(SECTOR)) {
            bytes.extend_from_slice(&sector[..SECTOR_PAYLOAD]);
            if !has_stamp(sector, salt) && !broken(Rule::IgnoreStamps) {
                let from = unstamped.pop_if(|last| last.end == at).map_or(at, |last| last.start);
                unstamped.push(from..at + SECTOR_PAYLOAD as u64);
            }
        }
        Self { start, bytes: bytes.into(), unstamped }
    }

    pub fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    /// That stretch of the segment's payload, if it is all here, in sectors of this lap.
    pub fn get(&self, extent: Range<u64>) -> Option<&[u8]> {
        let next = self.unstamped.get(self.unstamped.partition_point(|it| it.end <= extent.start));
        if !extent.is_empty() && next.is_some_and(|it| it.start < extent.end) {
            return None;
        }
        self.bytes.get(extent.start.checked_sub(self.start)? as usize..(extent.end - self.start) as usize)
    }

    /// What [`get`](Self::get) gave, without a copy.
    pub fn share(&self, bytes: &[u8]) -> Bytes {
        self.bytes.slice_ref(bytes)
    }

    pub fn is_all_zeros(&self) -> bool {
        self.bytes.iter().all(|&byte| byte == 0)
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
            let found = Payload::of(&pages.into(), 0, Lap { salt: 7, layout });
            assert!(found.get(0..found.end()) == Some(&payload[..]));
        }
        assert_eq!(layout.pages(4031..4033), 0..8192);
        assert_eq!(layout.pages(4032..8064), 4096..8192);
    }

    #[test]
    fn nothing_is_given_out_that_touches_a_sector_of_another_lap() {
        let (layout, mut pages) = (Layout::Stamped { last_lap: 1 }, vec![0; ALIGNMENT]);
        fill_pages(&mut pages, Some(7), [&[0; 4032][..]]);
        for sector in [2, 3, 7] {
            pages[(sector + 1) * SECTOR - STAMP_SIZE] = 1;
        }
        let payload = Payload::of(&pages.into(), ALIGNMENT as u64, Lap { salt: 7, layout });
        let has = |extent: Range<u64>| payload.get(4032 + extent.start..4032 + extent.end).is_some();
        assert!(has(0..1008) && has(2016..3528) && has(1500..1500));
        assert!(!has(0..1009) && !has(2015..2020) && !has(1000..2020) && !has(3000..3529));
    }
}
