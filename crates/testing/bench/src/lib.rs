//! Loads any NBD or vhost-user-blk disks, verifies every read, and reports what a guest would have waited.
//!
//! [`run()`] shares the disks out among threads. Each thread's `worker` takes start times from `arrivals`
//! and hands them to a `disk`, which draws a request from its `mix`, sends it down its `link`, checks
//! the answer against its `ledger`, and counts the wait in a `tally`. `docs/internals/bench.md` defines the figures.
//! For the main load, [`host`] supplies both the times and the requests, from recordings of real guests.

mod arrivals;
mod attach;
mod block;
mod disk;
mod flushes;
pub mod host;
mod ledger;
mod link;
mod mix;
mod plan;
mod plot;
mod redial;
mod report;
mod run;
mod scatter;
mod shell;
mod tally;
mod text;
mod uri;
mod usage;
mod waits;
mod worker;

use std::io;
use std::time::Duration;

pub use ledger::Wrong;
pub use mix::{Mix, Overrides, UnknownMix};
pub use plan::{Action, Contents, Pace, Plan, RateChange};
pub use report::{Interval, Mark, Phase, Report, Tick, Totals, WorstDisk};
pub use run::run;
pub use shell::output_of;
pub use uri::{Uri, UriError};
pub use usage::Process;
pub use waits::{Summary, Waits};

/// Why a run could not start, or does not count.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Plan(&'static str),
    #[error("{uri}: {fault}")]
    Disk { uri: Uri, fault: Fault },
    #[error("there is no process {0}")]
    NoProcess(u32),
    #[error("`{command}` failed: {why}")]
    Command { command: String, why: String },
    #[error("can't wait for sockets and timers: {0}")]
    Poll(#[from] rustix::io::Errno),
}

/// What went wrong with one disk.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("wrong answer at byte {offset}: {wrong}")]
    Wrong { offset: u64, wrong: Wrong },
    #[error("a request failed with NBD error {0}")]
    Failed(u32),
    #[error("a request failed with virtio status {0}")]
    VirtioFailed(u32),
    #[error("a virtqueue holds only {0} requests")]
    TooDeep(usize),
    #[error("can't set up the vhost-user device: {0}")]
    Vhost(#[from] vhost::Error),
    #[error("no answer for {0:?}")]
    Silent(Duration),
    #[error(transparent)]
    Handshake(#[from] kelpie_nbd_wire::client::OpenError),
    #[error("the disk, or the span of it in use, is under 1 MiB")]
    TooSmall,
    #[error("the load needs {0} bytes of this disk; enlarge it, or limit the span")]
    SmallerThanLoad(u64),
    #[error("the server broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("the server hung up")]
    HungUp,
    #[error(transparent)]
    Io(#[from] io::Error),
}
