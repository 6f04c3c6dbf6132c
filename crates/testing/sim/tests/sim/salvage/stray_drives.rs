//! A drive that a salvage didn't see brings back what it has, on whichever node, and destroys nothing.

use std::rc::Rc;
use std::time::Duration;

use kelpie_node::Node;
use kelpie_node_api::{ClusterCommand, Control, DriveAction, DriveCommand, DriveState, Error};
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use super::rejoining::{holders_of, image, rejoin};
use crate::rig::*;

const SLOTS: u64 = 20;
const PATH: &str = "/drives/0";
const SPARE: &str = "/spare";
const SPARED: [usize; 2] = [0, 1];
const LOST: [usize; 3] = [2, 3, 4];
/// Any one of the lost hosts has all that the survivors lack.
const WHOLE: [Option<u64>; SLOTS as usize] = [Some(1); SLOTS as usize];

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

/// Every slot saves a 1. Those that the spared hosts hold save a 2 behind their backs, and the others are lost.
/// Gives what is left of each slot.
async fn lose_three_hosts(cluster: &Cluster, before_the_loss: impl AsyncFnOnce()) -> Vec<Option<u64>> {
    let guest = create(cluster, "disk", LOST[0]).await;
    write_slots(&guest, SLOTS, 1).await;
    cluster.sleep(4 * QUIET).await;
    let mut left = Vec::new();
    for slot in 0..SLOTS {
        left.push(holders_of(cluster, slot).await.iter().any(|it| SPARED.contains(it)).then_some(1));
    }
    assert!(left.contains(&None), "some slot has its only copies on the three");
    before_the_loss().await;
    SPARED.iter().for_each(|&index| cluster.machine(index).kill());
    for slot in (0..SLOTS).filter(|&slot| left[slot as usize].is_some()) {
        guest.write(slot * SLOT, block(2)).await.unwrap();
    }
    cluster.sleep(4 * QUIET).await;
    LOST.iter().for_each(|&index| cluster.machine(index).power_cut());
    SPARED.iter().for_each(|&index| cluster.start(index));
    cluster.start(cluster.add(cluster.size()));
    cluster.sleep(secs(10)).await;
    left
}

/// Gives what the slots read as then.
async fn salvage(cluster: &Cluster) -> Vec<Option<u64>> {
    let left = lose_three_hosts(cluster, async || ()).await;
    assert_eq!(cluster.server(0).administer(accept_loss(cluster, &LOST)).await, Some(Ok(())));
    assert_eq!(slots(cluster).await, left);
    left
}

pub(super) fn move_drive(cluster: &Cluster, from: (usize, &str), to: (usize, &str)) {
    let drive = cluster.machine(from.0).unmount(from.1).unwrap();
    cluster.machine(to.0).unmount(to.1);
    cluster.machine(to.0).mount(to.1, drive);
}

/// Gives a survivor a drive with the lost records' blocks, as if it had stored those itself.
fn plant_lost_blocks(cluster: &Cluster) {
    move_drive(cluster, (LOST[0], PATH), (0, SPARE));
    let (planted, own) =
        (cluster.machine(0).mounted(SPARE).unwrap(), cluster.machine(1).mounted(PATH).unwrap());
    for name in ["label-a", "label-b"] {
        planted.write_file(name, own.read_file(name).unwrap().to_vec());
    }
}

async fn expect_a_new_node_to_bring_everything_back(cluster: &Cluster, drive: (usize, &str)) {
    let newcomer = cluster.add(cluster.size());
    move_drive(cluster, drive, (newcomer, PATH));
    cluster.start(newcomer);
    assert_eq!(slots(cluster).await, WHOLE);
}

