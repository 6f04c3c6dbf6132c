//! The verdict on a history.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::history::{Micros, SECOND};

const EXAMPLES_PER_RULE: usize = 5;

/// docs/internals/audit.md says which promise each of these holds to account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// An answered write was lost.
    Saved,
    /// An answer changed after a read had settled it.
    Settled,
    /// A write that was answered with an error landed afterwards.
    FailedWrite,
    /// A write that was left on a closed connection took effect after a request sent since the close.
    Deserted,
    /// Part of a 4 KiB block was written without the rest.
    Atomic,
    /// Bytes that were never written there: another disk's, another offset's, or noise.
    Foreign,
    /// A snapshot shows no single point between its issue and its acknowledgment.
    SnapshotPoint,
    SnapshotChanged,
    /// A read or write worked on a connection that had lost the disk, or a dead URL, an ended export or a name was opened.
    Fenced,
    /// A disk was taken from a healthy gateway that had a client.
    Exclusive,
    /// Something that a reservation forbids was allowed.
    Reserved,
    /// A disk that should have been handed over wasn't, in time.
    Takeover,
    /// An error or a hang-up with no fence: before 25 s, or with no fault at all.
    EarlyError,
    /// A request waited more than 30 s.
    Stall,
    /// An exit status wasn't true.
    Command,
    /// Health didn't return, `kelpie check` failed, or something couldn't be read at the end.
    Recovery,
    Crash,
    Protocol,
    Secret,
    /// The run proves nothing.
    TooLittleWork,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Breaches {
    pub count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub requests: u64,
    pub nbd_requests: u64,
    pub vhost_requests: u64,
    /// Times that a vhost-user session carried on after its node had died.
    pub reconnections: u64,
    /// Requests that were in flight when their node died, and then succeeded.
    pub resumed_requests: u64,
    /// The most requests that were in flight on one session.
    pub deepest_queue: u64,
    pub reads: u64,
    pub writes: u64,
    pub flushes: u64,
    pub errors: u64,
    pub unanswered: u64,
    /// Requests sent on connections that had already lost their disk.
    pub fenced_probes: u64,
    /// Attempts to open a URL or an export that had ended.
    pub dead_names_tried: u64,
    pub written_mib: u64,
    pub read_mib: u64,
    pub sessions: u64,
    pub moves: u64,
    /// Moves away from a gateway that still had its client.
    pub takeovers: u64,
    pub migrations: u64,
    /// Requests on reserved disks.
    pub reserved_requests: u64,
    /// Those that succeeded after they would have failed without `--outage wait`.
    pub long_waits: u64,
    /// Requests that were the first on their session for six seconds or more, with none under way.
    pub wakings: u64,
    pub refused_attaches: u64,
    pub snapshots: u64,
    pub clones_and_rollbacks: u64,
    pub commands: u64,
    pub faults: u64,
    /// Nodes that exited on a damaged or full drive.
    pub nodes_gave_up: u64,
    /// The longest that a request waited, leaving out time for which its own gateway was paused or dead.
    pub longest_stall_ms: u64,
    /// The longest from the end of a fault until health was seen to be `ok`, with no other fault between.
    pub longest_recovery_ms: u64,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub counts: Counts,
    /// The nodes' own counters, the commands that were done, and other evidence of what was exercised.
    pub tallies: BTreeMap<String, u64>,
    pub breaches: BTreeMap<Rule, Breaches>,
}

impl Report {
    pub fn passed(&self) -> bool {
        self.breaches.is_empty()
    }

    pub(super) fn breach(&mut self, rule: Rule, describe: impl FnOnce() -> String) {
        let breaches = self.breaches.entry(rule).or_default();
        breaches.count += 1;
        if breaches.examples.len() < EXAMPLES_PER_RULE {
            breaches.examples.push(describe());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:#?}", self.counts)?;
        for (name, count) in &self.tallies {
            writeln!(f, "{name}: {count}")?;
        }
        for (rule, breaches) in &self.breaches {
            writeln!(f, "BROKEN: {rule:?}, {} times", breaches.count)?;
            for example in &breaches.examples {
                writeln!(f, "  - {example}")?;
            }
        }
        write!(f, "{}", if self.passed() { "PASS" } else { "FAIL" })
    }
}

pub fn seconds(time: Micros) -> String {
    format!("{}.{:06}s", time / SECOND, time % SECOND)
}
