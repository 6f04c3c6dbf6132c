//! Staged writes that an earlier writer made. The log has only their pointers, so the bytes must be fetched.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use futures::{StreamExt, stream};
use kelpie_env::YieldBudget;
use kelpie_epoch::View;
use kelpie_inode::{LostWrite, Meta, Op, Step};
use kelpie_log::Deposed;
use kelpie_types::{Block, Change, Content, Map, ObjectId, Position, Promoted, Slot};

use super::session::Session;
use crate::Gateway;
use crate::dirty::DirtyMap;

const LOADS_AT_ONCE: usize = 8;

impl Session {
    /// Fetches the bytes of the staged writes that this session inherited, and says whether it got them all.
    ///
    /// Reads may show them at once: the checkpoint may have to wait for room, or for another slot's holders.
    pub(super) async fn load_inherited(&self, gateway: &Gateway, changes: &mut [Rc<Change>]) -> bool {
        discard_replaced(changes).await;
        let were_promoted = Cell::new(false);
        let lacking = changes.iter_mut().filter(|change| change.blocks.iter().any(is_reference));
        let loads = stream::iter(lacking).map(async |change| {
            let is_loaded = gateway.objects.load_staged(Rc::make_mut(change), &were_promoted).await;
            self.supply(change.object.slot, &change.blocks);
            is_loaded
        });
        loads.buffer_unordered(LOADS_AT_ONCE).fold(true, async |all, is_loaded| all && is_loaded).await
    }

    /// Fetches what reads lack of the inherited writes among `steps`, which can't be folded. The inode may be gone
    /// for good, and reads of the tail need none.
    pub(super) async fn load_inherited_for_reads(&self, gateway: &Gateway, steps: &[Step]) {
        let disk = self.head.borrow().disk;
        let inherited = steps.iter().filter_map(|step| Some((step, step.inherited_staging(disk)?)));
        let loads = stream::iter(inherited).map(async |(step, staged)| {
            let mut blocks = absent_blocks(&self.dirty.borrow(), step, staged.slot);
            gateway.objects.load_unplaced(staged, &mut blocks, &self.were_promoted).await;
            self.supply(staged.slot, &blocks);
        });
        loads.buffer_unordered(LOADS_AT_ONCE).count().await;
    }

    fn supply(&self, slot: Slot, blocks: &[Block]) {
        supply(&mut self.dirty.borrow_mut(), slot, blocks);
        self.checkpointed.notify();
    }

    /// Waits until none of `blocks` lacks the bytes of an inherited write. Write-back is fetching them.
    pub(super) async fn until_present(&self, blocks: Range<u64>) -> Result<(), Deposed> {
        let is_present = || self.dirty.borrow().within(blocks.clone()).all(|run| !run.absent);
        self.while_writer(self.checkpointed.until(|| is_present().then_some(()))).await
    }
}

/// References to those blocks of a staged write that reads would wait for.
pub(super) fn absent_blocks(dirty: &DirtyMap, step: &Step, slot: Slot) -> Vec<Block> {
    let (Op::Staged { origin, fingerprints, .. }, Some(blocks)) = (&step.op, step.blocks()) else {
        return Vec::new();
    };
    let reference = |number: u64| Block {
        index: (number - slot.block(0)) as u16,
        position: step.position,
        floor: Position::ZERO,
        content: Content::Staged {
            origin: *origin,
            checksum: fingerprints[(number - blocks.start) as usize],
        },
    };
    let runs = dirty.within(blocks.clone()).filter(|run| run.absent && run.position == step.position);
    runs.flat_map(|run| run.blocks).map(reference).collect()
}

pub(super) fn supply(dirty: &mut DirtyMap, slot: Slot, blocks: &[Block]) {
    for block in blocks {
        if let Content::Data(data) = &block.content {
            dirty.supply(slot.block(block.index), block.position, &data.bytes);
        }
    }
}

