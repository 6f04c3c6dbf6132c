//! Stock QEMU moves a busy guest with a reservation between two nodes, and meets trouble at every step.

use std::fs::File;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use serde_json::{Value, json};

use super::FrontEnd::{self, Nbd, NbdSocket, Vhost};
use super::vm::Vm;
use super::{await_fault, files, socket_path, start};
use crate::harness::*;

/// How far a migration has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    /// `disk migrate` has been run.
    Allowed,
    /// The destination's QEMU is running, and has connected.
    Awaited,
    /// The guest runs at the source while its memory is being copied.
    Copying,
    /// The guest is paused, and all of it is at the destination, which has yet to run it.
    Copied,
    /// The guest runs at the destination, and the source's QEMU is still there.
    Resumed,
}

const STEPS: [Step; 5] = [Step::Allowed, Step::Awaited, Step::Copying, Step::Copied, Step::Resumed];

/// Moves the guest from node `from` to the other of n0 and n1. After each step `goes_on` may make
/// trouble, and says whether to carry on. Returns the QEMU that has the guest in the end.
fn migrate(
    cluster: &mut Cluster,
    front_end: FrontEnd,
    (source, from): (Vm, usize),
    mut goes_on: impl FnMut(&mut Cluster, Step, Option<&Vm>) -> bool,
) -> Vm {
    let to = 1 - from;
    let disk = front_end.migrate(cluster, to);
    let destination = 'steps: {
        if !goes_on(cluster, Step::Allowed, Some(&source)) {
            break 'steps None;
        }
        let destination = Vm::await_migration(&format!("{disk} -S"));
        if !goes_on(cluster, Step::Awaited, Some(&source)) {
            break 'steps None;
        }
        source.begin_migration(&destination);
        if !goes_on(cluster, Step::Copying, Some(&source)) {
            source.cancel_migration();
            break 'steps None;
        }
        source.finish_migration(&destination);
        if !goes_on(cluster, Step::Copied, None) {
            drop(destination);
            source.command("cont", json!({}));
            break 'steps None;
        }
        destination.command("cont", json!({}));
        assert!(goes_on(cluster, Step::Resumed, Some(&destination)), "it is too late to go back");
        Some(destination)
    };
    let (vm, left, stays) = match destination {
        Some(destination) => {
            drop(source);
            (destination, from, to)
        }
        None => (source, to, from),
    };
    cluster.run(&format!("disk detach vm --node n{left}"));
    files::await_progress(&vm);
    let disk = cluster.run("disk show vm");
    let nodes: Vec<_> =
        disk["reservation"]["nodes"].as_array().unwrap().iter().map(|part| &part["node"]).collect();
    assert!(nodes == [&json!(format!("n{stays}"))] && disk["attached_to"] == *nodes[0], "{disk}");
    vm
}

fn busy_guest(cluster: &Cluster, front_end: FrontEnd) -> Vm {
    let vm = Vm::boot(&front_end.attach(cluster, 0, ""));
    files::start_load(&vm);
    vm
}

/// It is abandoned at each step at which it can be, and then goes there and back.
fn is_abandoned_at_each_step(front_end: FrontEnd) {
    let (mut cluster, _sockets) = start();
    let mut vm = busy_guest(&cluster, front_end);
    let abandoned = STEPS[..4].iter().map(|&last| (0, Some(last)));
    for (from, last) in abandoned.chain([(0, None), (1, None)]) {
        vm = migrate(&mut cluster, front_end, (vm, from), |_, step, running| {
            running.into_iter().for_each(files::await_progress);
            Some(step) != last
        });
    }
    files::finish(&cluster, vm);
}

#[test]
fn a_migration_over_nbd_can_be_abandoned_at_each_step_or_finished() {
    is_abandoned_at_each_step(Nbd);
}

#[test]
fn a_migration_over_vhost_can_be_abandoned_at_each_step_or_finished() {
    is_abandoned_at_each_step(Vhost);
}

fn survives_restarts_at_each_step(front_end: FrontEnd, end: fn(&mut Cluster, usize)) {
    let (mut cluster, _sockets) = start();
    let vm = busy_guest(&cluster, front_end);
    let vm = migrate(&mut cluster, front_end, (vm, 0), |cluster, _, running| {
        for node in [0, 1] {
            end(cluster, node);
            cluster.revive(&[node]);
            running.into_iter().for_each(files::await_progress);
        }
        true
    });
    files::finish(&cluster, vm);
}

