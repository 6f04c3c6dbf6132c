//! The slow round that finds what no event announced: rotten blocks, and homes without their copy.
//!
//! It goes through the node's copies in id order, which deals its reads out over all the drives.

mod round;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Folder, Pacer, yield_now};
use kelpie_peers::{Call, Once};
use kelpie_store::{CopyInfo, OnDamage, VerifyCursor};
use kelpie_types::{BLOCK_SIZE, DiskId, NodeId, ObjectId, Slot};
use round::Round;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::messages::{Match, Offer};
use crate::recovery::Cause;
use crate::{Auditor, Holder};

/// It never goes slower than these, which cost next to nothing, so a node with little data finishes early.
const RATE_MIN_IDLE: u64 = 16 << 20;
const RATE_MIN_BUSY: u64 = 4 << 20;
/// The time that a step takes counts towards the pause after it, up to this much.
const BURST: Duration = Duration::from_millis(200);
/// A restart repeats at most this much of a round.
const BETWEEN_SAVES: Duration = Duration::from_secs(10);
/// Visiting an object costs about as much as reading this much, however small it is.
const VISIT_COST: u64 = 64 * BLOCK_SIZE as u64;
const LISTED_AT_ONCE: usize = 1024;
/// One object in this many has its homes asked whether they have it too.
const SPOT_CHECK_EVERY: u64 = 16;
const SPOT_CHECKS_QUEUED_MAX: usize = 4;
/// Write-back that is under way explains a home that is behind. One that stays behind this long has
/// no excuse.
const LOOKS_MAX: u32 = 10;
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(20);
const WHILE_PAUSED: Duration = Duration::from_secs(1);
const STALLS_PER_COPY_MAX: u32 = 3;
const PATIENCE: Duration = Duration::from_secs(5);

pub(crate) struct Scrubber {
    /// The longest that a round may take.
    period: Duration,
    /// Where it keeps its place.
    folder: Rc<dyn Folder>,
    round: Cell<Round>,
    bytes_read: Cell<u64>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ScrubReport {
    /// Since the node started.
    pub bytes_read: u64,
    pub percent_done: u64,
    pub round_seconds: u64,
    pub period_seconds: u64,
    /// Seconds since 1970.
    pub last_finished: Option<u64>,
}

impl Scrubber {
    pub fn new(period: Duration, folder: Rc<dyn Folder>) -> Self {
        Self { period, folder, round: Cell::default(), bytes_read: Cell::new(0) }
    }

    pub fn report(&self, now: u64) -> ScrubReport {
        let round = self.round.get();
        ScrubReport {
            bytes_read: self.bytes_read.get(),
            percent_done: round.percent_done(),
            round_seconds: round.age(now),
            period_seconds: self.period.as_secs(),
            last_finished: round.last_finished,
        }
    }

    async fn save(&self) {
        // The store and the keeper deal with a failing drive. All that is at stake here is some reading twice.
        if let Err(error) = self.round.get().save(&*self.folder).await {
            tracing::debug!(%error, "the scrubber's place can't be saved");
        }
    }
}

impl Holder {
    /// The next copies after `previous` in id order, which keeps each disk's together.
    pub fn copies_after(&self, previous: Option<ObjectId>, limit: usize) -> Vec<ObjectId> {
        let copies = self.store.scan(previous.unwrap_or_default(), limit + 1).into_iter();
        copies.map(|copy| copy.object).filter(|&object| Some(object) > previous).take(limit).collect()
    }

    pub(crate) async fn scrub(self: Rc<Self>, auditor: Rc<dyn Auditor>) {
        let (rt, scrubber) = (self.peers.rt(), &self.scrubber);
        scrubber.round.set(Round::load(&*scrubber.folder).await.unwrap_or_default());
        let (this, (sample, mut samples)) = (self.clone(), mpsc::channel(SPOT_CHECKS_QUEUED_MAX));
        rt.spawn(async move {
            while let Some(object) = samples.recv().await {
                this.spot_check(object, &*auditor).await;
            }
        });
        loop {
            rt.sleep(rt.jitter(BETWEEN_ROUNDS.min(scrubber.period / 16))).await;
            scrubber.round.update(|round| Round { began: round.began.or(Some(rt.unix_time())), ..round });
            self.finish_round(&sample).await;
        }
    }

    async fn finish_round(&self, sample: &mpsc::Sender<ObjectId>) {
        let (rt, scrubber) = (self.peers.rt(), &self.scrubber);
        let (pacer, mut saved_at) = (Pacer::new(rt.clone(), BURST), rt.now());
        // So that a round which begins while scrubbing is paused is of the copies that there are when it goes on.
        self.scrub_rate().await;
        // A round that is too short to save costs an idle node no write.
        let mut is_on_record = scrubber.round.get().after.is_some();
        for disk in self.disks_from(scrubber.round.get().after.unwrap_or_default().disk).await {
            let mut next = Some(ObjectId::first_in(disk, Slot(0))).max(scrubber.round.get().after);
            while let Some(from) = next {
                self.until_no_drive_is_stalled().await;
                let objects;
                (objects, next) = self.list_slots(from);
                for object in objects {
                    self.scrub_copy(object, &pacer).await;
                    if rt.random().is_multiple_of(SPOT_CHECK_EVERY) {
                        // A home that is full or filling keeps each spot check waiting, and mustn't keep the round.
                        sample.try_send(object).ok();
                    }
                    scrubber.round.update(|round| Round { after: Some(object), ..round });
                    if rt.now() - saved_at >= BETWEEN_SAVES {
                        scrubber.save().await;
                        (saved_at, is_on_record) = (rt.now(), true);
                    }
                }
            }
        }
        scrubber.round.set(Round { last_finished: Some(rt.unix_time()), ..Round::default() });
        if is_on_record {
            scrubber.save().await;
        }
    }

