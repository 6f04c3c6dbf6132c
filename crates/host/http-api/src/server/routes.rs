//! Every path that the server answers, and the OpenAPI description made from them.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::header::HOST;
use axum::http::{HeaderMap, uri};
use axum::response::{Redirect, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router, middleware};
use kelpie_client::protocol::bodies::{Execute, Reserve};
use kelpie_client::protocol::fault::Failure;
use kelpie_client::{About, Fault, LossPreview};
use kelpie_node_api::{
    CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand, DiskDetails, DiskFilter, DiskSummary,
    DiskUrl, DriveCommand, FoundSnapshot, Grant, Health, Location, NodeDrives, NodeMetrics, SnapshotFilter,
    SnapshotGroup, SnapshotInfo, Space, Stakes, Status, Ticket, TokenInfo, check_export_name, check_name,
};
use serde::Deserialize;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::{IntoParams, OpenApi};

use super::guard::{self, Guard};
use super::link::Link;
use super::rejection::{self, Rejection};
use super::strict::{self, Body, Operations, Query};
use super::tickets::CheckedTicket;
use super::{
    arrivals, dashboard, devices, diff, insight, listings, metrics, policy, redact, schedules, session,
    tokens,
};

pub(super) type Node<N> = State<Arc<Link<N>>>;
type Caller = Extension<TokenInfo>;
pub(super) type Answer<T> = Result<Json<T>, Rejection>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Kelpie"),
    security(("token" = [])),
    paths(
        ping, about, arrivals::receive, counters, status, administer, stakes, loss_preview, note_loss_preview,
        drives, change_drive, check_leaks, disks, disk, snapshots, find_snapshots, diff::diff, locate,
        url, ticket, execute, create_snapshots, reserve, devices::change_device, check_disk, session::open, metrics::scrape,
        tokens::list, tokens::create, tokens::confirm, tokens::revoke, super::dashboard::key,
        insight::space, insight::loads, insight::disk_load,
        schedules::list, schedules::change, insight::events, insight::traffic, insight::disk_metrics
    )
)]
struct Description;

/// The API's OpenAPI description, as JSON.
pub fn openapi() -> String {
    let mut description = Description::openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", scheme);
    description.to_pretty_json().expect("the description has only string keys")
}

pub(super) struct Routers {
    pub over_tls: Router,
    /// It has only what needs no token, so that Prometheus needs no certificate.
    pub plain: Router,
}

