//! The caller's end: putting a request on its way, and opening the reply.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Address, Instant, Lane, Local, Message, NetError, Posted, ReturnAddress};
use kelpie_epoch::View;
use kelpie_types::{EpochId, Lineage, NodeId, codec};

use crate::calls::Outcome;
use crate::detours::Way;
use crate::envelope::{Header, Rejection};
use crate::resending::CallId;
use crate::{Call, CallError, Kind, Peers};

/// How long a message of an unknown era is held, in case this node is about to take that on.
const ADOPTION_WAIT: Duration = Duration::from_secs(1);

type Transmission = Local<'static, Result<Bytes, NetError>>;

impl Peers {
    /// Sends `request` now. The wait for the reply has no limit.
    pub(crate) fn send<C: Call>(
        &self,
        way: Way,
        to: NodeId,
        request: &C,
        id: Option<CallId>,
    ) -> impl Future<Output = Outcome<C>> + use<C> {
        self.count_call(C::KIND);
        // A relay asks after every call that it passes on.
        let id = id.or_else(|| matches!(way, Way::Relay(_)).then(|| self.0.long_calls.next_id()));
        let (lane, message) = (request.lane(), (Header { call: id, ..self.header(C::KIND, to) }, request));
        // That a relay is gone says nothing about the node.
        let absent = if way == Way::Listed { CallError::NoSuchNode } else { NetError::Unreachable.into() };
        let timed_from = (request.is_instant() && way == Way::Listed).then(|| self.rt().now());
        let (address, parts) = match way {
            Way::Listed => (self.listed_address(to), codec::encode_in_parts(&message)),
            Way::Moved(address) => (Some(address), codec::encode_in_parts(&message)),
            Way::Relay(via) => {
                (self.address(via), codec::encode_in_parts(&(self.header(Kind::Relay, via), lane, message)))
            }
        };
        let call = address.map(|address| self.transmit(&address, lane, Message(parts)));
        let this = self.clone();
        async move { this.open_reply::<C>(to, call.ok_or(absent)?.await?, timed_from, absent).await }
    }

    /// The same on the short path, to a member at its listed address.
    pub(crate) fn post<C: Call>(
        &self,
        to: NodeId,
        lane: Lane,
        request: &C,
        id: Option<CallId>,
        back: ReturnAddress,
    ) -> Posted {
        self.count_call(C::KIND);
        let header = Header { call: id, ..self.header(C::KIND, to) };
        let (message, view) = (Message(codec::encode_in_parts(&(header, request))), self.view());
        self.count_bytes(message.size());
        let address = &view.member(to).expect("only a member is called this way").address;
        self.0.network.post(self.rt(), address, lane, message, back)
    }

    /// `absent` is what it means if another node has answered.
    pub(crate) async fn open_reply<C: Call>(
        &self,
        from: NodeId,
        bytes: Bytes,
        timed_from: Option<Instant>,
        absent: CallError,
    ) -> Outcome<C> {
        if let Some(asked_at) = timed_from {
            self.0.timing.note_round_trip(from, asked_at, self.rt().now());
        }
        match codec::decode_shared::<Result<(EpochId, C::Reply), Rejection>>(&bytes) {
            Ok(Ok((epoch, reply))) => {
                self.catch_up();
                self.notice_epoch(epoch, from);
                let is_known = self.view().lineage(epoch).is_same_history();
                // Boxed, since every call would otherwise carry this rare wait's state.
                let counts = is_known || Box::pin(self.is_of_this_history(epoch)).await;
                let counts = counts && self.may_trust(C::KIND, epoch);
                if counts { Ok(reply) } else { Err(NetError::Unreachable.into()) }
            }
            Ok(Err(Rejection::WrongNode)) => Err(absent),
            Ok(Err(Rejection::Busy)) => Err(CallError::Busy),
            Ok(Err(Rejection::NoWay)) => Err(NetError::Unreachable.into()),
            Ok(Err(Rejection::Unreadable)) | Err(_) => Err(CallError::Rejected),
        }
    }

    /// A reply that [`open_reply`](Self::open_reply) would give without waiting. All else is left to that.
    pub(crate) fn open_plain_reply<C: Call>(&self, from: NodeId, bytes: &Bytes) -> Option<C::Reply> {
        let (epoch, reply) = codec::decode_shared::<Result<(EpochId, _), Rejection>>(bytes).ok()?.ok()?;
        self.catch_up();
        let counts = self.view().lineage(epoch).is_same_history() && self.may_trust(C::KIND, epoch);
        counts.then(|| self.notice_epoch(epoch, from)).map(|()| reply)
    }

    /// Of a reply that was made in this node's history.
    fn may_trust(&self, kind: Kind, epoch: EpochId) -> bool {
        !self.0.membership.disputes(epoch) && !self.is_unsafe_reply(kind, epoch.number)
    }

    fn header(&self, kind: Kind, to: NodeId) -> Header {
        let view = self.0.views.borrow();
        Header {
            kind: kind as u8,
            cluster: view.cluster,
            epoch: view.id(),
            from: self.me(),
            to,
            call: None,
            newest_format: kelpie_epoch::NEWEST_FORMAT,
        }
    }

    fn listed_address(&self, node: NodeId) -> Option<Address> {
        self.0.views.borrow().member(node).map(|member| member.address.clone())
    }

    /// Where to reach the node without a relay.
    pub(crate) fn address(&self, node: NodeId) -> Option<Address> {
        match self.way_to(node) {
            Way::Moved(address) => Some(address),
            Way::Listed | Way::Relay(_) => self.listed_address(node),
        }
    }

    pub(crate) fn transmit(&self, to: &Address, lane: Lane, message: Message) -> Transmission {
        self.count_bytes(message.size());
        self.0.network.call(to, lane, message)
    }

    /// Waits a moment if `epoch` may be of a new era.
    pub(crate) async fn is_of_this_history(&self, epoch: EpochId) -> bool {
        let may_be_news =
            |view: Rc<View>| view.lineage(epoch) == Lineage::Unknown && view.number < epoch.number;
        // It polls, since a `watch` wakes one task's calls in a random order, and a seed would stop replaying.
        let (deadline, mut pause) = (self.rt().now() + ADOPTION_WAIT, Duration::from_millis(1));
        while may_be_news(self.view()) && self.rt().now() < deadline {
            self.rt().sleep(pause).await;
            pause = (2 * pause).min(ADOPTION_WAIT / 20);
        }
        self.view().lineage(epoch).is_same_history()
    }

    /// Has the membership fetch the epoch that `from` has, if that may be newer.
    pub(crate) fn notice_epoch(&self, epoch: EpochId, from: NodeId) {
        let view = self.view();
        let lineage = view.lineage(epoch);
        if lineage == Lineage::Ahead && view.member(from).is_some() {
            self.0.ahead.borrow_mut().insert(from, epoch.number);
        } else {
            self.0.ahead.borrow_mut().remove(&from);
        }
        if matches!(lineage, Lineage::Ahead | Lineage::Unknown) {
            // A relay has heard of the epoch too, and can be asked for it.
            let from = if let Way::Relay(via) = self.way_to(from) { via } else { from };
            // A sender that joined after our epoch has no address that we know.
            let source = self.address(from).or_else(|| view.voters.iter().find_map(|&id| self.address(id)));
            if let Some(source) = source {
                self.0.membership.heard_of(epoch, &source);
            }
        }
    }
}
