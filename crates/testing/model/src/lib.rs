//! Exhaustive models of the protocols in `docs/internals/log.md`, `docs/internals/objects.md` and `docs/internals/epochs.md`.
//!
//! They share no code with the implementation: they check the documents, and the simulator checks the
//! code. Every rule has a switch, so that tests can show the checker to find the harm in leaving it out.
//! `journal/models.md` has the bounds, the results and what is left unchecked.

pub mod anchors;
pub mod branches;
mod check;
pub mod epochs;
pub mod failed_writes;
pub mod fences;
pub mod groups;
pub mod histories;
pub mod laps;
pub mod last_frames;
pub mod late_writers;
pub mod log;
pub mod log_devices;
pub mod merging;
pub mod objects;
pub mod pointers;
pub mod reads;
pub mod reservations;
pub mod revocations;
pub mod roles;
pub mod salvages;
pub mod staging;
pub mod suite;
pub mod urls;

pub use check::{Counterexample, Report, Search};
