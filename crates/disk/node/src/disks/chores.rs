//! Finishing what the catalog has left undone.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_catalog::Chore;
use kelpie_env::Instant;

use super::Disks;

const TICK: Duration = Duration::from_secs(1);
const CHORES_AT_ONCE: usize = 16;
const CHORE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a reservation may stand. Burying one early only makes its maker fail, so a timer will do.
const RESERVATION_LIFE: Duration = Duration::from_secs(30);

impl Disks {
    pub async fn do_catalog_chores(self: Rc<Self>) {
        let mut first_seen: BTreeMap<Chore, Instant> = BTreeMap::new();
        loop {
            self.cx.rt().sleep(TICK).await;
            let (chores, now) = (self.cx.catalog.chores().await, self.cx.rt().now());
            first_seen = chores
                .into_iter()
                .map(|chore| (chore.clone(), first_seen.get(&chore).copied().unwrap_or(now)))
                .collect();
            let work =
                stream::iter(&first_seen).for_each_concurrent(CHORES_AT_ONCE, async |(chore, &since)| {
                    let deadline = self.cx.rt().now() + CHORE_TIMEOUT;
                    // Whatever fails here is still a chore next time.
                    match *chore {
                        Chore::Creating(disk) if now - since >= RESERVATION_LIFE => {
                            let _ = self.cx.catalog.abandon(disk, deadline).await;
                        }
                        Chore::Creating(_) => {}
                        Chore::Release { clone, parent } => {
                            if self.cx.gateway.release(parent, clone, deadline).await.is_ok() {
                                let _ = self.cx.catalog.forget(clone, deadline).await;
                            }
                        }
                        Chore::Unlink { ref name, link } => {
                            let _ = self.cx.catalog.unlink(name, link, deadline).await;
                        }
                        Chore::FinishGroup { attempt, ref disks } => {
                            self.finish_group(attempt, disks, deadline).await
                        }
                        Chore::TimeTrash { shard, after, wanted } => {
                            self.trash.time(shard, after, wanted, deadline).await
                        }
                        Chore::EmptyTrash { disk, stay } => _ = self.trash.empty(disk, stay, deadline).await,
                        Chore::Repeat { disk, salvage } => {
                            if self.cx.gateway.repeat_listing(disk, deadline).await.is_ok() {
                                let _ = self.cx.catalog.note_repeated(disk, salvage, deadline).await;
                            }
                        }
                    }
                });
            work.await;
        }
    }
}
