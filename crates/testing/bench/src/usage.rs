//! The CPU time and memory of other processes, from `/proc`.

use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    /// Of all its threads: those that have ended, and io_uring's workers, too.
    pub cpu_seconds: f64,
    /// The most that was seen while measuring.
    pub rss_peak_bytes: u64,
    #[serde(skip)]
    cpu_seconds_at_start: f64,
}

impl Process {
    pub(crate) fn watch(pid: u32) -> Result<Self, Error> {
        let (cpu_seconds_at_start, rss_peak_bytes) = read(pid).ok_or(Error::NoProcess(pid))?;
        Ok(Self { pid, cpu_seconds: 0.0, rss_peak_bytes, cpu_seconds_at_start })
    }

    /// A process that has died keeps its last figures.
    pub(crate) fn sample(&mut self) {
        if let Some((cpu_seconds, rss_bytes)) = read(self.pid) {
            self.cpu_seconds = cpu_seconds - self.cpu_seconds_at_start;
            self.rss_peak_bytes = self.rss_peak_bytes.max(rss_bytes);
        }
    }
}

fn read(pid: u32) -> Option<(f64, u64)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The second field is the name, which may hold spaces and brackets. Numbers are those of proc(5).
    let from_third: Vec<&str> = stat.rsplit_once(')')?.1.split_whitespace().collect();
    let field = |number: usize| from_third.get(number - 3)?.parse::<u64>().ok();
    let cpu_seconds = (field(14)? + field(15)?) as f64 / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu_seconds, field(24)? * rustix::param::page_size() as u64))
}
