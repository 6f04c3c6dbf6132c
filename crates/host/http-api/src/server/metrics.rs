//! This node's counters in Prometheus's text format. Anyone may read them, so they name no disk.

use std::collections::BTreeMap;
use std::fmt::{self, Display};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use kelpie_client::Fault;
use kelpie_node_api::{Control, DriveStatus, Histogram, NodeMetrics};

use super::rejection::Rejection;
use super::routes::Node;

pub(super) const TEXT_FORMAT: &str = "text/plain; version=0.0.4; charset=utf-8";

/// This node's counters, for Prometheus.
#[utoipa::path(get, path = "/metrics", security(()), responses((status = 200, body = String)))]
pub(super) async fn scrape<N: Control>(State(link): Node<N>) -> Result<impl IntoResponse, Rejection> {
    let _turn = link.scrapes.acquire().await;
    let metrics = match link.ask(|node| async move { node.metrics().await }).await {
        Err(Fault::Joining) => None,
        metrics => Some(metrics?),
    };
    Ok(([(CONTENT_TYPE, TEXT_FORMAT)], Page(metrics).to_string()))
}

/// A node that hasn't joined has no counters, and says only that.
struct Page(Option<NodeMetrics>);

impl Display for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        heading(f, "build_info", "gauge", "The version of Kelpie that is running.")?;
        writeln!(f, "kelpie_build_info{{version=\"{}\"}} 1", env!("CARGO_PKG_VERSION"))?;
        scalar(f, "joined", self.0.is_some().into(), "Whether this node has joined its cluster.")?;
        let Some(m) = &self.0 else { return Ok(()) };
        #[rustfmt::skip]
        let scalars = [
            ("epoch", m.epoch, "The newest epoch that this node knows."),
            ("nodes_up", m.nodes_up, "Storage nodes that are up in that epoch, and not missed by this one."),
            ("nodes_down", m.nodes_down, "Storage nodes that are down in that epoch or missed by this one, but not yet out."),
            ("gateway_only", m.is_gateway_only.into(), "Whether this node only serves guests."),
            ("log_device_failed", m.has_log_device_failed.into(), "Whether the drive of --data is out of service."),
            ("gateways_up", m.gateways_up, "Gateway-only nodes that are up in that epoch."),
            ("gateways_down", m.gateways_down, "Gateway-only nodes that are down in that epoch, but not yet out."),
            ("degraded", m.is_degraded.into(), "Whether this node knows of a node that is down, or of copies to repair."),
            ("critical_racks", m.critical_racks, "Racks whose loss would stop disks or lose data."),
            ("guest_read_bytes_total", m.traffic.bytes_read, "Bytes read by this gateway's clients."),
            ("guest_written_bytes_total", m.traffic.bytes_written, "Bytes written by this gateway's clients."),
            ("guest_errors_total", m.traffic.errors, "Client requests answered with an error."),
            ("contended_steps_total", m.contended_steps, "Steps of long work that queued for the thread."),
            ("slow_requests_total", m.slow_requests, "Client requests that took --slow-request or longer."),
            ("attached_disks", m.attached_disks, "Disks attached to this gateway."),
            ("dirty_bytes", m.dirty_bytes, "Cached data that its holders don't have yet."),
            ("cached_bytes", m.cached_bytes, "Clean data in the gateway's cache."),
            ("cache_hits_total", m.cache_hits, "Look-ups that the cache answered."),
            ("cache_misses_total", m.cache_misses, "Look-ups that went to a holder."),
            ("logs", m.logs, "Logs that this node keeps."),
            ("logs_unsettled", m.logs_unsettled, "Logs that need replaying, moving or trusting again."),
            ("log_bytes", m.log_bytes, "Space taken by log records."),
            ("data_used_bytes", m.data_used_bytes, "Space in use on the data directory's file system."),
            ("data_free_bytes", m.data_free_bytes, "Space left there. Writes stop when it runs out."),
            ("objects", m.objects, "Copies of objects on this node."),
            ("used_bytes", m.used_bytes, "Space taken by objects."),
            ("free_bytes", m.free_bytes, "Space left for objects."),
            ("damaged_objects", m.damaged_objects, "Copies that failed a checksum and await repair."),
            ("recovery_objects_left", m.recovery_objects_left, "Copies that this node has yet to fetch."),
            ("recovery_copied_bytes_total", m.recovery_bytes_copied, "Bytes fetched by recovery."),
            ("scrubbed_bytes_total", m.scrubbed_bytes, "Bytes checked by the scrubber."),
            ("scrub_done_percent", m.scrub.percent_done, "How much of its present round the scrubber has read."),
            ("scrub_round_seconds", m.scrub.round_seconds, "How long that round has taken so far."),
            ("scrub_period_seconds", m.scrub.period_seconds, "How long it may take."),
            ("scrub_finished_timestamp_seconds", m.scrub.last_finished.unwrap_or(0), "When a round last ended."),
            ("checked_bytes_total", m.checked_bytes, "Bytes read from this node's drives for `kelpie check`."),
            ("staged_bytes_total", m.staged_bytes, "Bytes written straight to their holders, past the log."),
            ("relocations_total", m.relocations, "Moves of disks between the gateway's threads."),
            ("snapshot_groups_total", m.groups_made, "Groups of snapshots that were asked of this node, and taken."),
            ("snapshot_groups_interrupted_total", m.groups_interrupted, "Tries that a slow or failed node interrupted."),
            ("trashed_disks", m.trashed_disks, "Disks in the trash, in the shards of the catalog that this node owns."),
            ("trashed_disks_overdue", m.overdue_disks, "Those of them whose time is up, and that are yet to be deleted."),
            ("hedged_stagings_total", m.hedged_stagings, "Times that a stand-in was asked, as a holder was late."),
            ("throttled_writes_total", m.throttled_writes, "Writes that waited for write-back to make room."),
            ("checkpoint_bytes_total", m.checkpoint_bytes, "One copy of the checkpoints and inode pages written."),
            ("hedged_appends_total", m.hedged_appends, "Times that more keepers were asked, as one was late."),
            ("hedged_reads_total", m.hedged_reads, "Times that another holder was asked, as one was late."),
            ("confirmation_rounds_total", m.confirmation_rounds, "Times that reads asked a log's keepers."),
            ("relayed_calls_total", m.relayed_calls, "Calls passed on between nodes with a broken link."),
            ("peer_sent_bytes_total", m.peer_bytes_sent, "Bytes sent to other nodes."),
        ];
        // A zero would set off the alerts for a full node.
        let is_loading = m.drives.iter().any(DriveStatus::is_loading);
        let mut known = scalars.into_iter().filter(|(name, ..)| !(is_loading && OF_STORES.contains(name)));
        known.try_for_each(|(name, value, help)| scalar(f, name, value, help))?;
        drives(f, &m.drives)?;
        heading(f, "peer_calls_total", "counter", "Calls made to other nodes.")?;
        for (kind, count) in &m.peer_calls {
            writeln!(f, "kelpie_peer_calls_total{{kind=\"{kind}\"}} {count}")?;
        }
        heading(f, "bounds_reached_total", "counter", "Times that this node met one of its limits.")?;
        for (bound, count) in &m.bounds_reached {
            writeln!(f, "kelpie_bounds_reached_total{{bound=\"{bound}\"}} {count}")?;
        }
        by_wait(f, "request_seconds_total", &m.request_micros, "What clients' requests waited for.")?;
        by_wait(f, "slow_request_seconds_total", &m.slow_request_micros, "What the slow ones waited for.")?;
        heading(f, DELAYS, "histogram", "How long the event loop was held up, in regular samples.")?;
        histogram(f, DELAYS, None, &m.event_loop_delays)?;
        heading(f, WAITS, "histogram", "How long this gateway's clients waited.")?;
        histogram(f, WAITS, Some("read"), &m.traffic.reads)?;
        histogram(f, WAITS, Some("write"), &m.traffic.writes)?;
        histogram(f, WAITS, Some("flush"), &m.traffic.flushes)
    }
}

