//! A migration while a disk is reserved at a node of 0.2.0. The hook and the API are real, and the node is a stub.

use kelpie_node_api::{
    GuestSocket, OutagePolicy, Protocol, ReservationCommand, ReservationInfo, ReservedNode,
};
use kelpie_stub_node::Pretend;

use super::*;

const SECRET: &str = "0123456789abcdef0123456789abcdef";

/// Calls the hook as libvirt does for a domain that arrives at n0, while a VM with its UUID has its disk at `holder`.
/// Gives what the hook said, and the commands that reached the node.
fn arrive(holder: &str, has_token: bool) -> (Outcome, Vec<ReservationCommand>) {
    let (host, (node, _server, api)) =
        (Cluster::plan(1, &[]), Pretend::serve("127.0.0.1:0", SECRET.as_bytes()));
    std::fs::write(host.path("secret"), SECRET).unwrap();
    let mut kelpie = format!("$KELPIE --api {api} --secret-file secret");
    host.shell(&format!("{kelpie} disk create data --size 1M"));
    if has_token {
        let made = host.shell(&format!("{kelpie} --json token create n0 --role vm-host")).json();
        kelpie = format!("KELPIE_TOKEN={} $KELPIE --api {api}", made["token"]);
    }
    let path = "/run/data.kelpie";
    let socket = Some(GuestSocket { protocol: Protocol::Vhost, path: path.into() });
    let nodes = vec![ReservedNode { node: holder.into(), socket, is_ended: false, relay_fault: None }];
    node.state().reservation_at_old_node =
        Some(ReservationInfo { owner: Some("1".into()), outage: OutagePolicy::Fail, nodes });
    let script = format!(
        r#"mount --no-mtab -t tmpfs run /run
        echo "<domain><name>web1</name><uuid>1</uuid><devices><disk type='vhostuser'><source path='{path}'/>
              <target dev='vda'/></disk></devices></domain>" | {kelpie} libvirt hook migrate >domain.xml
        {kelpie} libvirt hook start <domain.xml"#
    );
    std::fs::write(host.path("script"), script).unwrap();
    let outcome = host.try_shell("unshare --mount sh -e script");
    (outcome, node.state().reserved.clone())
}

// Known issue: bug 1993.
#[test]
#[should_panic(expected = "it was given its replacement's disk")]
fn a_replaced_vm_cannot_migrate_to_its_disk_at_an_old_node() {
    need_root_to_show("it was given its replacement's disk");
    let (outcome, commands) = arrive("replacement", false);
    assert!(commands.is_empty(), "it was given its replacement's disk: {commands:?}");
    outcome.exits(1);
}

// Known issue: bug 2000.
#[test]
#[should_panic(expected = "can't take a disk that another host has")]
fn a_hosts_token_receives_a_vm_from_an_old_node() {
    need_root_to_show("a token can't take a disk that another host has");
    for has_token in [false, true] {
        let (outcome, commands) = arrive("source", has_token);
        outcome.exits(0);
        assert!(matches!(commands[..], [ReservationCommand::Migrate { .. }]));
    }
}
