//! Knowing, after a gateway has died, whether it may have had writes that it had answered and not saved.
//!
//! A QEMU that reconnects believes in every write that was answered, and its next flush would vouch for
//! them. So a reserved disk answers from memory only between two records: `Unflushed`, which must be
//! committed first, and `Flushed`, which follows all such writes in the log. If an attachment ends between
//! the two, the reservation gives only errors. Outside them, losing the gateway is just a pause.

use std::time::Duration;

use kelpie_inode::{Op, Reservation};

use crate::disk::session::Session;
use crate::disk::{Client, Disk};

/// `Flushed` is appended this long after the last cached write.
const QUIET: Duration = Duration::from_secs(1);

impl Session {
    fn is_marked_unflushed(&self) -> bool {
        self.head.borrow().attached.is_some_and(|attached| attached.unflushed_since.is_some())
    }

    /// Either node of a migration may take the log if the other is silent, which must then lose nothing.
    fn is_migrating(&self) -> bool {
        self.head.borrow().reservation.as_ref().is_some_and(Reservation::is_migrating)
    }
}

impl Client {
    /// Whether a write that is appended now may be answered before it is saved. If the log doesn't yet
    /// allow for that, it will for later ones.
    pub(in crate::disk) fn may_answer_early(&self, session: &Session) -> bool {
        let attached = session.head.borrow().attached.expect("a client that isn't fenced is attached");
        if session.is_migrating() {
            return false;
        }
        self.attachment.last_cached_write.set(session.rt.now());
        let since = attached.unflushed_since.unwrap_or_else(|| session.append_command(Op::Unflushed));
        if !self.attachment.awaits_flushed.replace(true) {
            session.rt.spawn(self.share().mark_flushed());
        }
        since <= session.writer.committed()
    }

    /// Appends `Flushed` for a guest's flush. Its next write must then wait for the keepers' drives. But without
    /// that record, a guest that has nothing unsaved would be refused snapshots, and get errors after a crash.
    pub(in crate::disk) fn note_flush(&self, session: &Session) {
        if session.is_marked_unflushed() && !self.attachment.fenced.get() {
            session.append_command(Op::Flushed);
        }
    }

    /// Commits `Flushed` when the time comes. It is a client itself, so the gateway fights for the log
    /// until then, even if the VM has left.
    async fn mark_flushed(self) {
        loop {
            self.until_quiet().await;
            let Ok(session) = self.session_without(Session::withholds_answered_writes).await else { break };
            if session.is_marked_unflushed() {
                session.append_command(Op::Flushed);
            }
            if session.commit_commands().await.is_ok() && !session.is_marked_unflushed() {
                break;
            }
        }
        self.attachment.awaits_flushed.set(false);
    }

    async fn until_quiet(&self) {
        let (disk, rt) = (&self.disk, self.disk.gateway.rt());
        loop {
            let due = self.attachment.last_cached_write.get() + QUIET;
            let has_vm_left = self.attachment.clients.get() == 1;
            let is_migrating = disk.live_session().is_some_and(|session| session.is_migrating());
            if rt.now() >= due || has_vm_left || is_migrating || disk.gateway.stopping.get() {
                return;
            }
            let _ = rt.deadline(due, disk.changed.notified()).await;
        }
    }
}

impl Disk {
    /// Comes just before the record that begins a migration. Any log that has that record must then show
    /// the source to have no cached writes, since the destination may take it over at once.
    pub(in crate::disk) fn mark_flushed_for_migration(&self, session: &Session) {
        if self.has_logged_attachment(session) && session.is_marked_unflushed() {
            session.append_command(Op::Flushed);
        }
    }

    /// Comes just before a snapshot, whose clones must know of a loss. The snapshot has waited for any other
    /// gateway that may still have cached writes, so an attachment that isn't this one's has lost them.
    pub(in crate::disk) fn record_lost_writes(&self, session: &Session) {
        if !self.has_logged_attachment(session) && session.is_marked_unflushed() {
            session.append_command(Op::Detach);
        }
    }

    /// Whether the attachment that the log names is this gateway's present one.
    fn has_logged_attachment(&self, session: &Session) -> bool {
        let attached = session.head.borrow().attached.map(|attached| attached.id);
        self.attachment().is_some_and(|attachment| Some(attachment.id) == attached)
    }

    /// For a gateway that is stopping: waits until the log shows that it has no cached writes.
    pub(in crate::disk) async fn until_marked_flushed(&self) {
        self.changed.notify();
        let is_marked = || self.attachment().is_none_or(|attachment| !attachment.awaits_flushed.get());
        self.changed.until(|| is_marked().then_some(())).await;
    }
}
