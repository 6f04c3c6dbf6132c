//! Checkpoints, and the marks that stand in for the records which they cover.

use bytes::Bytes;
use kelpie_types::Position;

use super::tail::Tail;
use super::{Deposed, Shared, State, Writer};
use crate::claim::Claim;
use crate::record::{Mark, MarkHead, Payload, Record, RecordKind};

/// A larger checkpoint may be too much for what a full keeper has left.
const SMALL_STATE_MAX: usize = 64 << 10;

impl Writer {
    /// Commits `state` as the outcome of the committed records up to `through`, and trims them.
    /// With `chores`, the keepers will see to it that the log doesn't stay without a writer.
    pub async fn checkpoint(&self, through: Position, state: Bytes, chores: bool) -> Result<(), Deposed> {
        if state.len() > self.shared.rt().bounds().checkpoint_bytes {
            // No message could carry it, and every later record would wait behind it for ever.
            self.shared.depose("its state is too large for a checkpoint");
            return Err(Deposed);
        }
        if state.len() > SMALL_STATE_MAX {
            // With room for the record and none for the mark, it would take the reserve and free nothing.
            Box::pin(self.until_room(Claim::Free, 2 * state.len())).await?;
        }
        let payload = Payload { head: Bytes::new(), body: state };
        let position = self.shared.append(RecordKind::Checkpoint { through, chores }, payload);
        self.commit(position).await?;
        self.shared.trim_to(position);
        Ok(())
    }

    /// Whether the newest mark covers every record, so that the log needs no replay.
    pub fn is_trimmed(&self) -> bool {
        self.shared.state.borrow().tail.is_empty()
    }

    /// Skips far ahead in a trimmed log, to finish a salvage that format 9 began. Later ones branch instead.
    pub async fn leap(&self, distance: u64) -> Result<(), Deposed> {
        assert!(self.is_trimmed(), "a leap would drop records");
        let through = Position(self.last().0 + distance);
        {
            let mut state = self.shared.state.borrow_mut();
            state.mark.head.through = through;
            state.tail = Tail::after(through);
        }
        self.shared.seating.notify();
        let stored = |state: &State| state.quorum.is_met(state.members.with_mark(through), &state.members);
        self.shared.until(&self.shared.seating, stored).await
    }
}

impl Shared {
    /// Makes the committed checkpoint record at `position` the mark.
    pub(super) fn trim_to(&self, position: Position) {
        let mut state = self.state.borrow_mut();
        let Some(Record { kind: RecordKind::Checkpoint { through, chores }, payload, .. }) =
            state.tail.get(position).map(|entry| entry.record.clone())
        else {
            return;
        };
        // The same state also holds after the records that follow, as long as they carry no data.
        let covered = state.tail.records().take_while(|record| {
            record.position <= through || (record.position <= position && record.kind != RecordKind::Data)
        });
        if let Some((through, author)) = covered.last().map(|record| (record.position, record.author)) {
            state.mark = Mark { head: MarkHead { through, author, chores }, state: payload.body };
            state.tail.trim(through);
            self.seating.notify();
        }
    }
}