#[test]
fn a_lost_hosts_drive_destroys_no_block_on_a_survivor_or_on_a_new_node() {
    Cluster::simulate(1, layout(), async |cluster| {
        salvage(&cluster).await;
        move_drive(&cluster, (LOST[0], PATH), (0, SPARE));
        command(&cluster, 0, SPARE, DriveAction::Add).await.unwrap();
        assert_eq!(slots(&cluster).await, WHOLE, "blocks were destroyed");
        expect_to_be_served(&cluster, SPARE).await;

        command(&cluster, 0, SPARE, DriveAction::Remove { force: true }).await.unwrap();
        expect_a_new_node_to_bring_everything_back(&cluster, (0, SPARE)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn a_lost_hosts_drive_destroys_no_block_in_the_place_of_a_survivors_own() {
    Cluster::simulate(1, layout(), async |cluster| {
        salvage(&cluster).await;
        cluster.machine(0).kill();
        move_drive(&cluster, (0, PATH), (0, SPARE));
        move_drive(&cluster, (LOST[0], PATH), (0, PATH));
        cluster.start(0);
        assert_eq!(slots(&cluster).await, WHOLE, "blocks were destroyed");
        expect_to_be_served(&cluster, PATH).await;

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
        cluster.sleep(secs(10)).await;
        let drives = cluster.server(1).status().await.unwrap().nodes.remove(1).drives;
        assert!(drives.iter().all(|drive| drive.state == DriveState::Ok), "{drives:?}");
        cluster.machine(0).mount_new(PATH);
        cluster.start(0);
        assert_eq!(slots(&cluster).await, left);
    });
}

/// Through the node itself, since the others may be unable to answer.
pub(super) async fn command(
    cluster: &Cluster,
    index: usize,
    path: &str,
    action: DriveAction,
) -> Result<(), Error> {
    let (name, path) = (cluster.member(index).name.clone(), path.to_owned());
    let change = async move |node: Rc<Node>| {
        let revision = node.drives(&name).await?.revision;
        node.change_drive(&name, DriveCommand { path, action, revision }).await
    };
    cluster.server(index).call(change).await.unwrap()
}

async fn expect_to_be_served(cluster: &Cluster, path: &str) {
    let drives = cluster.server(1).status().await.unwrap().nodes.remove(0).drives;
    let drive = drives.into_iter().find(|drive| drive.path == path).unwrap();
    assert!(!drive.given_up && drive.state == DriveState::Ok, "{drive:?}");
}

#[derive(PartialEq)]
enum Absence {
    Missing,
    /// A blank drive stands at its path.
    Replaced,
    Stalled,
    /// It hangs, and its node has yet to notice.
    Hanging,
}

/// A survivor has the lost records' blocks on one drive, which is out of service while the loss is accepted.
fn miss_the_salvage(absence: Absence) {
    Cluster::simulate(1, layout(), async |cluster| {
        // With no recovery, and the node's other drive blank and draining, those blocks stay where they are.
        let pause = async || {
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            cluster.sleep(secs(2)).await;
        };
        let left = lose_three_hosts(&cluster, pause).await;
        let machine = cluster.machine(0);
        machine.kill();
        move_drive(&cluster, (0, PATH), (1, SPARE));
        machine.mount_new(PATH);
        plant_lost_blocks(&cluster);
        let drive = machine.mounted(SPARE).unwrap();
        cluster.start(0);
        cluster.sleep(secs(10)).await;
        for node in SPARED {
            command(&cluster, node, SPARE, DriveAction::Add).await.unwrap();
        }
        cluster.sleep(secs(1)).await;
        command(&cluster, 0, PATH, DriveAction::Drain { on: true }).await.unwrap();
        cluster.sleep(secs(10)).await;
        let stays_mounted = matches!(absence, Absence::Stalled | Absence::Hanging);
        if stays_mounted {
            drive.freeze();
        } else {
            machine.kill();
            machine.unmount(SPARE);
            if absence == Absence::Replaced {
                machine.mount_new(SPARE);
            }
            cluster.start(0);
        }
        if absence != Absence::Hanging {
            cluster.sleep(secs(20)).await;
        }
        command(&cluster, 0, PATH, DriveAction::Drain { on: false }).await.unwrap();
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &LOST)).await, Some(Ok(())));
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        assert_eq!(slots(&cluster).await, left);

        if stays_mounted {
            drive.mend();
        } else {
            machine.kill();
            machine.unmount(SPARE);
            machine.mount(SPARE, drive);
            cluster.start(0);
        }
        assert_eq!(slots(&cluster).await, WHOLE, "blocks were destroyed");
        expect_to_be_served(&cluster, SPARE).await;
        command(&cluster, 0, SPARE, DriveAction::Remove { force: true }).await.unwrap();
        expect_a_new_node_to_bring_everything_back(&cluster, (0, SPARE)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn a_survivors_drive_that_was_missing_during_a_salvage_destroys_no_block() {
    miss_the_salvage(Absence::Missing);
}

#[test]
fn a_survivors_drive_that_another_stood_in_for_during_a_salvage_destroys_no_block() {
    miss_the_salvage(Absence::Replaced);
}

#[test]
fn a_survivors_drive_that_was_stalled_during_a_salvage_destroys_no_block() {
    miss_the_salvage(Absence::Stalled);
}

#[test]
fn a_survivors_drive_that_hung_just_before_a_salvage_destroys_no_block() {
    miss_the_salvage(Absence::Hanging);
}

#[test]
fn a_data_directorys_store_that_missed_a_loss_destroys_no_block_when_it_is_added_again() {
    Cluster::simulate(1, layout(), async |cluster| {
        let fill_and_remove = async |node| {
            command(&cluster, node, "/data", DriveAction::Add).await.unwrap();
            cluster.sleep(secs(30)).await;
            command(&cluster, node, "/data", DriveAction::Remove { force: true }).await.unwrap();
            cluster.sleep(secs(30)).await;
        };
        let left = lose_three_hosts(&cluster, async || fill_and_remove(0).await).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &LOST)).await, Some(Ok(())));
        assert_eq!(slots(&cluster).await, left);
        command(&cluster, 0, "/data", DriveAction::Add).await.unwrap();
        assert_eq!(slots(&cluster).await, left, "blocks were destroyed");

        // The control has copies too, and has missed nothing.
        fill_and_remove(1).await;
        command(&cluster, 1, "/data", DriveAction::Add).await.unwrap();
    });
}

#[test]
fn a_new_node_that_is_killed_as_it_passes_a_lost_hosts_blocks_on_still_brings_them_back() {
    Cluster::simulate(1, layout(), async |cluster| {
        salvage(&cluster).await;
        let newcomer = cluster.add(cluster.size());
        let machine = cluster.machine(newcomer);
        move_drive(&cluster, (LOST[0], PATH), (newcomer, PATH));
        machine.mounted(PATH).unwrap().set_latency(secs(1) / 20..=secs(1) / 20);
        cluster.start(newcomer);
        let began = cluster.rt().now();
        let objects = async || cluster.server(0).status().await.map_or(0, |it| it.recovery.objects_left);
        while objects().await == 0 {
            assert!(cluster.rt().now() - began < RECOVERY);
            cluster.sleep(secs(1) / 1000).await;
        }
        cluster.start(newcomer);
        assert_eq!(slots(&cluster).await, WHOLE);
        cluster.until_healthy(RECOVERY).await;
    });
}

fn has_kept(before: &[Option<u64>], after: &[Option<u64>]) -> bool {
    before.iter().zip(after).all(|(before, after)| before.is_none() || before == after)
}

async fn pause_recovery(cluster: &Cluster) {
    administer(cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
    cluster.sleep(secs(2)).await;
}

/// Pauses recovery, loses the three hosts, and moves the first survivor's drive to the second. That leaves the first
/// stopped, with a blank drive which drains. So the lost records' blocks will stay wherever it is given them.
async fn lose_three_hosts_and_clear_a_survivor(cluster: &Cluster) -> Vec<Option<u64>> {
    let left = lose_three_hosts(cluster, async || pause_recovery(cluster).await).await;
    command(cluster, 0, "/data", DriveAction::Add).await.unwrap();
    command(cluster, 0, "/data", DriveAction::Drain { on: true }).await.unwrap();
    cluster.sleep(secs(10)).await;
    cluster.machine(0).kill();
    move_drive(cluster, (0, PATH), (1, SPARE));
    command(cluster, 1, SPARE, DriveAction::Add).await.unwrap();
    cluster.machine(0).mount_new(PATH);
    cluster.start(0);
    cluster.sleep(secs(10)).await;
    command(cluster, 0, "/data", DriveAction::Drain { on: false }).await.unwrap();
    command(cluster, 0, PATH, DriveAction::Drain { on: true }).await.unwrap();
    cluster.machine(0).kill();
    left
}

#[test]
fn a_data_directorys_store_that_is_stalled_during_a_salvage_destroys_no_block() {
    Cluster::simulate(1, layout(), async |cluster| {
        let left = lose_three_hosts_and_clear_a_survivor(&cluster).await;
        let (lost, data) = (cluster.machine(LOST[0]).mounted(PATH).unwrap(), cluster.machine(0).drive());
        let is_of_store = |name: &String| name.starts_with("store-");
        data.files().into_iter().filter(is_of_store).for_each(|name| data.remove_file(&name));
        for name in lost.files().into_iter().filter(is_of_store) {
            data.write_file(&name, lost.read_file(&name).unwrap().to_vec());
        }
        cluster.start(0);
        cluster.sleep(secs(10)).await;
        // A keeper that can't read a record for 30 s gives up its drive, and no log here could go on without this one.
        data.fail_reads_except("wal-");
        cluster.sleep(secs(10)).await;

        assert_eq!(cluster.server(1).administer(accept_loss(&cluster, &LOST)).await, Some(Ok(())));
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(30)).await;
        let offsets = Vec::from_iter((0..SLOTS).map(|slot| slot * SLOT));
        assert_eq!(image(&cluster, 1, "disk", &offsets).await, left);

        data.mend();
        assert_eq!(slots(&cluster).await, WHOLE, "blocks were destroyed");
        command(&cluster, 0, "/data", DriveAction::Add).await.unwrap();
        assert_eq!(slots(&cluster).await, WHOLE, "blocks were destroyed");
    });
}

/// A survivor's drive has the lost records' blocks, and serves as the loss is accepted. Recovery has yet to pass them on.
fn keep_blocks_beside_a_drive_that_saw_the_loss(leaves: bool, new_hosts: usize) {
    Cluster::simulate(1, layout(), async |cluster| {
        let left = lose_three_hosts_and_clear_a_survivor(&cluster).await;
        plant_lost_blocks(&cluster);
        let drive = cluster.machine(0).mounted(SPARE).unwrap();
        cluster.start(0);
        cluster.sleep(secs(10)).await;
        command(&cluster, 0, "/data", DriveAction::Remove { force: true }).await.unwrap();
        command(&cluster, 0, SPARE, DriveAction::Add).await.unwrap();
        cluster.sleep(secs(10)).await;

        // With three voters lost, the next epoch is the one that accepts that.
        let server = cluster.server(0);
        let epoch = async || server.call(async |node| node.metrics().await.epoch).await;
        let last_epoch = epoch().await;
        let leave = async {
            while epoch().await == last_epoch {
                cluster.sleep(secs(1) / 10_000).await;
            }
            leaves.then(|| drive.freeze());
        };
        assert_eq!(futures::join!(server.administer(accept_loss(&cluster, &LOST)), leave).0, Some(Ok(())));
        cluster.sleep(secs(10)).await;
        let offsets = Vec::from_iter((0..SLOTS).map(|slot| slot * SLOT));
        let before = image(&cluster, 1, "disk", &offsets).await;
        assert!(has_kept(&left, &before), "{before:?}");

        for _ in 0..new_hosts {
            cluster.start(cluster.add(cluster.size()));
            cluster.sleep(secs(10)).await;
        }
        drive.mend();
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        let after = slots(&cluster).await;
        assert!(!after.contains(&Some(2)), "wrong answer");
        assert!(has_kept(&before, &after), "blocks were destroyed: {after:?}");
    });
}

#[test]
fn a_survivors_drive_that_leaves_as_a_loss_is_accepted_destroys_no_block() {
    keep_blocks_beside_a_drive_that_saw_the_loss(true, 0);
}

#[test]
fn a_survivors_drive_that_serves_throughout_a_salvage_destroys_no_block() {
    keep_blocks_beside_a_drive_that_saw_the_loss(false, 0);
}

/// The only good copy may then be a surplus one.
#[test]
fn hosts_that_replace_the_lost_ones_before_recovery_catches_up_destroy_no_block() {
    keep_blocks_beside_a_drive_that_saw_the_loss(false, LOST.len());
}

/// All that is left of the slots is on the survivors' drives. Each of those goes to a new node, beside a lost host's.
fn start_beside_a_stray(stray_delay: Duration, survivor_delay: Duration) {
    Cluster::simulate(1, Layout { drives: 2, ..layout() }, async |cluster| {
        const SECOND: &str = "/drives/1";
        for node in cluster.nodes() {
            command(&cluster, node, SECOND, DriveAction::Remove { force: true }).await.unwrap();
        }
        let left = lose_three_hosts(&cluster, async || pause_recovery(&cluster).await).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &LOST)).await, Some(Ok(())));
        assert_eq!(slots(&cluster).await, left);

        let mut newcomers = Vec::new();
        for (survivor, lost) in SPARED.into_iter().zip(LOST) {
            let newcomer = cluster.add(cluster.size());
            command(&cluster, survivor, SECOND, DriveAction::Add).await.unwrap();
            command(&cluster, survivor, PATH, DriveAction::Remove { force: true }).await.unwrap();
            for (from, path, delay) in [(survivor, PATH, survivor_delay), (lost, SECOND, stray_delay)] {
                move_drive(&cluster, (from, PATH), (newcomer, path));
                cluster.machine(newcomer).mounted(path).unwrap().set_latency(delay..=delay);
            }
            newcomers.push(newcomer);
        }
        newcomers.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(60)).await;
        for &node in &newcomers {
            cluster.machine(node).drives().iter().for_each(|drive| drive.mend());
            let drives = cluster.server(0).status().await.unwrap().nodes.remove(node - LOST.len()).drives;
            assert!(drives.iter().all(|drive| !drive.given_up), "{drives:?}");
        }
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        let after = slots(&cluster).await;
        assert!(has_kept(&left, &after), "blocks were destroyed: {after:?}");
        assert_eq!(after, WHOLE);

        command(&cluster, newcomers[0], SECOND, DriveAction::Remove { force: true }).await.unwrap();
        expect_a_new_node_to_bring_everything_back(&cluster, (newcomers[0], SECOND)).await;
    });
}

