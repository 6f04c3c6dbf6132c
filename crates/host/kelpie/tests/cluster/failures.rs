//! Nodes that crash, freeze or are destroyed, under load.

use crate::harness::*;

#[test]
fn every_flushed_write_survives_repeated_sigkill_of_every_node() {
    let mut cluster = Cluster::start(6);
    let mut through = cluster.fill("through", 8 * MIB);
    cluster.run("disk create back --size 8M");
    let mut back = Image::zeros(8 * MIB);
    for round in 0..3 {
        let mut clients = [cluster.connect(round, "through"), cluster.connect_reserved(round + 1, "back")];
        cluster.run(&format!("disk create made-{round} --size 1M"));
        for offset in (round * SECTOR..7 * MIB).step_by(MIB / 2) {
            through.scribble(&mut clients[0], offset, 9 * SECTOR);
            back.scribble(&mut clients[1], offset, 99 * SECTOR);
        }
        clients[1].flush().unwrap();
        cluster.kill(&cluster.all());
        cluster.revive(&cluster.all());
        cluster.assert_holds(5, "through", &through);
        cluster.release("back", round + 1);
        cluster.assert_holds(5, "back", &back);
    }
    assert_eq!(cluster.names("disk list"), ["back", "made-0", "made-1", "made-2", "through"]);
    cluster.assert_heals(&[("through", &through), ("back", &back)]);
}

/// Right after a flush, destroys two of the nodes that `choose` lists and kills the gateway, all at once.
fn lose_two_and_the_gateway(choose: fn(&Cluster) -> Vec<usize>, checkpointed: bool) {
    let mut cluster = Cluster::start_impatient(7);
    let busy = cluster.fill("busy", 16 * MIB);
    cluster.run("disk create vm --size 16M");
    let doomed = choose(&cluster)[..2].to_vec();
    let gateway = cluster.other_than(&doomed);
    let bystander = cluster.other_than(&[doomed[0], doomed[1], gateway]);

    let (mut client, mut image) = (cluster.connect_reserved(gateway, "vm"), Image::zeros(16 * MIB));
    image.scribble(&mut client, 0, 16 * MIB);
    cluster.await_checkpoints();
    let load = Load::start(cluster.connect(bystander, "busy"), busy);
    image.scribble(&mut client, 0, BLOCK);
    client.flush().unwrap();
    if checkpointed {
        until("a checkpoint", || cluster.metric(gateway, "dirty_bytes"), |&dirty| dirty == 0);
    }
    cluster.freeze(&[doomed[0], doomed[1], gateway]);
    cluster.kill(&[gateway]);
    cluster.destroy(&doomed);
    cluster.revive(&[gateway]);

    cluster.release("vm", gateway);
    cluster.assert_holds(gateway, "vm", &image);
    cluster.await_ok();
    cluster.assert_heals(&[("vm", &image), ("busy", &load.finish())]);
}

#[test]
fn a_flushed_block_survives_two_of_its_keepers_and_its_gateway() {
    lose_two_and_the_gateway(|cluster| cluster.keepers("vm"), false);
}

/// Waits until the busy disk's log is with its gateway, and gives the other four keepers.
fn await_following(cluster: &Cluster, gateway: usize) -> Vec<usize> {
    let has_moved = |keepers: &Vec<usize>| keepers.len() == 5 && keepers.contains(&gateway);
    let mut keepers = until("the log to follow its gateway", || cluster.keepers("vm"), has_moved);
    keepers.retain(|&keeper| keeper != gateway);
    keepers
}

/// The gateway had one of the block's three copies, and the successor has only the homes to go by.
#[test]
fn a_log_that_followed_its_gateway_survives_that_and_another_keeper_and_goes_home() {
    let mut cluster = Cluster::start(8);
    cluster.run("disk create vm --size 16M");
    // Before the disk is filled, since the log follows that gateway too if the filling takes long.
    let (homes, mut image) = (cluster.await_five_keepers("vm"), Image::zeros(16 * MIB));
    image.scribble(&mut cluster.connect(0, "vm"), 0, 16 * MIB);
    cluster.await_checkpoints();
    let gateway = cluster.other_than(&homes);
    let (load, other) =
        (Load::start(cluster.connect(gateway, "vm"), image), await_following(&cluster, gateway)[0]);
    let mut image = load.finish();
    let mut client = cluster.connect(gateway, "vm");
    image.scribble(&mut client, 0, BLOCK);
    cluster.destroy(&[gateway, other]);

    cluster.assert_holds(cluster.other_than(&[]), "vm", &image);
    cluster.revive(&[gateway, other]);
    cluster.assert_heals(&[("vm", &image)]);
    let is_home = |keepers: &Vec<usize>| keepers.iter().all(|keeper| homes.contains(keeper));
    until("the log to go home", || cluster.keepers("vm"), is_home);
}

