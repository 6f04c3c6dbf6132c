//! Repair in a busy cluster of which a few hosts are very slow, while epochs keep changing. Times are virtual.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_env::{Bounds, race};
use kelpie_node_api::{ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Conditions;

use crate::resuming::{cut_power, resume_without_margin, start, status};
use crate::rig::*;

const NODES: usize = 16;
/// The quick nodes come first, then the slow ones, and last the one that is destroyed.
const QUICK: usize = 13;
const LOST: usize = NODES - 1;
const DISKS: usize = 15;
const SLOTS: u64 = 512;
const LIMIT: Duration = secs(40);
const DISK_NAMES: [&str; 2] = ["disk0", "disk14"];

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Copy)]
struct Trouble {
    /// Of the two slow hosts. They are just quick enough to stay up.
    round_trips: [Duration; 2],
    between_epochs: Duration,
    /// Every node then compares all its partitions, and counts as filling.
    all_restart: bool,
}

const FLEET: Trouble =
    Trouble { round_trips: [millis(400), secs(2)], between_epochs: millis(1500), all_restart: false };

#[derive(Debug)]
struct Outcome {
    /// From the lost host's going out until the quick ones had this share of its copies: 50% and 95%.
    times: [Option<Duration>; 2],
    write_p99: Duration,
    epochs: u64,
    /// How much of their share the slow hosts had within the limit, in percent.
    on_slow_hosts: u64,
}

async fn objects_on(cluster: &Cluster, nodes: std::ops::Range<usize>) -> u64 {
    let count =
        async |node| cluster.server(node).call(async |node| node.metrics().await.objects).await.unwrap();
    join_all(nodes.map(count)).await.into_iter().sum()
}

/// Small messages make small batches, so that a few thousand copies are as many batches as a large cluster's.
fn layout() -> Layout {
    let bounds = Bounds { batch_bytes: 8 << 10, ..Bounds::STANDARD };
    Layout { bounds, repair_after: secs(15), ..Layout::of(NODES) }
}

async fn fill(cluster: &Cluster) {
    for disk in 0..DISKS {
        let name = format!("disk{disk}");
        execute(cluster, &name, DiskCommand::Create { size: 100 << 30 }).await;
        let guest = cluster.server(disk).open(&name).await.unwrap();
        let write = async |slot| guest.write(slot * 50 * SLOT, block(1).repeat(2)).await.unwrap();
        stream::iter(0..SLOTS).for_each_concurrent(32, write).await;
    }
    cluster.sleep(2 * QUIET).await;
}

/// Changes something that moves no data.
async fn make_epochs(cluster: &Cluster, interval: Duration) {
    let server = cluster.server(0);
    for rate in 1.. {
        let command = server.administer(ClusterCommand::ScrubRate { rate: Some(rate) });
        let _ = futures::join!(command, cluster.sleep(interval));
    }
}

async fn keep_writing(cluster: &Cluster, guest: &Guest, waits: &RefCell<Vec<Duration>>) {
    for count in 0.. {
        let began = cluster.rt().now();
        write_block(guest, count % 4 * SLOT, count).await;
        waits.borrow_mut().push(cluster.rt().now() - began);
        cluster.sleep(millis(200)).await;
    }
}

