//! The files in a device's `queue/`, and how one of them keeps new requests behind those of a dead connection.
//!
//! A write to one can wait until the device has a connection again, and no signal ends that wait. A service with a
//! thread in it could not die, so no later service could start and make the connection. So other processes write them.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

/// Linux holds new requests back, waits for the open ones, and only then refuses this many. So nothing is changed.
const TOO_MANY_REQUESTS: u128 = 1_000_000;
/// Parts of the names of the kernel's functions in which that write sleeps, once new requests are held back: by it, or
/// by an earlier one whose lock it waits for.
const SLEEPS: [&str; 3] = ["queue", "nbd", "reconnect"];
/// For a kernel that doesn't say where a process sleeps. The write has begun long before.
const START_TIMEOUT: Duration = Duration::from_secs(5);
const START_POLL: Duration = Duration::from_millis(5);

pub struct Queue(pub PathBuf);

impl Queue {
    fn begin_write(&self, file: &str, value: u128) -> io::Result<Child> {
        let file = File::options().write(true).open(self.0.join(file))?;
        let mut echo = Command::new("/bin/echo");
        echo.arg(value.to_string()).stdin(Stdio::null()).stdout(file).stderr(Stdio::null()).spawn()
    }

    fn begin_drain(&self) -> io::Result<Child> {
        self.begin_write("nr_requests", TOO_MANY_REQUESTS)
    }

    /// Returns once every request that was made before the call has ended.
    pub fn drain(&self) -> io::Result<()> {
        self.begin_drain()?.wait().map(drop)
    }

    pub fn set_request_timer(&self, time: Duration) -> io::Result<()> {
        let status = self.begin_write("io_timeout", time.as_millis())?.wait()?;
        if status.success() { Ok(()) } else { Err(io::Error::other("the kernel refused a request timer")) }
    }
}

/// The driver sends a dead connection's requests again only when their timers end, and newer ones at once. Without
/// this, an old write could land on top of a newer one that has been flushed.
pub struct Barrier {
    queue: Queue,
    writer: Option<Child>,
}

impl Barrier {
    pub fn new(queue: Queue) -> Self {
        Self { queue, writer: None }
    }

    /// Requests that are made after this returns wait until all earlier ones have ended, even if the service dies.
    pub fn raise(&mut self) -> io::Result<()> {
        if !self.is_up() {
            self.writer = Some(self.queue.begin_drain()?);
            self.is_up();
        }
        Ok(())
    }

    /// Waits for the writer to sleep or to end.
    fn is_up(&mut self) -> bool {
        let began = Instant::now();
        loop {
            self.reap();
            let Some(writer) = &self.writer else { return false };
            let place = fs::read_to_string(format!("/proc/{}/wchan", writer.id())).unwrap_or_default();
            if SLEEPS.iter().any(|it| place.contains(it)) || began.elapsed() > START_TIMEOUT {
                return true;
            }
            sleep(START_POLL);
        }
    }

    pub fn reap(&mut self) {
        self.writer.take_if(|it| !matches!(it.try_wait(), Ok(None)));
    }
}

impl Drop for Barrier {
    fn drop(&mut self) {
        let _ = self.writer.as_mut().map(Child::wait);
    }
}