#[test]
fn a_migration_over_nbd_survives_a_crash_of_each_node_at_each_step() {
    survives_restarts_at_each_step(Nbd, |cluster, node| cluster.kill(&[node]));
}

#[test]
fn a_migration_over_nbd_sockets_survives_a_restart_of_each_node_at_each_step() {
    survives_restarts_at_each_step(NbdSocket, Cluster::stop);
}

#[test]
fn a_migration_over_vhost_survives_a_crash_of_each_node_at_each_step() {
    survives_restarts_at_each_step(Vhost, |cluster, node| cluster.kill(&[node]));
}

/// The migration must finish, with every file right.
fn arrive(cluster: &Cluster, source: Vm, destination: Vm) {
    source.finish_migration(&destination);
    drop(source);
    files::finish(cluster, destination);
}

/// Returns the source's QEMU and the destination's.
fn begin_over_vhost(cluster: &Cluster) -> (Vm, Vm) {
    let source = busy_guest(cluster, Vhost);
    let destination = Vm::await_migration(&Vhost.migrate(cluster, 1));
    source.begin_migration(&destination);
    (source, destination)
}

#[test]
fn a_migration_over_vhost_outlives_a_crash_of_the_destination_while_its_qemu_waits() {
    let (mut cluster, _sockets) = start();
    let (source, destination) = begin_over_vhost(&cluster);
    cluster.kill(&[1]);
    cluster.revive(&[1]);
    arrive(&cluster, source, destination);
}

/// The source's QEMU can't stop its rings while they have requests that wait for its node. If they have none, the guest leaves.
fn finish_while_away(cluster: &mut Cluster, (source, destination): (Vm, Vm), nodes: &[usize]) {
    cluster.kill(nodes);
    source.hurry(Duration::from_secs(5));
    if !nodes.contains(&0) {
        source.await_completion();
    }
    std::thread::sleep(Duration::from_secs(5));
    cluster.revive(nodes);
    source.await_completion();
    destination.await_arrival();
    drop(source);
    files::finish(cluster, destination);
}

fn arrives_while_away(nodes: &[usize]) {
    let (mut cluster, _sockets) = start();
    let qemus = begin_over_vhost(&cluster);
    finish_while_away(&mut cluster, qemus, nodes);
}

#[test]
fn a_guest_that_leaves_while_the_sources_node_is_away_arrives() {
    arrives_while_away(&[0]);
}

#[test]
fn a_guest_that_moves_while_both_nodes_are_away_arrives() {
    arrives_while_away(&[0, 1]);
}

#[test]
fn a_guest_that_was_paused_when_its_destination_started_arrives_while_both_nodes_are_away() {
    let (mut cluster, _sockets) = start();
    let source = busy_guest(&cluster, Vhost);
    source.command("stop", json!({}));
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    source.command("cont", json!({}));
    files::await_progress(&source);
    source.begin_migration(&destination);
    finish_while_away(&mut cluster, (source, destination), &[0, 1]);
}

#[test]
fn a_guest_that_arrives_while_the_destinations_node_is_away_is_served_once_that_is_back() {
    arrives_while_away(&[1]);
}

#[test]
fn a_waiting_qemu_keeps_its_place_if_another_process_looks_at_its_socket_during_a_restart() {
    let (mut cluster, _sockets) = start();
    let source = busy_guest(&cluster, Vhost);
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    cluster.kill(&[1]);
    cluster.spawn(1);
    eventually("the socket to be back", || UnixStream::connect(socket_path(&cluster, 1)));
    source.begin_migration(&destination);
    arrive(&cluster, source, destination);
}

#[test]
fn a_migration_over_vhost_outlives_a_stop_of_the_destinations_node() {
    let (mut cluster, _sockets) = start();
    let (source, destination) = begin_over_vhost(&cluster);
    cluster.stop(1);
    cluster.revive(&[1]);
    files::await_progress(&source);
    arrive(&cluster, source, destination);
}

