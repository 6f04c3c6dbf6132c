//! The gateway: a disk's one writer, beside its guest.
//!
//! A write is appended to the disk's log and remembered in the dirty map. A read is answered from that
//! map, the clean cache, or the holders. In the background, checkpoints fold the log into objects.
//!
//! A node may have several [`Gateway`]s, its *shards*, each on a thread of its own. A disk is on one at a time.
//!
//! | For                                                | See               |
//! |----------------------------------------------------|-------------------|
//! | a disk on this node, and one turn as its writer    | `disk`, `session` |
//! | what that writer knows, and every change to it     | `state`           |
//! | guests' reads and writes                           | `io`              |
//! | operators' commands                                | `commands`        |
//! | checkpoints, freeing and other work beside guests' | `background`      |
//! | getting a disk's log, replaying it and keeping it  | `ownership`       |
//! | a VM that has reserved a disk                      | `reserved`        |
//! | which shard has a disk, and moving it to another   | `sharding`, `balancing`, `relocation` |
//! | every time limit                                   | `timeouts`        |

mod activity;
mod admission;
mod audit;
mod background;
mod balancing;
mod budget;
mod cache;
mod commands;
mod common;
mod diff;
mod disk;
mod events;
mod handle;
mod inode_cache;
mod io;
mod loans;
mod messages;
mod outdated;
mod ownership;
mod pool;
mod relocation;
mod rescue;
mod reserved;
mod session;
mod sharding;
mod shared_fetches;
mod slab;
mod slow;
mod snapshot;
mod state;
mod timeouts;
mod url;
mod usage;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

pub use audit::{Judgement, garbage};
pub use background::chores::listing_of;
pub use balancing::Balancing;
pub use commands::claims::claim_of;
pub use commands::group::GroupPart;
pub use common::Common;
use disk::Disk;
pub use handle::Handle;
pub use io::staging::StagingPolicy;
use kelpie_catalog::Catalog;
use kelpie_env::{Local, Pacer, Rt};
use kelpie_holder::Objects;
use kelpie_log::Logs;
use kelpie_node_api::{DiskLoad, DiskRef, DiskSummary, NodeMetrics, ReservedExport, Traffic};
use kelpie_peers::Peers;
use kelpie_types::DiskId;
pub use messages::{Cut, Description, ReservationOutcome, Settle};
pub use sharding::{Pin, SHARDS_MAX, Sharding};
pub use url::Url;

/// What a shard needs of its node.
pub trait NodeServices {
    /// Finds every clone of a disk, even those whose names a salvage has lost, which takes the keepers of every node.
    /// `None` unless it is sure to have left none out.
    fn find_clones(&self, parent: DiskId) -> Local<'_, Option<Vec<DiskSummary>>>;
    /// [`Catalog::listed_clones`], in calls that all of the node's disks share.
    fn listed_clones(&self, parent: DiskId) -> Local<'_, Option<Vec<DiskSummary>>>;
    /// See [`kelpie_node_api::Listeners::has_qemu`].
    fn has_qemu(&self, export: ReservedExport) -> Local<'_, bool>;
}

pub struct Gateway {
    peers: Peers,
    logs: Logs,
    catalog: Rc<Catalog>,
    common: Arc<Common>,
    shard: usize,
    node: OnceCell<Weak<dyn NodeServices>>,
    objects: Objects,
    cache: Rc<cache::Cache>,
    /// Paces the written blocks that checkpoints put in the cache.
    cache_fill: Pacer,
    outdated_marks: outdated::OutdatedMarks,
    budget: Arc<budget::Budget>,
    load: io::fairness::ThreadLoad,
    events: events::Events,
    slow_requests: slow::SlowRequests,
    staging: StagingPolicy,
    disks: RefCell<BTreeMap<DiskId, Weak<Disk>>>,
    /// Of disks that have moved here, until their front ends follow.
    unclaimed: RefCell<BTreeMap<DiskId, Handle>>,
    balancer: balancing::Balancer,
    relocations: Cell<u64>,
    ledgers: io::meter::Ledgers,
    activities: activity::Activities,
    traffic: RefCell<Traffic>,
    staged_bytes: Cell<u64>,
    throttled_writes: Cell<u64>,
    checkpoint_bytes: Cell<u64>,
    are_limits_lifted: Cell<bool>,
    lifting_limits: tokio::sync::Notify,
    stopping: Cell<bool>,
}

