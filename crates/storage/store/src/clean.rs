//! Putting objects back in order, where their blocks have come to lie in many pieces.
//!
//! That is paid for in writes. So each block that is written earns **credit** for moving others, which bounds the
//! wear, and that goes to the worst objects first. A rate bounds what it takes from the guests.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use kelpie_env::{Instant, Rt};
use kelpie_types::{BLOCKS_PER_OBJECT, Map, ObjectId};

use crate::batch::{Batch, Need, Plan};
use crate::entry::{self, Entry};
use crate::pages::{MIB, PAGE, Via};
use crate::root::{self, Root};
use crate::rules::Difference;
use crate::space::Order;
use crate::{Options, Space, map};

/// The blocks that are moved together.
const STRETCH: usize = MIB as usize;
/// A stretch in fewer pieces than this reads about as fast as a whole one.
const BREAKS_MIN: usize = 16;
/// One that is still being filled would soon be in pieces again, so it takes more breaks for each block that it
/// lacks. Filled in no order, it is then moved about three times.
const BREAKS_PER_MISSING_BLOCK: usize = 4;
const BREAKS_IF_SPARSE: usize = STRETCH / 2;
/// The moves that a block earns by being put out of order.
const MOVES_PER_STRAY: u64 = 3;
const CANDIDATES_MAX: usize = 8192;
/// What the rate can save up, in blocks.
const BURST: u64 = 8 * MIB;
/// Reading a map counts as moving this many blocks.
const BLOCKS_PER_LOOK: u64 = 8;

pub struct Cleaning {
    rt: Rt,
    percent: u64,
    blocks_per_second: u64,
    /// In hundredths of a block.
    credit: Cell<u64>,
    /// The blocks that the rate allowed, and when.
    allowance: Cell<(u64, Instant)>,
    candidates: RefCell<Candidates>,
}

/// Objects, with about how many breaks each has.
#[derive(Default)]
struct Candidates {
    ranked: BTreeSet<(u16, ObjectId)>,
    breaks: Map<ObjectId, u16>,
}

/// Whether it pays to move `blocks` that have `breaks`, and are spread over `span` indices.
fn is_worth_moving(blocks: usize, breaks: usize, span: usize) -> bool {
    let missing = span.saturating_sub(blocks) * STRETCH / span;
    breaks * STRETCH / span >= BREAKS_MIN + (BREAKS_PER_MISSING_BLOCK * missing).min(BREAKS_IF_SPARSE)
}

impl Cleaning {
    pub fn new(rt: Rt, options: &Options) -> Self {
        Self {
            percent: options.cleaning_percent,
            blocks_per_second: options.reordering_bytes_per_second / PAGE,
            credit: Cell::default(),
            allowance: Cell::new((BURST, rt.now())),
            candidates: RefCell::default(),
            rt,
        }
    }

    /// `strays` of the blocks were put away from their neighbours. It saves up for moving all `used` pages twice.
    pub fn earn(&self, blocks: usize, strays: usize, used: u64) {
        let earned = blocks as u64 * self.percent + 100 * MOVES_PER_STRAY * strays as u64;
        self.credit.update(|credit| (credit + earned).min(100 * (2 * used).max(BURST)));
    }

    fn allowance(&self) -> u64 {
        let (saved, since) = self.allowance.get();
        let accrued = (self.rt.now() - since).as_micros() * u128::from(self.blocks_per_second) / 1_000_000;
        (u128::from(saved) + accrued).min(BURST.into()) as u64
    }

    /// Counts blocks that are about to be moved against the rate, if it allows them.
    pub fn may_move(&self, blocks: u64) -> bool {
        let left = self.allowance().checked_sub(blocks);
        left.inspect(|&left| self.allowance.set((left, self.rt.now()))).is_some()
    }

    fn spend(&self, blocks: u64) {
        self.credit.update(|credit| credit.saturating_sub(100 * blocks));
        self.may_move(blocks.min(self.allowance()));
    }

    /// Goes by its leaves, which lack its edits.
    pub fn consider(&self, object: ObjectId, root: Root) {
        if usize::from(root.breaks()) >= BREAKS_MIN * BLOCKS_PER_OBJECT / STRETCH {
            self.nominate(object, root.breaks());
        }
    }

