//! Which pages a disk's inodes have, so that they can be gone through one page number at a time.
//!
//! Every object lies under one page number. So a walk of a busy disk may go by a later checkpoint for each number, and
//! what it finds of any object is still true of one checkpoint. Stored pages never change, so only what is new in a later
//! one has to be read.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use kelpie_types::{ObjectId, Pin, Position, Slot};

use crate::census::Versions;
use crate::fold::YieldBudget;
use crate::{Child, Inode, Meta, Page, Pages, Region, Unreadable, page_of};

const READS_AT_ONCE: usize = 16;

/// The pages of one region, in all the inodes of one checkpoint.
pub struct PageIndex {
    region: Region,
    live: Inode,
    snapshot_lists: Vec<ObjectId>,
    of_live: Trees,
    of_snapshots: Trees,
}

/// What is needed of one object that holds data.
pub struct Pinned {
    pub object: ObjectId,
    pub by_all: Vec<Pin>,
    pub by_live: Vec<Pin>,
}

/// The nodes of some stored inodes, each once.
#[derive(Default)]
struct Trees {
    roots: BTreeSet<ObjectId>,
    directories: BTreeSet<ObjectId>,
    pages: BTreeMap<Slot, BTreeMap<ObjectId, Child>>,
}

impl Trees {
    /// Reads only those of the `roots` that are new, unless some that it had have gone.
    async fn of(
        mut self,
        roots: BTreeSet<ObjectId>,
        region: &Region,
        pages: &impl Pages,
    ) -> Result<Self, Unreadable> {
        if !self.roots.is_subset(&roots) {
            self = Self::default();
        }
        let (mut due, mut budget) = (Vec::new(), YieldBudget::default());
        let new = Vec::from_iter(roots.difference(&self.roots).copied());
        let mut reads = stream::iter(new).map(|root| pages.root(root)).buffered(READS_AT_ONCE);
        while let Some(root) = reads.try_next().await? {
            let is_due = |it: &&Child| region.has(it.id.slot) && self.directories.insert(it.id);
            due.extend(root.children().iter().filter(is_due).copied());
            budget.spend(1 + root.children().len() / 4).await;
        }
        let mut reads = stream::iter(&due).map(|child| pages.directory(child)).buffered(READS_AT_ONCE);
        while let Some(directory) = reads.try_next().await? {
            for &page in directory.children() {
                self.pages.entry(page.id.slot).or_default().insert(page.id, page);
            }
            budget.spend(32).await;
        }
        Ok(Self { roots, ..self })
    }

    fn versions_of(&self, number: Slot) -> impl Iterator<Item = &Child> {
        self.pages.get(&number).into_iter().flat_map(BTreeMap::values)
    }
}

impl PageIndex {
    pub fn new(region: Region) -> Self {
        let (live, snapshot_lists, of_live, of_snapshots) = Default::default();
        Self { region, live, snapshot_lists, of_live, of_snapshots }
    }

    /// Makes it that of this checkpoint. If that fails, it is of no use until it has succeeded.
    pub async fn update(&mut self, meta: &Meta, pages: &impl Pages) -> Result<(), Unreadable> {
        self.live = meta.inode.clone();
        self.snapshot_lists = meta.snapshot_lists.iter().map(|list| list.id(meta.disk)).collect();
        // The live inode's come first, since the next checkpoint may free them.
        let (live, snapshots) = (meta.inode.root.into_iter(), meta.snapshots.iter().filter_map(|it| it.root));
        self.of_live = std::mem::take(&mut self.of_live).of(live.collect(), &self.region, pages).await?;
        self.of_snapshots =
            std::mem::take(&mut self.of_snapshots).of(snapshots.collect(), &self.region, pages).await?;
        Ok(())
    }

