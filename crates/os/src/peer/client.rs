//! The calling end: connections made on demand, and the calls that wait on them.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Address, Bound, Lane, Local, Message, NetError, Rt, yield_now};
use rustc_hash::FxHashMap;
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::frame::{ABORT, Frame};
use super::outbox::Outbox;
use super::ticker::{Ticker, ticks};
use super::wire::Wire;
use super::{HANDSHAKE_TIME_MAX, LANES, TLS_PURPOSE, protocol_name, tcp};
use crate::Secret;

/// Long enough for the kernel to repeat its SYN once, and too short for its back-off to build up.
const CONNECT_TIME_MAX: Duration = Duration::from_millis(1900);
/// How long calls fail at once after a failure to connect.
const BACK_OFF: Duration = Duration::from_millis(100);
const IDLE_TICKS_MAX: u32 = ticks(Duration::from_secs(25));

/// One thread's connections.
pub struct Links {
    rt: Rt,
    connectors: [TlsConnector; LANES.len()],
    open: RefCell<FxHashMap<(Address, Lane), SharedLink>>,
    ticker: Rc<Ticker>,
    bytes_sent: Arc<AtomicU64>,
}

type SharedLink = Rc<RefCell<Link>>;

/// The calls on one connection.
#[derive(Default)]
struct Link {
    outbox: Outbox,
    calls: FxHashMap<u64, Awaited>,
    last_call: u64,
    idle_ticks: u32,
    failure: Option<NetError>,
}

#[derive(Default)]
struct Awaited {
    reply: Option<Result<Bytes, NetError>>,
    is_answered: bool,
    caller: Option<Waker>,
}

impl Links {
    pub fn new(rt: Rt, secret: &Secret, bytes_sent: Arc<AtomicU64>) -> Rc<Self> {
        let config = secret.tls_client(TLS_PURPOSE);
        let connectors = LANES.map(|lane| {
            let mut config = config.clone();
            config.alpn_protocols = vec![protocol_name(lane).to_vec()];
            Arc::new(config).into()
        });
        Rc::new(Self { rt, connectors, open: RefCell::default(), ticker: Rc::default(), bytes_sent })
    }

