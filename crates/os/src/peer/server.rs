//! The answering end: accepts connections, and runs a task for each request.
//!
//! Work is bounded by not reading, so the pressure reaches the caller's queue. Limits are checked
//! between reads, and a connection can pass them by one read and the message that it ends.
//! A request that is longer than one read must claim room before the rest of it is read.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use kelpie_env::{Lane, Service};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::frame::{Frame, Unfinished};
use super::handshakes::Handshakes;
use super::outbox::Outbox;
use super::ticker::{Ticker, ticks};
use super::wire::{STEP_SIZE, Wire};
use super::{HANDSHAKE_TIME_MAX, LANES, TLS_PURPOSE, protocol_name, tcp};
use crate::{BindError, Secret};

const BACKLOG: i32 = 4096;
const ACCEPT_BACK_OFF: Duration = Duration::from_millis(20);
/// Roughly what a request's task costs.
const REQUEST_OVERHEAD: usize = 2 << 10;
/// One connection isn't read while it has this many requests running, or this many bytes of replies unsent.
const RUNNING_MAX: usize = 1024;
const UNSENT_MAX: usize = 4 << 20;
/// A caller that leaves that many bytes untouched for this long is frozen, and is cut off to free them.
const STALLED_TICKS_MAX: u32 = ticks(Duration::from_secs(5));

/// The bytes of long requests that may be on their way in, on each lane.
const ARRIVING_MAX: usize = 64 << 20;
/// A caller that stops partway through one for this long is cut off, if others are waiting for its room.
const HOARDING_TICKS_MAX: u32 = ticks(Duration::from_secs(1));

/// The bytes of running requests, from all peers, at which a lane's connections stop being read.
fn work_limit(lane: Lane) -> usize {
    match lane {
        Lane::Control | Lane::Repair => 16 << 20,
        Lane::Guest | Lane::Bulk => 32 << 20,
    }
}

/// The port that other nodes call.
pub struct PeerListener {
    socket: std::net::TcpListener,
    address: SocketAddr,
    bytes_sent: Arc<AtomicU64>,
}

impl PeerListener {
    pub fn bind(address: SocketAddr) -> Result<Self, BindError> {
        let bind = || -> io::Result<Self> {
            let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
            socket.set_reuse_address(true)?;
            socket.bind(&address.into())?;
            socket.listen(BACKLOG)?;
            let socket = std::net::TcpListener::from(socket);
            Ok(Self { address: socket.local_addr()?, socket, bytes_sent: Arc::default() })
        };
        bind().map_err(|error| BindError::new(address, error))
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// A running count of the bytes of replies, as encrypted.
    pub fn bytes_sent(&self) -> Arc<AtomicU64> {
        self.bytes_sent.clone()
    }

    /// Answers calls in the background, until this thread's event loop ends.
    pub fn serve(self, secret: &Secret, service: Rc<dyn Service>) {
        let mut config = secret.tls_server(TLS_PURPOSE);
        config.alpn_protocols = LANES.map(|lane| protocol_name(lane).to_vec()).into();
        let server = Server {
            service,
            acceptor: Arc::new(config).into(),
            handshakes: Handshakes::default(),
            lanes: LANES.map(|lane| Rc::new(Work { limit: work_limit(lane), ..Work::default() })),
            arriving: LANES.map(|_| Rc::new(Work { limit: ARRIVING_MAX, ..Work::default() })),
            ticker: Rc::default(),
            bytes_sent: self.bytes_sent,
        };
        let listener = TcpListener::from_std(self.socket).expect("the event loop takes a listening socket");
        spawn_local(Rc::new(server).accept(listener));
    }
}

struct Server {
    service: Rc<dyn Service>,
    acceptor: TlsAcceptor,
    handshakes: Handshakes,
    lanes: [Rc<Work>; LANES.len()],
    arriving: [Rc<Work>; LANES.len()],
    ticker: Rc<Ticker>,
    bytes_sent: Arc<AtomicU64>,
}

/// The requests running on one lane, or those arriving on it.
#[derive(Default)]
struct Work {
    limit: usize,
    weight: Cell<usize>,
    /// The connections that stopped reading for want of room, longest wait first.
    held_up: RefCell<Vec<(Rc<Caller>, Waker)>>,
}

/// What a connection shares with its requests' tasks.
#[derive(Default)]
struct Caller {
    /// `None` once the connection has ended.
    replies: RefCell<Option<Outbox>>,
    running: Cell<usize>,
    held_up: Cell<bool>,
}

struct Connection {
    wire: Wire,
    work: Rc<Work>,
    caller: Rc<Caller>,
    tick: Option<u64>,
    stalled_ticks: u32,
    arriving: Rc<Work>,
    claim: Option<Claim>,
}

/// Room for the long request that a connection is receiving.
struct Claim {
    arriving: Rc<Work>,
    request: Unfinished,
    idle_ticks: u32,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.arriving.finish(self.request.length);
    }
}

