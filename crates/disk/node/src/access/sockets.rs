//! The sockets at which this node serves reservations, and bringing them back when it starts.
//!
//! Each disk's log says where its reservation is served. A file in the data directory has a copy of
//! what concerns this node, so that a VM's socket is back at once even if the catalog is out of reach.
//! That copy may be gone, which the catalog then makes good. It may also be stale, and name a path that is
//! now another disk's. So it says only where to listen, and the log must confirm what is served there.
//!
//! Two disks' logs can name one path, since nothing commits to both. The disk that has the path keeps it until its own
//! log gives it up. A node that has forgotten which that was hears every log first, and serves neither.
//! A node can't tell what it has forgotten, so it also hears them all before it lets a command give out a path.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use kelpie_env::Instant;
use kelpie_gateway::Settle;
use kelpie_node_api::{
    DiskSummary, Error, GuestSocket, Listeners, OutagePolicy, Refusal, ReservedExport, Token,
};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, NodeId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::access::note_file::NoteFile;
use crate::durability::nameless::Nameless;
use crate::wiring::context::{COMMAND_TIMEOUT, Context};

const FILE: &str = "sockets";
/// Each takes a file descriptor, and the whole file is written at every change. Snapshots have as many again, so that
/// they can't take the reservations' room.
pub(crate) const SOCKETS_MAX: usize = 1024;
const LOOK_TIMEOUT: Duration = Duration::from_secs(6);
const LOGS_AT_ONCE: usize = 16;
const RETRY: Duration = Duration::from_secs(2);
/// For a command that never says how it ended. It has given up by then.
const CLAIM_LASTS: Duration = COMMAND_TIMEOUT;

/// Asks a node whether it could serve a disk at a socket, and to keep the path for it until an
/// [`UpdateSocket`]. The error is a sentence for the operator.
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

/// What the file says that this node served when it last ran.
pub(crate) struct Remembered(BTreeMap<DiskId, Served>);

/// How far a node got in making a disk's socket what its log says.
#[derive(PartialEq, Eq)]
enum Following {
    Done,
    Failed,
    Unanswered,
}

/// Why a node can't tell which disks are reserved at it.
#[derive(Debug, thiserror::Error)]
enum Unlisted {
    #[error("the catalog doesn't answer; try again")]
    NoCatalog,
    #[error(
        "the search for disks that lost their names to `accept-loss` is unfinished; bring back or remove the nodes that don't answer, and try again"
    )]
    MayBeNameless,
    #[error(
        "`accept-loss` may have unlisted a reservation of disk {0}, whose log doesn't answer; try again, or, if that disk is stopped or has lost its log, end its VM, and run `kelpie disk delete {0} --with-snapshots --force`"
    )]
    SilentLog(String),
}

/// Which disk this node serves at which path.
pub(crate) struct Sockets {
    cx: Rc<Context>,
    nameless: Rc<Nameless>,
    listeners: OnceCell<Rc<dyn Listeners>>,
    served: RefCell<BTreeMap<DiskId, Served>>,
    /// Those of them that it knows of only from the file.
    unconfirmed: RefCell<BTreeSet<DiskId>>,
    /// What each disk's log last named here, whether or not that is served.
    named: RefCell<BTreeMap<DiskId, GuestSocket>>,
    /// The disks whose listings are in doubt, and whose logs have named no socket here since the node started.
    ruled_out: RefCell<BTreeSet<DiskId>>,
    /// Every disk that was reserved here when the node started has answered.
    has_heard_all: Cell<bool>,
    /// The paths that have been checked for commands under way, with the disk and when the claim ends.
    claims: RefCell<Vec<(GuestSocket, DiskId, Instant)>>,
    /// Held from reading a disk's reservation to acting on it, so that an older one can't undo a newer.
    updating: RefCell<BTreeMap<DiskId, Rc<tokio::sync::Mutex<()>>>>,
    file: Rc<NoteFile>,
}

