//! What the shards of one node's gateway have in common. Its bounds are the node's, however many shards there are.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use kelpie_env::Bounds;
use kelpie_node_api::NodeMetrics;

use crate::background::merge::MergeThrottle;
use crate::balancing::{Balancing, Loads};
use crate::budget::Budget;
use crate::cache::BlockCache;
use crate::inode_cache::InodeMemory;
use crate::{Sharding, StagingPolicy};

const CACHE_SIZE_MIN: u64 = 1 << 20;

pub struct Common {
    pub sharding: Arc<Sharding>,
    pub(crate) balancing: Balancing,
    pub(crate) loads: Loads,
    pub(crate) blocks: Arc<BlockCache>,
    pub(crate) inode_memory: InodeMemory,
    pub(crate) budget: Arc<Budget>,
    pub(crate) merge_throttle: MergeThrottle,
    pub(crate) staging: StagingPolicy,
    pub(crate) slow_request: Duration,
    /// Each open handle has a copy.
    pub(crate) handles: Arc<()>,
    /// By shard.
    has_had_request: Box<[AtomicBool]>,
}

impl Common {
    /// `cache_size` is split evenly between dirty and clean data. Requests that take `slow_request` are logged.
    pub fn new(
        shards: usize,
        balancing: Balancing,
        cache_size: u64,
        bounds: Bounds,
        staging: StagingPolicy,
        slow_request: Duration,
    ) -> Arc<Self> {
        let half = cache_size.max(CACHE_SIZE_MIN) / 2;
        Arc::new(Self {
            sharding: Sharding::new(shards),
            balancing,
            loads: Loads::new(shards),
            blocks: Arc::new(BlockCache::new((half / 8 * 5).min(bounds.block_cache_bytes as u64), shards)),
            inode_memory: InodeMemory::new(half / 8 * 3, shards),
            budget: Arc::new(Budget::new(half)),
            merge_throttle: MergeThrottle::default(),
            staging,
            slow_request,
            handles: Arc::default(),
            has_had_request: (0..shards).map(|_| AtomicBool::new(false)).collect(),
        })
    }

    pub fn has_clients(&self) -> bool {
        Arc::strong_count(&self.handles) > 1
    }

    pub(crate) fn note_request(&self, shard: usize) {
        // Storing each time would take the flags' cache line from the other shards.
        if !self.has_had_request[shard].load(Relaxed) {
            self.has_had_request[shard].store(true, Relaxed);
        }
    }

    /// Whether the shard has had a guest's request since this was last asked.
    pub fn has_been_busy(&self, shard: usize) -> bool {
        self.has_had_request[shard].swap(false, Relaxed)
    }

    /// Adds what belongs to no one shard.
    pub fn measure(&self, metrics: &mut NodeMetrics) {
        metrics.dirty_bytes += self.budget.used();
        metrics.cached_bytes += self.blocks.weight();
    }
}
