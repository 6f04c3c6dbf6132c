//! A cluster's processes and folders, and what can be done to them. Nodes go by number: 3 is `n3`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tempfile::TempDir;

use super::{GIVE_UP, eventually, until};

pub const KELPIE: &str = env!("CARGO_BIN_EXE_kelpie");
const LOG_LINES_SHOWN: usize = 25;

pub struct Cluster {
    folder: TempDir,
    /// In memory. It has each node's run directory.
    run_dirs: TempDir,
    nodes: Vec<Node>,
    /// What new nodes are given.
    flags: BTreeMap<&'static str, String>,
    /// For every node.
    pub environment: Vec<(&'static str, &'static str)>,
    /// A command that each node is started through, with the node's own command as its arguments.
    pub wrapper: Vec<String>,
    /// For every node.
    pub failing_call: Option<super::FailingCall>,
}

struct Node {
    flags: BTreeMap<&'static str, String>,
    drives: Vec<String>,
    process: Option<Child>,
    frozen: bool,
    /// Comes before the cluster's.
    wrapper: Vec<String>,
}

/// Each test process has a loopback address of its own, made from its id, and hands out ports below those
/// that the kernel picks. So no port is ever contended, even while its node is down.
pub fn fresh_address() -> String {
    static NEXT_PORT: AtomicU16 = AtomicU16::new(12_000);
    let ip = Ipv4Addr::from_bits(Ipv4Addr::new(127, 64, 0, 0).to_bits() + std::process::id());
    SocketAddr::from((ip, NEXT_PORT.fetch_add(1, Ordering::Relaxed))).to_string()
}

fn has_stopped(process: u32) -> bool {
    fs::read_dir(format!("/proc/{process}/task")).unwrap().map(Result::unwrap).all(|thread| {
        // The kernel's own workers for io_uring run none of the node's code, and may end at any time.
        let status = fs::read_to_string(thread.path().join("status"));
        status.map_or(true, |status| status.contains("State:\tT") || status.contains("Name:\tiou-"))
    })
}

/// A node's log is written by a thread that sleeps only when it has caught up.
fn is_logging(process: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let mut states = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    states.any(|it| it.contains("(kelpie-log) R") || it.contains("(kelpie-log) D"))
}

impl Cluster {
    /// A healthy cluster, in which a node that is down never goes out.
    pub fn start(size: usize) -> Self {
        Self::plan(size, &[]).launch()
    }

    /// A healthy cluster that soon re-copies the data of a node that is down.
    pub fn start_impatient(size: usize) -> Self {
        Self::plan(size, &[("repair-after", "3s")]).launch()
    }

