//! Mapping disks as block devices.

use axum::extract::{Path, State};
use axum::{Extension, Json};
use kelpie_client::protocol::bodies::ChangeDevice;
use kelpie_client::protocol::fault::Failure;
use kelpie_node_api::{Control, MappedDevice, TokenInfo, check_name};

use super::policy;
use super::routes::{Answer, Node};
use super::strict::Body;
use super::tickets::CheckedTicket;

/// The second step of mapping a disk as a block device on a node's host, or of unmapping it, which answers `null`.
#[utoipa::path(post, path = "/v1/disks/{name}/device", params(("name" = String, Path)), request_body = ChangeDevice,
    responses((status = 200, body = Option<MappedDevice>), (status = "default", body = Failure)))]
pub(super) async fn change_device<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Extension(caller): Extension<TokenInfo>,
    Body(ChangeDevice { command, ticket }): Body<ChangeDevice>,
) -> Answer<Option<MappedDevice>> {
    check_name(&name)?;
    policy::check_device(&caller, &command)?;
    let ticket = CheckedTicket::new(&link, &name, ticket).await?.get();
    Ok(Json(link.tell(move |node| async move { node.change_device(&name, command, ticket).await }).await??))
}
