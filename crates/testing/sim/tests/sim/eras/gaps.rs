//! Where eras and branches fall short of the fault model. Placement decides some cases, so those try several seeds.

use std::ops::Range;

use kelpie_env::Bounds;
use kelpie_node_api::{DiskCommand, NodeState};

use super::*;

const SEEDS: Range<u64> = 0..12;

pub(super) fn names(cluster: &Cluster, nodes: &[usize]) -> Vec<String> {
    nodes.iter().map(|&node| cluster.member(node).name.clone()).collect()
}

fn cut_power(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
}

/// The voters, and the rest.
pub(super) async fn by_seat(cluster: &Cluster) -> (Vec<usize>, Vec<usize>) {
    let voters = cluster.server(0).status().await.unwrap().voters;
    cluster.nodes().partition(|&node| voters.contains(&cluster.member(node).name))
}

async fn drive_problems(cluster: &Cluster, node: usize) -> Vec<Option<String>> {
    let nodes = cluster.server(node).status().await.unwrap().nodes;
    let entry = nodes.into_iter().find(|it| it.name == cluster.member(node).name).unwrap();
    entry.drives.into_iter().map(|drive| drive.cause).collect()
}

async fn remove_in_turn(cluster: &Cluster, hosts: &[usize]) {
    for &node in hosts {
        cluster.machine(node).power_cut();
        cluster.sleep(secs(10)).await;
        administer(cluster, ClusterCommand::Remove { nodes: names(cluster, &[node]), yes: false }).await;
        cluster.until_healthy(RECOVERY).await;
    }
}

/// Unless the disk can't be opened or read there.
pub(super) async fn first_block(cluster: &Cluster, gateway: usize) -> Option<Vec<u8>> {
    Some(cluster.try_server(gateway)?.open("disk").await.ok()?.read(0, BLOCK).await.ok()?.to_vec())
}

/// Goes back to snapshots of the volumes, leaves one of the `hosts` off, and saves a write. If that is a voter, no epoch
/// can be decided meanwhile. Gives that host, unless the disk needs them all.
pub(super) async fn save_without_an_era(
    cluster: &Cluster,
    backup: &Backup,
    hosts: &[usize],
    keepers: &[usize],
    day: u64,
) -> Option<usize> {
    for &absent in hosts.iter().filter(|host| !keepers.contains(host)) {
        cluster.nodes().for_each(|node| put_back(cluster, node, Drive::restore, backup));
        cluster.nodes().filter(|&node| node != absent).for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        if let Ok(guest) = cluster.server(keepers[0]).open("disk").await {
            write_slots(&guest, SLOTS, day).await;
            cluster.sleep(2 * QUIET).await;
            return Some(absent);
        }
        let needed = homes_of_log(cluster, keepers[0], kelpie_catalog::shard_of_name("disk")).await;
        assert!(needed.contains(&absent), "the disk doesn't open, though it has no need of n{absent}");
    }
    None
}

#[test]
fn a_voters_later_folder_costs_nothing_though_it_turns_up_before_the_era_has_begun() {
    let has_the_case = |&seed: &u64| {
        Cluster::simulate(seed, Layout::of(12), async |cluster| {
            let monday = begin(&cluster).await;
            let ((voters, _), (keepers, _)) = (by_seat(&cluster).await, locate(&cluster, "disk").await);
            remove_in_turn(&cluster, &keepers[1..4]).await;
            let tuesday = back_up(&cluster);
            let Some(absent) = save_without_an_era(&cluster, &monday, &voters, &keepers, WEDNESDAY).await
            else {
                return false;
            };
            put_back(&cluster, absent, Drive::restore, &tuesday);
            cluster.start(absent);
            cluster.sleep(secs(60)).await;
            let exits = Vec::from_iter(cluster.nodes().filter_map(|it| cluster.member(it).exit_reason()));
            let is_kept = first_block(&cluster, keepers[0]).await == Some(block(WEDNESDAY));
            assert!(is_kept, "a write that was saved since the restore is gone: {exits:?}");
            true
        })
    };
    assert!(SEEDS.filter(has_the_case).count() >= SEEDS.count() / 2, "too few seeds have the case");
}