    /// See [`Network::call`](kelpie_env::Network::call).
    pub fn call(
        self: &Rc<Self>,
        to: &Address,
        lane: Lane,
        request: Message,
    ) -> Local<'static, Result<Bytes, NetError>> {
        let shared = self.link(to, lane);
        let mut link = shared.borrow_mut();
        match link.begin(&self.rt, lane, request) {
            Ok(number) => Box::pin(Call { link: shared.clone(), number }),
            // Yielding keeps a caller that retries in a loop from starving the task that would end the error.
            Err(error) => Box::pin(async move {
                yield_now().await;
                Err(error)
            }),
        }
    }

    fn link(self: &Rc<Self>, to: &Address, lane: Lane) -> SharedLink {
        let mut open = self.open.borrow_mut();
        let link = open.entry((to.clone(), lane)).or_insert_with(|| {
            let link = SharedLink::default();
            self.rt.spawn(self.clone().run(to.clone(), lane, link.clone()));
            link
        });
        link.clone()
    }

    /// A connection's whole life.
    async fn run(self: Rc<Self>, to: Address, lane: Lane, link: SharedLink) {
        // Boxed, so that the handshake's state is freed once it is over.
        match Box::pin(self.connect(&to, lane)).await {
            Ok(mut wire) => {
                let mut tick = None;
                let ended =
                    poll_fn(|context| self.step(context, &mut wire, &mut link.borrow_mut(), &mut tick)).await;
                if let Err(error) = ended {
                    tracing::debug!(%to, ?lane, %error, "lost a connection");
                }
                link.borrow_mut().fail(NetError::Unreachable);
            }
            Err(error) => {
                tracing::debug!(%to, ?lane, %error, "can't connect");
                let rejected = error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>());
                link.borrow_mut().fail(if rejected { NetError::Rejected } else { NetError::Unreachable });
                self.rt.sleep(BACK_OFF).await;
            }
        }
        self.open.borrow_mut().remove(&(to, lane));
    }

    async fn connect(&self, to: &Address, lane: Lane) -> io::Result<Box<Wire>> {
        let socket = dial(to).await?;
        tcp::prepare_for_handshake(&socket)?;
        let name = ServerName::from(socket.peer_addr()?.ip());
        let handshake = self.connectors[lane as usize].connect(name, socket);
        let (socket, tls) = timeout(HANDSHAKE_TIME_MAX, handshake).await??.into_inner();
        if tls.alpn_protocol().is_none() {
            return Err(io::Error::other(rustls::Error::NoApplicationProtocol));
        }
        Wire::new(socket, tls.into()).map(Box::new)
    }

    /// Ready once the connection is broken, or has been idle for long enough to close.
    fn step(
        &self,
        context: &mut Context,
        wire: &mut Wire,
        link: &mut Link,
        tick: &mut Option<u64>,
    ) -> Poll<io::Result<()>> {
        link.outbox.set_writer(context.waker());
        wire.receive(context, |frame| link.answer(frame))?;
        let sent = wire.send(context, &mut link.outbox)?;
        if sent > 0 {
            self.bytes_sent.fetch_add(sent as u64, Relaxed);
        }
        if self.ticker.ticked(tick, context) {
            wire.inspect()?;
            if link.calls.is_empty() {
                link.calls.shrink_to_fit();
                link.outbox.shrink();
                link.idle_ticks += 1;
            }
        }
        if link.idle_ticks >= IDLE_TICKS_MAX { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}

/// Tries each of a name's addresses in turn. Tokio looks names up on another thread.
async fn dial(to: &Address) -> io::Result<TcpStream> {
    let mut failure = ErrorKind::NotFound.into();
    for address in tokio::net::lookup_host(&*to.0).await? {
        match timeout(CONNECT_TIME_MAX, TcpStream::connect(address))
            .await
            .unwrap_or_else(|late| Err(late.into()))
        {
            // Dialling a dead local port can connect a socket to itself, if the kernel picks that very port.
            Ok(socket) if socket.local_addr()? == address => {
                socket2::SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
            }
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

impl Link {
    /// Queues a request, and gives its number.
    fn begin(&mut self, rt: &Rt, lane: Lane, request: Message) -> Result<u64, NetError> {
        if let Some(failure) = self.failure {
            return Err(failure);
        }
        if self.outbox.weight() >= rt.bounds().queue_bytes(lane) {
            rt.reached(Bound::LaneQueue);
            return Err(NetError::Congested);
        }
        let number = self.last_call + 1;
        if let Err(error) = self.outbox.push(number, request) {
            tracing::warn!(%error, ?lane, "a request was not sent");
            rt.reached(Bound::MessageBytes);
            return Err(NetError::TooLarge);
        }
        self.idle_ticks = 0;
        self.last_call = number;
        self.calls.insert(number, Awaited::default());
        Ok(number)
    }

    fn answer(&mut self, frame: Frame) {
        if let Some(awaited) = self.calls.get_mut(&(frame.call & !ABORT)) {
            awaited.reply =
                Some(if frame.call & ABORT == 0 { Ok(frame.body) } else { Err(NetError::TooLarge) });
            awaited.is_answered = true;
            awaited.caller.take().into_iter().for_each(Waker::wake);
        }
    }

    fn fail(&mut self, error: NetError) {
        self.failure = Some(error);
        self.outbox = Outbox::default();
        self.calls.values_mut().filter_map(|awaited| awaited.caller.take()).for_each(Waker::wake);
    }
}

struct Call {
    link: SharedLink,
    number: u64,
}

impl Future for Call {
    type Output = Result<Bytes, NetError>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let link = &mut *self.link.borrow_mut();
        let awaited = link.calls.get_mut(&self.number).expect("a call is listed until it is dropped");
        match (awaited.reply.take(), link.failure) {
            (Some(reply), _) => Poll::Ready(reply),
            (None, Some(error)) => Poll::Ready(Err(error)),
            (None, None) => {
                awaited.caller = Some(context.waker().clone());
                Poll::Pending
            }
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut link = self.link.borrow_mut();
        let is_answered = link.calls.remove(&self.number).is_some_and(|awaited| awaited.is_answered);
        if !is_answered && link.failure.is_none() && !link.outbox.withdraw(self.number) {
            link.outbox.push_abort(self.number);
        }
    }
}
