//! A real NBD client that reconnects by itself.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread;

/// A `qemu-io` that stays open between commands. It is ended with SIGKILL.
pub struct QemuIo {
    pub process: Child,
    output: BufReader<ChildStdout>,
}

impl QemuIo {
    pub fn open(arguments: &[&str]) -> Self {
        let mut command = Command::new("qemu-io");
        let mut process =
            command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        Self { output: BufReader::new(process.stdout.take().unwrap()), process }
    }

    /// Whether a `read` or `write` was served. A read of other data than its pattern panics.
    #[track_caller]
    pub fn is_served(&mut self, command: &str) -> bool {
        writeln!(self.process.stdin.as_mut().unwrap(), "{command}").unwrap();
        loop {
            let mut line = String::new();
            assert_ne!(self.output.read_line(&mut line).unwrap(), 0, "qemu-io has ended");
            assert!(!line.contains("Pattern verification failed"), "`{command}` read other data");
            if line.contains("failed") || line.contains("ops/sec") {
                return !line.contains("failed");
            }
        }
    }

    /// It reconnects at each request, though the first after a break may fail without a try.
    #[track_caller]
    pub fn assert_never_served(&mut self, command: &str) {
        for _ in 0..5 {
            assert!(!self.is_served(command), "`{command}` was served");
            thread::sleep(std::time::Duration::from_millis(300));
        }
    }
}

impl Drop for QemuIo {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}
