//! Filling a new or emptied host beside guests. Times are virtual.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::{Control, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const MIB: u64 = 1 << 20;
const GIGABIT: u64 = 125_000_000;

type Waits = Rc<RefCell<Vec<Duration>>>;

/// A disk whose first `slots` slots each have `blocks` blocks.
async fn fill(cluster: &Cluster, slots: u64, blocks: usize) -> Guest {
    execute(cluster, "disk", DiskCommand::Create { size: slots * SLOT }).await;
    let guest = cluster.server(0).open("disk").await.unwrap();
    for slot in 0..slots {
        guest.write(slot * SLOT, block(1).repeat(blocks)).await.unwrap();
    }
    cluster.sleep(QUIET).await;
    guest
}

/// Has a guest on the node make 200 durable writes a second.
async fn add_guest(cluster: &Cluster, node: usize, waits: &Waits) {
    let guest = create(cluster, &format!("guest{node}"), node).await;
    let (rt, waits) = (cluster.rt(), waits.clone());
    cluster.rt().spawn(async move {
        for count in 0.. {
            let began = rt.now();
            guest.write(count % 8 * SLOT, block(count)).await.unwrap();
            waits.borrow_mut().push(rt.now() - began);
            rt.sleep_until(began + rt.jitter(Duration::from_millis(5))).await;
        }
    });
}

fn p99(waits: &Waits) -> Duration {
    let mut waits = waits.take();
    waits.sort();
    waits[waits.len() * 99 / 100]
}

async fn copied_by(cluster: &Cluster, node: usize) -> u64 {
    let Some(server) = cluster.try_server(node) else { return 0 };
    server.call(async |node| node.metrics().await.recovery_bytes_copied).await.unwrap()
}

/// The bytes a second at which a fifth host fetches the middle of its share, and what that does to the p99 of guests' writes.
fn join(link: u64, slots: u64) -> (u64, f64) {
    Cluster::simulate(1, Layout::of(4), async |cluster| {
        drop(fill(&cluster, slots, 1024).await);
        let (newcomer, waits, rt) = (cluster.add(4), Waits::default(), cluster.rt());
        cluster.nodes().for_each(|node| cluster.machine(node).set_bandwidth(Some(link)));
        for node in 0..4 {
            add_guest(&cluster, node, &waits).await;
        }
        cluster.sleep(2 * STAY).await;
        waits.take();
        cluster.sleep(secs(16)).await;
        let healthy = p99(&waits);

        cluster.start(newcomer);
        let deadline = rt.now() + secs(30);
        let until_copied = async |bytes| {
            while copied_by(&cluster, newcomer).await < bytes {
                assert!(rt.now() < deadline, "{:?}", cluster.server(0).status().await);
                cluster.sleep(Duration::from_millis(10)).await;
            }
            rt.now()
        };
        let share = slots * SLOT * 3 / 5;
        let began = until_copied(share * 3 / 10).await;
        waits.take();
        let took = until_copied(share * 7 / 10).await - began;
        let (rate, filling) = ((share * 4 / 10) as f64 / took.as_secs_f64(), p99(&waits));
        println!("link {link}: {:.0} MB/s, p99 {healthy:?} to {filling:?}", rate / 1e6);
        cluster.until_healthy(RECOVERY).await;
        (rate as u64, filling.div_duration_f64(healthy))
    })
}

#[test]
fn a_new_host_fills_at_20_terabytes_in_8_hours_on_10_gigabits() {
    let (rate, slowdown) = join(10 * GIGABIT, 400);
    assert!(rate >= 700_000_000 && slowdown <= 2.0, "{rate} bytes a second, and {slowdown} times the p99");
}

#[test]
fn a_new_host_on_a_slow_link_leaves_room_for_guests() {
    let (rate, slowdown) = join(GIGABIT, 100);
    assert!(rate >= GIGABIT / 3 && slowdown <= 2.0, "{rate} bytes a second, and {slowdown} times the p99");
}

/// Empties n1, and brings it back on a link that needs many minutes for its share. Returns once it has begun to fill.
async fn empty_a_slow_host(cluster: &Cluster) {
    cluster.destroy(1);
    cluster.machine(1).set_bandwidth(Some(200 << 10));
    cluster.start(1);
    let deadline = cluster.rt().now() + RECOVERY;
    while copied_by(cluster, 1).await == 0 {
        assert!(cluster.rt().now() < deadline, "it never began to fill");
        cluster.sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn an_emptied_hosts_data_has_a_third_copy_long_before_it_has_filled() {
    Cluster::simulate(1, Layout { repair_after: secs(5), racks: 5, ..Layout::of(10) }, async |cluster| {
        let guest = fill(&cluster, 400, 64).await;
        let share = cluster.until_healthy(RECOVERY).await.nodes[1].used_bytes;
        empty_a_slow_host(&cluster).await;
        cluster.sleep(secs(5)).await;
        assert!(copied_by(&cluster, 1).await < share / 10);
        for node in 2..10 {
            let copied = copied_by(&cluster, node).await;
            assert!((share / 30..share / 4).contains(&copied), "n{node} took {copied} of {share}");
        }

        (2..4).for_each(|node| cluster.destroy(node));
        expect_slots(&guest, 400, 1).await;
        cluster.machine(1).set_bandwidth(None);
        let status = cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        assert!(status.nodes.iter().map(|node| node.used_bytes).sum::<u64>() < 320 * MIB, "{status:?}");
    });
}

#[test]
fn a_new_host_that_fills_slowly_needs_no_stand_ins_and_holds_up_no_repair() {
    Cluster::simulate(1, Layout { repair_after: secs(5), racks: 4, ..Layout::of(8) }, async |cluster| {
        let guest = fill(&cluster, 400, 64).await;
        let newcomer = cluster.add(8);
        cluster.machine(newcomer).set_bandwidth(Some(200 << 10));
        cluster.start(newcomer);
        cluster.sleep(secs(15)).await;
        for node in 0..8 {
            assert_eq!(copied_by(&cluster, node).await, 0);
        }

        let lost = cluster.server(0).status().await.unwrap().nodes[1].used_bytes;
        cluster.destroy(1);
        cluster.sleep(secs(15)).await;
        let status = cluster.server(0).status().await.unwrap();
        let repaired = status.recovery.bytes_copied - status.nodes[newcomer].bytes_copied;
        assert!(repaired > lost / 2, "{repaired} of {lost}");
        expect_slots(&guest, 400, 1).await;
    });
}

#[test]
fn the_whole_cluster_gives_a_dead_drives_data_its_third_copy() {
    Cluster::simulate(1, Layout { drives: 2, ..Layout::of(8) }, async |cluster| {
        let guest = fill(&cluster, 400, 64).await;
        let held = cluster.until_healthy(RECOVERY).await.nodes[1].used_bytes;
        cluster.sleep(secs(30)).await;
        cluster.machine(1).set_bandwidth(Some(200 << 10));
        cluster.machine(1).mounted("/drives/0").unwrap().die();
        let deadline = cluster.rt().now() + RECOVERY;
        while copied_by(&cluster, 1).await == 0 {
            guest.write(0, block(1)).await.unwrap();
            cluster.sleep(QUIET).await;
            assert!(cluster.rt().now() < deadline, "the drive was never missed");
        }
        cluster.sleep(secs(10)).await;
        assert!(copied_by(&cluster, 1).await < held / 8);
        (2..4).for_each(|node| cluster.destroy(node));
        expect_slots(&guest, 400, 1).await;
    });
}
