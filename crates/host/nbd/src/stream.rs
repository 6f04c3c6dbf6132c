//! Streams that can move to the thread that serves their disk.

use std::io::{self, IoSlice};
use std::os::fd::{AsRawFd, RawFd};
use std::pin::Pin;
use std::task::{Context, Poll};

use kelpie_event_loop::GuardedStream;
use tokio::io::{AsyncRead, AsyncWrite, BufWriter, DuplexStream, Join, ReadBuf};
use tokio::net::TcpStream;
use tokio_openssl::SslStream;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    /// Has this thread's event loop watch it. Otherwise each request would first wake the thread that accepted it.
    /// Its descriptor stays the same. If this fails, it can only be dropped.
    fn register_here(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// The socket to which it writes at once, and unchanged, whatever it is given. Another thread can then do that.
    fn plain_socket(&self) -> Option<RawFd> {
        None
    }
}

impl Stream for DuplexStream {}

impl<R: AsyncRead + Unpin + Send + 'static, W: AsyncWrite + Unpin + Send + 'static> Stream for Join<R, W> {}

impl Stream for GuardedStream {
    fn register_here(&mut self) -> io::Result<()> {
        Self::register_here(self)
    }

    fn plain_socket(&self) -> Option<RawFd> {
        Some(self.as_raw_fd())
    }
}

impl<S: Stream> Stream for BufWriter<SslStream<S>> {
    fn register_here(&mut self) -> io::Result<()> {
        self.get_mut().get_mut().register_here()
    }
}

/// Tokio's can change event loops only by value, which it can't be had by under TLS.
pub struct Tcp(Option<TcpStream>);

const LOST: &str = "a stream that could not be registered is only dropped";

impl Tcp {
    pub fn new(stream: TcpStream) -> Self {
        Self(Some(stream))
    }

    fn pinned(&mut self) -> Pin<&mut TcpStream> {
        Pin::new(self.0.as_mut().expect(LOST))
    }
}

impl Stream for Tcp {
    fn register_here(&mut self) -> io::Result<()> {
        self.0 = Some(TcpStream::from_std(self.0.take().expect(LOST).into_std()?)?);
        Ok(())
    }

    fn plain_socket(&self) -> Option<RawFd> {
        Some(self.as_raw_fd())
    }
}

impl AsRawFd for Tcp {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_ref().expect(LOST).as_raw_fd()
    }
}

impl AsyncRead for Tcp {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.pinned().poll_read(cx, into)
    }
}

impl AsyncWrite for Tcp {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.pinned().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.pinned().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.pinned().poll_shutdown(cx)
    }
}
