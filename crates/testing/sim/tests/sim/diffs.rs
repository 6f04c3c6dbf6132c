//! A diff of two snapshots misses no change, whatever lies between them, and costs what the change does.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node::Node;
use kelpie_node_api::{ChangedRange, ClusterCommand, Control, DiskCommand, IoError, SnapshotInfo, Volume};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{DriveImage, Random};

use crate::rig::*;
use crate::staggered::back_up;

const SECTOR: u64 = 512;
const BYTES_PER_BLOCK: u64 = BLOCK as u64;
/// Only these stretches are used. They lie across the edges of a slot, a page and a directory.
const WINDOWS: [u64; 4] = [0, SLOT - WINDOW / 2, (512 << 20) - WINDOW / 2, (64 << 30) - WINDOW / 2];
const WINDOW: u64 = 48 * BYTES_PER_BLOCK;
/// So few that they are used again and again.
const NAMES: [&str; 4] = ["a", "b", "c", "d"];

pub async fn diff_at(cluster: &Cluster, node: usize, old: Option<&str>, new: &str) -> Vec<ChangedRange> {
    let (old, new) = (old.map(String::from), format!("disk@{new}"));
    let list = async move |node: Rc<Node>| {
        let volume = node.open_by_name(&new).await.unwrap();
        volume.compare_with(old.as_deref()).await.unwrap();
        let (mut all, mut at, size) = (Vec::<ChangedRange>::new(), 0, volume.info().size);
        while at < size {
            let page = volume.changes(at, size - at).await.unwrap();
            assert!(at < page.end && page.end <= size);
            for range in page.changes {
                assert!(at <= range.offset && range.length > 0 && range.end() <= page.end, "{range:?}");
                at = range.end();
                range.append_to(&mut all);
            }
            at = page.end;
        }
        all
    };
    cluster.server(node).call(list).await.unwrap()
}

async fn snapshots(cluster: &Cluster) -> Vec<SnapshotInfo> {
    cluster.any_server().await.call(async |node| node.snapshots("disk").await).await.unwrap().unwrap()
}

fn windows(size: u64) -> impl Iterator<Item = Range<u64>> {
    WINDOWS.into_iter().map(move |start| start..size.min(start + WINDOW)).filter(|it| !it.is_empty())
}

/// The bytes of all the windows. Those beyond its end are zeros.
async fn read_windows(cluster: &Cluster, snapshot: &SnapshotInfo) -> Vec<u8> {
    let (guest, mut bytes) = (open(cluster, &format!("disk@{}", snapshot.name)).await, Vec::new());
    for window in windows(snapshot.size) {
        bytes.extend(guest.read(window.start, (window.end - window.start) as usize).await.unwrap());
    }
    bytes.resize(WINDOWS.len() * WINDOW as usize, 0);
    bytes
}

#[derive(Debug, Default)]
struct Tally {
    diffs: u64,
    blocks_changed: u64,
    blocks_listed: u64,
    events: BTreeSet<&'static str>,
}

/// Compares every pair of snapshots byte by byte, in both orders, and each with an empty disk.
async fn check_all_pairs(cluster: &Cluster, seen: &mut Vec<(String, Vec<u8>)>, tally: &mut Tally) {
    let mut images = Vec::new();
    for snapshot in snapshots(cluster).await {
        let bytes = read_windows(cluster, &snapshot).await;
        match seen.iter().find(|(id, _)| *id == snapshot.content_id) {
            Some((id, earlier)) => assert!(*earlier == bytes, "wrong answer: {id} has had two contents"),
            None => seen.push((snapshot.content_id.clone(), bytes.clone())),
        }
        images.push((snapshot, bytes));
    }
    let empty = vec![0; WINDOWS.len() * WINDOW as usize];
    let olds = images.iter().map(|(it, bytes)| (Some(it.name.as_str()), bytes)).chain([(None, &empty)]);
    for (old, old_bytes) in olds {
        for (new, new_bytes) in &images {
            let changes = diff_at(cluster, cluster.any_server().await.index, old, &new.name).await;
            let offsets = windows(new.size).flat_map(|window| window.step_by(BLOCK));
            let mut listed = 0;
            for (offset, (before, after)) in offsets.zip(old_bytes.chunks(BLOCK).zip(new_bytes.chunks(BLOCK)))
            {
                let length = BYTES_PER_BLOCK.min(new.size - offset);
                let (before, after) = (&before[..length as usize], &after[..length as usize]);
                match changes.iter().find(|it| it.offset <= offset && offset + length <= it.end()) {
                    None => assert!(before == after, "wrong answer: {old:?} to {} misses {offset}", new.name),
                    Some(range) => {
                        assert!(
                            !range.zero || after.iter().all(|&it| it == 0),
                            "wrong answer: {offset} has data"
                        );
                        listed += length;
                        tally.blocks_listed += 1;
                    }
                }
                tally.blocks_changed += u64::from(before != after);
            }
            assert_eq!(changes.iter().map(|it| it.length).sum::<u64>(), listed, "unused blocks are listed");
            tally.diffs += 1;
        }
    }
}

