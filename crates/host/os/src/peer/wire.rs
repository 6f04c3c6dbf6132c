//! An authenticated connection: moves its lanes' bytes between a socket and memory, a bounded step at a time.

use std::cell::RefCell;
use std::io::{self, ErrorKind};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use futures::FutureExt;
use kelpie_env::{Class, Lane, poll_again_later};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

use super::Channel;
use super::frame::Decoder;
use super::handshake::Session;
use super::record::{Opener, RECORD_SIZE_MAX};
use super::segment::{Demultiplexer, Piece};
use super::streams::Streams;
use super::tcp::{self, Delivery};
use super::writer::Writer;
use crate::offload;
use crate::thread_pool::Outcome;

/// The most that is read or written before other tasks get a turn: about 60 µs of work.
pub const STEP_SIZE: usize = 256 << 10;

/// A record this long is probably from the middle of a long message, and is then decrypted straight into that.
const UNCOPIED_SIZE_MIN: usize = 8 << 10;

thread_local! {
    /// Emptied before each step ends, so it stays in the core's cache, and an idle connection holds no buffer.
    static RECORDS: RefCell<Box<[u8]>> = RefCell::new(vec![0; RECORD_SIZE_MAX + STEP_SIZE].into());
}

/// Whoever takes what arrives on a connection.
pub trait Recipient {
    fn receive(&mut self, context: &Context, piece: Piece) -> io::Result<()>;

    /// The one that would be given the lane's next bytes, unless they would have to wait.
    fn decoder(&mut self, context: &Context, lane: Lane) -> Option<&mut Decoder>;
}

pub struct Wire {
    socket: OwnedReadHalf,
    channel: Channel,
    opener: Opener,
    /// The start of a record whose end has yet to arrive.
    unfinished: Vec<u8>,
    segments: Demultiplexer,
    /// Unless it is offloaded.
    writer: Option<Box<Writer>>,
    offloaded: Option<Outcome<(Box<Writer>, io::Result<usize>)>>,
    /// Something was sent that the peer's kernel isn't known to have.
    undelivered: bool,
}

impl Wire {
    pub fn new(socket: TcpStream, session: Session, channel: Channel) -> io::Result<Self> {
        tcp::prepare_for_calls(&socket, channel)?;
        let (socket, write_half) = socket.into_split();
        Ok(Self {
            socket,
            channel,
            opener: session.opener,
            unfinished: Vec::new(),
            segments: Demultiplexer::new(channel),
            writer: Some(Writer::new(write_half, session.sealer)),
            offloaded: None,
            undelivered: false,
        })
    }

    /// Writes one step, or has another thread write several. Says how many bytes have left since the last call,
    /// and wakes the task when there is more to do.
    pub fn send(&mut self, context: &mut Context, streams: &mut Streams) -> io::Result<usize> {
        let mut sent = self.take_writer_back(context)?;
        match self.writer.as_mut().filter(|writer| writer.unsent() == 0) {
            Some(writer) => streams.take_batch(context, &mut writer.plaintext),
            None => streams.forget_turn(),
        }
        let Some(writer) = self.writer.as_mut().filter(|writer| writer.unsent() > 0) else { return Ok(sent) };
        self.undelivered = true;
        if writer.poll_ready(context)?.is_pending() {
            return Ok(sent);
        }
        if offload::should_send(writer.unsent()) {
            self.offloaded = self.writer.take().map(|mut writer| {
                offload::run(self.channel.class(), || {
                    let sent = writer.write_all();
                    (writer, sent)
                })
            });
            // The next call asks to be woken by the outcome.
            context.waker().wake_by_ref();
        } else {
            sent += writer.write_step()?;
            if writer.unsent() > 0 || streams.has_more() {
                self.take_another_step(context);
            }
        }
        Ok(sent)
    }

    /// If another thread has finished with it. Says how many bytes that sent.
    fn take_writer_back(&mut self, context: &mut Context) -> io::Result<usize> {
        let outcome = self.offloaded.as_mut().map(|outcome| outcome.poll_unpin(context));
        let Some(Poll::Ready((writer, sent))) = outcome else { return Ok(0) };
        (self.writer, self.offloaded, self.undelivered) = (Some(writer), None, true);
        sent
    }

    /// Reads one step, and delivers what it brings. Wakes the task when there is more to do.
    pub fn receive(&mut self, context: &mut Context, recipient: &mut impl Recipient) -> io::Result<()> {
        if self.socket.as_ref().poll_read_ready(context)?.is_pending() {
            return Ok(());
        }
        RECORDS.with_borrow_mut(|buffer| {
            let (begun, room) = buffer.split_at_mut(self.unfinished.len());
            let mut room = ReadBuf::new(room);
            if Pin::new(&mut self.socket).poll_read(context, &mut room)?.is_pending() {
                return Ok(());
            }
            if room.filled().is_empty() {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            begun.copy_from_slice(&self.unfinished);
            let length = begun.len() + room.filled().len();
            let mut records = &mut buffer[..length];
            loop {
                if let Some(room) = Opener::room_needed(records).filter(|&room| room >= UNCOPIED_SIZE_MIN)
                    && let Channel::Dedicated(lane) = self.channel
                    && let Some(body) = recipient.decoder(context, lane).and_then(|it| it.body_beyond(room))
                {
                    // SAFETY: `open_into` has the cipher fill all of the room before it looks at any.
                    unsafe { body.fill_with(room, |room| self.opener.open_into(&mut records, room)) }
                        .map_err(io::Error::other)?;
                    continue;
                }
                let Some(mut plaintext) = self.opener.open(&mut records).map_err(io::Error::other)? else {
                    break;
                };
                while let Some(piece) = self.segments.next(&mut plaintext).map_err(io::Error::other)? {
                    recipient.receive(context, piece)?;
                }
            }
            self.unfinished = records.to_vec();
            // After a short read tokio knows that the socket is empty, so this makes no system call.
            if self.socket.as_ref().poll_read_ready(context).is_ready() {
                self.take_another_step(context);
            }
            Ok(())
        })
    }

    /// After a look at the other sockets. What no guest waits for also queues with the thread's other long work.
    fn take_another_step(&self, context: &mut Context) {
        match self.channel.class() {
            Class::Background => poll_again_later(context),
            Class::Urgent | Class::Guest => drop(pin!(tokio::task::yield_now()).poll(context)),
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
        match tcp::delivery(self.socket.as_ref())? {
            Delivery::Dead => return Err(ErrorKind::TimedOut.into()),
            Delivery::UnderWay => {}
            Delivery::Complete => {
                self.undelivered = false;
                self.writer.iter_mut().for_each(|writer| writer.shrink());
            }
        }
        Ok(())
    }
}
