//! Damage that a plain check has found. It isn't marked in the store, since that would have it mended and a check
//! changes no data. But it counts against health until a later reading shows that it is gone, even across restarts.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_drives::{Drives, Presence};
use kelpie_env::{FileError, Folder, Pacer, Signal, small_file};
use kelpie_store::{OnDamage, VerifyCursor};
use kelpie_types::{ObjectId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::Holder;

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
}

/// Orders findings and the starts of readings. A reading says nothing of damage that was found after it began.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Serial(u64);

pub(crate) struct SeenDamage {
    folder: Rc<dyn Folder>,
    copies: RefCell<BTreeMap<ObjectId, Serial>>,
    serial: Cell<Serial>,
    is_saved: Cell<bool>,
    saving: Mutex<()>,
    found: Signal,
}

impl SeenDamage {
    pub async fn load(folder: Rc<dyn Folder>, store: &Drives) -> Self {
        let saved = match small_file::load(&*folder, FILE).await {
            Ok(None) => Saved::These(Vec::new()),
            Ok(Some(bytes)) => codec::decode(&bytes).unwrap_or(Saved::Any),
            Err(error) => {
                tracing::warn!(%error, "can't read which copies were found damaged, so all will be read again");
                Saved::Any
            }
        };
        let (objects, is_saved) = match saved {
            Saved::These(objects) => (objects, true),
            Saved::Any => (store.all_objects(), false),
        };
        Self {
            folder,
            copies: RefCell::new(objects.into_iter().map(|object| (object, Serial::default())).collect()),
            serial: Cell::default(),
            is_saved: Cell::new(is_saved),
            saving: Mutex::default(),
            found: Signal::default(),
        }
    }

    pub fn serial(&self) -> Serial {
        self.serial.get()
    }

    pub fn has(&self, object: ObjectId) -> bool {
        self.copies.borrow().contains_key(&object)
    }

    pub fn add(&self, object: ObjectId) {
        self.serial.update(|Serial(serial)| Serial(serial + 1));
        if self.copies.borrow_mut().insert(object, self.serial()).is_none() {
            self.is_saved.set(false);
            self.found.notify();
        }
    }

    /// Takes in that a reading which began at `began` found the whole copy sound, or that there is no copy.
    pub fn clear(&self, object: ObjectId, began: Serial) {
        let mut copies = self.copies.borrow_mut();
        if copies.get(&object).is_some_and(|&found| found <= began) {
            copies.remove(&object);
            self.is_saved.set(false);
        }
    }

    /// After a failure it is tried again in the background.
    pub async fn save(&self) {
        let _saving = self.saving.lock().await;
        if !self.is_saved.replace(true)
            && let Err(error) = self.write().await
        {
            tracing::warn!(%error, "can't save which copies were found damaged");
            self.is_saved.set(false);
        }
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

impl Holder {
    /// What this node tells others of its copy.
    pub(crate) fn presence(&self, object: ObjectId) -> Presence {
        let mut presence = self.store.look_up(object);
        if let Presence::Held(copy) = &mut presence {
            copy.damaged |= self.seen_damage.has(object);
        }
        presence
    }

    /// The copies in service whose damage nothing is mending.
    pub(crate) fn count_unmarked_damage(&self) -> u64 {
        let is_unmarked = |&&object: &&ObjectId| self.store.info(object).is_some_and(|copy| !copy.damaged);
        self.seen_damage.copies.borrow().keys().filter(is_unmarked).count() as u64
    }

    pub(crate) async fn watch_seen_damage(self: Rc<Self>) {
        let (rt, seen) = (self.peers.rt(), &self.seen_damage);
        let pacer = Pacer::new(rt.clone(), Duration::ZERO);
        loop {
            let has_work = || !seen.copies.borrow().is_empty() || !seen.is_saved.get();
            seen.found.until(|| has_work().then_some(())).await;
            rt.sleep(INTERVAL).await;
            seen.save().await;
            for object in seen.objects() {
                let began = seen.serial();
                if self.store.look_up(object) == Presence::Absent || self.reads_well(object, &pacer).await {
                    seen.clear(object, began);
                }
            }
        }
    }

    async fn reads_well(&self, object: ObjectId, pacer: &Pacer) -> bool {
        let mut next = Some(VerifyCursor::default());
        while let Some(from) = next {
            let Ok(step) = self.store.verify_step(object, from, OnDamage::Report).await else { return false };
            pacer.pay(step.bytes_read, BYTES_PER_SECOND).await;
            if step.has_unmarked_damage {
                return false;
            }
            next = step.next;
        }
        self.store.info(object).is_some_and(|copy| !copy.damaged)
    }
}
