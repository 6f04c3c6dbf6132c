//! What each role may do. A call that isn't named here is for administrators alone.

use axum::http::Method;
use kelpie_client::Fault;
use kelpie_node_api::{
    DeviceCommand, DiskCommand, Elsewhere, GuestSocket, ReservationCommand, Role, STEM_LENGTH_MAX, TokenInfo,
    is_device_owner, name_at,
};

/// What a call is about, for a token that is confined to some disks.
enum Subject {
    /// It names no disk, or its handler leaves out those that are beyond the token.
    Harmless,
    /// The disk in its path.
    Disk,
    /// Its answer may name any disk.
    Cluster,
}

const EVERYBODY: &[Role] = &[Role::Viewer, Role::Mapper, Role::VmHost, Role::DiskManager];

/// The roles that may make a call besides administrators. `route` is its path as the router has it.
fn rule(method: &Method, route: &str) -> (&'static [Role], Subject) {
    let is_look = method == Method::GET || method == Method::HEAD;
    match (is_look, route.strip_prefix("/v1/disks/{name}").ok_or(route)) {
        (true, Err("/v1/node" | "/v1/disks" | "/v1/snapshots")) => (EVERYBODY, Subject::Harmless),
        (
            true,
            Err("/v1/status" | "/v1/node/counters" | "/v1/nodes/{name}/drives" | "/v1/cluster/loss-preview")
            | Err("/v1/space" | "/v1/loads" | "/v1/events" | "/v1/traffic" | "/v1/node/disk-metrics")
            | Err("/v1/node/dashboard-key" | "/v1/schedules"),
        ) => (EVERYBODY, Subject::Cluster),
        (true, Ok("" | "/snapshots" | "/location" | "/diff" | "/load")) => (EVERYBODY, Subject::Disk),
        (false, Ok("/ticket")) => (&[Role::Mapper, Role::VmHost, Role::DiskManager], Subject::Disk),
        (false, Ok("/device")) => (&[Role::Mapper], Subject::Disk),
        (false, Ok("/reservation")) => (&[Role::VmHost, Role::DiskManager], Subject::Disk),
        (false, Err("/v1/node/arrivals")) => (&[Role::VmHost, Role::DiskManager], Subject::Harmless),
        (false, Err("/v1/snapshots")) => (&[Role::DiskManager], Subject::Harmless),
        (false, Ok("/commands" | "/url" | "/check") | Err("/v1/exports/{export}/transfer")) => {
            (&[Role::DiskManager], Subject::Disk)
        }
        _ => (&[], Subject::Cluster),
    }
}

/// Whether a token must first be checked with the voters. Alerts rest on a node's own counters, above all in an outage.
pub(super) fn needs_voters(route: &str) -> bool {
    route != "/v1/node/disk-metrics"
}

/// Whether the call gives something that ends with the caller's token or secret.
pub(super) fn gives_access(route: &str) -> bool {
    matches!(route, "/v1/disks/{name}/url" | "/v1/exports/{export}/transfer")
}

/// `parameter` is the one in the call's path, decoded.
pub(super) fn check_call(
    caller: &TokenInfo,
    method: &Method,
    route: &str,
    parameter: &str,
) -> Result<(), Fault> {
    let (roles, subject) = rule(method, route);
    if caller.role != Role::Administrator && !roles.contains(&caller.role) {
        let needed = roles.last().unwrap_or(&Role::Administrator);
        return Err(forbidden(caller, format!("has the role {}, and that takes {needed}", caller.role)));
    }
    match subject {
        Subject::Disk => check_reaches(caller, parameter),
        Subject::Cluster if caller.prefix.is_some() => Err(confined(caller)),
        Subject::Cluster | Subject::Harmless => Ok(()),
    }
}

