//! An NBD connection's requests and replies as bytes. An idle one holds no buffer, and a write's data is
//! made only when the socket is about to take it, so thousands of disks cost little memory.

use std::borrow::Cow;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use kelpie_nbd_wire::client;
use kelpie_nbd_wire::handshake::ability;
use kelpie_nbd_wire::transmission::{self as wire, Request, SimpleReply};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, recv, send, sockopt};

use super::{Awaited, Command, Device, Part, Unsent, make_data};
use crate::Fault;

/// Requests are gathered into one send until it is this large.
const BATCH_SIZE: usize = 128 << 10;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Socket {
    socket: OwnedFd,
    /// A batch that the socket would not take all of, and how much it has taken.
    refused: Option<(Vec<u8>, usize)>,
    awaited: Awaited,
    /// The cookie of the reply that is arriving, and how many of its blocks are to come.
    arriving: Option<(usize, u64)>,
    /// The start of a header or block whose end has yet to come.
    partial: Vec<u8>,
}

/// The server speaks first, so only a probe can find out that its host has forgotten the connection.
fn connect(address: &str, patience: Duration) -> io::Result<TcpStream> {
    let stream = TcpStream::connect(address)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(patience))?;
    sockopt::set_tcp_keepidle(&stream, PROBE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(&stream, PROBE_INTERVAL)?;
    sockopt::set_socket_keepalive(&stream, true)?;
    Ok(stream)
}

impl Socket {
    pub fn tcp(address: &str, export: &str, patience: Duration) -> Result<(Self, Device), Fault> {
        let (socket, device) = Self::open(connect(address, patience)?, export)?;
        // From here on requests find that out, and a silent host is waited for.
        sockopt::set_socket_keepalive(&socket.socket, false).map_err(io::Error::from)?;
        Ok((socket, device))
    }

    pub fn unix(path: &Path, export: &str, patience: Duration) -> Result<(Self, Device), Fault> {
        let stream = UnixStream::connect(path)?;
        stream.set_read_timeout(Some(patience))?;
        Self::open(stream, export)
    }

    fn open(mut stream: impl Read + Write + Into<OwnedFd>, export: &str) -> Result<(Self, Device), Fault> {
        let (size, abilities) = client::open_with_abilities(&mut stream, export)?;
        let can = |ability| abilities & ability != 0;
        let (socket, awaited) = (stream.into(), Awaited::default());
        let socket = Self { socket, refused: None, awaited, arriving: None, partial: Vec::new() };
        Ok((socket, Device { size, has_fua: can(ability::FUA), has_trim: can(ability::TRIM) }))
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// Whether the socket was last found full.
    pub fn is_blocked(&self) -> bool {
        self.refused.is_some()
    }

    pub fn send(
        &mut self,
        unsent: &mut Unsent,
        block_size: usize,
        scratch: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        if let Some((bytes, sent)) = &mut self.refused {
            *sent += send_some(&self.socket, &bytes[*sent..])?;
            if *sent < bytes.len() {
                return Ok(());
            }
            // Its memory is warm, and may be the only buffer that the thread has.
            *scratch = std::mem::take(bytes);
            self.refused = None;
        }
        while !unsent.is_empty() && !self.is_blocked() {
            scratch.clear();
            while scratch.len() < BATCH_SIZE
                && let Some((cookie, command)) = unsent.pop_front()
            {
                self.awaited.insert(cookie, &command);
                encode(cookie, command, block_size, scratch);
            }
            let sent = send_some(&self.socket, scratch)?;
            self.refused = (sent < scratch.len()).then(|| (std::mem::take(scratch), sent));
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

    pub fn next_part<'a>(
        &mut self,
        input: &mut &'a [u8],
        block_size: usize,
    ) -> Result<Option<Part<'a>>, Fault> {
        if self.arriving.is_none() {
            self.arriving = self.take_header(input)?;
        }
        Ok(match self.arriving {
            None => None,
            Some((cookie, 0)) => {
                self.arriving = None;
                Some(Part::End { cookie })
            }
            Some((cookie, blocks_left)) => self.take(input, block_size).map(|data| {
                self.arriving = Some((cookie, blocks_left - 1));
                Part::Block { cookie, data }
            }),
        })
    }

    /// Takes the next `length` bytes of the stream, or keeps all of `input` if that isn't enough.
    fn take<'a>(&mut self, input: &mut &'a [u8], length: usize) -> Option<Cow<'a, [u8]>> {
        let (head, rest) = input.split_at(input.len().min(length - self.partial.len()));
        *input = rest;
        if head.len() == length {
            return Some(head.into());
        }
        self.partial.extend_from_slice(head);
        (self.partial.len() == length).then(|| std::mem::take(&mut self.partial).into())
    }

    /// Takes the header of a successful reply. Returns its cookie, and how many blocks follow.
    fn take_header(&mut self, input: &mut &[u8]) -> Result<Option<(usize, u64)>, Fault> {
        let Some(header) = self.take(input, SimpleReply::SIZE) else { return Ok(None) };
        match SimpleReply::decode((*header).try_into().expect("a whole header was taken")) {
            Some(SimpleReply { errno: 0, cookie }) => {
                Ok(Some((cookie as usize, self.awaited.remove(cookie as usize)?)))
            }
            Some(SimpleReply { errno, .. }) => Err(Fault::Failed(errno)),
            None => Err(Fault::Protocol("a reply with the wrong magic number")),
        }
    }

    /// Only a courtesy: the socket is closed next.
    pub fn disconnect(self) {
        let farewell =
            Request { flags: 0, command: wire::Command::Disconnect, cookie: 0, offset: 0, length: 0 };
        if !self.is_blocked() {
            let _ = send_some(&self.socket, &farewell.encode());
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
        Command::Flush => (wire::Command::Flush, 0..0, None),
    };
    let offset = blocks.start * block_size as u64;
    let length = (blocks.end - blocks.start) as usize * block_size;
    out.extend(Request { flags, command, cookie: cookie as u64, offset, length: length as u32 }.encode());
    if let Some(stamp) = stamp {
        make_data(blocks, stamp, block_size, out);
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::os::fd::AsRawFd;

    use super::*;

    /// Bug 1381.
    #[test]
    fn a_connection_that_a_dying_server_forgot_is_found_out() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, seconds) = (listener.local_addr().unwrap(), 600i32);
        // The kernel then leaves each connection half made, as it is for a moment otherwise.
        let (option, value) = (libc::TCP_DEFER_ACCEPT, (&raw const seconds).cast());
        // SAFETY: the socket is open, and `value` points to the four bytes that the option takes.
        assert_eq!(unsafe { libc::setsockopt(listener.as_raw_fd(), libc::IPPROTO_TCP, option, value, 4) }, 0);
        let stream = connect(&address.to_string(), Duration::from_secs(20)).unwrap();
        drop(listener);
        let error = (&stream).read(&mut [0]).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionReset);
    }
}
