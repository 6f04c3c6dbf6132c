//! What all of a node's parts need: the layers below them, and the way to the other threads.
//!
//! It knows no part, and holds none of their state.

use std::rc::Rc;
use std::time::Duration;

use kelpie_catalog::Catalog;
use kelpie_env::{Folder, Instant, Remote, Rt};
use kelpie_epoch::View;
use kelpie_gateway::Gateway;
use kelpie_log::Logs;
use kelpie_membership::{Membership, OrderTicket, Request, RequestError};
use kelpie_node_api::{DiskSummary, Error, Refusal, Ticket, check_name, prefix_reaches};
use kelpie_peers::Peers;
use kelpie_types::{DiskId, NodeId};

use super::holder_thread::HolderThread;
use super::keeper_thread::RemoteKeeper;
use super::shards::Shards;

/// How long a command waits for the cluster.
pub(crate) const COMMAND_TIMEOUT: Duration = kelpie_node_api::PATIENCE;

pub(crate) struct Context {
    pub membership: Membership,
    pub peers: Peers,
    pub folder: Rc<dyn Folder>,
    pub keeper: RemoteKeeper,
    pub logs: Logs,
    pub holder: Remote<HolderThread>,
    pub catalog: Rc<Catalog>,
    /// The first shard.
    pub gateway: Rc<Gateway>,
    pub shards: Shards,
}

pub(crate) fn id_of(view: &View, name: &str) -> Result<NodeId, Refusal> {
    view.named(name).map(|member| member.id).ok_or(Refusal::NoSuchNode)
}

pub(crate) fn error_of(error: RequestError) -> Error {
    match error {
        RequestError::Unavailable => Error::Unavailable,
        RequestError::Unknown => Error::Unknown,
        RequestError::Superseded => Refusal::Superseded.into(),
        RequestError::Refused(why) => Refusal::Unsafe { why }.into(),
    }
}

impl Context {
    pub fn rt(&self) -> &Rt {
        self.peers.rt()
    }

    /// When a command that begins now must end.
    pub fn deadline(&self) -> Instant {
        self.rt().now() + COMMAND_TIMEOUT
    }

    /// A shutdown has begun, so no more logs are to be taken over.
    pub fn is_stopping(&self) -> bool {
        self.shards.are_stopping()
    }

    pub async fn find_disk(&self, name: &str, deadline: Instant) -> Result<DiskSummary, Error> {
        check_name(name)?;
        Ok(self.catalog.look_up(name, deadline).await?.ok_or(Refusal::NoSuchDisk)?)
    }

    /// For a step that goes by a disk's id, once it has read the disk's count of commands. A rename that this doesn't
    /// show has yet to reach the disk's log, and will supersede the step there.
    pub async fn check_is_called(&self, disk: DiskId, name: &str, deadline: Instant) -> Result<(), Error> {
        let (found, _) = self.catalog.look_up_for_ticket(name, deadline).await?;
        if found.is_some_and(|it| it.id == disk.0) { Ok(()) } else { Err(Refusal::NoSuchDisk.into()) }
    }

    /// The same for a step that has no name, and only needs the disk to be within the prefix of the token that asks.
    pub async fn check_is_within(
        &self,
        disk: DiskId,
        prefix: Option<&str>,
        deadline: Instant,
    ) -> Result<(), Error> {
        let Some(prefix) = prefix else { return Ok(()) };
        let name = self.catalog.names(vec![disk], deadline).await.remove(&disk).ok_or(Error::Unavailable)?;
        if !prefix_reaches(prefix, &name) {
            return Err(Refusal::NoSuchDisk.into());
        }
        self.check_is_called(disk, &name, deadline).await
    }

    pub fn blank_ticket(&self, name: &str) -> Ticket {
        let id = self.rt().random() >> (u64::BITS - f64::MANTISSA_DIGITS);
        Ticket { id, name_checksum: Ticket::checksum_of(name), ..Ticket::default() }
    }

    /// Gives the voters an order.
    pub async fn request(&self, request: Request, ticket: OrderTicket) -> Result<(), Error> {
        self.membership.request_as_of(request, ticket).await.map_err(error_of)
    }
}
