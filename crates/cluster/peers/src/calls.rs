//! The ways to call a node. They differ in which way the request goes, and in when they give up.
//!
//! | Call                      | Goes by                   | Is sent again | Gives up, besides at its time limit |
//! |---------------------------|---------------------------|---------------|-------------------------------------|
//! | `call`                    | the way in use            |               |                                     |
//! | `call_repeatedly`         | the way in use            | if it is late |                                     |
//! | `call_reliably`           | the way in use            | if it is lost |                                     |
//! | `call_untimed`            | the way in use            | if it is lost |                                     |
//! | `call_while_alive`        | the way in use            | if it is lost | when pings go unanswered            |
//! | `call_by_any_way`         | that, then a new detour   | if it is lost | the same                            |
//! | `call_around_while_alive` | a few relays at once      | if it is late | when relayed pings go unanswered    |
//! | `call_by_way_of`          | one of the given relays   | if it is late | when relayed pings go unanswered    |
//! | `call_unless_dead`        | the way in use, then both | if it is lost | after 2 s of silence by every way   |
//!
//! Only the first three count towards the node's promptness. A time limit on guests' data doesn't run while the
//! call is moving up a long queue (`backlog`). While the cluster is congested, every silence is given the
//! [slack](Peers::slack) too, and so are the time limits of `call`, `call_reliably` and `call_unless_dead`.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join, select, select_ok};
use kelpie_env::{Local, NetError, race};
use kelpie_types::NodeId;

use crate::backlog::{Queue, queue_of};
use crate::detours::Way;
use crate::envelope::Ping;
use crate::liveness::Path;
use crate::{Call, Peers};

const RELAYS_AT_ONCE: usize = 3;
const RETRIES_BY_ANY_WAY: usize = 2;
/// Longer than the network refuses calls for after it has failed to connect.
const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
/// How often a node is looked at during the silence that would end a call to it.
const LOOKS_PER_SILENCE: u32 = 4;
/// A node that has answered nothing for this long is presumed dead. That only decides when to try without it.
const DEAD_AFTER: Duration = Duration::from_secs(2);
/// Or for this long, if it is marked down. It may only be far away, and need a new connection.
const DEAD_AFTER_IF_DOWN: Duration = Duration::from_millis(1250);
/// Even then, each call gives it this long.
const LAST_WORD: Duration = Duration::from_millis(200);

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
    #[error("the node has too many such calls under way")]
    Busy,
}

#[derive(Clone, Copy)]
enum Limit {
    /// The caller has a deadline of its own.
    Strict(Duration),
    /// It is only there to tell that the node has failed.
    WithSlack(Duration),
}

pub(crate) type Outcome<C> = Result<<C as Call>::Reply, CallError>;

impl Peers {
    /// Sends `request` now, and waits up to `patience` for the reply.
    pub fn call<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> impl Future<Output = Outcome<C>> + use<C> {
        self.call_within(to, request, Limit::WithSlack(patience))
    }

    fn call_within<C: Call>(
        &self,
        to: NodeId,
        request: C,
        limit: Limit,
    ) -> impl Future<Output = Outcome<C>> + use<C> {
        // A call that is bound to a link known to be broken says nothing about the node.
        let is_telling = request.may_be_relayed() || !self.is_relayed(to);
        let timing = is_telling.then(|| self.0.promptness.begin(to, C::KIND));
        self.notice_kind(C::KIND as u8);
        let queue = queue_of(to, &request);
        let reply = if to == self.me() {
            self.call_myself(request).left_future()
        } else {
            self.send(self.way_for(to, &request), to, &request, None).right_future()
        };
        self.wait(to, queue, limit, reply).inspect(move |reply| {
            if let Err(error) = reply {
                tracing::trace!(%to, kind = ?C::KIND, %error, "a call failed");
            }
            if let Some(timing) = timing {
                timing.end(matches!(reply, Ok(_) | Err(CallError::Busy)));
            }
        })
    }

