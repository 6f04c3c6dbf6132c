//! What a storm measured, and the goals that it is held to.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

const WAIT_MAX: Duration = Duration::from_secs(1);
const COPIED_MAX: f64 = 1.2;

/// How long durable writes took.
#[derive(Clone, Copy, Debug)]
pub struct Waits {
    pub count: usize,
    pub median: Duration,
    pub p99: Duration,
}

impl Waits {
    pub(super) fn of(mut waits: Vec<Duration>) -> Self {
        waits.sort_unstable();
        let at = |percent: usize| waits.get(waits.len() * percent / 100).copied().unwrap_or(Duration::MAX);
        Self { count: waits.len(), median: at(50), p99: at(99) }
    }
}

/// One loss, from the moment of death until health is ok again.
#[derive(Clone, Debug)]
pub struct Loss {
    pub hosts: usize,
    /// Epochs until all of the dead were down.
    pub epochs_to_down: u64,
    pub epochs_in_all: u64,
    pub bytes_lost: u64,
    pub bytes_copied: u64,
    /// From when the dead were out until nine tenths of what was lost had been copied.
    pub copying_time: Duration,
    /// From when the dead were out until health was ok, if it came to that.
    pub repair_time: Option<Duration>,
    /// While the dead weren't yet out.
    pub writes_before_repair: Waits,
    /// During `copying_time`, so that a quiet end doesn't flatter them.
    pub writes_in_repair: Waits,
    pub longest_wait: Duration,
}

#[derive(Clone, Debug)]
pub struct Report {
    pub healthy_writes: Waits,
    pub host: Loss,
    pub rack: Loss,
    pub wrongly_down: BTreeSet<String>,
    pub io_errors: u64,
}

impl Report {
    /// The goals that were missed.
    pub fn misses(&self) -> Vec<String> {
        let mut misses = Vec::new();
        let mut expect = |met: bool, miss: String| misses.extend((!met).then_some(miss));
        expect(
            self.wrongly_down.is_empty(),
            format!("{} healthy nodes were marked down", self.wrongly_down.len()),
        );
        expect(self.io_errors == 0, format!("{} requests failed", self.io_errors));
        for (name, loss) in [("host", &self.host), ("rack", &self.rack)] {
            let copied = loss.bytes_copied as f64 / loss.bytes_lost as f64;
            expect(loss.repair_time.is_some(), format!("{name}: health never returned"));
            expect(loss.epochs_to_down <= 2, format!("{name}: it took {} epochs", loss.epochs_to_down));
            expect(copied <= COPIED_MAX, format!("{name}: {copied:.2} times the loss was copied"));
            expect(loss.longest_wait < WAIT_MAX, format!("{name}: a disk waited {:.1?}", loss.longest_wait));
            let slowdown = loss.writes_in_repair.p99.div_duration_f64(self.healthy_writes.p99);
            expect(slowdown <= 2.0, format!("{name}: write p99 grew {slowdown:.1} times"));
        }
        misses
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "median {:.1?}, p99 {:.1?} of {}", self.median, self.p99, self.count)
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (lost, copied) = (self.bytes_lost >> 20, self.bytes_copied as f64 / self.bytes_lost as f64);
        writeln!(
            out,
            "{} dead, down in {} epochs, {} in all",
            self.hosts, self.epochs_to_down, self.epochs_in_all
        )?;
        writeln!(
            out,
            "  lost {lost} MiB, copied {copied:.3} times that, nine tenths in {:.1?}",
            self.copying_time
        )?;
        writeln!(out, "  healthy after {:.1?}; longest wait {:.0?}", self.repair_time, self.longest_wait)?;
        writeln!(out, "  writes before repair: {}", self.writes_before_repair)?;
        write!(out, "  writes in repair: {}", self.writes_in_repair)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "healthy writes: {}\nhost: {}\nrack: {}", self.healthy_writes, self.host, self.rack)?;
        write!(out, "misses: {:?}", self.misses())
    }
}