/// Its device isn't started at the destination.
fn arrives_paused(is_paused_beforehand: bool) {
    let (mut cluster, _sockets) = start();
    let source = busy_guest(&cluster, Vhost);
    if is_paused_beforehand {
        source.command("stop", json!({}));
    }
    let destination = Vm::await_migration(&format!("{} -S", Vhost.migrate(&cluster, 1)));
    source.migrate_to(&destination);
    drop(source);
    cluster.run("disk detach vm --node n0");
    cluster.kill(&[1]);
    cluster.revive(&[1]);
    destination.command("cont", json!({}));
    files::finish(&cluster, destination);
}

#[test]
fn a_paused_guest_that_has_migrated_outlives_a_crash_of_its_new_node() {
    arrives_paused(true);
}

#[test]
fn a_guest_that_is_left_paused_after_its_migration_outlives_a_crash_of_its_new_node() {
    arrives_paused(false);
}

/// A guest that is suspended, or is rebooting, looks the same.
#[test]
fn a_guest_that_migrates_without_its_driver_is_served_after_its_source_is_detached() {
    let (cluster, _sockets) = start();
    let source = Vm::boot(&Vhost.attach(&cluster, 0, ""));
    source.run("echo kept | dd of=/dev/vda conv=fsync && rmmod virtio_blk");
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    source.migrate_to(&destination);
    drop(source);
    cluster.run("disk detach vm --node n0");
    assert_eq!(destination.run("modprobe virtio_blk && head -n 1 /dev/vda"), "kept");
    destination.run("echo more | dd of=/dev/vda conv=fsync");
}

#[test]
fn a_guest_that_was_paused_for_its_migration_outlives_a_restart_after_it_has_been_resumed() {
    let (mut cluster, _sockets) = start();
    let source = busy_guest(&cluster, Vhost);
    source.command("stop", json!({}));
    let destination = Vm::await_migration(&format!("{} -S", Vhost.migrate(&cluster, 1)));
    source.migrate_to(&destination);
    drop(source);
    cluster.run("disk detach vm --node n0");
    destination.command("cont", json!({}));
    files::await_progress(&destination);

    cluster.stop(1);
    cluster.revive(&[1]);
    files::finish(&cluster, destination);
}

/// What it reads stays in the guest's cache for as long as the disk is open.
// It waits for the guest's read-ahead too. A request that is in flight when the node dies holds up a save until the node is back.
const CACHED_SUM: &str = "exec 3</dev/vda && head -c 8388608 /dev/vda | md5sum \
                          && while grep -q '[1-9]' /sys/block/vda/inflight; do :; done";

/// Returns the sum of some random bytes that the guest hasn't cached.
fn fill_without_caching(vm: &Vm) -> String {
    vm.run("dd if=/dev/urandom of=/dev/vda bs=1M count=8 iflag=fullblock conv=fsync status=none");
    vm.run("dd if=/dev/vda bs=1M count=8 iflag=direct status=none | md5sum; echo 3 >/proc/sys/vm/drop_caches")
}

/// Returns the source's QEMU, the destination's, and that sum.
fn prepare_to_suspend(cluster: &Cluster) -> (Vm, Vm, String) {
    let source = Vm::boot(&Vhost.attach(cluster, 0, ""));
    let sum = fill_without_caching(&source);
    (source, Vm::await_migration(&Vhost.migrate(cluster, 1)), sum)
}

const WRITE: &str = "dd if=/dev/zero of=/dev/vda count=1 conv=fsync status=none";

#[test]
fn a_guest_that_suspends_and_leaves_while_its_node_is_away_has_all_that_it_read() {
    let (mut cluster, _sockets) = start();
    let (source, destination, sum) = prepare_to_suspend(&cluster);
    source.send_suspended(&destination, || {
        source.run(CACHED_SUM);
        cluster.kill(&[0]);
        source.suspend();
    });
    destination.await_waking();
    assert_eq!(destination.run(CACHED_SUM), sum);
    destination.run(WRITE);
}

