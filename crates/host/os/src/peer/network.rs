//! Which connection a call goes by, and which thread makes it.
//!
//! A dedicated connection belongs to the thread whose calls it carries, so they wake nobody on this host. The shared
//! ones are workers', for all of the node's threads, so that more threads don't mean more sockets for each peer.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{
    Address, Bound, Class, Lane, Local, MESSAGE_OVERHEAD, Message, NetError, Network, Posted, ReturnAddress,
    Rt,
};
use rustc_hash::FxBuildHasher;

use super::client::{Links, refuse};
use super::usage::{Change, Usage};
use super::{Channel, LANES};
use crate::Keyring;
use crate::runtime::cores;
use crate::workers::Workers;

/// The bytes of requests that workers have yet to look at, of bulk and again of the rest.
/// Each link's own limit applies after that.
const HANDED_OVER_MAX: u64 = 256 << 20;
/// Between connections that are made ahead of need, since each handshake holds up two event loops.
const CONNECT_INTERVAL: Duration = Duration::from_millis(40);
const REVIEW_INTERVAL: Duration = Duration::from_secs(3);
/// Even an idle node starts these.
const SHARED_THREADS_MAX: usize = 2;

/// Makes calls to other nodes' [`PeerListener`](super::PeerListener)s.
///
/// A request whose future is dropped before any of it has been written is never sent. After that, the
/// peer is told that nobody waits for it.
pub struct PeerNetwork {
    rt: Rt,
    keyring: Keyring,
    /// This thread's dedicated connections.
    links: Rc<Links>,
    /// They have the shared connections, for all of the node's threads.
    shared: Arc<Workers<Rc<Links>>>,
    usage: Rc<RefCell<[Usage; LANES.len()]>>,
    handed_over: [Arc<AtomicU64>; 2],
    bytes_sent: Arc<AtomicU64>,
}

impl PeerNetwork {
    pub fn new(rt: Rt, keyring: &Keyring) -> Rc<Self> {
        let bytes_sent = Arc::default();
        let count = (cores() / 4).clamp(1, SHARED_THREADS_MAX);
        let shared = Workers::new("kelpie-shared", count, links_maker(keyring, &bytes_sent));
        Self::with_shared(rt, keyring.clone(), Arc::new(shared), bytes_sent)
    }

    /// Makes a network on another thread, which uses this one's shared connections.
    pub fn for_another_thread(&self) -> impl FnOnce(Rt) -> Rc<Self> + Send + use<> {
        let (keyring, shared, bytes_sent) =
            (self.keyring.clone(), self.shared.clone(), self.bytes_sent.clone());
        |rt| Self::with_shared(rt, keyring, shared, bytes_sent)
    }

    fn with_shared(
        rt: Rt,
        keyring: Keyring,
        shared: Arc<Workers<Rc<Links>>>,
        bytes_sent: Arc<AtomicU64>,
    ) -> Rc<Self> {
        let make_links = links_maker(&keyring, &bytes_sent);
        Rc::new(Self {
            links: make_links(rt.clone()),
            shared,
            usage: Rc::default(),
            handed_over: Default::default(),
            bytes_sent,
            keyring,
            rt,
        })
    }

    /// Bytes of requests so far, as encrypted.
    pub fn bytes_sent(&self) -> u64 {
        self.bytes_sent.load(Relaxed)
    }

    /// Keeps a shared connection open to each of the `peers`, so that no call to them waits for a handshake.
    pub async fn keep_connected(self: Rc<Self>, peers: impl Fn() -> Vec<Address>) {
        loop {
            let mut by_worker = <[Vec<Address>; SHARED_THREADS_MAX]>::default();
            peers().into_iter().for_each(|peer| by_worker[shared_worker_for(&peer)].push(peer));
            for (worker, peers) in by_worker.into_iter().enumerate().filter(|(_, peers)| !peers.is_empty()) {
                let connect = |links: &Rc<Links>| Box::pin(connect_ahead(links.clone(), peers)) as Local<()>;
                self.shared.ask(worker, connect).await;
            }
            self.rt.sleep(REVIEW_INTERVAL).await;
        }
    }

