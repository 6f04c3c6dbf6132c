//! A holder's copies of objects, on its local drive. `docs/internals/objects.md` says what a copy is.
//!
//! There are two kinds of space. **Data pages** hold blocks, and the **leaves** of block maps, which say where
//! each block is and have its checksums. The **log**, kept twice, has each copy's **root**, which says where its
//! leaves are and has the edits that those lack. Memory holds every root, and a cache of leaves.
//!
//! One task, the writer, makes changes a batch at a time (`commit.rs`). Reads go on beside it, and so do staged
//! writes, which have a task of their own. There is no separate checkpoint: the writer now and then restates
//! every copy at the log's end, a few in each batch, and drops what lies before.
//!
//! `docs/internals/store.md` describes it, and `journal/store-layout.md` has the reasons and the figures.

mod background;
mod backlog;
mod batch;
mod breath;
mod cache;
mod clean;
mod commit;
mod entry;
mod fetch;
mod flush;
mod gauge;
#[cfg(feature = "generated")]
pub mod generated;
mod head;
mod index;
mod jobs;
mod leaf;
mod load;
mod log;
mod map;
mod open;
mod options;
mod overwrites;
mod pages;
mod place;
mod precedence;
mod promote;
mod read;
mod reconcile;
mod record;
mod redundant;
mod root;
mod rules;
mod shared;
mod space;
mod spare;
mod staging;
mod store;
mod table;
mod upkeep;
mod varint;
mod verify;
mod walk;
mod watch;
mod writer;

use kelpie_env::FileError;
use kelpie_types::{Block, Coverage, ObjectId, Position};
use serde::{Deserialize, Serialize};

pub use head::{exists_in, peek_cluster, peek_epoch};
pub use open::Unloaded;
pub use options::Options;
pub use reconcile::{BLOCKS_PER_REQUEST, Reconciled};
pub use redundant::Redundant;
pub use rules::fill::Evidence;
pub use rules::one_block::OneBlock;
pub use store::{Store, Transfer};
pub use verify::{CopyDamage, OnDamage, Verified, VerifyCursor};

/// The names of all of a store's files start with this.
pub const FILE_PREFIX: &str = "store-";

/// What is known of a copy without reading the drive.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyInfo {
    pub object: ObjectId,
    pub coverage: Coverage,
    /// Whether a block of it, or its map, failed when it was last read.
    pub damaged: bool,
}

impl CopyInfo {
    /// A copy that has and covers nothing.
    fn empty(object: ObjectId) -> Self {
        Self { object, coverage: Coverage::default(), damaged: false }
    }
}

/// Which room a merge may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Space {
    Normal,
    /// Also a few MiB that are kept back, so that trims and deletes go on when the drive is full.
    Reserve,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum WriteError {
    #[error("the drive is full")]
    Full,
    #[error("the copy was removed or forgotten meanwhile, or its block map is on bad sectors")]
    Interrupted,
    /// Nothing was changed; the sender should send the bytes instead.
    #[error("a staged block isn't here")]
    Unstaged,
    #[error("a block has a bad checksum, index, floor or source")]
    Invalid,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ReadError {
    #[error("there is no copy of the object here")]
    Unknown,
    #[error("the copy has missed writes that may be to those blocks")]
    Behind,
    #[error("a block has been replaced or discarded since that version")]
    Gone,
    #[error("a block or the block map could not be read")]
    Damaged,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    #[error("the store has format {found}, and this release reads only format {supported}")]
    OtherFormat { found: u32, supported: u32 },
    #[error("the store can't be opened: {0}")]
    Drive(#[from] FileError),
}

/// One step of reading a copy out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    /// As of the start of this step.
    pub coverage: Coverage,
    pub blocks: Vec<Block>,
    /// Where the next step starts, unless this was the last.
    pub next: Option<(u16, Position)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub objects: u64,
    /// Live blocks and block maps.
    pub used_bytes: u64,
    /// What ordinary merges can still take.
    pub free_bytes: u64,
}
