//! Mapping a disk as a block device on a node's host: the commands, and the node's orders to the device service.

use std::pin::Pin;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::OutagePolicy;

/// On one host. Each has one of the node's NBD connections, of which this many are kept from tools.
pub const DEVICES_MAX: usize = 1024;
/// A device's reservation has this owner, so that it is never taken for a VM's.
const OWNER: &str = "device";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DeviceCommand {
    /// Reserves the disk, and makes a device of it. Repeated with the same node and owner, it gives the same device,
    /// once that has the disk's present size.
    Map {
        node: String,
        owner: Option<String>,
        /// The disk keeps this until another is given.
        outage: Option<OutagePolicy>,
    },
    /// Removes the device unless it is in use, and ends its part. Without an owner, it may be anybody's.
    Unmap { node: String, owner: Option<String> },
}

impl DeviceCommand {
    pub fn node(&self) -> &str {
        let (Self::Map { node, .. } | Self::Unmap { node, .. }) = self;
        node
    }
}

/// The owner of the reservation that a command with this one makes.
pub fn device_owner(owner: Option<&str>) -> String {
    owner.map_or(OWNER.into(), |owner| format!("{OWNER}:{owner}"))
}

/// Whether a reservation with this owner is a device's.
pub fn is_device_owner(owner: &str) -> bool {
    owner.split(':').next() == Some(OWNER)
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MappedDevice {
    /// Its path on the node's host.
    pub device: String,
    pub node: String,
    pub size: u64,
}

/// What a node asks of its host's device service. It has no `Debug`, since an export is a secret.
#[derive(Clone, Serialize, Deserialize)]
pub enum DeviceOrder {
    /// Whether the disk could be mapped under that name. It changes nothing.
    Check {
        name: String,
        disk: u64,
    },
    Map {
        name: String,
        export: String,
    },
    /// Removes the export's device, and any of that name or disk whose part has ended.
    Unmap {
        name: String,
        disk: Option<u64>,
        export: Option<String>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostDevice {
    pub path: String,
    pub size: u64,
}

/// Each has a sentence for the operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DeviceFailure {
    /// Nothing was changed.
    Refused(String),
    Unknown(String),
}

/// The device that was mapped or removed, if any.
pub type DeviceOutcome = Result<Option<HostDevice>, DeviceFailure>;

pub type DeviceAnswer<'a> = Pin<Box<dyn Future<Output = DeviceOutcome> + 'a>>;
