//! `kelpie up`, `down` and `node`, with real processes.

mod reboots;
mod security;
mod starting;
mod stopping;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const NODES: u16 = 5;

/// A cluster in the default folder of a home of its own.
struct Cluster {
    home: TempDir,
    base_port: u16,
    /// Tells other tests that the ports above it are spoken for.
    _claim: TcpListener,
}

impl Cluster {
    fn new() -> Self {
        let free =
            |port| TcpListener::bind(("127.0.0.1", port)).and(UdpSocket::bind(("127.0.0.1", port))).is_ok();
        let claim = |port| {
            let claim = TcpListener::bind(("127.0.0.1", port)).ok()?;
            (port + 1..=port + 3 * NODES).all(free).then_some((port + 1, claim))
        };
        let (base_port, _claim) = (19_000..20_000).step_by(20).find_map(claim).unwrap();
        Self { home: TempDir::new().unwrap(), base_port, _claim }
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_kelpie"));
        command.args(line.split(' ')).current_dir(&self.home).env_clear().env("HOME", self.home.path());
        command
    }

    /// Checks the exit status, and returns all that was printed.
    #[track_caller]
    fn run(&self, code: i32, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert_eq!(output.status.code(), Some(code), "{line}: {text}");
        text
    }

    fn up(&self) -> String {
        format!("up --nodes {NODES} --base-port {}", self.base_port)
    }

    fn manifest_path(&self) -> std::path::PathBuf {
        self.home.path().join(".local/state/kelpie/cluster.json")
    }

    fn manifest(&self) -> Value {
        serde_json::from_slice(&fs::read(self.manifest_path()).unwrap()).unwrap()
    }

    fn pid(&self, index: usize) -> u32 {
        self.manifest()["nodes"][index]["pid"].as_u64().unwrap() as u32
    }

    /// Without the program's name.
    fn argv(&self, index: usize) -> String {
        let argv: Vec<String> =
            serde_json::from_value(self.manifest()["nodes"][index]["argv"].clone()).unwrap();
        argv[1..].join(" ")
    }

    fn is_listening(&self, index: u16) -> bool {
        TcpStream::connect(("127.0.0.1", self.base_port + 3 * index)).is_ok()
    }

    /// A dying process frees its ports and locks one by one, and has none once its last thread has ended.
    fn crash(&self, index: u16) {
        let pid = self.pid(index.into());
        signal(pid, Signal::KILL);
        let is_zombie = |status: String| status.contains("(zombie)") && status.contains("Threads:\t1\n");
        await_that(|| fs::read_to_string(format!("/proc/{pid}/status")).map_or(true, is_zombie));
        await_that(|| !self.is_listening(index));
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let _ = self.command("down").output();
    }
}

fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

