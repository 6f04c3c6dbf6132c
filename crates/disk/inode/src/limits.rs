//! The counts at which commands are refused, so that a disk's checkpoint always fits in a message.

use kelpie_env::{Bound, Bounds};
use kelpie_node_api::Refusal;
use kelpie_types::codec;

use crate::{Action, Meta};

/// The labels of a disk's snapshots may take this part of its checkpoint.
const LABELS_SHARE: usize = 40;

impl Meta {
    /// The limit that the action would pass. No action that deletes or releases anything has one.
    ///
    /// This is no part of applying a record, so a log replays whatever the limits have become since.
    pub fn limit_passed_by(&self, action: &Action, bounds: &Bounds) -> Option<(Bound, Refusal)> {
        let clones = || self.snapshots.iter().map(|snapshot| snapshot.holds.len()).sum::<usize>();
        let (labelled, limit) = (
            || self.snapshot_labels().map(codec::size).sum::<usize>(),
            bounds.checkpoint_bytes / LABELS_SHARE,
        );
        match action {
            Action::LabelledSnapshot { labels, .. } | Action::GroupSnapshot { labels, .. }
                if !labels.is_empty() && labelled() + codec::size(labels) > limit =>
            {
                Some((Bound::Snapshots, Refusal::TooManySnapshotLabels { limit: limit as u64 }))
            }
            _ if action.takes_snapshot() && self.snapshots.len() >= bounds.snapshots => {
                Some((Bound::Snapshots, Refusal::TooManySnapshots { limit: bounds.snapshots as u64 }))
            }
            _ if action.holder().is_some() && clones() >= bounds.clones => {
                Some((Bound::Clones, Refusal::TooManyClones { limit: bounds.clones as u64 }))
            }
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use kelpie_node_api::DISK_SIZE_MAX;
    use kelpie_types::{Branch, DiskId, ObjectId, Position, Slot};

    use super::*;
    use crate::{Ancestry, Snapshot, Visibility};

    #[test]
    fn the_largest_checkpoint_fits_with_room_to_spare_and_can_still_shrink() {
        let (bounds, disk, position) = (Bounds::STANDARD, DiskId(u64::MAX), Position(u64::MAX));
        let snapshot = Snapshot {
            name: "s".repeat(128).into(),
            position,
            size: DISK_SIZE_MAX,
            created: u64::MAX,
            root: Some(ObjectId { disk, slot: Slot::ROOT, birth: position, branch: Branch(u64::MAX) }),
            ancestry: Ancestry { parent: position, since: position },
            inherits: true,
            has_unconfirmed_loss: true,
            holds: (0..(bounds.clones / bounds.snapshots) as u64).map(|clone| DiskId(!clone)).collect(),
            visibility: Visibility::Visible,
        };
        let mut meta = Meta::new(disk, DISK_SIZE_MAX);
        meta.snapshots = vec![snapshot; bounds.snapshots].into();
        assert!(
            codec::size(&meta) + bounds.checkpoint_bytes / LABELS_SHARE < bounds.checkpoint_bytes / 4 * 3
        );

        let limit = |action| meta.limit_passed_by(&action, &bounds).map(|(bound, _)| bound);
        assert_eq!(limit(Action::Snapshot { name: "s".into(), created: 0 }), Some(Bound::Snapshots));
        assert_eq!(limit(Action::Hold { snapshot: position, clone: disk }), Some(Bound::Clones));
        assert_eq!(limit(Action::HoldPresent { clone: disk, created: 0 }), Some(Bound::Snapshots));
        assert_eq!(limit(Action::DeleteKeepingSnapshots), None);
        assert_eq!(limit(Action::DeleteSnapshot { name: "s".into() }), None);
        assert_eq!(limit(Action::Delete { with_snapshots: true }), None);
    }
}
