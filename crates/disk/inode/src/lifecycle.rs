//! Whether a disk is protected, in the trash or deleted.

use kelpie_node_api::{Refusal, Trash, TrashedSnapshots};
use kelpie_types::Position;
use serde::{Deserialize, Serialize};

use crate::{Action, Meta, ReservationChange};

/// The first two are encoded as the `false` and `true` that format 11 has in their place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lifecycle {
    Live,
    /// Its live inode has ended. Snapshots may be left: see [`Meta::is_gone`].
    Deleted,
    /// It is live, and has been protected or in the trash.
    Marked {
        is_protected: bool,
        last_trashed: Position,
    },
    InTrash {
        trash: Box<Trash>,
        position: Position,
    },
}

impl Meta {
    pub fn is_deleted(&self) -> bool {
        self.lifecycle == Lifecycle::Deleted
    }

    pub fn is_protected(&self) -> bool {
        matches!(self.lifecycle, Lifecycle::Marked { is_protected: true, .. })
    }

    pub fn trash(&self) -> Option<&Trash> {
        if let Lifecycle::InTrash { trash, .. } = &self.lifecycle { Some(trash) } else { None }
    }

    fn last_trashed(&self) -> Position {
        match self.lifecycle {
            Lifecycle::Marked { last_trashed: position, .. } | Lifecycle::InTrash { position, .. } => {
                position
            }
            Lifecycle::Live | Lifecycle::Deleted => Position::ZERO,
        }
    }

    /// The last record that ended all of its URLs, even those that were yet to be used.
    pub fn urls_ended(&self) -> Position {
        self.rolled_back.max(self.last_trashed())
    }

    /// Whether protection stands in the action's way. This is no part of applying a record, since it can be overridden.
    pub fn is_protected_from(&self, action: &Action) -> bool {
        self.is_protected()
            && (action.needs_disk_unused()
                || matches!(action, Action::DeleteSnapshot { .. } | Action::Mirror(_)))
    }

    /// Whether the action leaves the disk listed, but takes its name away. Its own record ends only older deletes.
    pub fn loses_name_by(&self, action: &Action) -> bool {
        matches!(action, Action::Trash(_) | Action::DeleteKeepingSnapshots) && self.check_is_live().is_ok()
    }

    pub(crate) fn vet_for_trash(&self, action: &Action) -> Result<(), Refusal> {
        let snapshots = || self.visible_snapshots().count() as u64;
        match (action, self.trash()) {
            (Action::Undelete, None) => Err(Refusal::NotInTrash),
            (Action::Trash(trash), None)
                if trash.snapshots == TrashedSnapshots::Refuse && snapshots() > 0 =>
            {
                Err(Refusal::HasSnapshots { count: snapshots() })
            }
            (_, None) | (Action::Reservation(ReservationChange::Detach { .. }), _) => Ok(()),
            (
                Action::Resize { .. }
                | Action::SetLimits(_)
                | Action::Rollback { .. }
                | Action::Reservation(_)
                | Action::Mirror(_)
                | Action::Protect { .. }
                | Action::Trash(_),
                Some(_),
            ) => Err(Refusal::InTrash),
            (_, Some(_)) if action.takes_snapshot() => Err(Refusal::InTrash),
            (_, Some(_)) => Ok(()),
        }
    }

    pub(crate) fn mark(&mut self, is_protected: bool) {
        self.lifecycle = Lifecycle::Marked { is_protected, last_trashed: self.last_trashed() };
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::codec::encode;

    use super::*;

    #[test]
    fn a_disk_that_has_used_none_of_this_is_stored_as_format_11_has_it() {
        assert_eq!(encode(&Lifecycle::Live), encode(&false));
        assert_eq!(encode(&Lifecycle::Deleted), encode(&true));
    }
}
