//! Joining, agreeing on epochs, and doing without that agreement.

use std::collections::BTreeSet;

use crate::harness::*;

#[test]
fn nodes_restarted_in_any_order_agree_on_one_epoch() {
    let mut cluster = Cluster::start(7);
    let mut last = number(&cluster.run("status")["epoch"]);
    for order in [&[0][..], &[2, 0, 1], &[6, 3, 0, 5, 1, 4, 2]] {
        cluster.kill(order);
        order.iter().rev().for_each(|&node| cluster.revive(&[node]));
        cluster.await_ok();
        let view = |node| {
            let status = cluster.via(node, "status");
            (number(&status["epoch"]), status["voters"].to_string())
        };
        let views = until(
            "one view",
            || BTreeSet::from_iter(cluster.all().into_iter().map(view)),
            |views| views.len() == 1,
        );
        let epoch = views.first().unwrap().0;
        assert!(epoch > last, "epoch {epoch} came after {last}");
        last = epoch;
    }
    assert_eq!(cluster.voters().len(), 5);
}

#[test]
fn a_storm_of_new_nodes_reads_old_data_and_takes_its_share() {
    let mut cluster = Cluster::start(3);
    let image = cluster.fill("vm", 48 * MIB);
    let load = Load::start(cluster.connect(0, "vm"), image);
    let newcomers = [(); 6].map(|()| cluster.plan_node());
    cluster.revive(&newcomers);
    cluster.await_ok();
    cluster.assert_heals(&[("vm", &load.finish())]);
    cluster.await_three_copies_and_no_more();
    assert!(newcomers.iter().any(|&node| cluster.metric(node, "objects") > 0));
    assert_eq!((cluster.voters().len(), cluster.keepers("vm").len()), (5, 5));
}