    /// The first page number from this one on that some inode has.
    pub fn number_from(&self, first: Slot) -> Option<Slot> {
        let stored =
            [&self.of_live, &self.of_snapshots].map(|it| it.pages.range(first..).next().map(|it| *it.0));
        let patches = &self.live.patches[self.live.patches.partition_point(|it| it.number() < first)..];
        let patched = patches.iter().map(Page::number).find(|&number| self.region.has(number));
        stored.into_iter().chain([patched]).flatten().min()
    }

    /// Adds the roots, directories, pages and lists of snapshots.
    pub async fn name_nodes(&self, named: &mut BTreeMap<ObjectId, Position>) {
        let (trees, mut budget) = ([&self.of_live, &self.of_snapshots], YieldBudget::default());
        let at_start = trees.into_iter().flat_map(|it| &it.roots).chain(&self.snapshot_lists);
        let directories = trees.into_iter().flat_map(|it| &it.directories);
        let pages = trees.into_iter().flat_map(|it| it.pages.values()).flat_map(BTreeMap::keys);
        for &node in at_start.filter(|_| self.region.has_start()).chain(directories).chain(pages) {
            named.insert(node, node.birth);
            budget.spend(1).await;
        }
    }

    /// Adds the objects under one page number, with the highest version that is needed of each. If it fails, it adds none.
    pub async fn name_objects(
        &self,
        number: Slot,
        named: &mut BTreeMap<ObjectId, Position>,
        pages: &impl Pages,
    ) -> Result<(), Unreadable> {
        let mut found = BTreeMap::<ObjectId, Position>::new();
        let name = |page: &Page, _| {
            for layer in page.layers() {
                let version = found.entry(layer.object).or_default();
                *version = layer.version.max(*version);
            }
        };
        self.for_each_version(number, pages, name).await?;
        named.extend(found);
        Ok(())
    }

    /// What is needed of the first of `objects`, and of as many that follow in its page as can't have more than
    /// `pins_max` pins between them.
    pub async fn pins_on_first(
        &self,
        objects: &[ObjectId],
        pins_max: usize,
        pages: &impl Pages,
    ) -> Result<Vec<Pinned>, Unreadable> {
        let Some(number) = objects.first().map(|it| page_of(it.slot)) else { return Ok(Vec::new()) };
        let count = (pins_max / (1 + self.of_snapshots.versions_of(number).count())).max(1);
        let in_page = objects.iter().take(count).take_while(|it| page_of(it.slot) == number);
        let mut found = Vec::from_iter(in_page.map(|&it| (it, Versions::default(), Versions::default())));
        let pin = |page: &Page, is_live| {
            for (object, by_all, by_live) in &mut found {
                for layer in page.layers_of(object.slot).iter().filter(|layer| layer.object == *object) {
                    by_all.add(layer);
                    if is_live {
                        by_live.add(layer);
                    }
                }
            }
        };
        self.for_each_version(number, pages, pin).await?;
        let pinned = |(object, by_all, by_live): (_, Versions, Versions)| Pinned {
            object,
            by_all: by_all.into_pins(),
            by_live: by_live.into_pins(),
        };
        Ok(found.into_iter().map(pinned).collect())
    }

    /// Also says which is the live inode's. What its patch hides in a page is seen only if a snapshot has that page.
    async fn for_each_version(
        &self,
        number: Slot,
        pages: &impl Pages,
        mut visit: impl FnMut(&Page, bool),
    ) -> Result<(), Unreadable> {
        visit(&self.live.page(pages, number).await?, true);
        let seen = self.of_live.versions_of(number).next().filter(|_| self.live.patch(number).is_none());
        let others = self.of_snapshots.versions_of(number).filter(|&it| Some(it) != seen);
        let mut reads = stream::iter(others).map(|child| pages.page(child)).buffered(READS_AT_ONCE);
        loop {
            kelpie_env::yield_now().await;
            let Some(page) = reads.try_next().await? else { return Ok(()) };
            visit(&page, false);
        }
    }
}
