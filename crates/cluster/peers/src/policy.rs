//! How a call is made: which way the request goes, when it is sent again, and when it is given up.
//!
//! | Policy         | Goes by                   | Is sent again | Gives up, besides at its timeout |
//! |----------------|---------------------------|---------------|----------------------------------|
//! | [`Once`]       | the way in use            |               |                                  |
//! | [`Repeated`]   | the way in use            | if it is late |                                  |
//! | [`Reliable`]   | the way in use            | if it is lost |                                  |
//! | [`Untimed`]    | the way in use            | if it is lost |                                  |
//! | [`WhileAlive`] | the way in use            | if it is lost | when pings go unanswered         |
//! | [`AnyWay`]     | that, then a new detour   | if it is lost | the same                         |
//! | [`ByWayOf`]    | one of the given relays   | if it is late | when relayed pings go unanswered |
//! | [`UnlessDead`] | the way in use, then both | if it is lost | after 2 s of silence by every way |
//!
//! Only the first three count towards the node's latency. A timeout on guests' data doesn't run while the call is
//! moving up a long queue. While the cluster is congested, every silence is given slack too, and so are the timeouts
//! of `Once`, `Reliable` and `UnlessDead`.
//!
//! Each kind of call declares its policy with [`policy!`](crate::policy!). A caller with a deadline of its own gives
//! another with [`Call::with`]. Policies are types, so a call's future has room only for what its own policy needs.

use std::time::Duration;

use kelpie_epoch::Nodes;
use kelpie_types::NodeId;

use crate::calls::Outcome;
use crate::timing::Limit;
use crate::{Call, Peers};

pub trait Policy<C: Call>: 'static {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<Self, C>;
}

/// A call, and the policy to make it by.
pub trait Request: 'static {
    type Call: Call;

    fn into_parts(self) -> (Self::Call, impl Policy<Self::Call>);
}

/// See [`Call::with`].
pub struct With<C, P>(pub(crate) C, pub(crate) P);

impl<C: Call, P: Policy<C>> Request for With<C, P> {
    type Call = C;

    fn into_parts(self) -> (C, impl Policy<C>) {
        (self.0, self.1)
    }
}

/// Declares the policy of some kinds of call, as in `policy!(Ask, ReadMark => Once(TIMEOUT))`.
#[macro_export]
macro_rules! policy {
    ($($call:ty),+ => $policy:expr) => {$(
        impl $crate::Request for $call {
            type Call = Self;

            fn into_parts(self) -> (Self, impl $crate::Policy<Self>) {
                (self, $policy)
            }
        }
    )+};
}

impl Peers {
    /// Calls a node, which may be this one. Only [`Once`] sends before the future is first polled.
    pub fn call<R: Request>(
        &self,
        to: NodeId,
        request: R,
    ) -> impl Future<Output = Outcome<R::Call>> + use<R> {
        let (request, policy) = request.into_parts();
        policy.call(self, to, request)
    }
}

/// Sends the request now, and waits this long for the reply.
#[derive(Clone, Copy)]
pub struct Once(pub Duration);

impl<C: Call> Policy<C> for Once {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        peers.call_once(to, request, Limit::WithSlack(self.0))
    }
}

/// For when no other node can stand in: a lost message costs far less than the timeout.
#[derive(Clone, Copy)]
pub struct Reliable(pub Duration);

impl<C: Call> Policy<C> for Reliable {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        peers.call_reliably(to, request, self.0)
    }
}

/// For a call that is cheap to repeat and answered at once, by a node that no other can stand in for.
#[derive(Clone, Copy)]
pub struct Repeated(pub Duration);

impl<C: Call> Policy<C> for Repeated {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        let peers = peers.clone();
        async move { peers.call_repeatedly(to, request, self.0).await }
    }
}

/// For a call that is long by nature, and so says nothing of the node's latency.
#[derive(Clone, Copy)]
pub struct Untimed(pub Duration);

impl<C: Call> Policy<C> for Untimed {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        let peers = peers.clone();
        async move { peers.call_untimed(to, request, self.0).await }
    }
}

/// Like [`Untimed`], but gives up once the node has answered nothing at all for `silence`. So a slow answer from a
/// busy node is waited for, and a dead node is not.
#[derive(Clone, Copy)]
pub struct WhileAlive {
    pub timeout: Duration,
    pub silence: Duration,
}

impl<C: Call> Policy<C> for WhileAlive {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        let peers = peers.clone();
        async move { peers.call_while_alive(to, request, self.timeout, self.silence).await }
    }
}

/// Like [`WhileAlive`], for a caller that has no other node to turn to and won't try again: if it is only the link
/// that is broken, this waits for a detour and takes it.
#[derive(Clone, Copy)]
pub struct AnyWay {
    pub timeout: Duration,
    pub silence: Duration,
}

impl<C: Call + Clone> Policy<C> for AnyWay {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        let peers = peers.clone();
        async move { peers.call_by_any_way(to, request, self.timeout, self.silence).await }
    }
}

/// For a node that is marked down, and so gets no detour, from a caller that knows who may still reach it.
/// The request may be carried out several times.
pub struct ByWayOf {
    pub relays: Nodes,
    pub timeout: Duration,
    pub silence: Duration,
}

impl<C: Call> Policy<C> for ByWayOf {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        let peers = peers.clone();
        async move { peers.call_by_way_of(&self.relays, to, &request, self.timeout, self.silence).await }
    }
}

/// For a caller that will take something from the node unless it answers, and so gives it every chance.
///
/// Silence is counted for the node and not for the call. So however many calls meet a dead node, only the first wait
/// long. The request may be carried out several times.
#[derive(Clone, Copy)]
pub struct UnlessDead(pub Duration);

impl<C: Call + Clone> Policy<C> for UnlessDead {
    fn call(self, peers: &Peers, to: NodeId, request: C) -> impl Future<Output = Outcome<C>> + use<C> {
        let peers = peers.clone();
        async move { peers.call_unless_dead(to, request, self.0).await }
    }
}