#[test]
fn a_guest_that_unbinds_its_driver_and_leaves_while_its_node_is_away_has_all_that_it_read() {
    for is_source_detached in [false, true] {
        let (mut cluster, _sockets) = start();
        let (source, destination, sum) = prepare_to_suspend(&cluster);
        source.begin_migration(&destination);
        // The reader holds it in its own buffer until it is let go.
        source.run(
            "mkfifo /tmp/pipe /tmp/gate; (exec </tmp/pipe; read go </tmp/gate; md5sum >/tmp/sum) & \
             dd if=/dev/vda bs=8M count=1 iflag=direct status=none >/tmp/pipe 3<&- &",
        );
        source.run("until [ $(awk '{print $3}' /sys/block/vda/stat) -ge 32768 ]; do usleep 50000; done");
        source.run("while grep -q '[1-9]' /sys/block/vda/inflight; do :; done");
        cluster.kill(&[0]);
        source.run("echo virtio0 >/sys/bus/virtio/drivers/virtio_blk/unbind");
        source.finish_migration(&destination);
        if is_source_detached {
            cluster.run("disk detach vm --node n0 --force");
        }
        assert_eq!(destination.run("echo >/tmp/gate; wait; cat /tmp/sum"), sum);
        destination.run(&format!("echo virtio0 >/sys/bus/virtio/drivers/virtio_blk/bind && {WRITE}"));
    }
}

#[test]
fn a_guest_that_suspends_while_it_migrates_wakes_at_the_destination_with_all_that_it_read() {
    let (cluster, _sockets) = start();
    let (source, destination, sum) = prepare_to_suspend(&cluster);
    source.send_suspended(&destination, || {
        source.run(CACHED_SUM);
        source.suspend();
    });
    destination.await_waking();
    assert_eq!(destination.run(CACHED_SUM), sum);
    destination.run(WRITE);
}

#[test]
fn a_migration_over_vhost_finishes_while_either_node_stops() {
    for node in [0, 1] {
        let (mut cluster, _sockets) = start();
        let (source, destination) = begin_over_vhost(&cluster);
        cluster.ask_to_stop(node);
        until("the node to hear", || cluster.log(node), |log| log.contains("stopping, once"));
        source.hurry(Duration::from_secs(5));
        assert_eq!(cluster.await_exit(node).code(), Some(0));
        cluster.revive(&[node]);
        arrive(&cluster, source, destination);
    }
}

#[test]
fn a_migration_that_never_ends_does_not_keep_its_node_from_stopping() {
    let (mut cluster, _sockets) = start();
    let source = busy_guest(&cluster, Vhost);
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    source.begin_migration(&destination);
    cluster.stop(0);
    cluster.revive(&[0]);
    files::await_progress(&source);
    source.finish_migration(&destination);
    drop(source);
    files::finish(&cluster, destination);
}

#[test]
fn a_guest_that_has_left_while_its_node_was_away_carries_on_at_the_source_if_the_migration_is_called_off() {
    let (mut cluster, _sockets) = start();
    let source = busy_guest(&cluster, Vhost);
    let destination = Vm::await_migration(&format!("{} -S", Vhost.migrate(&cluster, 1)));
    source.begin_migration(&destination);
    cluster.kill(&[0]);
    source.hurry(Duration::from_secs(5));
    std::thread::sleep(Duration::from_secs(3));
    cluster.revive(&[0]);
    source.await_completion();
    source.command("cont", json!({}));
    files::await_progress(&source);
    assert_eq!(cluster.run("disk show vm")["attached_to"], "n0");

    // The copy is now behind its disk.
    destination.command("cont", json!({}));
    await_fault(&cluster, 1, "stale");
    assert_eq!(cluster.metric(1, "guest_written_bytes_total"), 0);
    drop(destination);
    cluster.run("disk detach vm --node n1");
    files::finish(&cluster, source);
}

#[test]
fn a_guest_that_leaves_while_its_node_is_away_outlives_its_new_nodes_end_too() {
    let ends: [fn(&mut Cluster, usize); 2] = [Cluster::stop, |cluster, node| cluster.kill(&[node])];
    for end in ends {
        let (mut cluster, _sockets) = start();
        let (source, destination) = begin_over_vhost(&cluster);
        cluster.kill(&[0]);
        source.hurry(Duration::from_secs(5));
        std::thread::sleep(Duration::from_secs(3));
        end(&mut cluster, 1);
        cluster.revive(&[0, 1]);
        arrive(&cluster, source, destination);
    }
}

