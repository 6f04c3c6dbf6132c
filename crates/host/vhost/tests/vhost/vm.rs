//! A real QEMU, with the guest that scripts/guest-image builds.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::process::{Child, ChildStdout, Command};

use crate::until;

pub struct Vm {
    child: Child,
    console: BufReader<ChildStdout>,
    folder: TempDir,
}

impl Vm {
    pub async fn boot(sockets: &[&Path]) -> Self {
        let mut vm = Self::launch(sockets, &[]).await;
        vm.read_until("<<ready>>").await;
        vm
    }

    pub async fn launch(sockets: &[&Path], extra: &[&str]) -> Self {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/guest-image");
        let built = Command::new(script).output().await.unwrap();
        assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        let image = String::from_utf8(built.stdout).unwrap();
        let image = image.trim();

        let folder = tempfile::tempdir().unwrap();
        let mut qemu = Command::new("qemu-system-x86_64");
        // Emulation works everywhere, which KVM doesn't.
        // The memory is 8 KiB short of 256 MiB. If it is a multiple of 256 KiB, QEMU before 9.0 misses some of an emulated
        // CPU's writes during a migration, and the guest may crash.
        qemu.args(
            "-accel tcg -smp 2 -m 262136K -nodefaults -display none -no-reboot -serial stdio".split(' '),
        )
        .args(
            "-object memory-backend-memfd,id=ram,size=262136K,share=on -machine q35,memory-backend=ram"
                .split(' '),
        )
        .args(["-kernel", &format!("{image}/vmlinuz"), "-initrd", &format!("{image}/initrd")])
        .args(["-append", "console=ttyS0 loglevel=1 panic=-1 no_timer_check"])
        .args(["-monitor", &format!("unix:{}/monitor,server=on,wait=off", folder.path().display())])
        .args(extra);
        for (index, socket) in sockets.iter().enumerate() {
            qemu.args(["-chardev", &format!("socket,id=disk{index},path={},reconnect=1", socket.display())]);
            qemu.args(["-device", &format!("vhost-user-blk-pci,chardev=disk{index}")]);
        }
        qemu.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut child = qemu.spawn().expect("qemu-system-x86 is installed");
        // The monitor's file is there a moment before it takes connections.
        let is_listening = || std::os::unix::net::UnixStream::connect(folder.path().join("monitor")).is_ok();
        until(|| is_listening() || child.try_wait().unwrap().is_some()).await;
        Self { console: BufReader::new(child.stdout.take().unwrap()), child, folder }
    }

    /// Returns the command's output, and panics if it fails.
    pub async fn run(&mut self, command: &str) -> String {
        self.child.stdin.as_mut().unwrap().write_all(format!("{command}\n").as_bytes()).await.unwrap();
        let output = self.read_until("<<done ").await;
        let succeeded = output.trim().strip_suffix("<<done 0>>");
        succeeded.unwrap_or_else(|| panic!("`{command}` failed: {output}")).trim().to_owned()
    }

    async fn read_until(&mut self, marker: &str) -> String {
        let mut output = String::new();
        while !output.contains(marker) {
            assert_ne!(self.console.read_line(&mut output).await.unwrap(), 0, "QEMU ended: {output}");
        }
        output
    }

    /// Waits for a saved VM to be read in. QEMU exits if it can't be.
    pub async fn is_loaded(&mut self) -> bool {
        while self.child.try_wait().unwrap().is_none() {
            if self.try_monitor("info status").await.is_some_and(|status| !status.contains("inmigrate")) {
                return true;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        false
    }

    pub async fn monitor(&self, command: &str) -> String {
        self.try_monitor(command).await.expect("QEMU has ended")
    }

    async fn try_monitor(&self, command: &str) -> Option<String> {
        let mut monitor = BufReader::new(UnixStream::connect(self.folder.path().join("monitor")).await.ok()?);
        monitor.write_all(format!("{command}\n").as_bytes()).await.ok()?;
        let mut output = Vec::new();
        // One prompt comes before the command, and one after.
        while String::from_utf8_lossy(&output).matches("(qemu)").count() < 2 {
            monitor.read_until(b')', &mut output).await.ok().filter(|&count| count > 0)?;
        }
        Some(String::from_utf8_lossy(&output).into_owned())
    }
}
