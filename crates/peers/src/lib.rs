//! Typed calls between nodes, and how promptly each node has been answering.
//!
//! Every message carries its sender's epoch number, which is how a node learns that it is behind.

mod envelope;
mod promptness;

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
pub use envelope::{Call, Kind};
use envelope::{Header, Rejection};
use futures::FutureExt;
use kelpie_env::{Address, Instant, Lane, Local, NetError, Network, Rt, race};
use kelpie_epoch::{State, View, Views};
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
type OnNewerEpoch = Box<dyn Fn(u64, &Address)>;

/// How long a relay waits for the node that it passes a call to.
const RELAY_PATIENCE: Duration = Duration::from_secs(10);
const BROADCASTS_MAX: usize = 4;

/// This node's window on the others.
#[derive(Clone)]
pub struct Peers(Rc<Inner>);

struct Inner {
    rt: Rt,
    me: NodeId,
    network: Rc<dyn Network>,
    views: Views,
    on_newer_epoch: OnNewerEpoch,
    handlers: RefCell<Map<u8, Handlers>>,
    promptness: Promptness,
    broadcasts: Semaphore,
    bytes_sent: Cell<u64>,
    last_append: Cell<Instant>,
}

impl Peers {
    pub fn new(
        rt: Rt,
        me: NodeId,
        network: Rc<dyn Network>,
        views: Views,
        on_newer_epoch: impl Fn(u64, &Address) + 'static,
    ) -> Self {
        Self(Rc::new(Inner {
            promptness: Promptness::new(rt.clone()),
            rt,
            me,
            network,
            views,
            on_newer_epoch: Box::new(on_newer_epoch),
            handlers: RefCell::default(),
            broadcasts: Semaphore::new(BROADCASTS_MAX),
            bytes_sent: Cell::new(0),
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

    fn relay(&self, request: Bytes) -> Local<'static, Bytes> {
        let view = self.view();
        let header = codec::decode_prefix::<Header>(&request).ok().map(|(header, _)| header);
        let Some(member) = header.and_then(|header| view.member(header.to)) else {
            return envelope::reject(Rejection::WrongNode);
        };
        let (call, rt) = (self.0.network.call(&member.address, Lane::Bulk, request), self.rt().clone());
        Box::pin(async move {
            match rt.timeout(RELAY_PATIENCE, call).await {
                Ok(Ok(reply)) => reply,
                _ => envelope::reject(Rejection::WrongNode).await,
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
        let timing = self.0.promptness.begin(to, C::KIND);
        self.call_untimed(to, request, patience).inspect(|reply| timing.end(reply.is_ok()))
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
            self.send::<C>(to, to, request.lane(), &(self.header(C::KIND, to), &request)).right_future()
        };
        let rt = self.rt().clone();
        let deadline = rt.now() + patience;
        async move { rt.deadline(deadline, reply).await.unwrap_or(Err(CallError::TimedOut)) }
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

    /// Ends when the node has answered nothing at all for `silence`.
    pub async fn until_silent(&self, node: NodeId, silence: Duration) -> CallError {
        loop {
            self.rt().sleep(silence / 4).await;
            // A node answers a ping at once, however long its other work takes.
            if self.call(node, envelope::Ping, silence).await.is_err() && self.silence(node) >= silence {
                return CallError::TimedOut;
            }
        }
    }

    /// Calls a node by way of a third, drawn at random: for when only this node can't reach it.
    pub async fn call_around<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> Result<C::Reply, CallError> {
        let view = self.view();
        let others: Vec<_> = (view.members.iter())
            .filter(|other| other.state == State::Up && other.id != to && other.id != self.me())
            .filter(|other| self.silence(other.id) < patience)
            .collect();
        if others.is_empty() || to == self.me() {
            return self.call(to, request, patience).await;
        }
        let via = others[self.rt().random() as usize % others.len()].id;
        let message = (self.header(Kind::Relay, via), self.header(C::KIND, to), &request);
        let reply = self.send::<C>(via, to, Lane::Bulk, &message);
        self.rt().timeout(patience, reply).await.unwrap_or(Err(CallError::TimedOut))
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
        next_hop: NodeId,
        to: NodeId,
        lane: Lane,
        message: &dyn envelope::Encode,
    ) -> impl Future<Output = Result<C::Reply, CallError>> + use<C> {
        let call = self.view().member(next_hop).map(|member| {
            let bytes = message.encode();
            self.count_sent(&bytes);
            self.0.network.call(&member.address, lane, bytes)
        });
        let this = self.clone();
        async move {
            let bytes = call.ok_or(CallError::NoSuchNode)?.await?;
            match codec::decode_shared::<Result<(u64, C::Reply), Rejection>>(&bytes) {
                Ok(Ok((epoch, reply))) => {
                    this.notice_epoch(epoch, to);
                    Ok(reply)
                }
                Ok(Err(Rejection::WrongNode)) => Err(CallError::NoSuchNode),
                Ok(Err(Rejection::Unreadable)) | Err(_) => Err(CallError::Rejected),
            }
        }
    }

    fn count_sent(&self, bytes: &Bytes) {
        self.0.bytes_sent.update(|sent| sent + bytes.len() as u64);
    }

    fn notice_epoch(&self, number: u64, from: NodeId) {
        let view = self.view();
        if number > view.number {
            // A sender that joined after our epoch has no address that we know.
            let source =
                view.member(from).or_else(|| view.voters.iter().find_map(|&voter| view.member(voter)));
            if let Some(source) = source {
                (self.0.on_newer_epoch)(number, &source.address);
            }
        }
    }
}
