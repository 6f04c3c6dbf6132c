//! How a voter proves that a restart made it forget nothing.
//!
//! A folder can be rolled back without a trace, but memory can't. So a marker in the run directory holds a
//! digest of the last record that was synced. A process that finds that record keeps the incarnation.

use std::cell::Cell;

use kelpie_env::{Env, Marker};
use kelpie_types::{Incarnation, NodeId, codec};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// Of a stored record.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 16]);

impl Digest {
    pub fn of(payload: &[u8]) -> Self {
        Self(xxh3_128(payload).to_le_bytes())
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Note {
    incarnation: Incarnation,
    synced: Digest,
    /// A crash may leave either this or the synced one, and nothing has been said on the strength of this.
    in_flight: Digest,
}

/// This voter's marker.
pub struct VoterMarker {
    marker: Box<dyn Marker>,
    note: Cell<Note>,
    pub found_rollback: bool,
    pub is_proven: bool,
}

impl VoterMarker {
    /// `found` is the record that the folder holds, if any.
    pub fn open(env: &Env, node: NodeId, found: Option<Digest>) -> Self {
        let marker = env.run_dir.marker(&format!("voter-{node}"));
        let last = marker.load().and_then(|bytes| codec::decode::<Note>(&bytes).ok());
        let incarnation = match last {
            Some(note) if found == Some(note.synced) || found == Some(note.in_flight) => note.incarnation,
            Some(_) => {
                tracing::warn!(
                    "the data folder lacks this voter's last record: it was rolled back or damaged"
                );
                Incarnation(env.rt.random())
            }
            None => Incarnation(env.rt.random()),
        };
        let synced = found.unwrap_or_default();
        let found_rollback = last.is_some_and(|last| last.incarnation != incarnation);
        let note = Cell::new(Note { incarnation, synced, in_flight: synced });
        Self { marker, note, found_rollback, is_proven: last.is_some() && !found_rollback }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.note.get().incarnation
    }

    /// Comes before any of the record reaches the drive.
    pub fn begin_write(&self, in_flight: Digest) {
        self.store(Note { in_flight, ..self.note.get() });
    }

    /// Comes after the record is durable, and before anything is said that relies on it.
    pub fn end_write(&self) {
        self.store(Note { synced: self.note.get().in_flight, ..self.note.get() });
    }

    fn store(&self, note: Note) {
        self.note.set(note);
        self.marker.store(&codec::encode(&note));
    }
}
