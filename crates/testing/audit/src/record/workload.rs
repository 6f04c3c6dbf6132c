//! Which request comes next.
//!
//! A write that is overwritten before anyone reads it proves nothing, and neither does a disk whose
//! every block is in the gateway's cache. So the load has a hot part, where requests overlap and
//! straddle object boundaries, and a cold part, which is left alone long enough to live only in objects.

use std::collections::VecDeque;

use fastrand::Rng;

use crate::history::{Kind, Op};
use crate::sector::BLOCK;

/// Sectors in a 4 MiB object.
const OBJECT: u32 = 8192;
/// Hot requests start within this many sectors of an object boundary.
const HOT_REACH: u32 = 128;
const REMEMBERED_WRITES: usize = 400;

pub struct Workload {
    rng: Rng,
    sectors: u32,
    /// The percentage of requests that are of 32 to 256 KiB.
    large_share: u32,
    recent_writes: VecDeque<Op>,
    planned: VecDeque<Op>,
}

impl Workload {
    pub fn new(rng: Rng, sectors: u32, large_share: u32) -> Workload {
        Workload { rng, sectors, large_share, recent_writes: VecDeque::new(), planned: VecDeque::new() }
    }

    /// A session keeps to the size that its disk was known to have before it began.
    pub fn confine(&mut self, sectors: u32) {
        self.sectors = sectors;
        self.recent_writes.retain(|op| op.first + op.count <= sectors);
    }

    /// Starts a session by reading the latest writes, which are the likeliest to have been lost.
    pub fn review(&mut self) {
        self.planned = self.recent_writes.iter().rev().map(|op| Op::read(op.first, op.count)).collect();
    }

    pub fn next(&mut self) -> Op {
        if let Some(op) = self.planned.pop_front() {
            return op;
        }
        let kind = match self.rng.u32(0..100) {
            0..52 => Kind::Write,
            52..55 => Kind::Trim,
            55..57 => Kind::WriteZeroes,
            57..59 => return Op::FLUSH,
            _ => Kind::Read,
        };
        let hot = self.rng.bool();
        let op = self.place(kind, hot);
        if op.changes_data() {
            if self.recent_writes.len() == REMEMBERED_WRITES {
                self.recent_writes.pop_front();
            }
            self.recent_writes.push_back(op);
        }
        op
    }

    /// A request for a gateway that has lost the disk: one that it could answer from memory.
    pub fn probe(&mut self) -> Op {
        match self.rng.u32(0..5) {
            0 => Op::FLUSH,
            1 => self.place(Kind::Write, true),
            _ => self.place(Kind::Read, true),
        }
    }

    fn place(&mut self, kind: Kind, hot: bool) -> Op {
        let (rng, large) = (&mut self.rng, self.large_share * 10);
        let mut count = match rng.u32(0..1000) {
            0 if !hot => rng.u32(256..=OBJECT + 256),
            draw if draw < large => rng.u32(64..=512),
            draw if draw < large + 280 => rng.u32(BLOCK..=64),
            _ => rng.u32(1..=BLOCK),
        };
        let mut first = if hot {
            let boundaries = (self.sectors / OBJECT - 1).min(4);
            rng.u32(1..=boundaries) * OBJECT - HOT_REACH + rng.u32(0..2 * HOT_REACH)
        } else if kind == Kind::Read {
            rng.u32(0..self.sectors)
        } else {
            // Skewed, so that the far end of the disk is written seldom and keeps some holes.
            (rng.f64().powi(3) * f64::from(self.sectors)) as u32
        };
        if rng.u32(0..10) >= if hot { 5 } else { 1 } {
            first -= first % BLOCK;
            count = count.next_multiple_of(BLOCK);
        }
        let fua = kind != Kind::Read && rng.u32(0..12) == 0;
        Op { kind, fua, first, count: count.min(self.sectors - first) }
    }
}
