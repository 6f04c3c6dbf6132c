//! Reading a disk as one stored inode has it.

use std::cell::RefCell;
use std::ops::Range;

use futures::future::try_join_all;
use kelpie_env::yield_now;
use kelpie_holder::ReadError;
use kelpie_inode::{Inode, Layer, blocks_of_page, page_of, slot_runs};
use kelpie_node_api::Extent;
use kelpie_types::{BLOCK_SIZE, BlockMask, BlockRuns, ObjectId, Position, Slot};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Gateway;
use crate::cache::{Cache, Vintage};
use crate::io::gathered::Gathered;

pub(crate) const BLOCK: u64 = BLOCK_SIZE as u64;
/// Longer reads are taken for a scan, and would only push better blocks out.
pub(crate) const CACHED_READ_BLOCKS: usize = 16;
/// Copying this many blocks into fresh pages of the cache takes about 100 µs.
const COPIES_PER_YIELD: usize = 64;
/// How much of a disk one request for extents looks at.
const EXTENT_BLOCKS: u64 = 1 << 18;

/// The blocks that a range of bytes touches.
pub(crate) fn blocks_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)
}

/// The answer to a look for data.
#[derive(Serialize, Deserialize)]
pub(crate) struct Mapped {
    /// The blocks that hold some, sorted by start.
    pub stretches: Vec<Range<u64>>,
    /// The block at which the look ended.
    pub end: u64,
}

/// Looks in the cache for those of an object's blocks that are still lacking, and gives the rest.
fn fill_from_cache(
    gathered: &mut Gathered,
    cache: &Cache,
    object: ObjectId,
    vintage: Vintage,
    indices: impl Iterator<Item = u16>,
) -> BlockMask {
    let mut lacking = BlockMask::default();
    for index in indices {
        let block = object.slot.block(index);
        if !gathered.has(block) {
            match cache.block(&(object, vintage, index)) {
                Some(bytes) => gathered.fill(block..block + 1, bytes),
                None => lacking.insert(index..index + 1),
            }
        }
    }
    lacking
}

/// Fills in what a holder has sent for these indices of a slot.
pub(crate) fn fill_from_reply(gathered: &mut Gathered, slot: Slot, indices: &BlockMask, reply: BlockRuns) {
    for (stretch, bytes) in reply.into_stretches(indices) {
        let first = slot.block(stretch.start);
        gathered.fill(first..first + stretch.len() as u64, bytes);
    }
}

/// A stored inode, and how its blocks are cached.
pub(crate) trait Image {
    fn inode(&self) -> &Inode;

    fn vintage(&self, layer: &Layer) -> Vintage {
        Vintage::Version(layer.version)
    }

    /// Whether this is a running clone, and the object is its parent's. Other clones will want that too.
    fn is_inherited(&self, _object: ObjectId) -> bool {
        false
    }

    /// Whether the read is made only to fill the cache.
    fn is_prefetch(&self) -> bool {
        false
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
        if gathered.is_whole() {
            return Ok(());
        }
        let mut misses: SmallVec<[Miss; 1]> = SmallVec::new();
        for (slot, indices) in slot_runs(gathered.range()) {
            let layers = match image.inode().layers_of(&*self.cache.inodes, slot).await {
                Ok(cached) => cached,
                // Boxed, so that the usual read's future doesn't carry it.
                Err(_) => Box::pin(self.load_layers(image.inode(), slot, indices.clone(), gathered))
                    .await
                    .map_err(|_| ReadError::Unavailable)?,
            };
            for layer in &layers {
                let (object, vintage) = (layer.object, image.vintage(layer));
                let mapped = indices.clone().filter(|&index| layer.blocks.contains(index));
                let blocks = fill_from_cache(gathered, &self.cache, object, vintage, mapped);
                if !blocks.is_empty() {
                    misses.push(Miss { object, version: layer.version, vintage, blocks });
                }
            }
        }
        let gathered = RefCell::new(gathered);
        // Most reads lie in one object, and joining futures would cost them an allocation.
        if misses.len() <= 1 {
            let Some(miss) = misses.pop() else { return Ok(()) };
            return self.fetch(image, miss, &gathered).await;
        }
        try_join_all(misses.into_iter().map(|miss| self.fetch(image, miss, &gathered))).await.map(drop)
    }

    /// Gets blocks that the cache lacked, and keeps them there if they are likely to be read again.
    async fn fetch(
        &self,
        image: &impl Image,
        Miss { object, version, vintage, mut blocks }: Miss,
        gathered: &RefCell<&mut Gathered>,
    ) -> Result<(), ReadError> {
        let is_frozen = matches!(vintage, Vintage::Version(_));
        // Clones boot from the same blocks, however they read them.
        let is_inherited = image.is_inherited(object);
        let is_short = gathered.borrow().range().count() <= CACHED_READ_BLOCKS;
        if is_inherited && self.cache.fetches.wait_for_overlapping(object, version, &blocks).await {
            blocks = fill_from_cache(&mut gathered.borrow_mut(), &self.cache, object, vintage, blocks.iter());
            if blocks.is_empty() {
                return Ok(());
            }
        }
        let _fetch = is_inherited.then(|| self.cache.fetches.begin(object, version, &blocks));
        let reply = self.objects.read_runs(object, version, &blocks).await?;
        if is_inherited || is_short {
            for (count, (index, (bytes, _))) in (1..).zip(blocks.iter().zip(reply.iter())) {
                let key = (object, vintage, index);
                let is_wanted = || image.is_prefetch() || self.cache.admits(&key);
                if is_inherited || ((is_frozen || image.is_current()) && is_wanted()) {
                    self.cache.keep_block(key, bytes);
                }
                if count % COPIES_PER_YIELD == 0 {
                    yield_now().await;
                }
            }
        }
        fill_from_reply(&mut gathered.borrow_mut(), object.slot, &blocks, reply);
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
