//! Limits on the memory that all callers' requests take together, and the queues of those who wait for it.

use std::cell::{Cell, RefCell};
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use super::frame::Unfinished;
use super::ticker::ticks;

/// A caller that stops partway through a request for this long is cut off, if others want its room.
const HOARDING_TICKS_MAX: u32 = ticks(Duration::from_secs(1));

/// A number of bytes to share. Whoever finds any of it free may take all that they need.
pub struct Room {
    limit: usize,
    taken: Cell<usize>,
    /// The connections that stopped reading for want of room, longest wait first.
    held_up: RefCell<Vec<(Waiter, Waker)>>,
}

/// Whether a connection is in some room's queue, so that it is never in two.
#[derive(Clone, Default)]
pub struct Waiter(Rc<Cell<bool>>);

impl Room {
    pub fn new(limit: usize) -> Rc<Self> {
        Rc::new(Self { limit, taken: Cell::new(0), held_up: RefCell::default() })
    }

    /// If it is, wakes the task when it no longer is.
    pub fn is_full(&self, waiter: &Waiter, context: &Context) -> bool {
        let full = self.taken.get() >= self.limit;
        if full && !waiter.0.replace(true) {
            self.held_up.borrow_mut().push((waiter.clone(), context.waker().clone()));
        }
        full
    }

    pub fn take(self: &Rc<Self>, bytes: usize) -> Share {
        self.charge(bytes);
        Share { room: self.clone(), bytes }
    }

    /// To be followed by [`release`](Self::release).
    pub fn charge(&self, bytes: usize) {
        self.taken.update(|taken| taken + bytes);
    }

    pub fn release(&self, bytes: usize) {
        self.taken.update(|taken| taken - bytes);
        if self.taken.get() < self.limit {
            for (waiter, waker) in self.held_up.take() {
                waiter.0.set(false);
                waker.wake();
            }
        }
    }
}

/// Bytes that go back to their room when it is dropped.
pub struct Share {
    room: Rc<Room>,
    bytes: usize,
}

impl Drop for Share {
    fn drop(&mut self) {
        self.room.release(self.bytes);
    }
}

/// The room for a long request that a connection is receiving.
pub struct Claim {
    share: Share,
    request: Unfinished,
    idle_ticks: u32,
}

impl Claim {
    pub fn new(room: &Rc<Room>, request: Unfinished) -> Self {
        Self { share: room.take(request.length), request, idle_ticks: 0 }
    }

    /// Notes how far the request has got. Fails if it has stalled, and stands in others' way.
    pub fn follow(&mut self, request: Unfinished, ticked: bool) -> io::Result<()> {
        let is_idle = std::mem::replace(&mut self.request, request) == request;
        self.idle_ticks = if is_idle { self.idle_ticks + u32::from(ticked) } else { 0 };
        let hoards = self.idle_ticks > HOARDING_TICKS_MAX && !self.share.room.held_up.borrow().is_empty();
        if hoards { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}