impl Server {
    async fn accept(self: Rc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, from)) => drop(spawn_local(self.clone().run(socket, from))),
                // Most likely out of file descriptors, which trying again at once won't cure.
                Err(error) => {
                    tracing::debug!(%error, "can't accept a connection");
                    sleep(ACCEPT_BACK_OFF).await;
                }
            }
            // Handshakes cost far more than calls, so a burst of them takes turns with the rest.
            kelpie_env::yield_now().await;
        }
    }

    async fn run(self: Rc<Self>, socket: TcpStream, from: SocketAddr) {
        let handshake = self.handshakes.run(from.ip(), Box::pin(self.handshake(socket))).await;
        let error = match handshake {
            Some(Ok(mut connection)) => {
                let error = poll_fn(|context| match self.step(context, &mut connection) {
                    Ok(()) => Poll::Pending,
                    Err(error) => Poll::Ready(error),
                });
                let error = error.await;
                connection.caller.replies.take();
                error
            }
            Some(Err(error)) => error,
            None => io::Error::other("too many unfinished handshakes"),
        };
        tracing::debug!(%from, %error, "a caller's connection ended");
    }

    async fn handshake(&self, socket: TcpStream) -> io::Result<Box<Connection>> {
        tcp::prepare_for_handshake(&socket)?;
        let (socket, tls) = timeout(HANDSHAKE_TIME_MAX, self.acceptor.accept(socket)).await??.into_inner();
        let lane = LANES.into_iter().find(|lane| tls.alpn_protocol() == Some(protocol_name(*lane)));
        let lane = lane.ok_or_else(|| io::Error::other(rustls::Error::NoApplicationProtocol))?;
        Ok(Box::new(Connection {
            wire: Wire::new(socket, tls.into())?,
            work: self.lanes[lane as usize].clone(),
            caller: Rc::new(Caller { replies: RefCell::new(Some(Outbox::default())), ..Caller::default() }),
            tick: None,
            stalled_ticks: 0,
            arriving: self.arriving[lane as usize].clone(),
            claim: None,
        }))
    }

    fn step(&self, context: &mut Context, connection: &mut Connection) -> io::Result<()> {
        let Connection { wire, work, caller, tick, stalled_ticks, arriving, claim } = connection;
        let mut replies = caller.replies.borrow_mut();
        let replies = replies.as_mut().expect("only this task ends the connection");
        replies.set_writer(context.waker());
        let sent = wire.send(context, replies)?;
        self.bytes_sent.fetch_add(sent as u64, Ordering::Relaxed);

        let backed_up = replies.weight() >= UNSENT_MAX;
        if sent > 0 || !backed_up {
            *stalled_ticks = 0;
        }
        let ticked = self.ticker.ticked(tick, context);
        if ticked {
            wire.inspect()?;
            replies.shrink();
            *stalled_ticks += 1;
            if *stalled_ticks > STALLED_TICKS_MAX {
                return Err(ErrorKind::TimedOut.into());
            }
        }
        // Whatever lifts one of these conditions also wakes this task.
        if backed_up || caller.running.get() >= RUNNING_MAX || !work.has_room(caller, context) {
            return Ok(());
        }
        if let Some(request) =
            wire.unfinished().filter(|request| request.length > STEP_SIZE && claim.is_none())
        {
            if !arriving.has_room(caller, context) {
                return Ok(());
            }
            arriving.weight.update(|weight| weight + request.length);
            *claim = Some(Claim { arriving: arriving.clone(), request, idle_ticks: 0 });
        }
        wire.receive(context, |request| {
            claim.take();
            self.start(request, work.clone(), caller.clone());
        })?;
        claim.as_mut().zip(wire.unfinished()).map_or(Ok(()), |(claim, request)| claim.follow(request, ticked))
    }

    fn start(&self, Frame { call, body }: Frame, work: Rc<Work>, caller: Rc<Caller>) {
        let weight = body.len() + REQUEST_OVERHEAD;
        work.weight.set(work.weight.get() + weight);
        caller.running.set(caller.running.get() + 1);
        let service = self.service.clone();
        spawn_local(async move {
            let reply = service.handle(body).await;
            // First, so that the room goes to those who waited before this caller's connection wakes.
            work.finish(weight);
            caller.running.set(caller.running.get() - 1);
            if let Some(replies) = &mut *caller.replies.borrow_mut() {
                replies.push(call, reply.into());
            }
        });
    }
}

impl Claim {
    /// Fails if the request has stalled, and stands in others' way.
    fn follow(&mut self, request: Unfinished, ticked: bool) -> io::Result<()> {
        let is_idle = std::mem::replace(&mut self.request, request) == request;
        self.idle_ticks = if is_idle { self.idle_ticks + u32::from(ticked) } else { 0 };
        let hoards = self.idle_ticks > HOARDING_TICKS_MAX && !self.arriving.held_up.borrow().is_empty();
        if hoards { Err(ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

impl Work {
    /// If there is none, wakes the task when there is.
    fn has_room(&self, caller: &Rc<Caller>, context: &Context) -> bool {
        let full = self.weight.get() >= self.limit;
        if full && !caller.held_up.replace(true) {
            self.held_up.borrow_mut().push((caller.clone(), context.waker().clone()));
        }
        !full
    }

    fn finish(&self, weight: usize) {
        self.weight.set(self.weight.get() - weight);
        if self.weight.get() < self.limit {
            for (caller, waker) in self.held_up.take() {
                caller.held_up.set(false);
                waker.wake();
            }
        }
    }
}
