//! Getting back to three copies, and carrying on when that can't be done.

use std::time::Duration;

use kelpie_env::race;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Health};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Machine;

use crate::rig::*;

#[test]
fn a_short_restart_copies_about_what_was_written_meanwhile() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for slot in 0..40 {
            guest.write(slot * SLOT, block(1).repeat(128)).await.unwrap();
        }
        cluster.sleep(QUIET).await;
        cluster.machine(4).kill();
        write_slots(&guest, 40, 2).await;
        cluster.sleep(2 * QUIET).await;
        cluster.start(4);
        let status = cluster.until_healthy(RECOVERY).await;
        let (node, written) = (&status.nodes[4], 40 * BLOCK as u64);
        assert!(node.used_bytes > 20 * written && (1..=written).contains(&node.bytes_copied), "{node:?}");
        expect_three_copies(&cluster, "disk").await;
    });
}

/// Destroys each pair of a write's keepers or holders as soon as it is safe there, for good.
fn destroy_any_two(after_checkpoint: bool) {
    for (first, second) in (0..5).flat_map(|first| (0..first).map(move |second| (first, second))) {
        Cluster::simulate(1, Layout { repair_after: secs(5), ..Layout::of(7) }, async |cluster| {
            let guest = create_reserved(&cluster, "disk", 0).await;
            let (keepers, _) = locate(&cluster, "disk").await;
            write_slots(&guest, 8, 1).await;
            guest.flush().await.unwrap();
            if after_checkpoint {
                cluster.sleep(QUIET).await;
            }
            cluster.start(0);
            cluster.destroy(keepers[first]);
            cluster.destroy(keepers[second]);
            release(&cluster, "disk", 0).await;
            expect_slots(&open(&cluster, "disk").await, 8, 1).await;
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

#[test]
fn a_flushed_write_survives_any_two_nodes_and_the_rest_reach_ok() {
    destroy_any_two(false);
    destroy_any_two(true);
}

#[test]
fn accepting_the_loss_of_three_of_five_brings_the_disks_back() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 1).await;
        cluster.sleep(QUIET).await;
        drop(guest);
        // The fullest two survive, which leaves a copy of the block, its inode page and the root.
        let mut nodes = cluster.until_healthy(RECOVERY).await.nodes;
        nodes.sort_by_key(|node| node.objects);
        let lost: Vec<_> = nodes[..3].iter().map(|node| cluster.index_of(&node.name)).collect();
        lost.iter().for_each(|&index| cluster.destroy(index));
        cluster.sleep(secs(10)).await;
        let status = cluster.any_server().await.status().await.unwrap();
        assert!(status.health == Health::Unavailable && status.stranded.len() == 17, "{status:?}");
        assert_eq!(status.stranded[16], "disk disk");

        let lost = lost.iter().map(|&index| cluster.member(index).name.clone()).collect();
        // Nothing can commit on two hosts, and no node can join until the loss is accepted.
        cluster.start(cluster.add(5));
        administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;
        cluster.until_healthy(RECOVERY).await;
        let guest = open(&cluster, "disk").await;
        expect_slots(&guest, 1, 1).await;
        write_slots(&guest, 4, 2).await;
        cluster.sleep(QUIET).await;
        drop(guest);
        expect_three_copies(&cluster, "disk").await;
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(RECOVERY).await;
    });
}

pub const BLACKOUTS: u64 = 16;

pub fn blackout(seed: u64, after_checkpoint: bool, cut: fn(&Machine)) {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        // So that no more than the writes themselves is at stake.
        cluster.sleep(secs(60)).await;
        write_slots(&guest, 100, 1).await;
        if after_checkpoint {
            cluster.sleep(Duration::from_millis(2100)).await;
        }
        (0..5).for_each(|index| cut(&cluster.machine(index)));
        (0..5).for_each(|index| cluster.start(index));
        expect_slots(&open(&cluster, "disk").await, 100, 1).await;
    });
}

#[test]
fn a_cluster_comes_back_from_a_power_cut_with_every_saved_write() {
    for seed in 0..BLACKOUTS {
        for cut in [Machine::power_cut, Machine::power_cut_losing_all] {
            blackout(seed, false, cut);
            blackout(seed, true, cut);
        }
    }
}

/// Writes through `gateway` in such a way that only the first three keepers get the records.
async fn write_to_three(cluster: &Cluster, guest: &Guest, gateway: usize, keepers: &[usize]) {
    keepers[3..]
        .iter()
        .for_each(|&other| cluster.world.cut(&cluster.machine(gateway), &cluster.machine(other)));
    write_slots(guest, 20, 1).await;
    cluster.world.heal();
}

pub const ROLLBACKS: u64 = 16;
const SLIGHTLY_LATE: Duration = Duration::from_millis(200);
/// Later than a takeover waits for an answer.
pub const TOO_LATE: Duration = secs(2);

