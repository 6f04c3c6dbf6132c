//! What reads may return. Nothing here knows how Kelpie works.
//!
//! Every write fills its sectors with a **stamp** of its own, so a read says which write it shows. Time is
//! counted in **ticks**, one for each event. An **era** is one attachment of a disk: a later one begins
//! only when an `open` has returned, and writes that overlap take effect in the order of their issue.

mod history;
mod image;
mod sectors;

use std::cell::Cell;

pub use history::{History, Reader};
pub use image::Image;
pub use sectors::{Area, SECTOR, Stamp, ZEROS, fill, stamps, without_crc};

pub type Tick = u64;
pub type Era = u64;
pub const NEVER: Tick = Tick::MAX;

/// A write or a trim, and what its client has been told.
#[derive(Debug)]
pub struct Write {
    pub stamp: Stamp,
    pub era: Era,
    pub issued: Tick,
    pub answered: Cell<Tick>,
    pub failed: Cell<Tick>,
}

impl Write {
    pub fn new(stamp: Stamp, era: Era, issued: Tick) -> Self {
        let never = || Cell::new(NEVER);
        Self { stamp, era, issued, answered: never(), failed: never() }
    }
}

#[cfg(test)]
mod tests;
