//! Drives that stall, or read badly for a while or for good.

use std::time::Duration;

use kelpie_node_api::{CheckOptions, ClusterCommand, Control, DiskCommand, Health, NodeState};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, Machine};

use crate::rig::*;

const HICCUPS: [fn(&Drive); 3] =
    [|drive| drive.fail_reads(1.0), |drive| drive.garble_reads(1.0), Drive::blank_reads];

fn drives(cluster: &Cluster) -> impl Iterator<Item = Drive> {
    (0..cluster.size()).map(|index| cluster.machine(index).drive())
}

/// What the service manager does.
fn restart_the_dead(cluster: &Cluster) {
    let dead = (0..cluster.size()).filter(|&index| cluster.machine(index).process().is_none());
    dead.for_each(|index| cluster.start(index));
}

/// Has every holder read all that it has of the disk.
async fn scrub(cluster: &Cluster) {
    cluster.any_server().await.call(async |node| node.check_disk("disk", CheckOptions::REPAIR).await).await;
}

#[test]
fn bad_reads_on_every_drive_at_once_lose_nothing() {
    for (hiccup, seconds) in HICCUPS.into_iter().flat_map(|hiccup| [(hiccup, 10), (hiccup, 90)]) {
        Cluster::simulate(1, Layout::of(3), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            write_slots(&guest, 20, 1).await;
            cluster.sleep(QUIET).await;
            drop(guest);
            scrub(&cluster).await;
            drives(&cluster).for_each(|drive| hiccup(&drive));
            scrub(&cluster).await;
            assert_ne!(cluster.server(1).status().await.unwrap().health, Health::Ok);
            for _ in 0..seconds {
                cluster.sleep(secs(1)).await;
                restart_the_dead(&cluster);
            }
            drives(&cluster).for_each(|drive| drive.mend_reads());
            cluster.sleep(secs(1)).await;
            restart_the_dead(&cluster);
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&cluster.server(1).open("disk").await.unwrap(), 20, 1).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

#[test]
fn a_takeover_during_bad_reads_loses_no_record() {
    for hiccup in HICCUPS {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            write_slots(&guest, 20, 1).await;
            cluster.machine(0).kill();
            drives(&cluster).for_each(|drive| hiccup(&drive));
            cluster.server(1).open("disk").await.ok();
            drives(&cluster).for_each(|drive| drive.mend_reads());
            restart_the_dead(&cluster);
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&open(&cluster, "disk").await, 20, 1).await;
        });
    }
}

/// Starts every node while reads are bad for a stretch that begins and ends anywhere in the start, or outside it.
#[test]
fn a_start_of_every_node_during_bad_reads_loses_nothing() {
    let mut exits = 0;
    for seed in 0..120 {
        Cluster::simulate(seed, Layout::of(3), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            write_slots(&guest, 4, 1).await;
            cluster.sleep(QUIET).await;
            write_slots(&guest, 2, 2).await;
            (0..3).for_each(|index| cluster.machine(index).kill());
            restart_the_dead(&cluster);
            let random = cluster.random();
            let up_to = |limits: &[u64]| Duration::from_micros(random.below(*random.pick(limits)));
            cluster.sleep(up_to(&[1, 1000, 3000, 3000, 8000])).await;
            match seed % 8 {
                0 => drives(&cluster).for_each(|drive| drive.fail_reads(0.7)),
                1 => drives(&cluster).for_each(|drive| drive.garble_reads(0.7)),
                kind => drives(&cluster).for_each(|drive| HICCUPS[(kind as usize - 2).min(2)](&drive)),
            }
            cluster.sleep(up_to(&[1000, 5000, 100_000, 3_000_000])).await;
            drives(&cluster).for_each(|drive| drive.mend_reads());
            cluster.sleep(secs(2)).await;
            exits += (0..3).filter(|&index| cluster.member(index).exit_reason().is_some()).count();
            restart_the_dead(&cluster);
            cluster.until_healthy(RECOVERY).await;
            let guest = open(&cluster, "disk").await;
            for (slot, number) in (0..).zip([2, 2, 1, 1]) {
                assert_eq!(read_number(&guest, slot * SLOT).await, number, "seed {seed}");
            }
        });
    }
    assert!(exits > 0, "no start ever met a bad read");
}