#[track_caller]
fn await_that(condition: impl Fn() -> bool) {
    for _ in 0..6000 {
        if condition() {
            return;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    panic!("gave up waiting");
}

#[test]
fn up_restarts_only_what_is_missing_and_keeps_its_settings() {
    let cluster = Cluster::new();
    cluster.run(0, &format!("{} --detach --cache-size 32M", cluster.up()));
    let status: Value = serde_json::from_str(&cluster.run(0, "status --json")).unwrap();
    assert_eq!((status["health"].as_str(), status["nodes"].as_array().unwrap().len()), (Some("ok"), 5));

    let (first, second) = (cluster.pid(0), cluster.pid(1));
    cluster.crash(0);
    cluster.run(0, "up --detach");
    assert!(cluster.pid(0) != first && cluster.pid(1) == second);
    assert!(cluster.argv(0).contains("--cache-size 32M") && !cluster.argv(0).contains("--bootstrap"));
    assert!(cluster.run(1, &cluster.argv(1)).contains("in use"));
}

#[test]
fn data_survives_down_and_up() {
    let cluster = Cluster::new();
    cluster.run(0, &format!("{} --detach", cluster.up()));
    let image: Vec<u8> = (0..9 << 20).map(|index: u32| (index % 251) as u8).collect();
    fs::write(cluster.home.path().join("in"), &image).unwrap();
    cluster.run(0, "disk import in a");
    cluster.run(0, "down");
    assert!(cluster.run(1, "disk list").contains("kelpie up"));
    cluster.run(0, "up --detach");
    cluster.run(0, "disk export a out");
    assert!(fs::read(cluster.home.path().join("out")).unwrap() == image);
    cluster.run(0, "check");
}

#[test]
fn an_export_to_standard_output_is_only_the_image_by_any_name() {
    let cluster = Cluster::new();
    cluster.run(0, &format!("{} --detach", cluster.up()));
    let image: Vec<u8> = (0..1 << 20).map(|index: u32| (index % 251) as u8).collect();
    let (source, copy) = (cluster.home.path().join("in"), cluster.home.path().join("out"));
    fs::write(source, &image).unwrap();
    cluster.run(0, "disk import in a");
    for name in ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"] {
        let export = || cluster.command(&format!("disk export a {name}"));
        assert!(export().output().unwrap().stdout == image, "{name} as a pipe");
        assert!(export().stdout(fs::File::create(&copy).unwrap()).status().unwrap().success());
        assert!(fs::read(&copy).unwrap() == image, "{name} as a file");
    }
}

#[test]
fn down_on_a_copy_of_a_folder_spares_the_original() {
    let cluster = Cluster::new();
    cluster.run(0, &format!("{} --detach", cluster.up()));
    fs::create_dir(cluster.home.path().join("copy")).unwrap();
    fs::copy(cluster.manifest_path(), cluster.home.path().join("copy/cluster.json")).unwrap();
    assert!(cluster.run(0, "down --dir copy").contains("Stopped 0 nodes"));
    assert!((0..NODES).all(|index| cluster.is_listening(index)));
}

#[test]
fn up_brings_a_cluster_back_without_a_node_that_was_removed() {
    let cluster = Cluster::new();
    cluster.run(0, &format!("{} --detach", cluster.up()));
    let image: Vec<u8> = (0..1 << 20).map(|index: u32| (index % 251) as u8).collect();
    fs::write(cluster.home.path().join("in"), &image).unwrap();
    cluster.run(0, "disk import in a");
    cluster.crash(0);
    cluster.run(0, "member remove n0 --yes");
    for _ in 0..2 {
        cluster.run(0, "down");
        assert!(cluster.run(0, "up --detach").contains("serving from 4 nodes"));
    }
    cluster.run(0, "disk export a out");
    assert!(fs::read(cluster.home.path().join("out")).unwrap() == image);
}

#[test]
fn down_finds_restarted_and_paused_nodes_and_spares_strangers() {
    let cluster = Cluster::new();
    cluster.run(0, &format!("{} --detach", cluster.up()));
    cluster.crash(1);
    let mut restarted = cluster.command(&cluster.argv(1)).stderr(Stdio::null()).spawn().unwrap();
    await_that(|| cluster.is_listening(1));
    signal(cluster.pid(2), Signal::STOP);
    let mut stranger = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    let mut manifest = cluster.manifest();
    manifest["nodes"][1]["pid"] = stranger.id().into();
    fs::write(cluster.manifest_path(), manifest.to_string()).unwrap();

    cluster.run(0, "down");
    assert!(!(0..NODES).any(|index| cluster.is_listening(index)));
    assert_eq!(restarted.wait().unwrap().signal(), None);
    assert!(stranger.wait().unwrap().success());
}

#[test]
fn a_taken_port_is_named_and_nothing_is_left() {
    let cluster = Cluster::new();
    let taken = cluster.base_port + 11;
    let _squatter = TcpListener::bind(("127.0.0.1", taken)).unwrap();
    assert!(cluster.run(1, &cluster.up()).contains(&taken.to_string()));
    assert!(!cluster.is_listening(0) && !cluster.manifest_path().exists());
}

#[test]
fn a_bad_variable_is_named_before_a_node_touches_anything() {
    let cluster = Cluster::new();
    let node = "node --data data --secret-file key --listen 127.0.0.1:0 --api 127.0.0.1:0";
    for name in ["KELPIE_IO_ENGINE", "KELPIE_LOG", "KELPIE_STAGE_FROM", "KELPIE_STAGE_ABOVE"] {
        let output = cluster.command(node).env(name, "not=valid").output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && said.contains(name), "{name}: {said}");
    }
    assert!(!cluster.home.path().join("data").exists());
}

#[test]
fn in_the_foreground_ctrl_c_stops_every_node() {
    let cluster = Cluster::new();
    let mut up = cluster.command(&cluster.up()).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(up.stdout.take().unwrap()).lines();
    assert!(lines.next().unwrap().unwrap().contains("serving"));
    signal(up.id(), Signal::INT);
    assert!(up.wait().unwrap().success());
    assert!(!(0..NODES).any(|index| cluster.is_listening(index)));
}
