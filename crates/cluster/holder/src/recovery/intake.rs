//! The receiving side of recovery.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kelpie_drives::Drives;
use kelpie_env::{Instant, Pacer, Rt, Signal, race};
use kelpie_store::WriteError;
use kelpie_types::{Coverage, NodeId, ObjectId, Partition, Position, Set};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use super::Cause;
use super::ceiling::Ceiling;
use super::filling::Filling;
use super::gauge::Gauge;
use super::headroom::Headroom;
use super::pace::{BURST, Pace, SHARE, data_bytes};
use crate::Holder;
use crate::messages::{Compare, Compared, Comparison, Condition, Export, Fetch, Match, Offer};

const FETCHES_AT_ONCE: u64 = 8;
const QUICK_RATE: u64 = 200 << 20;
/// A node starts with one fetch at a time, and adds another after this many chunks. Fetches that all began
/// at once would go unpaced, and would time only each other.
const CHUNKS_PER_STEP: u64 = 6;
/// How many chunks are gathered before they are stored.
const STORE_CHUNKS: u64 = 8;
/// Or this many blocks, since those without data weigh nothing.
const STORE_BLOCKS: usize = 8192;
/// A store that has refused a batch is taken to be full for this long, whatever room it seems to have.
const FULL_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Intake {
    rt: Rt,
    /// Objects being fetched. A second source waits, and then usually finds nothing left to send.
    busy: RefCell<Set<ObjectId>>,
    freed: Signal,
    turns: Semaphore,
    /// A guest that is waiting doesn't queue behind paced fetches.
    urgent_turns: Semaphore,
    sick_source_turns: Semaphore,
    /// As many again for a node that may fetch quickly, whose limit would otherwise be the round trips.
    quick_turns: Semaphore,
    inflow: Pacer,
    gauge: RefCell<Gauge>,
    ceiling: RefCell<Ceiling>,
    headroom: RefCell<Headroom>,
    pub filling: Filling,
    full_until: Cell<Instant>,
    chunks: Cell<u64>,
    bytes_copied: Cell<u64>,
}

struct Claim<'a>(&'a Intake, ObjectId);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let was_claimed = self.0.busy.borrow_mut().remove(&self.1);
        assert!(was_claimed, "two fetches held the claim on {}", self.1);
        self.0.freed.notify();
    }
}

impl Intake {
    pub fn new(rt: &Rt) -> Self {
        Self {
            rt: rt.clone(),
            busy: RefCell::default(),
            freed: Signal::default(),
            turns: Semaphore::new(1),
            urgent_turns: Semaphore::new(FETCHES_AT_ONCE as usize),
            sick_source_turns: Semaphore::new(1),
            quick_turns: Semaphore::new(FETCHES_AT_ONCE as usize),
            inflow: Pacer::new(rt.clone(), BURST),
            gauge: RefCell::default(),
            ceiling: RefCell::default(),
            headroom: RefCell::default(),
            filling: Filling::default(),
            full_until: Cell::default(),
            chunks: Cell::new(0),
            bytes_copied: Cell::new(0),
        }
    }

    pub fn bytes_copied(&self) -> u64 {
        self.bytes_copied.get()
    }

    /// The partitions with a fetch under way, or waiting for its turn.
    pub(super) fn busy_partitions(&self) -> Set<Partition> {
        self.busy.borrow().iter().map(ObjectId::partition).collect()
    }

    /// What this node's fetches say of its link, while there are enough of them to say anything.
    pub(super) fn current_speed(&self) -> Option<u64> {
        self.gauge.borrow().current_speed(self.rt.now())
    }

    /// A ceiling may be far too low for a while, so it slows only the fetches of the node that found it.
    fn speed(&self) -> Option<u64> {
        // It is only what guests and other nodes' fetches left over, so recovery may have half, not a third.
        let ceiling = self.ceiling.borrow().speed(self.rt.now()).map(|speed| speed * SHARE / 2);
        self.gauge.borrow().speed().into_iter().chain(ceiling).min()
    }

    /// Sources aren't told what this node's drive has room for, or one slow drive would use up the rate that all their
    /// targets share.
    fn headroom(&self) -> u64 {
        self.headroom.borrow().rate()
    }

    pub(super) fn count(&self, bytes: u64) {
        self.bytes_copied.update(|total| total + bytes);
    }

    fn record_chunk(&self, bytes: u64, round_trip: Duration, rate: u64) {
        self.count(bytes);
        self.ceiling.borrow_mut().record(self.rt.now(), bytes, round_trip, rate, |hold| self.rt.jitter(hold));
        self.gauge.borrow_mut().record(self.rt.now(), bytes, round_trip);
        self.filling.record_chunk(self.rt.now(), bytes, round_trip);
        self.chunks.update(|chunks| chunks + 1);
        let chunks = self.chunks.get();
        if chunks.is_multiple_of(CHUNKS_PER_STEP) && chunks / CHUNKS_PER_STEP < FETCHES_AT_ONCE {
            self.turns.add_permits(1);
        }
    }

