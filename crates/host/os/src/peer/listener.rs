//! The port that other nodes call: accepts connections, and gives each to the thread that is to read it.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Lane, Remote, Role, Rt, Service};
use socket2::{Domain, Socket, Type};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use super::dispatch::Handler;
use super::handshake::{self, Session};
use super::handshakes::Handshakes;
use super::server::Server;
use super::{Channel, HANDSHAKE_TIME_MAX, LANES, tcp};
use crate::{BindError, Keyring};

const BACKLOG: i32 = 4096;
/// A caller that says nothing has cost nothing yet, and is most likely no node.
const FIRST_BYTE_TIME_MAX: Duration = Duration::from_secs(5);
const ACCEPT_BACK_OFF: Duration = Duration::from_millis(20);

pub struct PeerListener {
    socket: std::net::TcpListener,
    address: SocketAddr,
}

/// A thread that answers calls, as other threads can reach it.
#[derive(Clone)]
pub struct Destination {
    server: Remote<Server>,
    service: Remote<Rc<dyn Service>>,
}

impl Destination {
    /// To be called on that thread.
    pub fn new(rt: &Rt, service: Rc<dyn Service>) -> Self {
        let server = Remote::new(rt, Server::new(Handler::Here(service.clone())));
        Self { server, service: Remote::new(rt, Rc::new(service)) }
    }
}

struct Acceptor {
    keyring: Keyring,
    handshakes: Handshakes,
    /// Always has the node's.
    destinations: BTreeMap<Role, Destination>,
}

/// A connection whose caller has proved itself.
struct Accepted {
    socket: std::net::TcpStream,
    session: Session,
    channel: Channel,
}

impl PeerListener {
    pub fn bind(address: SocketAddr) -> Result<Self, BindError> {
        let bind = || -> io::Result<Self> {
            let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
            socket.set_reuse_address(true)?;
            socket.bind(&address.into())?;
            socket.listen(BACKLOG)?;
            let socket = std::net::TcpListener::from(socket);
            Ok(Self { address: socket.local_addr()?, socket })
        };
        bind().map_err(|error| BindError::new(address, error))
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Accepts calls in the background, until this thread's event loop ends. Each lane goes to the one of
    /// `others` that has its role, or else to `node`.
    pub fn serve(
        self,
        keyring: &Keyring,
        node: Destination,
        others: impl IntoIterator<Item = (Role, Destination)>,
    ) {
        let acceptor = Acceptor {
            keyring: keyring.clone(),
            handshakes: Handshakes::default(),
            destinations: others.into_iter().chain([(Role::Node, node)]).collect(),
        };
        let listener = TcpListener::from_std(self.socket).expect("the event loop takes a listening socket");
        spawn_local(Rc::new(acceptor).accept(listener));
    }
}

impl Acceptor {
    async fn accept(self: Rc<Self>, listener: TcpListener) {
        loop {
            match listener.accept().await {
                Ok((socket, from)) => drop(spawn_local(self.clone().admit(socket, from))),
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

    async fn admit(self: Rc<Self>, socket: TcpStream, from: SocketAddr) {
        let handshake = self.handshakes.run(from.ip(), Box::pin(self.handshake(socket))).await;
        match handshake.unwrap_or_else(|| Err(io::Error::other("too many unfinished handshakes"))) {
            Ok(accepted) => self.hand_over(accepted, from),
            Err(error) => tracing::debug!(%from, %error, "a caller's handshake failed"),
        }
    }

    /// Most calls on a shared connection are for the holder, so its thread reads them, and passes the others on.
    fn hand_over(&self, Accepted { socket, session, channel }: Accepted, from: SocketAddr) {
        let reader = self.role_for(match channel {
            Channel::Shared => Lane::Read,
            Channel::Dedicated(lane) => lane,
        });
        let is_passed_on = |&lane: &Lane| channel == Channel::Shared && self.role_for(lane) != reader;
        let with_service = |lane| (lane, self.destinations[&self.role_for(lane)].service.clone());
        let passed_on = LANES.into_iter().filter(is_passed_on).map(with_service).collect();
        let retirement = self.keyring.retirement_of(&session.peer_key);
        let serve =
            move |server: &Rc<Server>| server.serve(socket, session, retirement, channel, passed_on, from);
        self.destinations[&reader].server.post(serve);
    }

    fn role_for(&self, lane: Lane) -> Role {
        if self.destinations.contains_key(&lane.role()) { lane.role() } else { Role::Node }
    }

    async fn handshake(&self, mut socket: TcpStream) -> io::Result<Accepted> {
        tcp::prepare_for_handshake(&socket)?;
        timeout(FIRST_BYTE_TIME_MAX, socket.peek(&mut [0])).await??;
        let mut config = self.keyring.tls_server();
        config.alpn_protocols = Channel::all().map(|channel| channel.protocol_name().to_vec()).collect();
        let session = timeout(HANDSHAKE_TIME_MAX, handshake::accept(&mut socket, config.into())).await??;
        let channel = Channel::all().find(|channel| session.protocol == channel.protocol_name());
        let channel = channel.ok_or_else(|| io::Error::other(rustls::Error::NoApplicationProtocol))?;
        Ok(Accepted { socket: socket.into_std()?, session, channel })
    }
}
