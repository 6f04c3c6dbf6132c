//! The API's tokens. They are in the epoch so that every node can check one by itself, in an outage too.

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
}
