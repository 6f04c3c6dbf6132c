//! Storage that outlives a process but not a boot.
//!
//! A data folder can be rolled back without any sign of it, but a machine's memory can't. So a node
//! notes in memory how far its synced state has got, and its next process compares the folder with
//! that. If they agree, nothing has been forgotten, and the new process may speak for the old one.

/// The most that a [`Marker`] holds.
pub const MARKER_SIZE_MAX: usize = 256;

/// A few bytes that only this process can read or change, until it ends.
pub trait Marker {
    /// What was stored last, by any process since the machine booted. `None` proves nothing.
    fn load(&self) -> Option<Vec<u8>>;
    /// Replaces the contents atomically. Once this returns, no later process can load older ones.
    ///
    /// # Panics
    /// If there are more than [`MARKER_SIZE_MAX`] bytes, or they can't be stored.
    fn store(&self, bytes: &[u8]);
}

pub trait RunDir {
    /// Nodes may share a run directory, so `name` should include the node's id.
    ///
    /// Where no marker can be trusted or had, this gives one that keeps nothing.
    fn marker(&self, name: &str) -> Box<dyn Marker>;
}
