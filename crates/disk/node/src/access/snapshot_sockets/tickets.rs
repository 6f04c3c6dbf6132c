//! Keeps a snapshot's attach that was held up from undoing a later detach, and the other way round.
//!
//! Each goes on record in the disk's log, and is superseded if the other has since its ticket. Two of a kind don't
//! supersede each other, since many VMs may start or stop at once.

use std::rc::Rc;
use std::time::Duration;

use kelpie_gateway::Settle;
use kelpie_inode::Errand;
use kelpie_node_api::{Error, Grantee, Refusal, Ticket};
use kelpie_peers::{AnyWay, Call, Handling, Kind, policy};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use super::SnapshotSockets;
use crate::access::snapshot_sockets::ChangeSnapshotSockets;
use crate::wiring::context::COMMAND_TIMEOUT;

const SILENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChangeSocketsByTicket(ChangeSnapshotSockets, Ticket, Option<Grantee>);

impl Call for ChangeSocketsByTicket {
    const KIND: Kind = Kind::ChangeSocketsByTicket;
    const HANDLING: Handling = Handling::Long;
    type Reply = Result<Option<String>, Error>;
}

policy!(ChangeSocketsByTicket, ChangeSnapshotSockets => AnyWay { timeout: COMMAND_TIMEOUT, silence: SILENCE });

impl ChangeSnapshotSockets {
    /// The disk's name, and the snapshot's.
    fn names(&self) -> Result<(&str, &str), Refusal> {
        let (Self::Open { name, .. } | Self::Close { name, .. }) = self;
        kelpie_node_api::check_export_name(name)?;
        name.split_once('@').ok_or(Refusal::NoSuchSnapshot)
    }
}

impl SnapshotSockets {
    pub(super) async fn ask_node(
        &self,
        node: &str,
        ticket: Ticket,
        asker: Option<Grantee>,
        change: ChangeSnapshotSockets,
    ) -> Result<Option<String>, Error> {
        ticket.check_is_for(change.names()?.0)?;
        let view = self.cx.peers.view();
        let node = view.named(node).ok_or(Refusal::NoSuchNode)?.id;
        let reply = self.cx.peers.call(node, ChangeSocketsByTicket(change, ticket, asker)).await;
        reply.map_err(|_| Error::Unknown)?
    }

    pub(super) async fn change_sockets_by_ticket(
        self: Rc<Self>,
        _: NodeId,
        ChangeSocketsByTicket(change, ticket, asker): ChangeSocketsByTicket,
    ) -> Result<Option<String>, Error> {
        self.locks.borrow_mut().retain(|_, lock| Rc::strong_count(lock) > 1);
        let lock = self.locks.borrow_mut().entry(ticket.disk).or_default().clone();
        let _locked = lock.lock().await;
        self.spend_ticket(&change, ticket).await?;
        self.change_sockets_for(asker, change).await
    }

    async fn spend_ticket(&self, change: &ChangeSnapshotSockets, ticket: Ticket) -> Result<(), Error> {
        let ((name, snapshot), deadline) = (change.names()?, self.cx.deadline());
        if self.cx.catalog.look_up(name, deadline).await?.map(|disk| disk.id) != ticket.disk {
            return Err(Refusal::Superseded.into());
        }
        // The sockets of a disk that is gone or stopped can still be closed, and none can be opened.
        let Some(disk) = ticket.disk.map(DiskId) else { return Ok(()) };
        if self.nameless.is_log_gone(disk).await {
            return Ok(());
        }
        let description = match self.cx.gateway.describe(disk, Settle::No, deadline).await {
            Err(Error::Refused(_)) => return Ok(()),
            description => description?,
        };
        let opens = matches!(change, ChangeSnapshotSockets::Open { .. });
        let errand = |opens| Errand::SnapshotSockets { node: self.cx.peers.me().0, snapshot, opens };
        if description.meta.may_have_run_since(errand(!opens), ticket.disk_seen) {
            return Err(Refusal::Superseded.into());
        }
        // On full drives a log takes only so many commands, and those that make room need them.
        if description.is_out_of_space {
            return Ok(());
        }
        self.cx
            .gateway
            .act(disk, ticket.id, description.meta.recent.count(), errand(opens).record(), deadline)
            .await
    }
}
