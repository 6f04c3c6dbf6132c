//! What the kernel knows of a client, apart from the bytes that it has sent.

use std::io;
use std::os::fd::{BorrowedFd, RawFd};

use socket2::SockRef;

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
            Self::Opaque => return Sighting::Afar { unacknowledged: 0 },
        };
        let events = hangups(fd);
        match unacknowledged {
            _ if events & (libc::POLLHUP | libc::POLLERR) != 0 => Sighting::Gone,
            None => Sighting::There,
            Some(unacknowledged) => Sighting::Afar { unacknowledged },
        }
    }

    /// Fails as a reply would, if the kernel knows that none can be sent any more.
    pub fn check_open(self) -> io::Result<()> {
        let (Self::Tcp(fd) | Self::Unix(fd)) = self else { return Ok(()) };
        if hangups(fd) & (libc::POLLHUP | libc::POLLERR) == 0 {
            return Ok(());
        }
        // SAFETY: the connection's stream keeps the descriptor open.
        let fd = unsafe { BorrowedFd::borrow_raw(fd) };
        Err(SockRef::from(&fd).take_error()?.unwrap_or_else(|| io::ErrorKind::BrokenPipe.into()))
    }

    /// Whether the client is let in by a URL with no key. A Unix socket's permissions have settled that.
    pub fn may_use_urls(self) -> bool {
        let Self::Tcp(fd) = self else { return true };
        // SAFETY: the connection's stream keeps the descriptor open.
        crate::local_user::may_use_urls(unsafe { BorrowedFd::borrow_raw(fd) })
    }

    /// Whether no request that could be answered will ever be read from it.
    pub fn is_exhausted(self) -> bool {
        let (Self::Tcp(fd) | Self::Unix(fd)) = self else { return false };
        let events = hangups(fd);
        let is_closed = events & (libc::POLLHUP | libc::POLLERR) != 0;
        is_closed || (events != 0 && queue_length(fd, libc::FIONREAD) == 0)
    }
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
