//! What each kind of token may do. The calls are taken from the API's description, so a new one is covered too.

use std::io::{Read, Write};

use kelpie_http_api::Server;
use kelpie_node_api::{DiskCommand, DiskSummary};
use kelpie_stub_node::{Caller, Pretend};
use serde_json::{Value, json};

const SECRET: &[u8] = b"secret";

fn start() -> (Pretend, Server, Caller) {
    let (node, server, address) = Pretend::serve("127.0.0.1:0", SECRET);
    (node, server, Caller::new(&address, SECRET))
}

#[track_caller]
fn issue(operator: &Caller, wanted: Value) -> Caller {
    let (status, reply) = operator.call("POST", "/v1/tokens", &wanted.to_string());
    assert_eq!(status, 200, "{reply}");
    operator.with_token(serde_json::from_str::<Value>(&reply).unwrap()["token"].as_str().unwrap())
}

/// With a ticket that the operator has taken.
fn command(operator: &Caller, caller: &Caller, disk: &str, path: &str, command: Value) -> u16 {
    let ticket = operator.call("POST", &format!("/v1/disks/{disk}/ticket"), "").1;
    let body = json!({"command": command, "ticket": serde_json::from_str::<Value>(&ticket).unwrap()});
    caller.call("POST", &format!("/v1/disks/{disk}/{path}"), &body.to_string()).0
}

#[test]
fn the_documented_table_is_what_each_role_gets_from_each_call() {
    let (_node, _server, operator) = start();
    let roles = ["viewer", "mapper", "vm-host", "disk-manager", "administrator"];
    let mut callers = vec![operator.with_token("none")];
    callers.extend(roles.map(|role| issue(&operator, json!({"name": role, "role": role}))));
    callers.push(issue(&operator, json!({"name": "other", "role": "disk-manager", "prefix": "other"})));

    let mut table =
        format!("| Call | No token | {} | Another prefix |\n|---|{}\n", roles.join(" | "), ":-:|".repeat(7));
    let description: Value = serde_json::from_str(&kelpie_http_api::openapi()).unwrap();
    for (path, item) in description["paths"].as_object().unwrap() {
        for method in item.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            let cell = |caller: &Caller| match caller.call(&method, &path.replace(['{', '}'], ""), "").0 {
                401 | 403 => " |",
                _ => " yes |",
            };
            table += &format!("| `{method} {path}` |{}\n", String::from_iter(callers.iter().map(cell)));
        }
    }
    let page = include_str!("../../../../docs/access.md");
    assert!(page.contains(&format!("\n{table}\n")), "docs/access.md should have:\n{table}");
}

#[test]
fn a_prefix_hides_other_disks_from_listings_clones_and_spelt_out_paths() {
    let (_node, _server, operator) = start();
    let tenant = issue(&operator, json!({"name": "a", "role": "disk-manager", "prefix": "a-"}));
    let create = json!({"create": {"size": 512}});
    let clone_of = |parent| json!({"clone": {"parent": parent, "snapshot": "s"}});
    assert_eq!(command(&operator, &operator, "b-1", "commands", create.clone()), 200);
    assert_eq!(command(&operator, &tenant, "a-1", "commands", create.clone()), 200);
    assert_eq!(command(&operator, &tenant, "a", "commands", create), 403);
    assert_eq!(command(&operator, &tenant, "a-2", "commands", clone_of("b-1")), 403);
    assert_eq!(command(&operator, &tenant, "a-2", "commands", clone_of("a-1")), 200);
    let listing = tenant.call("GET", "/v1/disks", "").1;
    assert!(listing.contains("a-2") && !listing.contains("b-1"), "{listing}");
    let rename_to = |to| json!({"rename": {"to": to}});
    assert_eq!(command(&operator, &tenant, "a-2", "commands", rename_to("b-2")), 403);
    assert_eq!(command(&operator, &tenant, "b-1", "commands", rename_to("a-3")), 403);
    assert_eq!(command(&operator, &tenant, "a-2", "commands", rename_to("a-3")), 200);
    assert_eq!(command(&operator, &operator, "a-3", "commands", rename_to("0")), 200);
    assert!(tenant.call("GET", "/v1/disks?limit=1", "").1.contains("a-1"));
    assert_eq!(tenant.call("GET", "/v1/disks?prefix=b", "").1, "[]");
    assert!(tenant.call("GET", "/v1/disks/a-3", "").1.contains("a-3: there is no such disk"));
    for (path, status) in [("%62-1", 403), ("a-%2F..%2Fb-1", 400), ("a-/../b-1", 404), ("%61-1", 200)] {
        assert_eq!(tenant.call("GET", &format!("/v1/disks/{path}"), "").0, status, "{path}");
    }
}

/// Bug 1147.
#[test]
fn a_prefix_holds_against_a_ticket_that_is_edited_to_name_another_disk() {
    let (node, _server, operator) = start();
    let tenant = issue(&operator, json!({"name": "a", "role": "disk-manager", "prefix": "a-"}));
    let [mut ticket, other] = ["a-1", "b-1"].map(|disk| {
        assert_eq!(command(&operator, &operator, disk, "commands", json!({"create": {"size": 512}})), 200);
        let ticket = operator.call("POST", &format!("/v1/disks/{disk}/ticket"), "").1;
        serde_json::from_str::<Value>(&ticket).unwrap()
    });
    assert_ne!(ticket["disk"], other["disk"]);
    ticket["disk"] = other["disk"].clone();
    let (executed, resize) = (node.state().executed, json!({"resize": {"size": 1024}}));
    for (path, command) in [("commands", &resize), ("reservation", &json!({"attach": {"node": "a"}}))] {
        let body = json!({"command": command, "ticket": ticket}).to_string();
        let (status, reply) = tenant.call("POST", &format!("/v1/disks/a-1/{path}"), &body);
        assert!(status == 404 && reply.contains("no_such_disk"), "{path}: {reply}");
    }
    assert_eq!(node.state().executed, executed);
    assert_eq!(command(&operator, &tenant, "a-1", "commands", resize), 200);
}

