//! `disk attach NAME@SNAP`: a socket that gives a VM a snapshot.
//!
//! Nothing is reserved, since a snapshot never changes and any number may read it. So no log knows of the socket, and
//! only the node's listeners remember it. Its export names the snapshot by its place in its disk's log, and so never
//! leads to a later one of the same name. It is good only while a socket of this node serves it.

mod tickets;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use kelpie_gateway::{Settle, Url};
use kelpie_node_api::{
    DiskRef, Error, Grant, Grantee, GuestSocket, Listening, OutagePolicy, Refusal, ReservationCommand,
    ReservationInfo, ReservedExport, ReservedNode, SocketExport, Token, check_export_name,
};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::access::grants::Grants;
use crate::access::machines::Machines;
use crate::access::socket_grants::SocketGrants;
use crate::access::sockets::{SOCKETS_MAX, Sockets};
use crate::access::urls::Urls;
use crate::durability::nameless::Nameless;
use crate::wiring::context::Context;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ChangeSnapshotSockets {
    Open {
        name: String,
        socket: GuestSocket,
        outage: OutagePolicy,
    },
    /// Several VMs may have the snapshot, so without `force` this spares the sockets that have a client.
    Close {
        name: String,
        force: bool,
    },
}

impl Call for ChangeSnapshotSockets {
    const KIND: Kind = Kind::ChangeSnapshotSockets;
    const HANDLING: Handling = Handling::Long;
    /// The export that was opened.
    type Reply = Result<Option<String>, Error>;
}

fn parse(export: &str) -> Option<(DiskId, u64)> {
    let export = SocketExport::parse(export)?;
    Some((export.reserved.disk, export.snapshot?))
}

fn bad_socket(why: String) -> Error {
    Refusal::BadSocket { why }.into()
}

/// Opens and closes the sockets of snapshots.
pub(crate) struct SnapshotSockets {
    cx: Rc<Context>,
    nameless: Rc<Nameless>,
    grants: Rc<Grants>,
    urls: Rc<Urls>,
    sockets: Rc<Sockets>,
    socket_grants: Rc<SocketGrants>,
    machines: Rc<Machines>,
    /// For each ticket's disk, held from judging a command to carrying it out.
    locks: RefCell<BTreeMap<Option<u64>, Rc<Mutex<()>>>>,
}

