//! A small blocking NBD client, with simple replies. It will send whatever it is told to.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use super::{GIVE_UP, MIB};

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
const DISCONNECT: u16 = 2;
pub const FLUSH: u16 = 3;
pub const TRIM: u16 = 4;
pub const WRITE_ZEROES: u16 = 6;

pub const EPERM: Failure = Failure::Errno(1);
pub const EINVAL: Failure = Failure::Errno(22);
pub const ENOSPC: Failure = Failure::Errno(28);

const FIXED_NEWSTYLE_NO_ZEROES: u32 = 3;
const OPTION_GO: u32 = 7;
const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;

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
        let stream = TcpStream::connect(address).map_err(|error| error.to_string())?;
        stream.set_nodelay(true).unwrap();
        stream.set_read_timeout(Some(GIVE_UP)).and(stream.set_write_timeout(Some(GIVE_UP))).unwrap();
        let mut client = Self { stream, size: 0, next_cookie: 0, in_flight: HashMap::new() };
        client.negotiate(export).map_err(|error| error.to_string())?;
        Ok(client)
    }

    fn negotiate(&mut self, export: &str) -> io::Result<()> {
        assert!(self.take(18)?.starts_with(b"NBDMAGICIHAVEOPT"));
        let length = export.len() as u32;
        let [flags, go, total, length] =
            [FIXED_NEWSTYLE_NO_ZEROES, OPTION_GO, length + 6, length].map(u32::to_be_bytes);
        let option = [&flags[..], b"IHAVEOPT", &go, &total, &length, export.as_bytes(), &[0, 0]];
        self.stream.write_all(&option.concat())?;
        loop {
            let header = self.take(20)?;
            let body = self.take(word(&header[16..]) as usize)?;
            match word(&header[12..]) {
                REPLY_ACK => return Ok(()),
                REPLY_INFO if body.starts_with(&[0, 0]) => self.size = long(&body[2..]) as usize,
                REPLY_INFO => {}
                _ => return Err(io::Error::other(String::from_utf8_lossy(&body))),
            }
        }
    }

    fn take(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.stream.read_exact(&mut bytes).map(|()| bytes)
    }

    /// Queues a request, and doesn't wait for its reply.
    pub fn send(&mut self, command: u16, offset: usize, length: usize, data: &[u8]) -> Result<(), Failure> {
        self.next_cookie += 1;
        self.in_flight.insert(self.next_cookie, if command == READ { length } else { 0 });
        let [magic, command, length] = [REQUEST_MAGIC, command.into(), length as u32].map(u32::to_be_bytes);
        let [cookie, offset] = [self.next_cookie, offset as u64].map(u64::to_be_bytes);
        Ok(self.stream.write_all(&[&magic[..], &command, &cookie, &offset, &length, data].concat())?)
    }

    /// The next reply, to whichever request.
    pub fn receive(&mut self) -> Result<Vec<u8>, Failure> {
        let header = self.take(16)?;
        assert_eq!(word(&header), REPLY_MAGIC);
        let length = self.in_flight.remove(&long(&header[8..])).expect("a reply has a request");
        match word(&header[4..]) {
            0 => Ok(self.take(length)?),
            errno => Err(Failure::Errno(errno)),
        }
    }

    pub fn call(
        &mut self,
        command: u16,
        offset: usize,
        length: usize,
        data: &[u8],
    ) -> Result<Vec<u8>, Failure> {
        self.send(command, offset, length, data)?;
        self.receive()
    }

    pub fn read(&mut self, offset: usize, length: usize) -> Result<Vec<u8>, Failure> {
        self.call(READ, offset, length, &[])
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
        pieces.try_for_each(|(piece, offset)| self.call(WRITE, offset, piece.len(), piece).map(drop))
    }

    pub fn trim(&mut self, offset: usize, length: usize) -> Result<(), Failure> {
        self.call(TRIM, offset, length, &[]).map(drop)
    }

    pub fn flush(&mut self) -> Result<(), Failure> {
        self.call(FLUSH, 0, 0, &[]).map(drop)
    }
}

/// Waits for the server to close its end, so that the next step of a test finds the disk free.
impl Drop for Client {
    fn drop(&mut self) {
        if self.size > 0 && !std::thread::panicking() && self.send(DISCONNECT, 0, 0, &[]).is_ok() {
            let _ = io::copy(&mut self.stream, &mut io::sink());
        }
    }
}

fn word(bytes: &[u8]) -> u32 {
    u32::from_be_bytes(*bytes.first_chunk().unwrap())
}

fn long(bytes: &[u8]) -> u64 {
    u64::from_be_bytes(*bytes.first_chunk().unwrap())
}
