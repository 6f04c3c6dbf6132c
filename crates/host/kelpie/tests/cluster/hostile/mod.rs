//! A hostile guest, a QEMU that its guest has broken out of, and a stranger, all at once beside an honest neighbour.
//!
//! Each attack has a thread, and a disk or a port. It goes round until every one has had a turn, however slow the
//! machine is. Set `KELPIE_HOSTILE_SECONDS` to keep them at it for longer.

mod device;
mod guest;
mod qemu;
mod stranger;

use std::fs;
use std::io::Read;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use kelpie_node_api::PATIENCE;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType, connect, socket_with};
use tempfile::TempDir;

use crate::harness::nbd::Client;
use crate::harness::*;

const GIB: usize = 1 << 30;
const DISK_SIZE: usize = 100 * GIB;
/// The harness's cache, and what docs/internals/bounds.md allows beyond it.
const MEMORY_MAX: usize = (16 + 512) * MIB;
/// A round is many requests, and some of its calls have no limit of their own.
const ROUND_MAX: Duration = GIVE_UP.saturating_mul(3);

/// One round. It is given a socket's path, or a port's address.
type Attack = fn(&str);

/// With the flag of `disk attach` that makes its socket.
const ON_DISKS: [(&str, &str, Attack); 10] = [
    ("trims", "socket", guest::trim_written_slots_again_and_again),
    ("replies", "socket", guest::leave_replies_unread),
    ("extents", "socket", guest::ask_for_many_extents),
    ("discards", "vhost", guest::discard_the_whole_disk),
    ("eventfd", "vhost", qemu::fill_the_interrupt_counter),
    ("memory", "vhost", qemu::take_memory_away),
    ("nbd-gifts", "socket", qemu::send_lingering_sockets_with_bytes),
    ("vhost-gifts", "vhost", qemu::send_lingering_sockets_with_bytes),
    ("notices", "vhost", qemu::queue_a_lingering_socket_among_notices),
    ("crowd", "vhost", qemu::send_lingering_sockets_from_a_crowd),
];

/// Node n0 has a folder for sockets, and a port for VMs.
fn start() -> (Cluster, TempDir) {
    let (mut cluster, top) = (Cluster::plan(5, &[]), tempfile::tempdir().unwrap());
    cluster.set_flag(0, "socket-dir", top.path().display());
    cluster.set_flag(0, "vm-nbd", fresh_address());
    (cluster.launch(), top)
}

fn reserve(cluster: &Cluster, top: &Path, disk: &str, size: usize, flag: &str) -> PathBuf {
    let path = top.join(disk);
    cluster.run(&format!("disk create {disk} --size {size}"));
    cluster.attach(disk, 0, &format!("--{flag} {}", path.display()));
    path
}

/// A line of the node's `/proc/PID/status`.
fn status(cluster: &Cluster, node: usize, key: &str) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.pid(node))).unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(key)?.strip_prefix(':'));
    line.expect("the node has died").trim_end_matches("kB").trim().parse().unwrap()
}

fn descriptors(cluster: &Cluster) -> usize {
    fs::read_dir(format!("/proc/{}/fd", cluster.pid(0))).unwrap().count()
}

fn attacks(cluster: &Cluster, top: &Path) -> Vec<(&'static str, String, Attack)> {
    let text = |path: PathBuf| path.display().to_string();
    let on_disks = ON_DISKS
        .map(|(disk, flag, attack)| (disk, text(reserve(cluster, top, disk, DISK_SIZE, flag)), attack));
    cluster.run(&format!("disk create image --size {DISK_SIZE}"));
    cluster.run("snapshot create image@blank");
    let snapshot = top.join("image");
    cluster.attach("image@blank", 0, &format!("--vhost {}", snapshot.display()));
    let others: [(_, _, Attack); 5] = [
        ("holes", text(snapshot), guest::read_a_sparse_snapshot_at_one_go),
        ("names", cluster.flag(0, "vm-nbd").into(), stranger::ask_for_other_disks),
        ("api", cluster.flag(0, "api").into(), stranger::flood_the_api),
        ("peers", cluster.flag(0, "listen").into(), stranger::flood_the_peer_port),
        ("heartbeats", cluster.flag(0, "listen").into(), stranger::flood_the_heartbeat_port),
    ];
    on_disks.into_iter().chain(others).collect()
}

/// Even an attacker's request may fail only once it has waited for as long as any may.
#[track_caller]
fn assert_may_fail(sent: Instant) {
    assert!(sent.elapsed() >= PATIENCE, "a request failed after only {:?}", sent.elapsed());
}

/// An attack on its thread. A test that has failed doesn't wait for that, since it may be stuck on a node that is.
struct Attacker {
    name: &'static str,
    /// The thread ends with its round once this has been dropped.
    rounds: Arc<AtomicUsize>,
    thread: JoinHandle<()>,
}

