//! A host that rejoins may have the last good copy of a block that has rotted on the survivors.

use kelpie_front::{CacheMode, ClusterCommand};
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use super::rejoining::{holders_of, image, rejoin};
use crate::rig::*;

#[derive(Clone, Copy, PartialEq)]
enum Rot {
    Known,
    KnownOnFullDrive,
    Unread,
}

/// Three hosts are given up, and a block rots on the one holder that is left. Then the three rejoin.
fn expect_the_good_copy_to_be_kept(rot: Rot) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (spared, lost) = ([0, 1], [2, 3, 4]);
        // This stands for a store so large that the scrubber, and recovery, are hours away.
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        let guest = create(&cluster, "disk", CacheMode::Writethrough, lost[0]).await;
        let mut slot = 0;
        while holders_of(&cluster, slot).await.iter().filter(|it| spared.contains(it)).count() != 1 {
            slot += 1;
        }
        let survivor = holders_of(&cluster, slot).await.into_iter().min().unwrap();
        write_block(&guest, slot * SLOT, 7).await;
        cluster.sleep(4 * QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        lost.iter().for_each(|&index| cluster.machine(index).power_cut());
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        cluster.sleep(secs(30)).await;

        rot_block(&cluster, survivor, 7);
        if rot != Rot::Unread {
            assert_eq!(image(&cluster, survivor, "disk", &[slot * SLOT]).await, [None]);
        }
        let drive = cluster.machine(survivor).drive();
        if rot == Rot::KnownOnFullDrive {
            drive.set_capacity(drive.used_space());
        }
        rejoin(&cluster, &lost).await;
        drive.set_capacity(1 << 40);
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(RECOVERY).await;
        let found = image(&cluster, 1, "disk", &[slot * SLOT]).await;
        assert_eq!(found, [Some(7)], "the last good copies were dropped");
    });
}

#[test]
fn hosts_that_rejoin_mend_a_block_that_is_known_to_have_rotted() {
    expect_the_good_copy_to_be_kept(Rot::Known);
}

// Known issue: bug 145.
#[test]
#[should_panic(expected = "the last good copies were dropped")]
fn hosts_that_rejoin_keep_a_block_that_a_full_survivor_cannot_mend_yet() {
    expect_the_good_copy_to_be_kept(Rot::KnownOnFullDrive);
}

#[test]
fn hosts_that_rejoin_keep_a_block_that_has_rotted_unread_on_the_survivor() {
    expect_the_good_copy_to_be_kept(Rot::Unread);
}
