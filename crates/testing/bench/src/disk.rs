//! One disk under load: starts requests, matches replies to them, and works out each wait.
//!
//! A flush covers only writes that were answered before it was sent. In a mix, it is therefore an answer
//! that prompts one, and the flush takes over that write's place in the queue. A recorded flush has a time of
//! its own, and is held back in `flushes` until the writes before it have been answered.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Instant;

use slab::Slab;

use crate::Fault;
use crate::block::BLOCK_SIZE;
use crate::flushes::{Flushes, Written};
use crate::host::{Operation, Recorded, SurgeMeter};
use crate::ledger::{Allowed, Ledger};
use crate::link::{Command, Link, Part};
use crate::mix::{Kind, Request, Requests};
use crate::tally::{Measure, Tally};

/// Where a disk's requests come from.
pub enum Demand {
    /// The open loop: times at which requests fell due that have yet to start.
    Backlog(Requests, VecDeque<Instant>),
    /// The closed loop.
    Until(Requests, Instant),
    /// This many more requests, and then a flush.
    Count(Requests, u64),
    /// Recorded requests that have fallen due, and have yet to start.
    Replay(VecDeque<(Instant, Recorded)>),
}

/// What makes a write durable.
#[derive(Clone, Copy)]
enum SavedBy {
    /// A flush is sent once this many writes are waiting for one.
    PromptedFlush(usize),
    /// The recorded flush with this number.
    RecordedFlush(u64),
    Fua,
    /// The load has no flushes.
    Nothing,
}

enum Flight {
    Read { blocks: Range<u64>, next_block: u64, allowed: Allowed, measure: Measure },
    Write { blocks: Range<u64>, write: u32, saved_by: SavedBy, measure: Measure },
    Trim { blocks: Range<u64>, trim: u32 },
    Flush { covered: Vec<Written> },
}

pub struct Disk<'a> {
    /// Its place in the plan's list.
    pub index: usize,
    pub link: &'a mut Link,
    /// Its server has hung up, and it is waiting for a new link.
    pub is_redialing: bool,
    ledger: Ledger,
    demand: Demand,
    depth: usize,
    /// By cookie, each with the time it fell due.
    flights: Slab<(Instant, Flight)>,
    /// A mix's writes that were answered since the last flush was sent.
    unflushed: Vec<Written>,
    recorded_flushes: Flushes,
    surge: SurgeMeter,
}

impl<'a> Disk<'a> {
    pub fn new(index: usize, link: &'a mut Link, ledger: Ledger, demand: Demand, depth: usize) -> Self {
        let (flights, unflushed, recorded_flushes, surge) = Default::default();
        Self {
            index,
            link,
            is_redialing: false,
            ledger,
            demand,
            depth,
            flights,
            unflushed,
            recorded_flushes,
            surge,
        }
    }

    pub fn in_flight(&self) -> usize {
        self.flights.len()
    }

    /// How many more requests could start at once.
    pub fn room(&self) -> u32 {
        self.depth.saturating_sub(self.flights.len() + self.recorded_flushes.waiting()) as u32
    }

    /// When the first of the requests that are waiting for room fell due.
    pub fn oldest_unsent(&self) -> Option<Instant> {
        match &self.demand {
            Demand::Backlog(_, backlog) => backlog.front().copied(),
            Demand::Replay(backlog) => backlog.front().map(|(due, _)| *due),
            Demand::Until(..) | Demand::Count(..) => None,
        }
    }

    pub fn fall_due(&mut self, due: Instant, requests: u32) {
        if let Demand::Backlog(_, backlog) = &mut self.demand {
            backlog.extend((0..requests).map(|_| due));
        }
    }

    pub fn replay(&mut self, due: Instant, request: Recorded) {
        if let Demand::Replay(backlog) = &mut self.demand {
            backlog.push_back((due, request));
        }
    }

