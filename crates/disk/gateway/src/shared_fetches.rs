//! The fetches of clones' inherited blocks that are on their way into the clean cache.
//!
//! Clones that boot together miss the same blocks at the same moment. All but the first wait for its fetch,
//! and then look in the cache again. They wait only once, and fetch for themselves whatever is still lacking.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use kelpie_env::Signal;
use kelpie_types::{BlockMask, Map, ObjectId, Position};
use smallvec::SmallVec;

type Key = (ObjectId, Position);
type List = SmallVec<[Rc<Fetch>; 2]>;

#[derive(Default)]
pub(crate) struct Fetches(RefCell<Map<Key, List>>);

struct Fetch {
    blocks: BlockMask,
    has_ended: Cell<bool>,
    ended: Signal,
}

/// Keeps a fetch listed until it is dropped.
pub(crate) struct Listed<'a> {
    fetches: &'a Fetches,
    key: Key,
    fetch: Rc<Fetch>,
}

impl Fetches {
    pub fn begin(&self, object: ObjectId, version: Position, blocks: &BlockMask) -> Listed<'_> {
        let fetch =
            Rc::new(Fetch { blocks: blocks.clone(), has_ended: false.into(), ended: Signal::default() });
        self.0.borrow_mut().entry((object, version)).or_default().push(fetch.clone());
        Listed { fetches: self, key: (object, version), fetch }
    }

    /// Waits for those under way now that bring any of `blocks`, and says whether there were any.
    pub async fn wait_for_overlapping(
        &self,
        object: ObjectId,
        version: Position,
        blocks: &BlockMask,
    ) -> bool {
        let overlaps = |fetch: &&Rc<Fetch>| {
            let mut common = fetch.blocks.clone();
            common.intersect(blocks);
            !common.is_empty()
        };
        let overlapping: List =
            self.0.borrow().get(&(object, version)).into_iter().flatten().filter(overlaps).cloned().collect();
        for fetch in &overlapping {
            fetch.ended.until(|| fetch.has_ended.get().then_some(())).await;
        }
        !overlapping.is_empty()
    }
}

impl Drop for Listed<'_> {
    fn drop(&mut self) {
        let mut fetches = self.fetches.0.borrow_mut();
        let list = fetches.get_mut(&self.key).expect("a fetch is listed until it ends");
        list.retain(|other| !Rc::ptr_eq(other, &self.fetch));
        if list.is_empty() {
            fetches.remove(&self.key);
        }
        self.fetch.has_ended.set(true);
        self.fetch.ended.notify();
    }
}
