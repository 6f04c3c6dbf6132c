//! A libvirt domain that is migrating to a node's host, and what its source says of it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{GuestSocket, OutagePolicy, Refusal, check_export_name};

/// More than a machine has room for.
const DISKS_MAX: usize = 1024;
const TEXT_LENGTH_MAX: usize = 128;

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Arrival {
    /// Its UUID.
    pub domain: String,
    /// The id of the run that it continues. A source whose own has another id doesn't agree.
    pub run: Option<String>,
    pub disks: Vec<ArrivingDisk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArrivingDisk {
    /// Where the domain has it, such as `vda`. It gets whatever the source has there.
    pub place: String,
    /// `NAME` or `NAME@SNAP`. It only says where to look first for the source.
    pub name: String,
    pub socket: GuestSocket,
}

/// What a migration's source has at one place. It has no `Debug`, since the export is a secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct LeavingDisk {
    pub place: String,
    /// The name that it was attached by.
    pub name: String,
    pub export: String,
    pub outage: OutagePolicy,
}

impl Arrival {
    pub fn check(&self) -> Result<(), Refusal> {
        let is_id = |text: &String| {
            text.len() <= TEXT_LENGTH_MAX && text.chars().all(|it| it.is_ascii_hexdigit() || it == '-')
        };
        if self.domain.is_empty() || !self.run.iter().chain([&self.domain]).all(is_id) {
            return Err(Refusal::BadOwner);
        }
        if self.disks.len() > DISKS_MAX || self.disks.iter().any(|disk| disk.place.len() > TEXT_LENGTH_MAX) {
            let why = format!("a domain may have {DISKS_MAX} disks, at places of {TEXT_LENGTH_MAX} bytes");
            return Err(Refusal::BadSocket { why });
        }
        self.disks.iter().try_for_each(|disk| check_export_name(&disk.name))
    }
}
