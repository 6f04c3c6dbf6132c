//! What a record is for, which decides how much of a full keeper's reserve it may use.

use kelpie_types::LogId;
use kelpie_wal::RESERVE;
use serde::{Deserialize, Serialize};

/// Each must leave a part of the reserve to those after it. So whatever is repeated without end on full drives stops
/// only its own kind and lesser ones, and never what would make room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Claim {
    /// A guest's new data.
    Write,
    /// Anything else that takes room for good and can wait: most commands, a new log, or a copy of inherited writes.
    Grow,
    /// The record of a refusal, a pointer, or a mark that is larger than what it replaces.
    Note,
    /// It may or may not free anything.
    Trim,
    /// It gives a client or a VM the disk.
    Open,
    /// It frees room, or is a step towards that, and can't be repeated at will.
    Free,
}

/// Tells a keeper the claim of a record that has no body, by its head.
pub type ClaimOf = fn(LogId, &[u8]) -> Claim;

impl Claim {
    pub(crate) fn must_leave(self) -> usize {
        let eighths = match self {
            Self::Write => 8,
            Self::Grow => 4,
            Self::Note => 3,
            Self::Trim => 2,
            Self::Open => 1,
            Self::Free => 0,
        };
        RESERVE / 8 * eighths
    }
}
