//! Keepers whose last write can't be read: "A keeper's last write" in `docs/internals/log.md`.
//!
//! This rule has no I/O, and `crates/testing/model` runs it as it is.

use kelpie_types::COPIES;

/// What a seat's answer shows of all that it has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// Nothing shows a loss.
    Sound,
    /// Its last write can't be read. A power cut can do that to one that was never acknowledged.
    InDoubt,
    Lost,
}

/// Whether the seats of a set that are in doubt must count as lost.
///
/// With no other damage they don't: a power cut explains any number of them, while to lose a commit takes three losses.
pub fn are_doubts_losses(set: &[End]) -> bool {
    set.contains(&End::Lost) && set.iter().filter(|&&end| end != End::Sound).count() >= COPIES
}
