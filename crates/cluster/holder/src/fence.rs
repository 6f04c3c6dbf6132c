//! A salvage gives up a log's last records, and a restore undoes them. Nothing that came of those may change an object
//! afterwards.
//!
//! No log is salvaged until every node has the epoch that accepted the loss. From then on a holder refuses what was
//! [sent before it](kelpie_peers::Peers::is_fenced_off), and serves no read until the changes that it had
//! already taken have ended.
//!
//! A restored host has a new incarnation. Its holder takes changes only from the epoch on that lists it, and a writer
//! is confirmed by its keepers in each epoch before it sends any. Restored keepers confirm nobody.
//!
//! That epoch is only a way to know that the confirmation came after the holder's start, and the voters may wait for days
//! while disks are served. So a writer may instead ask for the incarnation, be confirmed, and then name it in its changes.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use kelpie_env::Signal;
use kelpie_peers::Peers;
use kelpie_types::Incarnation;

#[derive(Default)]
pub(crate) struct Fence {
    /// How many changes are under way, by the count of accepted losses when they came.
    under_way: RefCell<BTreeMap<u64, usize>>,
    ended: Signal,
    /// That of this node's keeper, once it is known.
    incarnation: Cell<Option<Incarnation>>,
}

pub(crate) struct UnderWay<'a>(&'a Fence, u64);

impl Fence {
    pub fn set_incarnation(&self, incarnation: Incarnation) {
        self.incarnation.set(Some(incarnation));
    }

    pub fn incarnation(&self) -> Option<Incarnation> {
        self.incarnation.get()
    }

    pub fn is_listed(&self, peers: &Peers) -> bool {
        self.incarnation.get().is_some_and(|own| peers.view().keeper_incarnation(peers.me()) == Some(own))
    }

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