pub(super) fn routers<N: Control>(link: Arc<Link<N>>, keys: super::ServerKeys) -> Routers {
    let guard = Arc::new(Guard::new(keys, link.tokens.subscribe()));
    // Anybody may ask for it, and building it each time would let a stranger take up the API's one thread.
    let description = ([("content-type", "application/json")], Bytes::from(openapi()));
    let strict =
        middleware::from_fn_with_state(Arc::new(Operations::of(&Description::openapi())), strict::check);
    let open = Router::new()
        .route("/v1/ping", get(ping))
        .route("/metrics", get(metrics::scrape::<N>))
        .route_layer(strict.clone())
        .route("/openapi.json", get(move || std::future::ready(description.clone())));
    let plain = (open.clone().route("/", get(to_dashboard)))
        .fallback(async || Rejection::from(Fault::NeedsTls))
        .with_state(link.clone());
    let over_tls = Router::new()
        .route("/v1/tokens", get(tokens::list).post(tokens::create::<N>))
        .route("/v1/tokens/{name}/revocation", post(tokens::revoke::<N>))
        .route("/v1/tokens/{name}/confirmation", post(tokens::confirm::<N>))
        .route("/v1/node/dashboard-key", get(dashboard::key))
        .route("/v1/node", get(about::<N>))
        .route("/v1/node/arrivals", post(arrivals::receive::<N>))
        .route("/v1/node/counters", get(counters::<N>))
        .route("/v1/status", get(status::<N>))
        .route("/v1/schedules", get(schedules::list::<N>).post(schedules::change::<N>))
        .route("/v1/space", get(insight::space::<N>))
        .route("/v1/loads", get(insight::loads::<N>))
        .route("/v1/events", get(insight::events::<N>))
        .route("/v1/traffic", get(insight::traffic::<N>))
        .route("/v1/node/disk-metrics", get(insight::disk_metrics::<N>))
        .route("/v1/disks/{name}/load", get(insight::disk_load::<N>))
        .route("/v1/cluster/commands", post(administer::<N>))
        .route("/v1/cluster/stakes", post(stakes::<N>))
        .route("/v1/cluster/loss-preview", get(loss_preview::<N>).post(note_loss_preview::<N>))
        .route("/v1/cluster/check", post(check_leaks::<N>))
        .route("/v1/nodes/{name}/drives", get(drives::<N>).post(change_drive::<N>))
        .route("/v1/disks", get(disks::<N>))
        .route("/v1/snapshots", get(find_snapshots::<N>).post(create_snapshots::<N>))
        .route("/v1/disks/{name}", get(disk::<N>))
        .route("/v1/disks/{name}/snapshots", get(snapshots::<N>))
        .route("/v1/disks/{name}/diff", get(diff::diff::<N>))
        .route("/v1/disks/{name}/location", get(locate::<N>))
        .route("/v1/disks/{name}/url", post(url::<N>))
        .route("/v1/disks/{name}/ticket", post(ticket::<N>))
        .route("/v1/disks/{name}/commands", post(execute::<N>))
        .route("/v1/disks/{name}/reservation", post(reserve::<N>))
        .route("/v1/disks/{name}/device", post(devices::change_device::<N>))
        .route("/v1/disks/{name}/check", post(check_disk::<N>))
        .route("/v1/exports/{export}/transfer", post(session::open::<N>))
        .route_layer(strict)
        .route_layer(middleware::from_fn(redact::refusals))
        .route_layer(middleware::from_fn(rejection::name_subject))
        .route_layer(middleware::from_fn_with_state((guard.clone(), link.clone()), guard::check::<N>))
        .merge(open)
        .merge(dashboard::router())
        .fallback(async || Rejection::from(Fault::NoSuchCall))
        .layer(Extension(guard))
        .with_state(link);
    Routers { over_tls, plain }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Repair {
    /// Whether to mend what is found.
    #[serde(default)]
    repair: bool,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Offset {
    /// In bytes.
    offset: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct EpochSeen {
    /// From `/v1/node/counters`. The command is superseded if a later epoch has changed the same thing.
    epoch: u64,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct AtNode {
    /// The node that is to serve it. The default is the one that is asked.
    node: Option<String>,
}

/// Shows that the connection works.
#[utoipa::path(get, path = "/v1/ping", security(()), responses((status = 200, description = "It does")))]
async fn ping() {}

async fn to_dashboard(headers: HeaderMap) -> Result<Redirect, Rejection> {
    let host = headers.get(HOST).and_then(|host| uri::Authority::try_from(host.as_bytes()).ok());
    Ok(Redirect::temporary(&format!("https://{}/", host.ok_or(Fault::NeedsTls)?)))
}

/// The node that is being asked.
#[utoipa::path(get, path = "/v1/node",
    responses((status = 200, body = About), (status = "default", body = Failure)))]
async fn about<N: Control>(State(link): Node<N>, Extension(caller): Caller) -> Json<About> {
    Json(About { role: Some(caller.role), ..link.about() })
}

/// What `/metrics` shows, as JSON.
#[utoipa::path(get, path = "/v1/node/counters",
    responses((status = 200, body = NodeMetrics), (status = "default", body = Failure)))]
async fn counters<N: Control>(State(link): Node<N>) -> Answer<NodeMetrics> {
    Ok(Json(link.ask(|node| async move { node.metrics().await }).await?))
}

/// The cluster's health, nodes, repairs and traffic.
#[utoipa::path(get, path = "/v1/status",
    responses((status = 200, body = Status), (status = "default", body = Failure)))]
