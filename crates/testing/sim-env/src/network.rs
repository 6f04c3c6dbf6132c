//! Calls and datagrams, and all that can go wrong with them.
//!
//! A message passes through the sender's outbound link, the fabric and the receiver's inbound link.
//! A call whose request or reply is lost or cut off never ends.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{
    Address, Bound, BoundCounts, Bounds, Datagrams, Lane, Local, Message, NetError, Network, Runtime, Signal,
};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::executor::Executor;
use crate::filter::{Passage, is_large};
use crate::link::Connection;
use crate::machine::Host;
use crate::process::Running;
use crate::promise::Promise;
use crate::server::Arrival;

const DATAGRAM_SIZE_MAX: usize = 1200;
/// A socket's buffer: more are dropped.
const INBOX_DATAGRAMS_MAX: usize = 1024;

/// How the network treats each request, reply and datagram. Chances are from 0 to 1.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// One way. It is drawn for each message, so messages overtake each other.
    pub latency: RangeInclusive<Duration>,
    pub loss: f64,
    pub duplication: f64,
    /// The chance that a call fails as unreachable, though it may well be carried out.
    pub reset: f64,
    /// The chance that a message is held up, for anything up to `straggle_max`.
    pub straggle: f64,
    pub straggle_max: Duration,
}

impl Default for Conditions {
    /// A healthy data centre.
    fn default() -> Self {
        Self {
            latency: Duration::from_micros(100)..=Duration::from_micros(500),
            loss: 0.0,
            duplication: 0.0,
            reset: 0.0,
            straggle: 0.0,
            straggle_max: Duration::from_secs(5),
        }
    }
}

impl Conditions {
    /// Every fault, each with the same chance.
    pub fn faulty(chance: f64) -> Self {
        Self { loss: chance, duplication: chance, reset: chance, straggle: chance, ..Self::default() }
    }
}

const LANES_MAX: usize = 16;

/// Totals for one machine in one direction. A reply counts on its request's lane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    lane_bytes: [u64; LANES_MAX],
    pub datagram_bytes: u64,
    /// Requests, replies and datagrams.
    pub messages: u64,
}

impl Traffic {
    pub fn lane_bytes(&self, lane: Lane) -> u64 {
        self.lane_bytes[lane as usize]
    }

    pub fn total_bytes(&self) -> u64 {
        self.lane_bytes.iter().sum::<u64>() + self.datagram_bytes
    }

    fn count(&mut self, lane: Option<Lane>, bytes: usize) {
        *lane.map_or(&mut self.datagram_bytes, |lane| &mut self.lane_bytes[lane as usize]) += bytes as u64;
        self.messages += 1;
    }
}

pub(crate) struct Fabric {
    pub executor: Rc<Executor>,
    pub conditions: RefCell<Conditions>,
    pub bounds: Cell<Bounds>,
    pub thread_stall_max: Cell<Duration>,
    /// The first byte of the requests that are never answered.
    pub lost_service: Cell<Option<u8>>,
    /// The same of those that are held up, and for how long.
    pub delayed_service: Cell<Option<(u8, Duration)>>,
    pub bounds_reached: RefCell<BoundCounts>,
    pub addresses: RefCell<FxHashMap<Address, Rc<Host>>>,
    /// The ids of sender and receiver.
    pub cuts: RefCell<FxHashSet<(u64, u64)>>,
    /// The same, of links that lose only large messages.
    pub large_cuts: RefCell<FxHashSet<(u64, u64)>>,
    /// The same, of links on which a large message holds up all that follows it on its connection.
    pub jams: RefCell<FxHashMap<(u64, u64), Jammed>>,
}

/// The lanes that are stuck, and whether for requests or for replies.
pub(crate) type Jammed = FxHashSet<(Lane, bool)>;

impl Fabric {
    pub fn new(executor: Rc<Executor>) -> Self {
        let (conditions, bounds_reached, addresses, cuts, large_cuts) = Default::default();
        Self {
            executor,
            conditions,
            bounds: Cell::new(Bounds::STANDARD),
            thread_stall_max: Cell::default(),
            lost_service: Cell::default(),
            delayed_service: Cell::default(),
            bounds_reached,
            addresses,
            cuts,
            large_cuts,
            jams: RefCell::default(),
        }
    }