    async fn time_storing(
        &self,
        drives: &Drives,
        storing: impl Future<Output = Result<(), WriteError>>,
    ) -> Option<()> {
        let began = self.rt.now();
        let result = storing.await;
        self.headroom.borrow_mut().record(began, self.rt.now(), drives.last_stall());
        self.filling.record_storing(self.rt.now() - began);
        if result == Err(WriteError::Full) {
            self.full_until.set(self.rt.now() + FULL_FOR);
        }
        result.ok()
    }

    async fn claim(&self, object: ObjectId) -> Claim<'_> {
        self.freed.until(|| self.busy.borrow_mut().insert(object).then(|| Claim(self, object))).await
    }
}

impl Holder {
    pub(crate) async fn compare(self: Rc<Self>, _: NodeId, Compare(digests): Compare) -> Compared {
        let are_same = digests.into_iter().map(|(partition, digest)| self.store.digest(partition) == digest);
        // No fetches come while recovery is paused.
        if self.pace(None).rate == 0 {
            self.intake.filling.note_backlog(self.peers.rt().now());
        }
        Compared { are_same: are_same.collect(), condition: self.condition() }
    }

    fn condition(&self) -> Condition {
        if !self.has_room() {
            Condition::Full
        } else if self.has_replaced_a_folder() || self.intake.filling.makes_up_for_loss(self.peers.rt().now())
        {
            Condition::Refilling
        } else if self.intake.filling.lasts(self.peers.rt().now()) {
            Condition::Filling
        } else {
            Condition::Ready
        }
    }

    fn has_room(&self) -> bool {
        self.usage().has_room() && self.peers.rt().now() >= self.intake.full_until.get()
    }

    /// The epoch lists the old folder among its losses until everything has three copies again.
    fn has_replaced_a_folder(&self) -> bool {
        let view = self.peers.view();
        let is_mine = |host: &String| view.member(self.peers.me()).is_some_and(|me| me.host == *host);
        view.losses.folders.iter().any(|(&folder, host)| view.is_replaced(folder) && is_mine(host))
    }

    fn fill_rate(&self) -> Option<u64> {
        matches!(self.condition(), Condition::Filling | Condition::Refilling)
            .then(|| self.intake.filling.rate())
    }

    pub(crate) async fn consider_offer(self: Rc<Self>, _: NodeId, Offer(copies): Offer) -> Comparison {
        let matches = copies.iter().map(|(object, coverage)| self.matches(*object, coverage)).collect();
        Comparison { epoch: self.peers.view().number, matches }
    }

    fn matches(&self, object: ObjectId, coverage: &Coverage) -> Match {
        match self.store.look_up(object).held() {
            None => Match::Absent,
            Some(mine)
                if mine.coverage.version() == Position::ZERO && coverage.version() > Position::ZERO =>
            {
                Match::Absent
            }
            Some(mine) if !mine.coverage.includes(coverage) => Match::Behind,
            Some(mine) if mine.damaged && self.lost_blocks.explain(object) => Match::BeyondRepair,
            Some(mine) if mine.damaged => Match::Damaged,
            Some(_) => Match::Covered,
        }
    }

    /// Dropping this ends a fetch that is still waiting. One that has begun goes on, because a copy gains
    /// nothing until its last chunk: were it slower than its caller is patient, it would never arrive.
    pub(crate) async fn fetch(self: Rc<Self>, _: NodeId, fetch: Fetch) -> Option<u64> {
        let (mut reply, answer) = oneshot::channel();
        self.peers.rt().clone().spawn(async move {
            let abandoned = async {
                reply.closed().await;
                None
            };
            let Some(_place) = race(abandoned, async { Some(self.await_turn(&fetch).await) }).await else {
                return;
            };
            self.complete(&fetch).await;
            let is_covered = self.matches(fetch.object, &fetch.coverage) == Match::Covered;
            let _ = reply.send(is_covered.then(|| self.peers.view().number));
        });
        answer.await.ok()?
    }

    /// For a fetch that no other node has asked for.
    pub(super) async fn fetch_unasked(&self, fetch: Fetch) {
        let _place = self.await_turn(&fetch).await;
        self.complete(&fetch).await;
    }

