//! Accepts connections, keeps their number in bounds, and ends them on request.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kelpie_event_loop::{Guarded, GuardedListener, GuardedStream, Polling, share_of_descriptors};
use kelpie_node_api::{Exports, Volume, loggable};
use tokio::net::TcpListener;
use tokio::sync::{oneshot, watch};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tracing::{debug, info, warn};

use crate::handoff::{Handoff, Resources, close_gently};
use crate::handshake::{Encryption, Handshake, LastReply, Outcome, Scope, SoleExport};
use crate::lookups::Lookups;
use crate::request::Agreement;
use crate::socket::Socket;
use crate::spool::SpoolDirectory;
use crate::stream::Tcp;
use crate::transmission::Dismissal;
use crate::{Endpoint, Hangup, Listener, Stream, Tls};

/// A little longer than any request takes.
const STOP_TIME_MAX: Duration = Duration::from_secs(30);
const ACCEPT_RETRY: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Options {
    /// Makes TLS required over TCP, and possible over Unix sockets.
    pub tls: Option<Tls>,
    /// Bytes for requests and replies. When they run out, each connection still gets 64 KiB.
    pub memory: usize,
    /// Where requests that memory has no room for are kept in an outage, and long simple replies, and how many bytes of them in all.
    pub spool_directory: Option<SpoolDirectory>,
    pub spool_size: usize,
    pub connections_max: usize,
    /// How long in all a client may keep its handshake waiting.
    pub handshake_time_max: Duration,
    /// Whether to stay awake for a client that waits on one quick request after another.
    pub polling: Polling,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            tls: None,
            memory: 64 << 20,
            spool_directory: None,
            // One connection gets an eighth, which is QEMU's 16 requests at their largest.
            spool_size: 4 << 30,
            connections_max: share_of_descriptors(4, 4096),
            handshake_time_max: Duration::from_secs(20),
            polling: Polling::On,
        }
    }
}

/// How a connection to a VM's own socket ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    /// The client never had the disk.
    Unopened,
    /// It said that it was done with the disk.
    Orderly,
    /// It may be about to connect again.
    Abrupt,
    /// The node hung up, and the client may not notice that until its next request.
    CutOff,
}

/// One for the node, however many listeners it has. It must be used inside a `LocalSet`.
pub struct Server<E> {
    exports: Rc<E>,
    options: Options,
    resources: Arc<Resources>,
    lookups: Lookups,
    /// Connections by age. Dropping a sender dismisses its connection.
    negotiating: RefCell<BTreeMap<u64, oneshot::Sender<()>>>,
    transmitting: RefCell<BTreeMap<u64, oneshot::Sender<()>>>,
    next_id: Cell<u64>,
    stopping: watch::Sender<bool>,
    /// Each connection holds a receiver, so that `stop` can wait for the last.
    alive: watch::Sender<()>,
}

/// A connection's place in the server.
struct Seat<'a, E> {
    server: &'a Server<E>,
    id: u64,
    _alive: watch::Receiver<()>,
}

impl<E> Drop for Seat<'_, E> {
    fn drop(&mut self) {
        self.server.negotiating.borrow_mut().remove(&self.id);
        self.server.transmitting.borrow_mut().remove(&self.id);
    }
}

impl<E: Exports> Server<E> {
    pub fn new(exports: Rc<E>, options: Options) -> Rc<Self> {
        Rc::new(Self {
            exports,
            resources: Resources::new(&options),
            options,
            lookups: Lookups::new(),
            negotiating: RefCell::default(),
            transmitting: RefCell::default(),
            next_id: Cell::new(0),
            stopping: watch::Sender::new(false),
            alive: watch::Sender::new(()),
        })
    }

    /// Accepts clients until [`Server::stop`]. It can only fail at the start.
    pub fn serve(self: &Rc<Self>, listener: Listener) -> impl Future<Output = io::Result<()>> + use<E> {
        let server = self.clone();
        async move {
            let mut stopping = server.stopping.subscribe();
            tokio::select! {
                biased;
                _ = stopping.wait_for(|&stopping| stopping) => Ok(()),
                result = server.accept_from(&listener) => result,
            }
        }
    }

