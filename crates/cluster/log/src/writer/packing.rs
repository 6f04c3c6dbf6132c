//! Taking a writer to another of its node's threads, in the same generation. No keeper can tell.
//!
//! Only a writer with nothing left to commit can go. Calls that it has under way are answered to the one that stays
//! behind, which counts as deposed. To the other they are as if lost.

use kelpie_types::{LogId, Position};

use super::confirming::Contact;
use super::tail::Tail;
use super::{Shared, State, Writer};
use crate::record::Generation;
use crate::{Logs, Replay};

/// A writer that is on no thread. Dropping it is as if its node had crashed.
pub struct PackedWriter {
    log: LogId,
    generation: Generation,
    name: Option<String>,
    state: State,
    last_receipt: (Position, usize),
}

impl Writer {
    /// Whether it could be packed, once its records are committed. It is then in the middle of no change to its roster.
    pub fn is_in_place(&self) -> bool {
        let state = self.shared.state.borrow();
        let is_at_rest = state.placed && state.roster.next.is_none() && !state.roster.is_branch_unrecorded;
        is_at_rest && !state.deposed && !state.found_cut_off
    }

    pub fn can_be_packed(&self) -> bool {
        self.is_in_place() && self.shared.state.borrow().tail.is_committed()
    }

    /// Ends its turn on this thread, and tells the keepers nothing.
    pub fn pack(&self) -> PackedWriter {
        assert!(self.can_be_packed(), "a writer is packed only at rest");
        self.tasks.take();
        self.following.take();
        let shared = &self.shared;
        let state = shared.state.borrow_mut().move_out(shared);
        shared.end();
        PackedWriter {
            log: shared.log,
            generation: shared.generation,
            name: shared.name.get().cloned(),
            state,
            last_receipt: self.last_receipt.get(),
        }
    }
}

impl State {
    /// Leaves what this thread's waiters and calls may still look at.
    fn move_out(&mut self, shared: &Shared) -> Self {
        let remains = Self::new(self.roster.clone(), &shared.logs.peers().view());
        let mut moved = std::mem::replace(self, remains);
        (self.tail, self.has_moved) = (Tail::after(moved.tail.last()), true);
        self.commit_waiters = std::mem::take(&mut moved.commit_waiters);
        self.confirmation_waiters = std::mem::take(&mut moved.confirmation_waiters);
        self.confirmations = std::mem::take(&mut moved.confirmations);
        // Requests for confirmation are numbered afresh, so no earlier answer may count.
        for (_, member) in moved.members.iter_mut() {
            (member.being_briefed, member.contact) = (false, Contact::default());
        }
        moved.tail.forget_sending();
        moved
    }
}

impl PackedWriter {
    /// Gives the log's contents too, as a takeover does.
    pub fn unpack(self, logs: &Logs) -> (Writer, Replay) {
        let writer = Writer::with_state(logs, self.log, self.generation, self.state);
        self.name.inspect(|name| writer.set_name(name));
        writer.last_receipt.set(self.last_receipt);
        writer.start_briefing();
        writer.start_serving();
        let replay = writer.replay();
        (writer, replay)
    }
}
