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
    let bounds = Bounds { lane_divisor: 512, requests_per_peer: 8, long_calls: 1, ..Bounds::STANDARD };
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

// Known issue: bug 1601.
#[test]
#[should_panic(expected = "the takeover took")]
fn a_dead_gateways_disk_is_taken_over_in_time_on_a_congested_network() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let (guest, other) = (create(&cluster, "disk", 0).await, create(&cluster, "other", 1).await);
        write_block(&guest, 0, 1).await;
        cluster.nodes().for_each(|node| cluster.machine(node).set_extra_latency(Duration::from_millis(100)));
        write_slots(&other, 100, 1).await;
        cluster.machine(0).set_isolated(true);
        let began = cluster.rt().now();
        while cluster.server(1).open("disk").await.is_err() {
            assert!(cluster.rt().now() - began < RECOVERY, "the disk is never taken over");
        }
        let took = cluster.rt().now() - began;
        assert!(took <= secs(5), "the takeover took {took:?}");
    });
}
