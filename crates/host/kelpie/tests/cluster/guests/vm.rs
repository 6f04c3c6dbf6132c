//! QEMU, running the guest that scripts/guest-image builds.

use std::cell::Cell;
use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use rustix::process::{Signal, set_parent_process_death_signal};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{GIVE_UP, eventually, until};

/// Emulation works everywhere, which KVM doesn't.
///
/// The memory is 8 KiB short of 256 MiB. If it is a multiple of 256 KiB, QEMU before 9.0 misses some of an emulated
/// CPU's writes during a migration, and the guest may crash. scripts/guest-image gives the reasons for both `maxcpus`.
const MACHINE: &str = "-accel tcg -smp 1,maxcpus=2 -m 262136K -nodefaults -display none -no-reboot -serial stdio \
    -object memory-backend-memfd,id=ram,size=262136K,share=on -machine q35,memory-backend=ram";
/// Debian's kernel clears new pages. That has QEMU send them again, and hides any that the node wrote unlogged.
const KERNEL_OPTIONS: &str =
    "console=ttyS0 loglevel=1 panic=-1 no_timer_check init_on_alloc=0 maxcpus=1 noreplace-smp";

pub struct Vm {
    child: Child,
    console: Receiver<String>,
    folder: TempDir,
    /// A migration that waits for `hurry`: where it comes from, and where it goes.
    held_stream: Cell<Option<[UnixStream; 2]>>,
    /// The monitor takes one connection at a time.
    unanswered: Cell<Option<UnixStream>>,
}

impl Vm {
    pub fn boot(arguments: &str) -> Self {
        Self::boot_on(MACHINE, arguments)
    }

    pub fn boot_on(machine: &str, arguments: &str) -> Self {
        let vm = Self::launch(&format!("{machine} {arguments}"));
        vm.read_until("<<ready>>");
        vm
    }

    /// Starts a second QEMU, which waits for `migrate_to`.
    pub fn await_migration(arguments: &str) -> Self {
        let vm = Self::launch(&format!("{MACHINE} {arguments} -incoming defer"));
        vm.listen_for_migration();
        vm
    }

    pub fn listen_for_migration(&self) {
        self.command("migrate-incoming", self.migration_address());
    }

    fn launch(arguments: &str) -> Self {
        let built =
            Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/guest-image")).output();
        let built = built.unwrap();
        assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
        let image = String::from_utf8(built.stdout).unwrap();
        let (kernel, initrd) = (format!("{}/vmlinuz", image.trim()), format!("{}/initrd", image.trim()));
        Self::spawn(arguments, &["-kernel", &kernel, "-initrd", &initrd, "-append", KERNEL_OPTIONS])
    }

    /// With no Linux.
    pub fn launch_bare(arguments: &str) -> Self {
        Self::spawn(&format!("{MACHINE} {arguments}"), &[])
    }

