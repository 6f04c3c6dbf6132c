//! Stock QEMU moves a busy guest with a reservation between two nodes, and meets trouble at every step.

use std::fs::File;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use serde_json::json;

use super::FrontEnd::{self, Nbd, NbdSocket, Vhost};
use super::vm::Vm;
use super::{files, socket_path, start};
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
///
/// If the guest `is_stranded` at the destination, it does what the node advises.
fn migrate(
    cluster: &mut Cluster,
    front_end: FrontEnd,
    (source, from): (Vm, usize),
    is_stranded: impl Fn(&Cluster) -> bool,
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
        if !destination.resumes_unless(|| is_stranded(cluster)) {
            give_up(cluster, destination, to);
            return resume(source);
        }
        assert!(goes_on(cluster, Step::Resumed, Some(&destination)), "it is too late to go back");
        Some(destination)
    };
    let (vm, left, stays) = match destination {
        Some(destination) => {
            front_end.end_source(source);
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

/// The guest must have been kept from running and from its disk, with the reason given.
fn give_up(cluster: &Cluster, destination: Vm, node: usize) {
    assert!(!destination.runs_within(Duration::from_secs(2)), "the guest runs without its pages");
    assert_eq!(cluster.metric(node, "guest_written_bytes_total"), 0);
    assert!(cluster.log(node).contains("has not handed it over"));
    drop(destination);
    cluster.run(&format!("disk detach vm --node n{node}"));
    assert!(cluster.run("disk show vm")["stranded_at"].is_null());
}

fn resume(source: Vm) -> Vm {
    source.await_connection();
    source.command("cont", json!({}));
    files::await_progress(&source);
    source
}

fn busy_guest(cluster: &Cluster, front_end: FrontEnd) -> Vm {
    let vm = Vm::boot(&front_end.attach(cluster, 0, ""));
    files::start_load(&vm);
    vm
}

/// It is abandoned at each step at which it can be, and then goes there and back.
fn is_abandoned_at_each_step(front_end: FrontEnd, cache: &str) {
    let (mut cluster, _sockets) = start(cache);
    let mut vm = busy_guest(&cluster, front_end);
    let abandoned = STEPS[..4].iter().map(|&last| (0, Some(last)));
    for (from, last) in abandoned.chain([(0, None), (1, None)]) {
        vm = migrate(
            &mut cluster,
            front_end,
            (vm, from),
            |_| false,
            |_, step, running| {
                running.into_iter().for_each(files::await_progress);
                Some(step) != last
            },
        );
    }
    files::finish(&cluster, vm);
}

#[test]
fn a_migration_over_nbd_can_be_abandoned_at_each_step_or_finished() {
    is_abandoned_at_each_step(Nbd, "writeback");
}

#[test]
fn a_migration_over_vhost_can_be_abandoned_at_each_step_or_finished() {
    is_abandoned_at_each_step(Vhost, "writeback");
}

fn survives_restarts_at_each_step(front_end: FrontEnd, cache: &str, end: fn(&mut Cluster, usize)) {
    let (mut cluster, _sockets) = start(cache);
    let vm = busy_guest(&cluster, front_end);
    // Bug 111: the source's node may have died in the moment between the guest's stop and its hand-over.
    let is_stranded = |cluster: &Cluster| {
        front_end == Vhost
            && !cluster.log(0).contains("handed a migrating guest over")
            && cluster.run("disk show vm")["stranded_at"] == "n1"
    };
    let vm = migrate(&mut cluster, front_end, (vm, 0), is_stranded, |cluster, step, running| {
        // QEMU 7.2 never sets a vhost-user device up again if its back end, whosever that is, goes away
        // while the guest isn't running there. So a QEMU that is waiting for the guest can't be put to that.
        let destination_waits = !matches!(step, Step::Allowed | Step::Resumed);
        let nodes: &[usize] = if front_end == Vhost && destination_waits { &[0] } else { &[0, 1] };
        for &node in nodes {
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
    survives_restarts_at_each_step(Nbd, "writethrough", |cluster, node| cluster.kill(&[node]));
}

#[test]
fn a_writeback_migration_over_nbd_sockets_survives_a_restart_of_each_node_at_each_step() {
    survives_restarts_at_each_step(NbdSocket, "writeback", Cluster::stop);
}

#[test]
fn a_migration_over_vhost_survives_a_crash_of_the_source_at_each_step() {
    survives_restarts_at_each_step(Vhost, "writethrough", |cluster, node| cluster.kill(&[node]));
}

/// The test above lets the guest be stranded. This one spares the one moment that excuses that, so it must arrive.
#[test]
fn a_migration_over_vhost_finishes_unless_the_source_crashes_just_before_its_hand_over() {
    let (mut cluster, _sockets) = start("writethrough");
    let vm = busy_guest(&cluster, Vhost);
    let crash = |cluster: &mut Cluster, step, running: Option<&Vm>| {
        if step == Step::Copied {
            let is_handed_over = || cluster.log(0).contains("handed a migrating guest over");
            until("the source's node to hand the guest over", is_handed_over, |&is_so| is_so);
        }
        let nodes: &[usize] = if matches!(step, Step::Allowed | Step::Resumed) { &[0, 1] } else { &[0] };
        for &node in nodes {
            cluster.kill(&[node]);
            cluster.revive(&[node]);
            running.into_iter().for_each(files::await_progress);
        }
        true
    };
    let vm = migrate(&mut cluster, Vhost, (vm, 0), |_| false, crash);
    files::finish(&cluster, vm);
}

/// Returns the source's QEMU and the destination's.
fn begin_over_vhost(cluster: &Cluster) -> (Vm, Vm) {
    let source = busy_guest(cluster, Vhost);
    let destination = Vm::await_migration(&Vhost.migrate(cluster, 1));
    source.begin_migration(&destination);
    (source, destination)
}

// Known issue: bug 111.
#[test]
#[should_panic(expected = "the destination's restart has stranded the guest")]
fn a_migration_over_vhost_outlives_a_crash_of_the_destination_while_its_qemu_waits() {
    let (mut cluster, _sockets) = start("writethrough");
    let (source, destination) = begin_over_vhost(&cluster);
    cluster.kill(&[1]);
    cluster.revive(&[1]);
    let is_stranded = || cluster.run("disk show vm")["stranded_at"] == "n1";
    source.finish_sending();
    assert!(destination.arrives_unless(is_stranded), "the destination's restart has stranded the guest");
    drop(source);
    files::finish(&cluster, destination);
}

/// Follows the advice for a QEMU that n1 has left blocked, and then moves the guest after all.
fn try_again(mut cluster: Cluster, source: Vm, destination: Vm) {
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["stranded_at"] == "n1");
    assert!(!destination.runs_within(Duration::from_secs(1)), "the guest runs once its node is back");
    drop(destination);
    cluster.run("disk detach vm --node n1");
    assert!(cluster.run("disk show vm")["stranded_at"].is_null());
    source.await_end_of_migration();
    let vm = migrate(&mut cluster, Vhost, (resume(source), 0), |_| false, |_, _, _| true);
    files::finish(&cluster, vm);
}

fn arrives_while_away(nodes: &[usize]) {
    let (mut cluster, _sockets) = start("writethrough");
    let (source, destination) = begin_over_vhost(&cluster);
    cluster.kill(nodes);
    source.finish_sending();
    assert!(!destination.runs_within(Duration::from_secs(5)), "the guest runs, though no node has let it");
    cluster.revive(nodes);
    try_again(cluster, source, destination);
}

#[test]
fn a_guest_that_moves_while_both_nodes_are_away_does_not_run() {
    arrives_while_away(&[0, 1]);
}

#[test]
fn a_guest_that_was_paused_when_its_destination_started_does_not_run_there_while_both_nodes_are_away() {
    let (mut cluster, _sockets) = start("writethrough");
    let source = busy_guest(&cluster, Vhost);
    source.command("stop", json!({}));
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    source.command("cont", json!({}));
    files::await_progress(&source);
    source.begin_migration(&destination);
    cluster.kill(&[0, 1]);
    source.finish_sending();
    assert!(!destination.runs_within(Duration::from_secs(5)), "the guest runs, though no node has let it");
    cluster.revive(&[0, 1]);
    try_again(cluster, source, destination);
}

#[test]
fn a_guest_that_arrives_while_the_destinations_node_is_away_is_reported_and_served_as_advised() {
    arrives_while_away(&[1]);
}

#[test]
fn a_blocked_qemu_is_reported_even_if_another_process_looks_at_its_socket() {
    let (mut cluster, _sockets) = start("writethrough");
    let _source = busy_guest(&cluster, Vhost);
    let _destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    cluster.kill(&[1]);
    cluster.spawn(1);
    eventually("the socket to be back", || UnixStream::connect(socket_path(&cluster, 1)));
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["stranded_at"] == "n1");
}

#[test]
fn a_stop_of_the_destinations_node_stalls_a_migration_while_the_guest_still_runs_at_the_source() {
    let (mut cluster, _sockets) = start("writethrough");
    let (source, destination) = begin_over_vhost(&cluster);
    cluster.stop(1);
    cluster.revive(&[1]);
    source.hurry(Duration::from_millis(100));
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["stranded_at"] == "n1");
    files::await_progress(&source);
    try_again(cluster, source, destination);
}

/// Its device isn't started at the destination, which must not leave it blocked for that node's next life.
fn arrives_paused(is_paused_beforehand: bool) {
    let (mut cluster, _sockets) = start("writethrough");
    let source = busy_guest(&cluster, Vhost);
    if is_paused_beforehand {
        source.command("stop", json!({}));
    }
    let destination = Vm::await_migration(&format!("{} -S", Vhost.migrate(&cluster, 1)));
    source.migrate_to(&destination);
    if !is_paused_beforehand {
        // The migration ends without waiting for that, and a forced detach would cut it short.
        let is_handed_over = |log: &String| log.contains("handed a migrating guest over");
        until("the source's node to hand the guest over", || cluster.log(0), is_handed_over);
    }
    drop(source);
    detach_source_and_await_hang_up(&cluster);
    cluster.kill(&[1]);
    let logged = cluster.log(1).len();
    cluster.revive(&[1]);
    await_silent_qemu(&cluster, logged);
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

/// Says how far n1's log had got by then.
fn detach_source_and_await_hang_up(cluster: &Cluster) -> usize {
    cluster.run("disk detach vm --node n0 --force");
    eventually("the node to let go", || cluster.log(1).find("must be free to reconnect").ok_or(()))
}

/// `disk show` alone may still speak of an earlier connection, so n1 must say so past this place in its log.
fn await_silent_qemu(cluster: &Cluster, logged: usize) {
    until("QEMU to be back", || cluster.log(1), |log| log[logged..].contains("missed its node's restart"));
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["silent_at"] == "n1");
}

/// Ends a migration whose guest has yet to start its device at n1. Returns once that QEMU is connected again.
fn detach_source_of_stopped_device(cluster: &Cluster) {
    await_silent_qemu(cluster, detach_source_and_await_hang_up(cluster));
}

/// A guest that is suspended, or is rebooting, looks the same.
#[test]
fn a_guest_that_migrates_without_its_driver_is_served_after_its_source_is_detached() {
    let (cluster, _sockets) = start("writethrough");
    let source = Vm::boot(&Vhost.attach(&cluster, 0, ""));
    source.run("echo kept | dd of=/dev/vda conv=fsync && rmmod virtio_blk");
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    source.migrate_to(&destination);
    drop(source);
    detach_source_of_stopped_device(&cluster);
    assert_eq!(destination.run("modprobe virtio_blk && head -n 1 /dev/vda"), "kept");
    destination.run("echo more | dd of=/dev/vda conv=fsync");
}

// Known issue: bug 360.
#[test]
#[should_panic(expected = "a running guest has missed its node's clean restart")]
fn a_guest_that_was_paused_for_its_migration_outlives_a_restart_after_it_has_been_resumed() {
    let (mut cluster, _sockets) = start("writethrough");
    let source = busy_guest(&cluster, Vhost);
    source.command("stop", json!({}));
    let destination = Vm::await_migration(&format!("{} -S", Vhost.migrate(&cluster, 1)));
    source.migrate_to(&destination);
    drop(source);
    detach_source_of_stopped_device(&cluster);
    destination.command("cont", json!({}));
    files::await_progress(&destination);

    cluster.stop(1);
    cluster.revive(&[1]);
    let is_served =
        files::progresses_unless(&destination, || cluster.run("disk show vm")["silent_at"] == "n1");
    if !is_served {
        destination.command("stop", json!({}));
        destination.command("cont", json!({}));
    }
    files::finish(&cluster, destination);
    assert!(is_served, "a running guest has missed its node's clean restart");
}

/// What it reads stays in the guest's cache for as long as the disk is open.
const CACHED_SUM: &str = "exec 3</dev/vda && head -c 8388608 /dev/vda | md5sum";

/// Returns the source's QEMU, the destination's, and the sum of some random bytes that the guest hasn't cached.
fn prepare_to_suspend(cluster: &Cluster) -> (Vm, Vm, String) {
    let source = Vm::boot(&Vhost.attach(cluster, 0, ""));
    source.run("dd if=/dev/urandom of=/dev/vda bs=1M count=8 iflag=fullblock conv=fsync status=none");
    let sum = source.run("dd if=/dev/vda bs=1M count=8 iflag=direct status=none | md5sum");
    source.run("echo 3 >/proc/sys/vm/drop_caches");
    (source, Vm::await_migration(&Vhost.migrate(cluster, 1)), sum)
}

#[test]
fn a_guest_that_suspends_and_leaves_while_its_node_is_away_is_not_served() {
    let (mut cluster, _sockets) = start("writethrough");
    let (source, destination, sum) = prepare_to_suspend(&cluster);
    source.send_suspended(&destination, || {
        source.run(CACHED_SUM);
        cluster.kill(&[0]);
        source.suspend();
    });
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["stranded_at"] == "n1");
    give_up(&cluster, destination, 1);
    cluster.revive(&[0]);
    source.await_connection();
    source.command("cont", json!({}));
    source.await_waking();
    assert_eq!(source.run(CACHED_SUM), sum);
    source.run("dd if=/dev/zero of=/dev/vda count=1 conv=fsync status=none");
}

/// Returns the destination's QEMU. It is paused, since a guest that lacks pages may crash as soon as it runs.
fn unbind_and_leave_without_the_node(cluster: &mut Cluster) -> Vm {
    let source = Vm::boot(&Vhost.attach(cluster, 0, ""));
    let destination = Vm::await_migration(&format!("{} -S", Vhost.migrate(cluster, 1)));
    source.begin_migration(&destination);
    source.run(&format!("{READ} >/dev/null"));
    cluster.kill(&[0]);
    source.run("rmmod virtio_blk");
    source.finish_migration(&destination);
    destination
}

// Known issue: bug 550.
#[test]
#[should_panic(expected = "the guest runs without its pages")]
fn a_guest_that_unbinds_its_driver_and_leaves_while_its_node_is_away_does_not_run() {
    let (mut cluster, _sockets) = start("writethrough");
    let destination = unbind_and_leave_without_the_node(&mut cluster);
    let is_held = || cluster.run("disk show vm")["stranded_at"] == "n1";
    assert!(!destination.resumes_unless(is_held), "the guest runs without its pages");
}

#[test]
fn a_guest_that_has_left_without_its_driver_or_its_pages_is_blocked_once_its_source_is_detached() {
    let (mut cluster, _sockets) = start("writethrough");
    let destination = unbind_and_leave_without_the_node(&mut cluster);
    cluster.run("disk detach vm --node n0 --force");
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["stranded_at"] == "n1");
    let began = Instant::now();
    assert!(!destination.resumes_unless(|| began.elapsed() > Duration::from_secs(2)), "the guest runs");
    drop(destination);
    Vm::boot(&Vhost.attach(&cluster, 1, "--force")).run(&format!("{READ} >/dev/null"));
}

