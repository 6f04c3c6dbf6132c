//! The dashboard's files, and its keys. The files hold no data: the page asks for that with a key.
//!
//! A browser that accepts an unknown certificate gives the key to whoever has the node's port. That can be another
//! user only once the node's process has ended, so a key is good at one process, and nowhere else.

use aws_lc_rs::hmac;
use aws_lc_rs::rand::SystemRandom;
use axum::routing::get;
use axum::{Extension, Json, Router};
use kelpie_client::protocol::fault::Failure;
use kelpie_node_api::KnownToken;

use super::caller::Caller;

/// A key begins with this much of its owner's digest, so that checking one costs a single MAC.
const HINT_SIZE: usize = 8;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../../dashboard/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../../dashboard/style.css")),
    ("/api.js", SCRIPT, include_str!("../../dashboard/api.js")),
    ("/app.js", SCRIPT, include_str!("../../dashboard/app.js")),
    ("/charts.js", SCRIPT, include_str!("../../dashboard/charts.js")),
    ("/dom.js", SCRIPT, include_str!("../../dashboard/dom.js")),
    ("/lineage.js", SCRIPT, include_str!("../../dashboard/lineage.js")),
    ("/pages.js", SCRIPT, include_str!("../../dashboard/pages.js")),
    ("/tables.js", SCRIPT, include_str!("../../dashboard/tables.js")),
];

/// The page holds a key, so the browser is told to let it talk to nothing but this node.
const POLICY: &str =
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// It is drawn at each start, and is never stored.
pub(super) struct DashboardKeys(hmac::Key);

impl DashboardKeys {
    pub fn generate() -> Self {
        Self(
            hmac::Key::generate(hmac::HMAC_SHA256, &SystemRandom::new())
                .expect("the kernel supplies random bytes"),
        )
    }

    fn issue(&self, owner: &KnownToken) -> String {
        hex::encode([&owner.digest[..HINT_SIZE], hmac::sign(&self.0, &owner.digest).as_ref()].concat())
    }

    /// Tells whether `key` was issued to a token. `None` if it can be nobody's.
    pub fn owner_test(&self, key: &str) -> Option<impl Fn(&KnownToken) -> bool> {
        let mut hint = hex::decode(key).ok().filter(|bytes| bytes.len() > HINT_SIZE)?;
        let tag = hint.split_off(HINT_SIZE);
        Some(move |it: &KnownToken| {
            it.digest.starts_with(&hint) && hmac::verify(&self.0, &it.digest, &tag).is_ok()
        })
    }
}

/// A key for this node's dashboard. It can only look, and ends with the node's process, or with the caller's token.
#[utoipa::path(get, path = "/v1/node/dashboard-key", operation_id = "dashboard_key",
    responses((status = 200, body = String, content_type = "application/json"), (status = "default", body = Failure)))]
pub(super) async fn key(Extension(caller): Extension<Caller>) -> Json<String> {
    Json(caller.guard.dashboard_keys.issue(&caller.token))
}

pub(super) fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [
            ("content-type", kind),
            ("content-security-policy", POLICY),
            ("x-content-type-options", "nosniff"),
            ("cache-control", "no-cache"),
        ];
        router.route(path, get(move || std::future::ready((headers, text))))
    })
}
