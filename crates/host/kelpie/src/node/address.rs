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
    let route = |address: &String| {
        address.to_socket_addrs().into_iter().flatten().filter_map(source).min_by_key(IpAddr::is_loopback)
    };
    let routes: Vec<_> = join.iter().map(route).collect();
    // Debian maps a host's own name to loopback, so that is used only if every member is known to be there.
    let are_all_local = routes.iter().all(|route| route.is_some_and(|ip| ip.is_loopback()));
    let ip = (routes.into_iter().flatten().find(|ip| are_all_local || !ip.is_loopback()))
        .or_else(|| source(OUTSIDE))
        // Not a mistake in the configuration: the network may be late, and the service manager must try again.
        .ok_or(Error::failed(
            "there is no route to other nodes yet; bring the network up, or give --advertise",
        ))?;
    Ok(SocketAddr::new(ip, listen.port()))
}
