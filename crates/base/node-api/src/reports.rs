//! What management queries return. The field names are those of the JSON output.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{DiskLoad, DriveStatus, Limits, NextStep, ReservationInfo};

/// The snapshot that a clone was made from, under the names that it had then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Parent {
    pub id: u64,
    pub disk: String,
    /// Empty if it was cloned from the disk itself.
    pub snapshot: String,
}

impl std::fmt::Display for Parent {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{}{}{}", self.disk, if self.snapshot.is_empty() { "" } else { "@" }, self.snapshot)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskSummary {
    pub name: String,
    pub id: u64,
    pub size: u64,
    pub parent: Option<Parent>,
    /// Seconds since 1970.
    pub created: u64,
    /// The nodes that its reservation is served at, if it has one.
    pub reserved_at: Vec<String>,
    /// A loss may have taken a change to its size or reservation, and its own log has yet to answer.
    pub unconfirmed: bool,
    pub labels: BTreeMap<String, String>,
    /// Null until the node that is asked has measured it.
    pub usage: Option<crate::DiskUsage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskDetails {
    pub name: String,
    pub id: u64,
    /// Other clusters hand out the same disk ids. Release 0.2.0 gives neither this nor the next.
    pub cluster_id: Option<String>,
    /// No other disk of any cluster has it. It changes whenever this one may have gone back in time, as after a power cut.
    pub history_id: Option<String>,
    pub size: u64,
    pub parent: Option<Parent>,
    /// Bytes that aren't holes, counting one copy.
    pub allocated: u64,
    /// If not, `allocated` may leave out the latest writes.
    #[serde(default)]
    pub is_allocated_current: bool,
    /// The part of `allocated` that is read from ancestors.
    pub shared: u64,
    /// The node that has a client on it.
    pub attached_to: Option<String>,
    pub reservation: Option<ReservationInfo>,
    pub snapshots: u64,
    /// What only its snapshots can read, as in a listing. Null if that couldn't be measured in time.
    pub snapshot_bytes: Option<u64>,
    pub labels: BTreeMap<String, String>,
    pub limits: Limits,
    /// What its next reservation gets, unless that says otherwise.
    pub outage: crate::OutagePolicy,
    /// It changes whenever the disk's contents may have. It means nothing for another disk.
    pub version: Option<String>,
    /// Set if it is another cluster's mirror.
    pub mirror: Option<crate::MirrorInfo>,
    /// It is in the trash, or only its snapshots are left. Its labels say which.
    #[serde(default)]
    pub deleted: bool,
    #[serde(default)]
    pub protected: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotInfo {
    pub name: String,
    pub size: u64,
    /// Seconds since 1970.
    pub created: u64,
    pub clones: u64,
    /// Tells it from any other snapshot that has had its name. It means nothing in another cluster.
    pub content_id: String,
    /// Higher for each later snapshot, for as long as the disk's `history_id` stays. Release 0.2.0 doesn't give it.
    pub position: Option<u64>,
    #[serde(default)]
    pub labels: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Location {
    pub holders: Vec<String>,
    pub log_keepers: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    Ok,
    Degraded,
    Unavailable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Up,
    Down,
    Out,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub health: Health,
    pub epoch: u64,
    /// The format that nodes store and send.
    pub format: u32,
    /// The newest that any node's release has. `ClusterCommand::Upgrade` goes on to it.
    pub newest_format: u32,
    pub voters: Vec<String>,
    pub nodes: Vec<NodeStatus>,
    pub recovery: Recovery,
    /// What is wrong and what is at risk, in plain sentences. Empty exactly when health is ok.
    pub problems: Vec<String>,
    /// The one command to run, while disks or commands wait for an operator. There is none where hosts have two
    /// histories, since the problems then call for a choice.
    #[serde(default)]
    pub next_step: Option<NextStep>,
    /// What should be mended, but does no harm yet: broken links, and racks that the cluster can't do without.
    pub warnings: Vec<String>,
    /// Logs that have lost a majority of their keepers: disks, and catalog shards.
    pub stranded: Vec<String>,
    /// The hosts that are away, or may have lost copies, since everything last had three.
    pub hosts_short_of_copies: u64,
    /// Guest traffic, summed over all gateways.
    pub traffic: Traffic,
    pub busiest_disks: Vec<DiskLoad>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub name: String,
    pub state: NodeState,
    pub address: String,
    pub host: String,
    pub rack: String,
    /// It serves guests, and has no votes, logs or objects.
    #[serde(default)]
    pub gateway_only: bool,
    pub draining: bool,
    pub maintenance: bool,
    /// The release that it ran at its latest known start, unless that was before 0.2.0.
    pub version: Option<String>,
    /// Stands for that start, and changes with each.
    pub life: String,
    /// Whether it answered. If not, the figures below are zero.
    pub reporting: bool,
    pub objects: u64,
    pub used_bytes: u64,
    pub free_bytes: u64,
    pub logs: u64,
    pub attached_disks: u64,
    /// Bytes that it has received through recovery since it started.
    pub bytes_copied: u64,
    /// Its own guests' requests since it started.
    #[serde(default)]
    pub traffic: Traffic,
    pub scrub: ScrubProgress,
    pub drives: Vec<DriveStatus>,
}

impl NodeStatus {
    /// Whether its objects and bytes have been counted. A node answers while it is still loading its stores.
    pub fn has_figures(&self) -> bool {
        self.reporting && !self.drives.iter().any(DriveStatus::is_loading)
    }
}

/// How far a node's scrubber has got in its present round of all the node's copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScrubProgress {
    /// It is 100 between rounds.
    pub percent_done: u64,
    /// How long the round has taken so far, restarts included.
    pub round_seconds: u64,
    /// How long it may take.
    pub period_seconds: u64,
    /// When a round last ended, in seconds since 1970.
    pub last_finished: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Recovery {
    pub objects_left: u64,
    pub bytes_copied: u64,
    /// Zero until it has been measured, which takes a few seconds.
    pub bytes_per_second: u64,
    pub seconds_left: Option<u64>,
    pub rate_limit: Option<u64>,
    pub scrubbed_bytes: u64,
    pub scrub_rate_limit: Option<u64>,
}

/// Counts of waits. Bucket `i` holds those of up to `16 << i` microseconds, and the last the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Histogram {
    pub buckets: [u64; 22],
    pub total_micros: u64,
}

impl Histogram {
    pub fn record(&mut self, micros: u64) {
        let bucket = micros.div_ceil(16).next_power_of_two().trailing_zeros() as usize;
        self.buckets[bucket.min(self.buckets.len() - 1)] += 1;
        self.total_micros += micros;
    }

    /// The other may have come from a peer.
    pub fn add(&mut self, other: &Self) {
        self.buckets
            .iter_mut()
            .zip(other.buckets)
            .for_each(|(mine, other)| *mine = mine.saturating_add(other));
        self.total_micros = self.total_micros.saturating_add(other.total_micros);
    }

    fn since(&self, earlier: &Self) -> Self {
        Self {
            buckets: std::array::from_fn(|nth| self.buckets[nth].saturating_sub(earlier.buckets[nth])),
            total_micros: self.total_micros.saturating_sub(earlier.total_micros),
        }
    }
}

/// Guest requests since the gateway started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    pub reads: Histogram,
    pub writes: Histogram,
    pub flushes: Histogram,
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub errors: u64,
}

impl Traffic {
    pub fn since(&self, earlier: &Self) -> Self {
        Self {
            reads: self.reads.since(&earlier.reads),
            writes: self.writes.since(&earlier.writes),
            flushes: self.flushes.since(&earlier.flushes),
            bytes_read: self.bytes_read.saturating_sub(earlier.bytes_read),
            bytes_written: self.bytes_written.saturating_sub(earlier.bytes_written),
            errors: self.errors.saturating_sub(earlier.errors),
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.reads.add(&other.reads);
        self.writes.add(&other.writes);
        self.flushes.add(&other.flushes);
        self.bytes_read = self.bytes_read.saturating_add(other.bytes_read);
        self.bytes_written = self.bytes_written.saturating_add(other.bytes_written);
        self.errors = self.errors.saturating_add(other.errors);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckReport {
    /// One that several disks share counts for each, here and below, though it is read once.
    pub objects: u64,
    pub bytes_read: u64,
    /// Objects with a good copy, but fewer than three where they belong.
    pub degraded: u64,
    /// Those of them that lack nothing but an answer from some holder. Repair can't help.
    pub awaiting_holders: u64,
    /// Objects with none.
    pub lost: u64,
    /// Disks that couldn't be checked, or not all of. Nothing is known of the rest, so they fail the check.
    pub unchecked: u64,
    /// Copies that no inode names. They waste space, but don't fail the check.
    pub leaked: u64,
    pub repaired: u64,
    /// The first few of each kind, in plain sentences.
    pub findings: Vec<String>,
}

impl CheckReport {
    /// Ends the finding of a lost page of an inode. It isn't a field, since nodes of two releases send each other reports.
    pub const LOST_MAP: &str = "; it is part of the disk's map";

    /// Writing over the disk doesn't mend that, as it does lost data: later maps are built on the lost page.
    pub fn has_lost_map(&self) -> bool {
        self.findings.iter().any(|it| it.ends_with(Self::LOST_MAP))
    }

    pub fn add(&mut self, other: Self, findings_max: usize) {
        self.objects += other.objects;
        self.bytes_read = self.bytes_read.saturating_add(other.bytes_read);
        self.degraded += other.degraded;
        self.awaiting_holders += other.awaiting_holders;
        self.lost += other.lost;
        self.unchecked += other.unchecked;
        self.leaked += other.leaked;
        self.repaired += other.repaired;
        self.findings.extend(other.findings);
        if self.findings.len() > findings_max {
            self.findings.sort_by_key(|it| !it.ends_with(Self::LOST_MAP));
        }
        self.findings.truncate(findings_max);
    }
}

/// One node's counters since it started, and its gauges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeMetrics {
    pub epoch: u64,
    #[serde(default)]
    pub is_gateway_only: bool,
    /// The drive of its data folder is out of service, so it only serves its guests.
    #[serde(default)]
    pub has_log_device_failed: bool,
    /// The gateway-only nodes, as the epoch has them.
    #[serde(default)]
    pub gateways_up: u64,
    #[serde(default)]
    pub gateways_down: u64,
    /// These two count storage nodes.
    pub nodes_up: u64,
    /// With this node's neighbours that it can't hear, since without most voters the epoch can't change.
    pub nodes_down: u64,
    /// A node is down, a loss is yet to be repaired, or this node has copies to fetch or mend.
    pub is_degraded: bool,
    /// Racks whose loss would stop disks or lose data.
    pub critical_racks: u64,
    pub traffic: Traffic,
    pub attached_disks: u64,
    pub dirty_bytes: u64,
    /// Bytes of guests' writes that went straight to their holders.
    pub staged_bytes: u64,
    /// How often a disk has moved between the gateway's threads.
    #[serde(default)]
    pub relocations: u64,
    /// Groups of snapshots that were asked of this node and taken, and those that a slow or failed node interrupted.
    #[serde(default)]
    pub groups_made: u64,
    #[serde(default)]
    pub groups_interrupted: u64,
    /// In the shards of the catalog that this node owns: the disks in the trash, and those of them whose time is up.
    #[serde(default)]
    pub trashed_disks: u64,
    #[serde(default)]
    pub overdue_disks: u64,
    /// Times that a holder was late with a staged write, and a stand-in was asked.
    pub hedged_stagings: u64,
    /// Writes that waited for write-back to make room in memory.
    pub throttled_writes: u64,
    /// One copy of all that write-back has written apart from data: checkpoints, inode pages and lists of snapshots.
    pub checkpoint_bytes: u64,
    /// Times that a log's records were late, and more keepers were asked.
    pub hedged_appends: u64,
    /// Times that a holder was late with a read, and another was asked.
    pub hedged_reads: u64,
    /// Times that a writer asked its keepers whether it still is the writer.
    pub confirmation_rounds: u64,
    /// Times that a step of some long work had to queue for the node's thread.
    pub contended_steps: u64,
    pub cached_bytes: u64,
    pub cache_hits: u64,
    pub cache_misses: u64,
    pub logs: u64,
    pub logs_unsettled: u64,
    pub log_bytes: u64,
    /// Of the file system that has the data directory, with the files that aren't Kelpie's.
    #[serde(default)]
    pub data_used_bytes: u64,
    #[serde(default)]
    pub data_free_bytes: u64,
    pub objects: u64,
    pub used_bytes: u64,
    pub free_bytes: u64,
    pub damaged_objects: u64,
    pub drives: Vec<DriveStatus>,
    pub recovery_objects_left: u64,
    pub recovery_bytes_copied: u64,
    pub scrubbed_bytes: u64,
    pub scrub: ScrubProgress,
    pub checked_bytes: u64,
    /// Bytes of requests and replies sent to other nodes.
    pub peer_bytes_sent: u64,
    /// Calls that this node passed on, between two that can't reach each other.
    pub relayed_calls: u64,
    /// Calls made to other nodes, by kind.
    pub peer_calls: BTreeMap<String, u64>,
    /// How often it has met each of its limits.
    pub bounds_reached: BTreeMap<String, u64>,
    /// The time of guests' requests, by what they waited for.
    pub request_micros: BTreeMap<String, u64>,
    /// The same, of only those that took `--slow-request` or longer.
    pub slow_request_micros: BTreeMap<String, u64>,
    pub slow_requests: u64,
    /// By how much a regular timer has run late.
    pub event_loop_delays: Histogram,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_traffic_that_a_peer_reports_overflows_a_sum() {
        let reads = Histogram { buckets: [u64::MAX; 22], total_micros: u64::MAX };
        let huge = Traffic {
            reads,
            bytes_read: u64::MAX,
            bytes_written: u64::MAX,
            errors: u64::MAX,
            ..Traffic::default()
        };
        let mut sum = huge.clone();
        sum.add(&huge);
        assert_eq!(sum, huge);
    }

    #[test]
    fn a_lost_map_is_reported_however_many_findings_came_first() {
        let of = |findings| CheckReport { findings, ..CheckReport::default() };
        let mut report = of(vec!["degraded".into(); 2]);
        assert!(!report.has_lost_map());
        report.add(of(vec![format!("lost{}", CheckReport::LOST_MAP)]), 2);
        assert!(report.has_lost_map() && report.findings.len() == 2);
    }
}
