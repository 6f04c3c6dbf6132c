//! A seeded world of clocks, networks and drives, for running a whole cluster on one thread.
//!
//! Time is virtual: it jumps to the next event whenever no task is ready. Every choice comes from the
//! seed, so a failure replays exactly, which [`World::trace`] can prove.
//!
//! ```
//! use std::time::Duration;
//!
//! let world = kelpie_sim_env::World::new(7);
//! let process = world.machine("a:1").boot();
//! let rt = process.env().rt;
//! let nap = process.spawn(async move { rt.sleep(Duration::from_secs(3600)).await });
//! assert_eq!(world.run(nap), Some(()));
//! assert_eq!(world.elapsed(), Duration::from_secs(3600));
//! ```

mod clock;
mod contents;
mod cpu;
mod directory;
mod drive;
mod executor;
mod filter;
mod folder;
mod heap;
mod inode;
mod link;
mod machine;
mod mounts;
mod network;
mod process;
mod promise;
mod random;
mod run_dir;
mod server;
mod world;

pub use cpu::CpuCosts;
pub use drive::{Drive, DriveCounters, DriveImage, Overwrites};
pub use filter::Filter;
pub use heap::CountingHeap;
pub use machine::Machine;
pub use network::{Conditions, Traffic};
pub use process::{Join, Process};
pub use random::Random;
pub use world::World;
