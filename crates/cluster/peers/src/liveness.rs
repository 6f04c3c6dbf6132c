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

use crate::detours::Way;
use crate::envelope::Ping;
use crate::{CallError, Peers};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Path {
    /// The way that calls take now.
    Usual,
    /// A few relays at once. Each keeps a place in its lane for as long as the node is silent.
    Around,
    /// The direct way, only to time it.
    Sounding,
}

type SharedPing = Shared<Local<'static, Result<(), CallError>>>;

#[derive(Default)]
pub(crate) struct PingsUnderWay(RefCell<Map<(NodeId, Path), SharedPing>>);

/// Waits use this signal, since a `watch` wakes one task's calls in a random order, and for every epoch.
pub(crate) fn watch_for_deaths(rt: &Rt, mut views: Views) -> Rc<Signal> {
    let signal = Rc::<Signal>::default();
    let (marked_down, mut before) = (signal.clone(), views.borrow_and_update().clone());
    rt.spawn(async move {
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            if before.members.iter().any(|member| member.state == State::Up && !view.is_up(member.id)) {
                marked_down.notify();
            }
            before = view;
        }
    });
    signal
}

impl Peers {
    /// Ends when `node`, which is up, has been marked down. For any other node it never ends.
    pub(crate) async fn until_marked_down(&self, node: NodeId) {
        let was_up = self.view().is_up(node);
        self.0.marked_down.until(|| (was_up && !self.view().is_up(node)).then_some(())).await;
    }

    /// Sleeps for as long as `time` makes of the node's slack, which shrinks if it is marked down meanwhile.
    pub(crate) async fn sleep_with_slack(&self, node: NodeId, time: impl Fn(Duration) -> Duration) {
        let (rt, began) = (self.rt(), self.rt().now());
        while rt.deadline(began + time(self.slack_for(node)), self.until_marked_down(node)).await.is_ok() {}
    }

    /// Gives the ping that is under way, or sends one. It goes on even if nobody waits for it.
    pub(crate) fn shared_ping(&self, node: NodeId, path: Path, limit: Duration) -> SharedPing {
        let send = || {
            let this = self.clone();
            let ping = async move {
                let outcome = match path {
                    Path::Usual => this.call(node, Ping, limit).await,
                    Path::Sounding => {
                        let answer = this.rt().timeout(limit, this.send(Way::Listed, node, &Ping, None));
                        answer.await.unwrap_or(Err(CallError::TimedOut))
                    }
                    Path::Around => {
                        this.call_around(node, Ping, limit + this.slack().min(this.slack_for(node))).await
                    }
                };
                this.0.pings.0.borrow_mut().remove(&(node, path));
                outcome
            };
            let ping = ping.boxed_local().shared();
            self.rt().spawn(ping.clone().map(drop));
            ping
        };
        self.0.pings.0.borrow_mut().entry((node, path)).or_insert_with(send).clone()
    }
}
