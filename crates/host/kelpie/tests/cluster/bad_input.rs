//! Bad input gets a clear error, crashes nothing and loses nothing.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream, UdpSocket};

use crate::harness::nbd::*;
use crate::harness::*;

#[test]
fn bad_nbd_requests_are_refused() {
    let cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    cluster.run("snapshot create vm@then");
    for (export, why) in
        [("nothing", "no such disk"), ("vm@never", "no such snapshot"), ("../vm", "valid name")]
    {
        let complaint = cluster.try_connect(0, export).err().unwrap();
        assert!(complaint.contains(why), "{complaint}");
    }

    let export = cluster.export(0, "vm");
    let (mut client, junk) = (cluster.connect(0, &export), pattern(2 * BLOCK));
    assert_eq!(client.read(MIB - BLOCK, 2 * BLOCK), Err(EINVAL));
    assert_eq!(client.write(MIB - BLOCK, &junk), Err(ENOSPC));
    assert_eq!(client.call(Command::Write, usize::MAX - SECTOR + 1, junk.len(), &junk), Err(ENOSPC));
    assert_eq!(client.call(Command::WriteZeroes, 0, 2 * MIB, &[]), Err(ENOSPC));
    assert_eq!(client.trim(0, 2 * MIB), Err(EINVAL));
    assert_eq!(client.read(0, 0), Err(EINVAL));
    assert_eq!(client.read(0, u32::MAX as usize), Err(EINVAL));
    assert_eq!(client.call(Command::Unknown, 0, BLOCK, &[]), Err(EINVAL));
    assert_same(&client.read_all(), &image, "the disk, on the same connection");
    drop(client);

    let mut oversized = cluster.connect(0, &export);
    assert!(oversized.call(Command::Write, 0, 1 << 31, &[]).is_err());
    drop(oversized);
    let mut garbled = cluster.connect(0, &export);
    garbled.stream.write_all(&junk[..28]).unwrap();
    assert_eq!(garbled.receive(), Err(Failure::HungUp));
    drop(garbled);
    let mut cut_short = cluster.connect(0, &export);
    cut_short.send(Command::Write, 0, junk.len(), &junk[..SECTOR]).unwrap();
    cut_short.stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!(cut_short.receive(), Err(Failure::HungUp));

    let mut snapshot = cluster.connect(1, "vm@then");
    assert_eq!((snapshot.write(0, &junk), snapshot.trim(0, BLOCK)), (Err(EPERM), Err(EPERM)));
    drop(cut_short);
    cluster.assert_heals(&[("vm", &image), ("vm@then", &image)]);
}

