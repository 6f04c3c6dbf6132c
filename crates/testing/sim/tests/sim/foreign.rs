//! Two clusters number their disks and logs alike, so the data directory of one must never be served in the other.

use std::time::Duration;

use bytes::Bytes;
use kelpie_node_api::{ClusterCommand, DriveAction};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, DriveImage, Machine};

use crate::rig::*;

const SLOTS: u64 = 4;

fn layout(nodes: usize, drives: usize) -> Layout {
    Layout { drives, ..Layout::of(nodes) }
}

/// The folders of a node in another cluster, whose first disk has had more writes. The data directory comes first.
pub fn retired_folders(drives: usize) -> Vec<DriveImage> {
    Cluster::simulate(100, layout(3, drives), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for _ in 0..50 {
            write_slots(&guest, SLOTS, 9).await;
        }
        drop(guest);
        cluster.sleep(4 * QUIET).await;
        cluster.machine(1).kill();
        cluster.machine(1).drives().iter().map(Drive::copy).collect()
    })
}

async fn fill(cluster: &Cluster) {
    write_slots(&create(cluster, "disk", 0).await, SLOTS, 1).await;
    cluster.sleep(4 * QUIET).await;
}

fn remove(drive: &Drive, prefix: &str) {
    drive.files().iter().filter(|name| name.starts_with(prefix)).for_each(|name| drive.remove_file(name));
}

fn lose_identity(drive: &Drive) {
    remove(drive, "member-");
}

fn damage_identity(drive: &Drive) {
    ["member-a", "member-b"].iter().for_each(|name| drive.flip_bit_at(name, 25));
}

fn contents(drive: &Drive) -> Vec<(String, Option<Bytes>)> {
    drive.files().into_iter().map(|name| (name.clone(), drive.read_file(&name))).collect()
}

/// Gives the folder to a newcomer, which is started in every way. `refusal` is what `--rejoin` says.
fn expect_refused(drives: usize, folder: &DriveImage, change: fn(&Drive), refusal: &str) {
    Cluster::simulate(0, layout(4, drives), async |cluster| {
        fill(&cluster).await;
        let newcomer = cluster.add(cluster.size());
        let drive = cluster.machine(newcomer).drive();
        drive.restore(folder);
        change(&drive);
        let before = contents(&drive);
        for start in [Cluster::start, Cluster::found] {
            start(&cluster, newcomer);
            cluster.sleep(secs(10)).await;
            assert!(cluster.member(newcomer).exit_reason().is_some(), "another cluster's folder is served");
        }
        let error = cluster.try_prepare_to_rejoin(newcomer).await.unwrap_err().to_string();
        assert!(error.contains(refusal), "{error}");
        assert!(contents(&drive) == before, "the folder was changed");

        cluster.destroy(newcomer);
        cluster.start(newcomer);
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
    });
}

#[test]
fn another_clusters_objects_are_refused_with_their_identity_gone_or_damaged() {
    let folder = &retired_folders(0)[0];
    for change in [lose_identity, damage_identity] {
        expect_refused(0, folder, change, "answers for another cluster");
    }
}

#[test]
fn so_are_its_logs() {
    let folder = &retired_folders(1)[0];
    for change in [lose_identity, damage_identity] {
        expect_refused(1, folder, change, "answers for another cluster");
    }
}

#[test]
fn so_is_its_drive_as_a_data_directory() {
    expect_refused(0, &retired_folders(1)[1], |_| (), "answers for another cluster");
}

#[test]
fn so_are_objects_that_have_lost_their_label_too() {
    let change = |drive: &Drive| {
        ["member-", "cluster-", "wal", "store-head-"].iter().for_each(|prefix| remove(drive, prefix))
    };
    expect_refused(0, &retired_folders(0)[0], change, "neither an identity nor a label");
}

#[test]
fn a_store_or_logs_say_whose_they_are_when_the_folders_label_is_lost() {
    let change = |drive: &Drive| ["member-", "cluster-"].iter().for_each(|prefix| remove(drive, prefix));
    for drives in [0, 1] {
        expect_refused(drives, &retired_folders(drives)[0], change, "answers for another cluster");
    }
}

/// Replaces the drive's files that start with `prefix` by the folder's.
pub fn copy_in(drive: &Drive, folder: &DriveImage, prefix: &str) {
    let mut kept = contents(drive);
    kept.retain(|(name, _)| !name.starts_with(prefix));
    drive.restore_volume(folder);
    drive.files().iter().filter(|name| !name.starts_with(prefix)).for_each(|name| drive.remove_file(name));
    kept.into_iter().for_each(|(name, bytes)| drive.write_file(&name, bytes.unwrap().into()));
}

