//! Clean blocks and inode pages, shared by every disk on the node.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_front::NodeMetrics;
use kelpie_inode::{Page, PageRef, Pages, Root, Unreadable, stored};
use kelpie_types::{BLOCK_SIZE, BlockMask, ObjectId, Position};
use quick_cache::Weighter;
use quick_cache::unsync::{Cache as Bounded, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::Gateway;
use crate::slab::{Kept, Slab};

/// What a cached block costs beyond its bytes.
const BLOCK_OVERHEAD: u64 = 160;
/// Inode pages get a quarter of the clean cache, but a read is slow without them, so at least this.
const PAGES_MIN: u64 = 4 << 20;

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
enum Inode {
    Root(Rc<Root>),
    Page(Rc<Page>),
}

#[derive(Clone)]
struct Scales;

impl Weighter<BlockKey, Kept> for Scales {
    fn weight(&self, _: &BlockKey, _: &Kept) -> u64 {
        BLOCK_SIZE as u64 + BLOCK_OVERHEAD
    }
}

impl Weighter<ObjectId, Inode> for Scales {
    fn weight(&self, _: &ObjectId, inode: &Inode) -> u64 {
        BLOCK_OVERHEAD
            + match inode {
                Inode::Root(root) => size_of_val(root.pages()),
                Inode::Page(page) => page.weight(),
            } as u64
    }
}

pub(crate) struct Cache {
    blocks: RefCell<Bounded<BlockKey, Kept, Scales, FxBuildHasher>>,
    slab: Rc<Slab>,
    inodes: RefCell<Bounded<ObjectId, Inode, Scales, FxBuildHasher>>,
    hits: Cell<u64>,
    misses: Cell<u64>,
}

impl Cache {
    pub fn new(size: u64) -> Self {
        let (blocks, pages) = (size / 4 * 3, (size / 4).max(PAGES_MIN));
        Self {
            blocks: RefCell::new(Bounded::with(blocks, Scales, FxBuildHasher, DefaultLifecycle::default())),
            inodes: RefCell::new(Bounded::with(pages, Scales, FxBuildHasher, DefaultLifecycle::default())),
            slab: Slab::new(blocks),
            hits: Cell::new(0),
            misses: Cell::new(0),
        }
    }

    pub fn block(&self, key: &BlockKey) -> Option<Bytes> {
        let found = self.blocks.borrow().get(key).map(Kept::to_bytes);
        (if found.is_some() { &self.hits } else { &self.misses }).update(|count| count + 1);
        found
    }

    /// Copies the bytes, which may be a slice of something much larger.
    pub fn keep_block(&self, key: BlockKey, bytes: &[u8]) {
        self.blocks.borrow_mut().insert(key, self.slab.keep(bytes));
    }

    pub fn drop_block(&self, key: &BlockKey) {
        self.blocks.borrow_mut().remove(key);
    }

    pub fn keep_root(&self, id: ObjectId, root: Rc<Root>) {
        self.inodes.borrow_mut().insert(id, Inode::Root(root));
    }

    pub fn keep_page(&self, id: ObjectId, page: Rc<Page>) {
        self.inodes.borrow_mut().insert(id, Inode::Page(page));
    }

    /// Neither loads it, nor counts as a use.
    pub fn peek_root(&self, id: ObjectId) -> Option<Rc<Root>> {
        if let Inode::Root(root) = self.inodes.borrow().peek(&id)? { Some(root.clone()) } else { None }
    }

    pub fn peek_page(&self, id: ObjectId) -> Option<Rc<Page>> {
        if let Inode::Page(page) = self.inodes.borrow().peek(&id)? { Some(page.clone()) } else { None }
    }

    pub fn drop_inode(&self, id: ObjectId) {
        self.inodes.borrow_mut().remove(&id);
    }

    pub fn measure(&self, metrics: &mut NodeMetrics) {
        metrics.cached_bytes = self.blocks.borrow().weight() + self.inodes.borrow().weight();
        (metrics.cache_hits, metrics.cache_misses) = (self.hits.get(), self.misses.get());
    }
}

impl Gateway {
    /// Reads a stored page or root. Its first block says how long it is, where `length` isn't known.
    async fn read_inode<T: serde::de::DeserializeOwned>(
        &self,
        id: ObjectId,
        length: u16,
    ) -> Result<T, Unreadable> {
        let read = async |range| {
            self.objects.read(id, id.birth, &BlockMask::of_range(range)).await.map_err(|_| Unreadable(id))
        };
        let mut blocks = read(0..length).await?;
        let actual = blocks.first().map_or(0, stored::length);
        if actual > length {
            blocks.extend(read(length..actual).await?);
        }
        stored::decode(&blocks).ok_or(Unreadable(id))
    }
}

impl Pages for Gateway {
    async fn root(&self, id: ObjectId) -> Result<Rc<Root>, Unreadable> {
        if let Some(Inode::Root(root)) = self.cache.inodes.borrow().get(&id) {
            return Ok(root.clone());
        }
        let root: Rc<Root> = Rc::new(Box::pin(self.read_inode(id, 1)).await?);
        self.cache.keep_root(id, root.clone());
        Ok(root)
    }

    async fn page(&self, page: &PageRef) -> Result<Rc<Page>, Unreadable> {
        if let Some(Inode::Page(cached)) = self.cache.inodes.borrow().get(&page.id) {
            return Ok(cached.clone());
        }
        let loaded: Rc<Page> = Rc::new(Box::pin(self.read_inode(page.id, page.length)).await?);
        self.cache.keep_page(page.id, loaded.clone());
        Ok(loaded)
    }
}
