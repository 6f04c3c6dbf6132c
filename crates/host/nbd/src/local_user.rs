//! Which user of this host a TCP client is. Every user can read a tool's command line, so a URL alone proves nothing here.
//!
//! The kernel is asked by `sock_diag(7)`, which needs no privilege and looks up just the one socket.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;

use bytes::BufMut;
use rustix::net::{AddressFamily, Protocol, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use socket2::SockRef;

const SOCK_DIAG_BY_FAMILY: u16 = 20;
/// An `nlmsghdr` and an `inet_diag_req_v2`.
const REQUEST_SIZE: u32 = 72;
/// Where these are in a reply: an `nlmsghdr`, and then an `inet_diag_msg` or an error's number.
const TYPE_AT: usize = 4;
const ERROR_AT: usize = 16;
const REMOTE_PORT_AT: usize = 22;
const USER_AT: usize = 80;
const INODE_AT: usize = 84;
/// An `nlmsghdr`, an `rtmsg` and an `rtattr`.
const ROUTE_REQUEST_HEAD_SIZE: u32 = 32;
/// Of `rtm_type`, in the reply to that.
const ROUTE_TYPE_AT: usize = 23;

/// Whether the client of an accepted socket is root, the node's own user, or on another host. The first two could
/// read the cluster's secret anyway.
pub fn may_use_urls(accepted: BorrowedFd<'_>) -> bool {
    let socket = SockRef::from(&accepted);
    let canonical = |address: io::Result<socket2::SockAddr>| {
        let address = address.ok()?.as_socket()?;
        Some(SocketAddr::new(address.ip().to_canonical(), address.port()))
    };
    let Some((client, server)) = canonical(socket.peer_addr()).zip(canonical(socket.local_addr())) else {
        return false;
    };
    let owner = owner_of(client, server).unwrap_or_else(|error| {
        tracing::warn!(%error, "the kernel doesn't say which user an NBD client is");
        None
    });
    match owner {
        Some(user) => user == 0 || user == rustix::process::geteuid().as_raw(),
        // A user can hide a socket from that look-up, by closing it or by binding it to a device.
        None => is_from_another_host(client.ip(), server.ip()).unwrap_or_else(|error| {
            tracing::warn!(%error, "the kernel doesn't say whether an NBD client is on this host");
            false
        }),
    }
}

/// A local user may send from any of the host's addresses. Only the routing table knows them all.
fn is_from_another_host(client: IpAddr, server: IpAddr) -> io::Result<bool> {
    if client.is_loopback() || server.is_loopback() || client == server {
        return Ok(false);
    }
    let reply = ask_kernel(None, &route_request(client))?;
    // With no route by that address alone, as under policy routing, the reply is an error.
    Ok(reply[TYPE_AT..][..2] != libc::RTM_NEWROUTE.to_ne_bytes() || reply[ROUTE_TYPE_AT] != libc::RTN_LOCAL)
}

/// The reply is queued before `send` returns, and only its beginning is of use.
fn ask_kernel(protocol: Option<Protocol>, request: &[u8]) -> io::Result<[u8; INODE_AT + 4]> {
    let kernel =
        rustix::net::socket_with(AddressFamily::NETLINK, SocketType::DGRAM, SocketFlags::CLOEXEC, protocol)?;
    rustix::net::send(&kernel, request, SendFlags::empty())?;
    let mut reply = [0; INODE_AT + 4];
    rustix::net::recv(&kernel, &mut reply, RecvFlags::DONTWAIT)?;
    Ok(reply)
}

/// An `nlmsghdr`. No sequence number or sender is needed, on a socket that is used once.
fn header(size: u32, kind: u16) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u32_ne(size);
    bytes.put_u16_ne(kind);
    bytes.put_u16_ne(libc::NLM_F_REQUEST as u16);
    bytes.put_u64_ne(0);
    bytes
}

