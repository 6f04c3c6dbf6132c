//! The answering end: handing requests to their handlers, and relaying those that are for others.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{Lane, Local, Message, race};
use kelpie_types::{EpochId, Map, NodeId, codec};
use tokio::sync::oneshot;

use crate::calls::Outcome;
use crate::detours::Way;
use crate::envelope::{self, Header, Rejection};
use crate::inquiries::Route;
use crate::reply_memory::LONG_REPLY_BYTES;
use crate::responder::{Direct, DirectHandler, DirectWireHandler};
use crate::sibling::WayBack;
use crate::{Call, CallError, Handling, Kind, Peers};

/// How long a relay waits for the node that it passes a call to. The slowest calls are given a minute.
const RELAY_PATIENCE: Duration = Duration::from_secs(60);
/// A relay gives up sooner if that node answers nothing at all, so that requests don't pile up in it.
const RELAY_SILENCE: Duration = Duration::from_secs(3);
/// Once a node has left the relay's own calls unanswered for this long, it is passed only so many at once.
const RELAY_DOUBT: Duration = Duration::from_millis(250);

type TypedHandler<C> = Rc<dyn Fn(NodeId, C) -> Local<'static, <C as Call>::Reply>>;
type WireHandler = Rc<dyn Fn(NodeId, Bytes) -> Local<'static, Message>>;

struct Handler {
    /// A [`TypedHandler`], for this node's own calls, which are never encoded. It is `()` once the kind is withdrawn.
    typed: Box<dyn Any>,
    /// The same, wrapped in the codec.
    wire: WireHandler,
    handling: Handling,
    /// Present if the kind is served without a task.
    direct: Option<Direct>,
}

/// Why a request isn't carried out, or not yet.
pub(crate) enum Obstacle {
    Refused(Rejection),
    UnknownEra(EpochId),
}

/// By the byte of their [`Kind`].
#[derive(Default)]
pub(crate) struct Handlers(RefCell<Map<u8, Handler>>);

impl Handlers {
    pub fn typed<C: Call>(&self) -> Option<TypedHandler<C>> {
        self.0.borrow().get(&(C::KIND as u8))?.typed.downcast_ref().cloned()
    }

    pub fn kinds(&self) -> Map<u8, Handling> {
        self.0.borrow().iter().map(|(&kind, handler)| (kind, handler.handling)).collect()
    }

    pub fn wire(&self, kind: u8) -> Option<WireHandler> {
        self.0.borrow().get(&kind).map(|handler| handler.wire.clone())
    }

    pub fn set_direct(&self, kind: Kind, direct: Direct) {
        self.0.borrow_mut().get_mut(&(kind as u8)).expect("it is served with a task too").direct =
            Some(direct);
    }

    pub fn direct<C: Call>(&self) -> Option<DirectHandler<C>> {
        self.0.borrow().get(&(C::KIND as u8))?.direct.as_ref()?.typed.downcast_ref().cloned()
    }

    pub fn direct_wire(&self, kind: u8) -> Option<DirectWireHandler> {
        Some(self.0.borrow().get(&kind)?.direct.as_ref()?.wire.clone())
    }
}

impl Peers {
    /// Answers calls of type `C` for as long as `server` lives. The handler is told who calls.
    pub fn serve<C: Call, S: 'static, F: Future<Output = C::Reply> + 'static>(
        &self,
        server: &Rc<S>,
        handler: impl Fn(Rc<S>, NodeId, C) -> F + 'static,
    ) {
        self.serve_once_ready(server, |_| true, handler)
    }

    /// The same, but other threads and nodes are told that this one is busy until the server `is_ready`.
    pub fn serve_once_ready<C: Call, S: 'static, F: Future<Output = C::Reply> + 'static>(
        &self,
        server: &Rc<S>,
        is_ready: fn(&S) -> bool,
        handler: impl Fn(Rc<S>, NodeId, C) -> F + 'static,
    ) {
        let (server, asked) = (Rc::downgrade(server), Rc::downgrade(server));
        let typed: TypedHandler<C> = Rc::new(move |from, request| match server.upgrade() {
            Some(server) => Box::pin(handler(server, from, request)),
            None => Box::pin(std::future::pending()),
        });
        let (inner, views) = (typed.clone(), self.views());
        let (admission, rt) = (self.0.admission.clone(), self.rt().clone());
        let reply_memory = self.0.reply_memory.clone();
        let wire: WireHandler = Rc::new(move |from, body| {
            let Some(request) = codec::decode_shared(&body).ok().filter(C::is_well_formed) else {
                return envelope::reject(Rejection::Unreadable);
            };
            let permit =
                (C::HANDLING != Handling::Short).then(|| admission.admit(&rt, C::KIND as u8, request.lane()));
            if matches!(permit, Some(None)) || asked.upgrade().is_some_and(|server| !is_ready(&server)) {
                return envelope::reject(Rejection::Busy);
            }
            let (views, reply_bytes) = (views.clone(), request.reply_bytes());
            let encode = move |reply| {
                drop(permit);
                envelope::reply(views.borrow().id(), &reply)
            };
            if reply_bytes < LONG_REPLY_BYTES {
                return Box::pin(inner(from, request).map(encode));
            }
            let (inner, reply_memory) = (inner.clone(), reply_memory.clone());
            Box::pin(async move {
                let reservation = reply_memory.reserve(from, reply_bytes).await;
                reservation.attach_to(encode(inner(from, request).await))
            })
        });
        let handler = Handler { typed: Box::new(typed), wire, handling: C::HANDLING, direct: None };
        self.0.handlers.0.borrow_mut().insert(C::KIND as u8, handler);
    }

