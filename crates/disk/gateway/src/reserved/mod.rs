//! Serving a disk that is reserved for a VM.
//!
//! A tool's client is one attachment, and dies with it. A VM's [`Connection`] lasts for as long as
//! its node's part in the reservation does, and makes an attachment whenever it needs one. So it survives
//! losing the log to the other node of a migration, or to a command.
//!
//! | For                                               | See          |
//! |---------------------------------------------------|--------------|
//! | opening an export, and who may use the disk       | this file    |
//! | a VM's requests                                   | `connection` |
//! | getting each of them to the writer                | `router`     |
//! | what the two nodes of a migration ask each other  | `migration`  |
//! | writes that the other node may have overtaken     | `doubts`     |
//! | `attach`, `migrate` and `detach`, at the writer   | `commands`   |
//! | a disk that grows under a connection that is idle | `growth`     |

mod commands;
mod connection;
mod doubts;
mod growth;
mod migration;
mod router;

use std::cell::RefCell;
use std::rc::{Rc, Weak};

pub(crate) use connection::{Connection, PackedConnection};
use kelpie_env::Instant;
use kelpie_inode::{Action, Meta, Part, RelayChange, RelayRecord, Reservation, Server};
use kelpie_node_api::{Error, Refusal, Relay, RelayFault, ReservedExport, Token};
use kelpie_types::{Life, LogId, Position};
use serde::{Deserialize, Serialize};

use self::router::Router;
use crate::disk::Disk;
use crate::{Gateway, Settle, timeouts};

/// What a connection shows to get onto a reserved disk. Once it has stopped being good, it never is again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pass {
    token: Token,
    pub part: Position,
    /// Who served the part when the connection was opened, and the process that it was opened at.
    /// If any other has served it since, the VM has connected there, and this connection is a relic.
    opened_after: Server,
    opened_at: Life,
    /// The id and the [`Relay::writer`] of the relay that it is for, if any.
    relay: Option<(u64, u64)>,
}

impl Pass {
    fn find(self, meta: &Meta) -> Option<(&Reservation, &Part)> {
        let part = meta.part_for(self.token).filter(|part| part.id == self.part)?;
        let is_served_here =
            [self.opened_after, self.opened_after.succeeded_by(self.opened_at)].contains(&part.server);
        let is_named = self.relay.is_none_or(|(id, _)| part.names_relay(id));
        meta.reservation.as_ref().zip(Some(part)).filter(|_| is_served_here && is_named)
    }

    pub fn writer(self) -> Option<u64> {
        self.relay.map(|(_, writer)| writer)
    }
}

/// Whether a client with this pass, or a tool, may use the disk.
pub(crate) fn admit(meta: &Meta, pass: Option<Pass>) -> Result<(), Refusal> {
    match (pass, &meta.reservation) {
        (None, None) => Ok(()),
        (None, Some(reservation)) => Err(reservation.refusal()),
        (Some(pass), _) => pass.find(meta).map(drop).ok_or(Refusal::ExportEnded),
    }
}

impl Gateway {
    pub(crate) fn serve_reservations(self: &Rc<Self>) {
        self.peers.serve_by_disk(self, |it: &migration::ForwardedRead| Some(it.disk), Self::read_for);
        self.peers.serve_by_disk(self, |it: &migration::IsThrottled| Some(it.disk), Self::is_throttled_for);
        self.peers.serve_by_disk(self, |it: &migration::HandOver| Some(it.disk), Self::hand_over);
        self.peers.serve_by_disk(self, |it: &commands::HasClient| Some(it.disk), Self::has_client);
        self.peers.serve_by_disk(self, |it: &growth::HasGrown| Some(it.disk), Self::note_growth);
    }

    /// Asks the disk's writer, and doesn't take the log. So a wrong token disturbs nobody.
    pub(crate) async fn look_up(&self, export: ReservedExport, deadline: Instant) -> Result<Meta, Error> {
        match self.describe(export.disk, Settle::No, deadline).await {
            Err(Error::Refused(Refusal::NoSuchDisk)) => Err(Refusal::ExportEnded.into()),
            outcome => Ok(outcome?.meta),
        }
    }

    /// The same for a client that is about to need the log. If nobody has that, some keeper would take it to answer, and
    /// then have to give it up. So this node takes it instead, which disturbs nobody either.
    pub(crate) async fn look_up_to_open(
        self: &Rc<Self>,
        export: ReservedExport,
        deadline: Instant,
    ) -> Result<Meta, Error> {
        let as_writer = async {
            // The lowest ids are the catalog's logs, which must never be taken over as a disk.
            let disk = self.disk(LogId::from(export.disk).disk()?);
            let session = disk.acquire_if_vacant().await?;
            disk.defer_to_gateway(&session).await.ok()?;
            disk.describe_as_confirmed(&session, Settle::No).await.ok().filter(|it| !it.meta.is_deleted())
        };
        match self.rt().deadline(deadline, Box::pin(as_writer)).await {
            Ok(Some(description)) => Ok(description.meta),
            _ => self.look_up(export, deadline).await,
        }
    }

