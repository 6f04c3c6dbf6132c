//! Telling systemd that the node has started, that it hasn't hung since, and that it isn't ready to be killed.

use std::convert::Infallible;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use crate::environment;

/// So that a few may be late or lost.
const FEEDS_PER_TIMEOUT: u32 = 8;
const STOP_EXTENSION: Duration = Duration::from_secs(60);
const STOP_EXTENSION_INTERVAL: Duration = Duration::from_secs(1);

/// So that `systemctl start` reports bad settings, and the command after it finds the API open.
pub fn notify_ready() -> std::io::Result<()> {
    notify(b"READY=1", Blocking::Yes)
}

/// It must run on the thread that serves guests, which is the one that it vouches for.
pub async fn feed_watchdog(timeout: Duration) {
    loop {
        tokio::time::sleep(timeout / FEEDS_PER_TIMEOUT).await;
        if let Err(error) = notify(b"WATCHDOG=1", Blocking::No) {
            tracing::warn!(%error, "cannot tell systemd that the node is running");
        }
    }
}

/// Keeps `TimeoutStopSec` from running out while the node `has_unsaved_writes`, which a kill would lose.
pub async fn put_off_kill(has_unsaved_writes: impl Fn() -> bool) -> Infallible {
    let message = format!("EXTEND_TIMEOUT_USEC={}", STOP_EXTENSION.as_micros());
    loop {
        if has_unsaved_writes()
            && let Err(error) = notify(message.as_bytes(), Blocking::No)
        {
            tracing::warn!(%error, "cannot ask systemd for more time to stop");
        }
        tokio::time::sleep(STOP_EXTENSION_INTERVAL).await;
    }
}

#[derive(PartialEq, Eq)]
enum Blocking {
    Yes,
    No,
}

fn notify(message: &[u8], blocking: Blocking) -> std::io::Result<()> {
    let Some(socket) = environment::notify_socket() else { return Ok(()) };
    let address = match socket.as_encoded_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name),
        None => SocketAddr::from_pathname(&socket),
    };
    let sender = UnixDatagram::unbound()?;
    sender.set_nonblocking(blocking == Blocking::No)?;
    sender.send_to_addr(message, &address?).map(drop)
}
