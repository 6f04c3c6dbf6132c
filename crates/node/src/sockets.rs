//! The sockets at which this node serves reservations, and bringing them back when it starts.
//!
//! Each disk's log says where its reservation is served. A file in the data directory has a copy of
//! what concerns this node, so that a VM's socket is back at once even if the catalog is out of reach.
//! That copy may be gone, which the catalog then makes good. It may also be stale, and name a path that is
//! now another disk's. So it says only where to listen, and the log must confirm what is served there.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::{FileError, Folder, small_file};
use kelpie_front::{Error, GuestSocket, Listeners, OutagePolicy, Refusal, ReservedExport, Token};
use kelpie_gateway::Settle;
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::Node;

const FILE: &str = "sockets";
/// Each takes a file descriptor, and the whole file is written at every change.
const SOCKETS_MAX: usize = 1024;
const LOOK_TIMEOUT: Duration = Duration::from_secs(6);
const RETRY: Duration = Duration::from_secs(2);

/// Asks a node whether it could serve a disk at a socket. The error is a sentence for the operator.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckSocket {
    pub disk: DiskId,
    pub socket: GuestSocket,
}

impl Call for CheckSocket {
    const KIND: Kind = Kind::CheckSocket;
    const HANDLING: Handling = Handling::Long;
    type Reply = Result<(), String>;
}

/// Tells a node that a disk's reservation has changed. It says whether it now listens as that demands.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct UpdateSocket {
    pub disk: DiskId,
    /// What the node served, if the change was a detach of it without force.
    pub released: Option<(GuestSocket, Token)>,
}

impl Call for UpdateSocket {
    const KIND: Kind = Kind::UpdateSocket;
    const HANDLING: Handling = Handling::Long;
    type Reply = bool;
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Served {
    socket: GuestSocket,
    disk_name: String,
    token: Token,
    outage: OutagePolicy,
}

impl Served {
    fn export(&self, disk: DiskId) -> String {
        ReservedExport { disk, token: self.token }.name()
    }
}

pub(crate) struct Sockets {
    folder: Rc<dyn Folder>,
    listeners: OnceCell<Rc<dyn Listeners>>,
    served: RefCell<BTreeMap<DiskId, Served>>,
    /// Those of them that it knows of only from the file.
    unconfirmed: RefCell<BTreeSet<DiskId>>,
    /// Held from reading a disk's reservation to acting on it, so that an older one can't undo a newer.
    updating: RefCell<BTreeMap<DiskId, Rc<tokio::sync::Mutex<()>>>>,
    saving: tokio::sync::Mutex<()>,
}

impl Sockets {
    pub fn new(folder: Rc<dyn Folder>) -> Self {
        Self {
            folder,
            listeners: OnceCell::new(),
            served: RefCell::default(),
            unconfirmed: RefCell::default(),
            updating: RefCell::default(),
            saving: tokio::sync::Mutex::new(()),
        }
    }

    fn listeners(&self) -> Result<&Rc<dyn Listeners>, String> {
        self.listeners.get().ok_or_else(|| "that node serves no sockets".into())
    }

    fn disk_at(&self, socket: &GuestSocket) -> Option<(DiskId, String)> {
        let served = self.served.borrow();
        let (&disk, found) = served.iter().find(|(_, served)| served.socket.path == socket.path)?;
        Some((disk, found.disk_name.clone()))
    }

    fn check_room(&self, disk: DiskId) -> Result<(), String> {
        let served = self.served.borrow();
        let has_room = served.len() < SOCKETS_MAX || served.contains_key(&disk);
        if has_room { Ok(()) } else { Err(format!("that node serves {SOCKETS_MAX} sockets already")) }
    }

    /// Listens for the disk as `wanted` says, or not at all.
    fn set(&self, disk: DiskId, wanted: Option<Served>) -> Result<(), String> {
        // One that is unconfirmed may have clients waiting, so it stays open in case it is wanted.
        let was_confirmed = !self.unconfirmed.borrow_mut().remove(&disk);
        if let Some(old) = self.served.borrow_mut().remove(&disk).filter(|_| was_confirmed) {
            self.listeners()?.close(&old.socket, &old.export(disk));
        }
        let Some(served) = wanted else { return Ok(()) };
        if let Some((other, name)) = self.disk_at(&served.socket) {
            if !self.unconfirmed.borrow_mut().remove(&other) {
                return Err(format!("{} serves disk {name}", served.socket.path));
            }
            self.served.borrow_mut().remove(&other);
        }
        self.check_room(disk)?;
        self.listeners()?.open(&served.socket, &served.disk_name, &served.export(disk), served.outage)?;
        self.served.borrow_mut().insert(disk, served);
        Ok(())
    }

    /// Closes the sockets that were only remembered as the disk's, once its log has had its say.
    fn close_expected(&self, disk: DiskId) {
        let Ok(listeners) = self.listeners() else { return };
        for (socket, export) in listeners.expected() {
            if ReservedExport::parse(&export).is_some_and(|export| export.disk == disk) {
                listeners.close(&socket, &export);
            }
        }
    }

    async fn load(&self) -> Option<BTreeMap<DiskId, Served>> {
        codec::decode(&small_file::load(&*self.folder, FILE).await.ok()??).ok()
    }

