//! The API's tokens. They are in the epoch, so every node has them all.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenRecord {
    /// The SHA-256 of its secret, which is stored nowhere.
    pub digest: [u8; 32],
    pub role: TokenRole,
    pub node: Option<String>,
    pub prefix: Option<String>,
    /// In Unix seconds.
    pub expires: Option<u64>,
}

/// Apart from the API's type, so that a change to that is no change of format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenRole {
    Viewer,
    VmHost,
    DiskManager,
    Administrator,
    // A stored record can't gain a field, so each role has a second form.
    SuspendedViewer,
    SuspendedVmHost,
    SuspendedDiskManager,
    SuspendedAdministrator,
    Mapper,
    SuspendedMapper,
}

impl TokenRole {
    /// The same role, suspended or not.
    pub fn with_suspension(self, is_suspended: bool) -> Self {
        let (active, suspended) = match self {
            Self::Viewer | Self::SuspendedViewer => (Self::Viewer, Self::SuspendedViewer),
            Self::VmHost | Self::SuspendedVmHost => (Self::VmHost, Self::SuspendedVmHost),
            Self::DiskManager | Self::SuspendedDiskManager => (Self::DiskManager, Self::SuspendedDiskManager),
            Self::Mapper | Self::SuspendedMapper => (Self::Mapper, Self::SuspendedMapper),
            Self::Administrator | Self::SuspendedAdministrator => {
                (Self::Administrator, Self::SuspendedAdministrator)
            }
        };
        if is_suspended { suspended } else { active }
    }

    /// Its revocation may have been forgotten, so it opens nothing until an operator confirms it.
    pub fn is_suspended(self) -> bool {
        self == self.with_suspension(true)
    }
}
