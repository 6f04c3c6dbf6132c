//! Telling that the cluster can't do without a drive which has been left aside for being slow.
//!
//! A wrong guess costs only time, since that drive would serve just the same if it were quick again.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_types::{BlockMask, ObjectId, Position};

use crate::Drives;

/// A reader that finds another copy doesn't come back. One that has asked this often, and for this long, has found none.
const REPEATS_MIN: u32 = 4;
const INSISTENCE_MIN: Duration = Duration::from_secs(2);
const MEMORY: Duration = Duration::from_secs(3);
const READS_MAX: usize = 64;

/// Of one drive.
#[derive(Default)]
pub struct Need {
    /// The reads that were refused while it had their object, by their first block.
    refused: RefCell<BTreeMap<(ObjectId, Position, u16), Refused>>,
    last_felt: Cell<Option<Instant>>,
}

struct Refused {
    first: Instant,
    last: Instant,
    count: u32,
}

impl Need {
    pub fn is_felt(&self, now: Instant) -> bool {
        self.last_felt.get().is_some_and(|felt| now - felt < MEMORY)
    }

    fn note_refusal(&self, read: (ObjectId, Position, u16), now: Instant) {
        let mut refused = self.refused.borrow_mut();
        refused.retain(|_, it| now - it.last < MEMORY);
        if refused.len() < READS_MAX || refused.contains_key(&read) {
            let it = refused.entry(read).or_insert(Refused { first: now, last: now, count: 0 });
            (it.last, it.count) = (now, it.count.saturating_add(1));
            if it.count >= REPEATS_MIN && now - it.first >= INSISTENCE_MIN {
                self.last_felt.set(Some(now));
            }
        }
    }
}

impl Drives {
    pub(crate) fn note_refused_read(&self, object: ObjectId, version: Position, blocks: &BlockMask) {
        let first = blocks.runs().next().map_or(0, |run| run.start);
        for volume in self.adopted().iter().filter(|it| !it.is_serving() && it.store.info(object).is_some()) {
            volume.need.note_refusal((object, version, first), self.rt.now());
        }
    }

    /// While the cluster finds no copy of something, it needs every drive that answers at all.
    pub fn set_all_are_needed(&self, are_needed: bool) {
        self.all_are_needed.set(are_needed);
    }
}
