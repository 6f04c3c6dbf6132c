//! The requests that have been taken from the rings and not yet answered, and which of them may go to the node.
//!
//! A write that landed, and whose reply was lost, is sent again. Had an overlapping one been sent after it, the
//! repeat could land on top of that, or a read could see the two swap. So no two writes that may have been sent overlap.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut, Range};

use slab::Slab;

use super::request::Request;

/// A request's place in the table, by which the node's reply names it.
pub type Cookie = usize;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It has come while there was no link, and hasn't been looked at.
    Parked,
    /// Behind an overlapping write.
    Held,
    /// It may be sent, or may have been on an earlier link.
    Unsent,
    Sent,
}

#[derive(Default)]
pub struct Requests {
    table: Slab<(Request, Stage)>,
    /// These three are in the order that their requests came.
    parked: VecDeque<Cookie>,
    held: VecDeque<Cookie>,
    unsent: VecDeque<Cookie>,
    /// The present pieces of the writes that are unsent or sent, in the disk's order.
    writing: Vec<Range<u64>>,
    arrivals: u64,
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

impl Requests {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    pub fn park(&mut self, mut request: Request) {
        self.arrivals += 1;
        request.number = self.arrivals;
        self.parked.push_back(self.table.insert((request, Stage::Parked)));
    }

    /// It must next be queued or removed.
    pub fn unpark(&mut self) -> Option<Cookie> {
        self.parked.pop_front()
    }

    /// For its first piece, or its next.
    pub fn queue(&mut self, cookie: Cookie) {
        let is_free = !self[cookie].is_change() || self.claim(self[cookie].piece(), self.held.len());
        let (stage, line) =
            if is_free { (Stage::Unsent, &mut self.unsent) } else { (Stage::Held, &mut self.held) };
        self.table[cookie].1 = stage;
        line.push_back(cookie);
    }

    /// Adds `piece` to those being written, unless it overlaps one of them, or one of the first `ahead` that are held.
    fn claim(&mut self, piece: Range<u64>, ahead: usize) -> bool {
        let place = self.writing.partition_point(|other| other.end <= piece.start);
        let is_blocked = self.writing.get(place).is_some_and(|other| overlap(other, &piece))
            || self.held.iter().take(ahead).any(|&other| overlap(&self[other].piece(), &piece));
        if !is_blocked {
            self.writing.insert(place, piece);
        }
        !is_blocked
    }

    pub fn unsent(&self) -> impl Iterator<Item = Cookie> {
        self.unsent.iter().copied()
    }

    /// All of the first unsent one has gone.
    pub fn note_sent(&mut self) {
        let cookie = self.unsent.pop_front().expect("it was unsent");
        self.table[cookie].1 = Stage::Sent;
    }

    pub fn is_sent(&self, cookie: Cookie) -> bool {
        self.table.get(cookie).is_some_and(|(_, stage)| *stage == Stage::Sent)
    }

    /// The piece of a request that was sent has been answered. It must next be queued or removed.
    pub fn note_reply(&mut self, cookie: Cookie) {
        if self[cookie].is_change() {
            let start = self[cookie].piece().start;
            let place = self.writing.binary_search_by_key(&start, |piece| piece.start);
            self.writing.remove(place.expect("it was claimed"));
        }
    }

    /// Lets go the writes that no longer overlap an earlier one.
    pub fn release(&mut self) {
        let mut place = 0;
        while let Some(&cookie) = self.held.get(place) {
            if self.claim(self[cookie].piece(), place) {
                self.held.remove(place);
                self.table[cookie].1 = Stage::Unsent;
                self.unsent.push_back(cookie);
            } else {
                place += 1;
            }
        }
    }

    /// Takes out of line the writes that are held behind `piece`. They must next be removed.
    pub fn withdraw_held_behind(&mut self, piece: &Range<u64>) -> VecDeque<Cookie> {
        let behind;
        (behind, self.held) = self.held.iter().partition(|&&cookie| overlap(&self[cookie].piece(), piece));
        behind
    }

    /// The link has closed. What was sent on it goes again, ahead of what wasn't.
    pub fn rewind(&mut self) {
        for (cookie, (_, stage)) in self.table.iter_mut().filter(|(_, (_, stage))| *stage == Stage::Sent) {
            *stage = Stage::Unsent;
            self.unsent.push_front(cookie);
        }
        self.unsent.make_contiguous().sort_by_key(|&cookie| self.table[cookie].0.number);
    }

    /// Takes out of line the requests that are `due`, which must next be removed. There must be no open link.
    pub fn withdraw(&mut self, is_due: impl Fn(&Request) -> bool) -> Vec<Cookie> {
        let due = self.table.iter().filter(|(_, (request, _))| is_due(request));
        let mut due: Vec<_> = due.map(|(cookie, _)| cookie).collect();
        due.sort_by_key(|&cookie| self[cookie].number);
        for line in [&mut self.parked, &mut self.held, &mut self.unsent] {
            line.retain(|&cookie| !is_due(&self.table[cookie].0));
        }
        for &cookie in &due {
            let stage = self.table[cookie].1;
            assert!(stage != Stage::Sent, "a request is never failed while the node may be carrying it out");
            if stage == Stage::Unsent {
                self.note_reply(cookie);
            }
        }
        self.release();
        due
    }

    pub fn remove(&mut self, cookie: Cookie) -> Request {
        self.table.remove(cookie).0
    }
}

impl Index<Cookie> for Requests {
    type Output = Request;

    fn index(&self, cookie: Cookie) -> &Request {
        &self.table[cookie].0
    }
}

impl IndexMut<Cookie> for Requests {
    fn index_mut(&mut self, cookie: Cookie) -> &mut Request {
        &mut self.table[cookie].0
    }
}
