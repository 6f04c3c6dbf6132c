//! Getting a migrating domain's disks at its destination. The node asks the source what they are.

use std::path::Path;

use kelpie_client::{Client, ClientError, Fault};
use kelpie_node_api::{Arrival, ArrivingDisk, Protocol, Refusal};

use super::domain::{Disk, Domain};
use super::restore;
use super::virsh::Status;
use crate::error::{Context, Error, Result};
use crate::node::Arriving;

pub async fn receive(client: &Client, domain: &Domain<'_>, run: Option<String>, node: &str) -> Result {
    let arriving = |Disk { place, name, socket, .. }| ArrivingDisk { place, name, socket };
    let disks = domain.disks.iter().cloned().map(arriving).collect();
    let first = Path::new(&domain.disks[0].socket.path);
    let _arriving = Arriving::announce(first, &domain.uuid).on("announce an arrival beside", first)?;
    match client.receive(&Arrival { domain: domain.uuid.clone(), run, disks }).await {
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
        if restore::contents_of(client, domain, disk).await?.is_none() {
            let flags = match (socket.protocol, domain.is_pc) {
                (Protocol::Nbd, _) => "--socket",
                (Protocol::Vhost, true) => "--machine pc --vhost",
                (Protocol::Vhost, false) => "--machine other --vhost",
            };
            missing
                .push(format!("`kelpie disk migrate {name} --to {node} --managed {flags} {}`", socket.path));
        }
    }
    if missing.is_empty() {
        return Ok(());
    }
    Err(Error::failed(format!(
        "node {silent} may be this migration's source, and it or its libvirtd doesn't answer. Try again, with fewer \
         migrations at once. Or, if `kelpie disk show` has this VM's disks on the host that it is leaving, first run {}, \
         leaving out any --machine if you ask a node of 0.3.0",
        missing.join(" and ")
    )))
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