    /// Starts as many requests as the demand and the depth allow.
    pub fn top_up(&mut self, now: Instant) {
        while self.flights.len() < self.depth && self.start_next(now).is_some() {}
        let is_filled = matches!(self.demand, Demand::Count(_, 0)) && self.flights.is_empty();
        if is_filled && !self.unflushed.is_empty() {
            self.flush_unflushed(now);
        }
    }

    /// `None` if nothing is due.
    fn start_next(&mut self, now: Instant) -> Option<()> {
        if let Some((due, covered)) = self.recorded_flushes.take_ready() {
            self.send(due, Command::Flush, Flight::Flush { covered });
            return Some(());
        }
        let (due, request) = match &mut self.demand {
            Demand::Backlog(requests, backlog) => (backlog.pop_front()?, requests.draw()),
            Demand::Until(requests, end) => ((now < *end).then_some(now)?, requests.draw()),
            Demand::Count(requests, left) => {
                *left = left.checked_sub(1)?;
                (now, requests.draw())
            }
            Demand::Replay(backlog) => {
                let (due, request) = backlog.pop_front()?;
                self.start_recorded(due, request);
                return Some(());
            }
        };
        self.start_drawn(due, request);
        Some(())
    }

    fn start_drawn(&mut self, due: Instant, request: Request) {
        let scale = (BLOCK_SIZE / self.link.block_size) as u64;
        let place = |block: u64| (block * scale).saturating_sub(request.sectors_early);
        let blocks = place(request.blocks.start)..place(request.blocks.end);
        match request.kind {
            Kind::Read => self.read(due, blocks),
            Kind::Write { flush_at } => self.write(due, blocks, SavedBy::PromptedFlush(flush_at)),
            Kind::UnflushedWrite => self.write(due, blocks, SavedBy::Nothing),
        }
    }

    /// What the server can't do is handled as Linux would: FUA becomes a flush, and a trim is dropped.
    fn start_recorded(&mut self, due: Instant, request: Recorded) {
        let Recorded { operation, sectors: blocks, .. } = request;
        match operation {
            Operation::Read => self.read(due, blocks),
            Operation::FuaWrite if self.link.device.has_fua => self.write(due, blocks, SavedBy::Fua),
            Operation::Write | Operation::FuaWrite => {
                let flush = self.recorded_flushes.begin_write();
                self.write(due, blocks, SavedBy::RecordedFlush(flush));
                if operation == Operation::FuaWrite {
                    self.recorded_flushes.fall_due(due);
                }
            }
            Operation::Flush => self.recorded_flushes.fall_due(due),
            Operation::Trim if self.link.device.has_trim => {
                let trim = self.ledger.begin_trim(blocks.clone());
                self.send(due, Command::Trim(blocks.clone()), Flight::Trim { blocks, trim });
            }
            Operation::Trim => {}
        }
    }

    fn read(&mut self, due: Instant, blocks: Range<u64>) {
        let (next_block, allowed) = (blocks.start, self.ledger.begin_read(blocks.clone()));
        let bytes = self.bytes_in(&blocks);
        let measure = match self.demand {
            Demand::Replay(_) | Demand::Backlog(..) => self.surge.classify_read(due, bytes),
            Demand::Until(..) | Demand::Count(..) => Measure::Read(bytes),
        };
        self.send(due, Command::Read(blocks.clone()), Flight::Read { blocks, next_block, allowed, measure });
    }

    fn write(&mut self, due: Instant, blocks: Range<u64>, saved_by: SavedBy) {
        let stamp = self.ledger.begin_write(blocks.clone());
        let command = Command::Write { blocks: blocks.clone(), stamp, fua: matches!(saved_by, SavedBy::Fua) };
        let bytes = self.bytes_in(&blocks);
        let measure = match self.demand {
            Demand::Replay(_) => self.surge.classify(due, bytes),
            // A mix's sizes are part of what it measures, so its large writes aren't counted apart.
            Demand::Backlog(..) => match self.surge.classify(due, bytes) {
                Measure::LargeDurableWrite => Measure::DurableWrite,
                measure => measure,
            },
            Demand::Until(..) | Demand::Count(..) => Measure::DurableWrite,
        };
        self.send(due, command, Flight::Write { blocks, write: stamp.write, saved_by, measure });
    }

