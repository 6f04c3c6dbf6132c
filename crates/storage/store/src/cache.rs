//! The cache of leaves. The writer keeps them up to date, and they are never the only source of anything, so
//! any can be evicted.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_env::Signal;
use kelpie_types::{ObjectId, Set};
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::entry::{self, Entry};
use crate::map::Entries;
use crate::root::{self, Root};

/// What a cached leaf costs besides its entries.
const OVERHEAD: usize = 256;
/// What a full leaf weighs, at most.
const LEAF_WEIGHT: u64 = 16 << 10;
/// A full cache takes a leaf at one in this many misses for a single block. A hot leaf is soon taken.
const MISSES_PER_ADMISSION: u32 = 8;

/// A copy, and the first index of one of its leaves.
pub type Key = (ObjectId, u16);

#[derive(Clone)]
struct Bytesize;

impl quick_cache::Weighter<Key, Entries> for Bytesize {
    fn weight(&self, _: &Key, entries: &Entries) -> u64 {
        (OVERHEAD + entries.capacity() * size_of::<Entry>()) as u64
    }
}

pub struct Leaves {
    cache: RefCell<Cache<Key, Entries, Bytesize, FxBuildHasher>>,
    loading: RefCell<Set<Key>>,
    loaded: Signal,
    misses: Cell<u32>,
}

impl Leaves {
    pub fn new(bytes: u64) -> Self {
        let cache = Cache::with(bytes, Bytesize, FxBuildHasher, DefaultLifecycle::default());
        Self {
            cache: RefCell::new(cache),
            loading: RefCell::default(),
            loaded: Signal::default(),
            misses: Cell::default(),
        }
    }

    pub fn resize(&self, bytes: u64) {
        let mut cache = self.cache.borrow_mut();
        if cache.capacity().abs_diff(bytes) > bytes / 64 {
            cache.set_capacity(bytes);
        }
    }

    pub fn get(&self, key: Key) -> Option<Entries> {
        self.cache.borrow().get(&key).cloned()
    }

    /// Whether a leaf that was just missed for one block is worth decoding whole, and evicting another.
    pub fn admits(&self) -> bool {
        let cache = self.cache.borrow();
        self.misses.update(|misses| (misses + 1) % MISSES_PER_ADMISSION);
        cache.weight() + LEAF_WEIGHT <= cache.capacity() || self.misses.get() == 0
    }

    pub fn insert(&self, key: Key, entries: Entries) {
        self.cache.borrow_mut().insert(key, entries);
    }

    /// Evicts a copy's leaves, but for those that its `new` root has too.
    pub fn evict(&self, object: ObjectId, old: Root, new: Option<Root>) {
        let (mut cache, mut kept) =
            (self.cache.borrow_mut(), new.into_iter().flat_map(Root::listings).peekable());
        for listing in old.listings() {
            while kept.next_if(|kept| kept.indices.start < listing.indices.start).is_some() {}
            if !listing.is_stored() || kept.peek() != Some(&listing) {
                cache.remove(&(object, listing.indices.start));
            }
        }
    }

    /// Applies new edits to the cached leaves of `root`.
    pub fn edit(&self, object: ObjectId, root: Root, edits: &[u8]) {
        let edits = entry::decode(edits, &root::ALL).expect("the writer encoded them");
        let (mut cache, mut rest) = (self.cache.borrow_mut(), &edits[..]);
        for listing in root.listings() {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|edit| edit.index < listing.indices.end));
            let key = (object, listing.indices.start);
            let Some(mut cached) = (!own.is_empty()).then(|| cache.get_mut(&key)).flatten() else { continue };
            entry::apply(Rc::make_mut(&mut cached), own);
            drop(cached);
            // Only an insertion evicts, and the leaf may have grown.
            if cache.weight() > cache.capacity()
                && let Some((_, grown)) = cache.remove(&key)
            {
                cache.insert(key, grown);
            }
        }
    }

    /// `None` if somebody else is loading the leaf.
    pub fn begin_load(&self, key: Key) -> Option<Loading<'_>> {
        self.loading.borrow_mut().insert(key).then(|| Loading(self, key))
    }

    pub async fn until_loaded(&self, key: Key) {
        self.loaded.until(|| (!self.loading.borrow().contains(&key)).then_some(())).await
    }
}

/// Makes others wait for a load instead of repeating it, until it ends or is cancelled.
pub struct Loading<'a>(&'a Leaves, Key);

impl Drop for Loading<'_> {
    fn drop(&mut self) {
        self.0.loading.borrow_mut().remove(&self.1);
        self.0.loaded.notify();
    }
}
