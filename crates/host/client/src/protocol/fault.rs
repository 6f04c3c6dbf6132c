//! The ways a server says no.

use kelpie_node_api::{Error, Refusal};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Nothing was changed, except perhaps after `Unknown`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("{}", Error::Unavailable)]
    Unavailable,
    #[error("{}", Error::Unknown)]
    Unknown,
    #[error("this node has not joined its cluster yet; wait, or ask another node")]
    Joining,
    #[error("this node is too busy, or is stopping; try again, or ask another node")]
    Busy,
    #[error("the node did not understand the request ({why}); are both ends the same version?")]
    Malformed { why: String },
    #[error("the request has an unknown {kind}, {name:?}; {advice}")]
    UnknownInput { kind: String, name: String, advice: String },
    #[error("the node knows no such token, as when it has been revoked; `kelpie token create` makes one")]
    Unauthorized,
    #[error("that token has expired; `kelpie token create` makes another")]
    Expired,
    #[error(
        "that token is suspended, since the cluster has gone back and may have forgotten a revocation; `kelpie token \
         confirm`, with the cluster's secret, ends that"
    )]
    Suspended,
    #[error(
        "too few voters answer this node for it to know that the token hasn't been revoked; ask another node, or use \
         the cluster's secret, which needs no voters"
    )]
    TokenUnchecked,
    #[error("that is not allowed: {why}")]
    Forbidden { why: String },
    #[error(
        "the API is served only over TLS; use https:// and `Authorization: Bearer`, as docs/api.md shows"
    )]
    NeedsTls,
    #[error("there is no such call; /openapi.json lists them all")]
    NoSuchCall,
}

impl From<Error> for Fault {
    fn from(error: Error) -> Self {
        match error {
            Error::Refused(refusal) => Self::Refused(refusal),
            Error::Unavailable => Self::Unavailable,
            Error::Unknown => Self::Unknown,
        }
    }
}

/// The body of a reply that isn't a success.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Failure {
    pub error: Fault,
    /// The same, in words.
    pub message: String,
}