/// The one that forgot and the two that never knew are a majority, and the quickest to answer.
/// The other two are late by `delay`.
pub fn keeper_rolled_back(seed: u64, delay: Duration) {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        cluster.sleep(QUIET).await;
        let backup = cluster.machine(2).drive().copy();
        write_to_three(&cluster, &guest, 0, &[0, 1, 2, 3, 4]).await;
        cluster.machine(2).reboot();
        cluster.machine(2).drive().restore(&backup);
        (0..2).for_each(|index| cluster.machine(index).set_extra_latency(delay));
        cluster.start(0);
        cluster.start(2);
        let server = cluster.server(3);
        // At once, before anything could be mended.
        let read = async {
            // The first try may run out of time while they are late. The second must not.
            let guest = match server.open("disk").await {
                Err(_) if delay == TOO_LATE => server.open("disk").await,
                outcome => outcome,
            };
            expect_slots(&guest.unwrap(), 20, 1).await
        };
        futures::join!(read, async {
            // No lapse of time may have the late ones given up on.
            cluster.sleep(secs(30)).await;
            (0..2).for_each(|index| cluster.machine(index).set_extra_latency(delay.min(SLIGHTLY_LATE)));
        });
    });
}

#[test]
fn a_keeper_that_was_rolled_back_unawares_is_not_trusted() {
    for seed in 0..ROLLBACKS {
        keeper_rolled_back(seed, SLIGHTLY_LATE);
        keeper_rolled_back(seed, TOO_LATE);
    }
}

/// One keeper of a record is moved away while the record can't be copied, and the other two are destroyed.
pub fn two_lost_during_a_move() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let (keepers, _) = locate(&cluster, "disk").await;
        let gateway = (0..7).find(|index| !keepers.contains(index)).unwrap();
        write_to_three(&cluster, &cluster.server(gateway).open("disk").await.unwrap(), gateway, &keepers)
            .await;
        // Control messages don't queue, so all of the move but the copying can go ahead.
        cluster.machine(gateway).set_bandwidth(Some(1000));
        let node = cluster.member(keepers[0]).name.clone();
        administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
        cluster.sleep(secs(1)).await;
        cluster.machine(gateway).kill();
        cluster.machine(gateway).set_bandwidth(None);
        keepers[1..3].iter().for_each(|&index| cluster.destroy(index));
        cluster.start(gateway);
        expect_slots(&open(&cluster, "disk").await, 20, 1).await;
    });
}

#[test]
fn a_move_keeps_three_copies_of_the_tail() {
    two_lost_during_a_move();
}

#[test]
fn a_slow_moment_long_ago_does_not_make_a_slow_source() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for slot in 0..40 {
            guest.write(slot * SLOT, block(1).repeat(128)).await.unwrap();
        }
        cluster.sleep(QUIET).await;
        // Node 4 misses a few writes, and fetches them over a link that is slow for the moment.
        cluster.machine(4).kill();
        for slot in 0..10 {
            guest.write(slot * SLOT, block(2).repeat(4)).await.unwrap();
        }
        cluster.sleep(2 * QUIET).await;
        cluster.machine(4).set_bandwidth(Some(100 << 10));
        cluster.start(4);
        cluster.until_healthy(RECOVERY).await;
        cluster.machine(4).set_bandwidth(None);
        cluster.sleep(secs(60)).await;

        // Recovery is paced only on nodes that guests need.
        let keep_busy = async {
            loop {
                for slot in 0..40 {
                    read_number(&guest, slot * SLOT + 8 * BLOCK as u64).await;
                }
                write_slots(&guest, 1, 3).await;
                cluster.sleep(Duration::from_millis(100)).await;
            }
        };
        let repair = async {
            cluster.destroy(3);
            cluster.start(3);
            cluster.sleep(secs(5)).await;
            let status = cluster.until_healthy(secs(10)).await;
            assert!(status.nodes.iter().any(|node| node.bytes_copied > 8 << 20), "{status:?}");
        };
        race(keep_busy, repair).await;
    });
}

/// The most MiB that a replaced node copies in a second beside a guest, if its drive takes `latency`.
fn peak_repair_rate(latency: Duration) -> u64 {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for slot in 0..50 {
            guest.write(slot * SLOT, block(1).repeat(1024)).await.unwrap();
        }
        cluster.sleep(QUIET).await;
        cluster.destroy(3);
        cluster.machine(3).drive().set_latency(latency..=latency);
        cluster.start(3);
        let (mut copied, mut peak) = (0, 0);
        while copied < 80 << 20 {
            for _ in 0..10 {
                futures::join!(write_slots(&guest, 5, 2), cluster.sleep(Duration::from_millis(100)));
            }
            let status = cluster.server(0).call(async |node| node.status().await).await.unwrap();
            let total = status.nodes[3].bytes_copied;
            peak = peak.max(total - std::mem::replace(&mut copied, total));
        }
        peak >> 20
    })
}

#[test]
fn repair_gives_way_on_a_drive_that_has_a_queue_but_goes_on() {
    let [quick, queued] = [100, 25_000].map(|micros| peak_repair_rate(Duration::from_micros(micros)));
    assert!(quick > 40 && (4..=20).contains(&queued), "{quick} and {queued} MiB/s");
}