#[test]
fn a_prefix_holds_for_every_disk_of_a_group() {
    let (_node, _server, operator) = start();
    let tenant = issue(&operator, json!({"name": "a", "role": "disk-manager", "prefix": "a-"}));
    let [own, other] = ["a-1", "b-1"].map(|disk| {
        assert_eq!(command(&operator, &operator, disk, "commands", json!({"create": {"size": 512}})), 200);
        let ticket = operator.call("POST", &format!("/v1/disks/{disk}/ticket"), "").1;
        json!({"disk": disk, "snapshot": "s", "ticket": serde_json::from_str::<Value>(&ticket).unwrap()})
    });
    let mut disguised = other.clone();
    disguised["disk"] = "a-2".into();
    for (second, status) in [(other, 403), (disguised, 404)] {
        let body = json!({"snapshots": [own, second]}).to_string();
        assert_eq!(tenant.call("POST", "/v1/snapshots", &body).0, status);
    }
}

#[test]
fn a_vm_host_reserves_and_releases_only_at_its_own_node() {
    let (_node, _server, operator) = start();
    let host = issue(&operator, json!({"name": "n1", "role": "vm-host"}));
    assert_eq!(command(&operator, &operator, "vm", "commands", json!({"create": {"size": 512}})), 200);
    let is_allowed = |asked| command(&operator, &host, "vm", "reservation", asked) != 403;
    for node in ["n1", "n2"] {
        for (verb, field) in [("attach", "node"), ("detach", "node"), ("detach_if_down", "node")] {
            assert_eq!(is_allowed(json!({verb: {field: node}})), node == "n1", "{verb} at {node}");
        }
        assert!(!is_allowed(json!({"migrate": {"to": node}})), "nobody has agreed to a migration to {node}");
    }
    assert!(!is_allowed(json!({"attach": {"node": "n1", "force": true}})));
}

#[test]
fn a_token_ends_when_it_expires_or_is_revoked_and_its_name_does_not_bring_it_back() {
    let (node, _server, operator) = start();
    let wanted = |name| json!({"name": name, "role": "viewer", "expires_in": 3600});
    let [expiring, revoked] = ["expiring", "revoked"].map(|name| issue(&operator, wanted(name)));
    let status = |caller: &Caller| caller.call("GET", "/v1/disks", "").0;
    assert_eq!([&expiring, &revoked].map(status), [200, 200]);

    *node.state().tokens.get_mut("expiring").unwrap().info.expires.as_mut().unwrap() -= 3600;
    assert_eq!(operator.call("POST", "/v1/tokens/revoked/revocation", "").0, 200);
    assert_eq!([&expiring, &revoked].map(status), [401, 401]);
    assert_eq!([&issue(&operator, wanted("revoked")), &revoked].map(status), [200, 401]);
}

#[test]
fn listings_that_are_not_read_hold_only_a_share_of_the_nodes_memory() {
    const DISKS: usize = 30_000;
    let (node, _server, operator) = start();
    node.state().apply("first", DiskCommand::Create { size: 512 }).unwrap();
    let mut disk = node.state().disks.remove("first").unwrap();
    for number in 0..DISKS {
        disk.summary.name = format!("{number:0128}");
        node.state().disks.insert(disk.summary.name.clone(), disk.clone());
    }
    let leave_unread = |caller: &Caller| {
        let (mut stream, mut status) = (caller.connect(), [0; 12]);
        write!(stream, "GET /v1/disks HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", caller.token).unwrap();
        stream.read_exact(&mut status).unwrap();
        status.ends_with(b"200").then_some(stream)
    };
    let expect_all = |caller: &Caller| {
        let (status, reply) = caller.call("GET", "/v1/disks", "");
        assert_eq!(status, 200);
        assert_eq!(serde_json::from_str::<Vec<DiskSummary>>(&reply).unwrap().len(), DISKS);
    };
    let [idle, other] =
        ["idle", "other"].map(|name| issue(&operator, json!({"name": name, "role": "viewer"})));

    // Each is 11 MB.
    let unread = Vec::from_iter((0..6).filter_map(|_| leave_unread(&idle)));
    assert_eq!(unread.len(), 2, "a tenant's unread listings");
    [&other, &operator].into_iter().for_each(expect_all);
    assert_eq!(idle.call("GET", "/v1/disks?limit=100", "").0, 200);

    // The operator waits instead, until one of its own has been given up.
    let _unread = Vec::from_iter((0..4).map(|_| leave_unread(&operator).unwrap()));
    expect_all(&operator);
}

#[test]
fn long_listings_take_turns_and_a_page_needs_none() {
    let (node, _server, operator) = start();
    node.state().held_listings = Some(0);
    std::thread::scope(|scope| {
        (0..16).for_each(|_| drop(scope.spawn(|| assert_eq!(operator.call("GET", "/v1/disks", "").0, 200))));
        let mut pages = Vec::new();
        while node.state().held_listings < Some(3) || pages.len() < 32 {
            pages.push(operator.call("GET", "/v1/disks?limit=100", "").0);
        }
        assert_eq!(node.state().held_listings.take(), Some(3));
        assert!(pages.iter().all(|&status| status == 200));
    });
}
