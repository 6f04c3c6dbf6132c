//! A relay that is killed. Its VM hangs and is reported, and no copy of it runs without pages that the relay wrote.

use std::path::Path;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::FrontEnd::Vhost;
use super::memory::{Departed, touched_by_relays};
use super::random_faults::{CHECK, MAKE_SAMPLES, START_READERS};
use super::vm::Vm;
use super::{await_fault, files, plan, start};
use crate::harness::*;
use crate::sockets::{IN_A_CONTAINER, give_relay_service, restart_through};

/// Several times as long as the rest of a migration takes.
const WATCH_FOR: Duration = Duration::from_secs(6);

/// The worker and then the anchor, of the one relay that this node has started.
fn processes(cluster: &Cluster, node: usize) -> [Pid; 2] {
    let folder = Path::new(cluster.flag(node, "socket-dir"));
    let with_parent = |entry: std::fs::DirEntry| {
        let line = std::fs::read_to_string(entry.path().join("cmdline")).ok()?;
        Path::new(line.strip_prefix("kelpie-relay\0")?).parent().filter(|parent| *parent == folder)?;
        let status = std::fs::read_to_string(entry.path().join("status")).ok()?;
        let parent =
            status.lines().find_map(|line| line.strip_prefix("PPid:"))?.trim().parse::<i32>().ok()?;
        Some((entry.file_name().to_str()?.parse::<i32>().ok()?, parent))
    };
    let find = || Vec::from_iter(std::fs::read_dir("/proc").unwrap().flatten().filter_map(with_parent));
    let found = until("one relay", find, |found| found.len() == 2);
    let (worker, anchor) = if found[0].1 == found[1].0 { found[0] } else { found[1] };
    [worker, anchor].map(|pid| Pid::from_raw(pid).unwrap())
}

#[derive(Clone, Copy, PartialEq)]
enum Killed {
    Worker,
    /// And its anchor.
    Relay,
    /// And its node, so that only QEMU holds its connection open.
    Everything,
}

fn kill(cluster: &mut Cluster, node: usize, killed: Killed) {
    let [worker, anchor] = processes(cluster, node);
    if killed == Killed::Everything {
        cluster.kill(&[node]);
    }
    if killed != Killed::Worker {
        kill_process(anchor, Signal::KILL).unwrap();
    }
    kill_process(worker, Signal::KILL).unwrap();
    if killed == Killed::Everything {
        cluster.revive(&[node]);
    }
    await_fault(cluster, node, "died");
}

fn a_guest_cannot_leave_without_its_relay(killed: Killed) {
    let (mut cluster, _sockets) = start();
    let source = Vm::boot(&Vhost.attach(&cluster, 0, ""));
    files::start_load(&source);
    let disk = Vhost.migrate(&cluster, 1);
    let mut destination = Vm::await_migration(&disk);
    source.send_most_memory(&destination);
    files::await_progress(&source);
    kill(&mut cluster, 0, killed);
    let synced = files::synced(&source);
    source.hurry(Duration::from_secs(5));
    let has_arrived = || destination.command("query-status", json!({}))["running"] == true;
    until("the switchover", || source.awaits_relay() || has_arrived(), |&has_begun| has_begun);
    assert!(!destination.runs_within(WATCH_FOR), "the guest runs without its pages");
    assert!(
        !destination.has_ended() && destination.command("query-status", json!({}))["status"] == "inmigrate"
    );
    assert!(!source.obeys_within("query-status", json!({}), Duration::from_secs(1)), "it was only slow");

    // As `disk show` advises.
    drop((source, destination));
    cluster.run("disk detach vm --node n0");
    let booted = Vm::boot(&disk);
    booted.run("mount -t ext4 /dev/vda /mnt && umount /mnt");
    drop(booted);
    cluster.run("disk detach vm --node n1");
    files::assert_sound(&cluster, "vm", &synced);
}

#[test]
fn a_guest_cannot_leave_once_its_relays_worker_has_been_killed() {
    a_guest_cannot_leave_without_its_relay(Killed::Worker);
}

#[test]
fn a_guest_cannot_leave_once_both_of_its_relays_processes_have_been_killed() {
    a_guest_cannot_leave_without_its_relay(Killed::Relay);
}

#[test]
fn a_guest_cannot_leave_once_its_relay_and_its_node_have_been_killed() {
    a_guest_cannot_leave_without_its_relay(Killed::Everything);
}

