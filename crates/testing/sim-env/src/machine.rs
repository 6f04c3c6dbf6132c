//! A host: an address, a clock and a drive, which outlast the processes that run on it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Address;

use crate::clock::Clock;
use crate::link::Link;
use crate::network::Fabric;
use crate::{CpuCosts, Drive, Filter, Process, Traffic};

pub(crate) struct Host {
    pub id: u64,
    pub fabric: Rc<Fabric>,
    pub address: RefCell<Address>,
    pub clock: Rc<Clock>,
    pub cpu_costs: Rc<Cell<CpuCosts>>,
    pub drive: Drive,
    pub anchor: Drive,
    pub is_anchor_separate: Cell<bool>,
    pub is_anchor_usable: Cell<bool>,
    /// Its other drives, by path.
    pub mounts: RefCell<BTreeMap<String, Drive>>,
    /// The run directory.
    pub markers: RefCell<BTreeMap<String, Vec<u8>>>,
    reboots: Cell<u64>,
    /// The process that is alive, if any.
    pub process: RefCell<Option<Process>>,
    pub isolated: Cell<bool>,
    pub filter: Cell<Option<Filter>>,
    pub extra_latency: Cell<Duration>,
    pub outbound: Rc<Link>,
    pub inbound: Rc<Link>,
    pub sent: RefCell<Traffic>,
    pub received: RefCell<Traffic>,
}

impl Host {
    pub fn process(&self) -> Option<Process> {
        self.process.borrow().clone()
    }

    pub fn drives(&self) -> Vec<Drive> {
        [self.drive.clone()].into_iter().chain(self.mounts.borrow().values().cloned()).collect()
    }

    pub fn drives_and_anchor(&self) -> Vec<Drive> {
        self.drives().into_iter().chain([self.anchor.clone()]).collect()
    }

    /// Breaks the reference cycles that pass through this host.
    pub fn scrap(&self) {
        if let Some(process) = self.process() {
            process.kill();
        }
        self.outbound.clear();
        self.inbound.clear();
    }
}

/// A handle on a host.
#[derive(Clone)]
pub struct Machine(pub(crate) Rc<Host>);

impl Machine {
    pub(crate) fn new(fabric: &Rc<Fabric>, address: Address, clock_reading: u64) -> Self {
        let executor = &fabric.executor;
        let anchor = Drive::new(executor.clone());
        let machine = Self(Rc::new(Host {
            id: executor.serial(),
            fabric: fabric.clone(),
            address: RefCell::new(address.clone()),
            clock: Clock::new(executor.clone(), clock_reading),
            cpu_costs: Rc::default(),
            drive: Drive::beside(executor.clone(), Some(anchor.clone())),
            anchor,
            is_anchor_separate: Cell::new(true),
            is_anchor_usable: Cell::new(true),
            mounts: RefCell::default(),
            markers: RefCell::default(),
            reboots: Cell::default(),
            process: RefCell::default(),
            isolated: Cell::default(),
            filter: Cell::default(),
            extra_latency: Cell::default(),
            outbound: Link::new(executor.clone()),
            inbound: Link::new(executor.clone()),
            sent: RefCell::default(),
            received: RefCell::default(),
        }));
        machine.set_address(address);
        machine
    }

    /// Starts a process, after killing the last one if it is still alive.
    pub fn boot(&self) -> Process {
        self.kill();
        let process = Process::new(self.0.clone());
        self.0.process.replace(Some(process.clone()));
        process
    }

    /// The process that is alive, if any.
    pub fn process(&self) -> Option<Process> {
        self.0.process()
    }

    /// See [`Process::kill`].
    pub fn kill(&self) {
        if let Some(process) = self.process() {
            process.kill();
        }
    }

    /// Kills the process and erases the run directory. The drive keeps everything.
    pub fn reboot(&self) {
        self.kill();
        self.0.markers.take();
        self.0.drives_and_anchor().iter().for_each(Drive::empty_page_cache);
        self.0.reboots.update(|reboots| reboots + 1);
    }

    /// Including power cuts.
    pub fn reboots(&self) -> u64 {
        self.0.reboots.get()
    }

