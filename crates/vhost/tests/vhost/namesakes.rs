//! A bare name that comes to stand for other data while a guest's node is away.

use std::path::Path;
use std::time::Duration;

use kelpie_front::Error;

use crate::driver::*;
use crate::{Node, SIZE, run};

async fn come_back(node: &mut Node, guest: &mut Driver, socket: &Path) {
    node.restart(socket).await;
    guest.connect(socket).await;
    guest.start_ring().await;
}

#[test]
fn a_guest_gets_its_own_snapshot_after_a_restart_and_never_a_later_one_of_that_name() {
    run(async |mut node, _| {
        let socket = node.socket("disk@snap").await;
        let mut guest = Driver::boot(&socket).await;
        assert_eq!(guest.ask(IN, 0, 512).await, OK);
        node.stop().await;
        come_back(&mut node, &mut guest, &socket).await;
        assert_eq!(guest.ask(IN, 0, 512).await, OK);

        node.disks.add("disk@snap", SIZE);
        for _ in 0..2 {
            node.stop().await;
            come_back(&mut node, &mut guest, &socket).await;
            assert_eq!(guest.ask(IN, 0, 512).await, IOERR);
        }
        guest.reset_device().await;
        assert_eq!(guest.ask(IN, 0, 512).await, OK, "it has rebooted");
    });
}

#[test]
fn a_guest_does_not_resume_over_a_rollback_between_its_admission_and_the_opening_of_its_disk() {
    run(async |mut node, disk| {
        let socket = node.socket("disk").await;
        let mut guest = Driver::boot(&socket).await;
        assert_eq!(guest.ask(OUT, 0, 512).await, OK);
        node.stop().await;
        // The log still answers.
        disk.refuse_clients(Some(Error::Unknown));
        come_back(&mut node, &mut guest, &socket).await;
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(1)).await;
        tokio::time::resume();
        disk.claim_rollback();
        disk.refuse_clients(None);
        assert_eq!(guest.ask(IN, 0, 512).await, IOERR);
        guest.reset_device().await;
        assert_eq!(guest.ask(IN, 0, 512).await, OK, "it has rebooted");
    });
}

// Known issue: bug 763.
#[test]
#[should_panic(expected = "a guest has woken to other data")]
fn a_guest_that_is_suspended_across_a_restart_gets_no_later_snapshot() {
    run(async |mut node, _| {
        let socket = node.socket("disk@snap").await;
        let mut guest = Driver::boot(&socket).await;
        assert_eq!(guest.ask(IN, 0, 512).await, OK);
        guest.suspend().await;
        node.stop().await;
        node.disks.add("disk@snap", SIZE);
        come_back(&mut node, &mut guest, &socket).await;
        assert_eq!(guest.ask(IN, 0, 512).await, IOERR, "a guest has woken to other data");
    });
}
