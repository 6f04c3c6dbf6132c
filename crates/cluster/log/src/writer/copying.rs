//! Copying committed records to further keepers, when those that had them are down or leaving.

use std::ops::RangeInclusive;
use std::rc::Rc;

use kelpie_types::Position;

use super::members::{Bits, Member};
use super::{Deposed, Shared, State};
use crate::messages::Errand;

/// How much of the committed tail is copied at a time, so as not to get in the way of new records.
const COPY_STEP: usize = 512 << 10;

impl Shared {
    /// Copies committed records until each is on a quorum of the members that are up, or there is
    /// nobody left to copy to. Says whether they all are.
    pub(super) async fn restore_copies(self: &Rc<Self>) -> Result<bool, Deposed> {
        let mut next = 0;
        loop {
            let usable = self.state.borrow().counted_on();
            let Some(step) = self.state.borrow().next_to_copy(next, usable) else { return Ok(true) };
            let lacking = step.clone().filter(|&at| self.state.borrow().lacks_copies(at, usable));
            let send = || self.send(step.clone(), Errand::Copy, |entry| entry.held & usable);
            if !self.with_bodies(lacking.map(Position).collect(), send).await {
                return Ok(false);
            }
            let is_awaited = |state: &State, at| {
                state.lacks_copies(at, usable) && state.tail.get(Position(at)).is_some_and(|it| it.sent != 0)
            };
            self.until(&self.seating, |state| !step.clone().any(|at| is_awaited(state, at))).await?;
            if step.clone().any(|at| self.state.borrow().lacks_copies(at, usable)) {
                return Ok(false);
            }
            next = step.end() + 1;
        }
    }
}

impl State {
    /// The members that are up. A move that can't be finished without one that is down counts on that one too, since
    /// it may only have a slow drive.
    fn counted_on(&self) -> Bits {
        let up = self.members.those(Member::is_usable);
        let needs_more = self.quorum.alone.is_some() && !self.quorum.is_met(up, &self.members);
        if needs_more { self.members.those(|member| !member.gone) } else { up }
    }

    /// A record that has been trimmed lacks nothing.
    fn lacks_copies(&self, position: u64, usable: Bits) -> bool {
        let entry = self.tail.get(Position(position));
        entry.is_some_and(|entry| !self.quorum.is_met(entry.held & usable, &self.members))
    }

    /// A step's worth of the committed records that lack copies, starting no earlier than `from`.
    fn next_to_copy(&self, from: u64, usable: Bits) -> Option<RangeInclusive<u64>> {
        let committed = self.tail.untrimmed_committed();
        let positions = from.max(*committed.start())..=*committed.end();
        let mut lacking = positions.filter(|&at| self.lacks_copies(at, usable));
        let first = lacking.next()?;
        let mut weight = 0;
        let further = lacking.take_while(|&at| {
            weight += self.tail.get(Position(at)).map_or(0, |entry| entry.weight());
            weight < COPY_STEP
        });
        Some(first..=further.last().unwrap_or(first))
    }
}
