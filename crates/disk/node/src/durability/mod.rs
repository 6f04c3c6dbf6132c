//! Whether everything that is named has its copies, and nothing else has any.

pub(crate) mod adoption;
pub(crate) mod check;
pub(crate) mod damage;
pub(crate) mod inventory;
pub(crate) mod leaks;
pub(crate) mod nameless;
pub(crate) mod reclaim;
pub(crate) mod scrub;
pub(crate) mod stakes;
pub(crate) mod survey;
mod walk;
