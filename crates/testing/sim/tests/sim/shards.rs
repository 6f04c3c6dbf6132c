//! A gateway on several threads is one gateway to its guests, and keeps one node's bounds.

use std::time::Duration;

use futures::future::join_all;
use kelpie_env::race;
use kelpie_node::{Balancing, StagingPolicy};
use kelpie_node_api::{Control, DiskCommand, Error, Limits, NodeMetrics, Refusal};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::failover::{Mishap, take_over_after};
use crate::rig::*;

const SHARDS: usize = 4;

fn sharded(nodes: usize) -> Layout {
    Layout { gateway_threads: SHARDS, thread_stall_max: Duration::from_millis(1), ..Layout::of(nodes) }
}

/// At node 0, which deals them out in turn.
async fn disk_on_each_shard(cluster: &Cluster) -> Vec<Guest> {
    let mut guests = Vec::new();
    for nth in 0..SHARDS {
        guests.push(create(cluster, &format!("disk{nth}"), 0).await);
    }
    guests
}

async fn metrics(cluster: &Cluster) -> NodeMetrics {
    cluster.server(0).call(async |node| node.metrics().await).await.unwrap()
}

#[test]
fn a_disk_is_taken_over_in_time_although_its_name_is_looked_up_on_another_thread() {
    for mishap in [Mishap::Dead, Mishap::Paused, Mishap::CutOff, Mishap::Deaf, Mishap::CutOffFromKeepers] {
        (0..10).for_each(|seed| take_over_after(Duration::ZERO, mishap, seed, sharded(7)));
    }
}

#[test]
fn all_shards_together_hold_no_more_dirty_data_than_one_would() {
    Cluster::simulate(0, sharded(6), async |cluster| {
        let guests = disk_on_each_shard(&cluster).await;
        let flood =
            async |guest| join_all((0..1024).map(|nth| write_block(guest, nth * 2 * BLOCK as u64, 1))).await;
        let watch = async {
            loop {
                let dirty = metrics(&cluster).await.dirty_bytes;
                assert!(dirty <= cluster.layout.cache_size / 2, "{dirty} bytes are dirty");
                cluster.sleep(Duration::from_millis(1)).await;
            }
        };
        race(join_all(guests.iter().map(flood)), watch).await;
        let metrics = metrics(&cluster).await;
        assert!(metrics.throttled_writes > 0, "the bound was never met");
        assert_eq!(metrics.attached_disks, SHARDS as u64);
        assert_eq!(metrics.traffic.bytes_written, (SHARDS * 1024 * BLOCK) as u64);
    });
}

#[test]
fn clones_on_different_shards_fetch_their_parents_block_once() {
    Cluster::simulate(0, sharded(6), async |cluster| {
        write_block(&create(&cluster, "disk", 1).await, 0, 7).await;
        snapshot(&cluster, "disk", "base").await;
        for nth in 0..SHARDS {
            let name = format!("clone{nth}");
            execute(&cluster, &name, DiskCommand::Clone { parent: "disk".into(), snapshot: "base".into() })
                .await;
            assert_eq!(read_number(&cluster.server(0).open(&name).await.unwrap(), 0).await, 7);
        }
        let metrics = metrics(&cluster).await;
        assert_eq!((metrics.cache_misses, metrics.cache_hits), (1, SHARDS as u64 - 1));
    });
}

#[test]
fn a_node_that_stops_hands_over_the_logs_of_every_shard() {
    Cluster::simulate(0, sharded(6), async |cluster| {
        let guests = disk_on_each_shard(&cluster).await;
        join_all(guests.iter().map(|guest| write_block(guest, 0, 1))).await;
        cluster.server(0).call(async |node| node.shutdown().await).await.unwrap();
        // It still runs, so a shard that had kept its log would refuse these.
        for nth in 0..SHARDS {
            let guest = cluster.server(1).open(&format!("disk{nth}")).await.unwrap();
            assert_eq!(read_number(&guest, 0).await, 1);
        }
    });
}

fn restless(nodes: usize) -> Layout {
    Layout { balancing: Balancing::AtRandom, ..sharded(nodes) }
}