    fn spawn(arguments: &str, kernel: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let mut qemu = Command::new("qemu-system-x86_64");
        qemu.args(arguments.split_whitespace())
            .args(kernel)
            .args(["-qmp", &format!("unix:{}/qmp,server=on,wait=off", folder.path().display())])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped());
        // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
        unsafe { qemu.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let mut child = qemu.spawn().expect("qemu-system-x86 is installed");
        let ((lines, console), output) = (channel(), BufReader::new(child.stdout.take().unwrap()));
        std::thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| lines.send(line))
        });
        Self { child, console, folder, held_stream: Cell::new(None), unanswered: Cell::new(None) }
    }

    /// Runs a shell command in the guest, which must succeed, and returns its output.
    #[track_caller]
    pub fn run(&self, command: &str) -> String {
        writeln!(self.child.stdin.as_ref().unwrap(), "{command}").unwrap();
        let output = self.read_until("<<done ");
        let Some(output) = output.strip_suffix("<<done 0>>\n") else {
            panic!("`{command}` failed: {output}")
        };
        output.trim().to_owned()
    }

    /// For a test that is failing: whatever the guest prints in answer, if it still can.
    pub fn last_words(&self, command: &str) -> String {
        let _ = writeln!(self.child.stdin.as_ref().unwrap(), "{command}");
        std::iter::from_fn(|| self.console.recv_timeout(Duration::from_secs(3)).ok())
            .map(|line| line + "\n")
            .collect()
    }

    #[track_caller]
    fn read_until(&self, marker: &str) -> String {
        let mut output = String::new();
        loop {
            let line = self.console.recv_timeout(GIVE_UP);
            let Ok(line) = line else { panic!("the guest has ended or is stuck: {output}") };
            output += &format!("{line}\n");
            if line.contains(marker) {
                return output;
            }
        }
    }

    #[track_caller]
    pub fn command(&self, name: &str, arguments: Value) -> Value {
        let reply = read_reply(self.send(name, arguments)).expect("QEMU has ended or is stuck");
        reply.get("return").unwrap_or_else(|| panic!("{name}: {reply}")).clone()
    }

    #[track_caller]
    fn send(&self, name: &str, arguments: Value) -> UnixStream {
        self.unanswered.take().map(read_reply);
        let mut qmp = eventually("QEMU's monitor", || UnixStream::connect(self.folder.path().join("qmp")));
        qmp.set_read_timeout(Some(GIVE_UP)).unwrap();
        let request = json!({"execute": name, "arguments": arguments, "id": "ours"});
        write!(qmp, "{}{request}", json!({"execute": "qmp_capabilities"})).unwrap();
        qmp
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// For a QEMU that awaits a migration. Its guest won't run until `release`.
    pub fn hold_on_arrival(&self) {
        self.command("stop", json!({}));
    }

    /// QEMU may wait for a node before it answers, so the answer is left for the next command.
    pub fn release(&self) {
        self.unanswered.set(Some(self.send("cont", json!({}))));
    }

    /// Waits for a guest that has been sent here to run.
    #[track_caller]
    pub fn await_arrival(&self) {
        let status = || self.command("query-status", json!({}))["status"].clone();
        // From 9.0 on, QEMU leaves a guest suspended if it was.
        if until("the guest to arrive", status, |status| status == "running" || status == "suspended")
            == "suspended"
        {
            self.command("system_wakeup", json!({}));
        }
    }

    /// Whether QEMU waits for an answer from a relay. It sleeps in that call for nothing else.
    pub fn awaits_relay(&self) -> bool {
        let mut threads = std::fs::read_dir(format!("/proc/{}/task", self.child.id())).unwrap().flatten();
        threads.any(|thread| {
            let call = std::fs::read_to_string(thread.path().join("syscall"));
            call.is_ok_and(|call| call.starts_with(&format!("{} ", libc::SYS_recvmsg)))
        })
    }

    /// Whether QEMU answers the command within this time. One whose relay has died blocks.
    pub fn obeys_within(&self, name: &str, arguments: Value, time: Duration) -> bool {
        let qmp = self.send(name, arguments);
        qmp.set_read_timeout(Some(time)).unwrap();
        read_reply(qmp).is_some()
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    fn migration_address(&self) -> Value {
        json!({"uri": format!("unix:{}/migration", self.folder.path().display())})
    }

    #[track_caller]
    pub fn migrate_to(&self, destination: &Self) {
        self.begin_migration(destination);
        self.finish_migration(destination);
    }

    /// Copies memory so slowly that the guest goes on running here.
    #[track_caller]
    pub fn begin_migration(&self, destination: &Self) {
        self.begin_sending(destination.migration_address());
    }

    #[track_caller]
    pub fn begin_sending(&self, address: Value) {
        self.command("migrate-set-parameters", json!({"max-bandwidth": 100_000, "downtime-limit": 1}));
        self.command("migrate", address);
        self.await_migration_status(&["active"]);
    }

    /// Begins a migration, and holds it near the end of its first pass, so that this lasts as a large VM's does.
    #[track_caller]
    pub fn send_most_memory(&self, destination: &Self) {
        self.begin_held_migration(destination);
        while self.command("query-migrate", json!({}))["ram"]["remaining"].as_u64().unwrap() >= 48 << 20 {
            self.pass_on(1 << 20);
        }
    }

    /// Begins a migration that goes through the test, and moves only by `pass_on` and `hurry`.
    ///
    /// A limit on its speed could come too late, and let an idle guest leave unasked.
    #[track_caller]
    pub fn begin_held_migration(&self, destination: &Self) {
        let path = self.folder.path().join("held");
        let listener = UnixListener::bind(&path).unwrap();
        self.begin_sending(json!({"uri": format!("unix:{}", path.display())}));
        self.held_stream.set(Some([listener.accept().unwrap().0, destination.connect_for_migration()]));
        self.command("migrate-set-parameters", json!({"max-bandwidth": 128 << 20}));
    }

    pub fn pass_on(&self, bytes: usize) {
        let [from, mut to] = self.held_stream.take().expect("a migration is held");
        std::io::copy(&mut (&from).take(bytes as u64), &mut to).unwrap();
        self.held_stream.set(Some([from, to]));
    }

    fn connect_for_migration(&self) -> UnixStream {
        UnixStream::connect(self.folder.path().join("migration")).unwrap()
    }

    /// For a QEMU that awaits a migration.
    #[track_caller]
    pub fn restore(&self, saved: &std::path::Path) {
        self.load(saved);
        self.await_arrival();
    }

    pub fn load(&self, saved: &std::path::Path) {
        // QEMU may hang up before the description of the devices, which comes last.
        let _ = std::io::copy(&mut std::fs::File::open(saved).unwrap(), &mut self.connect_for_migration());
    }

    /// Memory is first sent in order.
    #[track_caller]
    pub fn send_first_mebibyte(&self) {
        let pages = || {
            let ram = &self.command("query-migrate", json!({}))["ram"];
            ["normal", "duplicate"].map(|kind| ram[kind].as_u64().unwrap()).iter().sum::<u64>()
        };
        until("the first pages to be sent", pages, |&pages| pages > 256);
    }

    #[track_caller]
    pub fn finish_migration(&self, destination: &Self) {
        self.finish_sending();
        destination.await_completion();
    }

    #[track_caller]
    pub fn finish_sending(&self) {
        // However slow this machine is, the guest mustn't be able to dirty its memory faster for ever.
        self.hurry(Duration::from_secs(5));
        self.await_completion();
    }

    #[track_caller]
    pub fn hurry(&self, downtime: Duration) {
        let limits = json!({"max-bandwidth": 128 << 20, "downtime-limit": downtime.as_millis()});
        self.command("migrate-set-parameters", limits);
        if let Some([mut from, mut to]) = self.held_stream.take() {
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        }
    }

    #[track_caller]
    pub fn await_completion(&self) {
        let state = self.await_migration_status(&["completed", "failed"]);
        assert_eq!(state["status"], "completed", "{state}");
        // A source says that a moment before it can be resumed.
        let status = || self.command("query-status", json!({}));
        until("the migration to be wound up", status, |state| state["status"] != "finish-migrate");
    }

    /// Whether the guest's shell answers within this time.
    pub fn runs_within(&self, time: Duration) -> bool {
        writeln!(self.child.stdin.as_ref().unwrap(), "true").unwrap();
        self.console.recv_timeout(time).is_ok()
    }

    #[track_caller]
    pub fn cancel_migration(&self) {
        self.command("migrate_cancel", json!({}));
        self.await_migration_status(&["cancelled"]);
    }

    #[track_caller]
    fn await_migration_status(&self, wanted: &[&str]) -> Value {
        let is_wanted = |state: &Value| wanted.iter().any(|status| state["status"] == *status);
        until(
            &format!("the migration to be {wanted:?}"),
            || self.command("query-migrate", json!({})),
            is_wanted,
        )
    }

    /// To RAM.
    #[track_caller]
    pub fn suspend(&self) {
        writeln!(self.child.stdin.as_ref().unwrap(), "echo mem >/sys/power/state").unwrap();
        let status = || self.command("query-status", json!({}));
        until("the guest to suspend", status, |state| state["status"] == "suspended");
    }

    /// Migrates a suspended guest, which runs its first instruction after that at `destination`.
    ///
    /// QEMU before 9.0 asks its main loop to wake the guest, and saves the CPU without waiting for that. If the saving
    /// comes first, the guest polls for its waking for ever. A pause between the two lets the main loop go first.
    #[track_caller]
    pub fn send_suspended(&self, destination: &Self, meanwhile: impl FnOnce()) {
        self.send_suspended_to(destination.migration_address(), meanwhile);
    }

    #[track_caller]
    pub fn send_suspended_to(&self, address: Value, meanwhile: impl FnOnce()) {
        let pause = json!({"capability": "pause-before-switchover", "state": true});
        self.command("migrate-set-capabilities", json!({"capabilities": [pause]}));
        self.begin_sending(address);
        meanwhile();
        self.hurry(Duration::from_secs(5));
        self.await_migration_status(&["pre-switchover"]);
        // The main loop accepts each command's connection, so it has gone round since the last.
        self.command("migrate-continue", json!({"state": "pre-switchover"}));
        self.await_completion();
    }

    #[track_caller]
    pub fn await_waking(&self) {
        self.await_arrival();
        self.read_until("<<done 0>>");
    }

    /// Resets the machine, in the same QEMU.
    #[track_caller]
    pub fn reboot(&self) {
        self.command("set-action", json!({"reboot": "reset"}));
        self.command("system_reset", json!({}));
        self.read_until("<<ready>>");
    }
}

fn read_reply(qmp: UnixStream) -> Option<Value> {
    let mut messages = serde_json::Deserializer::from_reader(qmp).into_iter::<Value>().map_while(Result::ok);
    messages.find(|message| message["id"] == "ours")
}

/// Pulls the plug.
impl Drop for Vm {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
