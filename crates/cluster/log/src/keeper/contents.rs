//! What a keeper has, for working out what a loss would cost while the logs can't be taken over.

use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_epoch::View;
use kelpie_types::{LogId, NodeId, Position};
use serde::{Deserialize, Serialize};

use super::Keeper;
use crate::messages::{ListRecords, ListedRecords};
use crate::record::RecordKind;
use crate::roster::{Roster, Seat};

/// A keeper in any incarnation, and under any id. One that has lost some of a log has another from then on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tenure(u64);

impl From<Seat> for Tenure {
    fn from(seat: Seat) -> Self {
        Self(seat.tenure)
    }
}

/// A roster that some node has stored, as a keeper or as a pointer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KnownRoster(Roster);

impl KnownRoster {
    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.0.is_at_least(&other.0) && !other.0.is_at_least(&self.0)
    }

    /// Whether a salvage that keeps its branch can't also keep all that the branch has yet to copy from its ancestors.
    pub fn is_beyond_retraction(&self) -> bool {
        self.0.provisional && self.0.ancestry.is_beyond_retraction()
    }

    /// The keepers, and during a move their successors too.
    pub fn sets(&self) -> impl Iterator<Item = Vec<NodeId>> {
        self.0.sets().map(|set| set.iter().map(|seat| seat.node).collect())
    }

    /// Whether any takeover without the `absent` nodes hears of a record that these have, and can't rule it out.
    pub(crate) fn is_sure_to_keep(&self, sources: &[NodeId], absent: &[NodeId]) -> bool {
        self.0.sets().all(|set| {
            let lacks_it = |node: &NodeId| !sources.contains(node) && !absent.contains(node);
            let (lacking, quorum) =
                (set.iter().filter(|seat| lacks_it(&seat.node)).count(), crate::roster::quorum_size(set));
            lacking < quorum && set.len() - lacking >= quorum
        })
    }

    /// Whether a takeover would count on every commit's having a copy, with only these keepers left.
    pub fn survives_on(&self, left: &BTreeSet<Tenure>, view: &View) -> bool {
        self.0.survives(|seat| !left.contains(&seat.into())) && !self.0.is_known_to_be_old(view)
    }
}

/// One keeper's view of one log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptLog {
    pub log: LogId,
    pub tenure: Tenure,
    /// It evidently started on a copy of its folder, and hasn't been seated since. The copy may be of any age.
    /// A doubt of the log's [end](crate::ends) is told in the same way, since any loss beside it makes it one too.
    /// So is damage in its files that it hasn't been able to mend.
    pub is_on_copy: bool,
    /// How far its checkpoint goes, if it has one.
    pub checkpoint: Option<Position>,
    pub roster: Option<KnownRoster>,
}

impl Keeper {
    pub fn kept_logs(&self) -> Vec<KeptLog> {
        let logs = self.logs.borrow();
        let seated = logs.values().filter_map(|kept| Some((kept, self.seat(kept.duty.tenure?))));
        let describe = |(kept, seat): (&super::Kept, Seat)| KeptLog {
            log: kept.log,
            tenure: seat.into(),
            is_on_copy: kept.duty.is_end_in_doubt
                || self.has_rot()
                || (self.started_on_copy
                    && kept
                        .duty
                        .roster
                        .as_ref()
                        .is_none_or(|it| it.provisional || !it.seats.contains(&seat))),
            checkpoint: kept.mark.map(|mark| mark.through),
            roster: kept.duty.roster.clone().map(KnownRoster),
        };
        seated.map(describe).collect()
    }

    /// Whether it has found damage that it is yet to make up for. A running node tells the epoch nothing of that.
    pub fn may_have_lost_records(&self) -> bool {
        let has_lost_its_seat = |kept: &super::Kept| {
            let seats = kept.duty.roster.iter().flat_map(Roster::all_seats);
            let mut mine = seats.filter(|seat| seat.node == self.peers.me());
            kept.duty.tenure.is_some_and(|tenure| mine.any(|seat| seat.tenure != tenure))
        };
        self.has_rot() || self.logs.borrow().values().any(has_lost_its_seat)
    }

    /// Where the logs went that it only points to.
    pub fn pointers(&self) -> Vec<(LogId, KnownRoster)> {
        let logs = self.logs.borrow();
        let unseated = logs.values().filter(|kept| kept.duty.tenure.is_none());
        unseated.filter_map(|kept| Some((kept.log, KnownRoster(kept.duty.roster.clone()?)))).collect()
    }

    /// The heads of the user's records that are kept here, committed or not.
    pub fn record_heads(&self, log: LogId) -> Vec<(Position, Bytes)> {
        let logs = self.logs.borrow();
        let stubs = logs.get(&log).into_iter().flat_map(|kept| &kept.records);
        let data = stubs.filter(|(_, stub)| stub.kind == RecordKind::Data);
        data.map(|(&position, stub)| (position, stub.head.clone())).collect()
    }

    pub(super) async fn list_records(
        self: Rc<Self>,
        _: NodeId,
        ListRecords(log): ListRecords,
    ) -> ListedRecords {
        let logs = self.logs.borrow();
        let Some(kept) = logs.get(&log) else { return ListedRecords::default() };
        let checkpoints =
            kept.records.iter().filter(|(_, it)| matches!(it.kind, RecordKind::Checkpoint { .. }));
        ListedRecords { records: kept.held(), checkpoints: checkpoints.map(|(&at, _)| at).collect() }
    }
}
