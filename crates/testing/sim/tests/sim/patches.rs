//! Writes that went to stand-ins, after all three homes of their object are gone.
//!
//! Recovery is paused, and the homes go one by one. So logs and votes move away in time, and objects don't.

use kelpie_node_api::{CheckOptions, ClusterCommand, Control, DiskCommand, Health};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const OUT_AFTER: u64 = 900;
const MIB: u64 = 1 << 20;

fn layout() -> Layout {
    Layout { repair_after: secs(OUT_AFTER), ..Layout::of(12) }
}

fn at(index: u64) -> u64 {
    index * BLOCK as u64
}

/// A disk whose first eight blocks hold 1, and the homes of those.
async fn prepare(cluster: &Cluster) -> Vec<usize> {
    let guest = create(cluster, "disk", 0).await;
    guest.write(0, block(1).repeat(8)).await.unwrap();
    cluster.sleep(QUIET).await;
    administer(cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
    locate(cluster, "disk").await.1
}

async fn kill(cluster: &Cluster, node: usize) {
    cluster.machine(node).kill();
    cluster.sleep(secs(20)).await;
}

async fn revive(cluster: &Cluster, node: usize) {
    cluster.start(node);
    cluster.sleep(secs(20)).await;
}

async fn write(cluster: &Cluster, indices: &[u64], number: u64) {
    let guest = open(cluster, "disk").await;
    for &index in indices {
        guest.write(at(index), block(number)).await.unwrap();
    }
    drop(guest);
    cluster.sleep(2 * QUIET).await;
}

async fn stand_in(cluster: &Cluster, homes: &[usize]) -> usize {
    locate(cluster, "disk").await.1.into_iter().find(|holder| !homes.contains(holder)).unwrap()
}

/// Through a node that has just started, and so has nothing in its cache.
async fn open_afresh(cluster: &Cluster, export: &str) -> Guest {
    let node = cluster.any_server().await.index;
    revive(cluster, node).await;
    cluster.server(node).open(export).await.unwrap()
}

/// `None` stands for an error.
async fn expect(cluster: &Cluster, export: &str, blocks: &[(u64, Option<u64>)]) {
    let guest = open_afresh(cluster, export).await;
    for &(index, number) in blocks {
        let found = guest.read(at(index), BLOCK).await.ok();
        let first = found.as_ref().map(|bytes| bytes[0]);
        assert!(found == number.map(block), "block {index} of {export} is {first:?}, not {number:?}");
    }
}

#[test]
fn a_stand_in_serves_what_it_was_sent_and_that_gets_three_copies_again() {
    [false, true].into_iter().for_each(lose_every_home_beside_a_stand_in);
}

fn lose_every_home_beside_a_stand_in(are_removed: bool) {
    Cluster::simulate(1, layout(), async |cluster| {
        let homes = prepare(&cluster).await;
        kill(&cluster, homes[0]).await;
        write(&cluster, &[2, 3], 2).await;
        snapshot(&cluster, "disk", "then").await;
        let clone = DiskCommand::Clone { parent: "disk".into(), snapshot: "then".into() };
        execute(&cluster, "clone", clone).await;
        // Large enough to be staged.
        open(&cluster, "disk").await.write(MIB, block(5).repeat(256)).await.unwrap();
        write(&cluster, &[3], 3).await;
        kill(&cluster, homes[1]).await;
        kill(&cluster, homes[2]).await;

        let survivors = [(2, Some(2)), (3, Some(3)), (256, Some(5)), (511, Some(5))];
        expect(&cluster, "disk", &survivors).await;
        for export in ["disk@then", "clone"] {
            expect(&cluster, export, &[(2, Some(2)), (3, Some(2)), (4, None), (256, Some(0))]).await;
        }
        write(&cluster, &[4], 4).await;
        expect(&cluster, "disk", &[(4, Some(4)), (5, None), (8, Some(0))]).await;

        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(OUT_AFTER)).await;
        let status = cluster.any_server().await.status().await.unwrap();
        assert!(status.problems[0].contains("lost or out of reach in: clone, disk;"), "{status:?}");
        execute(&cluster, "clone", DiskCommand::Delete { with_snapshots: false }).await;
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "then".into() }).await;
        if are_removed {
            let nodes = homes.iter().map(|&node| cluster.member(node).name.clone()).collect();
            administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
            cluster.sleep(QUIET).await;
        }
        let report = cluster
            .any_server()
            .await
            .call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await)
            .await;
        let findings = report.unwrap().unwrap().findings;
        let mut names = Vec::from_iter(homes.iter().map(|&node| cluster.member(node).name.clone()));
        names.sort();
        let expected = match are_removed {
            true => "lost 8192 bytes at 0, 12288 bytes at 20480".into(),
            false => format!("until these are back or removed: {}", names.join(", ")),
        };
        assert!(findings[0].ends_with(&expected), "{findings:?}");

        // The object is never whole again, but nothing that it lacks is needed any more.
        write(&cluster, &[0, 1, 5, 6, 7], 6).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        for _ in 0..200 {
            assert_eq!(cluster.any_server().await.status().await.unwrap().health, Health::Ok);
            cluster.sleep(secs(1) / 10).await;
        }
        for &holder in &locate(&cluster, "disk").await.1[..2] {
            cluster.destroy(holder);
        }
        expect(&cluster, "disk", &survivors).await;
    });
}

