//! Clones, rollbacks and deletes, and the space that comes back from them.

use std::fs;

use serde_json::json;

use crate::harness::*;

/// Waits until the holders have three copies of this much data, and little else.
#[track_caller]
fn await_space(cluster: &Cluster, data: usize) {
    let wanted = 3 * data..3 * data + MIB;
    until(
        &format!("{wanted:?} bytes to be used"),
        || cluster.total("used_bytes"),
        |used| wanted.contains(used),
    );
}

#[track_caller]
fn await_no_objects(cluster: &Cluster) {
    until("every object to be freed", || cluster.total("objects"), |&objects| objects == 0);
}

#[test]
fn clones_are_independent_and_the_tree_says_what_they_share() {
    let cluster = Cluster::start(6);
    let mut base = cluster.fill("base", 8 * MIB);
    cluster.via(1, "snapshot create base@gold");
    let (gold, mut child) = (base.clone(), base.clone());
    cluster.via(2, "disk clone base@gold child");
    cluster.via(3, "disk clone base@gold twin");
    base.scribble(&mut cluster.connect(0, "base"), 0, 5 * MIB);
    child.scribble(&mut cluster.connect(1, "child"), 3 * MIB, 2 * MIB);
    cluster.via(4, "snapshot create child@later");
    cluster.via(5, "disk clone child@later grandchild");

    let tree = cluster.run("disk tree");
    let clones = &tree[0]["snapshots"][0]["clones"];
    let row = |disk: &serde_json::Value| json!([disk["name"], disk["own"], disk["shared"]]);
    assert_eq!(row(&tree[0]), json!(["base", 8 * MIB, 0]));
    assert_eq!(row(&clones[0]), json!(["child", 2 * MIB, 6 * MIB]));
    assert_eq!(row(&clones[0]["snapshots"][0]["clones"][0]), json!(["grandchild", 0, 8 * MIB]));
    assert_eq!(row(&clones[1]), json!(["twin", 0, 8 * MIB]));
    await_space(&cluster, (8 + 5 + 2) * MIB);

    cluster.run("disk export base@gold gold");
    assert_same(&fs::read(cluster.path("gold")).unwrap(), &gold, "the exported snapshot");
    cluster.assert_heals(&[("base", &base), ("twin", &gold), ("child", &child), ("grandchild", &child)]);
}

#[test]
fn rollback_goes_back_and_forth_and_frees_what_it_discards() {
    let cluster = Cluster::start(6);
    let first = cluster.fill("vm", 8 * MIB);
    cluster.run("snapshot create vm@first");
    let mut second = first.clone();
    second.scribble(&mut cluster.connect(1, "vm"), 3 * MIB, 2 * MIB);
    second.trim(&mut cluster.connect(1, "vm"), 0, MIB);
    cluster.run("snapshot create vm@second");
    cluster.run("snapshot create vm@unchanged");
    assert_eq!(cluster.names("snapshot list vm"), ["first", "second", "unchanged"]);

    for (snapshot, image) in [("first", &first), ("unchanged", &second), ("first", &first)] {
        cluster.connect(2, "vm").write(SECTOR, &pattern(6 * MIB)).unwrap();
        cluster.via(3, &format!("snapshot rollback vm@{snapshot}"));
        cluster.assert_holds(2, "vm", image);
    }
    await_space(&cluster, (8 + 2) * MIB);
    cluster.assert_heals(&[("vm", &first), ("vm@first", &first), ("vm@second", &second)]);
}

