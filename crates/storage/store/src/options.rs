//! What a store's owner chooses, and how its memory is shared out.

use kelpie_env::Bounds;

use crate::pages::PAGE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// The bytes of memory that it may use however little it stores.
    pub base_memory: u64,
    /// The bytes that it may use besides, for each 10¹² that it stores.
    pub memory_per_terabyte: u64,
    /// How many blocks may be moved to put objects back in order, for each hundred that are written.
    pub cleaning_percent: u64,
    /// How fast blocks may be moved to keep objects in order, or to put them back in order.
    pub reordering_bytes_per_second: u64,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            base_memory: Bounds::STANDARD.store_bytes as u64,
            memory_per_terabyte: 200_000_000,
            cleaning_percent: 10,
            reordering_bytes_per_second: 16 << 20,
        }
    }
}

/// The bytes of memory that each user of it may have.
pub struct Budget {
    pub cache: u64,
    /// Beyond this, leaves name fewer of their extents.
    pub directories: u64,
    /// Beyond this, holes are punched where the spare pages are shortest.
    pub spare: u64,
    /// For the rows, directories, spare pages and edits together. The edits have what the others leave.
    pub index: u64,
    pub edits_min: u64,
}

impl Options {
    pub(crate) fn budget(&self, used_pages: u64) -> Budget {
        let stored = u128::from(used_pages * PAGE) * u128::from(self.memory_per_terabyte) / 1_000_000_000_000;
        let (base, stored) = (self.base_memory, stored as u64);
        Budget {
            cache: base / 2 + stored / 16,
            directories: base / 8 + stored / 3,
            spare: base / 4 + stored / 3,
            // The rest goes to the cache, and to the gaps that the allocator leaves between roots.
            index: stored * 5 / 8,
            edits_min: base / 10 + stored / 8,
        }
    }
}
