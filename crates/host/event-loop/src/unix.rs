//! Unix sockets whose clients may attach descriptors to what they send, and so leave the node to close them.
//!
//! The kernel closes one when its bytes are read, or when the socket that it is queued in is closed. That includes a
//! listener, whose backlog has clients that have already sent something. Here all three are left to a [`Closer`].

use std::future::poll_fn;
use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::net as blocking;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::sockopt::socket_type;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use socket2::SockRef;
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::UnixListener;

use crate::{Closer, Guarded};

const TAKEN_AT_THE_END: &str = "it is taken only by what consumes its owner";
/// After a write has had to wait, room is watched for until this many in a row haven't.
const WRITES_WATCHED: u8 = 64;

pub struct GuardedListener {
    listener: Option<UnixListener>,
    closer: Closer,
}

impl GuardedListener {
    /// `listener` must be non-blocking.
    pub fn new(listener: blocking::UnixListener) -> io::Result<Self> {
        Ok(Self { listener: Some(UnixListener::from_std(listener)?), closer: Closer::default() })
    }

    /// Takes nobody while something is still being closed, which bounds what its clients can pile up.
    pub async fn accept(&self) -> io::Result<GuardedStream> {
        let accepting = poll_fn(|cx| {
            ready!(self.closer.poll_idle(cx));
            self.listener.as_ref().expect(TAKEN_AT_THE_END).poll_accept(cx)
        });
        GuardedStream::new(accepting.await?.0.into_std()?, &self.closer)
    }
}

impl Drop for GuardedListener {
    fn drop(&mut self) {
        self.closer.close(self.listener.take().map(UnixListener::into_std));
    }
}

/// Reading it ignores descriptors. None of them ever enters the node's table.
///
/// It is watched for room only while that is short. A Unix socket reports room whenever its client reads a reply, which
/// would wake this thread once more for every request.
pub struct GuardedStream {
    stream: Option<AsyncFd<blocking::UnixStream>>,
    /// For how many more writes it is.
    watches_room: u8,
    closer: Closer,
    /// The last bytes that were returned are still in the socket, for the closer to take out.
    awaits_closer: bool,
}

impl GuardedStream {
    /// For a connection that the node has made. It must be non-blocking.
    pub fn new(stream: blocking::UnixStream, closer: &Closer) -> io::Result<Self> {
        let mut this = Self { stream: None, watches_room: 0, closer: closer.clone(), awaits_closer: false };
        this.register(stream)?;
        // Or a read would throw away a byte that was sent out of band, and close its descriptors, unseen by a peek.
        SockRef::from(this.inner()).set_out_of_band_inline(true)?;
        Ok(this)
    }

    /// Has this thread's event loop watch it, in place of another's. If that fails, it can only be dropped.
    pub fn register_here(&mut self) -> io::Result<()> {
        let stream = self.stream.take().expect(TAKEN_AT_THE_END).into_inner();
        self.register(stream)
    }

    fn register(&mut self, stream: blocking::UnixStream) -> io::Result<()> {
        let reading = Interest::READABLE | Interest::PRIORITY;
        let interest = if self.watches_room > 0 { reading | Interest::WRITABLE } else { reading };
        // SAFETY: the stream owns its descriptor, and is never lent out mutably, so that stays open and the same.
        let registered = unsafe { AsyncFd::register_with_interest(stream, interest) }.map_err(|failure| {
            let (stream, error) = failure.into_parts();
            self.closer.close(stream);
            error
        });
        self.stream = Some(registered?);
        Ok(())
    }

