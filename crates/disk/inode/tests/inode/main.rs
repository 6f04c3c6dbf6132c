//! The fold and the census, with a store that keeps the rules of `docs/internals/objects.md`.

mod costs;
mod flat_model;
mod mirrors;
mod old_reservations;
mod store;
