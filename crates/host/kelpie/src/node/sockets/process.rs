//! Which process a socket's client is, as far as this node can tell.
//!
//! `hidepid` hides other users' processes, a container hides even their ids, and the node's next start may see less
//! than this one does. So two processes count as different, and one as having exited, only on proof.

use std::fs;
use std::os::unix::fs::MetadataExt;

use rustix::io::Errno;
use rustix::process::{Pid, test_kill_process};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Set in a `started` that tells only in which boot a hidden process began.
const BOOT_ONLY: u64 = 1 << 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Process {
    pid: i32,
    /// In clock ticks since the boot. It tells this process from a later one with the same id. Or see [`BOOT_ONLY`].
    started: Option<u64>,
    /// Those of the node that saw it. The other fields mean nothing in any others.
    namespaces: Namespaces,
}

/// By inode number. A PID namespace keeps its number for as long as any process that it can see is alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Namespaces {
    pid: u64,
    /// It shifts start times. Older kernels have none.
    time: Option<u64>,
}

impl Namespaces {
    fn own() -> Option<Self> {
        let number = |kind| Some(fs::metadata(format!("/proc/self/ns/{kind}")).ok()?.ino());
        Some(Self { pid: number("pid")?, time: number("time") })
    }
}

impl Process {
    /// `pid` is from the socket's credentials, which give 0 for a process outside the node's namespace.
    pub fn identify(pid: i32) -> Option<Self> {
        (pid > 0).then_some(Self {
            pid,
            started: start_time(pid).or_else(boot),
            namespaces: Namespaces::own()?,
        })
    }

    /// 0.2.0 noted no boot for a hidden process. Unless it is of this one, it only seems to run for longer than it did.
    pub fn with_boot(self) -> Self {
        Self { started: self.started.or_else(boot), ..self }
    }

    pub fn pid(self) -> i32 {
        self.pid
    }

    pub fn is_surely(self, other: Self) -> bool {
        self.started.is_some_and(|it| it & BOOT_ONLY == 0) && self == other
    }

    pub fn may_be(self, other: Self) -> bool {
        let differ = |(one, other): (u64, u64)| one != other && (one ^ other) & BOOT_ONLY == 0;
        let starts_differ = self.started.zip(other.started).is_some_and(differ);
        self.namespaces != other.namespaces || (self.pid == other.pid && !starts_differ)
    }

    /// It is the other, perhaps as seen with less or more of `/proc`, or else it has the id that the other had.
    pub fn stands_for(self, other: Self) -> bool {
        self.namespaces == other.namespaces && self.may_be(other)
    }

    pub fn is_running(self) -> bool {
        Self::identify(self.pid).is_some_and(|present| present.is_surely(self))
    }

    /// One that is hidden counts, but not one from another namespace, whose end could never be seen.
    pub fn may_be_running(self) -> bool {
        Namespaces::own() == Some(self.namespaces) && !self.has_exited()
    }

    pub fn has_exited(self) -> bool {
        let Some(present) = Self::identify(self.pid).filter(|it| it.namespaces == self.namespaces) else {
            return false;
        };
        // Unlike /proc, this tells a process that is hidden from one that is gone.
        let is_gone = Pid::from_raw(self.pid).is_some_and(|pid| test_kill_process(pid) == Err(Errno::SRCH));
        is_gone || !present.may_be(self)
    }
}

pub fn boot() -> Option<u64> {
    Some(xxh3_64(&fs::read("/proc/sys/kernel/random/boot_id").ok()?) | BOOT_ONLY)
}

fn start_time(pid: i32) -> Option<u64> {
    const START_TIME_AFTER_NAME: usize = 19;
    // An outer namespace's /proc gives the node more than one id, and has other processes under the ids that it knows.
    let status = fs::read_to_string("/proc/self/status").ok()?;
    let own_ids = status.lines().find_map(|line| line.strip_prefix("NSpid:"))?;
    if own_ids.split_whitespace().count() != 1 {
        return None;
    }
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let after_name = String::from_utf8_lossy(stat.rsplit(|&byte| byte == b')').next()?);
    after_name.split_whitespace().nth(START_TIME_AFTER_NAME)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn only_proof_tells_processes_apart_or_shows_that_one_has_exited() {
        let own = Process::identify(std::process::id().cast_signed()).unwrap();
        let hidden = Process { started: None, ..own };
        let earlier = Process { started: Some(own.started.unwrap() - 1), ..own };
        assert!(own.may_be(hidden) && !own.may_be(earlier));
        assert!(own.is_surely(own) && !hidden.is_surely(hidden));
        assert!(!own.has_exited() && !hidden.has_exited() && earlier.has_exited());

        let of_this_boot = hidden.with_boot();
        let of_another_boot = Process { started: Some(boot().unwrap() ^ 1), ..own };
        assert!(of_this_boot.may_be(own) && of_this_boot.may_be(hidden) && of_this_boot.may_be_running());
        assert!(!of_this_boot.is_surely(of_this_boot) && !of_this_boot.may_be(of_another_boot));

        let mut child = Command::new("true").spawn().unwrap();
        let ended = Process::identify(child.id().cast_signed()).unwrap();
        child.wait().unwrap();
        assert!(ended.has_exited() && !ended.may_be(own));
        let seen_from_elsewhere = Process { namespaces: Namespaces { pid: 0, time: None }, ..ended };
        assert!(!seen_from_elsewhere.has_exited() && seen_from_elsewhere.may_be(own));
    }
}
