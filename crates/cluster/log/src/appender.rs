//! Sending the records of all this node's writers together, so that they share messages and syncs.
//!
//! Small and large appends queue apart, so that one disk's bulk never shares a message with another's small write.

use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use kelpie_peers::{Batched, Batcher, Batching, Call, Once, Peers, Reliable};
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

/// One writer's records for one keeper.
pub(crate) struct Submission {
    pub writer: Weak<Shared>,
    pub records: LogRecords,
    pub question: Question,
    /// With no other keeper to hedge to, a lost message would hold the log up for the whole timeout.
    pub must_arrive: bool,
}

pub(crate) struct Appender {
    peers: Peers,
    small: Rc<Batcher<Submission>>,
    large: Rc<Batcher<Submission>>,
}

impl Appender {
    pub fn start(peers: &Peers) -> Self {
        let [small, large] = [SMALL_MESSAGE_BYTES, MESSAGE_BYTES]
            .map(|bytes| Batcher::start(peers.rt(), peers.clone(), Batching::by_load(bytes)));
        Self { peers: peers.clone(), small, large }
    }

    /// The writer is told the outcome later, and never from within this call.
    pub fn submit(&self, submission: Submission, errand: Errand) {
        let (node, weight) = (submission.records.authority.seat.node, submission.records.weight());
        match errand {
            Errand::Commit if weight <= SMALL_MESSAGE_BYTES => self.small.submit(node, submission, weight),
            Errand::Commit => self.large.submit(node, submission, weight),
            Errand::Copy => self.peers.rt().spawn(append(&self.peers, node, vec![submission], errand)),
        }
    }
}

impl Batched for Submission {
    type Key = NodeId;
    type Sender = Peers;

    fn send(peers: &Peers, node: NodeId, batch: Vec<Self>) -> impl Future<Output = ()> + 'static {
        append(peers, node, batch, Errand::Commit)
    }
}

fn append(
    peers: &Peers,
    node: NodeId,
    batch: Vec<Submission>,
    errand: Errand,
) -> impl Future<Output = ()> + use<> {
    let must_arrive = batch.iter().any(|submission| submission.must_arrive);
    let drives = peers.log_drives();
    let limit = APPEND_TIMEOUT + drives.allowance(node);
    let (logs, receipts): (Vec<_>, Vec<_>) = batch.into_iter().map(Receipt::split).unzip();
    let append = Append { logs, errand };
    // A limit that allows for a slow drive is too long to wait for a message that was lost.
    let call = match must_arrive || limit > APPEND_TIMEOUT {
        true => peers.call(node, append.with(Reliable(limit))).left_future(),
        false => peers.call(node, append.with(Once(limit))).right_future(),
    };
    let (rt, began) = (peers.rt().clone(), peers.rt().now());
    async move {
        let mut replies = call.await.unwrap_or_default().into_iter();
        drives.note_call(node, rt.now() - began);
        for Receipt { writer, seat, positions, question } in receipts {
            let reply = replies.next();
            if let Some(writer) = writer.upgrade() {
                writer.end_append(seat, &positions, question, reply);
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
