//! Getting a command to a disk's writer from any node. `mod.rs` is the other end.

use kelpie_catalog::Fate;
use kelpie_env::Instant;
use kelpie_inode::{Action, Meta, ReservationChange, Snapshot};
use kelpie_node_api::{Error, Refusal, Ticket};
use kelpie_types::DiskId;

use crate::messages::{Command, Description, Reply, Request, ReservationOutcome, Settle};
use crate::snapshot::OpenSnapshot;
use crate::{Gateway, timeouts};

impl Gateway {
    pub(super) async fn command(
        &self,
        disk: DiskId,
        command: Command,
        deadline: Instant,
    ) -> Result<Reply, Error> {
        let changes = !matches!(command, Command::Describe(_) | Command::CountCommands);
        let delete_ticket = match command {
            // The last snapshot of a deleted disk takes the rest with it.
            Command::Act { ticket, ref action, .. }
                if action.deletes_disk() || matches!(action, Action::DeleteSnapshot { .. }) =>
            {
                Some(ticket)
            }
            Command::DeleteOwnSnapshot { ticket, .. } => Some(ticket),
            _ => None,
        };
        let (request, rt) = (Request { disk, command }, self.rt());
        let mut maybe_done = false;
        while rt.now() < deadline {
            let search_until = deadline.min(self.peers.deadline(timeouts::WRITER_SEARCH));
            match self.logs.call_owner(disk.into(), &request, search_until).await {
                Ok(Reply::Refused(refusal)) => return Err(refusal.into()),
                Ok(Reply::Forgotten) => return Err(Error::Unknown),
                Ok(reply) => return Ok(reply),
                Err(unanswered) => maybe_done |= unanswered.maybe_done && changes,
            }
            // Every disk in the queue for a takeover would otherwise keep asking the catalog, and then its keepers again.
            if (self.peers.is_congested() || self.peers.is_fleet())
                && rt.deadline(deadline, self.own_takeover(disk)).await != Ok(false)
            {
                continue;
            }
            match self
                .catalog
                .fate(disk, deadline.min(rt.now() + self.peers.pause(timeouts::WRITER_SEARCH_CATALOG)))
                .await
            {
                // Its log is gone, so only the catalog can tell whether this very command deleted it.
                Ok(Fate::Dead) if delete_ticket.is_some() && maybe_done => {
                    return match self.catalog.deleted_by(disk, deadline).await {
                        Ok(ticket) if ticket == delete_ticket => Ok(Reply::Done),
                        Ok(Some(_)) => Err(Refusal::NoSuchDisk.into()),
                        Ok(None) | Err(_) => Err(Error::Unknown),
                    };
                }
                Ok(Fate::Dead) => return Err(Refusal::NoSuchDisk.into()),
                // Anybody can ask about such an id, by making up an export's name.
                Ok(Fate::Unissued) if !changes => return Err(Refusal::NoSuchDisk.into()),
                _ => {
                    rt.sleep(
                        self.peers
                            .pause(timeouts::WRITER_SEARCH_RETRY)
                            .min(timeouts::WRITER_SEARCH_RETRY + (deadline - rt.now())),
                    )
                    .await
                }
            }
        }
        Err(if maybe_done { Error::Unknown } else { Error::Unavailable })
    }

    /// Of a disk, or of the snapshots that one has kept through its deletion.
    pub async fn describe(
        &self,
        disk: DiskId,
        settle: Settle,
        deadline: Instant,
    ) -> Result<Description, Error> {
        self.describe_log(disk, settle, deadline).await?.unless_gone()
    }

    /// The same, even of a disk that is gone, and whose snapshots live on only for its clones.
    pub async fn describe_log(
        &self,
        disk: DiskId,
        settle: Settle,
        deadline: Instant,
    ) -> Result<Description, Error> {
        match self.command(disk, Command::Describe(settle), deadline).await? {
            Reply::Described(description) => Ok(*description),
            Reply::Stopped { refusal, .. } => Err(refusal.into()),
            _ => Err(Error::Unavailable),
        }
    }

    /// The `disk_seen` of a new ticket.
    pub async fn commands_seen(&self, disk: DiskId, deadline: Instant) -> Result<u64, Error> {
        match self.command(disk, Command::CountCommands, deadline).await? {
            Reply::Counted(seen) | Reply::Stopped { seen, .. } => Ok(seen),
            _ => Err(Error::Unavailable),
        }
    }

    /// Finds a snapshot, and waits until it can be read from objects.
    pub async fn stored_snapshot(
        &self,
        disk: DiskId,
        name: &str,
        deadline: Instant,
    ) -> Result<(Meta, Snapshot), Error> {
        self.until_stored(disk, |meta| meta.snapshot(name), deadline).await
    }

    /// The same for the one that a clone holds, though it has been deleted, or its disk has.
    pub async fn held_snapshot(
        &self,
        disk: DiskId,
        clone: DiskId,
        deadline: Instant,
    ) -> Result<Snapshot, Error> {
        Ok(self.until_stored(disk, |meta| meta.snapshot_held_for(clone), deadline).await?.1)
    }

