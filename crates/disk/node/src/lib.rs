//! One whole node: membership, keeper, holder, catalog and gateway wired together, behind the
//! [`Control`](kelpie_node_api::Control) and [`Exports`](kelpie_node_api::Exports) traits.
//!
//! The work is done by parts (`wiring/parts.rs`), each of which owns its state.
//! The binary and the simulator both start exactly this, each with its own [`Env`].

mod access;
mod admin;
mod control;
mod disks;
mod durability;
mod health;
mod wiring;

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

pub use access::urls::URLS_MAX;
use bytes::Bytes;
use futures::FutureExt;
use kelpie_catalog::Catalog;
pub use kelpie_drives::{Config as DrivesConfig, DRIVES_MAX};
use kelpie_env::{Address, Env, Local, Message, Remote, Role, Service};
use kelpie_epoch::Epoch;
pub use kelpie_gateway::{Balancing, SHARDS_MAX as GATEWAY_THREADS_MAX, StagingPolicy};
use kelpie_gateway::{Common, Gateway};
use kelpie_log::{Keeper, Logs};
use kelpie_membership::{Contents, Heartbeats, Membership, OldLogs};
use kelpie_node_api::{Error, Listeners, UrlTemplate};
use kelpie_peers::{Peers, Sibling};
use kelpie_types::{ClusterId, Coverage, EpochId, NodeId, ObjectId, Position};
use kelpie_wal::Wal;
use wiring::context::Context;
pub use wiring::handle::Handle;
use wiring::holder_thread::HolderThread;
use wiring::keeper_thread::OpenedKeeper;
use wiring::parts::Parts;
use wiring::thread_peers::ThreadPeers;
use wiring::{label, shards, upkeep};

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
    pub balancing: Balancing,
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

