//! The requests on one lane of one connection: letting them in while there is room, and running a task for each
//! that the service doesn't take on by itself.
//!
//! Limits are checked between TLS records, so a lane can pass them by one record and the message that it ends.
//! A request that is longer than one read must claim room before the rest of it is let in.
//! A cancellable request is dropped when its caller aborts it, or the connection ends.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::task::Context;

use futures::future::AbortHandle;
use kelpie_env::{Bound, Bounds, Lane, Message, Outlet, REQUEST_OVERHEAD, ReplyTo};
use rustc_hash::FxHashMap;
use tokio::task::spawn_local;

use super::dispatch::Handler;
use super::frame::{ABORT, Decoder, Frame, POLL};
use super::record::PLAINTEXT_SIZE_MAX;
use super::room::{Claim, Room, Waiter};
use super::streams::Streams;
use super::wire::STEP_SIZE;
use super::{Channel, LANES};
use crate::polling;
use crate::runtime::reached;

/// A lane lets no request in while it has this many bytes of replies unsent.
const UNSENT_MAX: usize = 4 << 20;
/// The bytes of long requests that may be on their way in, on each lane.
const ARRIVING_MAX: usize = 8 << 20;

/// What all of a thread's connections share on one lane.
#[derive(Clone)]
pub struct Rooms {
    running: Rc<Room>,
    arriving: Rc<Room>,
}

impl Rooms {
    pub fn new(lane: Lane) -> Self {
        Self { running: Room::new(Bounds::STANDARD.work_bytes(lane)), arriving: Room::new(ARRIVING_MAX) }
    }
}

/// What a connection shares with its requests' tasks.
pub struct Caller {
    pub replies: RefCell<Streams>,
    has_gone: Cell<bool>,
    running: [Cell<usize>; LANES.len()],
    /// Those of the running requests that are cancellable, by their numbers.
    cancellable: RefCell<FxHashMap<u64, AbortHandle>>,
}

impl Caller {
    pub fn new(channel: Channel) -> Rc<Self> {
        let (has_gone, running, cancellable) = Default::default();
        Rc::new(Self { replies: RefCell::new(Streams::of_replies(channel)), has_gone, running, cancellable })
    }

    /// Ends a request, with its reply unless it was cancelled.
    fn finish(&self, lane: Lane, call: u64, reply: Option<Message>) {
        self.running[lane as usize].update(|running| running - 1);
        if self.has_gone.get() {
            return;
        }
        // This wakes the connection even without a reply, since it may be waiting for this request's place.
        let mut replies = self.replies.borrow_mut();
        let outbox = replies.outbox(lane);
        if let Some(Err(error)) = reply.map(|reply| outbox.push(call, reply)) {
            tracing::warn!(%error, "a reply was not sent");
            reached(Bound::MessageBytes);
            outbox.push_abort(call);
        }
    }

    pub fn disconnect(&self) {
        self.has_gone.set(true);
        self.replies.borrow_mut().clear();
        self.cancellable.take().values().for_each(AbortHandle::abort);
    }
}

/// Ends the requests of one lane of a connection.
struct Exit {
    lane: Lane,
    caller: Rc<Caller>,
    running: Rc<Room>,
}

impl Exit {
    fn finish(&self, call: u64, request_size: usize, reply: Option<Message>) {
        // First, so that the room goes to those who waited before this caller's connection wakes.
        self.running.release(request_size + REQUEST_OVERHEAD);
        self.caller.finish(self.lane, call, reply);
    }
}

impl Outlet for Exit {
    fn reply(&self, call: u64, request_size: usize, reply: Message) {
        self.finish(call, request_size, Some(reply));
    }
}

pub struct Inbound {
    pub lane: Lane,
    handler: Handler,
    caller: Rc<Caller>,
    rooms: Rooms,
    exit: Rc<Exit>,
    waiter: Waiter,
    decoder: Decoder,
    claim: Option<Claim>,
    /// What has been read, but not let in.
    held: VecDeque<u8>,
    /// What has been let in since the caller was last given credit.
    pub admitted: usize,
}

