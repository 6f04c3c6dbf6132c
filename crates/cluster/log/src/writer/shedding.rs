//! Leaving the bodies of committed records to the keepers, when the writer's node lacks the memory for them.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_epoch::Nodes;
use kelpie_types::Position;

use super::tail::Entry;
use super::{Shared, State, Writer};
use crate::messages::Held;
use crate::takeover::Wanted;

impl Writer {
    /// Lets go of the bodies of the user's committed records. Each is on three keepers.
    pub fn shed_bodies(&self) {
        let tail = &mut self.shared.state.borrow_mut().tail;
        for position in tail.untrimmed_committed() {
            tail.get_mut(Position(position)).into_iter().for_each(Entry::shed);
        }
    }

    /// Fetches the bodies at these rising positions. `None` if some can't be had just now, or has been trimmed.
    pub async fn recall(&self, positions: &[Position]) -> Option<Vec<Bytes>> {
        self.shared.recall(positions).await
    }
}

impl Shared {
    async fn recall(&self, positions: &[Position]) -> Option<Vec<Bytes>> {
        let wanted: Vec<_> =
            positions.iter().map(|&at| self.state.borrow().want(at)).collect::<Option<_>>()?;
        // One that has rebooted no longer counts as having a record, but most likely has it.
        let others = self.state.borrow().roster.nodes();
        let records = self.logs.fetch_records(self.log, &wanted, &others).await.ok()?;
        let is_whole =
            records.iter().map(|it| it.weight()).eq(wanted.iter().map(|it| it.held.weight as usize));
        is_whole.then(|| records.into_iter().map(|record| record.payload.body).collect())
    }

    /// Runs `action` while the records at these rising positions have their bodies. Says whether it could.
    pub(super) async fn with_bodies(
        self: &Rc<Self>,
        mut positions: Vec<Position>,
        action: impl FnOnce(),
    ) -> bool {
        positions.retain(|&at| self.state.borrow().tail.get(at).is_some_and(Entry::is_shed));
        let Some(bodies) = Box::pin(self.recall(&positions)).await else { return false };
        for (&at, body) in positions.iter().zip(bodies) {
            if let Some(entry) = self.state.borrow_mut().tail.get_mut(at) {
                (entry.record.payload.body, entry.shed_bytes) = (body, 0);
            }
        }
        action();
        for at in positions {
            self.state.borrow_mut().tail.get_mut(at).into_iter().for_each(Entry::shed);
        }
        true
    }
}

impl State {
    fn want(&self, position: Position) -> Option<Wanted> {
        let entry = self.tail.get(position)?;
        let holders = self
            .members
            .iter()
            .filter(|(bit, member)| (entry.held | entry.had) & bit != 0 && member.is_usable());
        let (author, weight) = (entry.record.author, entry.weight() as u32);
        let sources = Nodes::from_iter(holders.map(|(_, member)| member.seat.node));
        Some(Wanted { held: Held { position, author, accepted: author, weight }, sources })
    }
}