impl Attacker {
    fn start((name, target, attack): (&'static str, String, Attack)) -> Self {
        let rounds = Arc::new(AtomicUsize::new(0));
        let theirs = Arc::downgrade(&rounds);
        let thread = std::thread::spawn(move || {
            while theirs.strong_count() > 0 {
                attack(&target);
                theirs.upgrade().map(|rounds| rounds.fetch_add(1, Ordering::Relaxed));
            }
        });
        Self { name, rounds, thread }
    }

    fn rounds(&self) -> usize {
        self.rounds.load(Ordering::Relaxed)
    }
}

#[test]
fn a_neighbour_gets_no_error_and_the_node_keeps_its_bounds_under_every_attack_at_once() {
    kelpie_os::raise_file_limit();
    let seconds = std::env::var("KELPIE_HOSTILE_SECONDS").map_or(5, |seconds| seconds.parse().unwrap());
    let (mut cluster, top) = start();
    let attacks = attacks(&cluster, top.path());
    let path = reserve(&cluster, top.path(), "neighbour", 16 * MIB, "socket");
    cluster.run("snapshot create neighbour@then");
    let neighbour = Load::start(Client::connect_unix(&path, "").unwrap(), Image::zeros(16 * MIB));

    let (began, attackers) = (Instant::now(), Vec::from_iter(attacks.into_iter().map(Attacker::start)));
    let (mut threads_max, mut descriptors_max) = (0, 0);
    while began.elapsed() < Duration::from_secs(seconds) || attackers.iter().any(|it| it.rounds() == 0) {
        for attacker in &attackers {
            assert!(!attacker.thread.is_finished(), "the attack {} didn't go as it should", attacker.name);
            assert!(attacker.rounds() > 0 || began.elapsed() < ROUND_MAX, "{} is stuck", attacker.name);
        }
        neighbour.await_progress();
        assert_eq!(cluster.via(0, "disk show neighbour")["attached_to"], "n0");
        threads_max = threads_max.max(status(&cluster, 0, "Threads"));
        descriptors_max = descriptors_max.max(descriptors(&cluster));
    }
    let rounds: Vec<_> = attackers.iter().map(|attacker| (attacker.name, attacker.rounds())).collect();
    let threads: Vec<_> = attackers.into_iter().map(|attacker| (attacker.name, attacker.thread)).collect();
    let told_to_stop = Instant::now();
    for (name, thread) in threads {
        while !thread.is_finished() {
            assert!(told_to_stop.elapsed() < ROUND_MAX, "{name} is stuck");
            neighbour.await_progress();
        }
        thread.join().expect("an attack didn't go as it should");
    }
    let image = neighbour.finish();
    eprintln!("in {:?}, the attacks had these rounds: {rounds:?}", began.elapsed());
    eprintln!("the node had up to {threads_max} threads and {descriptors_max} descriptors");
    assert!(threads_max < 256 && descriptors_max < 4096);
    assert_within_memory(&cluster);

    // The logs that the attacks have left can be taken over, and the new gateway's guests are served meanwhile.
    cluster.kill(&[0]);
    let neighbour = Load::start(cluster.connect_reserved(1, "neighbour"), image);
    for (disk, ..) in ON_DISKS {
        cluster.connect_reserved(1, disk).read(0, BLOCK).unwrap();
    }
    let image = neighbour.finish();
    assert_same(&cluster.connect_reserved(2, "neighbour").read_all(), &image, "the neighbour's disk");
    assert_within_memory(&cluster);
}

#[track_caller]
fn assert_within_memory(cluster: &Cluster) {
    let peaks: Vec<_> =
        cluster.awake().into_iter().map(|node| status(cluster, node, "VmHWM") >> 10).collect();
    eprintln!("the nodes' peaks, in MiB: {peaks:?}");
    assert!(peaks.iter().all(|peak| peak * MIB < MEMORY_MAX));
}

#[test]
fn a_socket_that_many_living_processes_have_used_is_slow_to_accept() {
    const PROCESSES: u32 = 64;
    const CONNECTIONS: u32 = 20;
    let (cluster, top) = start();
    let path = reserve(&cluster, top.path(), "vm", MIB, "socket");
    let use_and_stay = |_| {
        let socket =
            socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None).unwrap();
        let (theirs, address) = (socket.try_clone().unwrap(), SocketAddrUnix::new(&path).unwrap());
        let mut command = Command::new("cat");
        // A connection counts as that of the process which made it.
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(move || Ok(connect(&theirs, &address)?)) };
        let (child, mut stream) = (command.stdin(Stdio::piped()).spawn().unwrap(), UnixStream::from(socket));
        kelpie_nbd_wire::client::open(&mut stream, "").unwrap();
        drop(Client::over(std::os::fd::OwnedFd::from(stream).into(), MIB));
        child
    };
    let children: Vec<_> = (0..PROCESSES).map(use_and_stay).collect();

    let began = Instant::now();
    for _ in 0..=CONNECTIONS {
        UnixStream::connect(&path).unwrap().read_exact(&mut [0; 18]).unwrap();
    }
    assert!(
        began.elapsed() >= Duration::from_millis(1) * PROCESSES * CONNECTIONS,
        "it took them without rest"
    );
    children.into_iter().for_each(|child| _ = child.wait_with_output());
}

/// A page is charged to whoever touches it first. That is now the relay, which is in its VM's control groups.
#[test]
fn a_qemu_cannot_have_its_node_allocate_memory_for_it() {
    let (cluster, top) = start();
    let path = reserve(&cluster, top.path(), "vm", DISK_SIZE, "vhost");
    let (_qemu, allocated) = qemu::have_holes_filled(&path, MEMORY_MAX + 32 * MIB);
    assert!(allocated > MEMORY_MAX);
    let mappings = fs::read_to_string(format!("/proc/{}/maps", cluster.pid(0))).unwrap();
    assert!(!mappings.contains("memfd:guest"), "the node has mapped a guest's memory");
    assert_within_memory(&cluster);
}
