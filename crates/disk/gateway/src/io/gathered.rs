//! Putting one read together from the dirty map, the cache and holders' replies, without copying.

use std::ops::Range;

use bytes::Bytes;
use kelpie_types::BLOCK_SIZE;
use smallvec::{SmallVec, smallvec};

static ZEROS: [u8; 16 * BLOCK_SIZE] = [0; _];

/// The blocks of one read that have been found so far. The first to be found for each place stands.
pub(crate) struct Gathered {
    blocks: Range<u64>,
    is_found: SmallVec<[bool; 16]>,
    /// In any order. Zeros have none.
    parts: SmallVec<[(u64, Bytes); 2]>,
}

impl Gathered {
    pub fn new(blocks: Range<u64>) -> Self {
        Self {
            is_found: smallvec![false; (blocks.end - blocks.start) as usize],
            blocks,
            parts: SmallVec::new(),
        }
    }

    pub fn range(&self) -> Range<u64> {
        self.blocks.clone()
    }

    pub fn is_whole(&self) -> bool {
        !self.is_found.contains(&false)
    }

    pub fn has(&self, block: u64) -> bool {
        self.is_found[(block - self.blocks.start) as usize]
    }

    /// Fills in those of `blocks` that it lacks from `bytes`, or with zeros if that is empty.
    pub fn fill(&mut self, blocks: Range<u64>, mut bytes: Bytes) {
        let places = (blocks.start - self.blocks.start) as usize..(blocks.end - self.blocks.start) as usize;
        assert!(
            bytes.is_empty() || bytes.len() == places.len() * BLOCK_SIZE,
            "it has the bytes of each block"
        );
        let mut first = blocks.start;
        for alike in self.is_found[places].chunk_by_mut(|one, next| one == next) {
            let part = bytes.split_to(bytes.len().min(alike.len() * BLOCK_SIZE));
            if !alike[0] && !part.is_empty() {
                self.parts.push((first, part));
            }
            alike.fill(true);
            first += alike.len() as u64;
        }
    }

    /// Whole blocks, in order. Only for when every block has been looked up: what no layer has is a hole.
    pub fn finish(mut self) -> Vec<Bytes> {
        self.parts.sort_unstable_by_key(|&(first, _)| first);
        let (mut whole, mut next) = (Vec::with_capacity(self.parts.len()), self.blocks.start);
        for (first, bytes) in self.parts {
            whole.extend(zeros(first - next));
            next = first + (bytes.len() / BLOCK_SIZE) as u64;
            whole.push(bytes);
        }
        whole.extend(zeros(self.blocks.end - next));
        whole
    }
}

fn zeros(blocks: u64) -> impl Iterator<Item = Bytes> {
    let length = blocks as usize * BLOCK_SIZE;
    (0..length)
        .step_by(ZEROS.len())
        .map(move |done| Bytes::from_static(&ZEROS[..ZEROS.len().min(length - done)]))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn blocks(fills: impl IntoIterator<Item = u8>) -> Bytes {
        fills.into_iter().flat_map(|fill| [fill; BLOCK_SIZE]).collect()
    }

    #[test]
    fn what_is_found_first_stands_and_the_rest_is_zeros() {
        let mut gathered = Gathered::new(100..140);
        gathered.fill(104..105, blocks([9]));
        gathered.fill(102..103, Bytes::new());
        gathered.fill(101..107, blocks(1..7));
        assert!(gathered.has(106) && !gathered.has(107) && !gathered.is_whole());
        let expected = blocks([0, 1, 0, 3, 9, 5, 6].into_iter().chain([0; 33]));
        assert!(gathered.finish().concat() == expected);
    }

    #[test]
    fn a_buffer_that_fills_the_read_is_its_only_part() {
        let (mut gathered, bytes) = (Gathered::new(7..39), blocks(0..32));
        gathered.fill(7..39, bytes.clone());
        assert!(gathered.is_whole());
        assert!(matches!(&gathered.finish()[..], [only] if std::ptr::eq(&only[..], &bytes[..])));
    }
}
