//! Refusing a guest whose memory doesn't belong with its disk, because that has been written since or has gone back.
//!
//! Such a guest's caches are wrong, and it would corrupt its disk. QEMU saves nothing of a back end's, so the
//! relay leaves a *stamp* in the guest's own used rings, and in its `stamp_page`, whenever they stop. The stamp is a digest
//! of the disk's [`Version`]: its last *writer*, which is a number that a relay changes after each stop, and its count of writes.
//!
//! Say that a guest writes under writer 7 and is saved. Its stamp is of 7, and so is the log's, wherever it is
//! restored. If the original is resumed instead, its next write is under 8, and the saved copy no longer fits.
//! If the cluster goes back to a backup that was made under 7, the count is too low.
//!
//! The count comes with each write's answer. So stopping needs no word with the node, and a VM can be paused, saved or
//! shut down in any outage. If all of a writer's writes had failed by then, they may have landed or not. So that writer goes
//! with the stamp, as *in doubt*, and a disk that it wrote last fits too.

use crate::wire::Version;

/// Writes that failed may land after the stop, so the disk may be this many records ahead under the same writer.
const LATE_WRITES_MAX: u64 = 1 << 12;

/// An odd factor keeps neighbouring numbers apart in the top bits.
pub fn mix(number: u64) -> u64 {
    (number ^ number >> 32).wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

pub fn mix_bytes(seed: u64, bytes: &[u8]) -> u64 {
    bytes.iter().fold(seed, |key, &byte| mix(key ^ u64::from(byte)))
}

/// A used ring has 16 spare bits for certain, and nearly always 32 more.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub short: u16,
    pub long: Option<u32>,
}

impl Stamp {
    /// Saved VMs hold these, so it must be the same in every release.
    fn of(Version { writer, writes }: Version) -> Self {
        let mixed = mix(mix(writer).wrapping_add(writes));
        Self { short: (mixed >> 48) as u16, long: Some((mixed >> 16) as u32) }
    }

    /// For a guest that had some other disk. It goes with the guest like any stamp, so that stays refused.
    pub fn fitting_nothing(other_disk: u64) -> Self {
        Self::of(Version { writer: other_disk, writes: u64::MAX })
    }

