//! One disk's connection to its server, by either of the ways that a VM has.

mod nbd;
mod vhost;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use crate::Fault;
use crate::block::{BLOCK_SIZE, Stamp};
use crate::uri::{Server, Uri};

const UNASKED: Fault = Fault::Protocol("a reply to no request");

pub enum Command {
    Read(Range<u64>),
    Write { blocks: Range<u64>, stamp: Stamp, fua: bool },
    Trim(Range<u64>),
    Flush,
}

/// A step of a successful answer. A read's blocks come in order, before its end.
pub enum Part<'a> {
    Block { cookie: usize, data: Cow<'a, [u8]> },
    End { cookie: usize },
}

/// What a server said of a disk when it was opened.
#[derive(Clone, Copy)]
pub struct Device {
    pub size: u64,
    pub has_fua: bool,
    pub has_trim: bool,
}

pub struct Link {
    /// The unit of its commands' addresses, each of which has a stamp of its own.
    pub block_size: usize,
    pub device: Device,
    unsent: Unsent,
    transport: Transport,
}

/// Each with its cookie.
type Unsent = VecDeque<(usize, Command)>;

enum Transport {
    Nbd(nbd::Socket),
    Vhost(vhost::Ring),
}

impl Link {
    /// Blocks until the disk is open.
    pub fn connect(uri: &Uri, block_size: usize, patience: Duration) -> Result<Self, Fault> {
        let over_nbd = |(socket, device)| (Transport::Nbd(socket), device);
        let (transport, device) = match &uri.server {
            Server::Tcp(address) => over_nbd(nbd::Socket::tcp(address, &uri.export, patience)?),
            Server::Unix(path) => over_nbd(nbd::Socket::unix(path, &uri.export, patience)?),
            Server::Vhost(path) => {
                let (ring, device) = vhost::Ring::connect(path, patience)?;
                (Transport::Vhost(ring), device)
            }
        };
        Ok(Self { block_size, device, unsent: Unsent::new(), transport })
    }

    /// It is readable when there are answers, and writable when a link that was blocked may send again.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        match &self.transport {
            Transport::Nbd(socket) => socket.descriptor(),
            Transport::Vhost(ring) => ring.descriptor(),
        }
    }

    /// Cookies are small, and one is used again only after its answer.
    pub fn queue(&mut self, cookie: usize, command: Command) {
        self.unsent.push_back((cookie, command));
    }

    pub fn is_blocked(&self) -> bool {
        matches!(&self.transport, Transport::Nbd(socket) if socket.is_blocked())
    }

    /// Sends until nothing is queued or the link is blocked. `scratch` is shared by a thread's links.
    pub fn send(&mut self, scratch: &mut Vec<u8>) -> Result<(), Fault> {
        match &mut self.transport {
            Transport::Nbd(socket) => socket.send(&mut self.unsent, self.block_size, scratch),
            Transport::Vhost(ring) => ring.send(&mut self.unsent, self.block_size, scratch),
        }
    }

    /// Takes note of the answers that have come. What it returns is for [`Self::next_part`].
    pub fn receive<'a>(&mut self, buffer: &'a mut [u8]) -> Result<&'a [u8], Fault> {
        match &mut self.transport {
            Transport::Nbd(socket) => socket.receive(buffer),
            Transport::Vhost(ring) => ring.receive().map(|()| &[][..]),
        }
    }

    /// Gives `None` once all that was received has been gone through.
    pub fn next_part<'a, 'input: 'a>(
        &'a mut self,
        input: &mut &'input [u8],
    ) -> Result<Option<Part<'a>>, Fault> {
        match &mut self.transport {
            Transport::Nbd(socket) => socket.next_part(input, self.block_size),
            Transport::Vhost(ring) => ring.next_part(self.block_size),
        }
    }

    pub fn disconnect(self) {
        if let Transport::Nbd(socket) = self.transport {
            socket.disconnect();
        }
    }
}

/// How many blocks the answer to each request in flight has yet to bring, by cookie.
#[derive(Default)]
struct Awaited(Vec<Option<u64>>);

impl Awaited {
    fn insert(&mut self, cookie: usize, command: &Command) {
        self.0.resize(self.0.len().max(cookie + 1), None);
        self.0[cookie] =
            Some(if let Command::Read(blocks) = command { blocks.end - blocks.start } else { 0 });
    }

    fn remove(&mut self, cookie: usize) -> Result<u64, Fault> {
        self.0.get_mut(cookie).and_then(Option::take).ok_or(UNASKED)
    }
}

/// Adds a write's data to `out`.
fn make_data(blocks: Range<u64>, stamp: Stamp, block_size: usize, out: &mut Vec<u8>) {
    // Copying from here is quicker than zeroing `out` first, which would take a second pass over a long write.
    let data = &mut [0; BLOCK_SIZE][..block_size];
    out.reserve((blocks.end - blocks.start) as usize * block_size);
    for block in blocks {
        Stamp { block, ..stamp }.fill(data);
        out.extend_from_slice(data);
    }
}
