//! A guest's use of a disk through this node, and carrying it from one session into the next.

use std::cell::Cell;

use kelpie_env::{Instant, Rt};
use kelpie_inode::{Attached, Op, Snapshot, Step};

use super::session::{Answer, Session};
use crate::meter::Meter;

pub(super) struct Attachment {
    pub id: u64,
    pub name: String,
    pub fenced: Cell<bool>,
    /// When another node last told it, to its surprise, that it had lost the log.
    pub surprised_at: Cell<Option<Instant>>,
    pub clients: Cell<usize>,
    /// How many writes are waiting for their records to commit.
    pub awaited_writes: Cell<usize>,
    /// For [`kelpie_front::Volume::other_clients`].
    pub other_clients: Cell<u64>,
    /// How many clients have called for [`kelpie_front::Volume::hold_other_clients`].
    pub holds: Cell<usize>,
    /// When a reserved disk last took a write that it might answer from memory.
    pub last_cached_write: Cell<Instant>,
    /// The log may still say that it has such writes.
    pub awaits_flushed: Cell<bool>,
    /// What the log kept of it, once a later attachment of the same VM has found that out.
    pub survivors: Cell<Option<Survivors>>,
    serial: Cell<u64>,
    pub meter: Meter,
}

/// The changes of an ended attachment that are in the log.
#[derive(Clone, Copy)]
pub(super) struct Survivors {
    /// They are those up to this serial.
    pub serial: u64,
    /// Another node has written after them.
    pub are_overwritten: bool,
}

impl Attachment {
    pub fn new(rt: &Rt, name: &str) -> Self {
        Self {
            id: rt.random(),
            name: name.into(),
            fenced: Cell::new(false),
            surprised_at: Cell::new(None),
            clients: Cell::new(0),
            awaited_writes: Cell::new(0),
            other_clients: Cell::new(0),
            holds: Cell::new(0),
            last_cached_write: Cell::default(),
            awaits_flushed: Cell::new(false),
            survivors: Cell::new(None),
            serial: Cell::new(0),
            meter: Meter::new(rt),
        }
    }

    pub fn has_client(&self) -> bool {
        self.clients.get() > 0
    }

    pub fn last_serial(&self) -> u64 {
        self.serial.get()
    }

    pub fn next_serial(&self) -> u64 {
        self.serial.update(|serial| serial + 1);
        self.serial.get()
    }

    /// Carries on in a new session, re-appending the changes that didn't survive the old one, each
    /// exactly once and in order. Says no if the attachment has ended meanwhile.
    pub fn resume(&self, old: &Session, new: &Session) -> bool {
        let Some(attached) = new.head.borrow().attached.filter(|attached| attached.id == self.id) else {
            return false;
        };
        let tail = old.tail.borrow();
        // What lies before the last ATTACH is an earlier attachment's, with serials of its own.
        let own = tail.iter().rev().take_while(|step| !matches!(step.op, Op::Attach { .. }));
        let lost: Vec<_> = own.filter(|step| step.op.serial() > attached.serial).collect();
        if (!lost.is_empty() || old.withholds_writes()) && new.must_leap() {
            return false;
        }
        let was_answered = |step: &Step| step.position <= old.last_acknowledged.get();
        // Answered writes that a snapshot has shown to be lost must stay lost, and the guest must be told.
        let owes_guest = old.withholds_answered_writes() || lost.iter().any(|step| was_answered(step));
        if owes_guest && has_snapshot_without(&lost, attached, old, new) {
            return false;
        }
        let is_uncommitted = |step: &&Step| step.position > old.writer.committed();
        let withholds = old.abandoned.get() || old.withholds_writes();
        // Only where the log warns of unsaved writes may it be left without them.
        if withholds && !lost.iter().all(is_uncommitted) {
            return false;
        }
        let was_salvaged = new.head.borrow().salvaged.is_some();
        if !was_salvaged && !lost.iter().all(is_uncommitted) {
            // Three keepers that were rolled back and rebooted can't tell. That mustn't end this node too.
            tracing::error!(
                disk = self.name,
                "the log has lost committed writes, which are being saved again"
            );
        }
        if old.abandoned.get() || old.is_short_of_room() {
            new.begin_shortage();
        }
        if old.withholds_writes() {
            // What it lost besides are trims, which were withheld too.
            old.withheld_writes().into_iter().for_each(|(step, answer)| new.withhold(step, answer));
        } else {
            for step in lost.into_iter().rev() {
                // Another writer's checkpoint may have declared the staged object dead.
                let op = match step.op {
                    Op::Staged { serial, block, .. } => Op::Write { serial, block },
                    ref other => other.clone(),
                };
                let answer = old.answer_to(step.position);
                if withholds {
                    new.withhold(Step { op, ..step.clone() }, answer);
                    continue;
                }
                // Some of these were never answered, so none may be shown before it commits.
                let position = new.append(op, step.body.clone(), Answer::OnCommit);
                if answer == Answer::AtOnce {
                    new.note_answered(position);
                } else if was_answered(step) {
                    new.last_acknowledged.set(position);
                }
            }
        }
        if self.awaited_writes.get() == 0 {
            new.give_up_unanswered_writes();
        }
        true
    }
}

/// Whether another node has taken a snapshot that lacks the `lost` changes, although they came before it.
fn has_snapshot_without(lost: &[&Step], attached: Attached, old: &Session, new: &Session) -> bool {
    // A snapshot that the old session had before any of them is rightly without them.
    let came_first = |snapshot: &Snapshot| {
        let is_same = |own: &Snapshot| (own.position, &own.name) == (snapshot.position, &snapshot.name);
        snapshot.position <= old.writer.committed()
            || (old.head.borrow().snapshots.iter().any(is_same)
                && lost.iter().all(|step| step.position > snapshot.position))
    };
    let head = new.head.borrow();
    head.snapshots.last().is_some_and(|newest| newest.position > attached.position && !came_first(newest))
}
