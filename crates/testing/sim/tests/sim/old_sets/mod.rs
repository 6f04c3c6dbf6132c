//! A takeover finds a log's newest roster, or waits: rollbacks must not bring back a set of keepers that was left.

mod dates;
mod waits;

use kelpie_node_api::{ClusterCommand, Control, Health, NodeState, Refusal};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, DriveImage};

use crate::rig::*;

/// By a snapshot of the whole host, which leaves no sign, or of its volume alone, or by copying files.
type Restore = fn(&Drive, &DriveImage);

fn layout(nodes: usize, hosts: usize) -> Layout {
    Layout { hosts, repair_after: secs(60), ..Layout::of(nodes) }
}

/// Writes 1 to a new disk's first slot, and gives the keepers of its log.
async fn begin(cluster: &Cluster) -> Vec<usize> {
    create(cluster, "disk", 0).await.write(0, block(1)).await.unwrap();
    cluster.sleep(4 * QUIET).await;
    locate(cluster, "disk").await.0
}

/// Each of these losses is repaired before anything else happens.
async fn reinstall(cluster: &Cluster, nodes: &[usize]) {
    for &index in nodes {
        cluster.destroy(index);
        cluster.start(index);
        cluster.sleep(secs(10)).await;
        cluster.until_healthy(RECOVERY).await;
    }
}

async fn save_second_write(cluster: &Cluster, gateway: usize) {
    cluster.server(gateway).open("disk").await.unwrap().write(SLOT, block(2)).await.unwrap();
    cluster.sleep(4 * QUIET).await;
    cluster.until_healthy(RECOVERY).await;
}

async fn pause_until_out(cluster: &Cluster, paused: &[usize], asked: usize) {
    paused.iter().for_each(|&index| cluster.server(index).process.pause());
    cluster.sleep(secs(90)).await;
    let nodes = cluster.server(asked).status().await.unwrap().nodes;
    let is_out = |name: &String| nodes.iter().any(|it| it.name == *name && it.state == NodeState::Out);
    assert!(names(cluster, paused).iter().all(is_out), "{nodes:?}");
}

fn restore(cluster: &Cluster, index: usize, backup: &DriveImage) {
    restore_by(Drive::restore, cluster, index, backup);
}

fn restore_by(how: Restore, cluster: &Cluster, index: usize, backup: &DriveImage) {
    cluster.machine(index).reboot();
    how(&cluster.machine(index).drive(), backup);
    cluster.start(index);
}

/// In the order of a status.
fn names(cluster: &Cluster, nodes: &[usize]) -> Vec<String> {
    let mut names: Vec<_> = nodes.iter().map(|&index| cluster.member(index).name.clone()).collect();
    names.sort();
    names
}

/// The disk is refused, and the status names just the `awaited` nodes.
async fn expect_wait(cluster: &Cluster, awaited: &[usize], asked: usize) {
    let (status, names) = (status_at_refusal(cluster, asked).await, names(cluster, awaited));
    // Without three voters, no removal can be agreed.
    let advice = match names.iter().filter(|name| status.voters.contains(name)).count() {
        3.. if !status.problems.iter().any(|it| it.contains("member remove")) => {
            format!("agreement on epochs waits for {}", names.join(", "))
        }
        _ => format!("`kelpie member remove {}`", names.join(" ")),
    };
    expect_advice(&status, &advice);
}

async fn expect_refusal(cluster: &Cluster, advice: &str, asked: usize) {
    expect_advice(&status_at_refusal(cluster, asked).await, advice);
}

fn expect_advice(status: &kelpie_node_api::Status, advice: &str) {
    assert!(status.problems.iter().any(|it| it.contains(advice)), "{advice}: {:?}", status.problems);
}

async fn status_at_refusal(cluster: &Cluster, asked: usize) -> kelpie_node_api::Status {
    cluster.sleep(RECOVERY).await;
    let server = cluster.server(asked);
    if let Ok(guest) = server.open("disk").await {
        panic!("wrong answer: the disk is served, with write {}", read_number(&guest, SLOT).await);
    }
    let status = server.status().await.unwrap();
    assert_eq!(status.health, Health::Unavailable);
    status
}

