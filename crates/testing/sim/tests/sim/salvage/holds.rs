//! A salvage may lose a clone's hold on its parent, or the very snapshot that it was made from.

use std::time::Duration;

use kelpie_node_api::DiskCommand;
use kelpie_sim::{Cluster, Layout};

use super::{accept_loss, stakes};
use crate::rig::*;

const LATENCY: Duration = Duration::from_millis(40);

#[derive(Clone, Copy, PartialEq)]
enum Lost {
    Nothing,
    Hold,
    Snapshot,
    /// The one that covers the snapshot, which is thus in the tail, and moves past the leap.
    Checkpoint,
}

/// A VM's disk is cloned from an image, and three of the image's keepers are destroyed. `pause` after that is accepted,
/// the image is deleted. Says whether the seed allowed for this: the loss itself must not harm the clone.
fn delete_image_after_salvage(seed: u64, what: Lost, pause: u64) -> bool {
    Cluster::simulate(seed, Layout::of(12), async |cluster| {
        create(&cluster, "image", 0).await.write(0, block(1)).await.unwrap();
        if matches!(what, Lost::Nothing | Lost::Hold) {
            snapshot(&cluster, "image", "base").await;
        }
        cluster.sleep(4 * QUIET).await;
        let keepers = locate(&cluster, "image").await.0;
        let (lost, spared) = keepers.split_at(3);

        let writer = cluster.server(lost[0]);
        let cut_off = |nodes: &[usize]| {
            nodes
                .iter()
                .for_each(|&node| cluster.world.cut(&cluster.machine(lost[0]), &cluster.machine(node)))
        };
        let take_snapshot = async || {
            writer.execute("image", DiskCommand::CreateSnapshot { snapshot: "base".into() }).await.unwrap()
        };
        if what == Lost::Checkpoint {
            // So that the spared keepers get every record up to the snapshot's. A cut could be relayed around, or
            // lie between the writer and the catalog.
            lost[1..].iter().for_each(|&node| cluster.machine(node).drive().freeze());
        }
        let guest = writer.open("image").await.unwrap();
        if what == Lost::Checkpoint {
            write_block(&guest, BLOCK as u64, 2).await;
            // The snapshot's record is sent at once, and the checkpoint's only when that has been stored.
            spared.iter().for_each(|&node| cluster.machine(node).drive().set_latency(LATENCY..=LATENCY));
            let switch_keepers = async {
                for &node in spared {
                    until_logged(&cluster, node, b"base").await;
                }
                lost[1..].iter().for_each(|&node| cluster.machine(node).drive().mend());
                cut_off(spared);
            };
            futures::join!(take_snapshot(), switch_keepers);
            spared.iter().for_each(|&node| cluster.machine(node).drive().mend());
        }
        cut_off(spared);
        if what != Lost::Checkpoint {
            guest.zero(SLOT, BLOCK as u64).await.unwrap();
        }
        if what == Lost::Snapshot {
            take_snapshot().await;
        }
        let clone = DiskCommand::Clone { parent: "image".into(), snapshot: "base".into() };
        cluster.server(lost[1]).execute("vm", clone).await.unwrap();
        if what == Lost::Nothing {
            cluster.world.heal();
            cluster.sleep(secs(20)).await;
        }
        cluster.sleep(secs(1) / 4).await;
        lost.iter().for_each(|&index| cluster.destroy(index));
        cluster.world.heal();
        cluster.sleep(secs(30)).await;

        let stakes = stakes(&cluster, spared[0], lost).await;
        if !stakes.last_copies.is_empty() || stakes.latest_writes.len() > 1 {
            return false;
        }
        assert_eq!(stakes.latest_writes.len(), 1, "the image's log has moved, and needs no salvage");
        administer(&cluster, accept_loss(&cluster, lost)).await;
        cluster.sleep(secs(pause)).await;
        if what == Lost::Checkpoint {
            assert_eq!(read_number(&open(&cluster, "image@base").await, BLOCK as u64).await, 2);
            open(&cluster, "image").await.write(0, block(3).repeat(2)).await.unwrap();
        }
        execute(&cluster, "image", DiskCommand::Delete { with_snapshots: true }).await;
        cluster.sleep(RECOVERY).await;
        cluster.until_healthy(RECOVERY).await;
        let name = clone_name(&cluster).await;
        let read = cluster.server(spared[1]).open(&name).await.unwrap().read(0, BLOCK).await;
        assert!(read == Ok(block(1)), "deleting the image destroyed its clone");
        if what == Lost::Checkpoint {
            assert_eq!(read_number(&open(&cluster, &name).await, BLOCK as u64).await, 2);
        }

        execute(&cluster, &name, DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(2 * RECOVERY).await;
        true
    })
}

/// Returns once the keeper has written `wanted`, and well before the sync that lets it answer has ended.
async fn until_logged(cluster: &Cluster, node: usize, wanted: &[u8]) {
    let (drive, mut searched) = (cluster.machine(node).drive(), 0);
    let has_it = |name: &String| name.starts_with("wal-") && drive.find_in_payload(name, wanted).is_some();
    for _ in 0..1000 {
        let written = drive.counters().bytes_written;
        if written != searched && drive.files().iter().any(has_it) {
            return;
        }
        searched = written;
        cluster.sleep(LATENCY / 8).await;
    }
    panic!("n{node} never got the record");
}

/// It may have lost its own as well.
async fn clone_name(cluster: &Cluster) -> String {
    let disks =
        cluster.any_server().await.call(async |node| kelpie_node_api::Control::disks(&*node).await).await;
    let [clone] = &disks.unwrap().unwrap()[..] else { panic!("the clone is not the only disk") };
    clone.name.clone()
}

fn expect_readable_clones(what: Lost, pause: u64) {
    let runs = (0..10).filter(|&seed| delete_image_after_salvage(seed, what, pause));
    assert_eq!(runs.take(2).count(), 2);
}

#[test]
fn a_clone_whose_hold_was_not_lost_outlives_its_image() {
    expect_readable_clones(Lost::Nothing, 120);
}

#[test]
fn a_clone_whose_hold_was_lost_outlives_its_image() {
    expect_readable_clones(Lost::Hold, 120);
}

#[test]
fn a_clone_whose_hold_was_lost_outlives_an_image_that_is_deleted_at_once() {
    expect_readable_clones(Lost::Hold, 0);
}

#[test]
fn a_clone_whose_snapshot_was_lost_outlives_its_image() {
    expect_readable_clones(Lost::Snapshot, 120);
}

#[test]
fn a_clone_whose_snapshot_moved_past_the_leap_outlives_its_image() {
    expect_readable_clones(Lost::Checkpoint, 120);
}
