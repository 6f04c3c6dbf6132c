//! An inode: a stored tree of pages, and patches for what has changed since that was stored.
//!
//! A write changes a dozen bytes of a page that takes thousands. So the patches go into the checkpoint,
//! and the pages are rewritten only now and then, when many writes can share the cost.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use kelpie_node_api::DISK_SIZE_MAX;
use kelpie_types::{BLOCK_SIZE, BlockMask, DiskId, ObjectId, Slot};
use serde::{Deserialize, Serialize};

use crate::directory::{directory_of, is_page};
use crate::fold::YieldBudget;
use crate::layer::{self, Layers};
use crate::page::page_of;
use crate::{Child, Page, Pages, Unreadable};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inode {
    pub root: Option<ObjectId>,
    /// In order of page number. A snapshot has none.
    pub(crate) patches: Vec<Page>,
    /// What the patches add to the stored tree's counts.
    pub(crate) growth: Allocation,
    /// The blocks that the patched pages take as they are stored, counting at least one for each.
    pub(crate) patched_blocks: u64,
}

/// How many blocks are mapped, and how many of those are an ancestor's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    pub mapped: i64,
    pub inherited: i64,
}

impl Allocation {
    pub(crate) fn add(&mut self, mapped: i64, inherited: i64) {
        self.mapped = self.mapped.saturating_add(mapped);
        self.inherited = self.inherited.saturating_add(inherited);
    }
}

/// The numbers of all the pages that any of the inodes has, in order.
pub(crate) async fn page_numbers_of(inodes: &[Inode], pages: &impl Pages) -> Result<Vec<Slot>, Unreadable> {
    let all = page_of(Slot(0))..=page_of(Slot::of_block(DISK_SIZE_MAX / BLOCK_SIZE as u64 - 1));
    let mut numbers = BTreeSet::new();
    for inode in inodes {
        numbers.extend(inode.page_numbers(pages, all.clone()).await?);
        kelpie_env::yield_now().await;
    }
    Ok(numbers.into_iter().collect())
}

/// The page with this number in each of the inodes. One that several share is given once.
pub(crate) async fn distinct_pages(
    inodes: &[Inode],
    pages: &impl Pages,
    number: Slot,
) -> Result<Vec<Page>, Unreadable> {
    let (mut seen, mut found, mut budget) = (BTreeSet::new(), Vec::new(), YieldBudget::default());
    for inode in inodes {
        if inode.patch(number).is_some() {
            found.push(inode.page(pages, number).await?);
        } else if let Some(child) = inode.find(pages, number).await?.filter(|child| seen.insert(child.id)) {
            found.push(pages.page(&child).await?);
        }
        budget.spend(1).await;
    }
    Ok(found)
}

impl Inode {
    pub fn stored(root: Option<ObjectId>) -> Self {
        Self { root, ..Self::default() }
    }

    /// About how much of a checkpoint its patches take.
    pub fn patch_bytes(&self) -> u64 {
        const PAGE_NUMBER_AND_LENGTH: usize = 7;
        self.patches.iter().map(|patch| (PAGE_NUMBER_AND_LENGTH + patch.weight()) as u64).sum()
    }

    /// About how many bytes of pages it would take to store the patches.
    pub fn rewrite_bytes(&self) -> u64 {
        self.patched_blocks.saturating_mul(BLOCK_SIZE as u64)
    }

    pub async fn layers_of(&self, pages: &impl Pages, slot: Slot) -> Result<Layers, Unreadable> {
        let number = page_of(slot);
        let mut layers = match self.find(pages, number).await? {
            Some(child) => pages.page(&child).await?.layers_of(slot),
            None => Layers::new(),
        };
        if let Some(patch) = self.patch(number) {
            layer::apply(&mut layers, patch.layers_of(slot));
        }
        Ok(layers)
    }

    /// The layers that have the `wanted` blocks of a slot, if the patch alone says where each of them is.
    pub fn patched_layers(&self, slot: Slot, wanted: &BlockMask) -> Option<Layers> {
        let (mut layers, mut rest) = (self.patch(page_of(slot))?.layers_of(slot), wanted.clone());
        layers.iter().for_each(|layer| rest.subtract(&layer.blocks));
        layers.retain(|layer| !layer.is_hole());
        rest.is_empty().then_some(layers)
    }

    /// The page with this number, with its patch applied.
    pub async fn page(&self, pages: &impl Pages, number: Slot) -> Result<Page, Unreadable> {
        let (_, stored) = self.stored_page(pages, number).await?;
        Ok(self.patch(number).map(|patch| stored.patched(patch)).unwrap_or(stored))
    }

    /// Those of `numbers` whose pages may map something, in order.
    pub async fn page_numbers(
        &self,
        pages: &impl Pages,
        numbers: RangeInclusive<Slot>,
    ) -> Result<Vec<Slot>, Unreadable> {
        let patched =
            &self.patches[self.patches.partition_point(|patch| patch.number() < *numbers.start())..];
        let mut found: Vec<_> =
            patched.iter().map(Page::number).take_while(|it| it <= numbers.end()).collect();
        if let Some(root) = self.root {
            let directories = directory_of(*numbers.start())..=directory_of(*numbers.end());
            for child in pages.root(root).await?.within(directories) {
                let directory = pages.directory(child).await?;
                found.extend(directory.within(numbers.clone()).iter().map(|page| page.id.slot));
            }
        }
        found.sort();
        found.dedup();
        Ok(found)
    }

    pub async fn allocation(&self, pages: &impl Pages, disk: DiskId) -> Result<Allocation, Unreadable> {
        let mut all = self.growth;
        if let Some(root) = self.root {
            for child in pages.root(root).await?.children() {
                all.add(child.mapped.into(), child.inherited(disk).into());
            }
        }
        Ok(all)
    }

    /// The stored page or directory with this number.
    pub async fn find(&self, pages: &impl Pages, number: Slot) -> Result<Option<Child>, Unreadable> {
        let Some(root) = self.root else { return Ok(None) };
        match pages.root(root).await?.child(directory_of(number)).copied() {
            Some(directory) if is_page(number) => {
                Ok(pages.directory(&directory).await?.child(number).copied())
            }
            found => Ok(found),
        }
    }

    pub(crate) async fn stored_page(
        &self,
        pages: &impl Pages,
        number: Slot,
    ) -> Result<(Option<Child>, Page), Unreadable> {
        match self.find(pages, number).await? {
            Some(child) => Ok((Some(child), pages.page(&child).await?)),
            None => Ok((None, Page::empty(number))),
        }
    }

    pub fn patch(&self, number: Slot) -> Option<&Page> {
        self.patches.binary_search_by_key(&number, Page::number).ok().map(|index| &self.patches[index])
    }
}
