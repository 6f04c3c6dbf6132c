//! Nodes that come back: soon, with nothing, with old data, or somewhere else.

use crate::harness::*;

/// Kills the other holders of the disk's first object, so that only this node's copy can be read.
#[track_caller]
fn assert_has_own_copy(cluster: &mut Cluster, node: usize, image: &Image) {
    let mut others = cluster.holders("vm", 0);
    others.retain(|&holder| holder != node);
    assert_eq!(others.len(), 2, "n{node} is no longer a holder");
    cluster.kill(&others);
    cluster.assert_holds(node, "vm", image);
}

#[test]
fn a_node_that_is_soon_back_gets_only_what_it_missed() {
    const SLOTS: usize = 16;
    const MISSED_PER_SLOT: usize = 16 * BLOCK;
    let mut cluster = Cluster::start(7);
    let mut image = cluster.fill("vm", SLOTS * OBJECT);
    let node = cluster.holders("vm", 0)[0];
    let held = (0..SLOTS).filter(|slot| cluster.holders("vm", slot * OBJECT).contains(&node)).count();

    cluster.kill(&[node]);
    cluster.await_state(node, "down");
    let mut client = cluster.connect(cluster.other_than(&[]), "vm");
    (0..SLOTS).for_each(|slot| image.scribble(&mut client, slot * OBJECT + MIB, MISSED_PER_SLOT));
    drop(client);
    cluster.await_checkpoints();
    cluster.revive(&[node]);
    cluster.await_ok();

    let (missed, copied) = (held * MISSED_PER_SLOT, number(&cluster.status_of(node)["bytes_copied"]));
    assert!(
        (missed..=3 * missed + 4 * BLOCK).contains(&copied),
        "it missed {missed} bytes, and got {copied}"
    );
    let everywhere = cluster.total("recovery_copied_bytes_total");
    assert!(everywhere < OBJECT, "{everywhere} bytes were copied in all");
    cluster.assert_heals(&[("vm", &image)]);
    assert_has_own_copy(&mut cluster, node, &image);
}

#[test]
fn every_holder_in_turn_can_return_with_an_empty_folder() {
    let mut cluster = Cluster::start(7);
    let image = cluster.fill("vm", 16 * MIB);
    let holders = cluster.holders("vm", 0);
    let load = Load::start(cluster.connect(cluster.other_than(&holders), "vm"), image);
    for &node in &holders {
        cluster.destroy(&[node]);
        cluster.revive(&[node]);
        cluster.await_ok();
    }
    let image = load.finish();
    assert_eq!(cluster.names("member list").len(), 7);
    cluster.assert_heals(&[("vm", &image)]);
    assert_has_own_copy(&mut cluster, holders[0], &image);
}

/// Two nodes are put back to a copy of their folders from before a write, a snapshot, a create and a delete.
fn roll_back_two(choose: fn(&Cluster) -> Vec<usize>) -> (Cluster, usize, Image) {
    let mut cluster = Cluster::start(7);
    let mut image = cluster.fill("vm", 16 * MIB);
    cluster.run("disk create deleted --size 1M");
    let pair = choose(&cluster)[..2].to_vec();
    cluster.freeze(&pair);
    pair.iter().for_each(|node| _ = cluster.shell(&format!("cp -a n{node} n{node}.old")));
    pair.iter().for_each(|&node| cluster.back_up_anchor(node));
    cluster.thaw(&pair);

    let mut client = cluster.connect(cluster.other_than(&pair), "vm");
    image.scribble(&mut client, MIB, 14 * MIB);
    cluster.run("snapshot create vm@since");
    let snapshot = image.clone();
    cluster.run("disk create created --size 1M");
    cluster.run("disk delete deleted");
    image.scribble(&mut client, 0, 2 * MIB);
    drop(client);

    cluster.destroy(&pair);
    pair.iter().for_each(|node| _ = cluster.shell(&format!("mv n{node}.old n{node}")));
    pair.iter().for_each(|&node| cluster.restore_anchor(node));
    cluster.revive(&pair);
    for &node in &pair {
        cluster.assert_holds(node, "vm", &image);
        cluster.try_via(node, "disk show deleted").exits(1).says("no such disk");
        cluster.via(node, "disk show created");
    }
    cluster.assert_heals(&[("vm", &image), ("vm@since", &snapshot)]);
    (cluster, pair[0], image)
}

#[test]
fn holders_with_older_folders_bring_nothing_old_back() {
    let (mut cluster, node, image) = roll_back_two(|cluster| cluster.holders("vm", 0));
    assert_has_own_copy(&mut cluster, node, &image);
}