/// The homes get the copy without its bytes, and the node that has them is in no partition's order.
#[test]
fn a_draining_node_that_read_badly_mends_the_copies_that_it_gave_away() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 1).await;
        cluster.sleep(QUIET).await;
        drop(guest);
        let (_, holders) = locate(&cluster, "disk").await;
        scrub(&cluster).await;
        let last = cluster.member(holders[0]);
        last.machine.drive().blank_reads();
        holders[1..].iter().for_each(|&index| cluster.destroy(index));
        administer(&cluster, ClusterCommand::Drain { node: last.name.clone(), on: true }).await;
        restart_the_dead(&cluster);
        cluster.sleep(secs(10)).await;
        last.machine.drive().mend_reads();
        cluster.until_healthy(RECOVERY).await;
        last.machine.kill();
        expect_slots(&open(&cluster, "disk").await, 1, 1).await;
    });
}

#[test]
fn a_keeper_with_bad_sectors_starts_and_is_repaired_by_its_peers() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 20, 1).await;
        (0..3).for_each(|index| cluster.machine(index).kill());
        let drive = cluster.machine(2).drive();
        for name in drive.files().iter().filter(|name| name.starts_with("wal-")) {
            let bytes = drive.read_file(name).unwrap();
            let used =
                (0..bytes.len()).step_by(BLOCK).filter(|&at| !Drive::is_unused(&bytes[at..at + BLOCK]));
            used.rev().take(4).for_each(|at| drive.break_sector(name, at as u64));
        }
        ["wal.a", "member-a"].iter().for_each(|name| drive.break_sector(name, 0));
        restart_the_dead(&cluster);
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(cluster.member(2).exit_reason(), None);
        cluster.destroy(0);
        cluster.start(0);
        cluster.confirm_voters().await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 20, 1).await;
    });
}

fn break_pages_in_use(drive: &Drive, prefix: &str) {
    for name in drive.files().iter().filter(|name| name.starts_with(prefix)) {
        let bytes = drive.read_file(name).unwrap();
        let used = (0..bytes.len()).step_by(BLOCK).filter(|&at| bytes[at..at + BLOCK] != [0; BLOCK]);
        used.for_each(|at| drive.break_sector(name, at as u64));
    }
}

/// Lets `harm` break sectors of one node's drive, and expects that node to fetch `blocks` at least.
fn bad_sectors_are_repaired(layout: Layout, blocks: u64, harm: fn(&Drive)) {
    Cluster::simulate(1, layout, async move |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 2, 1).await;
        widen_slot(&guest, 0, 1).await;
        cluster.sleep(QUIET).await;
        harm(&cluster.machine(2).drive());
        scrub(&cluster).await;
        let status = cluster.until_healthy(secs(15)).await;
        assert!(status.nodes[2].bytes_copied >= blocks * BLOCK as u64, "{:?}", status.nodes[2]);
        assert_eq!(cluster.member(2).exit_reason(), None);
        scrub(&cluster).await;
        expect_three_copies(&cluster, "disk").await;

        cluster.sleep(QUIET).await;
        cluster.start(2);
        let after_restart = cluster.until_healthy(RECOVERY).await.nodes.remove(2);
        assert_eq!((after_restart.objects, after_restart.bytes_copied), (status.nodes[2].objects, 0));
    });
}

#[test]
fn blocks_on_bad_sectors_are_fetched_from_peers() {
    bad_sectors_are_repaired(Layout::of(3), 41, |drive| break_pages_in_use(drive, "store-data"));
}

#[test]
fn a_copy_with_both_mirrors_of_its_map_on_bad_sectors_is_fetched_from_peers() {
    bad_sectors_are_repaired(with_maps_on_drives(3), 40, |drive| {
        leaves(drive, 1).into_iter().for_each(|offset| drive.break_sector("store-data-0", offset))
    });
}

#[test]
fn a_stores_log_with_both_mirrors_on_bad_sectors_is_written_afresh_from_memory() {
    bad_sectors_are_repaired(Layout::of(3), 0, |drive| break_pages_in_use(drive, "store-log"));
}

