//! When requests are answered, and the commands that change that.
//!
//! ```text
//! hold                       answer nothing more
//! die                        answer everything with EIO, what is held too
//! resume                     work again, and forget any trap or failures
//! held                       1 if it is holding
//! cut KEEP GRAIN UNREADABLE  lose what isn't synced, as `Cut` describes. Answers with counts
//! trap OP NAME N             `hold` in the middle of the Nth OP on a name that contains NAME (`-` for any)
//! fail OP NAME N             fail the next N such operations with EIO
//! fill                       have no more room
//! make-room                  undo that
//! short CHANCE               how often a long write stops early
//! latency LEAST MOST         how many microseconds a sync takes
//! ```
//!
//! OP is one of `any write sync create link rename unlink truncate punch reserve syncdir`, or `overwrite`: the sync of a
//! guest's block that was changed in place.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use fastrand::Rng;

use crate::faults::{Power, Rule};
use crate::fuse::{Outcome, Request};
use crate::inode::{Cut, Losses, PAGE, Time};
use crate::tree::{Sync, Tree};

/// A request that has been performed, and not yet answered.
struct Pending {
    due: Instant,
    unique: u64,
    body: Vec<u8>,
    /// With its inode, and when it began.
    sync: Option<(u64, Time, Sync)>,
}

pub struct Drive {
    tree: Tree,
    capacity: u64,
    sync_micros: RangeInclusive<u64>,
    /// Requests that came while it was holding.
    held: Vec<Request>,
    pending: Vec<Pending>,
    answers: Vec<(u64, Outcome)>,
}

impl Drive {
    pub fn new(capacity: u64, rng: Rng) -> Drive {
        let (held, pending, answers) = Default::default();
        Drive { tree: Tree::new(capacity, rng), capacity, sync_micros: 0..=1000, held, pending, answers }
    }

    pub fn take(&mut self, request: Request) {
        let (unique, needs_drive) = (request.unique, request.needs_drive());
        match self.tree.faults.power {
            _ if !request.expects_answer() => return,
            Power::Holding if needs_drive => return self.held.push(request),
            Power::Dead if needs_drive => return self.answers.push((unique, Err(libc::EIO))),
            _ => {}
        }
        let outcome = self.tree.perform(&request);
        let is_trapped = needs_drive && self.tree.faults.power == Power::Holding;
        match outcome {
            Ok((body, sync)) if sync.is_some() || is_trapped => {
                // Most syncs are quick.
                let micros = [(); 2].map(|()| self.tree.rng.u64(self.sync_micros.clone()));
                let due = Instant::now() + Duration::from_micros(micros[0].min(micros[1]));
                let sync = sync.map(|sync| (request.inode, self.tree.time, sync));
                self.pending.push(Pending { due, unique, body, sync });
            }
            outcome => self.answers.push((unique, outcome.map(|(body, _)| body))),
        }
    }

    pub fn next_answer_in(&self) -> Option<Duration> {
        let due = self.pending.iter().map(|pending| pending.due).min()?;
        (self.tree.faults.power == Power::On).then(|| due.saturating_duration_since(Instant::now()))
    }

    pub fn due_answers(&mut self) -> Vec<(u64, Outcome)> {
        let (now, is_on) = (Instant::now(), self.tree.faults.power == Power::On);
        for Pending { unique, body, sync, .. } in self.pending.extract_if(.., |it| is_on && it.due <= now) {
            if let Some((inode, time, sync)) = sync {
                self.tree.sync(inode, time, sync);
            }
            self.answers.push((unique, Ok(body)));
        }
        std::mem::take(&mut self.answers)
    }

    /// `None` if it isn't understood.
    pub fn command(&mut self, line: &str) -> Option<String> {
        let faults = &mut self.tree.faults;
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            ["hold"] => faults.power = Power::Holding,
            ["die"] => self.switch(Power::Dead),
            ["resume"] => self.switch(Power::On),
            ["held"] => return Some(u8::from(faults.power == Power::Holding).to_string()),
            ["cut", keep, grain, unreadable] => {
                let (keep, grain, unreadable) =
                    (keep.parse().ok()?, grain.parse().ok()?, unreadable.parse().ok()?);
                let Losses { pages, torn_pages, lengths, names } =
                    self.tree.cut(&Cut { keep, grain, unreadable });
                return Some(format!("pages={pages} torn={torn_pages} lengths={lengths} names={names}"));
            }
            ["trap", operation, name, count] => faults.trap = Some(Rule::parse(operation, name, count)?),
            ["fail", operation, name, count] => faults.failures = Some(Rule::parse(operation, name, count)?),
            ["fill"] => self.tree.capacity = self.tree.used_pages() * PAGE,
            ["make-room"] => self.tree.capacity = self.capacity,
            ["short", chance] => faults.short_writes = chance.parse().ok()?,
            ["latency", least, most] => self.sync_micros = least.parse().ok()?..=most.parse().ok()?,
            _ => return None,
        }
        Some("ok".into())
    }

    fn switch(&mut self, power: Power) {
        let faults = &mut self.tree.faults;
        (faults.power, faults.trap, faults.failures) = (power, None, None);
        if power == Power::Dead {
            self.answers.extend(self.pending.drain(..).map(|pending| (pending.unique, Err(libc::EIO))));
        }
        std::mem::take(&mut self.held).into_iter().for_each(|request| self.take(request));
    }
}
