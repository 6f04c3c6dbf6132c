//! Making, listing and revoking tokens.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::extract::{Path, State};
use axum::{Extension, Json};
use kelpie_client::protocol::credentials::{Token, digest_of};
use kelpie_client::protocol::fault::Failure;
use kelpie_client::{Fault, IssuedToken, NewToken};
use kelpie_node_api::{Control, KnownToken, Refusal, Role, STEM_LENGTH_MAX, TokenInfo, check_name};
use serde::Deserialize;
use utoipa::IntoParams;

use super::caller::Caller;
use super::guard::Guard;
use super::rejection::Rejection;
use super::routes::Node;
use super::strict::{Body, Query};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct EpochSeen {
    /// From `/v1/node/counters`. With it, an attempt whose outcome is unknown can't take effect after its repeat.
    epoch: Option<u64>,
}

pub(super) fn unix_time() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn settle(NewToken { name, role, node, prefix, expires_in }: NewToken) -> Result<TokenInfo, Refusal> {
    [Some(&name), node.as_ref(), prefix.as_ref()].into_iter().flatten().try_for_each(|it| check_name(it))?;
    let objection = match role {
        Role::Administrator if prefix.is_some() => {
            Some("an administrator could make itself a wider one; give a prefix to a disk-manager")
        }
        _ if node.is_some() && !matches!(role, Role::VmHost | Role::Mapper) => {
            Some("only a vm-host or a mapper has a node")
        }
        _ if prefix.as_ref().is_some_and(|prefix| prefix.len() > STEM_LENGTH_MAX) => {
            Some("its prefix is over 90 bytes, and a disk in the trash keeps no more of its name")
        }
        _ if expires_in == Some(0) => Some("it would have expired already"),
        _ => None,
    };
    if let Some(why) = objection {
        return Err(Refusal::BadToken { why: why.into() });
    }
    let node = node.or_else(|| (role == Role::VmHost).then(|| name.clone()));
    Ok(TokenInfo {
        name,
        role,
        node,
        prefix,
        expires: expires_in.map(|it| unix_time() + u64::from(it)),
        suspended: false,
    })
}

/// Every token, by name, without its secret.
#[utoipa::path(get, path = "/v1/tokens", operation_id = "tokens",
    responses((status = 200, body = Vec<TokenInfo>), (status = "default", body = Failure)))]
pub(super) async fn list(Extension(guard): Extension<Arc<Guard>>) -> Result<Json<Vec<TokenInfo>>, Rejection> {
    let list = guard.tokens.borrow();
    Ok(Json(list.as_ref().ok_or(Fault::Joining)?.tokens.iter().map(|token| token.info.clone()).collect()))
}

/// Makes a token. This reply is the only place that has its secret.
#[utoipa::path(post, path = "/v1/tokens", operation_id = "create_token", params(EpochSeen),
    request_body = NewToken,
    responses((status = 200, body = IssuedToken), (status = "default", body = Failure)))]
pub(super) async fn create<N: Control>(
    State(link): Node<N>,
    Extension(caller): Extension<Caller>,
    Query(seen): Query<EpochSeen>,
    Body(wanted): Body<NewToken>,
) -> Result<Json<IssuedToken>, Rejection> {
    let (info, token) = (settle(wanted)?, Token::generate(caller.guard.keys.current().authority));
    let known = KnownToken { digest: digest_of(&token.secret), info: info.clone() };
    let epoch = link
        .change_tokens(seen.epoch, async move |node, epoch| node.create_token(known.clone(), epoch).await)
        .await?;
    // If the voters revoked the caller first, this node knows by now. Nobody then learns the secret, so it opens nothing.
    caller.check().map_err(|_| Fault::Unknown)?;
    Ok(Json(IssuedToken { token: Token { epoch, ..token }.to_string(), info }))
}

/// Says that a suspended token had not been revoked, so that it works again.
#[utoipa::path(post, path = "/v1/tokens/{name}/confirmation", operation_id = "confirm_token",
    params(("name" = String, Path), EpochSeen),
    responses((status = 200, description = "Done"), (status = "default", body = Failure)))]
pub(super) async fn confirm<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Query(seen): Query<EpochSeen>,
) -> Result<Json<()>, Rejection> {
    check_name(&name)?;
    link.change_tokens(seen.epoch, async move |node, epoch| node.confirm_token(&name, epoch).await).await?;
    Ok(Json(()))
}

/// Ends a token for good, and frees its name.
#[utoipa::path(post, path = "/v1/tokens/{name}/revocation", operation_id = "revoke_token",
    params(("name" = String, Path), EpochSeen),
    responses((status = 200, description = "Done"), (status = "default", body = Failure)))]
pub(super) async fn revoke<N: Control>(
    State(link): Node<N>,
    Path(name): Path<String>,
    Query(seen): Query<EpochSeen>,
) -> Result<Json<()>, Rejection> {
    check_name(&name)?;
    link.change_tokens(seen.epoch, async move |node, epoch| node.revoke_token(&name, epoch).await).await?;
    Ok(Json(()))
}
