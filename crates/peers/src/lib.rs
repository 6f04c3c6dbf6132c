//! Typed calls between nodes, and how promptly each node has been answering.
//!
//! Every message carries its sender's epoch number, which is how a node learns that it is behind.
//! Where only the link between two nodes is broken, their calls find a way round it (`detours`).

mod detours;
mod envelope;
mod promptness;

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use detours::{Detours, Way};
pub use envelope::{Call, Kind};
use envelope::{Header, Rejection};
use futures::FutureExt;
use futures::future::select_ok;
use kelpie_env::{Address, Instant, Lane, Local, Message, NetError, Network, Rt, race};
use kelpie_epoch::{View, Views};
use kelpie_types::codec::encode_in_parts;
use kelpie_types::{Map, NodeId, codec};
use promptness::Promptness;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

/// After any of these, the request may or may not have been carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("no answer in time")]
    TimedOut,
    #[error("the node isn't in the epoch, or another has its address")]
    NoSuchNode,
    #[error("the node can't take this call")]
    Rejected,
}

type Handler<C> = Rc<dyn Fn(NodeId, C) -> Local<'static, <C as Call>::Reply>>;
type WireHandler = Rc<dyn Fn(NodeId, Bytes) -> Local<'static, Bytes>>;
/// One handler twice: typed for this node's own calls, and wrapped in the codec for others'.
type Handlers = (Box<dyn Any>, WireHandler);
type Transmission = Local<'static, Result<Bytes, NetError>>;

const RELAYS_AT_ONCE: usize = 3;
const BROADCASTS_MAX: usize = 4;
/// How long a relay waits for the node that it passes a call to. The slowest calls are given a minute.
const RELAY_PATIENCE: Duration = Duration::from_secs(60);
/// A relay gives up sooner if that node answers nothing at all, so that requests don't pile up in it.
const RELAY_SILENCE: Duration = Duration::from_secs(3);

/// What calls need of the membership, besides its epochs.
pub trait Membership {
    /// The peer at `from` has a newer epoch than this node's.
    fn heard_of(&self, number: u64, from: &Address);
    /// Where the node was last met, if that isn't its address in the epoch.
    fn moved_to(&self, node: NodeId) -> Option<Address>;
}

/// This node's window on the others.
#[derive(Clone)]
pub struct Peers(Rc<Inner>);

struct Inner {
    rt: Rt,
    me: NodeId,
    network: Rc<dyn Network>,
    views: Views,
    membership: Box<dyn Membership>,
    detours: Detours,
    handlers: RefCell<Map<u8, Handlers>>,
    promptness: Promptness,
    broadcasts: Semaphore,
    bytes_sent: Cell<u64>,
    calls_sent: RefCell<Map<Kind, u64>>,
    last_append: Cell<Instant>,
}

impl Peers {
    pub fn new(
        rt: Rt,
        me: NodeId,
        network: Rc<dyn Network>,
        views: Views,
        membership: impl Membership + 'static,
    ) -> Self {
        Self(Rc::new(Inner {
            promptness: Promptness::new(rt.clone()),
            rt,
            me,
            network,
            views,
            membership: Box::new(membership),
            detours: Detours::new(),
            handlers: RefCell::default(),
            broadcasts: Semaphore::new(BROADCASTS_MAX),
            bytes_sent: Cell::new(0),
            calls_sent: RefCell::default(),
            last_append: Cell::default(),
        }))
    }

    pub fn rt(&self) -> &Rt {
        &self.0.rt
    }

    pub fn me(&self) -> NodeId {
        self.0.me
    }

    pub fn view(&self) -> Rc<View> {
        self.0.views.borrow().clone()
    }

    /// A receiver that has seen the present view.
    pub fn views(&self) -> Views {
        let mut views = self.0.views.clone();
        views.mark_unchanged();
        views
    }

    pub fn bytes_sent(&self) -> u64 {
        self.0.bytes_sent.get()
    }

    /// How many calls of each kind this node has made to others.
    pub fn calls_sent(&self) -> BTreeMap<String, u64> {
        let calls = self.0.calls_sent.borrow();
        calls.iter().map(|(kind, &count)| (format!("{kind:?}").to_lowercase(), count)).collect()
    }

    /// When this node last sent or received a log's records, which background work should yield to.
    pub fn last_append(&self) -> Instant {
        self.0.last_append.get()
    }