    /// The pass for an export, if this node serves it. A new relay's is good only once the log has named that.
    pub(crate) fn pass_for(
        &self,
        export: ReservedExport,
        relay: Option<Relay>,
        meta: &Meta,
    ) -> Result<Pass, Error> {
        // A node that has yet to learn its own name can't tell whether it has a part.
        let view = self.peers.view();
        let me = view.member(self.peers.me()).ok_or(Error::Unavailable)?;
        let is_open = |part: &&Part| {
            part.node == me.name && relay.is_none_or(|it| it.is_new || part.names_relay(it.id))
        };
        let part = meta.part_for(export.token).filter(is_open).ok_or(Refusal::ExportEnded)?;
        Ok(Pass {
            token: export.token,
            part: part.id,
            opened_after: part.server,
            opened_at: self.logs.life(),
            relay: relay.map(|relay| (relay.id, relay.writer)),
        })
    }

    /// Waits for the epoch in which this node's name was last served. Another node may have taken the name by then,
    /// and the keepers needn't know of that either.
    async fn catch_up_with_server(&self, meta: &Meta) {
        let name = self.peers.view().name_of(self.peers.me());
        if let Some(part) = meta.reservation.as_ref().and_then(|held| held.part_at(&name)) {
            let _ = self.peers.views().wait_for(|view| view.number >= part.served_in).await;
        }
    }

    /// Makes it the part's relay, unless it is that in `meta` already.
    async fn name_relay(
        &self,
        export: ReservedExport,
        relay: u64,
        meta: &Meta,
        deadline: Instant,
    ) -> Result<(), Error> {
        let Some(part) = meta.part_for(export.token).filter(|part| !part.names_relay(relay)) else {
            return Ok(());
        };
        let change = RelayChange::Name { seen: part.relays_named() };
        self.change_relay(export, relay, change, deadline).await
    }

    /// See [`kelpie_node_api::Exports::report_relay`].
    pub async fn report_relay(
        &self,
        export: ReservedExport,
        relay: u64,
        fault: RelayFault,
        deadline: Instant,
    ) -> Result<(), Error> {
        self.change_relay(export, relay, RelayChange::Report(fault.into()), deadline).await
    }

    async fn change_relay(
        &self,
        export: ReservedExport,
        relay: u64,
        change: RelayChange,
        deadline: Instant,
    ) -> Result<(), Error> {
        let record = RelayRecord { token: export.token, relay, change };
        self.act(export.disk, 0, 0, Action::Relay(record), deadline).await
    }

    /// `meta` is from [`Self::look_up`].
    pub(crate) async fn connect(
        self: &Rc<Self>,
        export: ReservedExport,
        meta: &Meta,
        relay: Option<Relay>,
        deadline: Instant,
    ) -> Result<Connection, Error> {
        self.rt()
            .deadline(deadline, self.catch_up_with_server(meta))
            .await
            .map_err(|_| Error::Unavailable)?;
        let pass = self.pass_for(export, relay, meta)?;
        let disk = self.disk(export.disk);
        // The older connection always wins, or two QEMUs that reconnect would take turns to write.
        let is_free = || disk.connection(|other| other.token == pass.token).is_none().then_some(());
        if self.rt().timeout(timeouts::CLIENT_DEPARTURE, disk.changed.until(is_free)).await.is_err() {
            return Err(Refusal::InUse { node: self.peers.view().name_of(self.peers.me()) }.into());
        }
        let connection = Connection::new(disk, pass, meta);
        // Only now, so that a newcomer displaces no relay that is connected.
        if let Some(relay) = relay {
            self.name_relay(export, relay.id, meta, deadline).await?;
        }
        let started = self.rt().deadline(deadline, connection.start(meta)).await;
        started.map_err(|_| Error::Unavailable)?.map(|()| connection)
    }
}

impl Disk {
    fn connection(&self, is_wanted: impl Fn(Pass) -> bool) -> Option<Rc<Router>> {
        let connections = self.connections.borrow();
        connections.iter().filter_map(Weak::upgrade).find(|router| is_wanted(router.pass))
    }
}

/// A disk's open connections at this node. Only one has a pass that is still good.
pub(crate) type Connections = RefCell<Vec<Weak<Router>>>;