/// The guest has arrived at the destination, whose node then dies. Returns the source's QEMU, once the migration has been called off.
fn call_off_after_the_arrival(cluster: &mut Cluster, at_destination: &str) -> Vm {
    let source = Vm::boot(&Vhost.attach(cluster, 0, ""));
    source.run("echo kept | dd of=/dev/vda bs=4k seek=99999 conv=sync,fsync oflag=direct status=none");
    let destination = Vm::await_migration(&Vhost.migrate(cluster, 1));
    source.migrate_to(&destination);
    destination.run(at_destination);
    cluster.kill(&[1]);
    drop(destination);
    cluster.run("disk detach vm --node n1 --force");
    source.command("cont", json!({}));
    source
}

const READ: &str = "dd if=/dev/vda bs=4k skip=99999 count=1 iflag=direct status=none";

#[test]
fn a_guest_that_has_arrived_and_written_nothing_carries_on_at_the_source_if_the_migration_is_called_off() {
    let (mut cluster, _sockets) = start();
    let source = call_off_after_the_arrival(&mut cluster, "true");
    assert_eq!(source.run(&format!("{READ} | head -1")), "kept");
    source.run("dd if=/dev/zero of=/dev/vda bs=4k seek=99999 count=1 conv=fsync oflag=direct");
    files::start_load(&source);
    files::finish(&cluster, source);
}

#[test]
fn a_guest_that_has_written_at_the_destination_gets_only_errors_at_the_source() {
    let (mut cluster, _sockets) = start();
    let write = "dd if=/dev/zero of=/dev/vda bs=4k seek=99999 count=1 oflag=direct";
    call_off_after_the_arrival(&mut cluster, write).run(&format!("! {READ} && ! {write}"));
}

/// Where a migration goes to be the file `saved`, which appears once it is whole.
pub fn save_address(cluster: &Cluster) -> Value {
    json!({"uri": format!("exec:cat >{0}.part && mv {0}.part {0}", cluster.path("saved").display())})
}

/// Saves a guest that reads meanwhile, and whose node is away at the end. Returns its disk's arguments, and the sum of what it read.
fn save_without_the_node(cluster: &mut Cluster) -> (String, String) {
    let disk = Vhost.attach(cluster, 0, "");
    let source = Vm::boot(&disk);
    let sum = fill_without_caching(&source);
    source.begin_sending(save_address(cluster));
    source.run(CACHED_SUM);
    cluster.kill(&[0]);
    source.finish_sending();
    end_saved(cluster, source);
    cluster.revive(&[0]);
    (disk, sum)
}

pub fn end_saved(cluster: &Cluster, vm: Vm) {
    eventually("the save to end", || File::open(cluster.path("saved")));
    drop(vm);
}

/// Its node is away at the end of that too.
pub fn restore_without_the_node(cluster: &mut Cluster, disk: &str) -> Vm {
    let restored = Vm::await_migration(disk);
    cluster.kill(&[0]);
    restored.restore(&cluster.path("saved"));
    cluster.revive(&[0]);
    restored
}

#[test]
fn a_guest_that_is_saved_as_it_runs_and_restored_while_its_node_is_away_each_time_has_all_that_it_read() {
    for is_reserved_anew in [false, true] {
        let (mut cluster, _sockets) = start();
        let (disk, sum) = save_without_the_node(&mut cluster);
        if is_reserved_anew {
            Vhost.attach(&cluster, 0, "--force");
        }
        let restored = restore_without_the_node(&mut cluster, &disk);
        assert_eq!(restored.run(CACHED_SUM), sum);
        restored.run(WRITE);
    }
}

#[test]
fn a_guest_that_suspends_while_it_is_saved_without_its_node_wakes_under_a_new_reservation_with_all_that_it_read()
 {
    let (mut cluster, _sockets) = start();
    let source = Vm::boot(&Vhost.attach(&cluster, 0, ""));
    let sum = fill_without_caching(&source);
    source.send_suspended_to(save_address(&cluster), || {
        source.run(CACHED_SUM);
        cluster.kill(&[0]);
        source.suspend();
    });
    end_saved(&cluster, source);
    cluster.revive(&[0]);
    let disk = Vhost.attach(&cluster, 0, "--force");
    let restored = restore_without_the_node(&mut cluster, &disk);
    restored.await_waking();
    assert_eq!(restored.run(CACHED_SUM), sum);
    restored.run(WRITE);
}

