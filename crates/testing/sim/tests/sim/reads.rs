//! What reads from holders cost: in calls, in bytes fetched, and in waiting for a holder that is slow.

use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Lane;
use kelpie_node_api::{ClusterCommand, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::confirming::calls;
use crate::rig::*;

const GATEWAY: usize = 1;
const SLOTS: u64 = 32;
/// In each slot. All of them together are several times the cache.
const BLOCKS: u64 = 32;
/// A round trip and a drive take less than this together, and waiting for a late holder takes longer.
const UNHEDGED: Duration = Duration::from_millis(2);

fn layout() -> Layout {
    Layout { cache_size: 1 << 20, ..Layout::of(6) }
}

fn offset_of(number: u64) -> u64 {
    number % SLOTS * SLOT + number / SLOTS % BLOCKS * BLOCK as u64
}

/// A disk whose blocks hold their offsets, with its inode in the gateway's cache but none of its blocks.
async fn cold_disk(cluster: &Cluster) -> Guest {
    let guest = create(cluster, "disk", GATEWAY).await;
    for slot in 0..SLOTS {
        let offsets = (0..BLOCKS).map(|index| slot * SLOT + index * BLOCK as u64);
        guest.write(slot * SLOT, offsets.flat_map(block).collect()).await.unwrap();
    }
    cluster.sleep(secs(30)).await;
    guest
}

async fn expect_block(guest: &Guest, number: u64) {
    assert_eq!(read_number(guest, offset_of(number)).await, offset_of(number));
}

#[test]
fn small_reads_that_begin_together_share_messages() {
    Cluster::simulate(1, layout(), async |cluster| {
        let guest = cold_disk(&cluster).await;
        let before = calls(&cluster, GATEWAY, "read").await;
        join_all((0..128).map(|number| expect_block(&guest, number))).await;
        let calls = calls(&cluster, GATEWAY, "read").await - before;
        // The gateway sends them off in a few groups, so that it answers one while holders serve the next.
        assert!((1..=14).contains(&calls), "{calls} calls");
    });
}

/// How many of a minute's reads, one at a time, had to wait for a late holder.
async fn delayed_reads(cluster: &Cluster, guest: &Guest) -> usize {
    let mut delayed = 0;
    for number in 0..6000 {
        let began = cluster.rt().now();
        expect_block(guest, number).await;
        let took = cluster.rt().now() - began;
        assert!(took < 4 * UNHEDGED, "a read took {took:?}");
        delayed += usize::from(took > UNHEDGED);
        cluster.sleep(secs(1) / 100).await;
    }
    delayed
}

#[test]
fn a_holder_with_a_slow_drive_delays_one_read_and_is_used_again_once_mended() {
    for slow in [GATEWAY, 3] {
        Cluster::simulate(1, layout(), async |cluster| {
            let (guest, drive) = (cold_disk(&cluster).await, cluster.machine(slow).drive());
            drive.set_latency(secs(1) / 50..=secs(1) / 50);
            assert_eq!(delayed_reads(&cluster, &guest).await, 1);
            drive.mend();
            let before = drive.counters().bytes_read;
            assert_eq!(delayed_reads(&cluster, &guest).await, 0);
            let served = (drive.counters().bytes_read - before) / BLOCK as u64;
            assert!(served > 100, "it served only {served} reads");
        });
    }
}

#[test]
fn clones_that_boot_together_fetch_each_block_once() {
    Cluster::simulate(1, Layout { cache_size: 32 << 20, ..layout() }, async |cluster| {
        let _image = cold_disk(&cluster).await;
        snapshot(&cluster, "disk", "base").await;
        let mut clones = Vec::new();
        for name in (0..8).map(|number| format!("clone{number}")) {
            let clone = DiskCommand::Clone { parent: "disk".into(), snapshot: "base".into() };
            execute(&cluster, &name, clone).await;
            clones.push(cluster.server(GATEWAY).open(&name).await.unwrap());
        }
        cluster.sleep(QUIET).await;
        let received = || cluster.machine(GATEWAY).received().lane_bytes(Lane::HolderBulk);
        let before = received();
        let boot = async |(clone, blocks_per_read): (&Guest, u64)| {
            for slot in 0..SLOTS {
                for index in (0..BLOCKS).step_by(blocks_per_read as usize) {
                    let offsets = (index..index + blocks_per_read).map(|at| slot * SLOT + at * BLOCK as u64);
                    let expected: Vec<u8> = offsets.flat_map(block).collect();
                    let read = clone.read(slot * SLOT + index * BLOCK as u64, expected.len()).await;
                    assert!(read.unwrap() == expected, "wrong answer in slot {slot}");
                }
            }
        };
        join_all(clones.iter().zip([32, 32, 32, 32, 8, 8, 8, 1]).map(boot)).await;
        let (fetched, image) = (received() - before, SLOTS * BLOCKS * BLOCK as u64);
        assert!(
            (1..image * 5 / 4).contains(&fetched),
            "{fetched} bytes were fetched for an image of {image}"
        );
    });
}

/// Each request under way holds a copy of as much of the dirty map as it answers for.
#[test]
fn a_request_for_extents_looks_at_a_bounded_part_of_the_dirty_map() {
    const TRIMS: u64 = 3000;
    let bytes = |blocks: u64| blocks * BLOCK as u64;
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", GATEWAY).await;
        guest.write(0, (0..2 * TRIMS).flat_map(block).collect()).await.unwrap();
        cluster.sleep(secs(30)).await;
        let trims = (0..TRIMS).map(|index| guest.zero(bytes(2 * index), bytes(1)));
        assert!(join_all(trims).await.iter().all(Result::is_ok));

        let mut at = 0;
        while at < bytes(2 * TRIMS) {
            let extents = guest.extents(at, bytes(2 * TRIMS) - at).await.unwrap();
            assert!((1..=2048).contains(&extents.len()), "one look gave {} extents", extents.len());
            for extent in extents {
                assert_eq!((extent.length, extent.hole), (bytes(1), at % bytes(2) == 0), "at {at}");
                at += extent.length;
            }
        }
    });
}

