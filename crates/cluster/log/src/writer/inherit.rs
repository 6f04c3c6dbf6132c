//! Steps 5 and 6 of a takeover in `docs/internals/log.md`: making what was found this generation's own.

use std::time::Duration;

use kelpie_env::race;
use kelpie_epoch::Nodes;
use kelpie_types::Position;

use super::tail::Tail;
use super::{Deposed, State, Writer};
use crate::record::{Mark, Payload, Record, RecordKind};
use crate::roster::Seat;
use crate::{Replay, SYNC_TIMEOUT};

/// A takeover that commits nothing for this long starts again, with whoever is left.
const TAKEOVER_STALL_MAX: Duration = Duration::from_secs(4);

/// What a takeover found.
pub(crate) struct Inheritance {
    pub mark: Mark,
    /// Each with the nodes that have it.
    pub records: Vec<(Record, Nodes)>,
    /// The seats that must store the new roster, besides a majority.
    pub must_store: Vec<Seat>,
    pub may_lack_room: bool,
}

impl Writer {
    pub(crate) async fn inherit(&self, inheritance: Inheritance) -> Result<Replay, Deposed> {
        let Inheritance { mark, records, must_store, may_lack_room } = inheritance;
        self.store_roster(mark, &must_store).await?;
        self.commit_prefix(records, may_lack_room).await?;
        Ok(self.replay())
    }

    /// Step 5. The mark is set first, because the briefs that carry the roster carry it too.
    async fn store_roster(&self, mark: Mark, must_store: &[Seat]) -> Result<(), Deposed> {
        let shared = &self.shared;
        {
            let mut state = shared.state.borrow_mut();
            state.tail = Tail::after(mark.through());
            state.mark = mark;
        }
        self.start_briefing();
        let is_stored = |state: &State| {
            let briefed = state.members.briefed_on(state.roster.stamp);
            must_store.iter().all(|&seat| state.members.bit(seat) & briefed != 0)
                && state.quorum.is_met_in_each_set(briefed)
        };
        // Where every seat is needed, starting again can't do without a slow one.
        let limit = if must_store.is_empty() { TAKEOVER_STALL_MAX } else { SYNC_TIMEOUT };
        self.within(limit, shared.until(&shared.seating, is_stored)).await?;
        shared.state.borrow_mut().roster.begin_proposed_branch();
        self.leave_evacuated_set();
        Ok(())
    }

    /// Once both sets have stored the roster of an evacuation, every later takeover hears the new one.
    fn leave_evacuated_set(&self) {
        let state = &mut *self.shared.state.borrow_mut();
        if state.roster.is_evacuating {
            state.quorum = state.members.quorum_of_set(state.roster.committing_set());
            self.shared.advance(state);
        }
    }

    /// Evacuates the log if its keepers turn out to have no room for the records.
    async fn evacuate_if_need_be(&self) -> Result<(), Deposed> {
        let shared = &self.shared;
        loop {
            self.stalled_for_room().await?;
            let is_evacuating = shared.state.borrow().roster.is_evacuating;
            if is_evacuating || !shared.begin_evacuation().await {
                shared.trust_receipts();
            } else {
                let stamp = shared.state.borrow().roster.stamp;
                let is_stored =
                    |state: &State| state.quorum.is_met_in_each_set(state.members.briefed_on(stamp));
                shared.until(&shared.seating, is_stored).await?;
                self.leave_evacuated_set();
            }
        }
    }

