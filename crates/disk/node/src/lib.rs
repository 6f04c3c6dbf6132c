//! One whole node: membership, keeper, holder, catalog and gateway wired together, behind the
//! [`Control`](kelpie_node_api::Control) and [`Exports`](kelpie_node_api::Exports) traits.
//!
//! The binary and the simulator both start exactly this, each with its own [`Env`].

mod access;
mod admin;
mod control;
mod disks;
mod durability;
mod health;
mod wiring;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use access::snapshot_sockets::tickets as snapshot_tickets;
pub use access::urls::URLS_MAX;
use access::{arrivals, grants, socket_grants, sockets, urls};
use bytes::Bytes;
use durability::{check, reclaim, stakes};
use futures::FutureExt;
use health::{drive_watch, event_loop, events, loads, speed, usage};
use kelpie_catalog::Catalog;
pub use kelpie_drives::{Config as DrivesConfig, DRIVES_MAX};
use kelpie_env::{Address, Env, Folder, Instant, Local, Message, Remote, Role, Rt, Service};
use kelpie_epoch::Epoch;
use kelpie_gateway::{Common, Gateway};
pub use kelpie_gateway::{SHARDS_MAX as GATEWAY_THREADS_MAX, StagingPolicy};
use kelpie_log::{Keeper, Logs};
use kelpie_membership::{Contents, Heartbeats, Membership, OldLogs};
use kelpie_node_api::{Histogram, PATIENCE, UrlTemplate};
use kelpie_peers::{Peers, Sibling};
use kelpie_types::{EpochId, NodeId};
use kelpie_wal::Wal;
pub use wiring::handle::Handle;
use wiring::holder_thread::HolderThread;
use wiring::keeper_thread::{OpenedKeeper, RemoteKeeper};
use wiring::thread_peers::ThreadPeers;
use wiring::{label, shards};

/// Other nodes that are stopping at the same moment may still need this one as a keeper.
const LINGER: Duration = Duration::from_millis(200);

pub const SCRUB_PERIOD_DEFAULT: Duration = Duration::from_secs(14 * 24 * 3600);