#[test]
fn a_guest_that_suspends_while_it_migrates_wakes_at_the_destination_with_all_that_it_read() {
    let (cluster, _sockets) = start("writethrough");
    let (source, destination, sum) = prepare_to_suspend(&cluster);
    source.migrate_and_wake(&destination, || {
        source.run(CACHED_SUM);
        source.suspend();
    });
    assert_eq!(destination.run(CACHED_SUM), sum);
    destination.run("dd if=/dev/zero of=/dev/vda count=1 conv=fsync status=none");
}

fn a_node_sees_a_migration_through_before_it_stops(node: usize) {
    let (mut cluster, _sockets) = start("writeback");
    let source = busy_guest(&cluster, Vhost);
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    source.begin_migration(&destination);
    cluster.ask_to_stop(node);
    let has_heard = |log: &String| log.contains("putting off the stop") || log.contains("stopping, once");
    until("the node to hear", || cluster.log(node), has_heard);
    source.finish_migration(&destination);
    assert_eq!(cluster.await_exit(node).code(), Some(0));
    drop(source);
    cluster.revive(&[node]);
    files::finish(&cluster, destination);
}

#[test]
fn the_sources_node_sees_a_migration_over_vhost_through_before_it_stops() {
    a_node_sees_a_migration_through_before_it_stops(0);
}

