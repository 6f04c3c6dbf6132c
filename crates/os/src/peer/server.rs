//! The answering end: reads one thread's connections, and runs a task for each request.
//!
//! Work is bounded by not reading, so the pressure reaches the caller's queue. Limits are checked
//! between reads, and a connection can pass them by one read and the message that it ends.
//! A request that is longer than one read must claim room before the rest of it is read.
//! A cancellable request is dropped when its caller aborts it, or the connection ends.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::AbortHandle;
use kelpie_env::{Bound, Bounds, Lane, Message, REQUEST_OVERHEAD};
use rustc_hash::FxHashMap;
use rustls::ServerConnection;
use tokio::task::spawn_local;

use super::LANES;
use super::dispatch::Handler;
use super::frame::{ABORT, Frame};
use super::outbox::Outbox;
use super::room::{Claim, Room, Waiter};
use super::ticker::{Ticker, ticks};
use super::wire::{STEP_SIZE, Wire};
use crate::runtime::reached;

/// One connection isn't read while it has this many bytes of replies unsent.
const UNSENT_MAX: usize = 4 << 20;
/// A caller that leaves that many bytes untouched for this long is frozen, and is cut off to free them.
const STALLED_TICKS_MAX: u32 = ticks(Duration::from_secs(5));

/// The bytes of long requests that may be on their way in, on each lane.
const ARRIVING_MAX: usize = 64 << 20;

pub struct Server {
    handler: Handler,
    lanes: [Rooms; LANES.len()],
    ticker: Rc<Ticker>,
}

/// What all the connections on one lane share.
#[derive(Clone)]
struct Rooms {
    running: Rc<Room>,
    arriving: Rc<Room>,
}

/// What a connection shares with its requests' tasks.
struct Caller {
    /// `None` once the connection has ended.
    replies: RefCell<Option<Outbox>>,
    running: Cell<usize>,
    /// Those of the running requests that are cancellable, by their numbers.
    cancellable: RefCell<FxHashMap<u64, AbortHandle>>,
}

impl Caller {
    /// Ends a request, with its reply unless it was cancelled.
    fn finish(&self, call: u64, reply: Option<Message>) {
        self.running.update(|running| running - 1);
        let Some(replies) = &mut *self.replies.borrow_mut() else { return };
        match reply.map(|reply| replies.push(call, reply)) {
            Some(Ok(())) => {}
            Some(Err(error)) => {
                tracing::warn!(%error, "a reply was not sent");
                reached(Bound::MessageBytes);
                replies.push_abort(call);
            }
            // The connection may have stopped reading for want of this request's place.
            None => replies.wake_writer(),
        }
    }
}

struct Connection {
    wire: Box<Wire>,
    caller: Rc<Caller>,
    rooms: Rooms,
    waiter: Waiter,
    claim: Option<Claim>,
    tick: Option<u64>,
    stalled_ticks: u32,
}

impl Server {
    pub fn new(handler: Handler) -> Rc<Self> {
        let lanes = LANES.map(|lane| Rooms {
            running: Room::new(Bounds::STANDARD.work_bytes(lane)),
            arriving: Room::new(ARRIVING_MAX),
        });
        Rc::new(Self { handler, lanes, ticker: Rc::default() })
    }

    /// Answers a connection's calls in the background.
    pub fn serve(self: &Rc<Self>, socket: TcpStream, tls: ServerConnection, lane: Lane, from: SocketAddr) {
        let wire = tokio::net::TcpStream::from_std(socket).and_then(|socket| Wire::new(socket, tls.into()));
        let (this, wire) = (self.clone(), wire.map(Box::new));
        spawn_local(async move {
            let error = match wire {
                Ok(wire) => this.run(wire, lane).await,
                Err(error) => error,
            };
            tracing::debug!(%from, %error, "a caller's connection ended");
        });
    }

