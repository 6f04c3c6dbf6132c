//! Staged writes that an earlier writer made. The log has only their pointers, so the bytes must be fetched.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use futures::{StreamExt, stream};
use kelpie_env::YieldBudget;
use kelpie_epoch::View;
use kelpie_inode::{Action, Folded, LostWrite, Meta, Op, Snapshot, Step};
use kelpie_log::Deposed;
use kelpie_types::{Block, Change, Content, Position, Promoted, Slot};

use crate::Gateway;
use crate::session::Session;
use crate::state::dirty::DirtyMap;

const LOADS_AT_ONCE: usize = 8;

impl Session {
    /// Fetches the bytes of the staged writes that this session inherited, and says whether it got them all.
    ///
    /// Reads may show them at once: the checkpoint may have to wait for room, or for another slot's holders.
    pub(crate) async fn load_inherited(
        &self,
        gateway: &Gateway,
        folded: &mut Folded,
        steps: &[Step],
    ) -> bool {
        let changes = &mut folded.data;
        discard_replaced(changes, steps, &folded.meta.snapshots).await;
        let were_promoted = Cell::new(false);
        let lacking = changes.iter_mut().filter(|change| change.blocks.iter().any(is_reference));
        let loads = stream::iter(lacking).map(async |change| {
            let is_loaded = gateway.objects.load_staged(Rc::make_mut(change), &were_promoted).await;
            self.change(|state| state.supply(change.object.slot, &change.blocks));
            is_loaded
        });
        loads.buffer_unordered(LOADS_AT_ONCE).fold(true, async |all, is_loaded| all && is_loaded).await
    }

    /// Fetches what reads lack of the inherited writes among `steps`, which can't be folded. The inode may be gone
    /// for good, and reads of the tail need none.
    pub(crate) async fn load_inherited_for_reads(&self, gateway: &Gateway, steps: &[Step]) {
        if self.state().tail().is_shed() {
            return;
        }
        let disk = self.head().disk;
        let inherited = steps.iter().filter_map(|step| Some((step, step.inherited_staging(disk)?)));
        let loads = stream::iter(inherited).map(async |(step, staged)| {
            let mut blocks = absent_blocks(self.state().tail().dirty(), step, staged.slot);
            gateway.objects.load_unplaced(staged, &mut blocks, &self.were_promoted).await;
            self.change(|state| state.supply(staged.slot, &blocks));
        });
        loads.buffer_unordered(LOADS_AT_ONCE).count().await;
    }

    /// Waits until none of `blocks` lacks the bytes of an inherited write. Write-back is fetching them.
    pub(crate) async fn until_present(&self, blocks: Range<u64>) -> Result<(), Deposed> {
        let are_present = || self.state().tail().dirty().within(blocks.clone()).all(|run| !run.absent);
        self.while_writer(self.signals.supplied.until(|| are_present().then_some(()))).await
    }
}

