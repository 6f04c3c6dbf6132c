//! The API's tokens, and what each allows.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::Display)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Role {
    /// Sees names, sizes and status.
    Viewer,
    /// Also reserves and releases disks at its own node.
    VmHost,
    /// Does anything to disks, and nothing to the cluster.
    DiskManager,
    Administrator,
    /// Sees what a viewer does, and maps disks as block devices, which hands their bytes to a host's kernel.
    Mapper,
}

/// All that may be shown of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenInfo {
    pub name: String,
    pub role: Role,
    /// A VM host's own node, or the only one at which a mapper maps.
    pub node: Option<String>,
    /// It reaches only the disks whose names begin with this.
    pub prefix: Option<String>,
    /// In Unix seconds.
    pub expires: Option<u64>,
    /// The cluster may have forgotten a revocation, so the token is refused until an administrator confirms it.
    #[serde(default)]
    pub suspended: bool,
}

impl TokenInfo {
    pub fn reaches(&self, disk: &str) -> bool {
        self.prefix.as_ref().is_none_or(|prefix| crate::prefix_reaches(prefix, disk))
    }
}

#[derive(Clone, Debug)]
pub struct KnownToken {
    /// The SHA-256 of its secret.
    pub digest: [u8; 32],
    pub info: TokenInfo,
}

impl KnownToken {
    /// Whoever could delete every disk is trusted not to take all that a node has.
    pub fn tenant(&self) -> Option<crate::Tenant> {
        let is_operators = matches!(self.info.role, Role::Administrator | Role::DiskManager);
        (!is_operators || self.info.prefix.is_some()).then_some(self.digest)
    }
}

/// The token that a URL or a transfer was given to. Those end with it, or when the disk leaves its prefix.
/// It may also be [one of the cluster's secrets](Self::secret).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Grantee {
    pub name: String,
    pub digest: [u8; 32],
    /// An epoch that has the token. An earlier one says nothing by lacking it.
    pub epoch: u64,
    pub prefix: Option<String>,
    /// In Unix seconds.
    pub expires: Option<u64>,
    pub tenant: Option<crate::Tenant>,
}

impl Grantee {
    /// No token can have it.
    pub const SECRET_NAME: &str = "(secret)";

    /// Any of the cluster's secrets, once `number` have been retired. Its URLs outlast a routine change, and not a leak.
    pub fn secret(number: u64) -> Self {
        let name = Self::SECRET_NAME.into();
        Self { name, digest: [0; 32], epoch: number, prefix: None, expires: None, tenant: None }
    }

    pub fn secret_number(&self) -> Option<u64> {
        (self.name == Self::SECRET_NAME).then_some(self.epoch)
    }
}

/// The tokens of one epoch, by name.
#[derive(Clone, Debug, Default)]
pub struct TokenList {
    pub epoch: u64,
    pub tokens: Vec<KnownToken>,
}
