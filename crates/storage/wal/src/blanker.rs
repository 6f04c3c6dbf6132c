//! Makes segments [blank](crate::blank), a little at a time, between the janitor's other jobs.
//!
//! Of a stamped one that leaves only the end that its last lap skipped. The manifest lists none of them meanwhile.

use std::collections::VecDeque;

use futures::future::join_all;
use kelpie_env::{FileError, Instant};

use crate::blank::Blank;
use crate::index::Segment;
use crate::manifest::Listing;
use crate::space::{self, SEGMENT_SIZE_MIN};
use crate::state::Shared;

/// While little is queued, an append waits behind no more than this.
const BYTES_PER_WRITE: u64 = SEGMENT_SIZE_MIN;
/// Once the writer runs low, up to so many are made at once. That is two of the longest frames, so that it can catch up.
const WRITES_IN_HASTE: usize = 8;

struct Unfinished {
    spare: Segment,
    blank: Blank,
    done: u64,
}

#[derive(Default)]
pub struct Blanker {
    queue: VecDeque<Unfinished>,
    /// Back to back, its writes would be ahead of every append in the drive.
    rest_until: Instant,
}

/// The segments that a step has finished with.
#[derive(Default)]
pub struct Finished {
    pub blanked: Vec<Segment>,
    /// The drive was full, as one that copies on writing can be whatever was reserved.
    pub refused: Vec<Listing>,
}

impl Blanker {
    /// Its salt must be new, and all before `done` blank already.
    pub fn push(&mut self, spare: Segment, done: u64) {
        let blank = spare.blank().expect("a bare segment needs no blanking");
        self.queue.push_back(Unfinished { spare, blank, done });
    }

    pub fn count(&self) -> usize {
        self.queue.len()
    }

    /// Has its segments count as room, since their space has been taken.
    pub fn report(&self, shared: &Shared) {
        let (sizes, state) =
            (self.queue.iter().map(|it| it.spare.unfilled()), &mut *shared.state.borrow_mut());
        (state.recycling, state.largest_recycling) = (sizes.clone().sum(), sizes.max().unwrap_or(0));
        shared.tended.notify();
    }

    /// When the next step is due, if there is anything to do.
    pub fn due(&self, shared: &Shared) -> Option<Instant> {
        let time = if is_in_haste(shared) { Instant::default() } else { self.rest_until };
        (!self.queue.is_empty()).then_some(time)
    }

    pub async fn step(&mut self, shared: &Shared) -> Result<Finished, FileError> {
        // No more than is queued, or it would hold a small append up for longer than other logs' bulk is allowed to.
        let queued = shared.state.borrow().queue.cost().div_ceil(BYTES_PER_WRITE) as usize;
        let count = if is_in_haste(shared) { queued.clamp(1, WRITES_IN_HASTE) } else { 1 };
        let began = shared.rt.now();
        let (mut listings, mut writes) = (Vec::new(), Vec::new());
        for segment in &mut self.queue {
            let listing = segment.spare.listing;
            while segment.done < listing.size && writes.len() < count {
                let end = listing.size.min(segment.done + BYTES_PER_WRITE);
                listings.push(listing);
                writes.push(segment.blank.write(&*segment.spare.file, segment.done..end));
                segment.done = end;
            }
        }
        let mut finished = Finished::default();
        for (listing, outcome) in listings.into_iter().zip(join_all(writes).await) {
            match outcome {
                Err(FileError::Full) => finished.refused.push(listing),
                outcome => outcome?,
            }
        }
        finished.refused.dedup();
        self.queue.retain(|it| !finished.refused.contains(&it.spare.listing));
        while let Some(segment) = self.queue.pop_front_if(|it| it.done == it.spare.listing.size) {
            finished.blanked.push(segment.spare);
        }
        self.rest_until = shared.rt.now() + (shared.rt.now() - began);
        Ok(finished)
    }
}

fn is_in_haste(shared: &Shared) -> bool {
    space::is_running_low(&shared.state.borrow())
}