async fn expect_both_writes(cluster: &Cluster) {
    cluster.until_healthy(RECOVERY).await;
    let guest = open(cluster, "disk").await;
    assert_eq!((read_number(&guest, 0).await, read_number(&guest, SLOT).await), (1, 2), "wrong answer");
}

/// Only the `paused` nodes have the second write, so giving them up must take `--yes`.
async fn expect_wait_until_resumed(cluster: &Cluster, paused: &[usize], asked: usize) {
    expect_wait(cluster, paused, asked).await;
    let nodes = names(cluster, paused);
    let stakes = cluster.server(asked).call(async move |node| node.stakes(&nodes).await).await;
    let stakes = stakes.unwrap().unwrap();
    assert!(stakes.latest_writes.iter().any(|disk| disk.name.as_deref() == Some("disk")), "{stakes:?}");
    paused.iter().for_each(|&index| cluster.machine(index).process().unwrap().resume());
    expect_both_writes(cluster).await;
}

/// Three hosts have two nodes each. Of a disk's three keepers, `rollbacks` are restored from a backup while the
/// others are out. If those were reinstalled after the backup, it names none of them.
fn roll_back_a_set_of_three(seed: u64, rollbacks: usize, others_are_reinstalled: bool) {
    Cluster::simulate(seed, layout(6, 3), async |cluster| {
        let keepers = begin(&cluster).await;
        let (restored, paused) = keepers.split_at(rollbacks);
        let backups: Vec<_> = restored.iter().map(|&index| cluster.machine(index).drive().copy()).collect();
        if others_are_reinstalled {
            reinstall(&cluster, paused).await;
        }
        save_second_write(&cluster, restored[0]).await;

        let asked = cluster.nodes().find(|index| !keepers.contains(index)).unwrap();
        pause_until_out(&cluster, paused, asked).await;
        restored.iter().zip(&backups).for_each(|(&index, backup)| restore(&cluster, index, backup));
        if others_are_reinstalled {
            return expect_wait_until_resumed(&cluster, paused, asked).await;
        }
        expect_wait(&cluster, paused, asked).await;
        paused.iter().for_each(|&index| cluster.machine(index).process().unwrap().resume());
        expect_both_writes(&cluster).await;
    });
}

#[test]
fn a_saved_write_survives_two_rollbacks_while_its_third_keeper_is_out() {
    (1..=4).for_each(|seed| roll_back_a_set_of_three(seed, 2, true));
}

#[test]
fn a_saved_write_survives_one_rollback_while_its_other_two_keepers_are_out() {
    (1..=6).for_each(|seed| roll_back_a_set_of_three(seed, 1, true));
}

#[test]
fn keepers_that_the_backups_know_are_waited_for_too() {
    (1..=2).for_each(|rollbacks| roll_back_a_set_of_three(1, rollbacks, false));
}

/// Two of five keepers are switched off for long, and two others are reinstalled. Later the fifth is restored from
/// a backup and the first two are switched on, while the four others that now have the log are out.
#[test]
fn a_saved_write_survives_one_rollback_and_the_return_of_two_keepers_that_slept_through_a_move() {
    for seed in 0..2 {
        Cluster::simulate(seed, layout(16, 16), async |cluster| {
            let keepers = begin(&cluster).await;
            let (restored, asleep, reinstalled) = (keepers[0], &keepers[1..3], &keepers[3..]);
            let backup = cluster.machine(restored).drive().copy();
            asleep.iter().for_each(|&index| cluster.machine(index).power_cut());
            cluster.sleep(secs(90)).await;
            cluster.until_healthy(RECOVERY).await;
            reinstall(&cluster, reinstalled).await;
            save_second_write(&cluster, restored).await;

            let mut paused = locate(&cluster, "disk").await.0;
            paused.retain(|&index| index != restored);
            let asked = cluster.nodes().find(|it| !keepers.contains(it) && !paused.contains(it)).unwrap();
            pause_until_out(&cluster, &paused, asked).await;
            restore(&cluster, restored, &backup);
            asleep.iter().for_each(|&index| cluster.start(index));
            expect_wait_until_resumed(&cluster, &paused, asked).await;
        });
    }
}