    /// Like [`call`](Self::call), for when no other node can stand in: a loss costs far less than `limit`.
    pub fn call_reliably<C: Call>(
        &self,
        to: NodeId,
        request: C,
        limit: Duration,
    ) -> Local<'static, Outcome<C>> {
        let (this, timing) = (self.clone(), self.0.promptness.begin(to, C::KIND));
        self.notice_kind(C::KIND as u8);
        Box::pin(async move {
            let reply = this.call_until_answered(to, request, Limit::WithSlack(limit)).await;
            timing.end(matches!(reply, Ok(_) | Err(CallError::Busy)));
            reply
        })
    }

    /// For a call that is cheap to repeat and answered at once, by a node that no other can stand in for.
    pub async fn call_repeatedly<C: Call>(&self, to: NodeId, request: C, limit: Duration) -> Outcome<C> {
        if to == self.me() {
            return self.call_within(to, request, Limit::Strict(limit)).await;
        }
        let timing = self.0.promptness.begin(to, C::KIND);
        let reply = self.send_repeatedly(self.way_for(to, &request), to, &request, limit);
        let reply = self.wait(to, None, Limit::Strict(limit), reply).await;
        timing.end(reply.is_ok());
        reply
    }

    /// For a call that is long by nature, and says nothing of the node's promptness.
    pub fn call_untimed<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> impl Future<Output = Outcome<C>> {
        self.call_until_answered(to, request, Limit::Strict(patience))
    }

    async fn call_until_answered<C: Call>(&self, to: NodeId, request: C, limit: Limit) -> Outcome<C> {
        let queue = queue_of(to, &request);
        if to == self.me() {
            return self.wait(to, queue, limit, self.call_myself(request)).await;
        }
        if let (Limit::Strict(limit), None) = (limit, queue)
            && self.is_hopeless(to, limit)
        {
            self.rt().sleep(limit).await;
            self.sound(to);
            return Err(CallError::TimedOut);
        }
        self.wait(to, queue, limit, self.send_until_answered(to, &request)).await
    }

    pub(crate) fn way_for(&self, to: NodeId, request: &impl Call) -> Way {
        match self.way_to(to) {
            Way::Relay(_) if !request.may_be_relayed() => Way::Listed,
            way => way,
        }
    }

    /// Waits up to `limit` for the reply, and has another way to the node looked for if there is none.
    fn wait<T, F: Future<Output = Result<T, CallError>>>(
        &self,
        to: NodeId,
        queue: Option<Queue>,
        limit: Limit,
        reply: F,
    ) -> impl Future<Output = F::Output> + use<T, F> {
        let (this, began) = (self.clone(), self.rt().now());
        async move {
            let (rt, backlogs, mut reply) = (this.rt(), &this.0.backlogs, pin!(reply));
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

    /// Like [`call_untimed`](Self::call_untimed), but gives up once the node has answered nothing at all for
    /// `silence`. So a slow answer from a busy node is waited for, and a dead node is not.
    pub async fn call_while_alive<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
        silence: Duration,
    ) -> Outcome<C> {
        // The call may be long by nature, so only the pings count towards the node's silence.
        let (call, silent) = (self.call_untimed(to, request, patience), self.until_silent(to, silence));
        // Boxed, since callers nest these, and each level would multiply their size.
        race(Box::pin(call), Box::pin(silent.map(Err))).await
    }

    /// Like [`call_while_alive`](Self::call_while_alive), for a caller that has no other node to turn to
    /// and won't try again: if it is only the link that is broken, waits for a detour and takes it.
    pub async fn call_by_any_way<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
        silence: Duration,
    ) -> Outcome<C> {
        for _ in 0..RETRIES_BY_ANY_WAY {
            let way = self.way_to(to);
            match self.call_while_alive(to, request.clone(), patience, silence).await {
                Err(error) if self.is_worth_another_try(to, &way, error).await => {}
                reply => return reply,
            }
        }
        self.call_while_alive(to, request, patience, silence).await
    }

    async fn is_worth_another_try(&self, to: NodeId, failed: &Way, error: CallError) -> bool {
        if self.has_other_way(to, failed).await || self.has_outlived_search(to, failed).await {
            return true;
        }
        if error != CallError::Net(NetError::Unreachable) {
            return false;
        }
        // One failure to connect has calls refused for a moment, which is longer than a call's own resending takes.
        self.rt().sleep(RECONNECT_PAUSE).await;
        true
    }

    /// Like [`call_while_alive`](Self::call_while_alive), for a caller that can't wait to learn whether a
    /// link is broken. It goes by way of a few others, in case some of them can't reach the node either,
    /// so the request may be carried out once for each.
    pub async fn call_around_while_alive<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
        silence: Duration,
    ) -> Outcome<C> {
        // First, or the requests of all who wait for a dead node would fill the relays' lanes.
        self.shared_ping(to, Path::Around, silence).await?;
        let silent = async {
            loop {
                self.outwait(to, silence).await;
                self.shared_ping(to, Path::Around, silence).await?;
            }
        };
        race(Box::pin(self.call_around(to, request, patience)), Box::pin(silent)).await
    }

    /// For a node that is marked down, and so gets no detour, from a caller that knows who may still reach it.
    /// The request may be carried out several times.
    pub async fn call_by_way_of<C: Call>(
        &self,
        relays: &[NodeId],
        to: NodeId,
        request: &C,
        patience: Duration,
        silence: Duration,
    ) -> Outcome<C> {
        let ping = async |via| {
            self.ping_by(Way::Relay(via), to, silence).await.then_some(via).ok_or(CallError::TimedOut)
        };
        let others = relays.iter().copied().filter(|via| ![to, self.me()].contains(via));
        let pings: Vec<_> = others.map(|via| Box::pin(ping(via))).collect();
        if pings.is_empty() {
            return Err(NetError::Unreachable.into());
        }
        let via = select_ok(pings).await?.0;
        let silent = async {
            loop {
                self.outwait(to, silence).await;
                ping(via).await?;
            }
        };
        race(Box::pin(self.send_repeatedly(Way::Relay(via), to, request, patience)), Box::pin(silent)).await
    }

    /// For a caller that will take something from the node unless it answers, and so gives it every chance.
    ///
    /// Silence is counted for the node and not for the call. So however many calls meet a dead node, only
    /// the first wait long. The request may be carried out several times.
    pub async fn call_unless_dead<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        timeout: Duration,
    ) -> Outcome<C> {
        let timeout = timeout + 2 * self.slack_for(to);
        // A node whose answers take longer than `LAST_WORD` would otherwise never be heard.
        let patient = async {
            if self.view().is_up(to) {
                self.outwait(to, LAST_WORD).await;
            }
            let pinging = async {
                loop {
                    if !self.0.promptness.answered_within(to, LAST_WORD + self.slack()) {
                        self.0.promptness.note_patient_ping(to);
                        drop(self.shared_ping(to, Path::Usual, DEAD_AFTER));
                    }
                    self.outwait(to, LAST_WORD).await;
                }
            };
            match race(self.call_untimed(to, request.clone(), timeout), pinging).await {
                Err(_) => std::future::pending().await,
                reply => reply,
            }
        };
        race(Box::pin(self.call_until_dead(to, &request, timeout)), Box::pin(patient)).await
    }

    /// Calls again and again, by every way after the first time, until the node answers or seems dead.
    async fn call_until_dead<C: Call + Clone>(
        &self,
        to: NodeId,
        request: &C,
        timeout: Duration,
    ) -> Outcome<C> {
        let deadline = self.rt().now() + timeout;
        let seems_dead = || !self.view().is_up(to) || self.silence(to) >= DEAD_AFTER;
        let mut around = seems_dead();
        loop {
            let left = deadline - self.rt().now();
            let direct = pin!(self.call_while_alive(to, request.clone(), left, LAST_WORD));
            let relayed = pin!(self.call_around_while_alive(to, request.clone(), left, LAST_WORD));
            let is_final = |reply: &Outcome<C>| matches!(reply, Ok(_) | Err(CallError::NoSuchNode));
            let reply = match around {
                false => direct.await,
                true => match select(direct, relayed).await {
                    Either::Left((reply, _)) | Either::Right((reply, _)) if is_final(&reply) => reply,
                    Either::Left((_, relayed)) => relayed.await,
                    Either::Right((_, direct)) => direct.await,
                },
            };
            // Calls with short limits fail for a distant node too, and so would make a silence of its answers.
            let may_be_distant = !self.view().is_up(to)
                && matches!(reply, Err(CallError::TimedOut))
                && self.0.promptness.patient_silence(to) < DEAD_AFTER_IF_DOWN;
            if is_final(&reply) || (around && seems_dead() && !may_be_distant) || self.rt().now() >= deadline
            {
                return reply;
            }
            if std::mem::replace(&mut around, true) {
                // A call that is refused at once hasn't counted towards the silence.
                let _ = join(self.call(to, Ping, LAST_WORD), self.rt().sleep(LAST_WORD / 4)).await;
            }
        }
    }

    /// Whether the node answers within `limit`. It does so at once, however busy its drive is.
    pub async fn ping(&self, node: NodeId, limit: Duration) -> bool {
        self.call_within(node, Ping, Limit::Strict(limit)).await.is_ok()
    }

    /// Waits for `time`, and then for whatever slack the node has by then.
    pub async fn outwait(&self, node: NodeId, time: Duration) {
        self.rt().sleep(time).await;
        if self.is_slow(node) {
            Box::pin(self.sleep_with_slack(node, |slack| slack)).await;
        }
    }

    /// Ends when the node has answered nothing at all for `silence`, by the way that calls take now.
    pub async fn until_silent(&self, node: NodeId, silence: Duration) -> CallError {
        let (way, began) = (self.way_to(node), self.rt().now());
        loop {
            let pause_with = |slack| (silence + slack) / LOOKS_PER_SILENCE;
            match self.slack_for(node) {
                Duration::ZERO => self.rt().sleep(pause_with(Duration::ZERO)).await,
                _ => Box::pin(self.sleep_with_slack(node, pause_with)).await,
            }
            let pause = pause_with(self.slack_for(node));
            // Calls wait longest when nodes are busiest, so they don't each bring pings of their own.
            let is_silent = if self.way_to(node) != way {
                // That the new way works is no help to a call that went by the old one.
                !self.ping_by(way.clone(), node, silence).await
            } else if self.0.promptness.answered_within(node, pause) {
                false
            } else {
                let is_silent = self.rt().now() - began >= pause + silence && self.silence(node) >= silence;
                // One for each look, since a single ping may be lost.
                if !is_silent && !self.0.promptness.pinged_within(node, pause) {
                    self.rt().spawn(self.call(node, Ping, silence).map(drop));
                }
                is_silent
            };
            if is_silent {
                return CallError::TimedOut;
            }
        }
    }

    /// Calls a node by way of a few others at once, and gives the first answer.
    pub(crate) async fn call_around<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> Outcome<C> {
        // A small cluster has few to draw from, and a relay that got several copies at once would only fill up.
        let relays: BTreeSet<_> =
            (0..RELAYS_AT_ONCE).filter_map(|_| self.draw_relay(to, &Way::Listed)).collect();
        if relays.is_empty() {
            return self.call_repeatedly(to, request, patience).await;
        }
        let by_relay = |via| Box::pin(self.send_repeatedly(Way::Relay(via), to, &request, patience));
        Ok(select_ok(relays.into_iter().map(by_relay)).await?.0)
    }
}
