//! Changing and removing the node's copies, wherever they are.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use kelpie_env::Signal;
use kelpie_store::{Evidence, ReadError, Reconciled, Space, WriteError};
use kelpie_types::{Block, Change, Coverage, ObjectId, Pin, Position};
use smallvec::SmallVec;

use crate::Drives;
use crate::drive::Volume;
use crate::placement::Fullness;

/// Guards a fetch of several steps. It stays with the copy that was the best when it was made.
pub struct Transfer<'a> {
    drives: &'a Drives,
    object: ObjectId,
    target: Option<(Rc<Volume>, kelpie_store::Transfer)>,
    /// What that copy covered then. A fetch may skip no more, whatever the node's other copies have.
    pub coverage: Coverage,
}

impl Transfer<'_> {
    /// Fails, changing nothing, if the copy has been removed or moved since the guard was made.
    pub async fn fill(&self, coverage: Coverage, blocks: Vec<Block>) -> Result<(), WriteError> {
        let (volume, transfer) = self.target.as_ref().ok_or(WriteError::Interrupted)?;
        self.drives.write(volume, &[self.object], transfer.fill(coverage, blocks)).await?;
        if !self.coverage.spans().is_empty() {
            self.drives.filled.add(self.object);
        }
        Ok(())
    }
}

/// Copies that have been filled from others. They keep the blocks that newer ones replace, until an audit frees those.
#[derive(Default)]
pub(crate) struct Filled {
    objects: RefCell<BTreeSet<ObjectId>>,
    added: Signal,
}

impl Filled {
    /// Any more are left to the audit's slow round.
    const MAX: usize = 1 << 20;

    pub fn add(&self, object: ObjectId) {
        if self.objects.borrow().len() < Self::MAX && self.objects.borrow_mut().insert(object) {
            self.added.notify();
        }
    }
}

impl Drives {
    /// Merges each change atomically, and returns when all are durable. After an error, any of them may be.
    pub async fn merge(&self, changes: Vec<Change>, space: Space) -> Result<(), WriteError> {
        let mut by_drive: SmallVec<[(Rc<Volume>, Vec<Change>); 4]> = SmallVec::new();
        for change in changes {
            let volume = self.place(change.object, space).ok_or(WriteError::Interrupted)?;
            if volume.seen_damage.has_source_of(&change) {
                return Err(WriteError::Unstaged);
            }
            match by_drive.iter_mut().find(|(other, _)| Rc::ptr_eq(other, &volume)) {
                Some((_, changes)) => changes.push(change),
                None => by_drive.push((volume, vec![change])),
            }
        }
        let merges = by_drive.into_iter().map(async |(volume, changes)| {
            let objects: Vec<_> = changes.iter().map(|change| change.object).collect();
            self.write(&volume, &objects, volume.store.merge(changes, space)).await
        });
        join_all(merges).await.into_iter().collect()
    }

    /// A change that doesn't fit beside the rest of its object is a patch on another drive, as on a stand-in. So is one
    /// that would keep a move from ever catching up.
    fn place(&self, object: ObjectId, space: Space) -> Option<Rc<Volume>> {
        let has_room =
            |volume: &Rc<Volume>| volume.fullness.get() != Fullness::Full || space == Space::Reserve;
        let usual = self.best(object).map(|(best, _)| self.diversion(object, &best).unwrap_or(best));
        usual.filter(has_room).or_else(|| self.place_new(object))
    }

    pub fn transfer(&self, object: ObjectId) -> Transfer<'_> {
        let (volume, coverage) = match self.best(object) {
            Some((volume, copy)) => (Some(volume), copy.coverage),
            None => (self.place_new(object), Coverage::default()),
        };
        let target = volume.map(|volume| (volume.clone(), volume.store.transfer(object)));
        Transfer { drives: self, object, target, coverage }
    }

    /// Waits until some copies have been filled from others, and gives them in order.
    pub async fn next_filled(&self) -> Vec<ObjectId> {
        let Filled { objects, added } = &self.filled;
        added.until(|| (!objects.borrow().is_empty()).then_some(())).await;
        objects.take().into_iter().collect()
    }

    /// With the best copy. If the node has others, the mover drops that one only once another has all that it has gained.
    pub async fn reconcile(
        &self,
        object: ObjectId,
        evidence: &Evidence,
        fetch: impl AsyncFn(&[(u16, Position)]) -> Vec<Block>,
    ) -> Option<Reconciled> {
        let (volume, _) = self.best(object)?;
        let outcome = volume.attempt(volume.store.reconcile(object, evidence, fetch)).await??;
        if outcome.has_gained {
            self.filled.add(object);
        }
        Some(outcome)
    }

    async fn write(
        &self,
        volume: &Rc<Volume>,
        objects: &[ObjectId],
        merge: impl Future<Output = Result<(), WriteError>>,
    ) -> Result<(), WriteError> {
        let outcome = volume.attempt(merge).await.unwrap_or(Err(WriteError::Interrupted));
        if self.serving.borrow().len() == 1 {
            return outcome;
        }
        objects.iter().for_each(|&object| self.unite_if_split(object));
        if outcome == Err(WriteError::Full) && self.note_refusal(volume) {
            return Err(WriteError::Interrupted);
        }
        outcome
    }

    /// Notes that a drive had no room, and says whether another has.
    pub(crate) fn note_refusal(&self, volume: &Volume) -> bool {
        volume.refused_at.set(Some(self.rt.now()));
        self.review_fullness();
        volume.fullness.get() == Fullness::Full
    }

    /// Applies it to every copy, and returns the most that one of them freed.
    pub async fn retain(
        &self,
        object: ObjectId,
        after: Position,
        as_of: Position,
        pins: &[Pin],
    ) -> Result<u64, ReadError> {
        let serving = self.serving();
        let holding = serving.iter().filter(|volume| volume.store.info(object).is_some());
        let retains = holding.map(|volume| volume.attempt(volume.store.retain(object, after, as_of, pins)));
        let outcomes = join_all(retains).await.into_iter().flatten();
        outcomes.max_by_key(|outcome| outcome.ok()).unwrap_or(Err(ReadError::Unknown))
    }

    /// Removes garbage, even from drives that are stalled.
    pub fn remove(&self, object: ObjectId) {
        self.adopted().iter().for_each(|volume| volume.store.remove(object));
    }

    /// Removes those copies of an object whose maps are on bad sectors, even from drives that are stalled, if they
    /// cover no more than is `safe` elsewhere. Says whether there were any.
    pub fn remove_unreadable(&self, object: ObjectId, safe: &Coverage) -> bool {
        let mut volumes = self.adopted();
        volumes.retain(|volume| {
            let is_covered = volume.store.info(object).is_some_and(|it| safe.includes(&it.coverage));
            is_covered && volume.store.is_map_on_bad_sectors(object)
        });
        volumes.iter().for_each(|volume| volume.store.remove(object));
        !volumes.is_empty()
    }

    /// Whether a crash could still bring back a copy that was removed.
    pub fn has_unsaved_removals(&self) -> bool {
        let listed = self.listed.borrow();
        listed.iter().filter_map(|drive| drive.volume()).any(|volume| volume.store.has_unsaved_removals())
    }
}
