//! A node that exists only in memory, behind a real server: for tests, and for work on the dashboard.
//!
//! It keeps just enough state to answer sensibly, and a test may set that state as it likes.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use kelpie_front::{
    CheckReport, ClusterCommand, Control, DiskCommand, DiskDetails, DiskSummary, Error, Exports, Extent,
    Health, IoError, Location, NodeMetrics, Parent, Refusal, SnapshotInfo, Status, Ticket, Volume,
    VolumeInfo, check_size,
};

use crate::{Key, Server};

const SECTOR: u64 = 512;

#[derive(Clone)]
pub struct Disk {
    pub summary: DiskSummary,
    pub limits: kelpie_front::Limits,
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
    pub status: Status,
    pub report: CheckReport,
    pub administered: Vec<ClusterCommand>,
    /// What the next disk commands fail with, last first.
    pub failures: Vec<Error>,
    pub write_failure: Option<IoError>,
    /// Disk commands that took effect.
    pub executed: u64,
}

#[derive(Clone)]
pub struct Pretend(Arc<Mutex<State>>);

impl Pretend {
    /// Serves at `address`, and returns the address that it got.
    pub fn serve(address: &str, secret: &[u8]) -> (Self, Server, String) {
        let status = Status {
            health: Health::Ok,
            epoch: 1,
            voters: Vec::new(),
            nodes: Vec::new(),
            recovery: Default::default(),
            problems: Vec::new(),
            warnings: Vec::new(),
            stranded: Vec::new(),
            traffic: Default::default(),
            busiest_disks: Vec::new(),
        };
        let node = Self(Arc::new(Mutex::new(State {
            disks: BTreeMap::new(),
            stale_listing: None,
            status,
            report: CheckReport::default(),
            administered: Vec::new(),
            failures: Vec::new(),
            write_failure: None,
            executed: 0,
        })));
        let listener = TcpListener::bind(address).expect("the address is free");
        let address = listener.local_addr().expect("it is bound").to_string();
        let (server, calls) = Server::start(listener, Key::new(secret), "n0").expect("threads can start");
        let (served, (started, start)) = (node.clone(), std::sync::mpsc::channel());
        std::thread::spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().build().expect("it needs no I/O");
            runtime.block_on(futures::future::join(calls.serve(Rc::new(served)), async { started.send(()) }))
        });
        start.recv().expect("the node's thread runs");
        (node, server, address)
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no test has panicked")
    }

    fn with<T>(&self, name: &str, look: impl FnOnce(&mut Disk) -> T) -> Result<T, Error> {
        Ok(look(self.state().disks.get_mut(name).ok_or(Refusal::NoSuchDisk)?))
    }
}

impl State {
    pub fn apply(&mut self, name: &str, command: DiskCommand) -> Result<(), Refusal> {
        let Some(disk) = self.disks.get_mut(name) else { return self.create(name, command) };
        match command {
            DiskCommand::Create { .. } | DiskCommand::Clone { .. } => return Err(Refusal::NameTaken),
            DiskCommand::Delete { .. } if disk.clients > 0 => {
                return Err(Refusal::InUse { node: "n0".into() });
            }
            DiskCommand::Delete { .. } => drop(self.disks.remove(name)),
            DiskCommand::Resize { size } => disk.summary.size = size,
            DiskCommand::SetLimits { limits } => disk.limits = limits,
            DiskCommand::Flatten => disk.summary.parent = None,
            DiskCommand::CreateSnapshot { snapshot } => disk.snapshots.push(snapshot),
            DiskCommand::DeleteSnapshot { snapshot } => disk.snapshots.retain(|name| *name != snapshot),
            DiskCommand::Rollback { .. } => {}
        }
        self.executed += 1;
        Ok(())
    }

    fn create(&mut self, name: &str, command: DiskCommand) -> Result<(), Refusal> {
        let (size, cache, parent) = match command {
            DiskCommand::Create { size, cache } => (size, cache, None),
            DiskCommand::Clone { parent, snapshot, cache } => {
                let from = &self.disks.get(&parent).ok_or(Refusal::NoSuchDisk)?.summary;
                (from.size, cache.unwrap_or(from.cache), Some(Parent { id: from.id, disk: parent, snapshot }))
            }
            _ => return Err(Refusal::NoSuchDisk),
        };
        check_size(size)?;
        self.executed += 1;
        let summary =
            DiskSummary { name: name.into(), id: 256 + self.executed, size, cache, parent, created: 0 };
        let (limits, snapshots, sectors) = Default::default();
        self.disks
            .insert(name.into(), Disk { summary, limits, snapshots, sectors, clients: 0, flushed: true });
        Ok(())
    }
}

impl Control for Pretend {
    async fn ticket(&self, disk: &str) -> Result<Ticket, Error> {
        Ok(Ticket { disk: self.with(disk, |disk| disk.summary.id).ok(), ..Ticket::default() })
    }

    async fn execute(&self, disk: &str, command: DiskCommand, _: Ticket) -> Result<(), Error> {
        let mut state = self.state();
        state.failures.pop().map_or_else(|| Ok(state.apply(disk, command)?), Err)
    }

