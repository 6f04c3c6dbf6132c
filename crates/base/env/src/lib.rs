//! The clock, randomness, network and files that protocol code is handed.
//!
//! A node's logic is single-threaded async code that touches the world only through these traits.
//! `kelpie-os` implements them on the operating system and `kelpie-sim-env` on a seeded event loop, so
//! the simulator runs the code that ships. Protocol crates must therefore never use std's clock,
//! threads, randomly seeded hash maps, or a `select!` that isn't biased.

pub mod birthmark;
mod bounds;
mod files;
mod fuse;
mod network;
mod pace;
mod posting;
mod racing;
mod reread;
mod run_dir;
mod runtime;
pub mod sabotage;
mod signal;
pub mod small_file;
mod steps;
mod threads;
mod waits;

use std::rc::Rc;

pub use bounds::{Bound, BoundCounts, Bounds, MESSAGE_OVERHEAD, REQUEST_OVERHEAD};
pub use files::{ALIGNMENT, AnchorPlace, File, FileError, Folder, Mounts};
pub use fuse::Fuse;
pub use network::{
    Address, Class, Datagrams, FULL_PACKET, Lane, MESSAGE_SIZE_MAX, Message, NetError, Network, Service,
};
pub use pace::Pacer;
pub use posting::{CallQueue, Inbox, Outlet, Posted, ReplyTo, ReturnAddress};
pub use racing::{Race, Timeout, race};
pub use reread::{READ_PATIENCE, Witness};
pub use run_dir::{MARKER_SIZE_MAX, Marker, RunDir};
pub use runtime::{Elapsed, Instant, Job, Rt, Runtime, Task};
pub use signal::Signal;
pub use steps::{
    YieldBudget, contended_steps, poll_again_later, schedule_steps, yield_before_starting, yield_now,
};
pub use threads::{Files, Mailbox, Remote, Role, Thread, Threads};
pub use waits::{Breakdown, Labelled, Timed, Wait};

/// A boxed future that stays on its thread.
pub type Local<'a, T> = futures::future::LocalBoxFuture<'a, T>;

/// Everything a node can touch.
#[derive(Clone)]
pub struct Env {
    pub rt: Rt,
    pub network: Rc<dyn Network>,
    pub folder: Rc<dyn Folder>,
    /// Unset if the host has nowhere to keep one.
    pub anchor: Option<AnchorPlace>,
    pub run_dir: Rc<dyn RunDir>,
    pub threads: Rc<dyn Threads>,
}
