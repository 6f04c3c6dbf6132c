//! Sending the records of all this node's writers together, so that they share messages and syncs.
//!
//! A keeper's queue follows Nagle's rule: records go at once while few messages are unanswered, and otherwise
//! wait for an answer or for a full message. Small and large appends queue apart, so that one disk's bulk
//! never shares a message with another's small write.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use kelpie_env::{Instant, Signal};
use kelpie_peers::Peers;
use kelpie_types::{NodeId, Position};
use smallvec::SmallVec;

use crate::messages::{Append, Errand, LogRecords};
use crate::roster::Seat;
use crate::writer::{Question, Shared};

pub(crate) const APPEND_TIMEOUT: Duration = Duration::from_secs(3);
/// A message of this weight is full.
pub(crate) const MESSAGE_BYTES: usize = 512 << 10;
/// A message of small appends stays below what the network treats as bulk.
pub(crate) const SMALL_MESSAGE_BYTES: usize = 30 << 10;
/// With this many messages unanswered, a queue waits to fill the next.
const IN_FLIGHT_MAX: usize = 2;
/// It waits no longer than this, since the keeper may be far away, or the messages lost.
const DELAY_MAX: Duration = Duration::from_millis(1);

/// One writer's records for one keeper.
pub(crate) struct Submission {
    pub writer: Weak<Shared>,
    pub records: LogRecords,
    pub question: Question,
    /// With no other keeper to hedge to, a lost message would hold the log up for the whole timeout.
    pub must_arrive: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Small,
    Large,
}

impl Class {
    fn of(weight: usize) -> Self {
        if weight <= SMALL_MESSAGE_BYTES { Self::Small } else { Self::Large }
    }

    fn message_bytes(self) -> usize {
        match self {
            Self::Small => SMALL_MESSAGE_BYTES,
            Self::Large => MESSAGE_BYTES,
        }
    }
}

type QueueId = (Class, NodeId);

/// It exists while it has something waiting or unanswered.
#[derive(Default)]
struct Queue {
    waiting: Vec<Submission>,
    weight: usize,
    send_by: Instant,
    in_flight: usize,
}

impl Queue {
    fn take_message(&mut self) -> Vec<Submission> {
        self.weight = 0;
        self.in_flight += 1;
        std::mem::take(&mut self.waiting)
    }
}

pub(crate) struct Appender {
    peers: Peers,
    queues: RefCell<BTreeMap<QueueId, Queue>>,
    /// Some queue may have a message to send.
    changed: Signal,
}

impl Appender {
    pub fn start(peers: Peers) -> Rc<Self> {
        let appender =
            Rc::new(Self { peers: peers.clone(), queues: RefCell::default(), changed: Signal::default() });
        peers.rt().spawn(appender.clone().run());
        appender
    }

    /// The writer is told the outcome later, and never from within this call.
    pub fn submit(self: &Rc<Self>, submission: Submission, errand: Errand) {
        let node = submission.records.authority.seat.node;
        if errand == Errand::Copy {
            return self.peers.rt().spawn(self.call(node, vec![submission], errand));
        }
        let weight = submission.records.weight();
        let (class, mut queues) = (Class::of(weight), self.queues.borrow_mut());
        let queue = queues.entry((class, node)).or_default();
        if !queue.waiting.is_empty() && queue.weight + weight > class.message_bytes() {
            self.send((class, node), queue);
        }
        if queue.waiting.is_empty() {
            queue.send_by = self.peers.rt().now() + DELAY_MAX;
        }
        queue.waiting.push(submission);
        queue.weight += weight;
        if queue.weight >= class.message_bytes() {
            self.send((class, node), queue);
        } else {
            self.changed.notify();
        }
    }

    /// It wakes after the tasks that were ready before it, so all the appends among them share messages.
    async fn run(self: Rc<Self>) {
        loop {
            let changed = self.changed.notified();
            match self.send_what_is_due() {
                Some(next) => _ = self.peers.rt().deadline(next, changed).await,
                None => changed.await,
            }
        }
    }

    /// Gives the time by which the first of the others must go.
    fn send_what_is_due(self: &Rc<Self>) -> Option<Instant> {
        let (now, mut queues) = (self.peers.rt().now(), self.queues.borrow_mut());
        for (&id @ (_, node), queue) in queues.iter_mut().filter(|(_, queue)| !queue.waiting.is_empty()) {
            // A call to this node's own keeper costs next to nothing, and that forms its own batches.
            if queue.in_flight < IN_FLIGHT_MAX || queue.send_by <= now || node == self.peers.me() {
                self.send(id, queue);
            }
        }
        queues.values().filter(|queue| !queue.waiting.is_empty()).map(|queue| queue.send_by).min()
    }

    fn send(self: &Rc<Self>, id @ (_, node): QueueId, queue: &mut Queue) {
        let (call, this) = (self.call(node, queue.take_message(), Errand::Commit), self.clone());
        self.peers.rt().spawn(async move {
            call.await;
            let mut queues = this.queues.borrow_mut();
            let queue = queues.get_mut(&id).expect("a queue stays while it has a message in flight");
            queue.in_flight -= 1;
            if !queue.waiting.is_empty() {
                this.changed.notify();
            } else if queue.in_flight == 0 {
                queues.remove(&id);
            }
        });
    }

    /// Sends now. The future passes the answers on to the writers.
    fn call(
        &self,
        node: NodeId,
        message: Vec<Submission>,
        errand: Errand,
    ) -> impl Future<Output = ()> + use<> {
        let must_arrive = message.iter().any(|submission| submission.must_arrive);
        let (logs, receipts): (Vec<_>, Vec<_>) = message.into_iter().map(Receipt::split).unzip();
        let append = Append { logs, errand };
        let call = match must_arrive {
            true => self.peers.call_reliably(node, append, APPEND_TIMEOUT).left_future(),
            false => self.peers.call(node, append, APPEND_TIMEOUT).right_future(),
        };
        async move {
            let mut replies = call.await.unwrap_or_default().into_iter();
            for Receipt { writer, seat, positions, question } in receipts {
                let reply = replies.next();
                if let Some(writer) = writer.upgrade() {
                    writer.end_append(seat, &positions, question, reply);
                }
            }
        }
    }
}

/// What is kept of a submission until its answer.
struct Receipt {
    writer: Weak<Shared>,
    seat: Seat,
    positions: SmallVec<[Position; 4]>,
    question: Question,
}

impl Receipt {
    fn split(Submission { writer, records, question, .. }: Submission) -> (LogRecords, Self) {
        let (seat, positions) =
            (records.authority.seat, records.records.iter().map(|it| it.position).collect());
        (records, Self { writer, seat, positions, question })
    }
}
