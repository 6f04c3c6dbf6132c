//! Rolling restarts. The test is the service manager: the operator's command only leaves it a note.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::harness::*;

/// Runs `kelpie cluster restart` through n0, and carries out the restarts that it asks for.
fn restart_all(cluster: &mut Cluster, flags: &[&str]) -> Value {
    let mut command = Command::new(env!("CARGO_BIN_EXE_kelpie"));
    command.args([
        "--json",
        "--secret-file",
        "secret",
        "--api",
        cluster.flag(0, "api"),
        "cluster",
        "restart",
    ]);
    command.args(flags).args(["--timeout", "3m", "--", "touch", "restart-{node}"]);
    let mut child = command.current_dir(cluster.path("")).stdout(Stdio::piped()).spawn().unwrap();
    eventually("the restarts to end", || {
        let is_asked = |node: &usize| fs::remove_file(cluster.path(&format!("restart-n{node}"))).is_ok();
        let asked: Vec<_> = cluster.all().into_iter().filter(is_asked).collect();
        asked.iter().for_each(|&node| cluster.stop(node));
        cluster.revive(&asked);
        child.try_wait().unwrap().ok_or("it is running")
    });
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success());
    serde_json::from_slice(&output.stdout).unwrap()
}

fn column(cluster: &Cluster, name: &str) -> Vec<Value> {
    cluster.run("member list").as_array().unwrap().iter().map(|node| node[name].clone()).collect()
}

#[test]
fn one_host_restarts_first_and_then_whole_racks_and_a_guest_gets_no_error() {
    let mut cluster = Cluster::plan(7, &[]);
    for (node, rack) in "aabbccd".chars().enumerate() {
        cluster.set_flag(node, "rack", rack);
    }
    let mut cluster = cluster.launch();
    let image = cluster.fill("vm", 8 * MIB);
    let (guest, lives) = (Load::start(cluster.connect(6, "vm"), image), column(&cluster, "life"));

    let report = restart_all(&mut cluster, &["--rack=a", "--rack=b", "--rack=c"]);
    assert_eq!(report["batches"], json!([["n0"], ["n1"], ["n2", "n3"], ["n4", "n5"]]));
    let restarted = lives.iter().zip(column(&cluster, "life")).map(|(before, now)| *before != now);
    assert_eq!(Vec::from_iter(restarted), [true, true, true, true, true, true, false]);
    assert_eq!(column(&cluster, "maintenance"), [false; 7]);
    assert_eq!(column(&cluster, "version"), [env!("CARGO_PKG_VERSION"); 7]);
    cluster.run("cluster upgrade");
    cluster.assert_heals(&[("vm", &guest.finish())]);
}

#[test]
fn a_restart_that_fails_stops_the_rest_and_leaves_nobody_in_maintenance() {
    let mut cluster = Cluster::start(5);
    let failed = cluster.try_run("cluster restart -- sh -c 'echo {host} >>asked; false'");
    failed.exits(3).says("n0 >>asked; false` failed");
    assert_eq!(column(&cluster, "maintenance"), [false; 5]);
    cluster.try_run("cluster restart -- true").exits(2).says("{host}");
    cluster.try_run("cluster restart --rack z -- true {host}").exits(1).says("no node is in rack z");
    let done = cluster.run(&format!("cluster restart --to {} -- false {{host}}", env!("CARGO_PKG_VERSION")));
    assert_eq!(done["batches"], json!([]));

    cluster.kill(&[4]);
    cluster
        .try_run("cluster restart --timeout 3s -- sh -c 'echo {host} >>asked'")
        .exits(1)
        .says("gave up waiting");
    assert_eq!(fs::read_to_string(cluster.path("asked")).unwrap(), "n0\n");
}

#[test]
fn three_hosts_restart_only_if_their_disks_may_pause() {
    let mut cluster = Cluster::start(3);
    cluster.try_run("cluster restart -- false {host}").exits(1).says("--pause-disks");
    assert_eq!(restart_all(&mut cluster, &["--pause-disks"])["batches"], json!([["n0"], ["n1"], ["n2"]]));
}

#[test]
fn a_node_that_somebody_else_has_in_maintenance_is_restarted_only_once_that_has_ended() {
    let mut cluster = Cluster::plan(4, &[]);
    cluster.set_flag(1, "rack", "a");
    let mut cluster = cluster.launch();
    cluster.run("member maintenance n1");
    cluster.await_ok();
    cluster.try_run("cluster restart --rack a --timeout 5s -- touch asked-{node}");
    assert!(!cluster.path("asked-n1").exists(), "it was restarted under another's maintenance");
    cluster.run("member maintenance n1 off");
    assert_eq!(restart_all(&mut cluster, &["--rack=a"])["batches"], json!([["n1"]]));
}
