//! What a keeper takes when its drive is full.

use std::rc::Rc;

use kelpie_types::{LogId, NodeId};
use kelpie_wal::Key;

use super::Keeper;
use super::kept::MARK;
use crate::claim::Claim;
use crate::messages::{AskRoom, Authority, Errand};
use crate::record::{Mark, Record, RecordKind};

impl Keeper {
    /// Whether so many bytes fit, whatever they are for.
    pub(super) fn has_plenty_of_room(&self, bytes: usize) -> bool {
        self.wal.has_room(bytes, Claim::Write.must_leave())
    }

    /// Waits for the files to grow, if they must and can. The answer holds until the caller next waits.
    pub(super) async fn make_room(&self, bytes: usize, claim: impl FnOnce() -> Claim) -> bool {
        self.has_plenty_of_room(bytes)
            || self.drive_time.measure(self.peers.rt(), self.wal.make_room(bytes, claim().must_leave())).await
    }

    pub(super) async fn tell_room(self: Rc<Self>, _: NodeId, AskRoom { bytes, claim }: AskRoom) -> bool {
        self.wal.has_room(bytes as usize, claim.must_leave()) || self.wal.room_for_guests() > u64::from(bytes)
    }

    pub(super) async fn make_room_for_records(
        &self,
        authority: Authority,
        records: &[Record],
        errand: Errand,
    ) -> bool {
        let is_new = |record: &&Record| {
            !self
                .logs
                .borrow()
                .get(&authority.log)
                .is_some_and(|it| it.can_note(record, authority.generation))
        };
        let new = || records.iter().filter(is_new);
        let claim =
            || new().map(|record| self.claim_of(authority, record, errand)).min().unwrap_or(Claim::Free);
        self.make_room(new().map(Record::weight).sum(), claim).await
    }

    /// What a takeover has inherited ranks higher, since not even a delete can commit before that.
    fn claim_of(&self, authority: Authority, record: &Record, errand: Errand) -> Claim {
        match (record.kind, record.author == authority.generation) {
            _ if record.carries_bulk() && errand == Errand::Copy => Claim::Write,
            // A receipt goes with a write.
            (RecordKind::Start, true) if !record.payload.head.is_empty() => Claim::Write,
            (RecordKind::Data, true) if record.carries_bulk() => Claim::Write,
            (RecordKind::Data, true) => (self.claim_of_head)(authority.log, &record.payload.head),
            (RecordKind::Data, false) if record.carries_bulk() => Claim::Grow,
            _ => Claim::Free,
        }
    }

    pub(super) async fn make_room_for_brief(&self, log: LogId, mark: Option<&Mark>) -> bool {
        let (bytes, freed) = match (self.logs.borrow().get(&log), mark) {
            (Some(kept), Some(mark)) if kept.mark.is_none_or(|mine| mine.through < mark.through()) => {
                let covered = kept.records.range(..=mark.through()).map(|(_, stub)| stub.weight as usize);
                (mark.state.len(), covered.sum::<usize>() + self.wal.size_of(Key { log, position: MARK }))
            }
            _ => (0, 0),
        };
        self.make_room(bytes, || if bytes > freed { Claim::Note } else { Claim::Free }).await
    }
}
