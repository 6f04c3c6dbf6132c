//! Making a disk: an id from the catalog, its labels, a hold on the parent if it is a clone, its log, and only
//! then its name. A maker that dies halfway leaves a reservation, which the catalog's owner buries. That lifts the hold,
//! and with it ends the snapshot that was taken for the clone of a disk.

use std::time::Duration;

use kelpie_env::Instant;
use kelpie_gateway::Settle;
use kelpie_inode::{Action, Meta};
use kelpie_log::CreateError;
use kelpie_membership::Request;
use kelpie_node_api::{
    DiskSummary, Error, Labels, Parent, Refusal, Ticket, check_export_name, check_new_labels, check_size,
};
use kelpie_types::{DiskId, codec};

use super::Disks;

const RETRY: Duration = Duration::from_millis(100);

/// All that a new disk is to be. It is a clone if it has a source.
pub(super) struct Order<'a> {
    pub name: &'a str,
    /// `NAME` or `NAME@SNAP`.
    pub source: Option<String>,
    pub size: Option<u64>,
    pub labels: Labels,
    pub ticket: Ticket,
    /// Of the token that asks.
    pub prefix: Option<&'a str>,
}

impl Order<'_> {
    /// A clone may be larger than its source, and never smaller.
    fn draft(&self, parent: Option<Parent>, size_min: u64, created: u64) -> Result<DiskSummary, Refusal> {
        let size = self.size.unwrap_or(size_min);
        check_size(size)?;
        if size < size_min {
            return Err(Refusal::WouldShrink { size: size_min });
        }
        Ok(DiskSummary { name: self.name.into(), size, parent, created, ..DiskSummary::default() })
    }
}

impl Disks {
    pub(super) async fn create(&self, order: Order<'_>) -> Result<(), Error> {
        check_new_labels(&order.labels)?;
        order.source.as_deref().map_or(Ok(()), check_export_name)?;
        let outcome = match &order.source {
            Some(source) => self.create_clone(&order, source).await,
            None => self.create_empty(&order).await,
        };
        self.settle_creation(order.name, order.ticket, outcome).await
    }

    async fn create_empty(&self, order: &Order<'_>) -> Result<(), Error> {
        let (draft, deadline) = (order.draft(None, 0, self.cx.rt().unix_time())?, self.cx.deadline());
        let blank = async |disk| Ok(Meta::new(disk, draft.size));
        while !self.try_to_make(order, &draft, deadline, &blank).await? {}
        Ok(())
    }

    async fn create_clone(&self, order: &Order<'_>, source: &str) -> Result<(), Error> {
        let (gateway, rt, deadline) = (&self.cx.gateway, self.cx.rt(), self.cx.deadline());
        let (parent_name, snapshot_name) = source.split_once('@').unwrap_or((source, ""));
        let parent = DiskId(self.cx.find_disk(parent_name, deadline).await?.id);
        let origin = Parent { id: parent.0, disk: parent_name.into(), snapshot: snapshot_name.into() };
        loop {
            // What was seen of the parent comes from before the reservation. So if that is buried and
            // its hold lifted, the parent will refuse the hold should it arrive late.
            let (meta, named) = if snapshot_name.is_empty() {
                self.check_can_provision()?;
                (gateway.describe(parent, Settle::No, deadline).await?.meta, None)
            } else {
                let (meta, snapshot) = gateway.stored_snapshot(parent, snapshot_name, deadline).await?;
                (meta, Some(snapshot))
            };
            // The ticket is only for the clone's name. The source may have been renamed for somebody else.
            self.cx.check_is_called(parent, parent_name, deadline).await?;
            let source_size = named.as_ref().map_or(meta.size, |snapshot| snapshot.size);
            let draft = order.draft(Some(origin.clone()), source_size, rt.unix_time())?;
            let hold = async |clone| {
                let action = match &named {
                    Some(snapshot) => Action::Hold { snapshot: snapshot.position, clone },
                    None => Action::HoldPresent { clone, created: draft.created },
                };
                gateway.act(parent, rt.random(), meta.recent.count(), action, deadline).await?;
                let snapshot = match named {
                    Some(snapshot) => snapshot,
                    None => match gateway.held_snapshot(parent, clone, deadline).await {
                        Ok(snapshot) if snapshot.size == source_size => snapshot,
                        // The source has changed its size, or the reservation has lapsed.
                        Ok(_) | Err(Error::Refused(Refusal::NoSuchSnapshot)) => {
                            return Err(Refusal::Superseded.into());
                        }
                        Err(error) => return Err(error),
                    },
                };
                Ok(Meta { size: draft.size, ..Meta::clone_of(clone, parent, &snapshot) })
            };
            if self.try_to_make(order, &draft, deadline, hold).await? {
                return Ok(());
            }
        }
    }

    /// Makes a refusal final. An earlier try of this very command may have taken the last place, or got its
    /// hold before the snapshot was deleted. Then the command is done, or must be kept from finishing later.
    async fn settle_creation(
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
                    | Refusal::TooManySnapshots { .. }
                    | Refusal::CatalogFull
                    | Refusal::WouldShrink { .. }
                    | Refusal::IsMirror
                    | Refusal::OnlySnapshotsLeft
                    | Refusal::InTrash
                    | Refusal::NotReady { .. }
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
        &Order { ref labels, ticket, prefix, .. }: &Order<'_>,
        draft: &DiskSummary,
        deadline: Instant,
        prepare: impl AsyncFnOnce(DiskId) -> Result<Meta, Error>,
    ) -> Result<bool, Error> {
        if ticket.disk.is_some() {
            return Err(Refusal::NameTaken.into());
        }
        if !labels.is_empty() {
            self.check_can_provision()?;
        }
        let disk = self.cx.catalog.reserve(draft.clone(), prefix, deadline).await?;
        let created = async {
            if !labels.is_empty()
                && !self.cx.catalog.label_draft(disk, labels.clone(), prefix, deadline).await?
            {
                return Err(Refusal::Superseded.into());
            }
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
