//! A leaf: the entries of a stretch of indices, as they are stored in data pages.
//!
//! It is a checksum and then one list of entries. It takes one page, unless one index alone has more versions
//! than fit. The checksum takes in a random stamp that the copy's root has too, so a page that holds an
//! older leaf, or another copy's, is never believed.

use std::ops::Range;

use bytes::Bytes;
use kelpie_types::{BLOCK_SIZE, crc32c};

use crate::entry::{self, Encoder, Entry};

/// The room for entries in one page, less what the first takes for having no entry before it.
const ENTRY_BYTES_MAX: usize = BLOCK_SIZE - 48;

/// Cuts entries into the fewest leaves, of about equal size, and gives the entries' places in each.
pub fn split(entries: &[Entry]) -> Vec<Range<usize>> {
    let (mut encoder, mut scratch) = (Encoder::default(), Vec::new());
    let size = |versions: &[Entry]| {
        scratch.clear();
        versions.iter().for_each(|entry| encoder.put(entry, &mut scratch));
        (versions.len(), scratch.len())
    };
    let sizes: Vec<_> = entries.chunk_by(|a, b| a.index == b.index).map(size).collect();
    let total: usize = sizes.iter().map(|(_, bytes)| bytes).sum();
    let even_share = total / total.div_ceil(ENTRY_BYTES_MAX).max(1);
    let (mut leaves, mut leaf, mut filled) = (Vec::new(), 0..0, 0);
    for (count, bytes) in sizes {
        if filled > 0 && (filled > even_share || filled + bytes > ENTRY_BYTES_MAX) {
            leaves.push(leaf.clone());
            (leaf.start, filled) = (leaf.end, 0);
        }
        leaf.end += count;
        filled += bytes;
    }
    leaves.push(leaf);
    leaves
}

/// Whole pages.
pub fn encode(entries: &[Entry], stamp: u32) -> Bytes {
    let mut bytes = Vec::with_capacity(BLOCK_SIZE);
    bytes.extend([0; 4]);
    entry::encode(entries, &mut bytes);
    bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
    let checksum = crc32c(&bytes[4..]) ^ stamp;
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    bytes.into()
}

pub fn decode(bytes: &[u8], stamp: u32, indices: &Range<u16>) -> Option<Vec<Entry>> {
    let (checksum, list) = bytes.split_first_chunk()?;
    if u32::from_le_bytes(*checksum) != crc32c(list) ^ stamp {
        return None;
    }
    let mut entries = Vec::new();
    entry::decode_list(list, indices, true, &mut entries)?;
    Some(entries)
}
