//! Telling a TCP client whose host has gone from one that is only paused.
//!
//! Keepalives end an idle connection. With replies on their way the kernel sends none, and its `TCP_USER_TIMEOUT`
//! would also end a connection whose window is shut while its host answers every probe. So that case is watched here.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use socket2::TcpKeepalive;
use tokio::time::{Instant, sleep};

use crate::socket::Socket;

/// A host that answers nothing for this long has gone, and must not keep its disk from moving.
const SILENCE_MAX: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// One probe may simply have been lost.
const PROBES_MIN: u8 = 2;
/// A paused client's kernel may drop a few segments before it shuts its window. The count then stands still.
const RETRANSMITS_MIN: u8 = 4;
/// From Linux 6.15. It caps the gaps between the probes of a shut window, which otherwise double up to two minutes.
const TCP_RTO_MAX_MS: libc::c_int = 44;

/// For a listener, whose connections inherit this.
pub fn set_probes(socket: &socket2::Socket) -> io::Result<()> {
    let keepalive = TcpKeepalive::new().with_time(SILENCE_MAX / 3).with_interval(SILENCE_MAX / 6);
    socket.set_tcp_keepalive(&keepalive.with_retries(4))?;
    // No less, since in some states the kernel gives up after twice this.
    let gap_max = (SILENCE_MAX / u32::from(PROBES_MIN)).as_millis() as libc::c_int;
    let (value, size) = ((&raw const gap_max).cast(), size_of_val(&gap_max) as libc::socklen_t);
    // An older kernel refuses it, and is slower to notice a host that goes while its client is paused.
    // SAFETY: it reads `size` bytes at `value`, which is an int of that size.
    unsafe { libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, size) };
    Ok(())
}

/// Returns once the client's host has gone silent or deaf, if it ever does.
pub async fn until_silent(socket: Socket) {
    let Socket::Tcp(fd) = socket else { return std::future::pending().await };
    let (mut ignored_probes_before, mut last_progress) = (false, Instant::now());
    loop {
        sleep(LOOK_EVERY).await;
        let info = tcp_info(fd);
        let quiet_for = Duration::from_millis(info.tcpi_last_ack_recv.into());
        let ignores_probes = info.tcpi_probes >= PROBES_MIN && quiet_for >= SILENCE_MAX;
        // A host that hears nothing may still be sending, so here it isn't enough that something has come.
        if info.tcpi_retransmits == 0 {
            last_progress = Instant::now();
        }
        let ignores_data = info.tcpi_retransmits >= RETRANSMITS_MIN && last_progress.elapsed() >= SILENCE_MAX;
        // The second look gives the last probe time to be answered.
        if ignores_data || (ignores_probes && ignored_probes_before) {
            return;
        }
        ignored_probes_before = ignores_probes;
    }
}

/// If the call failed, the zeros would say that the host has just answered.
fn tcp_info(fd: RawFd) -> libc::tcp_info {
    // SAFETY: it consists of integers, for which zero is a value.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: it writes at most `size` bytes, which is the size of `info`.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size) };
    info
}
