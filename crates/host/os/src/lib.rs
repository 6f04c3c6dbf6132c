//! The clock, sockets and files of a real Linux host: every trait of `kelpie-env`, and no protocol.
//!
//! Start with [`run`]. Everything else here belongs to the thread that it was made on, except for
//! [`Secret`], [`Keyring`] and the sockets that are bound but not yet started.

mod bind;
mod exit;
mod folder;
mod heartbeat;
mod keyring;
mod log;
mod peer;
mod polling;
mod resolver;
mod run_dir;
mod runtime;
mod secret;
mod threads;
mod time_slice;
mod tls;
mod workers;

pub use bind::BindError;
pub use exit::prepare_to_exit;
pub use folder::mount_notes::note_mounts_in;
pub use folder::separate::{Shared, check_separate};
pub use folder::{DataFolder, Engine, FolderError, UnknownEngine};
pub use heartbeat::{DatagramKey, HeartbeatSocket};
use kelpie_event_loop::{offload, thread_pool};
pub use keyring::Keyring;
pub use log::Log;
pub use peer::{Destination, PeerListener, PeerNetwork, frame};
pub use polling::set_polling;
pub use resolver::{RESOLVER, Resolver};
pub use run_dir::{RunDirectory, default_run_dir, is_in_memory};
pub use runtime::{raise_file_limit, reserve_blocking_thread, run, set_bounds, start_event_loop};
pub use secret::{Secret, SecretError};
pub use threads::{KeeperThread, NodeThreads};
pub use time_slice::shorten_time_slice;
