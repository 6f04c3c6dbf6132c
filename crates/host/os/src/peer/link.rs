//! The calls that wait on one connection.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use kelpie_env::{Bound, CallQueue, Lane, Message, NetError, ReturnAddress, Rt};
use rustc_hash::FxHashMap;

use super::Channel;
use super::frame::{ABORT, Decoder, Frame, POLL};
use super::segment::Piece;
use super::streams::Streams;
use super::wire::Recipient;

pub struct Link {
    pub requests: Streams,
    /// For the lanes that have a reply half received.
    replies: Vec<(Lane, Decoder)>,
    calls: FxHashMap<u64, Awaited>,
    undelivered: VecDeque<(ReturnAddress, Result<Bytes, NetError>)>,
    last_call: u64,
    /// Ticks since the last call began, if the connection is to be closed once it is idle.
    pub idle_ticks: Option<u32>,
    failure: Option<NetError>,
}

struct Awaited {
    lane: Lane,
    caller: Caller,
}

enum Caller {
    /// A [`Call`], with its waker once it has been polled.
    Future(Option<Waker>),
    /// The same, once it has its outcome. It takes that.
    Answered(Option<Result<Bytes, NetError>>),
    Inbox(ReturnAddress),
}

/// A link, as its calls and its connection share it.
pub struct SharedLink(pub RefCell<Link>);

impl SharedLink {
    /// Hands on the outcomes of posted calls. Their inboxes may make calls on this very link.
    pub fn deliver(&self) {
        loop {
            let Some((back, outcome)) = self.0.borrow_mut().undelivered.pop_front() else { return };
            back.deliver(outcome);
        }
    }
}

impl CallQueue for SharedLink {
    fn withdraw(&self, call: u64) {
        let link = &mut *self.0.borrow_mut();
        if let Some(Awaited { lane, caller: Caller::Future(_) | Caller::Inbox(_) }) = link.calls.remove(&call)
        {
            let outbox = link.requests.outbox(lane);
            if !outbox.withdraw(call) {
                outbox.push_abort(call);
            }
        }
    }
}

impl Link {
    pub fn new(channel: Channel) -> Self {
        Self {
            requests: Streams::of_requests(channel),
            replies: Vec::new(),
            calls: FxHashMap::default(),
            undelivered: VecDeque::new(),
            last_call: 0,
            idle_ticks: None,
            failure: None,
        }
    }

    /// Queues a request, and gives its number. Its outcome goes to a [`Call`], unless it is [redirected](Self::redirect).
    pub fn begin(&mut self, rt: &Rt, lane: Lane, request: Message) -> Result<u64, NetError> {
        if let Some(failure) = self.failure {
            return Err(failure);
        }
        if self.requests.weight(lane) >= rt.bounds().queue_bytes(lane) {
            rt.reached(Bound::LaneQueue);
            return Err(NetError::Congested);
        }
        let number = self.last_call + 1;
        let hint = if lane == Lane::Guest && kelpie_event_loop::is_polling() { POLL } else { 0 };
        if let Err(error) = self.requests.outbox(lane).push(number | hint, request) {
            tracing::warn!(%error, ?lane, "a request was not sent");
            rt.reached(Bound::MessageBytes);
            return Err(NetError::TooLarge);
        }
        self.idle_ticks = self.idle_ticks.and(Some(0));
        self.last_call = number;
        self.calls.insert(number, Awaited { lane, caller: Caller::Future(None) });
        Ok(number)
    }

    /// For a call that has just begun.
    pub fn redirect(&mut self, call: u64, back: ReturnAddress) {
        self.calls.get_mut(&call).expect("it has just been listed").caller = Caller::Inbox(back);
    }

    fn answer(&mut self, frame: Frame) {
        let outcome = if frame.call & ABORT == 0 { Ok(frame.body) } else { Err(NetError::TooLarge) };
        self.end(frame.call & !ABORT, outcome);
    }

    /// Only a call's first outcome counts.
    fn end(&mut self, call: u64, outcome: Result<Bytes, NetError>) {
        let Entry::Occupied(mut entry) = self.calls.entry(call) else { return };
        match std::mem::replace(&mut entry.get_mut().caller, Caller::Answered(None)) {
            Caller::Inbox(back) => {
                entry.remove();
                self.undelivered.push_back((back, outcome));
            }
            Caller::Future(task) => {
                entry.get_mut().caller = Caller::Answered(Some(outcome));
                task.into_iter().for_each(Waker::wake);
            }
            answered @ Caller::Answered(_) => entry.get_mut().caller = answered,
        }
    }

    pub fn tick(&mut self) {
        self.requests.probe_closed_windows();
        if self.calls.is_empty() {
            self.calls.shrink_to_fit();
            self.requests.shrink();
            self.replies.shrink_to_fit();
            self.undelivered.shrink_to_fit();
            self.idle_ticks = self.idle_ticks.map(|ticks| ticks + 1);
        }
    }

    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub fn fail(&mut self, error: NetError) {
        self.failure = Some(error);
        self.requests.clear();
        self.replies = Vec::new();
        Vec::from_iter(self.calls.keys().copied()).into_iter().for_each(|call| self.end(call, Err(error)));
    }
}

impl Recipient for Link {
    fn receive(&mut self, _: &Context, piece: Piece) -> io::Result<()> {
        match piece {
            Piece::Credit(lane, bytes) => self.requests.add_credit(lane, bytes),
            Piece::Data(lane, mut bytes) => {
                let begun = self.replies.iter().position(|&(other, _)| other == lane);
                let mut decoder = begun.map(|index| self.replies.swap_remove(index).1).unwrap_or_default();
                while let Some(frame) = decoder.decode(&mut bytes).map_err(io::Error::other)? {
                    self.answer(frame);
                }
                self.replies.extend(decoder.has_begun().then_some((lane, decoder)));
            }
        }
        Ok(())
    }

    fn decoder(&mut self, _: &Context, lane: Lane) -> Option<&mut Decoder> {
        self.replies.iter_mut().find(|(other, _)| *other == lane).map(|(_, decoder)| decoder)
    }
}

pub struct Call {
    pub link: Rc<SharedLink>,
    pub number: u64,
}

impl Future for Call {
    type Output = Result<Bytes, NetError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let link = &mut *self.link.0.borrow_mut();
        match &mut link.calls.get_mut(&self.number).expect("a call is listed until it is dropped").caller {
            Caller::Answered(outcome) => Poll::Ready(outcome.take().expect("it isn't polled after its end")),
            caller => {
                *caller = Caller::Future(Some(context.waker().clone()));
                Poll::Pending
            }
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.link.withdraw(self.number);
    }
}
