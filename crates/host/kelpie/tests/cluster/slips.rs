//! An operator's slip destroys nothing: commands say what is at stake, and `status` says what is unsafe.

use std::fs;

use serde_json::{Value, json};

use crate::harness::*;

fn named(nodes: &[usize]) -> String {
    nodes.iter().map(|node| format!("n{node}")).collect::<Vec<_>>().join(" ")
}

/// The disks in one list of the stakes, each by its name if it has one, or else by its id.
fn disks(list: &Value) -> Vec<Value> {
    let disks = list.as_array().unwrap().iter();
    disks.map(|disk| if disk["name"].is_null() { &disk["id"] } else { &disk["name"] }).cloned().collect()
}

#[test]
fn removing_the_last_copies_needs_yes_and_their_folders_can_bring_them_back() {
    let mut cluster = Cluster::start(7);
    // Three voters can't be removed at once, whatever they hold: that takes `accept-loss`.
    let image = loop {
        let (image, voters) = (cluster.fill("vm", MIB), cluster.voters());
        if cluster.holders("vm", 0).iter().any(|holder| !voters.contains(holder)) {
            break image;
        }
        cluster.run("disk delete vm");
    };
    let (holders, id) = (cluster.holders("vm", 0), cluster.run("disk show vm")["id"].clone());
    cluster.kill(&holders);

    let remove = format!("member remove {}", named(&holders));
    let stakes = cluster.try_run(&remove).exits(1).says("--yes").json();
    let harmed = disks(&stakes["last_copies"]);
    assert!(harmed == [json!("vm")] || harmed == [id], "{stakes}");
    // One at a time is no safer, since the other two may never return.
    cluster.try_run(&format!("member remove n{}", holders[0])).exits(1).says("--yes");
    assert_eq!(cluster.names("member list").len(), 7);

    cluster.run(&format!("{remove} --yes"));
    cluster.run("cluster accept-loss --yes");
    cluster.await_status("the loss to show", |status| status["problems"].to_string().contains("in: vm;"));
    let refusal = cluster.refused_start(holders[0]);
    assert!(refusal.contains("--rejoin") && !refusal.contains("empty"), "{refusal}");

    // This one has yet to hear that it was removed.
    cluster.rejoin(holders[1]);
    cluster.assert_heals(&[("vm", &image)]);
    cluster.rejoin(holders[0]);
    cluster.assert_heals(&[("vm", &image)]);
    cluster.await_three_copies_and_no_more();
}

#[test]
fn a_node_that_hears_of_its_removal_only_once_it_serves_still_rejoins() {
    let mut cluster = Cluster::start(5);
    let image = cluster.fill("vm", MIB);
    let node = cluster.holders("vm", 0)[0];
    cluster.kill(&[node]);
    cluster.await_state(node, "down");
    cluster.run(&format!("member remove n{node}"));
    cluster.await_ok();

    let others = cluster.awake();
    cluster.freeze(&others);
    cluster.rejoin(node);
    cluster.thaw(&others);
    cluster.await_status("it to rejoin", |status| status["nodes"].as_array().is_some_and(|it| it.len() == 5));
    cluster.assert_heals(&[("vm", &image)]);

    // The flag is still on, and mustn't bring back a node that is retired.
    cluster.run(&format!("member drain n{node}"));
    cluster.run(&format!("member remove n{node}"));
    assert_eq!(cluster.await_exit(node).code(), Some(0));
}

#[test]
fn a_folder_whose_identity_is_damaged_rejoins_with_its_objects() {
    let mut cluster = Cluster::start(5);
    let image = cluster.fill("vm", MIB);
    let node = cluster.holders("vm", 0)[0];
    cluster.stop(node);
    cluster.files(node, "member").iter().for_each(|file| fs::write(file, pattern(BLOCK)).unwrap());
    let refusal = cluster.refused_start(node);
    assert!(refusal.contains("--rejoin") && !refusal.contains("empty"), "{refusal}");
    cluster.rejoin(node);
    cluster.assert_heals(&[("vm", &image)]);
    assert_eq!(cluster.status_of(node)["bytes_copied"], 0);
}

