//! The programs that people really use: QEMU's tools, libnbd's, fio and e2fsprogs.

use std::fs;

use serde_json::json;

use crate::harness::*;

#[test]
fn qemu_img_and_qemu_io_work() {
    let cluster = Cluster::start(6);
    cluster.run("disk create vm --size 32M");
    let url = |node| cluster.url(node, "vm");
    assert_eq!(
        cluster.shell(&format!("qemu-img info --output=json {}", url(0))).json()["virtual-size"],
        32 * MIB
    );

    let writes = "-c 'write -P 7 0 12M' -c 'write -f -P 9 4193792 1536' -c 'write -z 1M 1M' \
                  -c 'discard 8M 4M' -c flush";
    cluster.shell(&format!("qemu-io -f raw -d unmap {writes} {}", url(1)));
    let reads = "-c 'read -P 7 0 1M' -c 'read -P 0 1M 1M' -c 'read -P 9 4193792 1536' \
                 -c 'read -P 7 4195328 3M' -c 'read -P 0 8M 24M'";
    cluster.shell(&format!("qemu-io -f raw {reads} {}", url(2)));

    fs::write(cluster.path("raw"), [pattern(9 * MIB), vec![0; 22 * MIB], pattern(MIB)].concat()).unwrap();
    cluster.shell("qemu-img convert -f raw -O qcow2 raw qcow2");
    cluster.shell(&format!("qemu-img convert -n -W -f qcow2 -O raw qcow2 {}", url(3)));
    cluster.shell(&format!("qemu-img compare -f raw -F raw raw {}", url(4)));
}

#[test]
fn nbdcopy_and_nbdinfo_work_over_tcp_and_unix_sockets() {
    // A socket's path must be short, which the cluster's folder may not be.
    let sockets = tempfile::tempdir().unwrap();
    let socket = sockets.path().join("nbd").display().to_string();
    let mut cluster = Cluster::plan(6, &[]);
    cluster.set_flag(5, "nbd", format!("unix:{socket}"));
    let cluster = cluster.launch();
    cluster.run("disk create vm --size 16M");

    let contents = [pattern(5 * MIB), vec![0; 10 * MIB], pattern(MIB)].concat();
    fs::write(cluster.path("in"), &contents).unwrap();
    let url = cluster.run("disk url vm --node n5")["url"].clone();
    assert!(url.as_str().unwrap().ends_with(&format!("?socket={socket}")), "{url}");
    cluster.shell(&format!("nbdcopy --flush --connections=4 in {url}"));
    cluster.shell(&format!("nbdcopy {} out", cluster.url(1, "vm")));
    assert_same(&fs::read(cluster.path("out")).unwrap(), &contents, "the copy");

    let map = cluster.shell(&format!("nbdinfo --map --json {}", cluster.url(2, "vm"))).json();
    let extents: Vec<_> = map.as_array().unwrap().iter().map(|e| json!([e["length"], e["type"]])).collect();
    assert_eq!(json!(extents), json!([[5 * MIB, 0], [10 * MIB, 3], [MIB, 0]]));

    let list = cluster.shell(&format!("nbdinfo --json {}", cluster.url(3, "vm"))).json();
    let export = &list["exports"][0];
    assert_eq!(export["export-size"], 16 * MIB);
    for ability in ["flush", "fua", "trim", "zero"] {
        assert_eq!(export[format!("can_{ability}")], true, "{ability}");
    }
    assert_eq!(export["can_multi_conn"], false);

    cluster.run("snapshot create vm@s");
    let url = cluster.url(4, "vm@s");
    cluster.shell(&format!(
        "nbdinfo --can multi-conn {url} && nbdcopy --connections=4 --threads=4 {url} shared"
    ));
    assert_same(&fs::read(cluster.path("shared")).unwrap(), &contents, "the snapshot's copy");
}

