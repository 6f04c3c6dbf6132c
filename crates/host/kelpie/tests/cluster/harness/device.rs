//! A device that can die or hang under a real file system: ext4, on a loop device, on a FUSE file, on an NBD server.
//!
//! Only the node mounts the ext4, in a mount namespace that vanishes with it.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use super::{Cluster, eventually};

pub struct Device {
    /// What the server serves.
    pub image: PathBuf,
    folder: PathBuf,
    server: Child,
    fuse: Child,
}

/// `at_our_death` is what it is sent if the test is killed, when `drop` can't run.
fn spawn(command: &mut Command, at_our_death: Signal) -> Child {
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(move || Ok(set_parent_process_death_signal(Some(at_our_death))?)) };
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
}

impl Device {
    /// Drop it before its cluster, since a node that waits for a hung device can't be killed.
    pub fn new(cluster: &Cluster, name: &str) -> Self {
        let (image, folder) = (cluster.path(&format!("{name}.img")), cluster.path(&format!("{name}.fuse")));
        // A socket's path must be short, which the cluster's folder may not be.
        let socket = Path::new(cluster.flag(0, "run-dir")).with_file_name(format!("{name}.sock"));
        let pid_file = cluster.path(&format!("{name}.pid"));
        cluster.shell(&format!(
            "mkdir {name}.fuse && truncate -s 256M {name}.img && mkfs.ext4 -q -b 4096 {name}.img"
        ));
        // The image stands for a drive that keeps what it is given, so its own syncs would only take time.
        let mut server = Command::new("qemu-nbd");
        server.args(["--format=raw", "--cache=unsafe", "--socket"]).arg(&socket);
        let server = spawn(server.arg("--pid-file").arg(&pid_file).arg(&image), Signal::KILL);
        // The socket has its file before it listens, and the client tries only once.
        eventually("a device's server to listen", || pid_file.metadata());
        let fuse = spawn(
            Command::new("nbdfuse").args(["-C", "1"]).arg(folder.join("disk")).arg("--unix").arg(&socket),
            Signal::TERM,
        );
        eventually("a device to appear", || folder.join("disk").metadata());
        Self { image, folder, server, fuse }
    }

    /// The shell command that mounts it.
    pub fn mount(&self, at: &str) -> String {
        format!("mkdir -p {at} && mount -o loop {}/disk {at}", self.folder.display())
    }

    /// Every operation fails from now on.
    pub fn die(&self) {
        self.signal(Signal::KILL);
    }

    /// No operation ends until [`resume`](Self::resume).
    pub fn hang(&self) {
        self.signal(Signal::STOP);
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.server), signal).unwrap();
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        for process in [&mut self.server, &mut self.fuse] {
            let _ = process.kill().and_then(|()| process.wait());
        }
        let _ = Command::new("umount").arg("--lazy").arg(&self.folder).status();
    }
}
