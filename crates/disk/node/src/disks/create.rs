//! Making a disk: an id from the catalog, a hold on the parent if it is a clone, its log, and only
//! then its name. A maker that dies halfway leaves a reservation, which the catalog's owner buries.

use std::time::Duration;

use kelpie_env::Instant;
use kelpie_inode::{Action, Meta};
use kelpie_log::CreateError;
use kelpie_membership::Request;
use kelpie_node_api::{DiskSummary, Error, Parent, Refusal, Ticket, check_size};
use kelpie_types::{DiskId, codec};

use super::Disks;

const RETRY: Duration = Duration::from_millis(100);

impl Disks {
    pub(super) async fn create(
        &self,
        name: &str,
        size: u64,
        ticket: Ticket,
        prefix: Option<&str>,
    ) -> Result<(), Error> {
        check_size(size)?;
        let draft = DiskSummary {
            name: name.into(),
            size,
            parent: None,
            created: self.cx.rt().unix_time(),
            ..DiskSummary::default()
        };
        let deadline = self.cx.deadline();
        let blank = async |disk| Ok(Meta::new(disk, size));
        while !self.try_to_make(&draft, ticket, prefix, deadline, &blank).await? {}
        Ok(())
    }

    pub(super) async fn create_clone(
        &self,
        name: &str,
        parent_name: &str,
        snapshot_name: &str,
        ticket: Ticket,
        prefix: Option<&str>,
    ) -> Result<(), Error> {
        let deadline = self.cx.deadline();
        let parent = DiskId(self.cx.find_disk(parent_name, deadline).await?.id);
        loop {
            // What was seen of the parent comes from before the reservation. So if that is buried and
            // its hold lifted, the parent will refuse the hold should it arrive late.
            let (meta, snapshot) = self.cx.gateway.stored_snapshot(parent, snapshot_name, deadline).await?;
            let draft = DiskSummary {
                name: name.into(),
                size: snapshot.size,
                parent: Some(Parent {
                    id: parent.0,
                    disk: parent_name.into(),
                    snapshot: snapshot_name.into(),
                }),
                created: self.cx.rt().unix_time(),
                ..DiskSummary::default()
            };
            let hold = async |clone| {
                let action = Action::Hold { snapshot: snapshot.position, clone };
                self.cx
                    .gateway
                    .act(parent, self.cx.rt().random(), meta.recent.count(), action, deadline)
                    .await?;
                Ok(Meta::clone_of(clone, parent, &snapshot))
            };
            if self.try_to_make(&draft, ticket, prefix, deadline, hold).await? {
                return Ok(());
            }
        }
    }

    /// Makes a refusal final. An earlier try of this very command may have taken the last place, or got its
    /// hold before the snapshot was deleted. Then the command is done, or must be kept from finishing later.
    pub(super) async fn settle_creation(
        &self,
        name: &str,
        ticket: Ticket,
        outcome: Result<(), Error>,
    ) -> Result<(), Error> {
        let may_have_a_rival = matches!(
            outcome,
            Err(Error::Refused(
                Refusal::TooManyDisks { .. }
                    | Refusal::TooManyClones { .. }
                    | Refusal::NoSuchDisk
                    | Refusal::NoSuchSnapshot
                    | Refusal::NoRoomForSnapshot
                    | Refusal::Stopped { .. }
            ))
        );
        // No try with a ticket for a name that was taken gets anywhere.
        let is_done = may_have_a_rival
            && ticket.disk.is_none()
            && self.cx.catalog.refuse(name, ticket, self.cx.deadline()).await?;
        if is_done { Ok(()) } else { outcome }
    }

    /// The catalog has forgotten a disk, which takes three losses. The survey gives it a name again.
    async fn leave_id_to_its_disk(&self, disk: DiskId, deadline: Instant) -> Result<(), Error> {
        tracing::warn!(id = disk.0, "the catalog has lost a disk, and handed its id out again");
        self.cx.catalog.doubt(disk, deadline).await.map_err(|_| Error::Unavailable)?;
        // If the voters can't be had, health isn't ok anyway.
        let _ = self.cx.membership.request(Request::ReportLoss).await;
        Ok(())
    }

    /// One try, under an id of its own: a log must never be created twice. `false` means try again.
    async fn try_to_make(
        &self,
        draft: &DiskSummary,
        ticket: Ticket,
        prefix: Option<&str>,
        deadline: Instant,
        prepare: impl AsyncFnOnce(DiskId) -> Result<Meta, Error>,
    ) -> Result<bool, Error> {
        if ticket.disk.is_some() {
            return Err(Refusal::NameTaken.into());
        }
        let disk = self.cx.catalog.reserve(draft.clone(), prefix, deadline).await?;
        let created = async {
            let state = codec::encode(&prepare(disk).await?);
            Ok(self.cx.logs.create(disk.into(), state).await)
        };
        let error = match created.await {
            Ok(Ok(())) => {
                let published = self.cx.catalog.publish(disk, &draft.name, ticket, deadline).await;
                return published.unwrap_or(Err(Error::Unknown));
            }
            Ok(Err(CreateError::Exists)) => {
                return self.leave_id_to_its_disk(disk, deadline).await.map(|()| false);
            }
            Ok(Err(CreateError::Unavailable)) => Error::Unavailable,
            Err(error) => error,
        };
        let _ = self.cx.catalog.abandon(disk, deadline).await;
        match error {
            Error::Refused(refusal) if refusal != Refusal::Superseded => Err(refusal.into()),
            _ => {
                self.cx.rt().sleep(RETRY).await;
                Ok(false)
            }
        }
    }
}