/// Two of five keepers sleep through a move. A third is then restored from a backup and left switched off, and
/// the cluster makes up for that too. Gives backups of the two that are still running.
async fn leave_a_restored_keeper_out(cluster: &Cluster, keepers: &[usize], how: Restore) -> Vec<DriveImage> {
    let mut backups: Vec<_> = keepers[..3].iter().map(|&it| cluster.machine(it).drive().copy()).collect();
    keepers[3..].iter().for_each(|&index| cluster.machine(index).power_cut());
    cluster.sleep(secs(90)).await;
    cluster.until_healthy(RECOVERY).await;
    cluster.machine(keepers[2]).power_cut();
    how(&cluster.machine(keepers[2]).drive(), &backups.pop().unwrap());
    cluster.sleep(secs(90)).await;
    cluster.until_healthy(RECOVERY).await;
    backups
}

#[test]
fn a_saved_write_survives_two_rollbacks_and_the_return_of_a_keeper_that_was_restored_long_ago() {
    for seed in 0..2 {
        Cluster::simulate(seed, layout(16, 16), async |cluster| {
            let keepers = begin(&cluster).await;
            let backups = leave_a_restored_keeper_out(&cluster, &keepers, Drive::restore).await;
            save_second_write(&cluster, keepers[0]).await;

            let mut paused = locate(&cluster, "disk").await.0;
            paused.retain(|index| !keepers.contains(index));
            let asked = cluster.nodes().find(|it| !keepers.contains(it) && !paused.contains(it)).unwrap();
            pause_until_out(&cluster, &paused, asked).await;
            keepers.iter().zip(&backups).for_each(|(&index, backup)| restore(&cluster, index, backup));
            keepers[2..].iter().for_each(|&index| cluster.start(index));
            expect_wait_until_resumed(&cluster, &paused, asked).await;
        });
    }
}

/// The first in which two at most of the disk's keepers are voters, among so many nodes. Placement decides that.
fn seed_with_few_voting_keepers(nodes: usize) -> u64 {
    let are_few = |&seed: &u64| {
        Cluster::simulate(seed, layout(nodes, nodes), async |cluster| {
            let keepers = names(&cluster, &begin(&cluster).await);
            let voters = cluster.server(0).status().await.unwrap().voters;
            voters.iter().filter(|voter| keepers.contains(voter)).count() <= 2
        })
    };
    (0..8).find(are_few).expect("most seeds have the case")
}

