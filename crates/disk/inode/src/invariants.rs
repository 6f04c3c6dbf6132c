//! What must be true of a disk's state and of its records.
//!
//! Whatever comes from outside is tested by these first, and refused. The code that relies on them then
//! asserts the same, which only a bug of this node's can trip.

use kelpie_node_api::{DISK_SIZE_MAX, check_name, check_new_labels, check_size};
use kelpie_types::{BLOCK_SIZE, Position, Slot, codec};

use crate::{Action, Meta, Op, ReservationChange, Step, Verdict};

/// More than any with a valid owner and path takes, and far less than a log record may.
const RESERVATION_CHANGE_SIZE_MAX: usize = 2 << 10;
/// Enough for a name and a few words.
const INTENT_SIZE_MAX: usize = 256;
/// Further than any salvage of format 9 leapt, and far from overflowing a position.
pub(crate) const LEAP_MAX: u64 = 1 << 48;

impl Action {
    /// Whether its own fields are in range, whatever the disk's state.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Resize { size } => check_size(*size).is_ok(),
            Self::Snapshot { name, .. } | Self::DeleteSnapshot { name } | Self::Rollback { name } => {
                check_name(name).is_ok()
            }
            Self::LabelledSnapshot { name, labels, .. } => {
                check_name(name).is_ok() && !labels.is_empty() && check_new_labels(labels).is_ok()
            }
            Self::GroupSnapshot { name, labels, .. } => {
                check_name(name).and(check_new_labels(labels)).is_ok()
            }
            Self::Trash(trash) => check_name(&trash.name).is_ok(),
            Self::Reservation(change) => change.is_well_formed(),
            Self::Mirror(change) => change.check_fields().is_ok(),
            Self::Refused { intent } => intent.len() <= INTENT_SIZE_MAX,
            Self::Salvaged { leap, .. } => *leap <= LEAP_MAX,
            _ => true,
        }
    }
}

impl ReservationChange {
    fn is_well_formed(&self) -> bool {
        check_name(self.node()).is_ok() && codec::size(self) <= RESERVATION_CHANGE_SIZE_MAX
    }
}

impl Meta {
    /// Whether the action could have been vetted against this state. Its ticket is not looked at.
    pub(crate) fn allows(&self, action: &Action) -> bool {
        match action {
            _ if self.awaits_group(action) => false,
            Action::Resize { size } => *size >= self.size,
            _ if let Some(name) = action.new_snapshot_name() => {
                !self.is_deleted() && self.snapshot(name).is_none()
            }
            &Action::EndGroup { attempt, .. } => self.is_pending(attempt),
            Action::Protect { .. } | Action::Trash(_) => !self.is_deleted() && self.trash().is_none(),
            Action::Undelete => self.trash().is_some(),
            Action::HoldPresent { .. } => !self.is_deleted(),
            Action::Rollback { name } => !self.is_deleted() && self.snapshot(name).is_some(),
            // The writer of a stopped disk logs it without knowing the state.
            Action::Reservation(ReservationChange::Detach { force: true, .. }) => true,
            Action::Reservation(change) => change.vet(self.reservation.as_ref()) == Ok(Verdict::Append),
            Action::ReservationV9(change) => change.fits(self.reservation.as_ref()),
            Action::Relay(record) => self.vet_relay(record) == Ok(Verdict::Append),
            Action::Hold { snapshot, .. } => self.visible_snapshots().any(|held| held.position == *snapshot),
            _ => true,
        }
    }

    /// Whether this can be the state after the records up to `position`.
    pub fn is_possible_at(&self, position: Position) -> bool {
        let snapshots_are_in_order =
            self.snapshots.is_sorted_by(|older, newer| older.position < newer.position);
        let own_roots = self.roots().filter(|root| root.disk == self.disk).map(|root| root.birth);
        let mut positions = own_roots.chain(self.snapshots.last().map(|newest| newest.position));
        let none_is_from_the_future = positions.all(|past| past <= position);
        let hidden_ones_are_held = self.snapshots.iter().all(|it| !it.is_hidden() || !it.holds.is_empty());
        let roots_are_roots = self.roots().all(|root| root.slot == Slot::ROOT);
        snapshots_are_in_order
            && none_is_from_the_future
            && hidden_ones_are_held
            && roots_are_roots
            && self.snapshot_lists.is_sorted_by(|older, newer| older.last < newer.last)
            && self.has_possible_patches()
            && self.reservation.as_ref().is_none_or(|held| (1..=2).contains(&held.parts.len()))
            && self.has_part(self.attached.and_then(|attached| attached.part))
    }

    /// Whether a writer in this state could have logged the record.
    pub fn may_be_followed_by(&self, step: &Step) -> bool {
        let within_a_disk =
            |block: u64, count: u64| block.saturating_add(count) <= DISK_SIZE_MAX / BLOCK_SIZE as u64;
        match &step.op {
            &Op::Write { block, .. } => {
                step.body.len().is_multiple_of(BLOCK_SIZE)
                    && within_a_disk(block, (step.body.len() / BLOCK_SIZE) as u64)
            }
            _ if !step.body.is_empty() => false,
            &Op::Zero { block, count, .. } => within_a_disk(block, count),
            &Op::Staged { block, origin, ref fingerprints, .. } => {
                within_a_disk(block, fingerprints.len() as u64) && origin.birth >= Position::FIRST_STAGED
            }
            &Op::Attach { part, .. } => self.has_part(part),
            Op::Unflushed | Op::Flushed | Op::UseWriter { .. } => self.attached.is_some(),
            Op::Act { action, .. } => action.is_well_formed() && self.allows(action),
            Op::UseUrl { .. } => self.attached.is_some() && self.reservation.is_none(),
            Op::Detach | Op::ClearWritesLost => true,
            Op::Shed { .. } => false,
        }
    }

    fn has_part(&self, part: Option<Position>) -> bool {
        part.is_none_or(|part| self.reservation.as_ref().is_some_and(|held| held.part(part).is_some()))
    }

    /// Whether every patch has an unstored write behind it, and they are in order.
    fn has_possible_patches(&self) -> bool {
        let has_own_root = self.root.is_some_and(|root| root.disk == self.disk);
        let patches = &self.inode.patches;
        let are_in_order = patches.is_sorted_by(|one, next| one.number() < next.number());
        if self.is_inode_stored() { patches.is_empty() } else { has_own_root && are_in_order }
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::DiskId;

    use super::*;

    /// The catalog may still list a part that the log has ended.
    #[test]
    fn a_forced_detach_of_no_part_can_be_replayed_and_forgets_no_loss() {
        let mut meta = Meta { has_unconfirmed_loss: true, ..Meta::new(DiskId(16), 4096) };
        let op = Op::act(1, Action::Reservation(ReservationChange::Detach { node: "a".into(), force: true }));
        let step = Step { position: Position(1), op, body: bytes::Bytes::new() };
        assert!(meta.may_be_followed_by(&step));
        meta.apply(step.position, &step.op);
        assert!(meta.has_unconfirmed_loss);
    }
}
