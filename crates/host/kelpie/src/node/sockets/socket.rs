//! One reservation's socket: making it, deciding whom to let in, and handing them to a front end.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::fs::{self, Permissions};
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use kelpie_event_loop::{GuardedListener, GuardedStream};
use kelpie_nbd::Departure;
use kelpie_node_api::{Protocol, ReservedExport};
use kelpie_vhost::{Launcher, Serial, declaration};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Access, Mode};
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use tokio::sync::{Notify, watch};
use tokio::task::{AbortHandle, spawn_local};
use tracing::warn;

use super::SocketError;
use super::note::{Client, Note, NotedRelay, Service, mark_outcast, remove_if_present, unmark_outcast};
use super::process::{Process, boot};
use super::turns::{TURN, Turns, Unseen};
use crate::node::joining::Joining;

/// A set-group-ID directory gives the socket its group, which is how a VM's user is let in.
const MODE: u32 = 0o660;
const BACKLOG: i32 = 16;
/// Only one can have the disk, but tools may look while it does. A vhost-user socket takes only one.
const NBD_CONNECTIONS_MAX: usize = 8;
/// Of connections and of living processes that are bound to an export. Forgetting one could let it back in.
const CLIENTS_MAX: usize = 1024;
/// Each connection has the node look every one of those up, on the thread that serves guests. So a socket that has
/// more than a VM needs rests between connections, for much longer than that takes.
const CLIENTS_WITHOUT_REST: usize = 2 * NBD_CONNECTIONS_MAX;
const REST_PER_CLIENT: Duration = Duration::from_millis(1);
/// Longer than the node waits for a relay whose QEMU has gone.
const VACANCY_TIMEOUT: Duration = Duration::from_secs(2);
/// Each costs the host three processes, and the disk a record. A QEMU that connects in a loop mustn't make many.
const RELAY_START_INTERVAL: Duration = Duration::from_millis(100);
const ACCEPT_RETRY: Duration = Duration::from_millis(250);

tokio::task_local! {
    /// The process that a task serves at a VM's socket.
    pub static CLIENT: Option<Process>;
}

pub struct Servers {
    pub exports: Rc<Joining>,
    pub nbd: Rc<kelpie_nbd::Server<Joining>>,
    pub launcher: Launcher,
    /// By relay: each name that has been cut short for a serial number, with the QEMU that was given it.
    pub old_serials: RefCell<BTreeMap<u64, (Option<Process>, Serial)>>,
    /// Each relay's task holds a receiver, so that the last can be waited for. `nbd` waits for its own.
    pub stopping: watch::Sender<bool>,
}

#[derive(Debug, thiserror::Error)]
enum Rejection {
    #[error("it has too many connections")]
    Crowded,
    #[error("too many processes that have used it are still running")]
    Overused,
    #[error("process {0} had an export there that has been ended; stop that VM")]
    Replaced(i32),
    #[error(
        "it can't be told from a process that had an export there which has been ended, since the node \
         can't see both; attach the disk at a new path"
    )]
    Unidentified,
    #[error(transparent)]
    Io(#[from] io::Error),
}

struct Admitted {
    process: Option<Process>,
    /// Only for a snapshot's reader or a relay is it unset along with `process`, unless the kernel is too old.
    unseen: Option<Unseen>,
    connection: u64,
    /// The client is served only if it names the export.
    needs_secret: bool,
    /// The one that is to be started for it.
    relay: Option<NotedRelay>,
}

pub struct Socket {
    pub path: PathBuf,
    note: RefCell<Note>,
    turns: Rc<Turns>,
    /// The disk's log has said what it serves. Otherwise that is only remembered, and the path may be another's.
    is_confirmed: watch::Sender<bool>,
    accepting: RefCell<Option<AbortHandle>>,
    connections_made: Cell<u64>,
    departures: Notify,
    /// The processes whose connections this node has ended, as by a restart, each with its export. An idle QEMU comes
    /// back only for its guest's next request.
    cut_off: RefCell<HashSet<(Process, String)>>,
    /// See [`kelpie_node_api::Listening::is_closed`].
    pub is_closed: RefCell<Arc<AtomicBool>>,
}

