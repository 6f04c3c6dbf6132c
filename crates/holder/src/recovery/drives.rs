//! What recovery must do when one of this node's drives comes or goes.
//!
//! Placement knows only nodes, so the epoch doesn't show it. The partitions' other holders are told instead, and
//! this node fetches from them what it lacks, onto its other drives. Stand-ins keep a third copy meanwhile.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Instant;

use super::Cause;
use crate::{Holder, STAGING_NODES};

const RETRY: Duration = Duration::from_secs(1);
/// A write-back that the drive had stored may reach the other holders after they have compared. So they are told
/// again after this long.
const SETTLING: Duration = Duration::from_secs(3);

impl Holder {
    pub(crate) async fn follow_drives(self: Rc<Self>) {
        let (rt, mut settled_at, mut is_told) = (self.peers.rt(), Instant::default(), true);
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
                (settled_at, is_told) = (rt.now() + SETTLING, false);
            }
            let is_last_time = rt.now() >= settled_at;
            if !self.unannounced.borrow().is_empty() && (is_last_time || !is_told) {
                let partitions = self.unannounced.borrow().clone();
                // Stand-ins too, since this node may have had the third copy of a staged object.
                is_told = self.ask_for(&partitions, STAGING_NODES).await;
                if is_told && is_last_time {
                    self.unannounced.take();
                }
            }
        }
    }

    /// Not zero from the instant that a drive is lost, until the other holders' own counts show it.
    pub(crate) fn partitions_awaiting_drives(&self) -> u64 {
        self.unannounced.borrow().len() as u64 + u64::from(self.store.has_changes())
    }
}
