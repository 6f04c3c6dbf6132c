//! Damage that a plain check has found. It isn't marked in the store, since that would have it mended and a check
//! changes no data. But it counts against health until a later reading shows that it is gone.
//!
//! Each drive has its own list, in a file beside its store. So a finding stays with the copy that it is about, across
//! restarts, while the drive is out of service, and when it is served under another data directory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{FileError, Folder, Pacer, Runtime, small_file};
use kelpie_store::{OnDamage, Store, VerifyCursor};
use kelpie_types::{Block, Change, Content, ObjectId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, oneshot};

use crate::Drives;
use crate::drive::Volume;

const FILE: &str = "seen-damage";
/// The most copies that the file names.
const LISTED_MAX: usize = 16 << 10;
/// The copies are read again this often, as far as the rate allows. Whatever mends them, that notices it.
const INTERVAL: Duration = Duration::from_secs(2);
const BYTES_PER_SECOND: u64 = 4 << 20;

#[derive(Serialize, Deserialize)]
enum Saved {
    These(Vec<ObjectId>),
    /// Too many to list, so any copy may be among them.
    Any,
    /// Only format 9 wrote this. Such a store is [read](crate::unread) in any case.
    Unread(Vec<ObjectId>),
}

/// One time that a copy on one drive was found damaged. A reading answers only the finding that there was when it
/// began: it says nothing of later damage, nor of a copy on another drive.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Finding(u64);

/// One drive's list.
pub(crate) struct SeenDamage {
    folder: Rc<dyn Folder>,
    copies: RefCell<BTreeMap<ObjectId, Finding>>,
    is_saved: Cell<bool>,
    saving: Mutex<()>,
}

impl SeenDamage {
    pub async fn load(folder: Rc<dyn Folder>, store: &Store, finding: Finding) -> Self {
        let saved = match small_file::load(&*folder, FILE).await {
            Ok(None) => Saved::These(Vec::new()),
            Ok(Some(bytes)) => codec::decode(&bytes).unwrap_or(Saved::Any),
            Err(error) => {
                tracing::warn!(%error, "can't read which copies were found damaged, so all will be read again");
                Saved::Any
            }
        };
        let (objects, is_saved) = match saved {
            Saved::These(objects) | Saved::Unread(objects) => (objects, true),
            Saved::Any => {
                (store.scan(ObjectId::default(), usize::MAX).iter().map(|copy| copy.object).collect(), false)
            }
        };
        Self {
            folder,
            copies: RefCell::new(objects.into_iter().map(|object| (object, finding)).collect()),
            is_saved: Cell::new(is_saved),
            saving: Mutex::default(),
        }
    }

    pub fn finding(&self, object: ObjectId) -> Option<Finding> {
        self.copies.borrow().get(&object).copied()
    }

    /// Whether the change takes staged blocks from a copy on the list. Their finding wouldn't follow them.
    pub fn has_source_of(&self, change: &Change) -> bool {
        let copies = self.copies.borrow();
        let is_listed = |block: &Block| match block.content {
            Content::Staged { origin, .. } => copies.contains_key(&origin.beside(change.object)),
            _ => false,
        };
        !copies.is_empty() && change.blocks.iter().any(is_listed)
    }

    pub fn add(&self, object: ObjectId, finding: Finding) {
        if self.copies.borrow_mut().insert(object, finding).is_none() {
            self.is_saved.set(false);
        }
    }

    fn clear(&self, object: ObjectId, finding: Finding) {
        if self.finding(object) == Some(finding) {
            self.copies.borrow_mut().remove(&object);
            self.is_saved.set(false);
        }
    }

    fn has_work(&self) -> bool {
        !self.copies.borrow().is_empty() || !self.is_saved.get()
    }

    /// Says whether it is saved.
    pub async fn save(&self) -> bool {
        let _saving = self.saving.lock().await;
        if !self.is_saved.replace(true)
            && let Err(error) = self.write().await
        {
            tracing::warn!(%error, "can't save which copies were found damaged");
            self.is_saved.set(false);
        }
        self.is_saved.get()
    }

    async fn write(&self) -> Result<(), FileError> {
        let count = self.copies.borrow().len();
        let saved = match count {
            // Without a file there is none to rot, which would put every copy in doubt.
            0 if self.folder.list().await?.iter().any(|name| name == FILE) => {
                return self.folder.remove(FILE).await;
            }
            0 => return Ok(()),
            1..=LISTED_MAX => Saved::These(self.objects()),
            _ => Saved::Any,
        };
        small_file::save(&*self.folder, FILE, &codec::encode(&saved)).await
    }

    fn objects(&self) -> Vec<ObjectId> {
        self.copies.borrow().keys().copied().collect()
    }
}

impl Drives {
    pub(crate) fn new_finding(&self) -> Finding {
        self.last_finding.update(|Finding(number)| Finding(number + 1));
        self.last_finding.get()
    }

    /// Takes in that a reading has found damage, and left it unmarked. Where several drives have a copy, it may
    /// have been any of them.
    pub fn note_damage(&self, object: ObjectId) {
        for volume in self.adopted().iter().filter(|volume| volume.store.info(object).is_some()) {
            volume.seen_damage.add(object, self.new_finding());
        }
        self.changed.notify();
    }