    fn find(&self, address: &Address) -> Option<Rc<Host>> {
        self.addresses.borrow().get(address).cloned()
    }

    fn delay(&self) -> Duration {
        let (conditions, random) = (self.conditions.borrow(), &self.executor.random);
        let mut delay = random.duration(&conditions.latency);
        if random.chance(conditions.straggle) {
            delay += random.duration(&(Duration::ZERO..=conditions.straggle_max));
        }
        delay
    }

    fn copies_delivered(&self) -> usize {
        let (conditions, random) = (self.conditions.borrow(), &self.executor.random);
        if random.chance(conditions.loss) {
            0
        } else {
            1 + usize::from(random.chance(conditions.duplication))
        }
    }
}

/// The way from one host to another. Datagrams have no lane.
#[derive(Clone)]
struct Route {
    from: Rc<Host>,
    to: Rc<Host>,
    lane: Option<Lane>,
    is_request: bool,
}

impl Route {
    fn reversed(&self) -> Self {
        Self { from: self.to.clone(), to: self.from.clone(), lane: self.lane, is_request: false }
    }

    fn is_cut(&self) -> bool {
        self.from.isolated.get()
            || self.to.isolated.get()
            || self.from.fabric.cuts.borrow().contains(&(self.from.id, self.to.id))
    }

    fn is_filtered(&self, bytes: usize) -> bool {
        let drops = |host: &Host, is_incoming| {
            let passage = Passage { is_incoming, is_request: self.is_request, bytes };
            host.filter.get().is_some_and(|filter| filter.drops(passage))
        };
        let is_too_large =
            is_large(bytes) && self.from.fabric.large_cuts.borrow().contains(&(self.from.id, self.to.id));
        self.lane.is_some() && (is_too_large || drops(&self.from, false) || drops(&self.to, true))
    }

    fn jams(&self, bytes: usize) -> bool {
        let mut jams = self.from.fabric.jams.borrow_mut();
        let (Some(jammed), Some(lane)) = (jams.get_mut(&(self.from.id, self.to.id)), self.lane) else {
            return false;
        };
        if is_large(bytes) {
            jammed.insert((lane, self.is_request));
        }
        jammed.contains(&(lane, self.is_request))
    }

    /// The queue that it waits in, on a link that is limited.
    fn connection(&self, peer: &Host) -> Option<Connection> {
        if broken(Rule::SharedHeartbeatPath) {
            return Some((0, Lane::Bulk));
        }
        self.lane
            .filter(|lane| !matches!(lane, Lane::Control | Lane::Synced | Lane::Confirm))
            .map(|lane| (peer.id, lane))
    }

    /// Calls `arrive` for each copy of `message` that gets through.
    fn send(self, message: &[u8], arrive: impl FnOnce() + Clone + 'static) {
        let (fabric, bytes) = (self.from.fabric.clone(), message.len());
        // The start is enough to tell messages apart, and hashing all of them would be slow.
        fabric.executor.note(FxBuildHasher.hash_one((self.to.id, bytes, &message[..bytes.min(128)])));
        if self.from.id == self.to.id {
            return fabric.executor.after(Duration::from_micros(10), arrive);
        }
        self.from.sent.borrow_mut().count(self.lane, bytes);
        self.from.outbound.clone().carry(self.connection(&self.to), bytes, move || {
            if self.is_cut() || self.is_filtered(bytes) || self.jams(bytes) {
                return;
            }
            let extra = self.from.extra_latency.get() + self.to.extra_latency.get();
            for (route, arrive) in std::iter::repeat_n((self, arrive), fabric.copies_delivered()) {
                fabric.executor.after(fabric.delay() + extra, move || route.land(bytes, arrive));
            }
        });
    }

    fn land(self, bytes: usize, arrive: impl FnOnce() + 'static) {
        if !self.is_cut() {
            self.to.received.borrow_mut().count(self.lane, bytes);
            self.to.inbound.carry(self.connection(&self.from), bytes, arrive);
        }
    }
}

/// Sends the reply when dropped. It starts out as the error that a dead process gives.
struct Answer {
    route: Route,
    promise: Rc<Promise<Result<Bytes, NetError>>>,
    reply: Option<Result<Bytes, NetError>>,
}

impl Drop for Answer {
    fn drop(&mut self) {
        let Some(reply) = self.reply.take() else { return };
        let (promise, message) = (self.promise.clone(), reply.clone().unwrap_or_default());
        self.route.clone().send(&message, move || promise.keep(reply));
    }
}

