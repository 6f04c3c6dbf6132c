//! Which of a slot's layers are worth copying into its newest object.
//!
//! Each branch adds an object to every slot that is then written, and a long read asks for each. Copying all the old
//! ones would rewrite a whole disk after every power cut, so the largest stays until it is the smaller half.

use crate::{Layer, Meta};

/// With more of its own than this, a slot is merged even though a snapshot keeps what is copied.
const SHARED_LAYERS_MAX: usize = 4;

impl Meta {
    /// Those of one slot's `layers`, in the live inode, whose blocks should be written again.
    pub fn layers_to_merge<'a>(&self, layers: &'a [Layer]) -> Vec<&'a Layer> {
        // A clone that holds every old object would keep the originals.
        if layers.len() < 2 || !self.branches.holds.is_empty() {
            return Vec::new();
        }
        let own = layers.iter().filter(|layer| layer.object.disk == self.disk);
        let mut merged: usize =
            own.clone().filter(|it| self.is_writable(it.object)).map(|it| it.blocks.len()).sum();
        let mut old: Vec<_> = own.clone().filter(|layer| layer.object.branch != self.branch()).collect();
        if merged == 0 && old.len() < 3 {
            return Vec::new();
        }
        let is_crowded = own.count() > SHARED_LAYERS_MAX;
        old.sort_by_key(|layer| layer.blocks.len());
        let largest = old.last().map(|layer| layer.object);
        old.retain(|layer| {
            let size = layer.blocks.len();
            let is_worthwhile = if layer.object.birth > self.ancestry.since {
                Some(layer.object) != largest || size <= merged
            } else {
                // It ends up in a layer half as large again, so snapshots keep only a few copies of any block.
                is_crowded && size <= 2 * merged
            };
            merged += if is_worthwhile { size } else { 0 };
            is_worthwhile
        });
        old
    }
}
