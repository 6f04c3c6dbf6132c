//! The heartbeat socket: UDP datagrams of a version byte, the payload and a MAC over both.

mod sender;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::{Address, Datagrams, Local, Rt};

use self::sender::Sender;
use crate::{BindError, Secret};

const VERSION: u8 = 2;
const PAYLOAD_SIZE_MAX: usize = 1200;
const DATAGRAM_SIZE_MAX: usize = 1 + PAYLOAD_SIZE_MAX + blake3::OUT_LEN;
/// Room for a datagram from every node at once. The kernel may grant less.
const RECEIVE_BUFFER_SIZE: usize = 4 << 20;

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
        let sender = Sender::new(rt, sender, address);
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
        self.sender.send(to, self.key.sign(datagram));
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