/// The same five start first after a power cut, and so have only the epoch of the backups. The cluster has
/// sixteen nodes, of which only `founders` had joined by then.
fn start_the_first_keepers_alone(how: Restore, founders: usize) {
    let seed = if founders > 5 { seed_with_few_voting_keepers(16) } else { 0 };
    Cluster::simulate(seed, layout(founders, founders), async |cluster| {
        let keepers = begin(&cluster).await;
        let gateway = keepers[0];
        let export = reserve_at(&cluster, "disk", gateway).await;
        cluster.sleep(4 * QUIET).await;
        (founders..16).for_each(|host| cluster.start(cluster.add(host)));
        let backups = leave_a_restored_keeper_out(&cluster, &keepers, how).await;
        cluster.server(gateway).open(&export).await.unwrap().write(SLOT, block(2)).await.unwrap();
        cluster.sleep(4 * QUIET).await;
        cluster.until_healthy(RECOVERY).await;

        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        keepers.iter().zip(&backups).for_each(|(&index, backup)| restore_by(how, &cluster, index, backup));
        keepers[2..].iter().for_each(|&index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        if let Ok(guest) = cluster.server(gateway).open(&export).await {
            let number = read_number(&guest, SLOT).await;
            assert_eq!(number, 2, "the first keepers served the disk as of their backups");
        }
        cluster.nodes().filter(|index| !keepers.contains(index)).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        let guest = cluster.server(gateway).open(&export).await.unwrap();
        assert_eq!((read_number(&guest, 0).await, read_number(&guest, SLOT).await), (1, 2), "wrong answer");
    });
}

#[test]
fn three_keepers_on_copies_wait_for_an_epoch_that_is_newer_than_those() {
    start_the_first_keepers_alone(Drive::restore_files, 16);
    start_the_first_keepers_alone(Drive::restore_files_in_place, 16);
    start_the_first_keepers_alone(Drive::restore_files, 5);
}

#[test]
fn keepers_that_hear_of_no_later_epoch_do_not_serve_a_log_that_has_left_them() {
    start_the_first_keepers_alone(Drive::restore, 16);
}

/// The three that are late are a tenth of the hosts.
#[test]
fn after_a_power_cut_a_disk_needs_its_keepers_and_any_three_voters() {
    Cluster::simulate(seed_with_few_voting_keepers(30), layout(30, 30), async |cluster| {
        let keepers = begin(&cluster).await;
        save_second_write(&cluster, keepers[0]).await;
        let export = reserve_at(&cluster, "disk", keepers[0]).await;
        cluster.sleep(4 * QUIET).await;
        let voters = cluster.server(0).status().await.unwrap().voters;
        let voters = voters.iter().map(|name| cluster.index_of(name));
        let late: Vec<_> = voters.filter(|voter| !keepers.contains(voter)).take(3).collect();
        assert_eq!(late.len(), 3);
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.nodes().filter(|index| !late.contains(index)).for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        let server = cluster.server(keepers[0]);
        assert!(server.open(&export).await.is_err());
        let status = server.status().await.unwrap();
        assert_eq!(status.health, Health::Unavailable);
        let wait = format!("agreement on epochs waits for {}", names(&cluster, &late).join(", "));
        assert!(status.problems.contains(&wait), "{:?}", status.problems);

        cluster.start(late[0]);
        cluster.sleep(secs(5)).await;
        let guest = server.open(&export).await.unwrap();
        assert_eq!((read_number(&guest, 0).await, read_number(&guest, SLOT).await), (1, 2), "wrong answer");
    });
}

/// Bug 127.
#[test]
fn keepers_that_were_once_the_voters_do_not_serve_it_from_old_volumes() {
    start_the_first_keepers_alone(Drive::restore_volume, 5);
}

// Known issue: bug 3000.
#[test]
#[should_panic(expected = "the first keepers served the disk as of their backups")]
fn keepers_that_were_once_the_voters_do_not_serve_a_log_that_has_left_them() {
    start_the_first_keepers_alone(Drive::restore, 5);
}

/// Two keepers are off for a moment, in which the log moves on without them. The other three are then restored by
/// copying files, and the two that joined them are paused. The voters are sound, and list the copies at once.
#[test]
fn three_keepers_on_copies_hear_every_member_even_once_an_epoch_lists_them() {
    Cluster::simulate(0, Layout::of(24), async |cluster| {
        let keepers = begin(&cluster).await;
        let (restored, asleep) = keepers.split_at(3);
        let backups: Vec<_> = restored.iter().map(|&index| cluster.machine(index).drive().copy()).collect();
        asleep.iter().for_each(|&index| cluster.machine(index).power_cut());
        cluster.sleep(secs(20)).await;
        write_block(&cluster.server(restored[0]).open("disk").await.unwrap(), SLOT, 2).await;
        cluster.sleep(4 * QUIET).await;

        let mut paused = locate(&cluster, "disk").await.0;
        paused.retain(|index| !keepers.contains(index));
        assert_eq!(paused.len(), 2);
        paused.iter().for_each(|&index| cluster.server(index).process.pause());
        restored.iter().for_each(|&index| cluster.machine(index).power_cut());
        cluster.sleep(secs(10)).await;
        asleep.iter().for_each(|&index| cluster.start(index));
        for (&index, backup) in restored.iter().zip(&backups) {
            restore_by(Drive::restore_files, &cluster, index, backup);
        }
        expect_wait_until_resumed(&cluster, &paused, restored[0]).await;
    });
}

async fn until_the_moment_of_health(cluster: &Cluster, asked: usize) {
    let deadline = cluster.rt().now() + 2 * RECOVERY;
    while let Some(status) = cluster.server(asked).status().await.filter(|it| it.health != Health::Ok) {
        assert!(cluster.rt().now() < deadline, "{:?}", status.problems);
        cluster.sleep(secs(1) / 10).await;
    }
}

/// A log leaves its four homes for its gateway, and one of them sleeps through that. Another is then restored and left off.
/// The moment that health is ok without the two, they start, the other two are restored, and the log's keepers are paused.
fn return_just_as_health_is_ok(seed: u64) {
    Cluster::simulate(seed, Layout { repair_after: secs(100), ..layout(16, 4) }, async |cluster| {
        let homes = begin(&cluster).await;
        let backups: Vec<_> = homes.iter().map(|&index| cluster.machine(index).drive().copy()).collect();
        cluster.machine(homes[3]).power_cut();
        let (mut guest, mut keepers) = (None, homes.clone());
        for gateway in cluster.nodes().filter(|index| !homes.contains(index)) {
            if keepers.iter().any(|it| homes.contains(it)) {
                drop(guest.take());
                let attached = guest.insert(cluster.server(gateway).open("disk").await.unwrap());
                keepers = draw_log(&cluster, "disk", attached, 2 * SLOT).await;
            }
        }
        assert!(keepers.iter().all(|it| !homes.contains(it)), "{homes:?}, {keepers:?}");
        write_block(guest.as_ref().unwrap(), SLOT, 2).await;
        until_the_moment_of_health(&cluster, homes[0]).await;
        cluster.machine(homes[2]).power_cut();
        cluster.machine(homes[2]).drive().restore(&backups[2]);
        until_the_moment_of_health(&cluster, homes[0]).await;

        (0..2).for_each(|nth| restore(&cluster, homes[nth], &backups[nth]));
        homes[2..].iter().for_each(|&index| cluster.start(index));
        keepers.iter().for_each(|&index| cluster.server(index).process.pause());
        cluster.sleep(secs(30)).await;
        if let Ok(guest) = cluster.server(homes[0]).open("disk").await {
            panic!("wrong answer: the disk is served, with write {}", read_number(&guest, SLOT).await);
        }
        drop(guest);
        keepers.iter().for_each(|&index| cluster.machine(index).process().unwrap().resume());
        expect_both_writes(&cluster).await;
    });
}

#[test]
fn a_keeper_that_returns_just_as_health_is_ok_without_it_brings_no_old_roster_back() {
    (1..=2).for_each(return_just_as_health_is_ok);
}

/// Of five nodes, two are switched off and removed, and later a third. Three others join. After a power cut the two
/// that stayed and the third are restored by copying files, and the first five start while the others are late.
#[test]
fn a_removed_keeper_on_a_copy_serves_nothing_stale_beside_two_other_copies() {
    Cluster::simulate(1, layout(5, 5), async |cluster| {
        begin(&cluster).await;
        let export = reserve_at(&cluster, "disk", 0).await;
        cluster.sleep(4 * QUIET).await;
        let backups = [0, 1, 2].map(|index| cluster.machine(index).drive().copy());
        for leavers in [&[3, 4][..], &[2]] {
            leavers.iter().for_each(|&index| cluster.machine(index).power_cut());
            cluster.sleep(secs(10)).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, leavers), yes: false })
                .await;
            leavers.iter().for_each(|_| cluster.start(cluster.add(cluster.size())));
            cluster.sleep(secs(10)).await;
            cluster.until_healthy(RECOVERY).await;
        }
        write_block(&cluster.server(0).open(&export).await.unwrap(), SLOT, 2).await;

        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        (0..3).for_each(|index| restore_by(Drive::restore_files, &cluster, index, &backups[index]));
        (3..5).for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        if let Ok(guest) = cluster.server(0).open(&export).await {
            panic!("wrong answer: the disk is served, with write {}", read_number(&guest, SLOT).await);
        }
        expect_refusal(&cluster, "run `kelpie cluster confirm-voter`", 0).await;

        (2..5).for_each(|index| cluster.machine(index).power_cut());
        (5..8).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        let guest = cluster.server(0).open(&export).await.unwrap();
        assert_eq!((read_number(&guest, 0).await, read_number(&guest, SLOT).await), (1, 2), "wrong answer");
    });
}

