//! The state of a disk that is another cluster's mirror.
//!
//! Every snapshot of a mirror is whole, and the newest is what the mirror reads as. The live inode is only where the next
//! is put together. A transfer announces that snapshot's name, and then it alone may write, and only that snapshot may be
//! taken. Whatever could spoil its work also ends it. So a sender that was paused, or has a rival, can't publish a mixture.

use kelpie_node_api::{MirrorCommand, MirrorInfo, Refusal, check_name, check_size};
use kelpie_types::{Novelty, ObjectId};
use serde::{Deserialize, Serialize};

use crate::{Action, Meta, Snapshot};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mirror {
    Idle,
    Receiving(Incoming),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    snapshot: String,
    size: u64,
    created: u64,
}

/// A mirror that is about to become smaller, as of one write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shrink {
    /// What is left of it.
    pub size: u64,
    root: Option<ObjectId>,
}

/// The stored form of a [`MirrorCommand`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MirrorChange {
    Receive { incoming: Incoming, base: Option<String> },
    Promote,
    Demote,
}

impl From<MirrorCommand> for MirrorChange {
    fn from(command: MirrorCommand) -> Self {
        match command {
            MirrorCommand::Receive { snapshot, base, size, created } => {
                Self::Receive { incoming: Incoming { snapshot, size, created }, base }
            }
            MirrorCommand::Promote => Self::Promote,
            MirrorCommand::Demote => Self::Demote,
        }
    }
}

impl MirrorChange {
    pub fn check_fields(&self) -> Result<(), Refusal> {
        let Self::Receive { incoming, base } = self else { return Ok(()) };
        check_size(incoming.size)?;
        base.iter().chain([&incoming.snapshot]).try_for_each(|name| check_name(name))
    }
}

impl Meta {
    pub fn newest_snapshot(&self) -> Option<&Snapshot> {
        self.visible_snapshots().next_back()
    }

    pub fn is_receiving(&self, snapshot: &str) -> bool {
        matches!(&self.mirror, Some(Mirror::Receiving(incoming)) if incoming.snapshot == snapshot)
    }

    /// If the action ends a transfer by cutting the disk short. Its record frees nothing, so the writer must first trim
    /// what lies beyond the new end.
    pub fn shrink_by(&self, action: &Action) -> Option<Shrink> {
        let (Some(Mirror::Receiving(incoming)), Action::Snapshot { name, .. }) = (&self.mirror, action)
        else {
            return None;
        };
        (incoming.snapshot == *name && incoming.size < self.size)
            .then_some(Shrink { size: incoming.size, root: self.root })
    }

    /// Whether the action cuts off a mirror's sender. It needn't wait for that to leave, as it would for any other client.
    pub fn ends_transfer(&self, action: &Action) -> bool {
        self.mirror.is_some()
            && (action.ends_live_inode() || matches!(action, Action::Mirror(_) | Action::Snapshot { .. }))
    }

    /// What drops an unfinished transfer, if that is all that stands in a promotion's way. The writer appends the two
    /// together, or a sender could always begin again in between.
    pub fn rollback_before(&self, ticket: u64, seen: u64, action: &Action) -> Option<Action> {
        let is_due = *action == Action::Mirror(MirrorChange::Promote)
            && self.recent.judge(ticket, seen, &action.subject()?) == Novelty::Fresh
            && self.vet(ticket, seen, action) == Err(Refusal::ChangedSinceSnapshot)
            && !self.has_refused(ticket, seen, action);
        self.newest_snapshot().filter(|_| is_due).map(|it| Action::Rollback { name: it.name.to_string() })
    }

    /// `now` is in seconds since 1970.
    pub fn mirror_info(&self, now: u64, loss_serial: u64) -> Option<MirrorInfo> {
        let copy = self.newest_snapshot().filter(|it| !it.name.starts_with(MirrorInfo::DEMOTED));
        self.mirror.as_ref().map(|_| MirrorInfo {
            snapshot: self.newest_snapshot().map(|it| it.name.to_string()),
            lag_seconds: copy.map(|it| now.saturating_sub(it.created)),
            loss_serial: Some(loss_serial),
        })
    }

