//! A VM that is started at the other node of a migration is safe from what its earlier QEMU left behind.

use std::io::Write;
use std::net::Shutdown;
use std::path::PathBuf;
use std::thread;

use kelpie_nbd_wire::transmission::Request;
use tempfile::TempDir;

use crate::harness::nbd::{Client, Command};
use crate::harness::*;
use crate::reservations::assert_ended;

const SIZE: usize = 8 * MIB;

/// Gives a path that n0 can serve.
fn start_with_socket() -> (Cluster, PathBuf, TempDir) {
    let (mut cluster, sockets) = (Cluster::plan(5, &[]), tempfile::tempdir().unwrap());
    cluster.set_flag(0, "socket-dir", sockets.path().join("vms").display());
    (cluster.launch(), sockets.path().join("vms/vm"), sockets)
}

/// The exports at n0 and n1 of a disk that is migrating from the one to the other.
fn begin_migration(cluster: &Cluster, flags: &str) -> ([String; 2], Image) {
    let image = cluster.fill("vm", SIZE);
    ([cluster.attach("vm", 0, flags), cluster.migrate("vm", 1, "")], image)
}

/// Returns once n0 has done all that it will with its last connection. Until then it isn't detached without force.
fn assert_unharmed(cluster: &Cluster, mut new: Client, image: &Image) {
    until(
        "n0 to close its connection",
        || cluster.try_run("disk detach vm --node n0"),
        |it| it.code == Some(0),
    );
    assert_same(&new.read_all(), image, "the disk after the old write came through");
}

/// The old QEMU tries its export again, at whatever has this node's NBD address.
#[track_caller]
fn assert_kept_out(cluster: &Cluster, node: usize, export: &str, new: &mut Client, image: &Image) {
    let try_write = || cluster.try_connect(node, export).map(|mut old| old.write(0, &[7; BLOCK]));
    let is_final = |why: &String| why.contains("has been ended");
    let outcome = until("the old QEMU's answer", try_write, |it| it.as_ref().err().is_none_or(is_final));
    assert_same(&new.read_all(), image, "the disk after the old QEMU's next try");
    assert!(outcome.is_err(), "the old QEMU was let in");
}

/// n0 dies and is detached by force, and the VM writes at n1. Gives n0's export, and the VM's connection.
fn force_out(cluster: &mut Cluster, flags: &str) -> (String, Client, Image) {
    let ([old, export], mut image) = begin_migration(cluster, flags);
    cluster.kill(&[0]);
    cluster.run("disk detach vm --node n0 --force");
    let mut new = cluster.connect(1, &export);
    image.scribble(&mut new, 0, BLOCK);
    (old, new, image)
}

/// The command goes through that node, which is sure to know of itself.
fn migrate_to(cluster: &Cluster, node: usize) -> String {
    cluster.via(node, &format!("disk migrate vm --to n{node} --managed"))["export"].as_str().unwrap().into()
}

#[test]
fn a_write_left_in_a_paused_nodes_socket_never_lands_on_one_through_the_other_node() {
    let (mut cluster, path, _sockets) = start_with_socket();
    let ([_, export], mut image) = begin_migration(&cluster, &format!("--socket {}", path.display()));
    let mut old = Client::connect_unix(&path, "").unwrap();
    image.scribble(&mut old, 0, BLOCK);
    cluster.freeze(&[0]);
    // More than run at once, so that the end of the stream stays out of sight.
    let write = |sector| {
        let (cookie, offset, length) = (sector, sector * SECTOR as u64, SECTOR as u32);
        let header = Request { flags: 0, command: Command::Write, cookie, offset, length };
        [&header.encode()[..], &[7; SECTOR]].concat()
    };
    old.stream.write_all(&(0..300).flat_map(write).collect::<Vec<_>>()).unwrap();
    old.stream.shutdown(Shutdown::Both).unwrap();

    let mut new = cluster.connect(1, &export);
    image.scribble(&mut new, 0, BLOCK);
    cluster.thaw(&[0]);
    assert_unharmed(&cluster, new, &image);
}

/// The network delivers a client's write to n0 after it has gone, and nothing else.
fn delay_write(meanwhile: fn(&mut Client, &mut Image)) {
    network::in_namespaces(|| {
        let cluster = Cluster::plan(5, &[]);
        cluster.shell("ip link set lo up");
        let cluster = cluster.launch();
        let (exports, mut image) = begin_migration(&cluster, "");
        let mut old = cluster.connect(0, &exports[0]);
        image.scribble(&mut old, 0, BLOCK);
        let mut new = cluster.connect(1, &exports[1]);
        meanwhile(&mut new, &mut image);

        // A client that hears nothing acknowledges nothing, and sends no reset.
        let port = old.stream.local_addr().unwrap().port();
        let chain = format!("chain c {{ type filter hook input priority 0; tcp dport {port} drop; }}");
        cluster.shell(&format!("nft 'table ip t {{ {chain}; }}'"));
        old.send(Command::Write, 0, BLOCK, &pattern(BLOCK)).unwrap();
        assert_unharmed(&cluster, new, &image);
        // Or dropping it would wait to hear from the node.
        old.stream.shutdown(Shutdown::Both).unwrap();
    });
}