#[test]
fn noise_on_every_port_harms_nothing() {
    let cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    let load = Load::start(cluster.connect(0, "vm"), image);
    let datagrams = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in [0, 1, 17, 100, 1400, 60_000] {
        datagrams.send_to(&pattern(length), cluster.flag(0, "listen")).unwrap();
        for port in ["listen", "api", "nbd"] {
            let mut stream = TcpStream::connect(cluster.flag(0, port)).unwrap();
            // The node may hang up at any point.
            let _ = stream.write_all(&pattern(length)).and_then(|()| stream.shutdown(Shutdown::Write));
            let _ = stream.read_to_end(&mut Vec::new());
        }
    }
    let image = load.finish();
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn bad_commands_say_why_and_change_nothing() {
    let cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    cluster.run("snapshot create vm@then");
    let long = format!("disk create {} --size 1M", "x".repeat(129));
    for (line, code, why) in [
        ("disk create vm --size 2M", 1, "taken"),
        ("disk create '' --size 1M", 1, "valid name"),
        ("disk create a/b --size 1M", 1, "valid name"),
        ("disk create a@b --size 1M", 1, "valid name"),
        ("disk create .. --size 1M", 1, "valid name"),
        (&long, 1, "valid name"),
        ("disk create new --size 0", 1, "valid disk size"),
        ("disk create new --size 1000", 1, "valid disk size"),
        ("disk create new --size 65T", 1, "valid disk size"),
        ("disk create new --size 99999999999T", 2, "--size"),
        ("disk create new --size plenty", 2, "--size"),
        ("disk create new", 2, "--size"),
        ("disk create new --size 1M --cache writeback", 2, "unexpected argument '--cache'"),
        ("disk migrate vm --to n1 --force", 2, "unexpected argument '--force'"),
        ("disk resize vm --size 512K", 1, "only grow"),
        ("disk locate vm --offset 1M", 1, "past the end"),
        ("disk show nothing", 1, "no such disk"),
        ("disk delete nothing", 1, "no such disk"),
        ("disk delete vm", 1, "--with-snapshots"),
        ("disk clone vm@never new", 1, "no such snapshot"),
        ("disk clone vm@then vm", 1, "taken"),
        ("disk import nothing new", 1, "nothing"),
        ("snapshot create vm", 2, "NAME@SNAP"),
        ("snapshot create vm@then", 1, "taken"),
        ("snapshot rollback vm@never", 1, "no such snapshot"),
        ("snapshot delete vm@never", 1, "no such snapshot"),
        ("member drain nobody", 1, "no such node"),
        ("cluster accept-loss --yes", 1, "no loss"),
    ] {
        cluster.try_run(line).exits(code).says(why);
    }
    assert_eq!(cluster.names("disk list"), ["vm"]);
    assert_eq!(cluster.names("snapshot list vm"), ["then"]);
    cluster.assert_heals(&[("vm", &image)]);
}

#[track_caller]
fn assert_refused(cluster: &mut Cluster, node: usize, why: &str) {
    let said = cluster.refused_start(node);
    assert!(said.contains(why), "{why:?} is missing from: {said}");
}

#[test]
fn a_wrong_secret_neither_commands_nor_joins() {
    let mut cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    cluster.shell("$KELPIE secret > wrong");
    cluster.try_run("disk delete vm --secret-file wrong").exits(1).says("secret");

    let stranger = cluster.plan_node();
    cluster.set_flag(stranger, "secret-file", cluster.path("wrong").display());
    assert_refused(&mut cluster, stranger, "another secret");
    assert_eq!(cluster.names("member list"), ["n0", "n1", "n2"]);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_folder_port_or_name_that_is_in_use_is_refused() {
    let mut cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);

    let squatter = cluster.plan_node();
    cluster.set_flag(squatter, "data", cluster.data(1).display());
    assert_refused(&mut cluster, squatter, "in use by another process");

    let namesake = cluster.plan_node();
    cluster.set_flag(namesake, "name", "n1");
    assert_refused(&mut cluster, namesake, "already running");

    let late = cluster.plan_node();
    for port in ["listen", "api", "nbd"] {
        let address = cluster.flag(late, port).to_owned();
        let _taken = TcpListener::bind(&address).unwrap();
        assert_refused(&mut cluster, late, &address);
    }
    assert_eq!(cluster.names("member list"), ["n0", "n1", "n2"]);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_folder_of_another_cluster_is_refused() {
    let ours = Cluster::start(3);
    // The same secret, so that only the cluster's id tells them apart.
    let theirs = Cluster::plan(3, &[]);
    fs::copy(ours.path("secret"), theirs.path("secret")).unwrap();
    let mut theirs = theirs.launch();
    let images = [ours.fill("vm", MIB), theirs.fill("vm", MIB)];

    theirs.stop(2);
    theirs.set_flag(2, "join", ours.flag(0, "listen"));
    assert_refused(&mut theirs, 2, "another cluster");
    theirs.set_flag(2, "join", theirs.flag(0, "listen").to_owned());
    theirs.revive(&[2]);
    ours.assert_heals(&[("vm", &images[0])]);
    theirs.assert_heals(&[("vm", &images[1])]);
}

/// Sets the format version in a node's two identity files, and keeps their checksums right.
fn change_format(cluster: &Cluster, node: usize, format: u32) {
    for file in cluster.files(node, "member-") {
        let mut bytes = fs::read(&file).unwrap();
        let word = |at: usize| u32::from_le_bytes(*bytes[at..].first_chunk().unwrap());
        let end = 20 + word(16) as usize;
        bytes[12..16].copy_from_slice(&format.to_le_bytes());
        let checksum = kelpie_types::crc32c(&bytes[12..end]);
        bytes[8..12].copy_from_slice(&checksum.to_le_bytes());
        fs::write(file, bytes).unwrap();
    }
}

#[test]
fn a_folder_of_another_format_is_refused_and_left_alone() {
    let mut cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    cluster.stop(2);
    let newest = kelpie_membership::Release::this().newest_format;
    change_format(&cluster, 2, newest + 1);
    cluster.shell("cp -a n2 before");
    assert_refused(&mut cluster, 2, "upgrade kelpie");
    cluster.shell("diff -r n2 before");

    change_format(&cluster, 2, 8);
    cluster.shell("cp -a n2 older");
    assert_refused(
        &mut cluster,
        2,
        &format!("has format 8, and this program reads only formats 9 to {newest}"),
    );
    cluster.shell("diff -r n2 older");

    change_format(&cluster, 2, newest);
    cluster.revive(&[2]);
    cluster.assert_heals(&[("vm", &image)]);
}
