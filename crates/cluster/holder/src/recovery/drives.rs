//! What recovery must do when one of this node's drives comes or goes.
//!
//! The partitions' other holders are told at once, and this node fetches from them what it lacks, onto its other
//! drives. Stand-ins keep a third copy meanwhile.
//!
//! That only makes repair prompt. A write-back that the drive had stored may reach the others after they have
//! compared, however much later. So the loss also goes into an epoch, where it counts as a restart does.

use std::rc::Rc;
use std::time::Duration;

use super::Cause;
use crate::{Holder, STAGING_NODES};

const RETRY: Duration = Duration::from_secs(1);

impl Holder {
    pub(crate) async fn follow_drives(self: Rc<Self>) {
        let rt = self.peers.rt();
        loop {
            let is_idle = self.unannounced.borrow().is_empty();
            let changes = match is_idle {
                true => self.store.next_changes().await,
                false => rt.timeout(RETRY, self.store.next_changes()).await.unwrap_or_default(),
            };
            changes.gained.into_iter().for_each(|partition| self.doubt(partition, Cause::Drive));
            if changes.has_gained_drive {
                self.intake.filling.begin(rt.now());
                self.may_hold_garbage.set(true);
                self.returned.notify();
            }
            if changes.has_lost_drive {
                self.intake.filling.begin_after_loss(rt.now());
                self.ruined_copies.update(|count| count + 1);
                self.unannounced.borrow_mut().extend(changes.lost);
            }
            let partitions = self.unannounced.borrow().clone();
            // Stand-ins too, since this node may have had the third copy of a staged object.
            if !partitions.is_empty() && self.ask_for(&partitions, STAGING_NODES).await {
                self.unannounced.take();
            }
        }
    }

    /// Not zero from the instant that a drive is lost, until the other holders' own counts show it.
    pub(crate) fn partitions_awaiting_drives(&self) -> u64 {
        self.unannounced.borrow().len() as u64 + u64::from(self.store.has_changes())
    }
}