#[test]
fn fio_verifies_its_writes_by_a_url_and_by_a_reservation() {
    let cluster = Cluster::start(6);
    for disk in ["unreserved", "reserved"] {
        cluster.run(&format!("disk create {disk} --size 24M"));
        let job = "fio --name=job --ioengine=nbd --rw=randwrite --bsrange=512-64k --size=24M --iodepth=32 \
                   --verify=crc32c --verify_fatal=1 --output-format=terse";
        let url = |node| match disk {
            "reserved" => cluster.url(node, &cluster.attach(disk, node, "--force")),
            _ => cluster.url(node, disk),
        };
        cluster.shell(&format!("{job} --end_fsync=1 --uri={}", url(0)));
        cluster.shell(&format!("{job} --verify_only --uri={}", url(1)));
    }
    assert!(cluster.metric(1, "guest_read_bytes_total") > 24 * MIB, "fio verified too little");
    cluster.run("check");
}

#[test]
fn an_ext4_image_comes_out_of_another_node_identical_and_clean() {
    let cluster = Cluster::start(6);
    fs::create_dir(cluster.path("files")).unwrap();
    for file in 0..200 {
        fs::write(cluster.path(&format!("files/{file}")), pattern(file * 701)).unwrap();
    }
    cluster.shell("mke2fs -q -t ext4 -d files in 64M");

    cluster.run("disk create by-nbd --size 64M");
    cluster.shell(&format!("qemu-img convert -n -f raw -O raw in {}", cluster.url(0, "by-nbd")));
    cluster.shell(&format!("nbdcopy {} out", cluster.url(3, "by-nbd")));
    cluster.shell("cmp in out && e2fsck -fn out");

    cluster.via(1, "disk import in by-api");
    cluster.via(4, "disk export by-api exported");
    cluster.shell("cmp in exported && e2fsck -fn exported");
    assert!(number(&cluster.run("disk show by-api")["allocated"]) < 32 * MIB, "holes were filled in");
    assert!(cluster.run("disk show by-api")["parent"].is_null());
    assert_eq!(cluster.names("disk list"), ["by-api", "by-nbd"]);
    cluster.await_checkpoints();
    cluster.await_three_copies_and_no_more();
}

/// QEMU reads, is idle while its node restarts, and reads again once all is well. Returns what it said.
fn read_around_a_restart(options: &str) -> String {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::process::{Command, Stdio};

    let mut cluster = Cluster::start(3);
    cluster.run("disk create vm --size 4M");
    let export = cluster.attach("vm", 0, "");
    let (host, port) = cluster.flag(0, "nbd").split_once(':').unwrap();
    let disk =
        format!("driver=nbd,export={export},server.type=inet,server.host={host},server.port={port}{options}");
    let mut command = Command::new("qemu-io");
    let mut qemu =
        command.args(["--image-opts", &disk]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut input, mut output) = (qemu.stdin.take().unwrap(), BufReader::new(qemu.stdout.take().unwrap()));
    let mut said = String::new();
    writeln!(input, "read 0 4k").unwrap();
    output.read_line(&mut said).unwrap();
    assert!(said.contains("read 4096/4096"), "{said}");

    cluster.stop(0);
    cluster.revive(&[0]);
    cluster.await_ok();
    writeln!(input, "read 0 512").unwrap();
    drop(input);
    output.read_to_string(&mut said).unwrap();
    qemu.wait().unwrap();
    said
}

#[test]
fn an_idle_qemu_that_is_set_to_reconnect_never_notices_its_nodes_restart() {
    let said = read_around_a_restart(",reconnect-delay=600");
    assert!(said.contains("read 512/512"), "{said}");
}

/// libvirt before 9.2 has no way to give QEMU a `reconnect-delay`.
// Known issue: bug 85.
#[test]
#[should_panic(expected = "read failed: Input/output error")]
fn an_idle_qemu_as_older_libvirts_start_it_never_notices_its_nodes_restart() {
    let said = read_around_a_restart("");
    assert!(said.contains("read 512/512"), "{said}");
}
