//! Files of another history are refused and left as they are, and no power cut makes a rightful one look like them.

mod forks;
mod gaps;
mod ordinary_faults;

use std::collections::BTreeMap;

use bytes::Bytes;
use kelpie_node_api::{ClusterCommand, DriveAction, Health};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, DriveImage};

use crate::rig::*;

const SLOTS: u64 = 16;
const MONDAY: u64 = 1;
const TUESDAY: u64 = 2;
const WEDNESDAY: u64 = 3;
const DRIVE: &str = "/drives/0";

/// Each host's data directory, and then its drives.
type Backup = Vec<Vec<DriveImage>>;
type Restore = fn(&Drive, &DriveImage);
const WAYS: [Restore; 2] = [Drive::restore, Drive::restore_files];

fn with_drives() -> Layout {
    Layout { drives: 2, ..Layout::of(5) }
}

async fn save(cluster: &Cluster, day: u64) {
    write_slots(&open(cluster, "disk").await, SLOTS, day).await;
    cluster.sleep(2 * QUIET).await;
}

fn back_up(cluster: &Cluster) -> Backup {
    cluster.nodes().map(|node| cluster.machine(node).drives().iter().map(Drive::copy).collect()).collect()
}

fn put_back(cluster: &Cluster, node: usize, how: Restore, backup: &Backup) {
    cluster.machine(node).power_cut();
    cluster.machine(node).drives().iter().zip(&backup[node]).for_each(|(drive, image)| how(drive, image));
}

async fn restore_all(cluster: &Cluster, how: Restore, backup: &Backup) {
    cluster.nodes().for_each(|node| put_back(cluster, node, how, backup));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(secs(10)).await;
    administer(cluster, ClusterCommand::ConfirmVoter).await;
    cluster.until_healthy(RECOVERY).await;
}

async fn begin(cluster: &Cluster) -> Backup {
    drop(create(cluster, "disk", 0).await);
    save(cluster, MONDAY).await;
    back_up(cluster)
}

/// Gives Tuesday's backup, which is an epoch later than the one that the cluster has gone back to.
async fn undo_tuesday(cluster: &Cluster, how: Restore) -> Backup {
    let monday = begin(cluster).await;
    cluster.start(0);
    cluster.sleep(QUIET).await;
    cluster.until_healthy(RECOVERY).await;
    save(cluster, TUESDAY).await;
    let tuesday = back_up(cluster);
    restore_all(cluster, how, &monday).await;
    save(cluster, WEDNESDAY).await;
    tuesday
}

/// Gives the folders of a drill, in which the disk was overwritten. The real cluster is switched off, as it was backed up.
async fn drill(cluster: &Cluster, how: Restore) -> Backup {
    let monday = begin(cluster).await;
    restore_all(cluster, how, &monday).await;
    save(cluster, TUESDAY).await;
    let drill = back_up(cluster);
    cluster.nodes().for_each(|node| put_back(cluster, node, Drive::restore, &monday));
    drill
}

async fn drill_and_go_on(cluster: &Cluster, how: Restore) -> Backup {
    let drill = drill(cluster, how).await;
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.until_healthy(RECOVERY).await;
    save(cluster, WEDNESDAY).await;
    drill
}

fn contents(drive: &Drive, prefix: &str) -> BTreeMap<String, Option<Bytes>> {
    let names = drive.files().into_iter().filter(|name| name.starts_with(prefix));
    names.map(|name| (name.clone(), drive.read_file(&name))).collect()
}

async fn expect_day(cluster: &Cluster, day: u64) {
    expect_slots(&cluster.server(0).open("disk").await.expect("the disk won't open"), SLOTS, day).await;
}

