//! Snapshots of several disks, all of one instant or none. Each step begins once every disk has answered the last.
//!
//! 1. **Check.** Each disk gets a writer, which says whether it would take the snapshot.
//! 2. **Pause.** Each holds its guest's writes back for a moment, and gives its *cut*: how far its log has got.
//! 3. **Take.** Each logs a pending snapshot if it is unchanged since its cut, and lets its guest go on.
//! 4. **Commit.** One record in the catalog makes them all.
//! 5. **Finish.** Each shows its snapshot, and the catalog forgets the group.
//!
//! So every disk is as its snapshot from its cut until its third step, and those times all include the end of the
//! second. If this node dies, the pauses run out, disks with a pending snapshot ask the catalog, and that does the fifth.

use std::cell::Cell;
use std::time::Duration;

use futures::future::{join, join_all, try_join_all};
use kelpie_catalog::GroupFate;
use kelpie_env::Instant;
use kelpie_epoch::Feature;
use kelpie_gateway::GroupPart;
use kelpie_inode::Action;
use kelpie_node_api::{DiskCommand, Error, GroupMember, Refusal, SnapshotGroup};
use kelpie_types::{DiskId, Group, Recent};

use super::Disks;

/// A disk that isn't told of a group's end in this time finds out by itself.
const FINISH_WAIT: Duration = Duration::from_secs(1);
/// For the catalog, beyond the command's own time. Without its answer the outcome is unknown.
const DECISION_WAIT: Duration = Duration::from_secs(3);

/// Of the groups that were asked of this node.
#[derive(Default)]
pub(crate) struct GroupCounts {
    pub made: Cell<u64>,
    pub interrupted: Cell<u64>,
}

impl Disks {
    pub async fn create_snapshots(&self, asked: SnapshotGroup) -> Result<(), Error> {
        asked.check()?;
        if let [GroupMember { disk, snapshot, ticket }] = &asked.snapshots[..] {
            let command =
                DiskCommand::CreateLabelledSnapshot { snapshot: snapshot.clone(), labels: asked.labels };
            return self.execute(disk, command, *ticket, None).await;
        }
        self.check_allows(Feature::SnapshotGroups)?;
        let (group, parts) = self.plan_group(asked)?;
        let (catalog, deadline) = (&self.cx.catalog, self.cx.deadline());
        let last_deadline = deadline + DECISION_WAIT;
        let disks = Vec::from_iter(parts.iter().map(|part| part.disk));

        let checks = try_join_all(parts.iter().map(|part| self.cx.gateway.check_for_group(part, deadline)));
        let (fate, cause) = match checks.await {
            Err(Error::Refused(refusal)) => (catalog.refuse_group(group, last_deadline).await, Some(refusal)),
            Err(Error::Unavailable | Error::Unknown) => return Err(Error::Unavailable),
            Ok(_) => match self.take_pending(&parts, deadline).await {
                Ok(()) => (catalog.commit_group(group, disks.clone(), last_deadline).await, None),
                // Only this call could commit the attempt, so its disks needn't wait for the catalog.
                Err(refusal) => {
                    let ending = self.end_group(group.attempt, &disks, false, self.finish_deadline());
                    (join(catalog.refuse_group(group, last_deadline), ending).await.0, Some(refusal))
                }
            },
        };
        let fate = fate.map_err(|_| Error::Unknown)?;
        if fate == GroupFate::Made {
            self.groups.made.update(|count| count + 1);
            self.finish_group(group.attempt, &disks, self.finish_deadline()).await;
        } else if cause.is_none() {
            self.end_group(group.attempt, &disks, false, self.finish_deadline()).await;
        }
        match fate {
            GroupFate::Made | GroupFate::AlreadyDone => Ok(()),
            GroupFate::Refused(refusal) => Err(cause.unwrap_or(refusal).into()),
            GroupFate::Forgotten => Err(Error::Unknown),
        }
    }

    /// The parts are in the order of their disks' ids.
    fn plan_group(&self, asked: SnapshotGroup) -> Result<(Group, Vec<GroupPart>), Refusal> {
        let (ticket, SnapshotGroup { snapshots, labels }) = (Recent::id_of(&asked), asked);
        let with_id = |member: GroupMember| {
            member.ticket.check_is_for(&member.disk)?;
            Ok((DiskId(member.ticket.disk.ok_or(Refusal::NoSuchDisk)?), member))
        };
        let mut members = snapshots.into_iter().map(with_id).collect::<Result<Vec<_>, Refusal>>()?;
        members.sort_by_key(|&(disk, _)| disk);
        // A disk was renamed between two of the tickets.
        if !members.is_sorted_by(|one, next| one.0 < next.0) {
            return Err(Refusal::Superseded);
        }
        let (&(leader, ref first), rt) = (&members[0], self.cx.rt());
        let (name, seen) = (Recent::id_of(&first.snapshot), first.ticket.catalog_seen);
        let (group, created) = (Group { attempt: rt.random(), leader, name, ticket, seen }, rt.unix_time());
        let part = |(disk, GroupMember { snapshot: name, ticket, .. })| {
            let action = Action::GroupSnapshot { name, created, labels: labels.clone(), group };
            GroupPart { disk, seen: ticket.disk_seen, action }
        };
        Ok((group, members.into_iter().map(part).collect()))
    }

    /// The second and third steps.
    async fn take_pending(&self, parts: &[GroupPart], deadline: Instant) -> Result<(), Refusal> {
        let gateway = &self.cx.gateway;
        let steps = async {
            let cuts = try_join_all(parts.iter().map(|part| gateway.pause_for_group(part, deadline))).await?;
            try_join_all(
                parts.iter().zip(cuts).map(|(part, cut)| gateway.take_for_group(part, cut, deadline)),
            )
            .await
        };
        match steps.await {
            Ok(_) => Ok(()),
            Err(Error::Refused(Refusal::Interrupted) | Error::Unavailable | Error::Unknown) => {
                self.groups.interrupted.update(|count| count + 1);
                Err(Refusal::Interrupted)
            }
            Err(Error::Refused(refusal)) => Err(refusal),
        }
    }

    fn finish_deadline(&self) -> Instant {
        self.cx.rt().now() + FINISH_WAIT
    }

    /// Says whether every disk has heard.
    async fn end_group(&self, attempt: u64, disks: &[DiskId], is_made: bool, deadline: Instant) -> bool {
        let ends = disks.iter().map(|&disk| self.cx.gateway.end_group(disk, attempt, is_made, deadline));
        join_all(ends).await.iter().all(Result::is_ok)
    }

    /// The last step. Whatever fails here is a chore of the catalog's.
    pub(super) async fn finish_group(&self, attempt: u64, disks: &[DiskId], deadline: Instant) {
        if self.end_group(attempt, disks, true, deadline).await {
            let _ = self.cx.catalog.forget_group(disks[0], attempt, deadline).await;
        }
    }
}