    fn notice_kind(&self, kind: u8) {
        if kind == Kind::Append as u8 {
            self.0.last_append.set(self.rt().now());
        }
    }

    /// Answers calls of type `C` for as long as `server` lives. The handler is told who calls.
    pub fn serve<C: Call, S: 'static, F: Future<Output = C::Reply> + 'static>(
        &self,
        server: &Rc<S>,
        handler: impl Fn(Rc<S>, NodeId, C) -> F + 'static,
    ) {
        let server = Rc::downgrade(server);
        let typed: Handler<C> = Rc::new(move |from, request| match server.upgrade() {
            Some(server) => Box::pin(handler(server, from, request)),
            None => Box::pin(std::future::pending()),
        });
        let (inner, views) = (typed.clone(), self.views());
        let wire: WireHandler = Rc::new(move |from, body| {
            let Ok(request) = codec::decode_shared(&body) else {
                return envelope::reject(Rejection::Unreadable);
            };
            let views = views.clone();
            Box::pin(inner(from, request).map(move |reply| envelope::reply(views.borrow().number, &reply)))
        });
        self.0.handlers.borrow_mut().insert(C::KIND as u8, (Box::new(typed), wire));
    }

    /// Answers a request from the network.
    pub fn handle(&self, request: Bytes) -> Local<'static, Bytes> {
        let Ok((header, body)) = codec::decode_prefix::<Header>(&request) else {
            return envelope::reject(Rejection::Unreadable);
        };
        let view = self.view();
        if header.cluster != view.cluster || header.to != self.me() {
            return envelope::reject(Rejection::WrongNode);
        }
        self.notice_epoch(header.epoch, header.from);
        self.notice_kind(header.kind);
        if header.kind == Kind::Relay as u8 {
            return self.relay(request.slice_ref(body));
        }
        let handler = self.0.handlers.borrow().get(&header.kind).map(|(_, wire)| wire.clone());
        let Some(handler) = handler else { return envelope::reject(Rejection::Unreadable) };
        let this = self.clone();
        Box::pin(handler(header.from, request.slice_ref(body)).inspect(move |reply| this.count_sent(reply)))
    }

    /// Passes a request on, always directly, so that none can go round in circles.
    fn relay(&self, message: Bytes) -> Local<'static, Bytes> {
        let Ok((lane, request)) = codec::decode_prefix::<Lane>(&message) else {
            return envelope::reject(Rejection::Unreadable);
        };
        let Ok((header, _)) = codec::decode_prefix::<Header>(request) else {
            return envelope::reject(Rejection::Unreadable);
        };
        let call = self.transmit(self.address(header.to), lane, message.slice_ref(request).into());
        let Some(call) = call else { return envelope::reject(Rejection::NoWay) };
        let this = self.clone();
        Box::pin(async move {
            // A ping that goes unanswered is no reason to send more of them.
            let is_ping = header.kind == Kind::Ping as u8;
            let given_up = async {
                this.rt().sleep(RELAY_SILENCE).await;
                if !is_ping {
                    let silent = this.until_silent(header.to, RELAY_SILENCE);
                    let _ = this.rt().timeout(RELAY_PATIENCE, silent).await;
                }
                None
            };
            match race(call.map(Result::ok), given_up).await {
                Some(reply) => {
                    this.count_sent(&reply);
                    reply
                }
                None => envelope::reject(Rejection::NoWay).await,
            }
        })
    }

    /// Sends `request` now, and waits up to `patience` for the reply.
    pub fn call<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        // A call that is bound to a link known to be broken says nothing about the node.
        let is_telling = request.may_be_relayed() || !self.is_relayed(to);
        let timing = is_telling.then(|| self.0.promptness.begin(to, C::KIND));
        self.call_untimed(to, request, patience).inspect(|reply| {
            if let Some(timing) = timing {
                timing.end(reply.is_ok());
            }
        })
    }

    /// If `to` is reached by a relay, sends it a request that way which [`call`](Self::call) wouldn't.
    pub fn call_if_relayed<C: Call>(
        &self,
        to: NodeId,
        request: &C,
        patience: Duration,
    ) -> Option<impl Future<Output = Option<C::Reply>> + use<C>> {
        let way = Some(self.way_to(to)).filter(|way| matches!(way, Way::Relay(_)))?;
        let (reply, rt) = (self.send(way, to, request), self.rt().clone());
        Some(async move { rt.timeout(patience, reply).await.ok()?.ok() })
    }

    /// Like [`call`](Self::call), for one that is long by nature and says nothing of the node's promptness.
    pub fn call_untimed<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        self.notice_kind(C::KIND as u8);
        let reply = if to == self.me() {
            self.call_myself(request).left_future()
        } else {
            let way = match self.way_to(to) {
                Way::Relay(_) if !request.may_be_relayed() => Way::Listed,
                way => way,
            };
            self.send(way, to, &request).right_future()
        };
        let (this, deadline) = (self.clone(), self.rt().now() + patience);
        async move {
            let reply = this.rt().deadline(deadline, reply).await.unwrap_or(Err(CallError::TimedOut));
            if reply.is_err() {
                this.miss(to);
            }
            reply
        }
    }

    /// Like [`call`](Self::call), but gives up as soon as the node has answered nothing at all for
    /// `silence`. So a slow answer from a busy node is waited for, and a dead node is not.
    pub async fn call_while_alive<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
        silence: Duration,
    ) -> Result<C::Reply, CallError> {
        // The call may be long by nature, so only the pings count towards the node's silence.
        race(self.call_untimed(to, request, patience), self.until_silent(to, silence).map(Err)).await
    }

    /// Like [`call_while_alive`](Self::call_while_alive), for a caller that has no other node to turn to
    /// and won't try again: if it is only the link that is broken, waits for a detour and takes it.
    pub async fn call_by_any_way<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
        silence: Duration,
    ) -> Result<C::Reply, CallError> {
        let way = self.way_to(to);
        match self.call_while_alive(to, request.clone(), patience, silence).await {
            Err(_) if self.has_other_way(to, &way).await => {
                self.call_while_alive(to, request, patience, silence).await
            }
            reply => reply,
        }
    }

    /// Ends when the node has answered nothing at all for `silence`, by the way that calls take now.
    pub async fn until_silent(&self, node: NodeId, silence: Duration) -> CallError {
        let (way, pause, began) = (self.way_to(node), silence / 4, self.rt().now());
        loop {
            self.rt().sleep(pause).await;
            // Calls wait longest when nodes are busiest, so they don't each bring pings of their own.
            let is_silent = if self.way_to(node) != way {
                // That the new way works is no help to a call that went by the old one.
                !self.ping_by(way.clone(), node, silence).await
            } else if self.0.promptness.answered_within(node, pause) {
                false
            } else if self.0.promptness.is_being_pinged(node) {
                self.rt().now() - began >= pause + silence && self.silence(node) >= silence
            } else {
                // A node answers a ping at once, however long its other work takes.
                self.call(node, envelope::Ping, silence).await.is_err() && self.silence(node) >= silence
            };
            if is_silent {
                return CallError::TimedOut;
            }
        }
    }

    /// Calls a node by way of a third, for a caller that can't wait to learn whether a link is broken.
    pub async fn call_around<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> Result<C::Reply, CallError> {
        let Some(via) = self.draw_relay(to, &Way::Listed) else {
            return self.call(to, request, patience).await;
        };
        let reply = self.send(Way::Relay(via), to, &request);
        self.rt().timeout(patience, reply).await.unwrap_or(Err(CallError::TimedOut))
    }

    /// Like [`call_while_alive`](Self::call_while_alive), by way of a few others, in case some of them
    /// can't reach the node either. The request may be carried out once for each.
    pub async fn call_around_while_alive<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
        silence: Duration,
    ) -> Result<C::Reply, CallError> {
        let silent = async {
            loop {
                let pings =
                    (0..RELAYS_AT_ONCE).map(|_| Box::pin(self.call_around(to, envelope::Ping, silence)));
                select_ok(pings).await?;
                self.rt().sleep(silence).await;
            }
        };
        let calls = (0..RELAYS_AT_ONCE).map(|_| Box::pin(self.call_around(to, request.clone(), patience)));
        race(async { Ok(select_ok(calls).await?.0) }, silent).await
    }

    /// Leave to ask every node for something that those `asked` so far didn't have, while it is kept.
    ///
    /// If most of them didn't even answer, the trouble is overload or this node's own link, and a
    /// call to everybody from each waiting disk would only make that worse.
    pub fn broadcast(&self, answered: usize, asked: usize) -> Option<SemaphorePermit<'_>> {
        self.0.broadcasts.try_acquire().ok().filter(|_| 2 * answered > asked)
    }

    /// Starts answering the pings of [`call_while_alive`](Self::call_while_alive).
    pub fn serve_pings(&self) {
        self.serve(&self.0, |_, _, envelope::Ping| async {});
    }

    /// How long a call of this kind to `node` is likely to take, going by recent ones.
    pub fn expected(&self, node: NodeId, kind: Kind) -> Duration {
        self.0.promptness.expected(node, kind)
    }

    /// For how long `node` has been called without answering anything.
    pub fn silence(&self, node: NodeId) -> Duration {
        self.0.promptness.silence(node)
    }

    fn header(&self, kind: Kind, to: NodeId) -> Header {
        let view = self.0.views.borrow();
        Header { kind: kind as u8, cluster: view.cluster, epoch: view.number, from: self.me(), to }
    }

    fn call_myself<C: Call>(&self, request: C) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        let handlers = self.0.handlers.borrow();
        let handler =
            handlers.get(&(C::KIND as u8)).and_then(|(typed, _)| typed.downcast_ref::<Handler<C>>());
        let (sender, receiver) = oneshot::channel();
        if let Some(handler) = handler.cloned() {
            // In a task of its own, so that it runs to its end like a call from outside.
            let me = self.me();
            self.rt().spawn(async move { drop(sender.send(handler(me, request).await)) });
        }
        receiver.map(|reply| reply.map_err(|_| CallError::Rejected))
    }

    fn send<C: Call>(
        &self,
        way: Way,
        to: NodeId,
        request: &C,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        *self.0.calls_sent.borrow_mut().entry(C::KIND).or_default() += 1;
        let (lane, message) = (request.lane(), (self.header(C::KIND, to), request));
        // That a relay is gone says nothing about the node.
        let absent = if way == Way::Listed { CallError::NoSuchNode } else { NetError::Unreachable.into() };
        let call = match way {
            Way::Listed => self.transmit(self.listed_address(to), lane, Message(encode_in_parts(&message))),
            Way::Moved(address) => self.transmit(Some(address), lane, Message(encode_in_parts(&message))),
            Way::Relay(via) => {
                let message = (self.header(Kind::Relay, via), lane, message);
                self.transmit(self.address(via), lane, Message(encode_in_parts(&message)))
            }
        };
        let this = self.clone();
        async move {
            let bytes = call.ok_or(absent)?.await?;
            match codec::decode_shared::<Result<(u64, C::Reply), Rejection>>(&bytes) {
                Ok(Ok((epoch, reply))) => {
                    this.notice_epoch(epoch, to);
                    Ok(reply)
                }
                Ok(Err(Rejection::WrongNode)) => Err(absent),
                Ok(Err(Rejection::NoWay)) => Err(NetError::Unreachable.into()),
                Ok(Err(Rejection::Unreadable)) | Err(_) => Err(CallError::Rejected),
            }
        }
    }

    fn listed_address(&self, node: NodeId) -> Option<Address> {
        self.0.views.borrow().member(node).map(|member| member.address.clone())
    }

    fn address(&self, node: NodeId) -> Option<Address> {
        match self.way_to(node) {
            Way::Moved(address) => Some(address),
            Way::Listed | Way::Relay(_) => self.listed_address(node),
        }
    }

    fn transmit(&self, to: Option<Address>, lane: Lane, message: Message) -> Option<Transmission> {
        let to = to?;
        self.0.bytes_sent.update(|sent| sent + message.size() as u64);
        Some(self.0.network.call(&to, lane, message))
    }

    fn count_sent(&self, bytes: &Bytes) {
        self.0.bytes_sent.update(|sent| sent + bytes.len() as u64);
    }

    fn notice_epoch(&self, number: u64, from: NodeId) {
        let view = self.view();
        if number > view.number {
            // A relay has heard of the epoch too, and can be asked for it.
            let from = if let Way::Relay(via) = self.way_to(from) { via } else { from };
            // A sender that joined after our epoch has no address that we know.
            let source = self.address(from).or_else(|| view.voters.iter().find_map(|&id| self.address(id)));
            if let Some(source) = source {
                self.0.membership.heard_of(number, &source);
            }
        }
    }
}
