//! An authenticated connection: moves its lanes' bytes between a socket and memory, a bounded step at a time.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::Channel;
use super::segment::{Demultiplexer, Piece};
use super::streams::Streams;
use super::tcp::{self, Delivery};

/// The most that is read or written before other tasks get a turn: about 100 µs of work.
pub const STEP_SIZE: usize = 256 << 10;

thread_local! {
    /// Emptied before each step ends, so all connections share it and an idle one holds no buffer.
    static CIPHERTEXT: RefCell<Box<[u8]>> = RefCell::new(vec![0; STEP_SIZE].into());
}

pub struct Wire {
    socket: TcpStream,
    tls: rustls::Connection,
    segments: Demultiplexer,
    /// Something was sent that the peer's kernel isn't known to have.
    undelivered: bool,
}

impl Wire {
    pub fn new(socket: TcpStream, mut tls: rustls::Connection, channel: Channel) -> io::Result<Self> {
        tcp::prepare_for_calls(&socket, channel)?;
        // `send` encrypts one step at a time, which is limit enough.
        tls.set_buffer_limit(None);
        Ok(Self { socket, tls, segments: Demultiplexer::new(channel), undelivered: false })
    }

    /// Writes one step, in one system call, and says how many bytes left. Wakes the task when there is more to do.
    pub fn send(&mut self, context: &mut Context, streams: &mut Streams) -> io::Result<usize> {
        if !self.tls.wants_write() {
            streams.write_step(context, &mut self.tls.writer())?;
            if !self.tls.wants_write() {
                return Ok(0);
            }
        } else {
            streams.forget_turn();
        }
        self.undelivered = true;
        match self.tls.write_tls(&mut Sink { socket: &mut self.socket, context }) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            Ok(sent) if self.tls.wants_write() || streams.has_more() => {
                context.waker().wake_by_ref();
                Ok(sent)
            }
            outcome => outcome,
        }
    }

    /// Reads one step, and delivers what it brings. Wakes the task when there is more to do.
    pub fn receive(
        &mut self,
        context: &mut Context,
        mut deliver: impl FnMut(&Context, Piece) -> io::Result<()>,
    ) -> io::Result<()> {
        // The first request can arrive along with the end of the handshake.
        self.decode(context, &mut deliver)?;
        CIPHERTEXT.with_borrow_mut(|buffer| {
            let mut buffer = ReadBuf::new(buffer);
            if Pin::new(&mut self.socket).poll_read(context, &mut buffer)?.is_pending() {
                return Ok(());
            }
            let mut ciphertext = buffer.filled();
            loop {
                if self.tls.read_tls(&mut ciphertext)? == 0 {
                    return Err(ErrorKind::UnexpectedEof.into());
                }
                self.tls.process_new_packets().map_err(io::Error::other)?;
                self.decode(context, &mut deliver)?;
                if ciphertext.is_empty() {
                    break;
                }
            }
            // Rustls shrinks its record buffer only as a read begins, so begin one that brings nothing.
            let _ = self.tls.read_tls(&mut NothingYet);
            // After a short read tokio knows that the socket is empty, so this makes no system call.
            if self.socket.poll_read_ready(context).is_ready() {
                context.waker().wake_by_ref();
            }
            Ok(())
        })
    }

    fn decode(
        &mut self,
        context: &Context,
        deliver: &mut impl FnMut(&Context, Piece) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut reader = self.tls.reader();
        loop {
            let mut plaintext = match reader.fill_buf() {
                Ok([]) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                outcome => outcome?,
            };
            let length = plaintext.len();
            while let Some(piece) = self.segments.next(&mut plaintext).map_err(io::Error::other)? {
                deliver(context, piece)?;
            }
            reader.consume(length);
        }
    }

    pub fn needs_inspection(&self) -> bool {
        self.undelivered
    }

    /// Fails if the path has died. To be called at every tick, for as long as it is needed.
    pub fn inspect(&mut self) -> io::Result<()> {
        if !self.undelivered {
            return Ok(());
        }
        match tcp::delivery(&self.socket)? {
            Delivery::Dead => return Err(ErrorKind::TimedOut.into()),
            Delivery::UnderWay => {}
            Delivery::Complete => self.undelivered = false,
        }
        Ok(())
    }
}

struct NothingYet;

impl io::Read for NothingYet {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

/// Lets rustls write straight to the socket.
struct Sink<'a, 'b> {
    socket: &'a mut TcpStream,
    context: &'a mut Context<'b>,
}

impl io::Write for Sink<'_, '_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let socket = Pin::new(&mut *self.socket);
        let outcome = match slices {
            // `send` skips the file layer that `writev` goes through.
            [only] => socket.poll_write(self.context, only),
            _ => socket.poll_write_vectored(self.context, slices),
        };
        match outcome {
            Poll::Ready(outcome) => outcome,
            Poll::Pending => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