    /// The process that connected, if it is in this one's namespace.
    pub fn peer_pid(&self) -> io::Result<Option<i32>> {
        let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
        let (into, mut size) = ((&raw mut peer).cast(), size_of_val(&peer) as libc::socklen_t);
        // SAFETY: it writes at most `size` bytes, which is the size of `peer`.
        match unsafe {
            libc::getsockopt(self.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERCRED, into, &mut size)
        } {
            0 => Ok(Some(peer.pid).filter(|&pid| pid != 0)),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// A number that no other process has in this boot, for the one that connected, in whatever namespace. `None` before
    /// Linux 6.9, and perhaps once that process has exited.
    pub fn peer_serial(&self) -> io::Result<Option<u64>> {
        const PIDFS_MAGIC: u32 = 0x5049_4446;
        let mut pidfd: RawFd = -1;
        let (into, mut size) = ((&raw mut pidfd).cast(), size_of_val(&pidfd) as libc::socklen_t);
        // SAFETY: it writes at most `size` bytes, which is the size of `pidfd`.
        if unsafe {
            libc::getsockopt(self.as_raw_fd(), libc::SOL_SOCKET, libc::SO_PEERPIDFD, into, &mut size)
        } != 0
        {
            let error = io::Error::last_os_error();
            let is_passing = matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM));
            return if is_passing { Err(error) } else { Ok(None) };
        }
        // SAFETY: the kernel has just made this descriptor, and nothing else has it.
        let pidfd = unsafe { OwnedFd::from_raw_fd(pidfd) };
        // Earlier kernels give every process the same inode.
        let is_unique = rustix::fs::fstatfs(&pidfd)?.f_type as u32 == PIDFS_MAGIC;
        Ok(is_unique.then_some(rustix::fs::fstat(&pidfd)?.st_ino))
    }

    /// For passing it on. Unlike the stream, this doesn't shut the connection down when it is dropped.
    pub fn into_descriptor(mut self) -> io::Result<Guarded<OwnedFd>> {
        assert!(!self.awaits_closer, "some of it would be read twice");
        Ok(self.closer.guard(self.stream.take().expect(TAKEN_AT_THE_END).into_inner().into()))
    }

    /// The first descriptor that comes with the next byte, if that is a socket. Nothing is consumed.
    pub async fn peek_socket(&self) -> io::Result<Option<Guarded<OwnedFd>>> {
        let peek = |_: &_| {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut attached = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::PEEK | RecvFlags::CMSG_CLOEXEC;
            recvmsg(self.inner(), &mut [IoSliceMut::new(&mut [0])], &mut attached, flags)?;
            let Some(RecvAncillaryMessage::ScmRights(files)) = attached.drain().next() else {
                return Ok(None);
            };
            // Even a copy can be slow to close, or to poll, if its file system is a stranger's.
            let files: Vec<_> = files.map(|file| self.closer.guard(file)).collect();
            Ok(files.into_iter().next().filter(|file| socket_type(&**file).is_ok()))
        };
        self.inner().async_io(Interest::READABLE, peek).await
    }

    fn inner(&self) -> &AsyncFd<blocking::UnixStream> {
        self.stream.as_ref().expect(TAKEN_AT_THE_END)
    }

    /// Like descriptors, a byte that was sent out of band ends a read although there is more. One that comes after the
    /// event loop's last look brings an event of its own.
    fn has_had_urgent_data(&self) -> bool {
        self.inner().try_io(Interest::PRIORITY, |_| Ok(())).is_ok()
    }

    fn receive(&self, room: &mut [MaybeUninit<u8>]) -> io::Result<Peeked> {
        let socket = self.inner().as_fd();
        let peeked = peek(socket, room)?;
        if peeked.has_descriptors {
            let socket = blocking::UnixStream::from(socket.try_clone_to_owned()?);
            self.closer.run(move || {
                // The bytes are there, and nothing else reads them.
                let _ = io::copy(&mut socket.take(peeked.length as u64), &mut io::sink());
            });
            return Ok(peeked);
        }
        let (read, _) = rustix::io::read(socket, &mut room[..peeked.length])?;
        Ok(Peeked { length: read.len(), ..peeked })
    }
}

struct Peeked {
    length: usize,
    has_descriptors: bool,
}