    /// Step 6.
    async fn commit_prefix(&self, records: Vec<(Record, Nodes)>, may_lack_room: bool) -> Result<(), Deposed> {
        let shared = &self.shared;
        for (record, sources) in records {
            let state = &mut *shared.state.borrow_mut();
            state.tail.push(record, state.members.those(|member| sources.contains(&member.seat.node)));
        }
        shared.state.borrow_mut().has_met_full_keeper |= may_lack_room;
        // Before anything is sent, or old records would take the part of the reserve that the newest need.
        if may_lack_room && !Box::pin(shared.is_there_room_for_tail()).await {
            shared.trust_receipts();
        }
        self.start_serving();
        let commit = async {
            self.commit_steadily(self.last()).await?;
            let start = shared.append(RecordKind::Start, Payload::default());
            shared.state.borrow_mut().start = Some(start);
            self.commit_steadily(start).await
        };
        race(commit, Box::pin(self.evacuate_if_need_be())).await?;
        let state = &mut *shared.state.borrow_mut();
        if std::mem::take(&mut state.roster.provisional) {
            shared.restamp(state);
        } else if state.takes_stand_ins() {
            shared.seating.notify();
        }
        Ok(())
    }

    pub(super) fn start_briefing(&self) {
        self.tasks.borrow_mut().push(self.shared.rt().task(self.shared.clone().keep_seats_briefed()));
    }

    /// From here on it sends records, confirms reads and keeps its log in place.
    pub(super) fn start_serving(&self) {
        let (shared, rt) = (&self.shared, self.shared.rt());
        shared.is_serving.set(true);
        shared.enqueue();
        self.tasks.borrow_mut().extend([
            rt.task(shared.clone().notice_restarts()),
            rt.task(shared.clone().keep_placed()),
            rt.task(shared.clone().keep_homes_pointing()),
        ]);
    }

    /// Trims the log to its newest checkpoint, and gives what is left.
    pub(super) fn replay(&self) -> Replay {
        let newest_checkpoint = self.shared.state.borrow().tail.records().rev().find_map(|record| {
            matches!(record.kind, RecordKind::Checkpoint { .. }).then_some(record.position)
        });
        if let Some(position) = newest_checkpoint {
            self.shared.trim_to(position);
        }
        let state = self.shared.state.borrow();
        let data = state.tail.records().filter(|record| record.kind == RecordKind::Data);
        Replay {
            through: state.mark.through(),
            state: state.mark.state.clone(),
            records: data.map(|record| (record.position, record.payload.clone())).collect(),
            must_branch: state.roster.is_branch_unrecorded,
            salvage: state.roster.salvages.last().copied().filter(|_| state.roster.is_salvage_unrecorded),
        }
    }

    /// Commits the user's record of a new branch, and adds it to `replay`. Only then does the roster stop asking for
    /// one, so whoever finishes a takeover that failed halfway is asked too. A tail may thus have several in a row.
    pub async fn record_branch(&self, record: Payload, replay: &mut Replay) -> Result<(), Deposed> {
        assert!(std::mem::take(&mut replay.must_branch), "there is a branch to record");
        replay.salvage = None;
        let shared = &self.shared;
        replay.records.push((self.append(record.clone()), record));
        self.commit_steadily(self.last()).await?;
        {
            let state = &mut *shared.state.borrow_mut();
            (state.roster.is_branch_unrecorded, state.roster.is_salvage_unrecorded) = (false, false);
            shared.restamp(state);
        }
        // Or a successor would record it again, and so end a reservation that was made in between.
        let is_stored =
            |state: &State| state.quorum.is_met_in_each_set(state.members.briefed_on(state.roster.stamp));
        self.within(TAKEOVER_STALL_MAX, shared.until(&shared.seating, is_stored)).await
    }

    /// A long tail may take any time, as long as it keeps moving.
    async fn commit_steadily(&self, position: Position) -> Result<(), Deposed> {
        while self.committed() < position {
            self.within(TAKEOVER_STALL_MAX, self.commit(self.committed().next())).await?;
        }
        Ok(())
    }

    async fn within(
        &self,
        limit: Duration,
        step: impl Future<Output = Result<(), Deposed>>,
    ) -> Result<(), Deposed> {
        self.shared.within(limit, step).await.unwrap_or(Err(Deposed))
    }
}
