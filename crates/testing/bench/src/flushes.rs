//! Holds each recorded flush back until every write before it has been answered, as the guest did.
//!
//! Later requests don't wait for it, since the loop is open.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use crate::tally::Measure;

/// A write that has been answered, and isn't yet known to be durable.
pub struct Written {
    /// What it will count as once it is.
    pub measure: Measure,
    pub wait: Duration,
    pub answered: Instant,
}

impl Written {
    /// From when the write fell due to the end of its flush, less any time in which the write had been answered
    /// and the guest had yet to ask for the flush. That can be seconds, and isn't the server's doing.
    pub fn durable_wait(&self, flush: Range<Instant>) -> Duration {
        self.wait + (flush.end - flush.start.max(self.answered))
    }
}

/// The writes between one flush and the next.
#[derive(Default)]
struct Batch {
    unanswered: usize,
    answered: Vec<Written>,
}

#[derive(Default)]
pub struct Flushes {
    /// The number of the first in `held`.
    sent: u64,
    /// Each with the time it fell due.
    held: VecDeque<(Instant, Batch)>,
    /// The writes whose flush has yet to fall due.
    open: Batch,
}

impl Flushes {
    /// Returns the number of the flush that will cover the write.
    pub fn begin_write(&mut self) -> u64 {
        self.open.unanswered += 1;
        self.sent + self.held.len() as u64
    }

    pub fn end_write(&mut self, flush: u64, written: Written) {
        let held = self.held.get_mut((flush - self.sent) as usize);
        let batch = held.map_or(&mut self.open, |(_, batch)| batch);
        batch.unanswered -= 1;
        batch.answered.push(written);
    }

    pub fn fall_due(&mut self, due: Instant) {
        self.held.push_back((due, std::mem::take(&mut self.open)));
    }

    /// Those that have fallen due, and have yet to be sent.
    pub fn waiting(&self) -> usize {
        self.held.len()
    }

    /// A flush that may now be sent: when it fell due, and the writes that it covers.
    pub fn take_ready(&mut self) -> Option<(Instant, Vec<Written>)> {
        let (due, batch) = self.held.pop_front_if(|(_, batch)| batch.unanswered == 0)?;
        self.sent += 1;
        Some((due, batch.answered))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn written(wait: Duration, answered: Instant) -> Written {
        Written { measure: Measure::DurableWrite, wait, answered }
    }

    #[test]
    fn a_flush_waits_for_every_earlier_write_and_for_no_later_one() {
        let (mut flushes, start) = (Flushes::default(), Instant::now());
        let first = flushes.begin_write();
        flushes.fall_due(start);
        let second = flushes.begin_write();
        flushes.fall_due(start + MS);
        flushes.begin_write();

        flushes.end_write(second, written(2 * MS, start));
        assert!(flushes.take_ready().is_none());
        flushes.end_write(first, written(MS, start));
        let ready = std::iter::from_fn(|| flushes.take_ready());
        let ready: Vec<_> = ready.map(|(due, covered)| (due, covered.len(), covered[0].wait)).collect();
        assert_eq!(ready, [(start, 1, MS), (start + MS, 1, 2 * MS)]);
    }

    #[test]
    fn a_durable_wait_leaves_out_only_the_guests_own_idleness() {
        let start = Instant::now();
        let write = written(10 * MS, start + 10 * MS);
        assert_eq!(write.durable_wait(start + MS..start + 25 * MS), 25 * MS);
        assert_eq!(write.durable_wait(start + 5000 * MS..start + 5003 * MS), 13 * MS);
    }
}
