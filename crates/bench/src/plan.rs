//! What a run is to do.

use std::time::{Duration, SystemTime};

use crate::{Error, Mix, Uri};

#[derive(Clone, Debug)]
pub struct Plan {
    pub uris: Vec<Uri>,
    pub mix: Mix,
    pub pace: Pace,
    /// The most requests that one disk has in flight.
    pub depth: usize,
    /// The Zipf exponent within a disk, for the mixes that are skewed.
    pub skew: f64,
    /// Only this many bytes at the start of each disk are used.
    pub span: Option<u64>,
    pub contents: Contents,
    pub warm_up: Duration,
    pub duration: Duration,
    /// When measuring begins, for runs that must line up. Otherwise, as soon as can be.
    pub start_at: Option<SystemTime>,
    pub actions: Vec<Action>,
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
    /// Requests fall due whether or not earlier ones were answered.
    Open {
        /// Reads and writes a second, over all disks.
        rate: f64,
        /// The Zipf exponent between disks; the first is the busiest.
        disk_skew: f64,
        /// The most requests that fall due on one disk at once.
        burst_max: u32,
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
}

/// A shell command, and how long after measuring begins to run it.
#[derive(Clone, Debug)]
pub struct Action {
    pub at: Duration,
    pub command: String,
}

impl Plan {
    pub(crate) fn check(&self) -> Result<(), Error> {
        let exponent = |skew: f64| (0.0..=10.0).contains(&skew);
        let require = |holds: bool, complaint| if holds { Ok(()) } else { Err(Error::Plan(complaint)) };
        require(!self.uris.is_empty(), "name at least one disk")?;
        let distinct: std::collections::HashSet<_> = self.uris.iter().collect();
        require(distinct.len() == self.uris.len(), "a disk is named twice")?;
        require(self.depth > 0 && self.threads > 0, "the depth and the threads must be at least 1")?;
        require(exponent(self.skew), "a skew must be between 0 and 10")?;
        require(!self.patience.is_zero(), "the patience must be above zero")?;
        let in_time = self.actions.iter().all(|action| action.at < self.duration);
        require(in_time, "a command is timed for after the end of the run")?;
        if let Pace::Open { rate, disk_skew, burst_max } = self.pace {
            require((1e-3..=1e8).contains(&rate), "the rate must be between 0.001 and 100,000,000")?;
            require(exponent(disk_skew), "a skew must be between 0 and 10")?;
            require(burst_max > 0, "the largest burst must be at least 1")?;
        }
        Ok(())
    }
}
