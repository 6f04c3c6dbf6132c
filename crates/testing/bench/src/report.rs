//! What a run found, and how the reports of runs on many machines add up.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::tally::Measure;
use crate::{Process, Summary, Waits};

/// The step of the timeline.
pub const TICK: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The load, in words.
    pub load: String,
    /// Why these figures don't count, if they don't.
    pub void: Option<String>,
    pub disks: u64,
    pub attach_seconds: f64,
    pub started_unix: f64,
    pub marks: Vec<Mark>,
    /// Up to the first mark, or the whole run if there is none.
    pub before: Phase,
    pub after: Option<Phase>,
    pub processes: Vec<Process>,
    /// How late the open loop itself was in starting requests. It is included in their waits.
    pub lag: Waits,
    /// What the benchmark itself used.
    pub own_cpu_seconds: f64,
    /// An entry for each tenth of a second.
    pub timeline: Vec<Tick>,
    #[serde(default)]
    pub totals: Totals,
    #[serde(default)]
    pub interval_seconds: f64,
    #[serde(default)]
    pub intervals: Vec<Interval>,
}

/// All that the load did, in the warm-up and after the end too: what a server's own counters are to be divided by.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub ios: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

/// One stretch of a long run, whose bad minute would vanish in the percentiles of the whole.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Interval {
    pub ios: u64,
    #[serde(default)]
    pub dropped: u64,
    pub durable_write: Waits,
    pub read: Waits,
}

impl Totals {
    pub(crate) fn count(&mut self, measure: Measure) {
        match measure {
            Measure::Read(bytes) | Measure::CalmRead(bytes) => self.bytes_read += bytes,
            Measure::Write(bytes) => self.bytes_written += bytes,
            _ => return,
        }
        self.ios += 1;
    }
}

impl Default for Interval {
    fn default() -> Self {
        Self { ios: 0, dropped: 0, durable_write: Waits::coarse(), read: Waits::coarse() }
    }
}

