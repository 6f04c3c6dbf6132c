//! The product's command line, and the addresses of the nodes that it can be pointed at.

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::{RwLock, mpsc};
use std::time::Duration;

use fastrand::Rng;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value as Json;

/// Longer than any command should take, even through a node that is paused for a while.
pub const COMMAND_TIMEOUT: Duration = Duration::from_secs(90);
pub const QUERY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Deserialize)]
pub struct Endpoint {
    pub name: String,
    pub api: String,
    pub nbd: String,
    /// Where it may serve VMs' sockets. Only a node on this machine can have one.
    pub socket_dir: Option<PathBuf>,
}

pub struct Kelpie {
    pub binary: PathBuf,
    pub secret_file: PathBuf,
    pub members: RwLock<Vec<Endpoint>>,
}

pub struct Outcome {
    /// `None` if it timed out or died of a signal.
    pub exit: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// What a node said instead of `ok`. The status is null if it gave none.
pub struct Unhealthy {
    pub node: String,
    pub status: Json,
}

impl Kelpie {
    pub fn members(&self) -> Vec<Endpoint> {
        self.members.read().unwrap().clone()
    }

    /// A node other than `avoid`, unless that is the only one.
    pub fn pick(&self, rng: &mut Rng, avoid: Option<&str>) -> Endpoint {
        let mut members = self.members();
        rng.shuffle(&mut members);
        members.iter().find(|node| Some(&*node.name) != avoid).unwrap_or(&members[0]).clone()
    }

    /// `line` is split at spaces, which no name of ours contains.
    pub fn run(&self, node: &Endpoint, line: &str, timeout: Duration) -> Outcome {
        let child = Command::new(&self.binary)
            .args(line.split(' '))
            .args(["--json", "--api", &node.api, "--secret-file"])
            .arg(&self.secret_file)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap_or_else(|error| panic!("can't run {}: {error}", self.binary.display()));
        let pid = Pid::from_child(&child);
        let (sender, receiver) = mpsc::channel();
        std::thread::spawn(move || sender.send(child.wait_with_output()));
        let output = receiver.recv_timeout(timeout).or_else(|_| {
            // It fails only if the command has just ended by itself.
            let _ = kill_process(pid, Signal::KILL);
            receiver.recv()
        });
        let output = output.expect("the waiter always reports").expect("a child can be waited for");
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        Outcome { exit: output.status.code(), stdout: text(&output.stdout), stderr: text(&output.stderr) }
    }

    pub fn query(&self, node: &Endpoint, line: &str) -> Option<Json> {
        let outcome = self.run(node, line, QUERY_TIMEOUT);
        serde_json::from_str(&outcome.stdout).ok().filter(|_| outcome.exit == Some(0))
    }

    /// `Ok` if every member says `health: ok` and sees every member up; otherwise what one said instead.
    pub fn health(&self) -> Result<(), Unhealthy> {
        let members = self.members();
        for node in &members {
            let status = self.query(node, "status").unwrap_or_default();
            let up = status["nodes"].as_array().into_iter().flatten().filter(|n| n["state"] == "up").count();
            if status["health"] != "ok" || up < members.len() {
                return Err(Unhealthy { node: node.name.clone(), status });
            }
        }
        Ok(())
    }
}
