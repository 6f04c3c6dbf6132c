//! The slow round that finds what no event announced: rotten blocks, and homes without their copy.
//!
//! It goes through the node's copies in id order, which deals its reads out over all the drives.

mod round;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Folder, Pacer};
use kelpie_store::{CopyInfo, OnDamage, VerifyCursor};
use kelpie_types::{BLOCK_SIZE, NodeId, ObjectId};
use round::Round;
use serde::{Deserialize, Serialize};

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
/// One object in this many has its homes asked whether they have it too.
const SPOT_CHECK_EVERY: u64 = 16;
/// Write-back that is under way explains a home that is behind. One that stays behind this long has
/// no excuse.
const LOOKS_MAX: u32 = 10;
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(20);
const WHILE_PAUSED: Duration = Duration::from_secs(1);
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
        loop {
            rt.sleep(rt.jitter(BETWEEN_ROUNDS.min(scrubber.period / 16))).await;
            scrubber.round.update(|round| Round { began: round.began.or(Some(rt.unix_time())), ..round });
            self.finish_round(&*auditor).await;
        }
    }

    async fn finish_round(&self, auditor: &dyn Auditor) {
        let (rt, scrubber) = (self.peers.rt(), &self.scrubber);
        let (pacer, mut saved_at) = (Pacer::new(rt.clone(), BURST), rt.now());
        // A round that is too short to save costs an idle node no write.
        let mut is_on_record = scrubber.round.get().after.is_some();
        while let Some(object) = self.copies_after(scrubber.round.get().after, 1).pop() {
            self.scrub_copy(object, &pacer).await;
            if rt.random().is_multiple_of(SPOT_CHECK_EVERY) {
                self.spot_check(object, auditor).await;
            }
            scrubber.round.update(|round| Round { after: Some(object), ..round });
            if rt.now() - saved_at >= BETWEEN_SAVES {
                scrubber.save().await;
                (saved_at, is_on_record) = (rt.now(), true);
            }
        }
        scrubber.round.set(Round { last_finished: Some(rt.unix_time()), ..Round::default() });
        if is_on_record {
            scrubber.save().await;
        }
    }

    /// Damage is marked in the store, and mended from there.
    async fn scrub_copy(&self, object: ObjectId, pacer: &Pacer) {
        let scrubber = &self.scrubber;
        let (mut next, mut overhead) = (Some(VerifyCursor::default()), VISIT_COST);
        while let Some(from) = next {
            let rate = self.scrub_rate().await;
            let settings = self.peers.view().settings.clone();
            let step = self.store.verify_step(object, from, OnDamage::Mark).await.ok();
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
        let reply = self.peers.call(home, offer, PATIENCE).await;
        reply.is_ok_and(|reply| matches!(reply.matches[..], [Match::Behind | Match::Absent]))
    }
}