/// Two hosts each get one drive from `other`. Once those are emptied, all is well again.
async fn expect_drives_refused(cluster: &Cluster, how: Restore, other: &Backup, advice: &str) {
    let drives = [2, 4].map(|node| (node, cluster.machine(node).mounted(DRIVE).unwrap()));
    let before = drives.each_ref().map(|(node, drive)| {
        cluster.machine(*node).power_cut();
        how(drive, &other[*node][1]);
        cluster.start(*node);
        contents(drive, "")
    });
    cluster.sleep(secs(40)).await;
    expect_day(cluster, WEDNESDAY).await;
    let status = cluster.server(0).status().await.unwrap();
    let said = [status.problems, status.warnings].concat();
    assert!(said.iter().any(|it| it.contains(advice)), "{said:?}");
    for ((node, drive), before) in drives.iter().zip(before) {
        let added = cluster.change_drive(*node, DRIVE, DriveAction::Add).await;
        assert!(format!("{added:?}").contains(advice), "{added:?}");
        assert!(contents(drive, "") == before, "a drive of another history was changed");
        drive.wipe();
    }
    cluster.sleep(secs(40)).await;
    cluster.until_healthy(RECOVERY).await;
    expect_day(cluster, WEDNESDAY).await;
    expect_three_copies(cluster, "disk").await;
}

#[test]
fn later_drives_are_refused_and_left_as_they_are() {
    for how in WAYS {
        Cluster::simulate(1, with_drives(), async |cluster| {
            let tuesday = undo_tuesday(&cluster, how).await;
            expect_drives_refused(&cluster, how, &tuesday, "from after that backup").await;
        });
    }
}

#[test]
fn the_drives_of_a_drill_are_refused_and_left_as_they_are() {
    for how in WAYS {
        Cluster::simulate(1, with_drives(), async |cluster| {
            let drill = drill_and_go_on(&cluster, how).await;
            expect_drives_refused(&cluster, how, &drill, "if it is a drill's").await;
        });
    }
}

/// No label can tell these, so it is the objects' names that keep the two histories apart.
#[test]
fn later_drives_of_the_very_epoch_that_was_restored_overwrite_nothing() {
    for how in WAYS {
        Cluster::simulate(1, with_drives(), async |cluster| {
            let monday = begin(&cluster).await;
            for _ in 0..3 {
                save(&cluster, TUESDAY).await;
            }
            let tuesday = back_up(&cluster);
            restore_all(&cluster, how, &monday).await;
            save(&cluster, WEDNESDAY).await;
            for node in [2, 4] {
                cluster.machine(node).power_cut();
                how(&cluster.machine(node).mounted(DRIVE).unwrap(), &tuesday[node][1]);
                cluster.start(node);
            }
            cluster.sleep(secs(60)).await;
            expect_day(&cluster, WEDNESDAY).await;
        });
    }
}

/// One host's files with this prefix are replaced by those in `other`. Gives them as they then are.
fn replace_files(
    cluster: &Cluster,
    node: usize,
    prefix: &str,
    other: &Backup,
) -> BTreeMap<String, Option<Bytes>> {
    cluster.machine(node).power_cut();
    let drive = cluster.machine(node).drive();
    let own = drive.copy();
    drive.restore(&other[node][0]);
    let files = contents(&drive, prefix);
    drive.restore(&own);
    contents(&drive, prefix).keys().for_each(|name| drive.remove_file(name));
    files.iter().for_each(|(name, bytes)| drive.write_file(name, bytes.clone().unwrap().to_vec()));
    contents(&drive, prefix)
}

#[test]
fn a_later_store_or_later_logs_beside_a_rightful_identity_are_refused_and_left_as_they_are() {
    for prefix in ["store-", "wal"] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let tuesday = undo_tuesday(&cluster, Drive::restore).await;
            let before = replace_files(&cluster, 2, prefix, &tuesday);
            cluster.start(2);
            cluster.sleep(secs(30)).await;
            let reason = cluster.member(2).exit_reason().expect("it is refused");
            assert!(reason.contains("from after that backup") && reason.contains(prefix), "{reason}");
            assert!(contents(&cluster.machine(2).drive(), prefix) == before, "the files were changed");
            expect_day(&cluster, WEDNESDAY).await;
        });
    }
}