fn expect_copied_files_refused(prefix: &str) {
    let folder = &retired_folders(0)[0];
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        fill(&cluster).await;
        let drive = cluster.machine(2).drive();
        cluster.machine(2).kill();
        let own = drive.copy();
        copy_in(&drive, folder, prefix);
        let before = contents(&drive);
        cluster.start(2);
        cluster.sleep(secs(60)).await;
        let reason = cluster.member(2).exit_reason();
        if reason.is_none() {
            expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
        }
        let reason = reason.expect("another cluster's files are served");
        assert!(reason.contains(&format!("`{prefix}*` are of another cluster")), "{reason}");
        assert!(cluster.try_prepare_to_rejoin(2).await.is_err());
        assert!(contents(&drive) == before, "the folder was changed");

        // Nor does a start get further whose reads are bad just as it looks at the labels.
        // One that has missed them saves its record, and at least one must get that far.
        let record = drive.read_file("member-a");
        for attempt in (0..400).take_while(|&it| it < 40 || drive.read_file("member-a") == record) {
            copy_in(&drive, folder, prefix);
            drive.fail_reads(0.3);
            cluster.start(2);
            cluster.sleep(secs(20)).await;
            assert!(cluster.member(2).exit_reason().is_some(), "they are served at attempt {attempt}");
        }
        drive.fail_reads(0.0);

        drive.restore(&own);
        cluster.start(2);
        cluster.confirm_voters().await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
    });
}

#[test]
fn another_clusters_store_is_refused_beside_a_good_identity_and_label() {
    expect_copied_files_refused("store-");
}

#[test]
fn another_clusters_logs_are_refused_beside_a_good_identity_and_label() {
    expect_copied_files_refused("wal");
}

#[test]
fn another_clusters_store_is_refused_beside_a_good_head_too() {
    let folder = &retired_folders(0)[0];
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        fill(&cluster).await;
        cluster.machine(2).kill();
        ["store-log-", "store-data-"].iter().for_each(|it| copy_in(&cluster.machine(2).drive(), folder, it));
        // The first start mustn't make it pass for this cluster's.
        for _ in 0..2 {
            cluster.start(2);
            cluster.sleep(secs(10)).await;
            let reason = cluster.member(2).exit_reason().expect("another cluster's files are served");
            assert!(reason.contains("`store-*` are of another cluster"), "{reason}");
        }
        cluster.destroy(2);
        cluster.start(2);
        cluster.confirm_voters().await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
    });
}

#[test]
fn another_clusters_store_is_refused_beside_a_drives_good_label() {
    let folder = &retired_folders(1)[1];
    Cluster::simulate(0, layout(3, 1), async |cluster| {
        fill(&cluster).await;
        let drive = cluster.machine(2).drives().remove(1);
        cluster.machine(2).kill();
        copy_in(&drive, folder, "store-");
        cluster.start(2);
        cluster.sleep(secs(60)).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
        let status = cluster.server(0).status().await.unwrap();
        let causes: Vec<_> = status.nodes[2].drives.iter().filter_map(|drive| drive.cause.clone()).collect();
        assert!(causes.iter().any(|cause| cause.contains("another cluster")), "{causes:?}");
    });
}

#[test]
fn another_clusters_store_that_is_put_in_a_running_nodes_data_directory_is_not_added() {
    let folder = &retired_folders(0)[0];
    Cluster::simulate(0, layout(3, 1), async |cluster| {
        fill(&cluster).await;
        let spare = cluster.machine(cluster.add(3)).drive();
        spare.restore(folder);
        for (name, bytes) in contents(&spare).into_iter().filter(|(name, _)| name.starts_with("store-")) {
            cluster.machine(2).drive().write_file(&name, bytes.unwrap().into());
        }
        let outcome = cluster.change_drive(2, "/data", DriveAction::Add).await.unwrap();
        assert!(outcome.is_err_and(|error| error.to_string().contains("another cluster")), "it was added");
        expect_slots(&cluster.server(2).open("disk").await.unwrap(), SLOTS, 1).await;
    });
}

/// Opening a store mends each mirror of its log from the other, and so would change this one.
#[test]
fn another_clusters_drive_is_refused_unchanged() {
    let folder = &retired_folders(1)[1];
    for (prefix, is_data_directory_new) in [("", false), ("", true), ("store-", false)] {
        Cluster::simulate(0, layout(5, 1), async |cluster| {
            fill(&cluster).await;
            let drive = cluster.machine(2).drives().remove(1);
            cluster.machine(2).kill();
            copy_in(&drive, folder, prefix);
            drive.flip_bit("store-log-a-").unwrap();
            remove(&drive, "store-head-b");
            if is_data_directory_new {
                cluster.machine(2).drive().wipe();
            }
            let before = contents(&drive);
            cluster.start(2);
            cluster.sleep(secs(30)).await;
            let drives = cluster.server(0).status().await.unwrap().nodes.remove(2).drives;
            assert!(
                drives.iter().flat_map(|it| &it.cause).any(|it| it.contains("another cluster")),
                "{drives:?}"
            );
            assert!(contents(&drive) == before, "the drive was changed");
        });
    }
}

