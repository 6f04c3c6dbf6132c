//! What a run is to do.

use std::time::{Duration, SystemTime};

use crate::block::{BLOCK_SIZE, SECTOR_SIZE};
use crate::mix::REQUEST_BLOCKS_MAX;
use crate::{Error, Mix, Overrides, Uri, host};

#[derive(Clone, Debug)]
pub struct Plan {
    pub uris: Vec<Uri>,
    pub mix: Mix,
    pub overrides: Overrides,
    pub pace: Pace,
    /// The most requests that one disk has in flight.
    pub depth: usize,
    /// In an open loop, a request that falls due on a disk with that many is dropped, and doesn't wait.
    pub drops_excess: bool,
    /// In an open loop, one is dropped if an earlier one of its disk has been waiting this long to be sent.
    pub backlog_max: Option<Duration>,
    /// In order of time. Each replaces the rate of [`Pace::Open`].
    pub rate_changes: Vec<RateChange>,
    /// If a server hangs up, connect again and repeat what it had not answered.
    pub reconnects: bool,
    /// The Zipf exponent within a disk, for the mixes that are skewed.
    pub skew: f64,
    /// Only this many bytes at the start of each disk are used.
    pub span: Option<u64>,
    pub contents: Contents,
    pub warm_up: Duration,
    pub duration: Duration,
    /// The report also has figures for each stretch of this length.
    pub interval: Duration,
    /// When measuring begins, for runs that must line up. Otherwise, as soon as can be.
    pub start_at: Option<SystemTime>,
    pub actions: Vec<Action>,
    /// Commands that are part of the load, such as snapshots. Unlike `actions`, they don't divide the report.
    pub background: Vec<Action>,
    /// When somebody else will cause a fault.
    pub mark_at: Option<SystemTime>,
    /// The servers' processes, whose CPU and memory are watched.
    pub pids: Vec<u32>,
    pub threads: usize,
    /// Decides the requests and their times. The data is new in every run regardless.
    pub seed: u64,
    /// A server that is silent for this long voids the run.
    pub patience: Duration,
}

#[derive(Clone, Copy, Debug)]
pub enum Pace {
    /// Every disk keeps its depth filled.
    Closed,
    /// The same, until each has made this many reads and writes, and a flush. The run ends with the last answer.
    Batch { requests: u64 },
    /// Requests fall due whether or not earlier ones were answered.
    Open {
        /// Reads and writes a second, over all disks.
        rate: f64,
        /// The Zipf exponent between disks; the first is the busiest.
        disk_skew: f64,
        /// The most requests that fall due on one disk at once.
        burst_max: u32,
    },
    /// An open loop of the recorded guests of [`crate::host`], whose disks the URIs are, in order. It has no
    /// use for `mix` and `skew`.
    Host {
        /// 1 is as recorded, and 0.5 takes twice as long over everything.
        speed: f64,
    },
}

/// What the disks hold where this run has not written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contents {
    /// Zeros, or blocks from earlier runs.
    Sparse,
    /// Blocks from earlier runs; zeros are a wrong answer.
    Prefilled,
    /// This run first writes every block.
    Prefill,
    /// What [`crate::host::set_up`] wrote, in a run with this id, and whether it made clones.
    Host { run: u64, clones: bool },
    /// Zeros, or sectors from an earlier run of the recorded host.
    LeftByHost,
    /// The server keeps nothing, so only the benchmark itself is measured, and the run is void.
    Discarded,
}

/// A shell command, and how long after measuring begins to run it.
#[derive(Clone, Debug)]
pub struct Action {
    pub at: Duration,
    pub command: String,
}

/// A new rate, and how long after measuring begins it does.
#[derive(Clone, Copy, Debug)]
pub struct RateChange {
    pub at: Duration,
    pub rate: f64,
}

fn require(holds: bool, complaint: &'static str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Plan(complaint)) }
}

impl Plan {
    pub(crate) fn check(&self) -> Result<(), Error> {
        require(!self.uris.is_empty(), "name at least one disk")?;
        let distinct: std::collections::HashSet<_> = self.uris.iter().collect();
        require(distinct.len() == self.uris.len(), "a disk is named twice")?;
        self.check_settings()
    }