#[test]
fn a_delayed_write_never_lands_on_one_through_the_other_node() {
    delay_write(|new, image| image.scribble(new, 0, BLOCK));
}

#[test]
fn a_delayed_write_never_changes_what_the_other_node_has_read_through_this_one() {
    delay_write(|new, image| assert_same(&new.read_all(), image, "the disk"));
}

#[test]
fn a_live_clients_long_writes_are_carried_out_though_the_other_node_keeps_reading() {
    let cluster = Cluster::start(5);
    cluster.run("disk create vm --size 32M");
    let exports = [cluster.attach("vm", 0, ""), cluster.migrate("vm", 1, "")];
    let [mut source, mut destination] = [0, 1].map(|node| cluster.connect(node, &exports[node]));
    let mut image = Image::zeros(32 * MIB);
    thread::scope(|threads| {
        let writing = threads.spawn(|| (0..3).for_each(|_| image.scribble(&mut source, 0, 32 * MIB)));
        while !writing.is_finished() {
            destination.read(0, BLOCK).unwrap();
        }
    });
    assert_same(&destination.read_all(), &image, "the disk");
}

#[test]
fn a_node_that_was_detached_by_force_gets_a_new_export_and_never_serves_the_old() {
    let mut cluster = Cluster::start(5);
    let (old, mut new, mut image) = force_out(&mut cluster, "--owner uuid");
    cluster.revive(&[0]);
    for line in ["detach vm --node n0", "migrate vm --to n2 --managed", "detach vm --node n2"] {
        cluster.run(&format!("disk {line}"));
    }
    cluster.try_run("disk attach vm --node n0 --owner uuid").exits(1);
    assert_ended(&cluster, &[0], &old);

    let export = migrate_to(&cluster, 0);
    assert_eq!(migrate_to(&cluster, 0), export);
    assert_kept_out(&cluster, 0, &old, &mut new, &image);
    let mut back = cluster.connect(0, &export);
    image.scribble(&mut back, MIB, BLOCK);
    assert_same(&back.read_all(), &image, "the disk after its return");
}

/// Only its NBD address stays the same, which no epoch has.
#[test]
fn a_host_that_was_detached_by_force_keeps_its_old_qemu_out_under_another_name() {
    for (is_new, is_removed) in [(true, true), (true, false), (false, false)] {
        let mut cluster = Cluster::start(6);
        let (old, mut new, image) = force_out(&mut cluster, "");
        if is_removed {
            cluster.run("member remove n0");
        }
        let heir = if is_new { cluster.plan_node() } else { 5 };
        if !is_new {
            cluster.stop(heir);
            cluster.readdress(heir);
        }
        cluster.set_flag(heir, "nbd", cluster.flag(0, "nbd").to_owned());
        cluster.revive(&[heir]);
        let address = format!("{:?}", cluster.flag(heir, "listen"));
        let status = || cluster.try_via(heir, "status").stdout;
        until("its epoch to have its address", status, |status| status.contains(&address));

        let export = migrate_to(&cluster, heir);
        assert_kept_out(&cluster, 0, &old, &mut new, &image);
        cluster.assert_holds(heir, &export, &image);
    }
}

#[test]
fn a_migration_to_a_node_that_is_about_to_move_lets_no_old_qemu_in_at_its_old_host() {
    let mut cluster = Cluster::start(5);
    let (old, mut new, image) = force_out(&mut cluster, "");
    let export = cluster.migrate("vm", 0, "");
    let (heir, old_address) = (cluster.plan_node(), cluster.flag(0, "nbd").to_owned());
    cluster.set_flag(heir, "nbd", old_address);
    cluster.readdress(0);
    cluster.revive(&[0, heir]);
    cluster.await_ok();
    assert_eq!(migrate_to(&cluster, 0), export);
    cluster.assert_holds(0, &export, &image);
    cluster.via(0, "disk detach vm --node n0");

    let last = migrate_to(&cluster, heir);
    for earlier in [old, export] {
        assert_kept_out(&cluster, heir, &earlier, &mut new, &image);
    }
    cluster.assert_holds(heir, &last, &image);
}

