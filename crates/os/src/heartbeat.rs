//! The heartbeat socket: UDP datagrams of a version byte, the payload and a MAC over both.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Address, Datagrams, Instant, Local, Rt};

use crate::{BindError, Secret};

const VERSION: u8 = 2;
const PAYLOAD_SIZE_MAX: usize = 1200;
const DATAGRAM_SIZE_MAX: usize = 1 + PAYLOAD_SIZE_MAX + blake3::OUT_LEN;
/// Room for a datagram from every node at once. The kernel may grant less.
const RECEIVE_BUFFER_SIZE: usize = 4 << 20;
/// How long an answer to a name look-up is used before asking again, and how long a failure is.
const NAME_LIFETIME: Duration = Duration::from_secs(5);
const FAILURE_LIFETIME: Duration = Duration::from_millis(500);
const NAME_FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

/// Signs and checks datagrams.
pub struct DatagramKey([u8; 32]);

impl DatagramKey {
    pub fn new(secret: &Secret) -> Self {
        Self(secret.derive("heartbeat"))
    }

    pub fn sign(&self, payload: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(1 + payload.len() + blake3::OUT_LEN);
        datagram.push(VERSION);
        datagram.extend_from_slice(payload);
        datagram.extend_from_slice(blake3::keyed_hash(&self.0, &datagram).as_bytes());
        datagram
    }

    /// The payload, if the datagram is of this version and was signed with this key.
    pub fn verify<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (signed, mac) = datagram.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        let payload = signed.strip_prefix(&[VERSION])?;
        // A `blake3::Hash` compares in constant time.
        (blake3::keyed_hash(&self.0, signed) == *mac).then_some(payload)
    }
}

/// A bound socket that can still be moved to the heartbeat thread.
pub struct HeartbeatSocket {
    sender: UdpSocket,
    receiver: UdpSocket,
    address: SocketAddr,
    key: DatagramKey,
}

impl HeartbeatSocket {
    pub fn bind(address: SocketAddr, secret: &Secret) -> Result<Self, BindError> {
        let bind = || -> io::Result<Self> {
            let sender = UdpSocket::bind(address)?;
            sender.set_nonblocking(true)?;
            socket2::SockRef::from(&sender).set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
            let (receiver, address) = (sender.try_clone()?, sender.local_addr()?);
            Ok(Self { sender, receiver, address, key: DatagramKey::new(secret) })
        };
        bind().map_err(|error| BindError::new(address, error))
    }

    pub fn local_addr(&self) -> SocketAddr {
        self.address
    }

    /// Ties the socket to this thread's event loop.
    pub fn start(self, rt: Rt) -> Rc<dyn Datagrams> {
        let Self { sender, receiver, address, key } = self;
        let receiver = tokio::net::UdpSocket::from_std(receiver).expect("the event loop takes a UDP socket");
        let sender =
            Rc::new(Sender { rt, socket: sender, is_ipv6: address.is_ipv6(), names: RefCell::default() });
        Rc::new(Heartbeats { sender, receiver, key })
    }
}

struct Heartbeats {
    sender: Rc<Sender>,
    receiver: tokio::net::UdpSocket,
    key: DatagramKey,
}

impl Datagrams for Heartbeats {
    fn send(&self, to: &Address, datagram: &[u8]) {
        assert!(datagram.len() <= PAYLOAD_SIZE_MAX, "a datagram of {} bytes is too long", datagram.len());
        let datagram = self.key.sign(datagram);
        match to.0.parse() {
            Ok(address) => self.sender.send(address, &datagram),
            Err(_) => self.sender.send_by_name(to, datagram),
        }
    }

    fn receive(&self) -> Local<'_, Bytes> {
        Box::pin(async {
            let mut buffer = [0; DATAGRAM_SIZE_MAX];
            // Tokio makes this loop yield now and then, so a flood of forgeries can't hold the thread.
            loop {
                if let Ok(length) = self.receiver.recv(&mut buffer).await
                    && let Some(payload) = self.key.verify(&buffer[..length])
                {
                    return Bytes::copy_from_slice(payload);
                }
            }
        })
    }
}

struct Sender {
    rt: Rt,
    socket: UdpSocket,
    is_ipv6: bool,
    names: RefCell<HashMap<Address, Name>>,
}

#[derive(Default)]
struct Name {
    /// Kept through failed look-ups: a DNS outage must not look like a dead host.
    address: Option<SocketAddr>,
    fresh_until: Instant,
    looking_up: bool,
    /// The latest datagram that found no address.
    waiting: Option<Vec<u8>>,
}

impl Sender {
    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        if let Err(error) = self.socket.send_to(datagram, to) {
            tracing::trace!(%to, %error, "a datagram was not sent");
        }
    }

    fn send_by_name(self: &Rc<Self>, to: &Address, datagram: Vec<u8>) {
        let now = self.rt.now();
        let mut names = self.names.borrow_mut();
        if !names.contains_key(to) {
            names.retain(|_, name| name.looking_up || now - name.fresh_until < NAME_FORGOTTEN_AFTER);
        }
        let name = names.entry(to.clone()).or_default();
        match name.address {
            Some(address) => self.send(address, &datagram),
            None => name.waiting = Some(datagram),
        }
        if now >= name.fresh_until && !std::mem::replace(&mut name.looking_up, true) {
            self.rt.spawn(self.clone().look_up(to.clone()));
        }
    }

    async fn look_up(self: Rc<Self>, to: Address) {
        let found = tokio::net::lookup_host(&*to.0).await.into_iter().flatten();
        let found = found.min_by_key(|address| address.is_ipv6() != self.is_ipv6);
        let mut names = self.names.borrow_mut();
        let name = names.get_mut(&to).expect("a name is kept during its look-up");
        name.looking_up = false;
        name.fresh_until = self.rt.now() + if found.is_some() { NAME_LIFETIME } else { FAILURE_LIFETIME };
        name.address = found.or(name.address);
        if let (Some(address), Some(datagram)) = (name.address, name.waiting.take()) {
            self.send(address, &datagram);
        }
    }
}
