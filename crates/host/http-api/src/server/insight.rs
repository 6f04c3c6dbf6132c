//! The calls that show how full and how busy the cluster is, and what has happened to it.

use std::fmt::{self, Display};

use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use kelpie_client::Fault;
use kelpie_client::protocol::bodies::SILENT_VOTERS;
use kelpie_client::protocol::fault::Failure;
use kelpie_node_api::{
    Control, DiskFilter, DiskLoad, Event, LoadFilter, Loads, Space, TokenInfo, TrafficSample, UsageMode,
    check_name,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::metrics::{TEXT_FORMAT, heading};
use super::rejection::Rejection;
use super::routes::{Answer, Node};
use super::strict::Query;

/// A host has about 70. With more, those that wait longest are shown.
const DISKS_IN_METRICS_MAX: u32 = 256;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Measuring {
    /// How the disks are measured. The default is `wait`.
    #[param(inline)]
    usage: Option<UsageMode>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct OfNode {
    /// The default is all nodes.
    node: Option<String>,
}

/// What is usable, used, promised to disks and kept by snapshots, and how many hosts can be lost.
#[utoipa::path(get, path = "/v1/space", params(Measuring),
    responses((status = 200, body = Space), (status = "default", body = Failure)))]
pub(super) async fn space<N: Control>(
    State(link): Node<N>,
    Extension(caller): Extension<TokenInfo>,
    Query(query): Query<Measuring>,
) -> Answer<Space> {
    let filter = DiskFilter { usage: query.usage.unwrap_or(UsageMode::Wait), ..DiskFilter::default() };
    let status = link.ask(|node| async move { node.status().await });
    let (status, disks) = futures::try_join!(status, link.list_disks(&caller, filter))?;
    Ok(Json(Space::of(&status, &disks.items)))
}

/// The rates and waits of the disks that are open, and what they wait for.
#[utoipa::path(get, path = "/v1/loads", params(LoadFilter),
    responses((status = 200, body = Loads), (status = "default", body = Failure)))]
pub(super) async fn loads<N: Control>(
    State(link): Node<N>,
    Query(filter): Query<LoadFilter>,
) -> Answer<Loads> {
    Ok(Json(link.ask(|node| async move { node.loads(None, &filter).await }).await??))
}

/// The same of one disk, at each node that has it open.
#[utoipa::path(get, path = "/v1/disks/{name}/load", params(("name" = String, Path)),
    responses((status = 200, body = Loads), (status = "default", body = Failure)))]
pub(super) async fn disk_load<N: Control>(State(link): Node<N>, Path(name): Path<String>) -> Answer<Loads> {
    check_name(&name)?;
    Ok(Json(link.ask(|node| async move { node.loads(Some(&name), &LoadFilter::default()).await }).await??))
}

/// What went down when, and when it was repaired, oldest first.
#[utoipa::path(get, path = "/v1/events",
    responses((status = 200, body = Vec<Event>, headers(("kelpie-silent-voters" = String,
        description = "The voters that didn't answer. Events that only they saw are missing."))),
        (status = "default", body = Failure)))]
pub(super) async fn events<N: Control>(State(link): Node<N>) -> Result<impl IntoResponse, Rejection> {
    let found = link.ask(|node| async move { node.events().await }).await?;
    Ok(([(SILENT_VOTERS, found.silent_voters.join(" "))], Json(found.events)))
}

/// Guests' traffic in each 20 s of the last hour. A node's part goes when it restarts.
#[utoipa::path(get, path = "/v1/traffic", params(OfNode),
    responses((status = 200, body = Vec<TrafficSample>), (status = "default", body = Failure)))]
pub(super) async fn traffic<N: Control>(
    State(link): Node<N>,
    Query(of): Query<OfNode>,
) -> Answer<Vec<TrafficSample>> {
    Ok(Json(link.ask(|node| async move { node.traffic_history(of.node.as_deref()).await }).await??))
}

/// The counters of the disks that are open at this node, for Prometheus. They name disks, so they need a token.
#[utoipa::path(get, path = "/v1/node/disk-metrics",
    responses((status = 200, body = String), (status = "default", body = Failure)))]
pub(super) async fn disk_metrics<N: Control>(State(link): Node<N>) -> Result<impl IntoResponse, Rejection> {
    let filter = LoadFilter {
        node: Some(link.about().name),
        limit: Some(DISKS_IN_METRICS_MAX),
        ..LoadFilter::default()
    };
    let loads = link.ask(|node| async move { node.loads(None, &filter).await }).await??;
    if !loads.silent_nodes.is_empty() {
        return Err(Fault::Busy.into());
    }
    Ok(([(CONTENT_TYPE, TEXT_FORMAT)], DiskMetrics(loads.disks).to_string()))
}

struct DiskMetrics(Vec<DiskLoad>);

impl Display for DiskMetrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let labels = |load: &DiskLoad| format!("disk=\"{}\",id=\"{}\"", load.name, load.id);
        let mut series = |name: &str, kind: &str, value: fn(&DiskLoad) -> f64, help: &str| {
            heading(f, name, kind, help)?;
            self.0
                .iter()
                .try_for_each(|load| writeln!(f, "kelpie_{name}{{{}}} {}", labels(load), value(load)))
        };
        series("disk_reads_total", "counter", |it| it.total.reads as f64, "Reads that have ended.")?;
        series(
            "disk_writes_total",
            "counter",
            |it| it.total.writes as f64,
            "Writes and trims that have ended.",
        )?;
        series("disk_read_bytes_total", "counter", |it| it.total.bytes_read as f64, "Bytes read.")?;
        series("disk_written_bytes_total", "counter", |it| it.total.bytes_written as f64, "Bytes written.")?;
        series("disk_errors_total", "counter", |it| it.total.errors as f64, "Requests that failed.")?;
        series("disk_requests_in_flight", "gauge", |it| it.in_flight as f64, "Requests under way.")?;
        series(
            "disk_stalled_seconds",
            "gauge",
            |it| it.stalled_micros as f64 / 1e6,
            "How long none has ended.",
        )?;
        heading(f, "disk_request_seconds_total", "counter", "What requests waited for.")?;
        for load in &self.0 {
            for (wait, &micros) in &load.total.wait_micros {
                let (labels, seconds) = (labels(load), micros as f64 / 1e6);
                writeln!(f, "kelpie_disk_request_seconds_total{{{labels},wait=\"{wait}\"}} {seconds}")?;
            }
        }
        Ok(())
    }
}
