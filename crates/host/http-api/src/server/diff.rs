//! The call that lists what has changed between two snapshots.

use axum::Json;
use axum::extract::{Path, State};
use kelpie_client::protocol::fault::Failure;
use kelpie_node_api::{Control, DiffPage, Error, IoError, Refusal, Volume, check_name};
use serde::Deserialize;
use utoipa::IntoParams;

use super::rejection::Rejection;
use super::routes::Node;
use super::strict::Query;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Between {
    /// A snapshot of the disk. Without it, all the data of `new` is listed.
    old: Option<String>,
    /// Another, which may also be the earlier.
    new: String,
    /// The `end` of the last page.
    #[serde(default)]
    offset: u64,
}

/// One page of the ranges in which two snapshots of a disk may differ.
#[utoipa::path(get, path = "/v1/disks/{name}/diff", params(("name" = String, Path), Between),
    responses((status = 200, body = DiffPage), (status = "default", body = Failure)))]
pub(super) async fn diff<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Query(Between { old, new, offset }): Query<Between>,
) -> Result<Json<DiffPage>, Rejection> {
    [&name, &new].into_iter().chain(&old).try_for_each(|name| check_name(name))?;
    let page = link.ask(move |node| async move {
        let volume = node.open_by_name(&format!("{name}@{new}")).await?;
        volume.compare_with(old.as_deref()).await?;
        let size = volume.info().size;
        volume.changes(offset, size.saturating_sub(offset)).await.map_err(|error| match error {
            IoError::OutOfRange => Refusal::PastTheEnd { size }.into(),
            IoError::Fenced => Refusal::NoSuchSnapshot.into(),
            _ => Error::Unavailable,
        })
    });
    Ok(Json(page.await??))
}
