//! The addresses by which nodes know each other.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::str::FromStr;

use crate::error::{Error, Result};

/// An address that is reserved for documentation, so only the default route leads to it.
const OUTSIDE: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 9);

/// `HOST:PORT`. The host isn't looked up until it is used.
#[derive(Clone)]
pub struct HostPort(pub String);

impl FromStr for HostPort {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        match text.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(Self(text.into())),
            _ => Err("an address is HOST:PORT"),
        }
    }
}

/// For a node that listens on every interface: the one that leads to the members, or else outside.
pub fn reachable_at(listen: SocketAddr, join: &[String]) -> Result<SocketAddr> {
    if !listen.ip().is_unspecified() {
        return Ok(listen);
    }
    // Connecting a UDP socket consults the routing table, and sends nothing.
    let source = |target: SocketAddr| -> Option<IpAddr> {
        let socket = UdpSocket::bind((listen.ip(), 0)).ok()?;
        socket.connect(target).and_then(|()| socket.local_addr()).ok().map(|local| local.ip().to_canonical())
    };
    let members = join.iter().flat_map(|address| address.to_socket_addrs().into_iter().flatten());
    // Debian maps a host's own name to loopback, so that is used only if no member is anywhere else.
    let ip = (members.filter_map(source).min_by_key(IpAddr::is_loopback))
        .or_else(|| source(OUTSIDE))
        .ok_or(Error::Usage("can't tell how other nodes reach this one; give --advertise".into()))?;
    Ok(SocketAddr::new(ip, listen.port()))
}