impl Answer {
    async fn work_out(mut self, server: Rc<Running>, arrival: Arrival, interest: Rc<Interest>) {
        let abandoned = async {
            interest.ended.until(|| interest.has_ended.get().then_some(())).await;
            let (promise, notice) = Promise::new();
            self.route.reversed().send(&[], move || promise.keep(()));
            notice.await
        };
        let reply = server.answer_call(arrival, abandoned).await;
        if server.group.is_alive() {
            server.group.core.charge_message(server.executor().now());
            self.reply = reply;
        }
    }
}

/// Whether the caller still waits for a call.
#[derive(Default)]
struct Interest {
    has_ended: Cell<bool>,
    ended: Signal,
}

/// Lives in the caller's future, which is dropped too if its process dies.
struct Waiting(Rc<Interest>);

impl Drop for Waiting {
    fn drop(&mut self) {
        self.0.has_ended.set(true);
        self.0.ended.notify();
    }
}

impl Running {
    /// Why a request can't even be queued, if it can't.
    fn refusal(&self, route: &Route, lane: Lane, bytes: usize) -> Option<(Bound, NetError)> {
        let unsent = route.connection(&route.to).map_or(0, |it| self.host.outbound.queued_bytes(it));
        let unread = route.to.process().map_or(0, |it| it.0.server.unread_bytes((self.host.id, lane)));
        if bytes > self.bounds().message_bytes {
            return Some((Bound::MessageBytes, NetError::TooLarge));
        }
        (unsent + unread >= self.bounds().queue_bytes(lane))
            .then_some((Bound::LaneQueue, NetError::Congested))
    }
}

impl Network for Running {
    fn call(&self, to: &Address, lane: Lane, request: Message) -> Local<'static, Result<Bytes, NetError>> {
        let request = request.joined();
        let fabric = &self.host.fabric;
        let (promise, outcome) = Promise::new();
        if !self.group.is_alive() {
            return outcome;
        }
        self.group.core.charge_message(fabric.executor.now());
        let target = fabric.find(to);
        if target.is_none() || fabric.executor.random.chance(fabric.conditions.borrow().reset) {
            let promise = promise.clone();
            fabric.executor.after(fabric.delay(), move || promise.keep(Err(NetError::Unreachable)));
        }
        let Some(target) = target else { return outcome };
        let route = Route { from: self.host.clone(), to: target, lane: Some(lane), is_request: true };
        if let Some((bound, error)) = self.refusal(&route, lane, request.len()) {
            self.reached(bound);
            // Not at once, or a caller that tries again in a loop would stop time.
            fabric.executor.after(fabric.delay(), move || promise.keep(Err(error)));
            return outcome;
        }
        let (back, interest) = (route.reversed(), Rc::<Interest>::default());
        let waiting = Waiting(interest.clone());
        route.send(&request.clone(), move || {
            let (server, from) = (back.from.process(), (back.to.id, lane));
            let answer = Answer { route: back, promise, reply: Some(Err(NetError::Unreachable)) };
            if let Some(server) = server {
                let arrival = server.0.receive_call(from, request);
                server.rt().spawn(answer.work_out(server.0, arrival, interest));
            }
        });
        Box::pin(async move {
            let _waiting = waiting;
            outcome.await
        })
    }
}

impl Datagrams for Running {
    fn send(&self, to: &Address, datagram: &[u8]) {
        assert!(datagram.len() <= DATAGRAM_SIZE_MAX, "a datagram of {} bytes is too large", datagram.len());
        let Some(target) = self.host.fabric.find(to).filter(|_| self.group.is_alive()) else { return };
        let copy = Bytes::copy_from_slice(datagram);
        Route { from: self.host.clone(), to: target.clone(), lane: None, is_request: false }.send(
            datagram,
            move || {
                let Some(receiver) = target.process() else { return };
                if receiver.0.inbox.borrow().len() < INBOX_DATAGRAMS_MAX {
                    receiver.0.inbox.borrow_mut().push_back(copy);
                    receiver.0.inbox_filled.notify();
                }
            },
        );
    }

    fn receive(&self) -> Local<'_, Bytes> {
        Box::pin(self.inbox_filled.until(|| self.inbox.borrow_mut().pop_front()))
    }
}
