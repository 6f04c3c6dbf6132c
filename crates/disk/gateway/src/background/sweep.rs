//! Freeing what checkpoints no longer name. Whatever this misses, the holders' own audits find.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_env::{Bound, Rt};
use kelpie_inode::{Census, Folded, Op, Proof, Retired, Step, Suspect, slot_runs};
use kelpie_types::{BlockMask, Content, Map, ObjectId, Pin, Position, Set, Slot};

use crate::audit::garbage;
use crate::session::Session;
use crate::state::Base;
use crate::{Gateway, timeouts};

const TRIES: u32 = 3;
const SUSPECTS_AT_ONCE: usize = 1024;

/// What committed checkpoints have given up, as in [`Folded`].
#[derive(Default)]
pub(crate) struct Sweeper {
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
            // Until the clones have been found, a census would spare all that a branch has given up.
            let is_due = || sweeper.has_backlog() && !self.base().meta.may_lack_holds();
            self.signals.checkpointed.until(|| is_due().then_some(())).await;
            sweeper.sweeping.set(true);
            let sweep = Sweep { session: self, gateway, base: &|| self.base(), spared: None };
            sweep.free(sweeper.suspects.take(), &sweeper.retired.take()).await;
            sweeper.sweeping.set(false);
        }
    }
}

/// One round of freeing. It goes a piece at a time, so that its memory is bounded.
struct Sweep<'a> {
    session: &'a Session,
    gateway: &'a Gateway,
    /// The checkpoint to judge by. A later one may take its place meanwhile.
    base: &'a dyn Fn() -> Rc<Base>,
    /// If that checkpoint isn't committed.
    spared: Option<Spared>,
}

/// What a successor needs to fold the tail again: the inode pages, and the blocks of staged writes. A try at a
/// checkpoint may have moved those into their object, which then has the only copies.
struct Spared {
    staged: Map<Slot, Vec<Pin>>,
}

impl Spared {
    fn new(steps: &[Step]) -> Self {
        let mut staged: Map<Slot, Vec<Pin>> = Map::default();
        for step in steps.iter().filter(|step| matches!(step.op, Op::Staged { .. })) {
            for (slot, indices) in slot_runs(step.blocks().unwrap_or_default()) {
                let mut blocks = BlockMask::default();
                blocks.insert(indices);
                staged.entry(slot).or_default().push(Pin { version: step.position, blocks });
            }
        }
        Self { staged }
    }

    fn narrow(&self, mut proof: Proof) -> Option<Proof> {
        let ObjectId { slot, birth, .. } = proof.object;
        let staged = self.staged.get(&slot).into_iter().flatten();
        proof.pins.extend(staged.filter(|pin| pin.version >= birth).cloned());
        (!slot.is_inode() && !proof.object.is_staged()).then_some(proof)
    }
}

impl Sweep<'_> {
    /// The retired inodes go first, since `suspects` may be among their pages.
    async fn free(&self, suspects: Vec<Suspect>, retired: &[Retired]) {
        let (mut seen, mut piece) = (Set::default(), Vec::new());
        for inode in retired {
            let base = (self.base)();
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
            let base = (self.base)();
            let Ok((mut proofs, judged)) = self.census(&base).judge(suspects, rt.bounds().pins).await else {
                rt.sleep(timeouts::WRITE_BACK_RETRY).await;
                continue;
            };
            if judged < suspects.len() {
                rt.reached(Bound::Pins);
            }
            if let Some(spared) = &self.spared {
                proofs = proofs.into_iter().filter_map(|proof| spared.narrow(proof)).collect();
            }
            proofs.iter().for_each(|proof| self.gateway.cache.inodes.remove(proof.object));
            let view = self.session.confirmed_view(&self.gateway.peers).await;
            self.gateway.objects.free(proofs.into_iter().map(garbage).collect(), &view).await;
            return judged;
        }
        suspects.len()
    }
}

/// With no room for a checkpoint, frees the data that it would have. The records are committed, and
/// any successor folds them the same way, so they are proof enough. What that fold needs stays.
pub(crate) async fn free_early(
    session: &Session,
    gateway: &Gateway,
    folded: Folded,
    steps: &[Step],
    through: Position,
) {
    let Folded { meta, data, mut suspects, retired, .. } = folded;
    // Trims within an object that lives on are among the changes that found no room.
    let trimmed =
        data.iter().filter(|change| change.blocks.iter().any(|block| block.content == Content::Discarded));
    suspects.extend(trimmed.map(|change| Suspect::whole(change.object)));
    let base = Rc::new(Base { meta, through });
    Sweep { session, gateway, base: &|| base.clone(), spared: Some(Spared::new(steps)) }
        .free(suspects, &retired)
        .await;
}