#[test]
fn the_destinations_node_sees_a_migration_over_vhost_through_before_it_stops() {
    a_node_sees_a_migration_through_before_it_stops(1);
}

#[test]
fn a_migration_that_never_ends_does_not_keep_its_node_from_stopping() {
    let (mut cluster, _sockets) = start("writethrough");
    let source = busy_guest(&cluster, Vhost);
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    source.begin_migration(&destination);
    cluster.stop(0);
    assert!(cluster.log(0).contains("stopping all the same"));
    cluster.revive(&[0]);
    files::await_progress(&source);
    source.finish_migration(&destination);
    drop(source);
    files::finish(&cluster, destination);
}

/// Returns the source's QEMU and the destination's. The source's node is left dead.
fn strand(cluster: &mut Cluster) -> (Vm, Vm) {
    let source = busy_guest(cluster, Vhost);
    let destination = Vm::await_migration(&Vhost.migrate(cluster, 1));
    source.begin_migration(&destination);
    cluster.kill(&[0]);
    source.finish_sending();
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["stranded_at"] == "n1");
    (source, destination)
}

#[test]
fn a_guest_that_leaves_over_vhost_while_its_node_is_away_is_not_served_and_carries_on_at_the_source() {
    let (mut cluster, _sockets) = start("writethrough");
    let (source, destination) = strand(&mut cluster);
    cluster.revive(&[0]);
    source.command("cont", json!({}));
    files::await_progress(&source);
    assert_eq!(cluster.run("disk show vm")["attached_to"], "n0");
    give_up(&cluster, destination, 1);
    files::finish(&cluster, source);
}

