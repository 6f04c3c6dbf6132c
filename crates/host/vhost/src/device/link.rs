//! The relay's end of one connection from its node. No call here waits.
//!
//! Writes go from the guest's memory straight into the socket. So do long reads, the other way. Short ones are copied
//! from a buffer, since one call then brings many.

use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};

use kelpie_nbd_wire::transmission::{Command, Request as Header, SimpleReply};
use rustix::io::Errno;
use vm_memory::{Bytes, GuestAddress, GuestMemoryBackend};

use super::requests::{Cookie, Requests};
use crate::memory::Memory;
use crate::wire::{GREETING_SIZE, Garbled, Verdict};

const BUFFER_SIZE: usize = 64 << 10;
/// Linux takes no more in one call.
const VECTORS_MAX: usize = 1024;
const REQUESTS_PER_CALL: usize = 128;
/// About what the socket takes at once, so that little is described to the kernel in vain.
const BYTES_PER_CALL: usize = 512 << 10;

pub enum Broken {
    /// The node has closed it, or said something senseless. Another will come.
    Link,
    /// A request's buffer is no longer there.
    Memory,
}

impl From<Garbled> for Broken {
    fn from(_: Garbled) -> Self {
        Self::Link
    }
}

pub enum Event {
    Verdict(Verdict),
    /// Its data is in the guest's memory by now.
    Read(Cookie),
    /// With the disk's [`crate::wire::Version::writes`].
    Changed(Cookie, u64),
    Failed(Cookie),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Expecting {
    Greeting,
    Verdict,
    Reply,
    /// This much of the read's data has come.
    Data(Cookie, usize),
}

pub struct Link {
    pub socket: OwnedFd,
    /// What its hello said.
    pub writer: u64,
    expecting: Expecting,
    buffer: Box<[u8]>,
    unread: Range<usize>,
    /// Of the first unsent request.
    bytes_sent: usize,
    /// Filled afresh for each call.
    vectors: Vec<libc::iovec>,
}

impl Link {
    pub fn new(socket: OwnedFd, writer: u64) -> Self {
        Self {
            socket,
            writer,
            expecting: Expecting::Greeting,
            buffer: vec![0; BUFFER_SIZE].into(),
            unread: 0..0,
            bytes_sent: 0,
            vectors: Vec::new(),
        }
    }

    pub fn is_open(&self) -> bool {
        !matches!(self.expecting, Expecting::Greeting | Expecting::Verdict)
    }

    /// Says whether all that was unsent has gone. Otherwise the socket is full.
    pub fn send(&mut self, requests: &mut Requests, memory: &Memory) -> Result<bool, Broken> {
        while requests.unsent().next().is_some() {
            let mut headers = [[0; Header::SIZE]; REQUESTS_PER_CALL];
            let (mut skip, mut offered) = (self.bytes_sent, 0);
            self.vectors.clear();
            for (cookie, header) in requests.unsent().zip(&mut headers) {
                *header = requests[cookie].header(cookie);
                let (buffers, size) = requests[cookie].data(Command::Write);
                let (rest, data_sent) =
                    (&mut header[skip.min(Header::SIZE)..], skip.saturating_sub(Header::SIZE));
                self.vectors.push(libc::iovec { iov_base: rest.as_mut_ptr().cast(), iov_len: rest.len() });
                self.describe(memory, buffers.stretches(data_sent, size - data_sent))?;
                offered += Header::SIZE + size - std::mem::take(&mut skip);
                if offered >= BYTES_PER_CALL || self.vectors.len() >= VECTORS_MAX {
                    break;
                }
            }
            // SAFETY: each vector is part of `headers`, or of guest memory that `memory` keeps mapped.
            let sent = self.call(|socket, message| unsafe {
                libc::sendmsg(socket, message, libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL)
            });
            let Some(sent) = sent? else { return Ok(false) };
            self.bytes_sent += sent;
            let first_size = |requests: &Requests| {
                requests.unsent().next().map(|cookie| Header::SIZE + requests[cookie].data(Command::Write).1)
            };
            while let Some(size) = first_size(requests).filter(|&size| size <= self.bytes_sent) {
                self.bytes_sent -= size;
                requests.note_sent();
            }
        }
        Ok(true)
    }

