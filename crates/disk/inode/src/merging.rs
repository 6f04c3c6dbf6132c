//! Which of a slot's layers are worth copying into its newest object.
//!
//! Each branch adds an object to every slot that is then written, and a long read asks for each. Copying a layer that
//! only the live disk has costs no room in the end. Copying one that a snapshot keeps does, so few of those are copied.

use kelpie_types::BLOCKS_PER_OBJECT;

use crate::{Layer, Meta};

/// With more of its own than this, a slot is merged even though a snapshot keeps what is copied.
const SHARED_LAYERS_MAX: usize = 4;
/// But not a layer with more blocks than this. A slot has room for only a few of those.
const SHARED_BLOCKS_MAX: usize = BLOCKS_PER_OBJECT / 8;

impl Meta {
    /// Those of one slot's `layers`, in the live inode, whose blocks should be written again along with the `dirty` blocks
    /// that its newest object is about to get. The smallest come first.
    pub fn layers_to_merge<'a>(&self, layers: &'a [Layer], dirty: usize) -> Vec<&'a Layer> {
        // A clone that holds every old object would keep the originals.
        if !self.branches.holds.is_empty() {
            return Vec::new();
        }
        let own = layers.iter().filter(|layer| layer.object.disk == self.disk);
        let is_unshared = |layer: &Layer| layer.object.birth > self.ancestry.since;
        let joining = own.clone().filter(|layer| self.is_writable(layer.object) || is_unshared(layer));
        let mut merged = dirty + joining.map(|layer| layer.blocks.len()).sum::<usize>();
        let is_crowded =
            own.clone().filter(|layer| !self.is_writable(layer.object)).count() >= SHARED_LAYERS_MAX;
        let mut old: Vec<_> = own.filter(|layer| layer.object.branch != self.branch()).collect();
        old.sort_by_key(|layer| layer.blocks.len());
        old.retain(|layer| {
            if is_unshared(layer) {
                return true;
            }
            // It ends up in a layer half as large again, so snapshots keep only a few copies of any block.
            let size = layer.blocks.len();
            let is_worthwhile = is_crowded && size <= SHARED_BLOCKS_MAX.min(2 * merged);
            merged += if is_worthwhile { size } else { 0 };
            is_worthwhile
        });
        old
    }
}
