//! Requests as they arrive, and which of them are acceptable.

use bytes::Buf;
use kelpie_front::{IoError, REQUEST_SIZE_MAX, VolumeInfo};

use crate::Hangup;

pub const HEADER_SIZE: usize = 28;
const MAGIC: u32 = 0x2560_9513;

pub const FUA: u16 = 1 << 0;
const NO_HOLE: u16 = 1 << 1;
pub const DONT_FRAGMENT: u16 = 1 << 2;
pub const ONE_EXTENT: u16 = 1 << 3;
const FAST_ZERO: u16 = 1 << 4;

/// What the handshake settled.
#[derive(Clone, Copy, Debug)]
pub struct Agreement {
    pub structured: bool,
    pub allocation: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read,
    Write,
    Disconnect,
    Flush,
    Trim,
    Cache,
    WriteZeroes,
    BlockStatus,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Invalid(&'static str),
    #[error(transparent)]
    Volume(#[from] IoError),
}

impl Failure {
    pub fn errno(self, command: Command) -> u32 {
        const EPERM: u32 = 1;
        const EIO: u32 = 5;
        const EINVAL: u32 = 22;
        const ENOSPC: u32 = 28;

        match self {
            Self::Volume(IoError::OutOfRange) if matches!(command, Command::Write | Command::WriteZeroes) => {
                ENOSPC
            }
            Self::Invalid(_) | Self::Volume(IoError::OutOfRange) => EINVAL,
            Self::Volume(IoError::ReadOnly) => EPERM,
            Self::Volume(IoError::NoSpace) => ENOSPC,
            Self::Volume(_) => EIO,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub flags: u16,
    pub command: Command,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl Request {
    pub fn parse(header: &[u8; HEADER_SIZE]) -> Result<Self, Hangup> {
        let mut header = &header[..];
        if header.get_u32() != MAGIC {
            return Err(Hangup::Protocol("bad request magic"));
        }
        let flags = header.get_u16();
        let command = match header.get_u16() {
            0 => Command::Read,
            1 => Command::Write,
            2 => Command::Disconnect,
            3 => Command::Flush,
            4 => Command::Trim,
            5 => Command::Cache,
            6 => Command::WriteZeroes,
            7 => Command::BlockStatus,
            _ => Command::Unknown,
        };
        Ok(Self {
            flags,
            command,
            cookie: header.get_u64(),
            offset: header.get_u64(),
            length: header.get_u32(),
        })
    }

    pub fn has(&self, flag: u16) -> bool {
        self.flags & flag != 0
    }

    pub fn is_oversized(&self) -> bool {
        matches!(self.command, Command::Read | Command::Write) && self.length as usize > REQUEST_SIZE_MAX
    }

    /// Comes before the request is cut into pieces, so that a refused write changes nothing.
    pub fn check(&self, agreement: Agreement, info: VolumeInfo) -> Result<(), Failure> {
        let own_flags = match self.command {
            Command::Unknown => return Err(Failure::Invalid("unknown command")),
            Command::BlockStatus if !agreement.allocation => {
                return Err(Failure::Invalid("no metadata context was selected"));
            }
            Command::BlockStatus => ONE_EXTENT,
            Command::Read if agreement.structured => DONT_FRAGMENT,
            // Zeroing is always fast. It always leaves a hole too: nothing here reserves space.
            Command::WriteZeroes => NO_HOLE | FAST_ZERO,
            _ => 0,
        };
        if self.has(!(own_flags | FUA)) {
            Err(Failure::Invalid("a flag doesn't suit the command"))
        } else if self.command == Command::Flush {
            Ok(())
        } else if info.read_only
            && matches!(self.command, Command::Write | Command::Trim | Command::WriteZeroes)
        {
            Err(IoError::ReadOnly.into())
        } else if self.length == 0 || self.is_oversized() {
            Err(Failure::Invalid("the request is empty, or longer than 32 MiB"))
        } else if self.offset.checked_add(self.length.into()).is_none_or(|end| end > info.size) {
            Err(IoError::OutOfRange.into())
        } else {
            Ok(())
        }
    }
}
