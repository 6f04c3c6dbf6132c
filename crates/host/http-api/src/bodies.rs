//! The JSON bodies that only the API has. The rest are `kelpie-node-api`'s own types.

use std::collections::BTreeSet;

use kelpie_node_api::{DiskCommand, ReservationCommand, Ticket};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The second step of a change to a disk.
#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct Execute {
    pub command: DiskCommand,
    pub ticket: Ticket,
}

/// The second step of a change to a disk's reservation.
#[derive(Serialize, Deserialize, ToSchema)]
pub(crate) struct Reserve {
    pub command: ReservationCommand,
    pub ticket: Ticket,
}

/// What the node that was asked says of itself, without asking any other.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct About {
    pub name: String,
    pub version: String,
    /// Until it has joined, a node answers only this call and `status`.
    pub joined: bool,
}

/// The nodes that `accept-loss` has shown to an operator as lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LossPreview {
    pub epoch: u64,
    pub lost: BTreeSet<String>,
}
