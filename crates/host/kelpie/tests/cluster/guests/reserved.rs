//! A VM with a reservation: its node restarts or crashes, or it is replaced.

use std::time::Duration;

use serde_json::json;

use super::FrontEnd::{self, Nbd, NbdSocket, Vhost};
use super::migration::{end_saved, restore_without_the_node, save_address};
use super::vm::Vm;
use super::{GATEWAY, files, others, socket_path, start};
use crate::harness::*;

fn only_pauses_when_its_node_restarts(front_end: FrontEnd) {
    let (mut cluster, _sockets) = start();
    let vm = Vm::boot(&front_end.attach(&cluster, GATEWAY, ""));
    files::start_load(&vm);
    let restarts: [fn(&mut Cluster); 3] = [
        |cluster| cluster.stop(GATEWAY),
        |cluster| cluster.kill(&[GATEWAY]),
        |cluster| cluster.destroy(&[GATEWAY]),
    ];
    for restart in restarts {
        restart(&mut cluster);
        cluster.try_run("disk export vm stolen").exits(1).says("reserved");
        cluster.revive(&[GATEWAY]);
        files::await_progress(&vm);
    }
    if front_end == Vhost {
        assert_eq!(vm.run("cat /sys/block/vda/serial; echo"), "vm");
    }
    files::finish(&cluster, vm);
}

#[test]
fn over_its_own_nbd_socket_a_guest_only_pauses_when_its_node_restarts() {
    only_pauses_when_its_node_restarts(NbdSocket);
}

#[test]
fn over_its_own_vhost_socket_a_guest_only_pauses_when_its_node_restarts() {
    only_pauses_when_its_node_restarts(Vhost);
}

/// QEMU 7.2 would miss a hang-up then, and every later one.
#[test]
fn a_vhost_guest_that_is_paused_while_its_node_restarts_is_served() {
    let (mut cluster, _sockets) = start();
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    files::start_load(&vm);
    vm.command("stop", json!({}));
    for is_paused in [true, false] {
        cluster.kill(&[GATEWAY]);
        cluster.revive(&[GATEWAY]);
        if is_paused {
            vm.command("cont", json!({}));
        }
        files::await_progress(&vm);
    }
    files::finish(&cluster, vm);
}

/// The guest's driver lets go of the device and takes it again, as in a reboot.
#[test]
fn a_vhost_guest_reboots_while_its_node_stops() {
    let (mut cluster, _sockets) = start();
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    vm.run("cd /sys/bus/virtio/drivers/virtio_blk; echo virtio0 >unbind");
    cluster.ask_to_stop(GATEWAY);
    let has_heard = |log: &String| log.contains("stopping, once");
    until("the node to hear", || cluster.log(GATEWAY), has_heard);
    vm.run("echo virtio0 >bind &");
    vm.run("until [ $(($(cat /sys/bus/virtio/devices/virtio0/status) & 4)) = 4 ]; do usleep 50000; done");
    assert_eq!(cluster.await_exit(GATEWAY).code(), Some(0));
    cluster.revive(&[GATEWAY]);
    vm.run("wait; cd /");
    files::start_load(&vm);
    files::finish(&cluster, vm);
}

/// Writes the first block full of one letter, for ever, whatever errors it gets.
fn scribble(vm: &Vm, letter: char) {
    vm.run(&format!(
        "head -c 4096 /dev/zero | tr '\\0' {letter} >/tmp/block; touch /tmp/written; \
         (while :; do dd if=/tmp/block of=/dev/vda bs=4k oflag=direct conv=fsync 2>/dev/null && \
         echo >>/tmp/written; usleep 20000; done) &"
    ));
    until("the guest to write", || written(vm), |&count| count > 0);
}

fn written(vm: &Vm) -> usize {
    vm.run("wc -l </tmp/written").parse().unwrap()
}

/// The old VM outlives its node, and keeps reconnecting while the new one comes and goes at `new_node`.
fn a_replaced_vm_never_writes_again(front_end: FrontEnd, new_node: usize) {
    // QEMU's longest pause between tries, for as long as this test lasts.
    let reconnection = Duration::from_secs(if front_end == Vhost { 3 } else { 17 });
    let (mut cluster, _sockets) = start();
    let old = Vm::boot(&front_end.attach(&cluster, GATEWAY, "--owner old"));
    scribble(&old, 'o');
    cluster.kill(&[GATEWAY]);
    cluster.run("disk detach vm --node n0 --force");
    // Only then has it surely counted the last write that was answered. It may be stuck in a flush, which the
    // device's count of requests in flight leaves out.
    old.run("until grep -qs '(dd) D' /proc/[0-9]*/stat; do usleep 20000; done");
    let written_before = written(&old);
    cluster.revive(&[GATEWAY]);

    // On the same node it also has the same socket, if it has one.
    let disk = front_end.attach(&cluster, new_node, "--owner new");
    std::thread::sleep(Duration::from_secs(3));
    let new = Vm::boot(&disk);
    new.run("head -c 4096 /dev/zero | tr '\\0' n | dd of=/dev/vda bs=4k iflag=fullblock conv=fsync");
    cluster.kill(&[new_node]);
    drop(new);
    cluster.revive(&[new_node]);
    std::thread::sleep(reconnection);
    cluster.run(&format!("disk detach vm --node n{new_node}"));
    assert_eq!(cluster.connect(2, "vm").read(0, BLOCK).unwrap(), [b'n'; BLOCK]);

    if front_end == Vhost {
        // Its relay never hung up, and has been told that it has ended.
        old.run("! dd if=/tmp/block of=/dev/vda bs=4k oflag=direct");
    } else {
        assert!(cluster.log(GATEWAY).contains("refused a client"), "the old VM never tried to come back");
    }
    assert_eq!(written(&old), written_before);
}

