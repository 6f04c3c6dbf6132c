//! A whole cluster goes back to Monday's backup, and saves new writes. Then one host turns up with Tuesday's files.

use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Health, NodeState};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, DriveImage};

use crate::rig::*;

const SLOTS: u64 = 16;
const LATE: usize = 2;
const MONDAY: u64 = 1;
const TUESDAY: u64 = 2;
const WEDNESDAY: u64 = 3;

type Restore = fn(&Drive, &DriveImage);

async fn save(cluster: &Cluster, day: u64) {
    write_slots(&open(cluster, "disk").await, SLOTS, day).await;
    cluster.sleep(2 * QUIET).await;
}

fn back_up(cluster: &Cluster) -> Vec<DriveImage> {
    cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect()
}

/// Gives both days' backups. Each restart between them makes an epoch.
async fn live_until_tuesday(cluster: &Cluster, restarts: usize) -> [Vec<DriveImage>; 2] {
    drop(create(cluster, "disk", 0).await);
    save(cluster, MONDAY).await;
    let monday = back_up(cluster);
    for _ in 0..restarts {
        cluster.start(0);
        cluster.sleep(QUIET).await;
        cluster.until_healthy(RECOVERY).await;
    }
    for _ in 0..3 {
        save(cluster, TUESDAY).await;
    }
    let tuesday = back_up(cluster);
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    [monday, tuesday]
}

fn restore(cluster: &Cluster, node: usize, how: Restore, backups: &[DriveImage]) {
    cluster.machine(node).power_cut();
    how(&cluster.machine(node).drive(), &backups[node]);
    cluster.start(node);
}

async fn restore_all(cluster: &Cluster, backups: &[DriveImage]) {
    cluster.nodes().for_each(|node| restore(cluster, node, Drive::restore_files, backups));
    cluster.sleep(secs(10)).await;
    administer(cluster, ClusterCommand::ConfirmVoter).await;
    cluster.until_healthy(RECOVERY).await;
}

async fn expect_wednesday(cluster: &Cluster) {
    cluster.sleep(secs(30)).await;
    for server in cluster.nodes().filter(|&node| node != LATE).map(|node| cluster.server(node)) {
        let guest = server.open("disk").await.expect("the undone history is back: the disk won't open");
        for slot in 0..SLOTS {
            let is_right = guest.read(slot * SLOT, BLOCK).await.is_ok_and(|it| it == block(WEDNESDAY));
            assert!(is_right, "the undone history is back in slot {slot}");
        }
    }
}

/// The refusal's advice is followed.
async fn expect_refusal(cluster: &Cluster) {
    expect_wednesday(cluster).await;
    assert!(cluster.member(LATE).exit_reason().is_some_and(|it| it.contains("restored to a backup")));
    cluster.destroy(LATE);
    cluster.start(LATE);
    cluster.sleep(secs(10)).await;
    cluster.until_healthy(RECOVERY).await;
    expect_wednesday(cluster).await;
    expect_three_copies(cluster, "disk").await;
}

#[test]
fn a_host_that_is_restored_to_a_later_backup_than_its_cluster_is_refused() {
    for restarts in [1, 12] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let [monday, tuesday] = live_until_tuesday(&cluster, restarts).await;
            restore_all(&cluster, &monday).await;
            save(&cluster, WEDNESDAY).await;
            restore(&cluster, LATE, Drive::restore_files, &tuesday);
            expect_refusal(&cluster).await;
        });
    }
}

/// It runs on its stored epoch, and has offers for the others as soon as it reaches them.
#[test]
fn a_host_with_later_files_that_starts_out_of_reach_gives_nothing_to_the_others() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            let [monday, tuesday] = live_until_tuesday(&cluster, 1).await;
            restore_all(&cluster, &monday).await;
            save(&cluster, WEDNESDAY).await;
            cluster.halt_agreement(true);
            cluster.machine(LATE).set_isolated(true);
            restore(&cluster, LATE, Drive::restore, &tuesday);
            cluster.sleep(secs(5)).await;
            cluster.machine(LATE).set_isolated(false);
            cluster.sleep(secs(20)).await;
            cluster.halt_agreement(false);
            expect_refusal(&cluster).await;
        });
    }
}

