//! What each [`Policy`](crate::Policy) does.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join, select, select_ok};
use kelpie_env::{Local, NetError, race};
use kelpie_types::NodeId;

use crate::detours::Way;
use crate::envelope::Ping;
use crate::timing::{Limit, Path, queue_of};
use crate::{Call, Once, Peers};

const RELAYS_AT_ONCE: usize = 3;
const RETRIES_BY_ANY_WAY: usize = 2;
/// Longer than the network refuses calls for after it has failed to connect.
const RECONNECT_PAUSE: Duration = Duration::from_millis(200);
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

pub type Outcome<C> = Result<<C as Call>::Reply, CallError>;

impl Peers {
    pub(crate) fn call_once<C: Call>(
        &self,
        to: NodeId,
        request: C,
        limit: Limit,
    ) -> impl Future<Output = Outcome<C>> + use<C> {
        // A call that is bound to a link known to be broken says nothing about the node.
        let is_telling = request.may_be_relayed() || !self.is_relayed(to);
        let timing = is_telling.then(|| self.0.timing.begin_call(to, C::KIND));
        self.notice_kind(C::KIND as u8);
        let queue = queue_of(to, C::KIND, request.lane());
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

    pub(crate) fn call_reliably<C: Call>(
        &self,
        to: NodeId,
        request: C,
        limit: Duration,
    ) -> Local<'static, Outcome<C>> {
        let (this, timing) = (self.clone(), self.0.timing.begin_call(to, C::KIND));
        self.notice_kind(C::KIND as u8);
        Box::pin(async move {
            let reply = this.call_until_answered(to, request, Limit::WithSlack(limit)).await;
            timing.end(matches!(reply, Ok(_) | Err(CallError::Busy)));
            reply
        })
    }

    pub(crate) async fn call_repeatedly<C: Call>(
        &self,
        to: NodeId,
        request: C,
        limit: Duration,
    ) -> Outcome<C> {
        if to == self.me() {
            return self.call_once(to, request, Limit::Strict(limit)).await;
        }
        let timing = self.0.timing.begin_call(to, C::KIND);
        let reply = self.send_repeatedly(self.way_for(to, &request), to, &request, limit);
        let reply = self.wait(to, None, Limit::Strict(limit), reply).await;
        timing.end(reply.is_ok());
        reply
    }

    pub(crate) fn call_untimed<C: Call>(
        &self,
        to: NodeId,
        request: C,
        timeout: Duration,
    ) -> impl Future<Output = Outcome<C>> {
        self.call_until_answered(to, request, Limit::Strict(timeout))
    }

    async fn call_until_answered<C: Call>(&self, to: NodeId, request: C, limit: Limit) -> Outcome<C> {
        let queue = queue_of(to, C::KIND, request.lane());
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

    pub(crate) async fn call_while_alive<C: Call>(
        &self,
        to: NodeId,
        request: C,
        timeout: Duration,
        silence: Duration,
    ) -> Outcome<C> {
        // The call may be long by nature, so only the pings count towards the node's silence.
        let (call, silent) = (self.call_untimed(to, request, timeout), self.until_silent(to, silence));
        // Boxed, since callers nest these, and each level would multiply their size.
        race(Box::pin(call), Box::pin(silent.map(Err))).await
    }

    pub(crate) async fn call_by_any_way<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        timeout: Duration,
        silence: Duration,
    ) -> Outcome<C> {
        for _ in 0..RETRIES_BY_ANY_WAY {
            let way = self.way_to(to);
            match self.call_while_alive(to, request.clone(), timeout, silence).await {
                Err(error) if self.is_worth_another_try(to, &way, error).await => {}
                reply => return reply,
            }
        }
        self.call_while_alive(to, request, timeout, silence).await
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

    /// Like [`WhileAlive`](crate::WhileAlive), for a caller that can't wait to learn whether a
    /// link is broken. It goes by way of a few others, in case some of them can't reach the node either,
    /// so the request may be carried out once for each.
    async fn call_around_while_alive<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        timeout: Duration,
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
        race(Box::pin(self.call_around(to, request, timeout)), Box::pin(silent)).await
    }

    pub(crate) async fn call_by_way_of<C: Call>(
        &self,
        relays: &[NodeId],
        to: NodeId,
        request: &C,
        timeout: Duration,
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
        race(Box::pin(self.send_repeatedly(Way::Relay(via), to, request, timeout)), Box::pin(silent)).await
    }

    pub(crate) async fn call_unless_dead<C: Call + Clone>(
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
                    if !self.0.timing.answered_within(to, LAST_WORD + self.slack()) {
                        self.ping_patiently(to, DEAD_AFTER);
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
                && self.patient_silence(to) < DEAD_AFTER_IF_DOWN;
            if is_final(&reply) || (around && seems_dead() && !may_be_distant) || self.rt().now() >= deadline
            {
                return reply;
            }
            if std::mem::replace(&mut around, true) {
                // A call that is refused at once hasn't counted towards the silence.
                let _ = join(self.call(to, Ping.with(Once(LAST_WORD))), self.rt().sleep(LAST_WORD / 4)).await;
            }
        }
    }

    /// Calls a node by way of a few others at once, and gives the first answer.
    pub(crate) async fn call_around<C: Call + Clone>(
        &self,
        to: NodeId,
        request: C,
        timeout: Duration,
    ) -> Outcome<C> {
        // A small cluster has few to draw from, and a relay that got several copies at once would only fill up.
        let relays: BTreeSet<_> =
            (0..RELAYS_AT_ONCE).filter_map(|_| self.draw_relay(to, &Way::Listed)).collect();
        if relays.is_empty() {
            return self.call_repeatedly(to, request, timeout).await;
        }
        let by_relay = |via| Box::pin(self.send_repeatedly(Way::Relay(via), to, &request, timeout));
        Ok(select_ok(relays.into_iter().map(by_relay)).await?.0)
    }
}
