//! Finding and stopping a local cluster's nodes.
//!
//! A recorded pid may be stale either way: the node may have been restarted by hand, and its old number
//! may now be a stranger's. So nodes are recognised by their command lines.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use super::manifest::{Manifest, flag};
use crate::error::{Error, Result};

/// For each stage of stopping. It is longer than a node takes to answer its last requests.
const STOP_LIMIT: Duration = Duration::from_secs(45);
const POLL: Duration = Duration::from_millis(20);
const CONNECT_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Process {
    /// Its place in the manifest.
    pub index: usize,
    pub pid: u32,
    /// Tells it from a later process with the same pid.
    born: u64,
}

impl Manifest {
    pub fn running(&self) -> Vec<Process> {
        let recognise = |pid: u32| {
            let line = fs::read(format!("/proc/{pid}/cmdline")).ok()?;
            let argv: Vec<_> = String::from_utf8_lossy(&line).split('\0').map(String::from).collect();
            argv.get(1).filter(|command| *command == "node")?;
            let data = resolve(pid, flag(&argv, "--data")?)?;
            let index = self.nodes.iter().position(|node| node.data == data)?;
            Process::new(index, pid)
        };
        let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
        entries.filter_map(|entry| recognise(entry.file_name().to_str()?.parse().ok()?)).collect()
    }
}

/// `path` as process `pid` means it. The folder itself may have been deleted.
fn resolve(pid: u32, path: &str) -> Option<PathBuf> {
    let path = Path::new(&format!("/proc/{pid}/cwd")).join(path);
    Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
}

/// When the process started, unless it has ended. A zombie has ended once its last thread has,
/// for only then are its ports and locks free.
fn birth(pid: u32) -> Option<u64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    // Numbered as in proc(5). The second field is the name, which may hold spaces and brackets.
    let field = |number: usize| fields.get(number - 3).copied();
    let (state, threads, born) = (field(3)?, field(20)?, field(22)?);
    if matches!((state, threads), ("Z" | "X", "0" | "1")) { None } else { born.parse().ok() }
}

impl Process {
    pub fn new(index: usize, pid: u32) -> Option<Self> {
        Some(Self { index, pid, born: birth(pid)? })
    }

    fn is_alive(&self) -> bool {
        birth(self.pid) == Some(self.born)
    }

    fn signal(&self, signal: Signal) {
        if let Some(pid) = Pid::from_raw(self.pid as i32).filter(|_| self.is_alive()) {
            // If this fails the process stays, and `stop` reports that.
            let _ = kill_process(pid, signal);
        }
    }
}

/// Answering a request takes other nodes, so all of them dismiss their clients (SIGUSR1) before any of them leaves.
pub async fn stop(manifest: &Manifest, processes: &[Process]) -> Result {
    let signal_all = |signal| processes.iter().for_each(|process| process.signal(signal));
    signal_all(Signal::CONT);
    signal_all(Signal::USR1);
    // A node closes its API when it has done that.
    let is_open = |api| {
        !TcpStream::connect_timeout(&api, CONNECT_LIMIT)
            .is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    };
    let is_serving = |process: &Process| {
        process.is_alive() && manifest.nodes[process.index].api.parse().is_ok_and(is_open)
    };
    outlast(processes, is_serving).await;
    signal_all(Signal::TERM);
    let stuck = outlast(processes, Process::is_alive).await;
    signal_all(Signal::KILL);
    let fate = if outlast(&stuck, Process::is_alive).await.is_empty() { "were killed" } else { "still run" };
    if stuck.is_empty() {
        return Ok(());
    }
    let names: Vec<_> = stuck.iter().map(|process| manifest.nodes[process.index].name.as_str()).collect();
    Err(Error::Unfinished(format!("these nodes did not stop when asked, and {fate}: {}", names.join(", "))))
}

/// Waits until none is `busy`, or returns those that still are at the time limit.
async fn outlast(processes: &[Process], busy: impl Fn(&Process) -> bool) -> Vec<Process> {
    let (mut left, deadline) = (processes.to_vec(), Instant::now() + STOP_LIMIT);
    while let Some(process) = left.last() {
        if !busy(process) {
            left.pop();
        } else if Instant::now() < deadline {
            tokio::time::sleep(POLL).await;
        } else {
            left.retain(&busy);
            break;
        }
    }
    left
}
