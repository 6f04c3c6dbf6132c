//! A reserved disk belongs to its VM: through restarts, against strangers, and against the VM it replaced.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Duration;

use serde_json::Value;

use crate::harness::nbd::{Client, Command, EIO, Failure};
use crate::harness::*;

const SIZE: usize = 8 * MIB;

#[track_caller]
pub fn assert_ended(cluster: &Cluster, nodes: &[usize], export: &str) {
    for &node in nodes {
        let complaint = cluster.try_connect(node, export).err().expect("an ended export was opened");
        assert!(complaint.contains("has been ended"), "n{node}: {complaint}");
    }
}

#[track_caller]
pub fn assert_only_errors(client: &mut Client) {
    assert_eq!(client.read(0, BLOCK), Err(EIO));
    assert_eq!(client.write(0, &pattern(BLOCK)), Err(EIO));
    // Last, since a flush asks nobody, and fails only at a node that knows.
    assert_eq!(client.flush(), Err(EIO));
}

#[track_caller]
fn assert_shut_to_others(cluster: &Cluster) {
    for node in cluster.awake() {
        assert!(cluster.try_connect(node, "vm").is_err(), "n{node} opened a URL");
    }
    let refused = [
        "disk export vm copy.raw",
        "disk delete vm --with-snapshots",
        "snapshot rollback vm@before",
        "disk attach vm --node n1 --owner uuid",
        "disk attach vm --node n0 --owner other",
        "disk attach vm --node n0",
    ];
    refused.iter().for_each(|line| _ = cluster.try_run(line).exits(1).says("on node n0"));
}

#[test]
fn restarting_a_node_does_not_give_its_vms_disk_away() {
    let mut cluster = Cluster::start(6);
    let mut image = cluster.fill("vm", SIZE);
    cluster.run("snapshot create vm@before");
    let export = cluster.attach("vm", 0, "--owner uuid");
    let mut client = cluster.connect(0, &export);
    for (round, is_clean) in [true, false].into_iter().enumerate() {
        image.scribble(&mut client, round * MIB, MIB);
        if is_clean {
            cluster.stop(0)
        } else {
            cluster.kill(&[0])
        }
        assert_shut_to_others(&cluster);
        cluster.try_run("disk detach vm --node n0").exits(1).says("does not answer");
        cluster.run(&format!("snapshot create vm@{round}"));
        cluster.assert_holds(1, &format!("vm@{round}"), &image);

        cluster.revive(&[0]);
        assert_shut_to_others(&cluster);
        assert_eq!(cluster.attach("vm", 0, "--owner uuid"), export);
        client = cluster.connect(0, &export);
        assert_same(&client.read_all(), &image, "the disk after its node's restart");
    }
    assert_shut_to_others(&cluster);

    // The VM's host is the same one with an empty data directory.
    cluster.destroy(&[0]);
    cluster.revive(&[0]);
    cluster.assert_holds(0, &export, &image);
}

