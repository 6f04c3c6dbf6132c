//! What the tenants, their clients and the nemesis share.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use kelpie_env::{Instant, Signal};
use kelpie_sim_env::Random;

use super::client::Client;
use super::plan::Plan;
use super::tenant::Snapshot;
use crate::Cluster;
use crate::judge::{NEVER, Tick};

/// A new log that began without a keeper has had time to add it by then.
const NEW_LOG_AGE_MAX: Duration = Duration::from_secs(3);

/// How much got done. Only what succeeded counts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Work {
    pub reads: u64,
    pub writes: u64,
    pub commands: u64,
    pub attachments: u64,
    /// Requests on handles whose disk had been taken over.
    pub fenced_probes: u64,
    pub faults: u64,
    /// Folders that went back to a copy with no way to tell.
    pub unaware_rollbacks: u64,
    /// Folders that went back without their anchors.
    pub anchored_rollbacks: u64,
    /// Times that the operator had to give up nodes that were gone for good.
    pub removals: u64,
    pub resumes: u64,
    /// Clocks that were stopped, or set to run at a wrong rate.
    pub clock_faults: u64,
    pub drive_faults: u64,
    /// Times that a guest wrote until full drives stopped it.
    pub fillings: u64,
    pub chores: u64,
    /// Folders that were started after they had been removed or replaced.
    pub returns: u64,
    /// Disks whose copies were checked when health was ok.
    pub checks: u64,
    /// Attempts to attach beside a healthy client, which were duly refused.
    pub refusals: u64,
    /// Clones of a disk itself, and snapshots that had outlived their disk, each read in full.
    pub copies_read: u64,
    pub kept_snapshots_read: u64,
    /// Groups of snapshots that were made and read, and those that were refused.
    pub groups: u64,
    pub failed_groups: u64,
    /// Disks that came back from the trash and were read, and those whose time there ran out.
    pub undeleted: u64,
    pub emptied: u64,
    pub at_rest: AtRest,
    pub vms: VmWork,
}

/// What befell reserved disks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VmWork {
    /// A VM carried on after its node had restarted under it.
    pub restarts: u64,
    pub replacements: u64,
    /// A VM carried on at the other node of a migration.
    pub switches: u64,
    /// Strangers and replaced VMs that were turned away.
    pub refusals: u64,
}

/// What befell disks that had been idle for so long that their gateways sent nothing about them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AtRest {
    pub faults: u64,
    pub commands: u64,
    /// Attempts through another node, and how many of them won the disk or had to be refused.
    pub attaches: u64,
    pub takeovers: u64,
    pub refusals: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Trouble,
    /// The faults are over, and so are the lulls, so that enough work gets done.
    CatchingUp,
    /// The tenants are to stop.
    Closing,
}

pub struct Stage {
    pub cluster: Rc<Cluster>,
    pub plan: Plan,
    pub work: RefCell<Work>,
    ticks: Cell<Tick>,
    /// Since when the cluster has been healthy and left alone.
    pub calm_since: Cell<Tick>,
    /// When the faults were over among which drives were last filled. Zero if none ever was.
    pub full_until: Cell<Tick>,
    last_fault: Cell<Option<Instant>>,
    last_creation: Cell<Option<Instant>>,
    /// Whether a disk has been made just as a fault struck, since health was last ok.
    pub has_struck_new_log: Cell<bool>,
    /// How often each node has been paused.
    pauses: RefCell<BTreeMap<usize, u64>>,
    pub snapshots: RefCell<Vec<Weak<Snapshot>>>,
    pub clients: RefCell<Vec<Weak<Client>>>,
    /// Something is about to happen, so clients should be busy.
    pub stir: Signal,
    /// A write has just been saved, or a command or an attachment begun, through the node in `last_node`.
    pub saved: Signal,
    pub commanded: Signal,
    pub last_node: Cell<usize>,
    pub phase: Cell<Phase>,
}

