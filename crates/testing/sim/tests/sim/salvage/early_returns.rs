//! What comes back before the loss is accepted destroys no more than what comes back after.

use std::collections::BTreeMap;

use kelpie_node_api::{ClusterCommand, DiskCommand, DriveAction};
use kelpie_sim::{Cluster, Layout};

use super::rejoining::{holders_of, image};
use super::stray_drives::{command, move_drive};
use super::{accept_loss, names};
use crate::rig::*;

const SLOTS: u64 = 20;
/// One slot in 56 has its copies on a given three of eight hosts, so this is ample room to find one.
const DISK_SLOTS: u64 = 1024;
const PATH: &str = "/drives/0";
const SPARE: &str = "/spare";

fn layout(drives: usize) -> Layout {
    Layout { drives, ..Layout::of(8) }.scattered()
}

/// The number that each written slot saved last.
type Saved = BTreeMap<u64, u64>;

/// The first `SLOTS` slots, and one more if need be, so that some slot is held by `lost` alone.
async fn choose_slots(cluster: &Cluster, lost: &[usize]) -> Vec<u64> {
    for slot in 0..DISK_SLOTS {
        if holders_of(cluster, slot).await.iter().all(|it| lost.contains(it)) {
            return (0..SLOTS).chain((slot >= SLOTS).then_some(slot)).collect();
        }
    }
    panic!("no slot is held by {lost:?} alone");
}

/// Every slot saves a 1. Those that another host holds then save a 2 on three keepers alone, which are lost.
/// Gives those, a survivor, and the slots.
async fn lose_three_keepers(cluster: &Cluster) -> (Vec<usize>, usize, Saved) {
    let (lost, survivor, saved, _) = lose_three_of_five_keepers(cluster).await;
    (lost, survivor, saved)
}

/// Also gives the other two.
async fn lose_three_of_five_keepers(cluster: &Cluster) -> (Vec<usize>, usize, Saved, Vec<usize>) {
    let voters = cluster.server(0).status().await.unwrap().voters;
    let creation = DiskCommand::Create { size: DISK_SLOTS * SLOT };
    let is_voter = |&node: &usize| voters.contains(&cluster.member(node).name);
    let mut lost = loop {
        execute(cluster, "disk", creation.clone()).await;
        drop(cluster.server(0).open("disk").await.unwrap());
        let keepers = locate(cluster, "disk").await.0;
        // Where there is a choice, agreement must outlive the three. Each new id has other keepers.
        if voters.len() == cluster.size() || !keepers.iter().all(is_voter) {
            break keepers;
        }
        execute(cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
    };
    lost.sort_by_key(is_voter);
    let spared = lost.split_off(3);
    let chosen = choose_slots(cluster, &lost).await;
    let guest = cluster.server(lost[0]).open("disk").await.unwrap();
    for slot in &chosen {
        write_block(&guest, slot * SLOT, 1).await;
    }
    cluster.sleep(4 * QUIET).await;
    let others = Vec::from_iter(cluster.nodes().filter(|node| !lost.contains(node)));
    let mut shared = Vec::new();
    for &slot in &chosen {
        shared.extend(holders_of(cluster, slot).await.iter().any(|it| others.contains(it)).then_some(slot));
    }
    assert!(!shared.is_empty(), "no slot has a copy on a survivor");
    assert!(shared.len() < chosen.len(), "no slot has its only copies on the three");
    others.iter().for_each(|&node| cluster.machine(node).kill());
    for slot in &shared {
        write_block(&guest, slot * SLOT, 2).await;
    }
    cluster.sleep(8 * QUIET).await;
    lost.iter().for_each(|&node| cluster.machine(node).power_cut());
    others.iter().for_each(|&node| cluster.start(node));
    cluster.sleep(secs(30)).await;
    let saved = chosen.into_iter().map(|slot| (slot, if shared.contains(&slot) { 2 } else { 1 }));
    (lost, others[0], saved.collect(), spared)
}

/// Also restarts the nodes, so that no cache answers for the copies.
async fn slots(cluster: &Cluster, survivor: usize, saved: &Saved) -> Vec<Option<u64>> {
    cluster.sleep(RECOVERY).await;
    cluster.nodes().filter(|&node| cluster.try_server(node).is_some()).for_each(|node| cluster.start(node));
    cluster.sleep(secs(10)).await;
    image(cluster, survivor, "disk", &Vec::from_iter(saved.keys().map(|slot| slot * SLOT))).await
}

async fn expect_nothing_destroyed(cluster: &Cluster, survivor: usize, saved: &Saved) {
    assert_eq!(slots(cluster, survivor, saved).await, vec![Some(1); saved.len()], "blocks were destroyed");
    cluster.until_healthy(RECOVERY).await;
    expect_three_copies(cluster, "disk").await;
}

/// Bug 1729: those that rejoin bring their logs.
async fn expect_every_saved_write(cluster: &Cluster, survivor: usize, saved: &Saved) {
    let expected = Vec::from_iter(saved.values().copied().map(Some));
    assert_eq!(slots(cluster, survivor, saved).await, expected, "saved writes were lost");
    cluster.until_healthy(RECOVERY).await;
    expect_three_copies(cluster, "disk").await;
}

#[test]
fn hosts_that_rejoin_before_the_loss_is_accepted_destroy_no_block() {
    for drives in [0, 1] {
        Cluster::simulate(1, layout(drives), async |cluster| {
            let (lost, survivor, saved) = lose_three_keepers(&cluster).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &lost), yes: true }).await;
            lost.iter().for_each(|&node| cluster.start(node));
            cluster.sleep(secs(10)).await;
            for node in lost {
                cluster.prepare_to_rejoin(node).await;
                cluster.start(node);
            }
            cluster.sleep(RECOVERY).await;
            let problems = cluster.server(survivor).status().await.unwrap().problems;
            administer(&cluster, accept_loss(&cluster, &[])).await;
            expect_every_saved_write(&cluster, survivor, &saved).await;
            assert!(problems.iter().any(|it| it.contains("accept-loss")), "{problems:?}");
        });
    }
}

