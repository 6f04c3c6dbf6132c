//! Write-back. A checkpoint goes: data and inode pages on three hosts, the record committed, the log
//! trimmed, and only then is anything freed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::sabotage::{Rule, broken, garbled};
use kelpie_env::{Instant, Rt, Signal, YieldBudget};
use kelpie_holder::{Space, Terms, Urgency};
use kelpie_inode::{Action, Folded, Meta, Op, Step, Suspect, Unreadable, fold};
use kelpie_log::Deposed;
use kelpie_types::{BLOCK_SIZE, Change, Content, Position};

use crate::background::sweep::free_early;
use crate::budget::Share;
use crate::cache::Vintage;
use crate::io::throttle::weight;
use crate::ownership::inherit::note_lost_writes;
use crate::session::Session;
use crate::state::trickle::Trickle;
use crate::{Gateway, timeouts};

/// Written blocks stay cached if they came in writes of at most this many.
const CACHED_WRITE_BLOCKS: usize = 8;
/// And only this many bytes a second on one node. More would cost a copy each, and soon be pushed out again.
const CACHE_FILL_RATE: u64 = 8 << 20;
/// Copying a block into the cache, in the units of a [`YieldBudget`].
const CACHING_COST: usize = 10;

/// A committed checkpoint.
pub(crate) struct Base {
    pub meta: Meta,
    pub through: Position,
}

/// A session's last checkpoint, and what decides when the next is made.
pub(crate) struct Checkpointer {
    base: RefCell<Rc<Base>>,
    committed: Signal,
    is_out_of_space: Cell<bool>,
    cache_round: Cell<u64>,
    /// When the oldest record that no checkpoint has taken up was appended, and the newest.
    dirty_since: Cell<Instant>,
    last_append: Cell<Instant>,
    /// Somebody is waiting for a checkpoint that covers this.
    wanted: Cell<Position>,
    /// The next checkpoint may be due sooner than was thought.
    due: Signal,
    trickle: Trickle,
}

impl Checkpointer {
    pub fn new(rt: &Rt, base: Base) -> Self {
        let now = rt.now();
        Self {
            base: RefCell::new(Rc::new(base)),
            committed: Signal::default(),
            is_out_of_space: Cell::new(false),
            cache_round: Cell::new(0),
            dirty_since: now.into(),
            last_append: now.into(),
            wanted: Cell::default(),
            due: Signal::default(),
            trickle: Trickle::new(rt.clone()),
        }
    }

    pub fn base(&self) -> Rc<Base> {
        self.base.borrow().clone()
    }

    /// Whether the last try found too few holders with room.
    pub fn is_out_of_space(&self) -> bool {
        self.is_out_of_space.get()
    }

    /// Takes over what the last session had found, so that a write which fails meanwhile is told the true cause.
    pub fn succeed(&self, earlier: &Self) {
        self.is_out_of_space.set(earlier.is_out_of_space() && earlier.base().through == self.base().through);
    }

    /// It changes when write-back starts to update the clean cache, so that older reads keep out of that.
    pub fn cache_round(&self) -> u64 {
        self.cache_round.get()
    }

    /// Tries `is_met` now and after each checkpoint.
    pub async fn until(&self, is_met: impl Fn() -> bool) {
        self.committed.until(|| is_met().then_some(())).await;
    }

    /// Has it look again whether one is due.
    pub fn prompt(&self) {
        self.due.notify();
    }

    /// For records that only go along with others, and so mustn't keep the disk from going quiet.
    pub fn without_postponing(&self, append: impl FnOnce()) {
        let last_append = self.last_append.get();
        append();
        self.last_append.set(last_append);
    }

    pub fn note_append(&self, op: &Op, cost: u64, now: Instant, is_first_in_tail: bool, share: &Share) {
        let is_due_sooner = self.trickle.note_record(op, cost);
        self.last_append.set(now);
        if is_first_in_tail {
            self.dirty_since.set(now);
        }
        if is_due_sooner || is_first_in_tail || share.is_due() {
            self.due.notify();
        }
    }
}

impl Session {
    pub fn ask_for_checkpoint(&self, position: Position) {
        self.checkpointer.wanted.update(|wanted| wanted.max(position));
        self.checkpointer.prompt();
    }

    /// Waits for a checkpoint that covers `position`, asking for one if need be.
    pub async fn settle(&self, position: Position) -> Result<(), Deposed> {
        if self.checkpointer.base().through >= position {
            return Ok(());
        }
        self.ask_for_checkpoint(position);
        self.while_writer(self.checkpointer.until(|| self.checkpointer.base().through >= position)).await
    }

    /// Waits for a checkpoint that covers every change so far.
    pub async fn settle_all(&self) -> Result<(), Deposed> {
        self.settle(self.tail.last()).await
    }

    /// Makes checkpoints for as long as the session lasts.
    pub async fn write_back(&self, gateway: &Gateway) {
        loop {
            let prompted = self.checkpointer.due.notified();
            match self.checkpoint_time(gateway) {
                None => prompted.await,
                Some(time) if time > self.rt.now() => drop(self.rt.deadline(time, prompted).await),
                Some(_) if self.checkpoint(gateway).await.is_err() => return,
                Some(_) => {}
            }
        }
    }

