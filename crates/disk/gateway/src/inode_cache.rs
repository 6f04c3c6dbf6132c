//! Inode pages and directories, shared by the disks of one shard, in memory that all shards share.
//!
//! Directories have a cache of their own. They are tiny beside the pages, so they stay, and a miss costs one read.
//! Pages come in two sizes. A host's small ones all fit. Its large ones, whose slots are in scattered pieces, may
//! not, so they can't push small ones out, and each has an [outline](Page::outline) among those.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use kelpie_env::{Rt, race};
use kelpie_inode::{Child, Directory, Folded, Page, Pages, Snapshot, Unreadable, stored};
use kelpie_types::{BlockMask, Change, ObjectId, codec};
use quick_cache::Weighter;
use quick_cache::unsync::{Cache as Bounded, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::Gateway;
use crate::pool::{Pool, Quota};

/// What an entry costs beyond its contents.
const ENTRY_OVERHEAD: usize = 160;
/// A read is slow without them, so even the smallest cache has this much.
const SIZE_MIN: u64 = 4 << 20;
/// A page of full slots takes 2 KB, and one of bitmaps 18.
const SMALL_PAGE_MAX: usize = 3 << 10;
const OUTLINES_PER_YIELD: usize = 4;

#[derive(Clone)]
enum Small {
    Page(Page),
    Outline(Page),
}

/// Any part of a stored inode.
pub(crate) enum Cached {
    Page(Page),
    Directory(Rc<Directory>),
    Snapshots(Rc<Vec<Snapshot>>),
}

impl Cached {
    /// What its writer stored.
    pub fn to_change(&self, id: ObjectId) -> Change {
        match self {
            Self::Page(page) => stored::change(id, page),
            Self::Directory(directory) => stored::change(id, &**directory),
            Self::Snapshots(list) => stored::change(id, &**list),
        }
    }
}

#[derive(Clone)]
struct Scales;

impl Weighter<ObjectId, Small> for Scales {
    fn weight(&self, id: &ObjectId, (Small::Page(page) | Small::Outline(page)): &Small) -> u64 {
        self.weight(id, page)
    }
}

impl Weighter<ObjectId, Page> for Scales {
    fn weight(&self, _: &ObjectId, page: &Page) -> u64 {
        (ENTRY_OVERHEAD + page.weight()) as u64
    }
}

impl Weighter<ObjectId, Rc<Directory>> for Scales {
    fn weight(&self, _: &ObjectId, directory: &Rc<Directory>) -> u64 {
        (ENTRY_OVERHEAD + size_of_val(directory.children())) as u64
    }
}

impl Weighter<ObjectId, Rc<Vec<Snapshot>>> for Scales {
    fn weight(&self, _: &ObjectId, list: &Rc<Vec<Snapshot>>) -> u64 {
        (ENTRY_OVERHEAD + size_of_val(&list[..]) + 2 * codec::size(list)) as u64
    }
}

/// The node's memory for these caches.
pub(crate) struct InodeMemory {
    snapshot_lists: Arc<Pool>,
    directories: Arc<Pool>,
    pages: Arc<Pool>,
}

impl InodeMemory {
    pub fn new(size: u64, shards: usize) -> Self {
        let size = size.max(SIZE_MIN);
        let (directories, lists) = (size / 24, size / 24);
        Self {
            snapshot_lists: Pool::new(lists, shards),
            directories: Pool::new(directories, shards),
            pages: Pool::new(size - directories - lists, shards),
        }
    }
}

type Entries<T> = RefCell<Bounded<ObjectId, T, Scales, FxBuildHasher>>;

pub(crate) struct InodeCache {
    /// These are for audits, which load a disk's checkpoint again and again.
    snapshot_lists: Entries<Rc<Vec<Snapshot>>>,
    list_quota: Quota,
    directories: Entries<Rc<Directory>>,
    directory_quota: Quota,
    small: Entries<Small>,
    /// It has whatever `small` leaves of their quota.
    large: Entries<Page>,
    page_quota: Quota,
}

fn entries<T>() -> Entries<T>
where
    Scales: Weighter<ObjectId, T>,
{
    Bounded::with(SIZE_MIN, Scales, FxBuildHasher, DefaultLifecycle::default()).into()
}

fn resize<T>(entries: &Entries<T>, size: impl FnOnce(u64) -> u64)
where
    Scales: Weighter<ObjectId, T>,
{
    let mut entries = entries.borrow_mut();
    let size = size(entries.weight());
    if size != entries.capacity() {
        entries.set_capacity(size);
    }
}

impl InodeCache {
    pub fn start(rt: &Rt, memory: &InodeMemory, shard: usize) -> Rc<Self> {
        let cache = Rc::new(Self {
            snapshot_lists: entries(),
            list_quota: memory.snapshot_lists.quota(shard),
            directories: entries(),
            directory_quota: memory.directories.quota(shard),
            small: entries(),
            large: entries(),
            page_quota: memory.pages.quota(shard),
        });
        cache.fit_quotas();
        rt.spawn(cache.clone().shrink_on_demand());
        cache
    }

    async fn shrink_on_demand(self: Rc<Self>) {
        loop {
            let others = race(self.list_quota.until_too_large(), self.directory_quota.until_too_large());
            race(self.page_quota.until_too_large(), others).await;
            self.fit_quotas();
        }
    }

    /// For after anything has been added.
    fn fit_quotas(&self) {
        resize(&self.snapshot_lists, |weight| self.list_quota.claim(weight));
        resize(&self.directories, |weight| self.directory_quota.claim(weight));
        let page_bytes = self.page_quota.claim(self.small.borrow().weight() + self.large.borrow().weight());
        resize(&self.small, |_| page_bytes / 4 * 3);
        resize(&self.large, |_| page_bytes.saturating_sub(self.small.borrow().weight()));
    }

    pub async fn keep(&self, folded: &Folded) {
        for (&id, directory) in folded.directories.iter() {
            self.directories.borrow_mut().insert(id, directory.clone());
        }
        self.fit_quotas();
        let mut outlines = 0;
        for (&id, page) in folded.pages.iter() {
            self.keep_page(id, page);
            outlines += usize::from(page.weight() > SMALL_PAGE_MAX);
            if outlines == OUTLINES_PER_YIELD {
                outlines = 0;
                kelpie_env::yield_now().await;
            }
        }
    }

    fn keep_page(&self, id: ObjectId, page: &Page) {
        let (mut small, mut large) = (self.small.borrow_mut(), self.large.borrow_mut());
        if page.weight() <= SMALL_PAGE_MAX {
            small.insert(id, Small::Page(page.clone()));
        } else {
            if !small.contains_key(&id) {
                small.insert(id, Small::Outline(page.outline()));
            }
            large.insert(id, page.clone());
        }
        drop((small, large));
        self.fit_quotas();
    }

    fn cached_page(&self, id: ObjectId) -> Option<Page> {
        match self.small.borrow().get(&id) {
            Some(Small::Page(page)) => Some(page.clone()),
            Some(Small::Outline(_)) | None => self.large.borrow().get(&id).cloned(),
        }
    }

    /// What is cached, with outlines in place of pages. Whatever it says is only a guess.
    pub fn outlines(&self) -> impl Pages {
        Outlines(self)
    }

    /// All that it has whole.
    pub fn contents(&self) -> BTreeMap<ObjectId, Cached> {
        let mut all = BTreeMap::new();
        for (&id, small) in self.small.borrow().iter() {
            if let Small::Page(page) = small {
                all.insert(id, Cached::Page(page.clone()));
            }
        }
        all.extend(self.large.borrow().iter().map(|(&id, it)| (id, Cached::Page(it.clone()))));
        all.extend(self.directories.borrow().iter().map(|(&id, it)| (id, Cached::Directory(it.clone()))));
        all.extend(self.snapshot_lists.borrow().iter().map(|(&id, it)| (id, Cached::Snapshots(it.clone()))));
        all
    }

    pub fn remove(&self, id: ObjectId) {
        self.directories.borrow_mut().remove(&id);
        self.small.borrow_mut().remove(&id);
        self.large.borrow_mut().remove(&id);
    }

    pub fn clear(&self) {
        self.snapshot_lists.borrow_mut().clear();
        self.directories.borrow_mut().clear();
        self.small.borrow_mut().clear();
        self.large.borrow_mut().clear();
    }

    pub fn weight(&self) -> u64 {
        self.directories.borrow().weight()
            + self.small.borrow().weight()
            + self.large.borrow().weight()
            + self.snapshot_lists.borrow().weight()
    }
}

struct Outlines<'a>(&'a InodeCache);

