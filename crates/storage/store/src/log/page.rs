//! One page of the log: checksum (4), the previous page's checksum (4), bytes used (2), whether it ends
//! its commit (1), zero (1), payload.

use bytes::Bytes;
use kelpie_types::{BLOCK_SIZE, crc32c};
use xxhash_rust::xxh3::xxh3_64;

const HEADER: usize = 12;
/// Bytes of records that a page holds.
pub const PAYLOAD: u64 = (BLOCK_SIZE - HEADER) as u64;

pub(super) struct Page {
    pub checksum: u32,
    pub previous: u32,
    pub last: bool,
    pub payload: Bytes,
}

impl Page {
    /// Also gives its checksum, for the next page to name.
    pub fn encode(number: u64, previous: u32, last: bool, payload: &[u8]) -> (u32, Bytes) {
        let mut page = Vec::with_capacity(BLOCK_SIZE);
        page.extend([0; 4]);
        page.extend(previous.to_le_bytes());
        page.extend((payload.len() as u16).to_le_bytes());
        page.extend([u8::from(last), 0]);
        page.extend(payload);
        let checksum = Self::checksum(number, &page);
        page[..4].copy_from_slice(&checksum.to_le_bytes());
        page.resize(BLOCK_SIZE, 0);
        (checksum, page.into())
    }

    pub fn decode(number: u64, page: &Bytes) -> Option<Self> {
        let word = |at: usize| u32::from_le_bytes([page[at], page[at + 1], page[at + 2], page[at + 3]]);
        let end = HEADER + usize::from(word(8) as u16);
        (end > HEADER && word(0) == Self::checksum(number, page.get(..end)?)).then(|| Self {
            checksum: word(0),
            previous: word(4),
            last: page[10] == 1,
            payload: page.slice(HEADER..end),
        })
    }

    fn checksum(number: u64, used: &[u8]) -> u32 {
        crc32c(&used[4..]) ^ xxh3_64(&number.to_le_bytes()) as u32
    }
}
