//! The ways a server says no, and how they look in HTTP.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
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
    #[error("the node did not accept the secret; check --secret-file or KELPIE_SECRET_FILE")]
    Unauthorized,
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
pub(crate) struct Failure {
    pub error: Fault,
    /// The same, in words.
    pub message: String,
}

impl IntoResponse for Fault {
    fn into_response(self) -> Response {
        let status = match &self {
            Self::Refused(
                Refusal::NoSuchDisk | Refusal::NoSuchSnapshot | Refusal::NoSuchNode | Refusal::NoSuchDrive,
            ) => StatusCode::NOT_FOUND,
            Self::Refused(
                Refusal::BadName { .. } | Refusal::BadSize { .. } | Refusal::BadOwner | Refusal::WrongTicket,
            )
            | Self::Malformed { .. }
            | Self::UnknownInput { .. } => StatusCode::BAD_REQUEST,
            Self::Refused(_) => StatusCode::CONFLICT,
            Self::Unavailable | Self::Joining | Self::Busy => StatusCode::SERVICE_UNAVAILABLE,
            Self::Unknown => StatusCode::GATEWAY_TIMEOUT,
            Self::Unauthorized => StatusCode::UNAUTHORIZED,
        };
        (status, Json(Failure { message: self.to_string(), error: self })).into_response()
    }
}
