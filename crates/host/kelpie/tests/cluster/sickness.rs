//! Nodes that answer heartbeats but can't store data.

use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::network::in_namespaces;
use crate::harness::{Cluster, Load, MIB};

/// The founder, which is a voter and owns the catalog's shards.
const SICK: usize = 0;
const WELL: usize = 1;
/// Several times what a node needs to be marked up again.
const WATCH: Duration = Duration::from_secs(15);

/// Waits for a status that is `wanted`. No healthy node may be down meanwhile.
fn await_status(cluster: &Cluster, what: &str, wanted: impl Fn(&Value) -> bool) -> Value {
    crate::harness::eventually(what, || {
        let status = cluster.via(WELL, "status");
        assert!(
            status["nodes"].as_array().unwrap()[WELL..].iter().all(|node| node["state"] == "up"),
            "{status}"
        );
        if wanted(&status) { Ok(status) } else { Err(status.to_string()) }
    })
}

/// Under a guest's load, the node goes out for its `cause`, is repaired, stays out, and returns once cured.
fn is_repaired(cluster: &Cluster, cause: &str, strike: impl FnOnce(), cure: impl FnOnce()) {
    let image = cluster.fill("vm", 16 * MIB);
    let load = Load::start(cluster.connect(WELL, "vm"), image);
    strike();
    let is_out = |status: &Value| status["nodes"][SICK]["state"] == "out";
    let status = await_status(cluster, "repair", |status| is_out(status) && status["health"] == "ok");
    assert!(status["warnings"].to_string().contains(cause), "{status}");
    let began = Instant::now();
    await_status(cluster, "time to pass", |status| {
        assert!(is_out(status), "it came back while still sick: {status}");
        began.elapsed() > WATCH
    });
    let image = load.finish();
    cluster.via(WELL, "check");
    cluster.via(WELL, "disk create later --size 1M");
    cure();
    cluster.assert_heals(&[("vm", &image)]);
}

fn is_repaired_when_it_drops(hook: &str, rule: &str) {
    in_namespaces(|| {
        let mut cluster = Cluster::plan(5, &[("repair-after", "3s")]);
        cluster.bridge();
        let cluster = cluster.launch();
        let (strike, cure) = (|| cluster.drop_packets(SICK, hook, rule), || cluster.drop_no_packets(SICK));
        is_repaired(&cluster, "data doesn't get through", strike, cure);
    });
}

#[test]
fn a_node_that_cannot_be_called_is_repaired() {
    is_repaired_when_it_drops("input", "tcp dport 7000");
}

#[test]
fn a_node_that_cannot_call_is_repaired() {
    is_repaired_when_it_drops("output", "tcp dport 7000");
}

#[test]
fn a_node_that_receives_no_large_packets_is_repaired() {
    is_repaired_when_it_drops("input", "meta length gt 1400");
}

#[test]
fn a_node_that_sends_no_large_packets_is_repaired() {
    is_repaired_when_it_drops("output", "meta length gt 1400");
}

/// Thaws a file system however the test ends, since a process that waits for it can't be killed.
struct Freezer<'a>(&'a Cluster, String);

impl Drop for Freezer<'_> {
    fn drop(&mut self) {
        self.0.try_shell(&format!("fsfreeze --unfreeze {}", self.1));
    }
}

#[test]
fn a_node_whose_drive_is_frozen_is_repaired() {
    // The node gets a file system in a mount namespace of its own, which vanishes with it.
    let mut cluster = Cluster::plan(5, &[("repair-after", "3s")]);
    let (image, data) =
        (cluster.path("drive").display().to_string(), cluster.data(SICK).display().to_string());
    let mount = format!("mount -o loop {image} {data}");
    let make = format!("mkdir {data} && truncate -s 1G {image} && mkfs.ext4 -q {image}");
    if cluster.try_shell(&format!("{make} && unshare --mount {mount}")).code != Some(0) {
        return eprintln!("SKIPPED: only root can mount a file system that can be frozen");
    }
    let script = format!(r#"{{ [ "$DATA" != {data} ] || {mount}; }} && exec "$@""#);
    cluster.wrapper = ["unshare", "--mount", "sh", "-c", &script, "sh"].map(String::from).into();
    let cluster = cluster.launch();
    let mounted = format!("/proc/{}/root{data}", cluster.pid(SICK));
    // Anything else would be the machine's own file system.
    cluster.shell(&format!("[ $(stat -c %d {mounted}) != $(stat -c %d {data}) ]"));
    let freezer = Freezer(&cluster, mounted.clone());
    let strike = || drop(cluster.shell(&format!("fsfreeze --freeze {mounted}")));
    is_repaired(&cluster, "drive has stalled", strike, || drop(freezer));
}
