//! Restarts, reboots and rollbacks: a keeper counts only if it can prove that it forgot nothing.

use std::collections::BTreeMap;
use std::fs;
use std::time::{Duration, Instant};

use crate::harness::*;

/// Longer than any timer that might be mistaken for an answer.
const LONG_SILENCE: Duration = Duration::from_secs(20);

/// Five nodes, and a write that is saved on n0, n1 and n2 alone. `n0.old` is n0's folder before it.
fn write_on_three() -> (Cluster, Image) {
    let mut cluster = Cluster::start(5);
    let mut image = cluster.fill("vm", MIB);
    cluster.await_checkpoints();
    cluster.freeze(&[0]);
    cluster.shell("cp -a n0 n0.old");
    cluster.back_up_anchor(0);
    cluster.thaw(&[0]);
    cluster.cut_power(&[3, 4]);
    let mut client = eventually("the disk to open", || cluster.try_connect(1, "vm"));
    image.scribble(&mut client, 0, BLOCK);
    client.flush().unwrap();
    (cluster, image)
}

/// Into the same inodes, as when an image of the whole host is restored.
fn roll_back_in_place(cluster: &Cluster, node: usize) {
    cluster.restore_anchor(node);
    roll_back_volume(cluster, node);
}

pub fn roll_back_volume(cluster: &Cluster, node: usize) {
    let old = cluster.path(&format!("n{node}.old"));
    let is_newer = |path: &std::path::Path| !old.join(path.file_name().unwrap()).exists();
    cluster
        .files(node, "")
        .iter()
        .filter(|path| is_newer(path))
        .for_each(|path| fs::remove_file(path).unwrap());
    cluster.shell(&format!("cp n{node}.old/* n{node}/"));
}

/// With n1 and n2 away, nobody who answers has the write.
fn assert_waits_for_the_other_two(mut cluster: Cluster, image: &Image) {
    cluster.revive(&[0, 3, 4]);
    let began = Instant::now();
    while began.elapsed() < LONG_SILENCE {
        assert!(cluster.try_connect(3, "vm").is_err(), "the disk was served without its last write");
    }
    let names_them = |problem: &serde_json::Value| problem.as_str().unwrap().contains("member remove n1 n2");
    cluster.await_status("advice", |status| status["problems"].as_array().unwrap().iter().any(names_them));
    cluster.revive(&[1, 2]);
    cluster.assert_heals(&[("vm", image)]);
}

#[test]
fn after_a_power_cut_one_rollback_and_two_late_nodes_lose_nothing() {
    let (mut cluster, image) = write_on_three();
    cluster.cut_power(&[0, 1, 2]);
    roll_back_in_place(&cluster, 0);
    assert_waits_for_the_other_two(cluster, &image);
}

#[test]
fn a_node_that_is_rolled_back_without_a_reboot_knows_it() {
    let (mut cluster, image) = write_on_three();
    cluster.kill(&[0, 1, 2]);
    roll_back_in_place(&cluster, 0);
    cluster.revive(&[0]);
    assert!(cluster.log(0).contains("older than what the last process had synced"));
    cluster.kill(&[0]);
    assert_waits_for_the_other_two(cluster, &image);
}

#[test]
fn any_number_of_restarts_needs_no_answer_from_a_dead_host() {
    let mut cluster = Cluster::start(5);
    let image = cluster.fill("vm", MIB);
    cluster.destroy(&[3, 4]);
    cluster.kill(&[0, 1, 2]);
    // Each of these starts ends before it has told any other node of itself.
    for _ in 0..40 {
        cluster.revive(&[0]);
        cluster.kill(&[0]);
    }
    cluster.revive(&[0, 1, 2]);
    let mut client = eventually("the disk to open", || cluster.try_connect(0, "vm"));
    assert_same(&client.read_all(), &image, "vm");
}