fn a_stranded_guest_stays_held(end: fn(&mut Cluster, usize)) {
    let (mut cluster, _sockets) = start("writethrough");
    let (source, destination) = strand(&mut cluster);
    end(&mut cluster, 1);
    assert!(
        !destination.runs_within(Duration::from_secs(3)),
        "the stranded guest runs once its node has gone"
    );
    cluster.revive(&[0, 1]);
    assert!(
        !destination.runs_within(Duration::from_secs(3)),
        "the stranded guest runs once its node is back"
    );
    assert_eq!(cluster.run("disk show vm")["stranded_at"], "n1");
    drop(destination);
    cluster.run("disk detach vm --node n1");
    source.command("cont", json!({}));
    files::finish(&cluster, source);
}

#[test]
fn a_stranded_guest_does_not_run_when_the_destinations_node_stops() {
    a_stranded_guest_stays_held(Cluster::stop);
}

#[test]
fn a_stranded_guest_does_not_run_when_the_destinations_node_dies() {
    a_stranded_guest_stays_held(|cluster, node| cluster.kill(&[node]));
}

/// The log has let the guest in at the destination, whose node then dies. Had that been a moment sooner, the log would
/// be the same, and the destination's QEMU blocked for ever. Returns the source's, once the migration has been called off.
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
    let (mut cluster, _sockets) = start("writeback");
    let source = call_off_after_the_arrival(&mut cluster, "true");
    assert_eq!(source.run(&format!("{READ} | head -1")), "kept");
    source.run("dd if=/dev/zero of=/dev/vda bs=4k seek=99999 count=1 conv=fsync oflag=direct");
    files::start_load(&source);
    files::finish(&cluster, source);
}