/// What `status` advises for strays.
async fn empty_and_recover(cluster: &Cluster, strays: &[usize]) {
    strays.iter().for_each(|&node| cluster.destroy(node));
    strays.iter().for_each(|&node| cluster.start(node));
    cluster.sleep(secs(20)).await;
    administer(cluster, ClusterCommand::ConfirmVoter).await;
    assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), cluster.size());
}

/// A write has been saved since the restore, while the voter `absent` was off. In `tuesday`, three keepers are removed.
struct UndoneRemoval {
    tuesday: Backup,
    absent: usize,
    keepers: Vec<usize>,
}

fn after_an_undone_removal(check: impl AsyncFn(&Cluster, UndoneRemoval) + Copy + 'static) {
    let has_the_case = |seed| {
        Cluster::simulate(seed, Layout::of(12), async |cluster| {
            let monday = begin(&cluster).await;
            let ((voters, _), (keepers, _)) = (by_seat(&cluster).await, locate(&cluster, "disk").await);
            remove_in_turn(&cluster, &keepers[1..4]).await;
            let tuesday = back_up(&cluster);
            let absent = save_without_an_era(&cluster, &monday, &voters, &keepers, WEDNESDAY).await?;
            check(&cluster, UndoneRemoval { tuesday, absent, keepers }).await;
            Some(())
        })
    };
    assert_eq!(SEEDS.filter_map(has_the_case).take(2).count(), 2, "too few seeds have the case");
}

#[test]
fn no_word_at_a_later_folder_removes_hosts_that_are_running() {
    after_an_undone_removal(async |cluster, UndoneRemoval { tuesday, absent, keepers }| {
        let strays = [absent, keepers[4]];
        strays.into_iter().for_each(|node| put_back(cluster, node, Drive::restore, &tuesday));
        strays.into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30)).await;
        assert!(cluster.server(absent).is_history_disputed().await);
        let loss = ClusterCommand::AcceptLoss { lost: Vec::new() };
        for word in [ClusterCommand::ConfirmVoter, ClusterCommand::ConfirmHistory, loss] {
            for node in [absent, keepers[0]] {
                let outcome = format!("{:?}", cluster.server(node).administer(word.clone()).await);
                assert!(outcome.contains("Refused"), "{word:?} at n{node}: {outcome}");
            }
        }
        empty_and_recover(cluster, &strays).await;
        expect_day(cluster, WEDNESDAY).await;
    });
}

/// Nothing in memory or in sight then shows that those three have served.
#[test]
fn a_later_folder_removes_no_hosts_that_are_late_after_another_power_cut() {
    after_an_undone_removal(async |cluster, UndoneRemoval { tuesday, absent, keepers }| {
        cut_power(cluster);
        put_back(cluster, absent, Drive::restore, &tuesday);
        cluster.nodes().filter(|node| !keepers[1..4].contains(node)).for_each(|node| cluster.start(node));
        cluster.sleep(secs(60)).await;
        keepers[1..4].iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(30)).await;
        assert!(first_block(cluster, keepers[0]).await == Some(block(WEDNESDAY)), "a saved write is gone");
        empty_and_recover(cluster, &[absent]).await;
        expect_day(cluster, WEDNESDAY).await;
    });
}

fn seven_with_drives() -> Layout {
    Layout { drives: 1, repair_after: secs(15), ..Layout::of(7) }
}

