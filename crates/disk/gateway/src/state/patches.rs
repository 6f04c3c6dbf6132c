//! When a disk's inode is stored, instead of leaving its patches in the checkpoint.
//!
//! Patches are sent to the keepers again with every checkpoint, and storing them rewrites every page that they
//! touch. So they are kept for as long as they are small beside the data that each checkpoint writes anyway.
//! The choice goes into the log, so that the fold remains a function of that alone.

use kelpie_inode::{Action, Op, Step};
use kelpie_types::{BLOCK_SIZE, BLOCKS_PER_OBJECT};

use super::{DiskState, data_bytes};

/// Patches up to this size cost less than any rewriting would.
const ALWAYS_KEPT: u64 = BLOCK_SIZE as u64;
/// Beyond that, they may come to this fraction of a checkpoint's data, and of the limit on its size.
const DATA_PER_PATCH_BYTE: u64 = 8;
const LIMIT_PER_PATCH_BYTE: u64 = 16;
/// Pages are rewritten all at once, in memory.
const REWRITE_BYTES_MAX: u64 = 16 << 20;
/// What a record may add to the patches, for each slot: a write's usual, and a trim's most.
const BYTES_PER_WRITE: u64 = 16;
const BYTES_PER_TRIM: u64 = 160;

impl DiskState {
    /// Called as a checkpoint begins. If the disk `is_quiet`, this may be its last for some time, and the next
    /// lone write shouldn't be left with the bill.
    pub(super) fn store_inode_if_due(&mut self, is_quiet: bool) {
        let inode = &self.base.meta.inode;
        let (mut patches, mut data) = (inode.patch_bytes(), 0);
        for step in self.tail.steps() {
            if matches!(step.op.action(), Some(Action::StoreInode)) {
                // An earlier try at this checkpoint has seen to everything so far.
                patches = 0;
            }
            patches += growth(step);
            data += data_bytes(step);
        }
        let worthwhile = if is_quiet { 0 } else { data / DATA_PER_PATCH_BYTE };
        let limit = self.rt.bounds().checkpoint_bytes as u64 / LIMIT_PER_PATCH_BYTE;
        let is_too_large = patches > worthwhile.max(ALWAYS_KEPT).min(limit);
        let is_too_scattered = patches > 0 && inode.rewrite_bytes() > REWRITE_BYTES_MAX;
        if is_too_large || is_too_scattered {
            self.append_action(Action::StoreInode);
        }
    }
}

fn growth(step: &Step) -> u64 {
    let Some(blocks) = step.blocks() else { return 0 };
    let slots = blocks.end.div_ceil(BLOCKS_PER_OBJECT as u64) - blocks.start / BLOCKS_PER_OBJECT as u64;
    slots * if matches!(step.op, Op::Zero { .. }) { BYTES_PER_TRIM } else { BYTES_PER_WRITE }
}
