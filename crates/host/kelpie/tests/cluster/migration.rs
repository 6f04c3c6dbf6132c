//! A reserved disk at two nodes: each has its own export, and both serve it until the destination writes.

use std::thread;

use crate::harness::nbd::Client;
use crate::harness::*;
use crate::reservations::{assert_ended, assert_only_errors};

const SIZE: usize = 8 * MIB;
const SOURCE: usize = 0;
const DESTINATION: usize = 1;

#[test]
fn both_nodes_serve_the_disk_until_the_destination_writes() {
    let cluster = Cluster::start(6);
    let image = cluster.fill("vm", SIZE);
    let first = cluster.attach("vm", SOURCE, "");
    let load = Load::start(cluster.connect(SOURCE, &first), image);
    let second = cluster.migrate("vm", DESTINATION, "");
    assert_eq!(cluster.migrate("vm", DESTINATION, ""), second);
    cluster.try_run("disk migrate vm --to n2").exits(1).says("already migrating");
    assert_ended(&cluster, &[DESTINATION, 2], &first);
    assert_ended(&cluster, &[SOURCE, 2], &second);

    // A destination that only looks, and comes and goes, leaves the log where it is.
    for _ in 0..3 {
        let mut destination = cluster.connect(DESTINATION, &second);
        destination.read_all();
        destination.flush().unwrap();
        assert!(cluster.try_connect(DESTINATION, &second).is_err());
    }
    assert!(!cluster.log(DESTINATION).contains("for a client"), "the destination took the log");
    let mut abandoned = cluster.connect(DESTINATION, &second);
    cluster.try_run("disk detach vm --node n1").exits(1).says("client on node n1");
    cluster.run("disk detach vm --node n1 --force");
    let third = cluster.migrate("vm", DESTINATION, "");
    assert_ended(&cluster, &[DESTINATION], &second);
    assert_only_errors(&mut abandoned);
    drop(abandoned);

    let mut image = load.finish();
    let mut clients = [cluster.connect(SOURCE, &first), cluster.connect(DESTINATION, &third)];
    for turn in 0..7 {
        image.scribble(&mut clients[SOURCE], turn * MIB - turn * SECTOR, MIB);
        clients.iter_mut().for_each(|client| assert_same(&client.read_all(), &image, "the disk"));
    }
    let [mut source, destination] = clients;
    let load = Load::start(destination, image);
    assert_only_errors(&mut source);
    assert_ended(&cluster, &[SOURCE], &first);
    cluster.run("disk detach vm --node n0 --force");
    assert_only_errors(&mut source);
    let image = load.finish();
    assert!(cluster.try_connect(DESTINATION, "vm").is_err());
    cluster.run("disk detach vm --node n1");
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_source_stays_ended_if_its_destination_is_detached_after_writing() {
    let cluster = Cluster::start(5);
    let mut image = cluster.fill("vm", SIZE);
    let first = cluster.attach("vm", SOURCE, "--owner uuid");
    let second = cluster.migrate("vm", DESTINATION, "");
    image.scribble(&mut cluster.connect(DESTINATION, &second), 0, BLOCK);
    cluster.run("disk detach vm --node n1");
    assert_ended(&cluster, &[SOURCE], &first);
    cluster.assert_holds(SOURCE, &cluster.attach("vm", SOURCE, "--owner uuid"), &image);
    assert_ended(&cluster, &[SOURCE], &first);
}

#[test]
fn of_writes_through_both_nodes_at_once_all_that_are_answered_are_kept() {
    const WRITES: usize = 200;
    let cluster = Cluster::start(6);
    cluster.run("disk create vm --size 8M");
    let exports = [cluster.attach("vm", SOURCE, ""), cluster.migrate("vm", DESTINATION, "")];
    let [(mut source, of_source), (destination, of_destination)] = [SOURCE, DESTINATION]
        .map(|node| (node, cluster.connect(node, &exports[node])))
        .map(|(node, mut client)| {
            thread::spawn(move || {
                let data = pattern(WRITES * BLOCK);
                let is_answered =
                    |(nth, block): &(usize, &[u8])| client.write(node * OBJECT + nth * BLOCK, block).is_ok();
                let count = data.chunks(BLOCK).enumerate().take_while(is_answered).count();
                (client, data[..count * BLOCK].to_vec())
            })
        })
        .map(|writer| writer.join().unwrap());
    assert_eq!(of_destination.len(), WRITES * BLOCK, "the destination got an error");
    assert_only_errors(&mut source);
    drop(destination);

    let found = cluster.connect(DESTINATION, &exports[DESTINATION]).read_all();
    assert_same(&found[..of_source.len()], &of_source, "what the source was answered");
    assert_same(&found[OBJECT..][..WRITES * BLOCK], &of_destination, "what the destination wrote");
    // The source's first write that failed may have landed before the destination's first.
    assert!(found[of_source.len() + BLOCK..OBJECT].iter().all(|&byte| byte == 0));
}

/// The two QEMUs of a migration, each of which reconnects when its node is back.
struct Migration<'a> {
    cluster: &'a mut Cluster,
    exports: [String; 2],
    image: Image,
    clients: [Option<Client>; 2],
    /// Where the guest runs.
    running: usize,
}

