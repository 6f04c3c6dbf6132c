//! Storing an inode's patches: new pages, the directories above them, and a root.
//!
//! All are born at the position of the last write that they include, so the log up to there decides their bytes.

use std::rc::Rc;

use futures::{StreamExt, stream};
use kelpie_types::{Change, Map, ObjectId};
use serde::Serialize;

use super::{PAGE_READS_AT_ONCE, YieldBudget};
use crate::directory::directory_of;
use crate::{Child, Directory, Inode, Page, Pages, Snapshot, Unreadable, stored};

/// The pages and directories that a fold has made, in front of those that are stored.
pub struct Nodes<'a, P> {
    stored: &'a P,
    pub changes: Vec<Rc<Change>>,
    pub pages: Map<ObjectId, Page>,
    pub directories: Map<ObjectId, Rc<Directory>>,
}

impl<P: Pages> Pages for Nodes<'_, P> {
    async fn read_directory(&self, id: ObjectId, length: u16) -> Result<Rc<Directory>, Unreadable> {
        match self.directories.get(&id) {
            Some(made) => Ok(made.clone()),
            None => self.stored.read_directory(id, length).await,
        }
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        match self.pages.get(&page.id) {
            Some(made) => Ok(made.clone()),
            None => self.stored.page(page).await,
        }
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        self.stored.snapshots(list).await
    }
}

impl<'a, P: Pages> Nodes<'a, P> {
    pub fn new(stored: &'a P) -> Self {
        Self { stored, changes: Vec::new(), pages: Map::default(), directories: Map::default() }
    }

    /// Makes the tree under `id`, and returns the ids that it no longer has.
    pub async fn store(
        &mut self,
        inode: &Inode,
        id: ObjectId,
        budget: &mut YieldBudget,
    ) -> Result<Vec<ObjectId>, Unreadable> {
        let mut replaced: Vec<_> = inode.root.into_iter().collect();
        let mut root = match inode.root {
            Some(old) => Rc::unwrap_or_clone(self.root(old).await?),
            None => Directory::default(),
        };
        let in_one_directory =
            |one: &Page, next: &Page| directory_of(one.number()) == directory_of(next.number());
        for patches in inode.patches.chunk_by(in_one_directory) {
            let number = directory_of(patches[0].number());
            let mut directory = match root.child(number) {
                Some(old) => Rc::unwrap_or_clone(self.directory(old).await?),
                None => Directory::default(),
            };
            let reads = stream::iter(patches).map(|patch| inode.stored_page(self, patch.number()));
            let olds: Vec<_> = reads.buffered(PAGE_READS_AT_ONCE).collect().await;
            for (old, patch) in olds.into_iter().zip(patches) {
                let page = old?.1.patched(patch);
                budget.spend(4 + patch.slots().count() + page.weight() / 128).await;
                let child =
                    (!page.is_empty()).then(|| self.add_page(ObjectId { slot: page.number(), ..id }, page));
                replaced.extend(directory.replace(patch.number(), child).map(|old| old.id));
            }
            let is_empty = directory.children().is_empty();
            let child = (!is_empty).then(|| self.add_directory(ObjectId { slot: number, ..id }, directory));
            replaced.extend(root.replace(number, child).map(|old| old.id));
        }
        self.add(id, &root);
        self.directories.insert(id, Rc::new(root));
        Ok(replaced)
    }

    fn add_page(&mut self, id: ObjectId, page: Page) -> Child {
        let (mut mapped, mut own) = (0, 0);
        for layer in page.layers() {
            let count = layer.blocks.len() as u32;
            mapped += count;
            own += if layer.object.disk == id.disk { count } else { 0 };
        }
        let length = self.add(id, &page);
        self.pages.insert(id, page);
        Child { id, length, mapped, own }
    }

    fn add_directory(&mut self, id: ObjectId, directory: Directory) -> Child {
        let mapped: u32 = directory.children().iter().map(|page| page.mapped).sum();
        let inherited: u32 = directory.children().iter().map(|page| page.inherited(id.disk)).sum();
        let length = self.add(id, &directory);
        self.directories.insert(id, Rc::new(directory));
        Child { id, length, mapped, own: mapped - inherited }
    }

    /// Returns how many blocks it takes.
    fn add(&mut self, id: ObjectId, node: &impl Serialize) -> u16 {
        let change = Rc::new(stored::change(id, node));
        self.changes.push(change.clone());
        change.blocks.len() as u16
    }
}