#[test]
fn the_store_or_the_logs_of_a_drill_beside_a_rightful_identity_are_refused() {
    for prefix in ["store-", "wal"] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let drill = drill_and_go_on(&cluster, Drive::restore).await;
            let before = replace_files(&cluster, 2, prefix, &drill);
            cluster.start(2);
            cluster.sleep(secs(30)).await;
            let reason = cluster.member(2).exit_reason().expect("it is refused");
            assert!(reason.contains("such as a drill's") && reason.contains(prefix), "{reason}");
            assert!(contents(&cluster.machine(2).drive(), prefix) == before, "the files were changed");
            expect_day(&cluster, WEDNESDAY).await;
        });
    }
}

#[test]
fn a_later_folder_whose_identity_is_gone_cannot_rejoin() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let tuesday = undo_tuesday(&cluster, Drive::restore).await;
        put_back(&cluster, 2, Drive::restore, &tuesday);
        let drive = cluster.machine(2).drive();
        ["member-a", "member-b"].into_iter().for_each(|name| drive.remove_file(name));
        let before = contents(&drive, "");
        let refusal = cluster.try_prepare_to_rejoin(2).await.expect_err("it is refused").to_string();
        assert!(refusal.contains("from after that backup"), "{refusal}");
        assert!(contents(&drive, "") == before, "the files were changed");
    });
}

/// The real hosts were rebooted and have had no epoch since the backup, so the drill's era descends from theirs.
#[test]
fn a_cluster_at_the_epoch_of_its_backup_goes_on_once_two_folders_of_a_drill_are_emptied() {
    for how in WAYS {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let (drill, strays) = (drill(&cluster, how).await, [2, 4]);
            strays.into_iter().for_each(|node| put_back(&cluster, node, how, &drill));
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.sleep(secs(30)).await;
            for server in cluster.nodes().map(|node| cluster.server(node)) {
                assert!(!server.is_confirmation_advised().await, "one word would let the drill in");
            }
            let status = cluster.server(0).status().await.unwrap();
            assert!(status.problems.iter().any(|it| it.contains("the folder of a drill")), "{status:?}");
            for node in strays {
                cluster.destroy(node);
                cluster.start(node);
            }
            cluster.sleep(secs(20)).await;
            administer(&cluster, ClusterCommand::ConfirmVoter).await;
            cluster.until_healthy(RECOVERY).await;
            expect_day(&cluster, MONDAY).await;
        });
    }
}

/// Its one host has given up all the others, and is its era's only voter.
#[test]
fn the_folder_of_a_drill_on_one_host_stops_no_running_cluster() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let monday = begin(&cluster).await;
        let others = [0, 1, 3, 4];
        cluster.machine(2).set_isolated(true);
        put_back(&cluster, 2, Drive::restore, &monday);
        cluster.start(2);
        cluster.sleep(secs(10)).await;
        let lost = others.map(|node| cluster.member(node).name.clone()).to_vec();
        // With one host it can't salvage anything, but the epoch is forced first.
        let _ = cluster.server(2).administer(ClusterCommand::AcceptLossOfDestroyed { lost }).await;
        assert_eq!(cluster.server(2).status().await.unwrap().nodes.len(), 1);
        save_through(&cluster, 0, WEDNESDAY).await;
        cluster.machine(2).set_isolated(false);
        cluster.sleep(secs(60)).await;
        for node in others {
            assert_eq!(cluster.member(node).exit_reason(), None, "a stray has stopped a healthy node");
        }
        expect_day(&cluster, WEDNESDAY).await;
    });
}

async fn save_through(cluster: &Cluster, gateway: usize, day: u64) {
    write_slots(&cluster.server(gateway).open("disk").await.unwrap(), SLOTS, day).await;
}

