//! Starting a node's background work, and the small rounds among it: recovery's speed, scrubbing
//! the data folder, and what the catalog has left undone.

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
/// The logs' files are small, and rot in three nodes' would stop every disk, so they are read far more often than objects.
const REREAD_INTERVAL_MAX: Duration = Duration::from_secs(600);
/// Until they are found sound, the pauses double from a tick to this.
const MENDING_PAUSE_MAX: Duration = Duration::from_secs(30);

impl Node {
    pub(crate) fn start_upkeep(self: &Rc<Self>) {
        self.rt().spawn(self.clone().adopt_orphans());
        self.rt().spawn(self.clone().review_logs());
        self.rt().spawn(self.clone().watch_drive());
        self.rt().spawn(self.clone().watch_names());
        self.rt().spawn(self.clone().keep_in_touch_with_holder());
        self.rt().spawn(self.clone().do_catalog_chores());
        self.rt().spawn(self.clone().account_for_losses());
        self.rt().spawn(self.clone().report_damage());
        self.rt().spawn(self.clone().watch_fullness());
        self.rt().spawn(self.clone().keep_balance());
        self.rt().spawn(self.clone().scrub_folder());
        self.rt().spawn(self.clone().raise_floor());
        self.rt().spawn(self.clone().end_urls());
        self.rt().spawn(self.clone().reclaim());
        self.rt().spawn(self.clone().record_events());
        self.rt().spawn(self.clone().sample_traffic());
    }

    /// A sync of the anchor for each frame would slow every write, so the floor moves once a tick at most. After a
    /// quiet tick it moves at the first frame.
    async fn raise_floor(self: Rc<Self>) {
        loop {
            let floor = self.membership.floor();
            self.membership
                .raise_floor(self.keeper.ask(async move |there| there.wal.next_floor(floor).await).await);
            self.rt().sleep(TICK).await;
        }
    }

    /// The holder's scrubber sees only to objects. Nothing else reads the rest of a quiet node's folder before a start.
    async fn scrub_folder(self: Rc<Self>) {
        loop {
            let interval = (self.scrub_period / 2).min(REREAD_INTERVAL_MAX);
            let is_routine =
                self.rt().timeout(interval, self.drive_watch.read_failed.notified()).await.is_err();
            if is_routine && self.peers.view().settings.scrub_rate == Some(0) {
                continue;
            }
            self.membership.scrub().await;
            let mut pause = TICK;
            while !self.keeper.ask(async |there| there.keeper.scrub().await).await {
                self.rt().sleep(pause).await;
                pause = (2 * pause).min(MENDING_PAUSE_MAX);
            }
        }
    }

    async fn keep_in_touch_with_holder(self: Rc<Self>) {
        loop {
            let (last_append, moved) = (self.peers.last_append(), self.membership.moved());
            let exchange = self.holder.read(move |there| {
                there.learn(last_append, moved);
                there.holder.bytes_copied()
            });
            let copied = exchange.await;
            self.recovery_speed.borrow_mut().sample(self.rt().now(), copied);
            self.rt().sleep(TICK).await;
        }
    }

    async fn do_catalog_chores(self: Rc<Self>) {
        let mut first_seen: BTreeMap<Chore, Instant> = BTreeMap::new();
        loop {
            self.rt().sleep(TICK).await;
            let (chores, now) = (self.catalog.chores().await, self.rt().now());
            first_seen = chores
                .into_iter()
                .map(|chore| (chore.clone(), first_seen.get(&chore).copied().unwrap_or(now)))
                .collect();
            let work =
                stream::iter(&first_seen).for_each_concurrent(CHORES_AT_ONCE, async |(chore, &since)| {
                    let deadline = self.rt().now() + PATIENCE;
                    // Whatever fails here is still a chore next time.
                    match *chore {
                        Chore::Creating(disk) if now - since >= RESERVATION_LIFE => {
                            let _ = self.catalog.abandon(disk, deadline).await;
                        }
                        Chore::Creating(_) => {}
                        Chore::Release { clone, parent } => {
                            if self.gateway.release(parent, clone, deadline).await.is_ok() {
                                let _ = self.catalog.forget(clone, deadline).await;
                            }
                        }
                        Chore::Unlink { ref name, link } => {
                            let _ = self.catalog.unlink(name, link, deadline).await;
                        }
                        Chore::Repeat { disk, salvage } => {
                            if self.gateway.repeat_listing(disk, deadline).await.is_ok() {
                                let _ = self.catalog.note_repeated(disk, salvage, deadline).await;
                            }
                        }
                    }
                });
            work.await;
        }
    }
}
