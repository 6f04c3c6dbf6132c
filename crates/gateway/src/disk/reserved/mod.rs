//! Serving a disk that is reserved for a VM.
//!
//! A bare name's client is one attachment, and dies with it. A VM's [`Connection`] lasts for as long as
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
//! | whether a client that is gone may come back       | `last_clients` |

mod commands;
mod connection;
mod doubts;
mod last_clients;
mod migration;
mod router;

use std::cell::RefCell;
use std::rc::{Rc, Weak};

pub(crate) use connection::Connection;
use kelpie_env::Instant;
use kelpie_front::{Error, Refusal, ReservedExport, Token};
use kelpie_inode::{Listing, Meta, Part, Reservation, Server};
use kelpie_types::{Life, Position};
pub(crate) use last_clients::LastClients;
use serde::{Deserialize, Serialize};

use self::router::Router;
use super::{DEPARTURE_WAIT, Disk};
use crate::{Gateway, Settle};

/// What is asking for a reserved export.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Opener {
    /// It shows only the export's name, so an old QEMU looks like the right one.
    Client,
    /// See [`kelpie_front::Exports::open_for_device`].
    Device,
}

/// What a connection shows to get onto a reserved disk. Once it has stopped being good, it never is again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pass {
    token: Token,
    pub part: Position,
    /// Who served the part when the connection was opened, and the process that it was opened at.
    /// If any other has served it since, the VM has connected there, and this connection is a relic.
    opened_after: Server,
    opened_at: Life,
}

impl Pass {
    fn find(self, meta: &Meta) -> Option<(&Reservation, &Part)> {
        let reservation = meta.reservation.as_ref().filter(|reservation| reservation.token == self.token)?;
        let part = reservation.part(self.part).filter(|_| !meta.may_lack_answered_writes())?;
        let servers = [self.opened_after, self.opened_after.succeeded_by(self.opened_at)];
        servers.contains(&part.server).then_some((reservation, part))
    }
}

/// Whether a client with this pass, or one that gave the bare name, may use the disk.
pub(super) fn admit(meta: &Meta, pass: Option<Pass>) -> Result<(), Refusal> {
    match (pass, &meta.reservation) {
        (None, None) => Ok(()),
        (None, Some(reservation)) => Err(reservation.refusal()),
        (Some(pass), _) => pass.find(meta).map(drop).ok_or(Refusal::ExportEnded),
    }
}

impl Gateway {
    /// Asks the disk's writer, and doesn't take the log. So a wrong token disturbs nobody.
    pub(crate) async fn look_up(&self, export: ReservedExport, deadline: Instant) -> Result<Meta, Error> {
        match self.describe(export.disk, Settle::No, deadline).await {
            Err(Error::Refused(Refusal::NoSuchDisk)) => Err(Refusal::ExportEnded.into()),
            outcome => Ok(outcome?.meta),
        }
    }

    /// The pass for an export, if this node serves it.
    pub(crate) fn pass_for(&self, export: ReservedExport, meta: &Meta) -> Result<Pass, Error> {
        // A node that has yet to learn its own name can't tell whether it has a part.
        let view = self.peers.view();
        let me = view.member(self.peers.me()).ok_or(Error::Unavailable)?;
        let reservation = meta
            .reservation
            .as_ref()
            .filter(|held| held.token == export.token && !meta.may_lack_answered_writes());
        let part = reservation.and_then(|held| held.part_at(&me.name)).ok_or(Refusal::ExportEnded)?;
        Ok(Pass {
            token: export.token,
            part: part.id,
            opened_after: part.server,
            opened_at: self.logs.life(),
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

    /// `migrate` judged this node by the address that it had then. It may since have moved to a forced-out host, or to
    /// the other part's, whose QEMU would stay connected here when that part was detached. Asking that part's node
    /// wouldn't do: it knows only of its last client, which may have been another.
    fn object_to_move(&self, meta: &Meta, opener: Opener) -> Result<(), Error> {
        // The log knows an old vhost-user device, and a refusal would give the right one errors.
        let is_judged = |held: &&Reservation| opener == Opener::Client || !held.has_served_device;
        let Some(held) = meta.reservation.as_ref().filter(is_judged) else {
            return Ok(());
        };
        let view = self.peers.view();
        let me = view.member(self.peers.me()).ok_or(Error::Unavailable)?;
        let listing = Listing { epoch: view.number, placed_in: me.placed_in, life: me.life };
        let mut nodes = held.forced_out_at(&me.name, listing);
        if nodes.is_empty() {
            nodes.extend(held.older_part(&me.name, listing).map(|part| part.node.clone()));
        }
        if nodes.is_empty() { Ok(()) } else { Err(Refusal::ForcedOut { nodes }.into()) }
    }

    /// `meta` is from [`Self::look_up`].
    pub(crate) async fn connect(
        self: &Rc<Self>,
        export: ReservedExport,
        meta: &Meta,
        opener: Opener,
        deadline: Instant,
    ) -> Result<Connection, Error> {
        self.rt()
            .deadline(deadline, self.catch_up_with_server(meta))
            .await
            .map_err(|_| Error::Unavailable)?;
        let pass = self.pass_for(export, meta)?;
        self.object_to_move(meta, opener)?;
        let disk = self.disk(export.disk);
        // The older connection always wins, or two QEMUs that reconnect would take turns to write.
        let is_free = || disk.connection(|other| other.part == pass.part).is_none().then_some(());
        if self.rt().timeout(DEPARTURE_WAIT, disk.changed.until(is_free)).await.is_err() {
            return Err(Refusal::InUse { node: self.peers.view().name_of(self.peers.me()) }.into());
        }
        let connection = Connection::new(disk, pass, meta, opener);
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
pub(super) type Connections = RefCell<Vec<Weak<Router>>>;