    fn checkpoint_time(&self, gateway: &Gateway) -> Option<Instant> {
        let (head, through) = (self.head.borrow(), self.checkpointer.base().through);
        let is_wanted = self.checkpointer.wanted.get() > through;
        // Nothing can be cloned from a snapshot, and only this writer can read it, until it is in objects.
        let has_new_snapshot = head.snapshots.last().is_some_and(|last| last.position > through);
        if head.is_dead() || (self.writer.is_trimmed() && !is_wanted) {
            None
        } else if is_wanted || has_new_snapshot || self.throttle.share.is_due() || self.stager.is_due() {
            Some(Instant::default())
        } else if self.checkpointer.trickle.waits_for_round() {
            Some(
                self.checkpointer.trickle.next_round(gateway.peers.me(), self.checkpointer.dirty_since.get()),
            )
        } else {
            // Disks that were attached together shouldn't keep writing back together.
            let age = timeouts::CHECKPOINT_AGE_MAX
                - timeouts::CHECKPOINT_AGE_MAX * (self.number % 256) as u32 / 1024;
            Some(
                (self.checkpointer.last_append.get() + timeouts::CHECKPOINT_QUIET)
                    .min(self.checkpointer.dirty_since.get() + age),
            )
        }
    }

    async fn checkpoint(&self, gateway: &Gateway) -> Result<(), Deposed> {
        let loan = if self.tail.is_shed() { Some(Box::pin(self.borrow_memory(gateway)).await) } else { None };
        let is_in_round = self.checkpointer.trickle.waits_for_round();
        self.checkpointer.trickle.note_checkpoint();
        self.store_inode_if_due(
            self.rt.now() >= self.checkpointer.last_append.get() + timeouts::CHECKPOINT_QUIET,
        );
        let through = self.writer.last();
        self.checkpointer.trickle.clear();
        self.throttle.begin_checkpoint();
        self.stager.begin_checkpoint();
        self.merger.begin_checkpoint();
        self.writer.commit(through).await?;
        let began = self.rt.now();
        // Half as long as it took to gather, so that it is done before the next is due.
        let leisure =
            ((began - self.checkpointer.dirty_since.replace(began)) / 2).min(timeouts::WRITE_BACK_SPREAD_MAX);
        let steps = self.tail.steps_to_fold(through).await;
        let store = async |steps: &[Step]| self.store(gateway, steps, through, leisure, is_in_round).await;
        let stored = match loan {
            Some(_) => Box::pin(self.store_in_turn(gateway, &steps, store)).await,
            None => store(&steps).await,
        };
        let Some(folded) = stored else {
            self.checkpointer.trickle.note_failure();
            return Ok(());
        };
        self.refresh_cache(gateway, &folded).await;
        let Folded { mut meta, data, mut suspects, retired, inode, .. } = folded;
        meta.staging_horizon = if broken(Rule::IgnoreStagingHorizon) {
            Position(u64::MAX)
        } else {
            self.staging_horizon(through)
        };
        note_lost_writes(&mut meta, &gateway.peers.view(), &steps, &data).await;
        let spent = self.stager.take_spent(&meta);
        suspects.extend(spent.iter().map(|spent| Suspect::whole(spent.object)));
        let (has_chores, state) = (meta.has_chores(), meta.to_checkpoint());
        let written = state.len() + inode.iter().map(|change| change.weight()).sum::<usize>();
        gateway.checkpoint_bytes.update(|total| total + written as u64);
        self.writer.checkpoint(through, garbled(Rule::GarbleDiskCheckpoints, state), has_chores).await?;

        let strays = spent.iter().flat_map(|spent| spent.stand_ins.iter().map(|&node| (node, spent.object)));
        gateway.objects.free_on_stand_ins(strays, through);
        self.sweeper.add(&self.rt, suspects, retired);
        self.move_base(Base { meta, through }, steps, data).await;
        self.checkpointer.committed.notify();
        Ok(())
    }

    /// Lets go of the `steps` that a committed checkpoint covers, and of the `changes` made from them.
    async fn move_base(&self, base: Base, steps: Vec<Step>, changes: Vec<Rc<Change>>) {
        let (through, count) = (base.through, steps.len());
        assert!(through <= self.writer.committed(), "only committed records reach objects");
        self.checkpointer.base.replace(Rc::new(base));
        let covered = self.tail.trim(through, count);
        let bytes = covered.iter().map(weight).sum();
        self.tail.clean_dirty_map().await;
        let stagings: Vec<_> = self.stager.stagings.borrow_mut().extract_if(|&at, _| at <= through).collect();
        let mut budget = YieldBudget::default();
        for change in changes {
            budget.spend(1 + change.blocks.len() / 4).await;
        }
        for (_, staging) in stagings {
            budget.spend(1 + staging.blocks() / 4).await;
        }
        for _freed in steps.into_iter().chain(covered) {
            budget.spend(1).await;
        }
        self.throttle.release(through, bytes);
    }

