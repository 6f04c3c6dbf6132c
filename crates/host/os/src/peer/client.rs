//! The calling end: making connections, and running them.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_env::{Address, Lane, Local, Message, NetError, Posted, ReturnAddress, Rt, yield_now};
use rustc_hash::FxHashMap;
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::link::{Call, Link, SharedLink};
use super::ticker::{Alarm, Ticker, ticks};
use super::wire::Wire;
use super::{Channel, HANDSHAKE_TIME_MAX, handshake, tcp};
use crate::keyring::Retirement;
use crate::{Keyring, RESOLVER};

/// Long enough for the kernel to repeat its SYN once, and too short for its back-off to build up.
const CONNECT_TIME_MAX: Duration = Duration::from_millis(1900);
const SYN_INTERVAL: Duration = Duration::from_millis(250);
/// How long calls fail at once after a failure to connect.
const BACK_OFF: Duration = Duration::from_millis(100);
/// For a connection that was made for a probe, or is no longer deserved. Others last.
const IDLE_TICKS_MAX: u32 = ticks(Duration::from_secs(25));

/// One thread's connections.
pub struct Links {
    rt: Rt,
    keyring: Keyring,
    open: RefCell<FxHashMap<(Address, Channel), Rc<SharedLink>>>,
    ticker: Rc<Ticker>,
    bytes_sent: Arc<AtomicU64>,
}

impl Links {
    pub fn new(rt: Rt, keyring: &Keyring, bytes_sent: Arc<AtomicU64>) -> Rc<Self> {
        Rc::new(Self {
            rt,
            keyring: keyring.clone(),
            open: RefCell::default(),
            ticker: Rc::default(),
            bytes_sent,
        })
    }

