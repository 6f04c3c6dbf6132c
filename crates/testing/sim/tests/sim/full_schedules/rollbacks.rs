//! A clone goes back and forth among its snapshots while its holders have no room for a checkpoint.

use kelpie_node_api::DiskCommand;
use kelpie_sim::{Cluster, Guest, Layout, Server};

use super::{fill, restart, sleep_up_to};
use crate::rig::*;

/// Only this many blocks of each slot are written.
pub(super) const BLOCKS: usize = 160;
const SLOTS_MAX: usize = 5;

/// The number in each block of each slot.
pub(super) type Image = Vec<[u64; BLOCKS]>;

pub(super) async fn expect(cluster: &Cluster, guest: &Guest, image: &Image) {
    for (start, numbers) in (0..).step_by(SLOT as usize).zip(image) {
        // Short reads are cached.
        let at_once = *cluster.random().pick(&[16, BLOCKS]);
        for (offset, numbers) in (start..).step_by(at_once * BLOCK).zip(numbers.chunks(at_once)) {
            let bytes = guest.read(offset, at_once * BLOCK).await.expect("unreadable");
            let is_right = bytes.chunks(BLOCK).zip(numbers).all(|(bytes, &number)| bytes == block(number));
            assert!(is_right, "wrong answer at {offset}");
        }
        let mut numbers = numbers.iter();
        for extent in guest.extents(start, (BLOCKS * BLOCK) as u64).await.unwrap() {
            let with_data = numbers.by_ref().take(extent.length as usize / BLOCK).filter(|&&it| it != 0);
            assert!(with_data.count() == 0 || !extent.hole, "wrong answer: a hole after {start}");
        }
    }
}

pub(super) async fn change(cluster: &Cluster, guest: &Guest, image: &mut Image) {
    let (random, slot) = (cluster.random(), cluster.random().below(image.len() as u64));
    let first = random.below(BLOCKS as u64) as usize;
    let count = (BLOCKS - first).min(*random.pick(&[1, 4, 32, BLOCKS]));
    let (offset, numbers) = (slot * SLOT + (first * BLOCK) as u64, &mut image[slot as usize]);
    match random.below(10) {
        0 => {
            guest.zero(slot * SLOT, SLOT).await.unwrap();
            numbers.fill(0);
        }
        1 => {
            guest.zero(offset, (count * BLOCK) as u64).await.unwrap();
            numbers[first..][..count].fill(0);
        }
        _ => {
            let number = random.u64();
            guest.write(offset, block(number).repeat(count)).await.unwrap();
            numbers[first..][..count].fill(number);
        }
    }
}

async fn any_gateway(cluster: &Cluster, last: &Server) -> Server {
    match cluster.random().below(4) {
        0 => {
            restart(cluster, last.index).await;
            cluster.any_server().await
        }
        1 => cluster.any_server().await,
        _ => last.clone(),
    }
}

/// If it `reads_snapshots`, it does so after every step, through connections that stay open and through new ones.
fn run(seed: u64, reads_snapshots: bool) {
    let mut layout = Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(3) };
    // Every write of 32 blocks or more is staged.
    layout.staging.bytes_min = 8 << 10;
    Cluster::simulate(seed, layout, async |cluster| {
        let (random, mut image) = (cluster.random(), vec![[0; BLOCKS]; 3]);
        execute(&cluster, "parent", DiskCommand::Create { size: 3 * SLOT }).await;
        let guest = open(&cluster, "parent").await;
        for _ in 0..8 {
            change(&cluster, &guest, &mut image).await;
        }
        snapshot(&cluster, "parent", "gold").await;
        let (parent, gold) = ("parent".into(), "gold".into());
        execute(&cluster, "disk", DiskCommand::Clone { parent, snapshot: gold }).await;

        let drives: Vec<_> =
            cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()).collect();
        let (mut gateway, mut snapshots) = (cluster.server(0), Vec::<(String, Image)>::new());
        let mut guest = gateway.open("disk").await.unwrap();
        let mut reader: Option<(String, Guest)> = None;
        for step in 0..120 {
            if reads_snapshots && !snapshots.is_empty() {
                let is_open = |(name, _): &(String, Guest)| snapshots.iter().any(|(other, _)| other == name);
                if !reader.as_ref().is_some_and(is_open) || random.chance(0.3) {
                    let (name, server) = (random.pick(&snapshots).0.clone(), cluster.any_server().await);
                    let opened =
                        server.open(&format!("disk@{name}")).await.expect("a snapshot waits for room");
                    reader = Some((name, opened));
                }
                let (name, opened) = reader.as_ref().unwrap();
                expect(&cluster, opened, &snapshots.iter().find(|(other, _)| other == name).unwrap().1).await;
            }
            let some = random.below(snapshots.len().max(1) as u64) as usize;
            match random.below(40) {
                0..3 => drives.iter().for_each(|drive| fill(drive, *random.pick(&[0, 0, 256 << 10]))),
                3 => drives.iter().for_each(|drive| drive.mend()),
                4..9 => {
                    snapshot(&cluster, "disk", &format!("s{step}")).await;
                    snapshots.push((format!("s{step}"), image.clone()));
                }
                9..12 if !snapshots.is_empty() => {
                    let snapshot = snapshots.remove(some).0;
                    execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot }).await;
                }
                12..18 if !snapshots.is_empty() => {
                    drop(guest);
                    let snapshot;
                    (snapshot, image) = snapshots[some].clone();
                    execute(&cluster, "disk", DiskCommand::Rollback { snapshot: snapshot.clone() }).await;
                    if random.chance(0.2) {
                        snapshots.remove(some);
                        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot }).await;
                    }
                    // Its node may restart.
                    reader = None;
                    gateway = any_gateway(&cluster, &gateway).await;
                    guest = gateway.open("disk").await.unwrap();
                    expect(&cluster, &guest, &image).await;
                }
                18 if image.len() < SLOTS_MAX => {
                    drop(guest);
                    image.push([0; BLOCKS]);
                    execute(&cluster, "disk", DiskCommand::Resize { size: image.len() as u64 * SLOT }).await;
                    guest = gateway.open("disk").await.unwrap();
                }
                // It waits for room.
                19 => {
                    drop(cluster.rt().timeout(secs(6), gateway.execute("disk", DiskCommand::Flatten)).await)
                }
                20..23 => {
                    sleep_up_to(&cluster, QUIET).await;
                    expect(&cluster, &guest, &image).await;
                }
                _ => change(&cluster, &guest, &mut image).await,
            }
        }
        drives.iter().for_each(|drive| drive.mend());
        cluster.until_healthy(RECOVERY).await;
        expect(&cluster, &guest, &image).await;
        for (name, image) in snapshots {
            expect(&cluster, &open(&cluster, &format!("disk@{name}")).await, &image).await;
        }
    });
}

#[test]
fn every_rollback_on_full_drives_shows_its_snapshot_and_what_was_written_since() {
    (0..4).for_each(|seed| run(seed, false));
}

#[test]
fn every_snapshot_reads_right_whether_or_not_it_has_found_room() {
    (0..4).for_each(|seed| run(seed, true));
}