#[test]
fn a_replaced_qemu_that_reconnects_over_tcp_never_writes_again() {
    a_replaced_vm_never_writes_again(Nbd, 1);
}

#[test]
fn a_replaced_qemu_cannot_come_back_through_its_successors_nbd_socket() {
    a_replaced_vm_never_writes_again(NbdSocket, GATEWAY);
}

#[test]
fn a_replaced_qemu_cannot_come_back_through_its_successors_vhost_socket() {
    a_replaced_vm_never_writes_again(Vhost, GATEWAY);
}

#[test]
fn a_vhost_guest_that_is_replaced_while_it_runs_gets_only_errors() {
    let (cluster, _sockets) = start();
    let old = Vm::boot(&Vhost.attach(&cluster, GATEWAY, "--owner old"));
    old.run("dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct");
    let new = Vm::boot(&Vhost.attach(&cluster, GATEWAY, "--owner new --force"));
    new.run("echo new | dd of=/dev/vda conv=fsync");
    old.run(
        "! dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct && ! dd if=/dev/vda count=1 iflag=direct",
    );
    assert_eq!(new.run("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -1"), "new");
}

const WRITTEN_BLOCKS: usize = 999;

/// Kills the gateway while its keepers are frozen, which is when a cache would lose writes.
fn kill_under_writes(cluster: &mut Cluster, vm: &Vm) {
    // It stays open, since Linux flushes a device when it is closed.
    vm.run(&format!(
        "rm -f /tmp/enough; exec 9</dev/vda; (while [ ! -e /tmp/enough ]; do head -c {} /dev/urandom >/tmp/data; \
         dd if=/tmp/data of=/dev/vda bs=4k oflag=direct status=none || touch /tmp/failed; done) &",
        WRITTEN_BLOCKS * BLOCK
    ));
    let written = || cluster.metric(GATEWAY, "guest_written_bytes_total");
    let before = written();
    until("the guest to write", written, |&now| now > before + MIB);
    cluster.freeze(&others(cluster));
    cluster.kill(&[GATEWAY]);
    vm.run("touch /tmp/enough");
    cluster.thaw(&cluster.all()[1..]);
}

fn crash_under_writes(cluster: &mut Cluster, vm: &Vm) {
    kill_under_writes(cluster, vm);
    cluster.revive(&[GATEWAY]);
}

fn assert_has_every_write(vm: &Vm) {
    vm.run(&format!(
        "wait; [ ! -e /tmp/failed ] && sync /dev/vda && \
         dd if=/dev/vda bs=4k count={WRITTEN_BLOCKS} iflag=direct status=none | cmp - /tmp/data"
    ));
}

/// Returns the VM, and its disk's arguments.
fn outlives_a_restart_and_a_crash(cluster: &mut Cluster, front_end: FrontEnd) -> (Vm, String) {
    let disk = front_end.attach(cluster, GATEWAY, "");
    let vm = Vm::boot(&disk);
    files::start_load(&vm);
    cluster.stop(GATEWAY);
    cluster.revive(&[GATEWAY]);
    files::await_progress(&vm);
    vm.run("touch /tmp/stop; wait; umount /mnt");

    crash_under_writes(cluster, &vm);
    assert_has_every_write(&vm);
    cluster.stop(GATEWAY);
    cluster.revive(&[GATEWAY]);
    assert_has_every_write(&vm);
    (vm, disk)
}

#[test]
fn a_qemu_that_reconnects_over_nbd_has_lost_no_write() {
    let (mut cluster, _sockets) = start();
    outlives_a_restart_and_a_crash(&mut cluster, Nbd);
}

