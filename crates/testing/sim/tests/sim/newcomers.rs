//! A writer's own pointers must not retire the homes that it is installing, or the log can be stranded for good.

use std::collections::BTreeSet;
use std::time::Duration;

use kelpie_node_api::ClusterCommand;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const NODES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Gateway {
    /// It never returns, and the operator does what `status` advises.
    Removed,
    /// It returns with an empty drive.
    Emptied,
    Intact,
}

/// The power fails, and one host is lost at most. A while later the VM is started on another host.
/// Says what `status` reports if the disk can't be opened any more.
fn after_a_power_cut(
    seed: u64,
    fate: Gateway,
    slow_home: Duration,
    vm_starts_after: Duration,
) -> Option<String> {
    Cluster::simulate(seed, Layout::of(NODES), async |cluster| {
        drop(create(&cluster, "disk", 0).await);
        let homes: BTreeSet<_> = locate(&cluster, "disk").await.0.into_iter().collect();
        let gateway = cluster.nodes().rfind(|index| !homes.contains(index)).unwrap();
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        let near: BTreeSet<_> = draw_log(&cluster, "disk", &guest, SLOT).await.into_iter().collect();
        guest.write(0, block(1)).await.unwrap();

        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        if fate == Gateway::Emptied {
            cluster.destroy(gateway);
        }
        let returning = cluster.nodes().filter(|&index| index != gateway || fate != Gateway::Removed);
        returning.for_each(|index| cluster.start(index));
        if !slow_home.is_zero() {
            let home = *homes.difference(&near).next().unwrap();
            cluster.sleep(secs(1)).await;
            cluster.machine(home).drive().set_latency(slow_home..=slow_home);
        }
        if fate == Gateway::Removed {
            cluster.sleep(secs(30)).await;
            let nodes = vec![cluster.member(gateway).name.clone()];
            administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
        }
        cluster.sleep(vm_starts_after).await;

        let other = cluster.nodes().find(|index| !homes.contains(index) && !near.contains(index)).unwrap();
        for _ in 0..10 {
            if let Ok(guest) = cluster.server(other).open("disk").await {
                assert_eq!(read_number(&guest, 0).await, 1, "wrong answer");
                return None;
            }
            cluster.sleep(secs(60)).await;
        }
        let status = cluster.server(other).status().await.unwrap();
        Some(format!("{:?} {:?} {:?}", status.health, status.stranded, status.problems))
    })
}

fn stranded_runs(fate: Gateway, slow_home: Duration) -> Vec<String> {
    let run = |seed| {
        let delay = Duration::from_millis(500 * seed);
        Some(format!("seed {seed}, after {delay:?}: {}", after_a_power_cut(seed, fate, slow_home, delay)?))
    };
    (1..=6).filter_map(run).collect()
}

#[test]
fn a_disk_outlives_a_power_cut_and_the_removal_of_its_gateway() {
    let stranded = stranded_runs(Gateway::Removed, Duration::from_millis(20));
    assert!(stranded.is_empty(), "{stranded:#?}");
}

#[test]
fn a_disk_outlives_a_power_cut_that_empties_its_gateway() {
    let stranded = stranded_runs(Gateway::Emptied, Duration::from_millis(20));
    assert!(stranded.is_empty(), "{stranded:#?}");
}

#[test]
fn control_with_drives_that_are_all_equally_quick() {
    assert_eq!(stranded_runs(Gateway::Removed, Duration::ZERO), Vec::<String>::new());
}

#[test]
fn control_with_a_gateway_that_returns() {
    assert_eq!(stranded_runs(Gateway::Intact, Duration::from_millis(20)), Vec::<String>::new());
}
