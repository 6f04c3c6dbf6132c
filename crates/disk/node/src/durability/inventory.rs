//! What a disk's inodes name, for `kelpie check` and the survey. The disk may be in use meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use kelpie_epoch::State;
use kelpie_holder::{Inspection, Loss, Needed, Remains, Unsure};
use kelpie_inode::{Census, Checkpoint, Inode, Meta, Pages, Pinned, Region, Unreadable, page_of};
use kelpie_node_api::Error;
use kelpie_types::{DiskId, ObjectId, Pin, Position, Slot, codec};

use crate::durability::walk::{Basis, Walk};
use crate::wiring::context::Context;

pub(crate) const OBJECTS_AT_ONCE: usize = 16;
const JUDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// A node checks four regions at once, so each has this part of the bound on pins.
const PINS_DIVISOR: usize = 4;

/// Objects, and the highest version that is needed of each.
pub(crate) type Named = BTreeMap<ObjectId, Position>;

pub(crate) struct Inventory {
    /// Without its deleted snapshots. Their clones name what is left of those.
    pub meta: Meta,
    pub has_clones: bool,
    as_of: Position,
    pub named: Named,
    /// If not, an inode page can't be read, and `named` is just that page.
    pub is_whole: bool,
    /// Some changes are only in the log, or in staged objects, and write-back isn't getting them out.
    pub is_behind: bool,
    dirty_slots: Vec<RangeInclusive<Slot>>,
}

impl Inventory {
    /// A writer that has no room for a checkpoint frees what that would have, although the last one still names it.
    pub async fn may_have_freed(&self, object: ObjectId, pages: &impl Pages) -> bool {
        if !self.named.contains_key(&object) {
            return true;
        }
        if object.disk != self.meta.disk || object.slot.is_inode() || !self.is_dirty(object.slot) {
            return false;
        }
        // If a snapshot's page can't be read, that is unknown too.
        let census = Census { meta: &self.meta, as_of: self.as_of, pages };
        !needed_of(&census, object, true).await.is_ok_and(|needed| !needed.snapshots.is_empty())
    }

    fn is_dirty(&self, slot: Slot) -> bool {
        let nth = self.dirty_slots.partition_point(|slots| *slots.end() < slot);
        self.dirty_slots.get(nth).is_some_and(|slots| slots.contains(&slot))
            || self.meta.rolled_back > self.as_of
    }
}

pub(crate) async fn needed_of(
    census: &Census<'_, impl Pages>,
    object: ObjectId,
    is_dirty: bool,
) -> Result<Needed, Unreadable> {
    let live = census.pins_on(object, [census.meta.inode.clone()].into_iter()).await?;
    let snapshots = census.meta.snapshots.iter().map(|snapshot| Inode::stored(snapshot.root));
    Ok(Needed { object, live, snapshots: census.pins_on(object, snapshots).await?, is_dirty })
}

/// Whether a block that the checkpoint names must still be there. One that is behind also names blocks that the tail has
/// rightly replaced.
fn can_show_outrun(basis: &Basis) -> bool {
    !basis.is_behind || basis.meta.branches.was_salvaged
}

fn in_page_order(objects: impl IntoIterator<Item = ObjectId>) -> Vec<ObjectId> {
    let mut objects = Vec::from_iter(objects);
    objects.sort_unstable_by_key(|&object| (page_of(object.slot), object));
    objects
}

/// Whether the disk may name [outrun](Inventories::outrun) objects. A clone whose own log has never gone back may have
/// inherited some.
pub(crate) fn may_be_outrun(meta: &Meta) -> bool {
    meta.branches.may_have_gone_back() || meta.needs_parent()
}

/// How far a search for [outrun](Inventories::outrun) objects goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Search {
    /// All of them, on the homes that answer. A check reports the others anyway.
    Check,
    /// All of them, and it fails unless every home is sure.
    Thorough,
    /// The same for the [likely](Inventories::likely_outrun) ones, and for what only snapshots need.
    Likely,
}