#[test]
fn the_commands_do_what_they_say_and_never_show_the_token() {
    let mut cluster = Cluster::plan(5, &[]);
    cluster.environment.push(("KELPIE_LOG", "debug"));
    let cluster = cluster.launch();
    let image = cluster.fill("vm", SIZE);
    cluster.try_run("disk attach nothing --node n0").exits(1).says("no such disk");
    cluster.try_run("disk attach vm --node nobody").exits(1).says("no such node");
    cluster.try_run("disk attach vm --node n0 --socket a --vhost b").exits(2);
    cluster.try_run("disk attach vm --node n0 --socket /nowhere/vm").exits(1).says("socket");
    cluster.try_run("disk migrate vm --to n1").exits(1).says("not reserved");
    cluster.run("disk detach vm --node n0");

    let mut stranger = cluster.connect(2, "vm");
    cluster.try_run("disk attach vm --node n0").exits(1).says("client on node n2");
    let export = cluster.attach("vm", 0, "--force --owner uuid");
    assert_only_errors(&mut stranger);
    assert_ended(&cluster, &[1, 2], &export);
    assert_ended(&cluster, &[0], &export[..export.len() - 1]);
    let mut client = cluster.connect(0, &export);

    let (shown, listed) = (cluster.via(3, "disk show vm"), cluster.via(3, "disk list"));
    assert_eq!(shown["attached_to"], "n0");
    assert_eq!(shown["reservation"]["owner"], "uuid");
    assert_eq!(shown["reservation"]["nodes"][0]["node"], "n0");
    assert_eq!(listed[0]["reserved_at"], serde_json::json!(["n0"]));
    let exports =
        cluster.shell(&format!("qemu-nbd --list -b {}", cluster.flag(0, "nbd").replace(':', " -p ")));
    assert!(exports.stdout.contains("exports available: 0"), "{exports:?}");

    cluster.run("snapshot create vm@now");
    cluster.run("disk clone vm@now copy");
    cluster.assert_holds(1, "copy", &image);

    cluster.run("disk detach vm --node n1");
    cluster.try_run("disk detach vm --node n0").exits(1).says("client on node n0");
    assert_same(&client.read_all(), &image, "the disk after detaches that changed nothing");
    cluster.run("disk detach vm --node n0 --force");
    assert_only_errors(&mut client);
    assert_eq!(cluster.run("disk list")[1]["reserved_at"], serde_json::json!([]));
    cluster.assert_holds(1, "vm", &image);

    assert_ne!(cluster.attach("vm", 0, "--owner uuid"), export);
    assert_ended(&cluster, &cluster.all(), &export);
    assert_only_errors(&mut client);

    let token = &export[export.len() - 24..export.len() - 1];
    let of_nodes = cluster.all().into_iter().flat_map(|node| [cluster.log(node), cluster.metrics(node)]);
    for text in of_nodes.chain([shown.to_string(), listed.to_string(), exports.stdout]) {
        assert!(!text.contains(token), "the token is in {text}");
    }
    for event in ["attached the disk", "fenced the clients", "refused a client", "failed a guest's request"] {
        let logs = cluster.log(0) + &cluster.log(2);
        assert!(logs.lines().any(|line| line.contains(event) && line.contains("vm")), "{event}");
    }
}

#[test]
fn a_disk_keeps_its_outage_setting_until_another_is_given() {
    let cluster = Cluster::start(3);
    cluster.run("disk create vm --size 1M");
    let outage_after = |line: &str| cluster.run(&format!("disk {line}"))["outage"].clone();
    assert_eq!(outage_after("attach vm --node n0"), "fail");
    assert_eq!(outage_after("attach vm --node n0 --force --outage wait"), "wait");
    assert_eq!(outage_after("attach vm --node n1 --force"), "wait");
    cluster.run("disk detach vm --node n1");
    assert_eq!(outage_after("attach vm --node n2"), "wait");
    assert_eq!(outage_after("attach vm --node n0 --force --outage fail"), "fail");
}

/// A VM's node dies with a write unanswered, and the VM is started again at n1 while the old QEMU lives on.
/// Returns the old export and the new one.
fn replace_vm(cluster: &mut Cluster) -> (String, String) {
    let old = cluster.attach("vm", 0, "");
    let mut client = cluster.connect(0, &old);
    cluster.freeze(&[0]);
    client.send(Command::Write, 0, BLOCK, &pattern(BLOCK)).unwrap();
    cluster.kill(&[0]);
    (old, cluster.attach("vm", 1, "--force"))
}

/// What a QEMU with `reconnect-delay` does: it connects again, and repeats its unanswered write.
fn try_to_come_back(cluster: &Cluster, node: usize, export: &str) {
    if let Ok(mut client) = cluster.try_connect(node, export) {
        let _ = client.write(0, &pattern(BLOCK)).and_then(|()| client.flush());
    }
}

#[test]
fn a_replaced_vm_cannot_take_the_disk_while_the_new_ones_node_restarts() {
    let mut cluster = Cluster::start(6);
    let mut image = cluster.fill("vm", SIZE);
    let (old, new) = replace_vm(&mut cluster);
    let mut client = cluster.connect(1, &new);
    image.scribble(&mut client, 0, MIB);
    cluster.revive(&[0]);
    cluster.stop(1);
    try_to_come_back(&cluster, 0, &old);
    cluster.revive(&[1]);
    cluster.assert_holds(1, &new, &image);
    assert_ended(&cluster, &cluster.all(), &old);
}

#[test]
fn a_replaced_vms_write_that_was_read_as_lost_never_lands() {
    let mut cluster = Cluster::start(6);
    let mut image = cluster.fill("vm", SIZE);
    let (old, new) = replace_vm(&mut cluster);
    let mut client = cluster.connect(1, &new);
    assert_same(&client.read(0, BLOCK).unwrap(), &image[..BLOCK], "the block of the lost write");
    image.scribble(&mut client, 0, BLOCK);
    drop(client);
    cluster.revive(&[0]);
    [0, 1].into_iter().for_each(|node| try_to_come_back(&cluster, node, &old));
    cluster.assert_holds(1, &new, &image);
}