#[test]
fn a_cluster_whose_folders_were_all_copied_serves_on_the_operators_word() {
    Cluster::simulate(1, layout(7, 7), async |cluster| {
        begin(&cluster).await;
        save_second_write(&cluster, 0).await;
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        for index in cluster.nodes() {
            restore_by(Drive::restore_files, &cluster, index, &cluster.machine(index).drive().copy());
        }
        expect_refusal(&cluster, "run `kelpie cluster confirm-voter`", 0).await;
        administer(&cluster, ClusterCommand::ConfirmVoter).await;
        expect_both_writes(&cluster).await;
    });
}

/// Five nodes become eight. Two of the five sleep from then on, and a third dies and is removed. After a power cut
/// the other two are restored from backups and the sleepers are switched on, while the three newcomers are late.
/// So the epoch of those that run lacks every node that knows better.
async fn go_back_to_before_the_cluster_grew(cluster: &Cluster, how: Restore) {
    start_on_folders_from_before_the_cluster_grew(cluster, how).await;
    expect_wait(cluster, &[2], 0).await;
}

async fn start_on_folders_from_before_the_cluster_grew(cluster: &Cluster, how: Restore) {
    begin(cluster).await;
    let backups = [0, 1].map(|index| cluster.machine(index).drive().copy());
    [3, 4].into_iter().for_each(|index| cluster.machine(index).power_cut());
    (5..8).for_each(|host| cluster.start(cluster.add(host)));
    cluster.sleep(secs(90)).await;
    cluster.until_healthy(RECOVERY).await;
    cluster.destroy(2);
    cluster.sleep(secs(10)).await;
    administer(cluster, ClusterCommand::Remove { nodes: names(cluster, &[2]), yes: false }).await;
    cluster.until_healthy(RECOVERY).await;
    save_second_write(cluster, 0).await;

    cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
    backups.iter().enumerate().for_each(|(index, backup)| restore_by(how, cluster, index, backup));
    [3, 4].into_iter().for_each(|index| cluster.start(index));
}

