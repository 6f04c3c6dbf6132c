//! Asking whether a node is alive once for that node, however many calls wait for it.
//!
//! In congestion calls can't tell a dead node from a busy one for a long time. Heartbeats can, so every wait that
//! slack has lengthened is cut short when the node is marked down.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use kelpie_env::{Local, Rt, Signal};
use kelpie_epoch::{State, Views};
use kelpie_types::{Map, NodeId};

use super::Limit;
use crate::detours::Way;
use crate::envelope::Ping;
use crate::{Call, CallError, Once, Peers};

/// How often a node is looked at during the silence that would end a call to it.
const LOOKS_PER_SILENCE: u32 = 4;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Path {
    /// The way that calls take now.
    Usual,
    /// A few relays at once. Each keeps a place in its lane for as long as the node is silent.
    Around,
    /// The direct way, only to time it.
    Sounding,
    /// The direct way, with a large message in each direction.
    Echo,
}

type SharedPing = Shared<Local<'static, Result<(), CallError>>>;

#[derive(Default)]
pub(super) struct PingsUnderWay(RefCell<Map<(NodeId, Path), SharedPing>>);

/// Waits use this signal, since a `watch` wakes one task's calls in a random order, and for every epoch.
pub(super) fn watch_for_deaths(rt: &Rt, mut views: Views) -> Rc<Signal> {
    let signal = Rc::<Signal>::default();
    let (marked_down, mut before) = (signal.clone(), views.borrow_and_update().clone());
    rt.spawn(async move {
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            if before.everybody().any(|member| member.state == State::Up && !view.is_up(member.id)) {
                marked_down.notify();
            }
            before = view;
        }
    });
    signal
}

impl Peers {
    /// Whether the node answers within `limit`. It does so at once, however busy its drive is.
    pub async fn ping(&self, node: NodeId, limit: Duration) -> bool {
        self.call_once(node, Ping, Limit::Strict(limit)).await.is_ok()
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
            } else if self.0.timing.latencies.answered_within(node, pause) {
                false
            } else {
                let is_silent = self.rt().now() - began >= pause + silence && self.silence(node) >= silence;
                // One for each look, since a single ping may be lost.
                if !is_silent && !self.0.timing.latencies.pinged_within(node, pause) {
                    self.rt().spawn(self.call(node, Ping.with(Once(silence))).map(drop));
                }
                is_silent
            };
            if is_silent {
                return CallError::TimedOut;
            }
        }
    }

    /// Pings a node that may only be far away, and so gives it all of `limit`.
    pub(crate) fn ping_patiently(&self, node: NodeId, limit: Duration) {
        self.0.timing.latencies.note_patient_ping(node);
        drop(self.shared_ping(node, Path::Usual, limit));
    }

    /// For how long such pings have gone unanswered.
    pub(crate) fn patient_silence(&self, node: NodeId) -> Duration {
        self.0.timing.latencies.patient_silence(node)
    }

    /// Ends when `node`, which is up, has been marked down. For any other node it never ends.
    pub(super) async fn until_marked_down(&self, node: NodeId) {
        let was_up = self.view().is_up(node);
        self.0.timing.marked_down.until(|| (was_up && !self.view().is_up(node)).then_some(())).await;
    }

    /// Sleeps for as long as `time` makes of the node's slack, which shrinks if it is marked down meanwhile.
    async fn sleep_with_slack(&self, node: NodeId, time: impl Fn(Duration) -> Duration) {
        let (rt, began) = (self.rt(), self.rt().now());
        while rt.deadline(began + time(self.slack_for(node)), self.until_marked_down(node)).await.is_ok() {}
    }

    /// Gives the ping that is under way, or sends one. It goes on even if nobody waits for it.
    pub(crate) fn shared_ping(&self, node: NodeId, path: Path, limit: Duration) -> SharedPing {
        let send = || {
            let this = self.clone();
            let ping = async move {
                let outcome = match path {
                    Path::Usual => this.call(node, Ping.with(Once(limit))).await,
                    Path::Sounding => {
                        let answer = this.rt().timeout(limit, this.send(Way::Listed, node, &Ping, None));
                        answer.await.unwrap_or(Err(CallError::TimedOut))
                    }
                    Path::Echo => this.echo_directly(node, limit).await,
                    Path::Around => {
                        this.call_around(node, Ping, limit + this.slack().min(this.slack_for(node))).await
                    }
                };
                this.0.timing.pings.0.borrow_mut().remove(&(node, path));
                outcome
            };
            let ping = ping.boxed_local().shared();
            self.rt().spawn(ping.clone().map(drop));
            ping
        };
        self.0.timing.pings.0.borrow_mut().entry((node, path)).or_insert_with(send).clone()
    }
}
