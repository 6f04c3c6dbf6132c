//! A reserved disk at two nodes: both serve it, one is the writer, and only `detach` ends either's part.

use std::thread;

use crate::harness::nbd::Client;
use crate::harness::*;
use crate::reservations::{assert_ended, assert_only_errors};

const SIZE: usize = 8 * MIB;
const SOURCE: usize = 0;
const DESTINATION: usize = 1;

#[test]
fn both_nodes_serve_the_export_until_one_is_detached() {
    let cluster = Cluster::start(6);
    let image = cluster.fill("vm", SIZE);
    let export = cluster.attach("vm", SOURCE, "");
    let load = Load::start(cluster.connect(SOURCE, &export), image);
    for _ in 0..2 {
        assert_eq!(cluster.run("disk migrate vm --to n1")["export"], export);
    }
    cluster.try_run("disk migrate vm --to n2").exits(1).says("already migrating");
    assert_ended(&cluster, &[2], &export);

    // A destination that only looks, and comes and goes, leaves the log where it is.
    for _ in 0..3 {
        let mut destination = cluster.connect(DESTINATION, &export);
        destination.read_all();
        destination.flush().unwrap();
        assert!(cluster.try_connect(DESTINATION, &export).is_err());
    }
    assert!(!cluster.log(DESTINATION).contains("for a client"), "the destination took the log");
    let mut abandoned = cluster.connect(DESTINATION, &export);
    cluster.try_run("disk detach vm --node n1").exits(1).says("client on node n1");
    cluster.run("disk detach vm --node n1 --force");
    assert_ended(&cluster, &[DESTINATION], &export);
    cluster.try_run("disk migrate vm --to n1").exits(1).says("add --force");
    cluster.run("disk migrate vm --to n1 --force");
    assert_only_errors(&mut abandoned);

    let mut image = load.finish();
    let mut clients = [SOURCE, DESTINATION].map(|node| cluster.connect(node, &export));
    for turn in 0..7 {
        image.scribble(&mut clients[(turn + 1) % 2], turn * MIB - turn * SECTOR, MIB);
        clients.iter_mut().for_each(|client| assert_same(&client.read_all(), &image, "the disk"));
    }
    let [mut source, destination] = clients;
    let load = Load::start(destination, image);
    cluster.run("disk detach vm --node n0 --force");
    assert_only_errors(&mut source);
    assert_ended(&cluster, &[SOURCE], &export);
    let image = load.finish();
    assert!(cluster.try_connect(DESTINATION, "vm").is_err());
    cluster.run("disk detach vm --node n1");
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn writes_through_both_nodes_at_once_are_all_kept() {
    let cluster = Cluster::start(6);
    cluster.run("disk create vm --size 8M");
    let export = cluster.attach("vm", SOURCE, "");
    cluster.run("disk migrate vm --to n1");
    let halves = [SOURCE, DESTINATION].map(|node| {
        let mut client = cluster.connect(node, &export);
        thread::spawn(move || {
            let mut image = Image::zeros(SIZE);
            (0..200).for_each(|block| image.scribble(&mut client, node * OBJECT + block * BLOCK, BLOCK));
            image[node * OBJECT..][..OBJECT].to_vec()
        })
    });
    let image = halves.map(|half| half.join().unwrap()).concat();
    [SOURCE, DESTINATION].into_iter().for_each(|node| cluster.assert_holds(node, &export, &image));
}

/// The two QEMUs of a migration, each of which reconnects when its node is back.
struct Migration<'a> {
    cluster: &'a mut Cluster,
    export: String,
    image: Image,
    clients: [Option<Client>; 2],
    /// Where the guest runs.
    running: usize,
}

impl Migration<'_> {
    fn connect(&mut self, node: usize) {
        self.clients[node] = Some(self.cluster.connect(node, &self.export));
    }

    /// The guest writes, and each QEMU sees that.
    fn work(&mut self) {
        let guest = self.clients[self.running].as_mut().unwrap();
        (0..3).for_each(|piece| self.image.scribble(guest, piece * BLOCK + SECTOR, BLOCK));
        for client in self.clients.iter_mut().flatten() {
            assert_same(&client.read(0, MIB).unwrap(), &self.image[..MIB], "the disk");
        }
    }

    fn restart_each_node(&mut self, is_clean: bool) {
        for node in [SOURCE, DESTINATION] {
            self.work();
            if is_clean {
                self.cluster.stop(node)
            } else {
                self.cluster.kill(&[node])
            }
            let was_connected = self.clients[node].take().is_some();
            if let Some(other) = &mut self.clients[1 - node] {
                assert_same(&other.read(0, MIB).unwrap(), &self.image[..MIB], "the disk, with a node away");
            }
            self.cluster.revive(&[node]);
            if was_connected {
                self.connect(node);
            }
        }
        self.work();
    }
}

fn migrate_through_restarts(is_clean: bool, is_called_off: bool) {
    let mut cluster = Cluster::start(6);
    cluster.run("disk create vm --size 8M");
    let (export, image) = (cluster.attach("vm", SOURCE, ""), Image::zeros(SIZE));
    let mut vm = Migration { cluster: &mut cluster, export, image, clients: [None, None], running: SOURCE };
    vm.connect(SOURCE);
    vm.restart_each_node(is_clean);
    vm.cluster.run("disk migrate vm --to n1");
    vm.restart_each_node(is_clean);
    vm.connect(DESTINATION);
    vm.restart_each_node(is_clean);
    vm.running = DESTINATION;
    vm.restart_each_node(is_clean);

    let (stays, goes) = if is_called_off { (SOURCE, DESTINATION) } else { (DESTINATION, SOURCE) };
    (vm.running, vm.clients[goes]) = (stays, None);
    vm.restart_each_node(is_clean);
    vm.cluster.run(&format!("disk detach vm --node n{goes}"));
    vm.restart_each_node(is_clean);
    assert_ended(vm.cluster, &[goes], &vm.export);
}

#[test]
fn a_migration_survives_a_crash_of_each_node_at_every_step() {
    migrate_through_restarts(false, false);
}

#[test]
fn a_writeback_migration_survives_a_restart_of_each_node_at_every_step_and_is_called_off_at_the_last() {
    migrate_through_restarts(true, true);
}

#[test]
fn either_node_carries_on_while_the_other_is_paused() {
    let mut cluster = Cluster::start(7);
    cluster.run("disk create vm --size 8M");
    let (export, mut image) = (cluster.attach("vm", SOURCE, ""), Image::zeros(SIZE));
    cluster.run("disk migrate vm --to n1");
    let mut clients = [SOURCE, DESTINATION].map(|node| cluster.connect(node, &export));
    for paused in [SOURCE, DESTINATION] {
        image.scribble(&mut clients[paused], 0, 2 * MIB);
        cluster.freeze(&[paused]);
        assert_same(&clients[1 - paused].read_all(), &image, "the disk while its writer is paused");
        image.scribble(&mut clients[1 - paused], 0, MIB);
        cluster.thaw(&[paused]);
        image.scribble(&mut clients[paused], 4 * MIB, BLOCK);
        assert_same(&clients[paused].read_all(), &image, "the disk through the node that was paused");
    }
}
