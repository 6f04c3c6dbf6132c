//! How the tasks that face the kernel share a node's thread: giving way when there is more to do,
//! staying awake when there soon will be, and timing requests that had to wait for their turn.
//!
//! This needs tokio and the real clock, so it is for `os` and the front ends, never for protocol code.

mod outage;
mod vigil;

use std::pin::pin;
use std::task::Context;

pub use outage::{Outage, Queued, STANDSTILL};
pub use vigil::{Polling, Vigil};

/// Has the task run again, but only after the event loop has looked at its sockets. Simply waking it
/// would give it dozens of turns first.
pub fn yield_turn(context: &mut Context<'_>) {
    let _ = pin!(tokio::task::yield_now()).poll(context);
}
