//! Hosts that start before their data file system is mounted, and so on an empty folder.

use kelpie_fake::DriveImage;
use kelpie_front::{CacheMode, ClusterCommand, Health};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const SLOTS: u64 = 8;
const ADVICE: &str = "mount it and restart the node";

/// Every slot saves a 1, and then a 2 on three keepers alone, as the power fails. The other hosts start again.
/// Gives those three.
async fn lose_power(cluster: &Cluster) -> Vec<usize> {
    let voters = cluster.server(0).status().await.unwrap().voters;
    let is_voter = |node: &usize| voters.contains(&cluster.member(*node).name);
    drop(create(cluster, "disk", CacheMode::Writethrough, 0).await);
    let mut three = locate(cluster, "disk").await.0;
    three.sort_by_key(is_voter);
    three.truncate(3);
    assert!(!three.iter().all(is_voter), "agreement would stop them");
    let guest = cluster.server(three[0]).open("disk").await.unwrap();
    write_slots(&guest, SLOTS, 1).await;
    let others = Vec::from_iter(cluster.nodes().filter(|node| !three.contains(node)));
    others.iter().for_each(|&node| cluster.machine(node).power_cut());
    write_slots(&guest, SLOTS, 2).await;
    three.iter().for_each(|&node| cluster.machine(node).power_cut());
    others.iter().for_each(|&node| cluster.start(node));
    three
}

/// Gives what their file systems hold.
async fn start_unmounted(cluster: &Cluster, nodes: &[usize]) -> Vec<(usize, DriveImage)> {
    let folders = Vec::from_iter(nodes.iter().map(|&node| (node, cluster.machine(node).drive().copy())));
    for &node in nodes {
        cluster.destroy(node);
        cluster.start(node);
    }
    cluster.sleep(secs(30)).await;
    folders
}

async fn mount_and_restart(cluster: &Cluster, folders: &[(usize, DriveImage)]) {
    for (node, folder) in folders {
        cluster.machine(*node).kill();
        cluster.machine(*node).drive().restore(folder);
        cluster.start(*node);
    }
    cluster.sleep(secs(30)).await;
    // A service manager starts again those that have given up their identity.
    cluster.nodes().filter(|&node| cluster.try_server(node).is_none()).for_each(|node| cluster.start(node));
    cluster.sleep(secs(30)).await;
}

/// Gives the one that isn't admitted.
async fn expect_one_to_wait(cluster: &Cluster) -> usize {
    let waiting = Vec::from_iter(cluster.nodes().filter(|&node| cluster.try_server(node).is_none()));
    assert_eq!(waiting.len(), 1, "a third folder was replaced");
    let status = cluster.any_server().await.status().await.unwrap();
    let name = &cluster.member(waiting[0]).name;
    let is_advised = status.problems.iter().any(|it| it.contains(ADVICE) && it.contains(name));
    assert!(is_advised && status.health == Health::Unavailable, "{:?}", status.problems);
    waiting[0]
}

async fn accept_any_loss(cluster: &Cluster) {
    if !cluster.any_server().await.status().await.unwrap().stranded.is_empty() {
        administer(cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
    }
}

#[test]
fn three_hosts_that_start_unmounted_lose_no_saved_write() {
    // The last waits for longer than it takes to go out.
    for (seed, pause) in [(0, secs(0)), (1, secs(0)), (2, secs(90))] {
        Cluster::simulate(seed, Layout { repair_after: secs(60), ..Layout::of(8) }, async |cluster| {
            let three = lose_power(&cluster).await;
            let folders = start_unmounted(&cluster, &three).await;
            cluster.sleep(pause).await;
            expect_one_to_wait(&cluster).await;
            mount_and_restart(&cluster, &folders).await;
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

#[test]
fn a_third_empty_folder_joins_once_the_old_one_is_given_up() {
    Cluster::simulate(0, Layout::of(8), async |cluster| {
        let three = lose_power(&cluster).await;
        start_unmounted(&cluster, &three).await;
        let third = expect_one_to_wait(&cluster).await;
        let nodes = vec![cluster.member(third).name.clone()];
        administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
        cluster.sleep(secs(30)).await;
        assert!(cluster.try_server(third).is_some(), "it still waits");
        accept_any_loss(&cluster).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
    });
}

// Known issue: bug 711.
#[test]
#[should_panic(expected = "wrong answer in slot")]
fn two_hosts_that_start_unmounted_beside_a_dead_one_lose_no_saved_write() {
    Cluster::simulate(0, Layout::of(8), async |cluster| {
        let three = lose_power(&cluster).await;
        cluster.destroy(three[0]);
        let nodes = vec![cluster.member(three[0]).name.clone()];
        cluster.sleep(secs(1)).await;
        let folders = start_unmounted(&cluster, &three[1..]).await;
        administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
        mount_and_restart(&cluster, &folders).await;
        accept_any_loss(&cluster).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
    });
}