#[test]
fn a_new_node_that_has_a_lost_hosts_drive_before_the_loss_is_accepted_destroys_no_block() {
    Cluster::simulate(1, layout(1), async |cluster| {
        let (lost, survivor, saved) = lose_three_keepers(&cluster).await;
        let newcomer = cluster.add(cluster.size());
        move_drive(&cluster, (lost[0], PATH), (newcomer, PATH));
        cluster.start(newcomer);
        cluster.sleep(RECOVERY).await;
        administer(&cluster, accept_loss(&cluster, &lost)).await;
        cluster.sleep(secs(30)).await;

        assert_eq!(
            slots(&cluster, survivor, &saved).await,
            vec![Some(1); saved.len()],
            "blocks were destroyed"
        );
        let next = cluster.add(cluster.size());
        cluster.machine(newcomer).kill();
        move_drive(&cluster, (newcomer, PATH), (next, PATH));
        let removal = ClusterCommand::Remove { nodes: names(&cluster, &[newcomer]), yes: true };
        administer(&cluster, removal).await;
        cluster.start(next);
        expect_nothing_destroyed(&cluster, survivor, &saved).await;
    });
}

/// Gives why it isn't served, if it isn't.
async fn add_lost_drive(cluster: &Cluster, lost: usize, survivor: usize) -> Option<String> {
    move_drive(cluster, (lost, PATH), (survivor, SPARE));
    command(cluster, survivor, SPARE, DriveAction::Add).await.unwrap();
    cluster.sleep(secs(30)).await;
    // A restart mustn't make it the survivor's own.
    cluster.start(survivor);
    cluster.sleep(RECOVERY).await;
    cause(cluster, survivor).await
}

async fn cause(cluster: &Cluster, survivor: usize) -> Option<String> {
    let nodes = cluster.server(survivor).status().await.unwrap().nodes;
    nodes.into_iter().flat_map(|node| node.drives).find(|drive| drive.path == SPARE).unwrap().cause
}

