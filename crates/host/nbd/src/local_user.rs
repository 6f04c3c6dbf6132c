//! Which user of this host a TCP client is. Every user can read a tool's command line, so a URL alone proves nothing here.
//!
//! The kernel is asked by `sock_diag(7)`, which needs no privilege and looks up just the one socket.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;

use bytes::BufMut;
use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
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
        None => !client.ip().is_loopback() && client.ip() != server.ip(),
    }
}

/// The user whose open socket on this host connects `from` with `to`.
fn owner_of(from: SocketAddr, to: SocketAddr) -> io::Result<Option<u32>> {
    let kernel = rustix::net::socket_with(
        AddressFamily::NETLINK,
        SocketType::DGRAM,
        SocketFlags::CLOEXEC,
        Some(netlink::SOCK_DIAG),
    )?;
    rustix::net::send(&kernel, &request(from, to), SendFlags::empty())?;
    // The reply is queued before `send` returns, and only its beginning is of use.
    let mut reply = [0; INODE_AT + 4];
    rustix::net::recv(&kernel, &mut reply, RecvFlags::DONTWAIT)?;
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
    let mut bytes = Vec::new();
    bytes.put_u32_ne(REQUEST_SIZE);
    bytes.put_u16_ne(SOCK_DIAG_BY_FAMILY);
    bytes.put_u16_ne(libc::NLM_F_REQUEST as u16);
    // No sequence number or sender is needed, on a socket that is used once.
    bytes.put_u64_ne(0);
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
