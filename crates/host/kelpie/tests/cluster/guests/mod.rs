//! Linux guests on a real cluster, over both front ends, set up as docs/guests.md says.

mod csi;
mod devices;
mod files;
mod halted;
pub mod host;
mod luks;
mod machines;
mod memory;
mod migration;
mod random_faults;
mod relays;
mod reserved;
mod second_site;
pub mod vm;
mod waiting;

use std::path::{Path, PathBuf};

use serde_json::json;
use tempfile::TempDir;

use self::FrontEnd::Vhost;
use self::vm::Vm;
use crate::harness::*;

const GATEWAY: usize = 0;

#[derive(Clone, Copy, PartialEq, Eq)]
enum FrontEnd {
    /// Over TCP.
    Nbd,
    /// At a reservation's own socket.
    NbdSocket,
    Vhost,
}

/// Five nodes. The sockets' folder is apart from the cluster's, as their paths must be short.
fn plan(flags: &[(&'static str, &str)]) -> (Cluster, TempDir) {
    let (mut cluster, sockets) = (Cluster::plan(5, flags), tempfile::tempdir().unwrap());
    for node in [0, 1] {
        cluster.set_flag(node, "socket-dir", sockets.path().join(node.to_string()).display());
    }
    (cluster, sockets)
}

/// Five nodes and the disk `vm`.
fn start() -> (Cluster, TempDir) {
    let (cluster, sockets) = plan(&[]);
    let cluster = cluster.launch();
    files::create_disk(&cluster);
    (cluster, sockets)
}

fn others(cluster: &Cluster) -> Vec<usize> {
    cluster.all().into_iter().filter(|&node| node != GATEWAY).collect()
}

fn socket_path(cluster: &Cluster, node: usize) -> PathBuf {
    Path::new(cluster.flag(node, "socket-dir")).join("vm.sock")
}

#[track_caller]
fn await_fault(cluster: &Cluster, node: usize, fault: &str) {
    let is_reported = |disk: &serde_json::Value| {
        let mut parts = disk["reservation"]["nodes"].as_array().unwrap().iter();
        parts.any(|part| part["node"] == format!("n{node}") && part["relay_fault"] == fault)
    };
    until("its relay to be reported", || cluster.run("disk show vm"), is_reported);
}

/// Each method returns QEMU's arguments for the disk, through this node.
impl FrontEnd {
    fn attach(self, cluster: &Cluster, node: usize, flags: &str) -> String {
        self.reserve(cluster, node, &format!("disk attach vm --node n{node} {flags}"))
    }

    fn migrate(self, cluster: &Cluster, node: usize) -> String {
        self.reserve(cluster, node, &format!("disk migrate vm --to n{node}"))
    }

    fn reserve(self, cluster: &Cluster, node: usize, command: &str) -> String {
        self.reserve_as("vm", cluster, node, command)
    }

    /// `id` names its socket, and is QEMU's name for it.
    fn reserve_as(self, id: &str, cluster: &Cluster, node: usize, command: &str) -> String {
        let path = socket_path(cluster, node).with_file_name(format!("{id}.sock"));
        let (path, (host, port)) = (path.display(), cluster.flag(node, "nbd").split_once(':').unwrap());
        let word = if command.starts_with("disk migrate") { "--managed" } else { "" };
        let grant = cluster.run(&match self {
            Self::Nbd => format!("{command} {word}"),
            Self::NbdSocket => format!("{command} {word} --socket {path}"),
            Self::Vhost => format!("{command} --vhost {path} --machine pc"),
        });
        let export = grant["export"].as_str().unwrap();
        let nbd = |server: String| {
            format!(
                "-blockdev driver=nbd,node-name={id},{server},discard=unmap,reconnect-delay=600 \
                 -device virtio-blk-pci,drive={id}"
            )
        };
        match self {
            Self::Nbd => {
                nbd(format!("export={export},server.type=inet,server.host={host},server.port={port}"))
            }
            Self::NbdSocket => nbd(format!("server.type=unix,server.path={path}")),
            Self::Vhost => {
                format!(
                    "-chardev socket,id={id},path={path},reconnect=1 -device vhost-user-blk-pci,chardev={id}"
                )
            }
        }
    }
}

fn outlives_storage_nodes(front_end: FrontEnd) {
    let (mut cluster, _sockets) = start();
    let vm = Vm::boot(&front_end.attach(&cluster, GATEWAY, ""));
    files::start_load(&vm);

    let mut snapshots = Vec::new();
    for round in 0..4 {
        // A keeper of the disk's log, and then a holder of its superblock.
        let candidates = if round < 2 { cluster.keepers("vm") } else { cluster.holders("vm", 0) };
        let victim = [candidates.into_iter().rfind(|&node| node != GATEWAY).unwrap()];
        let kill = round % 2 == 0;
        if kill {
            cluster.kill(&victim)
        } else {
            cluster.freeze(&victim)
        }
        files::await_progress(&vm);
        snapshots.push((format!("vm@{round}"), files::synced(&vm)));
        cluster.run(&format!("snapshot create vm@{round}"));
        cluster.await_state(victim[0], "down");
        files::await_progress(&vm);
        if kill {
            cluster.revive(&victim)
        } else {
            cluster.thaw(&victim)
        }
        cluster.await_ok();
    }
    files::finish(&cluster, vm);
    snapshots.iter().for_each(|(snapshot, synced)| files::assert_sound(&cluster, snapshot, synced));
    cluster.assert_heals(&[]);
}

#[test]
fn ext4_over_nbd_outlives_storage_nodes() {
    outlives_storage_nodes(FrontEnd::Nbd);
}

#[test]
fn ext4_over_vhost_outlives_storage_nodes() {
    outlives_storage_nodes(FrontEnd::Vhost);
}

fn outlives_its_gateway(front_end: FrontEnd) {
    let (mut cluster, _sockets) = start();
    let vm = Vm::boot(&front_end.attach(&cluster, GATEWAY, ""));
    files::start_load(&vm);
    for round in 0..3 {
        if round == 2 {
            cluster.stop(GATEWAY)
        } else {
            cluster.kill(&[GATEWAY])
        }
        // Once it is back before the cluster has noticed, and once after.
        if round == 1 {
            cluster.await_state(GATEWAY, "down");
        }
        cluster.revive(&[GATEWAY]);
        files::await_progress(&vm);
    }
    files::finish(&cluster, vm);
}

#[test]
fn a_guest_over_nbd_only_pauses_when_its_gateway_dies() {
    outlives_its_gateway(FrontEnd::Nbd);
}

#[test]
fn a_guest_over_vhost_only_pauses_when_its_gateway_dies() {
    outlives_its_gateway(FrontEnd::Vhost);
}

fn gets_errors_until_an_outage_is_over(restart: impl FnOnce(&mut Cluster)) {
    let (mut cluster, _sockets) = start();
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    let (read, facts) = (
        "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct",
        "cat /sys/block/vda/size /sys/block/vda/ro",
    );
    let before = vm.run(&format!("{read} status=none && {facts}"));
    let others = others(&cluster);
    cluster.freeze(&others);
    restart(&mut cluster);
    vm.run(&format!("! {read}"));
    cluster.thaw(&others);
    assert_eq!(vm.run(&format!("{read} status=none && {facts}")), before);
}

#[test]
fn a_guest_whose_gateway_restarts_in_an_outage_gets_errors_until_it_is_over() {
    gets_errors_until_an_outage_is_over(|cluster| {
        cluster.kill(&[GATEWAY]);
        cluster.revive(&[GATEWAY]);
    });
}

#[test]
fn a_guest_whose_gateway_starts_on_an_empty_folder_in_an_outage_is_answered_too() {
    gets_errors_until_an_outage_is_over(|cluster| {
        cluster.destroy(&[GATEWAY]);
        cluster.spawn(GATEWAY);
    });
}

#[test]
fn a_guest_has_every_answered_write_after_a_crash() {
    let (mut cluster, _sockets) = start();
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    files::start_load(&vm);
    cluster.stop(GATEWAY);
    cluster.revive(&[GATEWAY]);
    files::await_progress(&vm);
    vm.run("touch /tmp/stop; wait; umount /mnt");

    // It stays open, since Linux flushes a device when it is closed.
    let written = || cluster.metric(GATEWAY, "guest_written_bytes_total");
    let before = written();
    vm.run(
        "exec 9</dev/vda; head -c 8388608 /dev/urandom >/tmp/data; (while [ ! -e /tmp/enough ] && \
            dd if=/tmp/data of=/dev/vda bs=4k oflag=direct status=none; do :; done) &",
    );
    until("the guest to write", written, |&now| now > before + MIB);
    let others = others(&cluster);
    cluster.freeze(&others);
    std::thread::sleep(std::time::Duration::from_secs(1));
    cluster.kill(&[GATEWAY]);
    cluster.thaw(&others);
    cluster.revive(&[GATEWAY]);
    vm.run("touch /tmp/enough; wait");
    vm.run("sync /dev/vda && dd if=/dev/vda bs=1M count=8 iflag=direct status=none | cmp - /tmp/data");
}

#[test]
fn a_busy_guest_migrates_between_gateways() {
    let (cluster, _sockets) = start();
    let mut vm = Vm::boot(&Vhost.attach(&cluster, 0, ""));
    files::start_load(&vm);
    for (from, to) in [(0, 1), (1, 0)] {
        let destination = Vm::await_migration(&Vhost.migrate(&cluster, to));
        let assert_only_on = |gateway: usize| {
            assert_eq!(cluster.run("disk show vm")["attached_to"], format!("n{gateway}"));
            for node in [1 - gateway, 2] {
                let complaint = cluster.try_connect(node, "vm").err().expect("two gateways have the disk");
                assert!(complaint.contains(&format!("n{gateway}")), "{complaint}");
            }
        };
        files::await_progress(&vm);
        assert_only_on(from);
        vm.migrate_to(&destination);
        files::await_progress(&destination);
        assert_eq!(cluster.run("disk show vm")["attached_to"], format!("n{to}"));
        cluster.run(&format!("disk detach vm --node n{from}"));
        files::await_progress(&destination);
        assert_only_on(to);
        assert_eq!(vm.command("query-status", json!({}))["status"], "postmigrate");
        vm = destination;
    }
    files::finish(&cluster, vm);
}

#[test]
fn a_guest_migrates_with_a_snapshot_of_a_disk_that_another_has_reserved() {
    let (cluster, _sockets) = start();
    cluster.run("snapshot create vm@image");
    cluster.run("disk attach vm --node n2");
    let snapshot = |node| Vhost.reserve(&cluster, node, &format!("disk attach vm@image --node n{node}"));
    let read = "dd if=/dev/vda bs=64k count=64 iflag=direct status=none | md5sum";
    let expected = cluster.shell("head -c 4194304 blank | md5sum").stdout;
    let source = Vm::boot(&snapshot(0));
    source.run(&format!("(while [ ! -e /tmp/stop ]; do {read} >>/tmp/sums; done) &"));
    let destination = Vm::await_migration(&snapshot(1));
    source.migrate_to(&destination);
    assert_eq!(
        destination.run(&format!("touch /tmp/stop; wait; {read} >>/tmp/sums; sort -u /tmp/sums")),
        expected.trim()
    );
}

#[test]
fn the_documented_xml_fits_libvirts_schema() {
    let page = include_str!("../../../../../../docs/guests.md");
    let examples: Vec<_> =
        page.split("```xml\n").skip(1).filter_map(|rest| rest.split("```").next()).collect();
    assert_eq!(examples.len(), 2);
    let cluster = Cluster::plan(0, &[]);
    let validate = |xml: &str| {
        std::fs::write(cluster.path("domain.xml"), xml).unwrap();
        cluster.try_shell("xmllint --noout --relaxng /usr/share/libvirt/schemas/domain.rng domain.xml")
    };
    for example in examples {
        validate(example).exits(0);
        validate(&example.replace("<source ", "<source misspelt='1' ")).exits(3);
    }
}

#[test]
fn a_guest_gets_its_own_snapshot_after_a_restart_and_never_a_later_one_even_if_it_was_suspended() {
    let read = "dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct status=none";
    for suspends in [false, true] {
        let (mut cluster, _sockets) = start();
        cluster.run("snapshot create vm@image");
        let vm = Vm::boot(&Vhost.reserve(&cluster, GATEWAY, "disk attach vm@image --node n0"));
        vm.run(read);
        for (is_replaced, is_suspended) in [(false, false), (true, suspends), (true, false)] {
            if is_suspended {
                vm.suspend();
            }
            cluster.stop(GATEWAY);
            if is_replaced {
                cluster.run("snapshot delete vm@image");
                cluster.run("snapshot create vm@image");
            }
            cluster.revive(&[GATEWAY]);
            if is_suspended {
                vm.command("system_wakeup", json!({}));
                vm.await_waking();
            }
            vm.run(&format!("{} {read}", if is_replaced { "!" } else { "" }));
        }
    }
}