#[test]
fn a_removed_folder_is_left_as_it_is_by_a_rejoin_in_another_cluster() {
    let folder = Cluster::simulate(100, Layout::of(4), async |cluster| {
        fill(&cluster).await;
        cluster.machine(3).kill();
        cluster.sleep(secs(10)).await;
        administer(
            &cluster,
            ClusterCommand::Remove { nodes: vec![cluster.member(3).name.clone()], yes: false },
        )
        .await;
        cluster.start(3);
        cluster.sleep(secs(10)).await;
        assert!(cluster.member(3).exit_reason().is_some_and(|reason| reason.contains("was removed")));
        cluster.machine(3).drive().copy()
    });
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        let newcomer = cluster.add(cluster.size());
        let drive = cluster.machine(newcomer).drive();
        drive.restore(&folder);
        let before = contents(&drive);
        let outcome = cluster.try_prepare_to_rejoin(newcomer).await;
        assert!(contents(&drive) == before, "the folder was changed");
        assert!(outcome.unwrap_err().to_string().contains("answers for another cluster"));
    });
}

/// Says whether the rejoin had yet to end when its node lost power, after that many syncs.
fn cut_rejoin(syncs: u64, change: fn(&Drive)) -> bool {
    Cluster::simulate(syncs, Layout::of(5), async |cluster| {
        fill(&cluster).await;
        let holder = locate(&cluster, "disk").await.1[0];
        let (machine, drive) = (cluster.machine(holder), cluster.machine(holder).drive());
        machine.kill();
        change(&drive);
        let due = drive.counters().syncs + syncs;
        let rejoin = async {
            cluster.prepare_to_rejoin(holder).await;
            cluster.start(holder);
            cluster.until_healthy(RECOVERY).await;
            false
        };
        let cut = async {
            while drive.counters().syncs < due {
                cluster.sleep(Duration::from_micros(100)).await;
            }
            true
        };
        let was_early = kelpie_env::race(cut, rejoin).await;
        machine.power_cut();
        cluster.prepare_to_rejoin(holder).await;
        cluster.start(holder);
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
        was_early
    })
}

#[test]
fn a_rejoin_that_loses_power_at_any_step_can_be_made_again() {
    for change in [lose_identity, damage_identity] {
        let steps = (0..).take_while(|&syncs| cut_rejoin(syncs, change)).count();
        assert!(steps >= 10, "only {steps} steps");
    }
}

#[test]
fn a_members_identity_does_not_vouch_for_another_clusters_data() {
    let folder = &retired_folders(0)[0];
    Cluster::simulate(0, Layout::of(4), async |cluster| {
        let drive = cluster.machine(3).drive();
        cluster.machine(3).kill();
        let identity = ["member-a", "member-b"].map(|name| (name, drive.read_file(name).unwrap()));
        drive.restore(folder);
        identity.into_iter().for_each(|(name, bytes)| drive.write_file(name, bytes.into()));
        cluster.start(3);
        cluster.sleep(secs(10)).await;
        assert!(cluster.member(3).exit_reason().is_some_and(|reason| reason.contains("another cluster")));
    });
}

#[test]
fn a_folder_whose_identity_is_gone_or_damaged_rejoins_its_own_cluster_with_its_objects() {
    for change in [lose_identity, damage_identity] {
        Cluster::simulate(0, Layout::of(5), async |cluster| {
            fill(&cluster).await;
            let holder = locate(&cluster, "disk").await.1[0];
            cluster.machine(holder).kill();
            change(&cluster.machine(holder).drive());
            cluster.start(holder);
            cluster.sleep(secs(1)).await;
            assert!(cluster.member(holder).exit_reason().is_some_and(|reason| reason.contains("--rejoin")));

            cluster.prepare_to_rejoin(holder).await;
            cluster.start(holder);
            assert_eq!(cluster.until_healthy(RECOVERY).await.recovery.bytes_copied, 0);
            expect_three_copies(&cluster, "disk").await;
            expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
        });
    }
}

/// Says whether the founder had yet to serve when it was stopped, after that many syncs.
fn crash_founder(syncs: u64, crash: fn(&Machine)) -> bool {
    Cluster::simulate(syncs, Layout::of(3), async |cluster| {
        cluster.nodes().for_each(|index| cluster.destroy(index));
        let founder = cluster.machine(0);
        let due = founder.drive().counters().syncs + syncs;
        cluster.found(0);
        while founder.drive().counters().syncs < due && cluster.try_server(0).is_none() {
            cluster.sleep(Duration::from_micros(100)).await;
        }
        let was_early = cluster.try_server(0).is_none();
        crash(&founder);
        cluster.found(0);
        (1..3).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        write_slots(&create(&cluster, "disk", 1).await, 1, 1).await;
        was_early
    })
}

#[test]
fn a_founder_that_crashes_at_any_step_of_its_first_start_starts_again() {
    for crash in [Machine::kill, Machine::power_cut] {
        let steps = (0..).take_while(|&syncs| crash_founder(syncs, crash)).count();
        assert!(steps >= 10, "only {steps} steps");
    }
}