#[test]
fn a_host_that_was_removed_instead_of_restored_cannot_rejoin_with_its_later_files() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, _] = live_until_tuesday(&cluster, 1).await;
        let others = cluster.nodes().filter(|&node| node != LATE);
        others.for_each(|node| restore(&cluster, node, Drive::restore_files, &monday));
        cluster.sleep(secs(10)).await;
        let nodes = vec![cluster.member(LATE).name.clone()];
        administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
        cluster.until_healthy(RECOVERY).await;
        save(&cluster, WEDNESDAY).await;
        for _ in 0..2 {
            cluster.prepare_to_rejoin(LATE).await;
            cluster.start(LATE);
            cluster.sleep(secs(10)).await;
        }
        expect_refusal(&cluster).await;
    });
}

#[test]
fn a_host_may_go_back_again_to_the_backup_that_its_cluster_was_restored_to() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, _] = live_until_tuesday(&cluster, 1).await;
        restore_all(&cluster, &monday).await;
        save(&cluster, WEDNESDAY).await;
        restore(&cluster, LATE, Drive::restore_files, &monday);
        expect_wednesday(&cluster).await;
        assert_eq!(cluster.member(LATE).exit_reason(), None);
        cluster.until_healthy(RECOVERY).await;
    });
}

/// Ten hosts are backed up, the voters an epoch before the rest, and all are restored. The voters are confirmed before
/// the rest have started. Gives the backups, and the reasons of the nodes that then stop.
async fn confirm_before_all_have_started(cluster: &Cluster) -> (Vec<DriveImage>, Vec<String>) {
    confirm_early(cluster, Drive::restore_files).await
}

async fn confirm_early(cluster: &Cluster, how: Restore) -> (Vec<DriveImage>, Vec<String>) {
    drop(create(cluster, "disk", 0).await);
    save(cluster, MONDAY).await;
    let names = cluster.server(0).status().await.expect("the node runs").voters;
    let (voters, rest): (Vec<_>, Vec<_>) =
        cluster.nodes().partition(|&it| names.contains(&cluster.member(it).name));
    let mut backups = back_up(cluster);
    cluster.start(rest[0]);
    cluster.sleep(QUIET).await;
    cluster.until_healthy(RECOVERY).await;
    rest.iter().for_each(|&node| backups[node] = cluster.machine(node).drive().copy());
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());

    voters.iter().for_each(|&node| restore(cluster, node, how, &backups));
    cluster.sleep(secs(10)).await;
    assert!(cluster.server(voters[0]).is_confirmation_advised().await);
    assert_eq!(cluster.server(voters[0]).administer(ClusterCommand::ConfirmVoter).await, Some(Ok(())));
    rest.iter().for_each(|&node| restore(cluster, node, how, &backups));
    cluster.sleep(secs(30)).await;
    (backups, rest.iter().filter_map(|&node| cluster.member(node).exit_reason()).collect())
}