/// What a node, and each of its drives, knows only while the stores are open.
const OF_STORES: [&str; 4] = ["objects", "used_bytes", "free_bytes", "damaged_objects"];
const WAITS: &str = "guest_wait_seconds";
const DELAYS: &str = "event_loop_delay_seconds";

pub(super) fn heading(f: &mut fmt::Formatter<'_>, name: &str, kind: &str, help: &str) -> fmt::Result {
    writeln!(f, "# HELP kelpie_{name} {help}\n# TYPE kelpie_{name} {kind}")
}

fn scalar(f: &mut fmt::Formatter<'_>, name: &str, value: u64, help: &str) -> fmt::Result {
    heading(f, name, kind_of(name), help)?;
    writeln!(f, "kelpie_{name} {value}")
}

fn drives(f: &mut fmt::Formatter<'_>, drives: &[DriveStatus]) -> fmt::Result {
    let label =
        |drive: &DriveStatus| drive.path.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n");
    heading(f, "drive_state", "gauge", "One for each drive, labelled with its state.")?;
    for drive in drives {
        writeln!(f, "kelpie_drive_state{{drive=\"{}\",state=\"{}\"}} 1", label(drive), drive.state)?;
    }
    let mut series = |name: &str, value: fn(&DriveStatus) -> f64, help: &str| {
        heading(f, name, kind_of(name), help)?;
        let needs_store = OF_STORES.contains(&name.trim_start_matches("drive_"));
        let mut known = drives.iter().filter(|it| it.has_figures() || !needs_store);
        known.try_for_each(|it| writeln!(f, "kelpie_{name}{{drive=\"{}\"}} {}", label(it), value(it)))
    };
    series("drive_draining", |it| it.draining.into(), "Whether the drive is being emptied.")?;
    series("drive_objects", |it| it.objects as f64, "Copies of objects on the drive.")?;
    series("drive_used_bytes", |it| it.used_bytes as f64, "Space taken by objects on the drive.")?;
    series("drive_free_bytes", |it| it.free_bytes as f64, "Space left for objects on the drive.")?;
    series(
        "drive_damaged_objects",
        |it| it.damaged_objects as f64,
        "Copies on the drive that await repair.",
    )?;
    series(
        "drive_write_seconds",
        |it| it.write_micros as f64 / 1e6,
        "What a small synced write lately took.",
    )?;
    series(
        "drive_moved_bytes_total",
        |it| it.moved_bytes as f64,
        "Bytes moved off the drive to the node's others.",
    )
}

