//! The user's shell commands: faults, and those that make and snapshot disks.

use std::io;
use std::process::{Child, Command, ExitStatus, Stdio};

use crate::Error;

/// A command that runs beside the load.
pub struct Running {
    command: String,
    child: io::Result<Child>,
}

impl Running {
    /// The command's output goes to stderr, to stay out of the report.
    pub fn start(command: &str) -> Self {
        Self { command: command.into(), child: shell(command).stdout(io::stderr()).spawn() }
    }

    pub fn wait(self) -> Result<(), Error> {
        judge(&self.command, self.child.and_then(|mut child| child.wait()))
    }
}

/// Runs a shell command to its end, and returns what it printed.
pub fn output_of(command: &str) -> Result<String, Error> {
    let mut printed = String::new();
    let status = shell(command).stderr(Stdio::inherit()).output().map(|output| {
        printed = String::from_utf8_lossy(&output.stdout).into();
        output.status
    });
    judge(command, status).map(|()| printed)
}

fn shell(command: &str) -> Command {
    let mut shell = Command::new("sh");
    shell.args(["-c", command]).stdin(Stdio::null());
    shell
}

fn judge(command: &str, status: io::Result<ExitStatus>) -> Result<(), Error> {
    let why = match status {
        Ok(status) if status.success() => return Ok(()),
        Ok(status) => status.to_string(),
        Err(error) => error.to_string(),
    };
    Err(Error::Command { command: command.into(), why })
}
