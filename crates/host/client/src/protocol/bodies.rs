//! The JSON bodies that only the API has. The rest are `kelpie-node-api`'s own types.

use std::collections::BTreeSet;

use kelpie_node_api::{DeviceCommand, DiskCommand, ReservationCommand, Role, Ticket, TokenInfo};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The header of `GET /v1/events` that names the voters which didn't answer, with spaces between them.
pub const SILENT_VOTERS: &str = "kelpie-silent-voters";

/// The second step of a change to a disk.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Execute {
    pub command: DiskCommand,
    pub ticket: Ticket,
}

/// The second step of a change to a disk's reservation.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Reserve {
    pub command: ReservationCommand,
    pub ticket: Ticket,
}

/// The second step of mapping or unmapping a disk.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct ChangeDevice {
    pub command: DeviceCommand,
    pub ticket: Ticket,
}

/// What the node that was asked says of itself, without asking any other.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct About {
    pub name: String,
    pub version: String,
    /// Until it has joined, a node answers only this call and `status`.
    pub joined: bool,
    /// The epoch that its folder had as it started, or 0 for none. Null until that has been read.
    pub stored_epoch: Option<u64>,
    /// The caller's.
    pub role: Option<Role>,
}

/// The nodes that `accept-loss` has shown to an operator as lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LossPreview {
    pub epoch: u64,
    #[schema(value_type = Vec<String>)]
    pub lost: BTreeSet<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewToken {
    pub name: String,
    pub role: Role,
    /// A VM host's own node. The default is the token's name. A mapper with none maps at any.
    pub node: Option<String>,
    /// Confines it to the disks whose names begin with this.
    pub prefix: Option<String>,
    /// In seconds. Without it, it lasts until it is revoked.
    pub expires_in: Option<u32>,
}

/// It has no `Debug`, so that it can't end up in a log.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct IssuedToken {
    /// For `Authorization: Bearer`.
    pub token: String,
    #[serde(flatten)]
    pub info: TokenInfo,
}
