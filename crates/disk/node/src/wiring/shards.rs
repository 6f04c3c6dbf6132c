//! Running the gateway's shards: the first on the node's thread, and each other on a thread of its own.
//!
//! A shard has its own [`Gateway`], [`Logs`] and [`Peers`], so a guest's request touches no other shard's state.
//! Whatever may make this node a disk's writer must run [on that disk's shard](Shards::on). Anything else, such as
//! sending a command to a disk's writer, works from any of them. A shard starts when its first disk is dealt to it,
//! and has no timers but those of its disks and connections.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::ready;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::FutureExt;
use futures::future::join_all;
use kelpie_catalog::Catalog;
use kelpie_env::{Local, Mailbox, Remote, Role, Thread, Threads};
use kelpie_gateway::{Common, Gateway, NodeServices, Pin};
use kelpie_log::{Logs, Permits};
use kelpie_node_api::{DiskSummary, Error, ReservedExport};
use kelpie_peers::{DiskThread, Peers, Sibling};
use kelpie_types::{DiskId, Life};
use tokio::sync::mpsc;

use crate::wiring::handle::Proxy;
use crate::wiring::thread_peers::ThreadPeers;
use crate::{Handle, Node};

/// The node's thread's way to them.
pub(crate) struct Shards {
    first: Rc<Gateway>,
    routes: Arc<Routes>,
    are_limits_lifted: Cell<bool>,
    are_stopping: Cell<bool>,
}

pub(super) struct Routes {
    common: Arc<Common>,
    by_shard: Vec<Route>,
    to_start: mpsc::UnboundedSender<usize>,
}

struct Route {
    gateway: Remote<Gateway>,
    peers: Remote<Peers>,
    /// Its thread is running, or about to.
    is_started: AtomicBool,
}

/// The shards that have no thread yet.
pub(crate) struct Unstarted {
    mailboxes: BTreeMap<usize, Mailboxes>,
    wanted: mpsc::UnboundedReceiver<usize>,
}

struct Mailboxes(Mailbox<Gateway>, Mailbox<Peers>);

/// All that a shard's thread is given.
struct Start {
    shard: usize,
    routes: Arc<Routes>,
    mailboxes: Mailboxes,
    node: Remote<Node>,
    peers: ThreadPeers,
    siblings: Vec<Sibling>,
    life: Life,
    permits: Permits,
    are_limits_lifted: bool,
    is_stopping: bool,
}

impl Routes {
    fn to(&self, &Pin { shard, .. }: &Pin) -> &Route {
        let route = &self.by_shard[shard];
        if !route.is_started.swap(true, SeqCst) {
            let _ = self.to_start.send(shard);
        }
        route
    }

    /// For a handle that has departed. The new one is dropped if the future is.
    pub fn claim(&self, disk: DiskId) -> impl Future<Output = Proxy> + use<> {
        let job = move |gateway: Rc<Gateway>| ready(Proxy::new(gateway.peers().rt(), gateway.claim(disk)));
        self.to(&self.common.sharding.pin(disk)).ask(job)
    }

    /// To be called on the shard's thread.
    fn connect(
        self: Arc<Self>,
        shard: usize,
        gateway: Rc<Gateway>,
        Mailboxes(for_gateway, for_peers): Mailboxes,
    ) {
        let peers = gateway.peers().clone();
        let here = Rc::downgrade(&gateway);
        peers.route_disks(move |disk| {
            let pin = self.common.sharding.pin(disk);
            if pin.shard != shard {
                return DiskThread::Other(self.to(&pin).peers.clone());
            }
            here.upgrade().inspect(Gateway::receive_disks);
            DiskThread::This(Box::new(pin))
        });
        for_gateway.serve(peers.rt(), gateway);
        for_peers.serve(peers.rt(), Rc::new(peers.clone()));
    }
}

impl Shards {
    pub fn new(first: Rc<Gateway>, common: Arc<Common>) -> (Self, Unstarted) {
        let (mut by_shard, mut mailboxes) = (Vec::new(), BTreeMap::new());
        for shard in 0..common.sharding.count() {
            let ((gateway, for_gateway), (peers, for_peers)) = (Remote::deferred(), Remote::deferred());
            by_shard.push(Route { gateway, peers, is_started: AtomicBool::new(shard == 0) });
            mailboxes.insert(shard, Mailboxes(for_gateway, for_peers));
        }
        let (to_start, wanted) = mpsc::unbounded_channel();
        let routes = Arc::new(Routes { common, by_shard, to_start });
        routes.clone().connect(0, first.clone(), mailboxes.remove(&0).expect("there is a shard"));
        let shards =
            Self { first, routes, are_limits_lifted: Cell::new(false), are_stopping: Cell::new(false) };
        (shards, Unstarted { mailboxes, wanted })
    }