fn assert_stale(cluster: &Cluster, vm: Vm) {
    vm.run(&format!("! {READ} && ! {WRITE}"));
    await_fault(cluster, 0, "stale");
}

#[test]
fn a_saved_guest_gets_only_errors_once_anybody_has_written_its_disk() {
    for is_by_a_tool in [false, true] {
        let (mut cluster, _sockets) = start();
        let (disk, _) = save_without_the_node(&mut cluster);
        if is_by_a_tool {
            cluster.run("disk detach vm --node n0");
            cluster.connect(2, "vm").write(0, &pattern(BLOCK)).unwrap();
            eventually("the tool to have left", || {
                let attach = format!(
                    "disk attach vm --node n0 --vhost {} --machine pc",
                    socket_path(&cluster, 0).display()
                );
                Some(cluster.try_run(&attach)).filter(|outcome| outcome.code == Some(0)).ok_or(())
            });
        } else {
            restore_without_the_node(&mut cluster, &disk).run(WRITE);
        }
        let restored = restore_without_the_node(&mut cluster, &disk);
        assert_stale(&cluster, restored);
        Vm::boot(&disk).run(WRITE);
        assert!(cluster.run("disk show vm")["reservation"]["nodes"][0]["relay_fault"].is_null());
    }
}

/// With a display, QEMU hides the page that has the stamp. It suspends once that page has been copied.
fn is_saved_while_suspended(display: &str) {
    let (mut cluster, _sockets) = start();
    let disk = format!("{} {display}", Vhost.attach(&cluster, 0, ""));
    let source = Vm::boot(&disk);
    source.send_suspended_to(save_address(&cluster), || {
        source.send_first_mebibyte();
        source.run(WRITE);
        source.suspend();
    });
    end_saved(&cluster, source);
    for is_stale in [false, true] {
        let restored = restore_without_the_node(&mut cluster, &disk);
        restored.await_waking();
        if is_stale {
            assert_stale(&cluster, restored);
        } else {
            restored.run(WRITE);
        }
    }
    Vm::boot(&disk).run(WRITE);
}

#[test]
fn a_guest_that_was_saved_while_suspended_wakes_to_errors_once_its_disk_has_been_written() {
    is_saved_while_suspended("");
}

#[test]
fn a_guest_with_a_display_that_was_saved_while_suspended_wakes_to_errors_too() {
    is_saved_while_suspended("-device VGA");
}

#[test]
fn a_guest_with_two_disks_and_two_queues_migrates_while_each_node_crashes() {
    let (mut cluster, _sockets) = start();
    cluster.run("disk create second --size 64M");
    let second = |cluster: &Cluster, command: &str, node| {
        let path = socket_path(cluster, node).with_file_name("second.sock");
        cluster.run(&format!("disk {command} n{node} --vhost {} --machine pc", path.display()));
        format!(
            "-smp 2 -chardev socket,id=second,path={} -device vhost-user-blk-pci,chardev=second",
            path.display()
        )
    };
    let disks = [Vhost.attach(&cluster, 0, ""), second(&cluster, "attach second --node", 0)];
    let source = Vm::boot(&disks.join(" "));
    files::start_load(&source);
    source.run(
        "for cpu in 1 2; do (while [ ! -e /tmp/stop ]; do head -c 65536 /dev/urandom >/tmp/$cpu && \
         taskset $cpu dd if=/tmp/$cpu of=/dev/vdb bs=64k seek=$cpu oflag=direct status=none && \
         taskset $cpu dd if=/dev/vdb bs=64k skip=$cpu count=1 iflag=direct status=none | cmp - /tmp/$cpu || \
         touch /tmp/failed; done) & done",
    );
    let disks = [Vhost.migrate(&cluster, 1), second(&cluster, "migrate second --to", 1)];
    let destination = Vm::await_migration(&disks.join(" "));
    source.begin_migration(&destination);
    finish_while_away(&mut cluster, (source, destination), &[0, 1]);
}
