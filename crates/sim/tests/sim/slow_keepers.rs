//! A keeper that is slow, but not so slow as to count as sick, must not stop the takeovers that need it.

use std::time::Duration;

use futures::future::join_all;
use kelpie_fake::Filter;
use kelpie_front::CacheMode;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

/// A synced write is two operations of the fake drive.
const SYNCS_IN_1100_MS: Duration = Duration::from_millis(550);
const SYNCS_IN_3800_MS: Duration = Duration::from_millis(1900);
const SYNCS_IN_5000_MS: Duration = Duration::from_millis(2500);
const SYNCS_IN_600_MS: Duration = Duration::from_millis(300);

async fn expect_to_open(cluster: &Cluster) {
    for _ in 0..10 {
        cluster.sleep(secs(60)).await;
        if let Ok(guest) = cluster.server(1).open("disk").await {
            return assert_eq!(read_number(&guest, 0).await, 1, "wrong answer");
        }
    }
    let status = cluster.server(1).status().await.unwrap();
    let states: Vec<_> = status.nodes.iter().map(|node| node.state).collect();
    panic!("no disk opens: {states:?} {:?} {:?} {:?}", status.health, status.problems, status.warnings);
}

/// Every host returns, n4 with a slow drive.
fn after_a_power_cut(latency: Duration) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        create(&cluster, "disk", CacheMode::Writethrough, 0).await.write(0, block(1)).await.unwrap();
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.machine(4).drive().set_latency(latency..=latency);
        cluster.nodes().for_each(|index| cluster.start(index));
        expect_to_open(&cluster).await;
    });
}

/// The guest's writes go on, and then its VM is restarted.
fn on_three_hosts(latency: Duration) {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        cluster.machine(2).drive().set_latency(latency..=latency);
        guest.write(0, block(1)).await.unwrap();
        drop(guest);
        expect_to_open(&cluster).await;
    });
}

#[test]
fn disks_open_after_a_power_cut_with_one_slow_drive_of_five() {
    after_a_power_cut(SYNCS_IN_1100_MS);
    after_a_power_cut(SYNCS_IN_3800_MS);
}

#[test]
fn disks_open_with_one_slow_drive_of_three() {
    on_three_hosts(SYNCS_IN_1100_MS);
    on_three_hosts(SYNCS_IN_3800_MS);
}

// Known issue: bug 48.
#[test]
#[should_panic(expected = "no disk opens: [Up, Up, Up, Up, Up]")]
fn disks_open_after_a_power_cut_with_a_drive_that_is_almost_slow_enough_to_be_marked_down() {
    after_a_power_cut(SYNCS_IN_5000_MS);
}

#[test]
fn control_with_syncs_of_under_a_second() {
    after_a_power_cut(SYNCS_IN_600_MS);
    on_three_hosts(SYNCS_IN_600_MS);
}

#[test]
fn a_sick_bystander_does_not_hold_up_a_move_between_healthy_nodes() {
    let mut slow = Vec::new();
    for (seed, filter) in (0..10).zip(Filter::ALL.into_iter().cycle()) {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let names: Vec<_> = (0..16).map(|number| format!("disk{number}")).collect();
            let mut guests = Vec::new();
            for name in &names {
                guests.push(create(&cluster, name, CacheMode::Writethrough, 1).await);
            }
            cluster.sleep(QUIET).await;
            cluster.machine(0).set_filter(Some(filter));
            join_all(guests.iter().map(|guest| write_slots(guest, 4, 1))).await;
            drop(guests);
            let moves = names.iter().map(async |name| {
                let began = cluster.rt().now();
                let guest = cluster.server(2).open(name).await.unwrap();
                let took = cluster.rt().now() - began;
                expect_slots(&guest, 4, 1).await;
                took.as_secs()
            });
            let longest = join_all(moves).await.into_iter().max().unwrap();
            slow.extend((longest >= 5).then_some((filter, longest)));
        });
    }
    assert!(slow.is_empty(), "seconds to move a disk that has no client: {slow:?}");
}
