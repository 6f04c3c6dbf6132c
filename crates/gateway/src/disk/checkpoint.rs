//! Write-back. A checkpoint goes: data and inode pages on three hosts, the record committed, the log
//! trimmed, and only then is anything freed.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::{Instant, yield_now};
use kelpie_holder::{Garbage, Space, Terms};
use kelpie_inode::{Census, Folded, Op, Step, Suspect, Unreadable, fold, slot_runs};
use kelpie_log::Deposed;
use kelpie_types::{Content, Map, ObjectId, Position, Set, codec};

use super::session::{Base, CHECKPOINT_AT, Session, weight};
use crate::Gateway;
use crate::cache::Vintage;

/// Waiting lets overwrites merge. A checkpoint comes this long after the last write, or the first.
const QUIET: Duration = Duration::from_secs(2);
const AGE_MAX: Duration = Duration::from_secs(15);
const LEISURE_MAX: Duration = Duration::from_secs(1);
/// At this share of its allowance a disk writes back as fast as it can.
const HURRY_AT: f64 = 0.65;
const RETRY: Duration = Duration::from_millis(250);
/// Written blocks stay cached if they came in writes of at most this many.
const CACHED_WRITE_BLOCKS: usize = 8;
const SWEEP_TRIES: u32 = 3;

impl Session {
    /// Makes checkpoints for as long as the session lasts.
    pub async fn write_back(&self, gateway: &Gateway) {
        loop {
            let prompted = self.checkpoint_due.notified();
            match self.checkpoint_time() {
                None => prompted.await,
                Some(time) if time > self.rt.now() => drop(self.rt.deadline(time, prompted).await),
                Some(_) if self.checkpoint(gateway).await.is_err() => return,
                // The next session begins with the leap that this one couldn't make.
                Some(_) if self.must_leap() && self.writer.is_trimmed() => return,
                Some(_) => {}
            }
        }
    }

    fn checkpoint_time(&self) -> Option<Instant> {
        let is_wanted = self.wanted.get() > self.base.borrow().through;
        // Nothing can be cloned from a snapshot, or read from it, until it is in objects.
        let has_new_snapshot = self
            .head
            .borrow()
            .snapshots
            .last()
            .is_some_and(|last| last.position > self.base.borrow().through);
        if self.head.borrow().is_dead() || (self.writer.is_trimmed() && !is_wanted) {
            None
        } else if is_wanted || has_new_snapshot || self.share.fullness() >= CHECKPOINT_AT {
            Some(Instant::default())
        } else {
            // Disks that were attached together shouldn't keep writing back together.
            let age = AGE_MAX - AGE_MAX * (self.number % 256) as u32 / 1024;
            Some((self.last_append.get() + QUIET).min(self.dirty_since.get() + age))
        }
    }

    pub(super) async fn checkpoint(&self, gateway: &Gateway) -> Result<(), Deposed> {
        let through = self.writer.last();
        self.writer.commit(through).await?;
        let began = self.rt.now();
        // Half as long as it took to gather, so that it is done before the next is due.
        let leisure = ((began - self.dirty_since.replace(began)) / 2).min(LEISURE_MAX);
        let steps: Vec<_> =
            self.tail.borrow().iter().take_while(|step| step.position <= through).cloned().collect();
        let Some(folded) = self.store(gateway, &steps, through, leisure).await else { return Ok(()) };
        self.refresh_cache(gateway, &folded).await;
        let Folded { mut meta, mut suspects, retired, .. } = folded;
        meta.staging_horizon = if broken(Rule::IgnoreStagingHorizon) {
            Position(u64::MAX)
        } else {
            self.staging_horizon(through)
        };
        let is_spent = |object: &mut ObjectId| object.birth < meta.staging_horizon;
        suspects.extend(self.stager.spent.borrow_mut().extract_if(.., is_spent).map(Suspect::whole));
        suspects
            .extend(steps.iter().filter_map(|step| step.inherited_staging(meta.disk)).map(Suspect::whole));
        self.writer
            .checkpoint(through, codec::encode(&meta), meta.unlisted.is_some() || meta.is_dead())
            .await?;

        self.base.replace(Rc::new(Base { meta, through }));
        self.dirty.borrow_mut().clean(through);
        self.stager.stagings.borrow_mut().retain(|&position, _| position > through);
        let mut tail = self.tail.borrow_mut();
        tail.drain(..steps.len());
        if tail.is_empty() {
            tail.shrink_to(16);
        }
        drop(tail);
        let bytes: u64 = steps.iter().map(weight).sum();
        self.share.give_back(bytes);
        self.overdraft.set(0);
        self.brake.forgive();
        if self.share.fullness() > 0.0 {
            self.drain_rate
                .set(((bytes as f64 / (self.rt.now() - began).as_secs_f64()) as u64).max(256 << 10));
        }
        self.suspects.borrow_mut().extend(suspects);
        self.retired.borrow_mut().extend(retired);
        self.checkpointed.notify();
        Ok(())
    }

