//! Sending a call to another node, and by way of a third as well while the direct link seems broken.
//!
//! With three voters, a decision needs them all. If one is emptied and the link between the other two is
//! broken, the only way between them is through the emptied one, which isn't a member until they have decided.
//! So `peers` can't help, and any node that has an epoch of this cluster passes these calls on.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::select_ok;
use kelpie_env::{Address, Bound, Instant, Lane, NetError, race};
use kelpie_epoch::State;
use kelpie_types::codec;
use tokio::sync::oneshot;

use crate::SERVICE;
use crate::node::{CALL_LIMIT, Node};
use crate::wire::{Answer, Ask, Envelope, Sender};

/// No call that may be relayed waits for longer.
const RELAY_TIMEOUT: Duration = Duration::from_secs(5);
/// A call that has been passed on this long ago may be lost, and gives its place to a new one if there is no other.
/// Some copy of each probe comes later than this.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(1);
/// The last draw may be of a silent relay, which may be back. A wish that goes to a dead one leaves its voter without it
/// for seconds, so that must be rare even if half of them are dead.
const RELAY_DRAWS: usize = 6;
/// Few nodes are called, so this many are reached only if addresses keep changing.
const UNANSWERED_MAX: usize = 1024;

/// The addresses at which the last direct call failed.
pub type Unanswered = BTreeSet<Address>;
/// The calls that are being passed on, oldest first.
pub type Relaying = Vec<Place>;

/// It lapses with its call, and dropping it ends the call.
pub struct Place {
    to: Address,
    taken_at: Instant,
    holder: oneshot::Sender<()>,
}

impl Node {
    /// Gives the encoded reply.
    pub async fn send(self: &Rc<Self>, to: &Address, body: Ask, limit: Duration) -> Result<Bytes, NetError> {
        let (lane, may_be_relayed) = (body.lane(), body.may_be_relayed());
        let request = self.encode(body);
        if !may_be_relayed {
            return self.transmit(to, lane, request, limit).await;
        }
        let relay = self.unanswered.borrow().contains(to).then(|| self.draw_relay(to)).flatten();
        let direct = self.transmit_and_note(to, lane, request.clone(), limit);
        let Some(relay) = relay else { return direct.await };
        let relayed = self.transmit_and_note(
            &relay,
            Lane::Synced,
            self.encode(Ask::Relay { to: to.clone(), request }),
            limit,
        );
        let relayed = relayed.map(|reply| match self.open_envelope(&reply?) {
            Some(Envelope { body: Answer::Relayed(Some(reply)), .. }) => Ok(reply),
            _ => Err(NetError::Unreachable),
        });
        Ok(select_ok([direct.boxed_local(), relayed.boxed_local()]).await?.0)
    }

    /// Who answers `relay` at the address `to`.
    pub async fn greet_by_way_of(self: &Rc<Self>, relay: &Address, to: &Address) -> Option<Sender> {
        let call = Ask::Relay { to: to.clone(), request: self.encode(Ask::Hello) };
        let Answer::Relayed(Some(reply)) = self.ask(relay, call, CALL_LIMIT).await.ok()?.body else {
            return None;
        };
        self.open_envelope::<Answer>(&reply).map(|reply| reply.from)
    }

    /// Passes a request on, always directly, so that none can go round in circles.
    pub async fn relay(&self, to: &Address, request: Bytes) -> Answer {
        let Some(displaced) = self.admit_relay(to) else { return Answer::Relayed(None) };
        let reply = self.transmit(to, Lane::Synced, request, RELAY_TIMEOUT).map(Result::ok);
        Answer::Relayed(race(reply, displaced.map(|_| None)).await)
    }

    /// Calls for a silent address would otherwise fill this node's lane, and its own votes wouldn't be heard.
    fn admit_relay(&self, to: &Address) -> Option<oneshot::Receiver<()>> {
        let (mut relaying, rt) = (self.relaying.borrow_mut(), &self.env.rt);
        relaying.retain(|place| !place.holder.is_closed());
        if relaying.iter().filter(|place| place.to == *to).count() >= rt.bounds().long_calls {
            rt.reached(Bound::LongCalls);
            let is_stale = |place: &Place| place.to == *to && rt.now() - place.taken_at >= PLACE_KEPT_FOR;
            let stale = relaying.iter().position(is_stale)?;
            relaying.remove(stale);
        }
        let (holder, displaced) = oneshot::channel();
        relaying.push(Place { to: to.clone(), taken_at: rt.now(), holder });
        Some(displaced)
    }

    fn encode(&self, body: Ask) -> Bytes {
        let from = if matches!(body, Ask::Hello) { self.sender_for_strangers() } else { self.sender() };
        codec::encode(&(SERVICE, Envelope { from, body }))
    }

    async fn transmit(
        &self,
        to: &Address,
        lane: Lane,
        request: Bytes,
        limit: Duration,
    ) -> Result<Bytes, NetError> {
        let call = self.env.network.call(to, lane, request.into());
        self.env.rt.timeout(limit, call).await.unwrap_or(Err(NetError::Unreachable))
    }

    /// The call has a task of its own, so that its outcome is noted even if the caller stops waiting.
    fn transmit_and_note(
        self: &Rc<Self>,
        to: &Address,
        lane: Lane,
        request: Bytes,
        limit: Duration,
    ) -> impl Future<Output = Result<Bytes, NetError>> + use<> {
        let ((sender, receiver), node, to) = (oneshot::channel(), self.clone(), to.clone());
        self.env.rt.spawn(async move {
            let reply = node.transmit(&to, lane, request, limit).await;
            let mut unanswered = node.unanswered.borrow_mut();
            if reply.is_ok() {
                unanswered.remove(&to);
            } else if unanswered.insert(to) && unanswered.len() > UNANSWERED_MAX {
                unanswered.clear();
            }
            let _ = sender.send(reply);
        });
        receiver.map(|reply| reply.unwrap_or(Err(NetError::Unreachable)))
    }

    /// A member, a node that is asking to be one, or one whose era this node must ask the others about.
    /// Those that have lately answered are the likelier.
    fn draw_relay(&self, to: &Address) -> Option<Address> {
        let ledger = self.ledger();
        let members = ledger.members.iter().filter(|member| member.state != State::Out);
        let mut possible: Vec<_> = members.map(|member| self.address_of(member)).collect();
        possible.extend(self.agenda.borrow().applicants());
        // An epoch from before that era may have only its old address.
        let contender = self.encounters.borrow().contender_address();
        possible.extend(contender.filter(|address| !possible.contains(address)));
        possible.retain(|address| address != to && *address != self.config.address);
        let draw = || possible.get(self.env.rt.random() as usize % possible.len().max(1)).cloned();
        let has_answered = |address: &Address| !self.unanswered.borrow().contains(address);
        (1..RELAY_DRAWS).find_map(|_| draw().filter(has_answered)).or_else(draw)
    }
}
