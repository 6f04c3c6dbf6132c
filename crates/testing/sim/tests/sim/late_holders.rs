//! A holder that is frozen or has a slow drive, while guests go on writing through another node.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_node_api::{Control, DiskCommand, Health, NodeMetrics};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const MS: Duration = Duration::from_millis(1);
const DISKS: usize = 4;
const SLOTS: u64 = 16;
const LARGE_BLOCKS: usize = 32;
const VICTIM: usize = 3;

fn layout() -> Layout {
    Layout { cache_size: 32 << 20, ..Layout::of(6) }
}

async fn guests(cluster: &Cluster) -> Vec<Guest> {
    let mut guests = Vec::new();
    for disk in 0..DISKS {
        guests.push(create(cluster, &format!("disk{disk}"), 0).await);
    }
    guests
}

/// Every disk makes a write each 4 ms, all over its slots, and every fourth is large enough to be staged.
/// Gives the waits, in order of length.
async fn load(cluster: &Cluster, guests: &[Guest], time: Duration) -> Vec<Duration> {
    let (rt, began) = (cluster.rt(), cluster.rt().now());
    let one_disk = async |guest: &Guest| {
        let mut waits = Vec::new();
        for number in 0..time.as_millis() as u64 / 4 {
            let due = began + 4 * MS * number as u32;
            rt.sleep_until(due).await;
            let blocks = if number % 4 == 0 { LARGE_BLOCKS } else { 4 };
            let offset = number / 4 % SLOTS * SLOT + number % 29 * (LARGE_BLOCKS * BLOCK) as u64;
            guest.write(offset, block(number).repeat(blocks)).await.unwrap();
            waits.push(rt.now() - due);
        }
        waits
    };
    let mut waits = join_all(guests.iter().map(one_disk)).await.concat();
    waits.sort();
    waits
}

fn p99(waits: &[Duration]) -> Duration {
    waits[waits.len() * 99 / 100]
}

async fn metrics(cluster: &Cluster) -> NodeMetrics {
    cluster.server(0).call(async |node| node.metrics().await).await.unwrap()
}

/// Runs the load before and after a fault, and checks that guests can't tell.
async fn expect_unfelt(cluster: &Rc<Cluster>, time: Duration, fault: impl FnOnce()) {
    let guests = guests(cluster).await;
    let healthy = load(cluster, &guests, secs(2)).await;
    let staged_before = metrics(cluster).await.staged_bytes;
    fault();
    let waits = load(cluster, &guests, time).await;
    let (before, after, longest) = (p99(&healthy), p99(&waits), waits[waits.len() - 1]);
    assert!(after <= before * 3 / 2, "p99 went from {before:?} to {after:?}");
    assert!(longest <= 20 * MS, "a write waited {longest:?}");
    let large_bytes = (waits.len() / 4 * LARGE_BLOCKS * BLOCK) as u64;
    assert_eq!(metrics(cluster).await.staged_bytes - staged_before, large_bytes, "some went through the log");
}

#[test]
fn a_frozen_holder_is_not_felt() {
    Cluster::simulate(0, layout(), async |cluster| {
        let victim = cluster.machine(VICTIM).process().unwrap();
        expect_unfelt(&cluster, secs(6), || victim.pause()).await;
        victim.resume();
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk0").await;
    });
}

/// Writes are slow then on every holder, so their times can't show that one has stopped.
#[test]
fn a_holder_that_freezes_during_a_surge_adds_little_to_it() {
    let surge_time = |freezes: bool| {
        Cluster::simulate(0, Layout { cache_size: 256 << 20, ..layout() }, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            cluster.nodes().for_each(|node| cluster.machine(node).drive().set_bandwidth(200 << 20));
            let writer = async |first: u64| {
                for number in (first..160).step_by(32) {
                    if freezes && number == 80 {
                        cluster.machine(VICTIM).process().unwrap().pause();
                    }
                    guest.write(number * SLOT, block(number).repeat(256)).await.unwrap();
                }
            };
            let began = cluster.rt().now();
            join_all((0..32).map(writer)).await;
            cluster.rt().now() - began
        })
    };
    let (healthy, frozen) = (surge_time(false), surge_time(true));
    assert!(frozen <= healthy * 3 / 2, "it took {frozen:?} and not {healthy:?}");
}

