//! A host's anchor: what it accuses, what it doesn't, and what becomes of the cluster when it fails.
//!
//! The histories that it ends are beside their twins in which whole hosts go back: in `old_sets`, `left_out` and `resuming`.

use std::time::Duration;

use kelpie_node_api::{ClusterCommand, Control, Refusal};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, DriveImage};

use crate::resuming::{cut_power, open_in_time, resume, start, status};
use crate::rig::*;

const SLOTS: u64 = 4;
const ALL: [usize; 5] = [0, 1, 2, 3, 4];
const SIGN: &str = "behind-anchor";

/// Five hosts, and a disk that has 1.
fn with_disk(seed: u64, script: impl AsyncFnOnce(&Cluster)) {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
        cluster.sleep(4 * QUIET).await;
        script(&cluster).await
    });
}

fn back_up(cluster: &Cluster) -> Vec<DriveImage> {
    cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect()
}

/// Returns once every floor covers it.
async fn save(cluster: &Cluster, number: u64) {
    write_slots(&open(cluster, "disk").await, SLOTS, number).await;
    cluster.sleep(secs(2)).await;
}

fn put_back(cluster: &Cluster, nodes: &[usize], backups: &[DriveImage], how: fn(&Drive, &DriveImage)) {
    nodes.iter().for_each(|&node| how(&cluster.machine(node).drive(), &backups[node]));
}

fn has_sign(cluster: &Cluster, node: usize) -> bool {
    cluster.machine(node).drive().files().iter().any(|name| name == SIGN)
}

/// Starts the nodes, and gives those that accuse their folders within this long.
async fn accused_within(cluster: &Cluster, nodes: &[usize], time: Duration) -> Vec<usize> {
    nodes.iter().for_each(|&node| cluster.start(node));
    let (end, mut accused) = (cluster.rt().now() + time, std::collections::BTreeSet::new());
    while cluster.rt().now() < end {
        // A sign lasts until an epoch has been agreed and stored, which takes far longer than this.
        cluster.sleep(Duration::from_micros(500)).await;
        accused.extend(nodes.iter().filter(|&&node| has_sign(cluster, node)));
    }
    accused.into_iter().collect()
}

async fn accused(cluster: &Cluster, nodes: &[usize]) -> Vec<usize> {
    accused_within(cluster, nodes, secs(1)).await
}

async fn expect_health(cluster: &Cluster, number: u64) {
    cluster.until_healthy(RECOVERY).await;
    expect_slots(&open(cluster, "disk").await, SLOTS, number).await;
    cluster.sleep(2 * QUIET).await;
    expect_three_copies(cluster, "disk").await;
}

async fn expect_wait(cluster: &Cluster) {
    if let Some(guest) = open_in_time(cluster, "disk", 0).await {
        panic!("wrong answer: the disk is served unasked, with write {}", read_number(&guest, 0).await);
    }
}