    async fn save(&self) -> Result<(), FileError> {
        let _saving = self.saving.lock().await;
        let body = codec::encode(&*self.served.borrow());
        small_file::save(&*self.folder, FILE, &body).await
    }
}

impl Node {
    /// Has `listeners` serve this node's reservations at their sockets from now on. Those that it
    /// served when it last ran are back when this returns.
    pub async fn serve_sockets(self: &Rc<Self>, listeners: Rc<dyn Listeners>) {
        let remembered = self.sockets.load().await.unwrap_or_default();
        assert!(self.sockets.listeners.set(listeners.clone()).is_ok(), "a node has one set of listeners");
        for (&disk, served) in &remembered {
            if let Err(cause) =
                listeners.expect(&served.socket, &served.disk_name, &served.export(disk), served.outage)
            {
                tracing::warn!(disk = served.disk_name, cause, "cannot serve a VM's socket");
            }
        }
        let noted = listeners.expected().into_iter().filter_map(|(_, export)| ReservedExport::parse(&export));
        let disks = remembered.keys().copied().chain(noted.map(|export| export.disk)).collect();
        self.sockets.unconfirmed.replace(remembered.keys().copied().collect());
        self.sockets.served.replace(remembered);
        self.rt().spawn(self.clone().recover_sockets(disks));
    }

    /// Catches up with the changes that were made while this node was away, or that it has forgotten.
    async fn recover_sockets(self: Rc<Self>, remembered: BTreeSet<DiskId>) {
        let insist = async |disk| {
            while !self.follow_reservation(disk).await {
                self.rt().sleep(self.rt().jitter(RETRY)).await;
            }
        };
        let forgotten = async {
            let listed = loop {
                let name = self.peers.view().name_of(self.peers.me());
                if let Ok(listed) = self.catalog.reserved_at(&name, self.deadline()).await {
                    break listed;
                }
            };
            let disks = listed.iter().map(|summary| DiskId(summary.id));
            join_all(disks.filter(|disk| !remembered.contains(disk)).map(insist)).await
        };
        futures::join!(join_all(remembered.iter().copied().map(insist)), forgotten);
    }

    pub(crate) async fn check_socket(self: Rc<Self>, _: NodeId, request: CheckSocket) -> Result<(), String> {
        let CheckSocket { disk, socket } = request;
        // The other disk may have been detached while this node was out of reach.
        if let Some((other, _)) = self.sockets.disk_at(&socket).filter(|&(other, _)| other != disk) {
            self.follow_reservation(other).await;
        }
        match self.sockets.disk_at(&socket) {
            Some((same, _)) if same == disk => Ok(()),
            Some((_, other)) => Err(format!("{} serves disk {other}", socket.path)),
            None => self.sockets.check_room(disk).and(self.sockets.listeners()?.check(&socket)),
        }
    }

    pub(crate) async fn update_socket(self: Rc<Self>, _: NodeId, request: UpdateSocket) -> bool {
        let UpdateSocket { disk, released } = request;
        let has_followed = self.follow_reservation(disk).await;
        if let (Some((socket, token)), Ok(listeners)) = (released, self.sockets.listeners()) {
            listeners.release(&socket, &ReservedExport { disk, token }.name());
        }
        has_followed
    }

    /// Makes this node's socket for the disk what the disk's log says, and tells whether it could.
    async fn follow_reservation(&self, disk: DiskId) -> bool {
        let lock = {
            let mut updating = self.sockets.updating.borrow_mut();
            updating.retain(|_, lock| Rc::strong_count(lock) > 1);
            updating.entry(disk).or_default().clone()
        };
        let _updating = lock.lock().await;
        let Ok(wanted) = self.wanted_socket(disk).await else { return false };
        let is_unchanged = self.sockets.served.borrow().get(&disk) == wanted.as_ref();
        if is_unchanged && !self.sockets.unconfirmed.borrow().contains(&disk) {
            self.sockets.close_expected(disk);
            return true;
        }
        let name = wanted.as_ref().map_or_else(|| disk.to_string(), |served| served.disk_name.clone());
        let outcome = self.sockets.set(disk, wanted);
        self.sockets.close_expected(disk);
        if let Err(cause) = &outcome {
            tracing::warn!(disk = name, cause, "cannot serve a VM's socket");
        }
        if !is_unchanged && let Err(cause) = self.sockets.save().await {
            tracing::warn!(%cause, "cannot note the VMs' sockets; after a restart they wait for the catalog");
        }
        outcome.is_ok()
    }

    async fn wanted_socket(&self, disk: DiskId) -> Result<Option<Served>, Error> {
        let reservation = match self.gateway.describe(disk, Settle::No, self.rt().now() + LOOK_TIMEOUT).await
        {
            Err(Error::Refused(Refusal::NoSuchDisk)) => None,
            outcome => outcome?.meta.reservation,
        };
        let view = self.peers.view();
        let me = view.member(self.peers.me()).ok_or(Error::Unavailable)?;
        Ok(reservation.and_then(|held| {
            let socket = held.part_at(&me.name)?.socket.clone()?;
            Some(Served { socket, disk_name: held.disk_name, token: held.token, outage: held.outage })
        }))
    }
}
