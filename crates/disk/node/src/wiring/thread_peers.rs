//! [`Peers`] for a thread that doesn't have the membership.
//!
//! Such a thread must not answer in an era that the node has left, nor once the node has found its epoch contested.
//! So it isn't sent the news, which could be overtaken. Whenever a message reaches it, it looks for itself whether
//! the membership has posted a [`Bulletin`], which costs one atomic load. Between messages its view stands still.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use kelpie_env::{Address, Network, Remote, Rt};
use kelpie_epoch::{Epoch, View};
use kelpie_membership::{Bulletin, Membership};
use kelpie_peers::{Congestion, Egress, LastAppend, Peers, Reachability};
use kelpie_types::{EpochId, NodeId};
use tokio::sync::watch;

/// Makes them, on any thread and at any later time.
#[derive(Clone)]
pub struct ThreadPeers {
    me: NodeId,
    membership: Remote<Membership>,
    bulletins: watch::Receiver<Bulletin>,
    congestion: Arc<Congestion<NodeId>>,
    last_append: LastAppend,
    egress: Egress,
    reachability: Reachability,
}

/// One thread's copy of the membership's state.
struct Replica {
    membership: Remote<Membership>,
    congestion: Arc<Congestion<NodeId>>,
    bulletins: RefCell<watch::Receiver<Bulletin>>,
    bulletin: RefCell<Bulletin>,
    views: watch::Sender<Rc<View>>,
    on_bulletin: Box<dyn Fn(&Bulletin)>,
}

impl ThreadPeers {
    /// To be called on the node's thread, with its own `peers`.
    pub fn new(peers: &Peers, membership: &Membership) -> Self {
        Self {
            me: peers.me(),
            membership: Remote::new(peers.rt(), Rc::new(membership.clone())),
            bulletins: membership.bulletins(),
            congestion: membership.congestion(),
            last_append: peers.last_append_handle(),
            egress: peers.egress().clone(),
            reachability: peers.reachability(),
        }
    }

    pub fn membership(&self) -> Remote<Membership> {
        self.membership.clone()
    }

    /// `on_bulletin` is told of the present one, and of later ones before the thread acts on them.
    ///
    /// Jobs that reach the thread by a [`Remote`] must begin with [`Peers::catch_up`].
    pub fn start(self, rt: Rt, network: Rc<dyn Network>, on_bulletin: impl Fn(&Bulletin) + 'static) -> Peers {
        let Self { me, membership, mut bulletins, congestion, last_append, egress, reachability } = self;
        let bulletin = bulletins.borrow_and_update().clone();
        on_bulletin(&bulletin);
        let (views, receiver) = watch::channel(View::new(Epoch::clone(&bulletin.epoch)));
        let replica = Rc::new(Replica {
            membership,
            congestion,
            bulletins: RefCell::new(bulletins.clone()),
            bulletin: RefCell::new(bulletin),
            views,
            on_bulletin: Box::new(on_bulletin),
        });
        rt.spawn(replica.clone().follow(rt.clone(), bulletins));
        let peers = Peers::new(rt, me, network, receiver, Members(replica));
        peers.share_last_append(last_append);
        peers.share_egress(egress);
        peers.share_reachability(reachability);
        peers.number_calls_apart();
        peers
    }
}

impl Replica {
    /// For the tasks that wait for a new view on a thread which gets no messages.
    async fn follow(self: Rc<Self>, rt: Rt, mut bulletins: watch::Receiver<Bulletin>) {
        while bulletins.changed().await.is_ok() {
            rt.cross_threads().await;
            self.catch_up();
        }
    }

    fn catch_up(&self) {
        if !self.bulletins.borrow().has_changed().unwrap_or(false) {
            return;
        }
        let bulletin = self.bulletins.borrow_mut().borrow_and_update().clone();
        (self.on_bulletin)(&bulletin);
        if bulletin.epoch.number != self.views.borrow().number {
            self.views.send_replace(View::new(Epoch::clone(&bulletin.epoch)));
        }
        self.bulletin.replace(bulletin);
    }
}

struct Members(Rc<Replica>);

impl kelpie_peers::Membership for Members {
    fn heard_of(&self, epoch: EpochId, from: &Address) {
        let from = from.clone();
        self.0.membership.post(move |membership| membership.heard_of(epoch, &from));
    }

    fn is_contested(&self) -> bool {
        self.0.bulletin.borrow().is_contested
    }

    fn holds_up_takeovers(&self) -> bool {
        self.0.bulletin.borrow().holds_up_takeovers
    }

    fn waived_life(&self, node: NodeId) -> Option<kelpie_types::Life> {
        self.0.bulletin.borrow().waivers.get(&node).copied()
    }

    fn disputes(&self, epoch: EpochId) -> bool {
        self.0.bulletin.borrow().disputes(epoch)
    }

    fn congestion(&self) -> Arc<Congestion<NodeId>> {
        self.0.congestion.clone()
    }

    fn catch_up(&self) {
        self.0.catch_up();
    }

    fn moved_to(&self, node: NodeId) -> Option<Address> {
        self.0.bulletin.borrow().moved.get(&node).cloned()
    }
}
