//! The harness: machines that run real nodes, and ways to call them.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::abortable;
use kelpie_env::{Bounds, Rt};
use kelpie_node::{Balancing, Config, DrivesConfig, Node, StagingPolicy, StartError};
use kelpie_node_api::{
    ClusterCommand, Control, DiskCommand, DriveAction, DriveCommand, Error, Health, Status,
};
use kelpie_sim_env::{Drive, Machine, Process, Random, World};

use crate::guest::OpenUrls;
use crate::logging;

/// How many addresses a node is given to join by.
const JOIN_ADDRESSES: usize = 12;
const FORMING: Duration = Duration::from_secs(60);
const HEALTH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Debug)]
pub struct Layout {
    pub nodes: usize,
    /// Nodes are dealt out to hosts in turn, and hosts to racks.
    pub hosts: usize,
    pub racks: usize,
    /// So many gateway-only nodes follow those, each on a host of its own.
    pub gateways: usize,
    /// How many drives each node has for objects. With none, they share the data directory's.
    pub drives: usize,
    pub cache_size: u64,
    pub gateway_threads: usize,
    pub balancing: Balancing,
    pub staging: StagingPolicy,
    pub repair_after: Duration,
    pub scrub_period: Duration,
    pub trust_drives: bool,
    /// The newest format that the nodes' release claims.
    pub newest_format: u32,
    /// So many of the first nodes claim the one before it.
    pub older_nodes: usize,
    pub bounds: Bounds,
    /// The longest that a message between a node's threads is now and then held up.
    pub thread_stall_max: Duration,
    /// The sizes of the first nodes' drives. The others are as good as endless.
    pub drive_sizes: Vec<u64>,
}

/// One, as on a host of two cores, unless `KELPIE_SIM_GATEWAY_THREADS` has scripts run as on a larger one.
fn usual_gateway_threads() -> usize {
    let given = std::env::var("KELPIE_SIM_GATEWAY_THREADS");
    given.map_or(1, |count| count.parse().expect("KELPIE_SIM_GATEWAY_THREADS is a number"))
}

/// A gateway whose threads are this busy leaves its disks where they are. An idle one gathers them on one thread.
pub const STEADY_BUSY_SHARE: f32 = 0.6;

impl Layout {
    /// Each node on a host of its own.
    pub fn of(nodes: usize) -> Self {
        Self {
            nodes,
            hosts: nodes,
            racks: 1,
            gateways: 0,
            drives: 0,
            cache_size: 8 << 20,
            gateway_threads: usual_gateway_threads(),
            balancing: Balancing::ByLoad,
            staging: StagingPolicy::default(),
            repair_after: Duration::from_secs(600),
            scrub_period: kelpie_node::SCRUB_PERIOD_DEFAULT,
            trust_drives: false,
            newest_format: kelpie_membership::Release::this().newest_format,
            older_nodes: 0,
            bounds: Bounds::STANDARD,
            thread_stall_max: Duration::ZERO,
            drive_sizes: Vec::new(),
        }
    }

    /// Its disks are like those from before format 12, whose slots each have homes of their own.
    #[must_use]
    pub fn scattered(self) -> Self {
        Self { bounds: Bounds { scatters_new_disks: true, ..self.bounds }, ..self }
    }

    /// Where every node's drives are mounted.
    pub fn drive_paths(&self) -> Vec<String> {
        (0..self.drives).map(|index| format!("/drives/{index}")).collect()
    }
}

/// A place for a node, which outlasts its processes and its folders.
pub struct Member {
    pub name: String,
    pub host: usize,
    pub machine: Machine,
    process: RefCell<Option<Process>>,
    node: RefCell<Option<Rc<Node>>>,
    urls: Rc<OpenUrls>,
}

/// One run of a node that has joined.
#[derive(Clone)]
pub struct Server {
    pub index: usize,
    pub process: Process,
    node: Rc<Node>,
    pub(crate) urls: Rc<OpenUrls>,
}

