//! Sends datagrams to addresses that may be host names, without ever waiting for a look-up.

use std::cell::RefCell;
use std::collections::HashMap;
use std::net::{SocketAddr, UdpSocket};
use std::rc::Rc;

use kelpie_env::{Address, Rt};

use crate::RESOLVER;

pub struct Sender {
    rt: Rt,
    socket: UdpSocket,
    is_ipv6: bool,
    /// The latest datagram for each name whose first look-up is under way.
    waiting: RefCell<HashMap<Address, Vec<u8>>>,
}

impl Sender {
    /// `socket` is bound to `local`.
    pub fn new(rt: Rt, socket: UdpSocket, local: SocketAddr) -> Rc<Self> {
        Rc::new(Self { rt, socket, is_ipv6: local.is_ipv6(), waiting: RefCell::default() })
    }

    pub fn send(self: &Rc<Self>, to: &Address, datagram: Vec<u8>) {
        let known = RESOLVER.cached(&to.0);
        if !known.is_empty() {
            self.send_to(known, &datagram);
        } else if self.waiting.borrow_mut().insert(to.clone(), datagram).is_none() {
            self.rt.spawn(self.clone().send_once_resolved(to.clone()));
        }
    }

    fn send_to(&self, addresses: Vec<SocketAddr>, datagram: &[u8]) {
        if let Some(to) = addresses.into_iter().min_by_key(|address| address.is_ipv6() != self.is_ipv6)
            && let Err(error) = self.socket.send_to(datagram, to)
        {
            tracing::trace!(%to, %error, "a datagram was not sent");
        }
    }

    async fn send_once_resolved(self: Rc<Self>, to: Address) {
        let addresses = RESOLVER.resolve(&to.0).await;
        let datagram = self.waiting.borrow_mut().remove(&to).expect("it waits until now");
        self.send_to(addresses, &datagram);
    }
}
