//! A search for a block goes on past copies that claim to be whole but can't be read.

use kelpie_node_api::ClusterCommand;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

/// Of an object's three homes, one has a bad block, and one is switched off. The third is well.
fn is_readable(seed: u64, is_draining: bool) -> bool {
    Cluster::simulate(seed, Layout::of(7), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 7).await;
        drop(guest);
        cluster.sleep(secs(30)).await;
        let (_, homes) = locate(&cluster, "disk").await;
        cluster.machine(homes[1]).kill();
        cluster.sleep(secs(20)).await;
        // A real drain takes hours to reach an object. This stands for that.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        if is_draining {
            let node = cluster.member(homes[2]).name.clone();
            administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
        }
        cluster.sleep(secs(5)).await;
        rot_block(&cluster, homes[0], 7);

        // Through a node that hasn't got the block in its cache.
        let reader = (1..7).find(|index| !homes.contains(index)).unwrap();
        let outcome = cluster.server(reader).open("disk").await.unwrap().read(0, BLOCK).await;
        outcome.is_ok_and(|bytes| bytes == block(7))
    })
}

#[test]
fn the_good_copy_on_a_draining_node_is_read() {
    let failures = (0..10).filter(|&seed| !is_readable(seed, true)).count();
    assert_eq!(failures, 0, "in this many runs of 10, a read failed although a running node has the block");
}

#[test]
fn control_with_no_drain() {
    assert!((0..10).all(|seed| is_readable(seed, false)));
}

/// One home is behind, and a stand-in has what it missed. The second home is switched off. The third is either
/// switched off too, or runs with a drive that hangs.
fn are_pieces_joined(seed: u64, third_hangs: bool) -> bool {
    Cluster::simulate(seed, Layout::of(9), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 1, 7).await;
        cluster.sleep(secs(30)).await;
        let (_, homes) = locate(&cluster, "disk").await;
        cluster.machine(homes[0]).kill();
        cluster.sleep(secs(20)).await;
        open(&cluster, "disk").await.write(BLOCK as u64, block(8)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        // It takes a while to catch up after a long absence. This stands for that.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster.start(homes[0]);
        cluster.sleep(secs(20)).await;
        cluster.machine(homes[1]).kill();
        match third_hangs {
            true => cluster.machine(homes[2]).drive().freeze(),
            false => cluster.machine(homes[2]).kill(),
        }
        cluster.sleep(secs(30)).await;

        let outcome = cluster.server(homes[0]).open("disk").await.unwrap().read(0, BLOCK).await;
        outcome.is_ok_and(|bytes| bytes == block(7))
    })
}

#[test]
fn a_whole_copy_on_a_drive_that_hangs_does_not_keep_pieces_from_being_joined() {
    let failures = (0..10).filter(|&seed| !are_pieces_joined(seed, true)).count();
    assert_eq!(failures, 0, "in this many runs of 10, a read failed although running nodes have the block");
}

#[test]
fn control_with_that_node_switched_off() {
    assert!((0..10).all(|seed| are_pieces_joined(seed, false)));
}

/// The same, but the home that is behind and the third are both draining, which puts them beyond the nodes that are
/// asked first. The third has a bad block, or else is switched off.
fn are_far_pieces_joined(seed: u64, third_is_rotten: bool) -> bool {
    Cluster::simulate(seed, Layout::of(9), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 1, 7).await;
        cluster.sleep(secs(30)).await;
        let (_, homes) = locate(&cluster, "disk").await;
        cluster.machine(homes[0]).kill();
        cluster.sleep(secs(20)).await;
        open(&cluster, "disk").await.write(BLOCK as u64, block(8)).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster.start(homes[0]);
        cluster.sleep(secs(20)).await;
        for home in [homes[0], homes[2]] {
            let node = cluster.member(home).name.clone();
            administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
        }
        cluster.sleep(secs(20)).await;
        cluster.machine(homes[1]).kill();
        match third_is_rotten {
            true => rot_block(&cluster, homes[2], 7),
            false => cluster.machine(homes[2]).kill(),
        }
        cluster.sleep(secs(30)).await;

        let outcome = cluster.server(homes[0]).open("disk").await.unwrap().read(0, BLOCK).await;
        outcome.is_ok_and(|bytes| bytes == block(7))
    })
}

#[test]
fn a_damaged_whole_copy_on_a_draining_node_does_not_keep_pieces_from_being_joined() {
    let failures = (0..5).filter(|&seed| !are_far_pieces_joined(seed, true)).count();
    assert_eq!(failures, 0, "in this many runs of 5, a read failed although running nodes have the block");
}

#[test]
fn control_with_that_draining_node_switched_off() {
    assert!((0..5).all(|seed| are_far_pieces_joined(seed, false)));
}
