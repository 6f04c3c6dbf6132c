//! Carrying a guest's attachment from one session into the next.

use kelpie_inode::{Op, Step};

use super::DiskState;
use crate::ownership::attachment::Attachment;

impl DiskState {
    /// Appends again the changes that didn't survive the `old` session, each exactly once and in order. They were
    /// admitted then, and need no permit now. Says no if the attachment has ended meanwhile.
    ///
    /// Those that have failed are left out, since another node's snapshot may have shown that they never happened.
    pub fn resume(&mut self, attachment: &Attachment, old: &Self) -> bool {
        let Some(attached) = self.head.attached.filter(|attached| attached.id == attachment.id) else {
            return false;
        };
        // What lies before the last ATTACH is an earlier attachment's, with serials of its own.
        let own = old.tail.steps().iter().rev().take_while(|step| !matches!(step.op, Op::Attach { .. }));
        let lost: Vec<_> = own.filter(|step| step.op.serial() > attached.serial).collect();
        let last_committed = lost.iter().find(|step| step.position <= old.log.committed());
        let has_lost_committed = last_committed.is_some();
        // The attachment remembers it, since this session may end too before it has saved them again.
        let saved = last_committed.map_or(attached.serial, |step| step.op.serial());
        attachment.saved_serial.update(|serial| serial.max(saved));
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
            } else if attachment.needs(step) {
                self.append(op, step.body.clone());
            } else {
                attachment.omissions.update(|count| count + 1);
            }
        }
        old.shortage.withheld().iter().for_each(|step| self.withhold(step.clone()));
        if !attachment.awaits_writes() {
            self.give_up_withheld_writes();
        }
        true
    }
}