    /// A cluster that is yet to be launched, whose nodes all have these flags.
    pub fn plan(size: usize, flags: &[(&'static str, &str)]) -> Self {
        let folder = tempfile::Builder::new().prefix("kelpie-").tempdir_in(env!("CARGO_TARGET_TMPDIR"));
        let defaults = [("cache-size", "16M"), ("repair-after", "1h")];
        let mut cluster = Self {
            folder: folder.unwrap(),
            run_dirs: tempfile::Builder::new().prefix("kelpie-").tempdir_in("/dev/shm").unwrap(),
            nodes: Vec::new(),
            flags: defaults.iter().chain(flags).map(|&(flag, value)| (flag, value.into())).collect(),
            environment: Vec::new(),
            wrapper: Vec::new(),
            failing_call: None,
        };
        cluster.shell("$KELPIE secret > secret");
        cluster.flags.insert("secret-file", cluster.path("secret").display().to_string());
        (0..size).for_each(|_| _ = cluster.plan_node());
        cluster
    }

    /// Starts every node at once, and waits for health.
    pub fn launch(mut self) -> Self {
        self.found();
        self.all().into_iter().skip(1).for_each(|node| self.spawn(node));
        self.await_ok();
        self
    }

    /// Starts the first node, and doesn't wait for it.
    pub fn found(&mut self) {
        self.spawn_with(0, &["--bootstrap"]);
    }

    pub fn plan_node(&mut self) -> usize {
        let (node, mut flags) = (self.nodes.len(), self.flags.clone());
        let name = format!("n{node}");
        flags.insert("data", self.path(&name).display().to_string());
        flags.insert("anchor", self.path(&format!("{name}.anchor")).display().to_string());
        flags.insert("run-dir", self.run_dirs.path().join(&name).display().to_string());
        flags.extend([("name", name.clone()), ("host", name)]);
        self.nodes.push(Node {
            flags,
            drives: Vec::new(),
            process: None,
            frozen: false,
            wrapper: Vec::new(),
        });
        self.readdress(node);
        node
    }

    pub fn add_node(&mut self) -> usize {
        let node = self.plan_node();
        self.revive(&[node]);
        node
    }

    /// Like any change of flags, this counts from the node's next start.
    pub fn readdress(&mut self, node: usize) {
        ["listen", "api", "nbd"].into_iter().for_each(|flag| self.set_flag(node, flag, fresh_address()));
    }

    /// Has the node see the files that another process does.
    pub fn enter_mounts_of(&mut self, node: usize, pid: u32) {
        self.nodes[node].wrapper = vec!["nsenter".into(), format!("--mount=/proc/{pid}/ns/mnt")];
    }

    pub fn set_flag(&mut self, node: usize, flag: &'static str, value: impl ToString) {
        self.nodes[node].flags.insert(flag, value.to_string());
    }

    pub fn unset_flag(&mut self, node: usize, flag: &str) {
        self.nodes[node].flags.remove(flag);
    }

    /// Gives a node a `--drive` in the cluster's folder, and returns its path.
    pub fn plan_drive(&mut self, node: usize, name: &str) -> String {
        let path = self.path(&format!("n{node}-{name}")).display().to_string();
        self.nodes[node].drives.push(path.clone());
        path
    }

    pub fn flag(&self, node: usize, flag: &str) -> &str {
        &self.nodes[node].flags[flag]
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.flag(node, "data").into()
    }

    /// With [`restore_anchor`](Self::restore_anchor), it makes a rollback that of a whole host.
    pub fn back_up_anchor(&self, node: usize) {
        // The birthmark stays out, or the anchor would show that it is a copy.
        self.shell(&format!("cp -aT n{node}.anchor n{node}.anchor.old && rm -f n{node}.anchor.old/*/origin"));
    }

    pub fn restore_anchor(&self, node: usize) {
        self.shell(&format!("cp -aT n{node}.anchor.old n{node}.anchor"));
    }

    /// The node's files whose names begin with `prefix`.
    pub fn files(&self, node: usize, prefix: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.data(node)).unwrap().map(Result::unwrap);
        let wanted = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
        wanted.map(|entry| entry.path()).collect()
    }

    /// All that the node has logged by now.
    pub fn log(&self, node: usize) -> String {
        let (process, deadline) = (self.nodes[node].process.as_ref(), Instant::now() + GIVE_UP);
        while process.is_some_and(|it| is_logging(it.id())) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
        fs::read_to_string(self.path(&format!("n{node}.log"))).unwrap_or_default()
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.nodes.len()).collect()
    }

    /// The nodes that are running and not frozen.
    pub fn awake(&self) -> Vec<usize> {
        let is_awake = |&node: &usize| self.nodes[node].process.is_some() && !self.nodes[node].frozen;
        self.all().into_iter().filter(is_awake).collect()
    }

    /// A node that is awake, and none of these.
    pub fn other_than(&self, these: &[usize]) -> usize {
        self.awake().into_iter().find(|node| !these.contains(node)).expect("there is another node")
    }

    pub fn pid(&self, node: usize) -> u32 {
        self.nodes[node].process.as_ref().expect("the node is running").id()
    }

    /// Starts a node, and doesn't wait for it.
    pub fn spawn(&mut self, node: usize) {
        self.spawn_with(node, &[]);
    }