async fn status<N: Control>(State(link): Node<N>) -> Answer<Status> {
    match link.ask(|node| async move { node.status().await }).await {
        Err(Fault::Joining) => Ok(Json(Status {
            health: Health::Unavailable,
            epoch: 0,
            format: 0,
            newest_format: 0,
            voters: Vec::new(),
            nodes: Vec::new(),
            recovery: Default::default(),
            problems: vec![format!("node {} has not joined its cluster yet", link.about().name)],
            warnings: Vec::new(),
            stranded: Vec::new(),
            hosts_short_of_copies: 0,
            next_step: None,
            traffic: Default::default(),
            busiest_disks: Vec::new(),
        })),
        status => Ok(Json(status?)),
    }
}

/// Changes a member's standing, or the pace of background work.
#[utoipa::path(post, path = "/v1/cluster/commands", params(EpochSeen), request_body = ClusterCommand,
    responses((status = 200, description = "Done"), (status = "default", body = Failure)))]
async fn administer<N: Control>(
    State(link): Node<N>,
    Query(seen): Query<EpochSeen>,
    Body(command): Body<ClusterCommand>,
) -> Answer<()> {
    Ok(Json(link.tell(move |node| async move { node.administer(command, seen.epoch).await }).await??))
}

/// Which disks would lose data, or their VM, if the named nodes were given up. It changes nothing.
#[utoipa::path(post, path = "/v1/cluster/stakes", request_body = Vec<String>,
    responses((status = 200, body = Stakes), (status = "default", body = Failure)))]
async fn stakes<N: Control>(State(link): Node<N>, Body(nodes): Body<Vec<String>>) -> Answer<Stakes> {
    Ok(Json(link.await_long(move |node| async move { node.stakes(&nodes).await }).await??))
}

/// The nodes that were in every preview since this node started, and the epoch of the last. Null before the first.
#[utoipa::path(get, path = "/v1/cluster/loss-preview",
    responses((status = 200, body = Option<LossPreview>), (status = "default", body = Failure)))]
async fn loss_preview<N: Control>(State(link): Node<N>) -> Json<Option<LossPreview>> {
    Json(link.loss_preview.lock().expect("a panic aborts").clone())
}

/// Notes which nodes an operator has been shown as lost. It changes nothing in the cluster.
#[utoipa::path(post, path = "/v1/cluster/loss-preview", request_body = LossPreview,
    responses((status = 200, description = "Noted"), (status = "default", body = Failure)))]
async fn note_loss_preview<N: Control>(
    State(link): Node<N>,
    Body(mut preview): Body<LossPreview>,
) -> Json<()> {
    let mut noted = link.loss_preview.lock().expect("a panic aborts");
    // Operators can't be told apart, so what one is shown must not widen what another is about to confirm.
    if let Some(earlier) = noted.as_ref() {
        preview.lost.retain(|name| earlier.lost.contains(name));
    }
    *noted = Some(preview);
    Json(())
}

/// Looks on every node for copies that no disk or snapshot names. It has no time limit.
#[utoipa::path(post, path = "/v1/cluster/check", params(Repair),
    responses((status = 200, body = CheckReport), (status = "default", body = Failure)))]
async fn check_leaks<N: Control>(State(link): Node<N>, Query(query): Query<Repair>) -> Answer<CheckReport> {
    Ok(Json(link.await_long(move |node| async move { node.check_leaks(query.repair).await }).await??))
}

/// One node's drives, and the revision that a command on them must name.
#[utoipa::path(get, path = "/v1/nodes/{name}/drives", params(("name" = String, Path)),
    responses((status = 200, body = NodeDrives), (status = "default", body = Failure)))]
async fn drives<N: Control>(State(link): Node<N>, Path(name): Path<String>) -> Answer<NodeDrives> {
    check_name(&name)?;
    Ok(Json(link.ask(|node| async move { node.drives(&name).await }).await??))
}

/// Adds, drains or removes one of a node's drives.
#[utoipa::path(post, path = "/v1/nodes/{name}/drives", params(("name" = String, Path)),
    request_body = DriveCommand,
    responses((status = 200, description = "Done"), (status = "default", body = Failure)))]
