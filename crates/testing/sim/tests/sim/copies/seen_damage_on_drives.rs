//! What a check has seen of a copy stays with that copy, whatever becomes of its drive or of its node's notes.

use kelpie_node_api::{CheckOptions, ClusterCommand};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Drive;

use super::seen_damage::{check, expect_advice_for_a_minute, write_block};
use crate::rig::{BLOCK, RECOVERY, administer, block, expect_three_copies, secs};

const LIST: &str = "seen-damage";

/// Has a check find a block rotten on one home, and then runs `script` with that home and the drive.
fn after_finding_rot(script: impl AsyncFn(&Cluster, usize, Drive)) {
    after_finding_rot_on(|_| (), script);
}

/// The same, on a drive that is first given some `fault`.
fn after_finding_rot_on(fault: fn(&Drive), script: impl AsyncFn(&Cluster, usize, Drive)) {
    for seed in 0..3 {
        Cluster::simulate(
            seed,
            Layout { drives: 2, repair_after: secs(60), ..Layout::of(5) },
            async |cluster| {
                let home = write_block(&cluster).await[0];
                let find = |drive: Drive| {
                    let page =
                        drive.read_file("store-data-0")?.chunks(BLOCK).rposition(|page| page == block(7))?;
                    Some((drive, page))
                };
                let (drive, page) = cluster.machine(home).drives().into_iter().find_map(find).unwrap();
                drive.flip_bit_at("store-data-0", (page * BLOCK) as u64);
                fault(&drive);
                assert_eq!(check(&cluster, CheckOptions::PLAIN).await.degraded, 1);
                script(&cluster, home, drive).await;
            },
        );
    }
}

async fn expect_advice_that_works(cluster: &Cluster) {
    expect_advice_for_a_minute(cluster).await;
    assert_eq!(check(cluster, CheckOptions::REPAIR).await.repaired, 1);
    cluster.until_healthy(secs(30)).await;
    expect_three_copies(cluster, "disk").await;
}

fn reboot_with_a_rotten_list(cluster: &Cluster, home: usize) {
    cluster.machine(home).reboot();
    let drives = cluster.machine(home).drives();
    drives.iter().find(|drive| drive.read_file(LIST).is_some()).expect("it was saved").flip_bit_at(LIST, 0);
}

#[test]
fn a_copy_that_was_seen_rotten_does_not_displace_its_replacement_when_its_drive_returns() {
    after_finding_rot(async |cluster, _, drive| {
        drive.freeze();
        cluster.sleep(secs(90)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(cluster, "disk").await;
        drive.mend();
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(cluster, "disk").await;
    });
}

#[test]
fn damage_is_still_known_when_its_list_has_rotted() {
    after_finding_rot(async |cluster, home, _| {
        reboot_with_a_rotten_list(cluster, home);
        cluster.start(home);
        cluster.sleep(secs(20)).await;
        expect_advice_that_works(cluster).await;
    });
}

#[test]
fn so_it_is_if_its_drive_then_opens_late() {
    after_finding_rot(async |cluster, home, drive| {
        // This stands for a drive whose copies take longer to replace than it takes to open.
        administer(cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        reboot_with_a_rotten_list(cluster, home);
        drive.freeze();
        cluster.start(home);
        cluster.sleep(secs(15)).await;
        drive.mend();
        cluster.sleep(secs(10)).await;
        administer(cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        expect_advice_that_works(cluster).await;
    });
}

#[test]
fn damage_is_still_known_when_the_data_directory_has_been_replaced() {
    after_finding_rot(async |cluster, home, _| {
        cluster.machine(home).reboot();
        cluster.machine(home).drive().wipe();
        cluster.start(home);
        cluster.sleep(secs(30)).await;
        expect_advice_that_works(cluster).await;
    });
}

#[test]
fn damage_that_was_found_on_a_full_drive_is_saved_once_there_is_room() {
    after_finding_rot_on(
        |drive| drive.set_capacity(0),
        async |cluster, home, drive| {
            assert!(drive.read_file(LIST).is_none());
            drive.mend();
            cluster.sleep(secs(10)).await;
            cluster.machine(home).reboot();
            cluster.start(home);
            cluster.sleep(secs(20)).await;
            expect_advice_that_works(cluster).await;
        },
    );
}