    /// See [`Network::call`](kelpie_env::Network::call). It connects if need be.
    pub fn call(
        self: &Rc<Self>,
        to: &Address,
        channel: Channel,
        lane: Lane,
        request: Message,
    ) -> Local<'static, Result<Bytes, NetError>> {
        let link = self.find(to, channel).unwrap_or_else(|| self.start(to, channel, None));
        let begun = link.0.borrow_mut().begin(&self.rt, lane, request);
        begun.map_or_else(refuse, |number| Box::pin(Call { link, number }))
    }

    /// See [`Network::post`](kelpie_env::Network::post). It goes by the lane's dedicated connection.
    pub fn post(self: &Rc<Self>, to: &Address, lane: Lane, request: Message, back: ReturnAddress) -> Posted {
        let channel = Channel::Dedicated(lane);
        let link = self.find(to, channel).unwrap_or_else(|| self.start(to, channel, None));
        let begun = link.0.borrow_mut().begin(&self.rt, lane, request);
        match begun {
            Ok(number) => {
                link.0.borrow_mut().redirect(number, back);
                Posted::Queued(link, number)
            }
            Err(error) => Posted::awaiting(&self.rt, refuse(error), back),
        }
    }

    pub fn rt(&self) -> &Rt {
        &self.rt
    }

    pub fn has(&self, to: &Address, channel: Channel) -> bool {
        self.find(to, channel).is_some()
    }

    /// Begins to make a lasting connection now, unless there is one. Says whether that has worked.
    pub fn open(self: &Rc<Self>, to: &Address, channel: Channel) -> Local<'static, bool> {
        if let Some(link) = self.find(to, channel) {
            link.0.borrow_mut().idle_ticks = None;
            return Box::pin(std::future::ready(!link.0.borrow().has_failed()));
        }
        let (connected, outcome) = oneshot::channel();
        self.start(to, channel, Some(connected));
        Box::pin(outcome.map(|outcome| outcome.is_ok()))
    }

    pub fn close_when_idle(&self, to: &Address, channel: Channel) {
        if let Some(link) = self.find(to, channel) {
            link.0.borrow_mut().idle_ticks = Some(0);
            link.0.borrow().requests.wake_writer();
        }
    }

    fn find(&self, to: &Address, channel: Channel) -> Option<Rc<SharedLink>> {
        self.open.borrow().get(&(to.clone(), channel)).cloned()
    }

    fn start(
        self: &Rc<Self>,
        to: &Address,
        channel: Channel,
        connected: Option<oneshot::Sender<()>>,
    ) -> Rc<SharedLink> {
        let link = Rc::new(SharedLink(RefCell::new(Link::new(channel))));
        link.0.borrow_mut().idle_ticks = (channel == Channel::Dedicated(Lane::Probe)).then_some(0);
        self.open.borrow_mut().insert((to.clone(), channel), link.clone());
        self.rt.spawn(self.clone().run(to.clone(), channel, link.clone(), connected));
        link
    }

    /// A connection's whole life.
    async fn run(
        self: Rc<Self>,
        to: Address,
        channel: Channel,
        link: Rc<SharedLink>,
        connected: Option<oneshot::Sender<()>>,
    ) {
        // Boxed, so that the handshake's state is freed once it is over.
        match Box::pin(self.connect(&to, channel)).await {
            Ok((mut wire, retirement)) => {
                connected.map(|connected| connected.send(()));
                let mut alarm = Alarm::default();
                let work = poll_fn(|context| self.step(context, &mut wire, &link, &mut alarm));
                if let Err(error) = kelpie_env::race(retirement.wait().map(Err), work).await {
                    tracing::debug!(%to, ?channel, %error, "lost a connection");
                }
                link.0.borrow_mut().fail(NetError::Unreachable);
                link.deliver();
            }
            Err(error) => {
                tracing::debug!(%to, ?channel, %error, "can't connect");
                link.0.borrow_mut().fail(crate::tls::net_error(&error));
                link.deliver();
                self.rt.sleep(BACK_OFF).await;
            }
        }
        self.open.borrow_mut().remove(&(to, channel));
    }

    async fn connect(&self, to: &Address, channel: Channel) -> io::Result<(Box<Wire>, Retirement)> {
        let mut socket = dial(to).await?;
        tcp::prepare_for_handshake(&socket)?;
        let mut config = self.keyring.tls_client();
        config.alpn_protocols = vec![channel.protocol_name().to_vec()];
        let handshake = handshake::connect(&mut socket, config.into());
        let session = timeout(HANDSHAKE_TIME_MAX, handshake).await??;
        let retirement = self.keyring.retirement_of(&session.peer_key);
        Ok((Box::new(Wire::new(socket, session, channel)?), retirement))
    }

    /// Ready once the connection is broken, or has been idle for long enough to close.
    fn step(
        &self,
        context: &mut Context,
        wire: &mut Wire,
        shared: &SharedLink,
        alarm: &mut Alarm,
    ) -> Poll<io::Result<()>> {
        // What the inboxes send goes out in this very step, and so needn't wake it.
        shared.0.borrow_mut().requests.mute_writer();
        wire.receive(context, &mut *shared.0.borrow_mut())?;
        shared.deliver();
        let link = &mut *shared.0.borrow_mut();
        link.requests.unmute_writer();
        link.requests.set_writer(context.waker());
        if self.ticker.has_rung(alarm) {
            wire.inspect()?;
            link.tick();
        }
        let sent = wire.send(context, &mut link.requests)?;
        if sent > 0 {
            self.bytes_sent.fetch_add(sent as u64, Relaxed);
        }
        if wire.needs_inspection() || !link.requests.is_empty() || link.idle_ticks.is_some() {
            self.ticker.set(alarm, context);
        }
        if link.idle_ticks >= Some(IDLE_TICKS_MAX) { Poll::Ready(Ok(())) } else { Poll::Pending }
    }
}

/// Yielding keeps a caller that retries in a loop from starving the task that would end the error.
pub fn refuse(error: NetError) -> Local<'static, Result<Bytes, NetError>> {
    Box::pin(yield_now().map(move |()| Err(error)))
}

/// The outcome of the first try that has one. The kernel repeats a SYN only after a second, for which guests would
/// wait after their network had come back. So further tries begin meanwhile.
async fn connect_eagerly(address: SocketAddr) -> io::Result<TcpStream> {
    let mut tries = FuturesUnordered::new();
    loop {
        tries.push(TcpStream::connect(address));
        if let Ok(outcome) = timeout(SYN_INTERVAL, tries.select_next_some()).await {
            return outcome;
        }
    }
}

/// Tries each of a name's addresses in turn.
async fn dial(to: &Address) -> io::Result<TcpStream> {
    let mut failure = ErrorKind::NotFound.into();
    for address in RESOLVER.resolve(&to.0).await {
        match timeout(CONNECT_TIME_MAX, connect_eagerly(address))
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