    /// Its copies can't be listed or read, and would be left to the next round.
    async fn until_no_drive_is_stalled(&self) {
        while self.store.is_any_stalled() {
            self.peers.rt().sleep(WHILE_PAUSED).await;
        }
    }

    /// Those that have copies now. Guests could make new ones for ever, so those wait for the next round.
    async fn disks_from(&self, first: DiskId) -> Vec<DiskId> {
        let (mut disks, mut next) = (Vec::new(), Some(first));
        while let Some(disk) = next {
            self.until_no_drive_is_stalled().await;
            let Some(copy) = self.store.scan(ObjectId::first_in(disk, Slot(0)), 1).pop() else { break };
            disks.push(copy.object.disk);
            next = copy.object.disk.0.checked_add(1).map(DiskId);
            yield_now().await;
        }
        disks
    }

    /// One disk's next copies, up to the end of a slot, and where the rest begin if there are more.
    ///
    /// No slot is listed twice. Each staged write is a new object after the slot's others, and they can come faster than
    /// they are read.
    fn list_slots(&self, from: ObjectId) -> (Vec<ObjectId>, Option<ObjectId>) {
        let ids =
            |copies: Vec<CopyInfo>| copies.into_iter().map(|it| it.object).filter(|it| it.disk == from.disk);
        let mut objects = Vec::from_iter(ids(self.store.scan(from, LISTED_AT_ONCE)));
        let Some(&last) = objects.get(LISTED_AT_ONCE - 1) else { return (objects, None) };
        objects
            .extend(ids(self.store.list(last.partition())).filter(|&it| it.slot == last.slot && it > last));
        (objects, last.slot.0.checked_add(1).map(|slot| ObjectId::first_in(from.disk, Slot(slot))))
    }

    /// Damage is marked in the store, and mended from there.
    async fn scrub_copy(&self, object: ObjectId, pacer: &Pacer) {
        let scrubber = &self.scrubber;
        let (mut next, mut overhead, mut stalls) = (Some(VerifyCursor::default()), VISIT_COST, 0);
        while let Some(from) =
            next.filter(|_| self.store.info(object).is_some() || self.store.is_any_stalled())
        {
            let rate = self.scrub_rate().await;
            let settings = self.peers.view().settings.clone();
            let step = self.store.verify_step(object, from, OnDamage::Mark).await.ok();
            if step.is_none() && self.store.info(object).is_none() && self.store.is_any_stalled() {
                self.until_no_drive_is_stalled().await;
                // This very read may be what stalls it.
                stalls += 1;
                next = next.filter(|_| stalls < STALLS_PER_COPY_MAX);
                continue;
            }
            next = step.and_then(|step| step.next);
            let bytes = step.map_or(0, |step| step.bytes_read);
            scrubber.bytes_read.update(|total| total + bytes);
            let work = bytes + std::mem::take(&mut overhead);
            scrubber.round.update(|round| Round { work_done: round.work_done.saturating_add(work), ..round });
            self.pay_under(&settings, pacer, work, rate).await;
        }
    }

    /// Waits for as long as the operator has paused scrubbing.
    async fn scrub_rate(&self) -> u64 {
        let (rt, scrubber) = (self.peers.rt(), &self.scrubber);
        while self.peers.view().settings.scrub_rate == Some(0) {
            rt.sleep(WHILE_PAUSED).await;
        }
        let usage = self.store.usage();
        let held = usage.used_bytes + usage.objects * VISIT_COST;
        scrubber.round.update(|round| Round { work_in_all: round.work_in_all.max(held), ..round });
        let needed = scrubber.round.get().rate(rt.unix_time(), scrubber.period);
        let least = if self.has_guests() { RATE_MIN_BUSY } else { RATE_MIN_IDLE };
        self.peers.view().settings.scrub_rate.unwrap_or(needed.max(least))
    }

    async fn spot_check(&self, object: ObjectId, auditor: &dyn Auditor) {
        let view = self.peers.view();
        // A staged object may rightly be on a stand-in instead.
        let Some(copy) = self.store.info(object).filter(|_| !object.is_staged()) else { return };
        for home in
            view.homes(object.partition()).into_iter().filter(|&n| n != self.peers.me() && view.is_up(n))
        {
            let mut looks = 0;
            while self.store.info(object).as_ref() == Some(&copy) && self.lacks(home, &copy).await {
                looks += 1;
                if looks == LOOKS_MAX {
                    // The home may have freed it, and repair would hand the garbage back.
                    auditor.audit(vec![object]).await;
                    if self.store.info(object).is_some() {
                        self.doubt(object.partition(), Cause::SpotCheck);
                    }
                    return;
                }
                self.peers.rt().sleep(BETWEEN_LOOKS).await;
            }
        }
    }

    async fn lacks(&self, home: NodeId, copy: &CopyInfo) -> bool {
        let offer = Offer(vec![(copy.object, copy.coverage.clone())]);
        let reply = self.peers.call(home, offer.with(Once(PATIENCE))).await;
        reply.is_ok_and(|reply| matches!(reply.matches[..], [Match::Behind | Match::Absent]))
    }
}