/// Bug 2495. The copies would mend each other, but that may take longer than a request has.
#[test]
fn a_read_succeeds_though_no_one_copy_has_all_of_its_blocks() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let data = (1..=5).flat_map(block).collect::<Vec<_>>();
        create(&cluster, "disk", 0).await.write(0, data.clone()).await.unwrap();
        cluster.sleep(2 * QUIET).await;
        cluster.world.lose_calls_to(Some(kelpie_peers::Kind::Resend as u8));
        (1..)
            .zip(locate(&cluster, "disk").await.1)
            .for_each(|(number, home)| rot_block(&cluster, home, number));
        let read = cluster.server(1).open("disk").await.unwrap().read(0, data.len()).await;
        assert!(read.expect("readable blocks gave an error") == data, "wrong answer");
    });
}

/// Bug 2496. The link takes about four seconds to bring what the guest keeps outstanding.
#[test]
fn reads_that_fill_the_gateways_link_are_not_sent_twice() {
    const MIB: u64 = 1 << 20;
    const DEPTH: u64 = 16;
    const ROUNDS: u64 = 12;
    Cluster::simulate(1, Layout { cache_size: 8 << 20, ..layout() }, async |cluster| {
        let (guest, machine) = (create(&cluster, "disk", GATEWAY).await, cluster.machine(GATEWAY));
        administer(&cluster, ClusterCommand::Drain { node: format!("n{GATEWAY}"), on: true }).await;
        fill_mebibytes(&cluster, &guest, 4 * DEPTH, 1).await;
        cluster.sleep(secs(30)).await;
        machine.set_bandwidth(Some(DEPTH * MIB / 4));
        let began = cluster.rt().now();
        join_all((0..DEPTH).map(async |slot| {
            for round in 0..ROUNDS {
                let read = guest.read(slot * SLOT + round % 4 * MIB, MIB as usize).await;
                assert!(read.expect("overload gave an error") == block(1).repeat(256), "wrong answer");
            }
        }))
        .await;
        let took = cluster.rt().now() - began;
        println!("{took:?}");
        assert!(took < secs(4 * ROUNDS) * 3 / 2, "{} s of reads took {took:?}", 4 * ROUNDS);
    });
}

/// For a moment every holder is slow. After so many quick reads, one drive hangs.
fn expect_reads_to_go_round_a_drive_after_a_stall(quick_reads: u64) {
    for hung in [0, 2, 3, 4, 5] {
        Cluster::simulate(1, layout(), async |cluster| {
            let guest = cold_disk(&cluster).await;
            // They begin apart, so that each has a message of its own.
            let read_each_slot = |first: u64, gap: Duration| {
                let (cluster, guest) = (&cluster, &guest);
                join_all((0..SLOTS).map(move |slot| async move {
                    cluster.sleep(gap * slot as u32).await;
                    expect_block(guest, first + slot).await;
                }))
            };
            cluster.world.delay_calls_to(Some((kelpie_peers::Kind::Read as u8, secs(2))));
            read_each_slot(0, secs(1) / 100).await;
            cluster.world.delay_calls_to(None);
            cluster.sleep(secs(1)).await;
            for number in SLOTS..SLOTS + quick_reads {
                expect_block(&guest, number).await;
            }
            cluster.machine(hung).drive().set_latency(secs(3)..=secs(3));
            let began = cluster.rt().now();
            read_each_slot(8 * SLOTS, Duration::from_micros(1)).await;
            let took = cluster.rt().now() - began;
            assert!(took < secs(1), "a read waited {took:?} for a hung drive");
        });
    }
}

#[test]
fn reads_go_round_a_hung_drive_at_once_though_all_holders_have_lately_stalled() {
    expect_reads_to_go_round_a_drive_after_a_stall(3 * SLOTS);
}

/// Bug 2662.
#[test]
fn the_first_reads_after_a_stall_go_round_a_hung_drive_at_once() {
    expect_reads_to_go_round_a_drive_after_a_stall(0);
}