#[test]
fn health_is_not_ok_just_before_a_node_is_marked_down_for_its_drive() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        cluster.until_healthy(RECOVERY).await;
        cluster.machine(4).drive().freeze();
        let (rt, server) = (cluster.rt(), cluster.server(0));
        let (frozen_at, mut last_ok) = (rt.now(), rt.now());
        loop {
            let status = server.status().await.unwrap();
            if status.nodes.iter().any(|node| node.state != NodeState::Up) {
                break;
            }
            if status.health == Health::Ok {
                last_ok = rt.now();
            }
            assert!(rt.now() - frozen_at < secs(60), "it is never marked down");
            cluster.sleep(secs(1) / 10).await;
        }
        assert!(rt.now() - last_ok > secs(3), "health was ok {:?} before", rt.now() - last_ok);
    });
}

#[test]
fn a_busy_node_that_is_paused_again_and_again_is_not_blamed_for_its_drive() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let latency = Duration::from_millis(20);
        cluster.machine(4).drive().set_latency(latency..=latency);
        let (process, rt) = (cluster.machine(4).process().unwrap(), cluster.rt());
        for number in 1..30 {
            let load = async {
                for slot in (0..20).cycle() {
                    guest.write(slot * SLOT, block(number).repeat(64)).await.unwrap();
                }
            };
            let _ = rt.timeout(Duration::from_millis(500), load).await;
            process.pause();
            cluster.sleep(secs(5)).await;
            process.resume();
            cluster.sleep(secs(1) / 2).await;
            let problems = cluster.server(0).status().await.unwrap().problems;
            let is_blamed = problems.iter().any(|it| it.contains("its drive has stalled"));
            assert!(!is_blamed, "a sound drive is blamed: {problems:?}");
        }
    });
}

#[test]
fn a_node_whose_drive_stalls_is_marked_down_until_the_drive_answers() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let state = async || cluster.server(0).status().await.unwrap().nodes[4].state;
        cluster.machine(4).drive().set_latency(secs(60)..=secs(60));
        let (began, mut number) = (cluster.rt().now(), 0);
        while cluster.rt().now() - began < secs(55) {
            number += 1;
            write_slots(&guest, 20, number).await;
            cluster.sleep(secs(1)).await;
            if cluster.rt().now() - began > secs(20) {
                assert_eq!(state().await, NodeState::Down);
            }
        }
        cluster.machine(4).drive().set_latency(Duration::from_micros(20)..=Duration::from_micros(300));
        cluster.until_healthy(RECOVERY).await;
        assert_eq!((state().await, cluster.member(4).exit_reason()), (NodeState::Up, None));
        expect_slots(&guest, 20, number).await;
        cluster.sleep(QUIET).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn write_backs_that_wait_for_one_node_share_their_pings() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let mut guests = Vec::new();
        for number in 0..40 {
            guests.push(create(&cluster, &format!("disk{number}"), 0).await);
        }
        futures::future::join_all(guests.iter().map(|guest| write_slots(guest, 1, 1))).await;
        drives(&cluster).for_each(|drive| drive.set_latency(secs(1) / 4..=secs(1) / 2));
        cluster.sleep(secs(20)).await;
        let calls = cluster.server(0).call(async |node| node.metrics().await).await.unwrap().peer_calls;
        // A single call that waited all that time for each of the two others would ping it 16 times a second.
        assert!(calls["merge"] >= 80 && calls["ping"] <= 2 * 16 * 20, "{calls:?}");
    });
}

/// Cuts the power while all three holders are overwriting, and waits until the cluster is healthy again. That takes
/// the pages which hold `block(2)` from the start of `counts` to its end. Says whether it left every holder short.
async fn tear_overwrites(cluster: &Cluster, counts: std::ops::Range<u64>, cut: fn(&Machine)) -> bool {
    let count_new = |drive: &Drive| {
        let bytes = drive.read_file("store-data-0").unwrap();
        bytes.chunks(BLOCK).filter(|page| *page == block(2)).count() as u64
    };
    // Each drive stops between its overwrites and their sync, until the power fails.
    let latency = Duration::from_millis(10);
    drives(cluster).for_each(|drive| drive.set_latency(latency..=latency));
    while drives(cluster).any(|drive| count_new(&drive) <= counts.start) {
        drives(cluster).filter(|drive| count_new(drive) > counts.start).for_each(|drive| drive.freeze());
        cluster.sleep(latency / 5).await;
    }
    // A sync that is under way may still take effect as the power fails. These must not.
    drives(cluster).for_each(|drive| drive.fail_syncs(1.0));
    (0..3).for_each(|index| cut(&cluster.machine(index)));
    let is_torn_everywhere = drives(cluster).all(|drive| count_new(&drive) < counts.end);

    drives(cluster).for_each(|drive| drive.mend());
    restart_the_dead(cluster);
    cluster.confirm_voters().await;
    // With no guest to take the disk up.
    cluster.until_healthy(RECOVERY).await;
    is_torn_everywhere
}

