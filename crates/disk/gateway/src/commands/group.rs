//! A disk's part in a group of snapshots, at its writer and from any node. `node/disks/groups.rs` has the protocol.

use kelpie_catalog::GroupFate;
use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_inode::{Action, Meta, Verdict};
use kelpie_log::{Claim, Deposed};
use kelpie_node_api::{Error, PATIENCE, Refusal};
use kelpie_types::{DiskId, Group};

use super::decide::Proposal;
use crate::disk::Disk;
use crate::messages::{Command, Cut, Description, GroupStep, Reply, Settle};
use crate::session::Session;
use crate::{Gateway, timeouts};

/// One disk's snapshot in a group.
pub struct GroupPart {
    pub disk: DiskId,
    /// The `disk_seen` of its ticket.
    pub seen: u64,
    /// An [`Action::GroupSnapshot`].
    pub action: Action,
}

impl Gateway {
    async fn step(&self, part: &GroupPart, step: GroupStep, deadline: Instant) -> Result<Reply, Error> {
        self.command(
            part.disk,
            Command::Group { seen: part.seen, action: part.action.clone(), step },
            deadline,
        )
        .await
    }

    /// Gives the disk a writer that is ready for the next two steps. It changes nothing.
    pub async fn check_for_group(&self, part: &GroupPart, deadline: Instant) -> Result<(), Error> {
        self.step(part, GroupStep::Check, deadline).await.map(drop)
    }

    pub async fn pause_for_group(&self, part: &GroupPart, deadline: Instant) -> Result<Cut, Error> {
        match self.step(part, GroupStep::Pause, deadline).await? {
            Reply::Paused(cut) => Ok(cut),
            _ => Err(Error::Unavailable),
        }
    }

    /// Commits a pending snapshot, unless the disk has changed since the cut. Either way its pause ends.
    pub async fn take_for_group(&self, part: &GroupPart, cut: Cut, deadline: Instant) -> Result<(), Error> {
        self.step(part, GroupStep::Take(cut), deadline).await.map(drop)
    }

    /// Succeeds once the disk has neither a pause nor a pending snapshot for this attempt.
    pub async fn end_group(
        &self,
        disk: DiskId,
        attempt: u64,
        is_made: bool,
        deadline: Instant,
    ) -> Result<(), Error> {
        match self.act(disk, 0, 0, Action::EndGroup { attempt, is_made }, deadline).await {
            Err(Error::Refused(Refusal::NoSuchDisk)) => Ok(()),
            outcome => outcome,
        }
    }

    /// A description that lacks no snapshot which was made before the call, or else one that `suffices`.
    pub async fn describe_snapshots(
        &self,
        disk: DiskId,
        suffices: impl Fn(&Meta) -> bool,
        deadline: Instant,
    ) -> Result<Description, Error> {
        self.describe_past_groups(disk, Settle::No, suffices, deadline).await?.unless_gone()
    }

    /// A pending snapshot may be listed on another disk already. Its writer finds out within seconds.
    pub(crate) async fn describe_past_groups(
        &self,
        disk: DiskId,
        settle: Settle,
        suffices: impl Fn(&Meta) -> bool,
        deadline: Instant,
    ) -> Result<Description, Error> {
        let mut description = self.describe_log(disk, settle, deadline).await?;
        let pending = Vec::from_iter(description.meta.pending_groups());
        while pending.iter().any(|it| description.meta.is_pending(it.attempt)) && !suffices(&description.meta)
        {
            self.rt().sleep(timeouts::GROUP_POLL).await;
            description = self.describe_log(disk, settle, deadline).await?;
        }
        Ok(description)
    }
}

impl Cut {
    pub(super) fn still_holds(self, session: &Session) -> bool {
        (self.session == session.number && !session.state().may_have_changed_since(self.position))
            || broken(Rule::IgnoreCuts)
    }
}

impl Disk {
    pub(super) async fn take_group_step(
        &self,
        session: &Session,
        seen: u64,
        action: Action,
        step: GroupStep,
    ) -> Result<Reply, Deposed> {
        let attempt = action.group_attempt().expect("the request is well formed");
        let proposal = Proposal::new(attempt, seen, action);
        let vet = || proposal.vet(&session.head(), &session.rt);
        match step {
            GroupStep::Check => {
                session.admit_command(Claim::Grow).await?;
                session.outlast_groups(&proposal.action).await?;
                session.writer.confirm().await?;
                let verdict = vet();
                session.commit_commands().await?;
                Ok(verdict.map_or_else(Reply::Refused, |_| Reply::Done))
            }
            GroupStep::Pause => {
                // A late copy of this message must hold nobody up. A refusal is left to the next step.
                if vet() == Ok(Verdict::Append) && !broken(Rule::IgnoreCuts) {
                    let barrier = self.order.barrier();
                    let _ = session.rt.timeout(timeouts::SNAPSHOT_BARRIER, barrier.reached()).await;
                    self.order.pause.begin(&session.rt, attempt).await;
                }
                Ok(Reply::Paused(Cut { session: session.number, position: session.writer.last() }))
            }
            GroupStep::Take(cut) => self.act(session, Proposal { cut: Some(cut), ..proposal }).await,
        }
    }

    /// Ends the pending snapshots whose maker has gone silent. It never returns.
    pub(crate) async fn settle_groups(&self, session: &Session) {
        let (commanded, peers) = (&session.signals.commanded, &self.gateway.peers);
        let is_pending = |group: &Group| session.head().is_pending(group.attempt);
        loop {
            let some = || Some(Vec::from_iter(session.head().pending_groups())).filter(|it| !it.is_empty());
            let groups = commanded.until(some).await;
            let have_ended = commanded.until(|| (!groups.iter().any(is_pending)).then_some(()));
            let _ = session.rt.timeout(peers.timeout(timeouts::GROUP_GRACE), have_ended).await;
            for group in groups.into_iter().filter(is_pending) {
                let fate = self.gateway.catalog.call_off_group(group, session.rt.now() + PATIENCE).await;
                // If it has been told meanwhile, the catalog may have forgotten the group since.
                if let Some(fate) = fate.ok().filter(|_| is_pending(&group)) {
                    session.append_action(Action::EndGroup {
                        attempt: group.attempt,
                        is_made: fate == GroupFate::Made,
                    });
                }
            }
        }
    }
}

impl Session {
    /// Waits until no pending snapshot is in the action's way.
    pub(super) async fn outlast_groups(&self, action: &Action) -> Result<(), Deposed> {
        let is_clear = || (!self.head().awaits_group(action)).then_some(());
        match is_clear() {
            Some(()) => Ok(()),
            None => self.while_writer(self.signals.commanded.until(is_clear)).await,
        }
    }
}
