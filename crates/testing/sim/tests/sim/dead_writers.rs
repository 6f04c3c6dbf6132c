//! Taking logs from a host that has fallen silent, when there is little room or time for the questions.

use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Bounds;
use kelpie_node_api::ClusterCommand;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

/// Bug 1080, with the smallest lanes that a random seed has.
#[test]
fn questions_about_a_silent_hosts_many_logs_leave_room_in_the_control_lanes() {
    const SILENT: usize = 3;
    // Each gateway thread has takeovers of its own, and so gets that much room.
    let threads = Layout::of(4).gateway_threads;
    let bounds = Bounds {
        lane_divisor: 512 / threads,
        requests_per_peer: 8 * threads,
        long_calls: threads,
        ..Bounds::STANDARD
    };
    for loses_power in [false, true] {
        Cluster::simulate(0, Layout { bounds, ..Layout::of(4) }, async |cluster| {
            let (names, mut guests) = (Vec::from_iter((0..60).map(|nth| format!("d{nth}"))), Vec::new());
            for name in &names {
                let guest = create(&cluster, name, SILENT).await;
                write_block(&guest, 0, 1).await;
                guests.push(guest);
            }
            cluster.machine(SILENT).set_isolated(true);
            if loses_power {
                cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
                (0..SILENT).for_each(|node| cluster.start(node));
                cluster.sleep(secs(20)).await;
                administer(&cluster, ClusterCommand::ResumeWithoutMargin).await;
            }
            let take_over = async |(nth, name): (usize, &String)| {
                assert_eq!(read_number(&cluster.server(nth % SILENT).open(name).await.unwrap(), 0).await, 1);
            };
            let all = join_all(names.iter().enumerate().map(take_over));
            assert!(cluster.rt().timeout(secs(15), all).await.is_ok(), "some logs have no writer");
        });
    }
}

/// How long one node takes to open all of a dead gateway's disks.
fn takeover_time(nodes: usize, disks: usize, round_trip: Duration) -> Duration {
    Cluster::simulate(0, Layout::of(nodes), async |cluster| {
        let (names, mut guests) = (Vec::from_iter((0..disks).map(|nth| format!("disk{nth}"))), Vec::new());
        for name in &names {
            guests.push(create(&cluster, name, 0).await);
        }
        let other = create(&cluster, "other", 1).await;
        join_all(guests.iter().map(|guest| write_block(guest, 0, 1))).await;
        // Each end adds it, in each direction.
        cluster.nodes().for_each(|node| cluster.machine(node).set_extra_latency(round_trip / 4));
        write_slots(&other, 100, 1).await;
        cluster.machine(0).set_isolated(true);
        let began = cluster.rt().now();
        let open = async |name: &String| {
            while cluster.server(1).open(name).await.is_err() {
                assert!(cluster.rt().now() - began < RECOVERY, "the disk is never taken over");
            }
        };
        join_all(names.iter().map(open)).await;
        cluster.rt().now() - began
    })
}

/// Bug 1601.
#[test]
fn congestion_adds_a_fixed_number_of_round_trips_to_a_takeover() {
    for (nodes, disks, millis) in [(5, 1, 400), (12, 1, 800), (12, 20, 100), (12, 20, 400)] {
        let round_trip = Duration::from_millis(millis);
        let took = takeover_time(nodes, disks, round_trip);
        assert!(
            took <= secs(5) + 60 * round_trip,
            "{disks} disks took {took:?}, with {round_trip:?} for a call"
        );
    }
}

// Known issue: bug 1601.
#[test]
#[should_panic(expected = "the takeover took")]
fn a_dead_gateways_disk_is_taken_over_in_time_on_a_congested_network() {
    let took = takeover_time(5, 1, Duration::from_millis(400));
    assert!(took <= secs(5), "the takeover took {took:?}");
}

/// Bug 2864.
#[test]
fn a_forced_attach_takes_a_disk_in_time_from_a_paused_gateway_that_owns_the_catalog() {
    for seed in 0..25 {
        Cluster::simulate(seed, Layout::of(8), async |cluster| {
            for nth in 0..16 {
                create(&cluster, &format!("other{nth}"), nth % 8).await;
            }
            let old = create_reserved(&cluster, "disk", 0).await;
            write_block(&old, 0, 1).await;
            cluster.sleep(cluster.rt().jitter(secs(2))).await;
            cluster.server(0).process.pause();
            let began = cluster.rt().now();
            assert_eq!(read_number(&open_reserved(&cluster, "disk", 1).await, 0).await, 1);
            let took = cluster.rt().now() - began;
            assert!(took <= secs(5), "the forced attach took {took:?}");
        });
    }
}