#[test]
fn after_a_power_cut_one_command_gives_up_the_hosts_that_never_return() {
    let mut cluster = Cluster::start(5);
    let image = cluster.fill("vm", MIB);
    cluster.cut_power(&cluster.all());
    cluster.revive(&[2, 3, 4]);
    let names_them = |problem: &serde_json::Value| problem.as_str().unwrap().contains("member remove n0 n1");
    cluster.await_status("advice", |status| status["problems"].as_array().unwrap().iter().any(names_them));
    cluster.run("member remove n0 n1 --yes");
    cluster.assert_heals(&[("vm", &image)]);
}

/// The last host's snapshot is the later one. It has objects of disks, and at positions, that nobody else knows of.
#[test]
fn snapshots_of_volumes_that_were_made_in_turn_bring_back_nothing_undone() {
    const SLOTS: usize = 8;
    let save = |cluster: &Cluster, disk: &str, offsets: &[usize]| {
        let mut client = eventually("the disk to open", || cluster.try_connect(0, disk));
        let mut image = Image::zeros(SLOTS * OBJECT);
        for offset in offsets {
            (0..SLOTS).for_each(|slot| image.scribble(&mut client, slot * OBJECT + offset, BLOCK));
        }
        image
    };
    let create =
        |cluster: &Cluster, disk: &str| cluster.run(&format!("disk create {disk} --size {}", SLOTS * OBJECT));
    let names = |prefix: &'static str| (0..8).map(move |nth| format!("{prefix}{nth}"));
    let mut cluster = Cluster::start(8);
    let mut at_first = BTreeMap::from_iter(names("new").map(|disk| (disk, Image::zeros(SLOTS * OBJECT))));
    for disk in names("old") {
        create(&cluster, &disk);
        at_first.insert(disk.clone(), save(&cluster, &disk, &[0]));
    }
    cluster.await_checkpoints();
    let (all, earlier) = (cluster.all(), Vec::from_iter(0..7));
    cluster.freeze(&all);
    earlier.iter().for_each(|node| drop(cluster.shell(&format!("cp -a n{node} n{node}.old"))));
    earlier.iter().for_each(|&node| cluster.back_up_anchor(node));
    cluster.thaw(&all);
    names("secret").for_each(|disk| drop(create(&cluster, &disk)));
    names("old").chain(names("secret")).for_each(|disk| drop(save(&cluster, &disk, &[0; 5])));
    cluster.await_checkpoints();

    let (kept_by_last, others): (Vec<_>, Vec<_>) =
        names("old").partition(|it| cluster.keepers(it).contains(&7));
    cluster.cut_power(&all);
    earlier.iter().for_each(|&node| roll_back_in_place(&cluster, node));
    cluster.revive(&all);
    names("new").for_each(|disk| drop(create(&cluster, &disk)));
    // Until each log has passed every position that was undone.
    let offsets = [&[0][..], &[BLOCK; 8]].concat();
    let mut saved = Vec::new();
    // Those that need no operator come first, while nothing has told the cluster of the restore.
    for disks in [Vec::from_iter(others.into_iter().chain(names("new"))), kept_by_last.clone()] {
        for disk in disks {
            if kept_by_last.contains(&disk) {
                open_as_of_the_earlier_snapshots(&cluster, &disk);
            }
            let found = eventually("the disk to open", || cluster.try_connect(0, &disk)).read_all();
            assert_same(&found, &at_first[&disk], &disk);
            saved.push((save(&cluster, &disk, &offsets), disk));
        }
        cluster.await_checkpoints();
        saved.iter().for_each(|(image, disk)| cluster.assert_holds(7, disk, image));
    }
}

/// A log is forked if only the last host has its checkpoint, and no node has that one's data.
fn open_as_of_the_earlier_snapshots(cluster: &Cluster, disk: &str) {
    eventually("the disk to open", || {
        let status = cluster.run("status");
        if status["stranded"].to_string().contains(disk)
            && status["problems"].to_string().contains("two histories: one on n7,")
        {
            cluster.try_run("cluster accept-loss --keep n0,n1,n2,n3,n4,n5,n6 --yes");
        }
        cluster.try_connect(0, disk)
    });
}