#[test]
fn removing_two_dead_nodes_loses_nothing_and_needs_no_yes() {
    let mut cluster = Cluster::start(7);
    let image = cluster.fill("vm", MIB);
    let dead = cluster.holders("vm", 0)[..2].to_vec();
    cluster.destroy(&dead);
    dead.iter().for_each(|&node| _ = cluster.await_state(node, "down"));
    cluster.run(&format!("member remove {}", named(&dead)));
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_drained_node_that_is_removed_while_it_runs_hands_over_and_stops() {
    let mut cluster = Cluster::start(6);
    let images: Vec<_> = (0..4).map(|disk| cluster.fill(&format!("vm{disk}"), MIB)).collect();
    // The founder is the catalog's writer.
    cluster.via(1, "member drain n0");
    cluster.via(1, "member remove n0");
    for (disk, image) in images.iter().enumerate() {
        cluster.assert_holds(1 + disk, &format!("vm{disk}"), image);
    }
    assert_eq!(cluster.await_exit(0).code(), Some(0));
    cluster.assert_heals(&[("vm0", &images[0])]);
}

#[test]
fn a_drained_node_with_a_vm_names_its_disk_and_is_removed_only_with_yes() {
    [false, true].into_iter().for_each(remove_a_drained_node_with_a_vm);
}

fn remove_a_drained_node_with_a_vm(is_reserved: bool) {
    let mut cluster = Cluster::start(6);
    cluster.run("disk create vm --size 1M");
    let mut client = if is_reserved { cluster.connect_reserved(5, "vm") } else { cluster.connect(5, "vm") };
    let mut image = Image::zeros(MIB);
    let drained = cluster.run("member drain n5");
    assert_eq!(disks(&drained["in_use"]), ["vm"]);
    assert!(!drained.to_string().contains("has no copies left"), "{drained}");

    let stakes = cluster.try_run("member remove n5").exits(1).says("--yes").json();
    assert_eq!((disks(&stakes["in_use"]), disks(&stakes["last_copies"])), (vec![json!("vm")], vec![]));
    (0..2).for_each(|_| image.scribble(&mut client, 0, MIB));

    cluster.run("member remove n5 --yes");
    assert_eq!(cluster.await_exit(5).code(), Some(0));
    if is_reserved {
        cluster.release("vm", 5);
    }
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_reservation_is_named_even_with_no_client_and_its_node_stopped() {
    let mut cluster = Cluster::start(6);
    cluster.run("disk create vm --size 1M");
    cluster.run("disk attach vm --node n5");
    assert_eq!(disks(&cluster.run("member drain n5")["in_use"]), ["vm"]);
    cluster.stop(5);
    let stakes = cluster.try_run("member remove n5").exits(1).says("--yes").json();
    assert_eq!(disks(&stakes["in_use"]), ["vm"]);

    cluster.run("member remove n5 --yes");
    cluster.run("disk detach vm --node n5 --force");
    cluster.assert_holds(0, "vm", &Image::zeros(MIB));
}

#[test]
fn two_racks_are_warned_of_until_there_is_a_third() {
    let mut cluster = Cluster::plan(6, &[]);
    cluster.all().into_iter().for_each(|node| cluster.set_flag(node, "rack", ["east", "west"][node % 2]));
    let mut cluster = cluster.launch();
    let warnings = cluster.run("status")["warnings"].to_string();
    assert!(warnings.contains("rack east") && warnings.contains("rack west"), "{warnings}");
    assert_eq!(cluster.metric(0, "critical_racks"), 2);

    let third = cluster.plan_node();
    cluster.set_flag(third, "rack", "north");
    cluster.revive(&[third]);
    // This machine's own drive may be nearly full.
    let warnings_of = |status: &serde_json::Value| -> Vec<String> {
        let all = status["warnings"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        all.filter(|it| !it.starts_with("the file system of")).map(String::from).collect()
    };
    let warnings = warnings_of(&cluster.await_ok());
    // On a busy machine, a node may rightly be called short of CPU or slow for a while.
    let is_timing = |it: &str| ["short of CPU", "has a slow drive"].iter().any(|words| it.contains(words));
    assert!(warnings.iter().all(|it| is_timing(it)), "{warnings:?}");
    assert_eq!(cluster.metric(third, "critical_racks"), 0);
    cluster.await_status("every warning to go", |status| warnings_of(status).is_empty());
}

#[test]
fn health_is_not_ok_after_three_holders_lose_their_objects_but_keep_their_identities() {
    let mut cluster = Cluster::start(5);
    cluster.fill("vm", MIB);
    let holders = cluster.holders("vm", 0);
    cluster.kill(&holders);
    for file in holders.iter().flat_map(|&node| cluster.files(node, "store")) {
        fs::remove_file(file).unwrap();
    }
    cluster.revive(&holders);
    cluster.await_status("the loss to show", |status| {
        assert_ne!(status["health"], "ok");
        status["problems"].to_string().contains("in: vm;")
    });
}

/// Bug 621.
#[test]
fn a_bare_accept_loss_cannot_take_effect_after_its_repeat_was_refused() {
    let mut cluster = Cluster::start(5);
    let token = crate::access::issue(&cluster, "operator --role administrator");
    cluster.shell("$KELPIE certificate --secret-file secret >ca.pem");
    cluster.stop(4);
    let ticket = number(&cluster.await_state(4, "down")["epoch"]);
    cluster.revive(&[4]);
    cluster.await_ok();
    cluster.try_run("cluster accept-loss --yes").exits(1);
    cluster.stop(4);
    cluster.await_state(4, "down");
    let first_attempt = cluster.try_shell(&format!(
        r#"curl -sSf --noproxy '*' --cacert ca.pem --oauth2-bearer {token} -H Content-Type:application/json \
           -d '{{"accept_loss":{{"lost":["n4"]}}}}' 'https://{}/v1/cluster/commands?epoch={ticket}'"#,
        cluster.flag(0, "api")
    ));
    assert!(!first_attempt.stderr.is_empty(), "the first attempt took effect");
}
