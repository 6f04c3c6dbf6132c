//! One disk under load: starts requests, matches replies to them, and works out each wait.
//!
//! A flush covers only writes that were answered before it was sent, so it is an answer that prompts one.
//! The flush takes over that write's place in the queue.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use slab::Slab;

use crate::Fault;
use crate::block::BLOCK_SIZE;
use crate::ledger::{Allowed, Ledger};
use crate::link::{Command, Link};
use crate::mix::{Kind, Requests};
use crate::tally::{Measure, Tally};

const UNASKED: Fault = Fault::Protocol("a reply to no request");

/// Where a disk's requests come from.
pub enum Demand {
    /// The open loop: times at which requests fell due that have yet to start.
    Backlog(VecDeque<Instant>),
    /// The closed loop.
    Until(Instant),
    /// The prefill: this many more requests, and then a flush.
    Count(u64),
}

enum Flight {
    Read { blocks: Range<u64>, next_block: u64, allowed: Allowed },
    Write { blocks: Range<u64>, write: u32, flush_at: usize },
    Flush { covered: Vec<Duration> },
}

pub struct Disk<'a> {
    /// Its place in the plan's list.
    pub index: usize,
    pub link: &'a mut Link,
    requests: Requests,
    ledger: Ledger,
    demand: Demand,
    depth: usize,
    /// By cookie, each with the time it fell due.
    flights: Slab<(Instant, Flight)>,
    /// The read whose data is arriving.
    reading: Option<usize>,
    /// The waits of the writes that were answered since the last flush was sent.
    unflushed: Vec<Duration>,
}

impl<'a> Disk<'a> {
    pub fn new(
        index: usize,
        link: &'a mut Link,
        requests: Requests,
        ledger: Ledger,
        demand: Demand,
        depth: usize,
    ) -> Self {
        let (flights, unflushed) = (Slab::new(), Vec::new());
        Self { index, link, requests, ledger, demand, depth, flights, reading: None, unflushed }
    }

    pub fn in_flight(&self) -> usize {
        self.flights.len()
    }

    pub fn fall_due(&mut self, due: Instant, requests: u32) {
        if let Demand::Backlog(backlog) = &mut self.demand {
            backlog.extend((0..requests).map(|_| due));
        }
    }

    /// Starts as many requests as the demand and the depth allow.
    pub fn top_up(&mut self, now: Instant) {
        while self.flights.len() < self.depth {
            let due = match &mut self.demand {
                Demand::Backlog(backlog) => backlog.pop_front(),
                Demand::Until(end) => (now < *end).then_some(now),
                Demand::Count(0) => None,
                Demand::Count(left) => {
                    *left -= 1;
                    Some(now)
                }
            };
            let Some(due) = due else { break };
            self.start(due);
        }
        if matches!(self.demand, Demand::Count(0)) && self.flights.is_empty() && !self.unflushed.is_empty() {
            self.flush(now);
        }
    }

    fn start(&mut self, due: Instant) {
        let request = self.requests.draw();
        let blocks = request.blocks;
        let (command, flight) = match request.kind {
            Kind::Read => {
                let (next_block, allowed) = (blocks.start, self.ledger.begin_read(blocks.clone()));
                (Command::Read(blocks.clone()), Flight::Read { blocks, next_block, allowed })
            }
            Kind::Write { flush_at } => {
                let stamp = self.ledger.begin_write(blocks.clone());
                (
                    Command::Write(blocks.clone(), stamp),
                    Flight::Write { blocks, write: stamp.write, flush_at },
                )
            }
        };
        self.link.queue(self.flights.insert((due, flight)), command);
    }

    fn flush(&mut self, now: Instant) {
        let covered = std::mem::take(&mut self.unflushed);
        self.link.queue(self.flights.insert((now, Flight::Flush { covered })), Command::Flush);
    }

    /// Digests bytes that came from the server at `now`.
    pub fn receive(&mut self, mut input: &[u8], now: Instant, tally: &mut Tally) -> Result<(), Fault> {
        while !input.is_empty() {
            if let Some(cookie) = self.reading {
                if self.check_block(cookie, &mut input)? {
                    self.reading = None;
                    self.finish(cookie, now, tally);
                }
            } else if let Some(cookie) = self.link.take_reply(&mut input)? {
                match self.flights.get(cookie).ok_or(UNASKED)? {
                    (_, Flight::Read { .. }) => self.reading = Some(cookie),
                    _ => self.finish(cookie, now, tally),
                }
            }
        }
        Ok(())
    }

    /// Returns whether the read is now complete.
    fn check_block(&mut self, cookie: usize, input: &mut &[u8]) -> Result<bool, Fault> {
        let Some(data) = self.link.take(input, BLOCK_SIZE) else { return Ok(false) };
        let (_, Flight::Read { blocks, next_block, allowed }) = &mut self.flights[cookie] else {
            unreachable!("only a read's reply has data")
        };
        self.ledger
            .check(allowed, *next_block, (*data).try_into().expect("a whole block was taken"))
            .map_err(|wrong| Fault::Wrong { offset: *next_block * BLOCK_SIZE as u64, wrong })?;
        *next_block += 1;
        Ok(*next_block == blocks.end)
    }

    fn finish(&mut self, cookie: usize, now: Instant, tally: &mut Tally) {
        let (due, flight) = self.flights.remove(cookie);
        let wait = now - due;
        let bytes = |blocks: &Range<u64>| (blocks.end - blocks.start) * BLOCK_SIZE as u64;
        match flight {
            Flight::Read { blocks, .. } => tally.count(self.index, Measure::Read(bytes(&blocks)), wait, now),
            Flight::Write { blocks, write, flush_at } => {
                tally.count(self.index, Measure::Write(bytes(&blocks)), wait, now);
                self.ledger.end_write(blocks, write);
                self.unflushed.push(wait);
                if self.unflushed.len() >= flush_at {
                    self.flush(now);
                }
            }
            Flight::Flush { covered } => {
                tally.count(self.index, Measure::Flush, wait, now);
                for write_wait in covered {
                    tally.count(self.index, Measure::DurableWrite, write_wait + wait, now);
                }
            }
        }
    }
}
