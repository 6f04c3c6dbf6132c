//! Getting a migrating domain's disks at its destination. The node asks the source what they are.

use kelpie_http_api::{Client, ClientError, Fault};
use kelpie_node_api::{
    Arrival, ArrivingDisk, DiskDetails, Protocol, Refusal, ReservationCommand, is_snapshot,
};

use super::domain::{Disk, Domain, name_at};
use super::virsh::Status;
use super::{parts_owned_by, reserve, save};
use crate::error::{Context, Error, Result};

pub async fn receive(client: &Client, domain: &Domain<'_>, run: Option<String>, node: &str) -> Result {
    let arriving = |Disk { place, name, socket, .. }| ArrivingDisk { place, name, socket };
    let disks = domain.disks.iter().cloned().map(arriving).collect();
    match client.receive(&Arrival { domain: domain.uuid.clone(), run, disks }).await {
        // This node or the source's still runs 0.2.0, and VMs are moved off a host in order to upgrade it.
        Err(ClientError::Fault(Fault::NoSuchCall | Fault::Refused(Refusal::NotReady { .. }))) => {
            for disk in &domain.disks {
                let outcome = receive_by_name(client, domain, disk, node).await;
                outcome.doing(format_args!("reserve {} at {node}", disk.name))?;
            }
            Ok(())
        }
        Err(ClientError::Fault(Fault::Refused(Refusal::NodeSilent { node: silent }))) => {
            check_given_by_hand(client, domain, node, &silent).await
        }
        outcome => outcome.doing(format_args!("move the disks of {} to {node}", domain.name)),
    }
}

/// A manager's word stands in for that of a source which can't be asked.
async fn check_given_by_hand(client: &Client, domain: &Domain<'_>, node: &str, silent: &str) -> Result {
    let mut missing = Vec::new();
    for disk @ Disk { name, socket, .. } in &domain.disks {
        if save::contents_of(client, domain, disk).await?.is_none() {
            let flag = if socket.protocol == Protocol::Nbd { "socket" } else { "vhost" };
            missing.push(format!("`kelpie disk migrate {name} --to {node} --{flag} {}`", socket.path));
        }
    }
    if missing.is_empty() {
        return Ok(());
    }
    Err(Error::failed(format!(
        "node {silent} may be this migration's source, and it or its libvirtd doesn't answer. Try again, with fewer \
         migrations at once. Or, if `kelpie disk show` has this VM's disks on the host that it is leaving, first run {}",
        missing.join(" and ")
    )))
}

async fn receive_by_name(client: &Client, domain: &Domain<'_>, disk: &Disk, node: &str) -> Result {
    if is_snapshot(&disk.name) {
        return reserve(client, domain, disk, node).await;
    }
    let is_same = |details: &DiskDetails| {
        let mut sockets = parts_owned_by(domain, details).filter_map(|part| part.socket.as_ref());
        sockets.any(|socket| name_at(&socket.path) == Some(&disk.name))
    };
    let migrate =
        ReservationCommand::Migrate { to: node.into(), socket: Some(disk.socket.clone()), machine: None };
    let sent =
        client.if_meant(&disk.name, is_same, |ticket| client.reserve_by(&disk.name, migrate.clone(), ticket));
    sent.await?.map(drop).ok_or_else(|| {
        Error::failed(format!(
            "it isn't reserved by that name for this domain, whose UUID is {}",
            domain.uuid
        ))
    })
}

/// For the disks whose aliases had to stay. libvirt doesn't say which it is to copy.
pub fn check_no_copy(domain: &Domain, status: &Status) -> Result {
    match domain.disks.iter().find(|disk| disk.is_open_to_copies()) {
        Some(Disk { place, .. }) if status.may_copy_storage() => Err(Error::failed(format!(
            "a migration that copies storage could copy {place} onto itself, and undo its writes. Migrate without \
             copying, or first start the domain with no alias on that disk, and with a <serial> if it is SCSI"
        ))),
        _ => Ok(()),
    }
}