/// What the manual gives for a restore of volumes.
async fn confirm_and_accept_loss(cluster: &Cluster) {
    expect_wait(cluster).await;
    assert!(cluster.server(0).is_confirmation_advised().await);
    administer(cluster, ClusterCommand::ConfirmVoter).await;
    expect_wait(cluster).await;
    administer(cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
}

#[test]
fn no_power_cut_kill_or_stop_accuses_a_folder_whenever_it_comes() {
    with_disk(0, async |cluster| {
        let random = cluster.random();
        for round in 0..150 {
            if let Some(server) = cluster.try_server(0).filter(|_| round % 10 == 0) {
                let write = async {
                    let Ok(guest) = server.open("disk").await else { return };
                    while guest.write(SLOTS * SLOT, block(round)).await.is_ok() {}
                };
                _ = cluster.rt().timeout(random.duration(&(secs(1)..=secs(2))), write).await;
            }
            if let Some(server) = cluster.try_server(1).filter(|_| round % 10 == 5) {
                let stopping = Duration::from_millis(200)..=Duration::from_millis(230);
                _ = cluster.rt().timeout(random.duration(&stopping), server.shut_down()).await;
            }
            for machine in cluster.nodes().map(|node| cluster.machine(node)) {
                if random.chance(0.3) { machine.kill() } else { machine.power_cut() }
            }
            let limit = if round % 5 == 4 { secs(3) } else { Duration::from_millis(15) };
            let time = random.duration(&(limit / 8..=limit));
            assert_eq!(accused_within(cluster, &ALL, time).await, [0; 0], "round {round}");
        }
        expect_health(cluster, 1).await;
    });
}

/// A release without anchors leaves the stamp and the anchor as it found them.
#[test]
fn neither_a_first_start_with_anchors_nor_a_time_without_them_accuses_a_folder() {
    with_disk(0, async |cluster| {
        let stamps =
            |node| cluster.machine(node).drive().files().into_iter().filter(|it| it.starts_with("stamp-"));
        let earlier = ALL.map(|node| (Vec::from_iter(stamps(node)), cluster.machine(node).anchor().copy()));
        for (found, number) in [(earlier, 2), (Default::default(), 3)] {
            cut_power(cluster);
            start(cluster, &ALL).await;
            save(cluster, number).await;
            cut_power(cluster);
            for (node, (stamp, anchor)) in found.into_iter().enumerate() {
                stamps(node).for_each(|name| cluster.machine(node).drive().remove_file(&name));
                stamp.iter().for_each(|name| cluster.machine(node).drive().write_file(name, Vec::new()));
                cluster.machine(node).anchor().restore(&anchor);
            }
            assert_eq!(accused(cluster, &ALL).await, [0; 0]);
            expect_health(cluster, number).await;
        }
    });
}

/// Bug 3222.
#[test]
fn a_time_with_nowhere_to_keep_an_anchor_accuses_nobody() {
    with_disk(0, async |cluster| {
        for (is_usable, number) in [(false, 2), (true, 3)] {
            cut_power(cluster);
            (0..2).for_each(|node| cluster.machine(node).set_anchor_usable(is_usable));
            assert_eq!(accused(cluster, &ALL).await, [0; 0]);
            expect_health(cluster, number - 1).await;
            save(cluster, number).await;
        }
    });
}

#[test]
fn damage_to_any_one_file_of_an_anchor_accuses_nobody() {
    with_disk(0, async |cluster| {
        let anchor = cluster.machine(0).anchor();
        for name in anchor.files() {
            cluster.machine(0).power_cut();
            anchor.zero_pages(&name, 0, BLOCK);
            assert_eq!(accused(cluster, &[0]).await, [0; 0], "{name}");
            cluster.until_healthy(RECOVERY).await;
        }
    });
}

#[test]
fn two_volumes_that_go_back_are_accused_and_need_no_operator() {
    with_disk(0, async |cluster| {
        let backups = back_up(cluster);
        save(cluster, 2).await;
        cut_power(cluster);
        put_back(cluster, &[0, 1], &backups, Drive::restore_volume);
        assert_eq!(accused(cluster, &ALL).await, [0, 1]);
        expect_health(cluster, 2).await;
        cut_power(cluster);
        assert_eq!(accused(cluster, &ALL).await, [0; 0]);
    });
}

#[test]
fn an_accusation_outlasts_a_power_cut_at_any_moment_of_the_start() {
    with_disk(0, async |cluster| {
        let backup = back_up(cluster).remove(0);
        save(cluster, 2).await;
        cut_power(cluster);
        let (machine, anchor) = (cluster.machine(0), cluster.machine(0).anchor().copy());
        for moment in 0..120 {
            machine.drive().restore_volume(&backup);
            machine.anchor().restore(&anchor);
            cluster.start(0);
            cluster.sleep(Duration::from_micros(200 * moment)).await;
            if moment % 2 == 0 {
                machine.kill()
            } else {
                machine.power_cut()
            }
            assert_eq!(accused_within(cluster, &[0], secs(1) / 10).await, [0], "at moment {moment}");
            machine.power_cut();
        }
    });
}

#[test]
fn a_start_that_is_killed_before_it_has_judged_its_frames_excuses_no_lost_anchor() {
    with_disk(0, async |cluster| {
        let backup = back_up(cluster).remove(0);
        save(cluster, 2).await;
        cut_power(cluster);
        let machine = cluster.machine(0);
        machine.drive().restore_volume(&backup);
        machine.drive().hold_reads("wal-");
        start(cluster, &[0]).await;
        assert!(!has_sign(cluster, 0), "more than the floor tells");
        machine.kill();
        machine.drive().mend_reads();
        machine.anchor().wipe();
        assert_eq!(accused(cluster, &[0]).await, [0]);
    });
}

/// Nothing is written after the snapshot, so only the stop's stamp can tell.
#[test]
fn a_snapshot_from_just_before_a_clean_stop_is_accused() {
    with_disk(0, async |cluster| {
        cluster.sleep(secs(100)).await;
        let backups = back_up(cluster);
        cluster.server(4).shut_down().await;
        cluster.machine(4).reboot();
        put_back(cluster, &[4], &backups, Drive::restore_volume);
        assert_eq!(accused(cluster, &[4]).await, [4]);
    });
}

#[test]
fn a_cluster_whose_volumes_are_all_restored_serves_the_backup_only_when_told_to() {
    with_disk(0, async |cluster| {
        let backups = back_up(cluster);
        cut_power(cluster);
        start(cluster, &ALL).await;
        save(cluster, 2).await;
        cluster.sleep(4 * QUIET).await;
        cut_power(cluster);
        put_back(cluster, &ALL, &backups, Drive::restore_volume);
        assert_eq!(accused(cluster, &ALL).await, ALL);
        confirm_and_accept_loss(cluster).await;
        expect_health(cluster, 1).await;
    });
}

/// Every host is restored to a backup from before one was removed. Gives whether that one is a member again.
async fn restore_a_removed_host(cluster: &Cluster, are_anchors_deleted: bool) -> bool {
    let backups = back_up(cluster);
    cluster.machine(4).power_cut();
    cluster.sleep(secs(10)).await;
    administer(cluster, ClusterCommand::Remove { nodes: vec!["n4".into()], yes: true }).await;
    cluster.sleep(secs(10)).await;
    cut_power(cluster);
    put_back(cluster, &ALL, &backups, Drive::restore_volume);
    if are_anchors_deleted {
        cluster.nodes().for_each(|node| cluster.machine(node).anchor().wipe());
    }
    start(cluster, &ALL).await;
    confirm_and_accept_loss(cluster).await;
    status(cluster, 0).await.nodes.len() == ALL.len()
}

// Known issue: bug 3220.
#[test]
#[should_panic(expected = "a restored host is left out")]
fn a_restore_takes_up_a_host_that_was_removed_since_the_backup() {
    with_disk(0, async |cluster| {
        assert!(restore_a_removed_host(cluster, false).await, "a restored host is left out");
    });
}

#[test]
fn a_restore_without_anchors_takes_up_a_host_that_was_removed_since_the_backup() {
    with_disk(0, async |cluster| {
        assert!(restore_a_removed_host(cluster, true).await);
        expect_health(cluster, 1).await;
    });
}

/// Restores every host to before a disk was made. Gives their later folders.
async fn undo_a_disk(cluster: &Cluster) -> Vec<DriveImage> {
    let backups = back_up(cluster);
    write_slots(&create(cluster, "undone", 0).await, SLOTS, 2).await;
    cluster.sleep(4 * QUIET).await;
    cut_power(cluster);
    let later = back_up(cluster);
    put_back(cluster, &ALL, &backups, Drive::restore_volume);
    start(cluster, &ALL).await;
    confirm_and_accept_loss(cluster).await;
    later
}

async fn expect_a_stray_to_ask_for_no_loss(cluster: &Cluster, later: &[DriveImage]) {
    cluster.machine(4).power_cut();
    put_back(cluster, &[4], later, Drive::restore_volume);
    start(cluster, &[4]).await;
    cluster.sleep(secs(60)).await;
    let problems = status(cluster, 0).await.problems;
    assert!(!problems.iter().any(|it| it.contains("accept-loss")), "a stray asks for a loss: {problems:?}");
}

/// Bug 3221.
#[test]
fn a_later_folder_with_the_log_of_an_undone_disk_asks_for_no_loss_and_none_brings_that_back() {
    with_disk(0, async |cluster| {
        let later = undo_a_disk(cluster).await;
        expect_health(cluster, 1).await;
        expect_a_stray_to_ask_for_no_loss(cluster, &later).await;
        cluster.until_healthy(RECOVERY).await;

        start(cluster, &[4]).await;
        administer(cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        cluster.until_healthy(RECOVERY).await;
        let disks = cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
        assert_eq!(Vec::from_iter(disks.iter().map(|it| &it.name)), ["disk"], "an undone disk is back");
    });
}

// Known issue: bug 3221.
#[test]
#[should_panic(expected = "a stray asks for a loss")]
fn a_later_folder_that_comes_before_health_is_ok_again_asks_for_no_loss() {
    with_disk(0, async |cluster| {
        let later = undo_a_disk(cluster).await;
        expect_health(cluster, 1).await;
        // As at the end of the restore, the search for nameless disks is yet to end.
        cluster.world.lose_calls_to(Some(kelpie_peers::Kind::FindNameless as u8));
        administer(cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        expect_a_stray_to_ask_for_no_loss(cluster, &later).await;
    });
}

/// Two hosts go back whole, which alone would be unseen.
#[test]
fn three_volumes_stop_a_restore_that_mixes_them_with_images() {
    with_disk(0, async |cluster| {
        let backups = back_up(cluster);
        save(cluster, 2).await;
        cut_power(cluster);
        put_back(cluster, &[0, 1, 2], &backups, Drive::restore_volume);
        put_back(cluster, &[3, 4], &backups, Drive::restore);
        assert_eq!(accused(cluster, &ALL).await, [0, 1, 2]);
        confirm_and_accept_loss(cluster).await;
        expect_health(cluster, 1).await;
    });
}

/// Bug 2801. A disk is made between two hosts' backups, so that the restore leaves it on one keeper.
fn give_a_stranded_log_three_later_folders(how: fn(&Drive, &DriveImage)) {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        cluster.sleep(QUIET).await;
        let mut backups = back_up(&cluster);
        write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
        backups[0] = cluster.machine(0).drive().copy();
        save(&cluster, 2).await;
        let later = back_up(&cluster);
        cut_power(&cluster);
        put_back(&cluster, &ALL, &backups, Drive::restore);
        start(&cluster, &ALL).await;
        for node in [0, 4, 2] {
            cluster.sleep(secs(40)).await;
            cluster.machine(node).power_cut();
            put_back(&cluster, &[node], &later, how);
            start(&cluster, &[node]).await;
        }
        if let Some(guest) = open_in_time(&cluster, "disk", 1).await {
            assert_eq!(read_number(&guest, 0).await, 1, "three later folders brought an undone write back");
        }
    });
}

#[test]
fn three_later_volumes_bring_no_undone_write_back() {
    give_a_stranded_log_three_later_folders(Drive::restore_volume);
}

// Known issue: bug 3000.
#[test]
#[should_panic(expected = "three later folders brought an undone write back")]
fn three_later_images_bring_no_undone_write_back() {
    give_a_stranded_log_three_later_folders(Drive::restore);
}

// Known issue: bug 3000. Their anchors have not moved on since the snapshots, so these hosts have gone back whole.
#[test]
#[should_panic(expected = "the last second was undone")]
fn volumes_that_go_back_by_less_than_a_tick_undo_no_write() {
    with_disk(0, async |cluster| {
        let guest = open(cluster, "disk").await;
        write_block(&guest, 0, 1).await;
        let backups = back_up(cluster);
        write_block(&guest, 0, 2).await;
        cut_power(cluster);
        put_back(cluster, &ALL, &backups, Drive::restore_volume);
        start(cluster, &ALL).await;
        if let Some(guest) = open_in_time(cluster, "disk", 0).await {
            assert_eq!(read_number(&guest, 0).await, 2, "the last second was undone");
        }
    });
}

#[test]
fn a_new_id_does_not_shed_the_anchor() {
    for is_identity_lost in [false, true] {
        with_disk(0, async |cluster| {
            let backups = back_up(cluster);
            save(cluster, 2).await;
            cluster.machine(4).power_cut();
            put_back(cluster, &[4], &backups, Drive::restore_volume);
            let drive = cluster.machine(4).drive();
            if is_identity_lost {
                ["member-a", "member-b"].into_iter().for_each(|name| drive.remove_file(name));
            } else {
                cluster.sleep(secs(10)).await;
                administer(cluster, ClusterCommand::Remove { nodes: vec!["n4".into()], yes: false }).await;
                start(cluster, &[4]).await;
                assert!(cluster.member(4).exit_reason().is_some_and(|it| it.contains("was removed")));
                cluster.machine(4).power_cut();
            }
            cluster.prepare_to_rejoin(4).await;
            assert_eq!(accused(cluster, &[4]).await, [4]);
            expect_health(cluster, 2).await;
        });
    }
}

#[test]
fn a_folder_that_has_lost_its_anchor_counts_as_one_lost_copy() {
    with_disk(0, async |cluster| {
        cut_power(cluster);
        (0..2).for_each(|node| cluster.machine(node).anchor().wipe());
        assert_eq!(accused(cluster, &ALL).await, [0, 1]);
        expect_health(cluster, 1).await;

        save(cluster, 2).await;
        cut_power(cluster);
        cluster.nodes().for_each(|node| cluster.machine(node).anchor().wipe());
        assert_eq!(accused(cluster, &ALL).await, ALL);
        confirm_and_accept_loss(cluster).await;
        expect_health(cluster, 2).await;
    });
}

#[test]
fn a_folder_of_another_history_than_its_anchor_is_refused_and_left_alone() {
    with_disk(0, async |cluster| {
        let backups = back_up(cluster);
        let live_an_era = async || {
            cut_power(cluster);
            put_back(cluster, &ALL, &backups, Drive::restore);
            start(cluster, &ALL).await;
            cluster.until_healthy(RECOVERY).await;
            back_up(cluster)
        };
        let (drill, real) = (live_an_era().await, live_an_era().await);
        let machine = cluster.machine(4);
        machine.power_cut();
        put_back(cluster, &[4], &drill, Drive::restore_volume);
        let written =
            || [machine.drive(), machine.anchor()].map(|it| (it.files(), it.counters().bytes_written));
        let before = written();
        start(cluster, &[4]).await;
        assert!(cluster.member(4).exit_reason().is_some_and(|it| it.contains("of another history")));
        assert_eq!(written(), before);

        machine.anchor().wipe();
        start(cluster, &[4]).await;
        assert!(cluster.member(4).exit_reason().is_some_and(|it| it.contains("restored to a backup")));
        machine.power_cut();
        put_back(cluster, &[4], &real, Drive::restore_volume);
        machine.anchor().wipe();
        start(cluster, &[4]).await;
        expect_health(cluster, 1).await;
    });
}

#[test]
fn an_anchor_that_cannot_be_read_is_not_taken_for_none() {
    with_disk(0, async |cluster| {
        cluster.machine(0).power_cut();
        cluster.machine(0).anchor().fail_reads(1.0);
        assert_eq!(accused_within(cluster, &[0], secs(5)).await, [0; 0]);
        assert!(cluster.member(0).exit_reason().is_some_and(|it| it.contains("anchor")));
        cluster.machine(0).anchor().mend();
        assert_eq!(accused(cluster, &[0]).await, [0; 0]);
        expect_health(cluster, 1).await;
    });
}

#[test]
fn no_write_waits_for_anchors_that_hang_fail_or_are_full() {
    let faults: [fn(&Drive); 3] = [Drive::freeze, Drive::die, |drive| drive.set_capacity(0)];
    for fault in faults {
        with_disk(0, async |cluster| {
            let guest = cluster.server(0).open("disk").await.unwrap();
            cluster.nodes().for_each(|node| fault(&cluster.machine(node).anchor()));
            for number in 2..=200 {
                if number == 100 {
                    cluster.machine(4).power_cut();
                }
                let write = cluster.rt().timeout(secs(1) / 4, write_slots(&guest, SLOTS, number)).await;
                assert!(write.is_ok(), "write {number} was held up");
                cluster.sleep(secs(1) / 5).await;
            }
            cut_power(cluster);
            cluster.nodes().for_each(|node| cluster.machine(node).anchor().mend());
            assert_eq!(accused(cluster, &ALL).await, [0; 0]);
            expect_health(cluster, 200).await;
        });
    }
}

#[test]
fn no_epoch_is_decided_that_three_anchors_lack() {
    with_disk(0, async |cluster| {
        let epoch = status(cluster, 0).await.epoch;
        (0..3).for_each(|node| cluster.machine(node).anchor().freeze());
        _ = cluster.server(0).administer(ClusterCommand::RecoveryRate { rate: Some(1 << 20) }).await;
        assert_eq!(status(cluster, 0).await.epoch, epoch);
        cluster.machine(0).anchor().mend();
        cluster.sleep(secs(10)).await;
        administer(cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        assert!(status(cluster, 0).await.epoch > epoch);
    });
}

async fn share_snapshots(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.machine(node).set_anchor_separate(false));
    start(cluster, nodes).await;
    cluster.until_healthy(RECOVERY).await;
}

#[test]
fn hosts_whose_anchors_may_go_back_with_them_serve_nothing_after_a_power_cut_until_told_to() {
    for word in [ClusterCommand::ConfirmVoter, ClusterCommand::Resume] {
        with_disk(0, async |cluster| {
            share_snapshots(cluster, &[0, 1]).await;
            cut_power(cluster);
            start(cluster, &ALL).await;
            expect_health(cluster, 1).await;

            share_snapshots(cluster, &ALL).await;
            cut_power(cluster);
            // As in containers that keep no such folder.
            cluster.nodes().for_each(|node| cluster.machine(node).anchor().wipe());
            assert_eq!(accused(cluster, &ALL).await, [0; 0]);
            expect_wait(cluster).await;
            assert!(cluster.server(0).is_confirmation_advised().await);
            administer(cluster, word).await;
            expect_health(cluster, 1).await;
        });
    }
}

#[test]
fn beside_two_such_voters_a_removal_after_a_power_cut_is_not_harmless() {
    with_disk(0, async |cluster| {
        share_snapshots(cluster, &[0, 1]).await;
        cut_power(cluster);
        start(cluster, &[0, 1, 2, 3]).await;
        let remove = ClusterCommand::Remove { nodes: vec!["n4".into()], yes: false };
        assert_eq!(cluster.server(2).administer(remove).await, Some(Err(Refusal::Unconfirmed.into())));
        assert_eq!(resume(cluster, 2).await, Ok(()));
        expect_slots(&open_in_time(cluster, "disk", 2).await.unwrap(), SLOTS, 1).await;
    });
}

/// The volumes leave no sign, but the systems' files were copied back.
#[test]
fn anchors_that_are_copies_are_no_evidence_even_after_another_reboot() {
    with_disk(0, async |cluster| {
        let (volumes, anchors) = (back_up(cluster), ALL.map(|node| cluster.machine(node).anchor().copy()));
        save(cluster, 2).await;
        cut_power(cluster);
        put_back(cluster, &ALL, &volumes, Drive::restore_volume);
        cluster.nodes().for_each(|node| cluster.machine(node).anchor().restore_files(&anchors[node]));
        for _ in 0..2 {
            cut_power(cluster);
            start(cluster, &ALL).await;
            expect_wait(cluster).await;
        }
        administer(cluster, ClusterCommand::ConfirmVoter).await;
        expect_health(cluster, 1).await;
    });
}

// Known issue: bug 3001.
#[test]
#[should_panic(expected = "is served unasked")]
fn hosts_whose_anchors_are_falsely_said_to_be_separate_serve_nothing_old() {
    with_disk(0, async |cluster| {
        let backups = back_up(cluster);
        save(cluster, 2).await;
        cut_power(cluster);
        put_back(cluster, &ALL, &backups, Drive::restore);
        start(cluster, &ALL).await;
        expect_wait(cluster).await;
    });
}