#[test]
fn keepers_whose_epoch_lacks_the_nodes_that_have_the_log_wait_for_them() {
    Cluster::simulate(1, layout(5, 5), async |cluster| {
        go_back_to_before_the_cluster_grew(&cluster, Drive::restore).await;
        (5..8).for_each(|index| cluster.start(index));
        cluster.sleep(secs(10)).await;
        expect_both_writes(&cluster).await;
    });
}

#[test]
fn giving_up_a_voter_beside_two_that_are_on_copies_is_not_harmless() {
    Cluster::simulate(1, layout(5, 5), async |cluster| {
        go_back_to_before_the_cluster_grew(&cluster, Drive::restore_files).await;
        let nodes = names(&cluster, &[2]);
        let outcome =
            cluster.server(0).administer(ClusterCommand::Remove { nodes: nodes.clone(), yes: false }).await;
        assert_eq!(outcome, Some(Err(Refusal::Unconfirmed.into())));
        let stakes = cluster.server(0).call(async move |node| node.stakes(&nodes).await).await;
        assert_eq!(stakes.unwrap().unwrap().restored, names(&cluster, &[0, 1]));
        (5..8).for_each(|index| cluster.start(index));
        cluster.sleep(secs(10)).await;
        expect_both_writes(&cluster).await;
    });
}

/// After a power cut one voter is gone for good. Beside one copy that is two losses, and beside two it takes `--yes`.
#[test]
fn a_voter_that_is_gone_can_be_removed_beside_copies_that_are_up_to_date() {
    for copies in 1..=2 {
        Cluster::simulate(1, layout(5, 5), async |cluster| {
            begin(&cluster).await;
            save_second_write(&cluster, 0).await;
            cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
            for index in 0..copies {
                restore_by(Drive::restore_files, &cluster, index, &cluster.machine(index).drive().copy());
            }
            (copies..4).for_each(|index| cluster.start(index));
            expect_wait(&cluster, &[4], 0).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[4]), yes: copies == 2 })
                .await;
            expect_both_writes(&cluster).await;
        });
    }
}

/// Bug 130.
#[test]
fn two_old_volumes_remember_that_a_node_was_removed_long_ago() {
    Cluster::simulate(1, layout(5, 5), async |cluster| {
        start_on_folders_from_before_the_cluster_grew(&cluster, Drive::restore_volume).await;
        cluster.sleep(secs(30)).await;
        for asked in [0, 3] {
            let remove = ClusterCommand::Remove { nodes: names(&cluster, &[2]), yes: false };
            _ = cluster.server(asked).administer(remove).await;
            if let Ok(guest) = cluster.server(asked).open("disk").await {
                assert_eq!(read_number(&guest, SLOT).await, 2, "the old cluster is back");
            }
        }
        (5..8).for_each(|index| cluster.start(index));
        cluster.sleep(secs(10)).await;
        expect_both_writes(&cluster).await;
    });
}

