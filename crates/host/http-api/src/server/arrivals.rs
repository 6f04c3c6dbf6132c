//! How a VM's host gets a disk that is in use elsewhere: only if the source or a manager has agreed.

use axum::extract::State;
use axum::{Extension, Json};
use kelpie_client::Fault;
use kelpie_client::protocol::fault::Failure;
use kelpie_node_api::{Arrival, Control, ReservationCommand, Role, TokenInfo, is_device_owner};

use super::link::Link;
use super::policy;
use super::routes::{Answer, Node};
use super::strict::Body;
use super::tickets::CheckedTicket;

/// Gives the node that is asked what a libvirt domain has at the host that is migrating it away. libvirt's hook calls it.
#[utoipa::path(post, path = "/v1/node/arrivals", request_body = Arrival,
    responses((status = 200, description = "Done"), (status = "default", body = Failure)))]
pub(super) async fn receive<N: Control>(
    State(link): Node<N>,
    Extension(caller): Extension<TokenInfo>,
    Body(mut arrival): Body<Arrival>,
) -> Answer<()> {
    policy::check_reservation(
        &caller,
        &ReservationCommand::Migrate { to: link.about().name, socket: None, machine: None, managed: true },
    )?;
    arrival.disks.iter().try_for_each(|disk| policy::check_socket(&caller, &disk.socket))?;
    if caller.role == Role::VmHost {
        let shown = arrival.clone();
        if !link.ask(move |node| async move { node.is_receiving(&shown) }).await? {
            let why = format!(
                "the token {} gets a domain's disks only while this host's libvirt is receiving it, which a hook shows \
                 from 0.4.0 on; have the hook run this node's `kelpie`",
                caller.name
            );
            return Err(Fault::Forbidden { why }.into());
        }
        // Only a host that the domain has been offered to knows its run's id.
        arrival.run.get_or_insert_default();
    }
    let asker = super::caller::Caller::current().and_then(|it| it.grantee());
    Ok(Json(link.tell(move |node| async move { node.receive(arrival, asker).await }).await??))
}

/// A VM host may repeat a migration that has given it a part, and have the snapshots of a disk that no other host has.
pub(super) async fn check_is_agreed<N: Control>(
    link: &Link<N>,
    caller: &TokenInfo,
    name: &str,
    command: &ReservationCommand,
    ticket: CheckedTicket,
) -> Result<(), Fault> {
    let (disk, may_be_free) = match (caller.role, command, name.split_once('@')) {
        (Role::VmHost, ReservationCommand::Migrate { .. }, None) => (name.to_owned(), false),
        (
            Role::VmHost,
            ReservationCommand::Migrate { .. }
            | ReservationCommand::Attach { .. }
            | ReservationCommand::Follow { .. },
            Some((disk, _)),
        ) => (disk.to_owned(), true),
        _ => return Ok(()),
    };
    let details = link.ask(|node| async move { node.disk(&disk).await }).await??;
    let is_agreed = details.reservation.map_or(may_be_free, |held| {
        // A device's part was never agreed to, and a repeat would tell its export.
        (may_be_free || !held.owner.as_deref().is_some_and(is_device_owner))
            && held.nodes.iter().any(|part| Some(&part.node) == caller.node.as_ref() && !part.is_ended)
    });
    if is_agreed && ticket.get().disk == Some(details.id) {
        return Ok(());
    }
    let why = format!(
        "the token {} can't take a disk that another host has, or its snapshots; a disk manager can, and after its \
         `kelpie disk migrate` this token may repeat that",
        caller.name
    );
    Err(Fault::Forbidden { why })
}
