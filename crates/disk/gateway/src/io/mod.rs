//! Guests' requests, from a front end's call to the log, the cache or the holders.

pub(crate) mod backpressure;
pub(crate) mod client;
pub(crate) mod coalescing;
pub(crate) mod deadlines;
pub(crate) mod edges;
pub(crate) mod fairness;
pub(crate) mod gathered;
pub(crate) mod image;
pub(crate) mod line;
pub(crate) mod meter;
pub(crate) mod order;
pub(crate) mod pause;
pub(crate) mod prefetch;
pub(crate) mod read;
pub(crate) mod read_ahead;
pub(crate) mod staging;
pub(crate) mod tail_snapshot;
pub(crate) mod volume;
pub(crate) mod write;