async fn size_of_disk(cluster: &Cluster, disk: &'static str) -> u64 {
    cluster.any_server().await.call(async move |node| node.disk(disk).await).await.unwrap().unwrap().size
}

async fn scribble(cluster: &Cluster, random: &Random, disk: &'static str) {
    let size = size_of_disk(cluster, disk).await;
    let (guest, windows) = (open(cluster, disk).await, Vec::from_iter(windows(size)));
    for _ in 0..=random.below(8) {
        let window = random.pick(&windows);
        let unit = *random.pick(&[SECTOR, BYTES_PER_BLOCK, BYTES_PER_BLOCK]);
        let start = window.start + random.below((window.end - window.start).div_ceil(unit)) * unit;
        let length = (unit * (1 + random.below(*random.pick(&[1, 4, 40])))).min(window.end - start);
        match random.below(16) {
            0 => guest.zero(start / SLOT * SLOT, SLOT.min(size - start / SLOT * SLOT)).await,
            1..4 => guest.zero(start, length).await,
            _ => guest.write(start, random.below(u64::MAX).to_le_bytes().repeat(length as usize / 8)).await,
        }
        .unwrap();
    }
}

/// Every host's power is cut, so the disk begins a branch. With `backups`, positions then repeat.
async fn restart_all(cluster: &Cluster, backups: Option<&[DriveImage]>) {
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    for node in cluster.nodes() {
        backups.inspect(|all| cluster.machine(node).drive().restore(&all[node]));
        cluster.start(node);
    }
    cluster.sleep(secs(40)).await;
    cluster.until_healthy(RECOVERY).await;
}

/// Gives up three of the log's keepers, with writes in its tail. Their copies then return, so every block can be read.
async fn salvage(cluster: &Cluster, random: &Random) {
    cluster.sleep(2 * QUIET).await;
    let lost = locate(cluster, "disk").await.0[..3].to_vec();
    let guest = open(cluster, "disk").await;
    for index in 0..4 {
        write_block(&guest, index * BYTES_PER_BLOCK, random.below(u64::MAX)).await;
    }
    drop(guest);
    lost.iter().for_each(|&node| cluster.machine(node).power_cut());
    cluster.sleep(secs(20)).await;
    let names = lost.iter().map(|&node| cluster.member(node).name.clone()).collect();
    administer(cluster, ClusterCommand::AcceptLoss { lost: names }).await;
    cluster.sleep(secs(20)).await;
    // They must hear that they were removed before they can rejoin.
    lost.iter().for_each(|&node| cluster.start(node));
    cluster.sleep(secs(20)).await;
    for &node in &lost {
        cluster.prepare_to_rejoin(node).await;
        cluster.start(node);
    }
    cluster.sleep(secs(20)).await;
    assert_eq!(cluster.until_healthy(4 * RECOVERY).await.nodes.len(), cluster.size());
}

fn random_history(seed: u64, tally: &mut Tally) {
    println!("seed {seed}");
    Cluster::simulate(seed, Layout::of(7), async |cluster| {
        let (random, mut seen, mut backups) = (Random::new(seed), Vec::new(), None);
        execute(&cluster, "parent", DiskCommand::Create { size: SLOT + 3 * SECTOR }).await;
        scribble(&cluster, &random, "parent").await;
        snapshot(&cluster, "parent", "image").await;
        execute(&cluster, "disk", DiskCommand::Clone { parent: "parent".into(), snapshot: "image".into() })
            .await;
        for step in 1..=100 {
            let name = *random.pick(&NAMES);
            let exists = snapshots(&cluster).await.iter().any(|it| it.name == name);
            // Every history has each of the faults, with plain use at random around them.
            let event = match (step, random.below(20)) {
                (25 | 75, _) => {
                    backups = Some(back_up(&cluster));
                    "copy of the folders"
                }
                (35 | 45 | 85, _) => {
                    check_all_pairs(&cluster, &mut seen, tally).await;
                    restart_all(&cluster, backups.as_deref()).await;
                    "restore"
                }
                (60, _) => {
                    salvage(&cluster, &random).await;
                    "salvage"
                }
                (15, _) | (_, 0) => {
                    restart_all(&cluster, None).await;
                    "branch"
                }
                (_, 1..7) => {
                    if exists {
                        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: name.into() })
                            .await;
                    }
                    snapshot(&cluster, "disk", name).await;
                    if exists { "reused name" } else { "snapshot" }
                }
                (_, 7..9) if exists => {
                    execute(&cluster, "disk", DiskCommand::Rollback { snapshot: name.into() }).await;
                    "rollback"
                }
                (_, 9..11) => {
                    let wanted = random.pick(&WINDOWS) + random.below(WINDOW / SECTOR) * SECTOR;
                    let size = wanted.max(size_of_disk(&cluster, "disk").await + SECTOR);
                    execute(&cluster, "disk", DiskCommand::Resize { size }).await;
                    "resize"
                }
                (_, 11) => {
                    execute(&cluster, "disk", DiskCommand::Flatten).await;
                    "flatten"
                }
                _ => {
                    scribble(&cluster, &random, "disk").await;
                    "writes"
                }
            };
            println!("step {step}: {event}");
            tally.events.insert(event);
            // Sometimes long enough for layers to be merged, and for deleted snapshots' blocks to be freed.
            cluster.sleep(Duration::from_millis(10 << random.below(11))).await;
            if step % 10 == 0 {
                check_all_pairs(&cluster, &mut seen, tally).await;
            }
        }
    });
}