fn lose_a_host(seed: u64, trouble: Trouble) -> Outcome {
    Cluster::simulate(seed, layout(), async |cluster| {
        let rt = cluster.rt();
        let epoch = async || cluster.server(0).call(async |node| node.view().number).await.unwrap();
        fill(&cluster).await;
        cluster.destroy(LOST);
        if trouble.all_restart {
            cluster.sleep(secs(5)).await;
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            cluster.sleep(secs(20)).await;
            (0..LOST).for_each(|node| cluster.start(node));
            cluster.sleep(secs(5)).await;
        }
        let mut guests = Vec::new();
        for node in (0..QUICK).step_by(2) {
            guests.push(create(&cluster, &format!("guest{node}"), node).await);
            write_slots(&guests[node / 2], 4, 0).await;
        }
        let latency = millis(2)..=millis(12);
        cluster.world.set_conditions(Conditions { latency, ..Conditions::default() });
        for (node, round_trip) in (QUICK..).zip(trouble.round_trips) {
            cluster.machine(node).set_extra_latency(round_trip / 2);
        }
        let (waits, mut counts) = (RefCell::new(Vec::<Duration>::new()), Vec::new());
        let resume = ClusterCommand::RecoveryRate { rate: None };
        let watch = async {
            let is_out = async || {
                let view = cluster.server(0).call(async |node| node.view()).await.unwrap();
                let lost = view.named(&cluster.member(LOST).name).unwrap().id;
                let partitions = (0..100).map(kelpie_types::Partition);
                !partitions.flat_map(|partition| view.homes(partition)).any(|home| home == lost)
            };
            while !is_out().await {
                cluster.sleep(millis(20)).await;
            }
            while trouble.all_restart && cluster.server(0).administer(resume.clone()).await != Some(Ok(())) {}
            waits.borrow_mut().clear();
            let began = rt.now();
            while rt.now() - began < LIMIT {
                counts.push((rt.now() - began, objects_on(&cluster, 0..QUICK).await, waits.borrow().len()));
                cluster.sleep(millis(250)).await;
            }
        };
        let load = join_all(guests.iter().map(|guest| keep_writing(&cluster, guest, &waits)));
        let (first_epoch, slow_first) = (epoch().await, objects_on(&cluster, QUICK..LOST).await);
        race(watch, race(make_epochs(&cluster, trouble.between_epochs), async { drop(load.await) })).await;
        let epochs = epoch().await - first_epoch;
        let slow_gain = objects_on(&cluster, QUICK..LOST).await.saturating_sub(slow_first);

        (QUICK..LOST).for_each(|node| cluster.machine(node).set_extra_latency(Duration::ZERO));
        cluster.until_healthy(RECOVERY).await;
        for disk in DISK_NAMES {
            expect_three_copies(&cluster, disk).await;
        }
        let (first, last) = (counts[0].1, objects_on(&cluster, 0..QUICK).await);
        assert!(last > first + 400, "there was little to repair: {first} to {last} copies");
        let on_slow_hosts = 100 * slow_gain / (objects_on(&cluster, QUICK..LOST).await - slow_first);
        let reached = |percent| counts.iter().find(|it| it.1 >= first + (last - first) * percent / 100);
        let mut waits = waits.take();
        waits.truncate(reached(95).map_or(usize::MAX, |it| it.2));
        waits.sort();
        Outcome {
            times: [50, 95].map(|it| Some(reached(it)?.0)),
            write_p99: waits[waits.len() * 99 / 100],
            epochs,
            on_slow_hosts,
        }
    })
}

fn expect_quick_repair(trouble: Trouble, limit: Duration) -> Outcome {
    let outcome = lose_a_host(1, trouble);
    let Outcome { times: [_, time], write_p99, epochs, on_slow_hosts } = outcome;
    println!("{outcome:?}");
    assert!(epochs > 20, "there were too few epochs to show anything");
    assert!(time.is_some_and(|time| time < limit) && write_p99 < millis(100), "{outcome:?}");
    assert!(on_slow_hosts >= 50, "the slow hosts are left out: {outcome:?}");
    outcome
}

/// Bug 3700.
#[test]
fn quick_hosts_are_repaired_in_seconds_beside_slow_ones() {
    expect_quick_repair(FLEET, secs(4));
}

/// With bug 3700 it never ended, which still fails this, with another complaint.
// Known issue: bug 4212.
#[test]
#[should_panic(expected = "the last of the repair is late")]
fn quick_hosts_are_repaired_beside_slow_ones_after_every_node_has_restarted() {
    let outcome = expect_quick_repair(Trouble { all_restart: true, ..FLEET }, secs(20));
    assert!(outcome.times[1] < Some(secs(8)), "the last of the repair is late: {outcome:?}");
}

// Known issue: bug 3704.
#[test]
#[should_panic(expected = "removal is advised after a resume that sufficed")]
fn a_resume_that_suffices_ends_the_advice_to_remove_hosts_in_congestion() {
    Cluster::simulate(1, Layout::of(10), async |cluster| {
        for disk in 0..60 {
            write_block(&create(&cluster, &format!("disk{disk}"), disk % 10).await, 0, 1).await;
        }
        cut_power(&cluster);
        cluster
            .world
            .set_conditions(Conditions { latency: millis(30)..=millis(50), ..Conditions::default() });
        start(&cluster, &Vec::from_iter(0..8)).await;
        cluster.sleep(secs(10)).await;
        assert_eq!(resume_without_margin(&cluster, 0).await, Ok(()));
        cluster.sleep(secs(10)).await;
        let (problems, began) = (status(&cluster, 0).await.problems, cluster.rt().now());
        while !status(&cluster, 0).await.stranded.is_empty() {
            assert!(cluster.rt().now() - began < secs(600), "the resume didn't suffice");
            cluster.sleep(secs(2)).await;
        }
        let (advises_removal, took) =
            (problems.iter().any(|it| it.contains("member remove")), cluster.rt().now() - began);
        assert!(
            !advises_removal,
            "removal is advised after a resume that sufficed, for {took:?}: {problems:?}"
        );
    });
}