    /// Counts a call, and chooses its connection.
    fn route(&self, to: &Address, lane: Lane) -> Channel {
        // A probe may find that large packets are lost, and must hold nothing else up if so.
        if lane == Lane::Probe {
            return Channel::Dedicated(lane);
        }
        let usage = &mut self.usage.borrow_mut()[lane as usize];
        let is_dedicated = usage.note_call(to);
        usage.changes().into_iter().for_each(|change| self.apply(lane, change));
        if is_dedicated { Channel::Dedicated(lane) } else { Channel::Shared }
    }

    fn call_by_worker(
        &self,
        to: &Address,
        lane: Lane,
        request: Message,
    ) -> Local<'static, Result<Bytes, NetError>> {
        let handed_over = self.handed_over[usize::from(is_bulky(lane))].clone();
        if handed_over.load(Relaxed) >= HANDED_OVER_MAX {
            self.rt.reached(Bound::LaneQueue);
            return refuse(NetError::Congested);
        }
        let (peer, weight) = (to.clone(), (request.size() + MESSAGE_OVERHEAD) as u64);
        handed_over.fetch_add(weight, Relaxed);
        Box::pin(self.shared.ask(shared_worker_for(to), move |links| {
            handed_over.fetch_sub(weight, Relaxed);
            links.call(&peer, Channel::Shared, lane, request)
        }))
    }

    fn apply(&self, lane: Lane, change: Change) {
        let channel = Channel::Dedicated(lane);
        match change {
            Change::Open(peer) => {
                let (opened, usage) = (self.links.open(&peer, channel), self.usage.clone());
                self.rt.spawn(async move {
                    let has_succeeded = opened.await;
                    usage.borrow_mut()[lane as usize].opened(&peer, has_succeeded);
                });
            }
            Change::Close(peer) => self.links.close_when_idle(&peer, channel),
        }
    }
}

fn is_bulky(lane: Lane) -> bool {
    lane == Lane::GuestBulk || lane.class() != Class::Urgent
}

fn links_maker(
    keyring: &Keyring,
    bytes_sent: &Arc<AtomicU64>,
) -> impl Fn(Rt) -> Rc<Links> + Send + Sync + use<> {
    let (keyring, bytes_sent) = (keyring.clone(), bytes_sent.clone());
    move |rt| Links::new(rt, &keyring, bytes_sent.clone())
}

/// By a hash, since every thread must come to the same one.
fn shared_worker_for(peer: &Address) -> usize {
    FxBuildHasher.hash_one(peer) as usize % SHARED_THREADS_MAX
}

async fn connect_ahead(links: Rc<Links>, mut peers: Vec<Address>) {
    // Or all the nodes that start together would call the same one at once.
    let first = links.rt().random() as usize % peers.len();
    peers.rotate_left(first);
    for peer in peers {
        if !links.has(&peer, Channel::Shared) {
            drop(links.open(&peer, Channel::Shared));
            links.rt().sleep(CONNECT_INTERVAL).await;
        }
    }
}

impl Network for PeerNetwork {
    fn call(&self, to: &Address, lane: Lane, request: Message) -> Local<'static, Result<Bytes, NetError>> {
        match self.route(to, lane) {
            Channel::Shared => self.call_by_worker(to, lane, request),
            dedicated => self.links.call(to, dedicated, lane, request),
        }
    }

    fn post(&self, rt: &Rt, to: &Address, lane: Lane, request: Message, back: ReturnAddress) -> Posted {
        match self.route(to, lane) {
            Channel::Shared => Posted::awaiting(rt, self.call_by_worker(to, lane, request), back),
            Channel::Dedicated(_) => self.links.post(to, lane, request, back),
        }
    }
}
