//! What a node says of itself, and what it makes of all that the nodes say.

mod drive_timing;
pub(crate) mod drive_watch;
pub(crate) mod event_loop;
pub(crate) mod events;
mod gateway_state;
pub(crate) mod loads;
pub(crate) mod log_device;
pub(crate) mod report;
pub(crate) mod reports;
mod speed;
pub(crate) mod status;
pub(crate) mod usage;