    /// Goes by the leaves in `map`, once they have taken `cuts` more runs out of order, and `new` more blocks.
    pub fn consider_leaves(&self, object: ObjectId, map: &map::Map, cuts: usize, new: usize) {
        let newest = || map.leaves().flat_map(entry::newest);
        let span: usize = map.0.iter().map(|(indices, _)| indices.len()).sum();
        let (blocks, breaks) = (newest().count() + new, root::count_breaks(newest()) + 2 * cuts);
        // One index tells nothing, and the object will be considered when it is flushed.
        if span > 1 && is_worth_moving(blocks, breaks, span) {
            self.nominate(object, (breaks.min(span) * BLOCKS_PER_OBJECT / span) as u16);
        }
    }

    fn nominate(&self, object: ObjectId, breaks: u16) {
        if object.is_staged() {
            return;
        }
        let candidates = &mut *self.candidates.borrow_mut();
        candidates.breaks.insert(object, breaks).map(|old| candidates.ranked.remove(&(old, object)));
        candidates.ranked.insert((breaks, object));
        if candidates.ranked.len() > CANDIDATES_MAX {
            candidates.ranked.pop_first().map(|(_, mildest)| candidates.breaks.remove(&mildest));
        }
    }

    fn pop_worst(&self) -> Option<(u16, ObjectId)> {
        let candidates = &mut *self.candidates.borrow_mut();
        candidates.ranked.pop_last().inspect(|(_, object)| _ = candidates.breaks.remove(object))
    }

    /// Whether there is work that only the rate may hold up.
    pub fn is_wanted(&self) -> bool {
        self.credit.get() >= 100 * BLOCKS_PER_OBJECT as u64 && !self.candidates.borrow().ranked.is_empty()
    }

    /// It leaves some of the allowance to promotions, whose moves prevent far more pieces.
    pub fn is_due(&self) -> bool {
        self.is_wanted() && self.allowance() >= BURST * 3 / 4
    }
}

impl Batch<'_> {
    /// Cleans the worst object that the batch does nothing else to. It must come after the other chores, which
    /// restate copies as they were before the batch.
    pub async fn clean(&mut self) {
        let (shared, cleaning, mut busy) = (self.shared, &self.shared.cleaning, Vec::new());
        if !cleaning.is_due() || !self.allocator.can_make_long_run() {
            return;
        }
        while let Some((breaks, object)) = cleaning.pop_worst() {
            if shared.claimed.borrow().contains(&object) || !self.handled.insert(object) {
                busy.push((breaks, object));
            } else {
                if !self.clean_one(object).await {
                    busy.push((breaks, object));
                }
                break;
            }
        }
        busy.into_iter().for_each(|(breaks, object)| cleaning.nominate(object, breaks));
    }

    /// Says no if long runs gave out first.
    async fn clean_one(&mut self, object: ObjectId) -> bool {
        self.shared.cleaning.spend(BLOCKS_PER_LOOK);
        let need = Need { object, leaves: map::whole, only: None, older: |_: &Entry| false };
        let map = self.load_to_plan(std::iter::once(need)).await.remove(0);
        let Some((map, info)) = map.zip(self.shared.index.borrow().info(object)) else { return true };
        let newest: Vec<Entry> = map.leaves().flat_map(entry::newest).copied().collect();
        let (mut difference, mut has_room) = (Difference::default(), true);
        for stretch in
            newest.chunk_by(|a, b| usize::from(a.index) / STRETCH == usize::from(b.index) / STRETCH)
        {
            if has_room && is_worth_moving(stretch.len(), root::count_breaks(stretch.iter()), STRETCH) {
                has_room = self.promise(stretch.len() as u64, Space::Normal).await
                    && self.allocator.make_long_run().await;
                if has_room {
                    self.move_together(object, stretch, &mut difference).await;
                }
            }
        }
        self.flush_failed |= !has_room && difference.edits.is_empty();
        if !difference.edits.is_empty() {
            // Its directory has the old extents until then.
            self.shared.outgrown.borrow_mut().insert(object);
            self.record(Plan { info, is_new: false, difference });
        }
        has_room
    }

    /// Does nothing if a block can't be read.
    async fn move_together(&mut self, object: ObjectId, stretch: &[Entry], difference: &mut Difference) {
        self.shared.cleaning.spend(stretch.len() as u64);
        let pages: Vec<u64> = stretch.iter().map(|entry| entry.page).collect();
        let contents = self.shared.data.read_in_background(&pages, Via::PageCache).await;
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