/// It starts and stops its parts, and passes calls on to them. All state is theirs.
pub struct Node {
    cx: Rc<Context>,
    parts: Parts,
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
        let incarnation = keeper.incarnation;
        membership.set_keeper_incarnation(incarnation);
        holder.post(move |there| there.holder.set_incarnation(incarnation));
        let (identity, views) = (membership.identity().clone(), membership.views());
        let peers = Peers::new(env.rt, identity.node, env.network, views, Members(membership.clone()));
        let start = kelpie_log::Start { incarnation, is_behind_anchor: membership.started_behind_anchor() };
        let permits = kelpie_log::Permits::new(start);
        let logs = Logs::with_permits(peers.clone(), identity.life, permits.clone());
        let catalog = Catalog::start(peers.clone(), logs.clone());
        let bounds = peers.rt().bounds();
        let common = Common::new(
            config.gateway_threads,
            config.balancing,
            config.cache_size,
            bounds,
            config.staging,
            config.slow_request,
        );
        let gateway = Gateway::start(peers.clone(), logs.clone(), catalog.clone(), &common, 0);
        let (shards, unstarted) = shards::Shards::new(gateway.clone(), common);
        let thread_peers = ThreadPeers::new(&peers, &membership);
        let keeper = keeper.start(thread_peers.clone(), &membership).await;
        let folder = env.folder;
        let cx =
            Rc::new(Context { membership, peers, folder, keeper, logs, holder, catalog, gateway, shards });
        let parts = Parts::new(&cx, config.url_template, config.scrub_period);
        let node = Rc::new(Self { cx: cx.clone(), parts });
        cx.gateway.belong_to(Rc::<Self>::downgrade(&node));
        node.introduce_threads(sibling).await;
        cx.rt().spawn(unstarted.start_on_demand(node.clone(), env.threads, thread_peers, permits));
        label::label_with_epochs(&cx, &contents);
        cx.rt().spawn(label::label_folder(cx.clone(), contents));
        Ok((Opening(node), heartbeats))
    }

    async fn introduce_threads(&self, holder: Sibling) {
        let (node, keeper) = (self.cx.peers.introduce(Role::Node), self.cx.keeper.sibling());
        [holder.clone(), keeper.clone()].into_iter().for_each(|it| self.cx.peers.meet(it));
        let (for_holder, for_keeper) = ([node.clone(), keeper], [node, holder]);
        let egress = self.cx.peers.egress().clone();
        self.cx.holder.post(|there| there.share_egress(egress));
        self.cx.holder.read(|there| for_holder.into_iter().for_each(|it| there.meet(it))).await;
        self.cx.keeper.ask(async |there| for_keeper.into_iter().for_each(|it| there.peers.meet(it))).await;
    }

    /// Returns once this node has been removed or replaced. Nobody can call it any more, so it must then shut down,
    /// or the logs that it writes would be out of everybody's reach.
    pub async fn until_former(&self) -> StartError {
        let reason = self.cx.membership.until_former().await;
        tracing::warn!("stopping, since {reason}");
        reason.into()
    }

    /// Whether it has any object or log, as a node that has been drained hasn't.
    pub async fn has_contents(&self) -> bool {
        self.cx.keeper.read(|keeper| keeper.report(&[])).await.logs > 0
            || self.cx.holder.ask(HolderThread::count_objects).await > 0
    }

    /// Returns if this node's cluster was founded by mistake, and holds nothing. The process must then be
    /// started again, and will join the real cluster.
    pub async fn until_abandoned(&self) {
        let holds_nothing = async || {
            let objects = self.cx.holder.ask(HolderThread::count_objects).await;
            let keeper = self.cx.keeper.read(|keeper| keeper.report(&[])).await;
            let keeps_only_the_catalog = keeper.logs == keeper.shards.len() as u64;
            keeps_only_the_catalog && objects == 0
        };
        self.cx.membership.until_abandoned(holds_nothing).await
    }

    /// The names in each set that this node knows of: the voters, and the keepers of the logs that it keeps.
    pub async fn known_sets(&self) -> Vec<Vec<String>> {
        let view = self.cx.peers.view();
        let logs = self.cx.keeper.read(Keeper::kept_logs).await;
        let keepers = logs.iter().flat_map(|kept| &kept.roster).flat_map(|roster| roster.sets());
        let sets = keepers.chain([view.voters.clone()]);
        sets.map(|set| set.into_iter().map(|node| view.name_of(node)).collect()).collect()
    }

    /// The nodes that a guest's next request may need. A disk has objects on all of them.
    /// None while the cluster is congested, since connecting to them ahead of need can wait.
    pub fn peers_of_guests(&self) -> Vec<Address> {
        let (view, has_guests) =
            (self.cx.peers.view(), self.cx.shards.common().has_clients() && !self.cx.peers.is_congested());
        let others = view.members.iter().filter(|member| has_guests && member.id != self.cx.peers.me());
        others
            .filter(|member| member.state == kelpie_epoch::State::Up)
            .map(|member| member.address.clone())
            .collect()
    }

    pub fn view(&self) -> Rc<kelpie_epoch::View> {
        self.cx.peers.view()
    }

    pub fn member_addresses(&self) -> Vec<Address> {
        self.cx.peers.view().everybody().map(|member| member.address.clone()).collect()
    }

    /// As it was founded, which never changes.
    pub fn cluster(&self) -> ClusterId {
        self.cx.peers.view().cluster.as_founded()
    }

    /// Whether the data folder can be written and read, as a start needs. It waits for as long as the drive hangs.
    pub async fn does_folder_work(&self) -> bool {
        self.parts.log_device.works().await
    }

    /// Has `listeners` serve this node's reservations at their sockets from now on. Those that it
    /// served when it last ran are back when this returns.
    pub async fn serve_sockets(&self, listeners: Rc<dyn Listeners>) {
        let remembered = self.parts.sockets.recall().await;
        self.parts.socket_grants.start(listeners.clone()).await;
        self.parts.sockets.start(listeners, remembered);
    }

    /// To be called before any token is used. `stored` are the digests of those that the node had before it joined, and
    /// `held` gives its secrets, oldest first.
    pub async fn watch_secret(
        &self,
        stored: Vec<[u8; 32]>,
        held: impl Fn() -> Vec<kelpie_epoch::SecretId> + 'static,
    ) {
        self.parts.lost_secret.start(stored.into_iter().collect(), held).await;
    }

    /// To be called before any URL is opened.
    pub fn limit_url_connections(&self, limit: usize) {
        self.parts.urls.limit_connections(limit);
    }

    /// Returns once the keeper's thread and every shard's have had a turn.
    pub async fn ping_threads(&self) {
        futures::join!(self.cx.keeper.read(|_| ()), self.cx.shards.each(|_| ()));
    }

    /// Measures the event loops' delays. It is left to the caller to start, since in the simulator work takes no time.
    pub async fn watch_event_loop(self: Rc<Self>) {
        self.parts.event_loop.watch().await
    }

    /// The objects that a disk names, and the version that it needs of each. For the simulator's judge.
    pub async fn needed_versions(&self, name: &str) -> Result<BTreeMap<ObjectId, Position>, Error> {
        self.parts.inventories.needed_versions(name).await
    }

    /// What each of this node's copies of an object covers. For the simulator's judge.
    pub async fn pieces_held(&self, object: ObjectId) -> Vec<Coverage> {
        self.cx.holder.read(move |there| there.holder.store().pieces(object)).await
    }

    /// Lets go the requests that disks' limits are holding back, so that none delays the dismissal of the guests.
    pub fn lift_limits(&self) {
        self.cx.shards.lift_limits();
    }

    /// Hands over all logs. The process should then end.
    pub async fn shutdown(&self) {
        self.cx.shards.shut_down().await;
        self.cx.rt().sleep(LINGER).await;
        self.cx.catalog.shut_down().await;
        self.cx.holder.ask(async |there| there.holder.store().close_stores().await).await;
        self.parts.events.save_last().await;
        self.cx.membership.stamp_folder().await;
    }
}

impl Opening {
    /// The name that the node goes by, which for a member is the one that it joined under.
    pub fn name(&self) -> &str {
        self.0.cx.membership.name()
    }

    /// For whoever looks after the node's secrets, which must begin before any peer is let in.
    pub fn membership(&self) -> kelpie_membership::Membership {
        self.0.cx.membership.clone()
    }

    /// What answers other nodes. It must be listening before [`join`](Self::join) is called.
    pub fn service(&self) -> Rc<dyn Service> {
        self.0.clone()
    }

    /// Founds or joins the cluster, and starts the node's background work.
    pub async fn join(self) -> Result<Rc<Node>, StartError> {
        let node = self.0;
        node.cx.membership.set_capacity(node.cx.holder.read(|there| there.holder.usage()).await.capacity);
        let found = async || {
            node.cx.keeper.ask(async |there| there.keeper.found(Catalog::founding_logs()).await).await
        };
        node.cx.membership.join(found).await?;
        let (remote, epoch) = (Remote::new(node.cx.rt(), node.clone()), Epoch::clone(&node.cx.peers.view()));
        node.cx.holder.post(|there| there.run(remote, epoch));
        upkeep::start(&node.cx, &node.parts);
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
            Box::pin(self.cx.membership.handle(request).map(Message::from))
        } else {
            self.cx.peers.handle(request)
        }
    }

    fn is_cancellable(&self, request: &[u8]) -> bool {
        self.cx.peers.is_cancellable(request)
    }
}