/// Which of the two outcomes a delay gives depends on the machine. `KELPIE_KILL_DELAYS` gives others, in milliseconds.
#[test]
fn a_guest_whose_relay_is_killed_around_its_switchover_arrives_whole_or_not_at_all() {
    let delays = std::env::var("KELPIE_KILL_DELAYS").unwrap_or("100 1000".into());
    for delay in delays.split(' ').map(|delay| Duration::from_millis(delay.parse().unwrap())) {
        let (cluster, _sockets) = start();
        let source = Vm::boot(&Vhost.attach(&cluster, 0, ""));
        files::start_load(&source);
        source.run(MAKE_SAMPLES);
        let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
        let pids = processes(&cluster, 0);
        destination.hold_on_arrival();
        source.send_most_memory(&destination);
        source.run(START_READERS);
        source.hurry(Duration::from_millis(300));
        std::thread::sleep(delay);
        // It never runs again, and its page tables can be read.
        pids.into_iter().for_each(|pid| kill_process(pid, Signal::STOP).unwrap());
        let touched = touched_by_relays(&source);
        pids.into_iter().for_each(|pid| kill_process(pid, Signal::KILL).unwrap());

        std::thread::sleep(WATCH_FOR);
        let has_arrived = destination.command("query-status", json!({}))["status"] != "inmigrate";
        println!("killed after {delay:?}; the guest has arrived: {has_arrived}");
        if has_arrived {
            Departed::with(&source, touched).judge(&destination);
            destination.command("cont", json!({}));
            drop(source);
            destination.run(CHECK);
            files::finish(&cluster, destination);
        } else {
            await_fault(&cluster, 0, "died");
        }
    }
}

#[test]
fn a_guest_carries_on_at_its_source_if_the_destinations_relay_is_killed() {
    let (mut cluster, _sockets) = start();
    let source = Vm::boot(&Vhost.attach(&cluster, 0, ""));
    files::start_load(&source);
    let destination = Vm::await_migration(&Vhost.migrate(&cluster, 1));
    source.begin_migration(&destination);
    kill(&mut cluster, 1, Killed::Everything);
    source.finish_sending();
    assert!(!destination.runs_within(WATCH_FOR), "the guest runs without its disk");
    drop(destination);
    cluster.run("disk detach vm --node n1");
    source.command("cont", json!({}));
    files::finish(&cluster, source);
}

#[test]
fn a_relay_has_no_rights_outlives_polite_signals_and_its_anchor_and_ends_with_its_qemu() {
    let (cluster, _sockets) = start();
    let vm = Vm::boot(&Vhost.attach(&cluster, 0, ""));
    files::start_load(&vm);
    let pids @ [_, anchor] = processes(&cluster, 0);
    let status = |pid: Pid| std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero()));
    for pid in pids {
        let status = status(pid).unwrap();
        for line in ["Name:\tkelpie-relay\n", "CapPrm:\t0000000000000000\n", "NoNewPrivs:\t1\n"] {
            assert!(status.contains(line), "{status}");
        }
        assert!(!status.contains("Uid:\t0\t"), "{status}");
        [Signal::TERM, Signal::INT, Signal::HUP]
            .into_iter()
            .for_each(|signal| kill_process(pid, signal).unwrap());
    }
    files::await_progress(&vm);
    kill_process(anchor, Signal::KILL).unwrap();
    files::finish(&cluster, vm);
    let has_ended = |pid| !status(pid).is_ok_and(|status| !status.contains("(zombie)"));
    until("the relay to end", || pids.map(has_ended), |ended| *ended == [true; 2]);
}

#[test]
fn disks_whose_names_begin_alike_have_different_serial_numbers() {
    let (cluster, sockets) = start();
    let devices = [0, 1].map(|number| {
        let (disk, path) =
            (format!("customer-4711-webserver-disk-{number}"), sockets.path().join(format!("0/{number}")));
        cluster.run(&format!("disk create {disk} --size 1G"));
        cluster.attach(&disk, 0, &format!("--vhost {}", path.display()));
        format!(
            "-chardev socket,id=d{number},path={} -device vhost-user-blk-pci,chardev=d{number}",
            path.display()
        )
    });
    let vm = Vm::boot(&devices.join(" "));
    let [first, second] = ["vda", "vdb"].map(|disk| vm.run(&format!("cat /sys/block/{disk}/serial; echo")));
    assert!(first != second && first.starts_with("custom"), "{first} and {second}");
}

