//! What a disk's writer does beside its guest's requests, for as long as its session lasts.

pub(crate) mod checkpoint;
pub(crate) mod chores;
pub(crate) mod merge;
pub(crate) mod shortage;
pub(crate) mod sweep;