    fn bytes_in(&self, blocks: &Range<u64>) -> u64 {
        (blocks.end - blocks.start) * self.link.block_size as u64
    }

    fn flush_unflushed(&mut self, now: Instant) {
        let covered = std::mem::take(&mut self.unflushed);
        self.send(now, Command::Flush, Flight::Flush { covered });
    }

    fn send(&mut self, due: Instant, command: Command, flight: Flight) {
        self.link.queue(self.flights.insert((due, flight)), command);
    }

    /// Queues all that is unanswered on a new link, oldest first.
    pub fn relink(&mut self, link: Link) {
        *self.link = link;
        let mut flights: Vec<_> = self.flights.iter_mut().collect();
        flights.sort_by_key(|(_, (due, _))| *due);
        for (cookie, (_, flight)) in flights {
            let command = match flight {
                Flight::Read { blocks, next_block, .. } => {
                    *next_block = blocks.start;
                    Command::Read(blocks.clone())
                }
                Flight::Write { blocks, write, saved_by, .. } => Command::Write {
                    blocks: blocks.clone(),
                    stamp: self.ledger.stamp(*write, blocks.start),
                    fua: matches!(saved_by, SavedBy::Fua),
                },
                Flight::Trim { blocks, .. } => Command::Trim(blocks.clone()),
                Flight::Flush { .. } => Command::Flush,
            };
            self.link.queue(cookie, command);
        }
    }

    /// Digests what the link received at `now`.
    pub fn receive(&mut self, mut input: &[u8], now: Instant, tally: &mut Tally) -> Result<(), Fault> {
        let block_size = self.link.block_size as u64;
        while let Some(part) = self.link.next_part(&mut input)? {
            match part {
                Part::End { cookie } => self.finish(cookie, now, tally),
                Part::Block { cookie, data } => {
                    let (_, Flight::Read { next_block, allowed, .. }) = &mut self.flights[cookie] else {
                        unreachable!("only a read's reply has data")
                    };
                    let verdict = self.ledger.check(allowed, *next_block, &data);
                    verdict.map_err(|wrong| Fault::Wrong { offset: *next_block * block_size, wrong })?;
                    *next_block += 1;
                }
            }
        }
        Ok(())
    }

    fn finish(&mut self, cookie: usize, now: Instant, tally: &mut Tally) {
        let (due, flight) = self.flights.remove(cookie);
        let wait = now - due;
        match flight {
            Flight::Read { measure, .. } => tally.count(self.index, measure, wait, now),
            Flight::Write { blocks, write, saved_by, measure } => {
                tally.count(self.index, Measure::Write(self.bytes_in(&blocks)), wait, now);
                let written = Written { measure, wait, answered: now };
                self.ledger.end_write(blocks, write);
                match saved_by {
                    SavedBy::Nothing => {}
                    SavedBy::Fua => tally.count(self.index, measure, wait, now),
                    SavedBy::RecordedFlush(flush) => self.recorded_flushes.end_write(flush, written),
                    SavedBy::PromptedFlush(flush_at) => {
                        self.unflushed.push(written);
                        if self.unflushed.len() >= flush_at {
                            self.flush_unflushed(now);
                        }
                    }
                }
            }
            Flight::Trim { blocks, trim } => {
                tally.count(self.index, Measure::Trim, wait, now);
                self.ledger.end_trim(blocks, trim);
            }
            Flight::Flush { covered } => {
                tally.count(self.index, Measure::Flush, wait, now);
                for written in covered {
                    tally.count(self.index, written.measure, written.durable_wait(due..now), now);
                }
            }
        }
    }
}
