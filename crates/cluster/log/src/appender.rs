//! Sending the records of all this node's writers together, so that they share messages and syncs.
//!
//! Small and large appends queue apart, so that one disk's bulk never shares a message with another's small write.

use std::rc::{Rc, Weak};
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_peers::{Batched, Batcher, Batching, Caller, InFlight, Once, Outcome, Peers, Recipient, Reliable};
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
/// For each keeper. An append that waits here may miss the frame that the keeper is gathering, and frames gather anyway.
const IN_FLIGHT_MAX: usize = 8;
/// With more, a busy host's small appends hardly ever share a message. See `journal/short-calls.md`.
const SMALL_IN_FLIGHT_MAX: usize = 3;

/// One writer's records for one keeper.
pub(crate) struct Submission {
    pub writer: Weak<Shared>,
    pub records: LogRecords,
    pub question: Question,
    /// With no other keeper to hedge to, a lost message would hold the log up for the whole timeout.
    pub must_arrive: bool,
}

pub(crate) struct Appender {
    caller: Rc<Caller<Sent>>,
    small: Rc<Batcher<Submission>>,
    large: Rc<Batcher<Submission>>,
}

impl Appender {
    pub fn start(peers: &Peers) -> Self {
        let caller = Caller::new(peers);
        let [small, large] = [
            Batching::by_load(SMALL_MESSAGE_BYTES, SMALL_IN_FLIGHT_MAX),
            Batching::by_load(MESSAGE_BYTES, IN_FLIGHT_MAX),
        ]
        .map(|batching| Batcher::start(peers.rt(), caller.clone(), batching));
        Self { caller, small, large }
    }

    /// The writer is told the outcome later, and never from within this call.
    pub fn submit(&self, submission: Submission, errand: Errand) {
        let (node, weight) = (submission.records.authority.seat.node, submission.records.weight());
        match errand {
            Errand::Commit if weight <= SMALL_MESSAGE_BYTES => self.small.submit(node, submission, weight),
            Errand::Commit => self.large.submit(node, submission, weight),
            Errand::Copy => append(&self.caller, node, vec![submission], errand, None),
        }
    }
}

impl Batched for Submission {
    type Key = NodeId;
    type Sender = Rc<Caller<Sent>>;

    fn send(caller: &Self::Sender, node: NodeId, batch: Vec<Self>, flight: InFlight<Self>) {
        append(caller, node, batch, Errand::Commit, Some(flight));
    }
}

fn append(
    caller: &Rc<Caller<Sent>>,
    node: NodeId,
    batch: Vec<Submission>,
    errand: Errand,
    flight: Option<InFlight<Submission>>,
) {
    let must_arrive = batch.iter().any(|submission| submission.must_arrive);
    let limit = APPEND_TIMEOUT + caller.peers().log_drives().allowance(node);
    let (logs, receipts) = batch.into_iter().map(Receipt::split).unzip();
    let (append, peers) = (Append { logs, errand }, caller.peers().clone());
    let sent = Sent { node, receipts, flight, began: peers.rt().now(), peers };
    // A limit that allows for a slow drive is too long to wait for a message that was lost.
    match must_arrive || limit > APPEND_TIMEOUT {
        true => caller.send_reliably(node, append, Reliable(limit), sent),
        false => caller.send(node, append, Once(limit), sent),
    }
}

/// A message of appends that is unanswered.
pub(crate) struct Sent {
    node: NodeId,
    receipts: SmallVec<[Receipt; 1]>,
    flight: Option<InFlight<Submission>>,
    peers: Peers,
    began: Instant,
}

impl Recipient for Sent {
    type Call = Append;

    fn receive(self, outcome: Outcome<Append>) {
        self.peers.log_drives().note_call(self.node, self.peers.rt().now() - self.began);
        let mut replies = outcome.unwrap_or_default().into_iter();
        for Receipt { writer, seat, positions, question } in self.receipts {
            let reply = replies.next();
            if let Some(writer) = writer.upgrade() {
                writer.end_append(seat, &positions, question, reply);
            }
        }
        self.flight.into_iter().for_each(InFlight::end);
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