    /// All that can be checked before the disks have been made.
    pub(crate) fn check_settings(&self) -> Result<(), Error> {
        let exponent = |skew: f64| (0.0..=10.0).contains(&skew);
        require(self.depth > 0 && self.threads > 0, "the depth and the threads must be at least 1")?;
        require(exponent(self.skew), "a skew must be between 0 and 10")?;
        require(!self.patience.is_zero(), "the patience must be above zero")?;
        require(self.interval >= Duration::from_secs(1), "the interval must be at least a second")?;
        if let Some(size) = self.overrides.request_size {
            let fits = (1..=REQUEST_BLOCKS_MAX).contains(&(size / BLOCK_SIZE as u64));
            require(
                fits && size.is_multiple_of(BLOCK_SIZE as u64),
                "a request is a multiple of 4K, up to 1M",
            )?;
            require(self.mix.has_one_size(), "this mix has sizes of its own")?;
        }
        if let Some(bytes) = self.overrides.misalignment {
            let fits = bytes < BLOCK_SIZE as u64 && bytes.is_multiple_of(SECTOR_SIZE as u64);
            require(fits, "a misalignment is a multiple of 512, under 4K")?;
            require(self.contents == Contents::Prefill, "a misaligned load must prefill its disks")?;
        }
        if self.overrides.scattered_blocks.is_some() {
            let Overrides { request_size, misalignment, .. } = self.overrides;
            let is_small = matches!(self.mix, Mix::Small | Mix::Write | Mix::WriteFlush | Mix::Read);
            require(
                is_small && request_size.is_none() && misalignment.is_none(),
                "only the mixes 4k, write, write-flush and read can be scattered, with their own size and alignment",
            )?;
        }
        if let Some(rate) = self.overrides.storm_rate {
            require((1 << 20..=100 << 30).contains(&rate), "a storm's rate must be between 1M and 100G")?;
        }
        if let Pace::Batch { .. } = self.pace {
            let is_plain = self.warm_up.is_zero() && self.actions.is_empty() && self.mark_at.is_none();
            require(is_plain, "a fixed number of requests can have no warm-up and no mark")?;
        }
        let is_open_loop = matches!(self.pace, Pace::Open { .. } | Pace::Host { .. });
        let drops = self.drops_excess || self.backlog_max.is_some();
        require(is_open_loop || !drops, "only an open loop has requests to drop")?;
        let has_rate = matches!(self.pace, Pace::Open { .. });
        require(has_rate || self.rate_changes.is_empty(), "only a load with a rate can change it")?;
        let times = self.rate_changes.iter().map(|change| change.at).chain([self.duration]);
        let is_in_order = self.rate_changes.is_empty() || times.is_sorted_by(|a, b| a < b);
        require(is_in_order, "changes of rate must be in order of time, and within the run")?;
        let in_time = self.actions.iter().chain(&self.background).all(|action| action.at < self.duration);
        require(in_time, "a command is timed for after the end of the run")?;
        if let Pace::Open { rate, disk_skew, burst_max } = self.pace {
            for rate in self.rate_changes.iter().map(|change| change.rate).chain([rate]) {
                require((1e-3..=1e8).contains(&rate), "the rate must be between 0.001 and 100,000,000")?;
            }
            require(exponent(disk_skew), "a skew must be between 0 and 10")?;
            require(burst_max > 0, "the largest burst must be at least 1")?;
        }
        if let Pace::Host { speed } = self.pace {
            require((1e-3..=1e3).contains(&speed), "the speed must be between 0.001 and 1,000")?;
            require(self.uris.len() <= host::disks().len(), "a host has fewer disks than that")?;
        }
        Ok(())
    }

    pub(crate) fn block_size(&self) -> usize {
        let has_sectors = matches!(self.pace, Pace::Host { .. })
            || self.contents == Contents::LeftByHost
            || self.overrides.misalignment.is_some();
        if has_sectors { SECTOR_SIZE } else { BLOCK_SIZE }
    }
}