    pub fn has_seen_damage(&self, object: ObjectId) -> bool {
        self.serving
            .borrow()
            .iter()
            .any(|volume| volume.seen_damage.finding(object).is_some() && volume.store.info(object).is_some())
    }

    /// What a reading that begins now can answer. With copies on several drives, it may read any.
    pub fn finding(&self, object: ObjectId) -> Option<Finding> {
        let [only] = &self.holding(object)[..] else { return None };
        only.seen_damage.finding(object)
    }

    /// Takes in that the reading which began with `finding` has found the whole copy sound.
    pub fn note_sound(&self, object: ObjectId, finding: Finding) {
        if let [only] = &self.holding(object)[..] {
            only.seen_damage.clear(object, finding);
        }
    }

    /// The copies in service whose damage nothing is mending.
    pub fn count_unmarked_damage(&self) -> u64 {
        let count = |volume: &Rc<Volume>| {
            let is_unmarked = |&&it: &&ObjectId| volume.store.info(it).is_some_and(|copy| !copy.damaged);
            volume.seen_damage.copies.borrow().keys().filter(is_unmarked).count() as u64
        };
        self.serving.borrow().iter().map(count).sum()
    }

    /// After a failure it is tried again in the background. A drive that is taken out of service isn't waited for.
    pub async fn save_seen_damage(&self) {
        for volume in self.serving().iter() {
            let SeenDamage { is_saved, saving, .. } = &volume.seen_damage;
            if is_saved.get() && saving.try_lock().is_ok() {
                continue;
            }
            // In a task of its own, since a save that was given up halfway could overlap the next.
            let ((sender, ended), saver) = (oneshot::channel::<()>(), volume.clone());
            volume.scope.spawn(Box::pin(async move {
                saver.seen_damage.save().await;
                drop(sender);
            }));
            volume.attempt(ended).await;
        }
    }

    pub(crate) async fn watch_seen_damage(self: Rc<Self>) {
        let pacer = Pacer::new(self.rt.clone(), Duration::ZERO);
        loop {
            let has_work = || self.serving.borrow().iter().any(|volume| volume.seen_damage.has_work());
            self.changed.until(|| has_work().then_some(())).await;
            self.rt.sleep(INTERVAL).await;
            self.save_seen_damage().await;
            for volume in self.serving().iter() {
                for object in volume.seen_damage.objects() {
                    if let Some(finding) = volume.seen_damage.finding(object)
                        && volume
                            .attempt(is_gone_or_sound(&volume.store, object, &pacer, BYTES_PER_SECOND))
                            .await
                            == Some(true)
                    {
                        volume.seen_damage.clear(object, finding);
                    }
                }
            }
        }
    }
}

pub(crate) async fn is_gone_or_sound(store: &Store, object: ObjectId, pacer: &Pacer, rate: u64) -> bool {
    // A crash would bring back a copy whose removal isn't saved.
    if store.info(object).is_none() {
        return !store.has_unsaved_removals();
    }
    let mut next = Some(VerifyCursor::default());
    while let Some(from) = next {
        let Ok(step) = store.verify_step(object, from, OnDamage::Report).await else { return false };
        pacer.pay(step.bytes_read, rate).await;
        if step.has_unmarked_damage {
            return false;
        }
        next = step.next;
    }
    store.info(object).is_some_and(|copy| !copy.damaged)
}

#[cfg(test)]
mod tests {
    use kelpie_store::{Options, Space};
    use kelpie_types::{Coverage, Position};

    use super::*;

    /// Saves a list of so many copies. Says whether the last of them, and a copy that wasn't listed, are on it
    /// once it has been loaded.
    fn listed_after_restart(count: usize) -> (bool, bool) {
        let world = kelpie_sim_env::World::new(0);
        let env = world.machine("a:1").boot().env();
        let object = |nth: usize| ObjectId { birth: Position(nth as u64 + 1), ..ObjectId::default() };
        let (last, unlisted) = (object(count - 1), object(count));
        world.run(async {
            let store = Store::open(env.rt.clone(), env.folder.clone(), Options::default()).await.unwrap();
            let change = |object: ObjectId| {
                let coverage = Coverage::span(Position::ZERO, object.birth);
                Change { object, coverage, blocks: Vec::new() }
            };
            store.merge(vec![change(last), change(unlisted)], Space::Normal).await.unwrap();
            let load = || SeenDamage::load(env.folder.clone(), &store, Finding::default());
            let seen = load().await;
            (0..count).for_each(|nth| seen.add(object(nth), Finding::default()));
            seen.save().await;
            let seen = load().await;
            (seen.finding(last).is_some(), seen.finding(unlisted).is_some())
        })
    }

    #[test]
    fn every_copy_is_suspected_after_a_restart_only_if_there_were_too_many_to_list() {
        assert_eq!(listed_after_restart(LISTED_MAX), (true, false));
        assert_eq!(listed_after_restart(LISTED_MAX + 1), (true, true));
    }
}
