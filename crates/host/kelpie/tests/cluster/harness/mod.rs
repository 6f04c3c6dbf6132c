//! What the tests share. Nothing here judges speed: a wait ends when something is true, or gives up.

mod clock;
mod cluster;
mod commands;
pub mod csi;
mod data;
mod device;
mod faults;
mod load;
pub mod nbd;
pub mod network;
mod qemu_io;

use std::fmt::Debug;
use std::time::{Duration, Instant};

pub use cluster::{Cluster, KELPIE, fresh_address};
pub use commands::{Outcome, number};
pub use data::{Image, assert_same, compare, pattern};
pub use device::Device;
pub use faults::FailingCall;
pub use load::Load;
pub use qemu_io::QemuIo;

pub const SECTOR: usize = 512;
pub const BLOCK: usize = 4096;
pub const MIB: usize = 1 << 20;
pub const OBJECT: usize = 4 * MIB;

/// Far longer than anything takes, even on a loaded laptop.
pub const GIVE_UP: Duration = Duration::from_secs(180);
const POLL: Duration = Duration::from_millis(100);

/// Repeats `attempt` until it succeeds, and shows its last complaint if it never does.
#[track_caller]
pub fn eventually<T, E: Debug>(what: &str, mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let deadline = Instant::now() + GIVE_UP;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(last) if Instant::now() > deadline => panic!("gave up waiting for {what}: {last:#?}"),
            Err(_) => std::thread::sleep(POLL),
        }
    }
}

/// Waits until what `look` sees is `wanted`, and returns it.
#[track_caller]
pub fn until<T: Debug>(what: &str, mut look: impl FnMut() -> T, wanted: impl Fn(&T) -> bool) -> T {
    eventually(what, || {
        let seen = look();
        if wanted(&seen) { Ok(seen) } else { Err(seen) }
    })
}

/// Skips an expected failure unless this is root. One that returned early would count as failed.
pub fn need_root_to_show(failure: &str) {
    assert!(rustix::process::getuid().is_root(), "SKIPPED: it takes root to show that {failure}");
}