impl Stage {
    pub fn new(cluster: Rc<Cluster>, plan: Plan) -> Self {
        Self {
            cluster,
            plan,
            work: RefCell::default(),
            ticks: Cell::new(0),
            calm_since: Cell::new(NEVER),
            full_until: Cell::new(0),
            last_fault: Cell::new(None),
            last_creation: Cell::new(None),
            has_struck_new_log: Cell::new(false),
            pauses: RefCell::default(),
            snapshots: RefCell::default(),
            clients: RefCell::default(),
            stir: Signal::default(),
            saved: Signal::default(),
            commanded: Signal::default(),
            last_node: Cell::new(0),
            phase: Cell::new(Phase::Trouble),
        }
    }

    pub fn random(&self) -> &Random {
        self.cluster.random()
    }

    pub fn tick(&self) -> Tick {
        self.ticks.update(|ticks| ticks + 1);
        self.ticks.get()
    }

    pub fn is_calm_since(&self, tick: Tick) -> bool {
        self.calm_since.get() < tick
    }

    pub fn is_lull_due(&self) -> bool {
        self.plan.has_lulls()
            && self.phase.get() == Phase::Trouble
            && self.random().chance(self.plan.lull_share)
    }

    /// The gateway of some disk that is resting.
    pub fn resting_gateway(&self) -> Option<usize> {
        let clients = self.clients.borrow();
        let resting = clients.iter().filter_map(Weak::upgrade).find(|client| client.is_resting());
        resting.map(|client| client.server.index)
    }

    /// A running node that serves a running VM.
    pub fn vm_host(&self) -> Option<usize> {
        let clients = self.clients.borrow();
        let vm = clients.iter().filter_map(Weak::upgrade).find(|client| client.is_running_vm());
        vm.map(|client| client.server.index)
    }

    /// A command that makes a disk is beginning, or has ended.
    pub fn note_creation(&self) {
        self.note_coincidence(&self.last_creation, &self.last_fault);
    }

    fn note_coincidence(&self, event: &Cell<Option<Instant>>, other: &Cell<Option<Instant>>) {
        let now = self.cluster.rt().now();
        event.set(Some(now));
        if other.get().is_some_and(|then| now - then <= NEW_LOG_AGE_MAX) {
            self.has_struck_new_log.set(true);
        }
    }

    pub fn count_fault(&self) {
        self.note_coincidence(&self.last_fault, &self.last_creation);
        let mut work = self.work.borrow_mut();
        work.faults += 1;
        work.at_rest.faults += u64::from(self.resting_gateway().is_some());
    }

    pub fn count_pause(&self, index: usize) {
        *self.pauses.borrow_mut().entry(index).or_default() += 1;
    }

    pub fn pauses_of(&self, index: usize) -> u64 {
        self.pauses.borrow().get(&index).copied().unwrap_or(0)
    }

    /// A command or an attachment is beginning through this node, which is a good moment for a fault.
    pub fn announce_command(&self, node: usize) {
        self.last_node.set(node);
        self.commanded.notify();
    }

    /// The snapshots, of any tenant, that anybody still has in mind.
    pub fn known_snapshots(&self) -> Vec<Rc<Snapshot>> {
        self.snapshots.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    /// Waits until `is_resting`, for no longer than that takes when all is well.
    pub async fn until_resting(&self, is_resting: impl Fn() -> bool) {
        let deadline = self.cluster.rt().now() + Duration::from_secs(10);
        while !is_resting() && self.cluster.rt().now() < deadline {
            self.cluster.sleep(Duration::from_millis(100)).await;
        }
    }

    /// Up to `longest`, with short waits as likely as long ones on a logarithmic scale.
    pub async fn dally(&self, longest: Duration) {
        let longest = longest / (1 << self.random().below(6));
        self.cluster.sleep(self.random().duration(&(Duration::ZERO..=longest))).await;
    }

    /// Gets the clients going, and returns somewhere among their requests.
    pub async fn stir_up(&self) {
        self.stir.notify();
        self.dally(Duration::from_millis(8)).await;
    }
}
