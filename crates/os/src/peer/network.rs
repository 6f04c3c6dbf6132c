//! Which connection a call goes by, and which thread makes it.
//!
//! Handing a message to another thread costs as much as encrypting and sending 64 KiB. So the shared connections
//! are on the thread that makes most calls, and only the dedicated ones that carry bulk go to workers.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{
    Address, Bound, Lane, Local, MESSAGE_OVERHEAD, Message, NetError, Network, Remote, Rt, yield_now,
};
use rustc_hash::FxHashMap;

use super::client::Links;
use super::usage::{Change, Usage};
use super::{Channel, LANES, is_bulky};
use crate::Secret;
use crate::workers::{Workers, thread_count};

/// The bytes of requests that other threads have yet to look at. Each link's own limit applies after that.
const HANDED_OVER_MAX: u64 = 256 << 20;
/// Between connections that are made ahead of need, since each handshake holds up two event loops.
const CONNECT_INTERVAL: Duration = Duration::from_millis(40);
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);

/// Makes calls to other nodes' [`PeerListener`](super::PeerListener)s.
///
/// A request whose future is dropped before any of it has been written is never sent. After that, the
/// peer is told that nobody waits for it.
pub struct PeerNetwork {
    rt: Rt,
    secret: Secret,
    links: Rc<Links>,
    /// The thread that has the shared connections, unless this one does.
    owner: Option<Remote<Links>>,
    usage: Rc<RefCell<[Usage; LANES.len()]>>,
    workers: Workers<Rc<Links>>,
    /// Peers are dealt to the workers in turn. Hashing would share a few of them unevenly.
    dealt: RefCell<FxHashMap<Address, usize>>,
    handed_over: Arc<AtomicU64>,
    bytes_sent: Arc<AtomicU64>,
}

impl PeerNetwork {
    pub fn new(rt: Rt, secret: &Secret) -> Rc<Self> {
        Self::with_owner(rt, secret.clone(), None)
    }

    /// Makes a network on another thread, which uses this one's shared connections.
    pub fn for_another_thread(&self) -> impl FnOnce(Rt) -> Rc<Self> + Send + use<> {
        let owner = self.owner.clone().unwrap_or_else(|| Remote::new(&self.rt, self.links.clone()));
        let secret = self.secret.clone();
        |rt| Self::with_owner(rt, secret, Some(owner))
    }

    fn with_owner(rt: Rt, secret: Secret, owner: Option<Remote<Links>>) -> Rc<Self> {
        let bytes_sent = Arc::<AtomicU64>::default();
        let (key, count) = (secret.clone(), bytes_sent.clone());
        let make_links = move |rt| Links::new(rt, &key, count.clone());
        Rc::new(Self {
            links: make_links(rt.clone()),
            owner,
            usage: Rc::default(),
            workers: Workers::new("kelpie-send", thread_count(), make_links),
            dealt: RefCell::default(),
            handed_over: Arc::default(),
            bytes_sent,
            secret,
            rt,
        })
    }

    /// Bytes of requests so far, as encrypted.
    pub fn bytes_sent(&self) -> u64 {
        self.bytes_sent.load(Relaxed)
    }

    /// Keeps a shared connection open to each of the `peers`, so that no call to them waits for a handshake.
    pub async fn keep_connected(self: Rc<Self>, peers: impl Fn() -> Vec<Address>) {
        assert!(self.owner.is_none(), "only one thread has shared connections");
        loop {
            let mut peers = peers();
            // Or all the nodes that start together would call the same one at once.
            let first = self.rt.random() as usize % peers.len().max(1);
            peers.rotate_left(first);
            for peer in peers {
                if !self.links.has(&peer, Channel::Shared) {
                    drop(self.links.open(&peer, Channel::Shared));
                    self.rt.sleep(CONNECT_INTERVAL).await;
                }
            }
            self.rt.sleep(REVIEW_INTERVAL).await;
        }
    }

    fn worker_for(&self, peer: &Address) -> usize {
        let mut dealt = self.dealt.borrow_mut();
        let next = dealt.len();
        *dealt.entry(peer.clone()).or_insert(next)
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

    fn apply(&self, lane: Lane, change: Change) {
        let channel = Channel::Dedicated(lane);
        match change {
            Change::Open(peer) => {
                let (to, usage) = (peer.clone(), self.usage.clone());
                let open = move |links: &Rc<Links>| links.open(&to, channel);
                let opened = match is_bulky(lane) {
                    true => Box::pin(self.workers.ask(self.worker_for(&peer), open)),
                    false => open(&self.links),
                };
                self.rt.spawn(async move {
                    let has_succeeded = opened.await;
                    usage.borrow_mut()[lane as usize].opened(&peer, has_succeeded);
                });
            }
            Change::Close(peer) if is_bulky(lane) => {
                self.workers.post(self.worker_for(&peer), move |links| links.close_when_idle(&peer, channel));
            }
            Change::Close(peer) => self.links.close_when_idle(&peer, channel),
        }
    }
}

impl Network for PeerNetwork {
    fn call(&self, to: &Address, lane: Lane, request: Message) -> Local<'static, Result<Bytes, NetError>> {
        let channel = self.route(to, lane);
        let owner = self.owner.as_ref().filter(|_| channel == Channel::Shared);
        let is_for_worker = channel != Channel::Shared && is_bulky(lane);
        if owner.is_none() && !is_for_worker {
            return self.links.call(to, channel, lane, request);
        }
        if self.handed_over.load(Relaxed) >= HANDED_OVER_MAX {
            self.rt.reached(Bound::LaneQueue);
            return Box::pin(async {
                yield_now().await;
                Err(NetError::Congested)
            });
        }
        let weight = (request.size() + MESSAGE_OVERHEAD) as u64;
        self.handed_over.fetch_add(weight, Relaxed);
        let (peer, handed_over) = (to.clone(), self.handed_over.clone());
        let call = move |links: &Rc<Links>| {
            handed_over.fetch_sub(weight, Relaxed);
            links.call(&peer, channel, lane, request)
        };
        match owner {
            Some(owner) => Box::pin(owner.ask(move |links| call(&links))),
            None => Box::pin(self.workers.ask(self.worker_for(to), call)),
        }
    }
}
