//! What a log holds.

use bytes::Bytes;
use kelpie_types::{Life, Position, codec};
use serde::{Deserialize, Serialize};

/// One writer's turn at a log. Later turns compare higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Generation {
    pub round: u64,
    pub life: Life,
}

/// A record as its user sees it. Bulk data goes in the body, which is never copied to be encoded
/// and which keepers don't hold in memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Payload {
    pub head: Bytes,
    #[serde(with = "kelpie_types::codec::shared")]
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RecordKind {
    Data,
    /// All before it was committed when it was appended, as a new writer's inheritance is. With a position for its
    /// head it is a **receipt**, which says that only of the records up to there.
    Start,
    /// Its body is the state after the records up to `through`.
    Checkpoint {
        through: Position,
        chores: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub position: Position,
    pub author: Generation,
    pub kind: RecordKind,
    pub payload: Payload,
}

impl Record {
    pub fn weight(&self) -> usize {
        64 + self.payload.head.len() + self.payload.body.len()
    }

    /// Enough to identify it, since an author proposes one record for a position.
    pub fn stub(&self) -> Self {
        Self { payload: Payload::default(), ..*self }
    }

    /// How far it shows that the log had been committed.
    pub fn proves_committed(&self) -> Position {
        let before = Position(self.position.0.saturating_sub(1));
        match self.kind {
            RecordKind::Start if self.payload.head.is_empty() => before,
            RecordKind::Start => codec::decode(&self.payload.head).unwrap_or(Position::ZERO).min(before),
            RecordKind::Checkpoint { through, .. } => through.min(before),
            RecordKind::Data => Position::ZERO,
        }
    }

    /// A keeper with a full drive refuses these, and still takes the records that can free space.
    pub fn carries_bulk(&self) -> bool {
        self.kind == RecordKind::Data && !self.payload.body.is_empty()
    }
}

/// A committed checkpoint, which stands in for the records that it covers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mark {
    pub(crate) head: MarkHead,
    pub state: Bytes,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MarkHead {
    pub through: Position,
    /// Of the record at `through`.
    pub author: Generation,
    /// The state calls for more work, so the log should not be left without a writer.
    pub chores: bool,
}

impl Mark {
    pub fn through(&self) -> Position {
        self.head.through
    }
}