pub struct Cluster {
    /// The newest format that a node's release claims, as of its next start.
    pub newest_format: Cell<u32>,
    pub world: World,
    pub layout: Layout,
    members: RefCell<Vec<Rc<Member>>>,
}

impl Member {
    /// It goes by the name, as a name keeps its role.
    pub fn is_gateway_only(&self) -> bool {
        self.name.starts_with('g')
    }

    /// Why its last process ended itself or failed to start, if it did.
    pub fn exit_reason(&self) -> Option<String> {
        self.process.borrow().as_ref()?.halt_reason()
    }
}

impl Server {
    /// Runs `work` on the node, and gives `None` if that dies first. Dropping the future cancels it.
    pub async fn call<F: Future + 'static>(&self, work: impl FnOnce(Rc<Node>) -> F) -> Option<F::Output> {
        struct Cancel(futures::future::AbortHandle);
        impl Drop for Cancel {
            fn drop(&mut self) {
                self.0.abort();
            }
        }
        let (work, handle) = abortable(work(self.node.clone()));
        let _cancel = Cancel(handle);
        self.process.spawn(work).await?.ok()
    }

    /// Whether both are the same run of the same node.
    pub fn is(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.node, &other.node)
    }

    pub async fn status(&self) -> Option<Status> {
        self.call(async |node| node.status().await).await
    }

    pub async fn is_confirmation_advised(&self) -> bool {
        self.advises("run `kelpie cluster confirm-voter`").await
    }

    pub async fn is_resume_advised(&self) -> bool {
        self.advises("run `kelpie cluster resume`").await
    }

    async fn advises(&self, advice: &str) -> bool {
        let problems = self.status().await.map(|status| status.problems).unwrap_or_default();
        problems.iter().any(|problem| problem.contains(advice))
    }

    /// Whether the status says that some voters dispute this node's history. Only an operator knows who is right.
    pub async fn is_history_disputed(&self) -> bool {
        self.status().await.is_some_and(|status| is_history_disputed(&status))
    }

    /// Takes a ticket and carries the command out, once.
    ///
    /// # Panics
    /// If the node dies meanwhile.
    pub async fn execute(&self, disk: &str, command: DiskCommand) -> Result<(), Error> {
        let disk = disk.to_owned();
        let work = async move |node: Rc<Node>| node.execute(&disk, command, node.ticket(&disk).await?).await;
        self.call(work).await.expect("the node outlives the command")
    }

    /// Gives a command on the cluster, as of the node's epoch. `None` if the node dies meanwhile.
    pub async fn administer(&self, command: ClusterCommand) -> Option<Result<(), Error>> {
        self.call(async |node| node.administer(command, node.metrics().await.epoch).await).await
    }

    /// What SIGTERM does.
    pub async fn shut_down(&self) -> Option<()> {
        let outcome = self.call(async |node| node.shutdown().await).await;
        self.process.kill();
        outcome
    }
}

impl Cluster {
    /// Starts a cluster, waits until it is healthy, and runs `script` on it.
    pub fn simulate<T>(seed: u64, layout: Layout, script: impl AsyncFnOnce(Rc<Self>) -> T) -> T {
        let world = World::new(seed);
        world.set_bounds(layout.bounds);
        world.set_thread_stalls(layout.thread_stall_max);
        logging::follow(Some(world.clone()));
        let cluster = Rc::new(Self {
            world: world.clone(),
            newest_format: layout.newest_format.into(),
            layout,
            members: RefCell::default(),
        });
        let outcome = world.run(async {
            for index in 0..cluster.layout.nodes {
                cluster.add(index % cluster.layout.hosts);
            }
            (0..cluster.layout.gateways).for_each(|_| _ = cluster.add_gateway());
            cluster.nodes().for_each(|index| cluster.boot(index, index == 0));
            cluster.until_healthy(FORMING).await;
            script(cluster.clone()).await
        });
        logging::follow(None);
        outcome
    }

    pub fn rt(&self) -> Rt {
        self.world.rt()
    }

