//! Many blocks in one buffer, so that a long read or write costs little for each block but its checksum.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::{BLOCK_SIZE, BlockData, BlockMask};

/// Whole blocks end to end, each with the checksum that its [`BlockData`] would have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRun {
    pub checksums: SmallVec<[u32; 4]>,
    /// Last, since a staged write is received so that it ends on a page boundary. These are then aligned for direct I/O.
    #[serde(with = "crate::codec::shared")]
    pub bytes: Bytes,
}

impl BlockRun {
    /// Whether it has a checksum for each block. The other methods may panic if not.
    pub fn is_well_formed(&self) -> bool {
        self.bytes.len() == self.checksums.len() * BLOCK_SIZE
    }

    pub fn block(&self, nth: usize) -> Option<BlockData> {
        let checksum = *self.checksums.get(nth)?;
        Some(BlockData { bytes: self.bytes.slice(nth * BLOCK_SIZE..(nth + 1) * BLOCK_SIZE), checksum })
    }

    pub fn into_blocks(mut self) -> impl Iterator<Item = BlockData> {
        let split = move |checksum| BlockData { bytes: self.bytes.split_to(BLOCK_SIZE), checksum };
        self.checksums.into_iter().map(split)
    }
}

impl From<BlockData> for BlockRun {
    fn from(BlockData { bytes, checksum }: BlockData) -> Self {
        Self { checksums: smallvec![checksum], bytes }
    }
}

/// The blocks that a read asked for, in order, in as few buffers as they came in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockRuns(pub SmallVec<[BlockRun; 1]>);

impl BlockRuns {
    /// Whether it is exactly so many whole blocks. The other methods may panic if not.
    pub fn has_blocks(&self, count: usize) -> bool {
        self.0.iter().all(BlockRun::is_well_formed)
            && self.0.iter().map(|run| run.checksums.len()).sum::<usize>() == count
    }

    /// Each block's bytes and checksum.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], u32)> {
        self.0.iter().flat_map(|run| run.bytes.chunks(BLOCK_SIZE).zip(run.checksums.iter().copied()))
    }

    pub fn into_blocks(self) -> Vec<BlockData> {
        self.0.into_iter().flat_map(BlockRun::into_blocks).collect()
    }

    /// The longest stretches of `indices` that lie in one buffer, with their bytes.
    pub fn into_stretches(self, indices: &BlockMask) -> impl Iterator<Item = (Range<u16>, Bytes)> {
        let mut buffers = self.0.into_iter().map(|run| run.bytes).filter(|bytes| !bytes.is_empty());
        let (mut stretches, mut stretch, mut bytes) = (indices.runs(), 0..0, Bytes::new());
        std::iter::from_fn(move || {
            if stretch.is_empty() {
                stretch = stretches.next()?;
            }
            if bytes.is_empty() {
                bytes = buffers.next()?;
            }
            let (start, count) = (stretch.start, stretch.len().min(bytes.len() / BLOCK_SIZE));
            stretch.start += count as u16;
            Some((start..stretch.start, bytes.split_to(count * BLOCK_SIZE)))
        })
    }
}

impl FromIterator<BlockData> for BlockRuns {
    fn from_iter<I: IntoIterator<Item = BlockData>>(blocks: I) -> Self {
        Self(blocks.into_iter().map(BlockRun::from).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each block is filled with its number, which is its checksum too.
    fn run(numbers: Range<u8>) -> BlockRun {
        let bytes: Vec<u8> = numbers.clone().flat_map(|number| [number; BLOCK_SIZE]).collect();
        BlockRun { checksums: numbers.map(u32::from).collect(), bytes: bytes.into() }
    }

    #[test]
    fn stretches_end_where_either_the_indices_or_the_buffers_do() {
        let runs = BlockRuns([run(0..3), run(3..3), run(3..7)].into_iter().collect());
        let mut indices = BlockMask::of_range(10..15);
        indices.insert(20..22);
        assert!(runs.has_blocks(7));
        let stretches: Vec<_> = runs.clone().into_stretches(&indices).collect();
        assert_eq!(
            stretches,
            [(10..13, run(0..3).bytes), (13..15, run(3..5).bytes), (20..22, run(5..7).bytes)]
        );
        let blocks: Vec<_> = (0..7).map(|nth| run(0..7).block(nth).unwrap()).collect();
        assert_eq!(runs.into_blocks(), blocks);
    }

    #[test]
    fn bytes_that_do_not_match_their_checksums_in_number_are_not_whole_blocks() {
        let (mut short, mut long) = (run(0..2), run(2..4));
        assert!(!BlockRuns(smallvec![short.clone()]).has_blocks(1));
        long.checksums.extend(short.checksums.pop());
        assert!(!BlockRuns([short, long].into_iter().collect()).has_blocks(4));
    }
}
