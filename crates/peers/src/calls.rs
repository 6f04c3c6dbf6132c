//! The ways to call a node. They differ in which way the request goes, and in when they give up.
//!
//! | Call                      | Goes by                             | Gives up, besides at its time limit |
//! |---------------------------|-------------------------------------|-------------------------------------|
//! | `call`, `call_untimed`    | the way in use                      |                                     |
//! | `call_while_alive`        | the way in use                      | when pings go unanswered            |
//! | `call_by_any_way`         | that, and then a newly found detour | the same                            |
//! | `call_around_while_alive` | a few relays at once                | when relayed pings go unanswered    |
//! | `call_if_relayed`         | the relay in use, or not at all     |                                     |
//!
//! Only `call` counts towards the node's promptness.

use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use kelpie_env::{NetError, race};
use kelpie_types::NodeId;

use crate::detours::Way;
use crate::envelope::Ping;
use crate::{Call, Peers};

const RELAYS_AT_ONCE: usize = 3;
/// How often a node is looked at during the silence that would end a call to it.
const LOOKS_PER_SILENCE: u32 = 4;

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

pub(crate) type Outcome<C> = Result<<C as Call>::Reply, CallError>;

impl Peers {
    /// Sends `request` now, and waits up to `patience` for the reply.
    pub fn call<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> impl Future<Output = Outcome<C>> + use<C> {
        // A call that is bound to a link known to be broken says nothing about the node.
        let is_telling = request.may_be_relayed() || !self.is_relayed(to);
        let timing = is_telling.then(|| self.0.promptness.begin(to, C::KIND));
        self.call_untimed(to, request, patience).inspect(|reply| {
            if let Some(timing) = timing {
                timing.end(reply.is_ok());
            }
        })
    }

    /// Like [`call`](Self::call), for one that is long by nature and says nothing of the node's promptness.
    pub fn call_untimed<C: Call>(
        &self,
        to: NodeId,
        request: C,
        patience: Duration,
    ) -> impl Future<Output = Outcome<C>> + use<C> {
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
    ) -> Outcome<C> {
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
    ) -> Outcome<C> {
        let way = self.way_to(to);
        match self.call_while_alive(to, request.clone(), patience, silence).await {
            Err(_) if self.has_other_way(to, &way).await => {
                self.call_while_alive(to, request, patience, silence).await
            }
            reply => reply,
        }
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
        let silent = async {
            loop {
                self.call_around(to, Ping, silence).await?;
                self.rt().sleep(silence).await;
            }
        };
        race(self.call_around(to, request, patience), silent).await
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

    /// Ends when the node has answered nothing at all for `silence`, by the way that calls take now.
    pub async fn until_silent(&self, node: NodeId, silence: Duration) -> CallError {
        let (way, pause, began) = (self.way_to(node), silence / LOOKS_PER_SILENCE, self.rt().now());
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
                self.call(node, Ping, silence).await.is_err() && self.silence(node) >= silence
            };
            if is_silent {
                return CallError::TimedOut;
            }
        }
    }

    /// Calls a node by way of a few others at once, and gives the first answer.
    async fn call_around<C: Call + Clone>(&self, to: NodeId, request: C, patience: Duration) -> Outcome<C> {
        let by_one_relay = async || {
            let Some(via) = self.draw_relay(to, &Way::Listed) else {
                return self.call(to, request.clone(), patience).await;
            };
            let reply = self.send(Way::Relay(via), to, &request);
            self.rt().timeout(patience, reply).await.unwrap_or(Err(CallError::TimedOut))
        };
        Ok(select_ok((0..RELAYS_AT_ONCE).map(|_| Box::pin(by_one_relay()))).await?.0)
    }
}