    pub fn common(&self) -> &Common {
        &self.routes.common
    }

    /// Runs `job` on the disk's shard.
    pub async fn on<F>(&self, disk: DiskId, job: impl FnOnce(Rc<Gateway>) -> F + Send + 'static) -> F::Output
    where
        F: Future<Output: Send> + 'static,
    {
        self.under(self.common().sharding.pin(disk), job).await
    }

    /// The job has the pin, since it may go on for a moment after its caller has been dropped.
    async fn under<F>(&self, pin: Pin, job: impl FnOnce(Rc<Gateway>) -> F + Send + 'static) -> F::Output
    where
        F: Future<Output: Send> + 'static,
    {
        if pin.shard == 0 {
            return Box::pin(job(self.first())).await;
        }
        self.routes.to(&pin).ask(move |gateway| job(gateway).inspect(move |_| drop(pin))).await
    }

    fn first(&self) -> Rc<Gateway> {
        self.first.receive_disks();
        self.first.clone()
    }

    pub async fn open<F>(
        &self,
        disk: DiskId,
        open: impl FnOnce(Rc<Gateway>) -> F + Send + 'static,
    ) -> Result<Handle, Error>
    where
        F: Future<Output = Result<kelpie_gateway::Handle, Error>> + 'static,
    {
        let (pin, routes) = (self.common().sharding.pin(disk), self.routes.clone());
        if pin.shard == 0 {
            return Ok(Handle::on_this_thread(Box::pin(open(self.first())).await?, routes));
        }
        let job = async |gateway: Rc<Gateway>| {
            Ok::<_, Error>(Proxy::new(gateway.peers().rt(), open(gateway.clone()).await?))
        };
        Ok(Handle::elsewhere(self.under(pin, job).await?, routes))
    }

    /// What `look` finds on each shard that has been started. They are looked at at different moments.
    pub async fn each<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Gateway) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        self.on_each(|gateway| ready(look(&gateway))).await
    }

    /// Takes `total` from one started shard to the next, for each to add to it.
    pub async fn fold<T: Send + 'static>(&self, mut total: T, add: fn(&mut T, &Gateway)) -> T {
        let _standstill = self.common().sharding.standstill();
        for route in self.others() {
            let visit = async move |gateway: Rc<Gateway>| {
                add(&mut total, &gateway);
                total
            };
            total = route.ask(visit).await;
        }
        add(&mut total, &self.first());
        total
    }

    pub async fn on_each<F>(
        &self,
        job: impl FnOnce(Rc<Gateway>) -> F + Clone + Send + 'static,
    ) -> Vec<F::Output>
    where
        F: Future<Output: Send> + 'static,
    {
        let _standstill = self.common().sharding.standstill();
        let others = self.others().map(|route| route.ask(job.clone()).right_future());
        join_all(std::iter::once(job.clone()(self.first()).left_future()).chain(others)).await
    }

    /// Returns once each shard that has had a request since the last call has had a turn. Idle ones aren't woken.
    pub async fn ping_busy(&self) {
        let routes = self.routes.by_shard.iter().enumerate().skip(1);
        let busy = routes.filter(|&(shard, _)| self.common().has_been_busy(shard));
        join_all(busy.map(|(_, route)| route.gateway.read(|_| ()))).await;
    }

    fn others(&self) -> impl Iterator<Item = &Route> {
        // A disk may be on its way to one that nobody has called yet.
        self.common().sharding.destinations().iter().for_each(|pin| _ = self.routes.to(pin));
        self.routes.by_shard[1..].iter().filter(|route| route.is_started.load(SeqCst))
    }

    pub fn lift_limits(&self) {
        self.are_limits_lifted.set(true);
        self.first.lift_limits();
        self.others().for_each(|route| route.gateway.post(|gateway| gateway.lift_limits()));
    }

    pub fn are_stopping(&self) -> bool {
        self.are_stopping.get()
    }

    pub async fn shut_down(&self) {
        self.are_stopping.set(true);
        self.on_each(async |gateway: Rc<Gateway>| gateway.shut_down().await).await;
    }
}

