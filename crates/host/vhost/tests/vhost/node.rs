//! As much of a node as a relay needs: a socket for each disk, and a memory of its relays that outlasts a restart.

use std::cell::{Cell, RefCell};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_event_loop::GuardedListener;
use kelpie_nbd::{Options, Server, SpoolDirectory};
use kelpie_node_api::{Machine, OutagePolicy, is_snapshot};
use kelpie_ramdisk::RamDisks;
use kelpie_vhost::{Launcher, RelaySocket, Served, attend, serial_number};
use tempfile::TempDir;
use tokio::task::{JoinHandle, spawn_local};

pub struct Node {
    pub disks: Rc<RamDisks>,
    pub folder: TempDir,
    /// What its next sockets call their disks, as after a rename.
    pub new_name: Option<&'static str>,
    /// What is declared for its next sockets.
    pub machine: Option<Machine>,
    sockets: RefCell<Vec<(Rc<Socket>, Task)>>,
}

/// Unset while the node is away.
type Task = Option<JoinHandle<()>>;

struct Socket {
    path: PathBuf,
    export: String,
    name: String,
    outage: OutagePolicy,
    machine: Option<Machine>,
    /// The id of the last that was started, until its QEMU has left.
    relay: Cell<Option<u64>>,
}

impl Node {
    pub fn start(disks: &Rc<RamDisks>) -> Self {
        Self {
            disks: disks.clone(),
            folder: tempfile::tempdir().unwrap(),
            new_name: None,
            machine: Some(Machine::Other),
            sockets: RefCell::default(),
        }
    }

    pub fn for_pcs(self) -> Self {
        Self { machine: Some(Machine::Pc), ..self }
    }

    pub fn socket(&self, export: &str) -> PathBuf {
        self.socket_with(export, OutagePolicy::Fail)
    }

    pub fn socket_with(&self, export: &str, outage: OutagePolicy) -> PathBuf {
        let path = self.folder.path().join(export);
        if path.exists() { path } else { self.open(path, export, outage) }
    }

    /// Later clients of the socket with this name get `export`.
    pub fn replace_socket(&self, name: &str, export: &str) -> PathBuf {
        self.open(self.folder.path().join(name), export, OutagePolicy::Fail)
    }

    fn open(&self, path: PathBuf, export: &str, outage: OutagePolicy) -> PathBuf {
        let socket = Rc::new(Socket {
            path: path.clone(),
            export: export.into(),
            name: self.new_name.unwrap_or(export).into(),
            outage,
            machine: self.machine,
            relay: None.into(),
        });
        self.sockets.borrow_mut().push((socket.clone(), Some(self.listen(socket))));
        path
    }

    fn listen(&self, socket: Rc<Socket>) -> JoinHandle<()> {
        let _ = std::fs::remove_file(&socket.path);
        let listener = UnixListener::bind(&socket.path).unwrap();
        listener.set_nonblocking(true).unwrap();
        spawn_local(serve(self.disks.clone(), socket, GuardedListener::new(listener).unwrap()))
    }

    /// Nothing is tidied up on the way out, so to a relay this is the same as SIGKILL. A clean stop is no different.
    pub async fn kill(&mut self) {
        for task in self.sockets.get_mut().iter_mut().filter_map(|(_, task)| task.take()) {
            task.abort();
            task.await.unwrap_err();
        }
    }

    pub fn restart(&self) {
        for (socket, task) in self.sockets.borrow_mut().iter_mut() {
            *task = Some(self.listen(socket.clone()));
        }
    }

    /// The ids of the processes of its relays.
    pub fn relay_processes(&self) -> Vec<u32> {
        let is_ours = |pid: &u32| {
            let line = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
            line.strip_prefix("kelpie-relay\0").is_some_and(|path| Path::new(path).starts_with(&self.folder))
        };
        let names = std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
        names.filter_map(|name| name.to_str()?.parse().ok()).filter(is_ours).collect()
    }
}

async fn serve(disks: Rc<RamDisks>, socket: Rc<Socket>, listener: GuardedListener) {
    let nbd = Server::new(
        disks.clone(),
        // Bug 2066: a relay needs no place among the NBD clients, so there is none.
        Options {
            connections_max: 0,
            spool_directory: Some(SpoolDirectory::new(&std::env::temp_dir())),
            ..Options::default()
        },
    );
    let serve_relay = async |id, client| {
        let (relay, export) = (RelaySocket::new(&socket.path, id), &socket.export);
        socket.relay.set(Some(id));
        let qemu = match client {
            Some(client) => {
                let launcher = Launcher::Program(env!("CARGO_BIN_EXE_test_relay").into());
                Some(launcher.start(&relay, client, is_snapshot(export), socket.machine).await.unwrap())
            }
            None => None,
        };
        let served = Served {
            exports: &*disks,
            nbd: &nbd,
            disk: export,
            export,
            serial: &|_, id| serial_number(&socket.name, id, false),
            identity: &|| BuildHasherDefault::<DefaultHasher>::new().hash_one(export),
            outage: &|| socket.outage,
            is_qemu_running: &|| true,
        };
        attend(served, &relay, qemu, |_| socket.relay.update(|last| last.filter(|&last| last != id))).await;
    };
    let mut relays = FuturesUnordered::from_iter(socket.relay.get().map(|id| serve_relay(id, None)));
    loop {
        tokio::select! {
            client = listener.accept() => relays.push(serve_relay(RandomState::new().hash_one(()), client.ok())),
            Some(()) = relays.next() => {}
        }
    }
}
