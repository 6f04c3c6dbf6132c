//! A snapshot is one moment of a busy disk, and stays so.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use crate::harness::nbd::{Client, Failure};
use crate::harness::*;

/// The numbered writer goes round and round these cells, changing slot at every write.
const SLOTS: usize = 24;
const CELLS: usize = SLOTS * 4;

fn place(write: usize) -> usize {
    write % SLOTS * OBJECT + write % CELLS / SLOTS * BLOCK
}

fn numbered(write: usize) -> Vec<u8> {
    (write as u64 + 1).to_le_bytes().repeat(BLOCK / 8)
}

/// How many writes the export shows. Panics unless it shows exactly the first so many.
#[track_caller]
fn prefix_length(mut export: Client) -> usize {
    let cells: Vec<_> = (0..CELLS).map(|cell| export.read(place(cell), BLOCK).unwrap()).collect();
    let length = cells.iter().map(|cell| u64::from_le_bytes(*cell.first_chunk().unwrap())).max().unwrap();
    for (cell, found) in cells.iter().enumerate() {
        let last = (cell..length as usize).step_by(CELLS).next_back();
        let expected = last.map_or(vec![0; BLOCK], numbered);
        assert_same(found, &expected, &format!("cell {cell}, after {length} writes,"));
    }
    length as usize
}

