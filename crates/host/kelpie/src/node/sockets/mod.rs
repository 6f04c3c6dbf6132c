//! The Unix sockets that each serve one reservation, for `disk attach --socket` and `--vhost`.
//!
//! The node says which there should be, through [`Listeners`]. `directories` says where they may be, and
//! `socket` runs one. A vhost-user client is passed on to one of the `relays`.
//! Each has a `note` beside it, so that it is back before the node has joined its
//! cluster, and so that a replaced VM's `process` can't come back through it.

mod arriving;
mod directories;
mod note;
mod owner;
mod process;
mod relays;
mod socket;
#[cfg(test)]
mod tests;
mod turns;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use kelpie_event_loop::share_of_descriptors;
use kelpie_node_api::{
    DeviceAnswer, DeviceOrder, Grantee, GuestSocket, Leaving, LeavingDisk, Listeners, Listening, Machine,
    OutagePolicy, ReservedExport, is_snapshot,
};
use kelpie_vhost::{Launcher, declaration};
use tokio::sync::{Semaphore, watch};
use tracing::{info, warn};

pub use self::arriving::Arriving;
pub use self::directories::Directories;
use self::note::{Note, Service};
pub use self::note::{declare, noted};
use self::socket::{CLIENT, Servers, Socket};
pub use self::turns::in_turn;
use super::devices::Devices;
use super::joining::Joining;
use super::settings::Settings;

/// It is still this release after an upgrade has replaced the file.
const OWN_PROGRAM: &str = "/proc/self/exe";
/// Each is a process.
const LIBVIRT_QUESTIONS_MAX: usize = 8;

#[derive(Debug, thiserror::Error)]
enum SocketError {
    #[error("the path must be absolute, with no `..`")]
    NotPlain,
    #[error("the node doesn't serve from that directory; see its --socket-dir")]
    Outside,
    #[error("the path is too long for a socket")]
    TooLong,
    #[error("there is a file there that isn't a socket")]
    NotASocket,
    #[error("something is listening there already")]
    InUse,
    #[error("it is a socket of node {0}")]
    OtherNode(String),
    #[error(
        "the node has all the {0} sockets that its limit on open files allows; raise that, or detach a disk"
    )]
    TooMany(usize),
    #[error(transparent)]
    Io(#[from] io::Error),
}

pub struct Sockets {
    pub node_name: String,
    directories: Directories,
    spares: PathBuf,
    servers: Rc<Servers>,
    /// By real path. One that has been closed stays for as long as it has connections.
    by_path: RefCell<BTreeMap<PathBuf, Rc<Socket>>>,
    libvirt_questions: Semaphore,
    devices: Devices,
}

impl Sockets {
    /// Listens again wherever this node's last process did.
    pub fn start(
        settings: &Settings,
        directories: Directories,
        exports: Rc<Joining>,
        nbd: Rc<kelpie_nbd::Server<Joining>>,
    ) -> Rc<Self> {
        let launcher =
            settings.relay_service.clone().map_or(Launcher::Program(OWN_PROGRAM.into()), Launcher::Service);
        let servers = Rc::new(Servers {
            exports,
            nbd,
            launcher,
            old_serials: RefCell::default(),
            stopping: watch::Sender::new(false),
        });
        let sockets = Self {
            node_name: settings.name.clone(),
            spares: directories.spares(&settings.run_dir),
            directories,
            servers,
            by_path: RefCell::default(),
            libvirt_questions: Semaphore::new(LIBVIRT_QUESTIONS_MAX),
            devices: Devices::new(settings),
        };
        let sockets = Rc::new(sockets);
        sockets.servers.exports.heed(&sockets);
        for path in sockets.directories.noted_sockets() {
            if let Err(cause) = sockets.recover(&path) {
                warn!(path = %path.display(), %cause, "cannot serve a VM's socket");
            }
        }
        sockets
    }

    fn recover(&self, path: &Path) -> Result<(), SocketError> {
        let Some(note) = Note::load(path)?.filter(|note| note.node == self.node_name) else { return Ok(()) };
        let socket = self.at(path)?;
        socket.find_relays(&self.servers);
        let Some(service) = note.service else { return Ok(socket.close()?) };
        // No log knows of a snapshot's socket, so the note is the last word on that.
        let is_confirmed = is_snapshot(&service.disk);
        socket.listen(service, &self.servers)?;
        if is_confirmed {
            socket.confirm();
        }
        Ok(())
    }

