//! Merging the layers that branches leave in a slot, by writing their blocks again through the log.
//!
//! No guest waits for it. The old blocks can't change, so they are read first, and only those that the disk still has
//! by then are appended.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kelpie_inode::{Layer, Meta, page_of};
use kelpie_types::{BlockMask, Position, Slot};

use super::session::Session;
use crate::Gateway;
use crate::image::BLOCK;

/// Bytes a second, for all of a node's disks.
const RATE: u64 = 8 << 20;
const BLOCKS_PER_READ: usize = 64;
/// This much is written back before more is copied, so it is all the room that merging borrows.
const BATCH_BYTES: u64 = 4 << 20;
/// A batch begins only if the keepers have this much room.
const ROOM_MIN: u64 = 4 * BATCH_BYTES;
/// It doubles while nothing is copied, since a block may be lost for good.
const PAUSE_MIN: Duration = Duration::from_secs(10);
const PAUSE_MAX: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Merger {
    /// The pages that may have slots to merge.
    pages: RefCell<BTreeSet<Slot>>,
    /// Any page may.
    must_scan: Cell<bool>,
    is_working: Cell<bool>,
    /// Something couldn't be read, or there was no room. That keeps no session from ending.
    is_paused: Cell<bool>,
    batch_bytes: Cell<u64>,
    last_copy: Cell<Position>,
}

/// It will be tried again after a pause.
struct Postponed;

impl Merger {
    pub fn new(checkpoint: &Meta) -> Self {
        Self { must_scan: checkpoint.branches.has_layers_to_merge.into(), ..Self::default() }
    }

    /// Takes up the work that the `new` checkpoint brings, and notes there whether any is left for a successor.
    pub fn plan(&self, old: &Meta, new: &mut Meta, crowded: &[Slot]) {
        self.pages.borrow_mut().extend(crowded.iter().map(|&slot| page_of(slot)));
        // Layers that a snapshot or a clone had a share in may now be the live disk's alone.
        let has_released = new.ancestry.since < old.ancestry.since
            || (new.branches.holds.is_empty() && !old.branches.holds.is_empty());
        self.must_scan.update(|must| must || (has_released && !new.branches.past.is_empty()));
        new.branches.has_layers_to_merge = self.has_backlog() || self.is_working.get();
    }

    pub fn is_idle(&self) -> bool {
        self.is_paused.get() || !(self.has_backlog() || self.is_working.get())
    }

    fn has_backlog(&self) -> bool {
        self.must_scan.get() || !self.pages.borrow().is_empty()
    }
}

impl Session {
    /// It never returns.
    pub async fn merge_layers(&self, gateway: &Gateway) {
        let (merger, mut pause) = (&self.merger, PAUSE_MIN);
        loop {
            // Until then the branch isn't in a checkpoint, or nothing that is copied would be freed.
            let is_due = || {
                let base = &self.base.borrow().meta;
                merger.has_backlog() && base.branch() == self.head.borrow().branch() && !base.may_lack_holds()
            };
            self.checkpointed.until(|| is_due().then_some(())).await;
            merger.is_working.set(true);
            let last_copy = merger.last_copy.get();
            let outcome = self.merge_pages(gateway).await;
            merger.is_working.set(false);
            if outcome.is_err() {
                merger.is_paused.set(true);
                pause = if merger.last_copy.get() > last_copy { PAUSE_MIN } else { PAUSE_MAX.min(2 * pause) };
                self.rt.sleep(self.rt.jitter(pause)).await;
                merger.is_paused.set(false);
            }
        }
    }

    async fn merge_pages(&self, gateway: &Gateway) -> Result<(), Postponed> {
        let merger = &self.merger;
        if merger.must_scan.get() {
            let (base, all) =
                (self.base.borrow().clone(), Slot::FIRST_PAGE..=page_of(Slot(Slot::FIRST_PAGE.0 - 1)));
            let numbers = base.meta.inode.page_numbers(gateway, all).await.map_err(|_| Postponed)?;
            merger.pages.borrow_mut().extend(numbers);
            merger.must_scan.set(false);
        }
        let mut outcome = Ok(());
        for number in merger.pages.take() {
            // A page with a lost block mustn't hold up the others.
            if self.merge_page(gateway, number).await.is_err() {
                merger.pages.borrow_mut().insert(number);
                outcome = Err(Postponed);
            }
        }
        outcome
    }

