//! Sending the confirmation rounds of all this node's writers together: one message to each keeper.

use std::rc::{Rc, Weak};

use bytes::Bytes;
use kelpie_peers::{Batched, Batcher, Batching, Caller, InFlight, Once, Outcome, Peers, Recipient};
use kelpie_types::NodeId;

use crate::consent::Consent;
use crate::messages::{Authority, Confirm};
use crate::writer::{CONFIRM_TIMEOUT, Question, Shared};

/// The most logs in one message, which keeps it under 100 KB.
const BATCH_MAX: usize = 1024;
/// For each keeper. It answers at once, so one that has more is busy, and is better off with larger messages.
const IN_FLIGHT_MAX: usize = 2;

pub(crate) struct Confirmer(Rc<Batcher<Entry>>);

/// What one writer asks of one keeper.
struct Entry {
    writer: Weak<Shared>,
    authority: Authority,
    question: Question,
    /// Present if the keeper is on this node.
    consent: Option<Consent>,
}

impl Batched for Entry {
    type Key = NodeId;
    type Sender = Rc<Caller<Asked>>;

    fn send(caller: &Self::Sender, node: NodeId, batch: Vec<Self>, flight: InFlight<Self>) {
        let logs = batch.iter().map(|entry| entry.authority).collect();
        let consents = batch.iter().filter_map(|entry| entry.consent.clone()).collect();
        let confirm = Confirm { logs, direct: false, padding: Bytes::new(), consents };
        caller.send(node, confirm, Once(CONFIRM_TIMEOUT), Asked { batch, flight });
    }
}

/// A message of questions that is unanswered.
struct Asked {
    batch: Vec<Entry>,
    flight: InFlight<Entry>,
}

impl Recipient for Asked {
    type Call = Confirm;

    fn receive(self, outcome: Outcome<Confirm>) {
        let mut replies = outcome.unwrap_or_default().into_iter();
        for Entry { writer, authority, question, .. } in self.batch {
            let reply = replies.next();
            if let Some(writer) = writer.upgrade() {
                writer.end_question(authority.seat, question, reply);
            }
        }
        self.flight.end();
    }
}

impl Confirmer {
    pub fn start(peers: &Peers) -> Self {
        Self(Batcher::start(peers.rt(), Caller::new(peers), Batching::by_load(BATCH_MAX, IN_FLIGHT_MAX)))
    }

    /// The writer is told the outcome later, and never from within this call.
    pub fn submit(
        &self,
        writer: Weak<Shared>,
        authority: Authority,
        question: Question,
        consent: Option<Consent>,
    ) {
        self.0.submit(authority.seat.node, Entry { writer, authority, question, consent }, 1);
    }
}
