//! Lets through only signed, fresh requests, and signs their replies.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, CACHE_CONTROL};
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::{READ_LIMIT, Trusted};
use crate::signing::{Credential, REPLY_HEADER, random, sha256};
use crate::{Fault, Key};

const BODY_SIZE_MAX: usize = 256 << 10;
/// Also the longest that anyone on the path can hold a request back.
const NONCE_LIFE: Duration = Duration::from_secs(30);

pub(super) struct Guard {
    pub key: Key,
    dashboard: Key,
    pub nonces: Nonces,
}

impl Guard {
    pub fn new(key: Key) -> Self {
        Self { dashboard: Key::for_dashboard(&key.dashboard_key()), key, nonces: Nonces::new() }
    }
}

/// A nonce is its own proof of when this process issued it, so asking for them uses no memory. Only
/// those spent on a correctly signed request are remembered.
pub(super) struct Nonces {
    key: Key,
    started: Instant,
    issued: AtomicU64,
    /// Milliseconds since `started`, and serial number.
    spent: Mutex<BTreeSet<(u64, u64)>>,
}

impl Nonces {
    pub fn new() -> Self {
        let key = Key::new(hex::encode(random::<32>()).as_bytes());
        Self { key, started: Instant::now(), issued: AtomicU64::new(0), spent: Mutex::default() }
    }

    pub fn issue(&self) -> String {
        let serial = self.issued.fetch_add(1, Ordering::Relaxed);
        let stamp = format!("{:016x}{serial:016x}", self.started.elapsed().as_millis());
        format!("{stamp}{}", self.key.sign(&stamp))
    }

    fn spend(&self, nonce: &str, now: Instant) -> Option<()> {
        let (stamp, proof) = nonce.split_at_checked(32)?;
        self.key.signed(stamp, proof).then_some(())?;
        let stamp = u128::from_str_radix(stamp, 16).ok()?;
        let (millis, serial) = ((stamp >> 64) as u64, stamp as u64);
        let oldest = (now - self.started).saturating_sub(NONCE_LIFE).as_millis() as u64;
        let mut spent = self.spent.lock().expect("nothing panics under this lock");
        while spent.first().is_some_and(|&(millis, _)| millis < oldest) {
            spent.pop_first();
        }
        (millis >= oldest && spent.insert((millis, serial))).then_some(())
    }
}

/// Refusals here go unsigned. Otherwise an attacker could deliver a request, replay it, and hand the
/// client a genuine "no" for a command that took effect.
pub(super) async fn check(State(guard): State<Arc<Guard>>, request: Request, next: Next) -> Response {
    let (key, credential, request) = match admit(&guard, request).await {
        Ok(admitted) => admitted,
        Err(fault) => return fault.into_response(),
    };
    let (mut head, body) = next.run(request).await.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("handlers reply from memory");
    let signature = key.sign_reply(&credential, head.status.as_u16(), &body);
    head.headers.insert(REPLY_HEADER, signature.try_into().expect("hex suits a header"));
    head.headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    Response::from_parts(head, Body::from(body))
}

async fn admit(guard: &Guard, request: Request) -> Result<(&Key, Credential, Request), Fault> {
    let (mut head, body) = request.into_parts();
    let target = head.uri.path_and_query().map_or("", |target| target.as_str());
    let credential = (head.headers.get(AUTHORIZATION))
        .and_then(|header| Credential::parse(header.to_str().ok()?))
        .ok_or(Fault::Unauthorized)?;
    let signed_with = |key: &Key| key.signed_request(&credential, head.method.as_str(), target);
    let has_secret = signed_with(&guard.key);
    let key = match has_secret {
        true => &guard.key,
        false if head.method == Method::GET && signed_with(&guard.dashboard) => &guard.dashboard,
        false => return Err(Fault::Unauthorized),
    };
    guard.nonces.spend(&credential.nonce, Instant::now()).ok_or(Fault::Unauthorized)?;
    // Those who can only look mustn't be able to keep the operator out.
    if has_secret && let Some(Trusted(trusted)) = head.extensions.get() {
        trusted.store(true, Ordering::Relaxed);
    }
    let Ok(Ok(body)) = tokio::time::timeout(READ_LIMIT, to_bytes(body, BODY_SIZE_MAX)).await else {
        return Err(Fault::Malformed { why: "the body is too long or too slow".into() });
    };
    if sha256(&body) != credential.body_digest {
        return Err(Fault::Unauthorized);
    }
    head.extensions.insert(credential.clone());
    Ok((key, credential, Request::from_parts(head, Body::from(body))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nonce_is_good_once_for_a_while_and_only_where_it_was_issued() {
        let nonces = Nonces::new();
        let now = Instant::now();
        let (first, second) = (nonces.issue(), nonces.issue());
        assert_eq!(Nonces::new().spend(&first, now), None);
        assert_eq!(nonces.spend(&first, now), Some(()));
        assert_eq!(nonces.spend(&first, now), None);

        let later = Instant::now() + 2 * NONCE_LIFE;
        assert_eq!(nonces.spend(&second, later), None);
        assert!(nonces.spent.lock().unwrap().is_empty());
        assert_eq!(nonces.spend(&first, later), None);
    }
}
