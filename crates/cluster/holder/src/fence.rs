//! A salvage gives up a log's last records, so nothing that came of those may change an object afterwards.
//!
//! No log is salvaged until every node has the epoch that accepted the loss. From then on a holder refuses what was
//! [sent before it](kelpie_peers::Peers::predates_accepted_loss), and serves no read until the changes that it had
//! already taken have ended.

use std::cell::RefCell;
use std::collections::BTreeMap;

use kelpie_env::Signal;

#[derive(Default)]
pub(crate) struct Fence {
    /// How many changes are under way, by the count of accepted losses when they came.
    under_way: RefCell<BTreeMap<u64, usize>>,
    ended: Signal,
}

pub(crate) struct UnderWay<'a>(&'a Fence, u64);

impl Fence {
    pub fn begin(&self, losses_accepted: u64) -> UnderWay<'_> {
        *self.under_way.borrow_mut().entry(losses_accepted).or_default() += 1;
        UnderWay(self, losses_accepted)
    }

    pub async fn until_earlier_have_ended(&self, losses_accepted: u64) {
        let is_clear = || self.under_way.borrow().range(..losses_accepted).next().is_none();
        self.ended.until(|| is_clear().then_some(())).await
    }
}

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        let Self(fence, losses_accepted) = *self;
        let mut under_way = fence.under_way.borrow_mut();
        under_way.entry(losses_accepted).and_modify(|count| *count -= 1);
        under_way.retain(|_, &mut count| count > 0);
        fence.ended.notify();
    }
}
