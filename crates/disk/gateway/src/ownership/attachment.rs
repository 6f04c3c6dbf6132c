//! A guest's use of a disk through this node, and carrying it from one session into the next.

use std::cell::Cell;

use kelpie_env::{Instant, Rt};
use kelpie_inode::{Op, Step};

use crate::io::meter::Meter;
use crate::session::Session;

/// The log has changes in the order of their serials. The gaps are for trims that pass withheld writes.
const SERIAL_STEP: u64 = 1 << 16;

pub(crate) struct Attachment {
    pub id: u64,
    pub name: String,
    pub fenced: Cell<bool>,
    /// When another node last told it, to its surprise, that it had lost the log.
    pub surprised_at: Cell<Option<Instant>>,
    pub clients: Cell<usize>,
    /// How many writes are waiting for their records to commit.
    pub awaited_writes: Cell<usize>,
    /// The serial of the last change that the log kept, once a later attachment of the same VM has found that out.
    pub last_survivor: Cell<Option<u64>>,
    serial: Cell<u64>,
    pub meter: Meter,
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
            last_survivor: Cell::new(None),
            serial: Cell::new(0),
            meter: Meter::new(rt),
        }
    }

    pub fn has_client(&self) -> bool {
        self.clients.get() > 0
    }

    /// For a record that is appended to `session` at once.
    pub fn next_serial(&self, session: &Session) -> u64 {
        if let Some(mut gap) = session.serials_before_withheld() {
            return gap.next().expect("a trim passes only while there are serials for it");
        }
        self.serial.update(|serial| serial + SERIAL_STEP);
        self.serial.get()
    }

    /// Carries on in a new session, re-appending the changes that didn't survive the old one, each
    /// exactly once and in order. Says no if the attachment has ended meanwhile.
    pub fn resume(&self, old: &Session, new: &Session) -> bool {
        let Some(attached) = new.head.borrow().attached.filter(|attached| attached.id == self.id) else {
            return false;
        };
        let tail = old.tail.steps();
        // What lies before the last ATTACH is an earlier attachment's, with serials of its own.
        let own = tail.iter().rev().take_while(|step| !matches!(step.op, Op::Attach { .. }));
        let lost: Vec<_> = own.filter(|step| step.op.serial() > attached.serial).collect();
        let is_uncommitted = |step: &&Step| step.position > old.writer.committed();
        let withholds = old.has_abandoned() || old.withholds_writes();
        // A committed write may have been answered, so the log must never be left without it.
        if withholds && !lost.iter().all(is_uncommitted) {
            return false;
        }
        if lost.iter().any(|step| step.lacks_bytes()) {
            return false;
        }
        let was_salvaged = new.head.borrow().branches.was_salvaged;
        if !was_salvaged && !lost.iter().all(is_uncommitted) {
            // Three keepers that were rolled back and rebooted can't tell. That mustn't end this node too.
            tracing::error!(
                disk = self.name,
                "the log has lost committed writes, which are being saved again"
            );
        }
        if old.has_abandoned() || old.is_short_of_room() {
            new.begin_shortage();
        }
        for step in lost.into_iter().rev() {
            // Another writer's checkpoint may have declared the staged object dead.
            let op = match step.op {
                Op::Staged { serial, block, .. } => Op::Write { serial, block },
                ref other => other.clone(),
            };
            if withholds {
                new.withhold(Step { op, ..step.clone() });
            } else {
                new.append(op, step.body.clone());
            }
        }
        old.withheld_writes().into_iter().for_each(|step| new.withhold(step));
        if self.awaited_writes.get() == 0 {
            new.give_up_withheld_writes();
        }
        true
    }
}