// Known issue: bug 3000.
#[test]
#[should_panic(expected = "removing a node a second time brought the old cluster back")]
fn a_node_that_was_removed_long_ago_is_not_given_up_again_on_an_old_epoch() {
    Cluster::simulate(1, layout(5, 5), async |cluster| {
        go_back_to_before_the_cluster_grew(&cluster, Drive::restore).await;
        let remove = ClusterCommand::Remove { nodes: names(&cluster, &[2]), yes: false };
        if cluster.server(0).administer(remove).await == Some(Ok(())) {
            let number = read_number(&open(&cluster, "disk").await, SLOT).await;
            assert_eq!(number, 2, "removing a node a second time brought the old cluster back");
        }
    });
}

/// The nodes that had the newest roster are given up, which is a third loss. The roster that is left names a node
/// that was replaced long ago, so it is known to be an old one.
#[test]
fn a_roster_that_is_known_to_be_old_is_served_only_by_a_salvage() {
    Cluster::simulate(1, layout(6, 3), async |cluster| {
        let keepers = begin(&cluster).await;
        let (restored, gone) = keepers.split_at(2);
        let backups: Vec<_> = restored.iter().map(|&index| cluster.machine(index).drive().copy()).collect();
        reinstall(&cluster, gone).await;
        save_second_write(&cluster, restored[0]).await;
        let asked = cluster.nodes().find(|index| !keepers.contains(index)).unwrap();
        pause_until_out(&cluster, gone, asked).await;
        restored.iter().zip(&backups).for_each(|(&index, backup)| restore(&cluster, index, backup));
        expect_wait(&cluster, gone, asked).await;

        cluster.destroy(gone[0]);
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, gone), yes: true }).await;
        expect_refusal(&cluster, "`kelpie cluster accept-loss`", asked).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 1);
    });
}

#[test]
fn a_roster_is_known_to_be_old_from_the_moment_that_health_is_ok_without_its_keeper() {
    for seed in 0..4 {
        Cluster::simulate(seed, layout(6, 3), async |cluster| {
            let keepers = begin(&cluster).await;
            let (restored, gone) = keepers.split_at(2);
            let backups: Vec<_> =
                restored.iter().map(|&index| cluster.machine(index).drive().copy()).collect();
            let asked = cluster.nodes().find(|index| !keepers.contains(index)).unwrap();
            cluster.destroy(gone[0]);
            cluster.start(gone[0]);
            for is_ok in [false, true] {
                while (cluster.server(asked).status().await.unwrap().health == Health::Ok) != is_ok {
                    cluster.sleep(QUIET / 100).await;
                }
            }
            cluster.server(restored[0]).open("disk").await.unwrap().write(SLOT, block(2)).await.unwrap();
            cluster.destroy(gone[0]);
            restored.iter().zip(&backups).for_each(|(&index, backup)| restore(&cluster, index, backup));
            cluster.sleep(RECOVERY).await;

            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, gone), yes: true }).await;
            expect_refusal(&cluster, "`kelpie cluster accept-loss`", asked).await;
            administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
            assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 1);
        });
    }
}

/// A node that never kept the disk's log has been out for long, and then the power fails.
/// Gives a keeper, that node, and another keeper.
async fn cut_power_with_a_bystander_out(cluster: &Cluster) -> [usize; 3] {
    let keepers = begin(cluster).await;
    save_second_write(cluster, keepers[0]).await;
    let bystander = cluster.nodes().find(|index| !keepers.contains(index)).unwrap();
    cluster.machine(bystander).power_cut();
    cluster.sleep(secs(90)).await;
    cluster.until_healthy(RECOVERY).await;
    cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
    [keepers[0], bystander, keepers[1]]
}

#[test]
fn a_node_that_is_out_is_not_waited_for_if_no_keeper_is_lost() {
    Cluster::simulate(1, layout(7, 7), async |cluster| {
        let [_, bystander, _] = cut_power_with_a_bystander_out(&cluster).await;
        cluster.nodes().filter(|&index| index != bystander).for_each(|index| cluster.start(index));
        expect_both_writes(&cluster).await;
    });
}

