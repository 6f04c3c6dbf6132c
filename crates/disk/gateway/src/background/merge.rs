//! Merging the layers that branches leave in a slot, by writing their blocks again through the log.
//!
//! A copy is appended only while a guest's write to its slot waits for the same checkpoint. Hosts may be backed up one
//! after another, and those backups lose whatever moves between them. So merging adds no checkpoint and no slot to those
//! that the guest has caused, and a disk that has been written back stays as it is.
//!
//! No guest waits for it. The old blocks can't change, so they are read first, and only those that the disk still has
//! by then are appended.

use std::rc::Rc;

use kelpie_env::{Instant, Pacer, YieldBudget};
use kelpie_inode::Layer;
use kelpie_types::{BlockMask, Slot};

use crate::io::image::BLOCK;
use crate::session::Session;
use crate::state::{Admit, Base, DiskState, Purpose, Record};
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

impl Session {
    /// It never returns.
    pub async fn merge_layers(&self, gateway: &Gateway) {
        let mut budget = YieldBudget::default();
        loop {
            self.signals.merge_due.until(|| self.state().has_slot_to_merge().then_some(())).await;
            self.rt.sleep(timeouts::MERGE_DELAY).await;
            while let Some(slot) = self.change(DiskState::take_slot_to_merge) {
                self.merge_slot(gateway, slot).await;
                budget.spend(LOOKUP_COST).await;
            }
        }
    }

    /// `None` if it had to stop.
    async fn merge_slot(&self, gateway: &Gateway, slot: Slot) -> Option<()> {
        let stored = self.stored_layers(gateway, slot).await?;
        let (layers, dirty) = clean_layers(&self.state(), slot, stored)?;
        let due = self.head().layers_to_merge(&layers, dirty);
        (!due.is_empty()).then_some(())?;
        let mut paid_until = gateway.common.merge_throttle.0.lock().await;
        self.state().may_merge(slot).then_some(())?;
        (self.writer.room().await >= ROOM_MIN).then_some(())?;
        for layer in due {
            for indices in Vec::from_iter(layer.blocks.iter()).chunks(BLOCKS_PER_READ) {
                let mut blocks = BlockMask::default();
                indices.iter().for_each(|&index| blocks.insert(index..index + 1));
                self.copy_in(gateway, Layer { blocks, ..*layer }, &mut paid_until).await?;
            }
        }
        Some(())
    }

    /// Writes again those blocks of a layer that the live disk still has there. Its object takes no writes.
    async fn copy_in(&self, gateway: &Gateway, layer: Layer, paid_until: &mut Instant) -> Option<()> {
        let (slot, bytes) = (layer.object.slot, layer.blocks.len() as u64 * BLOCK);
        self.state().may_merge(slot).then_some(())?;
        *paid_until =
            Pacer::owing_until(self.rt.clone(), timeouts::MERGE_BURST, *paid_until).charge(bytes, RATE);
        if *paid_until > self.rt.now() {
            self.rt.sleep_until(*paid_until).await;
        }
        let read = gateway.objects.read(layer.object, layer.version, &layer.blocks).await.ok()?;
        let read: Vec<_> = layer.blocks.iter().zip(read).collect();
        let stored = self.stored_layers(gateway, slot).await?;
        self.change(|state| {
            let (layers, _) = clean_layers(state, slot, stored)?;
            state.may_merge(slot).then_some(())?;
            let Admit::Go(permit) = state.admit_copy(Purpose::Merge, bytes) else { return None };
            let same = layers.into_iter().find(|it| (it.object, it.version) == (layer.object, layer.version));
            let mut mapped = same.map(|it| it.blocks).unwrap_or_default();
            mapped.intersect(&layer.blocks);
            permit.append(mapped.runs().map(|run| {
                let parts =
                    read.iter().filter(|(index, _)| run.contains(index)).map(|(_, block)| &block.bytes[..]);
                Record::Data { block: slot.block(run.start), bytes: Vec::from_iter(parts).concat().into() }
            }));
            Some(())
        })
    }

    /// The slot's layers, by the checkpoint that is the last when this returns.
    async fn stored_layers(&self, gateway: &Gateway, slot: Slot) -> Option<StoredLayers> {
        loop {
            let base = self.base();
            let layers = base.meta.inode.layers_of(gateway, slot).await.ok()?.into_vec();
            if Rc::ptr_eq(&base, self.state().base()) {
                return Some(StoredLayers { base, layers });
            }
        }
    }
}

struct StoredLayers {
    base: Rc<Base>,
    layers: Vec<Layer>,
}

/// What a read of the slot would now take from each object, and how many of its blocks are dirty instead.
fn clean_layers(state: &DiskState, slot: Slot, stored: StoredLayers) -> Option<(Vec<Layer>, usize)> {
    let (StoredLayers { base, mut layers }, head) = (stored, state.head());
    (Rc::ptr_eq(&base, state.base()) && head.rolled_back <= base.through && !head.is_deleted())
        .then_some(())?;
    let (first, mut dirty) = (slot.block(0), BlockMask::default());
    for run in state.tail().dirty().within(first..Slot(slot.0 + 1).block(0)) {
        dirty.insert((run.blocks.start - first) as u16..(run.blocks.end - first) as u16);
    }
    layers.iter_mut().for_each(|layer| layer.blocks.subtract(&dirty));
    layers.retain(|layer| !layer.blocks.is_empty());
    Some((layers, dirty.len()))
}
