//! How much of a full keeper's reserve each of a disk's records may use.

use kelpie_inode::{Action, MirrorChange, Op, ReservationChange};
use kelpie_log::Claim;
use kelpie_types::codec;

/// For a keeper, which has only the record's head.
pub fn claim_of(head: &[u8]) -> Claim {
    match codec::decode(head) {
        Ok(Op::Write { .. } | Op::Staged { .. } | Op::Shed { .. }) => Claim::Write,
        Ok(Op::Zero { .. }) => Claim::Trim,
        Ok(Op::Attach { .. } | Op::UseUrl { .. } | Op::UseWriter { .. }) => Claim::Open,
        Ok(Op::Detach) => Claim::Free,
        Ok(Op::Act { action, .. }) => claim_of_action(&action),
        Ok(Op::Unflushed | Op::Flushed | Op::ClearWritesLost) | Err(_) => Claim::Grow,
    }
}

pub(crate) fn claim_of_action(action: &Action) -> Claim {
    match action {
        Action::Delete { .. }
        | Action::DeleteKeepingSnapshots
        | Action::DeleteSnapshot { .. }
        | Action::Release { .. }
        | Action::EndGroup { .. }
        | Action::Reservation(ReservationChange::Detach { .. }) => Claim::Free,
        // The writer's own. Each follows from an earlier record, and a delete may have to wait for it.
        Action::Flattened
        | Action::Listed(_)
        | Action::Branch { .. }
        | Action::RecoverHold { .. }
        | Action::HoldsRecovered
        | Action::Stopped
        | Action::StoreInode => Claim::Free,
        Action::Reservation(_) | Action::Relay(_) | Action::Mirror(MirrorChange::Promote) => Claim::Open,
        // They lead to deletes, but can be repeated without end.
        Action::Protect { .. } | Action::Trash(_) | Action::Undelete => Claim::Open,
        Action::Rollback { .. } => Claim::Trim,
        Action::Refused { .. } | Action::Freeze => Claim::Note,
        Action::Resize { .. }
        | Action::SetLimits(_)
        | Action::Snapshot { .. }
        | Action::LabelledSnapshot { .. }
        | Action::GroupSnapshot { .. }
        | Action::Hold { .. }
        | Action::HoldPresent { .. }
        | Action::Mirror(_)
        | Action::Renaming
        | Action::Salvaged { .. }
        | Action::ReservationV9(_)
        | Action::DeviceV9(_) => Claim::Grow,
    }
}