impl Route {
    fn ask<F, J>(&self, job: J) -> impl Future<Output = F::Output> + use<F, J>
    where
        J: FnOnce(Rc<Gateway>) -> F + Send + 'static,
        F: Future<Output: Send> + 'static,
    {
        self.gateway.ask(|gateway| {
            gateway.peers().catch_up();
            gateway.receive_disks();
            job(gateway)
        })
    }
}

impl Unstarted {
    /// To be spawned once the node's [`Peers`] serves all its kinds, and has met its siblings.
    pub async fn start_on_demand(
        self,
        node: Rc<Node>,
        threads: Rc<dyn Threads>,
        peers: ThreadPeers,
        permits: Permits,
    ) {
        let (Self { mut mailboxes, mut wanted }, cx) = (self, &node.cx);
        while let Some(shard) = wanted.recv().await {
            let start = Start {
                shard,
                routes: cx.shards.routes.clone(),
                mailboxes: mailboxes.remove(&shard).expect("a shard is started once"),
                node: Remote::new(cx.rt(), node.clone()),
                peers: peers.clone(),
                siblings: [cx.peers.siblings(), vec![cx.peers.introduce(Role::Node)]].concat(),
                life: cx.logs.life(),
                permits: permits.clone(),
                are_limits_lifted: cx.shards.are_limits_lifted.get(),
                is_stopping: cx.is_stopping(),
            };
            threads.spawn(Role::Gateway(shard as u8), Box::new(|thread| Box::pin(start.run(thread))));
        }
    }
}

impl Start {
    fn run(self, Thread { rt, network, .. }: Thread) -> impl Future<Output = ()> {
        let peers = self.peers.start(rt, network, |_| {});
        self.siblings.into_iter().for_each(|sibling| peers.meet(sibling));
        let logs = Logs::with_permits(peers.clone(), self.life, self.permits);
        let catalog = Catalog::client(peers.clone(), logs.clone());
        let gateway = Gateway::start(peers, logs, catalog, &self.routes.common, self.shard);
        let node: Rc<dyn NodeServices> =
            Rc::new(NodeThread { node: self.node, here: gateway.peers().clone() });
        gateway.belong_to(Rc::downgrade(&node));
        if self.are_limits_lifted {
            gateway.lift_limits();
        }
        async move {
            if self.is_stopping {
                gateway.shut_down().await;
            }
            self.routes.connect(self.shard, gateway, self.mailboxes);
            let _node = node;
            std::future::pending().await
        }
    }
}

impl NodeServices for Node {
    fn find_clones(&self, parent: DiskId) -> Local<'_, Option<Vec<DiskSummary>>> {
        Box::pin(self.parts.nameless.find_clones(parent))
    }

    fn listed_clones(&self, parent: DiskId) -> Local<'_, Option<Vec<DiskSummary>>> {
        Box::pin(self.cx.catalog.listed_clones(parent))
    }

    fn has_qemu(&self, export: ReservedExport) -> Local<'_, bool> {
        Box::pin(async move { self.parts.sockets.listeners().is_ok_and(|it| it.has_qemu(&export.name())) })
    }
}

/// The node, as a shard on another thread sees it.
struct NodeThread {
    node: Remote<Node>,
    here: Peers,
}

impl NodeThread {
    fn ask<F>(&self, job: impl FnOnce(Rc<Node>) -> F + Send + 'static) -> Local<'_, F::Output>
    where
        F: Future<Output: Send> + 'static,
    {
        Box::pin(self.node.ask(job).inspect(|_| self.here.catch_up()))
    }
}

impl NodeServices for NodeThread {
    fn find_clones(&self, parent: DiskId) -> Local<'_, Option<Vec<DiskSummary>>> {
        self.ask(async move |node| node.find_clones(parent).await)
    }

    fn listed_clones(&self, parent: DiskId) -> Local<'_, Option<Vec<DiskSummary>>> {
        self.ask(async move |node| node.listed_clones(parent).await)
    }

    fn has_qemu(&self, export: ReservedExport) -> Local<'_, bool> {
        self.ask(async move |node| node.has_qemu(export).await)
    }
}