#[test]
fn a_replaced_vm_cannot_reach_a_new_disk_of_the_same_name() {
    let mut cluster = Cluster::start(6);
    cluster.fill("vm", SIZE);
    let (old, _) = replace_vm(&mut cluster);
    cluster.run("disk detach vm --node n1");
    cluster.run("disk delete vm");
    let strangers = cluster.fill("vm", SIZE);
    cluster.revive(&[0]);
    try_to_come_back(&cluster, 0, &old);
    cluster.assert_holds(1, "vm", &strangers);
    assert_ended(&cluster, &[0, 1], &old);
}

/// `node` has answered a write to the second block of `vm`. It hasn't answered one to the first, which its frozen
/// keepers haven't got.
struct PendingWrite {
    cluster: Cluster,
    node: usize,
    keepers: Vec<usize>,
    export: String,
    client: Client,
    answered: Vec<u8>,
}

fn leave_a_write_pending(size: usize, prepare_node: impl FnOnce(&mut Cluster, usize)) -> PendingWrite {
    let mut cluster = Cluster::plan(size, &[]);
    // So that nothing but saving the write can be what it waits for.
    cluster.environment.push(("KELPIE_SABOTAGE", "SkipConfirmation"));
    let mut cluster = cluster.launch();
    cluster.run("disk create vm --size 8M");
    let keepers = cluster.await_five_keepers("vm");
    let node = cluster.other_than(&keepers);
    prepare_node(&mut cluster, node);
    cluster.environment.clear();
    let export = cluster.attach("vm", node, "--owner uuid");
    let (mut client, answered) = (cluster.connect(node, &export), pattern(BLOCK));
    (0..2).for_each(|_| client.write(BLOCK, &answered).unwrap());
    cluster.freeze(&keepers);
    client.send(Command::Write, 0, BLOCK, &pattern(BLOCK)).unwrap();
    assert!(!client.has_reply_within(Duration::from_secs(2)), "a write was answered before it was saved");
    PendingWrite { cluster, node, keepers, export, client, answered }
}

#[track_caller]
fn assert_serves_answered_write(client: &mut Client, answered: &[u8]) {
    assert_same(&client.read(BLOCK, BLOCK).unwrap(), answered, "the write that was answered");
    client.write(0, &pattern(BLOCK)).and_then(|()| client.flush()).unwrap();
}

#[test]
fn sigterm_needs_no_keeper_and_loses_no_answered_write() {
    let PendingWrite { mut cluster, node, keepers, export, mut client, answered } =
        leave_a_write_pending(6, |_, _| {});
    cluster.kill(&keepers);
    cluster.stop(node);
    assert!(client.receive().is_err(), "a write that no keeper has was answered");

    cluster.revive(&keepers);
    cluster.revive(&[node]);
    assert_serves_answered_write(&mut cluster.connect(node, &export), &answered);
}

/// A node is stopping with a write under way, and is frozen while an operator does `give_up` to it.
fn stops_and_loses_nothing(give_up: impl FnOnce(&mut Cluster, usize)) {
    let PendingWrite { mut cluster, node, keepers, mut client, answered, .. } =
        leave_a_write_pending(6, |_, _| {});
    cluster.kill(&keepers);
    cluster.ask_to_stop(node);
    until("the node to be stopping", || cluster.log(node), |log| log.contains("stopping"));
    cluster.freeze(&[node]);
    cluster.revive(&keepers);
    cluster.await_state(node, "down");
    give_up(&mut cluster, node);
    cluster.thaw(&[node]);
    assert_eq!(cluster.await_exit(node).code(), Some(0));
    assert!(client.receive().is_err(), "a node that was given up answered a write");
    assert_serves_answered_write(&mut cluster.connect_reserved(keepers[0], "vm"), &answered);
}

#[test]
fn a_node_that_is_detached_by_force_while_it_stops_loses_no_answered_write() {
    stops_and_loses_nothing(|cluster, node| {
        cluster.run(&format!("disk detach vm --node n{node} --force"));
    });
}

