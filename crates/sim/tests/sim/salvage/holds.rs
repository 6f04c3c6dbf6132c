//! A salvage may lose a clone's hold on its parent, or the very snapshot that it was made from.

use kelpie_front::{CacheMode, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use super::{accept_loss, stakes};
use crate::rig::*;

#[derive(Clone, Copy, PartialEq)]
enum Lost {
    Nothing,
    Hold,
    Snapshot,
}

/// A VM's disk is cloned from an image, and three of the image's keepers are destroyed. `pause` after that is accepted,
/// the image is deleted. Says whether the seed allowed for this: the loss itself must not harm the clone.
fn delete_image_after_salvage(seed: u64, what: Lost, pause: u64) -> bool {
    Cluster::simulate(seed, Layout::of(12), async |cluster| {
        create(&cluster, "image", CacheMode::Writethrough, 0).await.write(0, block(1)).await.unwrap();
        if what != Lost::Snapshot {
            snapshot(&cluster, "image", "base").await;
        }
        cluster.sleep(4 * QUIET).await;
        let keepers = locate(&cluster, "image").await.0;
        let (lost, spared) = keepers.split_at(3);

        let writer = cluster.server(lost[0]);
        let guest = writer.open("image").await.unwrap();
        spared.iter().for_each(|&node| cluster.world.cut(&cluster.machine(lost[0]), &cluster.machine(node)));
        guest.zero(SLOT, BLOCK as u64).await.unwrap();
        if what == Lost::Snapshot {
            writer.execute("image", DiskCommand::CreateSnapshot { snapshot: "base".into() }).await.unwrap();
        }
        let clone = DiskCommand::Clone { parent: "image".into(), snapshot: "base".into(), cache: None };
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
        administer(&cluster, accept_loss(&cluster, lost)).await;
        cluster.sleep(secs(pause)).await;
        execute(&cluster, "image", DiskCommand::Delete { with_snapshots: true }).await;
        cluster.sleep(RECOVERY).await;
        cluster.until_healthy(RECOVERY).await;
        let name = clone_name(&cluster).await;
        let read = cluster.server(spared[1]).open(&name).await.unwrap().read(0, BLOCK).await;
        assert!(read == Ok(block(1)), "deleting the image destroyed its clone");

        execute(&cluster, &name, DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(2 * RECOVERY).await;
        true
    })
}

/// It may have lost its own as well.
async fn clone_name(cluster: &Cluster) -> String {
    let disks =
        cluster.any_server().await.call(async |node| kelpie_front::Control::disks(&*node).await).await;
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