#[test]
fn a_flushed_block_survives_two_of_its_holders_and_its_gateway() {
    lose_two_and_the_gateway(|cluster| cluster.holders("vm", 0), false);
}

#[test]
fn a_written_back_block_survives_two_of_its_holders_and_its_gateway() {
    lose_two_and_the_gateway(|cluster| cluster.holders("vm", 0), true);
}

#[test]
fn a_guest_sees_no_error_when_a_node_freezes_or_dies() {
    let mut cluster = Cluster::start(7);
    let image = cluster.fill("vm", 32 * MIB);
    let gateway = cluster.other_than(&cluster.keepers("vm"));
    let load = Load::start(cluster.connect(gateway, "vm"), image);
    let keepers = await_following(&cluster, gateway);
    // Appends go to three of the five keepers, so at least one of these three is in use.
    for &victim in &keepers[..3] {
        cluster.freeze(&[victim]);
        load.await_progress();
        assert_eq!(cluster.await_state(victim, "down")["health"], "degraded");
        cluster.thaw(&[victim]);
        cluster.await_ok();

        cluster.kill(&[victim]);
        load.await_progress();
        cluster.revive(&[victim]);
    }
    cluster.assert_heals(&[("vm", &load.finish())]);
}

#[test]
fn writes_and_creates_go_on_while_nodes_die_and_return_without_time_to_recover() {
    let mut cluster = Cluster::start_impatient(7);
    let image = cluster.fill("vm", 32 * MIB);
    let load = Load::start(cluster.connect(0, "vm"), image);
    let victims = [[1, 2], [3, 4], [5, 6], [2, 3], [6, 1]];
    for (round, pair) in victims.iter().enumerate() {
        cluster.kill(pair);
        cluster.run(&format!("disk create made-{round} --size 1M"));
        load.await_progress();
        cluster.revive(pair);
    }
    assert_eq!(cluster.names("disk list").len(), victims.len() + 1);
    cluster.assert_heals(&[("vm", &load.finish())]);
}

#[test]
fn a_read_waits_for_holders_that_are_all_away_and_never_gives_zeros() {
    let mut cluster = Cluster::start_impatient(7);
    let image = cluster.fill("vm", OBJECT);
    let holders = cluster.holders("vm", 0);
    let mut client = cluster.connect(cluster.other_than(&holders), "vm");
    cluster.kill(&holders);
    assert!(client.read(0, MIB).is_err());
    assert_ne!(cluster.run("status")["health"], "ok");

    client.send(nbd::Command::Read, 0, MIB, &[]).unwrap();
    cluster.revive(&holders);
    assert_same(&client.receive().unwrap(), &image[..MIB], "the read that waited");
    drop(client);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn nothing_is_saved_on_fewer_than_three_hosts() {
    let mut cluster = Cluster::plan(4, &[]);
    cluster.set_flag(1, "host", "n0");
    let mut cluster = cluster.launch();
    let mut image = cluster.fill("vm", MIB);
    let mut client = cluster.connect(0, "vm");

    // Three nodes are left, but on two hosts.
    cluster.kill(&[3]);
    assert!(client.write(0, &pattern(BLOCK)).is_err());
    assert_eq!(cluster.run("status")["health"], "unavailable");
    cluster.revive(&[3]);
    image.scribble(&mut client, 0, BLOCK);
    drop(client);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_write_whose_third_copy_went_to_a_stand_in_survives_its_other_two_holders() {
    let mut cluster = Cluster::start(9);
    let mut image = cluster.fill("vm", MIB);
    let homes = cluster.holders("vm", 0);
    let gateway = cluster.other_than(&homes);
    // So that logs can move away from each node that is lost, and the object can't.
    cluster.run("recovery pause");
    cluster.destroy(&homes[..1]);
    cluster.await_state(homes[0], "down");
    image.scribble(&mut cluster.connect(gateway, "vm"), BLOCK, 2 * BLOCK);
    cluster.await_checkpoints();
    for &home in &homes[1..] {
        cluster.destroy(&[home]);
        cluster.await_state(home, "down");
        until("logs to move", || cluster.total("logs_unsettled"), |&unsettled| unsettled == 0);
    }

    let mut client = cluster.connect(cluster.other_than(&[gateway]), "vm");
    assert_same(&client.read(BLOCK, 2 * BLOCK).unwrap(), &image[BLOCK..3 * BLOCK], "the stand-in's blocks");
    assert!(client.read(0, BLOCK).is_err());
    image.scribble(&mut client, 0, BLOCK);
    image.scribble(&mut client, 3 * BLOCK, MIB - 3 * BLOCK);
    drop(client);
    cluster.run(&format!("member remove n{} n{} n{} --yes", homes[0], homes[1], homes[2]));
    cluster.run("recovery resume");
    cluster.assert_heals(&[("vm", &image)]);
}
