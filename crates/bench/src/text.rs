//! A report, for people.

use std::fmt::{self, Display, Formatter};

use crate::{Phase, Report, Summary};

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}; attached in {:.2} s", self.load, self.attach_seconds)?;
        for mark in &self.marks {
            write!(f, "\nAt {:.1} s: {}", mark.unix - self.started_unix, mark.label)?;
        }
        match &self.after {
            None => self.phase(f, "In all", &self.before)?,
            Some(after) => {
                self.phase(f, "Before", &self.before)?;
                self.phase(f, "After", after)?;
            }
        }
        writeln!(f)?;
        if let Some(largest) = self.processes.iter().max_by_key(|process| process.rss_peak_bytes) {
            let (pid, mib) = (largest.pid, largest.rss_peak_bytes >> 20);
            write!(f, "\nOf the watched processes, {pid} was the largest, at {mib} MiB.")?;
        }
        if self.seconds() > 0.0 {
            write!(f, "\nThe benchmark itself used {:.2} cores.", self.own_cpu_seconds / self.seconds())?;
        }
        if self.lag.count() > 0 {
            let Summary { p50_ms, p999_ms, .. } = self.lag.summary();
            write!(f, " It started requests {p50_ms:.3} ms late at the median, {p999_ms:.3} ms at p99.9.")?;
        }
        match &self.void {
            Some(why) => write!(f, "\nVOID: {why}"),
            None => write!(f, "\nNo wrong answer and no error."),
        }
    }
}

impl Report {
    fn phase(&self, f: &mut Formatter<'_>, name: &str, phase: &Phase) -> fmt::Result {
        let Phase { seconds, ios_per_second, mib_per_second, disks_over_1s, .. } = phase;
        write!(
            f,
            "\n\n{name}, {seconds:.1} s: {ios_per_second:.0} I/Os a second, {mib_per_second:.1} MiB/s"
        )?;
        if let Some(efficiency) = phase.ios_per_cpu_second {
            write!(f, ", {efficiency:.0} I/Os per CPU-second")?;
        }
        write!(f, "\n  {:14}{:>10}", "wait in ms", "count")?;
        ["p50", "p99", "p99.9", "max"].iter().try_for_each(|heading| write!(f, "{heading:>11}"))?;
        let rows = [
            ("durable write", &phase.durable_write),
            ("read", &phase.read),
            ("write", &phase.write),
            ("flush", &phase.flush),
        ];
        for (name, waits) in rows.into_iter().filter(|(_, waits)| waits.count() > 0) {
            write!(f, "\n  {name:14}{:>10}", waits.count())?;
            let Summary { p50_ms, p99_ms, p999_ms, max_ms } = waits.summary();
            [p50_ms, p99_ms, p999_ms, max_ms].iter().try_for_each(|wait| write!(f, "{wait:>11.3}"))?;
        }
        let percent = 100.0 * phase.share_of_disks_over_1s;
        write!(f, "\n  disks that waited over 1 s: {disks_over_1s} of {} ({percent:.1}%)", self.disks)
    }
}