/// Two hosts are off and out while the voters go through a power cut, and write. Then the voters fail, and the two
/// come back with a new host. Nothing is restored. Gives the voters, whose loss is accepted, and one of the two.
async fn give_up_an_era_unheard(cluster: &Cluster) -> (Vec<usize>, usize) {
    begin(cluster).await;
    let (voters, late) = by_seat(cluster).await;
    late.iter().for_each(|&node| cluster.machine(node).power_cut());
    cluster.sleep(secs(30)).await;
    cluster.until_healthy(RECOVERY).await;
    cut_power(cluster);
    voters.iter().for_each(|&node| cluster.start(node));
    cluster.until_healthy(RECOVERY).await;
    write_slots(&create(cluster, "since", voters[0]).await, SLOTS, TUESDAY).await;
    cluster.sleep(2 * QUIET).await;
    cut_power(cluster);
    late.iter().for_each(|&node| cluster.start(node));
    cluster.start(cluster.add(cluster.size()));
    cluster.sleep(secs(20)).await;
    let loss = ClusterCommand::AcceptLossOfDestroyed { lost: names(cluster, &voters) };
    let _ = cluster.server(late[0]).administer(loss).await;
    cluster.sleep(secs(30)).await;
    assert_eq!(cluster.server(late[0]).status().await.unwrap().nodes.len(), 3);
    (voters, late[0])
}

#[test]
fn hosts_that_were_given_up_rejoin_though_the_survivors_missed_their_era() {
    let has_the_case = |seed| {
        Cluster::simulate(seed, seven_with_drives(), async |cluster| {
            let (lost, survivor) = give_up_an_era_unheard(&cluster).await;
            // The two may have kept neither its log nor its name.
            if cluster.server(survivor).open("disk").await.is_err() {
                return false;
            }
            for &node in &lost {
                cluster.prepare_to_rejoin(node).await;
                cluster.start(node);
                cluster.sleep(secs(20)).await;
                let listed = cluster.server(survivor).status().await.unwrap().nodes;
                let entry = listed.iter().find(|it| it.name == cluster.member(node).name);
                let drives = &entry.expect("a host that was given up can't rejoin").drives;
                assert!(drives.iter().all(|drive| drive.cause.is_none()), "{drives:?}");
            }
            cluster.sleep(secs(60)).await;
            expect_slots(&open(&cluster, "disk").await, SLOTS, MONDAY).await;
            true
        })
    };
    assert!(SEEDS.into_iter().any(has_the_case), "no seed has the case");
}

#[test]
fn a_lost_hosts_drive_is_served_though_the_survivors_missed_its_era() {
    Cluster::simulate(1, seven_with_drives(), async |cluster| {
        let (lost, survivor) = give_up_an_era_unheard(&cluster).await;
        for node in lost {
            let path = format!("/spare{node}");
            cluster.machine(survivor).mount(&path, cluster.machine(node).unmount(DRIVE).unwrap());
            let added = cluster.change_drive(survivor, &path, DriveAction::Add).await;
            assert_eq!(added, Some(Ok(())), "a lost host's drive is refused");
        }
        // The operator's word lasts, even for a drive that nothing has been written to.
        cluster.sleep(QUIET).await;
        cluster.machine(survivor).power_cut();
        cluster.start(survivor);
        cluster.sleep(secs(20)).await;
        let causes = drive_problems(&cluster, survivor).await;
        assert!(causes.len() > 5 && causes.iter().all(Option::is_none), "{causes:?}");
    });
}

/// The real voters accepted the loss, so they can have missed no era.
#[test]
fn the_folder_of_a_drill_cannot_rejoin_once_its_host_is_given_up() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let drill = drill_and_go_on(&cluster, Drive::restore).await;
        put_back(&cluster, 2, Drive::restore, &drill);
        cluster.sleep(secs(10)).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &[2]) }).await;
        cluster.prepare_to_rejoin(2).await;
        cluster.start(2);
        cluster.sleep(secs(30)).await;
        assert_eq!(cluster.server(0).status().await.unwrap().nodes.len(), 4, "it has joined");
        expect_day(&cluster, WEDNESDAY).await;
    });
}

#[test]
fn one_loss_that_is_accepted_at_two_nodes_at_once_leaves_one_cluster() {
    for seed in SEEDS {
        Cluster::simulate(seed, Layout::of(8), async |cluster| {
            begin(&cluster).await;
            let (voters, others) = by_seat(&cluster).await;
            voters[..3].iter().for_each(|&node| cluster.machine(node).power_cut());
            cluster.sleep(secs(10)).await;
            let command = ClusterCommand::AcceptLoss { lost: names(&cluster, &voters[..3]) };
            let (one, other) = (cluster.server(others[0]), cluster.server(others[1]));
            let outcomes = futures::join!(one.administer(command.clone()), other.administer(command));
            cluster.sleep(secs(60)).await;
            let status = cluster.any_server().await.status().await.unwrap();
            let reporting =
                status.nodes.iter().filter(|it| it.reporting && it.state == NodeState::Up).count();
            assert_eq!(reporting, 5, "the survivors stay apart: {outcomes:?} {:?}", status.problems);
        });
    }
}

