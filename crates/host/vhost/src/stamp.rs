//! Refusing a guest that was saved, if its disk has been written since.
//!
//! Such a guest's caches are older than its disk, and it would corrupt that. QEMU saves nothing of a back end's, so the
//! relay leaves a *stamp* in the guest's own used rings whenever they stop. The stamp is a digest of the disk's
//! last *writer*: a number that the disk's log keeps with each write, and that a relay changes after each stop.
//!
//! Say that a guest writes under writer 7 and is saved. Its stamp is of 7, and so is the log's, wherever it is
//! restored. If the original is resumed instead, its next write is under 8, and the saved copy no longer fits.
//! Stopping needs no word with the node, so a VM can be paused, saved or shut down in any outage.

/// A used ring has 16 spare bits for certain, and nearly always 32 more.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub short: u16,
    pub long: Option<u32>,
}

impl Stamp {
    /// Saved VMs hold these, so it must be the same in every release.
    fn of(writer: u64) -> Self {
        // An odd factor keeps writers with neighbouring numbers apart in the top bits.
        let mixed = (writer ^ writer >> 32).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Self { short: (mixed >> 48) as u16, long: Some((mixed >> 16) as u32) }
    }

    fn agrees_with(self, other: Self) -> bool {
        self.short == other.short && self.long.zip(other.long).is_none_or(|(one, other)| one == other)
    }
}

/// Which state of the disk the guest's memory belongs with.
pub struct Lineage {
    /// This relay's writers count up from its id.
    relay: u64,
    stops: u64,
    has_sent_write: bool,
    /// The disk's last writer, as far as the guest may know. Unset until a link has been opened under a running guest.
    known: Option<u64>,
    /// What the rings were last stamped with, by this relay or before they came here.
    stamp: Option<Stamp>,
    /// The stamp isn't this relay's, and has yet to be compared with the disk.
    is_unchecked: bool,
    /// The guest brought caches with it. One that booted here takes the disk as it finds it.
    has_arrived: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Stale;

impl Lineage {
    pub fn new(relay: u64) -> Self {
        Self {
            relay,
            stops: 0,
            has_sent_write: false,
            known: None,
            stamp: None,
            is_unchecked: false,
            has_arrived: false,
        }
    }

    pub fn writer(&self) -> u64 {
        self.relay.wrapping_add(self.stops)
    }

    /// A ring starts with this stamp, unless it is blank. Says whether it must wait for a new link.
    pub fn note_start(&mut self, found: Option<Stamp>) -> Result<bool, Stale> {
        if let Some(found) = found.filter(|&found| !self.stamp.is_some_and(|own| own.agrees_with(found))) {
            if self.is_unchecked {
                return Err(Stale);
            }
            (self.stamp, self.is_unchecked, self.has_arrived) = (Some(found), true, true);
            return Ok(true);
        }
        Ok(false)
    }

    pub fn note_link(&mut self, last_writer: u64) -> Result<(), Stale> {
        let is_own = last_writer.wrapping_sub(self.relay) <= self.stops;
        let fits = match self.stamp.filter(|_| self.is_unchecked) {
            Some(stamp) => stamp.agrees_with(Stamp::of(last_writer)),
            None => !self.has_arrived || is_own || self.known == Some(last_writer),
        };
        if fits {
            (self.known, self.is_unchecked) = (Some(last_writer), false);
        }
        fits.then_some(()).ok_or(Stale)
    }

    pub fn note_write_sent(&mut self) {
        self.has_sent_write = true;
    }

    pub fn note_write_saved(&mut self) {
        self.known = Some(self.writer());
    }

    /// Whether the disk is known to have a write of the present writer's. One that failed may have landed or not.
    pub fn has_written(&self) -> bool {
        self.known == Some(self.writer())
    }

    /// The last ring has stopped. Returns what to stamp them all with.
    pub fn note_stop(&mut self) -> Stamp {
        let brought = self.stamp.filter(|_| self.is_unchecked);
        let stamp = brought.unwrap_or_else(|| Stamp::of(self.known.unwrap_or(self.writer())));
        self.stops += u64::from(std::mem::take(&mut self.has_sent_write));
        *self.stamp.insert(stamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(lineage: &mut Lineage) -> u64 {
        lineage.note_write_sent();
        lineage.note_write_saved();
        lineage.writer()
    }

    fn restore(stamp: Stamp, last_writer: u64) -> Result<Lineage, Stale> {
        let mut lineage = Lineage::new(5000);
        assert_eq!(lineage.note_start(Some(stamp)), Ok(true));
        lineage.note_link(last_writer).map(|()| lineage)
    }

    #[test]
    fn a_saved_guest_fits_only_until_the_next_write() {
        let mut original = Lineage::new(100);
        original.note_link(1).unwrap();
        let before = write(&mut original);
        let saved = original.note_stop();
        assert_eq!(original.note_start(Some(saved)), Ok(false));
        let after = write(&mut original);

        for saved in [saved, Stamp { long: None, ..saved }] {
            assert!(restore(saved, after).is_err());
            let mut copy = restore(saved, before).unwrap();
            assert!(restore(copy.note_stop(), before).is_ok(), "it only read, and can move on");
            assert_eq!(copy.note_link(after), Err(Stale));
        }
    }

    #[test]
    fn a_guest_that_is_saved_again_before_it_was_checked_keeps_its_stamp() {
        let mut lineage = Lineage::new(100);
        lineage.note_start(Some(Stamp::of(7))).unwrap();
        assert_eq!(lineage.note_link(8), Err(Stale));
        let stamp = lineage.note_stop();
        assert!(restore(stamp, 7).is_ok() && restore(stamp, 8).is_err());
    }

    #[test]
    fn stamps_are_frozen() {
        let stamp = Stamp::of(0);
        assert_eq!((stamp.short, stamp.long), (0x9e37, Some(0x79b9_7f4a)));
    }
}
