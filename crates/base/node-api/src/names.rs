//! Which names and sizes a disk may have.

use crate::{Refusal, SECTOR_SIZE};

pub const DISK_SIZE_MAX: u64 = 64 << 40;
const NAME_LENGTH_MAX: usize = 128;
/// A refusal repeats enough of a name to show that it is too long, but not whatever was sent.
const ECHO_LENGTH_MAX: usize = 140;

/// Names of disks and snapshots must be safe in a URL, a shell and `NAME@SNAP`.
pub fn check_name(name: &str) -> Result<(), Refusal> {
    let good = name.len() <= NAME_LENGTH_MAX
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
    if good { Ok(()) } else { Err(Refusal::BadName { name: name.chars().take(ECHO_LENGTH_MAX).collect() }) }
}

/// `NAME` or `NAME@SNAP`.
pub fn check_export_name(export: &str) -> Result<(), Refusal> {
    export.splitn(2, '@').try_for_each(check_name)
}

/// Snapshots are read-only, and nothing else is.
pub fn is_snapshot(export: &str) -> bool {
    export.contains('@')
}

pub fn check_size(size: u64) -> Result<(), Refusal> {
    let good = (1..=DISK_SIZE_MAX).contains(&size) && size.is_multiple_of(SECTOR_SIZE);
    if good { Ok(()) } else { Err(Refusal::BadSize { size }) }
}
