//! Asking whether a node is alive once for that node, however many calls wait for it.

use std::cell::RefCell;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use kelpie_env::Local;
use kelpie_types::{Map, NodeId};

use crate::envelope::Ping;
use crate::{CallError, Peers};

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Path {
    /// The way that calls take now.
    Usual,
    /// A few relays at once. Each keeps a place in its lane for as long as the node is silent.
    Around,
}

type SharedPing = Shared<Local<'static, Result<(), CallError>>>;

#[derive(Default)]
pub(crate) struct PingsUnderWay(RefCell<Map<(NodeId, Path), SharedPing>>);

impl Peers {
    /// Gives the ping that is under way, or sends one. It goes on even if nobody waits for it.
    pub(crate) fn shared_ping(&self, node: NodeId, path: Path, limit: Duration) -> SharedPing {
        let send = || {
            let this = self.clone();
            let ping = async move {
                let outcome = match path {
                    Path::Usual => this.call(node, Ping, limit).await,
                    Path::Around => this.call_around(node, Ping, limit + this.slack()).await,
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
