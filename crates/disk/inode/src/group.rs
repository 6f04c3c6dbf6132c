//! A disk's part in a group of snapshots, which the catalog makes or calls off as a whole.

use std::rc::Rc;

use kelpie_node_api::Labels;
use kelpie_types::Group;
use serde::{Deserialize, Serialize};

use crate::{Action, Meta, Snapshot, Visibility};

/// What a snapshot waits for, and the labels that it is to have.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    pub group: Group,
    pub labels: Labels,
}

impl Snapshot {
    /// Its group, for as long as it is pending.
    pub fn group(&self) -> Option<Group> {
        if let Visibility::Pending(pending) = &self.visibility { Some(pending.group) } else { None }
    }
}

impl Action {
    /// The attempt that it is a step of.
    pub fn group_attempt(&self) -> Option<u64> {
        match *self {
            Self::GroupSnapshot { group: Group { attempt, .. }, .. } | Self::EndGroup { attempt, .. } => {
                Some(attempt)
            }
            _ => None,
        }
    }
}

impl Meta {
    pub fn pending_groups(&self) -> impl Iterator<Item = Group> {
        self.snapshots.iter().filter_map(Snapshot::group)
    }

    pub fn is_pending(&self, attempt: u64) -> bool {
        self.pending_groups().any(|group| group.attempt == attempt)
    }

    /// Whether the action can't be judged until some other group is known to have been made or not.
    pub fn awaits_group(&self, action: &Action) -> bool {
        let is_in_the_way = |pending: &Snapshot| match action {
            Action::DeleteSnapshot { name } | Action::Rollback { name } => *pending.name == **name,
            // A rename ends the commands on the old name, and this one's ticket has been used.
            Action::Renaming | Action::Trash(_) | Action::Mirror(_) => true,
            _ => action.deletes_disk() || action.new_snapshot_name() == Some(&pending.name),
        };
        let is_others =
            |it: &&Snapshot| it.group().is_some_and(|it| Some(it.attempt) != action.group_attempt());
        self.snapshots.iter().filter(is_others).any(is_in_the_way)
    }

    pub(crate) fn end_group(&mut self, attempt: u64, is_made: bool) {
        let mut snapshots = Rc::make_mut(&mut self.snapshots).iter_mut();
        let pending = snapshots.find(|it| it.group().is_some_and(|group| group.attempt == attempt));
        let pending = pending.expect("the end of a group is vetted before it is appended");
        pending.visibility = match pending.labels() {
            _ if !is_made => Visibility::Hidden,
            Some(labels) => Visibility::Labelled(labels.clone().into()),
            None => Visibility::Visible,
        };
    }
}
