//! Which requests are acceptable, and how the others are refused.

use kelpie_nbd_wire::transmission::errno::{EINVAL, EIO, ENOSPC, EPERM};
use kelpie_nbd_wire::transmission::flag::{DONT_FRAGMENT, FAST_ZERO, FUA, NO_HOLE, ONE_EXTENT};
use kelpie_nbd_wire::transmission::{Command, Request};
use kelpie_node_api::{IoError, REQUEST_SIZE_MAX, VolumeInfo};

use crate::block_status::Contexts;

/// A chunk's length also counts the offset in front of its data.
const CHUNK_DATA_MAX: u32 = u32::MAX - size_of::<u64>() as u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    Invalid(&'static str),
    #[error(transparent)]
    Volume(#[from] IoError),
}

impl Failure {
    pub fn errno(self, command: Command) -> u32 {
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

/// What the handshake settled.
#[derive(Clone, Copy, Debug)]
pub struct Agreement {
    /// Replies may come in chunks.
    pub structured: bool,
    pub contexts: Contexts,
    /// Set for a vhost-user relay, to the size that it was told. It hears of any change by connecting again.
    /// So its connection ends when the disk has grown, and where another's request would be refused as fenced.
    pub relay_size: Option<u64>,
}

impl Agreement {
    /// Whether the data must go out as one run of bytes behind one header.
    pub fn is_unbroken_read(self, request: &Request) -> bool {
        request.command == Command::Read && (!self.structured || request.has(DONT_FRAGMENT))
    }

    /// Comes before the request is cut into pieces, so that a refused write changes nothing.
    pub fn check(self, request: &Request, info: VolumeInfo) -> Result<(), Failure> {
        let own_flags = match request.command {
            Command::Unknown => return Err(Failure::Invalid("unknown command")),
            Command::BlockStatus if self.contexts.count() == 0 => {
                return Err(Failure::Invalid("no metadata context was selected"));
            }
            Command::BlockStatus => ONE_EXTENT,
            Command::Read if self.structured => DONT_FRAGMENT,
            // Zeroing is always fast. It always leaves a hole too: nothing here reserves space.
            Command::WriteZeroes => NO_HOLE | FAST_ZERO,
            _ => 0,
        };
        if request.has(!(own_flags | FUA)) {
            Err(Failure::Invalid("a flag doesn't suit the command"))
        } else if request.command == Command::Flush {
            Ok(())
        } else if info.read_only && is_change(request) {
            Err(IoError::ReadOnly.into())
        } else if request.length == 0 || outsizes_disk(request, info) {
            Err(Failure::Invalid("the request is empty, or longer than the disk"))
        } else if request.has(DONT_FRAGMENT) && request.length > CHUNK_DATA_MAX {
            Err(Failure::Invalid("the read is too long for one chunk"))
        } else if request.offset.checked_add(request.length.into()).is_none_or(|end| end > info.size) {
            Err(IoError::OutOfRange.into())
        } else {
            Ok(())
        }
    }
}

pub fn is_change(request: &Request) -> bool {
    matches!(request.command, Command::Write | Command::Trim | Command::WriteZeroes)
}

pub fn outsizes_disk(request: &Request, info: VolumeInfo) -> bool {
    is_oversized(request) && u64::from(request.length) > info.size
}

/// Longer than the handshake announced. It is served, but may be 4 GiB, so nothing may hold it whole or wait for its end.
pub fn is_oversized(request: &Request) -> bool {
    matches!(request.command, Command::Read | Command::Write) && request.length as usize > REQUEST_SIZE_MAX
}