    pub fn random(&self) -> &Random {
        self.world.random()
    }

    pub async fn sleep(&self, duration: Duration) {
        self.rt().sleep(duration).await;
    }

    /// Adds a machine on the numbered host, and gives its index. Nothing runs on it yet.
    pub fn add(&self, host: usize) -> usize {
        self.add_named(format!("n{}", self.size()), host)
    }

    /// The same for a gateway-only node, on a new host.
    pub fn add_gateway(&self) -> usize {
        self.add_named(format!("g{}", self.size()), self.size())
    }

    /// The same, under a name that another machine may have had.
    pub fn add_named(&self, name: String, host: usize) -> usize {
        let index = self.size();
        let (process, node, urls) = Default::default();
        let machine = self.world.machine(format!("n{index}:1").as_str());
        self.layout.drive_sizes.get(index).inspect(|&&size| machine.drive().set_capacity(size));
        self.members.borrow_mut().push(Rc::new(Member { name, host, machine, process, node, urls }));
        self.drive_paths(index).iter().for_each(|path| drop(self.machine(index).mount_new(path)));
        index
    }

    /// Where the node's drives for objects are mounted.
    pub fn drive_paths(&self, index: usize) -> Vec<String> {
        if self.member(index).is_gateway_only() { Vec::new() } else { self.layout.drive_paths() }
    }

    pub fn size(&self) -> usize {
        self.members.borrow().len()
    }

    /// The index of every node, running or not.
    pub fn nodes(&self) -> Range<usize> {
        0..self.size()
    }

    pub fn member(&self, index: usize) -> Rc<Member> {
        self.members.borrow()[index].clone()
    }

    pub fn machine(&self, index: usize) -> Machine {
        self.member(index).machine.clone()
    }

    /// The index of the node that reports call by this name.
    pub fn index_of(&self, name: &str) -> usize {
        self.members.borrow().iter().position(|member| member.name == name).expect("a node has that name")
    }

    /// Starts the node, after killing its last process if need be. It exits if it can't join.
    pub fn start(&self, index: usize) {
        self.boot(index, false);
    }

    /// The same, with settings that last until its next start.
    pub fn start_with(&self, index: usize, change: impl FnOnce(&mut kelpie_membership::Config)) {
        let mut config = self.config(index, false);
        change(&mut config.membership);
        self.boot_with(index, config);
    }

    /// The same, with another `--host` label.
    pub fn restart_on_host(&self, index: usize, host: usize) {
        self.restart_as(index, self.member(index).name.clone(), host);
    }

    /// The same, with another `--name` too.
    pub fn restart_as(&self, index: usize, name: String, host: usize) {
        let machine = self.machine(index);
        let (process, node, urls) = Default::default();
        self.members.borrow_mut()[index] = Rc::new(Member { name, host, machine, process, node, urls });
        self.start(index);
    }

    /// Restarts a healthy cluster into this release, and raises its format.
    pub async fn upgrade(&self) {
        self.newest_format.set(kelpie_membership::Release::this().newest_format);
        for index in self.nodes() {
            self.server(index).shut_down().await;
            self.start(index);
            self.until_healthy(FORMING).await;
        }
        assert_eq!(self.server(0).administer(ClusterCommand::Upgrade).await, Some(Ok(())));
        self.until_healthy(FORMING).await;
    }

    /// Starts the node as the first of a new cluster. Its folder must be empty.
    pub fn found(&self, index: usize) {
        self.boot(index, true);
    }

    /// What `--rejoin` does before a start.
    pub async fn prepare_to_rejoin(&self, index: usize) {
        self.try_prepare_to_rejoin(index).await.expect("the folder may rejoin");
    }

    pub async fn try_prepare_to_rejoin(&self, index: usize) -> Result<(), StartError> {
        let process = self.machine(index).boot();
        let (env, config) = (process.env(), self.config(index, false));
        let outcome = process.spawn(async move { Node::prepare_to_rejoin(&env, &config).await }).await;
        process.kill();
        outcome.expect("nothing else ends the process")
    }

