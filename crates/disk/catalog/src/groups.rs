//! Asking for the decision on a group of snapshots. `shard/groups.rs` is the shard's side.

use kelpie_env::Instant;
use kelpie_log::Unanswered;
use kelpie_types::{DiskId, Group};

use crate::client::{MISMATCH, shard_of_disk};
use crate::messages::{Answer, Change, Query};
use crate::shard::GroupChange;
use crate::{Catalog, GroupFate};

/// The groups that a shard remembers may take this part of its checkpoint.
const CHECKPOINT_SHARE: usize = 128;

impl Catalog {
    async fn decide(
        &self,
        group: Group,
        change: GroupChange,
        deadline: Instant,
    ) -> Result<GroupFate, Unanswered> {
        match self.ask(shard_of_disk(group.leader), Query::Change(Change::Group(change)), deadline).await? {
            Answer::Group(fate) => Ok(fate),
            _ => Err(MISMATCH),
        }
    }

    /// Makes the group, unless it has been called off. Each of its `disks` must have committed its snapshot.
    pub async fn commit_group(
        &self,
        group: Group,
        disks: Vec<DiskId>,
        deadline: Instant,
    ) -> Result<GroupFate, Unanswered> {
        assert_eq!(disks.first(), Some(&group.leader), "a group is forgotten where it was decided");
        let room = (self.peers.rt().bounds().checkpoint_bytes / CHECKPOINT_SHARE) as u64;
        self.decide(group, GroupChange::Commit { group, disks, room }, deadline).await
    }

    /// Makes sure that no copy of the command, nor any earlier attempt at it, is made from now on.
    pub async fn refuse_group(&self, group: Group, deadline: Instant) -> Result<GroupFate, Unanswered> {
        self.decide(group, GroupChange::Refuse(group), deadline).await
    }

    /// The same, for a disk that has one of its snapshots pending. Full keepers don't hold this back.
    pub async fn call_off_group(&self, group: Group, deadline: Instant) -> Result<GroupFate, Unanswered> {
        self.decide(group, GroupChange::CallOff(group), deadline).await
    }

    /// Ends a [`Chore::FinishGroup`](crate::Chore::FinishGroup).
    pub async fn forget_group(
        &self,
        leader: DiskId,
        attempt: u64,
        deadline: Instant,
    ) -> Result<(), Unanswered> {
        self.change(leader, Change::ForgetGroup { attempt }, deadline).await
    }
}