#[test]
fn a_migration_to_a_new_host_and_then_to_one_that_was_detached_by_force_lets_no_old_qemu_in() {
    let mut cluster = Cluster::start(5);
    let (old, mut new, image) = force_out(&mut cluster, "");
    let newcomer = cluster.plan_node();
    cluster.revive(&[0, newcomer]);
    cluster.await_ok();
    migrate_to(&cluster, newcomer);
    cluster.via(newcomer, &format!("disk detach vm --node n{newcomer}"));

    let export = migrate_to(&cluster, 0);
    assert_kept_out(&cluster, 0, &old, &mut new, &image);
    cluster.assert_holds(0, &export, &image);
}

#[test]
fn a_node_that_has_a_part_and_then_moves_to_a_detached_host_serves_its_own_export_alone() {
    for is_forced_out in [true, false] {
        let mut cluster = Cluster::start(6);
        let ([old, export], mut image) = begin_migration(&cluster, "");
        cluster.run(&format!("disk detach vm --node n0 {}", if is_forced_out { "--force" } else { "" }));
        cluster.kill(&[0]);
        let mut new = cluster.connect(1, &export);
        image.scribble(&mut new, 0, BLOCK);
        let own = cluster.migrate("vm", 5, "");
        cluster.stop(5);
        cluster.readdress(5);
        cluster.set_flag(5, "nbd", cluster.flag(0, "nbd").to_owned());
        cluster.revive(&[5]);

        for other in [old, export] {
            assert_kept_out(&cluster, 0, &other, &mut new, &image);
        }
        let mut moved = eventually("the VM to get in", || cluster.try_connect(5, &own));
        assert_same(&moved.read_all(), &image, "the disk at the node that has moved");
    }
}

#[test]
fn a_node_that_has_a_part_and_then_takes_a_forced_out_hosts_address_does_not_let_its_qemu_in() {
    let mut cluster = Cluster::start(6);
    let (old, mut new, image) = force_out(&mut cluster, "");
    cluster.migrate("vm", 5, "");
    cluster.stop(5);
    cluster.set_flag(5, "nbd", cluster.flag(0, "nbd").to_owned());
    cluster.revive(&[5]);
    assert_kept_out(&cluster, 0, &old, &mut new, &image);
}

#[test]
fn a_process_that_was_away_from_its_socket_for_a_detach_is_not_let_in_by_a_later_migration() {
    for has_finished in [false, true] {
        let (mut cluster, path, _sockets) = start_with_socket();
        let socket = format!("--socket {}", path.display());
        let (_, mut image) = begin_migration(&cluster, &socket);
        let mut old = Client::connect_unix(&path, "").unwrap();
        image.scribble(&mut old, 0, BLOCK);
        if !has_finished {
            cluster.kill(&[0]);
            cluster.revive(&[0]);
            cluster.await_ok();
        }
        drop(old);
        cluster.run("disk detach vm --node n0");
        cluster.migrate("vm", 0, &socket);
        assert_eq!(Client::connect_unix(&path, "").is_ok(), has_finished);
    }
}

#[test]
fn a_qemu_that_closed_its_connection_to_make_another_is_not_let_in_by_a_later_migration() {
    let cluster = Cluster::start(5);
    let (exports, mut image) = begin_migration(&cluster, "");
    let mut old = cluster.connect(0, &exports[0]);
    image.scribble(&mut old, 0, BLOCK);
    old.stream.shutdown(Shutdown::Write).unwrap();
    std::io::copy(&mut old.stream, &mut std::io::sink()).unwrap();
    let mut new = cluster.connect(1, &exports[1]);
    image.scribble(&mut new, 0, BLOCK);
    cluster.run("disk detach vm --node n0");
    migrate_to(&cluster, 0);
    assert_kept_out(&cluster, 0, &exports[0], &mut new, &image);
}

#[test]
fn a_vm_migrates_there_and_back_without_force_though_each_source_is_ended_with_sigkill() {
    let cluster = Cluster::start(5);
    cluster.run("disk create vm --size 4M");
    let open = |node, export: String| QemuIo::open(&["-f", "raw", &cluster.url(node, &export)]);
    let mut source = open(0, cluster.attach("vm", 0, ""));
    assert!(source.is_served("write -P 1 0 4k"));
    for (round, (from, to)) in (1..).zip([(0, 1), (1, 0), (0, 1)]) {
        let mut destination = open(to, cluster.migrate("vm", to, ""));
        assert!(destination.is_served(&format!("read -P {round} 0 4k")));
        assert!(destination.is_served(&format!("write -P {} 0 4k", round + 1)));
        drop(std::mem::replace(&mut source, destination));
        cluster.run(&format!("disk detach vm --node n{from}"));
    }
    assert!(source.is_served("read -P 4 0 4k"));
}
