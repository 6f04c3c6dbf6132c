//! Reads whose holders don't have the data. While a well host has a good copy, they wait for no other.

use std::time::Duration;

use futures::future::join_all;
use kelpie_node::StagingPolicy;
use kelpie_node_api::{ClusterCommand, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::confirming::calls;
use crate::rig::*;

const OLD: usize = 5;
const GATEWAY: usize = OLD;
const SLOTS: u64 = 128;

/// A disk on the first hosts, which stays there while `new` ones join. Its gateway has cached none of it.
async fn disk_that_is_left_behind(cluster: &Cluster, new: usize, are_old_drained: bool) -> Guest {
    let guest = create(cluster, "disk", 0).await;
    write_slots(&guest, SLOTS, 1).await;
    cluster.sleep(secs(30)).await;
    drop(guest);
    administer(cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
    (0..new).for_each(|_| cluster.start(cluster.add(cluster.size())));
    cluster.sleep(secs(20)).await;
    for node in (0..OLD).filter(|_| are_old_drained) {
        administer(cluster, ClusterCommand::Drain { node: cluster.member(node).name.clone(), on: true })
            .await;
    }
    cluster.sleep(secs(2)).await;
    cluster.server(GATEWAY).open("disk").await.unwrap()
}

async fn longest_read(cluster: &Cluster, guest: &Guest, slots: impl Iterator<Item = u64>) -> Duration {
    let began = cluster.rt().now();
    let numbers = join_all(slots.map(|slot| read_number(guest, slot * SLOT))).await;
    assert!(numbers.iter().all(|&number| number == 1), "wrong answer");
    cluster.rt().now() - began
}

/// Bug 4400. The silent host is met both before and after it is marked down.
#[test]
fn reads_of_data_that_has_yet_to_move_wait_for_no_silent_host() {
    for (new, are_old_drained) in [(5, true), (20, false)] {
        Cluster::simulate(0, Layout { gateways: 1, ..Layout::of(OLD) }, async |cluster| {
            let guest = disk_that_is_left_behind(&cluster, new, are_old_drained).await;
            cluster.machine(cluster.size() - 1).set_isolated(true);
            for slots in [0..SLOTS / 2, SLOTS / 2..SLOTS] {
                let took = longest_read(&cluster, &guest, slots).await;
                assert!(took < secs(1) / 2, "a read took {took:?}, with {new} new hosts");
                cluster.sleep(secs(15)).await;
            }
        });
    }
}

/// Bug 4400.
#[test]
fn a_partition_that_has_been_found_is_not_searched_for_again() {
    Cluster::simulate(0, Layout { gateways: 1, ..Layout::of(OLD) }, async |cluster| {
        let guest = disk_that_is_left_behind(&cluster, 5, true).await;
        let searches = async || calls(&cluster, GATEWAY, "listpieces").await;
        for slot in 0..SLOTS {
            longest_read(&cluster, &guest, slot..slot + 1).await;
        }
        // Each search asks ten nodes, and the slots are in 32 stripes.
        let calls = searches().await;
        assert!((1..=10 * 34).contains(&calls), "{calls} calls");
    });
}

/// Bug 4401. The quick holders have promoted the blocks, so only the slow one still has the staged objects.
#[test]
fn a_successor_reads_staged_writes_without_waiting_for_a_slow_holder() {
    const WRITES: u64 = 32;
    const WRITE_BLOCKS: usize = 8;
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    for (nth, latency) in (0..3).flat_map(|nth| [secs(3) / 5, secs(60)].map(|latency| (nth, latency))) {
        Cluster::simulate(0, Layout { staging, drives: 1, gateways: 2, ..Layout::of(5) }, async |cluster| {
            execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
            let (_, holders) = locate(&cluster, "disk").await;
            let (guest, length) = (cluster.server(5).open("disk").await.unwrap(), WRITE_BLOCKS * BLOCK);
            let write = |nth: u64| guest.write(nth * length as u64, block(nth).repeat(WRITE_BLOCKS));
            assert!(join_all((0..WRITES).map(write)).await.iter().all(Result::is_ok));
            let drive = cluster.machine(holders[nth]).mounted(&cluster.drive_paths(holders[nth])[0]).unwrap();
            drive.set_latency(latency..=latency);
            // Write-back begins, and the gateway dies before it has learnt to go round that holder.
            let before = calls(&cluster, 5, "merge").await;
            while calls(&cluster, 5, "merge").await == before {
                cluster.sleep(secs(1) / 200).await;
            }
            cluster.sleep(secs(1) / 20).await;
            cluster.machine(5).kill();

            let successor = cluster.server(6).open("disk").await.unwrap();
            let began = cluster.rt().now();
            for nth in 0..WRITES {
                assert_eq!(read_number(&successor, nth * length as u64).await, nth);
            }
            let took = cluster.rt().now() - began;
            assert!(took < secs(1), "the reads took {took:?}, beside a drive that takes {latency:?}");
        });
    }
}

/// Bug 4402. Each of the other two holders has missed a write-back, so only together do they have the version.
#[test]
fn a_read_is_pieced_together_without_waiting_for_the_only_whole_copy() {
    Cluster::simulate(0, Layout { drives: 1, gateways: 1, ..Layout::of(5) }, async |cluster| {
        let guest = create(&cluster, "disk", GATEWAY).await;
        fill_mebibytes(&cluster, &guest, 1, 1).await;
        let (_, holders) = locate(&cluster, "disk").await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        for (nth, &holder) in (0..).zip(&holders[..2]) {
            cluster.machine(holder).kill();
            write_block(&guest, SLOT / 2 + nth * BLOCK as u64, 2).await;
            cluster.sleep(secs(20)).await;
            cluster.start(holder);
            cluster.sleep(secs(20)).await;
        }
        drop(guest);
        cluster.machine(holders[2]).drives()[1].freeze();
        let successor = cluster.server(holders[0]).open("disk").await.unwrap();
        let took = longest_read(&cluster, &successor, 0..1).await;
        assert!(took < secs(1), "the read took {took:?}");
    });
}
