//! The calls that map disks as block devices. Each may be repeated.

use kelpie_node_api::{DeviceCommand, MappedDevice, OutagePolicy, Ticket};

use super::exchange::Patience;
use super::{Client, ClientError, path};
use crate::protocol::bodies::ChangeDevice;

impl Client {
    /// Returns once the node's host has a device of the disk's present size.
    pub async fn map(
        &self,
        disk: &str,
        node: &str,
        owner: Option<&str>,
        outage: Option<OutagePolicy>,
    ) -> Result<MappedDevice, ClientError> {
        let command = DeviceCommand::Map { node: node.into(), owner: owner.map(Into::into), outage };
        let mapped = self.change_device(disk, &command).await?;
        mapped.ok_or_else(|| ClientError::Lost { why: "the node named no device".into() })
    }

    /// It is refused while the device is in use, and succeeds if there is none.
    pub async fn unmap(&self, disk: &str, node: &str, owner: Option<&str>) -> Result<(), ClientError> {
        let command = DeviceCommand::Unmap { node: node.into(), owner: owner.map(Into::into) };
        self.change_device(disk, &command).await.map(drop)
    }

    async fn change_device(
        &self,
        disk: &str,
        command: &DeviceCommand,
    ) -> Result<Option<MappedDevice>, ClientError> {
        self.with_ticket(disk, |ticket| self.change_device_by(disk, command.clone(), ticket)).await
    }

    /// Gives the device, unless the command unmaps it.
    pub async fn change_device_by(
        &self,
        disk: &str,
        command: DeviceCommand,
        ticket: Ticket,
    ) -> Result<Option<MappedDevice>, ClientError> {
        let reply = self
            .command(path(disk, "/device")?, &ChangeDevice { command, ticket }, Patience::Limited)
            .await?;
        serde_json::from_slice(&reply).map_err(|error| ClientError::Lost { why: error.to_string() })
    }
}