    /// A reboot that loses or tears whatever wasn't synced, by this process or by earlier ones.
    /// Peers see the connections break; to have the machine fall silent instead, isolate it first.
    pub fn power_cut(&self) {
        self.reboot();
        self.0.drives_and_anchor().iter().for_each(Drive::lose_power);
    }

    /// A power cut that leaves nothing to chance: all that wasn't synced is lost.
    pub fn power_cut_losing_all(&self) {
        self.reboot();
        self.0.drives_and_anchor().iter().for_each(Drive::drop_unsynced);
    }

    /// The one with its data directory.
    pub fn drive(&self) -> Drive {
        self.0.drive.clone()
    }

    /// The one with its anchor, which [`drives`](Self::drives) doesn't list.
    pub fn anchor(&self) -> Drive {
        self.0.anchor.clone()
    }

    /// Whether its later processes are told that no snapshot has both the anchor and the data directory, as at first.
    pub fn set_anchor_separate(&self, is_separate: bool) {
        self.0.is_anchor_separate.set(is_separate);
    }

    /// Whether its later processes are given the anchor's drive at all, as at first.
    pub fn set_anchor_usable(&self, is_usable: bool) {
        self.0.is_anchor_usable.set(is_usable);
    }

    /// The one with its data directory, and then those that are mounted, in the order of their paths.
    pub fn drives(&self) -> Vec<Drive> {
        self.0.drives()
    }

    pub fn mounted(&self, path: &str) -> Option<Drive> {
        self.0.mounts.borrow().get(path).cloned()
    }

    /// Puts an empty drive at the path, in place of any that is there.
    pub fn mount_new(&self, path: &str) -> Drive {
        let drive = Drive::new(self.0.fabric.executor.clone());
        self.mount(path, drive.clone());
        drive
    }

    /// No process may be using it, or the one that it replaces.
    pub fn mount(&self, path: &str, drive: Drive) {
        self.0.mounts.borrow_mut().insert(path.into(), drive);
    }

    /// No process may be using it.
    pub fn unmount(&self, path: &str) -> Option<Drive> {
        self.0.mounts.borrow_mut().remove(path)
    }

    pub fn address(&self) -> Address {
        self.0.address.borrow().clone()
    }

    /// Gives up the old address, and takes the new one from whoever has it.
    pub fn set_address(&self, address: impl Into<Address>) {
        let address = address.into();
        let old = self.0.address.replace(address.clone());
        let mut addresses = self.0.fabric.addresses.borrow_mut();
        if addresses.get(&old).is_some_and(|host| host.id == self.0.id) {
            addresses.remove(&old);
        }
        addresses.insert(address, self.0.clone());
    }

    /// Makes the clock gain (or, if negative, lose) this much from now on.
    pub fn set_drift(&self, parts_per_million: i64) {
        self.0.clock.set_drift(parts_per_million);
    }

    /// For its present process and later ones.
    pub fn set_cpu_costs(&self, costs: CpuCosts) {
        self.0.cpu_costs.set(costs);
    }

    /// Cuts it off from every other machine, or ends that.
    pub fn set_isolated(&self, isolated: bool) {
        self.0.isolated.set(isolated);
    }

    /// Silently loses some of its calls, or ends that.
    pub fn set_filter(&self, filter: Option<Filter>) {
        self.0.filter.set(filter);
    }

    /// Delays all that it sends and all that it receives.
    pub fn set_extra_latency(&self, latency: Duration) {
        self.0.extra_latency.set(latency);
    }

    /// Limits each direction, sharing it evenly between connections. There is no limit at first.
    pub fn set_bandwidth(&self, bytes_per_second: Option<u64>) {
        self.0.outbound.set_rate(bytes_per_second);
        self.0.inbound.set_rate(bytes_per_second);
    }

    /// What it has sent to other machines.
    pub fn sent(&self) -> Traffic {
        *self.0.sent.borrow()
    }

    /// What has reached it from other machines.
    pub fn received(&self) -> Traffic {
        *self.0.received.borrow()
    }
}
