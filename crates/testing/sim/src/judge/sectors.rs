//! The parts of a disk that are used, and what is written there.

use std::ops::Range;

use kelpie_types::crc32c;

pub const SECTOR: u64 = 512;
const SECTORS_PER_BLOCK: u64 = 8;

/// The tick at which a write was issued.
pub type Stamp = u64;
pub const ZEROS: Stamp = 0;

/// Stretches of sectors, in order. Nothing but trims goes outside them.
#[derive(Clone, Debug)]
pub struct Area(pub Vec<Range<u64>>);

impl Area {
    pub fn sectors(&self) -> usize {
        self.0.iter().map(|window| window.end - window.start).sum::<u64>() as usize
    }

    /// The area's sectors among `sectors`, each with its index in the area.
    pub fn within(&self, sectors: Range<u64>) -> impl Iterator<Item = (usize, u64)> {
        let mut before = 0;
        self.0.iter().flat_map(move |window| {
            let first = before;
            before += window.end - window.start;
            (window.start.max(sectors.start)..window.end.min(sectors.end))
                .map(move |sector| ((first + sector - window.start) as usize, sector))
        })
    }
}

/// The bytes, and four more with which they add no more to a CRC-32C than as many zeros would.
pub fn without_crc(bytes: &[u8]) -> Vec<u8> {
    [bytes, &(crc32c(bytes) ^ crc32c(&vec![0; bytes.len()])).to_le_bytes()].concat()
}

/// A sector's last four bytes cancel the CRC-32C of the rest.
const CHECKED: usize = SECTOR as usize - 4;

/// Each sector repeats four words: the stamp, its own number, and the write's first and last sector. All have the
/// CRC-32C of zeros, so that no such checksum tells one version of a block from another.
pub fn fill(stamp: Stamp, sectors: Range<u64>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(((sectors.end - sectors.start) * SECTOR) as usize);
    for sector in sectors.clone() {
        let words = [stamp, sector, sectors.start, sectors.end - 1].map(u64::to_le_bytes);
        bytes.extend(without_crc(&words.as_flattened().repeat(SECTOR as usize / 32)[..CHECKED]));
    }
    bytes
}

/// The stamps in `bytes`, which were read from sector `first` on. Garbage and torn blocks are errors.
pub fn stamps(first: u64, bytes: &[u8]) -> Result<Vec<Stamp>, String> {
    let mut found = Vec::new();
    for (sector, bytes) in (first..).zip(bytes.chunks(SECTOR as usize)) {
        let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        let is_in_place = word(1) == sector || bytes[..32] == [0; 32];
        let is_whole =
            bytes[32..CHECKED] == bytes[..CHECKED - 32] && crc32c(bytes) == crc32c(&[0; SECTOR as usize]);
        if !is_in_place || !is_whole {
            return Err(format!("sector {sector} holds bytes that were never written there"));
        }
        found.push((word(0), word(2)..word(3) + 1));
    }
    for (sector, (stamp, written)) in (first..).zip(&found) {
        let block = sector - sector % SECTORS_PER_BLOCK;
        let others = written.start.max(block).max(first)..written.end.min(block + SECTORS_PER_BLOCK);
        let mut others = others.filter_map(|other| found.get((other - first) as usize));
        if others.any(|(other, _)| *other != ZEROS && other < stamp) {
            return Err(format!("the block at sector {block} shows only part of write {stamp}"));
        }
    }
    Ok(found.into_iter().map(|(stamp, _)| stamp).collect())
}
