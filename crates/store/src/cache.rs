//! The cache of block maps. The writer keeps them up to date, and they are never the only source of
//! anything, so any can be evicted.

use std::cell::RefCell;
use std::rc::Rc;

use kelpie_env::Signal;
use kelpie_types::{ObjectId, Set};
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::map::{self, Entry};

const CACHE_BYTES: u64 = 32 << 20;
/// What a cached map costs besides its entries.
const OVERHEAD: usize = 256;

pub type BlockMap = Rc<Vec<Entry>>;

#[derive(Clone)]
struct Bytesize;

impl quick_cache::Weighter<ObjectId, BlockMap> for Bytesize {
    fn weight(&self, _: &ObjectId, map: &BlockMap) -> u64 {
        (OVERHEAD + map.capacity() * size_of::<Entry>()) as u64
    }
}

pub struct Maps {
    cache: RefCell<Cache<ObjectId, BlockMap, Bytesize, FxBuildHasher>>,
    loading: RefCell<Set<ObjectId>>,
    loaded: Signal,
}

impl Default for Maps {
    fn default() -> Self {
        let cache = Cache::with(CACHE_BYTES, Bytesize, FxBuildHasher, DefaultLifecycle::default());
        Self { cache: RefCell::new(cache), loading: RefCell::default(), loaded: Signal::default() }
    }
}

impl Maps {
    pub fn cached(&self, object: ObjectId) -> Option<BlockMap> {
        self.cache.borrow().get(&object).cloned()
    }

    /// Waits until nobody else is loading the map.
    pub async fn begin_load(&self, object: ObjectId) -> Loading<'_> {
        self.loaded.until(|| self.loading.borrow_mut().insert(object).then(|| Loading(self, object))).await
    }

    pub fn insert(&self, object: ObjectId, map: BlockMap) {
        self.cache.borrow_mut().insert(object, map);
    }

    pub fn evict(&self, object: ObjectId) {
        self.cache.borrow_mut().remove(&object);
    }

    pub fn edit(&self, object: ObjectId, edits: &[u8]) {
        let mut cache = self.cache.borrow_mut();
        let Some(mut cached) = cache.get_mut(&object) else { return };
        map::apply(Rc::make_mut(&mut cached), map::decode(edits).expect("the writer encoded them"));
        drop(cached);
        // Only an insertion evicts, and the map may have grown.
        if cache.weight() > CACHE_BYTES
            && let Some((_, grown)) = cache.remove(&object)
        {
            cache.insert(object, grown);
        }
    }
}

/// Makes others wait for a load instead of repeating it, until it ends or is cancelled.
pub struct Loading<'a>(&'a Maps, ObjectId);

impl Drop for Loading<'_> {
    fn drop(&mut self) {
        self.0.loading.borrow_mut().remove(&self.1);
        self.0.loaded.notify();
    }
}