pub struct Config {
    pub membership: kelpie_membership::Config,
    pub drives: DrivesConfig,
    /// The gateway's memory for data, clean and dirty.
    pub cache_size: u64,
    /// How many shards the gateway has.
    pub gateway_threads: usize,
    pub staging: StagingPolicy,
    /// Guests' requests that take this long are logged.
    pub slow_request: Duration,
    /// The scrubber reads all that the node holds within this long.
    pub scrub_period: Duration,
    /// Unset if it has no NBD address.
    pub url_template: Option<UrlTemplate>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(transparent)]
    Membership(#[from] kelpie_membership::StartError),
    #[error("can't open the keeper's files: {0}")]
    Wal(#[from] kelpie_wal::OpenError),
    #[error(transparent)]
    Drives(#[from] kelpie_drives::StartError),
}

pub struct Node {
    membership: Membership,
    peers: Peers,
    folder: Rc<dyn Folder>,
    undone_logs: tokio::sync::OnceCell<stakes::UndoneLogs>,
    keeper: RemoteKeeper,
    logs: Logs,
    holder: Remote<HolderThread>,
    catalog: Rc<Catalog>,
    /// The first shard.
    gateway: Rc<Gateway>,
    shards: shards::Shards,
    sockets: sockets::Sockets,
    urls: urls::Urls,
    grants: grants::Grants,
    socket_grants: socket_grants::SocketGrants,
    snapshot_locks: snapshot_tickets::SnapshotLocks,
    source_searches: arrivals::Searches,
    usage: Rc<usage::UsageCache>,
    reclaimer: reclaim::Reclaimer,
    sightings: RefCell<events::Sightings>,
    events_file: events::EventsFile,
    traffic_history: RefCell<loads::TrafficHistory>,
    scrub_period: Duration,
    stopping: Cell<bool>,
    /// Of what recovery brings in.
    recovery_speed: RefCell<speed::Speed>,
    drive_watch: drive_watch::DriveWatch,
    /// If this node is the surveyor, the disks that it last found wanting.
    harmed_disks: RefCell<Vec<String>>,
    /// And those of which it couldn't tell.
    unsurveyed_disks: RefCell<Vec<String>>,
    /// How many of the copies that the holder has found ruined the epoch's losses account for.
    ruined_copies_reported: Cell<u64>,
    /// An epoch that shows the last of them.
    damage_reported_by: Cell<u64>,
    /// The last epoch that every node has told this one that it has.
    epoch_known_to_all: Cell<u64>,
    event_loop_delays: RefCell<Histogram>,
    lasting_delay: RefCell<event_loop::LastingDelay>,
    check_permits: tokio::sync::Semaphore,
    /// Has a permit if some node has asked this one, as the surveyor, to look at the balance.
    balance_due: tokio::sync::Notify,
}

/// A node that has loaded its folder and is yet to find its cluster.
pub struct Opening(Rc<Node>);

impl StartError {
    /// Whether the node has only now learnt that it needs a new identity, which another start would give it.
    pub fn calls_for_restart(&self, is_rejoining: bool) -> bool {
        use kelpie_membership::StartError::{IdentityGivenUp, Removed, Renamed, Replaced};
        match self {
            Self::Membership(IdentityGivenUp | Renamed { .. }) => true,
            Self::Membership(Removed | Replaced) => is_rejoining,
            _ => false,
        }
    }
}

/// Logs that are kept count as unproven, since the new identity has a marker of its own.
async fn ready_for_new_id(env: &Env, logs: OldLogs) -> Result<(), kelpie_env::FileError> {
    match logs {
        OldLogs::Erase => Wal::erase(&*env.folder).await,
        OldLogs::Keep => Ok(()),
    }
}

impl Node {
    /// Before [`open`](Self::open): turns a node that knows that it was removed or replaced, or whose identity is
    /// lost, into a new one that has only its objects. In the last case it waits until its own cluster answers.
    pub async fn prepare_to_rejoin(env: &Env, config: &Config) -> Result<(), StartError> {
        let contents = label::contents_of(&*env.folder).await?;
        let give_up_logs = async |logs| ready_for_new_id(env, logs).await;
        Ok(kelpie_membership::renew_identity(env, &config.membership, &contents, give_up_logs).await?)
    }

    /// Touches only the folder, unless that has files of an unknown era. The caller runs the heartbeats, on a thread of their own if it has threads.
    pub async fn open(env: Env, config: Config) -> Result<(Opening, Heartbeats), StartError> {
        let contents = label::contents_of(&*env.folder).await?;
        let cluster = contents.check(&env, &config.membership).await?;
        let give_up_logs = async |logs| ready_for_new_id(&env, logs).await;
        let (membership, heartbeats) = Membership::open(env.clone(), config.membership, give_up_logs).await?;
        membership.check_files(&contents.epochs()).await?;
        let (keeper, store) = futures::join!(
            OpenedKeeper::open(&env, &membership),
            HolderThread::start(&env, &membership, config.drives, config.scrub_period)
        );
        let (keeper, (holder, sibling)) = (keeper?, store?);
        // A bad read may have hidden the files' labels until now.
        let store_label = holder.read(|there| there.holder.store().cluster_of_data_store()).await;
        let store_epoch = holder.read(|there| there.holder.store().epoch_of_data_store()).await;
        let contents = Contents {
            logs_label: keeper.cluster,
            store_label,
            logs_epoch: keeper.epoch,
            store_epoch,
            ..contents
        };
        if let Some(cluster) = cluster {
            contents.check_files(cluster)?;
        }
        // A node stores nothing before its first epoch, so somebody has put these here since.
        if cluster.is_none() && holder.read(|there| there.holder.store().usage().objects).await > 0 {
            return Err(kelpie_membership::StartError::Unlabelled.into());
        }
        membership.start_anchor(keeper.was_accused).await?;
        membership.set_keeper_incarnation(keeper.incarnation);
        let (identity, views) = (membership.identity().clone(), membership.views());
        let peers = Peers::new(env.rt, identity.node, env.network, views, Members(membership.clone()));
        let permits = kelpie_log::Permits::default();
        let logs = Logs::with_permits(peers.clone(), identity.life, permits.clone());
        let catalog = Catalog::start(peers.clone(), logs.clone());
        let bounds = peers.rt().bounds();
        let common = Common::new(
            config.gateway_threads,
            config.cache_size,
            bounds,
            config.staging,
            config.slow_request,
        );
        let gateway = Gateway::start(peers.clone(), logs.clone(), catalog.clone(), &common, 0);
        let (shards, unstarted) = shards::Shards::new(gateway.clone(), common);
        let thread_peers = ThreadPeers::new(&peers, &membership);
        let keeper = keeper.start(thread_peers.clone(), &membership).await;
        let node = Rc::new(Self {
            keeper,
            folder: env.folder.clone(),
            undone_logs: Default::default(),
            holder,
            gateway,
            shards,
            membership,
            peers: peers.clone(),
            logs,
            catalog,
            sockets: sockets::Sockets::new(env.folder.clone()),
            grants: Default::default(),
            socket_grants: Default::default(),
            snapshot_locks: Default::default(),
            source_searches: Default::default(),
            urls: urls::Urls::new(config.url_template),
            scrub_period: config.scrub_period,
            usage: Rc::default(),
            reclaimer: reclaim::Reclaimer::default(),
            sightings: RefCell::default(),
            events_file: Default::default(),
            traffic_history: RefCell::default(),
            stopping: Cell::new(false),
            recovery_speed: RefCell::default(),
            harmed_disks: RefCell::default(),
            unsurveyed_disks: RefCell::default(),
            drive_watch: drive_watch::DriveWatch::default(),
            ruined_copies_reported: Cell::new(0),
            damage_reported_by: Cell::new(0),
            epoch_known_to_all: Cell::new(0),
            event_loop_delays: RefCell::default(),
            lasting_delay: RefCell::default(),
            check_permits: tokio::sync::Semaphore::new(check::REGIONS_AT_ONCE),
            balance_due: Default::default(),
        });
        node.gateway.belong_to(Rc::<Self>::downgrade(&node));
        peers.serve(&node, Self::report);
        peers.serve(&node, Self::report_on_living);
        peers.serve(&node, Self::recall_deaths);
        peers.serve(&node, Self::check_for_peer);
        peers.serve(&node, Self::find_leaks);
        peers.serve(&node, Self::judge_copies);
        peers.serve(&node, Self::salvage);
        peers.serve(&node, Self::survey);
        peers.serve(&node, Self::rebalance);
        peers.serve(&node, Self::find_nameless);
        peers.serve(&node, Self::check_socket);
        peers.serve(&node, Self::check_customers_socket);
        peers.serve(&node, Self::update_socket);
        peers.serve(&node, Self::declare_own_machine);
        peers.serve(&node, Self::change_own_snapshot_sockets);
        peers.serve(&node, Self::is_leaving);
        peers.serve(&node, Self::change_sockets_by_ticket);
        peers.serve(&node, Self::issue_url_for_peer);
        peers.serve(&node, Self::issue_url_for_peers_token);
        peers.serve(&node, Self::list_own_drives);
        peers.serve(&node, Self::change_own_drive);
        peers.serve(&node, Self::measure_disks);
        peers.serve(&node, Self::list_loads);
        peers.serve(&node, Self::list_traffic);
        peers.serve(&node, Self::list_events);
        node.serve_stakes();
        node.introduce_threads(sibling).await;
        node.rt().spawn(node.clone().start_shards(unstarted, env.threads, thread_peers, permits));
        node.label_with_epochs(&contents);
        node.rt().spawn(node.clone().label_folder(contents));
        Ok((Opening(node), heartbeats))
    }

    async fn introduce_threads(&self, holder: Sibling) {
        let (node, keeper) = (self.peers.introduce(Role::Node), self.keeper.sibling());
        [holder.clone(), keeper.clone()].into_iter().for_each(|it| self.peers.meet(it));
        let (for_holder, for_keeper) = ([node.clone(), keeper], [node, holder]);
        let egress = self.peers.egress().clone();
        self.holder.post(|there| there.share_egress(egress));
        self.holder.read(|there| for_holder.into_iter().for_each(|it| there.meet(it))).await;
        self.keeper.ask(async |there| for_keeper.into_iter().for_each(|it| there.peers.meet(it))).await;
    }

    /// Returns once this node has been removed or replaced. Nobody can call it any more, so it must then shut down,
    /// or the logs that it writes would be out of everybody's reach.
    pub async fn until_former(&self) -> StartError {
        let reason = self.membership.until_former().await;
        tracing::warn!("stopping, since {reason}");
        reason.into()
    }

    /// Whether it has any object or log, as a node that has been drained hasn't.
    pub async fn has_contents(&self) -> bool {
        self.keeper.read(|keeper| keeper.report(&[])).await.logs > 0
            || self.holder.ask(HolderThread::count_objects).await > 0
    }

    /// Returns if this node's cluster was founded by mistake, and holds nothing. The process must then be
    /// started again, and will join the real cluster.
    pub async fn until_abandoned(&self) {
        let holds_nothing = async || {
            let objects = self.holder.ask(HolderThread::count_objects).await;
            let keeper = self.keeper.read(|keeper| keeper.report(&[])).await;
            let keeps_only_the_catalog = keeper.logs == keeper.shards.len() as u64;
            keeps_only_the_catalog && objects == 0
        };
        self.membership.until_abandoned(holds_nothing).await
    }

    /// The names in each set that this node knows of: the voters, and the keepers of the logs that it keeps.
    pub async fn known_sets(&self) -> Vec<Vec<String>> {
        let view = self.peers.view();
        let logs = self.keeper.read(Keeper::kept_logs).await;
        let keepers = logs.iter().flat_map(|kept| &kept.roster).flat_map(|roster| roster.sets());
        let sets = keepers.chain([view.voters.clone()]);
        sets.map(|set| set.into_iter().map(|node| view.name_of(node)).collect()).collect()
    }

    /// The nodes that a guest's next request may need. A disk has objects on all of them.
    /// None while the cluster is congested, since connecting to them ahead of need can wait.
    pub fn peers_of_guests(&self) -> Vec<Address> {
        let (view, has_guests) =
            (self.peers.view(), self.shards.common().has_clients() && !self.peers.is_congested());
        let others = view.members.iter().filter(|member| has_guests && member.id != self.peers.me());
        others
            .filter(|member| member.state == kelpie_epoch::State::Up)
            .map(|member| member.address.clone())
            .collect()
    }

    pub fn view(&self) -> Rc<kelpie_epoch::View> {
        self.peers.view()
    }

    pub fn member_addresses(&self) -> Vec<Address> {
        self.peers.view().members.iter().map(|member| member.address.clone()).collect()
    }

    /// Lets go the requests that disks' limits are holding back, so that none delays the dismissal of the guests.
    pub fn lift_limits(&self) {
        self.shards.lift_limits();
    }

    /// Hands over all logs. The process should then end.
    pub async fn shutdown(&self) {
        self.stopping.set(true);
        self.shards.shut_down().await;
        self.rt().sleep(LINGER).await;
        self.catalog.shut_down().await;
        self.holder.ask(async |there| there.holder.store().close_stores().await).await;
        self.save_last_events().await;
        self.membership.stamp_folder().await;
    }

    fn rt(&self) -> &Rt {
        self.peers.rt()
    }

    /// When a command that begins now must end.
    fn deadline(&self) -> Instant {
        self.rt().now() + PATIENCE
    }
}

impl Opening {
    /// The name that the node goes by, which for a member is the one that it joined under.
    pub fn name(&self) -> &str {
        self.0.membership.name()
    }

    /// What answers other nodes. It must be listening before [`join`](Self::join) is called.
    pub fn service(&self) -> Rc<dyn Service> {
        self.0.clone()
    }

    /// Founds or joins the cluster, and starts the node's background work.
    pub async fn join(self) -> Result<Rc<Node>, StartError> {
        let node = self.0;
        node.membership.set_capacity(node.holder.read(|there| there.holder.usage()).await.capacity);
        let found =
            async || node.keeper.ask(async |there| there.keeper.found(Catalog::founding_logs()).await).await;
        node.membership.join(found).await?;
        let (remote, epoch) = (Remote::new(node.rt(), node.clone()), Epoch::clone(&node.peers.view()));
        node.holder.post(|there| there.run(remote, epoch));
        node.start_upkeep();
        Ok(node)
    }
}

/// The membership, as calls between nodes see it.
struct Members(Membership);

impl kelpie_peers::Membership for Members {
    fn heard_of(&self, epoch: EpochId, from: &Address) {
        self.0.heard_of(epoch, from);
    }

    fn is_contested(&self) -> bool {
        self.0.is_contested()
    }

    fn holds_up_takeovers(&self) -> bool {
        self.0.holds_up_takeovers()
    }

    fn waived_life(&self, node: NodeId) -> Option<kelpie_types::Life> {
        self.0.waived_life(node)
    }

    fn disputes(&self, epoch: EpochId) -> bool {
        self.0.disputes(epoch)
    }

    fn congestion(&self) -> std::sync::Arc<kelpie_peers::Congestion<NodeId>> {
        self.0.congestion()
    }

    fn catch_up(&self) {
        self.0.note_work();
    }

    fn moved_to(&self, node: NodeId) -> Option<Address> {
        self.0.moved_to(node)
    }
}

impl Service for Node {
    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        if request.first() == Some(&kelpie_membership::SERVICE) {
            Box::pin(self.membership.handle(request).map(Message::from))
        } else {
            self.peers.handle(request)
        }
    }

    fn is_cancellable(&self, request: &[u8]) -> bool {
        self.peers.is_cancellable(request)
    }
}
