//! Clean blocks and inode pages, shared by every disk on the node.

use std::cell::{Cell, RefCell};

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

pub(crate) struct Cache {
    blocks: RefCell<Bounded<BlockKey, Bytes, Scales, FxBuildHasher>>,
    slab: Slab,
    admission: Admission,
    pub fetches: Fetches,
    pub inodes: InodeCache,
    hits: Cell<u64>,
    misses: Cell<u64>,
}

impl Cache {
    pub fn new(size: u64, block_bytes_max: u64) -> Self {
        let blocks = (size / 8 * 5).min(block_bytes_max);
        Self {
            blocks: RefCell::new(Bounded::with(blocks, Scales, FxBuildHasher, DefaultLifecycle::default())),
            inodes: InodeCache::new(size / 8 * 3),
            slab: Slab::new(blocks),
            admission: Admission::new(blocks as usize / BLOCK_SIZE),
            fetches: Fetches::default(),
            hits: Cell::new(0),
            misses: Cell::new(0),
        }
    }

    pub fn block(&self, key: &BlockKey) -> Option<Bytes> {
        let found = self.blocks.borrow().get(key).cloned();
        (if found.is_some() { &self.hits } else { &self.misses }).update(|count| count + 1);
        found
    }

    /// Whether a block that was just missed is worth what it costs to keep.
    pub fn admits(&self, key: &BlockKey) -> bool {
        let blocks = self.blocks.borrow();
        // Writes keep making small holes in a cache that is full.
        let has_room = blocks.weight() < blocks.capacity() / 16 * 15;
        has_room || self.admission.was_missed_lately(key)
    }

    /// Copies the bytes, which may be a slice of something much larger.
    pub fn keep_block(&self, key: BlockKey, bytes: &[u8]) {
        self.blocks.borrow_mut().insert(key, self.slab.keep(bytes));
    }

    pub fn drop_block(&self, key: &BlockKey) {
        self.blocks.borrow_mut().remove(key);
    }

    pub fn measure(&self, metrics: &mut NodeMetrics) {
        metrics.cached_bytes = self.blocks.borrow().weight() + self.inodes.weight();
        (metrics.cache_hits, metrics.cache_misses) = (self.hits.get(), self.misses.get());
    }
}