    fn fits(self, disk: Version) -> bool {
        // Sixteen bits are too few to try many counts against.
        let late_writes = if self.long.is_some() { LATE_WRITES_MAX } else { 0 };
        let mut counts = (disk.writes.saturating_sub(late_writes)..=disk.writes).rev();
        counts.any(|writes| self.agrees_with(Self::of(Version { writes, ..disk })))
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
    /// The disk's version, as far as the guest may know. Unset until a link has been opened.
    known: Option<Version>,
    has_started: bool,
    /// The guest may rely on this many of the disk's writes.
    writes_seen: u64,
    /// What the rings were last stamped with, by this relay or before they came here.
    stamp: Option<Stamp>,
    /// The stamp isn't this relay's, and has yet to be compared with the disk.
    is_unchecked: bool,
    /// The guest brought caches with it.
    has_arrived: bool,
    /// It has been served here, and so may have caches too. Until then, one that boots takes the disk as it finds it.
    has_been_served: bool,
    /// It has sent writes since the disk was as `known`, and none is known to have landed.
    writer_in_doubt: Option<u64>,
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
            has_started: false,
            writes_seen: 0,
            stamp: None,
            is_unchecked: false,
            has_arrived: false,
            has_been_served: false,
            writer_in_doubt: None,
        }
    }

    pub fn writer(&self) -> u64 {
        self.relay.wrapping_add(self.stops)
    }

    /// A ring starts with this stamp, unless it is blank. Says whether it must wait for a new link.
    pub fn note_start(&mut self, found: Option<Stamp>, writer_in_doubt: Option<u64>) -> Result<bool, Stale> {
        // What a link said before the guest ever ran here is nothing that the guest knows.
        if !std::mem::replace(&mut self.has_started, true) {
            self.writes_seen = 0;
        }
        if let Some(found) = found.filter(|&found| !self.stamp.is_some_and(|own| own.agrees_with(found))) {
            if self.is_unchecked {
                return Err(Stale);
            }
            (self.stamp, self.is_unchecked, self.has_arrived) = (Some(found), true, true);
            self.writer_in_doubt = writer_in_doubt;
            return Ok(true);
        }
        Ok(false)
    }

    pub fn note_link(&mut self, disk: Version) -> Result<(), Stale> {
        let is_own = disk.writer.wrapping_sub(self.relay) <= self.stops;
        let is_known = self.known.is_some_and(|known| known.writer == disk.writer);
        let has_gone_back = self.has_started && disk.writes < self.writes_seen;
        let fits = match self.stamp.filter(|_| self.is_unchecked) {
            Some(stamp) => stamp.fits(disk) || self.writer_in_doubt == Some(disk.writer),
            None => !has_gone_back && (!(self.has_arrived || self.has_been_served) || is_own || is_known),
        };
        if fits {
            (self.known, self.writes_seen, self.is_unchecked) = (Some(disk), disk.writes, false);
            (self.has_been_served, self.writer_in_doubt) = (self.has_started, None);
        }
        fits.then_some(()).ok_or(Stale)
    }

    pub fn has_arrived(&self) -> bool {
        self.has_arrived
    }

    pub fn note_write_sent(&mut self) {
        self.has_sent_write = true;
        self.writer_in_doubt = Some(self.writer()).filter(|_| !self.has_written());
    }

    pub fn writer_in_doubt(&self) -> Option<u64> {
        self.writer_in_doubt
    }

    pub fn note_write_saved(&mut self, writes: u64) {
        (self.known, self.writes_seen) = (Some(Version { writer: self.writer(), writes }), writes);
        self.writer_in_doubt = None;
    }

    /// Whether the disk is known to have a write of the present writer's. One that failed may have landed or not.
    pub fn has_written(&self) -> bool {
        self.known.is_some_and(|known| known.writer == self.writer())
    }

    /// The last ring has stopped. Returns what to stamp them all with.
    pub fn note_stop(&mut self) -> Stamp {
        let brought = self.stamp.filter(|_| self.is_unchecked);
        let known = self.known.unwrap_or(Version { writer: self.writer(), writes: 0 });
        let stamp = brought.unwrap_or_else(|| Stamp::of(known));
        self.stops += u64::from(std::mem::take(&mut self.has_sent_write));
        *self.stamp.insert(stamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn by(writer: u64) -> Version {
        Version { writer, writes: 50 }
    }

    fn write(lineage: &mut Lineage) -> Version {
        lineage.note_write_sent();
        lineage.note_write_saved(lineage.writes_seen + 1);
        lineage.known.unwrap()
    }

    fn boot() -> Lineage {
        let mut lineage = Lineage::new(100);
        assert_eq!(lineage.note_start(None, None), Ok(false));
        lineage.note_link(by(1)).map(|()| lineage).unwrap()
    }

    fn restore(stamp: Stamp, disk: Version) -> Result<Lineage, Stale> {
        let mut lineage = Lineage::new(5000);
        assert_eq!(lineage.note_start(Some(stamp), None), Ok(true));
        lineage.note_link(disk).map(|()| lineage)
    }

    #[test]
    fn a_disk_may_have_gained_a_guests_failed_writes_but_not_lost_an_answered_one() {
        let mut original = boot();
        let (backup, last) = (write(&mut original), write(&mut original));
        let saved = original.note_stop();
        assert!(restore(saved, Version { writes: last.writes + 3, ..last }).is_ok());
        assert!(restore(saved, backup).is_err() && restore(Stamp { long: None, ..saved }, backup).is_err());
        assert_eq!(original.note_link(backup), Err(Stale));
    }

    #[test]
    fn a_guest_that_has_yet_to_run_boots_on_a_disk_that_has_gone_back() {
        let mut lineage = Lineage::new(100);
        lineage.note_link(Version { writer: 1, writes: 60 }).unwrap();
        lineage.note_start(None, None).unwrap();
        assert_eq!(lineage.note_link(by(1)), Ok(()));
    }

    #[test]
    fn a_saved_guest_fits_only_until_the_next_write() {
        let mut original = boot();
        let before = write(&mut original);
        let saved = original.note_stop();
        assert_eq!(original.note_start(Some(saved), None), Ok(false));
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
        lineage.note_start(Some(Stamp::of(by(7))), None).unwrap();
        assert_eq!(lineage.note_link(by(8)), Err(Stale));
        let stamp = lineage.note_stop();
        assert!(restore(stamp, by(7)).is_ok() && restore(stamp, by(8)).is_err());
    }

    #[test]
    fn stamps_are_frozen() {
        let stamp = Stamp::of(by(0));
        assert_eq!((stamp.short, stamp.long), (0xf713, Some(0x15dc_4adf)));
    }
}
