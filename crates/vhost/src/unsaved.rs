//! Whether a guest has been told of writes that would die with the node, as on a `writeback` disk.
//!
//! QEMU reconnects without telling its guest, which would then flush and believe those writes saved.
//! So a mark in memory that QEMU keeps is set before such a write is answered, and cleared once a flush
//! has covered them all. `session::history` acts on what the next process finds there.

use std::cell::{Cell, RefCell};

use kelpie_front::{CacheMode, IoError, Volume};

use crate::mark::{Mark, Writes};

#[derive(Default)]
pub struct Unsaved {
    written: Cell<u64>,
    flushed: Cell<u64>,
    are_lost: Cell<bool>,
    mark: RefCell<Option<Mark>>,
}

impl Unsaved {
    /// QEMU brings a blank one when the guest resets the device.
    pub fn keep_in(&self, mark: Mark) {
        if self.any() {
            mark.set_writes(Writes::Unsaved);
        }
        self.mark.replace(Some(mark));
    }

    pub fn any(&self) -> bool {
        self.flushed.get() < self.written.get()
    }

    pub fn marked(&self) -> Writes {
        self.mark.borrow().as_ref().map_or(Writes::Unknown, Mark::writes)
    }

    /// Counts the guest as having unsaved writes until a flush succeeds.
    pub fn doubt(&self) {
        self.written.update(|written| written + 1);
        self.publish();
    }

    /// The disk has said so, and no flush will succeed in this session.
    pub fn are_lost(&self) -> bool {
        self.are_lost.get()
    }

    pub fn note_failure(&self, error: IoError) {
        if error == IoError::WritesLost && !self.are_lost.replace(true) {
            self.doubt();
        }
    }

    /// Call it between a change and its answer.
    pub fn note_change(&self, volume: &impl Volume, fua: bool) {
        if !fua && volume.cache() == CacheMode::Writeback {
            self.doubt();
        }
    }

    pub async fn flush(&self, volume: &impl Volume) -> Result<(), IoError> {
        self.cover_by(volume.flush()).await
    }

    /// See [`Volume::last_flush`].
    pub async fn last_flush(&self, volume: &impl Volume) -> Result<(), IoError> {
        self.cover_by(volume.last_flush()).await
    }

    /// The flush must not have begun yet.
    async fn cover_by(&self, flush: impl Future<Output = Result<(), IoError>>) -> Result<(), IoError> {
        let covered = self.written.get();
        flush.await.inspect_err(|&error| self.note_failure(error))?;
        if covered > self.flushed.get() {
            self.flushed.set(covered);
            self.publish();
        }
        Ok(())
    }

    pub fn publish(&self) {
        if let Some(mark) = &*self.mark.borrow() {
            mark.set_writes(if self.any() { Writes::Unsaved } else { Writes::Saved });
        }
    }
}