#[test]
fn hosts_that_an_early_confirmation_has_locked_out_are_not_told_to_undo_writes_and_can_be_restored_again() {
    Cluster::simulate(1, Layout::of(10), async |cluster| {
        let (backups, reasons) = confirm_before_all_have_started(&cluster).await;
        assert!(reasons.len() >= 3, "too few are locked out to have last copies: {reasons:?}");
        for reason in reasons {
            assert!(reason.contains("Erase nothing") && !reason.contains("all again"), "{reason}");
        }
        restore_all(&cluster, &backups).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, MONDAY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// Their advice, which keeps what has been saved since.
#[test]
fn hosts_that_an_early_confirmation_has_locked_out_rejoin_with_their_copies_once_they_are_given_up() {
    Cluster::simulate(1, Layout::of(10), async |cluster| {
        let (_, reasons) = confirm_before_all_have_started(&cluster).await;
        assert!(reasons.len() >= 3 && reasons.iter().all(|it| it.contains("accept-loss")), "{reasons:?}");
        let refused: Vec<_> =
            cluster.nodes().filter(|&it| cluster.member(it).exit_reason().is_some()).collect();
        let lost = refused.iter().map(|&node| cluster.member(node).name.clone()).collect();
        administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;
        let gateway = cluster.any_server().await.index;
        write_slots(&create(&cluster, "since", gateway).await, SLOTS, WEDNESDAY).await;
        for &node in &refused {
            cluster.start(node);
            cluster.sleep(secs(10)).await;
            cluster.prepare_to_rejoin(node).await;
            cluster.start(node);
        }
        cluster.sleep(secs(120)).await;
        assert!(refused.iter().all(|&node| cluster.try_server(node).is_some()), "they have rejoined");
        expect_slots(&open(&cluster, "disk").await, SLOTS, MONDAY).await;
        expect_slots(&open(&cluster, "since").await, SLOTS, WEDNESDAY).await;
    });
}

/// Bug 703 takes hosts that go back whole.
#[test]
fn hosts_whose_anchors_stayed_may_start_after_the_confirmation() {
    Cluster::simulate(1, Layout::of(10), async |cluster| {
        let (_, reasons) =
            confirm_early(&cluster, |drive, image| drive.restore_files(&image.volume_alone())).await;
        assert!(reasons.is_empty(), "restored hosts are locked out: {reasons:?}");
    });
}

// Known issue: bug 703.
#[test]
#[should_panic(expected = "restored hosts are locked out")]
fn hosts_that_were_restored_with_their_cluster_may_start_after_its_confirmation() {
    Cluster::simulate(1, Layout::of(10), async |cluster| {
        let (_, reasons) = confirm_before_all_have_started(&cluster).await;
        assert!(reasons.is_empty(), "restored hosts are locked out: {reasons:?}");
    });
}

async fn epoch_of(cluster: &Cluster, node: usize) -> u64 {
    cluster.server(node).status().await.expect("the node runs").epoch
}

/// The others neither stop nor take on the strays' epoch, and agree on one in which those aren't up.
async fn expect_shunned(cluster: &Cluster, strays: &[usize], before: u64) {
    cluster.sleep(secs(30)).await;
    let healthy: Vec<_> = cluster.nodes().filter(|node| !strays.contains(node)).collect();
    for &node in &healthy {
        assert_eq!(cluster.member(node).exit_reason(), None, "a stray has stopped a healthy node");
        let status = cluster.server(node).status().await.expect("the node runs");
        assert!((before..before + 10).contains(&status.epoch), "epoch {before} became {}", status.epoch);
        for listed in &status.nodes {
            let is_stray = strays.contains(&cluster.index_of(&listed.name));
            assert_eq!(listed.state == NodeState::Up, !is_stray, "{} is {:?}", listed.name, listed.state);
        }
        assert_eq!(status.health == Health::Ok, status.nodes.len() == healthy.len(), "{:?}", status.problems);
        let guest = cluster.server(node).open("disk").await.expect("the disk won't open");
        expect_slots(&guest, SLOTS, WEDNESDAY).await;
    }
}

/// Monday's backup is tried out, and the real cluster goes on. Then real hosts start on the folders of that trial.
#[test]
fn hosts_that_start_on_the_folders_of_a_restore_drill_stop_nobody() {
    for strays in [&[LATE][..], &[LATE, 4]] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let [monday, tuesday] = live_until_tuesday(&cluster, 1).await;
            restore_all(&cluster, &monday).await;
            save(&cluster, TUESDAY).await;
            let drill = back_up(&cluster);
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            cluster.nodes().for_each(|node| restore(&cluster, node, Drive::restore, &tuesday));
            cluster.until_healthy(RECOVERY).await;
            save(&cluster, WEDNESDAY).await;
            let before = epoch_of(&cluster, 0).await;
            strays.iter().for_each(|&node| restore(&cluster, node, Drive::restore_files, &drill));
            expect_shunned(&cluster, strays, before).await;
        });
    }
}

