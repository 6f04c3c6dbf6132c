//! vhost-user-blk, served by a relay: one small process for each device, which never hangs up.
//!
//! ```text
//! QEMU ══ one connection, never broken ══ relay ── link: NBD, opened again at will ── node
//! ```
//!
//! QEMU reconnects without its back end's state, and finishes a migration without its back end's pages. So it must
//! never see one go. The relay alone maps the guest's memory, keeps each request until it is answered, and outlives the node.
//!
//! `device` is the relay's work, and `process` starts it, confines it and stands in for it once it has ended.
//! `node` is what runs in the node, and `wire` is all that the two say to each other.

mod chain;
mod config;
pub mod declaration;
mod device;
mod memory;
mod node;
mod process;
mod ring;
mod sharing;
mod socket;
mod stamp;
mod stamp_page;
pub mod wire;

pub use device::Device;
pub use node::{Launcher, RelaySocket, Served, attend, serial_number};
pub use process::{PROGRAM_NAME, run as run_relay};
pub use sharing::Mappings;
pub use wire::Serial;

/// Why a relay gives up. QEMU or its guest is to blame, since a node's faults only make it wait.
#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("QEMU broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("its memory can't be mapped: {0}")]
    Unmappable(vm_memory::mmap::MmapRegionError),
    #[error(
        "the process that connected isn't seen to share the guest's memory. Give every memory backend share=on, and give \
         QEMU the socket's path rather than a descriptor"
    )]
    NotShared,
    #[error(
        "it is declared to be a PC, but has no shared memory at address 0; give it share=on, or --machine other"
    )]
    NoStampPage,
    #[error("some of its memory has gone")]
    MemoryLost,
    #[error("its disk can't be opened")]
    NoDisk,
    /// No fault of anybody's, but it ends the relay from wherever it is noticed.
    #[error("QEMU has left")]
    Left,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl From<rustix::io::Errno> for Fault {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}