pub(super) fn check_command(caller: &TokenInfo, command: &DiskCommand) -> Result<(), Fault> {
    match command {
        // A clone reads all that its parent holds.
        DiskCommand::Clone { parent, .. } | DiskCommand::Provision { from: Some(parent), .. } => {
            check_reaches(caller, parent)
        }
        DiskCommand::Rename { to } => check_reaches(caller, to),
        // Only an earlier release made such a token.
        DiskCommand::Trash { .. } | DiskCommand::DeleteKeepingSnapshots
            if caller.prefix.as_ref().is_some_and(|prefix| prefix.len() > STEM_LENGTH_MAX) =>
        {
            let clause = format!(
                "wouldn't reach the disk afterwards, since its prefix is over {STEM_LENGTH_MAX} bytes; use one with a shorter prefix"
            );
            Err(forbidden(caller, clause))
        }
        _ => Ok(()),
    }
}

pub(super) fn check_reservation(caller: &TokenInfo, command: &ReservationCommand) -> Result<(), Fault> {
    let (node, socket, ends_others) = match command {
        ReservationCommand::Attach { node, socket, force, .. } => (node, socket.as_ref(), *force),
        // A host's word isn't enough to take a disk from another, even for a migration.
        ReservationCommand::Follow { node, socket, elsewhere, .. } => {
            (node, socket.as_ref(), *elsewhere != Elsewhere::Refuse)
        }
        ReservationCommand::Migrate { to, socket, .. } => (to, socket.as_ref(), false),
        ReservationCommand::Detach { node, .. } | ReservationCommand::DetachIfDown { node } => {
            (node, None, false)
        }
    };
    if caller.role == Role::VmHost && (ends_others || caller.node.as_ref() != Some(node)) {
        let own = caller.node.as_deref().unwrap_or_default();
        return Err(forbidden(
            caller,
            format!(
                "reserves and releases only at node {own}, and forces no attach, nor follows a VM from another"
            ),
        ));
    }
    if let ReservationCommand::Attach { owner: Some(owner), .. } | ReservationCommand::Follow { owner, .. } =
        command
        && caller.role == Role::VmHost
        && is_device_owner(owner)
    {
        // It would be taken for a repeat of the map, and be told the export of a disk that the kernel has cached.
        return Err(forbidden(
            caller,
            format!("can't attach for {owner:?}, which is a device's owner; give the VM's"),
        ));
    }
    socket.map_or(Ok(()), |socket| check_socket(caller, socket))
}

pub(super) fn check_device(caller: &TokenInfo, command: &DeviceCommand) -> Result<(), Fault> {
    match caller.node.as_deref() {
        Some(own) if own != command.node() => Err(forbidden(caller, format!("maps only at node {own}"))),
        _ => Ok(()),
    }
}

/// A domain's paths are free at every node where it isn't running, so only their names say whose they are.
pub(super) fn check_socket(caller: &TokenInfo, socket: &GuestSocket) -> Result<(), Fault> {
    let Some(name) = name_at(&socket.path).filter(|name| !caller.reaches(name)) else { return Ok(()) };
    Err(forbidden(
        caller,
        format!("can't have a socket that is named after {name:?}; give it your own disk's name"),
    ))
}

/// Narrows a listing's prefix to what the token reaches, and says whether anything is left. This comes before the page is
/// cut, or one of other tokens' disks would look like the last.
pub(super) fn confine(caller: &TokenInfo, prefix: &mut Option<String>) -> bool {
    let wanted = prefix.as_deref().unwrap_or_default();
    if caller.prefix.as_ref().is_some_and(|own| own.starts_with(wanted)) {
        prefix.clone_from(&caller.prefix);
    }
    caller.prefix.as_ref().is_none_or(|own| prefix.as_ref().is_some_and(|wanted| wanted.starts_with(own)))
}

pub(super) fn check_reaches(caller: &TokenInfo, disk: &str) -> Result<(), Fault> {
    if caller.reaches(disk) { Ok(()) } else { Err(confined(caller)) }
}

fn confined(caller: &TokenInfo) -> Fault {
    let prefix = caller.prefix.as_deref().unwrap_or_default();
    forbidden(caller, format!("is confined to the disks whose own names begin with {prefix}"))
}

fn forbidden(caller: &TokenInfo, clause: String) -> Fault {
    Fault::Forbidden { why: format!("the token {} {clause}", caller.name) }
}