/// Lists the staged writes among `steps` that `changes` have damaged blocks for. Earlier ones are forgotten once a
/// later epoch has no losses, since a survey has then found that no inode needs a damaged block.
pub(super) async fn note_lost_writes(
    meta: &mut Meta,
    view: &View,
    steps: &[Step],
    changes: &[Rc<Change>],
    old_objects: &Map<Position, ObjectId>,
) {
    let is_all_sound = view.losses.is_empty() && !view.losses.dismissed;
    meta.lost_writes.retain(|write| view.number <= write.epoch || !is_all_sound);
    let Some(last) = steps.last().filter(|_| view.losses_accepted > 0) else { return };
    let (leap, mut budget) = (meta.salvaged.as_ref().map_or(0, |it| it.leap), YieldBudget::default());
    for change in changes {
        let damaged = change.blocks.iter().filter(|block| block.content == Content::Damaged);
        for position in damaged.clone().map(|block| block.position).collect::<BTreeSet<_>>() {
            // A salvage stores its tail as if that had come after the leap.
            let logged_at = if position > last.position { Position(position.0 - leap) } else { position };
            if let Ok(nth) = steps.binary_search_by_key(&logged_at, |step| step.position)
                && let Op::Staged { block: first, origin, ref fingerprints, .. } = steps[nth].op
            {
                let (object, staged) = (change.object, origin.beside(change.object));
                let blocks = damaged.clone().filter(|block| block.position == position).map(|block| {
                    (block.index, fingerprints[(object.slot.block(block.index) - first) as usize])
                });
                let promoted = old_objects.get(&logged_at).map(|&object| Promoted {
                    object,
                    position: logged_at,
                    blocks: blocks.collect(),
                });
                meta.lost_writes.push(LostWrite { staged, promoted, object, position, epoch: view.number });
            }
        }
        budget.spend(1 + change.blocks.len() / 16).await;
    }
}

fn is_reference(block: &Block) -> bool {
    matches!(block.content, Content::Staged { .. })
}

/// Gives up the staged blocks that a later one among `changes` replaces. No inode needs them, and they may be
/// nowhere: an earlier writer's write-back may have promoted one, and then been torn by a power cut while it
/// overwrote that on every holder.
async fn discard_replaced(changes: &mut [Rc<Change>]) {
    let mut budget = YieldBudget::default();
    // For each block of an object with references, the lowest floor of the later writes to it.
    let mut floors: Map<ObjectId, Map<u16, Position>> = Map::default();
    for change in changes.iter() {
        if change.blocks.iter().any(is_reference) {
            floors.entry(change.object).or_default();
        }
        budget.spend(1 + change.blocks.len() / 16).await;
    }
    for change in changes.iter_mut().rev() {
        let Some(floors) = floors.get_mut(&change.object) else { continue };
        for block in &mut Rc::make_mut(change).blocks {
            let floor = floors.entry(block.index).or_insert(block.position);
            if is_reference(block) && *floor < block.position {
                block.content = Content::Discarded;
            }
            *floor = block.floor.min(*floor);
        }
        budget.spend(1 + change.blocks.len()).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use kelpie_types::{Branch, Coverage, Origin};

    use super::*;

    const STAGED: Content = Content::Staged {
        origin: Origin { birth: Position::FIRST_STAGED, branch: Branch::ZERO },
        checksum: 0,
    };

    fn staged_write(indices: Range<u16>, position: u64, floor: u64) -> Rc<Change> {
        let (position, floor) = (Position(position), Position(floor));
        let blocks = indices.map(|index| Block { index, position, floor, content: STAGED }).collect();
        Rc::new(Change { object: ObjectId::default(), coverage: Coverage::default(), blocks })
    }

    #[test]
    fn a_staged_block_is_loaded_unless_a_later_write_replaces_it() {
        // A snapshot at 25 keeps what the last write follows.
        let mut changes = [staged_write(0..3, 10, 0), staged_write(0..1, 20, 0), staged_write(0..2, 30, 25)];
        discard_replaced(&mut changes).now_or_never().unwrap();
        let loaded = changes.map(|change| change.blocks.iter().map(is_reference).collect::<Vec<_>>());
        assert_eq!(loaded, [vec![false, true, true], vec![true], vec![true, true]]);
    }
}