#[test]
fn a_slow_drive_is_not_felt_and_is_named_until_it_is_mended() {
    Cluster::simulate(0, layout(), async |cluster| {
        let drive = cluster.machine(VICTIM).drive();
        expect_unfelt(&cluster, secs(12), || drive.set_operation_rate(50)).await;
        let slow_drives = async || {
            let mut warnings = cluster.server(0).status().await.unwrap().warnings;
            warnings.retain(|warning| warning.contains("slow drive"));
            warnings
        };
        let named = slow_drives().await;
        assert!(named.len() == 1 && named[0].starts_with(&cluster.member(VICTIM).name), "{named:?}");

        drive.mend();
        cluster.sleep(secs(10)).await;
        assert_eq!(slow_drives().await, [""; 0]);
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk0").await;
    });
}

#[test]
fn hiccups_that_staging_goes_round_leave_health_ok_and_no_garbage() {
    let objects_left = |hiccups: usize| {
        Cluster::simulate(0, Layout { cache_size: 256 << 20, ..layout() }, async |cluster| {
            let guests = guests(&cluster).await;
            cluster.until_healthy(RECOVERY).await;
            let trouble = async {
                for round in 0..hiccups {
                    let process = cluster.machine(1 + round % 5).process().unwrap();
                    process.pause();
                    cluster.sleep(15 * MS).await;
                    process.resume();
                    cluster.sleep(100 * MS).await;
                    let status = cluster.server(0).status().await.unwrap();
                    assert_eq!(status.health, Health::Ok, "{:?}", status.problems);
                }
            };
            futures::join!(load(&cluster, &guests, secs(3)), trouble);
            let hedges = metrics(&cluster).await.hedged_stagings;
            assert!(hedges >= hiccups as u64 / 2, "few hiccups met a staged write");
            cluster.sleep(QUIET).await;
            cluster.until_healthy(RECOVERY).await.nodes.iter().map(|node| node.objects).sum::<u64>()
        })
    };
    let (after_hiccups, after_none) = (objects_left(20), objects_left(0));
    assert_eq!(after_hiccups, after_none);
    assert!(after_none <= 3 * DISKS as u64 * (SLOTS + 3), "only inodes and slots should be left");
}

/// The two holders that have it don't know where the third copy went.
#[test]
fn a_staged_write_gets_its_third_copy_back_when_its_stand_in_is_lost() {
    Cluster::simulate(0, Layout { cache_size: 256 << 20, ..Layout::of(7) }, async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let (_, holders) = locate(&cluster, "disk").await;
        let gateway = cluster.nodes().rfind(|node| !holders.contains(node)).unwrap();
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        guest.write(SLOT, block(1).repeat(LARGE_BLOCKS)).await.unwrap();
        cluster.sleep(QUIET).await;
        let objects = async || {
            let nodes = cluster.until_healthy(RECOVERY).await.nodes;
            let of =
                |index| nodes.iter().find(|node| node.name == cluster.member(index).name).unwrap().objects;
            cluster.nodes().map(of).collect::<Vec<_>>()
        };
        let before = objects().await;

        cluster.machine(holders[0]).set_isolated(true);
        guest.write(0, block(2).repeat(LARGE_BLOCKS)).await.unwrap();
        cluster.sleep(10 * MS).await;
        cluster.machine(holders[0]).set_isolated(false);
        // A disk that never rests makes no checkpoint for over ten seconds.
        let keep_busy = async {
            loop {
                guest.write(SLOT, block(3)).await.unwrap();
                cluster.sleep(secs(1)).await;
            }
        };
        let lose_stand_in = async {
            let after = objects().await;
            assert_eq!(after[holders[0]], before[holders[0]], "the holder should have missed it");
            let stand_in =
                cluster.nodes().find(|node| after[*node] > before[*node] && !holders.contains(node));
            let stand_in = stand_in.expect("no stand-in has it");
            assert_ne!(stand_in, gateway);
            cluster.machine(stand_in).kill();
            cluster.machine(stand_in).drive().wipe();
            cluster.start(stand_in);
            cluster.sleep(secs(1)).await;
            assert_eq!(objects().await[holders[0]], before[holders[0]] + 1, "health is ok with two copies");
        };
        kelpie_env::race(lose_stand_in, keep_busy).await;
    });
}
