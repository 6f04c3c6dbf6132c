//! Having another thread send long replies, while the connection's own has no time to spare.
//!
//! The kernel's copy of a read's data, and waking the client, are half of what a large read costs its gateway.

use std::io::{self, ErrorKind, IoSlice};
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::Class;
use kelpie_event_loop::offload;
use kelpie_event_loop::thread_pool::Outcome;
use socket2::SockRef;

/// It must be dropped before its socket is closed.
pub struct Courier {
    /// Locked for each write, and emptied at the end, so that none reaches the descriptor's next owner. With a duplicate,
    /// the pool might have to close the socket, which a VM can make slow.
    socket: Arc<Mutex<Option<RawFd>>>,
    errand: Option<Errand>,
}

struct Errand {
    bytes: usize,
    sent: Outcome<io::Result<usize>>,
}

/// What came of one write.
pub struct Delivery {
    pub bytes: usize,
    pub has_filled_socket: bool,
}

impl Courier {
    /// The socket must not block.
    pub fn new(socket: RawFd) -> Self {
        Self { socket: Arc::new(Mutex::new(Some(socket))), errand: None }
    }

    /// How many bytes may have reached the socket without its having said so.
    pub fn bytes_under_way(&self) -> usize {
        self.errand.as_ref().map_or(0, |errand| errand.bytes)
    }

    /// Makes one write. Nothing else may be written until [`poll`](Self::poll) has told of it.
    pub fn send(&mut self, parts: Vec<Bytes>) {
        assert!(self.errand.is_none(), "two writes at once could pass each other");
        let (socket, bytes) = (self.socket.clone(), parts.iter().map(Bytes::len).sum());
        let sent = offload::run(Class::Guest, move || {
            let socket = socket.lock().expect("nothing panics under this lock");
            let Some(descriptor) = *socket else { return Ok(0) };
            // SAFETY: the socket is open until the courier has been dropped, which waits for the lock.
            let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
            let slices: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
            match SockRef::from(&descriptor).send_vectored_with_flags(&slices, libc::MSG_NOSIGNAL) {
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(0),
                sent => sent,
            }
        });
        self.errand = Some(Errand { bytes, sent });
    }

    /// `None` if there is no write to tell of.
    pub fn poll(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Option<Delivery>>> {
        let Some(errand) = &mut self.errand else { return Poll::Ready(Ok(None)) };
        let (sent, given) = (ready!(errand.sent.poll_unpin(cx)), errand.bytes);
        self.errand = None;
        Poll::Ready(sent.map(|bytes| Some(Delivery { bytes, has_filled_socket: bytes < given })))
    }
}

impl Drop for Courier {
    fn drop(&mut self) {
        self.socket.lock().expect("nothing panics under this lock").take();
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::io::Read;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[tokio::test]
    async fn it_tells_exactly_how_much_a_socket_took_and_counts_the_most_until_then() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        let (mut courier, data) =
            (Courier::new(ours.as_raw_fd()), Bytes::from_iter((0..16 << 20).map(|at| (at % 251) as u8)));
        courier.send(vec![data.slice(..28), data.slice(28..)]);
        assert_eq!(courier.bytes_under_way(), data.len());
        let first = poll_fn(|cx| courier.poll(cx)).await.unwrap().unwrap();
        assert!(first.has_filled_socket && first.bytes > 0 && courier.bytes_under_way() == 0);
        courier.send(vec![data.slice(first.bytes..)]);
        let second = poll_fn(|cx| courier.poll(cx)).await.unwrap().unwrap();
        drop((courier, ours));
        let mut received = Vec::new();
        theirs.read_to_end(&mut received).unwrap();
        assert!(received == data[..first.bytes + second.bytes]);
    }
}
