//! Loading block maps, and the cache of them.
//!
//! A map is its base, then the edits in its state record, then the deltas in memory. Cached maps are
//! kept up to date by the writer and are never the only source of anything, so any can be evicted.

use std::cell::RefCell;
use std::rc::Rc;

use kelpie_env::Signal;
use kelpie_types::{ObjectId, Set, codec, crc32c};
use quick_cache::unsync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::breath::Breath;
use crate::log::Location;
use crate::map::{self, Entry};
use crate::record::{Base, Record, State};
use crate::shared::Shared;
use crate::table::Row;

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
struct Loading<'a>(&'a Maps, ObjectId);

impl Drop for Loading<'_> {
    fn drop(&mut self) {
        self.0.loading.borrow_mut().remove(&self.1);
        self.0.loaded.notify();
    }
}

impl Shared {
    pub fn location(&self, object: ObjectId) -> Option<Location> {
        self.index.borrow().table.get(object).map(Row::state)
    }

    /// A copy's map as it is at the moment of returning. If it can't be read, the copy is forgotten.
    pub async fn map(&self, object: ObjectId) -> Option<BlockMap> {
        if let Some(map) = self.maps.cached(object) {
            return Some(map);
        }
        self.maps.loaded.until(|| self.maps.loading.borrow_mut().insert(object).then_some(())).await;
        let _loading = Loading(&self.maps, object);
        self.map_unshared(object).await
    }

    /// Like [`map`](Self::map), but for the writer, which mustn't wait on a caller that is slow to poll.
    pub async fn map_unshared(&self, object: ObjectId) -> Option<BlockMap> {
        if let Some(map) = self.maps.cached(object) {
            return Some(map);
        }
        let map = self.map_from_drive(object, false).await?;
        self.maps.insert(object, map.clone());
        Some(map)
    }

    /// Passes the cache by. With `thorough`, reads the second mirrors too.
    pub async fn map_from_drive(&self, object: ObjectId, thorough: bool) -> Option<BlockMap> {
        loop {
            let location = self.location(object)?;
            if thorough {
                self.log.inspect(location).await;
            }
            let stored = match self.states(&[location]).await.remove(0) {
                Some(state) => self.stored_map(&state, thorough).await,
                None => None,
            };
            if self.log.is_flawed() {
                self.work.notify();
            }
            // If it has been restated meanwhile, what was read may have been freed, and its deltas are gone.
            if self.location(object) == Some(location) {
                return self.finish_map(object, stored);
            }
        }
    }

    /// For the writer, under which nothing moves: the map of a copy whose state it has read.
    pub async fn map_of(&self, state: &State) -> Option<BlockMap> {
        match self.maps.cached(state.info.object) {
            Some(map) => Some(map),
            None => self.finish_map(state.info.object, self.stored_map(state, false).await),
        }
    }

    pub async fn states(&self, locations: &[Location]) -> Vec<Option<State>> {
        let decode = |bytes: Option<bytes::Bytes>| match codec::decode(&bytes?) {
            Ok(Record::State(state)) => Some(state),
            _ => None,
        };
        self.log.fetch(locations).await.into_iter().map(decode).collect()
    }

    fn finish_map(&self, object: ObjectId, stored: Option<Vec<Entry>>) -> Option<BlockMap> {
        let deltas = map::decode(self.index.borrow().deltas.get(&object).map_or(&[], Vec::as_slice));
        let Some((mut map, deltas)) = stored.zip(deltas) else {
            self.forget(object);
            return None;
        };
        map::apply(&mut map, deltas);
        Some(Rc::new(map))
    }

    async fn stored_map(&self, state: &State, thorough: bool) -> Option<Vec<Entry>> {
        let mut map = Vec::new();
        if let Some(base) = &state.base {
            let first = self.read_base(base, 0).await;
            let second = if first.is_none() || thorough { Some(self.read_base(base, 1).await) } else { None };
            if first.is_none() || second == Some(None) {
                self.flawed.borrow_mut().insert(state.info.object);
                self.work.notify();
            }
            let (bytes, mut breath) = (first.or(second.flatten())?, Breath::default());
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                let length = rest.len();
                rest = map::decode_list(rest, &mut map)?;
                breath.spend(2 * (length - rest.len())).await;
            }
            map.shrink_to_fit();
        }
        map::apply(&mut map, map::decode(&state.edits)?);
        Some(map)
    }

    async fn read_base(&self, base: &Base, mirror: usize) -> Option<Vec<u8>> {
        let pages: Vec<u64> = base.mirrors[mirror].iter().flat_map(|run| run.pages()).collect();
        let mut bytes = self.data.read(&pages).await.concat();
        bytes.truncate(base.length);
        (crc32c(&bytes) == base.checksum).then_some(bytes)
    }
}