    fn urgency(&self) -> Urgency {
        if self.throttle.share.is_pressing() {
            Urgency::Guests
        } else if self.checkpointer.wanted.get() > self.checkpointer.base().through || self.stager.is_due() {
            Urgency::Somebody
        } else {
            Urgency::Nobody
        }
    }

    /// `None` if the bytes of some staged write can't be had just now.
    async fn fold_and_load(
        &self,
        gateway: &Gateway,
        base: &Base,
        steps: &[Step],
    ) -> Result<Option<Folded>, Unreadable> {
        let mut folded = match fold(&base.meta, steps, gateway).await {
            Ok(folded) => folded,
            Err(unreadable) => {
                Box::pin(self.load_inherited_for_reads(gateway, steps)).await;
                return Err(unreadable);
            }
        };
        self.stager.fill_in(&mut folded.data).await;
        if !self.load_inherited(gateway, &mut folded, steps).await {
            return Ok(None);
        }
        Ok(Some(folded))
    }

    /// Folds the steps and gets the result onto three hosts. Gives up only if they have no room.
    async fn store(
        &self,
        gateway: &Gateway,
        steps: &[Step],
        through: Position,
        leisure: Duration,
        is_in_round: bool,
    ) -> Option<Folded> {
        let base = self.checkpointer.base();
        let mut folded = loop {
            match self.fold_and_load(gateway, &base, steps).await {
                Ok(Some(folded)) => break folded,
                Ok(None) => {}
                Err(unreadable) => tracing::debug!(disk = %base.meta.disk, "write-back waits: {unreadable}"),
            }
            // A later writer may have freed what this session still names. Then this ends the session.
            drop(self.writer.confirm());
            self.rt.sleep(timeouts::WRITE_BACK_RETRY).await;
        };
        folded.store_snapshots(&base.meta, through, self.rt.bounds().snapshots_per_object);
        gateway.cache.inodes.keep(&folded).await;
        // A write over an earlier branch's block takes new room, and gives the old back.
        let has_replaced = folded.suspects.iter().any(|it| it.object.branch != folded.meta.branch());
        // The drives' reserves are for checkpoints that give back more than they take.
        let frees = !folded.retired.is_empty()
            || (has_replaced && folded.room_taken <= 0)
            || steps.iter().any(|step| {
                matches!(step.op.action(), Some(Action::DeleteSnapshot { .. } | Action::Release { .. }))
            })
            || steps.iter().any(|step| matches!(step.op, Op::Zero { .. }));
        let changes = [&folded.data[..], &folded.inode[..]].concat();
        let stagings = self.stager.stagings.borrow().clone();
        let terms = Terms {
            stagings: &stagings,
            space: if frees { Space::Reserve } else { Space::Normal },
            leisure,
            is_in_round,
            urgency: &|| self.urgency(),
            on_progress: &|progress| self.note_progress(gateway, progress),
        };
        if gateway.objects.store(&changes, &terms).await.is_ok() {
            self.checkpointer.is_out_of_space.set(false);
            return Some(folded);
        }
        if !self.checkpointer.is_out_of_space.replace(true) {
            tracing::warn!(disk = %base.meta.disk, "write-back has stopped: too few hosts have room");
            gateway.budget.freed.notify();
        }
        self.writer.give_receipt();
        if frees || has_replaced {
            free_early(gateway, folded, steps, through).await;
        }
        self.rt.sleep(4 * timeouts::WRITE_BACK_RETRY).await;
        None
    }

    fn may_cache(&self, gateway: &Gateway, blocks: usize) -> bool {
        let charge =
            |bytes| gateway.cache_fill.charge_with_burst(bytes, CACHE_FILL_RATE, timeouts::CACHE_FILL_BURST);
        let has_credit = charge(0) <= self.rt.now();
        charge(if has_credit { (blocks * BLOCK_SIZE) as u64 } else { 0 });
        has_credit
    }

    /// Brings the clean cache up to the new checkpoint. Until that replaces the old one, the dirty
    /// map still hides these blocks, so this needn't happen in one instant.
    async fn refresh_cache(&self, gateway: &Gateway, folded: &Folded) {
        self.checkpointer.cache_round.update(|round| round + 1);
        let mut budget = YieldBudget::default();
        for change in &folded.data {
            for write in change.blocks.chunk_by(|one, next| one.position == next.position) {
                let is_kept = write.len() <= CACHED_WRITE_BLOCKS && self.may_cache(gateway, write.len());
                for block in write {
                    let key = (change.object, Vintage::Live(self.number), block.index);
                    match &block.content {
                        Content::Data(data) if is_kept => gateway.cache.keep_block(key, &data.bytes),
                        _ => gateway.cache.drop_block(&key),
                    }
                }
                budget.spend(write.len() * if is_kept { CACHING_COST } else { 1 }).await;
            }
        }
    }
}