fn kind_of(name: &str) -> &'static str {
    if name.ends_with("_total") { "counter" } else { "gauge" }
}

fn by_wait(
    f: &mut fmt::Formatter<'_>,
    name: &str,
    micros: &BTreeMap<String, u64>,
    help: &str,
) -> fmt::Result {
    heading(f, name, "counter", help)?;
    micros
        .iter()
        .try_for_each(|(wait, &time)| writeln!(f, "kelpie_{name}{{wait=\"{wait}\"}} {}", time as f64 / 1e6))
}

fn histogram(f: &mut fmt::Formatter<'_>, name: &str, op: Option<&str>, histogram: &Histogram) -> fmt::Result {
    let before_bound = op.map_or(String::new(), |op| format!("op=\"{op}\","));
    let labels = op.map_or(String::new(), |op| format!("{{op=\"{op}\"}}"));
    let mut count = 0;
    for (index, bucket) in histogram.buckets.iter().enumerate() {
        count += bucket;
        let last = index + 1 == histogram.buckets.len();
        let bound = if last { "+Inf".into() } else { ((16u64 << index) as f64 / 1e6).to_string() };
        writeln!(f, "kelpie_{name}_bucket{{{before_bound}le=\"{bound}\"}} {count}")?;
    }
    writeln!(f, "kelpie_{name}_sum{labels} {}", histogram.total_micros as f64 / 1e6)?;
    writeln!(f, "kelpie_{name}_count{labels} {count}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_store_has_yet_to_count_is_left_out() {
        let drive = |path: &str, state: &str, free_bytes: u64| {
            let fields = serde_json::json!({"path": path, "state": state, "given_up": false, "draining": false,
                "objects": 0, "used_bytes": 0, "free_bytes": free_bytes, "damaged_objects": 0, "write_micros": 0,
                "moved_bytes": 0});
            serde_json::from_value(fields).unwrap()
        };
        for (state, has_total) in [("opening", false), ("missing", true)] {
            let drives = vec![drive("/a", "ok", 7), drive("/b", state, 0)];
            let page = Page(Some(NodeMetrics { drives, ..NodeMetrics::default() })).to_string();
            assert_eq!(page.contains("\nkelpie_free_bytes "), has_total, "{state}");
            assert!(
                page.contains("free_bytes{drive=\"/a\"} 7") && !page.contains("free_bytes{drive=\"/b\"}")
            );
        }
    }

    #[test]
    fn buckets_are_cumulative_and_in_seconds() {
        let mut metrics = NodeMetrics::default();
        [16, 17, 100_000_000].into_iter().for_each(|micros| metrics.traffic.writes.record(micros));
        let page = Page(Some(metrics)).to_string();
        for line in [
            "_bucket{op=\"write\",le=\"0.000016\"} 1\n",
            "_bucket{op=\"write\",le=\"0.000032\"} 2\n",
            "_bucket{op=\"write\",le=\"16.777216\"} 2\n",
            "_bucket{op=\"write\",le=\"+Inf\"} 3\n",
            "_sum{op=\"write\"} 100.000033\n",
        ] {
            assert!(page.contains(line), "{line} is missing from {page}");
        }
    }
}