#[test]
fn a_guest_that_has_written_at_the_destination_gets_only_errors_at_the_source() {
    let (mut cluster, _sockets) = start("writeback");
    let write = "dd if=/dev/zero of=/dev/vda bs=4k seek=99999 count=1 oflag=direct";
    call_off_after_the_arrival(&mut cluster, write).run(&format!("! {READ} && ! {write}"));
}

/// Saves a guest that reads meanwhile, and restores it, paused. Its node is away at the end of each.
fn save_and_restore_without_the_node(cluster: &mut Cluster, between: impl FnOnce(&Cluster)) -> Vm {
    let (disk, saved) = (Vhost.attach(cluster, 0, ""), cluster.path("saved"));
    let source = Vm::boot(&disk);
    files::start_load(&source);
    source.command("migrate-set-parameters", json!({"max-bandwidth": 100_000, "downtime-limit": 1}));
    source.command(
        "migrate",
        json!({"uri": format!("exec:cat >{0}.part && mv {0}.part {0}", saved.display())}),
    );
    until(
        "the save to begin",
        || source.command("query-migrate", json!({})),
        |state| state["status"] == "active",
    );
    source.run(&format!("{READ} >/dev/null"));
    cluster.kill(&[0]);
    source.finish_sending();
    let mut saved = eventually("the save to end", || File::open(&saved));
    drop(source);

    cluster.revive(&[0]);
    between(cluster);
    // A guest that lacks pages may crash as soon as it runs, and QEMU would end before it could be asked.
    let restored = Vm::await_migration(&format!("{disk} -S"));
    cluster.kill(&[0]);
    let address = restored.command("query-migrate", json!({}))["socket-address"][0]["path"].clone();
    // QEMU may hang up before the description of the devices, which comes last.
    let _ = std::io::copy(&mut saved, &mut UnixStream::connect(address.as_str().unwrap()).unwrap());
    restored.await_completion();
    restored
}

