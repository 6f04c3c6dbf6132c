//! Merging the layers that branches leave in a slot, by writing their blocks again through the log.
//!
//! A copy is appended only while a guest's write to its slot waits for the same checkpoint. Hosts may be backed up one
//! after another, and those backups lose whatever moves between them. So merging adds no checkpoint and no slot to those
//! that the guest has caused, and a disk that has been written back stays as it is.
//!
//! No guest waits for it. The old blocks can't change, so they are read first, and only those that the disk still has
//! by then are appended.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use kelpie_env::{Instant, Pacer, Signal, YieldBudget};
use kelpie_inode::{Layer, Op, Step, slot_runs};
use kelpie_types::{BlockMask, Set, Slot};

use crate::io::image::BLOCK;
use crate::session::Session;
use crate::{Gateway, timeouts};

/// Bytes a second, for all of a node's disks.
const RATE: u64 = 8 << 20;
const BLOCKS_PER_READ: usize = 64;
/// A slot is begun only if the keepers have room for four.
const ROOM_MIN: u64 = 16 << 20;
/// Looking a slot up, in the units of a [`YieldBudget`].
const LOOKUP_COST: usize = 4;

/// What all of a node's disks share: when the merges so far will have been paid for. Whoever merges a slot holds it,
/// or each checkpoint would find many begun and none finished.
#[derive(Default)]
pub(crate) struct MergeThrottle(tokio::sync::Mutex<Instant>);

#[derive(Default)]
pub(crate) struct Merger {
    /// The slots that have a guest's write which no checkpoint has taken up.
    written: RefCell<Set<Slot>>,
    /// Those of them that are yet to be looked at.
    waiting: RefCell<VecDeque<Slot>>,
    due: Signal,
}

impl Merger {
    pub fn note_guest_record(&self, step: &Step) {
        let blocks = step.blocks().filter(|_| !matches!(step.op, Op::Zero { .. }));
        for (slot, _) in blocks.into_iter().flat_map(slot_runs) {
            if self.written.borrow_mut().insert(slot) {
                self.waiting.borrow_mut().push_back(slot);
                self.due.notify();
            }
        }
    }

    /// What is left of each slot waits for the next write to it.
    pub fn begin_checkpoint(&self) {
        self.written.take();
        self.waiting.take();
    }
}

impl Session {
    /// It never returns.
    pub async fn merge_layers(&self, gateway: &Gateway) {
        let (waiting, mut budget) = (&self.merger.waiting, YieldBudget::default());
        // Until the disk's clones are known, nothing that is copied would be freed.
        let next = || (!self.head.borrow().may_lack_holds()).then(|| waiting.borrow_mut().pop_front())?;
        loop {
            self.merger.due.until(|| (!waiting.borrow().is_empty()).then_some(())).await;
            self.rt.sleep(timeouts::MERGE_DELAY).await;
            while let Some(slot) = next() {
                self.merge_slot(gateway, slot).await;
                budget.spend(LOOKUP_COST).await;
            }
        }
    }

    /// `None` if it had to stop.
    async fn merge_slot(&self, gateway: &Gateway, slot: Slot) -> Option<()> {
        let (layers, dirty) = self.clean_layers(gateway, slot).await?;
        let due = self.head.borrow().layers_to_merge(&layers, dirty);
        (!due.is_empty()).then_some(())?;
        let mut paid_until = gateway.common.merge_throttle.0.lock().await;
        (self.may_copy_into(slot) && self.writer.room().await >= ROOM_MIN).then_some(())?;
        for layer in due {
            for indices in Vec::from_iter(layer.blocks.iter()).chunks(BLOCKS_PER_READ) {
                let mut blocks = BlockMask::default();
                indices.iter().for_each(|&index| blocks.insert(index..index + 1));
                self.copy_in(gateway, Layer { blocks, ..*layer }, &mut paid_until).await?;
            }
        }
        Some(())
    }

    fn may_copy_into(&self, slot: Slot) -> bool {
        let is_tight =
            self.checkpointer.is_out_of_space() || self.is_short_of_room() || self.throttle.share.is_due();
        self.merger.written.borrow().contains(&slot) && !is_tight
    }

    /// Writes again those blocks of a layer that the live disk still has there. Its object takes no writes.
    async fn copy_in(&self, gateway: &Gateway, layer: Layer, paid_until: &mut Instant) -> Option<()> {
        let (slot, bytes) = (layer.object.slot, layer.blocks.len() as u64 * BLOCK);
        self.may_copy_into(slot).then_some(())?;
        *paid_until =
            Pacer::owing_until(self.rt.clone(), timeouts::MERGE_BURST, *paid_until).charge(bytes, RATE);
        if *paid_until > self.rt.now() {
            self.rt.sleep_until(*paid_until).await;
        }
        let read = gateway.objects.read(layer.object, layer.version, &layer.blocks).await.ok()?;
        let read: Vec<_> = layer.blocks.iter().zip(read).collect();
        let (layers, _) = self.clean_layers(gateway, slot).await?;
        // Nothing waits from there to the appends, so no write or checkpoint comes between.
        (self.may_copy_into(slot) && self.claim_room(bytes, None)).then_some(())?;
        let same = layers.into_iter().find(|it| (it.object, it.version) == (layer.object, layer.version));
        let mut mapped = same.map(|it| it.blocks).unwrap_or_default();
        mapped.intersect(&layer.blocks);
        for run in mapped.runs() {
            let parts =
                read.iter().filter(|(index, _)| run.contains(index)).map(|(_, block)| &block.bytes[..]);
            let body = Vec::from_iter(parts).concat().into();
            self.checkpointer
                .without_postponing(|| _ = self.append_blocks(slot.block(run.start), body, || 0));
        }
        Some(())
    }

    /// What a read of the slot would take from each object at the instant that this returns, and how many of its blocks
    /// are dirty instead.
    async fn clean_layers(&self, gateway: &Gateway, slot: Slot) -> Option<(Vec<Layer>, usize)> {
        let (base, mut layers) = loop {
            let base = self.checkpointer.base();
            let layers = base.meta.inode.layers_of(gateway, slot).await.ok()?;
            if Rc::ptr_eq(&base, &self.checkpointer.base()) {
                break (base, layers.into_vec());
            }
        };
        let (head, first, mut dirty) = (self.head.borrow(), slot.block(0), BlockMask::default());
        (head.rolled_back <= base.through && !head.deleted).then_some(())?;
        for run in self.tail.dirty().within(first..Slot(slot.0 + 1).block(0)) {
            dirty.insert((run.blocks.start - first) as u16..(run.blocks.end - first) as u16);
        }
        layers.iter_mut().for_each(|layer| layer.blocks.subtract(&dirty));
        layers.retain(|layer| !layer.blocks.is_empty());
        Some((layers, dirty.len()))
    }
}