/// References to those blocks of a staged write that reads would wait for.
pub(crate) fn absent_blocks(dirty: &DirtyMap, step: &Step, slot: Slot) -> Vec<Block> {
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

/// Lists the staged writes among `steps` that `changes` have damaged blocks for. Earlier ones are forgotten once a
/// later epoch has no losses, since a survey has then found that no inode needs a damaged block.
pub(crate) async fn note_lost_writes(meta: &mut Meta, view: &View, steps: &[Step], changes: &[Rc<Change>]) {
    let is_all_sound = view.losses.is_empty() && !view.losses.dismissed;
    meta.lost_writes.retain(|write| view.number <= write.epoch || !is_all_sound);
    let mut budget = YieldBudget::default();
    for change in changes.iter().filter(|_| view.losses_accepted > 0) {
        let damaged = change.blocks.iter().filter(|block| block.content == Content::Damaged);
        for position in damaged.clone().map(|block| block.position).collect::<BTreeSet<_>>() {
            if let Ok(nth) = steps.binary_search_by_key(&position, |step| step.position)
                && let Op::Staged { block: first, origin, ref fingerprints, .. } = steps[nth].op
            {
                let (object, staged) = (change.object, origin.beside(change.object));
                let blocks = damaged.clone().filter(|block| block.position == position).map(|block| {
                    (block.index, fingerprints[(object.slot.block(block.index) - first) as usize])
                });
                let has_moved = staged.branch != object.branch;
                let promoted =
                    has_moved.then(|| Promoted { object: staged, position, blocks: blocks.collect() });
                meta.lost_writes.push(LostWrite { staged, promoted, object, position, epoch: view.number });
            }
        }
        budget.spend(1 + change.blocks.len() / 16).await;
    }
}

fn is_reference(block: &Block) -> bool {
    matches!(block.content, Content::Staged { .. })
}

/// The positions of the snapshots whose blocks may be needed: those that are `left`, and those among `steps` that the
/// disk has gone back to. One of these lives on in the disk, even if it has been deleted since.
fn lasting_snapshots(steps: &[Step], left: &[Snapshot]) -> BTreeSet<Position> {
    let mut lasting: BTreeSet<_> = left.iter().map(|snapshot| snapshot.position).collect();
    let mut by_name = BTreeMap::new();
    for step in steps {
        match step.op.action() {
            Some(action) if let Some(name) = action.new_snapshot_name() => {
                _ = by_name.insert(name, step.position)
            }
            Some(Action::Rollback { name }) => lasting.extend(by_name.get(name.as_str())),
            _ => {}
        }
    }
    lasting
}

/// Gives up the staged blocks that one of `steps` replaces before any lasting snapshot. No inode needs them, and
/// they may be nowhere: an earlier writer's write-back may have promoted one, and then been torn by a power cut while
/// it overwrote that on every holder.
async fn discard_replaced(changes: &mut [Rc<Change>], steps: &[Step], snapshots: &[Snapshot]) {
    let mut budget = YieldBudget::default();
    // By their positions, and then by the disk's blocks.
    let mut coming: BTreeMap<Position, Vec<(u64, &mut Block)>> = BTreeMap::new();
    for change in changes {
        budget.spend(1 + change.blocks.len() / 16).await;
        if change.blocks.iter().any(is_reference) {
            let Change { object, blocks, .. } = Rc::make_mut(change);
            for block in blocks.iter_mut().filter(|block| is_reference(block)) {
                coming.entry(block.position).or_default().push((object.slot.block(block.index), block));
            }
        }
    }
    let mut unshared: BTreeMap<u64, &mut Block> = BTreeMap::new();
    let steps = if coming.is_empty() { &[] } else { steps };
    let lasting = lasting_snapshots(steps, snapshots);
    for step in steps {
        if lasting.contains(&step.position) {
            unshared.clear();
        }
        for (_, block) in unshared.extract_if(step.blocks().unwrap_or_default(), |_, _| true) {
            block.content = Content::Discarded;
        }
        let written = coming.remove(&step.position).unwrap_or_default();
        budget.spend(1 + written.len()).await;
        unshared.extend(written);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use futures::FutureExt;
    use kelpie_types::{Coverage, DiskId, ObjectId, Origin};

    use super::*;

    fn step(position: u64, op: Op) -> Step {
        Step { position: Position(position), op, body: Bytes::new() }
    }

    fn staged_write(count: u16, position: u64) -> (Step, Rc<Change>) {
        let origin = Origin { birth: Position::FIRST_STAGED, ..Origin::default() };
        let fingerprints = vec![0; count.into()].into();
        let step = step(position, Op::Staged { serial: 0, block: 0, origin, fingerprints });
        let content = Content::Staged { origin, checksum: 0 };
        let block =
            |index| Block { index, position: step.position, floor: Position::ZERO, content: content.clone() };
        let blocks = (0..count).map(block).collect();
        (step, Rc::new(Change { object: ObjectId::default(), coverage: Coverage::default(), blocks }))
    }

    /// Bug 1382.
    #[test]
    fn a_replaced_block_is_loaded_if_the_disk_went_back_to_it_and_then_deleted_the_snapshot() {
        for rolls_back in [false, true] {
            let (mut steps, mut changes): (Vec<_>, Vec<_>) =
                [staged_write(1, 10), staged_write(1, 30)].into_iter().unzip();
            steps.insert(1, step(20, Op::act(0, Action::Snapshot { name: "s".into(), created: 0 })));
            steps.extend(rolls_back.then(|| step(40, Op::act(0, Action::Rollback { name: "s".into() }))));
            steps.push(step(50, Op::act(0, Action::DeleteSnapshot { name: "s".into() })));
            discard_replaced(&mut changes, &steps, &[]).now_or_never().unwrap();
            assert_eq!(is_reference(&changes[0].blocks[0]), rolls_back);
        }
    }

    #[test]
    fn a_staged_block_is_loaded_unless_a_later_write_or_trim_replaces_it() {
        let (mut steps, mut changes): (Vec<_>, Vec<_>) =
            [staged_write(3, 10), staged_write(1, 20), staged_write(3, 30)].into_iter().unzip();
        // A snapshot at 25 keeps what the last write follows.
        steps.insert(2, step(25, Op::act(0, Action::Snapshot { name: "s".into(), created: 0 })));
        steps.push(step(40, Op::Zero { serial: 0, block: 2, count: 1 << 30 }));
        let mut meta = Meta::new(DiskId::FIRST, 0);
        steps.iter().for_each(|step| drop(meta.apply(step.position, &step.op)));
        discard_replaced(&mut changes, &steps, &meta.snapshots).now_or_never().unwrap();
        let loaded = changes.iter().map(|change| change.blocks.iter().map(is_reference).collect::<Vec<_>>());
        assert_eq!(Vec::from_iter(loaded), [vec![false, true, true], vec![true], vec![true, true, false]]);
    }
}
