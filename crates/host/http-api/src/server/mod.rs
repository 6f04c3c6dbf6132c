//! The server's thread, and its bounded set of connections.

mod arrivals;
mod caller;
mod dashboard;
mod devices;
mod diff;
mod guard;
mod insight;
mod keys;
mod link;
mod listings;
mod metrics;
mod pace;
mod policy;
mod redact;
mod rejection;
mod routes;
mod schedules;
mod session;
mod strict;
mod tickets;
mod tls;
mod tokens;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::mem::ManuallyDrop;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::Router;
use futures::FutureExt;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use kelpie_client::Key;
use kelpie_event_loop::share_of_descriptors;
use kelpie_node_api::{Control, KnownToken, Role, Tenant};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::timeout;

pub use keys::ServerKeys;
pub use link::Calls;
pub use routes::openapi;
pub use tls::{Certificate, CertificateError};

use self::routes::Routers;
use self::tls::Acceptor;

const CONNECTIONS_MAX: usize = 512;
/// For a handshake; for a request's head, counted from the previous reply, and again for its body.
const READ_LIMIT: Duration = Duration::from_secs(10);
const HEAD_SIZE_MAX: usize = 16 << 10;
/// The first byte of TLS, with which no HTTP request begins.
const HANDSHAKE_RECORD: u8 = 22;

/// A running server. Dropping it closes the port and every connection.
pub struct Server {
    keys: ServerKeys,
    _stop: oneshot::Sender<()>,
}

struct Site {
    routers: Routers,
    acceptor: Acceptor,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    Stranger,
    Tenant(Tenant),
    Manager,
    Administrator,
}

struct Connection {
    peer: SocketAddr,
    /// By the best token that it has shown.
    standing: Mutex<Standing>,
    /// When it began, or had its last reply.
    last_word: Mutex<Instant>,
}

impl Connection {
    fn new(peer: SocketAddr) -> Arc<Self> {
        Arc::new(Self { peer, standing: Standing::Stranger.into(), last_word: Mutex::new(Instant::now()) })
    }

    fn standing(&self) -> Standing {
        *self.standing.lock().expect("nothing panics under this lock")
    }

    fn note_token(&self, token: &KnownToken) {
        let shown = match token.tenant() {
            Some(tenant) => Standing::Tenant(tenant),
            None if token.info.role == Role::Administrator => Standing::Administrator,
            None => Standing::Manager,
        };
        let best = shown.max(self.standing());
        *self.standing.lock().expect("nothing panics under this lock") = best;
    }

    fn note_reply(&self) {
        *self.last_word.lock().expect("nothing panics under this lock") = Instant::now();
    }

    /// Its present request was sent no longer ago than this, unless the client sends ahead.
    fn silent_for(&self) -> Duration {
        self.last_word.lock().expect("nothing panics under this lock").elapsed()
    }
}

impl Server {
    /// Starts answering at once for the node called `name`, as joining until [`Calls::serve`] runs.
    pub fn start<N: Control>(
        listener: std::net::TcpListener,
        key: &Key,
        certificate: Option<Certificate>,
        name: &str,
    ) -> io::Result<(Self, Calls<N>)> {
        // If the thread can't be started, dropping this on the caller's event loop would panic.
        let runtime = ManuallyDrop::new(tokio::runtime::Builder::new_current_thread().enable_all().build()?);
        let (link, calls) = link::new(name);
        let keys = ServerKeys::new(key);
        let routers = routes::routers(link, keys.clone());
        let site = Arc::new(Site { routers, acceptor: Acceptor::new(keys.clone(), certificate) });
        let (stop, stopped) = oneshot::channel();
        listener.set_nonblocking(true)?;
        std::thread::Builder::new().name("api".into()).spawn(move || {
            ManuallyDrop::into_inner(runtime).block_on(async {
                let listener = TcpListener::from_std(listener).expect("a bound socket can be polled");
                tokio::select! {
                    () = accept(listener, site) => {}
                    _ = stopped => {}
                }
            });
        })?;
        Ok((Self { keys, _stop: stop }, calls))
    }

    pub fn keys(&self) -> ServerKeys {
        self.keys.clone()
    }
}

/// Whose oldest connection makes room: that of the tenant with the most, strangers counting as one, or else a manager's.
/// So idle connections can lock out neither the operator nor another customer.
fn first_to_go(standings: impl Iterator<Item = Standing>) -> Option<Standing> {
    let mut counts = BTreeMap::<_, usize>::new();
    standings.filter(|&it| it != Standing::Administrator).for_each(|it| *counts.entry(it).or_default() += 1);
    counts.into_iter().max_by_key(|&(standing, count)| (standing != Standing::Manager, count)).map(|it| it.0)
}

async fn accept(listener: TcpListener, site: Arc<Site>) {
    let mut open: VecDeque<(JoinHandle<()>, Arc<Connection>)> = VecDeque::new();
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "the API can't accept a connection");
                tokio::time::sleep(Duration::from_secs(1)).await;
                continue;
            }
        };
        open.retain(|(task, _)| !task.is_finished());
        if open.len() >= share_of_descriptors(8, CONNECTIONS_MAX) {
            let loser = first_to_go(open.iter().map(|(_, it)| it.standing()));
            let oldest = open.iter().position(|(_, it)| Some(it.standing()) == loser);
            let Some((task, _)) = oldest.and_then(|index| open.remove(index)) else { continue };
            task.abort();
        }
        let connection = Connection::new(peer);
        let conversation = converse(stream, site.clone(), connection.clone()).map(|outcome| {
            outcome.unwrap_or_else(|error| tracing::debug!(%error, "an API connection ended badly"));
        });
        open.push_back((tokio::spawn(conversation), connection));
        tokio::task::yield_now().await;
    }
}

async fn converse(stream: TcpStream, site: Arc<Site>, connection: Arc<Connection>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut first = [0];
    timeout(READ_LIMIT, stream.peek(&mut first)).await??;
    if first != [HANDSHAKE_RECORD] {
        return serve(stream, site.routers.plain.clone(), connection).await;
    }
    let stream = timeout(READ_LIMIT, site.acceptor.accept(stream)).await??;
    serve(Box::new(stream), site.routers.over_tls.clone(), connection).await
}

async fn serve(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    connection: Arc<Connection>,
) -> io::Result<()> {
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request| {
        let connection = connection.clone();
        request.extensions_mut().insert(connection.clone());
        router.call(request).inspect(move |_| connection.note_reply())
    });
    let serving = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(READ_LIMIT)
        .max_buf_size(HEAD_SIZE_MAX)
        .serve_connection(TokioIo::new(stream), service);
    serving.with_upgrades().await.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::Standing::*;
    use super::first_to_go;

    #[test]
    fn the_tenant_with_the_most_connections_makes_room() {
        let loser = |all: &[super::Standing]| first_to_go(all.iter().copied());
        let (modest, greedy) = (Tenant([1; 32]), Tenant([0; 32]));
        assert!(loser(&[Stranger, modest, greedy, greedy, Manager, Manager, Manager]) == Some(greedy));
        assert!(loser(&[modest, Stranger, Stranger]) == Some(Stranger));
        assert!(loser(&[Administrator, Manager]) == Some(Manager) && loser(&[Administrator]).is_none());
    }
}