    /// Serves one client on any stream, as if it had come through a Unix socket.
    pub async fn serve_stream(&self, stream: impl Stream) {
        report("stream", self.converse(stream, Socket::Opaque, Scope::Any).await);
    }

    /// Serves one client of a VM's own socket, which leads to this reserved export and to nothing else.
    /// With `needs_secret`, the client must give the export's own name.
    pub async fn serve_reserved(
        &self,
        stream: GuardedStream,
        disk: &str,
        export: &str,
        needs_secret: bool,
    ) -> Departure {
        let socket = Socket::Unix(stream.as_raw_fd());
        let sole = SoleExport { disk, export, needs_secret, was_opened: false.into() };
        let result = self.converse(stream, socket, Scope::Sole(&sole)).await;
        let departure = match result {
            _ if !sole.was_opened.get() => Departure::Unopened,
            Ok(()) => Departure::Orderly,
            Err(Hangup::Outgrown | Hangup::Unproven) => Departure::CutOff,
            Err(_) => Departure::Abrupt,
        };
        report(disk, result);
        departure
    }

    /// Serves a relay's link, whose handshake is over, with simple replies. `evidence` is the Unix socket that shows
    /// whether the relay's client is still there.
    pub async fn serve_opened(
        &self,
        stream: impl Stream,
        evidence: Arc<Guarded<OwnedFd>>,
        export: String,
        volume: E::Volume,
        size_told: u64,
    ) {
        let serving = async {
            // A VM's socket has one relay, so those are bounded already. And a guest that pauses mustn't lose its place.
            let (seat, dismissal) = self.admit(usize::MAX).ok_or(Hangup::NoRoom)?;
            let agreement =
                Agreement { structured: false, contexts: Default::default(), relay_size: Some(size_told) };
            let opened = Outcome::Open { volume, export, agreement, last_reply: LastReply::default() };
            self.proceed(
                stream,
                (Socket::Unix(evidence.as_raw_fd()), Some(evidence)),
                opened,
                seat,
                dismissal,
            )
            .await
        };
        report("a relay", serving.await);
    }

    /// Stops accepting and reading, answers what is under way, and returns once every volume is dropped.
    pub async fn stop(&self) {
        self.stopping.send_replace(true);
        self.negotiating.borrow_mut().clear();
        self.transmitting.borrow_mut().clear();
        if timeout(STOP_TIME_MAX, self.alive.closed()).await.is_err() {
            warn!("gave up waiting for NBD clients to take their last replies");
        }
    }

    async fn accept_from(self: &Rc<Self>, listener: &Listener) -> io::Result<()> {
        let socket = listener.socket().try_clone()?;
        match listener.endpoint() {
            Endpoint::Tcp(address) => {
                if self.options.tls.is_none() && !address.ip().to_canonical().is_loopback() {
                    warn!(%address, "NBD has no TLS: anyone on the path can learn an export's name, and see its data; see --nbd-tls-psk");
                }
                let socket = TcpListener::from_std(socket.into())?;
                loop {
                    let accepted =
                        socket.accept().await.map(|(stream, client)| (Tcp::new(stream), client.to_string()));
                    self.welcome(accepted, Socket::Tcp).await;
                }
            }
            endpoint @ Endpoint::Unix(_) => {
                let socket = GuardedListener::new(socket.into())?;
                loop {
                    let accepted = socket.accept().await.map(|stream| (stream, endpoint.to_string()));
                    self.welcome(accepted, Socket::Unix).await;
                }
            }
        }
    }

    async fn welcome<S>(self: &Rc<Self>, accepted: io::Result<(S, String)>, kind: fn(RawFd) -> Socket)
    where
        S: Stream + AsRawFd,
    {
        match accepted {
            Ok((stream, client)) => {
                let (server, socket) = (self.clone(), kind(stream.as_raw_fd()));
                spawn_local(
                    async move { report(&client, server.converse(stream, socket, Scope::Any).await) },
                );
            }
            Err(error) => {
                // Most likely the process is out of file descriptors, so free one.
                warn!(%error, "cannot accept an NBD client");
                self.negotiating.borrow_mut().pop_first();
                sleep(ACCEPT_RETRY).await;
            }
        }
    }

