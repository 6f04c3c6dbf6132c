//! A node that exists only in memory, behind a real server: for tests, and for work on the dashboard.
//!
//! It keeps just enough state to answer sensibly, and a test may set that state as it likes.

mod caller;
mod control;
mod volume;

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
pub use caller::Caller;
use kelpie_client::Key;
use kelpie_http_api::Server;
use kelpie_node_api::{
    CheckReport, ClusterCommand, DiskCommand, DiskSummary, Error, Health, IoError, KnownToken, Limits,
    Parent, Refusal, Stakes, Status, check_size,
};

#[derive(Clone)]
pub struct Disk {
    pub summary: DiskSummary,
    pub limits: Limits,
    pub snapshots: Vec<String>,
    /// By offset. Requests must be aligned to sectors.
    pub sectors: BTreeMap<u64, Bytes>,
    pub clients: u32,
    pub flushed: bool,
}

pub struct State {
    pub disks: BTreeMap<String, Disk>,
    /// What the next listing gives instead, as if the disks changed just after it.
    pub stale_listing: Option<Vec<DiskSummary>>,
    /// While this is set, listings with no limit wait, and it counts them.
    pub held_listings: Option<usize>,
    pub status: Status,
    pub report: CheckReport,
    pub stakes: Stakes,
    pub events: Vec<kelpie_node_api::Event>,
    pub history: Vec<kelpie_node_api::TrafficSample>,
    pub administered: Vec<ClusterCommand>,
    pub tokens: BTreeMap<String, KnownToken>,
    /// What the next disk commands fail with, last first.
    pub failures: Vec<Error>,
    pub delete_failure: Option<Error>,
    /// How many calls have come that can fail, whether they change anything or not.
    pub steps: usize,
    /// Which of those fail, counting from 0, and how. With `Unknown`, a change takes effect all the same.
    pub failing_steps: Option<(std::ops::Range<usize>, Error)>,
    /// Somebody else's command, which gets in just before the next ticket for its disk is taken.
    pub rival: Option<DiskCommand>,
    pub write_failure: Option<IoError>,
    pub read_failure: Option<IoError>,
    /// Once `executed` has reached this, no disk can be shown.
    pub unavailable_from: Option<u64>,
    /// Disk commands that took effect.
    pub executed: u64,
    /// How often a transfer has asked where a disk has data.
    pub extent_requests: u64,
    /// What every disk says that it reads from its ancestors.
    pub shared_bytes: u64,
}

#[derive(Clone)]
pub struct Pretend(Arc<Mutex<State>>);

impl Pretend {
    /// Serves at `address`, and returns the address that it got.
    pub fn serve(address: &str, secret: &[u8]) -> (Self, Server, String) {
        let status = Status {
            health: Health::Ok,
            epoch: 1,
            format: 12,
            newest_format: 12,
            voters: Vec::new(),
            nodes: Vec::new(),
            recovery: Default::default(),
            problems: Vec::new(),
            warnings: Vec::new(),
            stranded: Vec::new(),
            hosts_short_of_copies: 0,
            next_step: None,
            traffic: Default::default(),
            busiest_disks: Vec::new(),
        };
        let node = Self(Arc::new(Mutex::new(State {
            disks: BTreeMap::new(),
            stale_listing: None,
            held_listings: None,
            status,
            report: CheckReport::default(),
            stakes: Stakes::default(),
            events: Vec::new(),
            history: Vec::new(),
            administered: Vec::new(),
            tokens: BTreeMap::new(),
            failures: Vec::new(),
            delete_failure: None,
            steps: 0,
            failing_steps: None,
            rival: None,
            write_failure: None,
            read_failure: None,
            unavailable_from: None,
            executed: 0,
            extent_requests: 0,
            shared_bytes: 0,
        })));
        let listener = TcpListener::bind(address).expect("the address is free");
        let address = listener.local_addr().expect("it is bound").to_string();
        let (server, calls) =
            Server::start(listener, &Key::new(secret), None, "n0").expect("threads can start");
        let (served, (started, start)) = (node.clone(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_time().build().expect("it needs no I/O");
            runtime.block_on(futures::future::join(calls.serve(Rc::new(served)), async { started.send(()) }))
        });
        start.recv().expect("the node's thread runs");
        (node, server, address)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no test has panicked")
    }

