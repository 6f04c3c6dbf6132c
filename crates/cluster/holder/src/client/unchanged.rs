//! Which blocks of an object are the same at two of its versions.

use kelpie_types::{BlockMask, ObjectId, Position};

use super::Objects;
use crate::messages::{Unchanged, Wanted};

const BLOCKS_PER_COMPARISON: usize = 64;

impl Objects {
    /// Those of `blocks` that are proved to be the same at both versions. One that can't be read at either is left out.
    ///
    /// A holder can tell from its block map. Data is read only if none that answers has a whole copy.
    pub async fn unchanged(
        &self,
        object: ObjectId,
        earlier: Position,
        later: Position,
        blocks: &BlockMask,
    ) -> BlockMask {
        let mut holders = self.peers.view().holders(object.partition());
        holders.sort_by_key(|&node| (self.is_late(node), node != self.peers.me()));
        for node in holders {
            let wanted = Wanted { object, version: later, blocks: blocks.clone() };
            let request = Unchanged { wanted, since: earlier };
            if let Ok(Some(unchanged)) = self.peers.call(node, request).await {
                return unchanged;
            }
        }
        let mut unchanged = BlockMask::default();
        for indices in Vec::from_iter(blocks.iter()).chunks(BLOCKS_PER_COMPARISON) {
            let mut some = BlockMask::default();
            indices.iter().for_each(|&index| some.insert(index..index + 1));
            let both = futures::try_join!(self.read(object, earlier, &some), self.read(object, later, &some));
            let Ok((old, new)) = both else { break };
            for (&index, (old, new)) in indices.iter().zip(old.iter().zip(&new)) {
                if old.bytes == new.bytes {
                    unchanged.insert(index..index + 1);
                }
            }
        }
        unchanged
    }
}
