//! Incremental backups of disks, in a directory or in S3, and mirrors in another cluster. `docs/internals/backups.md` describes the format.
//!
//! What one run sends is an **increment**: the blocks that have changed since its parent. A **backup** is a name for an
//! increment, and so for the **chain** of its ancestors. All of it runs in the `kelpie` command, through a node's API.

mod bucket;
mod chain;
mod collect;
mod commit;
mod create;
mod directory;
mod disks;
mod encryption;
mod entries;
mod error;
mod format;
mod history;
mod inspection;
mod location;
mod mirror;
mod prune;
mod repository;
mod restore;
mod retention;
pub mod schedule;
mod survey;
#[cfg(test)]
mod tests;
mod verify;
mod window;

pub use create::{Created, Creation};
pub use encryption::{Key, MalformedKey};
pub use error::Error;
pub use format::{Backup, Manifest, Settings};
pub use location::{S3Access, check_url};
pub use mirror::{COPY_PREFIX, Mirrored, Mirroring, promote};
pub use prune::{Pruned, Pruning, Selection};
pub use repository::{Listing, Repository};
pub use restore::Restoration;

/// Is told how many bytes of data are done, and of how many.
pub type Progress<'a> = &'a dyn Fn(u64, u64);

/// Each is in memory twice, as it is and compressed.
const PACKS_AT_ONCE: usize = 8;
const SMALL_FILES_AT_ONCE: usize = 32;
const LOWEST_PRIORITY: i32 = 19;

fn digest(text: &str, hex_digits: usize) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..hex_digits].into()
}

/// Compressing and hashing would hold up the thread that has the connections.
async fn on_worker<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    // Threads would finish in any order, and a seed of the tests would stop replaying.
    if cfg!(test) {
        return work();
    }
    // On a hypervisor it shares its cores with guests and their node. Linux keeps a priority for each thread.
    let humbly = || {
        let _ = rustix::process::setpriority_process(None, LOWEST_PRIORITY);
        work()
    };
    tokio::task::spawn_blocking(humbly).await.expect("encoding and decoding don't panic")
}
