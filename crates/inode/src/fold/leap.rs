//! Folding a salvaged log's tail as if it had been written after the leap.
//!
//! Its records may never have been committed, and then holders may have other blocks, objects and pages at the same
//! positions. So nothing is stored at those. The old objects are read as of the checkpoint, and the tail goes to new ones.

use std::rc::Rc;

use kelpie_types::{BlockData, Content, Map, Position};

use super::{Folded, YieldBudget, fold};
use crate::{Action, Meta, Op, Pages, Step, Unreadable};

/// `base` is the state at `through`. `in_place` is the plain fold of `steps` over it, with its staged blocks
/// loaded: an earlier writer may have moved them to where only that fold can find them.
pub async fn fold_past_leap(
    base: &Meta,
    through: Position,
    steps: &[Step],
    in_place: Folded,
    pages: &impl Pages,
) -> Result<Folded, Unreadable> {
    let mut salvaged = in_place.meta.salvaged.clone().expect("only a salvaged log leaps");
    let leap = salvaged.leap;
    let past_leap = |position: Position| Position(position.0 + leap);
    let moved = steps.iter().filter_map(|step| {
        let op = effect_on_inodes(&step.op, through)?;
        Some(Step { position: past_leap(step.position), op, body: step.body.clone() })
    });
    let frozen = Meta { frozen: past_leap(through), ..base.clone() };
    let mut folded = fold(&frozen, &moved.collect::<Vec<_>>(), pages).await?;

    let (mut loaded, mut budget) = (Map::default(), YieldBudget::default());
    for change in &in_place.data {
        for block in &change.blocks {
            loaded
                .insert((change.object.slot, block.index, past_leap(block.position)), (change.object, block));
        }
        budget.spend(1 + change.blocks.len() / 4).await;
    }
    for change in folded.data.iter_mut().map(Rc::make_mut) {
        for block in change.blocks.iter_mut().filter(|it| matches!(it.content, Content::Staged { .. })) {
            let old = loaded.get(&(change.object.slot, block.index, block.position));
            folded.old_objects.extend(old.map(|(object, old)| (old.position, *object)));
            block.content = match old.map(|(_, old)| &old.content) {
                Some(Content::Data(data)) => {
                    Content::Data(BlockData::new(change.object, block.index, data.bytes.clone()))
                }
                // It is gone, or a later write has replaced it, and that may be a lost one.
                _ => Content::Damaged,
            };
            budget.spend(1).await;
        }
    }

    // A clone of a snapshot that has moved names the objects that it had before.
    let moved_snapshots = in_place.meta.snapshots.iter().filter(|snapshot| snapshot.position > through);
    salvaged.holds.extend(moved_snapshots.flat_map(|snapshot| &snapshot.holds));
    let Meta { root, inode, ancestry, rolled_back, frozen, mut snapshots, .. } = folded.meta;
    // Only the plain fold has seen what became of the reservation.
    let with_loss =
        in_place.meta.snapshots.iter().filter(|it| it.position > through && it.has_unconfirmed_loss);
    for position in with_loss.map(|it| past_leap(it.position)) {
        let moved = Rc::make_mut(&mut snapshots).iter_mut().find(|it| it.position == position);
        moved.into_iter().for_each(|it| it.has_unconfirmed_loss = true);
    }
    let salvaged = Some(salvaged);
    folded.meta = Meta { root, inode, ancestry, rolled_back, frozen, snapshots, salvaged, ..in_place.meta };
    Ok(folded)
}

/// As much of a record as bears on the live inode or the snapshots. The rest of the state stays where it is.
fn effect_on_inodes(op: &Op, through: Position) -> Option<Op> {
    let Some(action) = op.action() else {
        return matches!(op, Op::Write { .. } | Op::Zero { .. } | Op::Staged { .. }).then(|| op.clone());
    };
    match action {
        Action::Salvaged { .. } => Some(Op::act(0, Action::Freeze)),
        Action::Hold { snapshot, .. } => (*snapshot <= through).then(|| op.clone()),
        Action::Resize { .. }
        | Action::Snapshot { .. }
        | Action::DeleteSnapshot { .. }
        | Action::Rollback { .. }
        | Action::Delete { .. }
        | Action::Release { .. }
        | Action::Flattened
        | Action::Freeze
        | Action::StoreInode => Some(op.clone()),
        Action::SetLimits(_)
        | Action::Listed(_)
        | Action::Refused { .. }
        | Action::RecoverHold { .. }
        | Action::HoldsRecovered
        | Action::Stopped
        | Action::Reservation(_)
        | Action::ReservationV9(_)
        | Action::Relay(_)
        | Action::Device(_) => None,
    }
}
