//! What `kelpie down` says of how its nodes stopped, and that it loses no answered write.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;

use kelpie_nbd_wire::transmission::{Command, SimpleReply};
use rustix::process::Signal;
use serde_json::Value;

use crate::security::{NBD, NBD_WELCOME_SIZE, nbd_handshake, nbd_request};
use crate::{Cluster, NODES, signal};

const BLOCK: [u8; 4096] = [7; 4096];

/// With a VM on the first node, whose disk has had one write and no flush.
fn start_with_a_client() -> (Cluster, TcpStream) {
    let cluster = Cluster::started("");
    cluster.run(0, "disk create a --size 1M");
    let grant: Value = serde_json::from_str(&cluster.run(0, "disk attach a --node n0 --json")).unwrap();
    let mut client = cluster.offer(NBD, &nbd_handshake(grant["export"].as_str().unwrap()));
    client.read_exact(&mut [0; NBD_WELCOME_SIZE]).unwrap();
    assert!(write(&mut client));
    (cluster, client)
}

/// Whether it was answered with success.
fn write(client: &mut TcpStream) -> bool {
    client.write_all(&[&nbd_request(Command::Write, 0, BLOCK.len())[..], &BLOCK].concat()).unwrap();
    let mut reply = [0; SimpleReply::SIZE];
    client.read_exact(&mut reply).unwrap();
    reply[4..8] == [0; 4]
}

#[test]
fn down_succeeds_with_a_client_attached_and_a_node_dead() {
    let (cluster, _client) = start_with_a_client();
    cluster.crash(4);
    cluster.run(0, "down");
    cluster.run(0, "up --detach");
    cluster.run(0, "disk detach a --node n0");
    assert!(cluster.export("a").starts_with(&BLOCK));
}

#[test]
fn down_succeeds_with_most_nodes_dead() {
    let (cluster, mut client) = start_with_a_client();
    client.write_all(&nbd_request(Command::Flush, 0, 0)).unwrap();
    client.read_exact(&mut [0; SimpleReply::SIZE]).unwrap();
    (2..NODES).for_each(|index| cluster.crash(index));
    cluster.run(0, "down");
}

#[test]
fn down_loses_no_answered_write_though_every_other_node_has_died_under_a_client() {
    let (cluster, mut client) = start_with_a_client();
    let others: Vec<_> = (1..NODES).map(|index| cluster.pid(index.into())).collect();
    others.into_iter().for_each(|pid| signal(pid, Signal::KILL));
    client.write_all(&[&nbd_request(Command::Write, BLOCK.len(), BLOCK.len())[..], &BLOCK].concat()).unwrap();
    cluster.run(0, "down");
    let mut reply = [0; SimpleReply::SIZE];
    assert!(client.read_exact(&mut reply).is_err() || reply[4..8] != [0; 4], "an unsaved write was answered");
    assert!(!cluster.is_listening(0));
    cluster.run(0, "up --detach");
    cluster.run(0, "disk detach a --node n0");
    assert!(cluster.export("a").starts_with(&BLOCK));
}

#[test]
fn down_names_a_node_that_had_to_be_killed() {
    let cluster = Cluster::started("");
    cluster.crash(4);
    // A shell stands in for a node that has hung: it has the same arguments, and ignores both signals.
    fs::write(cluster.home.path().join("node"), "trap '' USR1 TERM; echo; read line").unwrap();
    let mut shell = std::process::Command::new("sh");
    shell.args(cluster.argv(4).split(' ')).current_dir(&cluster.home);
    let mut hung = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    hung.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    let said = cluster.run(3, "down");
    assert!(said.trim_end().ends_with("were killed: n4") && !said.contains("lost"), "{said}");
    assert_eq!(hung.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
}
