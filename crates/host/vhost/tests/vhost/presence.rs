//! What becomes of the writes of a QEMU that has been killed.

use std::time::Duration;

use kelpie_ramdisk::RamDisk;
use tokio::time::timeout;

use crate::driver::*;
use crate::{Node, run};

async fn begin_held_write(node: &Node, disk: &RamDisk) -> Driver {
    let mut driver = Driver::start(&node.socket("disk")).await;
    disk.hold(0..1);
    driver.put(DATA, &[7; 512]);
    driver.submit(0, OUT, 0, 512);
    disk.until_calls(|calls| calls.len() == 1).await;
    driver
}

#[test]
fn a_doubted_write_lands_only_if_its_qemu_is_still_there() {
    for (is_stopping, is_killed) in [(false, false), (true, false), (true, true), (false, true)] {
        run(async |node, disk| {
            disk.doubt_writes(2);
            let mut driver = begin_held_write(&node, &disk).await;
            if is_stopping {
                driver.ask_to_stop_ring();
            }
            disk.hold(0..0);
            if is_killed {
                driver.hang_up();
                disk.until_clients(0).await;
            } else {
                assert_eq!(driver.answer().await, (0, OK, 1));
            }
            assert_eq!(disk.contents(0, 1), [if is_killed { 0 } else { 7 }]);
        });
    }
}

#[test]
fn a_qemu_that_is_killed_while_it_stops_a_ring_gives_up_its_disk() {
    run(async |node, disk| {
        disk.claim_to_wait();
        let driver = begin_held_write(&node, &disk).await;
        driver.ask_to_stop_ring();
        driver.hang_up();
        timeout(Duration::from_secs(60), disk.until_clients(0)).await.expect("a dead QEMU keeps its disk");
    });
}