#[test]
fn a_guest_that_is_saved_as_it_runs_and_restored_while_its_node_is_away_each_time_does_not_run() {
    let (mut cluster, _sockets) = start("writethrough");
    let restored = save_and_restore_without_the_node(&mut cluster, |_| {});
    let began = Instant::now();
    assert!(!restored.resumes_unless(|| began.elapsed() > Duration::from_secs(2)), "the guest runs");
    cluster.revive(&[0]);
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["stranded_at"] == "n0");
    drop(restored);
    Vm::boot(&Vhost.attach(&cluster, 0, "--force")).run(&format!("{READ} >/dev/null"));
}

#[test]
fn a_guest_that_is_saved_without_its_pages_does_not_run_under_a_new_reservation() {
    let (mut cluster, _sockets) = start("writethrough");
    let restored = save_and_restore_without_the_node(&mut cluster, |cluster| {
        Vhost.attach(cluster, 0, "--force");
    });
    let resumes = || {
        let began = Instant::now();
        restored.resumes_unless(|| began.elapsed() > Duration::from_secs(2))
    };
    assert!(!resumes(), "the guest runs, though its node was there neither to save it nor to restore it");
    cluster.revive(&[0]);
    until("it to be reported", || cluster.run("disk show vm"), |disk| disk["stranded_at"] == "n0");
    // A QEMU that was only slow has had all this time.
    assert!(!resumes(), "the guest runs, though it is reported as stranded");
}
