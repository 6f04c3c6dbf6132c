//! When a session attaches its disk, given what may have become of its guest's earlier writes.
//!
//! A guest must never carry on without writes that were answered and then lost. For a disk that is opened by
//! name, only the mark in QEMU's memory knows. A reservation remembers a loss itself, even through a
//! migration. But it has to assume one after every crash of its node, unless the session vouches for the guest.

use kelpie_front::{Exports, is_reserved};
use tokio::time::Instant;
use tracing::error;

use super::Session;
use crate::attachment::{Attachment, Earlier};
use crate::inflight::{Mark, Writes};
use crate::ring::Ring;

impl<E: Exports> Session<E> {
    /// QEMU brings a blank mark when the guest resets the device, as it does in a reboot.
    pub(super) fn keep_mark(&mut self, mark: Mark) {
        if mark.get() == Writes::Unknown && self.unsaved.are_lost() {
            (self.attachment, self.unsaved) = (Attachment::Detached, Default::default());
        }
        self.unsaved.keep_in(mark);
        // This session has been serving the guest, so it knows what to put there.
        if !self.attachment.may_open() {
            self.unsaved.publish();
        }
    }

    /// For when the first ring starts, and for each other while the attachment is deferred.
    pub(super) fn attach(&mut self) {
        if is_reserved(&self.target.export) {
            self.attach_reserved();
        } else if self.unsaved.inherited() {
            error!(
                disk = &*self.target.name,
                "a guest's unflushed writes may have been lost, so its requests will fail until it reboots"
            );
            self.attachment = Attachment::Refused;
        } else {
            self.attachment.open(&self.exports, &self.target, Earlier::Unknown);
        }
    }

    fn attach_reserved(&mut self) {
        if !self.attachment.may_open() {
            return;
        }
        let has_run_before = self.rings.iter().any(|ring| ring.has_been_used(&self.memory.borrow()));
        match self.unsaved.marked() {
            Writes::Saved => self.attachment.open(&self.exports, &self.target, Earlier::Flushed),
            // It is booting, unless a ring that has yet to start shows that it has migrated here.
            Writes::Unknown if !has_run_before => self.attachment = Attachment::Deferred,
            Writes::Unknown | Writes::Unsaved => {
                self.unsaved.doubt();
                self.attachment.open(&self.exports, &self.target, Earlier::Unknown);
            }
        }
    }

    /// By its first request, a guest has started every ring that it had used before.
    pub(super) fn attach_if_booting(&mut self) {
        let now = Instant::now();
        self.rings.iter_mut().for_each(|ring| ring.note_queue(&self.memory.borrow(), now));
        if self.rings.iter().filter_map(Ring::queued_since).next().is_some() {
            self.unsaved.publish();
            self.attachment.open(&self.exports, &self.target, Earlier::Flushed);
        }
    }
}