    async fn merge_page(&self, gateway: &Gateway, number: Slot) -> Result<(), Postponed> {
        let base = self.base.borrow().clone();
        let page = base.meta.inode.page(gateway, number).await.map_err(|_| Postponed)?;
        let layers: Vec<_> = page.layers().collect();
        let slots = layers.chunk_by(|one, next| one.object.slot == next.object.slot);
        let due: Vec<_> = slots.flat_map(|slot| base.meta.layers_to_merge(slot)).collect();
        kelpie_env::yield_now().await;
        let mut outcome = Ok(());
        for layer in due {
            for indices in Vec::from_iter(layer.blocks.iter()).chunks(BLOCKS_PER_READ) {
                self.make_room_for_copies().await?;
                // A snapshot would keep what is copied, and a rollback brings other layers.
                if self.head.borrow().ancestry.since > base.meta.ancestry.since {
                    return Err(Postponed);
                }
                let mut blocks = BlockMask::default();
                indices.iter().for_each(|&index| blocks.insert(index..index + 1));
                outcome = outcome.and(self.copy_in(gateway, Layer { blocks, ..*layer }).await);
            }
        }
        outcome
    }

    async fn make_room_for_copies(&self) -> Result<(), Postponed> {
        let merger = &self.merger;
        if merger.batch_bytes.get() >= BATCH_BYTES {
            self.settle(merger.last_copy.get()).await.map_err(|_| Postponed)?;
            merger.batch_bytes.set(0);
        }
        let is_tight = || self.out_of_space.get() || self.is_short_of_room() || !self.has_room();
        let begins_batch = merger.last_copy.get() <= self.base.borrow().through;
        if is_tight() || (begins_batch && self.writer.room().await < ROOM_MIN) {
            Err(Postponed)
        } else {
            Ok(())
        }
    }

    /// Writes again those blocks of a layer that the live disk still has there. Its object takes no writes.
    async fn copy_in(&self, gateway: &Gateway, mut layer: Layer) -> Result<(), Postponed> {
        layer.blocks = self.still_mapped(gateway, &layer).await?;
        if layer.blocks.is_empty() {
            return Ok(());
        }
        let bytes = layer.blocks.len() as u64 * BLOCK;
        gateway.merge_pace.pay(bytes, RATE).await;
        let read = gateway.objects.read(layer.object, layer.version, &layer.blocks).await;
        let read: Vec<_> = layer.blocks.iter().zip(read.map_err(|_| Postponed)?).collect();
        let mapped = self.still_mapped(gateway, &layer).await?;
        // Nothing waits from there to the appends, so no write comes between.
        self.claim_room(bytes).then_some(()).ok_or(Postponed)?;
        for run in mapped.runs() {
            let parts =
                read.iter().filter(|(index, _)| run.contains(index)).map(|(_, block)| &block.bytes[..]);
            let body = Vec::from_iter(parts).concat().into();
            self.merger.last_copy.set(self.append_blocks(layer.object.slot.block(run.start), body, || 0));
        }
        self.merger.batch_bytes.update(|total| total + bytes);
        Ok(())
    }

    /// Those of the layer's blocks that a read would take from its object, at the instant that this returns.
    async fn still_mapped(&self, gateway: &Gateway, layer: &Layer) -> Result<BlockMask, Postponed> {
        let (base, slot) = (self.base.borrow().clone(), layer.object.slot);
        let layers = base.meta.inode.layers_of(gateway, slot).await.map_err(|_| Postponed)?;
        let head = self.head.borrow();
        if !Rc::ptr_eq(&base, &self.base.borrow()) || head.rolled_back > base.through || head.deleted {
            return Err(Postponed);
        }
        let same = layers.into_iter().find(|it| (it.object, it.version) == (layer.object, layer.version));
        let mut blocks = same.map(|it| it.blocks).unwrap_or_default();
        blocks.intersect(&layer.blocks);
        let first = slot.block(0);
        for run in self.dirty.borrow().within(first..Slot(slot.0 + 1).block(0)) {
            blocks.remove((run.blocks.start - first) as u16..(run.blocks.end - first) as u16);
        }
        Ok(blocks)
    }
}
