//! Requests and their replies, once an export is open.

use bytes::{Buf, BufMut};

const REQUEST_MAGIC: u32 = 0x2560_9513;
pub const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;

/// A structured reply is made of chunks, each of one of these kinds.
pub const CHUNK_MAGIC: u32 = 0x668e_33ef;
pub const CHUNK_NONE: u16 = 0;
pub const CHUNK_DATA: u16 = 1;
pub const CHUNK_BLOCK_STATUS: u16 = 5;
pub const CHUNK_ERROR: u16 = 1 << 15 | 1;

/// A request's flags.
pub mod flag {
    pub const FUA: u16 = 1 << 0;
    pub const NO_HOLE: u16 = 1 << 1;
    pub const DONT_FRAGMENT: u16 = 1 << 2;
    pub const ONE_EXTENT: u16 = 1 << 3;
    pub const FAST_ZERO: u16 = 1 << 4;
}

/// The protocol fixes these, whatever they are on the host.
pub mod errno {
    pub const EPERM: u32 = 1;
    pub const EIO: u32 = 5;
    pub const EINVAL: u32 = 22;
    pub const ENOSPC: u32 = 28;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub enum Command {
    Read = 0,
    Write = 1,
    Disconnect = 2,
    Flush = 3,
    Trim = 4,
    Cache = 5,
    WriteZeroes = 6,
    BlockStatus = 7,
    /// Stands for any other number.
    Unknown = u16::MAX,
}

impl From<u16> for Command {
    #[inline]
    fn from(code: u16) -> Self {
        use Command::*;
        let known = [Read, Write, Disconnect, Flush, Trim, Cache, WriteZeroes, BlockStatus];
        known.into_iter().find(|&command| command as u16 == code).unwrap_or(Unknown)
    }
}

/// A request's header. A write's data follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub flags: u16,
    pub command: Command,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    pub const SIZE: usize = 28;
    /// A vhost-user relay's cookies have so many bits. Above them are the milliseconds for which it has held the request.
    pub const RELAY_COOKIE_BITS: u32 = 32;

    /// `None` if the magic number is wrong.
    #[inline]
    pub fn decode(header: &[u8; Self::SIZE]) -> Option<Self> {
        let mut header = &header[..];
        (header.get_u32() == REQUEST_MAGIC).then(|| Self {
            flags: header.get_u16(),
            command: header.get_u16().into(),
            cookie: header.get_u64(),
            offset: header.get_u64(),
            length: header.get_u32(),
        })
    }

    #[inline]
    pub fn encode(&self) -> [u8; Self::SIZE] {
        let mut header = [0; Self::SIZE];
        let mut rest = &mut header[..];
        rest.put_u32(REQUEST_MAGIC);
        rest.put_u16(self.flags);
        rest.put_u16(self.command as u16);
        rest.put_u64(self.cookie);
        rest.put_u64(self.offset);
        rest.put_u32(self.length);
        header
    }

    /// Whether any of `flags` is set.
    #[inline]
    pub fn has(&self, flags: u16) -> bool {
        self.flags & flags != 0
    }
}

/// A simple reply's header. A successful read's data follows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SimpleReply {
    /// Zero for success.
    pub errno: u32,
    pub cookie: u64,
}

impl SimpleReply {
    pub const SIZE: usize = 16;

    /// `None` if the magic number is wrong.
    #[inline]
    pub fn decode(header: &[u8; Self::SIZE]) -> Option<Self> {
        let mut header = &header[..];
        (header.get_u32() == SIMPLE_REPLY_MAGIC)
            .then(|| Self { errno: header.get_u32(), cookie: header.get_u64() })
    }

    #[inline]
    pub fn encode(&self) -> [u8; Self::SIZE] {
        let mut header = [0; Self::SIZE];
        let mut rest = &mut header[..];
        rest.put_u32(SIMPLE_REPLY_MAGIC);
        rest.put_u32(self.errno);
        rest.put_u64(self.cookie);
        header
    }
}