    fn config(&self, index: usize, bootstrap: bool) -> Config {
        let member = self.member(index);
        let join = self.members.borrow().iter().take(JOIN_ADDRESSES).map(|it| it.machine.address()).collect();
        let membership = kelpie_membership::Config {
            name: member.name.clone(),
            address: member.machine.address(),
            nbd_addresses: Default::default(),
            host: format!("h{}", member.host),
            rack: match self.layout.racks {
                1 => String::new(),
                racks => format!("r{}", member.host % racks),
            },
            weight: 1,
            gateway_only: member.is_gateway_only(),
            join,
            host_is_default: false,
            bootstrap,
            convert: false,
            trust_drives: self.layout.trust_drives,
            release: kelpie_membership::Release {
                oldest_format: (self.newest_format.get() - u32::from(self.layout.older_nodes > 0))
                    .min(kelpie_membership::Release::this().oldest_format),
                newest_format: self.newest_format.get() - u32::from(index < self.layout.older_nodes),
                ..kelpie_membership::Release::this()
            },
            repair_after: self.layout.repair_after,
        };
        Config {
            membership,
            drives: DrivesConfig {
                data_path: "/data".into(),
                paths: self.drive_paths(index),
                repair_after: self.layout.repair_after,
            },
            cache_size: self.layout.cache_size,
            gateway_threads: self.layout.gateway_threads,
            balancing: self.layout.balancing,
            staging: self.layout.staging,
            slow_request: Duration::from_secs(1),
            scrub_period: self.layout.scrub_period,
            url_template: Some(kelpie_node_api::UrlTemplate {
                before: format!("nbd://{}/", member.name),
                after: String::new(),
            }),
        }
    }

    fn boot(&self, index: usize, bootstrap: bool) {
        self.boot_with(index, self.config(index, bootstrap));
    }

    fn boot_with(&self, index: usize, config: Config) {
        let member = self.member(index);
        let process = member.machine.boot();
        if usual_gateway_threads() > 1 {
            process.set_busy_share(STEADY_BUSY_SHARE);
        }
        member.node.take();
        member.process.replace(Some(process.clone()));
        process.rt().spawn(async move {
            let joined: Result<_, StartError> = async {
                let (opening, heartbeats) = Node::open(process.env(), config).await?;
                process.serve(opening.service());
                process.spawn_thread(heartbeats.run(process.rt(), process.datagrams()));
                opening.join().await
            }
            .await;
            match joined {
                Ok(node) => {
                    member.node.replace(Some(node.clone()));
                    node.until_former().await;
                    node.shutdown().await;
                    process.rt().halt("removed, and shut down").await
                }
                Err(error) => process.rt().halt(&error.to_string()).await,
            }
        });
    }

    /// Ends the node and empties its drives.
    pub fn destroy(&self, index: usize) {
        self.machine(index).kill();
        self.machine(index).drives().iter().for_each(Drive::wipe);
    }

    /// Gives a command on one of the node's drives, through any node. `None` if that one dies meanwhile.
    pub async fn change_drive(
        &self,
        index: usize,
        path: &str,
        action: DriveAction,
    ) -> Option<Result<(), Error>> {
        let (name, path) = (self.member(index).name.clone(), path.to_owned());
        let change = async move |node: Rc<Node>| {
            let revision = node.drives(&name).await?.revision;
            node.change_drive(&name, DriveCommand { path, action, revision }).await
        };
        self.any_server().await.call(change).await
    }

    /// Loses every call about epochs. Heartbeats still get through.
    pub fn halt_agreement(&self, halted: bool) {
        self.world.lose_calls_to(halted.then_some(kelpie_membership::SERVICE));
    }

    /// The node, if it is alive and has joined. It may be paused.
    pub fn try_server(&self, index: usize) -> Option<Server> {
        let member = self.member(index);
        let node = member.node.borrow().clone()?;
        Some(Server { index, process: member.machine.process()?, node, urls: member.urls.clone() })
    }