/// The log has only a pointer to these blocks, so the staged copies are all that is left of them.
#[test]
fn a_power_cut_that_tears_a_copied_promotion_on_all_three_holders_loses_nothing() {
    const STAGED: std::ops::Range<u64> = 16..32;
    let torn_everywhere = std::rc::Rc::new(std::cell::Cell::new(0));
    for seed in 0..16 {
        let torn_everywhere = torn_everywhere.clone();
        let cut = if seed % 2 == 0 { Machine::power_cut_losing_all } else { Machine::power_cut };
        Cluster::simulate(seed, Layout::of(3), async move |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            guest.write(0, block(1).repeat(64)).await.unwrap();
            // Puts the rest of the object in too many pieces for another.
            for parity in 0..2 {
                for index in (100 + parity..160).step_by(2) {
                    guest.write(index * BLOCK as u64, block(1)).await.unwrap();
                }
                cluster.sleep(QUIET).await;
            }
            let count = STAGED.end - STAGED.start;
            guest.write(STAGED.start * BLOCK as u64, block(2).repeat(count as usize)).await.unwrap();
            let torn =
                cluster.rt().timeout(secs(600), tear_overwrites(&cluster, count..2 * count, cut)).await;
            torn_everywhere.update(|count| count + u32::from(torn.expect("the write wasn't copied")));

            let guest = open(&cluster, "disk").await;
            for index in 0..64 {
                assert_eq!(
                    read_number(&guest, index * BLOCK as u64).await,
                    1 + u64::from(STAGED.contains(&index))
                );
            }
            expect_three_copies(&cluster, "disk").await;
        });
    }
    assert!(torn_everywhere.get() > 0, "no run tore all three");
}

#[test]
fn a_power_cut_that_tears_an_overwrite_on_all_three_holders_loses_nothing() {
    const BLOCKS: u64 = 24;
    let is_rewritten = |index: u64| index.is_multiple_of(2);
    let torn_everywhere = std::rc::Rc::new(std::cell::Cell::new(0));
    for seed in 0..8 {
        let torn_everywhere = torn_everywhere.clone();
        Cluster::simulate(seed, Layout::of(3), async move |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            for index in 0..BLOCKS {
                guest.write(index * BLOCK as u64, block(1)).await.unwrap();
            }
            let has_snapshot = seed % 2 == 1;
            if has_snapshot {
                execute(&cluster, "disk", DiskCommand::CreateSnapshot { snapshot: "s".into() }).await;
            }
            cluster.sleep(QUIET).await;
            for index in (0..BLOCKS).filter(|&index| is_rewritten(index)) {
                guest.write(index * BLOCK as u64, block(2)).await.unwrap();
            }
            let cut = if seed < 2 { Machine::power_cut_losing_all } else { Machine::power_cut };
            let is_torn = tear_overwrites(&cluster, 0..BLOCKS / 2, cut).await;
            torn_everywhere.update(|count| count + u32::from(is_torn));
            let guest = open(&cluster, "disk").await;
            for index in 0..BLOCKS {
                assert_eq!(
                    read_number(&guest, index * BLOCK as u64).await,
                    1 + u64::from(is_rewritten(index))
                );
            }
            if has_snapshot {
                let snapshot = open(&cluster, "disk@s").await;
                for index in 0..BLOCKS {
                    assert_eq!(read_number(&snapshot, index * BLOCK as u64).await, 1);
                }
            }
            expect_three_copies(&cluster, "disk").await;
        });
    }
    assert!(torn_everywhere.get() >= 2, "only {} runs tore all three", torn_everywhere.get());
}