#[test]
fn snapshots_through_other_nodes_are_exact_prefixes_of_unflushed_writes() {
    const SNAPSHOTS_PER_NODE: usize = 5;
    let mut cluster = Cluster::start(6);
    cluster.run(&format!("disk create vm --size {}", SLOTS * OBJECT));
    let (answered, stop) = (AtomicUsize::new(0), AtomicBool::new(false));
    let mut client = cluster.connect_reserved(0, "vm");

    let write = || -> Result<(), Failure> {
        while !stop.load(SeqCst) {
            let write = answered.load(SeqCst);
            client.write(place(write), &numbered(write))?;
            answered.store(write + 1, SeqCst);
            thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    };
    let take_snapshots = |node: usize| {
        let mut random = fastrand::Rng::with_seed(node as u64);
        let take = |count| {
            thread::sleep(Duration::from_millis(random.u64(..400)));
            let (name, before) = (format!("vm@n{node}-{count}"), answered.load(SeqCst));
            cluster.via(node, &format!("snapshot create {name}"));
            // One more write may be under way.
            let after = answered.load(SeqCst) + 1;
            let length = prefix_length(cluster.connect(node, &name));
            assert!(
                (before..=after).contains(&length),
                "{name} has {length} writes, not {before} to {after}"
            );
            (name, length)
        };
        (0..SNAPSHOTS_PER_NODE).map(take).collect::<Vec<_>>()
    };
    let taken: Vec<_> = thread::scope(|scope| {
        let writer = scope.spawn(write);
        let takers = [1, 2, 3].map(|node| scope.spawn(move || take_snapshots(node)));
        let taken = takers.map(|taker| taker.join());
        stop.store(true, SeqCst);
        writer.join().unwrap().unwrap();
        taken.into_iter().flat_map(Result::unwrap).collect()
    });
    let newest = taken.iter().map(|(_, length)| *length).max().unwrap();
    assert!(newest > CELLS, "nothing was overwritten");

    cluster.kill(&[0]);
    cluster.release("vm", 0);
    assert!(prefix_length(cluster.connect(4, "vm")) >= newest);
    assert_eq!(cluster.names("snapshot list vm").len(), taken.len());
    for (name, length) in &taken {
        assert_eq!(prefix_length(cluster.connect(5, name)), *length, "{name} has changed");
    }
}

/// One holder has missed writes. A snapshot, copy-on-write and that holder's recovery then all run while
/// the gateway has newer data that is dirty. Reads go through the stale holder, which prefers its own copy.
fn stale_holder_and_dirty_gateway(mut cluster: Cluster) -> Result<(), String> {
    cluster.run("disk create vm --size 4M");
    let holders = cluster.holders("vm", 0);
    let (stale, gateway) = (holders[0], cluster.other_than(&holders));
    let (mut client, mut image) = (cluster.connect_reserved(gateway, "vm"), Image::zeros(OBJECT));
    image.scribble(&mut client, 0, OBJECT);
    cluster.await_checkpoints();

    cluster.run("recovery pause");
    cluster.kill(&[stale]);
    cluster.await_state(stale, "down");
    image.scribble(&mut client, 0, 3 * MIB);
    cluster.await_checkpoints();
    cluster.revive(&[stale]);
    cluster.await_state(stale, "up");

    image.scribble(&mut client, 0, 2 * MIB);
    cluster.via(holders[1], "snapshot create vm@then");
    let snapshot = image.clone();
    image.scribble(&mut client, SECTOR, MIB);
    compare(&cluster.connect(stale, "vm@then").read_all(), &snapshot, "the snapshot, before recovery,")?;

    let load = Load::start(client, image);
    cluster.run("recovery resume");
    cluster.await_ok();
    let mut image = load.finish();
    let mut client = cluster.connect_reserved(gateway, "vm");
    image.scribble(&mut client, MIB, MIB);
    client.flush().unwrap();
    compare(&client.read_all(), &image, "the disk, before its gateway died,")?;

    cluster.kill(&[gateway]);
    cluster.release("vm", gateway);
    compare(&cluster.connect(stale, "vm").read_all(), &image, "the disk, after its gateway died,")?;
    cluster.revive(&[gateway]);
    cluster.assert_heals(&[("vm", &image), ("vm@then", &snapshot)]);
    Ok(())
}

#[test]
fn no_old_block_comes_back_through_snapshot_copy_on_write_or_recovery() {
    stale_holder_and_dirty_gateway(Cluster::start(7)).unwrap();
}

#[test]
fn a_holder_that_ignores_versions_is_caught() {
    let mut cluster = Cluster::plan(7, &[]);
    cluster.environment.push(("KELPIE_SABOTAGE", "IgnoreVersion"));
    let complaint = stale_holder_and_dirty_gateway(cluster.launch()).unwrap_err();
    assert!(complaint.contains("other data"), "{complaint}");
}

#[test]
fn a_first_write_after_a_snapshot_or_a_clone_costs_a_block_and_not_an_object() {
    let cluster = Cluster::start(6);
    let base = cluster.fill("vm", OBJECT);
    cluster.run("snapshot create vm@then");
    cluster.run("disk clone vm@then clone");
    for disk in ["vm", "clone"] {
        let before = ["peer_sent_bytes_total", "used_bytes"].map(|cost| (cost, cluster.total(cost)));
        let mut image = base.clone();
        image.scribble(&mut cluster.connect(1, disk), MIB, BLOCK);
        cluster.await_checkpoints();
        for (cost, before) in before {
            let growth = cluster.total(cost).saturating_sub(before);
            assert!(growth < MIB, "{cost} grew by {growth} for one block of {disk}");
        }
        cluster.assert_holds(2, disk, &image);
    }
    cluster.assert_holds(2, "vm@then", &base);
}

#[test]
fn of_racing_creates_of_one_name_exactly_one_wins() {
    let cluster = &Cluster::start(6);
    for line in ["disk create vm --size 1M", "snapshot create vm@then", "disk clone vm@then clone"] {
        let mut codes = thread::scope(|scope| {
            let racers = [0, 1, 2, 3, 4, 5].map(|node| scope.spawn(move || cluster.try_via(node, line)));
            racers.map(|racer| racer.join().unwrap().code)
        });
        codes.sort();
        assert_eq!(codes, [0, 1, 1, 1, 1, 1].map(Some), "{line}");
    }
    assert_eq!(cluster.names("disk list"), ["clone", "vm"]);
    let snapshots = || cluster.run("snapshot list vm");
    until("the losers' holds to go", snapshots, |list| list[0]["clones"] == 1 && list[1].is_null());
}
