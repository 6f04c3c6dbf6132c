//! The requests that have been taken from the rings and not yet answered, and which of them may go to the node.
//!
//! Writes that overlap go together as far as `claims` allows, and the guest has their answers in order. Once it has had one
//! it may use that buffer again, and then an earlier write could no longer be sent again with the newer data.

use std::collections::VecDeque;
use std::ops::{Index, IndexMut, Range};
use std::time::Instant;

use slab::Slab;

use super::claims::{Claims, overlap};
use super::request::{Failure, Request};

/// A request's place in the table, by which the node's reply names it.
pub type Cookie = usize;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It has come while there was no link, and hasn't been looked at.
    Parked,
    /// Behind an overlapping write that it couldn't be merged with.
    Held,
    /// It may be sent, or may have been on an earlier link.
    Unsent,
    Sent,
    /// Its reply has come before that of an earlier write that it overlaps.
    Early,
    /// It is among another's [`Request::merged`], and is answered with that one.
    Merged,
}

#[derive(Default)]
pub struct Requests {
    table: Slab<(Request, Stage)>,
    /// These three are in the order that their requests came.
    parked: VecDeque<Cookie>,
    held: VecDeque<Cookie>,
    unsent: VecDeque<Cookie>,
    early: Vec<(Cookie, Result<(), Failure>)>,
    /// Of the writes that are unsent, sent or early.
    claims: Claims,
    arrivals: u64,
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
        let is_free = !self[cookie].is_change() || self.claim(cookie, self.held.len());
        self[cookie].held_ms = 0;
        if !is_free {
            self[cookie].held_since = Instant::now();
        }
        let (stage, line) =
            if is_free { (Stage::Unsent, &mut self.unsent) } else { (Stage::Held, &mut self.held) };
        self.table[cookie].1 = stage;
        line.push_back(cookie);
    }

    /// Says no if a claim is in its way, or one of the first `ahead` that are held.
    fn claim(&mut self, cookie: Cookie, ahead: usize) -> bool {
        let piece = self[cookie].piece();
        let is_behind = self.held.iter().take(ahead).any(|&other| overlap(&self[other].piece(), &piece));
        !is_behind && self.claims.try_add(cookie, &self.table[cookie].0)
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

    /// The node has replied to a request's piece. If this says yes, it must next be queued or removed.
    /// Otherwise [`Self::take_early`] will give it back.
    pub fn note_reply(&mut self, cookie: Cookie, outcome: Result<(), Failure>) -> bool {
        if !self[cookie].is_change() {
            return true;
        }
        if self.claims.overlaps_earlier(cookie) {
            self.table[cookie].1 = Stage::Early;
            self.early.push((cookie, outcome));
            return false;
        }
        self.claims.remove(cookie);
        true
    }

    /// A reply that came early, and whose time has come. Its request must next be removed.
    pub fn take_early(&mut self) -> Option<(Cookie, Result<(), Failure>)> {
        let place = self.early.iter().position(|&(cookie, _)| !self.claims.overlaps_earlier(cookie))?;
        self.claims.remove(self.early[place].0);
        Some(self.early.remove(place))
    }

    /// Lets go the writes that no longer overlap an earlier one.
    pub fn release(&mut self) {
        let mut place = 0;
        while let Some(&cookie) = self.held.get(place) {
            if self.claim(cookie, place) {
                self.held.remove(place);
                self[cookie].held_ms =
                    self[cookie].held_since.elapsed().as_millis().try_into().unwrap_or(u32::MAX);
                self.table[cookie].1 = Stage::Unsent;
                self.unsent.push_back(cookie);
            } else {
                place += 1;
            }
        }
    }

    /// For a link that has just opened. The time for which there was none counts against no request.
    pub fn restart_clocks(&mut self) {
        let now = Instant::now();
        self.table.iter_mut().for_each(|(_, (request, _))| (request.held_since, request.held_ms) = (now, 0));
    }

    /// Takes out of line the writes that are held behind `piece`, directly or through others. They must next be removed.
    pub fn withdraw_held_behind(&mut self, piece: &Range<u64>) -> Vec<Cookie> {
        let mut behind = Vec::new();
        for cookie in std::mem::take(&mut self.held) {
            let own = self[cookie].piece();
            if overlap(&own, piece)
                || behind.iter().any(|&earlier: &Cookie| overlap(&own, &self[earlier].piece()))
            {
                behind.push(cookie);
            } else {
                self.held.push_back(cookie);
            }
        }
        behind
    }

    /// The link has closed. What was sent on it goes again, ahead of what wasn't.
    pub fn rewind(&mut self) {
        for group in std::mem::take(&mut self.claims).into_groups() {
            self.merge(&group);
            let is_claimed = self.claims.try_add(group[0], &self.table[group[0]].0);
            assert!(is_claimed, "no two writes that are sent again overlap");
        }
        self.early.clear();
        self.unsent.clear();
        for (cookie, (_, stage)) in &mut self.table {
            if matches!(stage, Stage::Unsent | Stage::Sent | Stage::Early) {
                *stage = Stage::Unsent;
                self.unsent.push_back(cookie);
            }
        }
        self.unsent.make_contiguous().sort_by_key(|&cookie| self.table[cookie].0.number);
    }

    /// Makes the first of these writes stand for them all.
    fn merge(&mut self, group: &[Cookie]) {
        let [first, later @ ..] = group else { return };
        if later.is_empty() {
            return;
        }
        let (bytes, data) = Request::overlay(&group.iter().map(|&cookie| &self[cookie]).collect::<Vec<_>>());
        self[*first].replace_data(bytes, data);
        for &cookie in later {
            self.table[cookie].1 = Stage::Merged;
            let its_own = std::mem::take(&mut self[cookie].merged);
            self[*first].merged.extend([cookie].into_iter().chain(its_own));
        }
    }

    /// Takes out of line the requests that are `due`, which must next be removed. There must be no open link.
    pub fn withdraw(&mut self, is_due: impl Fn(&Request) -> bool) -> Vec<Cookie> {
        let due =
            self.table.iter().filter(|(_, (request, stage))| *stage != Stage::Merged && is_due(request));
        let mut due: Vec<_> = due.map(|(cookie, _)| cookie).collect();
        due.sort_by_key(|&cookie| self[cookie].number);
        for line in [&mut self.parked, &mut self.held, &mut self.unsent] {
            line.retain(|&cookie| !is_due(&self.table[cookie].0));
        }
        for &cookie in &due {
            let stage = self.table[cookie].1;
            let is_on_link = matches!(stage, Stage::Sent | Stage::Early);
            assert!(!is_on_link, "a request is never failed while the node may be carrying it out");
            if stage == Stage::Unsent && self[cookie].is_change() {
                self.claims.remove(cookie);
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
