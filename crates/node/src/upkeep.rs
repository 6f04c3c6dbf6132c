//! Work that belongs to no client: logs without a writer, and makers of disks that died halfway.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::{StreamExt, stream};
use kelpie_catalog::{Chore, Fate};
use kelpie_env::{Instant, Local};
use kelpie_holder::Auditor;
use kelpie_types::{LogId, ObjectId};

use crate::Node;

const TICK: Duration = Duration::from_millis(250);
const ADOPTIONS_AT_ONCE: usize = 32;
const ADOPTION_PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a reservation may stand. Burying one early only makes its maker fail, so a timer will do.
const RESERVATION_LIFE: Duration = Duration::from_secs(30);
const DRIVE_STALL: Duration = Duration::from_secs(4);
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);

impl Auditor for Node {
    fn audit(&self, objects: Vec<ObjectId>) -> Local<'_, ()> {
        Box::pin(async move { drop(self.leaks_among(&objects, true).await) })
    }
}

impl Node {
    pub(crate) fn start_upkeep(self: &Rc<Self>) {
        self.rt().spawn(self.clone().adopt_orphans());
        self.rt().spawn(self.clone().review_logs());
        self.rt().spawn(self.clone().watch_drive());
        self.rt().spawn(self.clone().measure_recovery());
        self.rt().spawn(self.clone().do_catalog_chores());
        self.rt().spawn(self.clone().account_for_losses());
    }

    async fn adopt_orphans(self: Rc<Self>) {
        // When each may be tried again; not at all while a try is under way.
        let tried: Rc<RefCell<BTreeMap<LogId, Option<Instant>>>> = Rc::default();
        let mut idle = 0;
        while !self.stopping.get() {
            self.rt().sleep(if idle < 8 { TICK } else { 4 * TICK }).await;
            let orphans = self.keeper.orphans();
            idle = if orphans.is_empty() { (idle + 1).min(8) } else { 0 };
            let now = self.rt().now();
            tried.borrow_mut().retain(|_, again| again.is_none_or(|again| again > now));
            let queue: Vec<_> = orphans.into_iter().filter(|log| !tried.borrow().contains_key(log)).collect();
            let under_way = tried.borrow().values().filter(|again| again.is_none()).count();
            // Each worker goes on to further logs, so that a tick doesn't limit how fast they go.
            let workers = ADOPTIONS_AT_ONCE.saturating_sub(under_way).min(queue.len());
            let queue = Rc::new(RefCell::new(queue));
            for _ in 0..workers {
                let (this, queue, tried) = (self.clone(), queue.clone(), tried.clone());
                self.rt().spawn(async move {
                    let next = || queue.borrow_mut().pop().filter(|_| !this.stopping.get());
                    while let Some(log) = next() {
                        if !tried.borrow().contains_key(&log) && this.keeper.is_orphan(log) {
                            tried.borrow_mut().insert(log, None);
                            this.adopt(log).await;
                            tried
                                .borrow_mut()
                                .insert(log, Some(this.rt().now() + this.rt().jitter(ADOPTION_PAUSE)));
                        }
                    }
                });
            }
        }
    }

    async fn adopt(&self, log: LogId) {
        if self.keeper.retire_if_left_out(&self.logs, log).await {
            return;
        }
        let Some(disk) = log.disk() else { return self.catalog.adopt(log).await };
        match self.catalog.fate(disk, self.rt().now() + PATIENCE).await {
            Ok(Fate::Dead) => self.keeper.destroy(log),
            // Its maker is still seating it, or its reservation will be buried.
            Ok(Fate::Creating) => {}
            // A disk's log doesn't depend on the catalog's being well.
            Ok(Fate::Alive) | Err(_) => self.gateway.adopt(disk).await,
        }
    }

    /// A log that looks well from here may have been deleted or moved while this node wasn't listening.
    async fn review_logs(self: Rc<Self>) {
        let mut previous = LogId(0);
        loop {
            self.rt().sleep(REVIEW_INTERVAL).await;
            // Only the living cost a wait, or dead logs could come faster than they go.
            while let Some(log) = self.keeper.disk_log_below(previous)
                && let Some(disk) = log.disk()
            {
                previous = log;
                if self.catalog.fate(disk, self.rt().now() + PATIENCE).await != Ok(Fate::Dead) {
                    break;
                }
                self.keeper.destroy(log);
            }
        }
    }

    async fn measure_recovery(self: Rc<Self>) {
        loop {
            self.recovery_speed.borrow_mut().sample(self.rt().now(), self.holder.bytes_copied());
            self.rt().sleep(Duration::from_secs(1)).await;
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
            self.rt().sleep(Duration::from_secs(1)).await;
            let (chores, now) = (self.catalog.chores().await, self.rt().now());
            first_seen = chores
                .into_iter()
                .map(|chore| (chore, first_seen.get(&chore).copied().unwrap_or(now)))
                .collect();
            let work = stream::iter(&first_seen).for_each_concurrent(16, async |(&chore, &since)| {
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
