//! The steps by which a VM gets its disks at a node and gives them up, whatever manages the VM. Each may be repeated.
//!
//! An `owner` is who the VM is, such as its UUID. A migration's destination gets its part by [`Client::receive`], or by
//! [`Client::reserve`] on a manager's word.

use std::time::Duration;

use kelpie_node_api::{
    DiskDetails, DiskFilter, GuestSocket, Refusal, ReservationCommand, ReservedNode, UsageMode,
};
use tokio::time::sleep;

use crate::{Client, ClientError, Fault};

const WAIT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AttachError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("it is reserved at {node}, where a VM may be using it")]
    Reserved { node: String },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("{name} was renamed meanwhile")]
    Renamed { name: String },
}

/// The parts of the disk's reservation, unless that is another's.
pub fn parts_owned_by<'a>(owner: &str, disk: &'a DiskDetails) -> std::slice::Iter<'a, ReservedNode> {
    let own = disk.reservation.as_ref().filter(|held| held.owner.as_deref() == Some(owner));
    own.map(|held| held.nodes.iter()).unwrap_or_default()
}

fn gentle_detach(node: &str) -> ReservationCommand {
    ReservationCommand::Detach { node: node.into(), force: false }
}

impl Client {
    /// For a VM that is to start at the node. It fails if the VM could also be running at another.
    pub async fn attach_alone(
        &self,
        disk: &str,
        node: &str,
        owner: &str,
        socket: &GuestSocket,
    ) -> Result<(), AttachError> {
        let attach = ReservationCommand::Attach {
            node: node.into(),
            owner: Some(owner.into()),
            socket: Some(socket.clone()),
            outage: None,
            force: false,
            machine: None,
        };
        let rival = match self.reserve(disk, attach).await {
            // This node's part may be left from a migration that failed, while the VM runs on at the other.
            Ok(grant) => (grant.into_iter().flat_map(|grant| grant.reservation.nodes))
                .find_map(|part| (part.node != node && !part.is_ended).then_some(part.node)),
            Err(ClientError::Fault(Fault::Refused(Refusal::Reserved { node }))) => Some(node),
            Err(error) => return Err(error.into()),
        };
        rival.map_or(Ok(()), |node| Err(AttachError::Reserved { node }))
    }

    /// Ends the owner's part at the node, if there is such a disk and it has one.
    pub async fn release(&self, disk: &str, node: &str, owner: &str) -> Result<(), ClientError> {
        self.release_by(disk, gentle_detach(node), owner).await
    }

    /// The same by a detach of the caller's choice.
    pub async fn release_by(
        &self,
        disk: &str,
        detach: ReservationCommand,
        owner: &str,
    ) -> Result<(), ClientError> {
        match self.detach_own(disk, detach, owner).await {
            Err(error) if matches!(error.refusal(), Some(Refusal::NoSuchDisk | Refusal::BadName { .. })) => {
                Ok(())
            }
            outcome => outcome,
        }
    }

    /// The same for a disk that may have been renamed since it was attached.
    pub async fn release_by_id(&self, id: u64, node: &str, owner: &str) -> Result<(), ClientError> {
        let Some(name) = self.present_name(id, node).await? else { return Ok(()) };
        self.detach_own(&name, gentle_detach(node), owner).await
    }

    async fn detach_own(
        &self,
        disk: &str,
        command: ReservationCommand,
        owner: &str,
    ) -> Result<(), ClientError> {
        // A start that was refused is released too, and another VM of this host may have the disk.
        let is_own =
            |details: &DiskDetails| parts_owned_by(owner, details).any(|part| part.node == command.node());
        self.if_meant(disk, is_own, |ticket| self.reserve_by(disk, command.clone(), ticket)).await.map(drop)
    }

    /// `None` if the disk isn't reserved at the node.
    pub async fn present_name(&self, id: u64, node: &str) -> Result<Option<String>, ClientError> {
        let filter = DiskFilter { node: Some(node.into()), usage: UsageMode::Skip, ..DiskFilter::default() };
        Ok(self.find_disks(&filter).await?.into_iter().find(|disk| disk.id == id).map(|disk| disk.name))
    }

    /// The version of the disk's data, if the owner has a part at the node which hasn't ended.
    pub async fn held_version(
        &self,
        id: u64,
        node: &str,
        owner: &str,
    ) -> Result<Option<String>, VersionError> {
        let Some(name) = self.present_name(id, node).await? else { return Ok(None) };
        let details = self.disk(&name).await?;
        if details.id != id {
            return Err(VersionError::Renamed { name });
        }
        let is_held = parts_owned_by(owner, &details).any(|part| part.node == node && !part.is_ended);
        Ok(details.version.filter(|_| is_held))
    }

    /// Waits until the cluster answers for the disk, and fails only with a refusal. Each new reason for waiting is reported.
    pub async fn wait_for(
        &self,
        disk: &str,
        mut report: impl FnMut(&ClientError),
    ) -> Result<(), ClientError> {
        let mut last_error = None;
        while let Err(error) = self.disk(disk).await {
            if error.refusal().is_some() {
                return Err(error);
            }
            if last_error.as_ref() != Some(&error) {
                report(&error);
            }
            last_error = Some(error);
            sleep(WAIT_INTERVAL).await;
        }
        Ok(())
    }
}