    /// Room may have been made a moment ago, so it is refused for lack of that only near the deadline.
    async fn until_stored(
        &self,
        disk: DiskId,
        find: impl Fn(&Meta) -> Option<&Snapshot>,
        deadline: Instant,
    ) -> Result<(Meta, Snapshot), Error> {
        let gives_up =
            |it: &Description| it.is_out_of_space && self.rt().now() + timeouts::WRITER_SEARCH >= deadline;
        let (description, snapshot) = self.await_snapshot(disk, find, deadline, gives_up).await?;
        if snapshot.position > description.settled {
            return Err(Refusal::NoRoomForSnapshot.into());
        }
        Ok((description.meta, snapshot))
    }

    /// Finds a snapshot, and waits until it can be read, from objects or through the disk's writer.
    pub(crate) async fn readable_snapshot(
        &self,
        disk: DiskId,
        name: &str,
        deadline: Instant,
    ) -> Result<OpenSnapshot, Error> {
        let (description, snapshot) =
            self.await_snapshot(disk, |meta| meta.snapshot(name), deadline, |it| it.is_out_of_space).await?;
        let is_stored = snapshot.position <= description.settled;
        let is_of_mirror = description.meta.mirror.is_some();
        let lease = if is_of_mirror {
            Some(Box::pin(self.lease(disk, snapshot.position, deadline)).await)
        } else {
            None
        };
        Ok(OpenSnapshot::new(disk, snapshot, is_stored, lease))
    }

    /// Waits until a snapshot is in objects, or the disk's description `ends_wait` without that.
    async fn await_snapshot(
        &self,
        disk: DiskId,
        find: impl Fn(&Meta) -> Option<&Snapshot>,
        deadline: Instant,
        ends_wait: impl Fn(&Description) -> bool,
    ) -> Result<(Description, Snapshot), Error> {
        let mut settle = Settle::No;
        loop {
            let description =
                self.describe_past_groups(disk, settle, |meta| find(meta).is_some(), deadline).await?;
            let absence =
                if description.meta.is_gone() { Refusal::NoSuchDisk } else { Refusal::NoSuchSnapshot };
            let snapshot = find(&description.meta).ok_or(absence)?.clone();
            if snapshot.position <= description.settled || ends_wait(&description) {
                return Ok((description, snapshot));
            }
            settle = Settle::IfPossible;
        }
    }

    /// `ticket` and `seen` are as for [`kelpie_types::Recent`].
    pub async fn act(
        &self,
        disk: DiskId,
        ticket: u64,
        seen: u64,
        action: Action,
        deadline: Instant,
    ) -> Result<(), Error> {
        self.command(disk, Command::Act { ticket, seen, action, objection: None, is_unused: false }, deadline)
            .await
            .map(drop)
    }

    pub async fn delete_own_snapshot(
        &self,
        disk: DiskId,
        ticket: Ticket,
        name: String,
        deadline: Instant,
    ) -> Result<(), Error> {
        let command = Command::DeleteOwnSnapshot { ticket: ticket.id, seen: ticket.disk_seen, name };
        self.command(disk, command, deadline).await.map(drop)
    }

    pub async fn force_delete(
        &self,
        disk: DiskId,
        ticket: Ticket,
        with_snapshots: bool,
        deadline: Instant,
    ) -> Result<(), Error> {
        let (Ticket { id: ticket, disk_seen: seen, .. }, action) =
            (ticket, Action::Delete { with_snapshots });
        self.command(disk, Command::Act { ticket, seen, action, objection: None, is_unused: true }, deadline)
            .await
            .map(drop)
    }

    /// With an `objection` it is refused, unless a copy of it has been carried out already. A stopped disk can't
    /// tell what a forced detach has changed.
    pub async fn change_reservation(
        &self,
        disk: DiskId,
        ticket: Ticket,
        change: ReservationChange,
        objection: Option<Refusal>,
        deadline: Instant,
    ) -> Result<Option<ReservationOutcome>, Error> {
        let (action, objection) = (Action::Reservation(change), objection.map(Box::new));
        match self
            .command(
                disk,
                Command::Act {
                    ticket: ticket.id,
                    seen: ticket.disk_seen,
                    action,
                    objection,
                    is_unused: false,
                },
                deadline,
            )
            .await?
        {
            Reply::Reservation(outcome) => Ok(Some(*outcome)),
            Reply::Done => Ok(None),
            _ => Err(Error::Unknown),
        }
    }

    /// One step of copying in what a clone inherits.
    pub async fn flatten(&self, disk: DiskId, ticket: Ticket, deadline: Instant) -> Result<(), Error> {
        let command = Command::FlattenUnlessRenamed { seen: ticket.disk_seen };
        self.command(disk, command, deadline).await.map(drop)
    }

    pub async fn reconnect_clients(
        &self,
        disk: DiskId,
        ticket: Ticket,
        deadline: Instant,
    ) -> Result<(), Error> {
        let Ticket { id: ticket, disk_seen: seen, .. } = ticket;
        self.command(disk, Command::ReconnectOnce { ticket, seen }, deadline).await.map(drop)
    }

    /// Lifts a clone's hold on its parent.
    pub async fn release(&self, parent: DiskId, clone: DiskId, deadline: Instant) -> Result<(), Error> {
        match self.act(parent, 0, 0, Action::Release { clone }, deadline).await {
            Err(Error::Refused(Refusal::NoSuchDisk)) => Ok(()),
            // Callers try again until the hold is lifted, and this answer won't change soon.
            stopped @ Err(Error::Refused(Refusal::Stopped { .. })) => {
                self.rt().sleep_until(deadline).await;
                stopped
            }
            outcome => outcome,
        }
    }
}