    /// From now on, callers of these kinds are told that the node is busy, or get no answer. Calls that are under way go on.
    pub fn withdraw(&self, kinds: &[Kind]) {
        self.withdraw_if(|kind| kinds.iter().any(|&it| it as u8 == kind));
    }

    /// The same for all that this thread serves, but for the calls that only ask whether something is alive.
    pub fn withdraw_all(&self) {
        self.withdraw_if(|kind| {
            ![Kind::Ping, Kind::Echo, Kind::IsRunning].iter().any(|&it| it as u8 == kind)
        });
    }

    fn withdraw_if(&self, is_withdrawn: impl Fn(u8) -> bool) {
        for (_, handler) in self.0.handlers.0.borrow_mut().iter_mut().filter(|(kind, _)| is_withdrawn(**kind))
        {
            (handler.typed, handler.direct) = (Box::new(()), None);
            handler.wire = Rc::new(|_, _| envelope::reject(Rejection::Busy));
        }
    }

    fn handling(&self, kind: u8) -> Handling {
        let own = self.0.handlers.0.borrow().get(&kind).map(|handler| handler.handling);
        own.or_else(|| self.sibling_for(kind).map(|sibling| sibling.kinds[&kind])).unwrap_or(Handling::Short)
    }

    /// See [`kelpie_env::Service::is_cancellable`]. A relay that is cancelled passes that on.
    pub fn is_cancellable(&self, request: &[u8]) -> bool {
        let Some(&kind) = request.first() else { return false };
        kind == Kind::Relay as u8 || self.handling(kind) == Handling::Cancellable
    }

