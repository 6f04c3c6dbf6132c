//! What the fuzzers share. `docs/internals/security.md` lists them, and says what each takes for a failure.
//!
//! Most inputs are not messages or files, but edits to real ones that the fuzzer makes as it starts.
//! So they get past magic numbers and random ids, and the seeds outlive changes of format.

mod allocator;
pub mod cluster;
pub mod files;
mod splice;

pub use splice::Splice;
