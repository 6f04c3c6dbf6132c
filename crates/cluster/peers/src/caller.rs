//! The short path of a call: the request is sent at once, and the reply is handed to its recipient as it is read.
//!
//! Such a call has no task, future or timer of its own. Whatever is rare gets a task, and there goes the way of its
//! [`Policy`](crate::Policy): a detour, an error, a reply from an unknown era, or one that is late. So the short path
//! decides nothing but that a good reply has come in time.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{Inbox, Instant, Lane, NetError, Posted, ReturnAddress};
use kelpie_types::{Map, NodeId};
use tokio::sync::{mpsc, oneshot};

use crate::calls::Outcome;
use crate::detours::Way;
use crate::resending::CallId;
use crate::sibling::{OwnThread, WayBack};
use crate::timing::{Limit, TimedCall, queue_of};
use crate::{Call, CallError, Once, Peers, Reliable};

/// A call that is unanswered for this long gets a task. No policy does anything sooner.
const PROMPT: Duration = Duration::from_millis(200);
/// Room for more calls than this is given back after a surge.
const SLOTS_KEPT: usize = 64;

/// What is kept of a call until it ends.
pub trait Recipient: 'static {
    type Call: Call;

    /// Called once, and never from within [`Caller::send`]. It may make further calls.
    fn receive(self, outcome: Outcome<Self::Call>);
}

/// Makes one thread's calls of one kind.
pub struct Caller<R: Recipient> {
    peers: Peers,
    prompt: RefCell<Flights<R>>,
    /// By ticket, those that have got a task and are still unanswered.
    late: RefCell<Map<u64, oneshot::Sender<Arrival<R::Call>>>>,
    /// Whether a task is watching for calls to be late.
    is_watched: Cell<bool>,
    /// The thread of this node that serves the kind, once it is known.
    own_thread: OnceCell<OwnThread<R::Call>>,
    own_replies: mpsc::UnboundedSender<(u64, <R::Call as Call>::Reply)>,
}

/// In the order of their tickets, and so of their ages. The first is never `None`.
struct Flights<R: Recipient> {
    first_ticket: u64,
    slots: VecDeque<Option<Flight<R>>>,
}

struct Flight<R: Recipient> {
    recipient: R,
    to: NodeId,
    lane: Lane,
    is_instant: bool,
    began: Instant,
    limit: Duration,
    timing: TimedCall,
    /// Absent for a call to this node.
    _posted: Option<Posted>,
    /// Present if it is to be sent again when it is lost.
    resending: Option<(CallId, R::Call)>,
}

enum Arrival<C: Call> {
    FromNetwork(Result<Bytes, NetError>),
    FromOwnThread(C::Reply),
}

impl<R: Recipient> Flights<R> {
    fn next_ticket(&self) -> u64 {
        self.first_ticket + self.slots.len() as u64
    }

    fn take(&mut self, ticket: u64) -> Option<Flight<R>> {
        let flight = self.slots.get_mut(ticket.checked_sub(self.first_ticket)? as usize)?.take();
        while self.slots.pop_front_if(|slot| slot.is_none()).is_some() {
            self.first_ticket += 1;
        }
        flight
    }

    /// Its ticket, and when it began.
    fn oldest(&self) -> Option<(u64, Instant)> {
        Some((self.first_ticket, self.slots.front()?.as_ref()?.began))
    }
}

impl<R: Recipient> Caller<R> {
    pub fn new(peers: &Peers) -> Rc<Self> {
        let (own_replies, replies) = mpsc::unbounded_channel();
        let caller = Rc::new(Self {
            peers: peers.clone(),
            prompt: RefCell::new(Flights { first_ticket: 0, slots: VecDeque::new() }),
            late: RefCell::default(),
            is_watched: Cell::new(false),
            own_thread: OnceCell::new(),
            own_replies,
        });
        peers.rt().spawn(Self::take_own_replies(Rc::downgrade(&caller), replies));
        caller
    }

    pub fn peers(&self) -> &Peers {
        &self.peers
    }

    /// Like [`Peers::call`] by that policy.
    pub fn send(self: &Rc<Self>, to: NodeId, request: R::Call, policy: Once, recipient: R) {
        if self.has_short_path(to, policy.0) {
            return self.launch(to, request, policy.0, false, recipient);
        }
        let call = self.peers.call(to, request.with(policy));
        self.peers.rt().spawn(call.map(|outcome| recipient.receive(outcome)));
    }

    /// The same, for a call that is sent again if it is lost.
    pub fn send_reliably(self: &Rc<Self>, to: NodeId, request: R::Call, policy: Reliable, recipient: R) {
        if self.has_short_path(to, policy.0) {
            return self.launch(to, request, policy.0, true, recipient);
        }
        let call = self.peers.call(to, request.with(policy));
        self.peers.rt().spawn(call.map(|outcome| recipient.receive(outcome)));
    }

    fn has_short_path(&self, to: NodeId, limit: Duration) -> bool {
        if limit < PROMPT {
            return false;
        }
        if to != self.peers.me() {
            return self.peers.way_to(to) == Way::Listed && self.peers.view().member(to).is_some();
        }
        if self.own_thread.get().is_none()
            && let Some(thread) = self.peers.own_thread_for()
        {
            self.own_thread.get_or_init(|| thread);
        }
        self.own_thread.get().is_some() && self.peers.takes_own_call(R::Call::KIND)
    }

