//! Starting a node's background work, and the small rounds among it: the drive, recovery's speed, and
//! what the catalog has left undone.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_catalog::Chore;
use kelpie_env::Instant;

use crate::Node;

const TICK: Duration = Duration::from_secs(1);
const CHORES_AT_ONCE: usize = 16;
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a reservation may stand. Burying one early only makes its maker fail, so a timer will do.
const RESERVATION_LIFE: Duration = Duration::from_secs(30);
const DRIVE_STALL: Duration = Duration::from_secs(4);

impl Node {
    pub(crate) fn start_upkeep(self: &Rc<Self>) {
        self.rt().spawn(self.clone().adopt_orphans());
        self.rt().spawn(self.clone().review_logs());
        self.rt().spawn(self.clone().watch_drive());
        self.rt().spawn(self.clone().measure_recovery());
        self.rt().spawn(self.clone().do_catalog_chores());
        self.rt().spawn(self.clone().account_for_losses());
        self.rt().spawn(self.clone().report_damage());
    }

    async fn measure_recovery(self: Rc<Self>) {
        loop {
            self.recovery_speed.borrow_mut().sample(self.rt().now(), self.holder.bytes_copied());
            self.rt().sleep(TICK).await;
        }
    }

    /// Gateways route around a slow drive by themselves. One that has all but stopped is better
    /// marked down, so that they stop trying it and, in time, its data is copied elsewhere.
    async fn watch_drive(self: Rc<Self>) {
        let mut stalled_looks = 0;
        loop {
            self.rt().sleep(DRIVE_STALL).await;
            // Both, because gateways send no write-back to a node that has left an append unanswered.
            let stall = self.wal.stall().max(self.holder.store().stall());
            // Twice in a row, because a node that was paused finds a stall that isn't the drive's.
            stalled_looks = if stall >= DRIVE_STALL { stalled_looks + 1 } else { 0 };
            if stalled_looks == 2 {
                tracing::warn!("the drive has stalled; asking to be marked down until it answers");
            }
            self.membership.set_fit(stalled_looks < 2);
        }
    }

    async fn do_catalog_chores(self: Rc<Self>) {
        let mut first_seen: BTreeMap<Chore, Instant> = BTreeMap::new();
        loop {
            self.rt().sleep(TICK).await;
            let (chores, now) = (self.catalog.chores().await, self.rt().now());
            first_seen = chores
                .into_iter()
                .map(|chore| (chore, first_seen.get(&chore).copied().unwrap_or(now)))
                .collect();
            let work =
                stream::iter(&first_seen).for_each_concurrent(CHORES_AT_ONCE, async |(&chore, &since)| {
                    let deadline = self.rt().now() + PATIENCE;
                    // Whatever fails here is still a chore next time.
                    match chore {
                        Chore::Creating(disk) if now - since >= RESERVATION_LIFE => {
                            let _ = self.catalog.abandon(disk, deadline).await;
                        }
                        Chore::Creating(_) => {}
                        Chore::Release { clone, parent } => {
                            if self.gateway.release(parent, clone, deadline).await.is_ok() {
                                let _ = self.catalog.forget(clone, deadline).await;
                            }
                        }
                    }
                });
            work.await;
        }
    }
}
