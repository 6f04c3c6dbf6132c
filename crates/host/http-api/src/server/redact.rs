//! Keeps other customers' names, and the host's files, out of what a token with a prefix is told.

use axum::Extension;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kelpie_client::Fault;
use kelpie_node_api::{Parent, Refusal, TokenInfo};

use super::rejection::Rejection;

/// No disk or snapshot can have this name.
const HIDDEN: &str = "(hidden)";
const BAD_SOCKET: &str = "it needs a free, absolute path of up to 107 bytes in a socket directory of a node that \
     answers and has room. Call it NAME.kelpie after its disk, or else begin its folder's name with the token's prefix, or \
     its own if it has no folder in that directory. The log of the node that was asked has the cause";

/// An operator may have cloned or renamed a disk across prefixes.
pub(super) fn parent(caller: &TokenInfo, parent: &mut Option<Parent>) {
    if let Some(parent) = parent.as_mut().filter(|parent| !caller.reaches(&parent.disk)) {
        (parent.disk, parent.snapshot) = (HIDDEN.into(), HIDDEN.into());
    }
}

/// The layer that gives one answer to every path that can't be served, whatever is there.
pub(super) async fn refusals(
    Extension(caller): Extension<TokenInfo>,
    request: Request,
    next: Next,
) -> Response {
    let response = next.run(request).await;
    match response.extensions().get() {
        Some(Fault::Refused(Refusal::BadSocket { why })) if caller.prefix.is_some() => {
            tracing::info!(who = caller.name, why, "refused a socket");
            Rejection::from(Refusal::BadSocket { why: BAD_SOCKET.into() }).into_response()
        }
        _ => response,
    }
}