/// Reads what disks name, and asks what is left of it.
pub(crate) struct Inventories {
    cx: Rc<Context>,
}

impl Inventories {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone() })
    }

    /// The objects that a disk names, and the version that it needs of each. For the simulator's judge.
    pub async fn needed_versions(&self, name: &str) -> Result<BTreeMap<ObjectId, Position>, Error> {
        let disk = DiskId(self.cx.find_disk(name, self.cx.deadline()).await?.id);
        let inventory = self.inventory(disk, &Region::ALL).await?;
        if inventory.is_whole && !inventory.is_behind { Ok(inventory.named) } else { Err(Error::Unavailable) }
    }

    /// See [`kelpie_holder::Auditor::needs_any`]. Deleted snapshots count, for their clones' sake.
    pub async fn needs_any(&self, object: ObjectId, writes: &[(u16, Position)]) -> Option<bool> {
        // Those are written once, and needed whole until an audit frees them.
        if object.is_staged() || object.slot.is_inode() {
            return Some(true);
        }
        let judge = async {
            let (meta, as_of) = self.cx.gateway.committed_checkpoint(object.disk).await?;
            let census = Census { meta: &meta, as_of, pages: &*self.cx.gateway };
            let Needed { live, snapshots, .. } = needed_of(&census, object, false).await.ok()?;
            let sees_one =
                |pin: &Pin| writes.iter().any(|&(index, at)| at <= pin.version && pin.blocks.contains(index));
            // A clone whose snapshot went with the end of the log may need anything.
            let is_needed = live.iter().chain(&snapshots).any(sees_one) || !meta.branches.holds.is_empty();
            (is_needed || !meta.may_lack_holds()).then_some(is_needed)
        };
        self.cx.rt().timeout(self.cx.peers.timeout(JUDGEMENT_TIMEOUT), judge).await.ok()?
    }

    /// What the disk's inodes name in a region, once write-back has caught up with this moment, or has had its time.
    pub async fn inventory(&self, disk: DiskId, region: &Region) -> Result<Inventory, Error> {
        self.inventory_of_pages(disk, region, |_| true).await
    }

    /// The same, but it speaks only for these objects and the inodes' own, and reads no more pages than that takes.
    pub async fn inventory_of(
        &self,
        disk: DiskId,
        region: &Region,
        objects: impl Iterator<Item = &ObjectId>,
    ) -> Result<Inventory, Error> {
        let numbers =
            BTreeSet::from_iter(objects.filter(|it| !it.slot.is_inode()).map(|it| page_of(it.slot)));
        self.inventory_of_pages(disk, region, |number| numbers.contains(&number)).await
    }

    async fn inventory_of_pages(
        &self,
        disk: DiskId,
        region: &Region,
        is_wanted: impl Fn(Slot) -> bool,
    ) -> Result<Inventory, Error> {
        let mut walk = Walk::begin(&self.cx, disk, region).await?;
        let (named, is_whole) = match walk.named(is_wanted).await? {
            Ok(named) => (named, true),
            Err(Unreadable(page)) => (Named::from([(page, page.birth)]), false),
        };
        let Basis { meta, has_clones, as_of, is_behind, dirty_slots } = walk.basis;
        Ok(Inventory { meta, has_clones, as_of, named, is_whole, is_behind, dirty_slots })
    }

    /// The objects from before a branch in which records that were lost have replaced or freed blocks that the disk
    /// names.
    pub async fn outrun(
        &self,
        disk: DiskId,
        region: &Region,
        search: Search,
    ) -> Result<Vec<ObjectId>, Error> {
        let mut walk = Walk::begin(&self.cx, disk, region).await?;
        let Some(mut named) = walk.named(|_| true).await?.ok().filter(|_| can_show_outrun(&walk.basis))
        else {
            return Ok(Vec::new());
        };
        let meta = &walk.basis.meta;
        named.retain(|&object, _| {
            // Only its holders can tell what is needed of an object that a lost write has been promoted into.
            let is_promoted_into = || meta.lost_writes.iter().any(|it| it.promoted_into(object).is_some());
            // An ancestor's block is freed too, once lost records have overwritten it in its last reader.
            !object.slot.is_inode()
                && (object.disk != disk || (meta.branches.predates_last(object) && !is_promoted_into()))
        });
        let mut unlikely = Named::new();
        if search == Search::Likely {
            if !meta.snapshots.is_empty() {
                unlikely = named.clone();
            }
            named = self.likely_outrun(disk, named).await;
            unlikely.retain(|object, _| object.disk == disk && !named.contains_key(object));
        }
        let due = in_page_order(named.into_keys().chain(unlikely.keys().copied()));
        let (mut rest, mut outrun) = (&due[..], Vec::new());
        let pins_max = (self.cx.rt().bounds().pins / PINS_DIVISOR).max(1);
        while !rest.is_empty() {
            let Ok(mut suspects) = walk.pins_on_first(&mut rest, pins_max).await? else {
                return Ok(Vec::new());
            };
            // The lost records may have deleted a snapshot, which frees blocks and leaves no other sign.
            suspects.retain(|it| !unlikely.contains_key(&it.object) || it.by_all != it.by_live);
            let Some(found) = self.outrun_among(&mut walk, suspects, search).await? else {
                return Ok(Vec::new());
            };
            outrun.extend(found);
        }
        outrun.sort_unstable();
        Ok(outrun)
    }

    /// The disk is live, so they count only if its inodes still name the same blocks afterwards. `None` if those can't tell.
    async fn outrun_among(
        &self,
        walk: &mut Walk<'_>,
        mut suspects: Vec<Pinned>,
        search: Search,
    ) -> Result<Option<Vec<ObjectId>>, Error> {
        let mut outrun = Vec::new();
        while can_show_outrun(&walk.basis) {
            let looks = stream::iter(suspects).map(async |Pinned { object, by_all: pins, .. }| {
                let is_outrun = match search {
                    Search::Check => self.cx.gateway.objects().is_outrun(object, &pins).await,
                    _ => self.cx.gateway.objects().is_surely_outrun(object, &pins).await,
                };
                Ok::<_, Error>(is_outrun.ok_or(Error::Unavailable)?.then_some((object, pins)))
            });
            let found: Vec<_> = looks.buffer_unordered(OBJECTS_AT_ONCE).try_collect().await?;
            let found: BTreeMap<_, _> = found.into_iter().flatten().collect();
            if found.is_empty() {
                return Ok(Some(outrun));
            }
            walk.catch_up().await?;
            let objects = in_page_order(found.keys().copied());
            let Ok(later) = walk.pins_on_first(&mut &objects[..], usize::MAX).await? else { break };
            let unchanged: Vec<_>;
            (unchanged, suspects) = later.into_iter().partition(|it| it.by_all == found[&it.object]);
            outrun.extend(unchanged.into_iter().map(|it| it.object));
        }
        Ok(None)
    }

    /// The disk's own objects that are seen to have later writes, and those of ancestors with a deleted snapshot.
    ///
    /// An ancestor's block is freed because of a write to another object, so its own coverage shows nothing. But a
    /// snapshot that can still be read keeps every block, which spares the clones of an image that is in use.
    async fn likely_outrun(&self, disk: DiskId, named: Named) -> Named {
        let (own, mut likely): (Named, Named) =
            named.into_iter().partition(|(object, _)| object.disk == disk);
        for ancestor in BTreeSet::from_iter(likely.keys().map(|object| object.disk)) {
            let checkpoint = self.cx.gateway.committed_checkpoint(ancestor).await;
            if checkpoint.is_some_and(|(meta, _)| meta.deleted_snapshots().next().is_none()) {
                likely.retain(|object, _| object.disk != ancestor);
            }
        }
        likely.extend(self.cx.gateway.objects().written_beyond(own).await);
        likely
    }

    /// Those that are [outrun](Self::outrun) once the copies have given each other what they can.
    pub async fn outrun_for_good(
        &self,
        disk: DiskId,
        region: &Region,
        search: Search,
    ) -> Result<Vec<ObjectId>, Error> {
        let outrun = self.outrun(disk, region, search).await?;
        if outrun.is_empty() {
            return Ok(outrun);
        }
        let dispute = |object| self.cx.gateway.objects().dispute(object);
        stream::iter(outrun).for_each_concurrent(OBJECTS_AT_ONCE, dispute).await;
        self.outrun(disk, region, search).await
    }

    /// What is left, block by block, of data objects that some home has less than all of.
    ///
    /// An object whose older part is lost never becomes whole. It is sound all the same, once the inodes need
    /// only what was written since.
    pub async fn remains(
        &self,
        disk: DiskId,
        region: &Region,
        mut objects: Vec<ObjectId>,
        counts_gone: bool,
    ) -> Result<BTreeMap<ObjectId, Remains>, Error> {
        let mut found = BTreeMap::new();
        objects.retain(|object| !object.slot.is_inode());
        // A newer checkpoint may free a page meanwhile. One that is lost leaves the inventory short.
        while !objects.is_empty()
            && let inventory @ Inventory { is_whole: true, .. } =
                self.inventory_of(disk, region, objects.iter()).await?
        {
            let census = Census { meta: &inventory.meta, as_of: inventory.as_of, pages: &*self.cx.gateway };
            let view = self.cx.peers.view();
            let out = Vec::from_iter(view.members.iter().filter(|it| it.state == State::Out).map(|it| it.id));
            let looks = stream::iter(&objects).map(async |&object| {
                let is_dirty = inventory.is_behind && inventory.is_dirty(object.slot);
                let needed = needed_of(&census, object, is_dirty).await.ok()?;
                Some((object, self.cx.gateway.objects().judge_loss(&needed, &out, counts_gone).await))
            });
            found.extend(
                looks.buffer_unordered(OBJECTS_AT_ONCE).collect::<Vec<_>>().await.into_iter().flatten(),
            );
            objects.retain(|object| !found.contains_key(object));
        }
        Ok(found)
    }

    /// The same for objects that are [outrun](Self::outrun). A guest's write may rightly free a block during one look,
    /// but the next then doesn't ask for it.
    pub async fn remains_of_outrun(
        &self,
        disk: DiskId,
        region: &Region,
        objects: &[ObjectId],
    ) -> Result<BTreeMap<ObjectId, Remains>, Error> {
        let first = self.remains(disk, region, objects.to_vec(), true).await?;
        let mut second = self.remains(disk, region, first.keys().copied().collect(), true).await?;
        for (object, remains) in &mut second {
            remains.lost.intersect(&first[object].lost);
            if first[object].loss != Loss::Gone {
                remains.loss = first[object].loss;
            }
        }
        Ok(second)
    }

    /// The disk is live, so something that is missing may have been rightly freed since.
    pub async fn drop_unnamed<T>(
        &self,
        disk: DiskId,
        region: &Region,
        faulty: &mut BTreeMap<ObjectId, T>,
    ) -> Result<(), Error> {
        if !faulty.is_empty()
            && let Inventory { named, is_whole: true, is_behind: false, .. } =
                self.inventory_of(disk, region, faulty.keys()).await?
        {
            faulty.retain(|object, _| named.contains_key(object));
        }
        Ok(())
    }

    /// Such a disk can't be taken over, and so has no inventory.
    pub async fn lost_snapshot_list(&self, disk: DiskId) -> Option<Inspection> {
        let mark = self.cx.logs.read_mark(disk.into()).await.ok()?;
        let Unreadable(list) =
            codec::decode::<Checkpoint>(&mark.state).ok()?.load(&*self.cx.gateway).await.err()?;
        let inspection = self
            .cx
            .gateway
            .objects()
            .inspect([(list, list.birth)].into(), None)
            .await
            .faulty
            .remove(&list)?;
        matches!(inspection.loss(&self.cx.peers.view()), Loss::Gone | Loss::Unknown(Unsure::Drive))
            .then_some(inspection)
    }
}