#[test]
fn a_lost_hosts_drive_that_is_added_before_the_loss_is_accepted_destroys_no_block() {
    Cluster::simulate(1, layout(1), async |cluster| {
        let (lost, survivor, saved) = lose_three_keepers(&cluster).await;
        let before = add_lost_drive(&cluster, lost[0], survivor).await;
        administer(&cluster, accept_loss(&cluster, &lost)).await;
        cluster.sleep(secs(30)).await;
        let after = cause(&cluster, survivor).await;

        command(&cluster, survivor, SPARE, DriveAction::Remove { force: true }).await.unwrap();
        let newcomer = cluster.add(cluster.size());
        move_drive(&cluster, (survivor, SPARE), (newcomer, PATH));
        cluster.start(newcomer);
        expect_nothing_destroyed(&cluster, survivor, &saved).await;
        assert_eq!((before, after), (None, None), "it is held back");
    });
}

/// The keepers return at several moments.
#[test]
fn a_lost_hosts_drive_that_is_added_early_costs_nothing_if_the_keepers_return() {
    for phase in [0, 2, 4, 6] {
        Cluster::simulate(1, layout(1), async |cluster| {
            let (lost, survivor, saved) = lose_three_keepers(&cluster).await;
            assert_eq!(add_lost_drive(&cluster, lost[0], survivor).await, None);
            cluster.sleep(secs(phase)).await;
            cluster.destroy(lost[0]);
            cluster.machine(lost[0]).mount_new(PATH);
            lost.iter().for_each(|&node| cluster.start(node));
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
            assert_eq!(cause(&cluster, survivor).await, None, "phase {phase}");
            let expected = Vec::from_iter(saved.values().copied().map(Some));
            assert_eq!(slots(&cluster, survivor, &saved).await, expected);
        });
    }
}

#[test]
fn a_deleted_disks_copies_hold_no_drive_back_while_a_host_is_away() {
    Cluster::simulate(1, layout(1), async |cluster| {
        for disk in ["disk", "deleted"] {
            write_slots(&create(&cluster, disk, 0).await, SLOTS, 1).await;
        }
        cluster.sleep(4 * QUIET).await;
        // No all-clear comes while it is down, so the epoch goes on listing the two removals.
        administer(&cluster, ClusterCommand::Maintenance { node: "n7".into(), on: true }).await;
        cluster.machine(7).kill();
        for node in [5, 6] {
            cluster.machine(node).kill();
            cluster.sleep(secs(10)).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[node]), yes: true }).await;
            cluster.sleep(RECOVERY).await;
        }
        execute(&cluster, "deleted", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.sleep(RECOVERY).await;

        assert_eq!(add_lost_drive(&cluster, 5, 0).await, None, "it is held back");
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
    });
}

#[test]
fn a_dead_voters_drive_destroys_no_block_although_no_epoch_can_say_that_it_is_down() {
    Cluster::simulate(1, Layout { drives: 1, ..Layout::of(5) }, async |cluster| {
        let (lost, survivor, saved) = lose_three_keepers(&cluster).await;
        cluster.start(cluster.add(cluster.size()));
        move_drive(&cluster, (lost[0], PATH), (survivor, SPARE));
        command(&cluster, survivor, SPARE, DriveAction::Add).await.unwrap();
        cluster.sleep(RECOVERY).await;
        administer(&cluster, accept_loss(&cluster, &lost)).await;
        cluster.sleep(secs(30)).await;

        command(&cluster, survivor, SPARE, DriveAction::Remove { force: true }).await.unwrap();
        let newcomer = cluster.add(cluster.size());
        move_drive(&cluster, (survivor, SPARE), (newcomer, PATH));
        cluster.start(newcomer);
        expect_nothing_destroyed(&cluster, survivor, &saved).await;
    });
}

#[test]
fn hosts_that_rejoin_out_of_reach_of_the_last_keepers_destroy_no_block() {
    Cluster::simulate(1, layout(0), async |cluster| {
        let (lost, survivor, saved, spared) = lose_three_of_five_keepers(&cluster).await;
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &lost), yes: true }).await;
        lost.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        for &node in &lost {
            cluster.prepare_to_rejoin(node).await;
        }
        for keeper in spared {
            lost.iter().for_each(|&node| cluster.world.cut(&cluster.machine(node), &cluster.machine(keeper)));
        }
        lost.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(12)).await;
        cluster.world.heal();
        cluster.sleep(RECOVERY).await;
        administer(&cluster, accept_loss(&cluster, &[])).await;
        expect_every_saved_write(&cluster, survivor, &saved).await;
    });
}
