//! One direction of a machine's network port, shared between connections by taking turns.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Lane;
use rustc_hash::FxHashMap;

use crate::executor::Executor;

/// How much a connection sends in one turn.
const TURN_BYTES: usize = 64 << 10;

/// The peer's id, and the lane.
pub(crate) type Connection = (u64, Lane);

struct Parcel {
    bytes_left: usize,
    then: Box<dyn FnOnce()>,
}

#[derive(Default)]
struct Queue {
    bytes: usize,
    parcels: VecDeque<Parcel>,
}

pub(crate) struct Link {
    executor: Rc<Executor>,
    bytes_per_second: Cell<Option<u64>>,
    queues: RefCell<FxHashMap<Connection, Queue>>,
    /// The connections that have a queue. The first is sending.
    turns: RefCell<VecDeque<Connection>>,
}

impl Link {
    pub fn new(executor: Rc<Executor>) -> Rc<Self> {
        let (queues, turns) = Default::default();
        Rc::new(Self { executor, bytes_per_second: Cell::new(None), queues, turns })
    }

    pub fn set_rate(&self, bytes_per_second: Option<u64>) {
        assert_ne!(bytes_per_second, Some(0), "isolate the machine instead");
        self.bytes_per_second.set(bytes_per_second);
    }

    pub fn queued_bytes(&self, connection: Connection) -> usize {
        self.queues.borrow().get(&connection).map_or(0, |queue| queue.bytes)
    }

    pub fn clear(&self) {
        self.queues.take();
    }

    /// Calls `then` once the last byte is through. What has no connection doesn't wait.
    pub fn carry(
        self: &Rc<Self>,
        connection: Option<Connection>,
        bytes: usize,
        then: impl FnOnce() + 'static,
    ) {
        let Some(connection) = connection.filter(|_| self.bytes_per_second.get().is_some()) else {
            return then();
        };
        let mut queues = self.queues.borrow_mut();
        let was_idle = queues.is_empty();
        let queue = queues.entry(connection).or_insert_with(|| {
            self.turns.borrow_mut().push_back(connection);
            Queue::default()
        });
        queue.bytes += bytes;
        queue.parcels.push_back(Parcel { bytes_left: bytes, then: Box::new(then) });
        drop(queues);
        if was_idle {
            self.start_turn();
        }
    }

    fn start_turn(self: &Rc<Self>) {
        let Some(connection) = self.turns.borrow().front().copied() else { return };
        let bytes = self.queued_bytes(connection).min(TURN_BYTES);
        let nanos = self.bytes_per_second.get().map_or(0, |rate| bytes as u64 * 1_000_000_000 / rate);
        let link = self.clone();
        self.executor.after(Duration::from_nanos(nanos), move || link.end_turn(connection, bytes));
    }

    fn end_turn(self: &Rc<Self>, connection: Connection, mut bytes: usize) {
        let mut queue = self.queues.borrow_mut().remove(&connection).expect("it was this one's turn");
        self.turns.borrow_mut().pop_front();
        queue.bytes -= bytes;
        let mut through = Vec::new();
        while let Some(parcel) = queue.parcels.pop_front_if(|parcel| parcel.bytes_left <= bytes) {
            bytes -= parcel.bytes_left;
            through.push(parcel.then);
        }
        if let Some(parcel) = queue.parcels.front_mut() {
            parcel.bytes_left -= bytes;
            self.queues.borrow_mut().insert(connection, queue);
            self.turns.borrow_mut().push_back(connection);
        }
        self.start_turn();
        through.into_iter().for_each(|then| then());
    }
}
