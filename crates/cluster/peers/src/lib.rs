//! Typed calls between nodes, and how promptly each node has been answering.
//!
//! Every message carries its sender's era and epoch, which is how a node learns that it is behind, and how it keeps
//! apart from another history.
//! A call is made by its kind's `policy`, and `sending` and `serving` are its two ends. `timing` judges who is late.
//! Appends and confirmations take a short path, from a `caller` to a `responder`.
//! A call that the network has lost is sent again (`resending`).
//! Where only the link between two nodes is broken, their calls find a way round it (`detours`).

mod admission;
mod batcher;
mod batches;
mod by_disk;
mod caller;
mod calls;
mod detours;
mod egress;
mod envelope;
mod ghosts;
mod inquiries;
mod policy;
mod reachability;
mod reply_memory;
mod resending;
mod responder;
mod sending;
mod serving;
mod sibling;
mod timing;
mod traffic;

use std::cell::{Cell, OnceCell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use admission::Admission;
pub use batcher::{Batched, Batcher, Batching, InFlight};
pub use by_disk::DiskThread;
pub use caller::{Caller, Recipient};
pub use calls::{CallError, Outcome};
use detours::Detours;
pub use egress::{Egress, Permit, Transfer};
pub use envelope::{Call, Handling, Kind};
use inquiries::Inquiries;
use kelpie_env::{Address, Network, Rt};
use kelpie_epoch::{View, Views};
use kelpie_types::{EpochId, Incarnation, Map, NodeId};
pub use policy::{
    AnyWay, ByWayOf, Once, Policy, Reliable, Repeated, Request, UnlessDead, Untimed, WhileAlive, With,
};
pub use reachability::Reachability;
use reply_memory::ReplyMemory;
use resending::LongCalls;
pub use responder::Responder;
use serving::Handlers;
pub use sibling::Sibling;
use sibling::Siblings;
use timing::Timing;
pub use timing::{AskDriveTime, Congestion, DriveTime, Hedge, LogDrives, ProbeStore, Stores};
use tokio::sync::{Semaphore, SemaphorePermit};
use traffic::Traffic;
pub use traffic::{LastAppend, Sent};

/// How many searches of the whole cluster a node makes at once.
const BROADCASTS_MAX: usize = 4;

/// What calls need of the membership, besides its epochs.
pub trait Membership {
    /// The peer at `from` has an epoch that isn't in this node's history, or not yet.
    fn heard_of(&self, epoch: EpochId, from: &Address);
    /// Whether this node's epoch may have been replaced by one that it can't take on. It answers no calls then.
    fn is_contested(&self) -> bool {
        false
    }
    /// Whether it may be one of a few hosts that the cluster has gone on without. It tells no takeover of its logs then.
    fn holds_up_takeovers(&self) -> bool {
        false
    }
    /// That node's process which an operator has let go on without a margin, if any.
    fn waived_life(&self, _node: NodeId) -> Option<kelpie_types::Life> {
        None
    }
    /// Whether this node has met that later epoch, and can't take it on. Those that have it count as silent.
    fn disputes(&self, _epoch: EpochId) -> bool {
        false
    }
    /// What it knows of round trips.
    fn congestion(&self) -> Arc<Congestion<NodeId>> {
        Arc::default()
    }
    /// Called for every message. If it runs on another thread, takes in all that has changed there, including the view.
    fn catch_up(&self) {}
    /// Where the node was last met, if that isn't its address in the epoch.
    fn moved_to(&self, node: NodeId) -> Option<Address>;
}

/// This node's window on the others.
#[derive(Clone)]
pub struct Peers(Rc<Inner>);

struct Inner {
    rt: Rt,
    me: NodeId,
    network: Rc<dyn Network>,
    views: Views,
    membership: Box<dyn Membership>,
    /// The members whose last message told of a newer epoch than this node then had, each with that number.
    ahead: RefCell<Map<NodeId, u64>>,
    /// How many losses have been accepted and this node's incarnation, and the earliest epoch known to have both.
    fence: Cell<((u64, Option<Incarnation>), u64)>,
    absences: Cell<ghosts::Absences>,
    admission: Admission,
    /// Of the calls that it passes on for others.
    relay_admission: Admission,
    detours: OnceCell<Arc<Detours>>,
    disk_router: OnceCell<by_disk::DiskRouter>,
    egress: OnceCell<Egress>,
    handlers: Handlers,
    siblings: Siblings,
    long_calls: Rc<LongCalls>,
    inquiries: Inquiries,
    timing: Timing,
    reply_memory: Rc<ReplyMemory>,
    broadcasts: Semaphore,
    traffic: Traffic,
}

impl Peers {
    /// It answers pings from the start, and other calls as they are given to [`serve`](Self::serve).
    pub fn new(
        rt: Rt,
        me: NodeId,
        network: Rc<dyn Network>,
        views: Views,
        membership: impl Membership + 'static,
    ) -> Self {
        let peers = Self(Rc::new(Inner {
            timing: Timing::new(&rt, &views, membership.congestion()),
            inquiries: Inquiries::default(),
            reply_memory: Rc::default(),
            rt,
            me,
            network,
            views,
            membership: Box::new(membership),
            ahead: RefCell::default(),
            fence: Cell::default(),
            absences: Cell::default(),
            admission: Admission::default(),
            relay_admission: Admission::default(),
            detours: Default::default(),
            disk_router: Default::default(),
            egress: OnceCell::new(),
            handlers: Handlers::default(),
            siblings: Siblings::default(),
            long_calls: Rc::default(),
            broadcasts: Semaphore::new(BROADCASTS_MAX),
            traffic: Traffic::default(),
        }));
        peers.serve(&peers.0, |_, _, envelope::Ping| async {});
        peers.serve(&peers.0, |_, _, envelope::Echo(bytes)| async { bytes });
        peers.serve(&peers.0.long_calls, LongCalls::is_running);
        peers.start_forgetting();
        peers
    }

    /// To be called when a message reaches this thread, which must then know as much of the membership as the
    /// sender may assume of this node. Calls and their replies do so by themselves.
    pub fn catch_up(&self) {
        self.0.membership.catch_up();
    }

    /// See [`Membership::is_contested`].
    pub fn is_contested(&self) -> bool {
        self.catch_up();
        self.0.membership.is_contested()
    }

    /// See [`Membership::waived_life`].
    pub fn waived_life(&self, node: NodeId) -> Option<kelpie_types::Life> {
        self.catch_up();
        self.0.membership.waived_life(node)
    }

    pub fn rt(&self) -> &Rt {
        &self.0.rt
    }

    pub fn me(&self) -> NodeId {
        self.0.me
    }

    /// Where bulk data waits for its turn.
    pub fn egress(&self) -> &Egress {
        self.0.egress.get_or_init(Egress::default)
    }

    /// Has this thread use another's queue, since they have one link between them.
    pub fn share_egress(&self, egress: Egress) {
        assert!(self.0.egress.set(egress).is_ok(), "a thread is given its queue before it sends anything");
    }

    pub fn view(&self) -> Rc<View> {
        self.0.views.borrow().clone()
    }

    /// A receiver that has seen the present view.
    pub fn views(&self) -> Views {
        let mut views = self.0.views.clone();
        views.mark_unchanged();
        views
    }

    /// Whether `node` is up, and has told of an epoch that this node is yet to get.
    pub fn is_behind(&self, node: NodeId) -> bool {
        let view = self.view();
        view.is_up(node) && self.0.ahead.borrow().get(&node).is_some_and(|&number| number > view.number)
    }

    /// Whether a loss may have been accepted, or this host rebooted, since the epoch with this number. A change to
    /// objects that was sent then may be of records that a salvage has given up, or a restore has undone.
    pub fn is_fenced_off(&self, epoch: u64) -> bool {
        let (view, known) = (self.view(), &self.0.fence);
        let fence = (view.losses_accepted, view.keeper_incarnation(self.me()));
        if known.get().0 != fence {
            known.set((fence, view.number));
        }
        epoch < known.get().1
    }

    /// A permit to ask every node for something that those `asked` so far didn't have.
    ///
    /// There is none if most of them didn't even answer. Then the trouble is overload or this node's own
    /// link, and a call to everybody from each waiting disk would only make that worse.
    pub fn broadcast(&self, answered: usize, asked: usize) -> Option<SemaphorePermit<'_>> {
        self.0.broadcasts.try_acquire().ok().filter(|_| 2 * answered > asked)
    }
}
