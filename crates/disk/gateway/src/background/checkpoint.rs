//! Write-back. A checkpoint goes: data and inode pages on three hosts, the record committed, the log
//! trimmed, and only then is anything freed.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::sabotage::{Rule, broken, garbled};
use kelpie_env::{YieldBudget, yield_now};
use kelpie_holder::{Space, Terms, Urgency};
use kelpie_inode::{Action, Folded, Op, Step, Suspect, Unreadable, fold};
use kelpie_log::Deposed;
use kelpie_types::{BLOCK_SIZE, Change, Content, Position};

use crate::background::sweep::free_early;
use crate::cache::Vintage;
use crate::disk::Disk;
use crate::loans::{Loan, Turns};
use crate::ownership::inherit::note_lost_writes;
use crate::session::Session;
use crate::state::{Base, DiskState, Plan, rewriting_cost};
use crate::{Gateway, timeouts};

/// Written blocks stay cached if they came in writes of at most this many.
const CACHED_WRITE_BLOCKS: usize = 8;
/// And only this many bytes a second on one node. More would cost a copy each, and soon be pushed out again.
const CACHE_FILL_RATE: u64 = 8 << 20;
/// Copying a block into the cache, in the units of a [`YieldBudget`].
const CACHING_COST: usize = 10;
/// How many records are copied, or cleaned from the dirty map, between chances for other tasks to run.
const RECORDS_PER_STEP: usize = 1024;
/// Fewer pages than this need no loan, and so never wait behind a large disk's.
const PAGE_LOAN_MIN: u64 = 512 << 10;

impl Session {
    /// Waits for a checkpoint that covers `position`, asking for one if need be.
    pub async fn settle(&self, position: Position) -> Result<(), Deposed> {
        let is_covered = || (self.state().base().through >= position).then_some(());
        if is_covered().is_some() {
            return Ok(());
        }
        self.change(|state| state.ask_for_checkpoint(position));
        self.while_writer(self.signals.checkpointed.until(is_covered)).await
    }

    /// Waits for a checkpoint that covers every change so far.
    pub async fn settle_all(&self) -> Result<(), Deposed> {
        let last = self.state().tail().last();
        self.settle(last).await
    }

    /// Makes checkpoints for as long as the session lasts.
    pub async fn write_back(&self, disk: &Disk) {
        let (gateway, turns) = (&disk.gateway, Turns::default());
        loop {
            if disk.wants_to_move(self) {
                disk.offer_to_move(self).await;
            }
            let prompted = self.signals.checkpoint_due.notified();
            let time = self.state().checkpoint_time(gateway.peers.me(), self.number as u8);
            match time {
                None => prompted.await,
                Some(time) if time > self.rt.now() => drop(self.rt.deadline(time, prompted).await),
                Some(_) if self.checkpoint(gateway, &turns).await.is_err() => return,
                Some(_) => {}
            }
        }
    }

    async fn checkpoint(&self, gateway: &Gateway, turns: &Turns) -> Result<(), Deposed> {
        let is_shed = self.state().tail().is_shed();
        let loan = if is_shed { Some(Box::pin(self.borrow_memory(gateway)).await) } else { None };
        let Plan { through, is_in_round } = self.change(DiskState::begin_checkpoint);
        self.writer.commit(through).await?;
        let leisure = self.change(DiskState::begin_write_back);
        let steps = self.steps_to_fold(through).await;
        let store =
            async |steps: &[Step]| self.store(gateway, turns, steps, through, leisure, is_in_round).await;
        let stored = match loan {
            Some(_) => Box::pin(self.store_in_turn(gateway, turns, &steps, store)).await,
            None => store(&steps).await,
        };
        let Some(folded) = stored else {
            self.change(DiskState::note_failed_checkpoint);
            return Ok(());
        };
        self.refresh_cache(gateway, &folded).await;
        let Folded { mut meta, data, mut suspects, retired, .. } = folded;
        meta.staging_horizon = if broken(Rule::IgnoreStagingHorizon) {
            Position(u64::MAX)
        } else {
            self.state().staging_horizon(through)
        };
        note_lost_writes(&mut meta, &gateway.peers.view(), &steps, &data).await;
        let spent = self.change(|state| state.take_spent(&meta));
        suspects.extend(spent.iter().map(|spent| Suspect::whole(spent.object)));
        let (has_chores, state) = (meta.has_chores(), meta.to_checkpoint());
        gateway.checkpoint_bytes.update(|total| total + state.len() as u64);
        let view = gateway.peers.view();
        self.writer.checkpoint(through, garbled(Rule::GarbleDiskCheckpoints, state), has_chores).await?;

        let strays = spent.iter().flat_map(|spent| spent.stand_ins.iter().map(|&node| (node, spent.object)));
        gateway.objects.free_on_stand_ins(strays, through, &view);
        self.sweeper.add(&self.rt, suspects, retired);
        self.move_base(Base { meta, through }, steps, data).await;
        Ok(())
    }