impl Gateway {
    pub fn start(
        peers: Peers,
        logs: Logs,
        catalog: Rc<Catalog>,
        common: &Arc<Common>,
        shard: usize,
    ) -> Rc<Self> {
        let inodes = inode_cache::InodeCache::start(peers.rt(), &common.inode_memory, shard);
        let gateway = Rc::new(Self {
            objects: Objects::new(peers.clone()),
            peers: peers.clone(),
            logs,
            catalog,
            common: common.clone(),
            shard,
            node: OnceCell::new(),
            cache: Rc::new(cache::Cache::new(common.blocks.clone(), inodes)),
            cache_fill: Pacer::new(peers.rt().clone(), Duration::ZERO),
            outdated_marks: outdated::OutdatedMarks::default(),
            budget: common.budget.clone(),
            load: io::fairness::ThreadLoad::default(),
            events: events::Events::new(peers.rt().clone()),
            slow_requests: slow::SlowRequests::new(peers.clone(), common.slow_request),
            staging: common.staging,
            disks: RefCell::default(),
            unclaimed: RefCell::default(),
            balancer: balancing::Balancer::default(),
            relocations: Cell::new(0),
            ledgers: io::meter::Ledgers::new(peers.rt()),
            activities: activity::Activities::default(),
            traffic: RefCell::default(),
            staged_bytes: Cell::new(0),
            throttled_writes: Cell::new(0),
            checkpoint_bytes: Cell::new(0),
            are_limits_lifted: Cell::new(false),
            lifting_limits: tokio::sync::Notify::new(),
            stopping: Cell::new(false),
        });
        peers.serve_by_disk(&gateway, |it: &messages::Request| Some(it.disk), Self::answer);
        peers.serve_by_disk(
            &gateway,
            |it: &commands::last_rollback::FindLastRollback| Some(it.0),
            Self::tell_last_rollback,
        );
        peers.serve_by_disk(&gateway, |it: &messages::Yield| Some(it.disk), Self::give_way);
        peers.serve_by_disk(&gateway, |it: &messages::Reclaim| Some(it.disk), Self::reclaim);
        peers.serve_by_disk(
            &gateway,
            |it: &io::tail_snapshot::ReadSnapshot| Some(it.disk),
            Self::read_snapshot_for,
        );
        peers.serve_by_disk(&gateway, |it: &commands::readers::NoteReader| Some(it.disk), Self::note_reader);
        gateway.serve_reservations();
        gateway
    }

    pub fn belong_to(&self, node: Weak<dyn NodeServices>) {
        assert!(self.node.set(node).is_ok(), "a gateway has one node");
    }

    fn node(&self) -> Option<Rc<dyn NodeServices>> {
        self.node.get()?.upgrade()
    }

    async fn clones_of(&self, parent: DiskId) -> Option<Vec<DiskSummary>> {
        self.node()?.find_clones(parent).await
    }

    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    pub fn logs(&self) -> &Logs {
        &self.logs
    }

    fn rt(&self) -> &Rt {
        self.peers.rt()
    }

    pub fn objects(&self) -> &Objects {
        &self.objects
    }

    fn disk(self: &Rc<Self>, id: DiskId) -> Rc<Disk> {
        let known = self.disks.borrow().get(&id).and_then(Weak::upgrade);
        known.unwrap_or_else(|| {
            let disk = Disk::new(self.clone(), id);
            self.disks.borrow_mut().insert(id, Rc::downgrade(&disk));
            disk
        })
    }

    fn pin(&self, disk: DiskId) -> Pin {
        let pin = self.common.sharding.pin(disk);
        assert_eq!(pin.shard, self.shard, "disk {disk} is another shard's");
        pin
    }

    fn open_disks(&self) -> Vec<Rc<Disk>> {
        self.disks.borrow().values().filter_map(Weak::upgrade).collect()
    }

    /// Adds this shard's part.
    pub fn measure(&self, metrics: &mut NodeMetrics) {
        metrics.traffic.add(&self.traffic.borrow());
        metrics.attached_disks += self.open_disks().iter().filter(|disk| disk.has_client()).count() as u64;
        metrics.checkpoint_bytes += self.checkpoint_bytes.get();
        metrics.relocations += self.relocations.get();
        metrics.staged_bytes += self.staged_bytes.get();
        metrics.hedged_stagings += self.objects.hedged_stagings();
        metrics.throttled_writes += self.throttled_writes.get();
        metrics.hedged_reads += self.objects.hedged_reads();
        self.cache.measure(metrics);
        self.slow_requests.measure(metrics);
    }

    /// Whether some disk's writes are held up by full drives. That can be so while each has a little room.
    pub fn lacks_space(&self) -> bool {
        self.open_disks().iter().any(|disk| disk.lacks_space())
    }

    pub fn disks_in_use(&self) -> Vec<DiskRef> {
        self.open_disks().iter().filter_map(|disk| disk.in_use()).collect()
    }

    /// The open disks with the most requests lately. Idle ones come last.
    pub fn busiest(&self, count: usize) -> Vec<DiskLoad> {
        let mut loads = self.activities.loads(&self.peers.view().name_of(self.peers.me()));
        loads.sort_by_key(|load| std::cmp::Reverse(load.iops));
        loads.truncate(count);
        loads
    }

    /// Holds no request back from now on, for a node that is dismissing its guests.
    pub fn lift_limits(&self) {
        self.are_limits_lifted.set(true);
        self.lifting_limits.notify_waiters();
    }

    /// Refuses further requests, and gives up all logs.
    pub async fn shut_down(&self) {
        self.stopping.set(true);
        let disks = self.open_disks();
        futures::future::join_all(disks.iter().map(|disk| disk.shut_down())).await;
    }
}
