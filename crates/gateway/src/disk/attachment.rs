//! A guest's use of a disk through this node.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Instant, Pacer, Rt};
use kelpie_front::{CacheMode, DiskLoad, IoError};
use kelpie_inode::{Meta, Op, Snapshot};

use super::Disk;
use super::session::Session;
use crate::fairness::{Admission, Queue};

const LOAD_WINDOW: Duration = Duration::from_secs(2);

pub(super) struct Attachment {
    pub id: u64,
    pub name: String,
    pub fenced: Cell<bool>,
    /// When another node's wish for the disk last ended a rest.
    pub roused_at: Cell<Option<Instant>>,
    clients: Cell<usize>,
    serial: Cell<u64>,
    queue: Queue,
    requests: Pacer,
    bytes: Pacer,
    load: Cell<Windows>,
}

/// When the present window began, its requests and bytes, and those of the one before.
type Windows = (Instant, (u64, u64), (u64, u64));

/// One connection's share in an attachment.
pub(crate) struct Client {
    pub(super) disk: Rc<Disk>,
    pub(super) attachment: Rc<Attachment>,
    pub cache: CacheMode,
    size: Cell<u64>,
}

impl Attachment {
    pub fn new(rt: &Rt, name: &str) -> Self {
        Self {
            id: rt.random(),
            name: name.into(),
            fenced: Cell::new(false),
            roused_at: Cell::new(None),
            clients: Cell::new(0),
            serial: Cell::new(0),
            queue: Queue::default(),
            requests: Pacer::new(rt.clone(), Duration::ZERO),
            bytes: Pacer::new(rt.clone(), Duration::ZERO),
            load: Cell::default(),
        }
    }

    pub fn has_client(&self) -> bool {
        self.clients.get() > 0
    }

    pub fn next_serial(&self) -> u64 {
        self.serial.update(|serial| serial + 1);
        self.serial.get()
    }

    /// Carries on in a new session, re-appending the changes that didn't survive the old one, each
    /// exactly once and in order. Says no if the attachment has ended meanwhile.
    pub fn resume(&self, old: Option<&Session>, new: &Session) -> bool {
        let (attached, snapshot) = (new.head.borrow().attached, new.head.borrow().snapshots.last().cloned());
        let (Some(attached), Some(old)) = (attached.filter(|attached| attached.id == self.id), old) else {
            return false;
        };
        if old.abandoned.get() {
            return true;
        }
        let tail = old.tail.borrow();
        // What lies before the last ATTACH is an earlier attachment's, with serials of its own.
        let own = tail.iter().rev().take_while(|step| !matches!(step.op, Op::Attach { .. }));
        let lost: Vec<_> = own.filter(|step| step.op.serial() > attached.serial).collect();
        if !lost.is_empty() && new.must_leap() {
            return false;
        }
        let acknowledged = |position| position <= old.last_acknowledged.get();
        // A snapshot that the old session had before any of them is rightly without them.
        let came_first = |snapshot: &Snapshot| {
            let is_same = |own: &Snapshot| (own.position, &own.name) == (snapshot.position, &snapshot.name);
            snapshot.position <= old.writer.committed()
                || (old.head.borrow().snapshots.iter().any(is_same)
                    && lost.iter().all(|step| step.position > snapshot.position))
        };
        // Another node has taken a snapshot without writes that were answered before it. They have
        // been shown to be lost, so they must stay lost, and the guest must be told.
        if snapshot.is_some_and(|snapshot| snapshot.position > attached.position && !came_first(&snapshot))
            && lost.iter().any(|step| acknowledged(step.position))
        {
            return false;
        }
        for step in lost.into_iter().rev() {
            // Another writer's checkpoint may have declared the staged object dead.
            let op = match step.op {
                Op::Staged { serial, block, .. } => Op::Write { serial, block },
                ref other => other.clone(),
            };
            // Some of these were never answered, so none may be shown before it commits.
            let position = new.append(op, step.body.clone(), false);
            if acknowledged(step.position) {
                new.last_acknowledged.set(position);
            }
        }
        true
    }

    fn windows(&self, now: Instant) -> Windows {
        match self.load.get() {
            (began, ..) if now - began >= 2 * LOAD_WINDOW => (now, (0, 0), (0, 0)),
            (began, present, _) if now - began >= LOAD_WINDOW => (began + LOAD_WINDOW, (0, 0), present),
            unchanged => unchanged,
        }
    }

    pub fn load(&self, now: Instant, node: String) -> Option<DiskLoad> {
        let (.., (requests, bytes)) = self.windows(now);
        let seconds = LOAD_WINDOW.as_secs();
        (requests > 0).then(|| DiskLoad {
            name: self.name.clone(),
            node,
            iops: requests / seconds,
            bytes_per_second: bytes / seconds,
        })
    }
}

impl Client {
    pub(super) fn new(disk: Rc<Disk>, attachment: Rc<Attachment>, meta: &Meta) -> Self {
        attachment.clients.update(|clients| clients + 1);
        Self { disk, attachment, cache: meta.cache, size: Cell::new(meta.size) }
    }

    /// The running session, once there is one.
    pub(super) async fn session(&self) -> Result<Rc<Session>, IoError> {
        let ended = if self.disk.gateway.stopping.get() { IoError::ShuttingDown } else { IoError::Fenced };
        let check =
            || if self.attachment.fenced.get() { Some(Err(ended)) } else { self.disk.live_session().map(Ok) };
        self.disk.changed.until(check).await
    }

    pub fn size(&self) -> u64 {
        if let Some(session) = self.disk.session.borrow().as_ref().filter(|_| !self.attachment.fenced.get()) {
            // Growth shows only once it is committed, or a write could land beyond the real end.
            if session.last_command.get() <= session.writer.committed() {
                self.size.set(session.head.borrow().size);
            }
        }
        self.size.get()
    }

    pub fn is_resting(&self) -> bool {
        self.disk.live_session().is_some_and(|session| session.writer.is_resting())
    }

    pub fn lacks_space(&self) -> bool {
        self.disk.lacks_space()
    }

    /// Counts a request, and holds it back as far as the disk's limits and its neighbours demand.
    pub async fn throttle(&self, bytes: u64) -> Admission<'_> {
        let (attachment, rt) = (&self.attachment, self.disk.gateway.rt());
        let (began, (requests, total), before) = attachment.windows(rt.now());
        attachment.load.set((began, (requests + 1, total + bytes), before));

        let limits = self
            .disk
            .session
            .borrow()
            .as_ref()
            .map(|session| session.head.borrow().limits)
            .unwrap_or_default();
        if limits.iops.is_some() || limits.bytes_per_second.is_some() {
            // A little slack makes up for timers that fire late.
            let burst = Duration::from_secs(limits.burst_seconds.into()).max(Duration::from_millis(20));
            let by_count = limits.iops.map(|rate| attachment.requests.charge_with_burst(1, rate, burst));
            let by_size =
                limits.bytes_per_second.map(|rate| attachment.bytes.charge_with_burst(bytes, rate, burst));
            if let Some(due) = by_count.max(by_size).filter(|&due| due > rt.now()) {
                rt.sleep_until(due).await;
            }
        }
        self.disk.gateway.fairness.admit(&attachment.queue, rt.now()).await
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.attachment.clients.update(|clients| clients - 1);
        if let Some(session) = self.disk.session.borrow().as_ref() {
            session.last_use.set(session.rt.now());
        }
        self.disk.changed.notify();
    }
}