#[test]
fn keepers_with_older_folders_bring_nothing_old_back() {
    roll_back_two(|cluster| cluster.keepers("vm"));
}

#[test]
fn voters_with_older_folders_bring_nothing_old_back() {
    roll_back_two(Cluster::voters);
}

#[test]
fn a_node_keeps_its_data_at_a_new_address() {
    let mut cluster = Cluster::start(6);
    let image = cluster.fill("vm", 16 * MIB);
    let node = cluster.holders("vm", 0)[0];
    cluster.stop(node);
    cluster.readdress(node);
    cluster.revive(&[node]);
    cluster.await_ok();
    let status = cluster.status_of(node);
    assert_eq!(status["address"], cluster.flag(node, "listen"));
    assert_eq!(status["bytes_copied"], 0);
    assert_has_own_copy(&mut cluster, node, &image);
}

#[test]
fn a_whole_cluster_can_move_to_new_addresses() {
    let mut cluster = Cluster::start(6);
    let image = cluster.fill("vm", 8 * MIB);
    cluster.kill(&cluster.all());
    cluster.all().into_iter().for_each(|node| cluster.readdress(node));
    cluster.revive(&cluster.all());
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_node_that_was_out_comes_back_up_and_the_stand_in_copies_go() {
    let mut cluster = Cluster::start_impatient(6);
    let mut image = cluster.fill("vm", 16 * MIB);
    let node = cluster.holders("vm", 0)[0];
    cluster.kill(&[node]);
    cluster.await_state(node, "out");
    image.scribble(&mut cluster.connect(cluster.other_than(&[]), "vm"), MIB, 8 * MIB);
    cluster.assert_heals(&[("vm", &image)]);

    cluster.revive(&[node]);
    cluster.assert_heals(&[("vm", &image)]);
    cluster.await_three_copies_and_no_more();
    assert_has_own_copy(&mut cluster, node, &image);
}

#[test]
fn reads_are_fresh_while_recovery_is_paused() {
    let mut cluster = Cluster::start(6);
    let mut image = cluster.fill("vm", 8 * MIB);
    let node = cluster.holders("vm", 0)[0];
    cluster.run("recovery pause");
    cluster.kill(&[node]);
    image.scribble(&mut cluster.connect(cluster.other_than(&[]), "vm"), 0, 8 * MIB);
    cluster.await_checkpoints();
    cluster.revive(&[node]);
    cluster.await_state(node, "up");

    let image = Load::start(cluster.connect(node, "vm"), image).finish();
    cluster.assert_holds(node, "vm", &image);
    let status = cluster.run("status");
    assert!(status["health"] == "degraded" && status["problems"].to_string().contains("paused"), "{status}");
    cluster.run("recovery resume");
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_copy_from_before_the_folder_was_emptied_starts_with_the_same_command_line() {
    let mut cluster = Cluster::start(6);
    let mut image = cluster.fill("vm", 8 * MIB);
    let node = cluster.holders("vm", 0)[0];
    cluster.kill(&[node]);
    cluster.shell(&format!("mv n{node} old"));
    cluster.revive(&[node]);
    image.scribble(&mut cluster.connect(node, "vm"), 0, MIB);
    cluster.await_ok();

    cluster.destroy(&[node]);
    cluster.shell(&format!("mv old n{node}"));
    cluster.revive(&[node]);
    assert!(cluster.log(node).contains("rejoins as a new one"), "a folder that was replaced counts again");
    cluster.assert_heals(&[("vm", &image)]);
    assert_has_own_copy(&mut cluster, node, &image);
}

#[test]
fn a_replaced_node_that_wakes_stops_and_comes_back_only_as_a_new_one() {
    let mut cluster = Cluster::start(6);
    let image = cluster.fill("vm", 8 * MIB);
    cluster.freeze(&[5]);
    cluster.await_state(5, "down");
    let successor = cluster.plan_node();
    cluster.set_flag(successor, "name", "n5");
    cluster.revive(&[successor]);
    // The name is there for the taking.
    cluster.stop(successor);
    cluster.await_state(5, "down");

    cluster.thaw(&[5]);
    assert_eq!(cluster.await_exit(5).code(), Some(0));
    assert!(cluster.refused_start(5).contains("--rejoin"));
    cluster.revive(&[successor]);
    cluster.set_flag(5, "name", "n6");
    cluster.rejoin(5);
    assert_eq!(cluster.names("member list").len(), 7);
    cluster.assert_heals(&[("vm", &image)]);
}
