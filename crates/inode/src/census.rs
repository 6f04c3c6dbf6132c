//! References, worked out from inodes instead of counted. Nothing here changes when it is repeated.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_types::{BlockMask, ObjectId, Pin, Position, Slot};

use crate::page::page_of;
use crate::{Meta, PageRef, Pages, Unreadable};

/// The blocks of one object that are needed, at each version.
type Versions = BTreeMap<Position, BlockMask>;
/// The different pages that a disk's inodes have under one number.
type PageVersions = BTreeMap<ObjectId, PageRef>;

/// An object that may have something to free.
#[derive(Clone, Debug)]
pub struct Suspect {
    pub object: ObjectId,
    /// If this is all that was given up, and another inode needs the same, there is nothing to do.
    released: Option<Pin>,
}

impl Suspect {
    pub fn whole(object: ObjectId) -> Self {
        Self { object, released: None }
    }

    fn is_still_needed(&self, versions: &Versions) -> bool {
        self.released.as_ref().is_some_and(|pin| {
            let mut rest = pin.blocks.clone();
            if let Some(blocks) = versions.get(&pin.version) {
                rest.subtract(blocks);
            }
            rest.is_empty()
        })
    }
}

/// What one committed checkpoint of a disk needs.
pub struct Census<'a, P> {
    pub meta: &'a Meta,
    pub as_of: Position,
    pub pages: &'a P,
}

