//! A VM with a reservation: its node restarts, it loses cached writes, or it is replaced.

use std::time::{Duration, Instant};

use serde_json::json;

use super::FrontEnd::{self, Nbd, NbdSocket, Vhost};
use super::vm::Vm;
use super::{GATEWAY, files, others, socket_path, start};
use crate::harness::*;

fn only_pauses_when_its_node_restarts(front_end: FrontEnd) {
    let (mut cluster, _sockets) = start("writethrough");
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

/// QEMU 7.2 misses that restart, and every later one.
#[test]
fn a_vhost_guest_that_is_paused_while_its_node_restarts_is_served_or_else_reported() {
    let (mut cluster, _sockets) = start("writethrough");
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    files::start_load(&vm);
    let await_report = |cluster: &Cluster| {
        until("it to be reported", || cluster.run("disk show vm"), |disk| disk["silent_at"] == "n0");
        assert!(cluster.log(GATEWAY).contains("pause the VM and resume it"));
    };
    vm.command("stop", json!({}));
    for is_paused in [true, false] {
        cluster.kill(&[GATEWAY]);
        cluster.revive(&[GATEWAY]);
        await_report(&cluster);
        if !is_paused {
            vm.command("stop", json!({}));
        }
        vm.command("cont", json!({}));
        files::await_progress(&vm);
        assert!(cluster.run("disk show vm")["silent_at"].is_null());
    }
    files::finish(&cluster, vm);
}

/// The guest's driver lets go of the device and takes it again, as in a reboot.
#[test]
fn a_node_sees_a_vhost_guests_reboot_through_before_it_stops() {
    let (mut cluster, _sockets) = start("writethrough");
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    vm.run("cd /sys/bus/virtio/drivers/virtio_blk; echo virtio0 >unbind");
    cluster.ask_to_stop(GATEWAY);
    let has_heard = |log: &String| log.contains("putting off the stop") || log.contains("stopping, once");
    until("the node to hear", || cluster.log(GATEWAY), has_heard);
    vm.run("echo virtio0 >bind &");
    vm.run("until [ $(($(cat /sys/bus/virtio/devices/virtio0/status) & 4)) = 4 ]; do usleep 50000; done");
    assert_eq!(cluster.await_exit(GATEWAY).code(), Some(0));
    cluster.revive(&[GATEWAY]);
    let is_settled = |disk: &serde_json::Value| disk["attached_to"] == "n0" || disk["silent_at"] == "n0";
    let disk = until("QEMU to come back", || cluster.run("disk show vm"), is_settled);
    assert!(disk["silent_at"].is_null(), "QEMU has missed the restart");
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
    let (mut cluster, _sockets) = start("writethrough");
    let old = Vm::boot(&front_end.attach(&cluster, GATEWAY, "--owner old"));
    scribble(&old, 'o');
    cluster.kill(&[GATEWAY]);
    cluster.run("disk detach vm --node n0 --force");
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

    assert!(cluster.log(GATEWAY).contains("refused a client"), "the old VM never tried to come back");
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
    let (cluster, _sockets) = start("writethrough");
    let old = Vm::boot(&Vhost.attach(&cluster, GATEWAY, "--owner old"));
    old.run("dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct");
    let new = Vm::boot(&Vhost.attach(&cluster, GATEWAY, "--owner new --force"));
    new.run("echo new | dd of=/dev/vda conv=fsync");
    old.run(
        "! dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct && ! dd if=/dev/vda count=1 iflag=direct",
    );
    assert_eq!(new.run("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -1"), "new");
}

/// Kills the gateway while it has writes that it has answered and can't save.
fn lose_writes(cluster: &mut Cluster, front_end: FrontEnd, vm: &Vm) {
    let answered = |cluster: &Cluster, request: &str| {
        cluster.metric(GATEWAY, &format!("guest_wait_seconds_count{{op=\"{request}\"}}"))
    };
    // It stays open, since Linux flushes a device when it is closed.
    vm.run(
        "exec 9</dev/vda; (while [ ! -e /tmp/enough ] && \
            dd if=/dev/zero of=/dev/vda bs=4k count=999 oflag=direct status=none; do :; done) &",
    );
    let before = answered(cluster, "write");
    until("the guest to write", || answered(cluster, "write"), |&now| now > before + MIB / BLOCK);
    // Without its keepers the node answers no more writes. But a second after the last one, and every second over
    // vhost-user, it tells them that nothing is cached, and they would read that once they were thawed. So it is frozen
    // too, and is killed only if that was early in such a second, with a write answered since the last flush.
    eventually("the gateway to be frozen with cached writes", || {
        let (mut began, earlier) = (Instant::now(), answered(cluster, "flush"));
        let flushes = || {
            let (now, flushes) = (Instant::now(), answered(cluster, "flush"));
            if flushes == earlier {
                began = now;
            }
            flushes
        };
        let flushes = until("the node to flush", flushes, |&now| now > earlier || front_end != Vhost);
        let writes = answered(cluster, "write");
        until("the guest to write more", || answered(cluster, "write"), |&now| now > writes + 1);
        cluster.freeze(&others(cluster));
        let has_flushed = answered(cluster, "flush") != flushes;
        cluster.freeze(&[GATEWAY]);
        if has_flushed || began.elapsed() >= Duration::from_millis(500) {
            cluster.thaw(&cluster.all());
            return Err((has_flushed, began.elapsed()));
        }
        Ok(())
    });
    cluster.kill(&[GATEWAY]);
    vm.run("touch /tmp/enough");
    cluster.thaw(&cluster.all()[1..]);
}

const ALL_FAIL: &str = "wait; ! sync /dev/vda && ! dd if=/dev/vda of=/dev/null count=1 iflag=direct";

/// Returns the VM once it has been told, and its disk's arguments.
fn outlives_a_restart_but_not_a_loss(cluster: &mut Cluster, front_end: FrontEnd) -> (Vm, String) {
    let disk = front_end.attach(cluster, GATEWAY, "");
    let vm = Vm::boot(&disk);
    files::start_load(&vm);
    cluster.stop(GATEWAY);
    cluster.revive(&[GATEWAY]);
    files::await_progress(&vm);
    vm.run("touch /tmp/stop; wait; umount /mnt");

    lose_writes(cluster, front_end, &vm);
    cluster.revive(&[GATEWAY]);
    vm.run(ALL_FAIL);
    // Reconnecting once more makes no difference.
    cluster.stop(GATEWAY);
    cluster.revive(&[GATEWAY]);
    vm.run(ALL_FAIL);
    (vm, disk)
}

#[test]
fn a_qemu_that_reconnects_over_nbd_never_gets_a_flush_answered_over_a_lost_write() {
    let (mut cluster, _sockets) = start("writeback");
    outlives_a_restart_but_not_a_loss(&mut cluster, Nbd);
    assert_eq!(cluster.run("disk show vm")["reservation"]["writes_lost"], true);
}

const ADVICE: &str = "discard any saved state of it, and boot it after `kelpie disk attach --force`";

/// A new QEMU is refused too, since it may have restored a suspended guest. Returns one that is served.
fn boot_as_advised(cluster: &Cluster, disk: &str) -> Vm {
    until("the guest to have left", || cluster.run("disk show vm"), |disk| disk["attached_to"].is_null());
    Vm::boot(disk).run(ALL_FAIL);
    assert!(cluster.log(GATEWAY).contains(ADVICE));
    let api = cluster.flag(GATEWAY, "api");
    cluster
        .shell(&format!("KELPIE_API={api} KELPIE_SECRET_FILE=secret $KELPIE disk show vm >&2"))
        .says(ADVICE);
    Vm::boot(&Vhost.attach(cluster, GATEWAY, "--force"))
}

#[test]
fn a_reserved_vhost_guest_that_has_lost_writes_gets_errors_until_it_boots_in_a_new_reservation() {
    let (mut cluster, _sockets) = start("writeback");
    let (vm, disk) = outlives_a_restart_but_not_a_loss(&mut cluster, Vhost);
    // To the node, this is no different from suspending and waking.
    vm.reboot();
    vm.run(ALL_FAIL);
    drop(vm);
    let vm = boot_as_advised(&cluster, &disk);
    // `lose_writes` writes zeros, and only to the first 999 blocks.
    let sum = "dd if=/dev/vda bs=1M count=16 iflag=direct status=none | md5sum";
    let saved = vm.run(&format!(
        "(head -c 4091904 /dev/zero; head -c 8388608 /dev/urandom) | dd of=/dev/vda bs=64k conv=fsync status=none && {sum}"
    ));

    lose_writes(&mut cluster, Vhost, &vm);
    drop(vm);
    cluster.revive(&[GATEWAY]);
    let vm = boot_as_advised(&cluster, &disk);
    assert_eq!(vm.run(sum), saved);

    // A scheduler that detaches a VM's disk when it saves it, and attaches it for the restore, is told too.
    lose_writes(&mut cluster, Vhost, &vm);
    drop(vm);
    cluster.revive(&[GATEWAY]);
    cluster.run("disk detach vm --node n0 --force");
    cluster
        .try_run("disk attach vm --node n1")
        .exits(1)
        .says("discard any saved state of it, and add --force");
    assert_eq!(Vm::boot(&Vhost.attach(&cluster, 1, "--force")).run(sum), saved);
}

#[test]
fn migrating_does_not_hide_a_loss_from_a_vhost_guest() {
    let (mut cluster, _sockets) = start("writeback");
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    lose_writes(&mut cluster, Vhost, &vm);
    cluster.revive(&[GATEWAY]);
    vm.run("wait");
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    vm.migrate_to(&destination);
    destination.run(ALL_FAIL);
}

#[test]
fn migrating_does_not_hide_a_loss_from_a_vhost_guest_that_is_suspended() {
    let (mut cluster, _sockets) = start("writeback");
    let vm = Vm::boot(&Vhost.attach(&cluster, GATEWAY, ""));
    lose_writes(&mut cluster, Vhost, &vm);
    cluster.revive(&[GATEWAY]);
    vm.run(ALL_FAIL);
    vm.suspend();
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    vm.migrate_and_wake(&destination, || {});
    destination.run(ALL_FAIL);
    assert!(cluster.log(1).contains("kelpie disk attach --force"));

    drop((vm, destination));
    let vm = Vm::boot(&Vhost.attach(&cluster, 1, "--force"));
    vm.run("dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct conv=fsync");
}

fn is_unplugged_and_plugged_in_again_at_the_same_path(front_end: FrontEnd) {
    let (cluster, _sockets) = start("writethrough");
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