    fn step(&self) -> Result<(), Error> {
        let mut state = self.state();
        state.steps += 1;
        let failure = state.failing_steps.clone().filter(|(steps, _)| steps.contains(&(state.steps - 1)));
        failure.map_or(Ok(()), |(_, error)| Err(error))
    }

    fn changing_step(&self, change: impl FnOnce(&mut State) -> Result<(), Error>) -> Result<(), Error> {
        match self.step() {
            outcome @ (Ok(()) | Err(Error::Unknown)) => outcome.and(change(&mut self.state())),
            refusal => refusal,
        }
    }

    fn with<T>(&self, name: &str, look: impl FnOnce(&mut Disk) -> T) -> Result<T, Error> {
        Ok(look(self.state().disks.get_mut(name).ok_or(Refusal::NoSuchDisk)?))
    }
}

impl State {
    pub fn apply(&mut self, name: &str, command: DiskCommand) -> Result<(), Refusal> {
        let Some(disk) = self.disks.get_mut(name) else { return self.create(name, command) };
        match command {
            DiskCommand::Create { .. } | DiskCommand::Clone { .. } | DiskCommand::Provision { .. } => {
                return Err(Refusal::NameTaken);
            }
            DiskCommand::CreateLabelledSnapshot { .. }
            | DiskCommand::DeleteKeepingSnapshots
            | DiskCommand::Protect { .. }
            | DiskCommand::DeleteOwnSnapshot { .. }
            | DiskCommand::Trash { .. }
            | DiskCommand::Undelete => {
                return Err(Refusal::NotReady { why: "only real nodes do that".into() });
            }
            DiskCommand::Delete { .. } | DiskCommand::ForceDelete { .. } if disk.clients > 0 => {
                return Err(Refusal::InUse { node: "n0".into() });
            }
            DiskCommand::Delete { .. } | DiskCommand::ForceDelete { .. } => drop(self.disks.remove(name)),
            DiskCommand::Resize { size } => disk.summary.size = size,
            DiskCommand::SetLimits { limits } => disk.limits = limits,
            DiskCommand::Flatten => disk.summary.parent = None,
            DiskCommand::CreateSnapshot { snapshot } => disk.snapshots.push(snapshot),
            DiskCommand::DeleteSnapshot { snapshot } => disk.snapshots.retain(|name| *name != snapshot),
            DiskCommand::Rename { to } => {
                if self.disks.contains_key(&to) {
                    return Err(Refusal::NameTaken);
                }
                let mut disk = self.disks.remove(name).expect("it has just been found");
                disk.summary.name.clone_from(&to);
                self.disks.insert(to, disk);
            }
            DiskCommand::Label { labels } => {
                disk.summary.labels.retain(|key, _| !labels.contains_key(key));
                disk.summary.labels.extend(labels.into_iter().filter_map(|(key, value)| Some((key, value?))));
            }
            DiskCommand::Rollback { .. } | DiskCommand::Mirror(_) | DiskCommand::Reconnect => {}
        }
        self.executed += 1;
        Ok(())
    }

    fn create(&mut self, name: &str, command: DiskCommand) -> Result<(), Refusal> {
        let (size, parent) = match command {
            DiskCommand::Create { size } => (size, None),
            DiskCommand::Clone { parent, snapshot } => {
                let from = &self.disks.get(&parent).ok_or(Refusal::NoSuchDisk)?.summary;
                (from.size, Some(Parent { id: from.id, disk: parent, snapshot }))
            }
            _ => return Err(Refusal::NoSuchDisk),
        };
        check_size(size)?;
        self.executed += 1;
        // Snapshots have no contents of their own here, so a clone gets what its parent has now.
        let source = parent.as_ref().map(|parent| &self.disks[&parent.disk]);
        let (sectors, flushed) =
            source.map_or((BTreeMap::new(), true), |disk| (disk.sectors.clone(), disk.flushed));
        let summary = DiskSummary {
            name: name.into(),
            id: 256 + self.executed,
            size,
            parent,
            ..DiskSummary::default()
        };
        let (limits, snapshots) = Default::default();
        self.disks.insert(name.into(), Disk { summary, limits, snapshots, sectors, clients: 0, flushed });
        Ok(())
    }
}
