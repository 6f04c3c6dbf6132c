//! Tails that a gateway inherits while the drives have no room for their write-back.

use kelpie_node::StagingPolicy;
use kelpie_node_api::Control;
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

fn fill_the_drives(cluster: &Cluster) {
    let drives = cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap());
    drives.for_each(|drive| drive.set_capacity(drive.used_space()));
}

/// 8 MiB, in writes that are too small to be staged.
async fn write_a_backlog(guest: &Guest) {
    for nth in 0..512 {
        guest.write(SLOT + nth * 4 * BLOCK as u64, block(9).repeat(4)).await.unwrap();
    }
}

/// A checkpoint that found no room has promoted the snapshot's staged writes. The disk has trimmed some since.
#[test]
fn a_snapshot_that_has_found_no_room_is_soon_read_after_its_gateway_goes_silent() {
    const BLOCKS: u64 = 16;
    const WRITES: u64 = SLOT / BLOCK as u64 / BLOCKS;
    let data = |write: u64| block(write + 1).repeat(BLOCKS as usize);
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    for seed in 0..3 {
        let layout = Layout { staging, drives: 1, cache_size: 256 << 20, ..Layout::of(6) };
        Cluster::simulate(seed, layout, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            for write in 0..WRITES {
                guest.write(write * BLOCKS * BLOCK as u64, data(write)).await.unwrap();
            }
            fill_the_drives(&cluster);
            write_a_backlog(&guest).await;
            snapshot(&cluster, "disk", "late").await;
            guest.zero(0, SLOT / 2).await.unwrap();
            cluster.sleep(secs(5)).await;
            cluster.machine(0).set_isolated(true);
            cluster.sleep(secs(8)).await;

            let reader = cluster.server(1).open("disk@late").await.unwrap();
            let read = cluster.rt().timeout(secs(5), reader.read(0, SLOT as usize)).await;
            let read = read.expect("each write is searched for where it no longer is").unwrap();
            assert!(read == Vec::from_iter((0..WRITES).flat_map(data)), "wrong answer");
        });
    }
}

// Known issue: bug 632.
#[test]
#[should_panic(expected = "inherited tails outgrow the cache")]
fn a_gateway_stays_within_its_cache_however_many_disks_come_to_it_while_the_drives_are_full() {
    const CACHE_SIZE: u64 = 64 << 20;
    Cluster::simulate(0, Layout { drives: 1, cache_size: CACHE_SIZE, ..Layout::of(3) }, async |cluster| {
        let names: Vec<_> = (0..10).map(|nth| format!("disk{nth}")).collect();
        for name in &names {
            drop(create(&cluster, name, 1).await);
        }
        fill_the_drives(&cluster);
        let mut guests = Vec::new();
        for name in &names {
            write_a_backlog(&cluster.server(1).open(name).await.unwrap()).await;
            let guest = cluster.server(0).open(name).await.unwrap();
            assert_eq!(read_number(&guest, SLOT).await, 9);
            guests.push(guest);
        }
        let held = cluster.server(0).call(async |node| node.metrics().await.dirty_bytes).await.unwrap();
        assert!(held <= CACHE_SIZE, "inherited tails outgrow the cache: {held} bytes");
    });
}
