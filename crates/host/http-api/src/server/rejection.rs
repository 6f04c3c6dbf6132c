//! How a fault looks in HTTP.

use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{RawPathParams, Request};
use axum::http::StatusCode;
use axum::http::header::WWW_AUTHENTICATE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use kelpie_client::Fault;
use kelpie_client::protocol::fault::Failure;
use kelpie_node_api::Refusal;

/// What a handler fails with. [`Fault`] belongs to the client's crate, which knows nothing of axum.
pub(super) struct Rejection(Fault);

impl<E: Into<Fault>> From<E> for Rejection {
    fn from(fault: E) -> Self {
        Self(fault.into())
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        let Self(fault) = self;
        let status = match &fault {
            Fault::Refused(
                Refusal::NoSuchDisk
                | Refusal::NoSuchSnapshot
                | Refusal::NoSuchNode
                | Refusal::NoSuchDrive
                | Refusal::NoSuchSchedule
                | Refusal::NoSuchToken,
            )
            | Fault::NoSuchCall => StatusCode::NOT_FOUND,
            Fault::Refused(
                Refusal::BadName { .. }
                | Refusal::BadSize { .. }
                | Refusal::BadLabel { .. }
                | Refusal::BadOwner
                | Refusal::BadSearch { .. }
                | Refusal::WrongTicket,
            )
            | Fault::NeedsTls
            | Fault::Malformed { .. }
            | Fault::UnknownInput { .. } => StatusCode::BAD_REQUEST,
            Fault::Refused(_) => StatusCode::CONFLICT,
            Fault::Unavailable | Fault::Joining | Fault::Busy | Fault::TokenUnchecked => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            Fault::Unknown => StatusCode::GATEWAY_TIMEOUT,
            Fault::Unauthorized | Fault::Expired | Fault::Suspended => StatusCode::UNAUTHORIZED,
            Fault::Forbidden { .. } => StatusCode::FORBIDDEN,
        };
        let challenge = (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        // The extension is for the log.
        (
            status,
            challenge,
            Extension(fault.clone()),
            Json(Failure { message: fault.to_string(), error: fault }),
        )
            .into_response()
    }
}

/// The layer that begins a failure's message with the disk, node or token in the call's path.
pub(super) async fn name_subject(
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
