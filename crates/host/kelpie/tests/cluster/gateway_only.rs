//! A node that only serves guests, from its first start to a change of its role.

use std::fs;

use crate::harness::{Cluster, Load, MIB, until};

const GATEWAY: usize = 4;

#[test]
fn a_gateway_only_node_serves_a_guest_and_is_no_part_of_any_sum() {
    let mut cluster = Cluster::start(GATEWAY);
    let image = cluster.fill("vm", 16 * MIB);
    cluster.plan_node();
    fs::write(cluster.path("gateway.toml"), "gateway-only = true").unwrap();
    cluster.set_flag(GATEWAY, "config", cluster.path("gateway.toml").display());
    cluster.revive(&[GATEWAY]);
    cluster.await_ok();

    let load = Load::start(cluster.connect_reserved(GATEWAY, "vm"), image);
    cluster.kill(&[0]);
    load.await_progress();
    cluster.revive(&[0]);
    let image = load.finish();
    cluster.await_ok();
    let own = cluster.status_of(GATEWAY);
    assert!(own["gateway_only"] == true && own["objects"] == 0 && own["free_bytes"] == 0, "{own}");
    assert!(!cluster.voters().contains(&GATEWAY) && !cluster.keepers("vm").contains(&GATEWAY));
    assert_eq!(cluster.run("df")["hosts"], GATEWAY);
    let metric = |name| cluster.metric(GATEWAY, name);
    assert_eq!(["gateway_only", "gateways_up", "objects", "logs"].map(metric), [1, 1, 0, 0]);
    let (api, secret) = (cluster.flag(0, "api"), cluster.flag(0, "secret-file"));
    let words = |command| cluster.shell(&format!("$KELPIE {command} --api {api} --secret-file {secret}"));
    assert!(words("status").stdout.contains("Gateways  1 up, 0 down, 0 out"));
    assert!(words("member list").stdout.contains("up,gateway-only"));

    cluster.kill(&[GATEWAY]);
    cluster.await_state(GATEWAY, "down");
    cluster.await_status("health without the gateway", |status| status["health"] == "ok");
    until("no alert", || cluster.metric(1, "degraded"), |&degraded| degraded == 0);
    cluster.run("disk detach vm --node n4 --if-down");
    cluster.assert_holds(1, "vm", &image);

    cluster.unset_flag(GATEWAY, "config");
    let refusal = cluster.refused_start(GATEWAY);
    assert!(refusal.contains("a folder keeps its role"), "{refusal}");
    cluster.run("member remove n4");
    fs::remove_dir_all(cluster.data(GATEWAY)).unwrap();
    cluster.revive(&[GATEWAY]);
    cluster.assert_heals(&[("vm", &image)]);
    assert_eq!(cluster.status_of(GATEWAY)["gateway_only"], false);
}
