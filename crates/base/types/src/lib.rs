//! Identifiers, units and small value types shared by every layer. Nothing here does I/O.

mod block;
pub mod codec;
mod coverage;
mod era;
mod group;
mod ids;
mod layout;
mod mask;
mod recent;
mod run;

pub use block::{
    BLOCK_SIZE, BLOCKS_PER_OBJECT, Block, BlockData, Change, Content, OBJECT_SIZE, Pin, Promoted, crc32c,
    fingerprint, readdress,
};
pub use coverage::Coverage;
pub use era::{EpochId, Era, EraId, Eras, FORCED_LEAP, History, Lineage, Provenance};
pub use group::Group;
pub use ids::{
    Branch, ClusterId, DiskId, Incarnation, Life, LogId, NodeId, ObjectId, Origin, Partition, Position, Slot,
};
pub use layout::DiskLayout;
pub use mask::{BlockMask, MASK_WORDS};
pub use recent::{Novelty, Recent};
pub use run::{BlockRun, BlockRuns};

/// A hash map with a fixed hasher, so that iteration order repeats when a simulation is replayed.
pub type Map<K, V> = rustc_hash::FxHashMap<K, V>;
/// A hash set with a fixed hasher; see [`Map`].
pub type Set<K> = rustc_hash::FxHashSet<K>;

/// How many hosts hold something before it counts as saved.
pub const COPIES: usize = 3;
/// How many hosts keep each log.
pub const KEEPERS: usize = 5;