#[test]
fn patches_on_several_stand_ins_are_joined_and_a_gap_between_them_is_never_read_across() {
    Cluster::simulate(1, layout(), async |cluster| {
        let homes = prepare(&cluster).await;
        kill(&cluster, homes[0]).await;
        let first = stand_in(&cluster, &homes).await;
        write(&cluster, &[1, 2], 2).await;
        kill(&cluster, first).await;
        let second = stand_in(&cluster, &homes).await;
        write(&cluster, &[2, 3], 3).await;
        revive(&cluster, first).await;
        write(&cluster, &[4], 4).await;
        for node in [second, homes[1], homes[2]] {
            kill(&cluster, node).await;
        }

        // The first stand-in has blocks 1 and 2, and can't know which of them was overwritten while it was away.
        expect(&cluster, "disk", &[(4, Some(4)), (2, None), (1, None)]).await;
        revive(&cluster, second).await;
        expect(&cluster, "disk", &[(1, Some(2)), (2, Some(3)), (3, Some(3)), (4, Some(4)), (0, None)]).await;
    });
}

#[test]
fn living_with_lost_blocks_beside_a_patch_lets_health_be_ok() {
    Cluster::simulate(1, layout(), async |cluster| {
        let homes = prepare(&cluster).await;
        kill(&cluster, homes[0]).await;
        write(&cluster, &[2], 2).await;
        kill(&cluster, homes[1]).await;
        kill(&cluster, homes[2]).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(OUT_AFTER + 60)).await;
        assert_eq!(cluster.any_server().await.status().await.unwrap().health, Health::Degraded);
        administer(&cluster, ClusterCommand::DismissLoss).await;
        cluster.until_healthy(RECOVERY).await;
    });
}

/// Its writer tells only an object's present holders that it is dead.
#[test]
fn a_former_stand_in_frees_the_patch_of_an_object_that_has_died() {
    Cluster::simulate(1, layout(), async |cluster| {
        let homes = prepare(&cluster).await;
        kill(&cluster, homes[0]).await;
        let stand_in = stand_in(&cluster, &homes).await;
        write(&cluster, &[1], 2).await;
        revive(&cluster, homes[0]).await;
        let objects = async || cluster.server(stand_in).status().await.unwrap().nodes[stand_in].objects;
        assert_eq!(objects().await, 1);

        open(&cluster, "disk").await.zero(0, SLOT).await.unwrap();
        cluster.sleep(RECOVERY).await;
        assert_eq!(objects().await, 0, "a dead patch is kept");
    });
}

#[test]
fn a_status_names_the_node_the_object_and_the_disk_of_a_patch() {
    Cluster::simulate(0, layout(), async |cluster| {
        let homes = prepare(&cluster).await;
        kill(&cluster, homes[0]).await;
        write(&cluster, &[1], 2).await;
        let name = cluster.member(stand_in(&cluster, &homes).await).name.clone();
        let problems = cluster.any_server().await.status().await.unwrap().problems.join("\n");
        assert!(
            problems.contains(&format!("wait to be completed, on: {name} (one is object ")),
            "{problems}"
        );
        assert!(problems.contains(&format!(" of disk disk, on {name})")), "{problems}");
    });
}
