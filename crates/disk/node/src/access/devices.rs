//! `disk map` and `unmap`, at the node that is asked, which may be any. A device is a reservation with no socket, whose
//! export only the host's device service is told.

use std::rc::Rc;
use std::time::Duration;

use kelpie_epoch::Feature;
use kelpie_gateway::Settle;
use kelpie_inode::Reservation;
use kelpie_node_api::{
    DeviceCommand, DeviceFailure, DeviceOrder, DeviceOutcome, Error, HostDevice, MappedDevice, OutagePolicy,
    Refusal, ReservationCommand, ReservedExport, Ticket, check_name, device_owner, is_device_owner,
};
use kelpie_peers::{AnyWay, Call, Handling, Kind, policy};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::access::reservations::Reservations;
use crate::access::sockets::Sockets;
use crate::wiring::context::Context;

#[derive(Clone, Serialize, Deserialize)]
struct OrderDevice(DeviceOrder);

impl Call for OrderDevice {
    const KIND: Kind = Kind::OrderDevice;
    const HANDLING: Handling = Handling::Long;
    type Reply = DeviceOutcome;
}

policy!(OrderDevice => AnyWay { timeout: Duration::from_secs(12), silence: Duration::from_secs(1) });

/// Each disk's log has its reservation, and each host's service has its devices.
pub(crate) struct Devices {
    cx: Rc<Context>,
    sockets: Rc<Sockets>,
    reservations: Rc<Reservations>,
}

impl Devices {
    pub fn new(cx: &Rc<Context>, sockets: &Rc<Sockets>, reservations: &Rc<Reservations>) -> Rc<Self> {
        let this =
            Rc::new(Self { cx: cx.clone(), sockets: sockets.clone(), reservations: reservations.clone() });
        cx.peers.serve(&this, Self::pass_to_service);
        this
    }

    async fn pass_to_service(self: Rc<Self>, _: NodeId, OrderDevice(order): OrderDevice) -> DeviceOutcome {
        self.sockets.listeners().map_err(DeviceFailure::Refused)?.order_device(order).await
    }

    pub async fn change(
        &self,
        name: &str,
        command: DeviceCommand,
        ticket: Ticket,
    ) -> Result<Option<MappedDevice>, Error> {
        check_name(name)?;
        ticket.check_is_for(name)?;
        let work = async {
            match command {
                DeviceCommand::Map { node, owner, outage } => {
                    self.map(name, node, device_owner(owner.as_deref()), outage, ticket).await.map(Some)
                }
                DeviceCommand::Unmap { node, owner } => {
                    self.unmap(name, node, owner, ticket).await.map(|()| None)
                }
            }
        };
        self.cx.rt().deadline(self.cx.deadline(), Box::pin(work)).await.unwrap_or(Err(Error::Unknown))
    }

    async fn map(
        &self,
        name: &str,
        node: String,
        owner: String,
        outage: Option<OutagePolicy>,
        ticket: Ticket,
    ) -> Result<MappedDevice, Error> {
        let disk = ticket.disk.ok_or(Refusal::NoSuchDisk)?;
        // A part that is served at a socket is a VM's, whatever its owner is called.
        let held = self.reservation(Some(disk)).await?;
        if held.is_some_and(|held| held.part_at(&node).is_some_and(|part| part.socket.is_some())) {
            return Err(Refusal::Reserved { node }.into());
        }
        // So that a host which can have no device is left no reservation.
        self.order(&node, DeviceOrder::Check { name: name.into(), disk })
            .await?
            .map_err(|(DeviceFailure::Refused(why) | DeviceFailure::Unknown(why))| refusal(&node, why))?;
        let attach = ReservationCommand::Attach {
            node: node.clone(),
            owner: Some(owner),
            socket: None,
            machine: None,
            outage,
            force: false,
        };
        let grant =
            Box::pin(self.reservations.change(name, attach, ticket, None)).await?.ok_or(Error::Unknown)?;
        let mapped = self.order(&node, DeviceOrder::Map { name: name.into(), export: grant.export }).await;
        match mapped.map_err(|_| Error::Unknown)? {
            Ok(Some(HostDevice { path, size })) => Ok(MappedDevice { device: path, node, size }),
            failure => {
                tracing::warn!(disk = name, node, ?failure, "a disk is reserved, but has no device yet");
                Err(Error::Unknown)
            }
        }
    }

    /// The device goes first, since only the host knows whether it is in use.
    async fn unmap(
        &self,
        name: &str,
        node: String,
        owner: Option<String>,
        ticket: Ticket,
    ) -> Result<(), Error> {
        let held = self.reservation(ticket.disk).await?;
        let held = held.filter(|held| held.owner.as_deref().is_some_and(is_device_owner));
        let token = held
            .as_ref()
            .and_then(|held| held.part_at(&node))
            .filter(|it| it.socket.is_none())
            .map(|it| it.token);
        let is_anothers =
            |owner: &String| held.is_some_and(|held| held.owner != Some(device_owner(Some(owner))));
        if token.is_some() && owner.as_ref().is_some_and(is_anothers) {
            return Err(Refusal::Reserved { node }.into());
        }
        let export =
            ticket.disk.zip(token).map(|(disk, token)| ReservedExport { disk: DiskId(disk), token }.name());
        let order = DeviceOrder::Unmap { name: name.into(), disk: ticket.disk, export };
        let was_removed = match self.order(&node, order).await? {
            Ok(removed) => removed.is_some(),
            Err(DeviceFailure::Refused(why)) => return Err(refusal(&node, why).into()),
            Err(DeviceFailure::Unknown(cause)) => {
                tracing::warn!(disk = name, node, cause, "a device may not have been removed");
                return Err(Error::Unknown);
            }
        };
        if token.is_none() {
            return if was_removed || ticket.disk.is_some() {
                Ok(())
            } else {
                Err(Refusal::NoSuchDisk.into())
            };
        }
        // The ticket is older than the look at the reservation, so this ends no later one.
        let detach = ReservationCommand::Detach { node, force: false };
        let detached = Box::pin(self.reservations.change(name, detach, ticket, None)).await;
        detached.map(drop).map_err(|error| if was_removed { Error::Unknown } else { error })
    }

    async fn reservation(&self, disk: Option<u64>) -> Result<Option<Reservation>, Error> {
        let Some(disk) = disk else { return Ok(None) };
        Ok(self.cx.gateway.describe(DiskId(disk), Settle::No, self.cx.deadline()).await?.meta.reservation)
    }

    /// A refusal means that it wasn't sent.
    async fn order(&self, node: &str, order: DeviceOrder) -> Result<DeviceOutcome, Refusal> {
        let view = self.cx.peers.view();
        let id = view.named(node).ok_or(Refusal::NoSuchNode)?.id;
        if !view.node_supports(id, Feature::Devices) {
            return Err(refusal(node, "its release has no devices; upgrade it".into()));
        }
        let reply = self.cx.peers.call(id, OrderDevice(order)).await;
        Ok(reply.unwrap_or_else(|cause| Err(DeviceFailure::Unknown(format!("it can't be asked: {cause}")))))
    }
}

fn refusal(node: &str, why: String) -> Refusal {
    Refusal::Device { node: node.into(), why }
}