/// Writes `blocks` at a time and reads them back, again and again. Gives the longest that a write took.
async fn work_for(cluster: &Cluster, guest: &Guest, time: Duration, blocks: usize) -> Duration {
    let (rt, mut longest) = (cluster.rt(), Duration::ZERO);
    let (end, mut number) = (rt.now() + time, rt.now().0);
    while rt.now() < end {
        number += 1;
        let (began, offset) = (rt.now(), number % 4 * SLOT);
        guest.write(offset, block(number).repeat(blocks)).await.unwrap();
        longest = longest.max(rt.now() - began);
        assert_eq!(read_number(guest, offset + ((blocks - 1) * BLOCK) as u64).await, number);
        cluster.sleep(Duration::from_millis(20)).await;
    }
    longest
}

#[test]
fn calm_disks_gather_on_one_thread_and_leave_it_when_it_is_full() {
    Cluster::simulate(0, sharded(6), async |cluster| {
        let guests = disk_on_each_shard(&cluster).await;
        let moves_within = async |time| {
            let before = metrics(&cluster).await.relocations;
            join_all(guests.iter().map(|guest| work_for(&cluster, guest, time, 1))).await;
            metrics(&cluster).await.relocations - before
        };
        assert_eq!(moves_within(secs(4)).await, SHARDS as u64 - 1);
        assert_eq!(moves_within(secs(4)).await, 0);
        cluster.server(0).process.set_busy_share(1.0);
        // Two go to a second thread, and then one of each pair goes on.
        assert_eq!(moves_within(secs(4)).await, 4);
        assert_eq!(moves_within(secs(4)).await, 0);
    });
}

#[test]
fn a_disk_moves_with_no_takeover_and_waits_for_no_keeper() {
    Cluster::simulate(0, restless(5), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        work_for(&cluster, &guest, 2 * STAY, 1).await;
        let before = metrics(&cluster).await;
        cluster.server(4).process.pause();
        let longest = work_for(&cluster, &guest, secs(3), 1).await;
        let after = metrics(&cluster).await;
        assert!(after.relocations >= before.relocations + 3);
        assert_eq!(after.peer_calls["ask"], before.peer_calls["ask"]);
        assert!(longest < Duration::from_millis(25), "{longest:?}");
    });
}

#[test]
fn staged_writes_are_kept_through_moves() {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(0, Layout { staging, ..restless(6) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        work_for(&cluster, &guest, secs(5), 16).await;
        let last = join_all((0..4).map(|slot| read_number(&guest, slot * SLOT))).await;
        let metrics = metrics(&cluster).await;
        assert!(metrics.relocations >= 5 && metrics.staged_bytes > 0);
        cluster.server(0).process.kill();
        let guest = cluster.server(1).open("disk").await.unwrap();
        assert_eq!(join_all((0..4).map(|slot| read_number(&guest, slot * SLOT))).await, last);
    });
}

#[test]
fn no_rival_gets_a_disk_while_it_moves() {
    Cluster::simulate(0, restless(6), async |cluster| {
        execute(&cluster, "vm", DiskCommand::Create { size: SIZE }).await;
        let export = reserve_at(&cluster, "vm", 0).await;
        let (tool, vm) = (create(&cluster, "tool", 0).await, cluster.server(0).open(&export).await.unwrap());
        let rivals = async {
            loop {
                for (node, name) in [(0, &export[..]), (1, "tool")] {
                    let refusal = cluster.server(node).open(name).await.map(drop);
                    assert!(matches!(refusal, Err(Error::Refused(Refusal::InUse { .. }))), "{refusal:?}");
                    cluster.sleep(secs(1)).await;
                }
            }
        };
        race(join_all([&tool, &vm].map(|guest| work_for(&cluster, guest, secs(20), 1))), rivals).await;
        assert!(metrics(&cluster).await.relocations >= 20);
    });
}

#[test]
fn a_move_gives_a_disk_no_new_burst() {
    Cluster::simulate(0, restless(6), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        let limits = Limits { iops: Some(10), bytes_per_second: None, burst_seconds: 20 };
        execute(&cluster, "disk", DiskCommand::SetLimits { limits }).await;
        cluster.sleep(secs(30)).await;
        let (before, began) = (metrics(&cluster).await.relocations, cluster.rt().now());
        for number in 0..400 {
            write_block(&guest, 0, number).await;
            cluster.sleep(Duration::from_millis(20)).await;
        }
        assert!(metrics(&cluster).await.relocations > before + 3);
        let took = cluster.rt().now() - began;
        assert!((secs(19)..secs(21)).contains(&took), "{took:?}");
    });
}
