//! A shard's part in groups of snapshots: the one record that makes all of a group, or none.
//!
//! A group that is made is remembered until each of its disks knows. So a disk that still has a snapshot pending, and
//! finds its group unknown, knows that it wasn't made. Its question goes on record, so that it never will be.

use std::collections::BTreeMap;

use kelpie_node_api::Refusal;
use kelpie_types::{DiskId, Group, Novelty, codec};
use serde::{Deserialize, Serialize};

use super::{Chore, Shard};

/// By their attempts, the groups that have been made, each with its disks.
pub(super) type MadeGroups = BTreeMap<u64, Vec<DiskId>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum GroupChange {
    /// Every disk has its snapshot. `room` is how large all the groups that are remembered may be.
    Commit { group: Group, disks: Vec<DiskId>, room: u64 },
    /// The command is to be refused.
    Refuse(Group),
    /// The same, for a disk that has waited long enough.
    CallOff(Group),
}

/// Each is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupFate {
    /// This attempt's pending snapshots are to be shown. After any other fate they are to be deleted.
    Made,
    /// The command has been carried out, and needs nothing more of this attempt.
    AlreadyDone,
    Refused(Refusal),
    /// It can't be made any more, and whether the command was ever carried out is no longer known.
    Forgotten,
}

impl Shard {
    pub(super) fn decide_group(&mut self, change: &GroupChange) -> GroupFate {
        let (GroupChange::Commit { group, .. } | GroupChange::Refuse(group) | GroupChange::CallOff(group)) =
            change;
        if self.newer.groups.contains_key(&group.attempt) {
            return GroupFate::Made;
        }
        let (commands, subject) =
            (&mut self.naming.commands, format!("group {} {}", group.leader, group.name));
        match commands.judge(group.ticket, group.seen, &subject) {
            Novelty::Repeat => return GroupFate::AlreadyDone,
            Novelty::Superseded => return GroupFate::Refused(Refusal::Superseded),
            Novelty::Forgotten => return GroupFate::Forgotten,
            Novelty::Fresh => {}
        }
        let refusal = match change {
            GroupChange::Commit { disks, room, .. } if (codec::size(&self.newer.groups) as u64) < *room => {
                commands.record(group.ticket, &subject);
                self.newer.groups.insert(group.attempt, disks.clone());
                return GroupFate::Made;
            }
            GroupChange::Commit { .. } => Refusal::NotReady {
                why: "too many earlier groups of snapshots wait for their disks; `kelpie status` shows which"
                    .into(),
            },
            GroupChange::Refuse(_) | GroupChange::CallOff(_) => Refusal::Superseded,
        };
        // Under another id, which supersedes every attempt that is still on its way.
        commands.record(!group.ticket, &subject);
        GroupFate::Refused(refusal)
    }

    pub(super) fn group_chores(&self) -> impl Iterator<Item = Chore> {
        self.newer.groups.iter().map(|(&attempt, disks)| Chore::FinishGroup { attempt, disks: disks.clone() })
    }
}
