//! A node's stderr. Its reader may stall, as may the drive that it goes to, so only a thread of its own writes to it.
//!
//! Lines that find the queue full are dropped, and a line in their place says how many.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

const QUEUED_BYTES_MAX: usize = 4 << 20;
/// How long a process that is ending waits for its log to be taken.
const FLUSH_PATIENCE: Duration = Duration::from_secs(5);

/// Tokio has no other way than this panic to say that [`reserve_blocking_thread`](crate::reserve_blocking_thread) failed.
const TOKIO_LACKS_THREAD: &str = "OS can't spawn worker thread: ";

static STDERR: Outlet = Outlet::new(QUEUED_BYTES_MAX);

/// Each `write` is one whole entry. None waits, once the log has been [started](Self::start).
pub struct Log;

impl Log {
    /// Panics are logged here too. `describe_gap` gives the entry that stands for so many dropped ones.
    pub fn start(describe_gap: fn(u64) -> String) -> io::Result<()> {
        let thread = std::thread::Builder::new().name("kelpie-log".into());
        thread.spawn(move || STDERR.drain_into(io::stderr(), describe_gap))?;
        STDERR.queue().has_thread = true;
        std::panic::set_hook(Box::new(|panic| {
            if let Some(why) = panic.payload_as_str().and_then(|text| text.strip_prefix(TOKIO_LACKS_THREAD)) {
                Self::refuse_to_start(why);
            }
            let (thread, trace) = (std::thread::current(), Backtrace::capture());
            let trace = if trace.status() == BacktraceStatus::Captured {
                format!("\n{trace}")
            } else {
                String::new()
            };
            Self::last_words(format_args!("thread '{}' {panic}{trace}", thread.name().unwrap_or_default()));
        }));
        Ok(())
    }

    /// Ends a node that lacks one of the threads which it starts with.
    pub(crate) fn refuse_to_start(why: impl std::fmt::Display) -> ! {
        Self::last_words(format_args!("kelpie: can't start a thread: {why}"));
        std::process::exit(1)
    }

    /// Logs why the process is ending, however full the queue is, and flushes.
    pub fn last_words(text: impl std::fmt::Display) {
        let line = format!("{text}\n");
        if STDERR.queue().has_thread {
            STDERR.push(line.as_bytes(), usize::MAX);
            Self::flush();
        } else {
            let _ = io::stderr().write_all(line.as_bytes());
        }
    }

    /// To be called before the process ends. It waits a few seconds at most.
    pub fn flush() {
        STDERR.flush(FLUSH_PATIENCE);
    }
}

impl Write for Log {
    fn write(&mut self, entry: &[u8]) -> io::Result<usize> {
        STDERR.push(entry, STDERR.bytes_max);
        Ok(entry.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Outlet {
    bytes_max: usize,
    queue: Mutex<Queue>,
    changed: Condvar,
}

struct Queue {
    entries: VecDeque<Entry>,
    bytes: usize,
    /// How many entries have ever been queued, and written.
    queued: u64,
    written: u64,
    has_thread: bool,
}

enum Entry {
    Text(Vec<u8>),
    Gap(u64),
}

impl Outlet {
    const fn new(bytes_max: usize) -> Self {
        let queue = Queue { entries: VecDeque::new(), bytes: 0, queued: 0, written: 0, has_thread: false };
        Self { bytes_max, queue: Mutex::new(queue), changed: Condvar::new() }
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, text: &[u8], bytes_max: usize) {
        let queue = &mut *self.queue();
        let entry = if queue.bytes + text.len() <= bytes_max {
            queue.bytes += text.len();
            Entry::Text(text.into())
        } else if let Some(Entry::Gap(count)) = queue.entries.back_mut() {
            return *count += 1;
        } else {
            Entry::Gap(1)
        };
        queue.entries.push_back(entry);
        queue.queued += 1;
        self.changed.notify_all();
    }

    fn drain_into(&self, mut output: impl Write, describe_gap: fn(u64) -> String) {
        let mut queue = self.queue();
        loop {
            let text = match queue.entries.pop_front() {
                Some(Entry::Text(text)) => {
                    queue.bytes -= text.len();
                    text
                }
                Some(Entry::Gap(count)) => describe_gap(count).into(),
                None => {
                    queue = self.changed.wait(queue).unwrap_or_else(PoisonError::into_inner);
                    continue;
                }
            };
            drop(queue);
            // A full drive, or a reader that has gone, must not stop the node.
            let _ = output.write_all(&text);
            queue = self.queue();
            queue.written += 1;
            self.changed.notify_all();
        }
    }

    fn flush(&self, patience: Duration) {
        let queue = self.queue();
        let wanted = queue.queued;
        drop(self.changed.wait_timeout_while(queue, patience, |queue| queue.written < wanted));
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn what_finds_no_room_is_counted_in_its_place_and_last_words_always_fit() {
        static OUTLET: Outlet = Outlet::new(4);
        ["a\n", "b\n", "c\n", "d\n"].iter().for_each(|line| OUTLET.push(line.as_bytes(), OUTLET.bytes_max));
        OUTLET.push(b"end\n", usize::MAX);
        OUTLET.flush(Duration::from_millis(1));

        let (mut reader, writer) = io::pipe().unwrap();
        std::thread::spawn(|| OUTLET.drain_into(writer, |count| format!("{count} lost\n")));
        OUTLET.flush(Duration::from_secs(600));
        let mut text = [0; 64];
        let length = reader.read(&mut text).unwrap();
        assert_eq!(&text[..length], b"a\nb\n2 lost\nend\n");
    }
}
