//! Inode pages and directories, shared by every disk on the node.
//!
//! Directories have a cache of their own. They are tiny beside the pages, so they stay, and a miss costs one read.

use std::cell::RefCell;
use std::rc::Rc;

use kelpie_inode::{Child, Directory, Folded, Page, Pages, Snapshot, Unreadable, stored};
use kelpie_types::{BlockMask, ObjectId, codec};
use quick_cache::Weighter;
use quick_cache::unsync::{Cache as Bounded, DefaultLifecycle};
use rustc_hash::FxBuildHasher;

use crate::Gateway;

/// What an entry costs beyond its contents.
const ENTRY_OVERHEAD: usize = 160;
/// A read is slow without them, so even the smallest cache has this much.
const SIZE_MIN: u64 = 4 << 20;

#[derive(Clone)]
struct Scales;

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

pub(crate) struct InodeCache {
    /// These are for audits, which load a disk's checkpoint again and again.
    snapshot_lists: RefCell<Bounded<ObjectId, Rc<Vec<Snapshot>>, Scales, FxBuildHasher>>,
    directories: RefCell<Bounded<ObjectId, Rc<Directory>, Scales, FxBuildHasher>>,
    pages: RefCell<Bounded<ObjectId, Page, Scales, FxBuildHasher>>,
}

fn bounded<T>(size: u64) -> RefCell<Bounded<ObjectId, T, Scales, FxBuildHasher>>
where
    Scales: Weighter<ObjectId, T>,
{
    Bounded::with(size, Scales, FxBuildHasher, DefaultLifecycle::default()).into()
}

impl InodeCache {
    pub fn new(size: u64) -> Self {
        let size = size.max(SIZE_MIN);
        let (directories, lists) = (size / 16, size / 16);
        Self {
            snapshot_lists: bounded(lists),
            directories: bounded(directories),
            pages: bounded(size - directories - lists),
        }
    }

    pub fn keep(&self, folded: &Folded) {
        let (mut directories, mut pages) = (self.directories.borrow_mut(), self.pages.borrow_mut());
        folded.directories.iter().for_each(|(&id, directory)| directories.insert(id, directory.clone()));
        folded.pages.iter().for_each(|(&id, page)| pages.insert(id, page.clone()));
    }

    pub fn remove(&self, id: ObjectId) {
        self.directories.borrow_mut().remove(&id);
        self.pages.borrow_mut().remove(&id);
    }

    pub fn weight(&self) -> u64 {
        self.directories.borrow().weight()
            + self.pages.borrow().weight()
            + self.snapshot_lists.borrow().weight()
    }
}

/// Only what is cached, so it never waits.
impl Pages for InodeCache {
    async fn read_directory(&self, id: ObjectId, _: u16) -> Result<Rc<Directory>, Unreadable> {
        self.directories.borrow().get(&id).cloned().ok_or(Unreadable(id))
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        self.pages.borrow().get(&page.id).cloned().ok_or(Unreadable(page.id))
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
        Ok(loaded)
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        let pages = &self.cache.inodes.pages;
        if let Some(cached) = pages.borrow().get(&page.id) {
            return Ok(cached.clone());
        }
        let loaded: Page = Box::pin(self.read_inode(page.id, page.length)).await?;
        if loaded.number() != page.id.slot {
            return Err(Unreadable(page.id));
        }
        pages.borrow_mut().insert(page.id, loaded.clone());
        Ok(loaded)
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        if let Ok(cached) = self.cache.inodes.snapshots(list).await {
            return Ok(cached);
        }
        let loaded: Rc<Vec<Snapshot>> = Box::pin(self.read_inode(list, 1)).await?;
        self.cache.inodes.snapshot_lists.borrow_mut().insert(list, loaded.clone());
        Ok(loaded)
    }
}