/// A keeper that never returns isn't lost until it is removed, but the advice must look that far ahead.
#[test]
fn one_removal_ends_the_wait_for_a_keeper_and_for_a_node_that_is_out() {
    for keeper_returns_empty in [false, true] {
        Cluster::simulate(1, layout(11, 11), async |cluster| {
            let (gone, asked) = lose_a_keeper_beside_a_bystander(&cluster, keeper_returns_empty).await;
            expect_wait(&cluster, &gone, asked).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &gone), yes: false }).await;
            expect_both_writes(&cluster).await;
        });
    }
}

/// Gives those that stay away, and a keeper that runs.
async fn lose_a_keeper_beside_a_bystander(cluster: &Cluster, returns_empty: bool) -> (Vec<usize>, usize) {
    let [keeper, bystander, asked] = cut_power_with_a_bystander_out(cluster).await;
    cluster.destroy(keeper);
    let gone = if returns_empty { vec![bystander] } else { vec![keeper, bystander] };
    cluster.nodes().filter(|index| !gone.contains(index)).for_each(|index| cluster.start(index));
    (gone, asked)
}

#[test]
fn so_it_does_if_the_keeper_is_over_a_tenth_of_the_hosts() {
    for keeper_returns_empty in [false, true] {
        Cluster::simulate(1, layout(7, 7), async |cluster| {
            let (gone, asked) = lose_a_keeper_beside_a_bystander(&cluster, keeper_returns_empty).await;
            expect_refusal(&cluster, "`kelpie member remove ", asked).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &gone), yes: false }).await;
            expect_both_writes(&cluster).await;
        });
    }
}

/// Every voter answers, so nothing but the rule of a tenth makes them wait.
#[test]
fn one_removal_is_advised_for_hosts_that_are_no_voters_and_miss_a_power_cut() {
    for count in 1..=2 {
        Cluster::simulate(1, layout(7, 7), async |cluster| {
            begin(&cluster).await;
            save_second_write(&cluster, 0).await;
            let voters = cluster.server(0).status().await.unwrap().voters;
            let others = cluster.nodes().filter(|&index| !voters.contains(&cluster.member(index).name));
            let gone = Vec::from_iter(others.take(count));
            cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
            cluster.nodes().filter(|index| !gone.contains(index)).for_each(|index| cluster.start(index));
            expect_wait(&cluster, &gone, cluster.index_of(&voters[0])).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &gone), yes: false }).await;
            expect_both_writes(&cluster).await;
        });
    }
}

/// Bug 3240.
#[test]
fn the_advice_then_names_both_of_them() {
    Cluster::simulate(1, layout(7, 7), async |cluster| {
        let (gone, asked) = lose_a_keeper_beside_a_bystander(&cluster, false).await;
        expect_wait(&cluster, &gone, asked).await;
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &gone), yes: false }).await;
        expect_both_writes(&cluster).await;
    });
}

/// All but a disk's keepers and one holder go back to snapshots from before it was made. Says whether that left the
/// catalog with no record of it, which nothing can tell.
fn create_again_after_rollbacks(name: &'static str) -> bool {
    Cluster::simulate(1, layout(40, 40), async |cluster| {
        cluster.sleep(4 * QUIET).await;
        let backups: Vec<_> = cluster.nodes().map(|index| cluster.machine(index).drive().copy()).collect();
        write_block(&create(&cluster, name, 0).await, 0, 1).await;
        cluster.sleep(4 * QUIET).await;
        let (keepers, holders) = locate(&cluster, name).await;
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        for index in cluster.nodes() {
            match keepers.contains(&index) || index == holders[0] {
                true => cluster.start(index),
                false => restore(&cluster, index, &backups[index]),
            }
        }
        cluster.sleep(secs(30)).await;
        let list = async || cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
        if list().await.iter().any(|disk| disk.name == name) {
            return false;
        }

        let guest = create(&cluster, name, 0).await;
        assert_eq!(read_number(&guest, 0).await, 0, "wrong answer: a new disk has another's data");
        cluster.until_healthy(RECOVERY).await;
        let recovered = list().await.into_iter().find(|disk| disk.name.starts_with("recovered-"));
        assert_eq!(read_number(&open(&cluster, &recovered.expect("it has a name").name).await, 0).await, 1);
        true
    })
}

#[test]
fn a_new_disk_does_not_take_over_the_log_of_one_that_the_catalog_has_forgotten() {
    let names = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "n", "o", "p"];
    assert!(names.into_iter().any(create_again_after_rollbacks), "the catalog has forgotten nothing");
}