impl Migration<'_> {
    fn connect(&mut self, node: usize) {
        if node == SOURCE && self.running == DESTINATION {
            return assert_ended(self.cluster, &[SOURCE], &self.exports[SOURCE]);
        }
        self.clients[node] = Some(self.cluster.connect(node, &self.exports[node]));
    }

    /// The guest writes, and each QEMU sees that, except one that it has left.
    fn work(&mut self) {
        let guest = self.clients[self.running].as_mut().unwrap();
        (0..3).for_each(|piece| self.image.scribble(guest, piece * BLOCK + SECTOR, BLOCK));
        if let Some(mut left) = self.clients[SOURCE].take_if(|_| self.running == DESTINATION) {
            assert_only_errors(&mut left);
        }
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
            let was_connected =
                self.clients[node].take().is_some() || (node == SOURCE && self.running == DESTINATION);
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
    let (exports, image) = ([cluster.attach("vm", SOURCE, ""), String::new()], Image::zeros(SIZE));
    let mut vm = Migration { cluster: &mut cluster, exports, image, clients: [None, None], running: SOURCE };
    vm.connect(SOURCE);
    vm.restart_each_node(is_clean);
    vm.exports[DESTINATION] = vm.cluster.migrate("vm", DESTINATION, "");
    vm.restart_each_node(is_clean);
    vm.connect(DESTINATION);
    vm.restart_each_node(is_clean);
    let (stays, goes) = if is_called_off { (SOURCE, DESTINATION) } else { (DESTINATION, SOURCE) };
    vm.running = stays;
    vm.restart_each_node(is_clean);

    vm.clients[goes] = None;
    vm.restart_each_node(is_clean);
    vm.cluster.run(&format!("disk detach vm --node n{goes}"));
    vm.restart_each_node(is_clean);
    assert_ended(vm.cluster, &[goes], &vm.exports[goes]);
}

#[test]
fn a_migration_survives_a_crash_of_each_node_at_every_step() {
    migrate_through_restarts(false, false);
}

#[test]
fn a_migration_survives_a_restart_of_each_node_at_every_step_and_is_called_off_at_the_last() {
    migrate_through_restarts(true, true);
}

#[test]
fn either_node_carries_on_while_the_other_is_paused() {
    let mut cluster = Cluster::start(7);
    cluster.run("disk create vm --size 8M");
    let (mut source, mut image) =
        (cluster.connect(SOURCE, &cluster.attach("vm", SOURCE, "")), Image::zeros(SIZE));
    let mut destination = cluster.connect(DESTINATION, &cluster.migrate("vm", DESTINATION, ""));
    image.scribble(&mut source, 0, 2 * MIB);
    assert_same(&destination.read_all(), &image, "the disk at its destination");
    cluster.freeze(&[DESTINATION]);
    image.scribble(&mut source, 0, MIB);
    cluster.thaw(&[DESTINATION]);
    assert_same(&destination.read_all(), &image, "the disk through the node that was paused");

    image.scribble(&mut source, 0, 2 * MIB);
    cluster.freeze(&[SOURCE]);
    assert_same(&destination.read_all(), &image, "the disk while its writer is paused");
    image.scribble(&mut destination, 0, MIB);
    cluster.thaw(&[SOURCE]);
    assert!(source.write(4 * MIB, &pattern(BLOCK)).is_err(), "the source wrote after its destination");
    assert_only_errors(&mut source);
    assert_same(&destination.read_all(), &image, "the disk after the source has woken");
}