impl<P: Pages> Census<'_, P> {
    /// The pages that only an inode which has been given up had.
    pub async fn pages_released_by(&self, retired: ObjectId) -> Result<Vec<PageRef>, Unreadable> {
        if retired.disk != self.meta.disk || self.meta.roots().any(|root| root == retired) {
            return Ok(Vec::new());
        }
        let mut pages = self.pages.root(retired).await?.pages().to_vec();
        pages.retain(|page| page.id.disk == self.meta.disk);
        for id in self.root_ids_since(Position::ZERO) {
            let survivor = self.pages.root(id).await?;
            pages.retain(|page| survivor.page_for(page.id.slot) != Some(page));
        }
        Ok(pages)
    }

    /// Such a page, and everything that it may have been the last to need.
    pub async fn released_with(&self, page: &PageRef) -> Result<Vec<Suspect>, Unreadable> {
        let layers = self.pages.page(page).await?;
        let own = layers.layers().iter().filter(|layer| layer.object.disk == self.meta.disk);
        let objects = own.map(|layer| Suspect {
            object: layer.object,
            released: Some(Pin { version: layer.version, blocks: layer.blocks.clone() }),
        });
        Ok(objects.chain([Suspect::whole(page.id)]).collect())
    }

    /// How many suspects are sure to have no more than `pins` between them, or else one.
    pub fn suspects_within(&self, pins: usize) -> usize {
        (pins / (self.meta.snapshots.len() + 1)).max(1)
    }

    /// The pins on each suspect that may have something to free. None at all means that it is dead.
    /// Objects born after the checkpoint are left out, since it can say nothing of them.
    pub async fn pins(&self, suspects: &[Suspect]) -> Result<BTreeMap<ObjectId, Vec<Pin>>, Unreadable> {
        let mut by_page: BTreeMap<Slot, Vec<&Suspect>> = BTreeMap::new();
        let is_spent = |object: &ObjectId| {
            object.disk == self.meta.disk && object.is_staged() && object.birth < self.meta.staging_horizon
        };
        let spent = suspects.iter().map(|suspect| suspect.object).filter(is_spent);
        let mut found: BTreeMap<_, _> = spent.map(|object| (object, Vec::new())).collect();
        for suspect in
            suspects.iter().filter(|s| s.object.disk == self.meta.disk && s.object.birth <= self.as_of)
        {
            let object = suspect.object;
            if !object.slot.is_inode() {
                by_page.entry(page_of(object.slot)).or_default().push(suspect);
            } else if !self.names_page(object).await? {
                found.insert(object, Vec::new());
            }
        }
        let Some(oldest) = by_page.values().flatten().map(|suspect| suspect.object.birth).min() else {
            return Ok(found);
        };
        let mut pages = self.pages_since(oldest, by_page.keys().copied()).await?;
        for (number, suspects) in by_page {
            let needs = self.needs(pages.remove(&number).unwrap_or_default(), &suspects).await?;
            for suspect in suspects {
                let versions = &needs[&suspect.object];
                if !suspect.is_still_needed(versions) {
                    let pins =
                        versions.iter().map(|(&version, blocks)| Pin { version, blocks: blocks.clone() });
                    found.insert(suspect.object, pins.collect());
                }
            }
            kelpie_env::yield_now().await;
        }
        assert!(
            found.keys().all(|object| object.disk == self.meta.disk),
            "an ancestor's object would be freed"
        );
        Ok(found)
    }

    /// What these versions of one page need of the suspects.
    async fn needs(
        &self,
        pages: PageVersions,
        suspects: &[&Suspect],
    ) -> Result<BTreeMap<ObjectId, Versions>, Unreadable> {
        let mut needs: BTreeMap<_, _> =
            suspects.iter().map(|suspect| (suspect.object, Versions::new())).collect();
        for page in pages.values() {
            for layer in self.pages.page(page).await?.layers() {
                if let Some(versions) = needs.get_mut(&layer.object) {
                    versions.entry(layer.version).or_default().add(&layer.blocks);
                }
            }
        }
        Ok(needs)
    }

    /// Every object that the inodes name, this disk's or not, with the highest version needed of each.
    pub async fn named(&self) -> Result<BTreeMap<ObjectId, Position>, Unreadable> {
        let mut named = BTreeMap::new();
        for id in self.meta.roots() {
            if named.insert(id, id.birth).is_some() {
                continue;
            }
            for page in self.pages.root(id).await?.pages() {
                if named.insert(page.id, page.id.birth).is_none() {
                    for layer in self.pages.page(page).await?.layers() {
                        let version = named.entry(layer.object).or_default();
                        *version = layer.version.max(*version);
                    }
                }
            }
        }
        Ok(named)
    }

    /// What these inodes need of an object that holds a disk's data, this disk's or an ancestor's.
    pub async fn pins_on(
        &self,
        object: ObjectId,
        roots: impl Iterator<Item = ObjectId>,
    ) -> Result<Vec<Pin>, Unreadable> {
        let mut versions = Versions::new();
        for root in roots {
            let Some(&page) = self.pages.root(root).await?.page_for(object.slot) else { continue };
            let page = self.pages.page(&page).await?;
            for layer in page.layers_of(object.slot).iter().filter(|layer| layer.object == object) {
                versions.entry(layer.version).or_default().add(&layer.blocks);
            }
        }
        Ok(versions.into_iter().map(|(version, blocks)| Pin { version, blocks }).collect())
    }

    async fn names_page(&self, object: ObjectId) -> Result<bool, Unreadable> {
        if object.slot == Slot::ROOT {
            return Ok(self.meta.roots().any(|root| root == object));
        }
        for root in self.root_ids_since(object.birth) {
            if self.pages.root(root).await?.page_for(object.slot).is_some_and(|page| page.id == object) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A root can't name what was born after it, nor can an ancestor's root name anything of this disk.
    fn root_ids_since(&self, birth: Position) -> impl Iterator<Item = ObjectId> {
        self.meta.roots().filter(move |root| root.disk == self.meta.disk && root.birth >= birth)
    }

    /// The disk's own pages with these numbers. Only one root is in hand at a time, as there may be thousands.
    async fn pages_since(
        &self,
        birth: Position,
        numbers: impl Iterator<Item = Slot> + Clone,
    ) -> Result<BTreeMap<Slot, PageVersions>, Unreadable> {
        let mut pages: BTreeMap<Slot, PageVersions> = BTreeMap::new();
        for id in self.root_ids_since(birth).collect::<BTreeSet<_>>() {
            let root = self.pages.root(id).await?;
            let found = numbers.clone().filter_map(|number| root.page_for(number));
            for page in found.filter(|page| page.id.disk == self.meta.disk) {
                pages.entry(page.id.slot).or_default().insert(page.id, *page);
            }
        }
        Ok(pages)
    }
}