    /// Checks who a request is from and for, and of what epoch. Gives its header and its body.
    pub(crate) fn screen<'a>(&self, request: &'a [u8]) -> Result<(Header, &'a [u8]), Obstacle> {
        let Ok((header, body)) = codec::decode_prefix::<Header>(request) else {
            return Err(Obstacle::Refused(Rejection::Unreadable));
        };
        self.catch_up();
        let view = self.view();
        if !header.cluster.matches(view.cluster) || header.to != self.me() {
            return Err(Obstacle::Refused(Rejection::WrongNode));
        }
        // It would take over logs whose records it can't read.
        if header.newest_format < view.format {
            return Err(Obstacle::Refused(Rejection::Unreadable));
        }
        // Nodes that were given up together may have gone on with logs of their own, and not yet heard of it.
        // And one whose name is another's now takes that one's reservations for its own, until it hears of that.
        if view.barred.contains(&header.from) || view.is_replaced(header.from) {
            return Err(Obstacle::Refused(Rejection::WrongNode));
        }
        self.notice_epoch(header.epoch, header.from);
        // Held like those of an era that is only new, these would fill the lane that the voters' probes need.
        if self.0.membership.disputes(header.epoch) {
            return Err(Obstacle::Refused(Rejection::WrongNode));
        }
        if !view.lineage(header.epoch).is_same_history() {
            return Err(Obstacle::UnknownEra(header.epoch));
        }
        let replaces_blocks =
            [Kind::Merge as u8, Kind::MergeInto as u8, Kind::Free as u8].contains(&header.kind);
        if self.0.membership.is_contested()
            || self.holds_up(header.kind)
            || self.is_unsafe_request(header.kind, header.epoch.number)
            || (replaces_blocks && self.is_fenced_off(header.epoch.number))
        {
            return Err(Obstacle::Refused(Rejection::Busy));
        }
        self.notice_kind(header.kind);
        Ok((header, body))
    }

    /// Answers a request from the network.
    pub fn handle(&self, request: Bytes) -> Local<'static, Message> {
        let (header, body) = match self.screen(&request) {
            Ok(parts) => parts,
            Err(Obstacle::Refused(why)) => return envelope::reject(why),
            Err(Obstacle::UnknownEra(epoch)) => {
                let this = self.clone();
                return Box::pin(async move {
                    let is_adopted = this.is_of_this_history(epoch).await;
                    if is_adopted { this.handle(request) } else { envelope::reject(Rejection::WrongNode) }
                        .await
                });
            }
        };
        if header.kind == Kind::Relay as u8 {
            self.count_relay();
            return self.relay(request.slice_ref(body));
        }
        let body = request.slice_ref(body);
        let reply = if let Some(handler) = self.0.handlers.wire(header.kind) {
            handler(header.from, body)
        } else if let Some(sibling) = self.sibling_for(header.kind) {
            sibling.forward(header.kind, header.from, body.into())
        } else {
            return envelope::reject(Rejection::Unreadable);
        };
        let this = self.clone();
        let running = header.call.map(|call| self.0.long_calls.begin(header.from, call));
        Box::pin(reply.inspect(move |reply| {
            drop(running);
            this.count_bytes(reply.size());
        }))
    }

    /// Passes a request on, always directly, so that none can go round in circles.
    fn relay(&self, message: Bytes) -> Local<'static, Message> {
        let Ok((lane, request)) = codec::decode_prefix::<Lane>(&message) else {
            return envelope::reject(Rejection::Unreadable);
        };
        let Ok((header, _)) = codec::decode_prefix::<Header>(request) else {
            return envelope::reject(Rejection::Unreadable);
        };
        let Some(address) = self.address(header.to) else { return envelope::reject(Rejection::NoWay) };
        // Pings and the like must get through, or a way that is merely busy would be taken for broken.
        // But any call to a dead node is long, and everybody who misses that node looks for a way to it.
        let is_long = self.handling(header.kind) != Handling::Short || self.silence(header.to) >= RELAY_DOUBT;
        // Kind by kind, since a call's handler may make one of another kind that comes back this way.
        let permit = is_long.then(|| self.0.relay_admission.admit(self.rt(), header.kind, lane));
        if let Some(None) = permit {
            return envelope::reject(Rejection::Busy);
        }
        let call = self.transmit(&address, lane, message.slice_ref(request).into());
        let this = self.clone();
        Box::pin(async move {
            let _permit = permit;
            // A ping that goes unanswered is no reason to send more of them.
            let is_ping = [Kind::Ping as u8, Kind::Echo as u8].contains(&header.kind);
            let given_up = async {
                this.rt().sleep(RELAY_SILENCE).await;
                if !is_ping {
                    let silent = this.until_silent(header.to, RELAY_SILENCE);
                    let _ = this.rt().timeout(RELAY_PATIENCE, silent).await;
                }
                None
            };
            // It holds room in this node's lane, and a full lane can't hear that the caller has given up.
            let lost = async {
                let Some(call) = header.call else { return std::future::pending().await };
                let route = Route { to: header.to, way: Way::Listed, lane };
                this.until_lost(route, (header.from, call), this.rt().now()).await;
                None
            };
            match race(call.map(Result::ok), race(given_up, lost)).await {
                Some(reply) => {
                    this.count_bytes(reply.len());
                    reply.into()
                }
                None => envelope::reject(Rejection::NoWay).await,
            }
        })
    }

    fn holds_up(&self, kind: u8) -> bool {
        [Kind::Ask as u8, Kind::AskWithEnd as u8].contains(&kind) && self.0.membership.holds_up_takeovers()
    }

    /// While it is contested, its own keeper's answer would be as stale for it as for anybody else. Its report says why
    /// it waits.
    pub(crate) fn takes_own_call(&self, kind: Kind) -> bool {
        (kind == Kind::Report || !self.is_contested()) && !self.holds_up(kind as u8)
    }

    pub(crate) fn call_myself<C: Call>(&self, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        let (sender, receiver) = oneshot::channel();
        let mut task = None;
        let me = self.me();
        let work: Option<Local<()>> = match (self.0.handlers.typed::<C>(), self.sibling_for(C::KIND as u8)) {
            _ if !self.takes_own_call(C::KIND) => None,
            (Some(handler), _) => {
                Some(Box::pin(async move { drop(sender.send(handler(me, request).await)) }))
            }
            (None, Some(sibling)) if let Some(thread) = sibling.own_thread() => {
                thread.post(request, WayBack::Task(sender));
                None
            }
            (None, Some(sibling)) => {
                let reply = sibling.forward(C::KIND as u8, me, Message(codec::encode_in_parts(&request)));
                Some(Box::pin(async move {
                    let reply =
                        codec::decode_shared::<Result<(EpochId, C::Reply), Rejection>>(&reply.await.joined());
                    if let Ok(Ok((_, reply))) = reply {
                        drop(sender.send(reply));
                    }
                }))
            }
            (None, None) => None,
        };
        // In a task of its own, so that it ends as a call from outside would.
        if let Some(work) = work {
            match C::HANDLING {
                Handling::Cancellable => task = Some(self.rt().task(work)),
                Handling::Short | Handling::Long => self.rt().spawn(work),
            }
        }
        let this = self.clone();
        receiver.map(move |reply| {
            drop(task);
            this.catch_up();
            reply.map_err(|_| CallError::Rejected)
        })
    }
}
