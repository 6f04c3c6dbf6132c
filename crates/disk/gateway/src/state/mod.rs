//! What a disk's writer knows.

pub(crate) mod dirty;
pub(crate) mod patches;
pub(crate) mod provisional;
pub(crate) mod rollback;
pub(crate) mod surcharge;
pub(crate) mod tail;
pub(crate) mod trickle;
