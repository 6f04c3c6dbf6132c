//! Hosts and drives come back with damage, after all was repaired without them, and are slow to be read.

use std::collections::BTreeMap;
use std::time::Duration;

use kelpie_node_api::{ClusterCommand, Control, DriveAction, DriveState};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, Machine};

use crate::rig::*;

const SLOTS: u64 = 256;
const DATA: &str = "store-data-0";
const PATH: &str = "/drives/0";
const SLOW: Duration = Duration::from_millis(40);

/// It shows in the file's times, so the store is read.
pub fn blank(drive: &Drive) {
    drive.write_file(DATA, vec![0; drive.read_file(DATA).unwrap().len()]);
}

/// It leaves no sign.
pub fn rot(drive: &Drive) {
    let bytes = drive.read_file(DATA).unwrap();
    for (nth, _) in bytes.chunks(BLOCK).enumerate().filter(|(_, page)| *page == block(1)) {
        drive.flip_bit_at(DATA, (nth * BLOCK) as u64);
    }
}

async fn fill(cluster: &Cluster) {
    administer(cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
    write_slots(&create(cluster, "disk", 0).await, SLOTS, 1).await;
    cluster.sleep(2 * QUIET).await;
}

async fn expect_nothing_lost(cluster: &Cluster, restarted: usize) {
    cluster.sleep(secs(60)).await;
    // It has nothing in its cache.
    expect_slots(&cluster.server(restarted).open("disk").await.expect("unreadable"), SLOTS, 1).await;
    if let Ok(ballast) = cluster.server(restarted).open("ballast").await {
        for slot in 0..64 {
            assert!(
                ballast.read(slot * SLOT, 256 * BLOCK).await.expect("unreadable") == block(2).repeat(256)
            );
        }
    }
    cluster.until_healthy(RECOVERY).await;
    expect_three_copies(cluster, "disk").await;
}

pub fn hosts_return(damage: fn(&Drive)) {
    Cluster::simulate(1, Layout { repair_after: secs(20), ..Layout::of(6) }, async |cluster| {
        fill(&cluster).await;
        // It keeps the stores' reading busy.
        let ballast = create(&cluster, "ballast", 0).await;
        for slot in 0..64 {
            ballast.write(slot * SLOT, block(2).repeat(256)).await.unwrap();
        }
        drop(ballast);
        cluster.sleep(2 * QUIET).await;
        let (_, homes) = locate(&cluster, "disk").await;
        for &home in &homes {
            cluster.server(home).shut_down().await;
            cluster.sleep(secs(30)).await;
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
        }
        for &home in &homes {
            let drive = cluster.machine(home).drive();
            damage(&drive);
            drive.set_bandwidth(2 << 20);
            cluster.start(home);
        }
        expect_nothing_lost(&cluster, homes[0]).await;
    });
}

#[test]
fn no_copy_is_dropped_on_the_word_of_a_store_that_is_still_being_read() {
    hosts_return(blank);
}

#[test]
fn no_copy_is_dropped_on_the_word_of_hosts_that_have_rotted_while_away() {
    hosts_return(rot);
}

/// Only its probe fails, so its store's files stay as they were noted at rest.
async fn fail_drive(cluster: &Cluster, node: usize) -> Drive {
    let drive = cluster.machine(node).mounted(PATH).unwrap();
    drive.fail_writes(1.0);
    cluster.sleep(secs(10)).await;
    let name = cluster.member(node).name.clone();
    let listed = cluster.server(0).call(async move |node| node.drives(&name).await).await.unwrap().unwrap();
    assert_eq!(listed.drives[0].state, DriveState::Failed);
    drive.mend();
    drive
}

#[derive(Clone, Copy)]
pub enum Retry {
    Restart,
    Command,
}

async fn retry(cluster: &Cluster, node: usize, how: Retry) {
    match how {
        Retry::Restart => {
            cluster.server(node).shut_down().await;
            cluster.start(node);
        }
        Retry::Command => assert_eq!(cluster.change_drive(node, PATH, DriveAction::Add).await, Some(Ok(()))),
    }
}

pub fn drives_return(damage: fn(&Drive), how: Retry) {
    Cluster::simulate(1, Layout { drives: 2, ..Layout::of(3) }, async |cluster| {
        fill(&cluster).await;
        for node in cluster.nodes() {
            let drive = fail_drive(&cluster, node).await;
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
            damage(&drive);
            drive.set_latency(SLOW..=SLOW);
        }
        futures::future::join_all(cluster.nodes().map(|node| retry(&cluster, node, how))).await;
        expect_nothing_lost(&cluster, 1).await;
    });
}

#[test]
fn no_copy_is_dropped_in_favour_of_a_failed_drive_that_is_still_being_read() {
    drives_return(blank, Retry::Restart);
    drives_return(blank, Retry::Command);
}

#[test]
fn no_copy_is_dropped_in_favour_of_a_failed_drive_that_has_rotted() {
    drives_return(rot, Retry::Restart);
    drives_return(rot, Retry::Command);
}

/// Hosts or drives go one at a time, and are repaired without, while a guest writes. Any of them come back together.
pub fn random_returns(seed: u64) {
    let (nodes, drives) = [(6, 0), (7, 0), (3, 2), (4, 2)][seed as usize % 4];
    Cluster::simulate(
        seed,
        Layout { repair_after: secs(20), drives, ..Layout::of(nodes) },
        async |cluster| {
            let (random, mut away) = (cluster.random(), BTreeMap::new());
            fill(&cluster).await;
            for _ in 0..3 + random.below(4) {
                let node = random.below(nodes as u64) as usize;
                if away.contains_key(&node) || away.len() == 3 {
                    continue;
                } else if drives > 0 {
                    away.insert(node, fail_drive(&cluster, node).await);
                } else {
                    random.pick(&[Machine::kill, Machine::power_cut])(&cluster.machine(node));
                    away.insert(node, cluster.machine(node).drive());
                }
                write_slots(&open(&cluster, "disk").await, random.below(SLOTS / 4), 1).await;
                cluster.sleep(secs(30)).await;
                cluster.until_healthy(RECOVERY).await;
            }
            let damage = *random.pick(&[blank, rot]);
            let returns = away.iter().map(async |(&node, drive)| {
                damage(drive);
                drive.set_latency(Duration::ZERO..=random.duration(&(SLOW / 40..=SLOW)));
                cluster.sleep(random.duration(&(Duration::ZERO..=secs(1)))).await;
                match drives {
                    0 => cluster.start(node),
                    _ => retry(&cluster, node, Retry::Restart).await,
                }
            });
            futures::future::join_all(returns).await;
            expect_nothing_lost(&cluster, *away.keys().next().unwrap()).await;
        },
    );
}

#[test]
fn no_copy_is_lost_whichever_hosts_or_drives_return_damaged() {
    (0..8).for_each(random_returns);
}

/// Nothing was copied afresh, so there is no other copy whose dropping would have these read.
#[test]
fn health_is_not_ok_until_a_drive_that_had_failed_is_read() {
    for how in [Retry::Restart, Retry::Command] {
        Cluster::simulate(1, Layout { drives: 2, ..Layout::of(3) }, async |cluster| {
            fill(&cluster).await;
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
            rot(&fail_drive(&cluster, 1).await);
            retry(&cluster, 1, how).await;
            cluster.sleep(QUIET).await;
            administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;

            let drive = cluster.machine(1).mounted(PATH).unwrap();
            cluster.server(1).shut_down().await;
            drive.set_latency(SLOW..=SLOW);
            cluster.start(1);
            for _ in 0..40 {
                cluster.sleep(secs(1) / 2).await;
                let problems = cluster.server(0).status().await.unwrap().problems;
                assert!(!problems.join("").contains("being read"), "it is read at every start");
            }
        });
    }
}

/// Nothing tells it from a drive that was restored with its cluster, and undone writes have replaced its blocks.
#[test]
fn a_later_drive_of_a_restored_epoch_gets_back_the_blocks_that_it_has_replaced() {
    Cluster::simulate(1, Layout { drives: 1, ..Layout::of(5) }, async |cluster| {
        fill(&cluster).await;
        let drives = Vec::from_iter(cluster.nodes().flat_map(|node| cluster.machine(node).drives()));
        let backups = Vec::from_iter(drives.iter().map(Drive::copy));
        write_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
        cluster.sleep(4 * QUIET).await;
        let later = [0, 1].map(|node| cluster.machine(node).mounted(PATH).unwrap().copy());
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        drives.iter().zip(&backups).for_each(|(drive, backup)| drive.restore(backup));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        for node in cluster.nodes() {
            cluster.machine(node).kill();
            match later.get(node) {
                Some(image) => cluster.machine(node).mounted(PATH).unwrap().restore(image),
                None => drop(cluster.machine(node).mount_new(PATH)),
            }
            cluster.start(node);
            cluster.sleep(QUIET).await;
            cluster.until_healthy(RECOVERY).await;
            cluster.sleep(QUIET).await;
            expect_three_copies(&cluster, "disk").await;
        }
        expect_nothing_lost(&cluster, 4).await;
    });
}

#[test]
fn a_drain_of_outdated_copies_ends_beside_a_full_home() {
    Cluster::simulate(1, Layout { drives: 1, ..Layout::of(4) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        fill_mebibytes(&cluster, &guest, 32, 1).await;
        cluster.server(3).shut_down().await;
        administer(&cluster, ClusterCommand::Drain { node: "n3".into(), on: true }).await;
        fill_mebibytes(&cluster, &guest, 32, 2).await;
        cluster.sleep(secs(30)).await;
        expect_three_copies(&cluster, "disk").await;
        let drive = cluster.machine(1).mounted(PATH).unwrap();
        drive.set_capacity(drive.used_space());
        cluster.start(3);
        cluster.sleep(secs(20)).await;
        let left = cluster.server(3).call(async |node| node.metrics().await.objects).await.unwrap();
        assert_eq!(left, 0, "the drain waits for room");
        drop(guest);
        let guest = cluster.server(3).open("disk").await.unwrap();
        for nth in 0..32 {
            assert!(guest.read(nth << 20, 1 << 20).await.unwrap() == block(2).repeat(256), "wrong answer");
        }
        expect_three_copies(&cluster, "disk").await;
    });
}
