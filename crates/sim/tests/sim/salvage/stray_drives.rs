//! A drive that a salvage didn't see brings its copies back only through a node that screens them.

use kelpie_front::{CacheMode, DriveAction, DriveState};
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use super::rejoining::{holders_of, image};
use crate::rig::*;

const SLOTS: u64 = 20;
const PATH: &str = "/drives/0";
const SPARE: &str = "/spare";
const SPARED: [usize; 2] = [0, 1];
const LOST: [usize; 3] = [2, 3, 4];

fn layout() -> Layout {
    Layout { drives: 1, ..Layout::of(5) }
}

/// Also restarts the nodes, so that no cache answers for the copies.
async fn slots(cluster: &Cluster) -> Vec<Option<u64>> {
    cluster.sleep(RECOVERY).await;
    cluster.nodes().filter(|&node| cluster.try_server(node).is_some()).for_each(|node| cluster.start(node));
    cluster.sleep(secs(10)).await;
    image(cluster, 1, "disk", &Vec::from_iter((0..SLOTS).map(|slot| slot * SLOT))).await
}

/// Every slot saves a 1. Those that the spared hosts hold save a 2 behind their backs, and the others are given up.
/// Gives what the slots read as then.
async fn salvage(cluster: &Cluster) -> Vec<Option<u64>> {
    let guest = create(cluster, "disk", CacheMode::Writethrough, LOST[0]).await;
    write_slots(&guest, SLOTS, 1).await;
    cluster.sleep(4 * QUIET).await;
    let mut left = Vec::new();
    for slot in 0..SLOTS {
        left.push(holders_of(cluster, slot).await.iter().any(|it| SPARED.contains(it)).then_some(1));
    }
    assert!(left.contains(&None), "some slot has its only copies on the three");
    SPARED.iter().for_each(|&index| cluster.machine(index).kill());
    for slot in (0..SLOTS).filter(|&slot| left[slot as usize].is_some()) {
        guest.write(slot * SLOT, block(2)).await.unwrap();
    }
    cluster.sleep(4 * QUIET).await;
    LOST.iter().for_each(|&index| cluster.machine(index).power_cut());
    SPARED.iter().for_each(|&index| cluster.start(index));
    cluster.start(cluster.add(cluster.size()));
    cluster.sleep(secs(10)).await;
    assert_eq!(cluster.server(0).administer(accept_loss(cluster, &LOST)).await, Some(Ok(())));
    assert_eq!(slots(cluster).await, left);
    left
}

fn move_drive(cluster: &Cluster, from: (usize, &str), to: (usize, &str)) {
    let drive = cluster.machine(from.0).unmount(from.1).unwrap();
    cluster.machine(to.0).unmount(to.1);
    cluster.machine(to.0).mount(to.1, drive);
}

async fn expect_a_new_node_to_bring_everything_back(cluster: &Cluster, drive: (usize, &str)) {
    let newcomer = cluster.add(cluster.size());
    move_drive(cluster, drive, (newcomer, PATH));
    cluster.start(newcomer);
    assert_eq!(slots(cluster).await, [Some(1); SLOTS as usize]);
}

#[test]
fn a_lost_hosts_drive_is_not_added_after_a_salvage_but_a_new_node_can_take_it() {
    Cluster::simulate(1, layout(), async |cluster| {
        let left = salvage(&cluster).await;
        move_drive(&cluster, (LOST[0], PATH), (0, SPARE));
        let outcome = cluster.change_drive(0, SPARE, DriveAction::Add).await.unwrap();
        assert_eq!(slots(&cluster).await, left, "blocks were destroyed");
        assert!(outcome.is_err_and(|error| error.to_string().contains("start a new node with it")));

        expect_a_new_node_to_bring_everything_back(&cluster, (0, SPARE)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn a_lost_hosts_drive_is_not_served_in_the_place_of_a_survivors_own() {
    Cluster::simulate(1, layout(), async |cluster| {
        let left = salvage(&cluster).await;
        cluster.machine(0).kill();
        move_drive(&cluster, (0, PATH), (0, SPARE));
        move_drive(&cluster, (LOST[0], PATH), (0, PATH));
        cluster.start(0);
        assert_eq!(slots(&cluster).await, left, "blocks were destroyed");
        let drive = cluster.server(1).status().await.unwrap().nodes.remove(0).drives.remove(0);
        assert_eq!(drive.state, DriveState::Missing);
        assert!(drive.cause.is_some_and(|cause| cause.contains("start a new node with it")));

        cluster.machine(0).kill();
        move_drive(&cluster, (0, PATH), (LOST[0], PATH));
        move_drive(&cluster, (0, SPARE), (0, PATH));
        cluster.start(0);
        expect_a_new_node_to_bring_everything_back(&cluster, (LOST[0], PATH)).await;
    });
}

#[test]
fn a_drive_that_has_served_since_a_salvage_can_be_added_to_another_node() {
    Cluster::simulate(1, layout(), async |cluster| {
        let left = salvage(&cluster).await;
        cluster.machine(0).kill();
        move_drive(&cluster, (0, PATH), (1, SPARE));
        assert_eq!(cluster.change_drive(1, SPARE, DriveAction::Add).await, Some(Ok(())));
        cluster.machine(0).mount_new(PATH);
        cluster.start(0);
        assert_eq!(slots(&cluster).await, left);
    });
}
