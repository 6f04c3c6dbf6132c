//! The acceptor: one node's share of all the logs that it keeps.

mod acceptor;
mod appends;
mod backups;
mod bulk;
mod contents;
mod disowned;
mod format9;
mod kept;
mod loading;
mod mending;
mod orphans;
mod pointers;
mod recall;
mod report;
mod room;
mod stranded;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bulk::BulkLimit;
use bytes::Bytes;
pub use contents::{KeptLog, KnownRoster, Tenure};
use kelpie_env::{Instant, Role, Task};
use kelpie_peers::{AskDriveTime, DriveTime, Peers, Sibling};
use kelpie_types::{EraId, Incarnation, Life, LogId, NodeId, Position};
use kelpie_wal::{Recovered, Wal};
use kept::Kept;
use loading::Loaded;
pub use report::KeeperReport;

use crate::claim::ClaimOf;
use crate::messages::{Append, Confirm};
use crate::record::{Mark, MarkHead};
use crate::roster::{Roster, Seat, Stamp};

/// Answers writers for as long as it lives.
pub struct Keeper {
    peers: Peers,
    life: Life,
    incarnation: Incarnation,
    started_on_copy: bool,
    /// Whether an operator has said by now that this incarnation's files were not restored.
    is_attested: Box<dyn Fn() -> bool>,
    /// Part of every seat's tenure. Drawing a new one says of all logs at once that some of each may be lost.
    damage_id: u64,
    wal: Wal,
    claim_of_head: ClaimOf,
    /// The last reread that came to an end found the file damaged.
    has_rot: Cell<bool>,
    reread_failed: Cell<bool>,
    drive_time: DriveTime,
    bulk_limit: Rc<BulkLimit>,
    unsynced: RefCell<appends::Line>,
    _answering: Task,
    started: Instant,
    /// The one that it started in.
    first_era: EraId,
    logs: RefCell<BTreeMap<LogId, Kept>>,
    /// Logs that may need a writer's attention. All others were in order under `examined_epoch`.
    to_examine: RefCell<BTreeSet<LogId>>,
    examined_epoch: Cell<u64>,
}

impl Keeper {
    /// Loads what the file held, and starts answering.
    pub fn start(
        peers: Peers,
        life: Life,
        wal: Wal,
        recovered: Recovered,
        claim_of_head: ClaimOf,
        started_on_copy: bool,
        is_attested: impl Fn() -> bool + 'static,
    ) -> Rc<Self> {
        let incarnation = recovered.incarnation;
        let Loaded { logs, damage_id } = loading::load(peers.rt(), &wal, recovered);
        let keeper = Rc::new_cyclic(|this| Self {
            _answering: peers.rt().task(Self::answer_synced_appends(this.clone(), wal.clone())),
            started: peers.rt().now(),
            first_era: peers.view().id().era,
            peers: peers.clone(),
            life,
            incarnation,
            started_on_copy,
            is_attested: Box::new(is_attested),
            damage_id,
            wal,
            claim_of_head,
            has_rot: Cell::new(false),
            reread_failed: Cell::new(false),
            drive_time: DriveTime::default(),
            bulk_limit: Rc::default(),
            unsynced: RefCell::default(),
            to_examine: RefCell::new(logs.keys().copied().collect()),
            logs: RefCell::new(logs),
            examined_epoch: Cell::new(0),
        });
        peers.serve(&keeper, Self::ask);
        peers.serve(&keeper, Self::ask_with_end);
        peers.serve(&keeper, Self::install);
        peers.serve(&keeper, Self::brief);
        peers.serve_directly(&keeper, Self::append);
        peers.serve_directly(&keeper, Self::confirm);
        peers.serve(&keeper, Self::recall);
        peers.serve(&keeper, Self::read_mark);
        peers.serve(&keeper, Self::read_body);
        peers.serve(&keeper, Self::list_records);
        peers.serve(&keeper, Self::point);
        peers.serve(&keeper, Self::dismiss);
        peers.serve(&keeper, Self::tell_drive_time);
        peers.serve(&keeper, Self::tell_room);
        keeper
    }

    /// What the node's other threads need, to pass calls on to this keeper.
    pub fn introduce(&self) -> Sibling {
        self.peers.introduce(Role::Keeper).unencoded::<Append>().unencoded::<Confirm>()
    }

    /// Creates logs with this node as their only keeper, for a cluster that has no other node yet.
    /// They can commit nothing until a writer has moved them onto three hosts.
    pub async fn found(&self, logs: impl IntoIterator<Item = (LogId, Bytes)>) {
        for (log, state) in logs {
            let mut kept = Kept::new(log);
            let seat = self.seat(kept.begin_tenure(self.peers.rt().random()));
            kept.store_roster(&self.wal, Roster::new(Stamp::default(), vec![seat]));
            kept.set_mark(&self.wal, Mark { head: MarkHead { chores: true, ..MarkHead::default() }, state });
            self.logs.borrow_mut().insert(log, kept);
            self.touch(log);
        }
        self.wal.sync().await;
    }

    /// Drops every trace of a log. The catalog has a tombstone for it, or all that is left is a needless pointer.
    pub fn destroy(&self, log: LogId) {
        if self.logs.borrow_mut().remove(&log).is_some() {
            self.wal.remove(log, Position::ZERO..=Position(u64::MAX));
        }
    }

    async fn sync(&self) {
        self.drive_time.measure(self.peers.rt(), self.wal.sync()).await;
    }

    async fn tell_drive_time(self: Rc<Self>, _: NodeId, _: AskDriveTime) -> u32 {
        self.drive_time.lately(self.peers.rt().now()).as_millis().try_into().unwrap_or(u32::MAX)
    }

    fn seat(&self, tenure: u64) -> Seat {
        Seat { node: self.peers.me(), incarnation: self.incarnation, tenure: tenure ^ self.damage_id }
    }

    /// Whether a writer has seated this very incarnation, in a branch that has begun.
    fn is_seated(&self, kept: &Kept) -> bool {
        let seat = kept.duty.tenure.map(|tenure| self.seat(tenure));
        let roster = kept.duty.roster.as_ref().filter(|roster| roster.ancestry.proposal().is_none());
        roster.is_some_and(|roster| roster.all_seats().any(|it| Some(it) == seat))
    }

    /// Says that the log has changed in a way that may call for a writer.
    fn touch(&self, log: LogId) {
        self.to_examine.borrow_mut().insert(log);
    }
}
