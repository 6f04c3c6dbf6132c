//! A plain check mends nothing, but what it has seen counts until it is mended.

use kelpie_node_api::{CheckOptions, CheckReport, ClusterCommand, Control, Health};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

pub async fn check(cluster: &Cluster, options: CheckOptions) -> CheckReport {
    let server = cluster.any_server().await;
    server.call(async move |node| node.check_disk("disk", options).await).await.unwrap().unwrap()
}

/// Makes a disk with one block, and gives its homes.
pub async fn write_block(cluster: &Cluster) -> Vec<usize> {
    // This stands for a store so large that the scrubber is days away.
    administer(cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
    write_slots(&create(cluster, "disk", 0).await, 1, 7).await;
    cluster.sleep(2 * QUIET).await;
    locate(cluster, "disk").await.1
}

/// Has a check find that block rotten on these nodes.
async fn find_rot(cluster: &Cluster, homes: &[usize]) {
    homes.iter().for_each(|&home| rot_block(cluster, home, 7));
    let report = check(cluster, CheckOptions::PLAIN).await;
    assert_eq!(report.degraded + report.lost, 1, "{report:?}");
}

pub async fn expect_advice_for_a_minute(cluster: &Cluster) {
    for _ in 0..30 {
        let status = cluster.any_server().await.status().await.unwrap();
        assert_ne!(status.health, Health::Ok, "health is ok, though a check has found damage");
        assert!(status.problems.iter().any(|it| it.contains("`kelpie check --repair`")), "{status:?}");
        cluster.sleep(secs(2)).await;
    }
}

#[test]
fn damage_that_a_check_has_seen_keeps_health_from_ok_across_restarts_until_it_is_repaired() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let homes = write_block(&cluster).await;
        find_rot(&cluster, &homes[..2]).await;
        expect_advice_for_a_minute(&cluster).await;
        for &home in &homes[..2] {
            cluster.machine(home).reboot();
            cluster.start(home);
            cluster.sleep(secs(20)).await;
        }
        expect_advice_for_a_minute(&cluster).await;
        assert_eq!(check(&cluster, CheckOptions::PLAIN).await.degraded, 1, "it was mended unasked");

        assert_eq!(check(&cluster, CheckOptions::REPAIR).await.repaired, 1);
        cluster.until_healthy(secs(10)).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// Unlike damage, which only a reading shows, this needs no remembering: recovery compares what the homes have.
#[test]
fn a_copy_that_a_check_finds_missing_keeps_health_from_ok_across_restarts_until_it_is_made() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let backups: Vec<_> = cluster.nodes().map(|index| cluster.machine(index).drive().copy()).collect();
        let homes = write_block(&cluster).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster.machine(homes[0]).reboot();
        cluster.machine(homes[0]).drive().restore(&backups[homes[0]]);
        for &home in &homes {
            cluster.machine(home).reboot();
            cluster.start(home);
            cluster.sleep(secs(20)).await;
            assert_eq!(check(&cluster, CheckOptions::PLAIN).await.degraded, 1);
            for index in cluster.nodes() {
                assert_ne!(cluster.server(index).status().await.unwrap().health, Health::Ok);
            }
        }
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn a_block_with_no_good_copy_keeps_health_from_ok_until_it_is_overwritten() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        find_rot(&cluster, &write_block(&cluster).await).await;
        expect_advice_for_a_minute(&cluster).await;
        write_slots(&open(&cluster, "disk").await, 1, 8).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn the_last_good_copy_is_not_dropped_on_the_word_of_homes_that_were_seen_to_be_rotten() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let former = write_block(&cluster).await[0];
        cluster.machine(former).kill();
        cluster.sleep(secs(20)).await;
        let node = cluster.member(former).name.clone();
        administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
        cluster.sleep(secs(30)).await;
        find_rot(&cluster, &locate(&cluster, "disk").await.1).await;
        cluster.start(former);
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// How many objects a check finds wanting, when a block has rotted in all three copies.
fn faults_found(is_patch: bool) -> u64 {
    Cluster::simulate(1, Layout { repair_after: secs(100), ..Layout::of(12) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 1).await;
        drop(guest);
        cluster.sleep(QUIET).await;
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let (_, homes) = locate(&cluster, "disk").await;
        cluster.machine(homes[0]).kill();
        cluster.sleep(secs(20)).await;
        write_slots(&open(&cluster, "disk").await, 1, 7).await;
        cluster.sleep(2 * QUIET).await;
        // The stand-in's patch is then all that is left, and all that the disk needs.
        for &home in homes[1..].iter().filter(|_| is_patch) {
            cluster.machine(home).kill();
            cluster.sleep(secs(20)).await;
        }
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(200)).await;
        cluster.until_healthy(RECOVERY).await;

        locate(&cluster, "disk").await.1.into_iter().for_each(|holder| rot_block(&cluster, holder, 7));
        let server = cluster.any_server().await;
        let report = server.call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await).await;
        let report = report.unwrap().unwrap();
        report.degraded + report.lost
    })
}

#[test]
fn a_check_fails_on_rot_in_an_object_that_is_a_patch_for_good() {
    assert_eq!(faults_found(true), 1, "the check passes, with no good copy of a block");
}

#[test]
fn control_with_a_whole_object() {
    assert_eq!(faults_found(false), 1);
}
