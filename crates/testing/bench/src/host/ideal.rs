//! What the recorded guests' writes would wait at an ideal server, whose only limit is the bytes that it takes a second.
//!
//! It is the yardstick for a capped link. Disks take turns by bytes, and each disk's writes go in order. Nothing else
//! takes any time: no round trip, sync, read, write-back or repair.

use std::collections::VecDeque;
use std::num::NonZeroU64;
use std::time::{Duration, Instant};

use super::{Operation, PERIOD_US, Recorded, Replay, Replays, SurgeMeter, disks};
use crate::block::SECTOR_SIZE;
use crate::flushes::{Flushes, Written};
use crate::tally::{Measure, Tally, Window};
use crate::{Error, Pace, Plan, Report};

/// What one disk may send before the next has its turn.
const QUANTUM_BYTES: u64 = 64 << 10;

/// The report of one period of the plan's load, after another as the warm-up.
pub fn ideal_report(plan: &Plan, bytes_per_second: u64) -> Result<Report, Error> {
    plan.check_settings()?;
    let rate = NonZeroU64::new(bytes_per_second).ok_or(Error::Plan("the ideal rate must be above zero"))?;
    let Pace::Host { speed } = plan.pace else {
        return Err(Error::Plan("only recorded guests have an ideal server"));
    };
    let (began, period) = (Instant::now(), Duration::from_micros(PERIOD_US).div_f64(speed));
    let window =
        Window { start: began + period, mark: None, end: began + 2 * period, interval: plan.interval };
    let replays = disks().iter().enumerate().map(|(index, disk)| Replay::planned(plan, index, disk.bytes));
    let mut replays = Replays::new(replays.collect(), speed, began..window.end);
    let mut server = FairQueue::new(rate, began, window);
    while let Some((due, disk, request)) = replays.take_due(window.end) {
        server.arrive(due, disk, &request);
    }
    let tally = server.finish();

    let mut report = Report {
        load: format!("recorded guests' writes at an ideal {rate} bytes a second, seed {}", plan.seed),
        disks: disks().len() as u64,
        ..Report::default()
    };
    report.add(&tally.phases, &tally.lag, &tally.timeline, 0);
    report.before.set_seconds(period.as_secs_f64());
    report.work_out_ratios();
    Ok(report)
}

struct Write {
    due: Instant,
    bytes: u64,
    unsent: u64,
    measure: Measure,
    /// The number of the flush that will cover it, unless it has FUA.
    flush: Option<u64>,
}

#[derive(Default)]
struct Queue {
    writes: VecDeque<Write>,
    flushes: Flushes,
    surge: SurgeMeter,
}

struct FairQueue {
    bytes_per_second: f64,
    queues: Vec<Queue>,
    /// The disks that have writes waiting, in the order of their turns.
    backlogged: VecDeque<usize>,
    /// When the last turn ended, unless the server has been idle since.
    now: Instant,
    tally: Tally,
}

impl FairQueue {
    fn new(rate: NonZeroU64, now: Instant, window: Window) -> Self {
        Self {
            bytes_per_second: rate.get() as f64,
            queues: disks().iter().map(|_| Queue::default()).collect(),
            backlogged: VecDeque::new(),
            now,
            tally: Tally::new(window),
        }
    }

    /// Requests must come in the order in which they fall due.
    fn arrive(&mut self, due: Instant, disk: usize, request: &Recorded) {
        while self.now < due && self.serve_next() {}
        self.now = self.now.max(due);
        let queue = &mut self.queues[disk];
        match request.operation {
            Operation::Read | Operation::Trim => {}
            Operation::Flush => {
                queue.flushes.fall_due(due);
                self.answer_flushes(disk);
            }
            Operation::Write | Operation::FuaWrite => {
                if queue.writes.is_empty() {
                    self.backlogged.push_back(disk);
                }
                let bytes = (request.sectors.end - request.sectors.start) * SECTOR_SIZE as u64;
                let flush = (request.operation == Operation::Write).then(|| queue.flushes.begin_write());
                let measure = queue.surge.classify(due, bytes);
                queue.writes.push_back(Write { due, bytes, unsent: bytes, measure, flush });
            }
        }
    }

    /// Gives one disk its turn. False if none is waiting.
    fn serve_next(&mut self) -> bool {
        let Some(disk) = self.backlogged.pop_front() else { return false };
        let mut allowance = QUANTUM_BYTES;
        while let Some(write) = self.queues[disk].writes.front_mut() {
            let sent = write.unsent.min(allowance);
            allowance -= sent;
            write.unsent -= sent;
            self.now += Duration::from_secs_f64(sent as f64 / self.bytes_per_second);
            let Some(write) = self.queues[disk].writes.pop_front_if(|write| write.unsent == 0) else {
                self.backlogged.push_back(disk);
                break;
            };
            self.answer_write(disk, &write);
        }
        true
    }

    fn answer_write(&mut self, disk: usize, write: &Write) {
        let (answered, wait) = (self.now, self.now - write.due);
        self.tally.count(disk, Measure::Write(write.bytes), wait, answered);
        let measure = write.measure;
        match write.flush {
            Some(flush) => self.queues[disk].flushes.end_write(flush, Written { measure, wait, answered }),
            None => self.tally.count(disk, measure, wait, answered),
        }
        self.answer_flushes(disk);
    }

    /// A flush takes no time, so it ends with the last write that it covers.
    fn answer_flushes(&mut self, disk: usize) {
        while let Some((due, covered)) = self.queues[disk].flushes.take_ready() {
            let end = covered.last().map_or(due, |last| last.answered.max(due));
            for written in covered {
                self.tally.count(disk, written.measure, written.durable_wait(due..end), end);
            }
        }
    }

    fn finish(mut self) -> Tally {
        while self.serve_next() {}
        self.tally
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// At a quantum a millisecond, disk 0 writes a hundred quanta. Then `disk` writes one, and flushes.
    fn small_writes_wait_ms(disk: usize) -> f64 {
        let start = Instant::now();
        let second = Duration::from_secs(1);
        let window = Window { start, mark: None, end: start + second, interval: second };
        let mut server = FairQueue::new(NonZeroU64::new(1000 * QUANTUM_BYTES).unwrap(), start, window);
        let request = |operation, quanta: u64| Recorded { at_us: 0, operation, sectors: 0..quanta * 128 };
        server.arrive(start, 0, &request(Operation::Write, 100));
        server.arrive(start, disk, &request(Operation::Write, 1));
        server.arrive(start, disk, &request(Operation::Flush, 0));
        let [phase, _] = server.finish().phases;
        assert_eq!((phase.write.count(), phase.durable_write.count()), (2, 1));
        phase.durable_write.summary().max_ms.round()
    }

    #[test]
    fn a_surge_delays_its_own_disk_in_full_and_another_by_one_turn() {
        assert_eq!([0, 1].map(small_writes_wait_ms), [101.0, 2.0]);
    }
}
