//! Emptying the caches once a loss has been accepted, and first storing the inode pages that only they have.
//!
//! A cached block or page with no other copy would be read until it was evicted, and only then turn out to be lost. So
//! the caches are emptied. But a lost page hides every block that it names, and unlike a block it can be stored again by
//! anybody: an id only ever stands for one page's bytes, in whichever history.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_env::race;
use kelpie_holder::{Garbage, Space, Terms, Urgency};
use kelpie_types::{DiskId, ObjectId, Position};

use crate::inode_cache::Cached;
use crate::{Gateway, timeouts};

const DISKS_AT_ONCE: usize = 32;
/// Of one disk. A page takes a block or more as it is sent, however small it is in the cache.
const PAGES_AT_ONCE: usize = 64;

fn versions(pages: impl IntoIterator<Item = ObjectId>) -> BTreeMap<ObjectId, Position> {
    pages.into_iter().map(|id| (id, id.birth)).collect()
}

impl Gateway {
    /// It ends within seconds, whatever can't be stored. So what reads afterwards is on a drive.
    pub async fn empty_caches(&self) {
        let cached = self.cache.inodes.contents();
        let at_risk = RefCell::new(BTreeSet::from_iter(cached.keys().copied()));
        let mut by_partition = BTreeMap::new();
        let rescue = async {
            let missing = self.objects.missing(versions(cached.keys().copied()), &[]).await;
            at_risk.replace(missing.keys().copied().collect());
            by_partition.extend(missing.keys().map(|&id| (id.partition(), id)));
            let mut by_disk = BTreeMap::<DiskId, Vec<_>>::new();
            missing.into_keys().for_each(|id| by_disk.entry(id.disk).or_default().push(id));
            let rescue_disk = async |(disk, mut pages): (DiskId, Vec<ObjectId>)| {
                let dead = self.dead_among(disk, &pages).await;
                pages.retain(|id| !dead.contains(id));
                at_risk.borrow_mut().retain(|id| !dead.contains(id));
                for some in pages.chunks(PAGES_AT_ONCE) {
                    let unstored = self.store_again(some, &cached).await;
                    some.iter()
                        .filter(|id| !unstored.contains_key(id))
                        .for_each(|id| _ = at_risk.borrow_mut().remove(id));
                }
            };
            stream::iter(by_disk).for_each_concurrent(DISKS_AT_ONCE, rescue_disk).await;
        };
        let _ = self.rt().timeout(timeouts::RESCUE, rescue).await;
        // A page may have reached only some of its homes, which compared their copies before it came.
        let objects = self.objects.clone();
        self.rt().spawn(async move {
            let prompts = stream::iter(by_partition.into_values());
            prompts.for_each_concurrent(DISKS_AT_ONCE, |page| objects.prompt_recovery(page)).await;
        });
        let at_risk = at_risk.into_inner();
        if !at_risk.is_empty() {
            let disks = BTreeSet::from_iter(at_risk.iter().map(|id| id.disk.0));
            tracing::warn!(
                pages = at_risk.len(),
                ?disks,
                "cached pages of block maps couldn't be stored again, and may have had no other copy; `kelpie check` tells"
            );
        }
        self.cache.clear();
    }

    /// Those that a checkpoint is quickly found to have given up. Any other garbage that is stored is for the audits.
    async fn dead_among(&self, disk: DiskId, mut pages: &[ObjectId]) -> BTreeSet<ObjectId> {
        let mut dead = BTreeSet::new();
        let judge = async {
            while !pages.is_empty()
                && let Some(judgement) = self.judge(disk, pages, &Cell::default()).await
            {
                for garbage in judgement.garbage {
                    match garbage {
                        Garbage::Blocks { object, pins, .. } if pins.is_empty() => _ = dead.insert(object),
                        Garbage::Disk(_) => dead.extend(pages),
                        Garbage::Blocks { .. } | Garbage::Unpromoted { .. } => {}
                    }
                }
                pages = &pages[judgement.judged..];
            }
        };
        let _ = self.rt().timeout(timeouts::RESCUE_JUDGEMENT, judge).await;
        dead
    }

    /// Gives those that still have no copy. One is enough, since fewer than three hosts may be left.
    async fn store_again(
        &self,
        pages: &[ObjectId],
        cached: &BTreeMap<ObjectId, Cached>,
    ) -> BTreeMap<ObjectId, Position> {
        let changes = Vec::from_iter(pages.iter().map(|&id| Rc::new(cached[&id].to_change(id))));
        let terms = Terms {
            stagings: &Default::default(),
            space: Space::Normal,
            leisure: Duration::ZERO,
            is_in_round: false,
            urgency: &|| Urgency::Somebody,
            on_progress: &|_| {},
        };
        let missing = || self.objects.missing(versions(pages.iter().copied()), &[]);
        let store = async {
            // No writer need be confirmed, since nothing that is stored here replaces anything.
            match self.objects.store(&changes, &terms, async || self.peers.view(), async || ()).await {
                Ok(()) => BTreeMap::new(),
                Err(_) => missing().await,
            }
        };
        let each_has_a_copy = async {
            loop {
                self.rt().sleep(timeouts::WRITE_BACK_RETRY).await;
                if missing().await.is_empty() {
                    return BTreeMap::new();
                }
            }
        };
        race(store, each_has_a_copy).await
    }
}