/// Bug 2545.
#[test]
fn a_guest_whose_disk_grows_while_its_node_can_open_no_file_is_served_and_told_later() {
    let (cluster, _sockets) = start();
    let vm = Vm::boot(&Vhost.attach(&cluster, 0, ""));
    vm.run(WRITE);
    cluster.shell(&format!("prlimit --pid {} --nofile=3:", cluster.pid(0)));
    cluster.via(1, "disk resize vm --size 1G");
    vm.run("sleep 3; dd if=/dev/zero of=/dev/vda bs=4k count=1 oflag=direct");
    cluster.shell(&format!("prlimit --pid {} --nofile=1024:", cluster.pid(0)));
    until("the new size", || vm.run("cat /sys/block/vda/size"), |sectors| sectors == "2097152");
}

const WRITE: &str = "yes | dd of=/dev/vda bs=1M count=16 iflag=fullblock oflag=direct";

/// The guest has written once, and its next buffers will be in a DIMM of this `backend`.
fn boot_with_dimm(cluster: &Cluster, backend: &str, state: &str) -> Vm {
    let dimm = format!(
        "-m 262136K,slots=1,maxmem=1G -object memory-backend-{backend},id=more,size=256M -device pc-dimm,memdev=more"
    );
    let vm = Vm::boot(&format!("{} {dimm}", Vhost.attach(cluster, 0, "--force")));
    vm.run(WRITE);
    vm.run(&format!(
        "for block in $(grep -l offline /sys/devices/system/memory/*/state); do echo {state} >$block; done"
    ));
    vm
}

fn boot_with_private_memory(cluster: &Cluster, path: &Path) -> Vm {
    boot_with_dimm(cluster, &format!("file,mem-path={}", path.display()), "online_movable")
}

/// The relay service is outside them.
fn start_in_containers() -> (Cluster, tempfile::TempDir) {
    let (mut cluster, sockets) = plan(&[]);
    give_relay_service(&mut cluster);
    cluster.wrapper = IN_A_CONTAINER.map(String::from).into();
    let cluster = cluster.launch();
    files::create_disk(&cluster);
    (cluster, sockets)
}

#[track_caller]
fn assert_writes_and_reads(vm: &Vm) {
    vm.run("yes other | dd of=/dev/vda bs=1M count=2 iflag=fullblock oflag=direct");
    let read = vm.run("dd if=/dev/vda bs=1M count=2 iflag=direct status=none | md5sum");
    assert_eq!(read, vm.run("yes other | head -c 2097152 | md5sum"));
}

/// Bug 2063.
#[test]
fn a_write_from_memory_that_qemu_does_not_share_fails() {
    let (cluster, sockets) = start();
    boot_with_private_memory(&cluster, sockets.path()).run(&format!("! {WRITE}"));
}

/// Bug 2063.
#[test]
fn a_node_in_a_container_fails_a_write_from_a_private_dimm() {
    let (cluster, sockets) = start_in_containers();
    boot_with_private_memory(&cluster, sockets.path()).run(&format!("! {WRITE}"));
}

#[test]
fn a_node_in_a_container_serves_a_shared_dimm() {
    let (cluster, _sockets) = start_in_containers();
    assert_writes_and_reads(&boot_with_dimm(&cluster, "memfd,share=on", "online_kernel"));
}

/// Bug 2540. The guest's kernel puts its tables of descriptors in the DIMM too.
#[test]
fn a_write_whose_status_is_out_of_reach_is_not_answered() {
    let (cluster, _sockets) = start();
    let vm = boot_with_dimm(&cluster, "ram", "online_kernel");
    // Pipes use up the kernel's spare objects, and scattered pages make long tables.
    vm.run("for n in $(seq 100); do sleep 999 | sleep 999 & done; touch /tmp/ends");
    vm.run(
        "for size in 4 16 32 64 128 256 512; do for n in 1 2 3 4; do \
         (dd if=/dev/zero of=/dev/vda bs=${size}k count=1 oflag=direct 2>/dev/null; echo $? >>/tmp/ends) & done; done",
    );
    let is_told = || cluster.log(0).contains("Give every memory backend share=on");
    let ends =
        until("the writes", || vm.run("cat /tmp/ends"), |ends| ends.lines().count() == 28 || is_told());
    assert!(!ends.contains('0'), "a write has succeeded and saved nothing");
    assert!(is_told(), "no table was in the DIMM");
    drop(vm);
    assert_writes_and_reads(&boot_with_dimm(&cluster, "memfd,share=on", "online_kernel"));
}

