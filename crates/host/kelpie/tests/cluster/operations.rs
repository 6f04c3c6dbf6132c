//! An operator's ordinary day, with guests running.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::harness::*;

#[test]
fn a_node_is_drained_and_removed_under_load() {
    let mut cluster = Cluster::start(6);
    let image = cluster.fill("vm", 32 * MIB);
    let leaving = cluster.holders("vm", 0)[0];
    let load = Load::start(cluster.connect(cluster.other_than(&[leaving]), "vm"), image);
    cluster.try_run(&format!("member remove n{leaving}")).exits(1).says("drain it first");

    cluster.run(&format!("member drain n{leaving}"));
    assert_eq!((cluster.metric(leaving, "objects"), cluster.metric(leaving, "logs")), (0, 0));
    cluster.stop(leaving);
    // Nothing has to be re-copied, because nothing was left on it.
    cluster.run("check");
    cluster.run(&format!("member remove n{leaving}"));
    assert_eq!(cluster.names("member list").len(), 5);
    cluster.assert_heals(&[("vm", &load.finish())]);
    assert!(cluster.refused_start(leaving).contains("was removed"));
}

#[test]
fn a_drain_that_would_leave_two_copies_is_refused() {
    let cluster = Cluster::start(3);
    cluster.try_run("member drain n1").exits(1).says("at risk");
    assert_eq!(cluster.status_of(1)["draining"], false);
}

