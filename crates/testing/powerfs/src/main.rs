//! A drive whose power can be cut: a FUSE file system in memory that keeps only what it was told to sync.
//!
//! Run it as root: `kelpie-powerfs MOUNT_POINT CAPACITY_BYTES SEED`.
//!
//! It is as harsh as `crates/base/env/src/files.rs` allows. A cut keeps or drops each unsynced sector, each change of
//! length, and each create, link, rename and removal, all independently. A file's fsync doesn't save its name, a folder's
//! saves no contents, and an `O_DSYNC` write saves only itself. A sync takes effect when it ends, not when it begins.
//!
//! It prints `ready`, and then answers each line of its input with a line. `drive.rs` lists the commands. It
//! unmounts itself when its input ends.

mod drive;
mod faults;
mod fuse;
mod inode;
mod tree;

use std::io::{self, BufRead};
use std::time::Duration;

use drive::Drive;
use fastrand::Rng;
use fuse::{Mount, Request};

const IDLE_WAIT: Duration = Duration::from_secs(60);

fn main() -> io::Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [path, capacity, seed] = &arguments[..] else {
        return Err(io::Error::other("expected MOUNT_POINT CAPACITY_BYTES SEED"));
    };
    let number = |text: &str| text.parse().map_err(io::Error::other);
    let mut drive = Drive::new(number(capacity)?, Rng::with_seed(number(seed)?));
    let mut mount = Mount::new(path)?;
    println!("ready");

    let mut commands = io::stdin().lock().lines();
    loop {
        // The other end awaits each answer, so no command can be left unseen in the input's buffer.
        if mount.wait(drive.next_answer_in().unwrap_or(IDLE_WAIT)) {
            let Some(line) = commands.next().transpose()? else { return Ok(()) };
            let answer = drive.command(&line);
            println!("{}", answer.ok_or_else(|| io::Error::other(format!("bad command: {line}")))?);
        }
        if let Some(bytes) = mount.receive()? {
            drive.take(Request::new(bytes));
        }
        for (unique, outcome) in drive.due_answers() {
            mount.answer(unique, outcome);
        }
    }
}
