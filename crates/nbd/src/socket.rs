//! What the kernel knows of a client, apart from the bytes that it has sent.

use std::os::fd::RawFd;
use std::time::Duration;

/// Less than any window, so a client with only this much unread wasn't made to wait.
const TRICKLE: u64 = 16 << 10;

/// The descriptor belongs to the connection's stream, which outlives this.
#[derive(Clone, Copy)]
pub enum Socket {
    Tcp(RawFd),
    Unix(RawFd),
    /// Any other stream, of which nothing is known but that writing fails once it is closed.
    Opaque,
}

pub enum Sighting {
    There,
    Gone,
    /// It may have closed, and news of that would come after its last request.
    Afar {
        /// Its stream has ended, though it may still want replies; or so much is unread that the end could be hidden.
        is_suspect: bool,
        /// How many of the last bytes written to it it has yet to confirm.
        unacknowledged: u64,
    },
}

impl Socket {
    pub fn sighting(self) -> Sighting {
        let (fd, unacknowledged) = match self {
            // This comes first, so that it can't be the work of a reset that goes unseen.
            Self::Tcp(fd) => (fd, Some(queue_length(fd, libc::TIOCOUTQ))),
            Self::Unix(fd) => (fd, None),
            Self::Opaque => return Sighting::Afar { is_suspect: true, unacknowledged: 0 },
        };
        let events = hangups(fd);
        match unacknowledged {
            _ if events & (libc::POLLHUP | libc::POLLERR) != 0 => Sighting::Gone,
            None => Sighting::There,
            Some(unacknowledged) => {
                Sighting::Afar { is_suspect: events != 0 || has_bulk(fd), unacknowledged }
            }
        }
    }

    /// Whether no request that could be answered will ever be read from it.
    pub fn is_exhausted(self) -> bool {
        let (Self::Tcp(fd) | Self::Unix(fd)) = self else { return false };
        let events = hangups(fd);
        let is_closed = events & (libc::POLLHUP | libc::POLLERR) != 0;
        is_closed || (events != 0 && queue_length(fd, libc::FIONREAD) == 0)
    }

    /// Whether requests have lain unread for `time`, and in such bulk that more may be waiting to be sent.
    pub fn was_neglected_for(self, time: Duration) -> bool {
        matches!(self, Self::Tcp(fd) if has_bulk(fd) && silence(fd) >= time)
    }
}

fn has_bulk(fd: RawFd) -> bool {
    queue_length(fd, libc::FIONREAD) > TRICKLE
}

// These calls have no way to fail on an open socket. If one did, its result would be the cautious one.

fn queue_length(fd: RawFd, queue: libc::Ioctl) -> u64 {
    let mut length = libc::c_int::MAX;
    // SAFETY: both requests that are used write one int, and `length` is one.
    unsafe { libc::ioctl(fd, queue, &mut length) };
    length.unsigned_abs().into()
}

fn hangups(fd: RawFd) -> libc::c_short {
    let mut poll = libc::pollfd { fd, events: libc::POLLRDHUP, revents: 0 };
    // SAFETY: it is given one entry, and told so.
    if unsafe { libc::poll(&mut poll, 1, 0) } < 0 { libc::POLLRDHUP } else { poll.revents }
}

/// The time since data last came.
fn silence(fd: RawFd) -> Duration {
    // SAFETY: the structure holds only integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    info.tcpi_last_data_recv = u32::MAX;
    let mut size = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the kernel writes at most `size` bytes, which is the size of `info`.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size) };
    Duration::from_millis(info.tcpi_last_data_recv.into())
}