    /// The records up to `through`. Staged ones come without their bytes, which have their checksums already.
    async fn steps_to_fold(&self, through: Position) -> Vec<Step> {
        let count = self.state().tail().steps().partition_point(|step| step.position <= through);
        let copy = |step: &Step| match step.op {
            Op::Staged { .. } => Step { position: step.position, op: step.op.clone(), body: Bytes::new() },
            _ => step.clone(),
        };
        let mut steps = Vec::with_capacity(count);
        loop {
            let end = count.min(steps.len() + RECORDS_PER_STEP);
            steps.extend(self.state().tail().steps().range(steps.len()..end).map(copy));
            if end == count {
                return steps;
            }
            yield_now().await;
        }
    }

    /// Lets go of the `steps` that a committed checkpoint covers, and of the `changes` made from them.
    async fn move_base(&self, base: Base, steps: Vec<Step>, changes: Vec<Rc<Change>>) {
        let covered = self.change(|state| state.move_base(base, steps.len()));
        self.clean_dirty_map().await;
        let stagings = self.change(DiskState::take_covered_stagings);
        let mut budget = YieldBudget::default();
        for change in changes {
            budget.spend(1 + change.blocks.len() / 4).await;
        }
        for _freed in stagings {
            budget.spend(8).await;
        }
        for _freed in steps.into_iter().chain(covered) {
            budget.spend(1).await;
        }
        self.change(DiskState::end_checkpoint);
    }

    async fn clean_dirty_map(&self) {
        let mut budget = YieldBudget::default();
        for _freed in self.change(DiskState::clean_singles) {
            budget.spend(1).await;
        }
        let mut from = 0;
        while let Some(next) = self.change(|state| state.clean_runs(from, RECORDS_PER_STEP)) {
            yield_now().await;
            from = next;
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
        self.fill_in_staged(&mut folded.data).await;
        if !self.load_inherited(gateway, &mut folded, steps).await {
            return Ok(None);
        }
        Ok(Some(folded))
    }

    /// Waits for the memory to rewrite the inode's pages. Guests go on meanwhile, since none of it is theirs.
    async fn borrow_for_pages<'a>(
        &self,
        gateway: &'a Gateway,
        base: &Base,
        steps: &[Step],
    ) -> Option<Loan<'a>> {
        let bytes = Some(rewriting_cost(base, steps)).filter(|&bytes| bytes >= PAGE_LOAN_MIN)?;
        // A disk whose keepers are away can store nothing, and mustn't keep others waiting for that.
        self.until_confirmed().await;
        Some(gateway.budget.for_pages.lend(bytes).await)
    }

    /// Folds the steps and gets the result onto three hosts, and gives it without its inode pages. Gives up only if the
    /// hosts have no room, or other disks have long been waiting for its loan.
    async fn store(
        &self,
        gateway: &Gateway,
        turns: &Turns,
        steps: &[Step],
        through: Position,
        leisure: Duration,
        is_in_round: bool,
    ) -> Option<Folded> {
        let base = self.base();
        let (mut folded, loan) = loop {
            let loan = self.borrow_for_pages(gateway, &base, steps).await;
            match self.fold_and_load(gateway, &base, steps).await {
                Ok(Some(folded)) => break (folded, loan),
                Ok(None) => {}
                Err(unreadable) => tracing::debug!(disk = %base.meta.disk, "write-back waits: {unreadable}"),
            }
            drop(loan);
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
        let page_bytes: usize = folded.inode.iter().map(|change| change.weight()).sum();
        let changes = [folded.data.clone(), std::mem::take(&mut folded.inode)].concat();
        (folded.pages, folded.directories) = Default::default();
        let lender = loan.as_ref().map(|_| &gateway.budget.for_pages);
        let stagings = self.state().stagings().clone();
        let terms = Terms {
            stagings: &stagings,
            space: if frees { Space::Reserve } else { Space::Normal },
            leisure,
            is_in_round,
            urgency: &|| match self.state().urgency() {
                Urgency::Nobody if lender.is_some_and(|it| it.has_borrowers_waiting()) => Urgency::Somebody,
                urgency => urgency,
            },
            on_progress: &|progress| self.change(|state| state.note_progress(progress)),
        };
        let confirmed_view = async || self.confirmed_view(&gateway.peers).await;
        let storing =
            gateway.objects.store(&changes, &terms, confirmed_view, async || self.until_confirmed().await);
        let outcome = match lender {
            Some(lender) => Box::pin(turns.take(&self.rt, lender, storing)).await?,
            None => storing.await,
        };
        drop((changes, loan));
        if outcome.is_ok() {
            gateway.checkpoint_bytes.update(|total| total + page_bytes as u64);
            self.change(DiskState::note_stored);
            return Some(folded);
        }
        if self.change(DiskState::note_out_of_space) {
            tracing::warn!(disk = %base.meta.disk, "write-back has stopped: too few hosts have room");
        }
        self.writer.give_receipt();
        if frees || has_replaced {
            free_early(self, gateway, folded, steps, through).await;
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
        self.change(DiskState::begin_cache_round);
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
