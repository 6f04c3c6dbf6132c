//! Listing and changing schedules.

use axum::Json;
use axum::extract::State;
use kelpie_client::protocol::fault::Failure;
use kelpie_node_api::{Control, ScheduleOrder, Schedules};

use super::routes::{Answer, Node};
use super::strict::Body;

/// Every schedule of snapshots or backups.
#[utoipa::path(get, path = "/v1/schedules", operation_id = "schedules",
    responses((status = 200, body = Schedules), (status = "default", body = Failure)))]
pub(super) async fn list<N: Control>(State(link): Node<N>) -> Answer<Schedules> {
    Ok(Json(link.ask(|node| async move { node.schedules().await }).await??))
}

/// Adds, replaces or removes a schedule. It is for administrators, since it says where a runner writes.
#[utoipa::path(post, path = "/v1/schedules", operation_id = "change_schedule", request_body = ScheduleOrder,
    responses((status = 200, description = "Done"), (status = "default", body = Failure)))]
pub(super) async fn change<N: Control>(State(link): Node<N>, Body(order): Body<ScheduleOrder>) -> Answer<()> {
    order.command.check()?;
    Ok(Json(link.tell(|node| async move { node.change_schedule(order).await }).await??))
}