/// Fills the start of `room`. Since the bytes stay queued, so do their descriptors.
fn peek(socket: BorrowedFd<'_>, room: &mut [MaybeUninit<u8>]) -> io::Result<Peeked> {
    let mut vector = libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() };
    // SAFETY: it consists of integers and pointers, for which zero means none.
    let mut message: libc::msghdr = unsafe { std::mem::zeroed() };
    (message.msg_iov, message.msg_iovlen) = (&raw mut vector, 1);
    // SAFETY: the only buffer that the message names is `room`, with its true length.
    let length = unsafe { libc::recvmsg(socket.as_raw_fd(), &raw mut message, libc::MSG_PEEK) };
    let length = usize::try_from(length).map_err(|_| io::Error::last_os_error())?;
    Ok(Peeked { length, has_descriptors: message.msg_flags & libc::MSG_CTRUNC != 0 })
}

impl AsyncRead for GuardedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.awaits_closer {
            ready!(self.closer.poll_idle(cx));
            self.awaits_closer = false;
        }
        // SAFETY: only the kernel writes there, and what it writes is initialised.
        let room = unsafe { buffer.unfilled_mut() };
        let Peeked { length, has_descriptors } = loop {
            let mut readiness = ready!(self.inner().poll_read_ready(cx))?;
            if let Ok(received) = readiness.try_io(|_| self.receive(room)) {
                let received = received?;
                // That spares each request the system call which would find nothing more.
                if (1..room.len()).contains(&received.length)
                    && !received.has_descriptors
                    && !self.has_had_urgent_data()
                {
                    readiness.clear_ready();
                }
                break received;
            }
        };
        self.awaits_closer = has_descriptors;
        // SAFETY: the kernel has filled that much of `room`.
        unsafe { buffer.assume_init(length) };
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

/// It must be the task that reads it which writes it.
impl AsyncWrite for GuardedStream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let send =
            |stream: &AsyncFd<_>| SockRef::from(stream).send_vectored_with_flags(slices, libc::MSG_NOSIGNAL);
        let watched = self.watches_room > 0;
        let sent = match watched {
            false => match send(self.inner()) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
                sent => Poll::Ready(sent),
            },
            true => loop {
                let Poll::Ready(mut room) = self.inner().poll_write_ready(cx)? else { break Poll::Pending };
                if let Ok(sent) = room.try_io(send) {
                    break Poll::Ready(sent);
                }
            },
        };
        self.watches_room =
            if sent.is_pending() { WRITES_WATCHED } else { self.watches_room.saturating_sub(1) };
        if watched != (self.watches_room > 0) {
            self.register_here()?;
            // The new registration knows of no wait, for reading or for writing.
            cx.waker().wake_by_ref();
        }
        sent
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(self.inner().get_ref().shutdown(Shutdown::Write))
    }
}

impl AsFd for GuardedStream {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.inner().as_fd()
    }
}

impl AsRawFd for GuardedStream {
    fn as_raw_fd(&self) -> RawFd {
        self.inner().as_raw_fd()
    }
}

impl Drop for GuardedStream {
    fn drop(&mut self) {
        let Some(stream) = self.stream.take().map(AsyncFd::into_inner) else { return };
        // After this nothing more can arrive, and every descriptor comes with a byte.
        let is_shut = SockRef::from(&stream).shutdown(Shutdown::Both).is_ok();
        if !is_shut || rustix::io::ioctl_fionread(&stream) != Ok(0) {
            self.closer.close(stream);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn room_is_watched_for_only_after_a_write_has_waited() {
        let (ours, mut theirs) = blocking::UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        let mut ours = GuardedStream::new(ours, &Closer::default()).unwrap();
        let mut sent = 0;
        while let Poll::Ready(count) =
            poll_fn(|cx| Poll::Ready(Pin::new(&mut ours).poll_write(cx, &[0; 4096]))).await
        {
            assert_eq!(ours.watches_room, 0);
            sent += count.unwrap();
        }
        let reading = async { theirs.read_exact(&mut vec![0; sent]).unwrap() };
        tokio::join!(ours.write_u8(1), reading).0.unwrap();
        for _ in 0..WRITES_WATCHED {
            ours.write_u8(1).await.unwrap();
        }
        assert_eq!(ours.watches_room, 0);
        let request = async { theirs.write_all(&[7]).unwrap() };
        assert_eq!(tokio::join!(ours.read_u8(), request).0.unwrap(), 7);
    }
}