impl Sockets {
    pub fn new(cx: &Rc<Context>, nameless: &Rc<Nameless>) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            nameless: nameless.clone(),
            listeners: OnceCell::default(),
            served: RefCell::default(),
            unconfirmed: RefCell::default(),
            named: RefCell::default(),
            ruled_out: RefCell::default(),
            has_heard_all: Cell::default(),
            claims: RefCell::default(),
            updating: RefCell::default(),
            file: NoteFile::new(
                FILE,
                "cannot note the VMs' sockets; after a restart they wait for the catalog",
            ),
        });
        cx.peers.serve(&this, Self::check_socket);
        cx.peers.serve(&this, Self::update_socket);
        this
    }

    pub fn listeners(&self) -> Result<&Rc<dyn Listeners>, String> {
        self.listeners.get().ok_or_else(|| "that node serves no sockets".into())
    }

    fn disk_at(&self, socket: &GuestSocket) -> Option<(DiskId, String)> {
        let served = self.served.borrow();
        let (&disk, found) = served.iter().find(|(_, served)| served.socket.path == socket.path)?;
        Some((disk, found.disk_name.clone()))
    }

    /// Whether the disk is served at the socket's path, on the word of its log.
    fn has_path(&self, disk: DiskId, socket: &GuestSocket) -> bool {
        self.disk_at(socket).is_some_and(|(served, _)| served == disk)
            && !self.unconfirmed.borrow().contains(&disk)
    }

    fn check_room(&self, disk: DiskId) -> Result<(), String> {
        let served = self.served.borrow();
        let has_room = served.len() < SOCKETS_MAX || served.contains_key(&disk);
        if has_room { Ok(()) } else { Err(format!("that node serves {SOCKETS_MAX} sockets already")) }
    }

    /// Makes the second of two racing commands fail before it has reserved anything.
    fn claim(&self, disk: DiskId, socket: &GuestSocket, now: Instant) -> Result<(), String> {
        let (listeners, mut claims) = (self.listeners()?, self.claims.borrow_mut());
        claims.retain(|(at, claimant, end)| now < *end && (at, *claimant) != (socket, disk));
        if claims.iter().any(|(at, other, _)| *other != disk && listeners.is_same_path(at, socket)) {
            return Err(format!("another command is giving {} to another disk", socket.path));
        }
        claims.push((socket.clone(), disk, now + CLAIM_LASTS));
        Ok(())
    }

    /// The other disks that are remembered at the socket, each with its own spelling of the path.
    fn earlier_holders(&self, disk: DiskId, socket: &GuestSocket) -> BTreeSet<(DiskId, String)> {
        let listed = self.disk_at(socket).filter(|(other, _)| self.unconfirmed.borrow().contains(other));
        let listed = listed.map(|(other, _)| (other, socket.path.clone()));
        let expected = self.expected_at(socket);
        let noted = expected.and_then(|(at, export)| Some((ReservedExport::parse(&export)?.disk, at.path)));
        listed.into_iter().chain(noted).filter(|&(other, _)| other != disk).collect()
    }

    /// The other disks whose logs last named the socket, likewise.
    fn contenders(&self, disk: DiskId, socket: &GuestSocket) -> BTreeSet<(DiskId, String)> {
        let named = self.named.borrow();
        let is_there = |at| self.listeners.get().is_some_and(|it| it.is_same_path(at, socket));
        let there = named.iter().filter(|&(&other, at)| other != disk && is_there(at));
        there.map(|(&other, at)| (other, at.path.clone())).collect()
    }

    /// Why the disk can't be taken to have the path on the word of its log alone.
    fn doubt(&self, disk: DiskId, socket: &GuestSocket) -> Option<String> {
        let noted = self.expected_at(socket).and_then(|(_, export)| ReservedExport::parse(&export));
        let is_listed = self.disk_at(socket).is_some_and(|(listed, _)| listed == disk);
        // A command's check has found that no other log names this path.
        let is_claimed =
            self.claims.borrow().iter().any(|(at, claimant, _)| (at, *claimant) == (socket, disk));
        if is_listed || is_claimed || noted.is_some_and(|export| export.disk == disk) {
            None
        } else if !self.contenders(disk, socket).is_empty() {
            Some(format!("two disks are attached at {}; detach one", socket.path))
        } else if !self.has_heard_all.get() {
            Some("it waits until every disk that is reserved here has answered; repeat its `disk attach` to see which has not".into())
        } else {
            None
        }
    }

    /// Closes the sockets that were only remembered, and that no log has named.
    fn close_unwanted(&self) {
        let Ok(listeners) = self.listeners() else { return };
        let wanted: Vec<_> =
            self.named.borrow().values().filter_map(|socket| listeners.expected_at(socket)).collect();
        for (socket, export) in listeners.expected().iter().filter(|expected| !wanted.contains(expected)) {
            listeners.close(socket, export);
        }
    }

    fn expected_at(&self, socket: &GuestSocket) -> Option<(GuestSocket, String)> {
        self.listeners.get()?.expected_at(socket)
    }

    /// Listens for the disk as `wanted` says, or not at all. The path's earlier holders must have given it up.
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

    fn renew(&self, served: &Served) -> Following {
        let Err(cause) = self.listeners().and_then(|listeners| listeners.renew(&served.socket)) else {
            return Following::Done;
        };
        tracing::warn!(disk = served.disk_name, cause, "cannot serve a VM's socket");
        Following::Failed
    }

    async fn load(&self) -> Option<BTreeMap<DiskId, Served>> {
        codec::decode(&self.file.load(&self.cx).await?).ok()
    }

    async fn save(&self) {
        let body = codec::encode(&*self.served.borrow());
        self.file.save(&self.cx, body).await
    }

    pub async fn recall(&self) -> Remembered {
        Remembered(self.load().await.unwrap_or_default())
    }

    /// The sockets that are remembered are back when this returns.
    pub fn start(self: &Rc<Self>, listeners: Rc<dyn Listeners>, Remembered(remembered): Remembered) {
        assert!(self.listeners.set(listeners.clone()).is_ok(), "a node has one set of listeners");
        for (&disk, served) in &remembered {
            if let Err(cause) =
                listeners.expect(&served.socket, &served.disk_name, &served.export(disk), served.outage)
            {
                tracing::warn!(disk = served.disk_name, cause, "cannot serve a VM's socket");
            }
        }
        let noted = listeners.expected().into_iter().filter_map(|(_, export)| ReservedExport::parse(&export));
        let disks = remembered.keys().copied().chain(noted.map(|export| export.disk)).collect();
        self.unconfirmed.replace(remembered.keys().copied().collect());
        self.served.replace(remembered);
        self.cx.rt().spawn(self.clone().recover_sockets(disks));
    }

    /// Catches up with the changes that were made while this node was away, or that it has forgotten.
    async fn recover_sockets(self: Rc<Self>, remembered: BTreeSet<DiskId>) {
        // Whatever has yet to be answered holds a sender.
        let (asking, mut all_answered) = mpsc::channel::<Infallible>(1);
        let insist = async |disk, asking: mpsc::Sender<Infallible>| {
            let mut asking = Some(asking);
            loop {
                match self.follow_reservation(disk).await {
                    Following::Done => return,
                    Following::Failed => drop(asking.take()),
                    Following::Unanswered => {}
                }
                self.cx.rt().sleep(self.cx.rt().jitter(RETRY)).await;
            }
        };
        let known = join_all(remembered.iter().map(|&disk| insist(disk, asking.clone())));
        let forgotten = async {
            let listed = loop {
                match self.reserved_here(self.cx.deadline()).await {
                    Ok(listed) => break listed,
                    Err(Unlisted::NoCatalog) => {}
                    Err(Unlisted::MayBeNameless | Unlisted::SilentLog(_)) => {
                        self.cx.rt().sleep(self.cx.rt().jitter(RETRY)).await
                    }
                }
            };
            let disks = listed.iter().map(|summary| DiskId(summary.id));
            let disks = disks.filter(|disk| !remembered.contains(disk));
            let following = join_all(disks.map(|disk| insist(disk, asking.clone())));
            drop(asking);
            following.await
        };
        // A path that one disk has given up may be another's, whose VM is waiting there.
        let close_unwanted = async {
            all_answered.recv().await;
            self.has_heard_all.set(true);
            self.close_unwanted();
        };
        futures::join!(known, forgotten, close_unwanted);
    }

    /// A log tells the catalog of a reservation only once. So where a salvage may have lost that, the log is asked.
    async fn reserved_here(&self, deadline: Instant) -> Result<Vec<DiskSummary>, Unlisted> {
        let mut reserved = self.listed_here(deadline).await?;
        if self.cx.peers.view().losses_accepted == 0 {
            return Ok(reserved);
        }
        let mut doubted =
            self.cx.catalog.listed_before_salvages(deadline).await.map_err(|_| Unlisted::NoCatalog)?;
        doubted.retain(|it| {
            !self.ruled_out.borrow().contains(&DiskId(it.id))
                && reserved.iter().all(|listed| listed.id != it.id)
        });
        let mut answers = stream::iter(doubted)
            .map(async |disk| match self.wanted_socket(DiskId(disk.id), deadline).await {
                Ok(wanted) => Ok((disk, wanted)),
                Err(_) => Err(Unlisted::SilentLog(disk.name)),
            })
            .buffer_unordered(LOGS_AT_ONCE);
        while let Some((disk, wanted)) = answers.try_next().await? {
            match wanted {
                Some(_) => reserved.push(disk),
                None => drop(self.ruled_out.borrow_mut().insert(DiskId(disk.id))),
            }
        }
        Ok(reserved)
    }

    /// A loss may have taken the name of a disk whose log still has its reservation, and the survey lists those only
    /// once recovery has ended.
    async fn listed_here(&self, deadline: Instant) -> Result<Vec<DiskSummary>, Unlisted> {
        let name = self.cx.peers.view().name_of(self.cx.peers.me());
        let list =
            async || self.cx.catalog.reserved_at(&name, deadline).await.map_err(|_| Unlisted::NoCatalog);
        // First, since the catalog may answer only once the loss has been accepted.
        let listed = list().await?;
        let view = self.cx.peers.view();
        let is_unsurveyed = view.losses.accepted || view.losses.found;
        if view.losses_accepted == 0 || !is_unsurveyed {
            return Ok(listed);
        }
        match self.cx.rt().deadline(deadline, self.nameless.list_all(&view)).await {
            Ok(true) => list().await,
            Ok(false) | Err(_) => Err(Unlisted::MayBeNameless),
        }
    }

    pub async fn check_socket(self: Rc<Self>, _: NodeId, request: CheckSocket) -> Result<(), String> {
        self.claim_path(request.disk, request.socket).await
    }

    async fn claim_path(&self, disk: DiskId, socket: GuestSocket) -> Result<(), String> {
        // The other disk may have been detached while this node was out of reach.
        if let Some((other, _)) = self.disk_at(&socket).filter(|&(other, _)| other != disk) {
            self.follow_reservation(other).await;
        }
        let mut others = self.earlier_holders(disk, &socket);
        if !self.has_path(disk, &socket) {
            self.check_unheard_logs(disk, &socket).await?;
            others.extend(self.contenders(disk, &socket));
        }
        let unanswered = |_| format!("{} was another disk's, whose log doesn't answer", socket.path);
        if let Some(other) = self.still_naming(others).await.map_err(unanswered)? {
            return Err(format!("{} serves disk {other}", socket.path));
        }
        match self.disk_at(&socket) {
            Some((same, _)) if same == disk => {}
            Some((_, other)) => return Err(format!("{} serves disk {other}", socket.path)),
            None if self.expected_at(&socket).is_some() => self.check_room(disk)?,
            None => self.check_room(disk).and(self.listeners()?.check(&socket))?,
        }
        self.claim(disk, &socket, self.cx.rt().now())
    }

    /// For a socket that no log will name, and that is opened at once. So it needs no claim.
    pub async fn check_unlogged_socket(&self, socket: &GuestSocket) -> Result<(), String> {
        const NO_DISK: DiskId = DiskId(0);
        let verdict = self.claim_path(NO_DISK, socket.clone()).await;
        self.claims.borrow_mut().retain(|&(_, claimant, _)| claimant != NO_DISK);
        verdict
    }

    /// Refuses a path that may be the socket of a disk whose log this node hasn't heard since it started.
    ///
    /// It asks the catalog anew, so that a stopped disk is no obstacle once it has been detached.
    async fn check_unheard_logs(&self, disk: DiskId, socket: &GuestSocket) -> Result<(), String> {
        if self.has_heard_all.get() {
            return Ok(());
        }
        let (listeners, path) = (self.listeners()?, &socket.path);
        let deadline = self.cx.rt().now() + LOOK_TIMEOUT;
        let node = self.cx.peers.view().name_of(self.cx.peers.me());
        let listed = self.reserved_here(deadline).await;
        let mut unheard = listed.map_err(|why| format!("{path} may be another disk's, and {why}"))?;
        unheard.retain(|it| it.id != disk.0 && !self.named.borrow().contains_key(&DiskId(it.id)));
        let answers = join_all(unheard.iter().map(|it| self.wanted_socket(DiskId(it.id), deadline))).await;
        for (name, answer) in unheard.iter().map(|it| &it.name).zip(answers) {
            match answer {
                Ok(Some(held)) if listeners.is_same_path(&held.socket, socket) => {
                    return Err(format!("{path} serves disk {name}"));
                }
                Ok(_) => {}
                Err(Error::Refused(Refusal::Stopped { .. })) => {
                    return Err(format!(
                        "{path} may belong to disk {name}, which is stopped; end its VM, and run `kelpie disk detach \
                         {name} --node {node} --force`"
                    ));
                }
                Err(_) => {
                    return Err(format!(
                        "{path} may belong to disk {name}, whose log doesn't answer; try again"
                    ));
                }
            }
        }
        Ok(())
    }

    async fn update_socket(self: Rc<Self>, _: NodeId, request: UpdateSocket) -> bool {
        let UpdateSocket { disk, released } = request;
        let has_followed = self.follow_reservation(disk).await == Following::Done;
        if has_followed {
            self.claims.borrow_mut().retain(|&(_, claimant, _)| claimant != disk);
        }
        if let (Some((socket, token)), Ok(listeners)) = (released, self.listeners()) {
            listeners.release(&socket, &ReservedExport { disk, token }.name());
        }
        has_followed
    }

    /// Makes this node's socket for the disk what the disk's log says.
    async fn follow_reservation(&self, disk: DiskId) -> Following {
        let lock = {
            let mut updating = self.updating.borrow_mut();
            updating.retain(|_, lock| Rc::strong_count(lock) > 1);
            updating.entry(disk).or_default().clone()
        };
        let _updating = lock.lock().await;
        let deadline = self.cx.rt().now() + LOOK_TIMEOUT;
        let Ok(wanted) = self.wanted_socket(disk, deadline).await else { return Following::Unanswered };
        match &wanted {
            Some(served) => self.named.borrow_mut().insert(disk, served.socket.clone()),
            None => self.named.borrow_mut().remove(&disk),
        };
        let is_unchanged = self.served.borrow().get(&disk) == wanted.as_ref();
        if is_unchanged && !self.unconfirmed.borrow().contains(&disk) {
            return wanted.map_or(Following::Done, |served| self.renew(&served));
        }
        let Ok(obstacle) = self.obstacle(disk, wanted.as_ref()).await else {
            return Following::Unanswered;
        };
        let name = wanted.as_ref().map_or_else(|| disk.to_string(), |served| served.disk_name.clone());
        let outcome = match obstacle {
            Some(cause) => self.set(disk, None).and(Err(cause)),
            None => self.set(disk, wanted),
        };
        if let Err(cause) = &outcome {
            tracing::warn!(disk = name, cause, "cannot serve a VM's socket");
        }
        if !is_unchanged {
            self.save().await;
        }
        if outcome.is_ok() { Following::Done } else { Following::Failed }
    }

    /// Why the disk may not have the path that its log names.
    async fn obstacle(&self, disk: DiskId, wanted: Option<&Served>) -> Result<Option<String>, Error> {
        let Some(served @ Served { socket, .. }) = wanted else { return Ok(None) };
        // A note of this very export is newer than a file that says otherwise.
        if self.expected_at(socket).is_some_and(|(_, export)| export == served.export(disk)) {
            return Ok(None);
        }
        Ok(match self.still_naming(self.earlier_holders(disk, socket)).await? {
            Some(other) => Some(format!("{} serves disk {other}", socket.path)),
            None => self.doubt(disk, socket),
        })
    }

    /// The name of one of these disks whose log still names that path.
    async fn still_naming(&self, disks: BTreeSet<(DiskId, String)>) -> Result<Option<String>, Error> {
        for (other, path) in disks {
            let wanted = self.wanted_socket(other, self.cx.rt().now() + LOOK_TIMEOUT).await?;
            if let Some(held) = wanted.filter(|held| held.socket.path == path) {
                return Ok(Some(held.disk_name));
            }
        }
        Ok(None)
    }

    async fn wanted_socket(&self, disk: DiskId, deadline: Instant) -> Result<Option<Served>, Error> {
        let reservation = match self.cx.gateway.describe(disk, Settle::No, deadline).await {
            Err(Error::Refused(Refusal::NoSuchDisk)) => None,
            outcome => outcome?.meta.reservation,
        };
        let view = self.cx.peers.view();
        let me = view.member(self.cx.peers.me()).ok_or(Error::Unavailable)?;
        Ok(reservation.and_then(|held| {
            let part = held.part_at(&me.name)?;
            let (socket, token) = (part.socket.clone()?.into(), part.token);
            Some(Served { socket, disk_name: held.disk_name, token, outage: held.outage.into() })
        }))
    }
}