#[test]
fn diffs_agree_with_the_bytes_under_random_histories() {
    let seeds = std::env::var("KELPIE_DIFF_SEEDS").map_or(3, |count| count.parse().unwrap());
    let mut tally = Tally::default();
    (0..seeds).for_each(|seed| random_history(seed, &mut tally));
    println!("{tally:?}");
    assert_eq!(tally.events.len(), 10, "{tally:?}");
    assert!(2 * tally.blocks_listed <= 3 * tally.blocks_changed, "{tally:?}");
}

/// Takes snapshots `a` and `b` of a disk with data in `pages` pages, and gives what has changed between them.
async fn change_a_little(cluster: &Cluster, pages: u64) -> Vec<ChangedRange> {
    const SIZE: u64 = 16 << 40;
    execute(cluster, "disk", DiskCommand::Create { size: SIZE }).await;
    let guest = cluster.server(0).open("disk").await.unwrap();
    for page in 0..pages {
        guest.write(page * (SIZE / pages), block(1).repeat(4)).await.unwrap();
    }
    snapshot(cluster, "disk", "a").await;
    let range = |offset, zero| ChangedRange { offset, length: BYTES_PER_BLOCK, zero };
    let changes =
        vec![range(BYTES_PER_BLOCK, false), range(SIZE / 2, true), range(SIZE - BYTES_PER_BLOCK, false)];
    for range in &changes {
        match range.zero {
            true => guest.zero(range.offset, range.length).await.unwrap(),
            false => write_block(&guest, range.offset, 2).await,
        }
    }
    snapshot(cluster, "disk", "b").await;
    // Later writes are no part of it.
    write_block(&guest, 0, 3).await;
    cluster.sleep(2 * QUIET).await;
    changes
}

#[test]
fn a_diff_is_exact_and_takes_no_longer_on_a_disk_with_more_data() {
    let [small, large] = [2, 1024].map(|pages| {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let changes = change_a_little(&cluster, pages).await;
            // So that it has no page cached.
            cluster.start(4);
            cluster.sleep(secs(10)).await;
            let began = cluster.rt().now();
            assert_eq!(diff_at(&cluster, 4, Some("a"), "b").await, changes);
            cluster.rt().now() - began
        })
    });
    println!("{small:?} with 2 pages, and {large:?} with 1,024");
    assert!(large < 4 * small, "{large:?} against {small:?}");
}

#[test]
fn a_diff_is_exact_while_two_holders_are_dead() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let changes = change_a_little(&cluster, 2).await;
        let (_, holders) = locate(&cluster, "disk").await;
        holders[..2].iter().for_each(|&node| cluster.machine(node).power_cut());
        let asked = cluster.nodes().find(|node| !holders.contains(node)).unwrap();
        assert_eq!(diff_at(&cluster, asked, Some("a"), "b").await, changes);
        // By now they are marked down.
        cluster.sleep(secs(30)).await;
        assert_eq!(diff_at(&cluster, asked, Some("a"), "b").await, changes);
    });
}

#[test]
fn a_comparison_never_moves_to_another_snapshot_that_takes_the_name() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let changes = change_a_little(&cluster, 2).await;
        let compare = async |node: Rc<Node>| {
            let volume = node.open_by_name("disk@b").await.unwrap();
            volume.compare_with(Some("a")).await.map(|()| volume)
        };
        let volume = cluster.server(3).call(compare).await.unwrap().unwrap();
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "a".into() }).await;
        snapshot(&cluster, "disk", "a").await;
        cluster.sleep(RECOVERY).await;
        let list = async move |_| volume.changes(0, volume.info().size).await;
        match cluster.server(3).call(list).await.unwrap() {
            // Its pages were still cached.
            Ok(page) => assert_eq!(page.changes, changes),
            Err(error) => assert_eq!(error, IoError::Fenced),
        }
    });
}