    fn at(&self, path: &Path) -> Result<Rc<Socket>, SocketError> {
        let mut by_path = self.by_path.borrow_mut();
        by_path.retain(|_, socket| Rc::strong_count(socket) > 1);
        if let Some(socket) = by_path.get(path) {
            return Ok(socket.clone());
        }
        let mut note = Note::open(path, &self.spares, &self.node_name)?;
        if note.node != self.node_name && note.service.is_some() {
            return Err(SocketError::OtherNode(note.node));
        }
        (note.node, note.service) = (self.node_name.clone(), None);
        let socket = Socket::new(path, note);
        Ok(by_path.entry(path.into()).or_insert(socket).clone())
    }

    fn try_check(&self, wanted: &GuestSocket) -> Result<(), SocketError> {
        let socket = self.at(&self.directories.resolve(Path::new(&wanted.path))?)?;
        let sockets_max = share_of_descriptors(8, usize::MAX);
        if socket.service().is_none() && self.by_path.borrow().len() > sockets_max {
            return Err(SocketError::TooMany(sockets_max));
        }
        socket.check_free()
    }

    fn try_open(&self, service: Service) -> Result<(), SocketError> {
        let socket = self.at(&self.directories.resolve(Path::new(&service.socket.path))?)?;
        if socket.service().is_some_and(|open| open.export != service.export) && socket.is_confirmed() {
            return Err(SocketError::InUse);
        }
        let is_only_noted = is_snapshot(&service.disk);
        socket.listen(service, &self.servers)?;
        socket.confirm();
        if is_only_noted {
            note::sync_soon(&socket.path);
        }
        Ok(())
    }

    /// A note is written before its socket serves anybody, so it is newer than a folder that was restored.
    fn try_expect(&self, service: Service) -> Result<(), SocketError> {
        let socket = self.at(&self.directories.resolve(Path::new(&service.socket.path))?)?;
        let has_export = |other: &Rc<Socket>| other.service().is_some_and(|it| it.export == service.export);
        let is_noted = socket.service().is_some() || self.by_path.borrow().values().any(has_export);
        if is_noted { Ok(()) } else { socket.listen(service, &self.servers) }
    }

    /// Whether the client that this task serves would get in ahead of a VM that is coming back, whose caches it could
    /// then make stale.
    pub fn is_kept_for_another(&self, export: &str) -> bool {
        let client = CLIENT.try_get().ok().flatten();
        let awaited =
            Vec::from_iter(self.by_path.borrow().values().flat_map(|socket| socket.awaited(export)));
        let is_awaited = client.is_some_and(|client| awaited.iter().any(|it| client.stands_for(*it)));
        ReservedExport::parse(export).is_some() && !awaited.is_empty() && !is_awaited
    }

    fn close_where(&self, is_unwanted: impl Fn(&Service) -> bool) {
        for socket in self.by_path.borrow().values() {
            let Some(Service { disk, socket: GuestSocket { path, .. }, .. }) =
                socket.service().filter(&is_unwanted)
            else {
                continue;
            };
            let closed = socket.close();
            socket.forget_machine_unless_reopened();
            match closed {
                Ok(()) => info!(disk, path, "closed a VM's socket"),
                Err(cause) => warn!(disk, path, %cause, "cannot remove a VM's socket"),
            }
        }
    }

    /// Takes no more clients from the moment that it is called. The future ends when no relay has a link.
    /// The sockets' files stay, for the next process.
    pub fn stop(&self) -> impl Future<Output = ()> {
        self.servers.stopping.send_replace(true);
        self.servers.stopping.closed()
    }
}

impl Listeners for Sockets {
    fn check(&self, socket: &GuestSocket) -> Result<(), String> {
        self.try_check(socket).map_err(|cause| format!("{}: {cause}", socket.path))
    }

    fn open(
        &self,
        socket: &GuestSocket,
        disk: &str,
        export: &str,
        outage: OutagePolicy,
    ) -> Result<(), String> {
        let service = Service { socket: socket.clone(), disk: disk.into(), export: export.into(), outage };
        self.try_open(service).map_err(|cause| format!("{}: {cause}", socket.path))?;
        info!(disk, path = socket.path, "serving a VM's socket");
        Ok(())
    }

    fn expect(
        &self,
        socket: &GuestSocket,
        disk: &str,
        export: &str,
        outage: OutagePolicy,
    ) -> Result<(), String> {
        let service = Service { socket: socket.clone(), disk: disk.into(), export: export.into(), outage };
        self.try_expect(service).map_err(|cause| format!("{}: {cause}", socket.path))
    }

    fn listening(&self) -> Vec<Listening> {
        let describe = |socket: &Rc<Socket>| {
            let Service { socket: at, disk, export, outage } = socket.service()?;
            let (has_client, is_closed) = (socket.has_client(&export), socket.is_closed.borrow().clone());
            Some(Listening { socket: at, disk, export, outage, has_client, is_closed })
        };
        self.by_path.borrow().values().filter_map(describe).collect()
    }

