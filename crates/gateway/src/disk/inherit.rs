//! Staged writes that an earlier writer made. The log has only their pointers, so the bytes must be fetched.

use std::ops::Range;
use std::rc::Rc;

use futures::{StreamExt, stream};
use kelpie_log::Deposed;
use kelpie_types::{Block, Change, Content};

use super::session::Session;
use crate::Gateway;

const LOADS_AT_ONCE: usize = 8;

impl Session {
    /// Fetches the bytes of the staged writes that this session inherited, and says whether it got them all.
    ///
    /// Reads may show them at once: the checkpoint may have to wait for room, or for another slot's holders.
    pub(super) async fn load_inherited(&self, gateway: &Gateway, changes: &mut [Rc<Change>]) -> bool {
        let is_reference = |block: &Block| matches!(block.content, Content::Staged { .. });
        let lacking = changes.iter_mut().filter(|change| change.blocks.iter().any(is_reference));
        let loads = stream::iter(lacking).map(async |change| {
            let is_loaded = gateway.objects.load_staged(Rc::make_mut(change)).await;
            for block in &change.blocks {
                if let Content::Data(data) = &block.content {
                    let number = change.object.slot.block(block.index);
                    self.dirty.borrow_mut().supply(number, block.position, &data.bytes);
                }
            }
            self.checkpointed.notify();
            is_loaded
        });
        loads.buffer_unordered(LOADS_AT_ONCE).fold(true, async |all, is_loaded| all && is_loaded).await
    }

    /// Waits until none of `blocks` lacks the bytes of an inherited write. Write-back is fetching them.
    pub(super) async fn until_present(&self, blocks: Range<u64>) -> Result<(), Deposed> {
        let is_present = || self.dirty.borrow().within(blocks.clone()).all(|run| !run.absent);
        self.while_writer(self.checkpointed.until(|| is_present().then_some(()))).await
    }
}
