//! Real relays against disks in memory: through a hand-driven ring, and under real guests.
//!
//! A relay is another process, so the clock can't be paused. The tests of timeouts really wait.

mod descriptors;
mod driver;
mod guests;
mod holes;
mod hostile;
mod lifecycle;
mod machines;
mod migration;
mod node;
mod presence;
mod requests;
mod saves;
mod sharing;
mod vm;

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use kelpie_ramdisk::{RamDisk, RamDisks};
use tokio::task::LocalSet;

use self::node::Node;

const MIB: u64 = 1 << 20;
const SIZE: u64 = 64 * MIB;

/// The disk is exported as `disk`, beside `disk@snap`.
fn run(test: impl AsyncFnOnce(Node, Rc<RamDisk>)) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let disks = Rc::new(RamDisks::default());
    let disk = disks.add("disk", SIZE);
    disks.add("disk@snap", SIZE);
    LocalSet::new().block_on(&runtime, async {
        // It is dropped by the panic and not before, so that its VMs describe themselves.
        let mut test = pin!(test(Node::start(&disks), disk.clone()));
        if tokio::time::timeout(Duration::from_secs(600), &mut test).await.is_err() {
            let (clients, calls) = (disk.clients(), disk.calls());
            panic!(
                "the test is stuck, with {clients} clients, after call {}: {:?}",
                calls.len(),
                calls.last()
            );
        }
    });
}

async fn until(mut condition: impl FnMut() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Long enough for a relay to have done whatever it was going to.
async fn idle() {
    tokio::time::sleep(Duration::from_secs(1)).await;
}