async fn change_drive<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Body(command): Body<DriveCommand>,
) -> Answer<()> {
    check_name(&name)?;
    Ok(Json(link.tell(move |node| async move { node.change_drive(&name, command).await }).await??))
}

/// The disks that the token reaches, by name, with their labels and the bytes that they take.
#[utoipa::path(get, path = "/v1/disks", params(DiskFilter),
    responses((status = 200, body = Vec<DiskSummary>), (status = "default", body = Failure)))]
async fn disks<N: Control>(
    State(link): Node<N>,
    Extension(caller): Caller,
    Query(mut filter): Query<DiskFilter>,
) -> Result<Response, Rejection> {
    filter.check()?;
    if !policy::confine(&caller, &mut filter.prefix) {
        return Ok(link.listings.reply(Vec::<DiskSummary>::new().into()).await?);
    }
    let mut disks = link.list_disks(&caller, filter).await?;
    disks.items.iter_mut().for_each(|disk| redact::parent(&caller, &mut disk.parent));
    Ok(link.listings.reply(disks).await?)
}

/// One disk.
#[utoipa::path(get, path = "/v1/disks/{name}", params(("name" = String, Path)),
    responses((status = 200, body = DiskDetails), (status = "default", body = Failure)))]
async fn disk<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Extension(caller): Caller,
) -> Answer<DiskDetails> {
    check_name(&name)?;
    let mut disk = link.ask(|node| async move { node.disk(&name).await }).await??;
    redact::parent(&caller, &mut disk.parent);
    Ok(Json(disk))
}

/// A disk's snapshots, oldest first.
#[utoipa::path(get, path = "/v1/disks/{name}/snapshots", params(("name" = String, Path)),
    responses((status = 200, body = Vec<SnapshotInfo>), (status = "default", body = Failure)))]
async fn snapshots<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
) -> Result<Response, Rejection> {
    check_name(&name)?;
    let snapshots = link.ask(|node| async move { node.snapshots(&name).await }).await??;
    Ok(link.listings.reply(snapshots.into()).await?)
}

/// The snapshots with some labels, or of the disk with some id, among the disks that the token reaches.
#[utoipa::path(get, path = "/v1/snapshots", params(SnapshotFilter),
    responses((status = 200, body = Vec<FoundSnapshot>), (status = "default", body = Failure)))]
async fn find_snapshots<N: Control>(
    State(link): Node<N>,
    Extension(caller): Caller,
    Query(mut filter): Query<SnapshotFilter>,
) -> Result<Response, Rejection> {
    filter.check()?;
    let found = match policy::confine(&caller, &mut filter.prefix) {
        true => {
            link.ask(|node| async move { listings::find_snapshots(&*node, &caller, filter).await }).await??
        }
        false => Vec::new(),
    };
    Ok(link.listings.reply(found.into()).await?)
}

/// The nodes that hold one byte of a disk, and those that keep its log.
#[utoipa::path(get, path = "/v1/disks/{name}/location", params(("name" = String, Path), Offset),
    responses((status = 200, body = Location), (status = "default", body = Failure)))]
async fn locate<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Query(query): Query<Offset>,
) -> Answer<Location> {
    check_name(&name)?;
    Ok(Json(link.ask(move |node| async move { node.locate(&name, query.offset).await }).await??))
}

/// A new NBD URL for `NAME` or `NAME@SNAP`. Asking for one moves nothing.
#[utoipa::path(post, path = "/v1/disks/{name}/url", params(("name" = String, Path), AtNode),
    responses((status = 200, body = DiskUrl), (status = "default", body = Failure)))]
async fn url<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Extension(caller): Extension<super::caller::Caller>,
    Query(at): Query<AtNode>,
) -> Answer<DiskUrl> {
    check_export_name(&name)?;
    let url = link
        .ask(|node| async move { node.url_for(&name, at.node.as_deref(), caller.token_or_secret()).await });
    Ok(Json(url.await??))
}

/// The first step of any change to a disk, including its creation. It changes nothing.
#[utoipa::path(post, path = "/v1/disks/{name}/ticket", params(("name" = String, Path)),
    responses((status = 200, body = Ticket), (status = "default", body = Failure)))]