    /// Makes one call, after which [`Self::next_event`] must be asked until it has none.
    pub fn receive(&mut self, requests: &Requests, memory: &Memory) -> Result<(), Broken> {
        self.buffer.copy_within(self.unread.clone(), 0);
        self.unread = 0..self.unread.len();
        self.vectors.clear();
        let (mut direct, mut room) = (0, self.unread.end..BUFFER_SIZE);
        if let Expecting::Data(cookie, done) = self.expecting {
            assert!(self.unread.is_empty(), "what had come of the data has been copied");
            let (buffers, size) = requests[cookie].data(Command::Read);
            self.describe(memory, buffers.stretches(done, size - done))?;
            direct = size - done;
            // The next read is probably long too, and can then go straight to its place.
            if size >= BUFFER_SIZE {
                room.end = SimpleReply::SIZE;
            }
        }
        let room = &mut self.buffer[room];
        self.vectors.push(libc::iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() });
        // SAFETY: each vector is part of the buffer, or of guest memory that is mapped and that no reference covers.
        let count =
            self.call(|socket, message| unsafe { libc::recvmsg(socket, message, libc::MSG_DONTWAIT) })?;
        let Some(count) = count else { return Ok(()) };
        if let Expecting::Data(_, done) = &mut self.expecting {
            *done += count.min(direct);
        }
        self.unread.end += count.saturating_sub(direct);
        if count == 0 { Err(Broken::Link) } else { Ok(()) }
    }

    pub fn next_event(&mut self, requests: &Requests, memory: &Memory) -> Result<Option<Event>, Broken> {
        loop {
            let mut bytes = &self.buffer[self.unread.clone()];
            match self.expecting {
                Expecting::Greeting if bytes.len() < GREETING_SIZE => return Ok(None),
                Expecting::Greeting => {
                    self.unread.start += GREETING_SIZE;
                    self.expecting = Expecting::Verdict;
                }
                Expecting::Verdict => {
                    let Some((size, verdict)) = Verdict::decode(bytes)? else { return Ok(None) };
                    self.unread.start += size;
                    if let Some(Verdict::Opened(_)) = verdict {
                        self.expecting = Expecting::Reply;
                    }
                    if verdict.is_some() {
                        return Ok(verdict.map(Event::Verdict));
                    }
                }
                Expecting::Reply => {
                    let Some(header) = bytes.first_chunk() else { return Ok(None) };
                    let reply = SimpleReply::decode(header).ok_or(Broken::Link)?;
                    let cookie = (reply.cookie % (1 << Header::RELAY_COOKIE_BITS)) as Cookie;
                    let is_success = reply.errno == 0;
                    if !requests.is_sent(cookie) {
                        return Err(Broken::Link);
                    }
                    if is_success && requests[cookie].is_change() {
                        let Some(&writes) = bytes[SimpleReply::SIZE..].first_chunk() else { return Ok(None) };
                        self.unread.start += SimpleReply::SIZE + writes.len();
                        return Ok(Some(Event::Changed(cookie, u64::from_be_bytes(writes))));
                    }
                    self.unread.start += SimpleReply::SIZE;
                    if !is_success {
                        return Ok(Some(Event::Failed(cookie)));
                    }
                    self.expecting = Expecting::Data(cookie, 0);
                }
                Expecting::Data(cookie, done) => {
                    let (buffers, size) = requests[cookie].data(Command::Read);
                    let count = bytes.len().min(size - done);
                    for (address, length) in buffers.stretches(done, count) {
                        let part = bytes.split_off(..length).expect("that much has come");
                        memory.guest.write_slice(part, address).map_err(|_| Broken::Memory)?;
                    }
                    self.unread.start += count;
                    let is_whole = done + count == size;
                    self.expecting =
                        if is_whole { Expecting::Reply } else { Expecting::Data(cookie, done + count) };
                    return Ok(is_whole.then_some(Event::Read(cookie)));
                }
            }
        }
    }

    fn describe(
        &mut self,
        memory: &Memory,
        stretches: impl Iterator<Item = (GuestAddress, usize)>,
    ) -> Result<(), Broken> {
        for slice in stretches.flat_map(|(address, length)| memory.guest.get_slices(address, length)) {
            let slice = slice.map_err(|_| Broken::Memory)?;
            self.vectors
                .push(libc::iovec { iov_base: slice.ptr_guard_mut().as_ptr().cast(), iov_len: slice.len() });
        }
        Ok(())
    }

    /// How many of the vectors' bytes were moved. `None` if the call would have had to wait.
    fn call(&mut self, call: impl Fn(i32, &mut libc::msghdr) -> isize) -> Result<Option<usize>, Broken> {
        // SAFETY: it consists of integers and pointers, for which zero means none.
        let mut message: libc::msghdr = unsafe { std::mem::zeroed() };
        (message.msg_iov, message.msg_iovlen) =
            (self.vectors.as_mut_ptr(), self.vectors.len().min(VECTORS_MAX));
        usize::try_from(call(self.socket.as_raw_fd(), &mut message)).map(Some).or_else(|_| {
            match Errno::from_io_error(&io::Error::last_os_error()) {
                Some(Errno::AGAIN) => Ok(None),
                Some(Errno::FAULT) => Err(Broken::Memory),
                _ => Err(Broken::Link),
            }
        })
    }
}
