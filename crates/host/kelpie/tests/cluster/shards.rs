//! A gateway on several threads.

use std::cell::RefCell;
use std::fs;

use crate::harness::{BLOCK, Cluster, pattern, until};

fn gateway_threads(cluster: &Cluster, node: usize) -> usize {
    let threads = fs::read_dir(format!("/proc/{}/task", cluster.pid(node))).unwrap().flatten();
    let names = threads.filter_map(|thread| fs::read_to_string(thread.path().join("comm")).ok());
    names.filter(|name| name.starts_with("kelpie-gate-")).count()
}

#[test]
fn each_thread_serves_and_reports_its_own_disks() {
    let cluster = Cluster::plan(3, &[("gateway-threads", "3")]).launch();
    let open = |nth| {
        cluster.run(&format!("disk create vm{nth} --size 16M"));
        cluster.connect(0, &format!("vm{nth}"))
    };
    let mut clients: Vec<_> = (0..4).map(open).collect();
    for (nth, client) in clients.iter_mut().enumerate() {
        let data = pattern(BLOCK);
        client.write(nth * BLOCK, &data).unwrap();
        assert_eq!(client.read(nth * BLOCK, BLOCK).unwrap(), data);
    }
    assert_eq!(gateway_threads(&cluster, 0), 2, "the first shard is on the node's thread");
    assert_eq!(cluster.metric(0, "attached_disks"), 4);
    drop(clients);
    until(
        "every shard to see its clients leave",
        || cluster.metric(0, "attached_disks"),
        |&count| count == 0,
    );
}

#[test]
fn clients_stay_connected_while_their_disks_gather_on_one_thread() {
    let cluster = Cluster::plan(3, &[("gateway-threads", "3")]).launch();
    let open = |nth| {
        cluster.run(&format!("disk create vm{nth} --size 16M"));
        cluster.connect(0, &format!("vm{nth}"))
    };
    let clients = RefCell::new(Vec::from_iter((0..3).map(open).map(|client| (client, vec![0; BLOCK]))));
    let overwrite = || {
        for (client, last) in clients.borrow_mut().iter_mut() {
            assert_eq!(client.read(0, BLOCK).unwrap(), *last);
            *last = pattern(BLOCK);
            client.write(0, last).unwrap();
        }
        cluster.metric(0, "relocations_total")
    };
    until("two disks to join the third", overwrite, |&moves| moves >= 2);
    overwrite();
    assert_eq!(cluster.metric(0, "attached_disks"), 3);
}

#[test]
fn a_gateway_needs_a_thread() {
    let mut cluster = Cluster::plan(1, &[("gateway-threads", "0")]);
    cluster.spawn(0);
    assert_eq!(cluster.await_exit(0).code(), Some(2));
    let refusal = cluster.log(0);
    assert!(refusal.contains("--gateway-threads must be from 1 to 64"), "{refusal}");
}