#[test]
fn a_node_that_loses_its_name_to_another_while_it_stops_loses_no_answered_write() {
    stops_and_loses_nothing(|cluster, node| {
        cluster.run(&format!("member remove n{node} --yes"));
        let successor = cluster.plan_node();
        cluster.set_flag(successor, "name", format!("n{node}"));
        cluster.spawn(successor);
        cluster.await_state(node, "up");
    });
}

/// Its keepers are frozen, so that it can't save the pending write before it hears of its removal, nor after.
#[test]
fn a_removed_node_that_rejoins_serves_its_vm_every_answered_write() {
    let with_rejoin = |cluster: &mut Cluster, node| {
        // One that holds nothing would stop for good.
        cluster.fill("other", 64 * MIB);
        cluster.wrapper = ["sh", "-c", r#"exec "$@" --rejoin"#, "sh"].map(String::from).into();
        cluster.stop(node);
        cluster.revive(&[node]);
    };
    let PendingWrite { mut cluster, node, keepers, export, mut client, answered } =
        leave_a_write_pending(7, with_rejoin);
    cluster.freeze(&[node]);
    cluster.kill(&keepers);
    cluster.revive(&keepers);
    cluster.await_state(node, "down");
    let (witness, count) =
        (cluster.other_than(&keepers), |status: &Value| status["nodes"].as_array().unwrap().len());
    cluster.via(witness, &format!("member remove n{node} --yes"));
    until("the removal to be known", || cluster.via(witness, "status"), |status| count(status) == 6);
    cluster.freeze(&keepers);
    cluster.thaw(&[node]);

    until("it to start again", || cluster.log(node), |log| log.contains("rejoins as a new one"));
    assert!(client.receive().is_err(), "a write that no keeper has was answered");
    cluster.thaw(&keepers);
    cluster.await_status("it to rejoin", |status| count(status) == 7);
    let mut client = eventually("its export", || cluster.try_connect(node, &export));
    assert_serves_answered_write(&mut client, &answered);
}

#[test]
fn a_crash_of_every_node_amid_unflushed_writes_is_only_a_pause_for_the_vm() {
    let PendingWrite { mut cluster, node, export, mut client, answered, .. } =
        leave_a_write_pending(6, |_, _| {});
    cluster.kill(&cluster.all());
    assert_eq!(client.receive(), Err(Failure::HungUp));
    cluster.revive(&cluster.all());

    for _ in 0..2 {
        assert_serves_answered_write(&mut cluster.connect(node, &export), &answered);
        assert_eq!(cluster.attach("vm", node, "--owner uuid"), export);
    }
}

#[test]
fn a_snapshot_has_every_answered_write_of_a_node_that_is_frozen_or_dead() {
    let mut cluster = Cluster::start(6);
    cluster.run("disk create vm --size 8M");
    let (export, mut image) = (cluster.attach("vm", 1, ""), Image::zeros(SIZE));
    let mut client = cluster.connect(1, &export);
    image.scribble(&mut client, 0, MIB);
    client.flush().unwrap();
    (0..2).for_each(|_| image.scribble(&mut client, 0, BLOCK));
    cluster.freeze(&[1]);
    cluster.run("snapshot create vm@frozen");
    cluster.kill(&[1]);
    cluster.run("snapshot create vm@dead");
    cluster.revive(&[1]);
    for name in ["vm@frozen", "vm@dead", &export] {
        cluster.assert_holds(1, name, &image);
    }
}

#[test]
fn a_vm_only_pauses_when_it_reconnects_or_its_node_restarts() {
    let mut cluster = Cluster::start(6);
    cluster.run("disk create vm --size 8M");
    let (export, mut image) = (cluster.attach("vm", 0, ""), Image::zeros(SIZE));
    for is_restarted in [false, true, false, true] {
        let mut client = cluster.connect(0, &export);
        image.scribble(&mut client, 0, 4 * MIB);
        if is_restarted {
            cluster.stop(0);
            cluster.revive(&[0]);
        } else {
            drop(client);
            assert!(cluster.try_connect(1, "vm").is_err());
        }
        let mut client = cluster.connect(0, &export);
        client.flush().unwrap();
        assert_same(&client.read_all(), &image, "the disk after a pause");
    }

    // So does a crash, with nothing flushed.
    let mut client = cluster.connect(0, &export);
    image.scribble(&mut client, MIB, 4 * MIB);
    cluster.kill(&[0]);
    cluster.revive(&[0]);
    cluster.assert_holds(0, &export, &image);
}

#[test]
fn a_closed_connections_delayed_write_never_lands_on_a_newer_one() {
    let cluster = Cluster::start(6);
    let mut image = cluster.fill("vm", SIZE);
    let export = cluster.attach("vm", 0, "");
    // The test stands for the network between the two, and holds up all that follows the handshake.
    let network = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut to_node = TcpStream::connect(cluster.flag(0, "nbd")).unwrap();
    kelpie_nbd_wire::client::open(&mut to_node, &export).unwrap();
    let mut old = Client::over(TcpStream::connect(network.local_addr().unwrap()).unwrap(), SIZE);
    old.send(Command::Write, 0, BLOCK, &pattern(BLOCK)).unwrap();
    old.stream.shutdown(Shutdown::Both).unwrap();
    let mut held = Vec::new();
    network.accept().unwrap().0.read_to_end(&mut held).unwrap();

    let early = cluster.try_connect(0, &export).map(|mut client| image.scribble(&mut client, 0, BLOCK));
    to_node.write_all(&held).and_then(|()| to_node.shutdown(Shutdown::Write)).unwrap();
    let _ = to_node.read_to_end(&mut Vec::new());
    let mut client = cluster.connect(0, &export);
    if early.is_err() {
        image.scribble(&mut client, 0, BLOCK);
    }
    assert_same(&client.read_all(), &image, "the disk after the packets came through");
    assert!(early.unwrap_err().contains("has a client"));
}

#[test]
fn a_connection_that_stops_answering_is_closed_before_the_next_gets_in() {
    network::in_namespaces(|| {
        let cluster = Cluster::plan(5, &[]);
        cluster.shell("ip link set lo up");
        let cluster = cluster.launch();
        let mut image = cluster.fill("vm", SIZE);
        let export = cluster.attach("vm", 0, "");
        let mut old = cluster.connect(0, &export);
        let port = old.stream.local_addr().unwrap().port();
        let rules = format!("tcp sport {port} drop; tcp dport {port} drop;");
        cluster.shell(&format!(
            "nft 'table ip t {{ chain c {{ type filter hook input priority 0; {rules} }}; }}'"
        ));
        old.send(Command::Write, 0, BLOCK, &pattern(BLOCK)).unwrap();

        assert!(cluster.try_connect(0, &export).is_err(), "the older connection was still open");
        let mut new = eventually("the silent connection to be closed", || cluster.try_connect(0, &export));
        image.scribble(&mut new, 0, BLOCK);
        cluster.shell("nft flush ruleset");
        assert_eq!(old.receive(), Err(Failure::HungUp));
        assert_same(&new.read_all(), &image, "the disk after the old write was sent again");
    });
}

/// The host was paused, and somebody started its node again elsewhere, on an empty folder or on a backup.
#[test]
fn a_paused_node_serves_its_vm_no_more_once_a_namesake_has() {
    for from_backup in [false, true] {
        let mut cluster = Cluster::start(6);
        let mut image = cluster.fill("vm", SIZE);
        let export = cluster.attach("vm", 1, "");
        let mut old = cluster.connect(1, &export);
        image.scribble(&mut old, 0, BLOCK);
        cluster.freeze(&[1]);
        old.send(Command::Write, 0, BLOCK, &pattern(BLOCK)).unwrap();

        let namesake = cluster.plan_node();
        ["name", "host"].into_iter().for_each(|flag| cluster.set_flag(namesake, flag, "n1"));
        if from_backup {
            cluster.shell(&format!("cp -a n1 n{namesake}"));
        }
        cluster.revive(&[namesake]);
        let mut new = eventually("the export to open", || cluster.try_connect(namesake, &export));
        image.scribble(&mut new, 0, BLOCK);
        cluster.thaw(&[1]);
        assert!(old.receive().is_err(), "the held write was made");
        assert!(old.write(0, &pattern(BLOCK)).is_err(), "the old connection still writes");
        drop(old);
        if from_backup {
            assert!(!cluster.await_exit(1).success());
            assert!(cluster.log(1).contains("on a copy of its folder"));
        }
        assert!(cluster.try_connect(1, &export).is_err(), "the old VM got in again");
        if !from_backup {
            assert!(cluster.await_exit(1).success());
        }
        assert_same(&new.read_all(), &image, "vm");
    }
}