    fn launch(self: &Rc<Self>, to: NodeId, request: R::Call, limit: Duration, resends: bool, recipient: R) {
        let (peers, ticket) = (&self.peers, self.prompt.borrow().next_ticket());
        let timing = peers.0.timing.begin_call(to, R::Call::KIND);
        peers.notice_kind(R::Call::KIND as u8);
        let (lane, is_instant, began) = (request.lane(), request.is_instant(), peers.rt().now());
        let (_posted, resending) = match self.own_thread.get().filter(|_| to == peers.me()) {
            Some(thread) => {
                thread.post(request, WayBack::Caller(self.own_replies.clone(), ticket));
                (None, None)
            }
            None => {
                let id = resends.then(|| peers.0.long_calls.next_id());
                let back = ReturnAddress { inbox: self.clone(), ticket };
                (Some(peers.post(to, lane, &request, id, back)), id.zip(Some(request)))
            }
        };
        let flight = Flight { recipient, to, lane, is_instant, began, limit, timing, _posted, resending };
        self.prompt.borrow_mut().slots.push_back(Some(flight));
        if !self.is_watched.replace(true) {
            peers.rt().spawn(self.clone().watch());
        }
    }

    async fn take_own_replies(
        this: Weak<Self>,
        mut replies: mpsc::UnboundedReceiver<(u64, <R::Call as Call>::Reply)>,
    ) {
        while let Some((ticket, reply)) = replies.recv().await
            && let Some(this) = this.upgrade()
        {
            this.arrive(ticket, Arrival::FromOwnThread(reply));
        }
    }

    fn arrive(self: &Rc<Self>, ticket: u64, arrival: Arrival<R::Call>) {
        let Some(flight) = self.prompt.borrow_mut().take(ticket) else {
            let late = self.late.borrow_mut().remove(&ticket);
            return drop(late.map(|task| task.send(arrival)));
        };
        let peers = &self.peers;
        let reply = match arrival {
            Arrival::FromOwnThread(reply) => {
                peers.catch_up();
                reply
            }
            Arrival::FromNetwork(Ok(ref bytes)) => {
                match peers.open_plain_reply::<R::Call>(flight.to, bytes) {
                    Some(reply) => reply,
                    None => return self.leave_short_path(ticket, flight, Some(arrival)),
                }
            }
            Arrival::FromNetwork(Err(_)) => return self.leave_short_path(ticket, flight, Some(arrival)),
        };
        let Flight { recipient, to, lane, is_instant, began, timing, .. } = flight;
        let now = peers.rt().now();
        if is_instant && to != peers.me() {
            peers.0.timing.note_round_trip(to, began, now);
        }
        if let Some(queue) = queue_of(to, R::Call::KIND, lane) {
            peers.0.timing.note_queueing(queue, began, now);
        }
        timing.end(true);
        recipient.receive(Ok(reply));
    }

    /// One timer serves for all calls, and nearly always runs out long after its own was answered.
    async fn watch(self: Rc<Self>) {
        let rt = self.peers.rt();
        loop {
            let Some((ticket, began)) = self.prompt.borrow().oldest() else { break };
            if rt.now() < began + PROMPT {
                rt.sleep_until(began + PROMPT).await;
            }
            let flight = self.prompt.borrow_mut().take(ticket);
            if let Some(flight) = flight {
                self.leave_short_path(ticket, flight, None);
            }
        }
        self.prompt.borrow_mut().slots.shrink_to(SLOTS_KEPT);
        self.is_watched.set(false);
    }

    /// Has a task see the call through, as if it had made it.
    #[cold]
    fn leave_short_path(self: &Rc<Self>, ticket: u64, flight: Flight<R>, arrival: Option<Arrival<R::Call>>) {
        let (task, arrived) = oneshot::channel();
        match arrival {
            Some(arrival) => drop(task.send(arrival)),
            None => drop(self.late.borrow_mut().insert(ticket, task)),
        }
        let this = self.clone();
        self.peers.rt().spawn(async move {
            let Flight { recipient, to, lane, is_instant, began, limit, timing, _posted, resending } = flight;
            let peers = &this.peers;
            let first = async move {
                let _posted = _posted;
                match arrived.await.expect("its sender stays listed for as long as this waits") {
                    Arrival::FromOwnThread(reply) => {
                        peers.catch_up();
                        Ok(reply)
                    }
                    Arrival::FromNetwork(bytes) => {
                        let timed_from = is_instant.then_some(began);
                        peers.open_reply::<R::Call>(to, bytes?, timed_from, CallError::NoSuchNode).await
                    }
                }
            };
            let reply = match &resending {
                Some((id, request)) => {
                    peers.resend_if_lost(Way::Listed, to, request, (*id, began), first).left_future()
                }
                None => first.right_future(),
            };
            let queue = queue_of(to, R::Call::KIND, lane);
            let outcome = peers.wait_since(began, to, queue, Limit::WithSlack(limit), reply).await;
            this.late.borrow_mut().remove(&ticket);
            timing.end(matches!(outcome, Ok(_) | Err(CallError::Busy)));
            recipient.receive(outcome);
        });
    }
}

impl<R: Recipient> Inbox for Caller<R> {
    fn deliver(self: Rc<Self>, ticket: u64, outcome: Result<Bytes, NetError>) {
        self.arrive(ticket, Arrival::FromNetwork(outcome));
    }
}