async fn ticket<N: Control>(State(link): Node<N>, Path(name): Path<String>) -> Answer<Ticket> {
    check_name(&name)?;
    Ok(Json(link.ask(|node| async move { node.ticket(&name).await }).await??))
}

/// A flatten frees nothing until its end, so one that can't end would leave the drives full for every guest. Each step
/// is checked, since others take room too, and nodes that share a drive each report all of its room.
async fn check_room_to_flatten<N: Control>(link: &Link<N>, name: String) -> Result<(), Fault> {
    let (status, disk) =
        link.ask(|node| async move { futures::join!(node.status(), node.disk(&name)) }).await?;
    Ok(Space::check_room(&status.nodes, disk?.shared)?)
}

/// The second step: creates, clones, resizes, renames, labels, limits, snapshots, rolls back, flattens, protects, deletes or undeletes.
#[utoipa::path(post, path = "/v1/disks/{name}/commands", params(("name" = String, Path)),
    request_body = Execute,
    responses((status = 200, description = "Done"), (status = "default", body = Failure)))]
async fn execute<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Extension(caller): Caller,
    Body(Execute { command, ticket }): Body<Execute>,
) -> Answer<()> {
    check_name(&name)?;
    policy::check_command(&caller, &command)?;
    if command == DiskCommand::Flatten {
        check_room_to_flatten(&link, name.clone()).await?;
    }
    let ticket = CheckedTicket::new(&link, &name, ticket).await?.get();
    let prefix = caller.prefix.clone();
    Ok(Json(
        link.tell(
            move |node| async move { node.execute_for(&name, command, ticket, prefix.as_deref()).await },
        )
        .await??,
    ))
}

/// The second step of taking snapshots of several disks: all of one instant, or none.
#[utoipa::path(post, path = "/v1/snapshots", request_body = SnapshotGroup,
    responses((status = 200, description = "Done"), (status = "default", body = Failure)))]
async fn create_snapshots<N: Control>(
    State(link): Node<N>,
    Extension(caller): Caller,
    Body(group): Body<SnapshotGroup>,
) -> Answer<()> {
    group.check()?;
    group.snapshots.iter().try_for_each(|it| policy::check_reaches(&caller, &it.disk))?;
    // One at a time, since each takes one of the caller's share of the calls.
    for member in &group.snapshots {
        CheckedTicket::new(&link, &member.disk, member.ticket).await?;
    }
    Ok(Json(link.tell(move |node| async move { node.create_snapshots(group).await }).await??))
}

/// The second step of reserving a disk for a VM, migrating it or detaching it. A detach answers `null`.
#[utoipa::path(post, path = "/v1/disks/{name}/reservation", params(("name" = String, Path)),
    request_body = Reserve,
    responses((status = 200, body = Option<Grant>), (status = "default", body = Failure)))]
async fn reserve<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Extension(caller): Caller,
    Body(Reserve { command, ticket }): Body<Reserve>,
) -> Answer<Option<Grant>> {
    check_export_name(&name)?;
    policy::check_reservation(&caller, &command)?;
    let ticket = CheckedTicket::new(&link, &name, ticket).await?;
    arrivals::check_is_agreed(&link, &caller, &name, &command, ticket).await?;
    let ticket = ticket.get();
    let asker = super::caller::Caller::current().and_then(|it| it.grantee());
    let at = command.node().to_owned();
    let grant = link.tell(move |node| async move { node.reserve_for(&name, command, ticket, asker).await });
    Ok(Json(grant.await??.map(|grant| grant.withholding_name(&at))))
}

/// Checks every copy of everything that a disk and its snapshots map. It has no time limit.
#[utoipa::path(post, path = "/v1/disks/{name}/check", params(("name" = String, Path), CheckOptions),
    responses((status = 200, body = CheckReport), (status = "default", body = Failure)))]
async fn check_disk<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Query(options): Query<CheckOptions>,
) -> Answer<CheckReport> {
    check_name(&name)?;
    Ok(Json(link.await_long(move |node| async move { node.check_disk(&name, options).await }).await??))
}
