//! The ways a server says no, and how they look in HTTP.

use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{RawPathParams, Request};
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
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
pub(crate) struct Failure {
    pub error: Fault,
    /// The same, in words.
    pub message: String,
}

impl IntoResponse for Fault {
    fn into_response(self) -> Response {
        let status = match &self {
            Self::Refused(
                Refusal::NoSuchDisk
                | Refusal::NoSuchSnapshot
                | Refusal::NoSuchNode
                | Refusal::NoSuchDrive
                | Refusal::NoSuchToken,
            )
            | Self::NoSuchCall => StatusCode::NOT_FOUND,
            Self::Refused(
                Refusal::BadName { .. }
                | Refusal::BadSize { .. }
                | Refusal::BadLabel { .. }
                | Refusal::BadOwner
                | Refusal::WrongTicket,
            )
            | Self::NeedsTls
            | Self::Malformed { .. }
            | Self::UnknownInput { .. } => StatusCode::BAD_REQUEST,
            Self::Refused(_) => StatusCode::CONFLICT,
            Self::Unavailable | Self::Joining | Self::Busy | Self::TokenUnchecked => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            Self::Unknown => StatusCode::GATEWAY_TIMEOUT,
            Self::Unauthorized | Self::Expired | Self::Suspended => StatusCode::UNAUTHORIZED,
            Self::Forbidden { .. } => StatusCode::FORBIDDEN,
        };
        let challenge = (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        // The extension is for the log.
        (status, challenge, Extension(self.clone()), Json(Failure { message: self.to_string(), error: self }))
            .into_response()
    }
}

/// The layer that begins a failure's message with the disk, node or token in the call's path.
pub(crate) async fn name_subject(
    path: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
    next: Next,
) -> Response {
    let response = next.run(request).await;
    let mut names = path.iter().flatten().map(|(_, name)| name);
    let subject = names.find(|name| kelpie_node_api::check_export_name(name).is_ok());
    let Some((subject, error)) = subject.zip(response.extensions().get::<Fault>().cloned()) else {
        return response;
    };
    (response.into_parts().0, Json(Failure { message: format!("{subject}: {error}"), error })).into_response()
}