    /// A full server gives up its oldest handshake, so that silent strangers can't lock clients out.
    fn admit(&self, connections_max: usize) -> Option<(Seat<'_, E>, Dismissal)> {
        let mut negotiating = self.negotiating.borrow_mut();
        if *self.stopping.borrow() {
            return None;
        }
        if negotiating.len() + self.transmitting.borrow().len() >= connections_max {
            negotiating.pop_first()?;
        }
        let id = self.next_id.replace(self.next_id.get() + 1);
        let (sender, dismissal) = oneshot::channel();
        negotiating.insert(id, sender);
        Some((Seat { server: self, id, _alive: self.alive.subscribe() }, dismissal))
    }

    async fn converse(
        &self,
        mut stream: impl Stream,
        socket: Socket,
        scope: Scope<'_>,
    ) -> Result<(), Hangup> {
        let (seat, mut dismissal) = self.admit(self.options.connections_max).ok_or(Hangup::NoRoom)?;
        let mut handshake =
            Handshake::new(&*self.exports, scope, &self.lookups, socket, self.options.handshake_time_max);
        let encryption = match (&self.options.tls, socket) {
            (None, _) => Encryption::Unavailable,
            (Some(_), Socket::Tcp(_)) => Encryption::Required,
            (Some(_), Socket::Unix(_) | Socket::Opaque) => Encryption::Optional,
        };
        let plain = async {
            handshake.greet(&mut stream).await?;
            handshake.negotiate(&mut stream, encryption).await
        };
        let outcome = unless_dismissed(&mut dismissal, plain).await?;
        let (Outcome::StartTls, Some(tls)) = (&outcome, &self.options.tls) else {
            return self.proceed(stream, (socket, None), outcome, seat, dismissal).await;
        };
        let mut stream =
            unless_dismissed(&mut dismissal, handshake.patience.spend(tls.accept(stream))).await?;
        let outcome =
            unless_dismissed(&mut dismissal, handshake.negotiate(&mut stream, Encryption::Active)).await?;
        self.proceed(stream, (socket, None), outcome, seat, dismissal).await
    }

    /// `evidence` is what `socket` stands for, if that isn't the stream.
    async fn proceed(
        &self,
        stream: impl Stream,
        (socket, evidence): (Socket, Option<Arc<Guarded<OwnedFd>>>),
        outcome: Outcome<E::Volume>,
        seat: Seat<'_, E>,
        dismissal: Dismissal,
    ) -> Result<(), Hangup> {
        let Outcome::Open { volume, export, agreement, last_reply } = outcome else {
            close_gently(stream).await;
            return Ok(());
        };
        let sender = self.negotiating.borrow_mut().remove(&seat.id).ok_or(Hangup::NoRoom)?;
        self.transmitting.borrow_mut().insert(seat.id, sender);
        debug!(export = loggable(&export), "an NBD client connected");
        let resources = self.resources.clone();
        let (last_reply, size_told, _evidence) = (Some(last_reply), None, evidence);
        let handoff = Handoff {
            resources,
            stream,
            socket,
            export,
            agreement,
            last_reply,
            size_told,
            dismissal,
            _evidence,
        };
        let withdrawal = volume.withdrawal();
        tokio::select! {
            biased;
            () = withdrawal => Err(Hangup::Refused(kelpie_node_api::Refusal::UrlEnded.into())),
            outcome = volume.follow(handoff, Handoff::serve) => outcome,
        }
    }
}

/// Boxed, so that a connection doesn't carry the room for its handshake all its life.
fn unless_dismissed<T>(
    dismissal: &mut Dismissal,
    step: impl Future<Output = Result<T, Hangup>>,
) -> impl Future<Output = Result<T, Hangup>> {
    Box::pin(async move {
        tokio::select! {
            biased;
            _ = dismissal => Err(Hangup::NoRoom),
            result = step => result,
        }
    })
}

fn report(client: &str, result: Result<(), Hangup>) {
    match result {
        Ok(()) | Err(Hangup::Left) => debug!(client, "an NBD client left"),
        Err(reason) => info!(client, %reason, "closed an NBD connection"),
    }
}
