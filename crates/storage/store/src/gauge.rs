//! How much room the store has, and which reads may still be looking at freed pages.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_env::Folder;

use crate::Space;
use crate::pages::{MIB, PAGE};
use crate::spare::Spare;

/// Spare pages that only [`Space::Reserve`] may use. They are ours even if something else fills the drive.
pub const KEPT_BACK: u64 = 2 * MIB;

/// While this is held, no page that is named now will be reused or punched.
pub type Reading = Rc<()>;

/// How much room there is. Reads and reports share it with the allocator.
pub struct Gauge {
    folder: Rc<dyn Folder>,
    /// The drive's last figure for its free pages, and that figure corrected for what we have done since.
    reported: Cell<u64>,
    corrected: Cell<u64>,
    pub used: Cell<u64>,
    spare: Cell<u64>,
    /// The bytes that it takes to remember the spare pages.
    pub spare_memory: Cell<u64>,
    reading: RefCell<Reading>,
}

impl Gauge {
    pub fn new(folder: Rc<dyn Folder>) -> Self {
        Self {
            folder,
            reported: 0.into(),
            corrected: 0.into(),
            used: 0.into(),
            spare: 0.into(),
            spare_memory: 0.into(),
            reading: RefCell::default(),
        }
    }

    pub fn note_spare(&self, spare: &Spare) {
        self.spare.set(spare.pages());
        self.spare_memory.set(spare.memory());
    }

    pub fn reading(&self) -> Reading {
        self.reading.borrow().clone()
    }

    /// The guard that all reads begun so far share. Later ones get another.
    pub fn take_reading(&self) -> Reading {
        self.reading.take()
    }

    /// The pages that ordinary merges can still take.
    pub fn available(&self) -> u64 {
        if self.is_exhausted() {
            return 0;
        }
        (self.room(Space::Normal) + self.spare.get()).saturating_sub(KEPT_BACK)
    }

    /// The pages that may still be taken from the drive. The rest is left for the keeper's log.
    pub fn room(&self, space: Space) -> u64 {
        let free = self.free();
        let margin = ((free + self.used.get() + self.spare.get()) / 50).clamp(4 * MIB, 4096 * MIB);
        free.saturating_sub(if space == Space::Reserve { margin - MIB } else { margin })
    }

    /// Whether even spare pages are only for [`Space::Reserve`], since writing them takes room.
    pub fn is_exhausted(&self) -> bool {
        self.folder.is_exhausted()
    }

    pub fn free(&self) -> u64 {
        let reported = self.folder.free_space() / PAGE;
        if reported != self.reported.replace(reported) {
            self.corrected.set(reported);
        }
        self.corrected.get()
    }

    /// The drive's figure may be a second old, and a lot can be written in a second.
    pub fn correct(&self, pages: i64) {
        self.corrected.update(|corrected| corrected.saturating_add_signed(pages));
    }

    /// Goes by the drive's figure again. An unchanged one can also mean that changes cancelled out.
    pub fn trust_drive(&self) {
        self.reported.set(0);
        self.corrected.set(0);
    }
}
