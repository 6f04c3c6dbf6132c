//! Finding a writer for each log that this node keeps and that needs one, or an end for one that is dead.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_catalog::Fate;
use kelpie_env::Instant;
use kelpie_types::{DiskId, LogId};

use crate::durability::nameless::Nameless;
use crate::durability::stakes::UndoneLogs;
use crate::wiring::context::Context;

const TICK: Duration = Duration::from_millis(250);
/// After this many ticks without an orphan, they come further apart.
const IDLE_TICKS: u32 = 8;
const IDLE_TICK: Duration = Duration::from_secs(1);
const ADOPTIONS_AT_ONCE: usize = 32;
/// No guest waits for an adoption, so it leaves the CPU to the takeovers that guests do wait for.
const ADOPTIONS_WHEN_CONGESTED: usize = 1;
const ADOPTION_PAUSE: Duration = Duration::from_secs(1);
const FATE_TIMEOUT: Duration = Duration::from_secs(3);
const REVIEW_INTERVAL: Duration = Duration::from_secs(5);

/// Why an orphan is left alone for now.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    UnderWay,
    PausedUntil(Instant),
}

type Attempts = RefCell<BTreeMap<LogId, Attempt>>;

/// Looks after the logs that this node keeps and nobody writes.
pub(crate) struct Adopter {
    cx: Rc<Context>,
    nameless: Rc<Nameless>,
    undone: Rc<UndoneLogs>,
}

impl Adopter {
    pub fn new(cx: &Rc<Context>, nameless: &Rc<Nameless>, undone: &Rc<UndoneLogs>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), nameless: nameless.clone(), undone: undone.clone() })
    }

    pub async fn adopt_orphans(self: Rc<Self>) {
        let attempts: Rc<Attempts> = Rc::default();
        let mut idle = 0;
        while !self.cx.is_stopping() {
            self.cx.rt().sleep(if idle < IDLE_TICKS { TICK } else { IDLE_TICK }).await;
            self.cx.peers.defer_if_congested().await;
            let mut orphans = self.cx.keeper.read(|keeper| keeper.orphans()).await;
            idle = if orphans.is_empty() { (idle + 1).min(IDLE_TICKS) } else { 0 };
            let now = self.cx.rt().now();
            attempts
                .borrow_mut()
                .retain(|_, attempt| !matches!(*attempt, Attempt::PausedUntil(end) if end <= now));
            orphans.retain(|log| !attempts.borrow().contains_key(log));
            let workers = self.spare_adoptions(&attempts).min(orphans.len());
            let queue = Rc::new(RefCell::new(orphans));
            for _ in 0..workers {
                self.cx.rt().spawn(self.clone().adopt_from(queue.clone(), attempts.clone()));
            }
        }
    }

    fn spare_adoptions(&self, attempts: &Attempts) -> usize {
        let under_way = attempts.borrow().values().filter(|&&attempt| attempt == Attempt::UnderWay).count();
        let budget = if self.cx.peers.is_strained() { ADOPTIONS_WHEN_CONGESTED } else { ADOPTIONS_AT_ONCE };
        budget.saturating_sub(under_way)
    }

    /// Goes on to further logs after its first, so that a tick doesn't limit how fast they go.
    async fn adopt_from(self: Rc<Self>, queue: Rc<RefCell<Vec<LogId>>>, attempts: Rc<Attempts>) {
        let may_go_on = || !self.cx.is_stopping() && self.spare_adoptions(&attempts) > 0;
        let next = || may_go_on().then(|| queue.borrow_mut().pop()).flatten();
        while let Some(log) = next() {
            if !attempts.borrow().contains_key(&log) {
                // Before asking, or other workers could meanwhile take the same log, or more than the budget.
                attempts.borrow_mut().insert(log, Attempt::UnderWay);
                if !self.cx.keeper.read(move |keeper| keeper.is_orphan(log)).await {
                    attempts.borrow_mut().remove(&log);
                    continue;
                }
                self.adopt(log).await;
                let again = self.cx.rt().now() + self.cx.rt().jitter(self.cx.peers.pause(ADOPTION_PAUSE));
                attempts.borrow_mut().insert(log, Attempt::PausedUntil(again));
                if self.cx.peers.is_strained() {
                    return;
                }
            }
        }
    }

    async fn adopt(&self, log: LogId) {
        let needs_nothing = self.cx.keeper.ask(async move |there| {
            there.keeper.is_left_to_writer(log).await
                || there.keeper.retire_if_left_out(&there.logs, log).await
        });
        if needs_nothing.await {
            return;
        }
        let Some(disk) = log.disk() else { return self.cx.catalog.adopt(log).await };
        match self.cx.catalog.fate(disk, self.cx.peers.deadline(FATE_TIMEOUT)).await {
            Ok(Fate::Dead) => self.cx.keeper.read(move |keeper| keeper.destroy(log)).await,
            // Its maker is still seating it, its reservation will be buried, or a salvage has put its id in doubt.
            Ok(Fate::Creating) => {
                if Box::pin(self.undone.has_turned_up_late(log)).await
                    && self.cx.keeper.read(move |it| it.set_aside_if_hopeless(log)).await
                {
                    self.undone.store().await
                }
            }
            Ok(Fate::Unissued) if self.cx.keeper.read(move |it| it.set_aside_if_hopeless(log)).await => {
                self.undone.store().await
            }
            Ok(Fate::Unissued) => self.name_forgotten_disk(disk).await,
            // A disk's log doesn't depend on the catalog's being well.
            Ok(Fate::Alive) | Err(_) => {
                self.cx.shards.on(disk, async move |shard| shard.adopt(disk).await).await
            }
        }
    }

    /// The catalog went back to before the disk was made, and the disk's keepers didn't.
    async fn name_forgotten_disk(&self, disk: DiskId) {
        if let Err(error) = self.nameless.relist(disk).await {
            tracing::debug!(%disk, %error, "a disk that the catalog has forgotten can't be listed yet");
        }
    }

    /// A log that looks well from here may have been deleted or moved while this node wasn't listening.
    pub async fn review_logs(self: Rc<Self>) {
        let mut previous = LogId(0);
        loop {
            self.cx.rt().sleep(self.cx.peers.timeout(REVIEW_INTERVAL)).await;
            // Only the living cost a wait, or dead logs could come faster than they go.
            while let Some(log) = self.cx.keeper.read(move |keeper| keeper.disk_log_below(previous)).await
                && let Some(disk) = log.disk()
            {
                previous = log;
                let fate = self.cx.catalog.fate(disk, self.cx.peers.deadline(FATE_TIMEOUT)).await;
                if fate == Ok(Fate::Unissued) && self.cx.keeper.read(move |it| it.has_seat_in(log)).await {
                    self.name_forgotten_disk(disk).await;
                }
                if fate != Ok(Fate::Dead) {
                    self.cx
                        .keeper
                        .ask(async move |there| there.keeper.drop_needless_pointer(log).await)
                        .await;
                    break;
                }
                self.cx.keeper.read(move |keeper| keeper.destroy(log)).await;
            }
        }
    }
}
