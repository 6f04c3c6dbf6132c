//! One thread's counts.
//!
//! A wait belongs to the phase in which it ended. A request that the fault caught in flight therefore
//! counts against the time after the fault, and so does one that outlasts the run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use crate::Uri;
use crate::report::{Interval, Phase, TICK, Tick, Totals, WorstDisk};
use crate::waits::Waits;

const STALL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Window {
    pub start: Instant,
    /// The first fault, if there is one.
    pub mark: Option<Instant>,
    pub end: Instant,
    pub interval: Duration,
}

#[derive(Clone, Copy)]
pub enum Measure {
    /// With its size in bytes.
    Read(u64),
    /// A small one, of a guest that wasn't surging. It counts as a read too.
    CalmRead(u64),
    Write(u64),
    Flush,
    Trim,
    DurableWrite,
    /// Of a guest that wasn't surging. It counts as a durable write too.
    CalmDurableWrite,
    LargeDurableWrite,
}

pub struct Tally {
    window: Window,
    /// Before the mark, and after.
    pub phases: [Phase; 2],
    stalled: [BTreeSet<usize>; 2],
    durable_writes_by_disk: [BTreeMap<usize, Waits>; 2],
    pub timeline: Vec<Tick>,
    pub lag: Waits,
    pub totals: Totals,
    pub intervals: Vec<Interval>,
}

impl Tally {
    pub fn new(window: Window) -> Self {
        let (phases, stalled, durable_writes_by_disk, timeline, lag, totals, intervals) = Default::default();
        Self { window, phases, stalled, durable_writes_by_disk, timeline, lag, totals, intervals }
    }

    pub fn count(&mut self, disk: usize, measure: Measure, wait: Duration, now: Instant) {
        self.totals.count(measure);
        if now < self.window.start {
            return;
        }
        self.interval_at(now).count(measure, wait);
        let side = self.side_at(now);
        let phase = &mut self.phases[side];
        let (waits, bytes) = match measure {
            Measure::Read(bytes) => (&mut phase.read, Some(bytes)),
            Measure::CalmRead(bytes) => {
                phase.calm_read.record(wait);
                (&mut phase.read, Some(bytes))
            }
            Measure::Write(bytes) => (&mut phase.write, Some(bytes)),
            Measure::Flush => (&mut phase.flush, None),
            Measure::Trim => (&mut phase.trim, None),
            Measure::DurableWrite | Measure::CalmDurableWrite => {
                if matches!(measure, Measure::CalmDurableWrite) {
                    phase.calm_durable_write.record(wait);
                }
                self.durable_writes_by_disk[side].entry(disk).or_insert_with(Waits::coarse).record(wait);
                (&mut phase.durable_write, None)
            }
            Measure::LargeDurableWrite => (&mut phase.large_durable_write, None),
        };
        waits.record(wait);
        if wait > STALL && self.stalled[side].insert(disk) {
            phase.disks_over_1s += 1;
        }
        let elapsed = now - self.window.start;
        if let Some(bytes) = bytes
            && now < self.window.end
        {
            phase.ios += 1;
            phase.bytes += bytes;
            let tick = self.tick(elapsed);
            tick.ios += 1;
            tick.bytes += bytes;
        }
        // A durable write's wait is the sum of two, so it has no one place in time.
        let is_durable_write =
            matches!(measure, Measure::DurableWrite | Measure::CalmDurableWrite | Measure::LargeDurableWrite);
        if !is_durable_write && now - wait < self.window.end {
            let (tick, wait_us) = (self.tick(elapsed.saturating_sub(wait)), wait.as_micros() as u64);
            tick.due += 1;
            tick.wait_total_us += wait_us;
            tick.wait_max_us = tick.wait_max_us.max(wait_us);
        }
    }

    pub fn count_dropped(&mut self, due: Instant, requests: u32) {
        if due >= self.window.start {
            self.phases[self.side_at(due)].dropped += u64::from(requests);
            self.interval_at(due).dropped += u64::from(requests);
        }
    }

    fn side_at(&self, now: Instant) -> usize {
        usize::from(self.window.mark.is_some_and(|mark| now >= mark))
    }

    pub fn name_worst_disks(&mut self, uris: &[Uri]) {
        for (phase, disks) in self.phases.iter_mut().zip(&self.durable_writes_by_disk) {
            for (disk, waits) in disks {
                let uri = uris[*disk].to_string();
                phase.keep_if_worse(WorstDisk { uri, durable_writes: waits.count(), waits: waits.summary() });
            }
        }
    }

    /// Notes how late this thread was in starting a request.
    pub fn count_lag(&mut self, due: Instant, now: Instant) {
        if due >= self.window.start {
            self.lag.record(now - due);
        }
    }

    /// Answers that outlast the run count in the last.
    fn interval_at(&mut self, now: Instant) -> &mut Interval {
        let Window { start, end, interval, .. } = self.window;
        let last = ((end - start).div_duration_f64(interval).ceil() as usize).saturating_sub(1);
        let index = last.min((now - start).div_duration_f64(interval) as usize);
        if index >= self.intervals.len() {
            self.intervals.resize_with(index + 1, Interval::default);
        }
        &mut self.intervals[index]
    }

    fn tick(&mut self, elapsed: Duration) -> &mut Tick {
        let index = elapsed.div_duration_f64(TICK) as usize;
        if index >= self.timeline.len() {
            self.timeline.resize(index + 1, Tick::default());
        }
        &mut self.timeline[index]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_where_it_ended_and_is_drawn_where_it_began() {
        let warm_up = Instant::now();
        let at = |seconds| warm_up + Duration::from_secs(seconds);
        let interval = Duration::from_secs(10);
        let mut tally = Tally::new(Window { start: at(10), mark: Some(at(20)), end: at(30), interval });
        for (disk, due, answered) in [(0, 1, 9), (0, 15, 15), (1, 19, 22), (1, 21, 23), (2, 29, 40)] {
            tally.count(disk, Measure::Write(4096), at(answered) - at(due), at(answered));
        }
        let counts =
            tally.phases.each_ref().map(|phase| (phase.write.count(), phase.ios, phase.disks_over_1s));
        assert_eq!(counts, [(1, 1, 0), (3, 2, 2)]);
        assert_eq!((tally.timeline[90].wait_max_us, tally.timeline[90].ios), (3_000_000, 0));
        assert_eq!(tally.timeline[120].ios, 1);
        assert_eq!(tally.intervals.iter().map(|interval| interval.ios).collect::<Vec<_>>(), [1, 3]);
        assert_eq!(tally.totals.bytes_written, 5 * 4096);
    }
}
