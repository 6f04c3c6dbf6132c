//! The sending half of a connection: encrypts the bytes that it is given, and writes them. Any thread may run it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::task::{Context, Poll};

use bytes::{Buf, Bytes};
use smallvec::SmallVec;
use tokio::net::tcp::OwnedWriteHalf;

use super::record::{HEADER_SIZE, PLAINTEXT_SIZE_MAX, RECORD_SIZE_MAX, Sealer};
use super::wire::STEP_SIZE;

thread_local! {
    /// Emptied before each step ends, so it stays in the core's cache, and an idle connection holds no buffer.
    static RECORDS: RefCell<Box<[u8]>> = RefCell::new(vec![0; STEP_SIZE + RECORD_SIZE_MAX].into());
}

/// Bytes that have left their queue, and are certain to be sent.
#[derive(Default)]
pub struct Plaintext {
    parts: VecDeque<Part>,
    /// Of the first part.
    consumed: usize,
    length: usize,
}

enum Part {
    Header(SmallVec<[u8; 16]>),
    Body(Bytes),
}

impl Plaintext {
    pub fn push_header(&mut self, header: &[u8]) {
        self.length += header.len();
        self.parts.push_back(Part::Header(SmallVec::from_slice(header)));
    }

    /// Even an empty part is kept until its turn, since it may own a reservation of memory for those before it.
    pub fn push(&mut self, bytes: Bytes) {
        self.length += bytes.len();
        self.parts.push_back(Part::Body(bytes));
    }

    /// Makes a record of as much as one takes, at the start of `buffer`, and gives its length.
    fn seal_record(&mut self, sealer: &mut Sealer, buffer: &mut [u8]) -> usize {
        if let Some(Part::Body(bytes)) = self.parts.front()
            && let Some(whole) = bytes[self.consumed..].get(..PLAINTEXT_SIZE_MAX)
        {
            let length = sealer.seal_from(whole, buffer);
            self.consumed += PLAINTEXT_SIZE_MAX;
            self.length -= PLAINTEXT_SIZE_MAX;
            // This lets go of the parts that have ended.
            self.drain_into(&mut []);
            return length;
        }
        let length = self.drain_into(&mut buffer[HEADER_SIZE..][..PLAINTEXT_SIZE_MAX]);
        sealer.seal(buffer, length)
    }

    /// Moves as much as fits, and says how much that was.
    pub fn drain_into(&mut self, buffer: &mut [u8]) -> usize {
        let mut filled = 0;
        while let Some(part) = self.parts.front() {
            let rest = match part {
                Part::Header(header) => &header[self.consumed..],
                Part::Body(bytes) => &bytes[self.consumed..],
            };
            let length = rest.len().min(buffer.len() - filled);
            buffer[filled..][..length].copy_from_slice(&rest[..length]);
            filled += length;
            self.consumed += length;
            if length < rest.len() {
                break;
            }
            self.parts.pop_front();
            self.consumed = 0;
        }
        self.length -= filled;
        filled
    }

    #[cfg(test)]
    pub fn into_vec(mut self) -> Vec<u8> {
        let mut bytes = vec![0; self.length];
        self.drain_into(&mut bytes);
        bytes
    }
}

pub struct Writer {
    socket: OwnedWriteHalf,
    sealer: Sealer,
    /// Records that the socket had no room for.
    refused: Bytes,
    pub plaintext: Plaintext,
}

impl Writer {
    pub fn new(socket: OwnedWriteHalf, sealer: Sealer) -> Box<Self> {
        Box::new(Self { socket, sealer, refused: Bytes::new(), plaintext: Plaintext::default() })
    }

    pub fn unsent(&self) -> usize {
        self.refused.len() + self.plaintext.length
    }

    pub fn poll_ready(&self, context: &mut Context) -> Poll<io::Result<()>> {
        self.socket.as_ref().poll_write_ready(context)
    }

    pub fn shrink(&mut self) {
        self.plaintext.parts.shrink_to_fit();
    }

    /// Writes until all has gone or the socket is full, and says how many bytes left.
    pub fn write_all(&mut self) -> io::Result<usize> {
        let mut sent = self.write_step()?;
        while self.refused.is_empty() && self.unsent() > 0 {
            sent += self.write_step()?;
        }
        Ok(sent)
    }

    /// Makes one system call, and says how many bytes left.
    pub fn write_step(&mut self) -> io::Result<usize> {
        if !self.refused.is_empty() {
            let sent = self.try_write(&self.refused)?;
            self.refused.advance(sent);
            if self.refused.is_empty() {
                self.refused = Bytes::new();
            }
            return Ok(sent);
        }
        RECORDS.with_borrow_mut(|records| {
            let mut end = self.sealer.update_key_if_due(records).map_err(io::Error::other)?;
            while end < STEP_SIZE && self.plaintext.length > 0 {
                end += self.plaintext.seal_record(&mut self.sealer, &mut records[end..]);
            }
            let sent = self.try_write(&records[..end])?;
            self.refused = Bytes::copy_from_slice(&records[sent..end]);
            Ok(sent)
        })
    }

    fn try_write(&self, records: &[u8]) -> io::Result<usize> {
        match self.socket.try_write(records) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(0),
            outcome => outcome,
        }
    }
}