/// The drill runs on the first `hosts`, and gives the rest up. Then the real hosts start, two at most on its folders.
async fn meet_a_small_drill(cluster: &Cluster, hosts: usize) {
    let monday = begin(cluster).await;
    cut_power(cluster);
    (0..hosts).for_each(|node| cluster.start(node));
    cluster.sleep(secs(10)).await;
    let lost = names(cluster, &Vec::from_iter(hosts..cluster.size()));
    let word =
        if lost.is_empty() { ClusterCommand::ConfirmVoter } else { ClusterCommand::AcceptLoss { lost } };
    let _ = cluster.server(0).administer(word).await;
    if hosts >= 3 {
        cluster.sleep(secs(20)).await;
        save(cluster, TUESDAY).await;
    }
    cut_power(cluster);
    (hosts.min(2)..cluster.size()).for_each(|node| put_back(cluster, node, Drive::restore, &monday));
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.sleep(secs(30)).await;
}

#[test]
fn three_hosts_do_not_serve_two_folders_of_a_drill() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        meet_a_small_drill(&cluster, 3).await;
        if cluster.server(2).is_confirmation_advised().await {
            let _ = cluster.server(2).administer(ClusterCommand::ConfirmVoter).await;
        }
        expect_no_word_but_on_the_history(&cluster, &[0, 1]).await;
        cluster.sleep(secs(20)).await;
        for node in cluster.nodes() {
            assert!(first_block(&cluster, node).await != Some(block(TUESDAY)), "the drill's write is served");
        }
        empty_and_recover(&cluster, &[0, 1]).await;
        expect_day(&cluster, MONDAY).await;
    });
}

fn expect_no_real_host_to_stop(drilled: usize) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        meet_a_small_drill(&cluster, drilled).await;
        for node in drilled.min(2)..cluster.size() {
            assert_eq!(cluster.member(node).exit_reason(), None, "a drill has stopped a real host");
        }
    });
}

#[test]
fn the_folder_of_a_drill_on_one_host_stops_no_rebooted_cluster() {
    expect_no_real_host_to_stop(1);
}

#[test]
fn two_folders_of_a_drill_on_three_hosts_stop_no_rebooted_cluster_of_five() {
    expect_no_real_host_to_stop(3);
}

/// The stray is no voter, and the disk is first shown not to wait for it if it is off.
#[test]
fn a_drills_folder_that_is_up_first_after_a_power_cut_stops_nobody() {
    let has_a_stray = |&seed: &u64| {
        Cluster::simulate(seed, Layout::of(12), async |cluster| {
            let monday = begin(&cluster).await;
            let ((voters, others), (keepers, _)) = (by_seat(&cluster).await, locate(&cluster, "disk").await);
            let Some(stray) = save_without_an_era(&cluster, &monday, &others, &keepers, MONDAY).await else {
                return false;
            };
            restore_all(&cluster, Drive::restore, &monday).await;
            let drill = back_up(&cluster);
            cluster.nodes().for_each(|node| put_back(&cluster, node, Drive::restore, &monday));
            put_back(&cluster, stray, Drive::restore, &drill);
            cluster.nodes().filter(|&node| node != voters[0]).for_each(|node| cluster.start(node));
            cluster.sleep(secs(10)).await;
            cluster.start(voters[0]);
            cluster.sleep(secs(60)).await;
            let is_served = first_block(&cluster, voters[0]).await.is_some();
            let problems = cluster.server(voters[0]).status().await.unwrap().problems;
            assert!(is_served, "one stray has stopped the cluster: {problems:?}");
            true
        })
    };
    // In a few layouts, the disk's log needs every host that is no voter.
    assert_eq!((0..SEEDS.end + 4).filter(has_a_stray).take(SEEDS.count()).count(), SEEDS.count());
}