impl Pages for Outlines<'_> {
    async fn read_directory(&self, id: ObjectId, length: u16) -> Result<Rc<Directory>, Unreadable> {
        self.0.read_directory(id, length).await
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        let found = self.0.small.borrow().peek(&page.id).cloned();
        found.map(|(Small::Page(page) | Small::Outline(page))| page).ok_or(Unreadable(page.id))
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        self.0.snapshots(list).await
    }
}

/// Only what is cached, so it never waits.
impl Pages for InodeCache {
    async fn read_directory(&self, id: ObjectId, _: u16) -> Result<Rc<Directory>, Unreadable> {
        self.directories.borrow().get(&id).cloned().ok_or(Unreadable(id))
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        self.cached_page(page.id).ok_or(Unreadable(page.id))
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        self.snapshot_lists.borrow().get(&list).cloned().ok_or(Unreadable(list))
    }
}

impl Gateway {
    /// Reads part of a stored inode. Its first block says how long it is, where `length` is only a guess.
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
    async fn read_directory(&self, id: ObjectId, length: u16) -> Result<Rc<Directory>, Unreadable> {
        let directories = &self.cache.inodes.directories;
        if let Some(cached) = directories.borrow().get(&id) {
            return Ok(cached.clone());
        }
        let loaded: Rc<Directory> = Rc::new(Box::pin(self.read_inode(id, length)).await?);
        directories.borrow_mut().insert(id, loaded.clone());
        self.cache.inodes.fit_quotas();
        Ok(loaded)
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        if let Some(cached) = self.cache.inodes.cached_page(page.id) {
            return Ok(cached);
        }
        let loaded: Page = Box::pin(self.read_inode(page.id, page.length)).await?;
        if loaded.number() != page.id.slot {
            return Err(Unreadable(page.id));
        }
        self.cache.inodes.keep_page(page.id, &loaded);
        Ok(loaded)
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        if let Ok(cached) = self.cache.inodes.snapshots(list).await {
            return Ok(cached);
        }
        let loaded: Rc<Vec<Snapshot>> = Box::pin(self.read_inode(list, 1)).await?;
        self.cache.inodes.snapshot_lists.borrow_mut().insert(list, loaded.clone());
        self.cache.inodes.fit_quotas();
        Ok(loaded)
    }
}
