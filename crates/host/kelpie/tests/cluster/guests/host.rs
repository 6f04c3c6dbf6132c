//! A guest that is itself a host, with its own cluster. So block devices are tested on Debian's kernel, and never on
//! this machine's. `host.sh` has what runs in it.

use std::process::Command;

use tempfile::TempDir;

use super::vm::Vm;
use crate::harness::{KELPIE, eventually, until};

const MACHINE: &str = "-accel tcg -cpu max -smp 1,maxcpus=2 -m 1G -nodefaults -display none -no-reboot -serial stdio -machine q35";
const PROGRAMS: &str = "setpriv fio mkfs.ext4 e2fsck resize2fs mount curl";
const NODE_UNIT: &str = include_str!("../../../../../../packaging/kelpie.service");
const SERVICE_UNIT: &str = include_str!("../../../../../../packaging/kelpie-devices.service");

/// Gathers programs and their libraries into an ext4 image.
const BUILD_DISK: &str = r#"
    PATH=$PATH:/usr/sbin:/sbin
    mkdir -p root/usr/bin
    strip -o root/usr/bin/kelpie "$KELPIE"
    for program in $PROGRAMS; do cp "$(command -v "$program")" root/usr/bin; done
    ldd root/usr/bin/* | grep -o '\s/[^ ]*' | sort -u | xargs cp --parents -L -t root
    for path in $PATHS; do cp -rL --parents "$path" root; done
    cp "$SCRIPT" root
    chmod -R go+rX root
    mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 -N 20000 -d root disk.img 8G
    rm -r root"#;

pub struct Host {
    pub vm: Vm,
    folder: TempDir,
}

/// As `setpriv` spells them.
fn rights(unit: &str) -> String {
    let listed = unit.lines().find_map(|line| line.strip_prefix("CapabilityBoundingSet=")).unwrap();
    format!("-all,{}", listed.to_lowercase().replace("cap_", "+").replace(' ', ","))
}

impl Host {
    /// Returns once its cluster is healthy.
    pub fn boot() -> Self {
        Self::boot_with("", "")
    }

    /// It has these further programs, and under `/host` these files and folders.
    pub fn boot_with(programs: &str, paths: &str) -> Self {
        let programs = format!("{PROGRAMS} {programs}");
        let folder =
            tempfile::Builder::new().prefix("kelpie-").tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/guests/host.sh");
        let built = Command::new("sh")
            .args(["-ec", BUILD_DISK])
            .envs([("KELPIE", KELPIE), ("PROGRAMS", &programs), ("PATHS", paths), ("SCRIPT", script)])
            .current_dir(&folder)
            .status();
        assert!(built.unwrap().success());
        let drive =
            format!("-drive file={}/disk.img,format=raw,if=virtio,cache=unsafe", folder.path().display());
        let host = Self { vm: Vm::boot_on(MACHINE, &drive), folder };
        host.run(&format!("NODE_RIGHTS={} SERVICE_RIGHTS={}", rights(NODE_UNIT), rights(SERVICE_UNIT)));
        host.run("mkdir /host && mount -t ext4 /dev/vda /host && . /host/host.sh");
        host.run("start_service; start_node 0 --bootstrap; start_node 1; start_node 2");
        host.await_health();
        host
    }

    pub fn disk(&self) -> std::path::PathBuf {
        self.folder.path().join("disk.img")
    }

    #[track_caller]
    pub fn run(&self, command: &str) -> String {
        self.vm.run(command)
    }

    /// The exit status, and all that it printed.
    #[track_caller]
    pub fn attempt(&self, command: &str) -> (u8, String) {
        let output = self.run(&format!("({command}) 2>&1; echo \" $?\""));
        let (said, status) = output.rsplit_once(' ').unwrap_or(("", &output));
        (status.parse().unwrap(), said.trim().into())
    }

    /// Repeats a `kelpie` command for as long as it says that its outcome is unknown, as any caller must.
    #[track_caller]
    pub fn settle(&self, command: &str) -> (u8, String) {
        until(command, || self.attempt(command), |(status, _)| *status != 3)
    }

    #[track_caller]
    pub fn kelpie(&self, arguments: &str) -> String {
        let (status, said) = self.settle(&format!("kelpie {arguments}"));
        assert_eq!(status, 0, "{arguments}: {said}");
        said
    }

    #[track_caller]
    pub fn assert_refused(&self, command: &str, words: &str) {
        let (status, said) = self.settle(command);
        assert!(status == 1 && said.contains(words), "{command} gave {status}: {said}");
    }

    #[track_caller]
    pub fn await_true(&self, command: &str) {
        eventually(command, || Some(self.attempt(command)).filter(|it| it.0 != 0).map_or(Ok(()), Err));
    }

    #[track_caller]
    pub fn await_health(&self) {
        self.await_true(r#"kelpie status --json | grep -q '"health": "ok"'"#);
    }
}

impl Drop for Host {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.vm.last_words("tail -n 25 /host/*.log; dmesg | tail -n 40"));
        }
    }
}
