//! A small blocking NBD client, with simple replies. It will send whatever it is told to.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

pub use kelpie_nbd_wire::transmission::Command;
use kelpie_nbd_wire::transmission::{Request, SimpleReply, errno};

use super::{GIVE_UP, MIB};

pub const EPERM: Failure = Failure::Errno(errno::EPERM);
pub const EIO: Failure = Failure::Errno(errno::EIO);
pub const EINVAL: Failure = Failure::Errno(errno::EINVAL);
pub const ENOSPC: Failure = Failure::Errno(errno::ENOSPC);

#[derive(Debug, PartialEq, Eq)]
pub enum Failure {
    Errno(u32),
    HungUp,
}

impl From<io::Error> for Failure {
    /// Silence must never pass for a refusal.
    fn from(error: io::Error) -> Self {
        assert!(!matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut), "no reply came");
        Self::HungUp
    }
}

pub struct Client {
    pub stream: TcpStream,
    pub size: usize,
    next_cookie: u64,
    /// For each request in flight, how much data its reply has.
    in_flight: HashMap<u64, usize>,
}

impl Client {
    /// The error is the server's reason.
    pub fn connect(address: &str, export: &str) -> Result<Self, String> {
        let mut stream = TcpStream::connect(address).map_err(|error| error.to_string())?;
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(GIVE_UP)).and(stream.set_write_timeout(Some(GIVE_UP))).unwrap();
        let size = kelpie_nbd_wire::client::open(&mut stream, export).map_err(|error| error.to_string())?;
        Ok(Self::over(stream, size as usize))
    }

    pub fn connect_unix(path: &Path, export: &str) -> Result<Self, String> {
        let mut stream = UnixStream::connect(path).map_err(|error| error.to_string())?;
        stream.set_read_timeout(Some(GIVE_UP)).and(stream.set_write_timeout(Some(GIVE_UP))).unwrap();
        let size = kelpie_nbd_wire::client::open(&mut stream, export).map_err(|error| error.to_string())?;
        // From here on, only calls that any stream socket has are made.
        Ok(Self::over(OwnedFd::from(stream).into(), size as usize))
    }

    /// For a stream whose handshake is over.
    pub fn over(stream: TcpStream, size: usize) -> Self {
        Self { stream, size, next_cookie: 0, in_flight: HashMap::new() }
    }

    pub fn has_reply_within(&self, time: Duration) -> bool {
        self.stream.set_read_timeout(Some(time)).unwrap();
        let has_reply = self.stream.peek(&mut [0]).is_ok();
        self.stream.set_read_timeout(Some(GIVE_UP)).unwrap();
        has_reply
    }

    fn take(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.stream.read_exact(&mut bytes).map(|()| bytes)
    }

    /// Queues a request, and doesn't wait for its reply.
    pub fn send(
        &mut self,
        command: Command,
        offset: usize,
        length: usize,
        data: &[u8],
    ) -> Result<(), Failure> {
        self.submit(command, offset, length, data).map(drop)
    }

    /// The same, and gives its cookie.
    pub fn submit(
        &mut self,
        command: Command,
        offset: usize,
        length: usize,
        data: &[u8],
    ) -> Result<u64, Failure> {
        self.next_cookie += 1;
        self.in_flight.insert(self.next_cookie, if command == Command::Read { length } else { 0 });
        let (cookie, offset, length) = (self.next_cookie, offset as u64, length as u32);
        let header = Request { flags: 0, command, cookie, offset, length }.encode();
        self.stream.write_all(&[&header, data].concat())?;
        Ok(cookie)
    }

    /// The next reply, to whichever request.
    pub fn receive(&mut self) -> Result<Vec<u8>, Failure> {
        let header = self.take(SimpleReply::SIZE)?.try_into().unwrap();
        let reply = SimpleReply::decode(&header).expect("a reply has its magic number");
        let length = self.in_flight.remove(&reply.cookie).expect("a reply has a request");
        match reply.errno {
            0 => Ok(self.take(length)?),
            errno => Err(Failure::Errno(errno)),
        }
    }

    /// What became of every request in flight, by its cookie.
    pub fn receive_all(&mut self) -> HashMap<u64, Result<Vec<u8>, Failure>> {
        let mut outcomes = HashMap::new();
        while !self.in_flight.is_empty() {
            let mut awaited = self.in_flight.clone();
            let outcome = self.receive();
            if outcome == Err(Failure::HungUp) {
                outcomes.extend(self.in_flight.drain().map(|(cookie, _)| (cookie, Err(Failure::HungUp))));
            } else {
                awaited.retain(|cookie, _| !self.in_flight.contains_key(cookie));
                outcomes.extend(awaited.into_keys().zip([outcome]));
            }
        }
        outcomes
    }

    pub fn call(
        &mut self,
        command: Command,
        offset: usize,
        length: usize,
        data: &[u8],
    ) -> Result<Vec<u8>, Failure> {
        self.send(command, offset, length, data)?;
        self.receive()
    }

    pub fn read(&mut self, offset: usize, length: usize) -> Result<Vec<u8>, Failure> {
        self.call(Command::Read, offset, length, &[])
    }

    #[track_caller]
    pub fn read_all(&mut self) -> Vec<u8> {
        let mut contents = Vec::with_capacity(self.size);
        for offset in (0..self.size).step_by(MIB) {
            contents.extend(self.read(offset, MIB.min(self.size - offset)).expect("a read failed"));
        }
        contents
    }

    pub fn write(&mut self, offset: usize, data: &[u8]) -> Result<(), Failure> {
        let mut pieces = data.chunks(MIB).zip((offset..).step_by(MIB));
        pieces.try_for_each(|(piece, offset)| self.call(Command::Write, offset, piece.len(), piece).map(drop))
    }

    pub fn trim(&mut self, offset: usize, length: usize) -> Result<(), Failure> {
        self.call(Command::Trim, offset, length, &[]).map(drop)
    }

    pub fn flush(&mut self) -> Result<(), Failure> {
        self.call(Command::Flush, 0, 0, &[]).map(drop)
    }
}

/// Waits for the server to close its end, so that the next step of a test finds the disk free.
impl Drop for Client {
    fn drop(&mut self) {
        if !std::thread::panicking() && self.send(Command::Disconnect, 0, 0, &[]).is_ok() {
            let _ = io::copy(&mut self.stream, &mut io::sink());
        }
    }
}
