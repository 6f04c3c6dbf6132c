//! Socket options, and asking the kernel whether the path to a peer has died.
//!
//! TCP doubles its wait after every loss, so a connection that sat through a partition would stay
//! quiet long after the network healed. It is better replaced. `TCP_USER_TIMEOUT` would do that, but
//! it also cuts a peer that is alive and has merely stopped reading, so it guards only the handshake.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use kelpie_env::Class;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;

use super::Channel;

const HANDSHAKE_SILENCE_MAX: Duration = Duration::from_secs(2);
/// Finds a host that vanishes while its answer is awaited. That of a busy process answers these at once.
const HANDSHAKE_KEEPALIVE: TcpKeepalive =
    TcpKeepalive::new().with_time(Duration::from_secs(2)).with_interval(Duration::from_secs(1));
/// Timeouts in a row that condemn a path. That is 1.4 s on a fast network; on a slow or crowded one
/// the kernel's timeout grows with the round trip, and so does this.
const LOSSES_MAX: u8 = 3;
const SILENCE_MIN_MS: u32 = 1200;
/// What the kernel may hold unsent on a shared connection, where a small message has to wait behind it.
const UNSENT_MAX: u32 = 32 << 10;
/// Finds peers that vanished without closing. With 600 of them, that is up to 40 packets a second.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(60))
    .with_interval(Duration::from_secs(2))
    .with_retries(3);

pub fn prepare_for_handshake(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&HANDSHAKE_KEEPALIVE)?;
    SockRef::from(socket).set_tcp_user_timeout(Some(HANDSHAKE_SILENCE_MAX))
}

pub fn prepare_for_calls(socket: &TcpStream, channel: Channel) -> io::Result<()> {
    if channel == Channel::Shared {
        SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_MAX)?;
    }
    mark(&SockRef::from(socket), channel.class());
    SockRef::from(socket).set_tcp_user_timeout(None)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

/// Has the socket's packets queued by their class, in this host and in switches that heed DSCP.
pub fn mark(socket: &SockRef, class: Class) {
    // AF42 and AF11, and the priorities that Linux itself derives from those for IPv4.
    let (traffic_class, priority) = match class {
        Class::Urgent => (0x90, 6),
        Class::Guest => return,
        Class::Background => (0x28, 2),
    };
    // Each is refused by some kind of socket or sandbox, and an unmarked packet still arrives.
    let _ = socket.set_tos_v4(traffic_class);
    let _ = socket.set_tclass_v6(traffic_class);
    let _ = socket.set_priority(priority);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The peer's kernel has all that we sent.
    Complete,
    UnderWay,
    /// The peer's kernel has stopped answering.
    Dead,
}

pub fn delivery(socket: &TcpStream) -> io::Result<Delivery> {
    let mut undelivered: libc::c_int = 0;
    // SAFETY: this request writes one int, to a local that outlives the call.
    check(unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut undelivered) })?;
    if undelivered == 0 {
        return Ok(Delivery::Complete);
    }
    // SAFETY: the struct holds only integers, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes, which is the size of `info`.
    check(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &raw mut size,
        )
    })?;
    // Probes take the place of retransmissions while the peer's window is shut.
    let lost = info.tcpi_retransmits.max(info.tcpi_probes) >= LOSSES_MAX;
    Ok(if lost && info.tcpi_last_ack_recv >= SILENCE_MIN_MS { Delivery::Dead } else { Delivery::UnderWay })
}

fn check(result: libc::c_int) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
