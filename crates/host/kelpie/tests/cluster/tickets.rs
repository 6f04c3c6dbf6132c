//! No command changes anything with a ticket that is late or made up, whoever sends it.

use kelpie_stub_node::Caller;
use serde_json::{Value, json};

use crate::access::{issue, with_token};
use crate::harness::*;

/// With the cluster's secret.
pub fn caller(cluster: &Cluster, node: usize) -> Caller {
    Caller::new(cluster.flag(node, "api"), &std::fs::read(cluster.path("secret")).unwrap())
}

fn ticket(operator: &Caller, name: &str) -> Value {
    serde_json::from_str(&operator.call("POST", &format!("/v1/disks/{name}/ticket"), "").1).unwrap()
}

/// Each is a role that may send it, a path and a command. The disk is migrating from n0 to n1.
fn commands() -> Vec<(&'static str, &'static str, Value)> {
    let on_disk = [
        json!({"resize": {"size": 2 << 20}}),
        json!({"set_limits": {"limits": {"iops": 5, "burst_seconds": 1}}}),
        json!({"label": {"labels": {"late": "yes"}}}),
        json!({"rename": {"to": "shop-z"}}),
        json!({"protect": {"on": true}}),
        json!({"create_snapshot": {"snapshot": "t"}}),
        json!({"delete_snapshot": {"snapshot": "s"}}),
        json!({"delete_own_snapshot": {"snapshot": "s"}}),
        json!({"rollback": {"snapshot": "s"}}),
        json!({"delete": {"with_snapshots": true}}),
        json!({"force_delete": {"with_snapshots": true}}),
        json!({"trash": {"seconds": 3600, "snapshots": "delete"}}),
        json!("delete_keeping_snapshots"),
        json!("undelete"),
        json!("reconnect"),
        json!("flatten"),
    ];
    let on_reservation = [
        json!({"attach": {"node": "n1", "owner": "vm"}}),
        json!({"follow": {"node": "n1", "owner": "vm"}}),
        json!({"migrate": {"to": "n1", "managed": true}}),
        json!({"detach": {"node": "n1", "force": true}}),
        json!({"detach_if_down": {"node": "n1"}}),
    ];
    let on_device = [json!({"map": {"node": "n1"}}), json!({"unmap": {"node": "n1"}})];
    (on_disk.map(|it| ("disk-manager", "commands", it)).into_iter())
        .chain(on_reservation.map(|it| ("vm-host", "reservation", it)))
        .chain(on_device.map(|it| ("mapper", "device", it)))
        .collect()
}

/// Bugs 4325 and 4326.
#[test]
fn every_command_is_refused_with_a_ticket_from_before_a_rename_from_the_future_or_for_another_disk() {
    let cluster = Cluster::start(3);
    let operator = caller(&cluster, 1);
    let create = |name: &str| {
        cluster.run(&format!("disk create {name} --size 1M"));
        cluster.run(&format!("snapshot create {name}@s"));
        cluster.attach(name, 0, "--owner vm");
        cluster.run(&format!("disk migrate {name} --to n1 --managed"));
    };
    create("shop-a");
    let late = ticket(&operator, "shop-a");
    cluster.run("disk rename shop-a bank-a");
    create("shop-a");
    let (fresh, others) = (ticket(&operator, "shop-a"), ticket(&operator, "bank-a"));
    let edited = |field: &str, value: Value| {
        let mut ticket = fresh.clone();
        ticket[field] = value;
        ticket
    };
    let mut disguised = others.clone();
    disguised["name_checksum"] = fresh["name_checksum"].clone();
    let mut tickets = vec![late, others, disguised];
    for count in ["disk_seen", "catalog_seen"] {
        tickets.extend([fresh[count].as_u64().unwrap() + 1, u64::MAX].map(|it| edited(count, it.into())));
    }
    // Any record of a command, even of its refusal, would raise a count.
    let counts = || {
        ["shop-a", "bank-a"]
            .map(|name| ticket(&operator, name))
            .map(|it| ["disk", "disk_seen", "catalog_seen"].map(|field| it[field].clone()))
    };
    let before = counts();

    let mut callers = vec![("any", caller(&cluster, 1))];
    for (role, node) in [("disk-manager", ""), ("vm-host", "--node n1"), ("mapper", "")] {
        for (kind, prefix) in [("all", ""), ("shop", "--prefix shop-")] {
            let token = issue(&cluster, &format!("{role}-{kind} --role {role} {node} {prefix}"));
            callers.push((role, operator.with_token(&token)));
        }
    }
    for (role, path, command) in commands() {
        for (_, caller) in callers.iter().filter(|(its, _)| ["any", role].contains(its)) {
            for ticket in &tickets {
                let body = json!({"command": command, "ticket": ticket}).to_string();
                let (_, reply) = caller.call("POST", &format!("/v1/disks/shop-a/{path}"), &body);
                let is_for_its_ticket =
                    ["superseded", "no_such_disk", "wrong_ticket"].iter().any(|it| reply.contains(it));
                assert!(is_for_its_ticket, "{body}: {reply}");
            }
        }
    }
    for ticket in &tickets {
        let body = json!({"snapshots": [{"disk": "shop-a", "snapshot": "t", "ticket": ticket}]}).to_string();
        assert_eq!(operator.call("POST", "/v1/snapshots", &body).0 / 100, 4, "{body}");
    }
    assert_eq!(counts(), before);
}

/// Bug 4326. A program answers `superseded` with a new ticket, which would be the new disk's.
#[test]
fn a_late_delete_is_not_told_to_try_again_once_its_name_is_another_disks() {
    let cluster = Cluster::start(3);
    let operator = caller(&cluster, 1);
    cluster.run("disk create a --size 1M");
    for first in ["delete a", "delete a --trash 1d", "rename a b"] {
        let late =
            json!({"command": {"delete": {"with_snapshots": false}}, "ticket": ticket(&operator, "a")});
        cluster.run(&format!("disk {first}"));
        cluster.run("disk create a --size 1M");
        let (_, reply) = operator.call("POST", "/v1/disks/a/commands", &late.to_string());
        assert!(reply.contains("no_such_disk"), "after {first}: {reply}");
    }
}

/// Bug 4329.
#[test]
fn a_vm_host_is_not_told_the_export_of_a_device_at_its_node() {
    let cluster = Cluster::start(3);
    let token = issue(&cluster, "n1 --role vm-host");
    cluster.run("disk create a --size 1M");
    // As `disk map` does.
    cluster.attach("a", 1, "--owner device:x");
    for line in [
        "attach a --node n1 --owner device:x",
        "attach a --node n1 --owner device:x --follow",
        "migrate a --to n1",
    ] {
        with_token(&cluster, 1, &token, &format!("disk {line}")).exits(1).says("not allowed");
    }
}