/// Bug 2063.
#[test]
fn a_node_in_a_container_saves_no_zeros_for_a_private_dimm_whose_file_has_old_contents() {
    let (cluster, _sockets) = start_in_containers();
    cluster.shell("echo old >dimm; truncate -s 256M dimm");
    let vm = boot_with_private_memory(&cluster, &cluster.path("dimm"));
    let count_others = r"dd if=/dev/vda bs=1M count=16 iflag=direct status=none | tr -d 'y\n' | wc -c";
    let others = vm.run(&format!("if {WRITE} 2>/dev/null; then {count_others}; else echo 0; fi"));
    assert_eq!(others.trim().parse::<usize>().unwrap(), 0, "a write has succeeded and saved other bytes");
}

/// Bug 2063. The service is outside the node's container.
#[test]
fn a_node_in_a_container_serves_a_shared_dimm_in_a_named_file_through_a_relay_service() {
    let (cluster, _sockets) = start_in_containers();
    let backend = format!("file,mem-path={},share=on", cluster.path("dimm").display());
    assert_writes_and_reads(&boot_with_dimm(&cluster, &backend, "online_kernel"));
}

// Known issue: bug 2646.
#[test]
#[should_panic(expected = "memory slots limit")]
fn a_qemu_starts_with_the_seven_dimms_that_a_running_one_accepts() {
    let (cluster, _sockets) = start();
    let disk = Vhost.attach(&cluster, 0, "");
    for count in [6, 7] {
        let dimm = |n| format!("-object memory-backend-memfd,id=m{n},size=128M -device pc-dimm,memdev=m{n} ");
        let outcome = cluster.try_shell(&format!(
            "echo quit | qemu-system-x86_64 -nodefaults -display none -S -monitor stdio -m 128M,slots=8,maxmem=2G \
             -object memory-backend-memfd,id=ram,size=128M -machine pc,memory-backend=ram {} {disk}",
            String::from_iter((0..count).map(dimm))
        ));
        assert!(outcome.code == Some(0), "{}", if count == 7 { &outcome.stderr } else { "six are refused" });
    }
}

/// QEMU doesn't start beside a node that runs through `wrapper`, whose log gives `reason`, until that has a relay service.
#[track_caller]
fn assert_needs_relay_service(wrapper: &str, reason: &str) {
    let (mut cluster, _sockets) = plan(&[]);
    if !rustix::process::geteuid().is_root() {
        return eprintln!("SKIPPED: changing a node's rights takes root");
    }
    cluster.wrapper = wrapper.split_whitespace().map(String::from).collect();
    let mut cluster = cluster.launch();
    cluster.run("disk create vm --size 1M");
    let qemu =
        |disk| format!("echo quit | qemu-system-x86_64 -nodefaults -display none -S -monitor stdio {disk}");
    cluster.try_shell(&qemu(Vhost.attach(&cluster, 0, ""))).exits(1);
    let log = cluster.log(0);
    assert!(log.contains(reason) && log.contains("Give the node --relay-service"), "{log}");

    give_relay_service(&mut cluster);
    let wrapper = cluster.wrapper.clone();
    restart_through(&mut cluster, &Vec::from_iter(wrapper.iter().map(String::as_str)));
    // A node in a container gives no path to a second process.
    cluster.shell(&qemu(Vhost.reserve_as("again", &cluster, 0, "disk attach vm --node n0 --force")));
}

/// Bugs 2063 and 3042.
#[test]
fn a_qemu_whose_mappings_cannot_be_seen_is_refused_at_its_start() {
    assert_needs_relay_service(&IN_A_CONTAINER.join(" "), "can't see which memory");
}

/// Bug 2026. The capabilities let it reach the test's folders, and see QEMU's mappings.
#[test]
fn a_node_that_is_not_root_keeps_its_own_rights_from_its_relays() {
    let as_user = "setpriv --reuid 4242 --regid 4242 --clear-groups --pdeathsig KILL \
                   --inh-caps +dac_override,+sys_ptrace --ambient-caps +dac_override,+sys_ptrace";
    assert_needs_relay_service(as_user, "become user 65534");
}

/// Bug 2026.
#[test]
fn a_root_that_cannot_change_its_user_starts_no_relay() {
    assert_needs_relay_service("setpriv --bounding-set -setuid,-setgid", "become user 65534");
}
