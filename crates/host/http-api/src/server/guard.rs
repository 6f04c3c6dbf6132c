//! Finds out who is calling, lets through what their role allows, and logs how it ended.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::RequestPartsExt;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use kelpie_client::Fault;
use kelpie_client::protocol::credentials::{Token, digest_of};
use kelpie_node_api::{Control, KnownToken, Role, TokenList};
use tokio::sync::watch;
use tokio::time::timeout;

use super::caller::{Caller, Source};
use super::dashboard::DashboardKeys;
use super::link::Link;
use super::rejection::Rejection;
use super::{Connection, READ_LIMIT, ServerKeys, policy};

const BODY_SIZE_MAX: usize = 256 << 10;
/// How long a token that was made at another node may take to be known here.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(3);
/// A request is refused if it may have been held up for this long, on its way or in a paused node.
const DELAY_MAX: Duration = Duration::from_secs(30);
/// No command on a disk that can be carried out is longer, in its shortest spelling.
const LOGGED_BODY_SIZE_MAX: usize = 8 << 10;
/// Anybody can be refused, so they mustn't be able to fill the log.
const STRANGERS_LOGGED_PER_SECOND: u32 = 10;
const LOG: &str = "kelpie_access";

pub(super) struct Guard {
    pub keys: ServerKeys,
    /// Unset until the node has joined.
    pub tokens: watch::Receiver<Option<TokenList>>,
    pub dashboard_keys: DashboardKeys,
    /// When this second began, and how many strangers have been refused in it.
    strangers: Mutex<(Instant, u32)>,
}

impl Guard {
    pub fn new(keys: ServerKeys, tokens: watch::Receiver<Option<TokenList>>) -> Self {
        Self {
            keys,
            tokens,
            dashboard_keys: DashboardKeys::generate(),
            strangers: Mutex::new((Instant::now(), 0)),
        }
    }

    async fn identify(self: &Arc<Self>, head: &Parts) -> Result<Caller, Fault> {
        let header = head.headers.get(AUTHORIZATION).and_then(|header| header.to_str().ok()?.split_once(' '));
        let bearer = header.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        let bearer = bearer.ok_or(Fault::Unauthorized)?.1.trim();
        let find = |known: &[KnownToken], secret| {
            let digest = digest_of(secret);
            known.iter().find(|it| it.digest == digest).cloned().ok_or(Fault::Unauthorized)
        };
        let Some(token) = Token::parse(bearer) else {
            let digest = digest_of(bearer.as_bytes());
            let secret = self.find_secret(|it| it.digest == digest);
            return secret.or_else(|| self.identify_dashboard(bearer)).ok_or(Fault::Unauthorized);
        };
        let mut tokens = self.tokens.clone();
        // The epochs of a restored cluster may be lower than the token's, and have it all the same.
        let is_behind =
            |list: &TokenList| list.epoch < token.epoch && find(&list.tokens, &token.secret).is_err();
        drop(timeout(SPREAD_TIMEOUT, tokens.wait_for(|list| !list.as_ref().is_some_and(is_behind))).await);
        let list = tokens.borrow();
        let list = list.as_ref().ok_or(Fault::Joining)?;
        Ok(Caller {
            guard: self.clone(),
            token: find(&list.tokens, &token.secret)?,
            source: Source::Epoch(list.epoch),
        })
    }

    fn find_secret(self: &Arc<Self>, is_it: impl Fn(&KnownToken) -> bool) -> Option<Caller> {
        let keys = self.keys.current();
        let token = keys.built_in.iter().find(|it| is_it(it))?.clone();
        Some(Caller { guard: self.clone(), token, source: Source::Secret(keys.retired) })
    }

    /// A dashboard's key stands for whoever asked for it, as a viewer, and so ends with their token or secret.
    fn identify_dashboard(self: &Arc<Self>, key: &str) -> Option<Caller> {
        let is_owner = self.dashboard_keys.owner_test(key)?;
        let mut caller = self.find_secret(&is_owner).or_else(|| {
            let list = self.tokens.borrow();
            let list = list.as_ref()?;
            let token = list.tokens.iter().find(|it| is_owner(it))?.clone();
            Some(Caller { guard: self.clone(), token, source: Source::Epoch(list.epoch) })
        })?;
        caller.token.info.role = Role::Viewer;
        caller.token.info.name = format!("(dashboard of {})", caller.token.info.name);
        Some(caller)
    }

