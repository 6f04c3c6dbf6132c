//! Reading a disk as one stored inode has it.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use kelpie_front::Extent;
use kelpie_holder::ReadError;
use kelpie_inode::{Inode, Layer, blocks_of_page, page_of, slot_runs};
use kelpie_types::{BLOCK_SIZE, BlockMask, ObjectId, Position, Slot};
use smallvec::SmallVec;

use crate::Gateway;
use crate::cache::Vintage;

pub(crate) const BLOCK: u64 = BLOCK_SIZE as u64;
static ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];
/// Longer reads of a live disk are taken for a scan, and would only push better blocks out.
const CACHED_READ_BLOCKS: usize = 16;
/// How much of a disk one request for extents looks at.
const EXTENT_BLOCKS: u64 = 1 << 18;

/// The blocks that a range of bytes touches.
pub(crate) fn blocks_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)
}

/// The answer to a look for data.
pub(crate) struct Mapped {
    /// The blocks that hold some, sorted by start.
    pub stretches: Vec<Range<u64>>,
    /// The block at which the look ended.
    pub end: u64,
}

/// The blocks of one read. Those not found yet are `None`.
pub(crate) struct Gathered {
    first: u64,
    blocks: SmallVec<[Option<Bytes>; 2]>,
}

impl Gathered {
    pub fn new(blocks: Range<u64>) -> Self {
        Self { first: blocks.start, blocks: blocks.map(|_| None).collect() }
    }

    fn range(&self) -> Range<u64> {
        self.first..self.first + self.blocks.len() as u64
    }

    /// Fills in `blocks` from `bytes`, or with zeros if that is empty.
    pub fn fill(&mut self, blocks: Range<u64>, bytes: &Bytes) {
        for (index, block) in blocks.enumerate() {
            let part = if bytes.is_empty() {
                zeros()
            } else {
                bytes.slice(index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE)
            };
            self.blocks[(block - self.first) as usize] = Some(part);
        }
    }

    /// Only for when every block has been looked up: what no layer has is a hole.
    pub fn finish(self) -> Vec<Bytes> {
        self.blocks.into_iter().map(|block| block.unwrap_or_else(zeros)).collect()
    }
}

fn zeros() -> Bytes {
    Bytes::from_static(&ZEROS)
}

/// A stored inode, and how its blocks are cached.
pub(crate) trait Image {
    fn inode(&self) -> &Inode;

    fn vintage(&self, layer: &Layer) -> Vintage {
        Vintage::Version(layer.version)
    }

    /// Whether blocks just read for it may still go into the cache.
    fn is_current(&self) -> bool {
        true
    }
}

/// A snapshot.
impl Image for Inode {
    fn inode(&self) -> &Inode {
        self
    }
}

struct Miss {
    object: ObjectId,
    version: Position,
    vintage: Vintage,
    blocks: BlockMask,
}

impl Gateway {
    /// Looks up the blocks that `gathered` still lacks. Each goes straight to the one object that has it.
    pub(crate) async fn gather(&self, image: &impl Image, gathered: &mut Gathered) -> Result<(), ReadError> {
        if gathered.blocks.iter().all(Option::is_some) {
            return Ok(());
        }
        let first = gathered.first;
        let at = |object: ObjectId, index: u16| (object.slot.block(index) - first) as usize;
        let mut misses: SmallVec<[Miss; 1]> = SmallVec::new();
        for (slot, indices) in slot_runs(gathered.range()) {
            for layer in &image.inode().layers_of(self, slot).await.map_err(|_| ReadError::Unavailable)? {
                let (object, vintage, mut blocks) =
                    (layer.object, image.vintage(layer), BlockMask::default());
                for index in indices.clone().filter(|&index| layer.blocks.contains(index)) {
                    let block = &mut gathered.blocks[at(object, index)];
                    *block = block.take().or_else(|| self.cache.block(&(object, vintage, index)));
                    if block.is_none() {
                        blocks.insert(index..index + 1);
                    }
                }
                if !blocks.is_empty() {
                    misses.push(Miss { object, version: layer.version, vintage, blocks });
                }
            }
        }
        let replies = try_join_all(
            misses.iter().map(|miss| self.objects.read(miss.object, miss.version, &miss.blocks)),
        )
        .await?;
        for (miss, reply) in misses.iter().zip(replies) {
            // Clones boot from the same blocks, however they read them.
            let is_shared = matches!(miss.vintage, Vintage::Version(_));
            let keep = image.is_current() && (is_shared || gathered.blocks.len() <= CACHED_READ_BLOCKS);
            for (index, block) in miss.blocks.iter().zip(reply) {
                if keep {
                    self.cache.keep_block((miss.object, miss.vintage, index), &block.bytes);
                }
                gathered.blocks[at(miss.object, index)] = Some(block.bytes);
            }
        }
        Ok(())
    }

    /// The stretches of `blocks` that the inode maps, looking at least
    /// [`EXTENT_BLOCKS`] on, and further where there are no pages.
    pub(crate) async fn mapped(&self, inode: &Inode, blocks: Range<u64>) -> Result<Mapped, ReadError> {
        let page_at = |block| page_of(Slot::of_block(block));
        let numbers = page_at(blocks.start)..=page_at(blocks.end.saturating_sub(1).max(blocks.start));
        let numbers = inode.page_numbers(self, numbers).await.map_err(|_| ReadError::Unavailable)?;
        let start =
            numbers.first().map_or(blocks.end, |&first| blocks_of_page(first).start).max(blocks.start);
        let end = blocks.end.min(start + EXTENT_BLOCKS);
        let mut stretches = Vec::new();
        for number in numbers.into_iter().take_while(|&number| blocks_of_page(number).start < end) {
            for layer in inode.page(self, number).await.map_err(|_| ReadError::Unavailable)?.layers() {
                let runs = layer.runs().map(|run| run.start.max(blocks.start)..run.end.min(end));
                stretches.extend(runs.filter(|run| !run.is_empty()));
            }
        }
        stretches.sort_unstable_by_key(|run| run.start);
        Ok(Mapped { stretches, end })
    }
}

/// Describes `bytes` of a disk, as far as the look went.
pub(crate) fn extents(mapped: Mapped, bytes: Range<u64>) -> Vec<Extent> {
    let bytes = bytes.start..bytes.end.min(mapped.end * BLOCK);
    let mut extents: Vec<Extent> = Vec::new();
    let mut at = bytes.start;
    let mut extend = |to: u64, hole: bool| {
        let length = to.min(bytes.end).saturating_sub(at);
        at += length;
        match extents.last_mut() {
            Some(last) if last.hole == hole => last.length += length,
            _ if length > 0 => extents.push(Extent { length, hole }),
            _ => {}
        }
    };
    for run in mapped.stretches {
        extend(run.start * BLOCK, true);
        extend(run.end * BLOCK, false);
    }
    extend(bytes.end, true);
    extents
}
