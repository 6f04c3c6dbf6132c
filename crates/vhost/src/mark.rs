//! What a node notes of a device for its next life, at the end of the memory that QEMU keeps for `inflight`.
//!
//! QEMU brings blank memory when the guest resets the device, and doesn't migrate it.

use std::hash::{BuildHasher, RandomState};
use std::ops::Deref;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use kelpie_front::DeviceRun;
use vm_memory::{MmapRegion, VolatileMemory};

use crate::Hangup;
use crate::mapping::Mapping;

pub const MARK_SIZE: usize = 4 * size_of::<u64>();

#[derive(Clone, Copy)]
enum Word {
    Writes,
    Standing,
    Device,
    Starts,
}

#[derive(Clone)]
pub struct Mark(Rc<dyn Deref<Target = MmapRegion>>);

/// What a mark says of the writes that its guest has been told of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writes {
    /// The mark is blank: the guest has just reset the device, or has migrated here.
    Unknown = 0,
    Unsaved = 1,
    Saved = 2,
}

/// How far the device has got with being let in.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Blank = 0,
    /// The same, in a QEMU that has yet to run a guest on this disk.
    New = 1,
    /// Its rings were unused at its first request. They may have been given errors since.
    Booted = 2,
    Reset = 3,
    /// It is served for as long as the disk's log names it.
    Admitted = 4,
}

pub fn random() -> u64 {
    RandomState::new().hash_one(())
}

impl Mark {
    /// The last [`MARK_SIZE`] bytes of `region`.
    pub fn at_end_of(region: Rc<Mapping>) -> Self {
        Self(region)
    }

    /// For until QEMU brings one. It dies with the session.
    pub fn private() -> Result<Self, Hangup> {
        Ok(Self(Rc::new(Box::new(MmapRegion::new(MARK_SIZE).map_err(std::io::Error::other)?))))
    }

    pub fn writes(&self) -> Writes {
        match self.word(Word::Writes).load(Acquire) {
            0 => Writes::Unknown,
            2 => Writes::Saved,
            _ => Writes::Unsaved,
        }
    }

    pub fn set_writes(&self, writes: Writes) {
        self.word(Word::Writes).store(writes as u64, Release);
    }

    pub fn standing(&self) -> Standing {
        match self.word(Word::Standing).load(Acquire) {
            1 => Standing::New,
            2 => Standing::Booted,
            3 => Standing::Reset,
            4 => Standing::Admitted,
            _ => Standing::Blank,
        }
    }

    pub fn set_standing(&self, standing: Standing) {
        self.word(Word::Standing).store(standing as u64, Release);
    }

    pub fn run(&self) -> DeviceRun {
        DeviceRun {
            device: self.word(Word::Device).load(Acquire),
            number: self.word(Word::Starts).load(Acquire),
        }
    }

    pub fn begin_run(&self) {
        if self.run().device == 0 {
            self.renew_device();
        }
        self.word(Word::Starts).fetch_add(1, Release);
    }

    /// Whatever the log says of the device's old id no longer counts for it.
    pub fn renew_device(&self) {
        self.word(Word::Device).store(random() | 1, Release);
    }

    /// Notes the snapshot that the device is given. Gives false if it has had another.
    ///
    /// No log knows a snapshot's device, so this takes the place of its id. It is even, and a random id is odd.
    pub fn bind_to_snapshot(&self, id: u64) -> bool {
        let (bound, device) = (id << 2 | 2, self.run().device);
        if device & 1 == 1 {
            self.word(Word::Device).store(bound, Release);
        }
        self.run().device == bound
    }

    fn word(&self, word: Word) -> &AtomicU64 {
        let offset = self.0.size() - MARK_SIZE + word as usize * size_of::<u64>();
        self.0.get_atomic_ref(offset).expect("the region's size was checked")
    }
}
