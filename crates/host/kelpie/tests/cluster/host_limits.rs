//! A host whose log isn't read, or that is short of threads or open files.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::OpenOptionsExt;

use crate::harness::*;

fn write_to_new_disks(cluster: &Cluster, node: usize) {
    let open = |nth| {
        cluster.via(1, &format!("disk create vm{nth} --size 8M"));
        cluster.connect(node, &format!("vm{nth}"))
    };
    for mut client in Vec::from_iter((0..4).map(open)) {
        let data = pattern(8 * MIB);
        client.write(0, &data).unwrap();
        assert_same(&client.read_all(), &data, "a new disk");
    }
}

#[test]
fn a_node_whose_log_is_not_read_serves_and_later_catches_up() {
    let mut cluster = Cluster::start(4);
    cluster.stop(0);
    cluster.shell("mkfifo n0.pipe");
    let path = cluster.path("n0.pipe");
    let mut pipe = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(&path).unwrap();
    cluster.wrapper = ["sh", "-c", r#"exec "$@" 2>"$DATA.pipe""#, "sh"].map(String::from).into();
    cluster.revive(&[0]);
    while pipe.write(b"\n").is_ok() {}

    write_to_new_disks(&cluster, 0);
    assert!(BufReader::new(File::open(&path).unwrap()).lines().any(|line| line.unwrap().contains("vm3")));
    while pipe.write(b"\n").is_ok() {}
    cluster.stop(0);
}

/// Root has no limit on tasks. So each thread gets a huge stack, and the node too little address space for another.
#[test]
fn a_node_that_can_start_no_more_threads_opens_more_disks() {
    let mut cluster = Cluster::plan(3, &[("gateway-threads", "8")]);
    cluster.environment.push(("RUST_MIN_STACK", "1073741824"));
    let cluster = cluster.launch();
    let pages = fs::read_to_string(format!("/proc/{}/statm", cluster.pid(0))).unwrap();
    let mapped = pages.split(' ').next().unwrap().parse::<usize>().unwrap() * BLOCK;
    cluster.shell(&format!("prlimit --pid {} --as={}", cluster.pid(0), mapped + 900 * MIB));
    write_to_new_disks(&cluster, 0);
    cluster.await_ok();
}

#[test]
fn sockets_take_only_a_share_of_a_low_limit_on_open_files() {
    let sockets = tempfile::tempdir().unwrap();
    let folder = sockets.path().to_str().unwrap();
    let cluster = Cluster::plan(3, &[("socket-dir", folder), ("gateway-threads", "1")]).launch();
    cluster.shell(&format!("prlimit --pid {} --nofile=320", cluster.pid(0)));
    let attach = |nth| cluster.try_run(&format!("disk attach vm{nth} --node n0 --socket {folder}/{nth}"));
    (0..=40).for_each(|nth| _ = cluster.run(&format!("disk create vm{nth} --size 1M")));
    (0..40).for_each(|nth| _ = attach(nth).exits(0));
    attach(40).exits(1).says("limit on open files");
    cluster.release("vm0", 0);
    attach(40).exits(0);
}

#[test]
fn a_node_that_can_open_no_file_for_a_while_waits_and_goes_on() {
    let cluster = Cluster::start(4);
    let image = cluster.fill("vm", MIB);
    cluster.shell(&format!("prlimit --pid {} --nofile=3:", cluster.pid(0)));
    // It must store the new epoch.
    cluster.via(1, "token create anybody --role viewer");
    until("it to wait", || cluster.log(0), |log| log.contains("waiting to open a file"));
    cluster.shell(&format!("prlimit --pid {} --nofile=1024:", cluster.pid(0)));
    cluster.assert_heals(&[("vm", &image)]);
}
