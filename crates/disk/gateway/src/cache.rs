//! Clean blocks, shared by every disk on the node, and inode pages, shared by those of one shard.

use std::cell::Cell;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use kelpie_node_api::NodeMetrics;
use kelpie_types::{BLOCK_SIZE, ObjectId, Position};
use quick_cache::Weighter;
use quick_cache::unsync::{Cache as Bounded, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::admission::Admission;
use crate::inode_cache::InodeCache;
use crate::shared_fetches::Fetches;
use crate::slab::Slab;

/// What a cached block costs beyond its bytes.
const BLOCK_OVERHEAD: u64 = 240;
/// So that a thread seldom finds one locked.
const STRIPES_PER_RIVAL: u64 = 8;
/// Smaller ones would fill unevenly.
const STRIPE_SIZE_MIN: u64 = 1 << 20;

/// Which state of an object a cached block belongs to.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Vintage {
    /// It never changes, so it serves every clone and snapshot that names this version.
    Version(Position),
    /// The latest checkpoint of the session with this number, which keeps such blocks current.
    Live(u64),
}

pub(crate) type BlockKey = (ObjectId, Vintage, u16);

#[derive(Clone)]
struct Scales;

impl Weighter<BlockKey, Bytes> for Scales {
    fn weight(&self, _: &BlockKey, _: &Bytes) -> u64 {
        BLOCK_SIZE as u64 + BLOCK_OVERHEAD
    }
}

/// One for the node: clones on different shards share their parent's blocks, and a lone disk may fill it all.
pub(crate) struct BlockCache {
    stripes: Box<[Mutex<Stripe>]>,
    slab: Slab,
}

struct Stripe {
    blocks: Bounded<BlockKey, Bytes, Scales, FxBuildHasher>,
    admission: Admission,
}

impl BlockCache {
    pub fn new(size: u64, shards: usize) -> Self {
        let count = (STRIPES_PER_RIVAL * (shards as u64 - 1)).min(size / STRIPE_SIZE_MIN).max(1);
        let stripe = |_| Stripe {
            blocks: Bounded::with(size / count, Scales, FxBuildHasher, DefaultLifecycle::default()),
            admission: Admission::new((size / count) as usize / BLOCK_SIZE),
        };
        Self { stripes: (0..count).map(stripe).map(Mutex::new).collect(), slab: Slab::new(size) }
    }

    fn lock(&self, index: usize) -> MutexGuard<'_, Stripe> {
        self.stripes[index % self.stripes.len()].lock().expect("nothing panics under this lock")
    }

    fn stripe(&self, (object, _, index): &BlockKey) -> MutexGuard<'_, Stripe> {
        self.lock(FxBuildHasher.hash_one(object) as u32 as usize + usize::from(*index))
    }

    pub fn weight(&self) -> u64 {
        (0..self.stripes.len()).map(|index| self.lock(index).blocks.weight()).sum()
    }
}

/// One shard's way to what is cached.
pub(crate) struct Cache {
    blocks: Arc<BlockCache>,
    pub fetches: Fetches,
    pub inodes: Rc<InodeCache>,
    hits: Cell<u64>,
    misses: Cell<u64>,
}

impl Cache {
    pub fn new(blocks: Arc<BlockCache>, inodes: Rc<InodeCache>) -> Self {
        Self { blocks, inodes, fetches: Fetches::default(), hits: Cell::new(0), misses: Cell::new(0) }
    }

    pub fn block(&self, key: &BlockKey) -> Option<Bytes> {
        let found = self.blocks.stripe(key).blocks.get(key).cloned();
        (if found.is_some() { &self.hits } else { &self.misses }).update(|count| count + 1);
        found
    }

    /// Whether a block that was just missed is worth what it costs to keep.
    pub fn admits(&self, key: &BlockKey) -> bool {
        let Stripe { blocks, admission } = &*self.blocks.stripe(key);
        // Writes keep making small holes in a cache that is full.
        let has_room = blocks.weight() < blocks.capacity() / 16 * 15;
        has_room || admission.was_missed_lately(key)
    }

    /// Copies the bytes, which may be a slice of something much larger.
    pub fn keep_block(&self, key: BlockKey, bytes: &[u8]) {
        let copy = self.blocks.slab.keep(bytes);
        self.blocks.stripe(&key).blocks.insert(key, copy);
    }

    pub fn drop_block(&self, key: &BlockKey) {
        self.blocks.stripe(key).blocks.remove(key);
    }

    /// Forgets this shard's inodes, and every shard's blocks.
    pub fn clear(&self) {
        (0..self.blocks.stripes.len()).for_each(|index| self.blocks.lock(index).blocks.clear());
        self.inodes.clear();
    }

    /// Adds this shard's part.
    pub fn measure(&self, metrics: &mut NodeMetrics) {
        metrics.cached_bytes += self.inodes.weight();
        metrics.cache_hits += self.hits.get();
        metrics.cache_misses += self.misses.get();
    }
}
