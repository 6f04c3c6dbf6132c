//! How the tasks that face the kernel share a node's thread: giving way when there is more to do,
//! staying awake when there soon will be, timing requests that had to wait for their turn, sharing out memory and descriptors, and
//! leaving to other threads the bulk that it has no time for, and whatever a VM could make slow to close.
//!
//! This needs tokio and the real clock, so it is for `os` and the front ends, never for protocol code.

mod budget;
mod closer;
mod descriptors;
pub mod offload;
mod outage;
mod spin_budget;
pub mod thread_pool;
mod unix;
mod vigil;
mod wait_clock;

pub use budget::{Account, Budget};
pub use closer::{Closer, Guarded};
pub use descriptors::share_of_descriptors;
pub use kelpie_env::{poll_again_later as yield_turn, yield_now};
pub use outage::{Came, Outage, Timeouts};
pub use spin_budget::Spin;
pub use unix::{GuardedListener, GuardedStream};
pub use vigil::{Polling, Vigil, is_any_thread_polling, is_polling};