#[test]
fn a_cluster_serves_once_its_third_host_has_joined() {
    let mut cluster = Cluster::plan(1, &[]);
    cluster.found();
    cluster.add_node();
    assert_eq!(cluster.await_state(1, "up")["health"], "unavailable");
    cluster.try_run("disk create vm --size 1M").exits(3).says("too few nodes");
    cluster.add_node();
    cluster.await_ok();
    let image = cluster.fill("vm", MIB);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_stopped_cluster_comes_back_with_one_node_missing_one_emptied_and_one_new() {
    let mut cluster = Cluster::start_impatient(7);
    let image = cluster.fill("vm", 16 * MIB);
    let holders = cluster.holders("vm", 0);
    let (missing, emptied) = (holders[0], holders[1]);
    cluster.freeze(&cluster.all());
    cluster.destroy(&[missing, emptied]);
    let mut rest = cluster.all();
    rest.retain(|&node| node != missing && node != emptied);
    cluster.kill(&rest);

    let newcomer = cluster.plan_node();
    cluster.revive(&[&[newcomer, emptied], &rest[..]].concat());
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_change_of_weight_moves_data_even_if_a_node_dies_midway() {
    let mut cluster = Cluster::start_impatient(7);
    let image = cluster.fill("vm", 64 * MIB);
    let node = cluster.holders("vm", 0)[0];
    let before = cluster.metric(node, "objects");
    cluster.run("recovery pause");
    cluster.stop(node);
    cluster.set_flag(node, "weight", 1);
    cluster.revive(&[node]);
    cluster.await_state(node, "up");
    cluster.run("recovery resume");
    cluster.destroy(&[cluster.other_than(&[node])]);

    cluster.assert_heals(&[("vm", &image)]);
    cluster.await_three_copies_and_no_more();
    assert!(cluster.metric(node, "objects") < before);
}

#[test]
fn disks_are_used_attached_created_and_deleted_while_no_epoch_can_be_agreed() {
    // The first five nodes take the voters' seats, and weigh so little that they keep next to nothing.
    // So freezing three of them halts agreement, and leaves every log its majority.
    let mut cluster = Cluster::plan(5, &[("weight", "1")]).launch();
    let heavy = [(); 5].map(|()| cluster.plan_node());
    heavy.iter().for_each(|&node| cluster.set_flag(node, "weight", 10_000));
    cluster.revive(&heavy);
    cluster.await_ok();
    let image = cluster.fill("old", 8 * MIB);
    let load = Load::start(cluster.connect(heavy[0], "old"), image);

    let mut frozen = cluster.voters();
    frozen.retain(|voter| !heavy.contains(voter));
    frozen.truncate(3);
    assert_eq!(frozen.len(), 3);
    cluster.freeze(&frozen);
    assert_ne!(cluster.try_run("scrub pause").code, Some(0), "agreement isn't halted");
    let epoch = cluster.run("status")["epoch"].clone();

    let old = load.finish();
    cluster.assert_holds(heavy[1], "old", &old);
    let new = cluster.fill("new", 8 * MIB);
    cluster.run("snapshot create new@then");
    cluster.run("disk clone new@then clone");
    cluster.assert_holds(heavy[2], "clone", &new);
    cluster.run("disk delete old");
    assert_eq!(cluster.names("disk list"), ["clone", "new"]);
    assert_eq!(cluster.run("status")["epoch"], epoch);

    cluster.thaw(&frozen);
    cluster.assert_heals(&[("new", &new)]);
}

/// Waits until some node outside `lost` has a checkpoint of the catalog with this disk's name.
/// Until there is one, the name is on just three keepers, and nothing promises that it outlives all three.
fn await_spared_name(cluster: &mut Cluster, disk: &str, lost: &[usize]) {
    // A checkpoint knows a name from its reservation on, so it takes a later disk of the same shard to
    // show that this one's creation is complete there. An id's remainder is its shard.
    let shard = |name: &str| number(&cluster.run(&format!("disk show {name}"))["id"]) % 16;
    let later = (0..).map(|n| format!("later{n}")).find(|name| {
        cluster.run(&format!("disk create {name} --size 1M"));
        shard(name) == shard(disk)
    });
    let later = serde_json::json!(format!("disk {}", later.unwrap()));
    eventually("the name to reach a spared keeper", || {
        cluster.freeze(lost);
        // `status` takes the names of stranded disks from the checkpoints of keepers that answer.
        let status = cluster.await_status("stranded logs", |status| status["health"] == "unavailable");
        // Either way, so that the loss strikes a cluster that is well.
        cluster.thaw(lost);
        cluster.await_ok();
        let stranded = status["stranded"].as_array().unwrap();
        if stranded.contains(&later) { Ok(()) } else { Err(stranded.clone()) }
    });
}

#[test]
fn an_operator_can_accept_the_loss_of_most_voters_and_keepers() {
    // Every object has a copy in each rack, so all survive if one rack is spared.
    let mut cluster = Cluster::plan(7, &[]);
    cluster.all().into_iter().for_each(|node| cluster.set_flag(node, "rack", node % 3));
    let mut cluster = cluster.launch();
    let image = cluster.fill("vm", 16 * MIB);
    // Rack 0 has three nodes. Losing the other two racks takes at least three of any five spread over all.
    let lost: Vec<_> = cluster.all().into_iter().filter(|node| node % 3 != 0).collect();
    await_spared_name(&mut cluster, "vm", &lost);
    let (voters, keepers) = (cluster.voters(), cluster.keepers("vm"));
    let most_of =
        |nodes: &[usize], lost: &[usize]| lost.iter().filter(|node| nodes.contains(node)).count() >= 3;
    assert!(most_of(&voters, &lost) && most_of(&keepers, &lost), "{voters:?} {keepers:?}");
    cluster.destroy(&lost);

    cluster.await_status("stranded logs", |status| status["health"] == "unavailable");
    let stakes = cluster.try_run("cluster accept-loss").exits(1).says("--yes").json();
    assert_eq!(stakes["lost"], serde_json::json!(["n1", "n2", "n4", "n5"]));
    assert!(stakes["stranded"].as_array().unwrap().contains(&"disk vm".into()), "{stakes}");
    assert_eq!(cluster.run("status")["health"], "unavailable");

    cluster.run("cluster accept-loss --yes");
    cluster.assert_heals(&[("vm", &image)]);
    let new = cluster.fill("new", MIB);
    cluster.add_node();
    cluster.assert_heals(&[("vm", &image), ("new", &new)]);
}

/// With most voters gone, no epoch can mark a node up again.
#[test]
fn a_node_that_was_marked_down_and_is_back_is_not_among_the_lost() {
    let mut cluster = Cluster::start(7);
    let voters = cluster.voters();
    let (back, mut lost) = (cluster.other_than(&voters), voters[..3].to_vec());
    lost.sort();
    cluster.kill(&[back]);
    cluster.await_state(back, "down");
    cluster.destroy(&lost);
    cluster.revive(&[back]);
    cluster.await_status("it to report", |status| {
        status["nodes"].to_string().matches("\"reporting\":true").count() == 4
    });

    let names: Vec<_> = lost.iter().map(|node| format!("n{node}")).collect();
    let stakes = cluster.try_run("cluster accept-loss").exits(1).says("--yes").json();
    assert_eq!(stakes["lost"], serde_json::json!(names));
    let too_few = format!("cluster accept-loss {} --yes", names[..2].join(" "));
    cluster.try_run(&too_few).exits(1).says(&format!("{} doesn't answer either", names[2]));
    cluster.run(&format!("cluster accept-loss {} --yes", names.join(" ")));
    let image = cluster.fill("vm", MIB);
    cluster.assert_heals(&[("vm", &image)]);
    assert_eq!(cluster.names("member list").len(), 4);
}
