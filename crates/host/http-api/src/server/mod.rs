//! The server's thread, and its bounded set of connections.

mod dashboard;
mod diff;
mod guard;
mod link;
mod metrics;
mod routes;
mod session;
mod strict;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use kelpie_event_loop::share_of_descriptors;
use kelpie_node_api::Control;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

pub use link::Calls;
pub use routes::openapi;

use crate::Key;

const CONNECTIONS_MAX: usize = 512;
/// For a request's head, counted from the previous reply, and again for its body.
const READ_LIMIT: Duration = Duration::from_secs(10);
const HEAD_SIZE_MAX: usize = 16 << 10;

/// A running server. Dropping it closes the port and every connection.
pub struct Server {
    _stop: oneshot::Sender<()>,
}

/// Whether a connection has carried a correctly signed request.
#[derive(Clone, Default)]
struct Trusted(Arc<AtomicBool>);

impl Server {
    /// Starts answering at once for the node called `name`, as joining until [`Calls::serve`] runs.
    pub fn start<N: Control>(
        listener: std::net::TcpListener,
        key: Key,
        name: &str,
    ) -> io::Result<(Self, Calls<N>)> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (link, calls) = link::new(name);
        let router = routes::router(link, key);
        let (stop, stopped) = oneshot::channel();
        listener.set_nonblocking(true)?;
        std::thread::Builder::new().name("api".into()).spawn(move || {
            runtime.block_on(async {
                let listener = TcpListener::from_std(listener).expect("a bound socket can be polled");
                tokio::select! {
                    () = accept(listener, router) => {}
                    _ = stopped => {}
                }
            });
        })?;
        Ok((Self { _stop: stop }, calls))
    }
}

async fn accept(listener: TcpListener, router: Router) {
    let mut open: VecDeque<(JoinHandle<()>, Trusted)> = VecDeque::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "the API can't accept a connection");
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            }
        };
        open.retain(|(task, _)| !task.is_finished());
        if open.len() >= share_of_descriptors(8, CONNECTIONS_MAX) {
            // The oldest stranger makes room, so that idle connections can't lock the operator out.
            let stranger = open.iter().position(|(_, trusted)| !trusted.0.load(Ordering::Relaxed));
            let Some((task, _)) = stranger.and_then(|index| open.remove(index)) else { continue };
            task.abort();
        }
        let trusted = Trusted::default();
        open.push_back((tokio::spawn(converse(stream, router.clone(), trusted.clone())), trusted));
        tokio::task::yield_now().await;
    }
}

async fn converse(stream: TcpStream, router: Router, trusted: Trusted) {
    let _ = stream.set_nodelay(true);
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request| {
        request.extensions_mut().insert(trusted.clone());
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(READ_LIMIT)
        .max_buf_size(HEAD_SIZE_MAX)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.with_upgrades().await {
        tracing::debug!(%error, "an API connection ended badly");
    }
}
