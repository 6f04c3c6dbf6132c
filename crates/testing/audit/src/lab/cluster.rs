//! The node processes of one trial.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::fs::OFlags;
use rustix::process::{Pid, Signal, kill_process};

use super::drive::Drive;
use super::network::{self, address};
use super::trial::Trial;
use crate::error::{Error, Result, at};
use crate::history::{Event, Micros, SECOND};
use crate::kelpie::Endpoint;
use crate::record::Recorder;

/// Nodes in the cluster at rest: five keepers, and two to take the place of two that are lost.
pub const MEMBERS: usize = 7;
/// With spares, which join later.
pub const MACHINES: usize = MEMBERS + 2;

/// Short, so that the scrubber meets overwrites and faults.
const SCRUB_PERIOD: &str = "30s";
const STOP_TIMEOUT: Duration = Duration::from_secs(40);

pub struct Cluster<'a> {
    pub trial: &'a Trial,
    pub drives: Vec<Drive>,
    /// What each machine runs at its next start.
    pub binaries: Vec<PathBuf>,
    processes: Vec<Option<Child>>,
    /// Older releases lack some flags, and are run to show that a scenario can fail.
    helps: BTreeMap<PathBuf, String>,
    recorder: Arc<Recorder>,
}

pub fn name(node: usize) -> String {
    format!("n{node}")
}

/// The trial has a /run of its own, on tmpfs.
fn run_dir(node: usize) -> PathBuf {
    format!("/run/kelpie-{}", name(node)).into()
}