impl Inbound {
    pub fn new(lane: Lane, handler: Handler, caller: Rc<Caller>, rooms: Rooms) -> Self {
        let (waiter, claim, held) = Default::default();
        let has_staged_writes = matches!(lane, Lane::HolderBulk | Lane::Surge);
        let decoder = if has_staged_writes { Decoder::for_drive() } else { Decoder::default() };
        let exit = Rc::new(Exit { lane, caller: caller.clone(), running: rooms.running.clone() });
        Self { lane, handler, caller, rooms, exit, waiter, decoder, claim, held, admitted: 0 }
    }

    pub fn held_bytes(&self) -> usize {
        self.held.len()
    }

    pub fn has_claim(&self) -> bool {
        self.claim.is_some()
    }

    pub fn is_backed_up(&self) -> bool {
        self.caller.replies.borrow().weight(self.lane) >= UNSENT_MAX
    }

    /// Unless the next bytes would be held.
    pub fn decoder(&mut self, context: &Context) -> Option<&mut Decoder> {
        (self.held.is_empty() && self.find_room(context)).then_some(&mut self.decoder)
    }

    pub fn receive(&mut self, context: &Context, bytes: &[u8]) -> io::Result<()> {
        if self.held.is_empty() && self.find_room(context) {
            return self.admit(bytes);
        }
        self.held.extend(bytes);
        Ok(())
    }

    /// Lets in what was held, as far as there is room by now.
    pub fn resume(&mut self, context: &Context) -> io::Result<()> {
        let mut held = std::mem::take(&mut self.held);
        while !held.is_empty() {
            if !self.find_room(context) {
                self.held = held;
                break;
            }
            let (first, _) = held.as_slices();
            let length = first.len().min(PLAINTEXT_SIZE_MAX);
            self.admit(&first[..length])?;
            held.drain(..length);
        }
        Ok(())
    }

    /// Fails if a long request has stopped arriving, and stands in others' way.
    pub fn follow_claim(&mut self, ticked: bool) -> io::Result<()> {
        match (&mut self.claim, self.decoder.unfinished()) {
            (Some(claim), Some(request)) if self.held.is_empty() => claim.follow(request, ticked),
            _ => Ok(()),
        }
    }

    /// Whether more may be let in. Whatever changes a no also wakes the task.
    /// A long request that has begun to arrive gets its claim here.
    fn find_room(&mut self, context: &Context) -> bool {
        if self.is_backed_up() {
            return false;
        }
        if self.caller.running[self.lane as usize].get() >= Bounds::STANDARD.requests_per_peer {
            reached(Bound::RequestsPerPeer);
            return false;
        }
        if self.rooms.running.is_full(&self.waiter, context) {
            reached(Bound::LaneWork);
            return false;
        }
        if self.claim.is_none()
            && let Some(request) = self.decoder.unfinished().filter(|request| request.length > STEP_SIZE)
        {
            if self.rooms.arriving.is_full(&self.waiter, context) {
                return false;
            }
            self.claim = Some(Claim::new(&self.rooms.arriving, request));
        }
        true
    }

    fn admit(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        self.admitted += bytes.len();
        while let Some(request) = self.decoder.decode(&mut bytes).map_err(io::Error::other)? {
            self.claim = None;
            self.start(request);
        }
        Ok(())
    }

    fn start(&self, Frame { call, body }: Frame) {
        let caller = &self.caller;
        if call & ABORT != 0 {
            caller.cancellable.borrow().get(&(call & !ABORT)).into_iter().for_each(AbortHandle::abort);
            return;
        }
        if call & POLL != 0 {
            polling::expect_another_call();
        }
        let (call, request_size) = (call & !POLL, body.len());
        self.rooms.running.charge(request_size + REQUEST_OVERHEAD);
        caller.running[self.lane as usize].update(|running| running + 1);
        if let Handler::Here(service) = &self.handler
            && service.take(&body, ReplyTo { outlet: self.exit.clone(), call, request_size }).is_ok()
        {
            return;
        }
        let ((reply, cancellation), exit) = (self.handler.start(body), self.exit.clone());
        let is_listed = cancellation.is_some();
        caller.cancellable.borrow_mut().extend(cancellation.map(|handle| (call, handle)));
        spawn_local(async move {
            let reply = reply.await;
            if is_listed {
                exit.caller.cancellable.borrow_mut().remove(&call);
            }
            if reply.is_none() {
                reached(Bound::CancelledCalls);
            }
            exit.finish(call, request_size, reply);
        });
    }
}
