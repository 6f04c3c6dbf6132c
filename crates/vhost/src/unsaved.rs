//! Whether a guest has been told of writes that would die with the node, as on a `writeback` disk.
//!
//! QEMU reconnects without telling its guest, which would then flush and believe those writes saved.
//! So a mark in memory that QEMU keeps is set before such a write is answered, and cleared once a flush
//! has covered them all. A life that finds it set refuses the guest.

use std::cell::{Cell, RefCell};

use kelpie_front::{CacheMode, IoError, Volume};

use crate::inflight::Mark;

#[derive(Default)]
pub struct Unsaved {
    written: Cell<u64>,
    flushed: Cell<u64>,
    mark: RefCell<Option<Mark>>,
}

impl Unsaved {
    /// QEMU brings a blank one when the guest resets the device.
    pub fn keep_in(&self, mark: Mark) {
        if self.any() {
            mark.set(true);
        }
        self.mark.replace(Some(mark));
    }

    pub fn any(&self) -> bool {
        self.flushed.get() < self.written.get()
    }

    /// An earlier session ended with writes unsaved.
    pub fn inherited(&self) -> bool {
        !self.any() && self.mark.borrow().as_ref().is_some_and(Mark::is_set)
    }

    /// Call it between a change and its answer.
    pub fn note_change(&self, volume: &impl Volume, fua: bool) {
        if !fua && volume.cache() == CacheMode::Writeback {
            self.written.update(|written| written + 1);
            self.publish();
        }
    }

    pub async fn flush(&self, volume: &impl Volume) -> Result<(), IoError> {
        let covered = self.written.get();
        volume.flush().await?;
        if covered > self.flushed.get() {
            self.flushed.set(covered);
            self.publish();
        }
        Ok(())
    }

    fn publish(&self) {
        if let Some(mark) = &*self.mark.borrow() {
            mark.set(self.any());
        }
    }
}