impl Interval {
    pub(crate) fn count(&mut self, measure: Measure, wait: Duration) {
        self.ios += u64::from(matches!(measure, Measure::Read(_) | Measure::CalmRead(_) | Measure::Write(_)));
        match measure {
            Measure::Read(_) | Measure::CalmRead(_) => self.read.record(wait),
            Measure::DurableWrite | Measure::CalmDurableWrite => self.durable_write.record(wait),
            _ => {}
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mark {
    pub unix: f64,
    pub label: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Phase {
    pub seconds: f64,
    /// Reads and writes that were answered in the phase. Flushes are extra.
    pub ios: u64,
    pub bytes: u64,
    /// Reads and writes that were never sent, since their disk was at its depth, or too far behind.
    #[serde(default)]
    pub dropped: u64,
    /// Used by the watched processes.
    pub cpu_seconds: f64,
    pub disks_over_1s: u64,
    pub ios_per_second: f64,
    pub mib_per_second: f64,
    pub ios_per_cpu_second: Option<f64>,
    pub share_of_disks_over_1s: f64,
    /// A write's own wait, and then the wait for the flush that covers it.
    pub durable_write: Waits,
    /// Those of them that an open loop's guests made while they weren't surging.
    #[serde(default)]
    pub calm_durable_write: Waits,
    /// A replay counts those over 64 KiB here instead, since the main number is about small writes.
    #[serde(default)]
    pub large_durable_write: Waits,
    /// The one whose durable writes have the highest p99.
    #[serde(default)]
    pub worst_disk: Option<WorstDisk>,
    pub read: Waits,
    /// Those of up to 64 KiB that an open loop's guests made while they weren't surging.
    #[serde(default)]
    pub calm_read: Waits,
    pub write: Waits,
    pub flush: Waits,
    #[serde(default)]
    pub trim: Waits,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorstDisk {
    pub uri: String,
    pub durable_writes: u64,
    #[serde(flatten)]
    pub waits: Summary,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick {
    /// Reads and writes that were answered in this tick.
    pub ios: u64,
    pub bytes: u64,
    /// Reads, writes and flushes that fell due in this tick, and their waits.
    pub due: u64,
    pub wait_total_us: u64,
    pub wait_max_us: u64,
}

impl Report {
    /// Adds up runs that loaded different disks at the same time. They must be at least one, must overlap,
    /// and must all have a mark or all have none.
    pub fn merge(mut reports: Vec<Self>) -> Option<Self> {
        reports.sort_by(|a, b| a.started_unix.total_cmp(&b.started_unix));
        let (count, mut reports) = (reports.len(), reports.into_iter());
        let mut all = reports.next()?;
        if count > 1 {
            all.load = format!("{count} runs, the first being {}", all.load);
        }
        for report in reports {
            let late = report.started_unix - all.started_unix;
            if report.after.is_some() != all.after.is_some() || late > all.seconds() {
                return None;
            }
            all.void = all.void.or(report.void);
            all.disks += report.disks;
            all.attach_seconds = all.attach_seconds.max(report.attach_seconds);
            all.own_cpu_seconds += report.own_cpu_seconds;
            all.add_sums(report.totals, &report.intervals);
            all.processes.extend(report.processes);
            for mark in report.marks {
                let same = |known: &Mark| known.label == mark.label && (known.unix - mark.unix).abs() < 1.0;
                if !all.marks.iter().any(same) {
                    all.marks.push(mark);
                }
            }
            let phases = [Some(&report.before), report.after.as_ref()];
            let ticks_late = (late / TICK.as_secs_f64()).round() as usize;
            all.add(phases.into_iter().flatten(), &report.lag, &report.timeline, ticks_late);
        }
        all.work_out_ratios();
        Some(all)
    }

    pub(crate) fn seconds(&self) -> f64 {
        self.before.seconds + self.after.as_ref().map_or(0.0, |after| after.seconds)
    }

    pub(crate) fn phases_mut(&mut self) -> impl Iterator<Item = &mut Phase> {
        std::iter::once(&mut self.before).chain(&mut self.after)
    }

    pub(crate) fn add<'a>(
        &mut self,
        phases: impl IntoIterator<Item = &'a Phase>,
        lag: &Waits,
        timeline: &[Tick],
        ticks_late: usize,
    ) {
        self.phases_mut().zip(phases).for_each(|(sum, phase)| sum.add(phase));
        self.lag.merge(lag);
        self.timeline.resize(self.timeline.len().max(ticks_late + timeline.len()), Tick::default());
        for (sum, tick) in self.timeline[ticks_late..].iter_mut().zip(timeline) {
            sum.ios += tick.ios;
            sum.bytes += tick.bytes;
            sum.due += tick.due;
            sum.wait_total_us += tick.wait_total_us;
            sum.wait_max_us = sum.wait_max_us.max(tick.wait_max_us);
        }
    }

    pub(crate) fn add_sums(&mut self, totals: Totals, intervals: &[Interval]) {
        self.totals.ios += totals.ios;
        self.totals.bytes_read += totals.bytes_read;
        self.totals.bytes_written += totals.bytes_written;
        self.intervals.resize_with(self.intervals.len().max(intervals.len()), Interval::default);
        for (sum, interval) in self.intervals.iter_mut().zip(intervals) {
            sum.ios += interval.ios;
            sum.dropped += interval.dropped;
            sum.durable_write.merge(&interval.durable_write);
            sum.read.merge(&interval.read);
        }
    }

    pub(crate) fn work_out_ratios(&mut self) {
        let disks = self.disks as f64;
        for phase in self.phases_mut() {
            phase.ios_per_cpu_second =
                (phase.cpu_seconds > 0.0).then(|| phase.ios as f64 / phase.cpu_seconds);
            phase.share_of_disks_over_1s = phase.disks_over_1s as f64 / disks;
        }
    }
}

impl Phase {
    pub(crate) fn set_seconds(&mut self, seconds: f64) {
        self.seconds = seconds;
        if seconds > 0.0 {
            self.ios_per_second = self.ios as f64 / seconds;
            self.mib_per_second = self.bytes as f64 / f64::from(1 << 20) / seconds;
        }
    }

    pub(crate) fn keep_if_worse(&mut self, disk: WorstDisk) {
        if self.worst_disk.as_ref().is_none_or(|worst| disk.waits.p99_ms > worst.waits.p99_ms) {
            self.worst_disk = Some(disk);
        }
    }

    /// Rates are added, not worked out afresh, because the runs may have started at different times.
    fn add(&mut self, other: &Self) {
        self.seconds = self.seconds.max(other.seconds);
        self.ios += other.ios;
        self.bytes += other.bytes;
        self.dropped += other.dropped;
        self.cpu_seconds += other.cpu_seconds;
        self.disks_over_1s += other.disks_over_1s;
        self.ios_per_second += other.ios_per_second;
        self.mib_per_second += other.mib_per_second;
        self.durable_write.merge(&other.durable_write);
        self.read.merge(&other.read);
        self.calm_read.merge(&other.calm_read);
        self.write.merge(&other.write);
        self.flush.merge(&other.flush);
        self.trim.merge(&other.trim);
        self.calm_durable_write.merge(&other.calm_durable_write);
        self.large_durable_write.merge(&other.large_durable_write);
        if let Some(disk) = &other.worst_disk {
            self.keep_if_worse(disk.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn through_json(started_unix: f64, waits_ms: std::ops::Range<u64>) -> Report {
        let mut report = Report { started_unix, disks: 2, ..Report::default() };
        report.before.ios = waits_ms.end - waits_ms.start;
        report.before.disks_over_1s = u64::from(waits_ms.end > 1000);
        report.timeline.push(Tick { ios: report.before.ios, ..Tick::default() });
        waits_ms.for_each(|wait| report.before.read.record(Duration::from_millis(wait)));
        report.before.set_seconds(10.0);
        serde_json::from_str(&serde_json::to_string(&report).unwrap()).unwrap()
    }

    #[test]
    fn merged_runs_give_the_percentiles_of_all_their_waits() {
        let merged = Report::merge(vec![through_json(5.2, 100..2000), through_json(5.0, 0..100)]).unwrap();
        assert_eq!(merged.before.read, through_json(0.0, 0..2000).before.read);
        assert_eq!((merged.before.ios_per_second, merged.before.share_of_disks_over_1s), (200.0, 0.25));
        assert_eq!(merged.timeline.iter().map(|tick| tick.ios).collect::<Vec<_>>(), [100, 0, 1900]);
    }

    #[test]
    fn one_void_run_voids_the_whole_and_unrelated_runs_are_refused() {
        let plain = || through_json(0.0, 0..1);
        let void = Report { void: Some("why".into()), ..plain() };
        assert_eq!(Report::merge(vec![plain(), void]).unwrap().void.as_deref(), Some("why"));
        assert!(Report::merge(vec![plain(), through_json(60.0, 0..1)]).is_none());
        assert!(Report::merge(vec![plain(), Report { after: Some(Phase::default()), ..plain() }]).is_none());
    }
}
