//! A node with a drive out of service can't say what it lacks, so nothing is given up on its word.

use kelpie_env::Bounds;
use kelpie_node_api::{
    ClusterCommand, Control, DiskCommand, DriveAction, DriveCommand, Error, NodeState, Refusal, Stakes,
};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

fn names(cluster: &Cluster, nodes: &[usize]) -> Vec<String> {
    nodes.iter().map(|&index| cluster.member(index).name.clone()).collect()
}

async fn stakes(cluster: &Cluster, asked: usize, nodes: &[usize]) -> Stakes {
    let names = names(cluster, nodes);
    cluster.server(asked).call(async move |node| node.stakes(&names).await).await.unwrap().unwrap()
}

/// Two of a staged write's three holders are lost, one of them its gateway. The third has it on a drive that hangs.
/// Gives those three, and the path of that drive.
async fn strand_staged_write(cluster: &Cluster) -> (Vec<usize>, String) {
    execute(cluster, "disk", DiskCommand::Create { size: SIZE }).await;
    let (_, homes) = locate(cluster, "disk").await;
    let guest = cluster.server(homes[0]).open("disk").await.unwrap();
    guest.write(0, block(7).repeat(64)).await.unwrap();

    let (survivor, name) = (cluster.server(homes[2]), cluster.member(homes[2]).name.clone());
    let drives = survivor.call(async move |node| node.drives(&name).await).await.unwrap().unwrap().drives;
    let path = drives.into_iter().find(|drive| drive.objects > 0).expect("it is staged there").path;
    cluster.machine(homes[2]).mounted(&path).unwrap().freeze();
    homes[..2].iter().for_each(|&index| cluster.destroy(index));
    cluster.sleep(secs(30)).await;
    (homes, path)
}

fn expect_staged_write_to_survive(accepts_loss: bool) {
    for seed in 0..10 {
        Cluster::simulate(seed, Layout { drives: 2, ..Layout::of(7) }, async |cluster| {
            let (homes, path) = strand_staged_write(&cluster).await;
            if accepts_loss {
                administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &homes[..2]) }).await;
            }
            cluster.sleep(secs(30)).await;
            cluster.machine(homes[2]).mounted(&path).unwrap().mend();
            cluster.sleep(secs(120)).await;
            let outcome = open(&cluster, "disk").await.read(0, BLOCK).await;
            assert!(outcome.is_ok_and(|bytes| bytes == block(7)), "seed {seed}: a saved write is lost");
        });
    }
}

#[test]
fn accepting_the_loss_of_other_hosts_spares_a_staged_write_on_a_stalled_drive() {
    expect_staged_write_to_survive(true);
}

#[test]
fn control_with_no_loss_accepted() {
    expect_staged_write_to_survive(false);
}

#[test]
fn a_last_copy_on_a_stalled_drive_is_at_stake() {
    for seed in 0..10 {
        Cluster::simulate(seed, Layout { drives: 2, ..Layout::of(7) }, async |cluster| {
            let (homes, _) = strand_staged_write(&cluster).await;
            assert!(stakes(&cluster, homes[2], &homes[..2]).await.risks_data(), "seed {seed}: no warning");
        });
    }
}

/// Follows the advice of `status` about the drives that never return: that one, or all of its node's.
fn give_up_drives(is_node_out: bool) {
    Cluster::simulate(0, Layout { drives: 2, repair_after: secs(60), ..Layout::of(10) }, async |cluster| {
        let (homes, path) = strand_staged_write(&cluster).await;
        let mut paths = vec![path];
        if is_node_out {
            paths = vec!["/drives/0".into(), "/drives/1".into()];
            let drives = paths.iter().map(|path| cluster.machine(homes[2]).mounted(path).unwrap());
            drives.for_each(|drive| {
                drive.mend();
                drive.die();
            });
            cluster.sleep(secs(120)).await;
        }
        administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &homes[..2]) }).await;
        cluster.sleep(secs(30)).await;
        let server = cluster.server(cluster.nodes().find(|node| !homes.contains(node)).unwrap());
        for path in paths {
            let (name, status) = (cluster.member(homes[2]).name.clone(), server.status().await.unwrap());
            let state = status.nodes.iter().find(|node| node.name == name).unwrap().state;
            assert_eq!(state == NodeState::Out, is_node_out);
            let advice = format!("`kelpie drive remove {name} {path} --force`");
            assert!(
                status.problems.iter().any(|it| it.contains(&advice)),
                "no advice in {:?}",
                status.problems
            );
            let remove = server.call(async move |node| {
                let revision = node.drives(&name).await?.revision;
                let action = DriveAction::Remove { force: true };
                node.change_drive(&name, DriveCommand { path, action, revision }).await
            });
            remove.await.unwrap().unwrap();
        }
        cluster.sleep(secs(30)).await;
        let guest = server.open("disk").await.unwrap();
        assert!(guest.read(0, BLOCK).await.is_err(), "a write that is lost was read");
        guest.write(0, block(8).repeat(64)).await.unwrap();
        if is_node_out {
            // The wait for health expects every running node to be up, and this one has no drive left.
            cluster.machine(homes[2]).kill();
        }
        cluster.until_healthy(RECOVERY).await;
        assert!(guest.read(0, 64 * BLOCK).await.unwrap() == block(8).repeat(64));
    });
}

