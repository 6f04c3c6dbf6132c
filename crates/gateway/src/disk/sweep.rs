//! Freeing what checkpoints no longer name. Whatever this misses, the holders' own audits find.

use std::cell::{Cell, RefCell};

use kelpie_holder::Garbage;
use kelpie_inode::{Census, Folded, Op, Step, Suspect, Unreadable, slot_runs};
use kelpie_types::{Content, ObjectId, Position, Set};

use super::checkpoint::RETRY;
use super::session::{Base, Session};
use crate::Gateway;

const TRIES: u32 = 3;

/// What committed checkpoints have given up, as in [`Folded`].
#[derive(Default)]
pub(super) struct Sweeper {
    suspects: RefCell<Vec<Suspect>>,
    retired: RefCell<Vec<ObjectId>>,
    sweeping: Cell<bool>,
}

impl Sweeper {
    pub fn add(&self, suspects: Vec<Suspect>, retired: Vec<ObjectId>) {
        self.suspects.borrow_mut().extend(suspects);
        self.retired.borrow_mut().extend(retired);
    }

    pub fn is_idle(&self) -> bool {
        !self.has_backlog() && !self.sweeping.get()
    }

    fn has_backlog(&self) -> bool {
        !self.suspects.borrow().is_empty() || !self.retired.borrow().is_empty()
    }
}

impl Session {
    /// Frees what checkpoints have given up, for as long as the session lasts.
    pub async fn sweep(&self, gateway: &Gateway) {
        let sweeper = &self.sweeper;
        loop {
            self.checkpointed.until(|| sweeper.has_backlog().then_some(())).await;
            sweeper.sweeping.set(true);
            self.free(gateway, &sweeper.suspects.take(), &sweeper.retired.take()).await;
            sweeper.sweeping.set(false);
        }
    }

    async fn free(&self, gateway: &Gateway, suspects: &[Suspect], retired: &[ObjectId]) {
        for _ in 0..TRIES {
            let base = self.base.borrow().clone();
            let Ok(garbage) = find_garbage(gateway, &base, suspects, retired).await else {
                self.rt.sleep(RETRY).await;
                continue;
            };
            for garbage in &garbage {
                if let Garbage::Blocks { object, .. } = garbage {
                    gateway.cache.drop_inode(*object);
                }
            }
            return gateway.objects.free(garbage).await;
        }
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
pub(super) async fn free_early(gateway: &Gateway, folded: Folded, steps: &[Step], through: Position) {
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
