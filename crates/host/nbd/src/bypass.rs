//! Letting a relay's reads pass its writes, when those wait for room without a time limit.
//!
//! The waiting writes have all of the link's memory, and reads are behind the next in the stream. But a relay sends
//! again whatever is unanswered when its link closes. So the node **drops** every further change unanswered, serves
//! reads, and closes the link once the changes that had begun have ended. To the disk that is a link which broke early.

use std::collections::VecDeque;

use kelpie_event_loop::Account;

use crate::piece::{Finished, Piece};
use crate::request::is_change;

#[derive(Default)]
pub struct Bypass {
    /// The pieces of changes that are under way, and their cost.
    changes: usize,
    cost: usize,
    /// While it is open this has their cost, so that the link's account is free for reads.
    set_aside: Option<Account>,
    /// Those that have ended since, whose replies mustn't come between the pieces of a read.
    ended: VecDeque<Finished>,
}

impl Bypass {
    pub fn note_start(&mut self, piece: &Piece) {
        if is_change(&piece.request) {
            assert!(self.set_aside.is_none(), "no change passes one that was dropped");
            (self.changes, self.cost) = (self.changes + 1, self.cost + piece.cost);
        }
    }

    /// Gives it back, unless it is one of those that are being passed.
    pub fn note_end(&mut self, finished: Finished) -> Option<Finished> {
        if is_change(&finished.piece.request) {
            (self.changes, self.cost) = (self.changes - 1, self.cost - finished.piece.cost);
            if self.set_aside.is_some() {
                self.ended.push_back(finished);
                return None;
            }
        }
        Some(finished)
    }

    pub fn take_ended(&mut self, account: &mut Account) -> Option<Finished> {
        let (set_aside, finished) = (self.set_aside.as_mut()?, self.ended.pop_front()?);
        set_aside.give_back(finished.piece.cost);
        account.take(finished.piece.cost);
        Some(finished)
    }

    /// How many pieces under way are being passed.
    pub fn passed(&self) -> usize {
        if self.set_aside.is_some() { self.changes } else { 0 }
    }

    /// Says whether it has only now been opened.
    pub fn open(&mut self, account: &mut Account) -> bool {
        let opens = self.set_aside.is_none() && self.changes > 0;
        if opens {
            account.give_back(self.cost);
            self.set_aside.insert(account.sibling()).take(self.cost);
        }
        opens
    }

    /// Whether it is open, and all that it passed has been answered.
    pub fn is_spent(&self) -> bool {
        self.set_aside.is_some() && self.changes == 0 && self.ended.is_empty()
    }
}