    async fn run(&self, wire: Box<Wire>, lane: Lane) -> io::Error {
        let mut connection = Connection {
            wire,
            caller: Rc::new(Caller {
                replies: RefCell::new(Some(Outbox::default())),
                running: Cell::new(0),
                cancellable: RefCell::default(),
            }),
            rooms: self.lanes[lane as usize].clone(),
            waiter: Waiter::default(),
            claim: None,
            tick: None,
            stalled_ticks: 0,
        };
        let error = poll_fn(|context| match self.step(context, &mut connection) {
            Ok(()) => Poll::Pending,
            Err(error) => Poll::Ready(error),
        });
        let error = error.await;
        connection.caller.replies.take();
        connection.caller.cancellable.take().values().for_each(AbortHandle::abort);
        error
    }

    fn step(&self, context: &mut Context, connection: &mut Connection) -> io::Result<()> {
        let ticked = self.ticker.ticked(&mut connection.tick, context);
        let backed_up = connection.send_replies(context, ticked)?;
        // Whatever lifts one of these conditions also wakes this task.
        if backed_up || !connection.find_room(context) {
            return Ok(());
        }
        let Connection { wire, caller, rooms, claim, .. } = connection;
        wire.receive(context, |request| {
            *claim = None;
            self.start(request, &rooms.running, caller.clone());
        })?;
        claim.as_mut().zip(wire.unfinished()).map_or(Ok(()), |(claim, request)| claim.follow(request, ticked))
    }

    fn start(&self, Frame { call, body }: Frame, room: &Rc<Room>, caller: Rc<Caller>) {
        if call & ABORT != 0 {
            return caller
                .cancellable
                .borrow()
                .get(&(call & !ABORT))
                .into_iter()
                .for_each(AbortHandle::abort);
        }
        let share = room.take(body.len() + REQUEST_OVERHEAD);
        caller.running.update(|running| running + 1);
        let (reply, cancellation) = self.handler.start(body);
        let is_listed = cancellation.is_some();
        caller.cancellable.borrow_mut().extend(cancellation.map(|handle| (call, handle)));
        spawn_local(async move {
            let reply = reply.await;
            if is_listed {
                caller.cancellable.borrow_mut().remove(&call);
            }
            if reply.is_none() {
                reached(Bound::CancelledCalls);
            }
            // First, so that the room goes to those who waited before this caller's connection wakes.
            drop(share);
            caller.finish(call, reply);
        });
    }
}

impl Connection {
    /// Says whether too many are still unsent. Fails if the path has died, or the caller is frozen.
    fn send_replies(&mut self, context: &mut Context, ticked: bool) -> io::Result<bool> {
        let mut replies = self.caller.replies.borrow_mut();
        let replies = replies.as_mut().expect("only this task ends the connection");
        replies.set_writer(context.waker());
        let sent = self.wire.send(context, replies)?;
        let backed_up = replies.weight() >= UNSENT_MAX;
        if sent > 0 || !backed_up {
            self.stalled_ticks = 0;
        }
        if ticked {
            self.wire.inspect()?;
            replies.shrink();
            self.stalled_ticks += 1;
        }
        if self.stalled_ticks > STALLED_TICKS_MAX { Err(ErrorKind::TimedOut.into()) } else { Ok(backed_up) }
    }

    /// Whether the socket may be read. A long request that has begun to arrive gets its claim here.
    fn find_room(&mut self, context: &Context) -> bool {
        if self.caller.running.get() >= Bounds::STANDARD.requests_per_peer {
            reached(Bound::RequestsPerPeer);
            return false;
        }
        if self.rooms.running.is_full(&self.waiter, context) {
            reached(Bound::LaneWork);
            return false;
        }
        if self.claim.is_none()
            && let Some(request) = self.wire.unfinished().filter(|request| request.length > STEP_SIZE)
        {
            if self.rooms.arriving.is_full(&self.waiter, context) {
                return false;
            }
            self.claim = Some(Claim::new(&self.rooms.arriving, request));
        }
        true
    }
}