    pub fn spawn_with(&mut self, node: usize, extra: &[&str]) {
        assert!(self.nodes[node].process.is_none(), "n{node} is already running");
        let mut flags = self.nodes[node].flags.clone();
        let everyone: Vec<_> = self.all().into_iter().map(|node| self.flag(node, "listen")).collect();
        flags.entry("join").or_insert(everyone.join(","));
        let log = File::options().create(true).append(true).open(self.path(&format!("n{node}.log")));

        let wrappers = self.nodes[node].wrapper.iter().chain(&self.wrapper);
        let mut words = wrappers.map(String::as_str).chain([KELPIE, "node"]);
        let mut command = Command::new(words.next().unwrap());
        command.args(words).args(flags.iter().map(|(flag, value)| format!("--{flag}={value}"))).args(extra);
        command.args(self.nodes[node].drives.iter().map(|path| format!("--drive={path}")));
        command.env("XDG_STATE_HOME", self.path(""));
        command.env("DATA", self.data(node)).envs(self.environment.iter().copied());
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log.unwrap());
        // Nodes must not outlive a test that is killed, when `drop` can't run.
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        if let Some(failing_call) = self.failing_call {
            // SAFETY: likewise, with two calls.
            unsafe { command.pre_exec(move || failing_call.install()) };
        }
        self.nodes[node].process = Some(command.spawn().unwrap());
    }

    /// Starts nodes, and waits until each has joined.
    #[track_caller]
    pub fn revive(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.spawn(node));
        for &node in nodes {
            until("a node to join", || self.try_metric(node, "joined"), |joined| *joined == Some(1));
        }
    }

    /// Starts a node that was removed, as a new member with its old objects.
    #[track_caller]
    pub fn rejoin(&mut self, node: usize) {
        self.revive_with(node, "--rejoin");
    }

    #[track_caller]
    pub fn revive_with(&mut self, node: usize, flag: &str) {
        self.spawn_with(node, &[flag]);
        until("a node to join", || self.try_metric(node, "joined"), |joined| *joined == Some(1));
    }

    /// Starts a node that must refuse to run, and returns what it said.
    #[track_caller]
    pub fn refused_start(&mut self, node: usize) -> String {
        let said_before = self.log(node).len();
        self.spawn(node);
        assert_eq!(self.await_exit(node).code(), Some(1));
        self.log(node).split_off(said_before)
    }

    /// Gives up on a process that can't end, so that its node can be started again.
    pub fn abandon(&mut self, node: usize) {
        self.nodes[node].process = None;
    }

    #[track_caller]
    pub fn await_exit(&mut self, node: usize) -> ExitStatus {
        let process = self.nodes[node].process.as_mut().unwrap();
        let status = eventually("a node to exit", || process.try_wait().unwrap().ok_or(node));
        (self.nodes[node].process, self.nodes[node].frozen) = (None, false);
        status
    }

    #[track_caller]
    fn signal(&mut self, nodes: &[usize], signal: Signal) {
        self.assert_none_crashed();
        for &node in nodes {
            kill_process(Pid::from_raw(self.pid(node) as i32).unwrap(), signal).unwrap();
        }
    }

    #[track_caller]
    pub fn kill(&mut self, nodes: &[usize]) {
        self.signal(nodes, Signal::KILL);
        nodes.iter().for_each(|&node| _ = self.await_exit(node));
    }

    /// Kills nodes, and erases what their machines' memory held.
    #[track_caller]
    pub fn cut_power(&mut self, nodes: &[usize]) {
        self.kill(nodes);
        nodes.iter().for_each(|&node| fs::remove_dir_all(self.flag(node, "run-dir")).unwrap());
    }

    /// With SIGTERM, which the node must take well.
    #[track_caller]
    pub fn stop(&mut self, node: usize) {
        self.ask_to_stop(node);
        assert_eq!(self.await_exit(node).code(), Some(0));
    }

    #[track_caller]
    pub fn ask_to_stop(&mut self, node: usize) {
        self.signal(&[node], Signal::TERM);
    }

    /// Kills nodes, and deletes their folders.
    #[track_caller]
    pub fn destroy(&mut self, nodes: &[usize]) {
        self.kill(nodes);
        nodes.iter().for_each(|&node| fs::remove_dir_all(self.data(node)).unwrap());
    }

    /// Returns once they have stopped. A node's other threads run on until the one that gets the signal has had a turn.
    #[track_caller]
    pub fn freeze(&mut self, nodes: &[usize]) {
        self.signal(nodes, Signal::STOP);
        let deadline = Instant::now() + GIVE_UP;
        while !nodes.iter().all(|&node| has_stopped(self.pid(node))) {
            assert!(Instant::now() < deadline, "gave up waiting for {nodes:?} to freeze");
            // Far less than the usual pause, since some tests must act within a second of a write.
            std::thread::sleep(Duration::from_millis(1));
        }
        nodes.iter().for_each(|&node| self.nodes[node].frozen = true);
    }

    #[track_caller]
    pub fn thaw(&mut self, nodes: &[usize]) {
        self.signal(nodes, Signal::CONT);
        nodes.iter().for_each(|&node| self.nodes[node].frozen = false);
    }

    #[track_caller]
    fn assert_none_crashed(&mut self) {
        for (number, node) in self.nodes.iter_mut().enumerate() {
            if let Some(status) = node.process.as_mut().and_then(|process| process.try_wait().unwrap()) {
                panic!("n{number} ended by itself: {status}");
            }
        }
    }

    fn show_logs(&self) {
        for node in self.all() {
            let log = self.log(node);
            let lines: Vec<_> = log.lines().collect();
            eprintln!("---- n{node}\n{}", lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n"));
        }
    }
}

/// Every test also shows that no node crashed.
impl Drop for Cluster {
    fn drop(&mut self) {
        let mut crashed = Vec::new();
        for (number, node) in self.nodes.iter_mut().enumerate() {
            let Some(process) = &mut node.process else { continue };
            crashed.extend(process.try_wait().ok().flatten().map(|status| format!("n{number}: {status}")));
            let _ = process.kill().and_then(|()| process.wait());
        }
        let panicking = std::thread::panicking();
        if panicking || !crashed.is_empty() {
            self.show_logs();
            eprintln!("---- in {}; ended by themselves: {crashed:?}", self.folder.path().display());
            self.folder.disable_cleanup(std::env::var_os("KELPIE_KEEP").is_some());
            assert!(panicking, "a node crashed");
        }
    }
}