#[test]
fn a_busy_clone_is_flattened_and_then_needs_nothing_of_its_parent() {
    let cluster = Cluster::start(6);
    let image = cluster.fill("base", 16 * MIB);
    cluster.run("snapshot create base@gold");
    cluster.run("disk clone base@gold vm");
    let load = Load::start(cluster.connect(1, "vm"), image);
    cluster.via(2, "disk flatten vm");
    let shown = cluster.run("disk show vm");
    assert!(shown["parent"].is_null() && shown["shared"] == 0, "{shown}");
    cluster.run("disk delete base --with-snapshots");
    let image = load.finish();
    await_space(&cluster, 16 * MIB);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn deleting_a_chain_of_clones_in_any_order_harms_no_relative_and_leaves_nothing() {
    const DEPTH: usize = 12;
    let cluster = Cluster::start(6);
    let mut disks = vec![("d0".to_owned(), cluster.fill("d0", MIB))];
    for depth in 1..DEPTH {
        let (name, (parent, mut image)) = (format!("d{depth}"), disks[depth - 1].clone());
        cluster.run(&format!("snapshot create {parent}@s"));
        cluster.run(&format!("disk clone {parent}@s {name}"));
        image.scribble(&mut cluster.connect(depth % 6, &name), depth * 99 * SECTOR, 120 * SECTOR);
        disks.push((name, image));
    }
    cluster.run("snapshot delete d3@s");
    fastrand::Rng::with_seed(3).shuffle(&mut disks);
    while let Some((name, _)) = disks.pop() {
        cluster.run(&format!("disk delete {name} --with-snapshots"));
        // This frees at once whatever the cluster thinks is no longer needed.
        cluster.run("check --repair");
        disks.iter().for_each(|(name, image)| cluster.assert_holds(disks.len() % 6, name, image));
    }
    await_no_objects(&cluster);
}

#[test]
fn space_comes_back_after_overwrites_trims_and_snapshot_deletes() {
    let cluster = Cluster::start(6);
    let mut image = cluster.fill("vm", 16 * MIB);
    let mut client = cluster.connect(1, "vm");
    let mut snapshots = Vec::new();
    for round in 0..4 {
        cluster.run(&format!("snapshot create vm@{round}"));
        snapshots.push(image.clone());
        image.scribble(&mut client, 3 * MIB, 2 * MIB);
    }
    await_space(&cluster, (16 + 4 * 2) * MIB);
    for round in [1, 3, 0] {
        cluster.run(&format!("snapshot delete vm@{round}"));
    }
    await_space(&cluster, (16 + 2) * MIB);

    image.trim(&mut client, 6 * MIB, 10 * MIB);
    assert_eq!(cluster.run("disk show vm")["allocated"], 6 * MIB);
    cluster.assert_holds(2, "vm@2", &snapshots[2]);
    cluster.run("snapshot delete vm@2");
    await_space(&cluster, 6 * MIB);
    drop(client);
    cluster.assert_heals(&[("vm", &image)]);
    assert_eq!(cluster.run("check")["leaked"], 0);
}

#[test]
fn a_node_that_was_away_frees_what_was_deleted_meanwhile() {
    let mut cluster = Cluster::start(5);
    let mut kept = cluster.fill("kept", 16 * MIB);
    cluster.fill("gone", 32 * MIB);
    cluster.run("snapshot create kept@gone");
    kept.scribble(&mut cluster.connect(0, "kept"), 0, 8 * MIB);
    cluster.await_checkpoints();
    let away = cluster.holders("kept", 0)[0];
    cluster.kill(&[away]);
    cluster.run("disk delete gone");
    cluster.run("snapshot delete kept@gone");
    kept.trim(&mut cluster.connect(cluster.other_than(&[]), "kept"), 10 * MIB, 6 * MIB);
    cluster.await_checkpoints();

    cluster.revive(&[away]);
    await_space(&cluster, 10 * MIB);
    cluster.assert_heals(&[("kept", &kept)]);
    assert_eq!(cluster.run("check")["leaked"], 0);
}

#[test]
fn a_name_can_be_used_again_but_its_id_and_data_never_are() {
    let cluster = Cluster::start(5);
    let mut ids = Vec::new();
    for node in cluster.all() {
        cluster.via(node, "disk create vm --size 1M");
        let id = cluster.run("disk show vm")["id"].clone();
        assert!(!ids.contains(&id));
        ids.push(id);
        let mut client = cluster.connect(0, "vm");
        assert_same(&client.read(0, BLOCK).unwrap(), &[0; BLOCK], "a new disk");
        client.write(0, &pattern(BLOCK)).unwrap();
        drop(client);
        cluster.await_checkpoints();
        cluster.via(node, "disk delete vm");
    }
    await_no_objects(&cluster);
}

#[test]
fn clones_of_one_image_share_the_gateways_cache() {
    let cluster = Cluster::start(5);
    let image = cluster.fill("base", MIB);
    cluster.run("snapshot create base@gold");
    let cached_after = ["a", "b"].map(|clone| {
        cluster.run(&format!("disk clone base@gold {clone}"));
        let mut client = cluster.connect(1, clone);
        for offset in (0..MIB).step_by(BLOCK) {
            assert_same(&client.read(offset, BLOCK).unwrap(), &image[offset..][..BLOCK], clone);
        }
        (cluster.metric(1, "cache_hits_total"), cluster.metric(1, "cached_bytes"))
    });
    let [(hits, bytes), (more_hits, more_bytes)] = cached_after;
    assert!(more_hits - hits >= MIB / BLOCK && more_bytes < bytes + MIB / 2, "{cached_after:?}");
}
