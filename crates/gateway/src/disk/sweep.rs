//! Freeing what checkpoints no longer name. Whatever this misses, the holders' own audits find.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_env::{Bound, Rt};
use kelpie_inode::{Census, Folded, Op, Retired, Step, Suspect, slot_runs};
use kelpie_types::{Content, ObjectId, Position, Set};

use super::checkpoint::RETRY;
use super::session::{Base, Session};
use crate::Gateway;
use crate::audit::garbage;

const TRIES: u32 = 3;
const SUSPECTS_AT_ONCE: usize = 1024;

/// What committed checkpoints have given up, as in [`Folded`].
#[derive(Default)]
pub(super) struct Sweeper {
    suspects: RefCell<Vec<Suspect>>,
    retired: RefCell<Vec<Retired>>,
    sweeping: Cell<bool>,
}

impl Sweeper {
    /// What doesn't fit in the backlog is left to the audits.
    pub fn add(&self, rt: &Rt, suspects: Vec<Suspect>, retired: Vec<Retired>) {
        extend_backlog(rt, &mut self.suspects.borrow_mut(), suspects);
        extend_backlog(rt, &mut self.retired.borrow_mut(), retired);
    }

    pub fn is_idle(&self) -> bool {
        !self.has_backlog() && !self.sweeping.get()
    }

    fn has_backlog(&self) -> bool {
        !self.suspects.borrow().is_empty() || !self.retired.borrow().is_empty()
    }
}

fn extend_backlog<T>(rt: &Rt, backlog: &mut Vec<T>, more: Vec<T>) {
    let room = rt.bounds().sweep_backlog.saturating_sub(backlog.len());
    if more.len() > room {
        rt.reached(Bound::SweepBacklog);
    }
    backlog.extend(more.into_iter().take(room));
}

impl Session {
    /// Frees what checkpoints have given up, for as long as the session lasts.
    pub async fn sweep(&self, gateway: &Gateway) {
        let sweeper = &self.sweeper;
        loop {
            self.checkpointed.until(|| sweeper.has_backlog().then_some(())).await;
            sweeper.sweeping.set(true);
            let sweep = Sweep { gateway, base: &self.base, may_go: &|_| true };
            sweep.free(sweeper.suspects.take(), &sweeper.retired.take()).await;
            sweeper.sweeping.set(false);
        }
    }
}

/// One round of freeing. It goes a piece at a time, so that its memory is bounded.
struct Sweep<'a> {
    gateway: &'a Gateway,
    /// The checkpoint to judge by. A later one may take its place meanwhile.
    base: &'a RefCell<Rc<Base>>,
    may_go: &'a dyn Fn(ObjectId) -> bool,
}

impl Sweep<'_> {
    /// The retired inodes go first, since `suspects` may be among their pages.
    async fn free(&self, suspects: Vec<Suspect>, retired: &[Retired]) {
        let (mut seen, mut piece) = (Set::default(), Vec::new());
        for inode in retired {
            let base = self.base.borrow().clone();
            let census = self.census(&base);
            let mut walk = census.walk(inode, &mut seen).await;
            while let Some(more) = census.step(&mut walk).await {
                piece.extend(more);
                if piece.len() >= SUSPECTS_AT_ONCE {
                    self.free_suspects(&std::mem::take(&mut piece)).await;
                }
            }
            if seen.len() > self.gateway.rt().bounds().sweep_backlog {
                seen.clear();
            }
        }
        piece.extend(suspects);
        self.free_suspects(&piece).await;
    }

    fn census<'a>(&'a self, base: &'a Base) -> Census<'a, Gateway> {
        Census { meta: &base.meta, as_of: base.through, pages: self.gateway }
    }

    async fn free_suspects(&self, mut suspects: &[Suspect]) {
        while !suspects.is_empty() {
            let piece = &suspects[..suspects.len().min(SUSPECTS_AT_ONCE)];
            suspects = &suspects[self.free_some(piece).await..];
        }
    }

    /// Says how many it has dealt with, or given up on.
    async fn free_some(&self, suspects: &[Suspect]) -> usize {
        let rt = self.gateway.rt();
        for _ in 0..TRIES {
            let base = self.base.borrow().clone();
            let Ok((mut proofs, judged)) = self.census(&base).judge(suspects, rt.bounds().pins).await else {
                rt.sleep(RETRY).await;
                continue;
            };
            if judged < suspects.len() {
                rt.reached(Bound::Pins);
            }
            proofs.retain(|proof| (self.may_go)(proof.object));
            proofs.iter().for_each(|proof| self.gateway.cache.inodes.remove(proof.object));
            self.gateway.objects.free(proofs.into_iter().map(garbage).collect()).await;
            return judged;
        }
        suspects.len()
    }
}

/// With no room for a checkpoint, frees the data that it would have. The records are committed, and
/// any successor folds them the same way, so they are proof enough. Inode pages stay, for that fold.
pub(super) async fn free_early(gateway: &Gateway, folded: Folded, steps: &[Step], through: Position) {
    let Folded { meta, data, mut suspects, retired, .. } = folded;
    // Trims within an object that lives on are among the changes that found no room.
    let trimmed =
        data.iter().filter(|change| change.blocks.iter().any(|block| block.content == Content::Discarded));
    suspects.extend(trimmed.map(|change| Suspect::whole(change.object)));
    // So do slots with staged writes, whose bytes that fold may have to read from the object itself.
    let staged = steps.iter().filter(|step| matches!(step.op, Op::Staged { .. }));
    let staged: Set<_> =
        staged.flat_map(|step| slot_runs(step.blocks().unwrap_or_default())).map(|(slot, _)| slot).collect();
    let may_go = |object: ObjectId| !object.slot.is_inode() && !staged.contains(&object.slot);
    let base = RefCell::new(Rc::new(Base { meta, through }));
    Sweep { gateway, base: &base, may_go: &may_go }.free(suspects, &retired).await;
}
