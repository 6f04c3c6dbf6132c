//! Real nodes on one machine, each in a network namespace of its own, and the faults done to them.
//!
//! `batch` starts each trial as the first process of fresh network, mount and process namespaces. So
//! trials can't clash, and however one ends, the kernel takes its nodes, links and mounts away with it.

pub mod batch;
mod cluster;
mod device;
mod displaced;
mod drive;
mod losses;
mod members;
mod mode;
mod nemesis;
mod network;
mod orders;
mod relays;
mod repairs;
mod reserved;
mod scenario;
mod servicing;
pub mod trial;
mod upgrades;

use std::io::Write;
use std::process::{Command, Stdio};

use crate::error::{Error, Result};

/// Runs a system tool to its end, feeding it `input`.
fn tool(command: &mut Command, input: &str) -> Result<()> {
    let line = format!("{command:?}").replace('"', "");
    let spawn_error = |source| Error::Spawn { program: line.clone(), source };
    let piped = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = piped.spawn().map_err(spawn_error)?;
    // If the tool has gone already, its exit status tells the story.
    let _ = child.stdin.take().expect("stdin is piped").write_all(input.as_bytes());
    let output = child.wait_with_output().map_err(spawn_error)?;
    if output.status.success() {
        return Ok(());
    }
    Err(Error::Tool { command: line, said: String::from_utf8_lossy(&output.stderr).trim().to_owned() })
}
