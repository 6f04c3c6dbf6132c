//! A file system that can stall, fill, fail and lose power by itself: `kelpie-powerfs`, which needs root and FUSE.

use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::error::{Error, Result, at};

const PROGRAM: &str = "kelpie-powerfs";

/// It ends with the trial's namespaces.
pub struct Device {
    path: PathBuf,
    process: Child,
}

impl Device {
    pub fn mount(path: &Path, capacity: u64) -> Result<Device> {
        let spawn_error = |source| Error::Spawn { program: PROGRAM.into(), source };
        let process = Command::new(std::env::current_exe().map_err(spawn_error)?.with_file_name(PROGRAM))
            .arg(path)
            .args([capacity, fastrand::u64(..)].map(|number| number.to_string()))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .map_err(spawn_error)?;
        let mut device = Device { path: path.to_owned(), process };
        device.await_answer()?;
        Ok(device)
    }

    /// `crates/testing/powerfs/src/drive.rs` lists the commands.
    pub fn tell(&mut self, command: &str) -> Result<()> {
        let input = self.process.stdin.as_mut().expect("stdin is piped");
        input.write_all(format!("{command}\n").as_bytes()).map_err(at(&self.path))?;
        self.await_answer()
    }

    fn await_answer(&mut self) -> Result<()> {
        // It never says more than the one line, so the buffer may be dropped.
        let mut lines = BufReader::new(self.process.stdout.as_mut().expect("stdout is piped")).lines();
        let answer = lines.next().unwrap_or_else(|| Err(io::Error::other(format!("{PROGRAM} has exited"))));
        answer.map(drop).map_err(at(&self.path))
    }
}