    /// Folds the steps and gets the result onto three hosts. Gives up only if they have no room.
    async fn store(
        &self,
        gateway: &Gateway,
        steps: &[Step],
        through: Position,
        leisure: Duration,
    ) -> Option<Folded> {
        let base = self.base.borrow().clone();
        let folded = loop {
            match fold(&base.meta, steps, gateway).await {
                Ok(mut folded) => {
                    if self.load_inherited(gateway, steps, &mut folded).await {
                        break folded;
                    }
                }
                Err(unreadable) => tracing::debug!(disk = %base.meta.disk, "write-back waits: {unreadable}"),
            }
            self.rt.sleep(RETRY).await;
        };
        folded.pages.iter().for_each(|(&id, page)| gateway.cache.keep_page(id, page.clone()));
        folded.roots.iter().for_each(|(&id, root)| gateway.cache.keep_root(id, root.clone()));
        // The drives' reserves are for checkpoints that give back more than they take.
        let frees = !folded.retired.is_empty() || steps.iter().any(|step| matches!(step.op, Op::Zero { .. }));
        let changes = [&folded.data[..], &folded.inode[..]].concat();
        let stagings = self.stager.stagings.borrow().clone();
        let terms = Terms {
            stagings: &stagings,
            space: if frees { Space::Reserve } else { Space::Normal },
            leisure,
            is_urgent: &|| self.wanted.get() > base.through || self.share.fullness() >= HURRY_AT,
        };
        if gateway.objects.store(&changes, &terms).await.is_ok() {
            self.out_of_space.set(false);
            return Some(folded);
        }
        if !self.out_of_space.replace(true) {
            tracing::warn!(disk = %base.meta.disk, "write-back has stopped: too few hosts have room");
            gateway.budget.freed.notify();
        }
        if frees {
            free_early(gateway, folded, steps, through).await;
        }
        self.rt.sleep(4 * RETRY).await;
        None
    }

    /// Brings the clean cache up to the new checkpoint. Until that replaces the old one, the dirty
    /// map still hides these blocks, so this needn't happen in one instant.
    async fn refresh_cache(&self, gateway: &Gateway, folded: &Folded) {
        self.cache_round.update(|round| round + 1);
        let mut work = 0;
        for change in &folded.data {
            let mut sizes: Map<Position, usize> = Map::default();
            change.blocks.iter().for_each(|block| *sizes.entry(block.position).or_default() += 1);
            for block in &change.blocks {
                let key = (change.object, Vintage::Live(self.number), block.index);
                match &block.content {
                    Content::Data(data) if sizes[&block.position] <= CACHED_WRITE_BLOCKS => {
                        gateway.cache.keep_block(key, &data.bytes)
                    }
                    _ => gateway.cache.drop_block(&key),
                }
            }
            work += change.blocks.len();
            if work >= 256 {
                work = 0;
                yield_now().await;
            }
        }
    }

    /// Frees what checkpoints have given up, for as long as the session lasts. Whatever this misses,
    /// the holders' own audits find.
    pub async fn sweep(&self, gateway: &Gateway) {
        loop {
            self.checkpointed.until(|| self.has_garbage().then_some(())).await;
            self.sweeping.set(true);
            let (suspects, retired) = (self.suspects.take(), self.retired.take());
            for _ in 0..SWEEP_TRIES {
                let base = self.base.borrow().clone();
                if let Ok(garbage) = find_garbage(gateway, &base, &suspects, &retired).await {
                    for garbage in &garbage {
                        if let Garbage::Blocks { object, .. } = garbage {
                            gateway.cache.drop_inode(*object);
                        }
                    }
                    gateway.objects.free(garbage).await;
                    break;
                }
                self.rt.sleep(RETRY).await;
            }
            self.sweeping.set(false);
        }
    }

    pub fn has_garbage(&self) -> bool {
        !self.suspects.borrow().is_empty() || !self.retired.borrow().is_empty()
    }
}

async fn find_garbage(
    gateway: &Gateway,
    base: &Base,
    suspects: &[Suspect],
    retired: &[ObjectId],
) -> Result<Vec<Garbage>, Unreadable> {
    let (as_of, mut suspects) = (base.through, suspects.to_vec());
    let census = Census { meta: &base.meta, as_of, pages: gateway };
    for &root in retired {
        // An audit may have got there first, and freed the pages.
        suspects.extend(census.released_by(root).await.unwrap_or_default());
    }
    Ok(census
        .pins(&suspects)
        .await?
        .into_iter()
        .map(|(object, pins)| Garbage::Blocks { object, as_of, pins })
        .collect())
}

/// With no room for a checkpoint, frees the data that it would have. The records are committed, and
/// any successor folds them the same way, so they are proof enough. Inode pages stay, for that fold.
async fn free_early(gateway: &Gateway, folded: Folded, steps: &[Step], through: Position) {
    let Folded { meta, data, mut suspects, retired, .. } = folded;
    // Trims within an object that lives on are among the changes that found no room.
    let trimmed =
        data.iter().filter(|change| change.blocks.iter().any(|block| block.content == Content::Discarded));
    suspects.extend(trimmed.map(|change| Suspect::whole(change.object)));
    if let Ok(mut garbage) = find_garbage(gateway, &Base { meta, through }, &suspects, &retired).await {
        // So do slots with staged writes, whose bytes that fold may have to read from the object itself.
        let staged = steps.iter().filter(|step| matches!(step.op, Op::Staged { .. }));
        let staged: Set<_> = staged
            .flat_map(|step| slot_runs(step.blocks().unwrap_or_default()))
            .map(|(slot, _)| slot)
            .collect();
        let may_go = |object: &ObjectId| !object.slot.is_inode() && !staged.contains(&object.slot);
        garbage.retain(|garbage| matches!(garbage, Garbage::Blocks { object, .. } if may_go(object)));
        gateway.objects.free(garbage).await;
    }
}
