//! Putting objects back in order, where their blocks have come to lie in many pieces.
//!
//! That is paid for in writes, so each block that is written earns a fraction of one that may be moved, and
//! those go to the worst objects first.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use kelpie_types::{BLOCKS_PER_OBJECT, ObjectId};

use crate::Space;
use crate::batch::{Batch, Plan};
use crate::entry::{self, Entry};
use crate::map;
use crate::pages::MIB;
use crate::root::{self, Root};
use crate::rules::Difference;
use crate::space::Order;

/// The blocks that are moved together.
const STRETCH: u16 = MIB as u16;
/// A stretch in fewer pieces than this reads about as fast as a whole one.
const BREAKS_MIN: usize = 12;
const CANDIDATES_MAX: usize = 4096;
/// What can be saved up, in blocks.
const CREDIT_MAX: u64 = 8 * MIB;
const OBJECTS_PER_BATCH: usize = 8;

pub struct Cleaning {
    percent: u64,
    /// In hundredths of a block.
    credit: Cell<u64>,
    /// By their breaks when they were last restated.
    candidates: RefCell<BTreeSet<(u16, ObjectId)>>,
}

impl Cleaning {
    pub fn new(percent: u64) -> Self {
        Self { percent, credit: Cell::default(), candidates: RefCell::default() }
    }

    pub fn earn(&self, blocks: usize) {
        self.credit.update(|credit| (credit + blocks as u64 * self.percent).min(100 * CREDIT_MAX));
    }

    pub fn consider(&self, object: ObjectId, root: Root) {
        let (breaks, mut candidates) = (root.breaks(), self.candidates.borrow_mut());
        if usize::from(breaks) >= BREAKS_MIN && !object.is_staged() {
            candidates.insert((breaks, object));
        }
        if candidates.len() > CANDIDATES_MAX {
            candidates.pop_first();
        }
    }

    pub fn is_due(&self) -> bool {
        self.credit.get() >= 100 * BLOCKS_PER_OBJECT as u64 && !self.candidates.borrow().is_empty()
    }
}

impl Batch<'_> {
    /// Cleans a few of the worst objects, but none that the batch does anything else to. It must come after
    /// the other chores, which restate copies as they were before the batch.
    pub async fn clean(&mut self) {
        let (shared, cleaning) = (self.shared, &self.shared.cleaning);
        for _ in (0..OBJECTS_PER_BATCH).take_while(|_| cleaning.is_due()) {
            let (breaks, object) = cleaning.candidates.borrow_mut().pop_last().expect("cleaning is due");
            let is_current = shared.index.borrow().root(object).is_some_and(|root| root.breaks() == breaks);
            if is_current && !shared.claimed.borrow().contains(&object) && self.handled.insert(object) {
                self.clean_one(object).await;
            }
        }
    }

    async fn clean_one(&mut self, object: ObjectId) {
        let map = self.load(std::iter::once((object, map::whole))).await.remove(0);
        let Some((map, info)) = map.zip(self.shared.index.borrow().info(object)) else { return };
        let newest: Vec<Entry> = map.leaves().flat_map(entry::newest).copied().collect();
        let mut difference = Difference::default();
        for stretch in newest.chunk_by(|a, b| a.index / STRETCH == b.index / STRETCH) {
            if root::count_breaks(stretch.iter()) >= BREAKS_MIN {
                self.move_together(object, stretch, &mut difference).await;
            }
        }
        if !difference.edits.is_empty() {
            // Its directory has the old extents until then.
            self.shared.outgrown.borrow_mut().insert(object);
            self.record(Plan { info, is_new: false, difference });
        }
    }

    /// Does nothing if a block can't be read, or if they would only end up in other pieces.
    async fn move_together(&mut self, object: ObjectId, stretch: &[Entry], difference: &mut Difference) {
        if !self.promise(stretch.len() as u64, Space::Normal).await || !self.allocator.has_long_run() {
            return;
        }
        self.shared.cleaning.credit.update(|credit| credit.saturating_sub(100 * stretch.len() as u64));
        let pages: Vec<u64> = stretch.iter().map(|entry| entry.page).collect();
        let contents = self.shared.data.read(&pages).await;
        for (entry, bytes) in stretch.iter().zip(&contents) {
            if entry.verified(object, bytes).is_none() {
                return;
            }
            self.breath.spend(400).await;
        }
        let pages = self.write(contents, Order::Consecutive).await;
        difference.edits.extend(stretch.iter().zip(pages).map(|(entry, page)| Entry { page, ..*entry }));
        difference.outdated.extend(stretch);
    }
}
