//! A report, for people.

use std::fmt::{self, Display, Formatter};

use crate::{Phase, Report, Summary, Waits};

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
        if self.intervals.len() > 2 {
            self.by_interval(f)?;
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
    fn by_interval(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "\n\n  {:>8}{:>10}  durable write: p99      p99.9        max   read p99",
            "from, s", "I/Os"
        )?;
        for (index, interval) in self.intervals.iter().enumerate() {
            let Summary { p99_ms, p999_ms, max_ms, .. } = interval.durable_write.summary();
            let (from, read_ms) = (index as f64 * self.interval_seconds, interval.read.summary().p99_ms);
            write!(
                f,
                "\n  {from:>8}{:>10}{p99_ms:>20.3}{p999_ms:>11.3}{max_ms:>11.3}{read_ms:>11.3}",
                interval.ios
            )?;
        }
        Ok(())
    }

    fn phase(&self, f: &mut Formatter<'_>, name: &str, phase: &Phase) -> fmt::Result {
        let Phase { seconds, ios_per_second, mib_per_second, disks_over_1s, .. } = phase;
        write!(
            f,
            "\n\n{name}, {seconds:.1} s: {ios_per_second:.0} I/Os a second, {mib_per_second:.1} MiB/s"
        )?;
        if let Some(efficiency) = phase.ios_per_cpu_second {
            write!(f, ", {efficiency:.0} I/Os per CPU-second")?;
        }
        if phase.dropped > 0 {
            write!(f, "; {:.0} more a second were dropped", phase.dropped as f64 / seconds)?;
        }
        write!(f, "\n  {:14}{:>10}", "wait in ms", "count")?;
        ["p50", "p99", "p99.9", "max"].iter().try_for_each(|heading| write!(f, "{heading:>11}"))?;
        let summed_up = |name, waits: &Waits| (name, waits.count(), waits.summary());
        let worst = phase.worst_disk.as_ref().filter(|_| self.disks > 1);
        let rows = [
            Some(summed_up("durable write", &phase.durable_write)),
            worst.map(|disk| ("  worst disk", disk.durable_writes, disk.waits)),
            Some(summed_up("  not surging", &phase.calm_durable_write)),
            Some(summed_up("  over 64 KiB", &phase.large_durable_write)),
            Some(summed_up("read", &phase.read)),
            Some(summed_up("  not surging", &phase.calm_read)),
            Some(summed_up("write", &phase.write)),
            Some(summed_up("flush", &phase.flush)),
            Some(summed_up("trim", &phase.trim)),
        ];
        for (name, count, summary) in rows.into_iter().flatten().filter(|(_, count, _)| *count > 0) {
            write!(f, "\n  {name:14}{count:>10}")?;
            let Summary { p50_ms, p99_ms, p999_ms, max_ms } = summary;
            [p50_ms, p99_ms, p999_ms, max_ms].iter().try_for_each(|wait| write!(f, "{wait:>11.3}"))?;
        }
        if let Some(disk) = worst {
            write!(f, "\n  the worst disk, by p99: {}", disk.uri)?;
        }
        let percent = 100.0 * phase.share_of_disks_over_1s;
        write!(f, "\n  disks that waited over 1 s: {disks_over_1s} of {} ({percent:.1}%)", self.disks)
    }
}
