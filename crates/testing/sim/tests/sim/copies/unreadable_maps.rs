//! A block map on bad sectors costs only its own object, even while no other holder can vouch for a copy.

use kelpie_node_api::{CheckOptions, Control, DiskCommand, Health};
use kelpie_sim::{Cluster, Guest};

use crate::rig::*;

/// A disk whose first slot has its map in leaves, which are on bad sectors at the first `harmed` of its homes.
async fn with_unreadable_maps(cluster: &Cluster, harmed: usize) -> (Guest, Vec<usize>) {
    let guest = create(cluster, "disk", 0).await;
    write_slots(&guest, 1, 1).await;
    widen_slot(&guest, 0, 1).await;
    cluster.sleep(2 * QUIET).await;
    let (_, homes) = locate(cluster, "disk").await;
    for &home in &homes[..harmed] {
        let drive = cluster.machine(home).drive();
        let leaves = leaves(&drive, 1);
        assert!(!leaves.is_empty());
        leaves.into_iter().for_each(|offset| drive.break_sector("store-data-0", offset));
    }
    (guest, homes)
}

async fn scrub(cluster: &Cluster) {
    cluster.server(0).call(async |node| node.check_disk("disk", CheckOptions::REPAIR).await).await;
}

fn expect_no_exit(cluster: &Cluster) {
    let exits: Vec<_> = cluster.nodes().filter_map(|node| cluster.member(node).exit_reason()).collect();
    assert!(exits.is_empty(), "one unreadable map has ended nodes: {exits:?}");
}

/// Writes to a new disk for a minute, and has all of it written back.
async fn expect_other_disks_to_work(cluster: &Cluster) {
    let other = create(cluster, "other", 0).await;
    for number in 10..20 {
        write_slots(&other, 20, number).await;
        cluster.sleep(secs(6)).await;
        expect_no_exit(cluster);
    }
    expect_slots(&other, 20, 19).await;
    expect_three_copies(cluster, "other").await;
}

#[test]
fn a_map_that_is_unreadable_on_every_home_stops_no_other_disk() {
    for seed in 0..3 {
        Cluster::simulate(seed, with_maps_on_drives(5), async |cluster| {
            let (guest, _) = with_unreadable_maps(&cluster, 3).await;
            scrub(&cluster).await;
            write_block(&guest, 0, 2).await;
            expect_other_disks_to_work(&cluster).await;
            assert_eq!(read_number(&guest, 0).await, 2);
            assert_ne!(cluster.server(0).status().await.unwrap().health, Health::Ok);
        });
    }
}

/// The other two copies each have a bad block, so neither can stand for the first until they have mended each other.
/// Here they can't, since it is the same block.
#[test]
fn a_map_that_no_sound_copy_can_replace_does_not_end_its_node() {
    Cluster::simulate(0, with_maps_on_drives(3), async |cluster| {
        let (guest, homes) = with_unreadable_maps(&cluster, 1).await;
        homes[1..].iter().for_each(|&home| rot_block(&cluster, home, 1));
        scrub(&cluster).await;
        expect_other_disks_to_work(&cluster).await;
        assert_eq!(read_number(&guest, 0).await, 1);
    });
}

/// Its write-back is refused there meanwhile, and must not be taken for stored.
#[test]
fn a_copy_whose_map_is_unreadable_is_replaced_once_the_other_homes_are_back() {
    for seed in 0..3 {
        Cluster::simulate(seed, with_maps_on_drives(7), async |cluster| {
            let (guest, homes) = with_unreadable_maps(&cluster, 1).await;
            drop(guest);
            // A restart empties its cache of leaves.
            cluster.start(homes[0]);
            homes[1..].iter().for_each(|&home| cluster.machine(home).kill());
            cluster.sleep(secs(15)).await;
            write_block(&open(&cluster, "disk").await, 0, 2).await;
            cluster.sleep(secs(45)).await;
            assert_eq!(cluster.member(homes[0]).exit_reason(), None, "one unreadable map has ended a node");

            homes[1..].iter().for_each(|&home| cluster.start(home));
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
            homes[1..].iter().for_each(|&home| cluster.machine(home).kill());
            let guest = open(&cluster, "disk").await;
            assert_eq!((read_number(&guest, 0).await, read_number(&guest, BLOCK as u64).await), (2, 1));
        });
    }
}

/// What the first home still uses, once the disk has been repaired and deleted.
fn bytes_left_over(harmed: usize) -> u64 {
    Cluster::simulate(0, with_maps_on_drives(3), async |cluster| {
        let (guest, homes) = with_unreadable_maps(&cluster, harmed).await;
        drop(guest);
        scrub(&cluster).await;
        cluster.sleep(secs(60)).await;
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(RECOVERY).await;
        cluster.sleep(secs(60)).await;
        cluster.until_healthy(RECOVERY).await.nodes[homes[0]].used_bytes
    })
}

// Known issue: bug 2486.
#[test]
#[should_panic(expected = "a forgotten copy keeps its space")]
fn the_space_of_a_copy_whose_map_was_unreadable_comes_back() {
    assert!(bytes_left_over(1) < bytes_left_over(0) + 20 * BLOCK as u64, "a forgotten copy keeps its space");
}
