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

/// The export of a disk that is migrating from n0 to n1.
fn begin_migration(cluster: &Cluster, flags: &str) -> (String, Image) {
    let image = cluster.fill("vm", SIZE);
    let export = cluster.attach("vm", 0, flags);
    cluster.run("disk migrate vm --to n1");
    (export, image)
}

/// Returns once n0 has done all that it will with its last connection.
fn assert_unharmed(cluster: &Cluster, export: &str, mut new: Client, image: &Image) {
    drop(eventually("n0 to close its connection", || cluster.try_connect(0, export)));
    assert_same(&new.read_all(), image, "the disk after the old write came through");
}

#[test]
fn a_write_left_in_a_paused_nodes_socket_never_lands_on_one_through_the_other_node() {
    let (mut cluster, path, _sockets) = start_with_socket();
    let (export, mut image) = begin_migration(&cluster, &format!("--socket {}", path.display()));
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
    assert_unharmed(&cluster, &export, new, &image);
}

/// The network delivers a client's write to n0 after it has gone, and nothing else.
fn delay_write(meanwhile: fn(&mut Client, &mut Image)) {
    network::in_namespaces(|| {
        let cluster = Cluster::plan(5, &[]);
        cluster.shell("ip link set lo up");
        let cluster = cluster.launch();
        let (export, mut image) = begin_migration(&cluster, "");
        let mut old = cluster.connect(0, &export);
        image.scribble(&mut old, 0, BLOCK);
        let mut new = cluster.connect(1, &export);
        meanwhile(&mut new, &mut image);

        // A client that hears nothing acknowledges nothing, and sends no reset.
        let port = old.stream.local_addr().unwrap().port();
        let chain = format!("chain c {{ type filter hook input priority 0; tcp dport {port} drop; }}");
        cluster.shell(&format!("nft 'table ip t {{ {chain}; }}'"));
        old.send(Command::Write, 0, BLOCK, &pattern(BLOCK)).unwrap();
        assert_unharmed(&cluster, &export, new, &image);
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
    let (export, mut image) = (cluster.attach("vm", 0, ""), Image::zeros(32 * MIB));
    cluster.run("disk migrate vm --to n1");
    let [mut source, mut destination] = [0, 1].map(|node| cluster.connect(node, &export));
    thread::scope(|threads| {
        let writing = threads.spawn(|| (0..3).for_each(|_| image.scribble(&mut source, 0, 32 * MIB)));
        while !writing.is_finished() {
            destination.read(0, BLOCK).unwrap();
        }
    });
    assert_same(&destination.read_all(), &image, "the disk");
}

#[test]
fn a_node_that_was_detached_by_force_serves_the_export_again_only_on_the_operators_word() {
    let mut cluster = Cluster::start(5);
    let (export, mut image) = begin_migration(&cluster, "--owner uuid");
    cluster.kill(&[0]);
    cluster.run("disk detach vm --node n0 --force");
    let mut new = cluster.connect(1, &export);
    image.scribble(&mut new, 0, BLOCK);
    cluster.revive(&[0]);

    // Neither a detach that changes nothing nor another migration shows that n0's QEMU has stopped.
    for line in ["detach vm --node n0", "migrate vm --to n2", "detach vm --node n2"] {
        cluster.run(&format!("disk {line}"));
    }
    let refusal = cluster.try_run("disk migrate vm --to n0").exits(1);
    refusal.says("n0 was detached by force").says("has been stopped, and add --force");
    cluster.try_run("disk attach vm --node n0 --owner uuid").exits(1);
    assert_ended(&cluster, &[0], &export);
    assert_same(&new.read_all(), &image, "the disk after the refusal");

    for line in ["disk migrate vm --to n0 --force", "disk migrate vm --to n0"] {
        assert_eq!(cluster.run(line)["export"], export);
    }
    let mut back = cluster.connect(0, &export);
    image.scribble(&mut back, MIB, BLOCK);
    assert_same(&back.read_all(), &image, "the disk after the advice");
}

/// Only its NBD address stays the same, which no epoch has.
#[test]
fn a_host_that_was_detached_by_force_gets_no_part_unasked_under_another_name() {
    for (is_new, is_removed) in [(true, true), (true, false), (false, false)] {
        let mut cluster = Cluster::start(6);
        let (export, mut image) = begin_migration(&cluster, "");
        cluster.kill(&[0]);
        cluster.run("disk detach vm --node n0 --force");
        let mut new = cluster.connect(1, &export);
        image.scribble(&mut new, 0, BLOCK);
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

        let migrate = format!("disk migrate vm --to n{heir}");
        let outcome = cluster.try_via(heir, &migrate);
        if let Ok(mut old) = cluster.try_connect(0, &export) {
            old.write(0, &[7; BLOCK]).unwrap();
        }
        assert_same(&new.read_all(), &image, "the disk after the old QEMU's next try");
        outcome.exits(1).says("n0 was detached by force").says("has been stopped, and add --force");

        // The operator's word holds while that part lasts.
        for line in [format!("{migrate} --force"), migrate] {
            cluster.via(heir, &line);
        }
        cluster.assert_holds(heir, &export, &image);
    }
}

#[test]
fn forcing_a_migration_to_a_node_that_is_about_to_move_does_not_vouch_for_its_old_host() {
    let mut cluster = Cluster::start(5);
    let (export, mut image) = begin_migration(&cluster, "");
    cluster.kill(&[0]);
    cluster.run("disk detach vm --node n0 --force");
    let mut new = cluster.connect(1, &export);
    image.scribble(&mut new, 0, BLOCK);
    cluster.run("disk migrate vm --to n0 --force");
    let (heir, old_address) = (cluster.plan_node(), cluster.flag(0, "nbd").to_owned());
    cluster.set_flag(0, "nbd", cluster.flag(heir, "nbd").to_owned());
    cluster.set_flag(heir, "nbd", old_address);
    cluster.readdress(0);
    cluster.revive(&[0, heir]);
    cluster.await_ok();
    cluster.via(0, "disk migrate vm --to n0 --force");
    cluster.assert_holds(0, &export, &image);
    cluster.via(0, "disk detach vm --node n0");

    let migrate = format!("disk migrate vm --to n{heir}");
    let outcome = cluster.try_via(heir, &migrate);
    if let Ok(mut old) = cluster.try_connect(heir, &export) {
        old.write(0, &[7; BLOCK]).unwrap();
    }
    assert_same(&new.read_all(), &image, "the disk after the old QEMU's next try");
    outcome.exits(1).says("n0 was detached by force");
    cluster.via(heir, &format!("{migrate} --force"));
    cluster.assert_holds(heir, &export, &image);
}

#[test]
fn forcing_a_migration_to_a_new_host_does_not_vouch_for_one_that_was_detached_by_force() {
    let mut cluster = Cluster::start(5);
    let (export, mut image) = begin_migration(&cluster, "");
    cluster.kill(&[0]);
    cluster.run("disk detach vm --node n0 --force");
    let mut new = cluster.connect(1, &export);
    image.scribble(&mut new, 0, BLOCK);
    let newcomer = cluster.plan_node();
    cluster.revive(&[0, newcomer]);
    cluster.await_ok();
    cluster.via(newcomer, &format!("disk migrate vm --to n{newcomer} --force"));
    cluster.via(newcomer, &format!("disk detach vm --node n{newcomer}"));

    let outcome = cluster.try_run("disk migrate vm --to n0");
    if let Ok(mut old) = cluster.try_connect(0, &export) {
        old.write(0, &[7; BLOCK]).unwrap();
    }
    assert_same(&new.read_all(), &image, "the disk after the old QEMU's next try");
    outcome.exits(1).says("n0 was detached by force");
    cluster.run("disk migrate vm --to n0 --force");
    cluster.assert_holds(0, &export, &image);
}

/// It tries n0's address until it has written there, or has been refused for n0's sake.
fn await_old_qemus_answer(cluster: &Cluster, export: &str) {
    let try_write = || cluster.try_connect(0, export).map(|mut old| old.write(0, &[7; BLOCK]).unwrap());
    let is_advised = |why: &String| why.contains("n0 was detached by force");
    until("the old QEMU to be answered", try_write, |outcome| outcome.as_ref().err().is_none_or(is_advised))
        .unwrap_or_default();
}

#[test]
fn a_node_that_has_a_part_and_then_moves_to_a_forced_out_host_serves_it_only_on_the_operators_word() {
    for is_forced_out in [true, false] {
        let mut cluster = Cluster::start(6);
        let (export, mut image) = begin_migration(&cluster, "");
        cluster.run(&format!("disk detach vm --node n0 {}", if is_forced_out { "--force" } else { "" }));
        cluster.kill(&[0]);
        let mut new = cluster.connect(1, &export);
        image.scribble(&mut new, 0, BLOCK);
        cluster.run("disk migrate vm --to n5");
        cluster.stop(5);
        cluster.readdress(5);
        cluster.set_flag(5, "nbd", cluster.flag(0, "nbd").to_owned());
        cluster.revive(&[5]);

        if is_forced_out {
            await_old_qemus_answer(&cluster, &export);
            assert_same(&new.read_all(), &image, "the disk after the old QEMU's next try");
            cluster.try_via(5, "disk migrate vm --to n5").exits(1).says("has been stopped, and add --force");
            cluster.via(5, "disk migrate vm --to n5 --force");
        } else {
            // It may as well have moved to n1's host. That is all that it fears, so no force is needed.
            let refusal = || cluster.try_connect(5, &export).err().expect("it served unasked");
            let why = until("its refusal", refusal, |why| why.contains("`kelpie disk migrate`"));
            assert!(why.contains("node n1 was") && !why.contains("node n0"), "{why}");
            cluster.via(5, "disk migrate vm --to n5");
        }
        let mut moved = eventually("the VM to get in", || cluster.try_connect(5, &export));
        assert_same(&moved.read_all(), &image, "the disk at the node that has moved");
    }
}

#[test]
fn a_node_that_has_a_part_and_then_takes_a_forced_out_hosts_address_does_not_let_its_qemu_in() {
    let mut cluster = Cluster::start(6);
    let (export, mut image) = begin_migration(&cluster, "");
    cluster.kill(&[0]);
    cluster.run("disk detach vm --node n0 --force");
    let mut new = cluster.connect(1, &export);
    image.scribble(&mut new, 0, BLOCK);
    cluster.run("disk migrate vm --to n5");
    cluster.stop(5);
    cluster.set_flag(5, "nbd", cluster.flag(0, "nbd").to_owned());
    cluster.revive(&[5]);
    await_old_qemus_answer(&cluster, &export);
    assert_same(&new.read_all(), &image, "the disk after the old QEMU's next try");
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
        cluster.try_run(&format!("disk migrate vm --to n0 {socket}")).exits((!has_finished).into());
        cluster.run(&format!("disk migrate vm --to n0 {socket} --force"));
        assert_eq!(Client::connect_unix(&path, "").is_ok(), has_finished);
    }
}

#[test]
fn a_qemu_that_closed_its_connection_to_make_another_is_not_let_in_by_a_later_migration() {
    let cluster = Cluster::start(5);
    let (export, mut image) = begin_migration(&cluster, "");
    let mut old = cluster.connect(0, &export);
    image.scribble(&mut old, 0, BLOCK);
    old.stream.shutdown(Shutdown::Write).unwrap();
    std::io::copy(&mut old.stream, &mut std::io::sink()).unwrap();
    let mut new = cluster.connect(1, &export);
    image.scribble(&mut new, 0, BLOCK);
    cluster.run("disk detach vm --node n0");
    let outcome = cluster.try_run("disk migrate vm --to n0");
    if let Ok(mut old) = cluster.try_connect(0, &export) {
        old.write(0, &[7; BLOCK]).unwrap();
    }
    assert_same(&new.read_all(), &image, "the disk after a detached QEMU's next try");
    outcome.exits(1).says("has been stopped, and add --force");
}