/// The power fails while epochs are being made and written in, and again as the era begins. Some hosts are late each time.
#[test]
fn no_power_cut_locks_a_late_host_or_its_drives_out() {
    for seed in 0..12 {
        Cluster::simulate(seed, Layout { drives: 1, ..Layout::of(8) }, async |cluster| {
            begin(&cluster).await;
            let random = cluster.random();
            for _ in 0..3 {
                cluster.machine(random.below(8) as usize).drive().set_latency(secs(0)..=secs(1) / 4);
                let server = cluster.any_server().await;
                let guest = open(&cluster, "disk").await;
                let churn = async {
                    for rate in 1_000_000.. {
                        server.administer(ClusterCommand::ScrubRate { rate: Some(rate) }).await;
                        let _ = guest.write(SLOTS * SLOT, block(rate).repeat(256)).await;
                    }
                };
                let _ = cluster.rt().timeout(secs(1) / 500 * (1 + random.below(500) as u32), churn).await;
                for spell in [secs(1) / 250 * random.below(250) as u32, secs(15)] {
                    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
                    cluster.nodes().filter(|_| random.chance(0.85)).for_each(|node| cluster.start(node));
                    cluster.sleep(spell).await;
                }
                let late = cluster.nodes().filter(|&node| cluster.machine(node).process().is_none());
                for node in late.collect::<Vec<_>>() {
                    assert_eq!(cluster.member(node).exit_reason().filter(|it| it.contains("backup")), None);
                    cluster.start(node);
                }
                let status = cluster.until_healthy(RECOVERY).await;
                assert_eq!((status.health, status.nodes.len()), (Health::Ok, 8));
                assert!(cluster.nodes().all(|node| cluster.try_server(node).is_some()), "seed {seed}");
                expect_day(&cluster, MONDAY).await;
            }
        });
    }
}

/// The word that follows every power cut in a small cluster must not choose between histories. Only the `newer` side is
/// told of the one that does.
async fn expect_no_word_but_on_the_history(cluster: &Cluster, newer: &[usize]) {
    for server in cluster.nodes().filter_map(|node| cluster.try_server(node)) {
        assert!(!server.is_confirmation_advised().await);
        assert_eq!(server.is_history_disputed().await, newer.contains(&server.index), "n{}", server.index);
        let outcome = format!("{:?}", server.administer(ClusterCommand::ConfirmVoter).await);
        assert!(outcome.contains("Refused") && outcome.contains("confirm-history"), "{outcome}");
    }
}

#[test]
fn two_of_three_hosts_may_go_back_to_before_a_power_cut() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let monday = begin(&cluster).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.confirm_voters().await;
        save(&cluster, TUESDAY).await;
        (1..3).for_each(|node| put_back(&cluster, node, Drive::restore, &monday));
        (1..3).for_each(|node| cluster.start(node));
        cluster.sleep(secs(20)).await;
        expect_no_word_but_on_the_history(&cluster, &[0]).await;
        assert_eq!(cluster.server(0).administer(ClusterCommand::ConfirmHistory).await, Some(Ok(())));
        cluster.until_healthy(RECOVERY).await;
        expect_day(&cluster, TUESDAY).await;
    });
}

/// All five founders go back to snapshots, which looks like a power cut. But one later host runs, and reaches one of them.
#[test]
fn one_real_host_of_a_later_era_keeps_the_old_folders_from_serving() {
    for reached in [0, 3] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let monday = begin(&cluster).await;
            let real = cluster.add(5);
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.until_healthy(RECOVERY).await;
            save(&cluster, TUESDAY).await;

            (0..5).for_each(|node| put_back(&cluster, node, Drive::restore, &monday));
            for node in (0..5).filter(|&node| node != reached) {
                cluster.world.cut(&cluster.machine(node), &cluster.machine(real));
            }
            cluster.start(reached);
            cluster.sleep(secs(10)).await;
            (0..5).filter(|&node| node != reached).for_each(|node| cluster.start(node));
            cluster.sleep(secs(20)).await;
            for server in (0..5).map(|node| cluster.server(node)) {
                assert!(server.open("disk").await.is_err(), "n{} serves the old cluster", server.index);
            }

            // The restore was meant.
            cluster.machine(real).kill();
            cluster.sleep(secs(5)).await;
            administer(&cluster, ClusterCommand::ConfirmVoter).await;
            cluster.until_healthy(RECOVERY).await;
            expect_day(&cluster, MONDAY).await;
        });
    }
}
