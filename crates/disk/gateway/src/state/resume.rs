//! Carrying a guest's attachment from one session into the next.

use kelpie_inode::{Op, Step};

use super::DiskState;
use crate::ownership::attachment::Attachment;

impl DiskState {
    /// Appends again the changes that didn't survive the `old` session, each exactly once and in order. They were
    /// admitted then, and need no permit now. Says no if the attachment has ended meanwhile.
    pub fn resume(&mut self, attachment: &Attachment, old: &Self) -> bool {
        let Some(attached) = self.head.attached.filter(|attached| attached.id == attachment.id) else {
            return false;
        };
        // What lies before the last ATTACH is an earlier attachment's, with serials of its own.
        let own = old.tail.steps().iter().rev().take_while(|step| !matches!(step.op, Op::Attach { .. }));
        let lost: Vec<_> = own.filter(|step| step.op.serial() > attached.serial).collect();
        let has_lost_committed = lost.iter().any(|step| step.position <= old.log.committed());
        let withholds = old.has_abandoned() || old.withholds_writes();
        // A committed write may have been answered, so the log must never be left without it.
        if (withholds && has_lost_committed) || lost.iter().any(|step| step.lacks_bytes()) {
            return false;
        }
        if has_lost_committed && !self.head.branches.was_salvaged {
            // Three keepers that were rolled back and rebooted can't tell. That mustn't end this node too.
            tracing::error!(
                disk = attachment.name,
                "the log has lost committed writes, which are being saved again"
            );
        }
        if old.has_abandoned() || old.is_short_of_log_space() {
            self.shortage.begin();
        }
        for step in lost.into_iter().rev() {
            // Another writer's checkpoint may have declared the staged object dead.
            let op = match step.op {
                Op::Staged { serial, block, .. } => Op::Write { serial, block },
                ref other => other.clone(),
            };
            if withholds {
                self.withhold(Step { op, ..step.clone() });
            } else {
                self.append(op, step.body.clone());
            }
        }
        old.shortage.withheld().iter().for_each(|step| self.withhold(step.clone()));
        if attachment.awaited_writes.get() == 0 {
            self.give_up_withheld_writes();
        }
        true
    }
}