/// As `ip route get` asks: an `rtmsg`, and the destination.
fn route_request(to: IpAddr) -> Vec<u8> {
    let (family, address) = match to {
        IpAddr::V4(address) => (libc::AF_INET, address.octets().to_vec()),
        IpAddr::V6(address) => (libc::AF_INET6, address.octets().to_vec()),
    };
    let length = address.len() as u8;
    let mut bytes = header(ROUTE_REQUEST_HEAD_SIZE + u32::from(length), libc::RTM_GETROUTE);
    bytes.put_slice(&[family as u8, length * u8::BITS as u8]);
    bytes.put_bytes(0, 10);
    bytes.put_u16_ne(4 + u16::from(length));
    bytes.put_u16_ne(libc::RTA_DST);
    bytes.put_slice(&address);
    bytes
}

/// The user whose open socket on this host connects `from` with `to`.
fn owner_of(from: SocketAddr, to: SocketAddr) -> io::Result<Option<u32>> {
    let reply = ask_kernel(Some(netlink::SOCK_DIAG), &request(from, to))?;
    let word = |at: usize| u32::from_ne_bytes(std::array::from_fn(|index| reply[at + index]));
    if reply[TYPE_AT..][..2] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        let error = io::Error::from_raw_os_error(word(ERROR_AT).cast_signed().wrapping_neg());
        return if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) };
    }
    // Failing a connection, the kernel describes any listener on that port. And it shows a closed socket as root's.
    let is_the_open_one = reply[REMOTE_PORT_AT..][..2] == to.port().to_be_bytes() && word(INODE_AT) != 0;
    Ok(is_the_open_one.then(|| word(USER_AT)))
}

fn request(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    let mut bytes = header(REQUEST_SIZE, SOCK_DIAG_BY_FAMILY);
    let family = if from.is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    bytes.put_slice(&[family as u8, libc::IPPROTO_TCP as u8, 0, 0]);
    // In any state.
    bytes.put_u32_ne(u32::MAX);
    bytes.put_u16(from.port());
    bytes.put_u16(to.port());
    for address in [from.ip(), to.ip()] {
        bytes.put_u128(match address {
            IpAddr::V4(address) => u128::from(address.to_bits()) << (u128::BITS - u32::BITS),
            IpAddr::V6(address) => address.to_bits(),
        });
    }
    // Bound to no device, and with any cookie.
    bytes.put_u32_ne(0);
    bytes.put_u64_ne(u64::MAX);
    assert_eq!(bytes.len(), REQUEST_SIZE as usize);
    bytes
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    use super::*;

    /// Bug 4330. These addresses are only looked up, and nothing is sent to them.
    #[test]
    fn a_hidden_client_is_another_hosts_only_if_neither_end_shows_that_it_is_this_ones() {
        let [far, other, loopback] =
            ["198.51.100.1", "198.51.100.2", "127.0.0.1"].map(|it| it.parse().unwrap());
        assert!(is_from_another_host(far, other).unwrap());
        assert!(!is_from_another_host(far, loopback).unwrap());
        let is_local = |to| ask_kernel(None, &route_request(to)).unwrap()[ROUTE_TYPE_AT] == libc::RTN_LOCAL;
        assert!(is_local("127.9.9.9".parse().unwrap()));
        let listed = std::process::Command::new("hostname").arg("-I").output().unwrap().stdout;
        for own in String::from_utf8(listed).unwrap().split_whitespace() {
            assert!(!is_from_another_host(own.parse().unwrap(), other).unwrap(), "{own}");
        }
    }

    #[test]
    fn an_open_socket_is_its_users_and_a_closed_one_or_a_listener_is_nobodys() {
        for (bound, called) in [("127.0.0.1", "127.0.0.1"), ("::1", "::1"), ("::", "127.0.0.1")] {
            let Ok(listener) = TcpListener::bind((bound, 0)) else {
                assert!(bound.contains(':'), "only IPv6 may be missing");
                continue;
            };
            let client = TcpStream::connect((called, listener.local_addr().unwrap().port())).unwrap();
            let (accepted, _) = listener.accept().unwrap();
            let (from, to) = (client.local_addr().unwrap(), client.peer_addr().unwrap());
            assert_eq!(owner_of(from, to).unwrap(), Some(rustix::process::geteuid().as_raw()));
            assert!(may_use_urls(accepted.as_fd()));
            assert_eq!(owner_of(to, SocketAddr::new(from.ip(), 1)).unwrap(), None);
            drop(client);
            assert!(!may_use_urls(accepted.as_fd()));
        }
    }
}