#[test]
fn a_late_host_that_hears_only_a_stray_at_first_is_let_in() {
    Cluster::simulate(1, Layout::of(8), async |cluster| {
        let monday = begin(&cluster).await;
        let (voters, others) = by_seat(&cluster).await;
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(1 << 20) }).await;
        cluster.sleep(QUIET).await;
        let (tuesday, late, stray) = (back_up(&cluster), others[0], others[1]);
        cluster.nodes().for_each(|node| put_back(&cluster, node, Drive::restore, &monday));
        voters.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(20)).await;
        // The power fails again, and these two are the first up.
        cut_power(&cluster);
        put_back(&cluster, stray, Drive::restore, &tuesday);
        [stray, late].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(60)).await;
        voters.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(60)).await;
        assert_eq!(cluster.member(late).exit_reason(), None, "a stray has locked a rightful host out");
    });
}

/// Three hosts are never restored, so their loss is accepted, which forces an era.
#[test]
fn later_drives_are_refused_after_a_restore_that_needed_an_accept_loss() {
    Cluster::simulate(1, with_drives(), async |cluster| {
        let monday = begin(&cluster).await;
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(1 << 20) }).await;
        save(&cluster, TUESDAY).await;
        let tuesday = back_up(&cluster);
        cluster.nodes().for_each(|node| put_back(&cluster, node, Drive::restore, &monday));
        [0, 1, cluster.add(5)].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        let loss = ClusterCommand::AcceptLoss { lost: names(&cluster, &[2, 3, 4]) };
        let _ = cluster.server(0).administer(loss).await;
        cluster.sleep(secs(30)).await;
        cluster.machine(1).power_cut();
        cluster.machine(1).mounted(DRIVE).unwrap().restore(&tuesday[1][1]);
        cluster.start(1);
        cluster.sleep(secs(40)).await;
        let nodes = cluster.server(0).status().await.unwrap().nodes;
        let drives = &nodes.iter().find(|it| it.name == cluster.member(1).name).unwrap().drives;
        assert!(drives.iter().any(|it| it.cause.is_some()), "a drive of an undone epoch is served");
    });
}

/// A host's drive was backed up an epoch after its data directory, and so is served from the start.
#[test]
fn a_drive_that_is_served_before_an_accept_loss_is_served_after_it() {
    Cluster::simulate(1, with_drives(), async |cluster| {
        let mut backup = begin(&cluster).await;
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(1 << 20) }).await;
        save(&cluster, MONDAY).await;
        backup[1][1] = back_up(&cluster)[1][1].clone();
        cluster.nodes().for_each(|node| put_back(&cluster, node, Drive::restore, &backup));
        [0, 1, cluster.add(5)].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        let loss = ClusterCommand::AcceptLoss { lost: names(&cluster, &[2, 3, 4]) };
        let _ = cluster.server(0).administer(loss).await;
        for _ in 0..2 {
            cluster.sleep(secs(30)).await;
            assert_eq!(cluster.server(1).status().await.unwrap().nodes.len(), 3);
            assert_eq!(drive_problems(&cluster, 1).await.into_iter().flatten().next(), None);
            cluster.start(1);
        }
    });
}

/// Every log of the other two keeps calling the third, on lanes that have room for eight calls.
#[test]
fn a_host_that_disputes_an_era_is_not_silenced_by_the_calls_of_that_era() {
    let bounds = Bounds { requests_per_peer: 8, long_calls: 1, ..Bounds::STANDARD };
    for seed in 0..3 {
        Cluster::simulate(seed, Layout { bounds, ..Layout::of(3) }, async |cluster| {
            for disk in 0..24 {
                execute(&cluster, &format!("idle{disk}"), DiskCommand::Create { size: SIZE }).await;
            }
            meet_a_small_drill(&cluster, 3).await;
            for _ in 0..20 {
                assert!(cluster.server(0).is_history_disputed().await, "seed {seed}: it passes for silent");
                cluster.sleep(secs(2)).await;
            }
        });
    }
}
