//! Running the holder and its stores on a thread of their own.
//!
//! Write-back, repair and scrubbing are most of a node's work, and on one thread they stood in the way of its
//! gateway and its keeper. The holder has its own [`Peers`]. It learns of an epoch
//! a moment after the node does, which is no different from a node that hears of it late.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::error::Error;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_drives::{Config, Drives, StartError};
use kelpie_env::{
    Address, Env, Files, Folder, Fuse, Instant, Local, Message, Remote, Role, Rt, Service, Thread,
};
use kelpie_epoch::{Epoch, View, Views};
use kelpie_holder::{Audited, Auditor, CheckpointId, Holder, HolderReport};
use kelpie_membership::Membership;
use kelpie_node_api::DriveStatus;
use kelpie_peers::{Egress, Peers, Sent, Sibling};
use kelpie_types::{DiskId, EpochId, History, NodeId, ObjectId, Position};
use tokio::sync::{oneshot, watch};

use crate::Node;

/// How long a start waits for the stores. Small ones then serve from the first, and nobody has to go round them.
const LOADING_WAIT: Duration = Duration::from_millis(250);

type Moved = BTreeMap<NodeId, Address>;

/// What lives on the holder's thread.
pub(crate) struct HolderThread {
    pub holder: Rc<Holder>,
    pub folder: Rc<dyn Folder>,
    /// The drive has stalled, and answers again.
    pub drive_recovered: kelpie_env::Signal,
    peers: Peers,
    views: watch::Sender<Rc<View>>,
    moved: Rc<RefCell<Moved>>,
    node: OnceCell<Remote<Node>>,
}

/// The holder's state at one instant.
pub(crate) struct HolderState {
    /// The newest that it has acted on.
    pub epoch: u64,
    pub report: HolderReport,
    pub drives: Vec<DriveStatus>,
    pub ruined_copies: u64,
    pub write_time: Duration,
    pub sent: Sent,
}

/// What the membership found in the folder.
struct Start {
    me: NodeId,
    epoch: Epoch,
    history: History,
    fuse: Fuse,
}

/// The membership, as the holder's calls see it.
struct Members {
    membership: Remote<Membership>,
    moved: Rc<RefCell<Moved>>,
}

impl kelpie_peers::Membership for Members {
    fn heard_of(&self, epoch: EpochId, from: &Address) {
        let from = from.clone();
        self.membership.post(move |membership| membership.heard_of(epoch, &from));
    }

    fn moved_to(&self, node: NodeId) -> Option<Address> {
        self.moved.borrow().get(&node).cloned()
    }
}

impl Service for HolderThread {
    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        self.peers.handle(request)
    }

    fn is_cancellable(&self, request: &[u8]) -> bool {
        self.peers.is_cancellable(request)
    }
}

impl Auditor for HolderThread {
    fn audit(&self, objects: Vec<ObjectId>) -> Local<'_, ()> {
        Box::pin(self.node().ask(async move |node| node.parts.leaks.audit(objects).await))
    }

    fn audit_first(&self, objects: Vec<ObjectId>) -> Local<'_, Audited> {
        Box::pin(self.node().ask(async move |node| node.parts.leaks.audit_first(&objects).await))
    }

    fn checkpoint_id(&self, disk: DiskId) -> Local<'_, Option<CheckpointId>> {
        Box::pin(self.node().ask(async move |node| node.cx.gateway.checkpoint_id(disk).await))
    }

    fn needs_any(&self, object: ObjectId, writes: Vec<(u16, Position)>) -> Local<'_, Option<bool>> {
        Box::pin(self.node().ask(async move |node| node.parts.inventories.needs_any(object, &writes).await))
    }

    fn salvaged_at(&self, disk: DiskId, losses_accepted: u64) -> Local<'_, Option<Position>> {
        Box::pin(self.node().ask(async move |node| {
            // In this order, so that a salvage which ends between the two is seen by the second.
            (!node.cx.logs.may_need_salvage(disk.into(), losses_accepted).await).then_some(())?;
            let salvages = node.cx.logs.salvages(disk.into()).await.ok()?;
            Some(salvages.last().map_or(Position::ZERO, |salvage| salvage.intact_through()))
        }))
    }

    fn rules_out_restore(&self, disk: DiskId) -> Local<'_, bool> {
        Box::pin(self.node().ask(async move |node| node.cx.logs.rules_out_restore(disk.into()).await))
    }
}

impl HolderThread {
    /// Opens the drives there. Also gives what the node's [`Peers`] needs to reach the holder.
    pub async fn start(
        env: &Env,
        membership: &Membership,
        config: Config,
        scrub_period: Duration,
    ) -> Result<(Remote<Self>, Sibling), StartError> {
        let (me, mut views) = (membership.identity().node, membership.views());
        let epoch = Epoch::clone(&views.borrow_and_update());
        let start = Start { me, epoch, history: membership.history(), fuse: membership.fuse() };
        let membership = Remote::new(&env.rt, Rc::new(membership.clone()));
        let (sender, opened) = oneshot::channel();
        env.threads.spawn(
            Role::Holder,
            Box::new(move |thread| {
                Box::pin(async move {
                    drop(sender.send(Self::open(thread, start, membership, config, scrub_period).await))
                })
            }),
        );
        let (remote, sibling) = opened.await.expect("the thread lasts for as long as the process")?;
        env.rt.spawn(Self::pass_epochs_on(views, remote.clone()));
        Ok((remote, sibling))
    }