#[test]
fn a_vhost_guest_loses_no_write_in_a_crash_and_boots_again_anywhere_without_force() {
    let (mut cluster, _sockets) = start();
    let (vm, disk) = outlives_a_restart_and_a_crash(&mut cluster, Vhost);
    let sum = "dd if=/dev/vda bs=1M count=16 iflag=direct status=none | md5sum";
    let saved = vm.run(sum);
    vm.reboot();
    assert_eq!(vm.run(sum), saved);
    drop(vm);
    let vm = Vm::boot(&disk);
    assert_eq!(vm.run(sum), saved);

    crash_under_writes(&mut cluster, &vm);
    assert_has_every_write(&vm);
    let saved = vm.run(sum);
    drop(vm);
    cluster.run("disk detach vm --node n0");
    assert_eq!(Vm::boot(&Vhost.attach(&cluster, 1, "")).run(sum), saved);
}

/// As when their whole host fails. The QEMU has writes in flight, and is gone before its node is back.
#[test]
fn a_vhost_vm_that_dies_with_its_node_boots_again_at_either_node_without_force() {
    let (mut cluster, _sockets) = start();
    let mut vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, "--owner uuid"));
    let beyond = format!("bs=4k count={WRITTEN_BLOCKS} status=none");
    let sum = format!("dd if=/dev/vda skip={WRITTEN_BLOCKS} {beyond} iflag=direct | md5sum");
    for node in [GATEWAY, 1] {
        let fill = format!("dd if=/dev/urandom of=/dev/vda seek={WRITTEN_BLOCKS} {beyond} oflag=direct");
        let saved = vm.run(&format!("{fill} && {sum}"));
        kill_under_writes(&mut cluster, &vm);
        drop(vm);
        cluster.revive(&[GATEWAY]);
        if node != GATEWAY {
            cluster.run("disk detach vm --node n0");
        }
        vm = Vm::boot(&Vhost.attach(&cluster, node, "--owner uuid"));
        assert_eq!(vm.run(&sum), saved);
    }
}

#[test]
fn a_vhost_guest_that_is_saved_while_suspended_after_a_crash_has_lost_no_write_in_a_new_reservation() {
    let (mut cluster, _sockets) = start();
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    crash_under_writes(&mut cluster, &vm);
    vm.run("wait");
    vm.suspend();
    vm.send_suspended_to(save_address(&cluster), || {});
    end_saved(&cluster, vm);
    let disk = Vhost.attach(&cluster, GATEWAY, "--force");
    let restored = restore_without_the_node(&mut cluster, &disk);
    restored.await_waking();
    assert_has_every_write(&restored);
}

#[test]
fn a_vhost_guest_that_migrates_after_a_crash_has_lost_no_write() {
    for is_suspended in [false, true] {
        let (mut cluster, _sockets) = start();
        let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
        crash_under_writes(&mut cluster, &vm);
        vm.run("wait");
        let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
        if is_suspended {
            vm.suspend();
            vm.send_suspended(&destination, || {});
            destination.await_waking();
        } else {
            vm.migrate_to(&destination);
        }
        assert_has_every_write(&destination);
    }
}

fn is_unplugged_and_plugged_in_again_at_the_same_path(front_end: FrontEnd) {
    let (cluster, _sockets) = start();
    let disk = front_end.attach(&cluster, GATEWAY, "");
    let vm = Vm::boot(&format!("-device pcie-root-port,id=slot0,chassis=1 {disk},id=disk,bus=slot0"));
    vm.run("echo kept | dd of=/dev/vda conv=fsync");
    vm.command("device_del", json!({"id": "disk"}));
    let devices = || vm.command("qom-list", json!({"path": "/machine/peripheral"})).to_string();
    until("the guest to let go", devices, |devices| !devices.contains(r#""disk""#));
    // QEMU frees the device a little later, and until then won't part with its back end.
    let monitor = |line: &str| vm.command("human-monitor-command", json!({"command-line": line}));
    let removal = if front_end == Vhost { "chardev-remove vm" } else { "drive_del vm" };
    until("its back end to go", || monitor(removal), |complaint| complaint == "");
    cluster.run("disk detach vm --node n0");

    front_end.attach(&cluster, GATEWAY, "");
    let path = socket_path(&cluster, GATEWAY);
    let device = if front_end == Vhost {
        assert_eq!(monitor(&format!("chardev-add socket,id=again,path={}", path.display())), "");
        "vhost-user-blk-pci,chardev=again"
    } else {
        vm.command(
            "blockdev-add",
            json!({"driver": "nbd", "node-name": "vm", "server": {"type": "unix", "path": path}}),
        );
        "virtio-blk-pci,drive=vm"
    };
    assert_eq!(monitor(&format!("device_add {device},bus=slot0")), "");
    assert_eq!(vm.run("until [ -e /dev/vda ]; do usleep 50000; done; head -1 /dev/vda"), "kept");
}

#[test]
fn a_qemu_can_have_its_nbd_disk_unplugged_and_plugged_in_again_at_the_same_path() {
    is_unplugged_and_plugged_in_again_at_the_same_path(NbdSocket);
}

#[test]
fn a_qemu_can_have_its_vhost_disk_unplugged_and_plugged_in_again_at_the_same_path() {
    is_unplugged_and_plugged_in_again_at_the_same_path(Vhost);
}
