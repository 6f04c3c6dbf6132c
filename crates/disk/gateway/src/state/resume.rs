//! Carrying a guest's attachment from one session into the next.

use kelpie_inode::{Attached, Op, Step};

use super::{DiskState, EdgeBlocks};
use crate::ownership::attachment::Attachment;

impl DiskState {
    /// Appends again the changes that didn't survive the `old` session, each exactly once and in order. They were
    /// admitted then, and need no permit now. Says no if the attachment has ended meanwhile, or can't go on without
    /// a write that it had saved.
    ///
    /// Those that were never committed are [made again](super::remake), and are withheld until they can be.
    pub fn resume(&mut self, attachment: &Attachment, old: &Self) -> bool {
        let is_own = |attached: &Attached| attached.id == attachment.id;
        let Some(attached) = self.head.attached.filter(is_own) else { return false };
        // Only the log had what a checkpoint has taken up, and a salvage or a restore may have taken it back.
        if old.base.meta.attached.filter(is_own).is_some_and(|folded| folded.serial > attached.serial) {
            return false;
        }
        // What lies before the last ATTACH is an earlier attachment's, with serials of its own.
        let own = old.tail.steps().iter().rev().take_while(|step| !matches!(step.op, Op::Attach { .. }));
        let lost: Vec<_> = own.filter(|step| step.op.serial() > attached.serial).collect();
        let last_committed = lost.iter().find(|step| step.position <= old.log.committed());
        // The attachment remembers it, since this session may end too before it has saved them again.
        let saved = last_committed.map_or(attached.serial, |step| step.op.serial());
        attachment.saved_serial.update(|serial| serial.max(saved));
        let was_saved = |step: &Step| step.op.serial() <= attachment.saved_serial.get();
        let lacks_room = old.has_abandoned() || (old.withholds_writes() && old.is_short_of_log_space());
        // A committed write may have been answered, so the log must never be left without it.
        if lost.iter().any(|step| step.lacks_bytes() || (lacks_room && was_saved(step))) {
            return false;
        }
        if last_committed.is_some() && !self.head.branches.was_salvaged {
            // Three keepers that were rolled back and rebooted can't tell. That mustn't end this node too.
            tracing::error!(
                disk = attachment.name,
                "the log has lost committed writes, which are being saved again"
            );
        }
        if old.has_abandoned() || old.is_short_of_log_space() {
            self.shortage.begin();
        }
        for step in lost.into_iter().rev().chain(old.shortage.withheld()) {
            // Another writer's checkpoint may have declared the staged object dead.
            let op = match step.op {
                Op::Staged { serial, block, .. } => Op::Write { serial, block },
                ref other => other.clone(),
            };
            if was_saved(step) {
                self.append(op, step.body.clone());
            } else {
                self.withhold(Step { op, ..step.clone() });
            }
        }
        if !lacks_room || !attachment.awaits_writes() {
            self.release_withheld_writes(attachment, &EdgeBlocks::new());
        }
        true
    }
}