    async fn administer(&self, command: ClusterCommand) -> Result<(), Error> {
        self.state().administered.push(command);
        Ok(())
    }

    async fn disks(&self) -> Result<Vec<DiskSummary>, Error> {
        let stale = self.state().stale_listing.take();
        Ok(stale.unwrap_or_else(|| self.state().disks.values().map(|disk| disk.summary.clone()).collect()))
    }

    async fn disk(&self, disk: &str) -> Result<DiskDetails, Error> {
        self.with(disk, |disk| {
            let DiskSummary { name, id, size, cache, parent, .. } = disk.summary.clone();
            DiskDetails {
                name,
                id,
                size,
                cache,
                parent,
                allocated: disk.sectors.len() as u64 * SECTOR,
                shared: 0,
                attached_to: (disk.clients > 0).then(|| "n0".into()),
                snapshots: disk.snapshots.len() as u64,
                limits: disk.limits,
            }
        })
    }

    async fn snapshots(&self, disk: &str) -> Result<Vec<SnapshotInfo>, Error> {
        self.with(disk, |disk| {
            let size = disk.summary.size;
            disk.snapshots
                .iter()
                .map(|name| SnapshotInfo { name: name.clone(), size, created: 0, clones: 0 })
                .collect()
        })
    }

    async fn locate(&self, disk: &str, _: u64) -> Result<Location, Error> {
        self.with(disk, |_| Location { holders: vec!["n0".into()], log_keepers: vec!["n0".into()] })
    }

    async fn status(&self) -> Status {
        self.state().status.clone()
    }

    async fn check_disk(&self, disk: &str, _: bool) -> Result<CheckReport, Error> {
        self.with(disk, |_| ())?;
        Ok(CheckReport { leaked: 0, ..self.state().report.clone() })
    }

    async fn check_leaks(&self, _: bool) -> Result<CheckReport, Error> {
        Ok(CheckReport { leaked: self.state().report.leaked, ..CheckReport::default() })
    }

    fn metrics(&self) -> NodeMetrics {
        NodeMetrics { traffic: self.state().status.traffic.clone(), ..NodeMetrics::default() }
    }
}

impl Exports for Pretend {
    type Volume = Handle;

    async fn names(&self) -> Result<Vec<String>, Error> {
        Ok(self.state().disks.keys().cloned().collect())
    }

    async fn describe(&self, export: &str) -> Result<VolumeInfo, Error> {
        self.with(export, |disk| VolumeInfo { size: disk.summary.size, read_only: false })
    }

    async fn open(&self, export: &str) -> Result<Handle, Error> {
        let info = self.describe(export).await?;
        self.with(export, |disk| disk.clients += 1)?;
        Ok(Handle { node: self.clone(), name: export.into(), info })
    }
}

pub struct Handle {
    node: Pretend,
    name: String,
    info: VolumeInfo,
}

impl Handle {
    fn with<T>(&self, offset: u64, length: u64, act: impl FnOnce(&mut Disk) -> T) -> Result<T, IoError> {
        offset.checked_add(length).filter(|&end| end <= self.info.size).ok_or(IoError::OutOfRange)?;
        self.node.with(&self.name, act).map_err(|_| IoError::Fenced)
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        let _ = self.with(0, 0, |disk| disk.clients -= 1);
    }
}

impl Volume for Handle {
    fn info(&self) -> VolumeInfo {
        self.info
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Vec<Bytes>, IoError> {
        self.with(offset, length as u64, |disk| {
            let sector = |at| disk.sectors.get(&at).cloned().unwrap_or(Bytes::from_static(&[0; 512]));
            (offset..offset + length as u64).step_by(SECTOR as usize).map(sector).collect()
        })
    }

    async fn write(&self, offset: u64, data: Bytes, _: bool) -> Result<(), IoError> {
        self.node.state().write_failure.map_or(Ok(()), Err)?;
        self.with(offset, data.len() as u64, |disk| {
            let sectors = data.chunks(SECTOR as usize).map(|sector| data.slice_ref(sector));
            disk.sectors.extend((offset..).step_by(SECTOR as usize).zip(sectors));
            disk.flushed = false;
        })
    }

    async fn zero(&self, offset: u64, length: u64, _: bool) -> Result<(), IoError> {
        self.with(offset, length, |disk| disk.sectors.retain(|at, _| !(offset..offset + length).contains(at)))
    }

    async fn flush(&self) -> Result<(), IoError> {
        self.with(0, 0, |disk| disk.flushed = true)
    }

    /// One extent at a time, which is the least that a node may give.
    async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        self.with(offset, length, |disk| {
            let data = || disk.sectors.range(offset..offset + length).map(|(at, _)| *at);
            let run = data().zip((offset..).step_by(SECTOR as usize)).take_while(|(at, next)| at == next);
            match run.count() as u64 {
                0 => vec![Extent { length: data().next().map_or(length, |at| at - offset), hole: true }],
                sectors => vec![Extent { length: sectors * SECTOR, hole: false }],
            }
        })
    }
}
