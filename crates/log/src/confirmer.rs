//! Sending the confirmation rounds of all this node's writers together: one message to each keeper.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use kelpie_env::Signal;
use kelpie_peers::Peers;
use kelpie_types::NodeId;

use crate::messages::{Authority, Confirm};
use crate::writer::{CONFIRM_TIMEOUT, Question, Shared};

/// The most logs in one message, which keeps it under 100 KB.
const BATCH_MAX: usize = 1024;

pub(crate) struct Confirmer {
    peers: Peers,
    /// The writers that have something to ask. Each is here once at most.
    queue: RefCell<Vec<Weak<Shared>>>,
    queued: Signal,
}

/// What one writer asks of one keeper.
struct Entry {
    writer: Weak<Shared>,
    authority: Authority,
    question: Question,
}

impl Entry {
    fn node(&self) -> NodeId {
        self.authority.seat.node
    }
}

impl Confirmer {
    pub fn start(peers: Peers) -> Rc<Self> {
        let confirmer =
            Rc::new(Self { peers: peers.clone(), queue: RefCell::default(), queued: Signal::default() });
        peers.rt().spawn(confirmer.clone().run());
        confirmer
    }

    pub fn enqueue(&self, writer: &Rc<Shared>) {
        self.queue.borrow_mut().push(Rc::downgrade(writer));
        self.queued.notify();
    }

    /// It wakes after the tasks that were ready before it, so all the requests among them share messages.
    async fn run(self: Rc<Self>) {
        let mut entries = Vec::new();
        loop {
            let more = self.queued.notified();
            for writer in self.queue.borrow_mut().drain(..) {
                let Some(shared) = writer.upgrade() else { continue };
                shared.next_questions(|authority, question| {
                    entries.push(Entry { writer: writer.clone(), authority, question })
                });
            }
            entries.sort_by_key(Entry::node);
            while let Some(node) = entries.last().map(Entry::node) {
                let count =
                    entries.iter().rev().take_while(|entry| entry.node() == node).take(BATCH_MAX).count();
                self.send(node, entries.drain(entries.len() - count..).collect());
            }
            more.await;
        }
    }

    fn send(&self, node: NodeId, batch: Vec<Entry>) {
        let confirm = Confirm { logs: batch.iter().map(|entry| entry.authority).collect(), direct: false };
        let call = self.peers.call(node, confirm, CONFIRM_TIMEOUT);
        self.peers.rt().spawn(async move {
            let mut replies = call.await.unwrap_or_default().into_iter();
            for Entry { writer, authority, question } in batch {
                let reply = replies.next();
                if let Some(writer) = writer.upgrade() {
                    writer.end_question(authority.seat, question, reply);
                }
            }
        });
    }
}