    fn expected(&self) -> Vec<(GuestSocket, String)> {
        let by_path = self.by_path.borrow();
        let services = by_path.values().filter(|it| !it.is_confirmed()).filter_map(|it| it.service());
        services.map(|service| (service.socket, service.export)).collect()
    }

    fn expected_at(&self, socket: &GuestSocket) -> Option<(GuestSocket, String)> {
        let path = self.directories.resolve(Path::new(&socket.path)).ok()?;
        let service = self.by_path.borrow().get(&path).filter(|it| !it.is_confirmed())?.service()?;
        Some((service.socket, service.export))
    }

    fn is_same_path(&self, one: &GuestSocket, other: &GuestSocket) -> bool {
        let (one, other) = (Path::new(&one.path), Path::new(&other.path));
        let real = |path| self.directories.resolve(path).ok();
        let has_same_name = one.file_name() == other.file_name();
        one == other || (has_same_name && real(one).is_some_and(|path| Some(path) == real(other)))
    }

    fn renew(&self, socket: &GuestSocket) -> Result<(), String> {
        let found = self.directories.resolve(Path::new(&socket.path)).and_then(|path| self.at(&path));
        let renewed = found.and_then(|found| Ok(found.renew(&self.servers)?));
        renewed.map_err(|cause| format!("{}: {cause}", socket.path))
    }

    fn declare(&self, export: &str, machine: Option<Machine>) -> Result<Option<Machine>, String> {
        let by_path = self.by_path.borrow();
        let socket = by_path.values().find(|socket| socket.service().is_some_and(|it| it.export == export));
        let path = &socket.ok_or("it has no socket for that export")?.path;
        if let Some(machine) = machine {
            declaration::store(path, export, machine)
                .map_err(|cause| format!("{}: {cause}", path.display()))?;
            note::sync_soon(path);
        }
        Ok(declaration::load(path, export))
    }

    fn keep_owner(&self, export: &str, token: Option<&Grantee>) {
        let by_path = self.by_path.borrow();
        let socket = by_path.values().find(|socket| socket.service().is_some_and(|it| it.export == export));
        if let Some(Err(cause)) = socket.map(|socket| owner::store(&socket.path, export, token)) {
            warn!(%cause, "cannot note beside a snapshot's socket which token has it");
        }
    }

    fn kept_owners(&self) -> Vec<(String, Option<Grantee>)> {
        let load = |socket: &Rc<Socket>| owner::load(&socket.path, &socket.service()?.export);
        self.by_path.borrow().values().filter_map(load).collect()
    }

    fn has_qemu(&self, export: &str) -> bool {
        self.by_path.borrow().values().any(|socket| socket.has_qemu(export))
    }

    fn claimant(&self, socket: &GuestSocket) -> Option<String> {
        Some(self.directories.claimant(&self.directories.resolve(Path::new(&socket.path)).ok()?))
    }

    fn is_arriving(&self, domain: &str, socket: &GuestSocket) -> bool {
        self.directories
            .resolve(Path::new(&socket.path))
            .is_ok_and(|path| Arriving::is_announced(&path, domain))
    }

    fn leaving(&self, domain: String, run: Option<String>) -> Leaving<'_> {
        Box::pin(async move {
            let _turn = self.libvirt_questions.acquire().await;
            let disks =
                crate::libvirt::leaving(&domain, run.as_deref()).await.map_err(|it| it.to_string())?;
            let served = disks.into_iter().filter_map(|disk| {
                let path = self.directories.resolve(Path::new(&disk.socket.path)).ok()?;
                let Service { disk: name, export, outage, .. } =
                    self.by_path.borrow().get(&path)?.service_in_use()?;
                Some(LeavingDisk { place: disk.place, name, export, outage })
            });
            Ok(served.collect())
        })
    }

    fn order_device(&self, order: DeviceOrder) -> DeviceAnswer<'_> {
        Box::pin(self.devices.order(order))
    }

    fn close(&self, socket: &GuestSocket, export: &str) {
        self.close_where(|service| service.socket == *socket && service.export == export);
    }

    fn release(&self, socket: &GuestSocket, export: &str) {
        let found = self.directories.resolve(Path::new(&socket.path)).and_then(|path| self.at(&path));
        if let Err(cause) = found.and_then(|found| Ok(found.release(export)?)) {
            warn!(path = socket.path, %cause, "cannot note that a VM has given up its socket");
        }
    }
}
