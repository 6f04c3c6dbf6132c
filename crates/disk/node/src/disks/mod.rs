//! The commands on disks.

pub(crate) mod create;
pub(crate) mod naming;