    pub(crate) fn vet_for_mirror(&self, action: &Action) -> Result<(), Refusal> {
        let is_newest = |name: &str| self.newest_snapshot().is_some_and(|it| *it.name == *name);
        match action {
            Action::Mirror(change) => self.vet_mirror_change(change),
            _ if self.mirror.is_none() => Ok(()),
            Action::Snapshot { name, .. } if !self.is_receiving(name) => Err(Refusal::IsMirror),
            Action::DeleteSnapshot { name } if is_newest(name) => Err(Refusal::IsMirror),
            // It would still read as its newest, and be promoted to that.
            Action::Rollback { name } if !is_newest(name) => Err(Refusal::IsMirror),
            Action::Resize { .. }
            | Action::Reservation(_)
            | Action::LabelledSnapshot { .. }
            | Action::GroupSnapshot { .. }
            | Action::Protect { on: true }
            | Action::Trash(_)
            | Action::HoldPresent { .. } => Err(Refusal::IsMirror),
            _ => Ok(()),
        }
    }

    fn vet_mirror_change(&self, change: &MirrorChange) -> Result<(), Refusal> {
        let is_empty = self.root.is_none() && self.snapshots.is_empty();
        let unchanged_since =
            self.newest_snapshot().filter(|it| (it.root, it.size) == (self.root, self.size));
        let is_as_required = match change {
            MirrorChange::Receive { .. } if self.mirror.is_none() && !is_empty => {
                return Err(Refusal::NotMirror);
            }
            MirrorChange::Receive { incoming, .. } if self.snapshot(&incoming.snapshot).is_some() => {
                return Err(Refusal::NameTaken);
            }
            MirrorChange::Promote if self.mirror.is_none() => return Err(Refusal::NotMirror),
            MirrorChange::Promote if self.newest_snapshot().is_none() => return Err(Refusal::EmptyMirror),
            MirrorChange::Demote if self.mirror.is_some() => return Err(Refusal::IsMirror),
            _ if let Some(held) = &self.reservation => return Err(held.refusal()),
            MirrorChange::Receive { base: None, .. } => true,
            MirrorChange::Receive { base: Some(base), .. } => {
                unchanged_since.is_some_and(|it| *it.name == **base)
            }
            MirrorChange::Promote | MirrorChange::Demote => unchanged_since.is_some(),
        };
        if is_as_required { Ok(()) } else { Err(Refusal::ChangedSinceSnapshot) }
    }

    /// Comes before the rest of what the action does. For a mirror's snapshot, it gives the time of the original.
    pub(crate) fn act_on_mirror(&mut self, action: &Action) -> Option<u64> {
        if self.ends_transfer(action) || matches!(action, Action::Mirror(_)) {
            (self.attached, self.last_url) = (None, None);
        } else if !matches!(action, Action::Branch { .. }) {
            return None;
        }
        // A branch gets here too: it may have lost writes that the sender takes for done.
        let next = match action {
            Action::Mirror(MirrorChange::Receive { incoming, .. }) => {
                Some(Mirror::Receiving(incoming.clone()))
            }
            Action::Mirror(MirrorChange::Promote) => None,
            Action::Mirror(MirrorChange::Demote) => Some(Mirror::Idle),
            _ => self.mirror.as_ref().map(|_| Mirror::Idle),
        };
        match (std::mem::replace(&mut self.mirror, next), action) {
            // It shrinks only at the end, once what is to be cut off has been zeroed.
            (_, Action::Mirror(MirrorChange::Receive { incoming, .. })) => {
                self.size = self.size.max(incoming.size)
            }
            (Some(Mirror::Receiving(incoming)), Action::Snapshot { .. }) => {
                self.size = incoming.size;
                return Some(incoming.created);
            }
            _ => {}
        }
        None
    }
}
