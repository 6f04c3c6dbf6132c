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

/// The cluster's. While they are grave, it needs each drive that was given up since the last all-clear.
#[derive(Clone, Copy, Default)]
pub struct Losses {
    are_any: bool,
    pub are_grave: bool,
    pub all_clears: u64,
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

    /// For each epoch: whether it lists any loss, and whether something may have no copy left.
    pub fn note_losses(&self, are_any: bool, are_grave: bool) {
        let was = self.losses.get();
        self.losses.set(Losses {
            are_any,
            are_grave,
            all_clears: was.all_clears + u64::from(was.are_any && !are_any),
        });
    }
}