#[test]
fn a_node_in_maintenance_does_not_go_out() {
    let mut cluster = Cluster::start_impatient(7);
    let image = cluster.fill("vm", 16 * MIB);
    cluster.run("member maintenance n5");
    cluster.stop(5);
    cluster.await_state(5, "down");
    // A node that fails later is the clock: once it is out, the first would have been too.
    cluster.kill(&[6]);
    cluster.await_state(6, "out");
    assert_eq!(cluster.status_of(5)["state"], "down");
    cluster.run("member maintenance n5 off");
    cluster.await_state(5, "out");
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn every_node_is_restarted_in_turn_under_load() {
    let mut cluster = Cluster::start(6);
    let image = cluster.fill("vm", 16 * MIB);
    let mut load = Load::start(cluster.connect(5, "vm"), image);
    for node in cluster.all() {
        if node == 5 {
            let image = load.finish();
            load = Load::start(cluster.connect(0, "vm"), image);
        }
        cluster.stop(node);
        load.await_progress();
        cluster.revive(&[node]);
        cluster.await_ok();
    }
    cluster.assert_heals(&[("vm", &load.finish())]);
}

#[test]
fn a_disk_grows_while_it_is_in_use() {
    let cluster = Cluster::start(5);
    let small = cluster.fill("vm", 5 * MIB + SECTOR);
    cluster.run("snapshot create vm@small");
    let export = cluster.export(1, "vm");
    let load = Load::start(cluster.connect(1, &export), small.clone());
    cluster.via(2, "disk resize vm --size 16M");
    assert_eq!(cluster.run("disk list")[0]["size"], 16 * MIB);
    let mut image = load.finish();

    // NBD can't announce a new size, so it takes a new connection to see it.
    let (mut second, tail) = (cluster.connect(1, &export), pattern(MIB));
    second.write(15 * MIB, &tail).unwrap();
    drop(second);
    image.0.resize(15 * MIB, 0);
    image.0.extend(tail);
    cluster.assert_heals(&[("vm", &image), ("vm@small", &small)]);
}

#[test]
fn limits_hold_a_running_disk_back_and_follow_it_to_another_gateway() {
    let cluster = Cluster::start(5);
    cluster.run("disk create vm --size 4M");
    // A slow machine can only make this take longer, so it can't fail for being slow.
    let assert_held_back = |client: &mut nbd::Client, requests: usize, length: usize| {
        let began = Instant::now();
        (0..requests).for_each(|_| _ = client.read(0, length).unwrap());
        assert!(
            began.elapsed() > Duration::from_secs(1),
            "three seconds' allowance took {:?}",
            began.elapsed()
        );
    };
    let mut client = cluster.connect(0, "vm");
    cluster.via(1, "disk limit vm --iops 20");
    assert_held_back(&mut client, 60, BLOCK);
    cluster.via(1, "disk limit vm --iops 0 --bandwidth 1M");
    drop(client);
    assert_held_back(&mut cluster.connect(2, "vm"), 12, MIB / 4);

    cluster.run("disk limit vm --clear");
    let limits = &cluster.run("disk show vm")["limits"];
    assert_eq!((&limits["iops"], &limits["bytes_per_second"]), (&json!(null), &json!(null)));
}

#[test]
fn promtool_accepts_the_metrics_and_they_count_what_happened() {
    let cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    cluster.assert_holds(1, "vm", &image);
    for node in cluster.all() {
        fs::write(cluster.path("metrics"), cluster.metrics(node)).unwrap();
        cluster.shell("promtool check metrics < metrics");
        assert_eq!(cluster.metric(node, "nodes_up"), 3);
        assert!(
            cluster.metric(node, "data_used_bytes") > MIB && cluster.metric(node, "data_free_bytes") > MIB
        );
    }
    assert_eq!(cluster.metric(0, "guest_written_bytes_total"), MIB);
    assert_eq!(cluster.metric(1, "guest_read_bytes_total"), MIB);
    assert_eq!(cluster.total("guest_errors_total"), 0);
}

#[test]
fn the_dashboard_shows_a_running_cluster_in_a_browser() {
    let cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    let load = Load::start(cluster.connect(1, "vm"), image);
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../http-api/tests/dashboard.mjs");
    cluster
        .shell(&format!("$KELPIE dashboard-key --secret-file secret --api {} > key", cluster.flag(0, "api")));
    cluster.shell(&format!("node '{script}' {} key picture.png dark 1", cluster.flag(0, "api")));
    load.finish();
}

#[test]
fn the_dashboard_stays_true_and_usable_when_things_go_wrong() {
    let mut cluster = Cluster::start(4);
    cluster.run("disk create Web.Prod_1 --size 1M");
    let token = cluster.run("token create watcher --role viewer")["token"].as_str().unwrap().to_owned();
    cluster.kill(&[3]);
    cluster.await_state(3, "down");
    let (script, api) = (
        concat!(env!("CARGO_MANIFEST_DIR"), "/../http-api/tests/dashboard-troubles.mjs"),
        cluster.flag(0, "api"),
    );
    cluster.shell(&format!("KELPIE_TOKEN={token} $KELPIE dashboard-key --api {api} > key"));
    cluster.shell(&format!("KELPIE_API={api} KELPIE_SECRET_FILE=secret node '{script}' {api} key"));
}

#[test]
fn the_secret_is_in_no_log_folder_or_answer() {
    let mut cluster = Cluster::plan(3, &[]);
    cluster.environment.push(("KELPIE_LOG", "trace"));
    let mut cluster = cluster.launch();
    cluster.shell("$KELPIE secret > wrong && head -c 1M /dev/urandom > image");
    let mut answers = cluster.metrics(0);
    for line in ["disk import image vm", "status", "member list", "check", "status --secret-file wrong"] {
        let outcome = cluster.try_run(line);
        answers += &(outcome.stdout + &outcome.stderr);
    }
    fs::write(cluster.path("answers"), answers).unwrap();
    let stranger = cluster.plan_node();
    cluster.set_flag(stranger, "secret-file", cluster.path("wrong").display());
    cluster.refused_start(stranger);
    cluster.stop(2);

    assert!(cluster.log(0).contains("serving"));
    let found = cluster.shell("grep -rlF -f secret -f wrong . | sort").stdout;
    assert_eq!(found, "./secret\n./wrong\n");
}

#[test]
fn a_stopping_node_answers_what_the_limits_hold_back_instead_of_waiting_for_them() {
    // More than the limit allows in the 30 s for which a stopping node waits.
    const READS: usize = 60;
    let mut cluster = Cluster::start(3);
    cluster.run("disk create vm --size 4M");
    cluster.run("disk limit vm --iops 1");
    let mut client = cluster.connect(0, "vm");
    (0..READS).for_each(|_| client.send(nbd::Command::Read, 0, SECTOR, &[]).unwrap());
    // The node has taken in all that were sent before one that it answers.
    client.send(nbd::Command::Unknown, 0, SECTOR, &[]).unwrap();
    let early = std::iter::from_fn(|| client.receive().ok()).count();
    cluster.ask_to_stop(0);
    let late = std::iter::from_fn(|| client.receive().ok()).count();
    assert_eq!(early + late, READS);
    assert_eq!(cluster.await_exit(0).code(), Some(0));
}
