//! Drives that flip bits, lose files or fill up.

use std::collections::HashSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use crate::harness::nbd::ENOSPC;
use crate::harness::*;

/// Flips a bit in each of these blocks, wherever the node has stored them.
#[track_caller]
fn flip_bits(cluster: &Cluster, node: usize, blocks: &[u8]) {
    let mut wanted: HashSet<_> = blocks.chunks(BLOCK).collect();
    for path in cluster.files(node, "store-data-") {
        let (contents, file) = (fs::read(&path).unwrap(), File::options().write(true).open(&path).unwrap());
        for (page, bytes) in contents.chunks(BLOCK).enumerate() {
            if let Some(&block) = wanted.iter().find(|&&block| block == bytes) {
                file.write_all_at(&[bytes[100] ^ 4], (page * BLOCK + 100) as u64).unwrap();
                wanted.remove(block);
            }
        }
        file.sync_all().unwrap();
    }
    assert!(wanted.is_empty(), "n{node} lacks {} of the blocks", wanted.len());
}

/// A disk of one object, and its holders. The scrubber is paused, or it might find damage first.
fn one_object(nodes: usize) -> (Cluster, Image, Vec<usize>) {
    let cluster = Cluster::start(nodes);
    cluster.run("scrub pause");
    let image = cluster.fill("vm", OBJECT);
    let holders = cluster.holders("vm", 0);
    (cluster, image, holders)
}

#[test]
fn check_finds_flipped_bits_and_repair_mends_them() {
    let (mut cluster, image, holders) = one_object(5);
    cluster.run("check");
    flip_bits(&cluster, holders[0], &image[MIB..][..3 * BLOCK]);
    let report = cluster.try_run("check").exits(1).says("--repair").json();
    assert_eq!((number(&report["degraded"]), number(&report["lost"])), (1, 0));
    assert!(report["findings"][0].as_str().unwrap().contains(&format!("n{}", holders[0])), "{report}");

    cluster.run("check --repair");
    cluster.run("check");
    cluster.kill(&holders[1..]);
    cluster.assert_holds(holders[0], "vm", &image);
}

#[test]
fn reads_are_right_when_every_copy_is_damaged_somewhere() {
    let (cluster, image, holders) = one_object(3);
    // Each of three blocks is left with one good copy, on a different node.
    for (block, spared) in holders.iter().enumerate() {
        for holder in holders.iter().filter(|&holder| holder != spared) {
            flip_bits(&cluster, *holder, &image[block * BLOCK..][..BLOCK]);
        }
    }
    holders.iter().for_each(|&holder| cluster.assert_holds(holder, "vm", &image));
    cluster.run("check --repair");
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_block_with_no_good_copy_is_an_error_until_it_is_written_again() {
    let (cluster, mut image, holders) = one_object(3);
    holders.iter().for_each(|&holder| flip_bits(&cluster, holder, &image[..BLOCK]));
    assert_eq!(cluster.try_run("check").exits(1).says("no good copy").json()["lost"], 1);
    let mut client = cluster.connect(1, "vm");
    assert!(client.read(0, BLOCK).is_err());
    assert_same(&client.read(BLOCK, MIB).unwrap(), &image[BLOCK..][..MIB], "the blocks beside it");
    image.scribble(&mut client, 0, BLOCK);
    drop(client);
    cluster.await_checkpoints();
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn the_scrubber_mends_damage_that_nobody_reads() {
    let (mut cluster, image, holders) = one_object(5);
    flip_bits(&cluster, holders[0], &image[..BLOCK]);
    cluster.run("scrub resume");
    until("a repair", || cluster.metric(holders[0], "recovery_copied_bytes_total"), |&copied| copied > 0);
    cluster.await_ok();
    cluster.kill(&holders[1..]);
    cluster.assert_holds(holders[0], "vm", &image);
}

#[test]
fn copies_whose_data_file_has_vanished_are_rebuilt() {
    let (mut cluster, image, holders) = one_object(5);
    cluster.stop(holders[0]);
    cluster.files(holders[0], "store-data-").into_iter().for_each(|file| fs::remove_file(file).unwrap());
    cluster.revive(&[holders[0]]);
    cluster.assert_holds(holders[0], "vm", &image);
    cluster.await_state(holders[0], "up");
    cluster.run("check --repair");
    cluster.await_ok();
    cluster.kill(&holders[1..]);
    cluster.assert_holds(holders[0], "vm", &image);
}

#[test]
fn full_drives_refuse_writes_while_reads_and_deletes_go_on() {
    // Each node gets a small drive in a mount namespace of its own, which vanishes with it.
    let mut cluster = Cluster::plan(3, &[]);
    let unshare = "unshare --user --map-root-user --mount";
    let mount = r#"mkdir -p "$DATA" && mount -t tmpfs -o size=64M drive "$DATA""#;
    if cluster.try_shell(&format!("DATA=probe {unshare} sh -c '{mount}'")).code != Some(0) {
        return eprintln!("SKIPPED: this machine allows no mount namespace, so no drive can be filled");
    }
    cluster.wrapper = unshare.split(' ').map(String::from).collect();
    cluster.wrapper.extend(["sh", "-c", &format!(r#"{mount} && exec "$@""#), "sh"].map(String::from));
    let cluster = cluster.launch();

    let mut kept = cluster.fill("kept", OBJECT);
    cluster.run("disk create hog --size 128M");
    let (mut hog, mut saved) = (cluster.connect(0, "hog"), Vec::new());
    let refusal = loop {
        let data = pattern(MIB);
        match hog.write(saved.len(), &data) {
            Ok(()) => saved.extend(data),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal, ENOSPC);
    assert!((16 * MIB..64 * MIB).contains(&saved.len()), "{} bytes fitted", saved.len());
    let status = cluster.run("status");
    assert!(status["problems"].to_string().contains("out of space"), "{status}");

    for (piece, data) in saved.chunks(MIB).enumerate() {
        assert_same(&hog.read(piece * MIB, MIB).unwrap(), data, "a write that was accepted");
    }
    drop(hog);
    cluster.assert_holds(1, "kept", &kept);
    cluster.run("disk delete hog");
    kept.scribble(&mut cluster.connect(2, "kept"), 0, OBJECT);
    cluster.assert_heals(&[("kept", &kept)]);
}

#[test]
fn status_warns_of_a_file_system_that_other_files_have_nearly_filled() {
    network::in_namespaces(|| {
        let cluster = Cluster::plan(3, &[]);
        cluster.shell("ip link set lo up && mkdir n1 && mount -t tmpfs -o size=256M,mode=700 drive n1");
        let mut cluster = cluster.launch();
        let is_warned =
            |status: &serde_json::Value| status["warnings"].to_string().contains("file system of n1's");
        cluster.shell("fallocate -l $(($(stat -f -c '%a * %S' n1) * 9 / 10)) n1/foreign");
        cluster.await_status("a warning", is_warned);
        cluster.shell("rm n1/foreign");
        cluster.await_status("the warning to go", |status| !is_warned(status));
        // A node that saw its folder go would halt, which counts as a crash.
        cluster.kill(&[1]);
        cluster.shell("umount --lazy n1");
    });
}
