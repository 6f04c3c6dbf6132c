//! A node that has fetched a copy answers for it from then on, like any other that has one.
//!
//! It can't leave the other homes to its source, which may go silent without changing the partition's
//! circumstances: a draining node, or a former home. Nor can it know what a home announced as lost before then.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Signal;
use kelpie_types::Partition;

use super::Cause;
use crate::Holder;

/// A partition is compared when its fetches have paused, so that a node which is filling doesn't list it anew for
/// each object. This is how often that is looked for.
const INTERVAL: Duration = Duration::from_millis(250);

/// The partitions in which copies have been fetched, and that are yet to be doubted for that.
#[derive(Default)]
pub(crate) struct Fetched {
    partitions: RefCell<BTreeSet<Partition>>,
    added: Signal,
}

impl Fetched {
    pub(super) fn add(&self, partition: Partition) {
        self.partitions.borrow_mut().insert(partition);
        self.added.notify();
    }

    pub(super) fn partitions(&self) -> Vec<Partition> {
        self.partitions.borrow().iter().copied().collect()
    }
}

impl Holder {
    pub(crate) async fn follow_fetches(self: Rc<Self>) {
        let Fetched { partitions, added } = &self.fetched;
        loop {
            added.until(|| (!partitions.borrow().is_empty()).then_some(())).await;
            self.peers.rt().sleep(INTERVAL).await;
            let busy = self.intake.busy_partitions();
            for partition in partitions.borrow_mut().extract_if(.., |partition| !busy.contains(partition)) {
                self.doubt(partition, Cause::Fetched);
            }
        }
    }
}
