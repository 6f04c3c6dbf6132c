//! Becoming a disk's writer, taking in what earlier ones left, and passing the log on.

pub(crate) mod attachment;
pub(crate) mod branch;
pub(crate) mod format9;
pub(crate) mod handover;
pub(crate) mod inherit;
pub(crate) mod lone_mark;
pub(crate) mod shedding;
pub(crate) mod stopped;
pub(crate) mod takeover;