#[test]
fn a_drive_that_never_returns_is_named_and_removing_it_lets_the_disk_go_on() {
    give_up_drives(false);
}

#[test]
fn so_are_the_drives_of_a_node_that_is_out() {
    give_up_drives(true);
}

/// A node is draining when two others are lost, so it has a last copy. It restarts, and is then to be removed.
fn expect_last_copy_to_be_kept(is_slow_to_open: bool) {
    for seed in 0..10 {
        Cluster::simulate(seed, Layout { drives: 2, ..Layout::of(8) }, async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 1, 1).await;
            cluster.sleep(secs(30)).await;
            let (_, homes) = locate(&cluster, "disk").await;
            let (leaving, lost) = (homes[0], &homes[1..]);
            let asked = cluster.nodes().find(|index| !homes.contains(index)).unwrap();
            // A real drain takes hours to reach an object. This stands for that.
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            let node = cluster.member(leaving).name.clone();
            administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
            cluster.sleep(secs(60)).await;
            lost.iter().for_each(|&index| cluster.destroy(index));
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, lost), yes: false }).await;

            cluster.machine(leaving).reboot();
            for drive in cluster.machine(leaving).drives().iter().skip(1).filter(|_| is_slow_to_open) {
                let bytes = drive.read_file("store-data-0").unwrap_or_default();
                if bytes.chunks(BLOCK).any(|page| page == block(1)) {
                    drive.freeze();
                }
            }
            cluster.start(leaving);
            cluster.sleep(secs(15)).await;
            let remove = ClusterCommand::Remove { nodes: names(&cluster, &[leaving]), yes: false };
            let outcome = cluster.server(asked).administer(remove).await;
            assert!(matches!(outcome, Some(Err(_))), "seed {seed}: a last copy was given up without --yes");
            assert_eq!(outcome == Some(Err(Refusal::Unconfirmed.into())), is_slow_to_open, "{outcome:?}");

            administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
            cluster.machine(leaving).drives().iter().for_each(|drive| drive.mend());
            cluster.until_healthy(RECOVERY).await;
            administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[leaving]), yes: false })
                .await;
            expect_slots(&cluster.server(asked).open("disk").await.unwrap(), 1, 1).await;
        });
    }
}

#[test]
fn a_node_whose_drive_has_yet_to_open_is_not_taken_for_drained() {
    expect_last_copy_to_be_kept(true);
}

#[test]
fn control_with_drives_that_open_at_once() {
    expect_last_copy_to_be_kept(false);
}

#[test]
fn a_dead_drive_does_not_bar_the_removal_of_a_drained_node() {
    Cluster::simulate(0, Layout { drives: 2, ..Layout::of(6) }, async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 16, 1).await;
        cluster.sleep(2 * QUIET).await;
        cluster.machine(5).mounted("/drives/0").unwrap().die();
        administer(&cluster, ClusterCommand::Drain { node: cluster.member(5).name.clone(), on: true }).await;
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[5]), yes: false }).await;
        expect_slots(&cluster.server(0).open("disk").await.unwrap(), 16, 1).await;
    });
}

/// Two hosts are lost. The last copies of some lists of a disk's snapshots are on drives that are slow to open.
#[test]
fn a_disk_is_not_stopped_for_a_list_of_snapshots_that_is_only_out_of_sight() {
    let bounds = Bounds { snapshots_per_object: 1, ..Bounds::STANDARD };
    Cluster::simulate(1, Layout { bounds, drives: 2, ..Layout::of(5) }, async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 1, 1).await;
        for number in 0..60 {
            snapshot(&cluster, "disk", &format!("s{number}")).await;
        }
        cluster.sleep(2 * QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let (survivors, lost) = ([0, 1, 2], [3, 4]);
        lost.into_iter().for_each(|index| cluster.destroy(index));
        let slow = survivors.map(|index| cluster.machine(index).mounted("/drives/0").unwrap());
        // The restarts also empty the caches.
        for (index, drive) in survivors.into_iter().zip(&slow) {
            cluster.machine(index).kill();
            drive.freeze();
            cluster.start(index);
        }
        cluster.sleep(secs(20)).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &lost) }).await;
        for _ in 0..3 {
            let error = cluster.server(0).open("disk").await.err().expect("its lists are out of sight");
            assert!(!matches!(error, Error::Refused(Refusal::Stopped { .. })), "it is given up: {error}");
            cluster.sleep(secs(10)).await;
        }

        slow.iter().for_each(|drive| drive.mend());
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk@s0").await, 1, 1).await;
        expect_three_copies(&cluster, "disk").await;
    });
}