impl<'a> Cluster<'a> {
    pub fn found(trial: &'a Trial, recorder: Arc<Recorder>) -> Result<Cluster<'a>> {
        network::build(MACHINES).map_err(|error| Error::NoNamespaces(error.into()))?;
        let binary = &trial.options.kelpie;
        let secret = Command::new(binary).arg("secret").output().map_err(at(binary))?;
        let file = File::options().write(true).create_new(true).mode(0o600).open(trial.secret_file());
        file.and_then(|mut file| file.write_all(&secret.stdout)).map_err(at(&trial.secret_file()))?;
        let in_memory = trial.options.data.is_none() || trial.scenario.fills_drives();
        let drives = (0..MACHINES)
            .map(|node| Drive::new(trial.drives().join(name(node)), trial.stores(node), in_memory));
        let processes = (0..MACHINES).map(|_| None).collect();
        let mut helps = BTreeMap::new();
        for binary in [binary].into_iter().chain(&trial.options.next) {
            let help = Command::new(binary).args(["node", "--help"]).output().map_err(at(binary))?;
            helps.insert(binary.clone(), String::from_utf8_lossy(&help.stdout).into_owned());
        }
        let binaries = vec![binary.clone(); MACHINES];
        let mut cluster =
            Cluster { trial, drives: drives.collect::<Result<_>>()?, binaries, processes, helps, recorder };
        if trial.scenario.needs_devices() {
            cluster.drives.iter_mut().try_for_each(Drive::mount_devices)?;
        }
        cluster.spawn(0, &["--bootstrap"])?;
        (1..trial.hosts()).try_for_each(|node| cluster.start(node))?;
        Ok(cluster)
    }

    /// Does nothing to a node that is running.
    pub fn start(&mut self, node: usize) -> Result<()> {
        if self.processes[node].is_some() { Ok(()) } else { self.spawn(node, &[]) }
    }

    /// A start that ends because the node can't open one of its sockets.
    pub fn start_and_fail(&mut self, node: usize) -> Result<()> {
        self.spawn(node, &["--nbd", "unix:/proc/no/such/socket"])?;
        self.await_exit(node);
        Ok(())
    }

    /// Kills the node if it doesn't end by itself.
    pub fn await_exit(&mut self, node: usize) {
        let began = Instant::now();
        while began.elapsed() < STOP_TIMEOUT && self.exited(node).is_none() {
            std::thread::sleep(Duration::from_millis(2));
        }
        self.kill(&[node]);
    }

    /// Runs the node's backup on a spare machine, under the node's name.
    pub fn start_backup(&mut self, node: usize, machine: usize) -> Result<()> {
        self.reboot(&[machine])?;
        self.processes[machine] =
            Some(self.launch(machine, &name(node), &self.drives[node].backup(), &[])?);
        Ok(())
    }

    /// Kills the nodes, whose devices keep only this share of what wasn't synced. No node hears of an error first.
    pub fn cut_power(&mut self, nodes: &[usize], keep: f64) -> Result<()> {
        self.tell_devices(nodes, "hold")?;
        self.signal(nodes, Signal::KILL);
        self.tell_devices(nodes, "die")?;
        self.kill(nodes);
        self.tell_devices(nodes, &format!("cut {keep} 512 0"))?;
        self.tell_devices(nodes, "resume")
    }

    fn tell_devices(&mut self, nodes: &[usize], command: &str) -> Result<()> {
        nodes.iter().try_for_each(|node| self.drives[*node].tell_all(command))
    }

    /// Erases what these hosts had in memory. Their nodes must have been killed.
    pub fn reboot(&self, nodes: &[usize]) -> Result<()> {
        let folders = nodes.iter().map(|node| run_dir(*node));
        folders
            .filter(|folder| folder.exists())
            .try_for_each(|folder| fs::remove_dir_all(&folder).map_err(at(&folder)))
    }

    fn spawn(&mut self, node: usize, extra: &[&str]) -> Result<()> {
        self.processes[node] = Some(self.launch(node, &name(node), &self.drives[node], extra)?);
        let journal = &self.recorder.journal;
        journal.log(Event::Start(name(node), journal.now()));
        Ok(())
    }

    /// The node has just been seen to be dead. It may have stopped serving as early as `since`.
    fn note_death(&self, node: usize, since: Micros) {
        let journal = &self.recorder.journal;
        journal.log(Event::Death(name(node), journal.since(since)));
    }

    fn launch(&self, node: usize, name: &str, drive: &Drive, extra: &[&str]) -> Result<Child> {
        let (options, path) = (&self.trial.options, self.log_path(node));
        let log = File::options().create(true).append(true).open(&path).map_err(at(&path))?;
        let Endpoint { api, nbd, socket_dir, .. } = self.trial.endpoint(node);
        if let Some(folder) = &socket_dir {
            fs::create_dir_all(folder).map_err(at(folder))?;
        }
        let vhost = socket_dir.iter().flat_map(|folder| [OsStr::new("--socket-dir"), folder.as_os_str()]);
        let peer = |node| format!("{}:7400", address(node));
        let peers: Vec<_> = (0..MACHINES).map(peer).collect();
        let child = network::inside(node, &self.binaries[node])
            .args(["node", "--name", name, "--host", name, "--api", &api, "--nbd", &nbd])
            .args(["--listen", &peer(node), "--join", &peers.join(",")])
            .args(["--cache-size", &options.cache_size, "--repair-after", &options.repair_after])
            .arg("--data")
            .arg(drive.data())
            .args(drive.stores().into_iter().flat_map(|store| ["--drive".into(), store]))
            .arg("--secret-file")
            .arg(self.trial.secret_file())
            .args(vhost)
            .args(self.if_known(node, "--run-dir", run_dir(node)))
            .args(self.if_known(node, "--anchor", drive.anchor()))
            .args(self.if_known(node, "--scrub-period", SCRUB_PERIOD))
            .args(extra)
            .envs(self.trial.mode.environment().iter().copied())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            // If the shell that started us exits, the kernel hangs up on our group if any of it is paused.
            .process_group(0)
            .spawn();
        child.map_err(|source| Error::Spawn { program: "nsenter".into(), source })
    }

    fn if_known(&self, node: usize, flag: &str, value: impl Into<OsString>) -> Vec<OsString> {
        if self.helps[&self.binaries[node]].contains(flag) {
            vec![flag.into(), value.into()]
        } else {
            Vec::new()
        }
    }

    pub fn signal(&self, nodes: &[usize], signal: Signal) {
        for child in nodes.iter().filter_map(|node| self.processes[*node].as_ref()) {
            // It fails only for a process that has exited, which `exited` will notice.
            let _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// All at the same instant, as nearly as can be.
    pub fn kill(&mut self, nodes: &[usize]) {
        let since = self.recorder.journal.now();
        self.signal(nodes, Signal::KILL);
        for &node in nodes {
            let Some(mut child) = self.processes[node].take() else { continue };
            child.wait().expect("a child can be waited for");
            self.note_death(node, since);
        }
    }

    /// SIGTERM. Says what went wrong if the node didn't stop cleanly.
    pub fn stop(&mut self, node: usize) -> Option<String> {
        self.processes[node].as_ref()?;
        let since = self.recorder.journal.now();
        self.signal(&[node], Signal::TERM);
        let asked = Instant::now();
        while asked.elapsed() < STOP_TIMEOUT {
            match self.exited_since(node, since) {
                Some(status) => {
                    return (!status.success()).then(|| format!("answered SIGTERM with {status}"));
                }
                None => std::thread::sleep(Duration::from_millis(20)),
            }
        }
        self.kill(&[node]);
        Some(format!("was still running {STOP_TIMEOUT:?} after SIGTERM"))
    }

    /// Reports, once, that a node has exited by itself.
    pub fn exited(&mut self, node: usize) -> Option<ExitStatus> {
        // It may have died a while ago, if we were busy.
        self.exited_since(node, self.recorder.journal.now().saturating_sub(10 * SECOND))
    }

    fn exited_since(&mut self, node: usize, since: Micros) -> Option<ExitStatus> {
        let status = self.processes[node].as_mut()?.try_wait().expect("a child can be waited for")?;
        self.processes[node] = None;
        self.note_death(node, since);
        Some(status)
    }

    /// Whether the node has an io_uring, and whether it has a file open for direct I/O.
    pub fn engine(&self, node: usize) -> (bool, bool) {
        let Some(child) = &self.processes[node] else { return (false, false) };
        let files = fs::read_dir(format!("/proc/{}/fdinfo", child.id())).into_iter().flatten().flatten();
        let files: Vec<_> = files.filter_map(|file| fs::read_to_string(file.path()).ok()).collect();
        let lines = || files.iter().flat_map(|file| file.lines());
        let mut flags =
            lines().filter_map(|line| u32::from_str_radix(line.strip_prefix("flags:\t")?, 8).ok());
        (
            lines().any(|line| line.starts_with("SqMask:")),
            flags.any(|flags| flags & OFlags::DIRECT.bits() != 0),
        )
    }

    pub fn log(&self, node: usize) -> String {
        String::from_utf8_lossy(&fs::read(self.log_path(node)).unwrap_or_default()).into_owned()
    }

    fn log_path(&self, node: usize) -> PathBuf {
        self.trial.folder.join(format!("{}.log", name(node)))
    }
}
