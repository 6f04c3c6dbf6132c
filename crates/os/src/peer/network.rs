//! Which thread makes a call.
//!
//! Handing a message to another thread costs as much as encrypting and sending 64 KiB. So small calls
//! are made where they arise, and only the lanes that carry bulk go to workers.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use kelpie_env::{Address, Bound, Lane, Local, MESSAGE_OVERHEAD, Message, NetError, Network, Rt, yield_now};
use rustc_hash::FxHashMap;

use super::client::Links;
use super::is_bulky;
use crate::Secret;
use crate::workers::{Workers, thread_count};

/// The bytes of requests that the workers have yet to look at. Each link's own limit applies after that.
const HANDED_OVER_MAX: u64 = 256 << 20;

/// Makes calls to other nodes' [`PeerListener`](super::PeerListener)s.
///
/// A request whose future is dropped before any of it has been written is never sent. After that, the
/// peer is told that nobody waits for it.
pub struct PeerNetwork {
    rt: Rt,
    links: Rc<Links>,
    workers: Workers<Rc<Links>>,
    /// Peers are dealt to the workers in turn. Hashing would share a few of them unevenly.
    dealt: RefCell<FxHashMap<Address, usize>>,
    handed_over: Arc<AtomicU64>,
    bytes_sent: Arc<AtomicU64>,
}

impl PeerNetwork {
    pub fn new(rt: Rt, secret: &Secret) -> Rc<Self> {
        let (secret, bytes_sent) = (secret.clone(), Arc::<AtomicU64>::default());
        let count = bytes_sent.clone();
        let make_links = move |rt| Links::new(rt, &secret, count.clone());
        Rc::new(Self {
            links: make_links(rt.clone()),
            workers: Workers::new("kelpie-send", thread_count(), make_links),
            dealt: RefCell::default(),
            handed_over: Arc::default(),
            bytes_sent,
            rt,
        })
    }

    /// Bytes of requests so far, as encrypted.
    pub fn bytes_sent(&self) -> u64 {
        self.bytes_sent.load(Relaxed)
    }

    fn worker_for(&self, peer: &Address) -> usize {
        let mut dealt = self.dealt.borrow_mut();
        let next = dealt.len();
        *dealt.entry(peer.clone()).or_insert(next)
    }
}

impl Network for PeerNetwork {
    fn call(&self, to: &Address, lane: Lane, request: Message) -> Local<'static, Result<Bytes, NetError>> {
        if !is_bulky(lane) {
            return self.links.call(to, lane, request);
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
        Box::pin(self.workers.ask(self.worker_for(to), move |links| {
            handed_over.fetch_sub(weight, Relaxed);
            links.call(&peer, lane, request)
        }))
    }
}