impl SnapshotSockets {
    pub fn new(
        cx: &Rc<Context>,
        nameless: &Rc<Nameless>,
        grants: &Rc<Grants>,
        urls: &Rc<Urls>,
        sockets: &Rc<Sockets>,
        socket_grants: &Rc<SocketGrants>,
        machines: &Rc<Machines>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            nameless: nameless.clone(),
            grants: grants.clone(),
            urls: urls.clone(),
            sockets: sockets.clone(),
            socket_grants: socket_grants.clone(),
            machines: machines.clone(),
            locks: RefCell::default(),
        });
        cx.peers.serve(&this, Self::change_own_snapshot_sockets);
        cx.peers.serve(&this, Self::change_sockets_by_ticket);
        this
    }

    pub async fn change(
        &self,
        name: &str,
        command: ReservationCommand,
        ticket: kelpie_node_api::Ticket,
        asker: Option<Grantee>,
    ) -> Result<Option<Grant>, Error> {
        check_export_name(name)?;
        let name = name.to_owned();
        let (node, socket, machine, outage) = match command {
            ReservationCommand::Attach { node, socket, machine, outage, .. }
            | ReservationCommand::Follow { node, socket, machine, outage, .. } => {
                (node, socket, machine, outage.unwrap_or_default())
            }
            ReservationCommand::Migrate { to, socket, machine, .. } => {
                (to, socket, machine, OutagePolicy::default())
            }
            // Nothing is reserved, so there is nothing to take from a failed host.
            ReservationCommand::DetachIfDown { .. } => return Ok(None),
            ReservationCommand::Detach { node, force } => {
                return self
                    .ask_node(&node, ticket, asker, ChangeSnapshotSockets::Close { name, force })
                    .await
                    .map(|_| None);
            }
        };
        let why = "a snapshot needs --socket or --vhost; for a tool, use `kelpie disk url`".into();
        let socket = socket.ok_or(Refusal::BadSocket { why })?;
        let export = self
            .ask_node(
                &node,
                ticket,
                asker,
                ChangeSnapshotSockets::Open { name, socket: socket.clone(), outage },
            )
            .await?;
        if let Some(export) = &export {
            self.machines.declare(&node, export, machine).await?;
        }
        let nodes = vec![ReservedNode { node, socket: Some(socket), is_ended: false, relay_fault: None }];
        Ok(export.map(|export| Grant { export, reservation: ReservationInfo { owner: None, outage, nodes } }))
    }

    async fn change_own_snapshot_sockets(
        self: Rc<Self>,
        _: NodeId,
        change: ChangeSnapshotSockets,
    ) -> Result<Option<String>, Error> {
        self.change_sockets_for(None, change).await
    }

    async fn change_sockets_for(
        &self,
        asker: Option<Grantee>,
        change: ChangeSnapshotSockets,
    ) -> Result<Option<String>, Error> {
        let listeners = self.sockets.listeners().map_err(bad_socket)?;
        let (name, socket, outage) = match change {
            ChangeSnapshotSockets::Open { name, socket, outage } => (name, socket, outage),
            ChangeSnapshotSockets::Close { name, force } => {
                let exports = self.exports_called(&name, listeners.listening(), asker).await?;
                let is_due = |it: &Listening| exports.contains(&it.export) && (force || !it.has_client);
                for Listening { socket, export, .. } in listeners.listening().into_iter().filter(is_due) {
                    listeners.close(&socket, &export);
                    if !force {
                        listeners.release(&socket, &export);
                    }
                }
                return Ok(None);
            }
        };
        let url = self.urls.resolve(&name, self.cx.deadline()).await?;
        let id = url.snapshot_id().expect("its name has an @");
        // The snapshot was found by its name after the disk was, and a later owner may have taken one of that name.
        let disk_name = name.split_once('@').map_or(&*name, |(disk, _)| disk);
        self.cx.check_is_called(url.disk, disk_name, self.cx.deadline()).await?;
        self.open(&name, (url.disk, id), &socket, outage, asker).await.map(Some)
    }

    pub async fn open(
        &self,
        name: &str,
        ids: (DiskId, u64),
        socket: &GuestSocket,
        outage: OutagePolicy,
        asker: Option<Grantee>,
    ) -> Result<String, Error> {
        let listeners = self.sockets.listeners().map_err(bad_socket)?;
        let at_path =
            || listeners.listening().into_iter().find(|it| listeners.is_same_path(&it.socket, socket));
        if let Some(open) = at_path() {
            if parse(&open.export) == Some(ids) && open.socket.protocol == socket.protocol {
                // A command that gives no setting looks like one that gives the default, and must change nothing.
                if outage != OutagePolicy::default() {
                    listeners.open(&open.socket, &open.disk, &open.export, outage).map_err(bad_socket)?;
                }
                listeners.renew(&open.socket).map_err(bad_socket)?;
                self.socket_grants.note_owner(&open.export, false, asker).await;
                return Ok(open.export);
            }
            if self.may_replace(&open, name, ids, asker.as_ref()).await?
                && at_path().is_some_and(|it| it.export == open.export && !it.has_client)
            {
                self.check_share(ids.0, socket, asker.as_ref())?;
                listeners.close(&open.socket, &open.export);
                listeners.release(&open.socket, &open.export);
                // It can't be said to have changed nothing any more. A repeat gets the plain answer.
                return self
                    .open_at_free_path(name, ids, socket, outage, asker)
                    .await
                    .map_err(|_| Error::Unknown);
            }
        }
        self.open_at_free_path(name, ids, socket, outage, asker).await
    }

    /// Whether the socket was given under this name, and the asker could close it with a detach.
    async fn may_replace(
        &self,
        open: &Listening,
        name: &str,
        ids: (DiskId, u64),
        asker: Option<&Grantee>,
    ) -> Result<bool, Error> {
        let Some(old) = parse(&open.export) else { return Ok(false) };
        Ok(old == ids
            || (open.disk == name
                && (self.is_askers(old.0, asker).await? || !self.has_snapshot(old).await?)))
    }

    async fn is_askers(&self, disk: DiskId, asker: Option<&Grantee>) -> Result<bool, Error> {
        match self.grants.check(asker.filter(|it| it.prefix.is_some()), disk, self.cx.deadline()).await {
            Err(Error::Refused(_)) => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    fn check_share(&self, disk: DiskId, socket: &GuestSocket, asker: Option<&Grantee>) -> Result<(), Error> {
        let Some(prefix) = asker.and_then(|it| it.prefix.as_deref()) else { return Ok(()) };
        self.socket_grants.check_share_of_sockets(prefix, disk, socket, true).map_err(bad_socket)
    }

    async fn open_at_free_path(
        &self,
        name: &str,
        (disk, id): (DiskId, u64),
        socket: &GuestSocket,
        outage: OutagePolicy,
        asker: Option<Grantee>,
    ) -> Result<String, Error> {
        let listeners = self.sockets.listeners().map_err(bad_socket)?;
        let token = Token(u128::from(self.cx.rt().random()) << u64::BITS | u128::from(self.cx.rt().random()));
        let export = format!("{}@{id}", ReservedExport { disk, token }.name());
        self.sockets.check_unlogged_socket(socket).await.map_err(bad_socket)?;
        // After the last wait, so that requests which come together can't all pass.
        self.check_share(disk, socket, asker.as_ref())?;
        if listeners.listening().iter().filter(|it| parse(&it.export).is_some()).count() >= SOCKETS_MAX {
            let advice = "`kelpie disk detach NAME@SNAP --node NODE` closes the unused ones";
            return Err(bad_socket(format!(
                "that node serves snapshots at {SOCKETS_MAX} sockets already; {advice}"
            )));
        }
        listeners.open(socket, name, &export, outage).map_err(bad_socket)?;
        self.socket_grants.note_owner(&export, true, asker).await;
        Ok(export)
    }

    /// A socket keeps the name that it was given under, although its disk may be renamed, and another may take that name.
    /// So the old name counts only if it now stands for nothing and the disk is still within the asker's prefix, or if the
    /// socket's snapshot is gone and has no other.
    async fn exports_called(
        &self,
        name: &str,
        sockets: Vec<Listening>,
        asker: Option<Grantee>,
    ) -> Result<Vec<String>, Error> {
        let sockets = Vec::from_iter(sockets.into_iter().filter_map(|it| Some((parse(&it.export)?, it))));
        let named = if sockets.is_empty() { None } else { self.snapshot_ids(name).await? };
        let mut exports = Vec::new();
        for (ids, socket) in sockets {
            let is_meant = named == Some(ids)
                || (socket.disk == name
                    && ((named.is_none() && self.is_askers(ids.0, asker.as_ref()).await?)
                        || !self.has_snapshot(ids).await?));
            if is_meant {
                exports.push(socket.export);
            }
        }
        Ok(exports)
    }

    async fn has_snapshot(&self, (disk, id): (DiskId, u64)) -> Result<bool, Error> {
        match self.cx.gateway.describe(disk, Settle::No, self.cx.deadline()).await {
            Ok(description) => Ok(description.meta.visible_snapshots().any(|it| it.id() == id)),
            Err(Error::Refused(Refusal::NoSuchDisk)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn snapshot_ids(&self, name: &str) -> Result<Option<(DiskId, u64)>, Error> {
        match self.urls.resolve(name, self.cx.deadline()).await {
            Ok(url) => Ok(url.snapshot_id().map(|id| (url.disk, id))),
            Err(Error::Refused(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// The snapshots that VMs have at this node.
    pub fn in_use(&self) -> impl Iterator<Item = DiskRef> {
        let listening = self.sockets.listeners().into_iter().flat_map(|listeners| listeners.listening());
        let used = listening.filter(|it| it.has_client);
        let disks = used.filter_map(|it| Some(DiskRef { id: parse(&it.export)?.0.0, name: Some(it.disk) }));
        BTreeSet::from_iter(disks).into_iter()
    }

    /// What the export leads to, if it has the form of a snapshot socket's.
    pub fn snapshot_of_socket(&self, export: &str) -> Option<Result<Arc<Url>, Error>> {
        let (disk, id) = parse(export)?;
        let listening = self.sockets.listeners().map(|listeners| listeners.listening());
        // A node's listeners are handed to it just after it has joined.
        let Ok(listening) = listening else { return Some(Err(Error::Unavailable)) };
        let found = listening.into_iter().find(|it| it.export == export);
        Some(
            found
                .and_then(|it| Url::of_snapshot(disk, id, it))
                .map(Arc::new)
                .ok_or(Refusal::ExportEnded.into()),
        )
    }
}
