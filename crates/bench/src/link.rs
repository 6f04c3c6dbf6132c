//! One connection's requests and replies as bytes. An idle link holds no buffer, and a write's data is
//! made only when the socket is about to take it, so thousands of disks cost little memory.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::net::TcpStream;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use kelpie_nbd_wire::client;
use kelpie_nbd_wire::transmission::{self as wire, Request, SimpleReply};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send};

use crate::Fault;
use crate::block::Stamp;
use crate::uri::{Server, Uri};

/// Requests are gathered into one send until it is this large.
const BATCH_SIZE: usize = 128 << 10;

pub enum Command {
    Read(Range<u64>),
    Write { blocks: Range<u64>, stamp: Stamp, fua: bool },
    Trim(Range<u64>),
    Flush,
    Disconnect,
}

pub struct Link {
    /// The unit of its commands' addresses, each of which has a stamp of its own.
    pub block_size: usize,
    /// As the server gave them in the handshake.
    pub abilities: u16,
    socket: OwnedFd,
    unsent: VecDeque<(usize, Command)>,
    /// What the socket would not take, and how much of that it has taken since.
    refused: Option<(Vec<u8>, usize)>,
    /// The start of a reply or block whose end has yet to come.
    partial: Vec<u8>,
}

impl Link {
    /// Blocks until the export is open, and also returns its size.
    pub fn connect(uri: &Uri, block_size: usize, patience: Duration) -> Result<(Self, u64), Fault> {
        let ((size, abilities), socket) = match &uri.server {
            Server::Tcp(address) => {
                let mut stream = TcpStream::connect(address)?;
                stream.set_nodelay(true)?;
                stream.set_read_timeout(Some(patience))?;
                (client::open_with_abilities(&mut stream, &uri.export)?, stream.into())
            }
            Server::Unix(path) => {
                let mut stream = UnixStream::connect(path)?;
                stream.set_read_timeout(Some(patience))?;
                (client::open_with_abilities(&mut stream, &uri.export)?, stream.into())
            }
        };
        let unsent = VecDeque::new();
        Ok((Self { block_size, abilities, socket, unsent, refused: None, partial: Vec::new() }, size))
    }

    pub fn socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    pub fn queue(&mut self, cookie: usize, command: Command) {
        self.unsent.push_back((cookie, command));
    }

    /// Whether the socket was last found full.
    pub fn is_blocked(&self) -> bool {
        self.refused.is_some()
    }

    /// Sends until nothing is queued or the socket is full. `scratch` is shared by a thread's links.
    pub fn send(&mut self, scratch: &mut Vec<u8>) -> Result<(), Fault> {
        if let Some((bytes, sent)) = &mut self.refused {
            *sent += send_some(&self.socket, &bytes[*sent..])?;
            if *sent < bytes.len() {
                return Ok(());
            }
            self.refused = None;
        }
        while !self.unsent.is_empty() && !self.is_blocked() {
            scratch.clear();
            while scratch.len() < BATCH_SIZE
                && let Some((cookie, command)) = self.unsent.pop_front()
            {
                encode(cookie, command, self.block_size, scratch);
            }
            let sent = send_some(&self.socket, scratch)?;
            self.refused = (sent < scratch.len()).then(|| (scratch[sent..].to_vec(), 0));
        }
        Ok(())
    }

    pub fn receive<'a>(&self, buffer: &'a mut [u8]) -> Result<&'a [u8], Fault> {
        match recv(&self.socket, &mut *buffer, RecvFlags::DONTWAIT) {
            Ok((0, _)) => Err(Fault::HungUp),
            Ok((length, _)) => Ok(&buffer[..length]),
            Err(Errno::AGAIN | Errno::INTR) => Ok(&[]),
            Err(errno) => Err(Fault::Io(errno.into())),
        }
    }

    /// Takes the next `length` bytes of the stream, or keeps all of `input` if that isn't enough.
    pub fn take<'a>(&mut self, input: &mut &'a [u8], length: usize) -> Option<Cow<'a, [u8]>> {
        let (head, rest) = input.split_at(input.len().min(length - self.partial.len()));
        *input = rest;
        if head.len() == length {
            return Some(head.into());
        }
        self.partial.extend_from_slice(head);
        (self.partial.len() == length).then(|| std::mem::take(&mut self.partial).into())
    }

    /// Takes the header of a successful reply, and returns its cookie.
    pub fn take_reply(&mut self, input: &mut &[u8]) -> Result<Option<usize>, Fault> {
        let Some(header) = self.take(input, SimpleReply::SIZE) else { return Ok(None) };
        match SimpleReply::decode((*header).try_into().expect("a whole header was taken")) {
            Some(SimpleReply { errno: 0, cookie }) => Ok(Some(cookie as usize)),
            Some(SimpleReply { errno, .. }) => Err(Fault::Failed(errno)),
            None => Err(Fault::Protocol("a reply with the wrong magic number")),
        }
    }
}

fn send_some(socket: &OwnedFd, bytes: &[u8]) -> Result<usize, Fault> {
    match send(socket, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL) {
        Err(Errno::AGAIN | Errno::INTR) => Ok(0),
        outcome => outcome.map_err(|errno| Fault::Io(errno.into())),
    }
}

fn encode(cookie: usize, command: Command, block_size: usize, out: &mut Vec<u8>) {
    let flags = if matches!(command, Command::Write { fua: true, .. }) { wire::flag::FUA } else { 0 };
    let (command, blocks, stamp) = match command {
        Command::Read(blocks) => (wire::Command::Read, blocks, None),
        Command::Write { blocks, stamp, .. } => (wire::Command::Write, blocks, Some(stamp)),
        Command::Trim(blocks) => (wire::Command::Trim, blocks, None),
        Command::Disconnect => (wire::Command::Disconnect, 0..0, None),
        Command::Flush => (wire::Command::Flush, 0..0, None),
    };
    let offset = blocks.start * block_size as u64;
    let length = (blocks.end - blocks.start) as usize * block_size;
    out.extend(Request { flags, command, cookie: cookie as u64, offset, length: length as u32 }.encode());
    if let Some(stamp) = stamp {
        let start = out.len();
        out.resize(start + length, 0);
        for (block, data) in blocks.zip(out[start..].chunks_exact_mut(block_size)) {
            Stamp { block, ..stamp }.fill(data);
        }
    }
}