const PROMPT: Duration = Duration::from_micros(100);
const SLOW: Duration = Duration::from_millis(150);

#[test]
fn a_stray_beside_a_survivors_drive_destroys_no_block() {
    start_beside_a_stray(PROMPT, PROMPT);
}

#[test]
fn a_stray_that_opens_after_a_survivors_drive_destroys_no_block() {
    start_beside_a_stray(SLOW, PROMPT);
}

#[test]
fn a_stray_that_opens_before_a_survivors_drive_destroys_no_block() {
    start_beside_a_stray(PROMPT, SLOW);
}

#[test]
fn a_stray_that_is_screened_while_the_survivors_drives_are_away_destroys_no_block() {
    Cluster::simulate(1, Layout { drives: 2, ..layout() }, async |cluster| {
        const SECOND: &str = "/drives/1";
        for node in cluster.nodes() {
            command(&cluster, node, SECOND, DriveAction::Remove { force: true }).await.unwrap();
        }
        let left = lose_three_hosts(&cluster, async || pause_recovery(&cluster).await).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &LOST)).await, Some(Ok(())));
        assert_eq!(slots(&cluster).await, left);

        for survivor in SPARED {
            command(&cluster, survivor, SECOND, DriveAction::Add).await.unwrap();
            command(&cluster, survivor, PATH, DriveAction::Remove { force: true }).await.unwrap();
        }
        let newcomer = cluster.add(cluster.size());
        move_drive(&cluster, (LOST[0], PATH), (newcomer, PATH));
        cluster.start(newcomer);
        cluster.sleep(secs(60)).await;
        for survivor in SPARED {
            command(&cluster, survivor, PATH, DriveAction::Add).await.unwrap();
        }
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        let after = slots(&cluster).await;
        assert!(!after.contains(&Some(2)), "a lost record's block was read: {after:?}");
        assert!(has_kept(&left, &after), "blocks were destroyed: {after:?}");
    });
}

/// The lost hosts have their objects in their data directories, and the survivors' drives have the only good copies.
#[test]
fn a_lost_host_that_rejoins_with_a_survivors_drive_destroys_no_block() {
    Cluster::simulate(1, layout(), async |cluster| {
        for node in LOST {
            command(&cluster, node, "/data", DriveAction::Add).await.unwrap();
            command(&cluster, node, PATH, DriveAction::Drain { on: true }).await.unwrap();
        }
        let left = lose_three_hosts(&cluster, async || pause_recovery(&cluster).await).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &LOST)).await, Some(Ok(())));
        assert_eq!(slots(&cluster).await, left);

        for (survivor, lost) in SPARED.into_iter().zip(LOST) {
            command(&cluster, survivor, "/data", DriveAction::Add).await.unwrap();
            command(&cluster, survivor, PATH, DriveAction::Remove { force: true }).await.unwrap();
            move_drive(&cluster, (survivor, PATH), (lost, PATH));
        }
        rejoin(&cluster, &LOST[..2]).await;
        assert_eq!(slots(&cluster).await, WHOLE, "blocks were destroyed");
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        assert_eq!(slots(&cluster).await, WHOLE, "blocks were destroyed");
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}