    async fn open(
        Thread { rt, network, open_files, serve }: Thread,
        Start { me, epoch, history, fuse }: Start,
        membership: Remote<Membership>,
        config: Config,
        scrub_period: Duration,
    ) -> Result<(Remote<Self>, Sibling), StartError> {
        let Files { folder, mounts, .. } = open_files();
        let is_new = history.epoch().number == 0;
        let store = Drives::open(fuse.guard(&rt), folder.clone(), mounts, config, history).await?;
        let (views, receiver) = watch::channel(View::new(epoch));
        let moved = Rc::<RefCell<Moved>>::default();
        let peers =
            Peers::new(rt.clone(), me, network, receiver, Members { membership, moved: moved.clone() });
        let holder = Holder::start(peers.clone(), store, folder.clone(), scrub_period);
        // A new node has no guests yet, and must show what it holds before it joins.
        let loaded = holder.store().until_loaded();
        if let Ok(outcome) = if is_new { Ok(loaded.await) } else { rt.timeout(LOADING_WAIT, loaded).await } {
            outcome?;
            holder.put_in_service();
        }
        let sibling = holder.introduce();
        let this = Rc::new(Self {
            holder,
            folder,
            peers,
            views,
            moved,
            node: OnceCell::new(),
            drive_recovered: Default::default(),
        });
        serve(this.clone());
        Ok((Remote::new(&rt, this), sibling))
    }

    async fn pass_epochs_on(mut views: Views, remote: Remote<Self>) {
        while views.changed().await.is_ok() {
            let epoch = Epoch::clone(&views.borrow_and_update());
            remote.post(|this| this.adopt(epoch));
        }
    }

    fn adopt(&self, epoch: Epoch) {
        self.holder.store().set_cluster(epoch.cluster);
        self.holder.store().note_losses(!epoch.losses.is_empty(), epoch.losses.is_grave());
        self.views.send_replace(View::new(epoch));
    }

    fn node(&self) -> &Remote<Node> {
        self.node.get().expect("it is told of the node before it runs")
    }

    pub fn rt(&self) -> &Rt {
        self.peers.rt()
    }

    pub fn share_egress(&self, egress: Egress) {
        self.peers.share_egress(egress);
    }

    pub fn meet(&self, sibling: Sibling) {
        self.peers.meet(sibling);
    }

    /// Starts the background work. `epoch` is the node's own, which may not have been passed on yet.
    pub fn run(self: &Rc<Self>, node: Remote<Node>, epoch: Epoch) {
        self.adopt(epoch);
        self.node.get_or_init(|| node);
        self.rt().spawn(self.clone().time_drive());
        match self.holder.store().is_in_service() {
            true => self.holder.run(self.clone()),
            false => self.rt().spawn(self.clone().run_once_loaded()),
        }
    }

    /// Whatever would have refused the start ends the node now, before any store has served.
    async fn run_once_loaded(self: Rc<Self>) {
        tracing::info!("the stores are still loading; other nodes serve this one's copies meanwhile");
        if let Err(refusal) = self.load_and_check().await {
            self.rt().halt(&refusal.to_string()).await
        }
        self.holder.put_in_service();
        tracing::info!("the stores are loaded");
        self.holder.run(self.clone());
    }

    async fn load_and_check(&self) -> Result<(), Box<dyn Error>> {
        let drives = self.holder.store();
        drives.until_loaded().await.map_err(StartError::Store)?;
        let ours = self.peers.view().cluster;
        if let Some(theirs) = drives.cluster_of_data_store().filter(|theirs| !theirs.matches(ours)) {
            return Err(kelpie_membership::StartError::ForeignFiles { files: "store-*", ours, theirs }.into());
        }
        let of_other_history = |why| format!("the store in the data folder can't be used: {why}");
        Ok(drives.check_epoch_of_data_store().map_err(of_other_history)?)
    }

    /// Once the fuse has stopped the drives' tasks.
    pub fn set_aside(&self, cause: &str) {
        self.peers.withdraw_all();
        self.holder.store().set_aside(cause);
    }

    /// It waits for the stores to be loaded.
    pub async fn count_objects(self: Rc<Self>) -> u64 {
        self.holder.store().until_in_service().await;
        self.holder.store().usage().objects
    }

    /// Takes in what only the node's thread sees. Both are hints, so they may be a moment old.
    pub fn learn(&self, last_append: Instant, moved: Moved) {
        self.holder.note_guest(last_append);
        self.moved.replace(moved);
    }

    pub fn state(&self) -> HolderState {
        HolderState {
            epoch: self.holder.epoch(),
            report: self.holder.report(),
            drives: self.holder.store().describe().drives,
            ruined_copies: self.holder.ruined_copies(),
            write_time: self.holder.write_time(),
            sent: self.peers.sent(),
        }
    }
}