    fn may_log_stranger(&self) -> bool {
        let (began, count) = &mut *self.strangers.lock().expect("nothing panics under this lock");
        if began.elapsed() >= Duration::from_secs(1) {
            if *count > STRANGERS_LOGGED_PER_SECOND {
                tracing::info!(target: LOG, count = *count - STRANGERS_LOGGED_PER_SECOND, "more strangers were refused");
            }
            (*began, *count) = (Instant::now(), 0);
        }
        *count += 1;
        *count <= STRANGERS_LOGGED_PER_SECOND
    }
}

/// A line of the log. It is written when dropped, since a caller that hangs up doesn't stop its command.
struct Entry {
    is_due: bool,
    who: String,
    from: std::net::SocketAddr,
    call: String,
    body: Bytes,
    outcome: String,
}

impl Drop for Entry {
    fn drop(&mut self) {
        let Self { is_due, who, from, call, body, outcome } = &*self;
        if *is_due {
            // As it was understood, or padding could push the command out of the line.
            let body = serde_json::from_slice::<serde_json::Value>(body)
                .map_or_else(|_| body.clone(), |value| value.to_string().into());
            let body = String::from_utf8_lossy(&body[..body.len().min(LOGGED_BODY_SIZE_MAX)]);
            tracing::info!(target: LOG, who, %from, call, body = &*body, outcome);
        }
    }
}

pub(super) async fn check<N: Control>(
    State((guard, link)): State<(Arc<Guard>, Arc<Link<N>>)>,
    request: Request,
    next: Next,
) -> Response {
    let connection = request.extensions().get::<Arc<Connection>>().expect("the server adds it").clone();
    let mut entry = Entry {
        is_due: false,
        who: "(stranger)".into(),
        from: connection.peer,
        call: format!("{} {}", request.method(), request.uri()),
        body: Bytes::new(),
        outcome: "unknown, since the caller left".into(),
    };
    let mut response = match admit(&guard, &link, &connection, request, &mut entry).await {
        Ok((caller, request)) => caller.run(next.run(request)).await,
        Err(fault) => Rejection::from(fault).into_response(),
    };
    let fault = response.extensions().get::<Fault>();
    entry.outcome = fault.map_or_else(|| response.status().to_string(), Fault::to_string);
    entry.is_due |= match fault {
        Some(Fault::Unauthorized | Fault::Expired | Fault::Suspended) => guard.may_log_stranger(),
        _ => matches!(fault, Some(Fault::Forbidden { .. })),
    };
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

async fn admit<N: Control>(
    guard: &Arc<Guard>,
    link: &Link<N>,
    connection: &Connection,
    request: Request,
    entry: &mut Entry,
) -> Result<(Caller, Request), Fault> {
    let (mut head, body) = request.into_parts();
    let mut caller = guard.identify(&head).await?;
    entry.who.clone_from(&caller.token.info.name);
    caller.check_exists()?;
    connection.note_token(&caller.token);
    let Ok(Ok(body)) = timeout(READ_LIMIT, to_bytes(body, BODY_SIZE_MAX)).await else {
        return Err(Fault::Malformed { why: "the body is too long or too slow".into() });
    };
    entry.body = body.clone();
    caller.check_exists()?;

    let parameters = head.extract::<RawPathParams>().await;
    let parameters = parameters.map_err(|rejection| Fault::Malformed { why: rejection.body_text() })?;
    let parameter = parameters.iter().next().map_or("", |(_, value)| value);
    let route = head.extensions.get::<MatchedPath>().expect("this layer is on routes").as_str();
    policy::check_call(&caller.token.info, &head.method, route, parameter)?;
    if matches!(caller.source, Source::Epoch(_)) && policy::needs_voters(route) {
        // As the caller, so that the wait takes one of its own share of the calls. The job is dropped if the token ends first.
        caller
            .clone()
            .run(link.refresh_tokens())
            .await
            .or_else(|fault| caller.check_exists().and(Err(fault)))?;
    }
    let is_changing_secret =
        matches!(caller.source, Source::Secret(_)) && guard.keys.current().built_in.len() > 1;
    if is_changing_secret && policy::gives_access(route) {
        // This node may have yet to hear of a change after a leak, which would then end what is given now. The secret
        // needs no voters, so it goes on without them.
        let _ = link.refresh_tokens().await;
        caller = guard.identify(&head).await?;
    }
    caller.check()?;
    if connection.silent_for() > DELAY_MAX {
        return Err(Fault::Busy);
    }
    entry.is_due = head.method == Method::POST && !route.ends_with("/ticket");
    head.extensions.insert(caller.token.info.clone());
    head.extensions.insert(caller.clone());
    Ok((caller, Request::from_parts(head, Body::from(body))))
}
