//! Getting a call through a network that loses some messages.
//!
//! A node that answers pings may never have had the request, or its reply may be what was lost. A call that
//! is quick and cheap is simply sent a few times. A long one would pile work on a node that is busy already,
//! so its caller asks whether it is still running, and sends it again only if not. The question goes by the
//! call's own lane, so it can't overtake a request or a reply that is merely waiting in a queue.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_env::{Instant, NetError, race};
use kelpie_types::{Map, NodeId};
use serde::{Deserialize, Serialize};

use crate::calls::Outcome;
use crate::detours::Way;
use crate::inquiries::{IsRunning, Route};
use crate::{Call, CallError, Peers};

/// How often a quick call is sent, evenly over its time limit.
const COPIES_MAX: u32 = 4;
/// A broken connection says little about the node, but so many in a row say that it isn't listening.
const RESETS_MAX: u32 = 4;
/// Between questions about a long call. It doubles each time.
const INQUIRY_INTERVAL_MIN: Duration = Duration::from_millis(500);
const INQUIRY_INTERVAL_MAX: Duration = Duration::from_secs(4);
const CONGESTION_PAUSE: Duration = Duration::from_millis(20);
const REPLY_LAG: Duration = Duration::from_millis(10);

/// Tells one node's long calls apart. After a restart an id may match an old call's, which only delays
/// the resending until that call has ended.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct CallId(u64);

/// A call, and the node that made it.
pub(crate) type LongCall = (NodeId, CallId);

#[derive(Default)]
pub(crate) struct LongCalls {
    /// Of those that this node has made.
    last_id: Cell<u64>,
    /// Of those that it serves: how many copies of each are being worked on.
    running: RefCell<Map<LongCall, u32>>,
}

/// Keeps a call listed as running until it is dropped.
pub(crate) struct Running {
    calls: Rc<LongCalls>,
    key: LongCall,
}

impl Peers {
    /// Keeps the ids of this thread's calls apart from those of the node's other threads.
    pub fn number_calls_apart(&self) {
        self.0.long_calls.last_id.set(self.rt().random() >> 16);
    }
}

impl LongCalls {
    pub fn next_id(&self) -> CallId {
        self.last_id.update(|id| id + 1);
        CallId(self.last_id.get())
    }

    pub fn begin(self: &Rc<Self>, caller: NodeId, call: CallId) -> Running {
        *self.running.borrow_mut().entry((caller, call)).or_default() += 1;
        Running { calls: self.clone(), key: (caller, call) }
    }

    pub async fn is_running(self: Rc<Self>, _: NodeId, question: IsRunning) -> Vec<bool> {
        question.calls.iter().map(|call| self.running.borrow().contains_key(call)).collect()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let mut running = self.calls.running.borrow_mut();
        let copies = running.get_mut(&self.key).expect("a call is listed while a copy of it runs");
        *copies -= 1;
        if *copies == 0 {
            running.remove(&self.key);
        }
    }
}

impl Peers {
    /// Sends a quick call, and again whenever it has failed or is late, and gives the first answer.
    pub(crate) async fn send_repeatedly<C: Call>(
        &self,
        way: Way,
        to: NodeId,
        request: &C,
        limit: Duration,
    ) -> Outcome<C> {
        let (rt, mut copies) = (self.rt(), FuturesUnordered::new());
        let (deadline, mut failure) = (rt.now() + limit, CallError::TimedOut);
        for _ in 0..COPIES_MAX {
            copies.push(self.send(way.clone(), to, request, None));
            let next_copy_at = deadline.min(rt.now() + limit / COPIES_MAX + self.slack_for(to) / 2);
            match rt.deadline(next_copy_at, copies.select_next_some()).await {
                Ok(Err(error)) => failure = error,
                Ok(reply) => return reply,
                Err(_) if next_copy_at == deadline => break,
                Err(_) => {}
            }
        }
        while let Some(reply) = rt.deadline(deadline, copies.next()).await.map_err(|_| CallError::TimedOut)? {
            if reply.is_ok() {
                return reply;
            }
        }
        Err(failure)
    }

    /// Ends once the node says that it isn't working on a call that is still unanswered, or its way is broken.
    pub(crate) async fn until_lost(&self, route: Route, call: LongCall, sent_at: Instant) {
        let mut interval = INQUIRY_INTERVAL_MIN;
        self.outwait(route.to, sent_at + interval - self.rt().now()).await;
        loop {
            interval = (interval * 2).min(INQUIRY_INTERVAL_MAX);
            let limit = interval + self.slack_for(route.to);
            let due = self.rt().now() + limit;
            match self.is_running(&route, call, limit).await {
                // The call may have ended just then, with its reply not far behind.
                Some(false) => return self.rt().sleep(REPLY_LAG + self.slack()).await,
                // Pings take the new way, so the node would never seem silent to the caller.
                None if self.way_to(route.to) != route.way => return,
                // The node answers in other lanes, so this one may be stuck behind a packet that is too large.
                None if self.0.timing.answered_within(route.to, interval / 2) && !self.is_slow(route.to) => {
                    self.miss(route.to);
                    self.rt().sleep_until(due).await;
                }
                Some(true) | None => self.rt().sleep_until(due).await,
            }
        }
    }

    /// Sends a long call, and again whenever it turns out to have been lost. The wait has no limit.
    pub(crate) async fn send_until_answered<C: Call>(&self, to: NodeId, request: &C) -> Outcome<C> {
        let (way, call) = (self.way_for(to, request), self.0.long_calls.next_id());
        let first = self.send(way.clone(), to, request, Some(call));
        self.resend_if_lost(way, to, request, (call, self.rt().now()), first).await
    }

    /// The same, for one that has been sent once, by that way and at that time.
    pub(crate) async fn resend_if_lost<C: Call>(
        &self,
        mut way: Way,
        to: NodeId,
        request: &C,
        (call, sent_at): (CallId, Instant),
        first: impl Future<Output = Outcome<C>>,
    ) -> Outcome<C> {
        let (mut first, mut resets) = (Some(first), 0);
        loop {
            let (answered, sent_at) = match first.take() {
                Some(first) => (first.left_future(), sent_at),
                None => (self.send(way.clone(), to, request, Some(call)).right_future(), self.rt().now()),
            };
            let route = Route { to, way: way.clone(), lane: request.lane() };
            let lost = self.until_lost(route, (self.me(), call), sent_at).map(|()| None);
            let outcome = race(answered.map(Some), Box::pin(lost)).await;
            match outcome {
                Some(Err(CallError::Net(NetError::Unreachable))) if resets < RESETS_MAX => resets += 1,
                // The queue may be the caller's own. Giving up would cancel that, and the next try would fill it again.
                Some(Err(CallError::Net(NetError::Congested))) => self.rt().sleep(CONGESTION_PAUSE).await,
                Some(outcome) => return outcome,
                None => {
                    tracing::debug!(node = self.view().name_of(to), kind = ?C::KIND, "a call was lost");
                    // Perhaps every message of its size is.
                    self.miss(to);
                    way = self.way_for(to, request);
                }
            }
        }
    }
}
