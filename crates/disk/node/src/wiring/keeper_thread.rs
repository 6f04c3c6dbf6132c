//! Running the keeper and its files on a thread of their own.
//!
//! Other nodes' guests wait for this keeper, and a surge among this node's own must not hold them up. The node's
//! thread reaches it only by jobs. Each job sees the keeper at one instant, under a view that is no older than the
//! node's was when it sent the job. Between two jobs anything may happen.

use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{Env, Files, Folder, Fuse, Local, Message, Remote, ReplyTo, Role, Service, Thread};
use kelpie_epoch::Feature;
use kelpie_log::{Keeper, Logs, Permits};
use kelpie_membership::{Bulletin, Membership};
use kelpie_peers::{Peers, Sibling};
use kelpie_types::{ClusterId, EpochId, Incarnation, Life, NodeId};
use kelpie_wal::{Floor, OpenError, Wal};
use tokio::sync::oneshot;

use crate::wiring::thread_peers::ThreadPeers;

const THREAD_LASTS: &str = "the thread lasts for as long as the process";

/// What lives on the keeper's thread.
pub(crate) struct KeeperThread {
    pub keeper: Rc<Keeper>,
    pub wal: Wal,
    pub folder: Rc<dyn Folder>,
    pub peers: Peers,
    /// For the keeper's looks at other keepers.
    pub logs: Logs,
    /// Its votes come by the lane of the keeper's fences.
    membership: Remote<Membership>,
}

/// The way there from the node's thread.
pub(crate) struct RemoteKeeper {
    remote: Remote<KeeperThread>,
    sibling: Sibling,
}

/// A thread that has read its files, and answers nobody until the node has checked whose they are.
pub(crate) struct OpenedKeeper {
    pub cluster: Option<ClusterId>,
    pub epoch: Option<EpochId>,
    pub incarnation: Incarnation,
    /// Its files had gone back below the anchor's floor.
    pub was_accused: bool,
    start: oneshot::Sender<Start>,
}

struct Start {
    peers: ThreadPeers,
    life: Life,
    is_on_copy: bool,
    is_behind_anchor: bool,
    started: oneshot::Sender<RemoteKeeper>,
}

impl OpenedKeeper {
    pub async fn open(env: &Env, membership: &Membership) -> Result<Self, OpenError> {
        let (me, floor, fuse) = (membership.identity().node, membership.floor(), membership.fuse());
        let (sender, opened) = oneshot::channel();
        env.threads
            .spawn(Role::Keeper, Box::new(move |thread| Box::pin(run(thread, me, floor, fuse, sender))));
        opened.await.expect(THREAD_LASTS)
    }

    pub async fn start(self, peers: ThreadPeers, membership: &Membership) -> RemoteKeeper {
        let life = membership.identity().life;
        let (is_on_copy, is_behind_anchor) = (membership.is_on_copy(), membership.started_behind_anchor());
        let (started, keeper) = oneshot::channel();
        drop(self.start.send(Start { peers, life, is_on_copy, is_behind_anchor, started }));
        keeper.await.expect(THREAD_LASTS)
    }
}

async fn run(
    thread: Thread,
    me: NodeId,
    floor: u64,
    fuse: Fuse,
    opened: oneshot::Sender<Result<OpenedKeeper, OpenError>>,
) {
    let Thread { rt, network, open_files, serve } = thread;
    let Files { folder, run_dir, .. } = open_files();
    let marker = run_dir.marker(&format!("keeper-{me}"));
    let was_accused = Rc::new(std::cell::Cell::new(false));
    let on_rollback = {
        let (folder, was_accused) = (folder.clone(), was_accused.clone());
        Box::pin(async move {
            was_accused.set(true);
            kelpie_membership::accuse(&*folder).await
        })
    };
    let floor = Floor { frames: floor, on_rollback };
    let (wal, mut recovered) = match Wal::open_above(fuse.guard(&rt), folder.clone(), marker, floor).await {
        Ok(found) => found,
        Err(error) => return drop(opened.send(Err(error))),
    };
    let (start, may_start) = oneshot::channel();
    let (incarnation, was_accused) = (recovered.incarnation, was_accused.get());
    drop(opened.send(Ok(OpenedKeeper {
        cluster: wal.cluster(),
        epoch: wal.epoch(),
        incarnation,
        was_accused,
        start,
    })));
    let Ok(Start { peers, life, is_on_copy, is_behind_anchor, started }) = may_start.await else {
        return;
    };
    // Files that were converted from format 9 or 10 aren't blanked yet.
    wal.begin_blanking();
    recovered.is_incomplete |= is_behind_anchor;

    let is_attested = Rc::new(std::cell::Cell::new(false));
    let on_bulletin = {
        let (wal, is_attested) = (wal.clone(), is_attested.clone());
        move |bulletin: &Bulletin| {
            is_attested.set(bulletin.is_attested);
            // So the files name an era before the keeper hears any call of it.
            bulletin.file_label.inspect(|&epoch| wal.set_epoch(epoch));
            if bulletin.epoch.allows(Feature::StampedSegments) {
                wal.begin_stamping();
            }
        }
    };
    let membership = peers.membership();
    let peers = peers.start(rt.clone(), network, on_bulletin);
    let keeper =
        Keeper::start(peers.clone(), life, wal.clone(), recovered, claim_of, is_on_copy, move || {
            is_attested.get()
        });
    keeper.note_if_copied().await;
    let sibling = keeper.introduce();
    let logs = Logs::without_writers(peers.clone(), life, Permits::default());
    let this = Rc::new(KeeperThread { keeper, wal, folder, peers, logs, membership });
    serve(this.clone());
    drop(started.send(RemoteKeeper { remote: Remote::new(&rt, this), sibling }));
}

impl Service for KeeperThread {
    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        if request.first() == Some(&kelpie_membership::SERVICE) {
            return Box::pin(self.membership.ask(|membership| membership.handle(request)).map(Message::from));
        }
        self.peers.handle(request)
    }

    fn take(&self, request: &Bytes, reply_to: ReplyTo) -> Result<(), ReplyTo> {
        self.peers.take(request, reply_to)
    }

    fn is_cancellable(&self, request: &[u8]) -> bool {
        self.peers.is_cancellable(request)
    }
}

impl RemoteKeeper {
    /// What another thread's [`Peers`] needs to reach the keeper.
    pub fn sibling(&self) -> Sibling {
        self.sibling.clone()
    }

    pub fn ask<T, F, J>(&self, job: J) -> impl Future<Output = T> + use<T, F, J>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
        J: FnOnce(Rc<KeeperThread>) -> F + Send + 'static,
    {
        self.remote.ask(|there| {
            there.peers.catch_up();
            job(there)
        })
    }

    /// Like [`ask`](Self::ask), for a job that needs only the keeper, and doesn't wait.
    pub fn read<T, J>(&self, job: J) -> impl Future<Output = T> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce(&Keeper) -> T + Send + 'static,
    {
        self.ask(|there| std::future::ready(job(&there.keeper)))
    }
}

fn claim_of(log: kelpie_types::LogId, head: &[u8]) -> kelpie_log::Claim {
    if log.disk().is_some() { kelpie_gateway::claim_of(head) } else { kelpie_catalog::claim_of(head) }
}
