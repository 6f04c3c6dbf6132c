//! Timeouts and pauses that grow while the cluster is congested. See [`Congestion`](super::Congestion) for why.
//!
//! Callers give the time that suits a quick cluster, and say what it is for.

use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use kelpie_env::{Instant, Local};
use kelpie_types::NodeId;

use super::Queue;
use crate::{CallError, Peers};

/// That of round trips of 50 ms.
const CONGESTED_SLACK: Duration = Duration::from_millis(240);
/// How often a pause looks whether there is still any slack.
const LOOK_INTERVAL_MIN: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(crate) enum Limit {
    /// The caller has a deadline of its own.
    Strict(Duration),
    /// It is only there to tell that the node has failed.
    WithSlack(Duration),
}

impl Peers {
    /// How long to wait for something that may need any node, even one that everybody calls.
    pub fn timeout(&self, usual: Duration) -> Duration {
        usual + self.timeout_slack()
    }

    /// When such a wait ends, if it begins now.
    pub fn deadline(&self, usual: Duration) -> Instant {
        self.rt().now() + self.timeout(usual)
    }

    /// The timeout of one of `tries`, which share the slack between them.
    pub fn timeout_of_try(&self, usual: Duration, tries: u32) -> Duration {
        usual + self.timeout_slack() / tries
    }

    /// How long to wait for this node before it is given up.
    pub fn timeout_for(&self, node: NodeId, usual: Duration) -> Duration {
        usual + self.slack_for(node)
    }

    /// How long to pause before another try, or to wait for something that a typical node does.
    pub fn pause(&self, usual: Duration) -> Duration {
        usual + self.slack()
    }

    /// Waits for about one [`pause`](Self::pause).
    pub fn back_off(&self, usual: Duration) -> Local<'static, ()> {
        self.back_off_partly(usual, 1.0)
    }

    /// The same with only this share of the slack, for a failure that may be no sign of overload.
    pub fn back_off_partly(&self, usual: Duration, share: f32) -> Local<'static, ()> {
        let (this, began, slack) = (self.clone(), self.rt().now(), self.slack());
        let end = began + self.rt().jitter(usual + slack - slack.mul_f32(1.0 - share));
        if slack.is_zero() {
            return self.rt().sleep_until(end);
        }
        Box::pin(async move {
            let rt = this.rt();
            rt.sleep_until(end.min(began + usual)).await;
            // The slack may be an outage's, which goes within moments.
            while rt.now() < end && !this.slack().is_zero() {
                rt.sleep_until(end.min(rt.now() + LOOK_INTERVAL_MIN.max((rt.now() - began) / 2))).await;
            }
        })
    }

    /// Puts off background work for a while, if the cluster is congested.
    pub async fn defer_if_congested(&self) {
        if self.is_congested() {
            self.rt().sleep(self.timeout_slack()).await;
        }
    }

    /// Puts off work that can wait long, by this many times the slack that many peers have borne out.
    pub async fn defer_routine_work(&self, slacks: u32) {
        let slack = self.lasting_slack();
        if !slack.is_zero() {
            self.rt().sleep(slacks * slack).await;
        }
    }

    /// Whether most nodes are so slow that work which can wait should.
    pub fn is_congested(&self) -> bool {
        self.slack() >= CONGESTED_SLACK
    }

    /// Whether many peers have lately been slow, so that it wasn't only a pause of this node's.
    pub fn has_lasting_congestion(&self) -> bool {
        !self.lasting_slack().is_zero()
    }

    /// Whether `node` is slow, be it alone or with most others.
    pub fn is_slow(&self, node: NodeId) -> bool {
        self.is_congested() || !self.hot_slack(node).is_zero()
    }

    pub(crate) fn slack(&self) -> Duration {
        self.0.timing.doubt(self.0.timing.congestion.slack(self.rt().now()))
    }

    /// The slack before a node is given up. Heartbeats go on however busy a node is, so one that they have had
    /// marked down gets no more than the least.
    pub(crate) fn slack_for(&self, node: NodeId) -> Duration {
        if self.0.views.borrow().is_up(node) {
            self.timeout_slack().max(self.hot_slack(node))
        } else {
            self.0.timing.congestion.least_slack(self.rt().now()).max(self.hot_slack(node) / 2)
        }
    }

    fn timeout_slack(&self) -> Duration {
        self.0.timing.doubt(self.0.timing.congestion.timeout_slack(self.rt().now()))
    }

    pub(super) fn lasting_slack(&self) -> Duration {
        self.0.timing.congestion.lasting_slack(self.rt().now())
    }

    /// Waits up to `limit` for the reply, and has another way to the node looked for if there is none.
    pub(crate) fn wait<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        to: NodeId,
        queue: Option<Queue>,
        limit: Limit,
        reply: F,
    ) -> impl Future<Output = F::Output> + use<T, F> {
        self.wait_since(self.rt().now(), to, queue, limit, reply)
    }

    /// The same, for a call that was made earlier.
    pub(crate) fn wait_since<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        began: Instant,
        to: NodeId,
        queue: Option<Queue>,
        limit: Limit,
        reply: F,
    ) -> impl Future<Output = F::Output> + use<T, F> {
        let this = self.clone();
        async move {
            let (rt, backlogs, mut reply) = (this.rt(), &this.0.timing.backlogs, pin!(reply));
            let (Limit::Strict(usual) | Limit::WithSlack(usual)) = limit;
            let (mut deadline, mut slack) = (began + usual, Duration::ZERO);
            let reply = loop {
                // Boxed, since every call would otherwise carry this rare wait's state.
                let marked_down = match slack.is_zero() {
                    true => std::future::pending().left_future(),
                    false => Box::pin(this.until_marked_down(to)).right_future(),
                };
                match rt.deadline(deadline, select(reply.as_mut(), marked_down)).await {
                    Ok(Either::Left((reply, _))) => break reply,
                    Ok(Either::Right(_)) => deadline = rt.now(),
                    Err(_) => {}
                }
                slack = if let Limit::WithSlack(_) = limit { this.slack_for(to) } else { Duration::ZERO };
                let later = queue.map_or(began, |queue| backlogs.last_progress(queue, began)) + usual + slack;
                if later <= deadline {
                    break Err(CallError::TimedOut);
                }
                // The slack may be gone before then.
                deadline = if slack.is_zero() { later } else { later.min(rt.now() + usual.max(slack / 4)) };
            };
            if let Some(queue) = queue.filter(|_| reply.is_ok()) {
                backlogs.note_answer(queue, began, rt.now());
            }
            let is_telling = |&error: &CallError| match (error, limit) {
                (CallError::Busy, _) => false,
                (CallError::TimedOut, Limit::Strict(_)) => !this.is_slow(to),
                _ => true,
            };
            if reply.as_ref().is_err_and(is_telling) {
                this.miss(to);
            }
            reply
        }
    }
}
