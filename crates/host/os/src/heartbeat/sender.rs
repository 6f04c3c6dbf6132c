//! Sends datagrams to addresses that may be host names, without ever waiting for a look-up.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Address, Instant, Rt};

/// How long an answer to a name look-up is used before asking again, and how long a failure is.
const NAME_LIFETIME: Duration = Duration::from_secs(5);
const FAILURE_LIFETIME: Duration = Duration::from_millis(500);
const NAME_FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);

pub struct Sender {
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
    /// `socket` is bound to `local`.
    pub fn new(rt: Rt, socket: UdpSocket, local: SocketAddr) -> Rc<Self> {
        Rc::new(Self { rt, socket, is_ipv6: local.is_ipv6(), names: RefCell::default() })
    }

    pub fn send(self: &Rc<Self>, to: &Address, datagram: Vec<u8>) {
        match to.0.parse() {
            Ok(address) => self.send_to(address, &datagram),
            Err(_) => self.send_by_name(to, datagram),
        }
    }

    fn send_to(&self, to: SocketAddr, datagram: &[u8]) {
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
            Some(address) => self.send_to(address, &datagram),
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
            self.send_to(address, &datagram);
        }
    }
}