/// Bugs 1812 and 1813.
#[test]
fn an_nbd_guest_is_told_of_growth_only_after_its_migration_even_if_it_is_idle() {
    let cluster = Cluster::start(5);
    cluster.run("disk create vm --size 4M");
    let mut source = cluster.connect(SOURCE, &cluster.attach("vm", SOURCE, ""));
    let export = cluster.migrate("vm", DESTINATION, "");
    let destination = cluster.connect(DESTINATION, &export);
    cluster.try_run("disk resize vm --size 8M --reconnect").exits(3).says("migrating from node n0");
    source.read(0, BLOCK).unwrap();
    drop(source);
    cluster.run("disk detach vm --node n0");

    cluster.run("disk resize vm --size 8M --reconnect");
    assert!(destination.has_reply_within(GIVE_UP), "it wasn't hung up on");
    drop(destination);
    cluster.connect(DESTINATION, &export).write(7 * MIB, &pattern(BLOCK)).unwrap();
}

/// Bugs 1727 and 1801.
#[test]
fn a_second_part_needs_a_stamp_or_the_callers_word() {
    let (mut cluster, top) = (Cluster::plan(3, &[]), tempfile::tempdir().unwrap());
    [SOURCE, DESTINATION]
        .into_iter()
        .for_each(|node| cluster.set_flag(node, "socket-dir", top.path().display()));
    let cluster = cluster.launch();
    cluster.run("disk create vm --size 4M");
    let at = |flags: &str, node: usize| flags.replace("PATH", &format!("{}/{node}", top.path().display()));
    let parts = || cluster.run("disk show vm")["reservation"]["nodes"].as_array().unwrap().len();
    for (source, destination, needs_word) in [
        ("", "", true),
        ("--socket PATH", "--socket PATH", true),
        ("--socket PATH", "--vhost PATH --machine pc", true),
        ("--vhost PATH --machine pc", "--socket PATH", true),
        ("--vhost PATH --machine pc", "", true),
        ("--vhost PATH --machine other", "--vhost PATH", true),
        ("--vhost PATH", "--vhost PATH", true),
        ("--vhost PATH", "--vhost PATH --machine pc", false),
        ("--vhost PATH --machine pc", "--vhost PATH", false),
    ] {
        cluster.attach("vm", SOURCE, &format!("--force --owner vm {}", at(source, SOURCE)));
        let line = format!("disk migrate vm --to n1 {}", at(destination, DESTINATION));
        if needs_word {
            cluster.try_run(&line).exits(1).says("--managed");
            assert_eq!(parts(), 1, "{line}");
            cluster.run(&format!("{line} --managed"));
        }
        // The word isn't kept.
        cluster.try_run(&line).exits(needs_word.into());
        assert_eq!(parts(), 2, "{line}");
    }
    for node in [SOURCE, DESTINATION] {
        let line = format!("disk attach vm --node n{node} --owner vm {}", at("--socket PATH", node));
        cluster.try_run(&line).exits(1).says("detach one of the two");
    }
    cluster.run("disk detach vm --node n1");
    cluster.attach("vm", SOURCE, &at("--owner vm --socket PATH", SOURCE));
}

/// On a word that the test then breaks.
fn connect_at_both_nodes() -> (Cluster, [Client; 2]) {
    let cluster = Cluster::start(3);
    cluster.run("disk create vm --size 4M");
    let source = cluster.connect(SOURCE, &cluster.attach("vm", SOURCE, ""));
    let destination = cluster.connect(DESTINATION, &cluster.migrate("vm", DESTINATION, ""));
    (cluster, [source, destination])
}

// Known issue: bug 3001.
#[test]
#[should_panic(expected = "the copy has undone a write")]
fn a_copy_of_a_disk_onto_itself_undoes_no_write() {
    let (_cluster, [mut source, mut destination]) = connect_at_both_nodes();
    let (copied, written) = (source.read(0, BLOCK).unwrap(), pattern(BLOCK));
    source.write(0, &written).unwrap();
    let _ = destination.write(0, &copied);
    assert!(destination.read(0, BLOCK).unwrap() == written, "the copy has undone a write");
}

// Known issue: bug 3001.
#[test]
#[should_panic(expected = "a guest with a stale cache was served")]
fn an_nbd_destination_is_refused_once_its_source_has_run_on_and_written() {
    let (_cluster, [mut source, mut destination]) = connect_at_both_nodes();
    // This is all that either QEMU sends as the guest moves.
    source.flush().unwrap();
    source.write(0, &pattern(SECTOR)).unwrap();
    assert!(destination.write(0, &[0; BLOCK]).is_err(), "a guest with a stale cache was served");
}