    /// # Panics
    /// If the node isn't running.
    #[track_caller]
    pub fn server(&self, index: usize) -> Server {
        self.try_server(index).expect("the node is running")
    }

    /// Some node that is running and not paused, as soon as there is one.
    pub async fn any_server(&self) -> Server {
        loop {
            let servers = self.nodes().filter_map(|index| self.try_server(index));
            let servers: Vec<_> = servers.filter(|server| !server.process.is_paused()).collect();
            if !servers.is_empty() {
                return self.random().pick(&servers).clone();
            }
            self.sleep(HEALTH_INTERVAL).await;
        }
    }

    /// The index of some running node. For a folder that has been replaced, it is that of its successor.
    pub async fn any_member(&self) -> usize {
        self.index_of(&self.member(self.any_server().await.index).name)
    }

    /// Waits until some node says that health is ok, with just the running nodes reporting.
    ///
    /// # Panics
    /// If that takes longer than `limit`.
    pub async fn until_healthy(&self, limit: Duration) -> Status {
        let deadline = self.rt().now() + limit;
        loop {
            let asked = self.rt().deadline(deadline, self.any_server()).await.expect("no node has started");
            if let Some(status) = asked.status().await {
                let reporting = status.nodes.iter().filter(|node| node.reporting).count();
                let running = self.nodes().filter(|&index| self.machine(index).process().is_some()).count();
                if status.health == Health::Ok && reporting == running {
                    return status;
                }
                assert!(
                    self.rt().now() < deadline,
                    "not healthy after {limit:?}: {reporting} of {running} nodes report, {:?} {:?}",
                    status.problems,
                    status.stranded
                );
            }
            self.sleep(HEALTH_INTERVAL).await;
        }
    }

    /// Waits until the status asks for the operator's word on the voters, and gives it.
    ///
    /// # Panics
    /// If it never asks, if the voters are five or will decide something else first, or if the command fails.
    pub async fn confirm_voters(&self) {
        let advised = async {
            loop {
                self.sleep(4 * HEALTH_INTERVAL).await;
                let server = self.any_server().await;
                if server.is_confirmation_advised().await {
                    return server;
                }
            }
        };
        let server =
            self.rt().timeout(FORMING, advised).await.expect("the status never advises `confirm-voter`");
        let status = server.status().await.expect("the node runs on");
        assert!(status.health == Health::Unavailable && status.voters.len() < 5, "{status:?}");
        let outcome = server.administer(ClusterCommand::DismissLoss).await;
        assert!(matches!(outcome, Some(Err(Error::Refused(_)))), "unconfirmed voters answered {outcome:?}");
        assert_eq!(server.administer(ClusterCommand::ConfirmVoter).await, Some(Ok(())));
    }

    /// Waits until no node has an object, nor any log but the catalog's.
    ///
    /// # Panics
    /// If that takes longer than `limit`.
    pub async fn until_empty(&self, limit: Duration) {
        let deadline = self.rt().now() + limit;
        loop {
            let status = self.until_healthy(limit).await;
            let placed =
                status.nodes.iter().filter(|node| node.reporting && !node.draining && !node.gateway_only);
            let hosts: std::collections::BTreeSet<_> = placed.map(|node| &node.host).collect();
            let catalog = kelpie_catalog::SHARDS * hosts.len().min(5) as u64;
            let objects: u64 = status.nodes.iter().map(|node| node.objects).sum();
            let logs: u64 = status.nodes.iter().map(|node| node.logs).sum();
            if (objects, logs) == (0, catalog) {
                return;
            }
            assert!(
                self.rt().now() < deadline,
                "left over after {limit:?}: {objects} objects, and {logs} logs where the catalog has {catalog}"
            );
            self.sleep(4 * HEALTH_INTERVAL).await;
        }
    }
}

pub(crate) fn is_history_disputed(status: &Status) -> bool {
    status.problems.iter().any(|problem| problem.contains("here with `kelpie cluster confirm-history`"))
}