    /// Waits until the fetch may begin, or has nothing left to do.
    async fn await_turn(&self, fetch: &Fetch) -> (Option<Claim<'_>>, Option<SemaphorePermit<'_>>) {
        // It may have the last copy, but most likely won't deliver, and must not hold up those that can.
        if self.peers.view().sickness(fetch.source).is_some() {
            return (None, self.intake.sick_source_turns.acquire().await.ok());
        }
        // An urgent fetch doesn't wait for another of the same object. Fetching twice does no harm.
        let claim = if fetch.urgent { None } else { Some(self.intake.claim(fetch.object).await) };
        match self.matches(fetch.object, &fetch.coverage) {
            Match::Covered => return (claim, None),
            Match::Absent if self.intake.turns.available_permits() == 0 => {
                self.intake.filling.note_backlog(self.peers.rt().now());
            }
            Match::Absent | Match::Behind | Match::Damaged | Match::BeyondRepair => {}
        }
        let turns = if fetch.urgent { &self.intake.urgent_turns } else { &self.intake.turns };
        let is_warm = self.intake.chunks.get() >= FETCHES_AT_ONCE * CHUNKS_PER_STEP;
        let pace = self.pace_of_fetch(self.intake.speed(), self.intake.headroom(), self.fill_rate());
        match is_warm && pace.rate >= QUICK_RATE {
            true => (claim, race(turns.acquire(), self.intake.quick_turns.acquire()).await.ok()),
            false => (claim, turns.acquire().await.ok()),
        }
    }

    async fn complete(&self, fetch: &Fetch) {
        match self.matches(fetch.object, &fetch.coverage) {
            Match::Absent | Match::Behind if !fetch.urgent && !self.has_room() => {}
            Match::Absent | Match::Behind => {
                self.pull(fetch).await;
                let (view, partition) = (self.peers.view(), fetch.object.partition());
                if !view.holders(partition).contains(&self.peers.me()) {
                    self.doubt(partition, Cause::StandIn);
                }
            }
            Match::Damaged if !fetch.urgent => {
                // The source is waiting to drop what may be the last good copy, so this can't wait for the operator.
                if self.store.has_seen_damage(fetch.object) {
                    self.store.verify(fetch.object).await.ok();
                }
                self.mend_from(fetch.source, fetch.object).await
            }
            Match::Damaged | Match::BeyondRepair | Match::Covered => {}
        }
    }

    /// Copies chunk by chunk. `None` if it was cut short, in which case the copy has gained no coverage.
    async fn pull(&self, fetch: &Fetch) -> Option<()> {
        let Fetch { object, source, urgent, .. } = *fetch;
        let transfer = self.store.transfer(object);
        let except = transfer.coverage.clone();
        let (mut from, mut promised, mut blocks) = ((0, Position::ZERO), None::<Coverage>, Vec::new());
        let store = |coverage, blocks| self.intake.time_storing(&self.store, transfer.fill(coverage, blocks));
        loop {
            if !urgent {
                self.give_way_to_guests().await;
            }
            let (speed, fill_rate) = (self.intake.speed(), self.fill_rate());
            let settings = self.peers.view().settings.clone();
            let pace = if urgent {
                Pace::FLAT_OUT
            } else {
                self.pace_of_fetch(speed, self.intake.headroom(), fill_rate)
            };
            if pace.rate == 0 {
                return None;
            }
            let bytes_max = match urgent {
                true => pace.chunk_bytes,
                false => self.intake.gauge.borrow_mut().next_chunk(pace.chunk_bytes),
            };
            let export = Export {
                object,
                except: except.clone(),
                from,
                bytes_max: bytes_max as u32,
                urgent,
                speed,
                fill_rate,
            };
            let asked = self.peers.rt().now();
            let (chunk, held) = self.peers.call(source, export).await.ok()?.ok()?;
            let round_trip = (self.peers.rt().now() - asked).saturating_sub(held);
            // The copy gains what the source had when reading began, if the source hasn't lost it since.
            let promised = promised.get_or_insert_with(|| chunk.coverage.clone());
            if !chunk.coverage.includes(promised) {
                return None;
            }
            // Other fetches may have used the room since this one began.
            if !urgent && !self.usage().has_room() {
                return None;
            }
            let bytes = data_bytes(&chunk.blocks);
            self.intake.record_chunk(bytes, round_trip, pace.rate);
            blocks.extend(chunk.blocks);
            match chunk.next {
                Some(next) => from = next,
                None => {
                    store(promised.clone(), std::mem::take(&mut blocks)).await?;
                    // Before the pause, which a low limit makes far longer than the source may last.
                    self.fetched.add(object.partition());
                }
            }
            if data_bytes(&blocks) >= STORE_CHUNKS * pace.chunk_bytes || blocks.len() > STORE_BLOCKS {
                store(Coverage::default(), std::mem::take(&mut blocks)).await?;
            }
            if !urgent {
                self.pay_under(&settings, &self.intake.inflow, bytes, pace.rate).await;
            }
            if chunk.next.is_none() {
                return Some(());
            }
        }
    }
}
