//! A reservation's socket: who is vouched for after a loss, and waiting out an outage.

use std::rc::Rc;
use std::time::Duration;

use kelpie_front::{Error, IoError, OutagePolicy};
use kelpie_ramdisk::RamDisk;
use kelpie_vhost::{Target, serve_client};
use tokio::net::UnixListener;
use tokio::task::spawn_local;
use tokio::time::sleep;

use crate::driver::*;
use crate::{MIB, Node, SIZE, run};

const EXPORT: &str = "_reserved";

/// A guest that has started its first ring, and has never used it.
async fn connect(node: &Node, outage: OutagePolicy, prepare: impl FnOnce(&RamDisk)) -> (Driver, Rc<RamDisk>) {
    let (disk, path) = (node.disks.add(EXPORT, SIZE), node.folder.path().join("own"));
    prepare(&disk);
    let (listener, disks) = (UnixListener::bind(&path).unwrap(), node.disks.clone());
    let target = Target { name: "vm".into(), export: EXPORT.into(), outage };
    spawn_local(async move {
        let (stream, _) = listener.accept().await.unwrap();
        serve_client(disks, target, stream, std::future::pending::<()>()).await
    });
    (Driver::start(&path).await, disk)
}

#[test]
fn a_loss_is_forgiven_only_if_none_of_the_guests_rings_has_been_used() {
    for (answered, status) in [(0, OK), (5, IOERR)] {
        run(async |node, _| {
            let lose_writes = |disk: &RamDisk| disk.fail(0..SIZE, IoError::WritesLost);
            let (mut first, _) = connect(&node, OutagePolicy::Fail, lose_writes).await;
            let mut second = first.second_ring_after(answered).await;
            assert_eq!([first.ask(FLUSH, 0, 0).await, second.ask(FLUSH, 0, 0).await], [status; 2]);
        });
    }
}

#[test]
fn requests_wait_for_as_long_as_it_takes_before_the_disk_is_attached_and_after() {
    run(async |node, _| {
        let begin_outage = |disk: &RamDisk| {
            disk.claim_to_wait();
            disk.refuse_clients(Some(Error::Unavailable));
            disk.hold(0..SIZE);
        };
        let (mut driver, disk) = connect(&node, OutagePolicy::Wait, begin_outage).await;
        tokio::time::pause();
        // More than fit at once.
        (0..20).for_each(|index| driver.submit(3 * index, IN, 0, 2 * MIB));
        sleep(Duration::from_secs(100)).await;
        disk.refuse_clients(None);
        sleep(Duration::from_secs(100)).await;
        assert_eq!((disk.clients(), driver.used_index()), (1, 0));
        disk.hold(0..0);
        for _ in 0..20 {
            assert_eq!(driver.answer().await.1, OK);
        }
    });
}