impl Socket {
    pub fn new(path: &Path, note: Note) -> Rc<Self> {
        let unfinished = note.clients.iter().filter(|client| !client.has_finished);
        let cut_off = HashSet::from_iter(unfinished.filter_map(|it| Some((it.process?, it.export.clone()))));
        Rc::new(Self {
            cut_off: cut_off.into(),
            is_closed: RefCell::default(),
            path: path.into(),
            note: note.into(),
            turns: Turns::new(path),
            is_confirmed: watch::Sender::new(false),
            accepting: RefCell::default(),
            connections_made: Cell::new(0),
            departures: Notify::new(),
        })
    }

    pub fn service(&self) -> Option<Service> {
        self.note.borrow().service.clone()
    }

    /// What it serves, unless a process that still uses the path was given something else.
    pub fn service_in_use(&self) -> Option<Service> {
        let note = self.note.borrow();
        note.service.clone().filter(|service| !note.has_outcast(&service.export))
    }

    pub fn is_confirmed(&self) -> bool {
        *self.is_confirmed.borrow()
    }

    pub fn confirm(&self) {
        self.is_confirmed.send_replace(true);
    }

    /// A socket that a dead process left behind is as good as none.
    pub(super) fn check_free(&self) -> Result<(), SocketError> {
        let directory = self.path.parent().expect("the path was resolved");
        rustix::fs::access(directory, Access::WRITE_OK | Access::EXEC_OK).map_err(io::Error::from)?;
        match fs::symlink_metadata(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error.into()),
            Ok(found) if !found.file_type().is_socket() => Err(SocketError::NotASocket),
            Ok(_) if is_abandoned(&self.path)? => Ok(()),
            Ok(_) => Err(SocketError::InUse),
        }
    }

    /// If it is listening already, later clients get the new service.
    pub(super) fn listen(
        self: &Rc<Self>,
        service: Service,
        servers: &Rc<Servers>,
    ) -> Result<(), SocketError> {
        let is_listening = self.accepting.borrow().is_some();
        if !is_listening {
            self.check_free()?;
        }
        // libvirt's hook hears of a save only when QEMU has ended, and the note has forgotten it.
        if self.note.borrow().has_outcast(&service.export) {
            mark_outcast(&self.path)?;
        }
        if is_listening {
            return Ok(self.change_note(|note| note.service = Some(service))?);
        }
        let bound = self.change_note(|note| note.service = Some(service)).and_then(|()| bind(&self.path));
        self.accept_on(bound.inspect_err(|_| _ = self.close())?, servers);
        Ok(())
    }

    /// Listens anew if the socket's file has been removed. Whatever is at the path is left alone.
    pub(super) fn renew(self: &Rc<Self>, servers: &Rc<Servers>) -> io::Result<()> {
        let is_gone = fs::symlink_metadata(&self.path).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        if is_gone && self.accepting.borrow().is_some() {
            // The note may have gone with it.
            self.note.borrow().store(&self.path)?;
            self.turns.store_again()?;
            self.accept_on(bind(&self.path)?, servers);
        }
        Ok(())
    }

    fn accept_on(self: &Rc<Self>, listener: GuardedListener, servers: &Rc<Servers>) {
        let accepting = spawn_local(self.clone().accept(listener, servers.clone()));
        if let Some(old) = self.accepting.replace(Some(accepting.abort_handle())) {
            old.abort();
        }
    }

    /// See [`kelpie_node_api::Listeners::has_qemu`].
    pub fn has_qemu(&self, export: &str) -> bool {
        // One that has exited has gone, however long its relay takes to say so.
        let is_there =
            |client: &Client| client.relay.is_some() && !client.process.is_some_and(Process::has_exited);
        self.note.borrow().clients.iter().any(|client| client.export == export && is_there(client))
            || !self.awaited(export).is_empty()
    }

    /// The processes that have been cut off from the export, and may still believe that they have it.
    pub fn awaited(&self, export: &str) -> Vec<Process> {
        let cut_off = self.cut_off.borrow();
        cut_off
            .iter()
            .filter(|(process, had)| had == export && process.may_be_running())
            .map(|it| it.0)
            .collect()
    }

    /// Connections that are open stay so.
    pub fn close(&self) -> io::Result<()> {
        self.is_confirmed.send_replace(false);
        self.is_closed.take().store(true, Ordering::SeqCst);
        self.note.borrow_mut().service = None;
        if let Some(accepting) = self.accepting.take() {
            accepting.abort();
            remove_if_present(&self.path)?;
        }
        self.change_note(Note::forget_exited).map(|()| unmark_outcast(&self.path))
    }

    /// A change to a socket's settings closes it and opens it again, with no wait between.
    pub fn forget_machine_unless_reopened(self: &Rc<Self>) {
        let socket = self.clone();
        spawn_local(async move {
            if socket.service().is_none() {
                declaration::remove(&socket.path);
                super::owner::remove(&socket.path);
            }
        });
    }

    /// See [`kelpie_node_api::Listeners::release`].
    pub fn release(&self, export: &str) -> io::Result<()> {
        self.change_note(|note| note.release(export)).and(self.turns.release(export))
    }

    /// The process that was given this relay.
    pub fn client_of(&self, relay: u64) -> Option<Process> {
        let note = self.note.borrow();
        note.clients.iter().find(|client| client.relay.as_ref().is_some_and(|it| it.id == relay))?.process
    }

    pub fn has_client(&self, export: &str) -> bool {
        self.note.borrow().clients.iter().any(|client| client.connection.is_some() && client.export == export)
            || !self.awaited(export).is_empty()
    }

    fn change_note(&self, change: impl FnOnce(&mut Note)) -> io::Result<()> {
        let mut note = self.note.borrow_mut();
        change(&mut note);
        note.store(&self.path)
    }

    async fn accept(self: Rc<Self>, listener: GuardedListener, servers: Rc<Servers>) {
        let (mut stopping, mut waiting) = (servers.stopping.subscribe(), VecDeque::new());
        loop {
            let clients = self.note.borrow().clients.len();
            let accepting = async {
                if clients > CLIENTS_WITHOUT_REST {
                    tokio::time::sleep(REST_PER_CLIENT * clients as u32).await;
                }
                let client = self.next_client(&listener, &mut waiting).await;
                self.wait_for_vacancy().await;
                client
            };
            let accepted = tokio::select! {
                biased;
                _ = stopping.wait_for(|&is_stopping| is_stopping) => return,
                accepted = accepting => accepted,
            };
            let service = self.service().expect("closing ends this task");
            let admitted = accepted.map_err(Rejection::from).and_then(|stream| {
                let (admitted, doubt) = self.admit(&stream, &service)?;
                spawn_local(self.clone().serve(stream, admitted, service.clone(), servers.clone()));
                Ok(doubt)
            });
            match admitted {
                Ok(None) if service.socket.protocol == Protocol::Vhost => {
                    tokio::time::sleep(RELAY_START_INTERVAL).await;
                    continue;
                }
                Ok(None) => continue,
                Ok(Some(cause)) => {
                    warn!(disk = service.disk, %cause, "refused a client at a VM's socket, unless it names the new export");
                }
                Err(cause) => warn!(disk = service.disk, %cause, "refused a client at a VM's socket"),
            }
            // This also bounds what a client can add to the log.
            tokio::time::sleep(ACCEPT_RETRY).await;
        }
    }

    /// Until the socket is confirmed, new clients are set aside, so that they don't hold up a VM that returns.
    async fn next_client(
        &self,
        listener: &GuardedListener,
        waiting: &mut VecDeque<GuardedStream>,
    ) -> io::Result<GuardedStream> {
        let mut confirmed = self.is_confirmed.subscribe();
        loop {
            // One that has left would take a vhost-user socket's only place from the next.
            waiting.retain(|stream| !has_hung_up(stream));
            if self.is_confirmed() {
                return match waiting.pop_front() {
                    Some(stream) => Ok(stream),
                    None => listener.accept().await,
                };
            }
            let stream = tokio::select! {
                _ = confirmed.wait_for(|&is_confirmed| is_confirmed) => continue,
                stream = listener.accept() => stream?,
            };
            if self.is_returning(&stream)? {
                return Ok(stream);
            }
            waiting.retain(|stream| !has_hung_up(stream));
            if waiting.len() < BACKLOG as usize {
                waiting.push_back(stream);
            }
            tokio::time::sleep(REST_PER_CLIENT).await;
        }
    }

    /// Whether the client has surely had what the socket is thought to serve. Giving it that again can't be a mix-up.
    fn is_returning(&self, stream: &GuardedStream) -> io::Result<bool> {
        let (process, note) = (stream.peer_pid()?.and_then(Process::identify), self.note.borrow());
        let export = note.service.as_ref().map(|service| &service.export);
        let is_same =
            |client: &Client| client.process.zip(process).is_some_and(|(one, other)| one.is_surely(other));
        Ok(note.clients.iter().any(|client| is_same(client) && Some(&client.export) == export))
    }

    /// Notes the client before it is served. Also says why it must name the export, if it must.
    fn admit(
        &self,
        stream: &GuardedStream,
        service: &Service,
    ) -> Result<(Admitted, Option<Rejection>), Rejection> {
        let process = stream.peer_pid()?.and_then(Process::identify);
        // A relay checks the disk's last writer itself, and a snapshot has many readers and never changes.
        let takes_turns =
            service.socket.protocol == Protocol::Nbd && ReservedExport::parse(&service.export).is_some();
        let serial = if takes_turns && process.is_none() { stream.peer_serial()? } else { None };
        let unseen = serial.and_then(|serial| Some(Unseen { boot: boot()?, serial }));
        let mut note = self.note.borrow_mut();
        note.forget_exited();
        let is_its_own = |client: &Client| client.process == process && client.export != service.export;
        let doubt = note.may_have_had_other(process, &service.export).then(|| match process {
            Some(process) if note.clients.iter().any(is_its_own) => Rejection::Replaced(process.pid()),
            _ => Rejection::Unidentified,
        });
        let (connections_max, doubt) = match (service.socket.protocol, doubt) {
            (Protocol::Nbd, doubt) => (NBD_CONNECTIONS_MAX, doubt),
            (Protocol::Vhost, None) => (1, None),
            // It has no way to name an export.
            (Protocol::Vhost, Some(doubt)) => return Err(doubt),
        };
        let is_connected = |client: &&Client| client.connection.is_some() && client.export == service.export;
        if note.clients.iter().filter(is_connected).count() >= connections_max {
            return Err(Rejection::Crowded);
        }
        if note.clients.len() >= CLIENTS_MAX {
            return Err(Rejection::Overused);
        }
        if !note.has_outcast(&service.export) {
            unmark_outcast(&self.path);
        }
        drop(note);

        let connection = self.next_connection();
        let needs_relay = service.socket.protocol == Protocol::Vhost;
        let relay = needs_relay.then(|| NotedRelay { id: fastrand::u64(..), service: service.clone() });
        let client = Client {
            process,
            export: service.export.clone(),
            connection: Some(connection),
            relay: relay.clone(),
            has_finished: false,
        };
        let noted = self.change_note(|note| note.clients.push(client));
        noted.inspect_err(|_| _ = self.note.borrow_mut().clients.pop())?;
        Ok((Admitted { process, unseen, connection, needs_secret: doubt.is_some(), relay }, doubt))
    }

    async fn serve(
        self: Rc<Self>,
        stream: GuardedStream,
        admitted: Admitted,
        service: Service,
        servers: Rc<Servers>,
    ) {
        let Admitted { process, unseen, connection, needs_secret, relay } = admitted;
        if let Some(relay) = &relay {
            return self.serve_relay(relay, Some(stream), connection, &servers).await;
        }
        let serving = servers.nbd.serve_reserved(stream, &service.disk, &service.export, needs_secret);
        let departure = CLIENT.scope(process, TURN.scope((self.turns.clone(), unseen), serving)).await;
        // A stopping node ends connections in good order too, but their clients aren't done.
        if let Some(client) =
            unseen.filter(|_| departure == Departure::Orderly && !*servers.stopping.borrow())
            && let Err(cause) = self.turns.end(client)
        {
            warn!(disk = service.disk, %cause, "cannot note that a client is done with a VM's socket");
        }
        // Otherwise the client is being cut off, and will try to come back.
        if !*servers.stopping.borrow() {
            self.note_departure(connection, departure, &service.disk);
        }
    }

    /// Takes up the relays that an earlier process of this node left.
    pub fn find_relays(self: &Rc<Self>, servers: &Rc<Servers>) {
        for client in &mut self.note.borrow_mut().clients {
            let Some(relay) = client.relay.clone().filter(|_| client.connection.is_none()) else { continue };
            let (socket, servers) = (self.clone(), servers.clone());
            let connection = *client.connection.insert(self.next_connection());
            spawn_local(async move { socket.serve_relay(&relay, None, connection, &servers).await });
        }
    }

    fn next_connection(&self) -> u64 {
        self.connections_made.replace(self.connections_made.get() + 1)
    }

    pub fn note_departure(&self, connection: u64, departure: Departure, disk: &str) {
        self.note_cut_off(connection, departure);
        if let Err(cause) = self.change_note(|note| note.end_connection(connection, departure)) {
            warn!(disk, %cause, "cannot note that a client has left a VM's socket");
        }
        self.departures.notify_waiters();
    }

    fn note_cut_off(&self, connection: u64, departure: Departure) {
        let (note, mut cut_off) = (self.note.borrow(), self.cut_off.borrow_mut());
        let client = note.clients.iter().find(|client| client.connection == Some(connection));
        let Some(client) = client.and_then(|it| Some((it.process?, it.export.clone()))) else { return };
        cut_off.retain(|(process, _)| note.clients.iter().any(|it| it.process == Some(*process)));
        match departure {
            Departure::CutOff => drop(cut_off.insert(client)),
            Departure::Orderly | Departure::Abrupt => {
                cut_off.retain(|(process, export)| !(client.0.stands_for(*process) && *export == client.1));
            }
            Departure::Unopened => {}
        }
    }

    /// The last QEMU may have gone a moment ago, and its relay has yet to say so.
    async fn wait_for_vacancy(&self) {
        let has_relay = |service: Service| {
            self.note.borrow().clients.iter().any(|it| it.relay.is_some() && it.export == service.export)
        };
        let is_taken = || self.service().is_some_and(has_relay);
        let vacancy = async {
            while is_taken() {
                self.departures.notified().await;
            }
        };
        let _ = tokio::time::timeout(VACANCY_TIMEOUT, vacancy).await;
    }
}

fn has_hung_up(stream: &GuardedStream) -> bool {
    let mut fds = [PollFd::new(stream, PollFlags::empty())];
    poll(&mut fds, Some(&Timespec::default())).is_ok() && fds[0].revents().contains(PollFlags::HUP)
}

fn new_socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?)
}

fn is_abandoned(path: &Path) -> io::Result<bool> {
    Ok(rustix::net::connect(new_socket()?, &SocketAddrUnix::new(path)?) == Err(Errno::CONNREFUSED))
}

fn bind(path: &Path) -> io::Result<GuardedListener> {
    let socket = new_socket()?;
    remove_if_present(path)?;
    // The file starts with the socket's mode, less the umask, so it is never open to more than it should be.
    rustix::fs::fchmod(&socket, Mode::from_raw_mode(MODE))?;
    rustix::net::bind(&socket, &SocketAddrUnix::new(path)?)?;
    fs::set_permissions(path, Permissions::from_mode(MODE))?;
    rustix::net::listen(&socket, BACKLOG)?;
    GuardedListener::new(socket.into())
}