/// Either restore may have leapt further.
#[test]
fn a_removed_host_that_missed_a_second_restore_stops_nobody() {
    let stray_was_higher = (0..6).map(|seed| {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            let [monday, _] = live_until_tuesday(&cluster, 1).await;
            restore_all(&cluster, &monday).await;
            save(&cluster, TUESDAY).await;
            let first = epoch_of(&cluster, LATE).await;
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            let others = cluster.nodes().filter(|&node| node != LATE);
            others.for_each(|node| restore(&cluster, node, Drive::restore_files, &monday));
            cluster.sleep(secs(10)).await;
            let nodes = vec![cluster.member(LATE).name.clone()];
            administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
            cluster.until_healthy(RECOVERY).await;
            save(&cluster, WEDNESDAY).await;
            let second = epoch_of(&cluster, 0).await;
            cluster.start(LATE);
            expect_shunned(&cluster, &[LATE], second).await;
            first > second
        })
    });
    assert!(stray_was_higher.filter(|&it| it).count() > 0, "no seed has the case");
}

#[test]
fn later_files_of_the_very_epoch_that_was_restored_overwrite_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, tuesday] = live_until_tuesday(&cluster, 0).await;
        restore_all(&cluster, &monday).await;
        save(&cluster, WEDNESDAY).await;
        restore(&cluster, LATE, Drive::restore_files, &tuesday);
        expect_wednesday(&cluster).await;
    });
}

#[test]
fn later_files_of_the_very_epoch_that_was_restored_destroy_no_new_disk() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let creation = DiskCommand::Create { size: SLOT };
        let new_disks = Vec::from_iter((0..12).map(|index| format!("wednesday{index}")));
        cluster.sleep(2 * QUIET).await;
        let monday = back_up(&cluster);
        for index in 0..60 {
            execute(&cluster, &format!("tuesday{index}"), creation.clone()).await;
        }
        cluster.sleep(2 * QUIET).await;
        let tuesday = back_up(&cluster);
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        restore_all(&cluster, &monday).await;
        for disk in &new_disks {
            execute(&cluster, disk, creation.clone()).await;
        }
        restore(&cluster, LATE, Drive::restore_files, &tuesday);
        cluster.sleep(secs(30)).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30)).await;
        for disk in &new_disks {
            let is_there = cluster.server(0).open(disk).await.is_ok();
            assert!(is_there, "a disk that was created since the restore is gone");
        }
        // That host also has logs of Tuesday's disks, which are no loss and no disks.
        cluster.until_healthy(RECOVERY).await;
        let listed = cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
        assert_eq!(listed.len(), new_disks.len());
    });
}

#[test]
fn later_files_overwrite_nothing_in_a_cluster_that_went_back_to_snapshots_of_its_volumes() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, tuesday] = live_until_tuesday(&cluster, 1).await;
        cluster.nodes().for_each(|node| restore(&cluster, node, Drive::restore, &monday));
        cluster.until_healthy(RECOVERY).await;
        save(&cluster, WEDNESDAY).await;
        restore(&cluster, LATE, Drive::restore, &tuesday);
        expect_wednesday(&cluster).await;
    });
}

#[test]
fn a_cluster_that_still_has_the_epoch_of_its_backup_ignores_the_folder_of_a_drill() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let [monday, tuesday] = live_until_tuesday(&cluster, 0).await;
        restore_all(&cluster, &monday).await;
        let (drill, leapt) = (back_up(&cluster), epoch_of(&cluster, LATE).await);
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for node in cluster.nodes() {
            restore(&cluster, node, Drive::restore, if node == LATE { &drill } else { &tuesday });
        }
        cluster.sleep(secs(30)).await;
        assert!(epoch_of(&cluster, 0).await < leapt, "the drill's history was adopted");
    });
}
