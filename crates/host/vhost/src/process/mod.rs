//! The relay as a program. It takes an [`Assignment`] on its standard input, from the node or through systemd,
//! gives up its rights (`confine`), and becomes two processes: the worker that serves the device, and its `anchor`.

mod anchor;
mod confine;

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::process::ExitCode;

use kelpie_node_api::Machine;
use rustix::net::{RecvFlags, recv};
use rustix::process::Pid;

pub use self::anchor::take_leave;
pub use self::confine::Peer;
use crate::device::Device;
use crate::sharing::Mappings;
use crate::{declaration, socket};

/// Its own, so that a signal for every `kelpie` spares it.
pub const PROGRAM_NAME: &str = "kelpie-relay";
/// What it answers once it is on its way. Anything that follows is a warning, and anything else an error.
pub const STARTED: &str = "started\n";

/// By their codes in an [`Assignment`].
const MACHINES: [Option<Machine>; 3] = [None, Some(Machine::Pc), Some(Machine::Other)];

/// A node that has yet to be restarted starts the relays of the next release, so this too may only grow at its end.
pub struct Assignment<F> {
    pub id: u64,
    pub read_only: bool,
    /// A node of 0.3.0 sends no such field, and a relay of 0.3.0 leaves it unread.
    pub machine: Option<Machine>,
    /// The node's end of QEMU's connection.
    pub qemu: F,
    /// Where the node will connect. It doesn't block.
    pub listener: F,
}

impl Assignment<BorrowedFd<'_>> {
    pub fn send(&self, to: impl AsFd) -> io::Result<()> {
        let machine = MACHINES.iter().position(|&it| it == self.machine).expect("each has a code");
        let bytes = [&self.id.to_be_bytes()[..], &[self.read_only.into(), machine as u8]].concat();
        socket::send(to, &bytes, &[self.qemu, self.listener])
    }
}

impl Assignment<OwnedFd> {
    fn receive(from: impl AsFd) -> io::Result<Self> {
        let (mut bytes, mut files) = ([0; 9], Vec::new());
        socket::receive(&from, &mut bytes, &mut files)?;
        let [id @ .., read_only] = bytes;
        let [qemu, listener]: [OwnedFd; 2] =
            files.try_into().map_err(|_| io::Error::other("it needs two descriptors"))?;
        // It was all sent at once, so the rest is here by now. That may have a later release's fields.
        let mut rest = [0; 256];
        let machine = match recv(&from, &mut rest, RecvFlags::DONTWAIT) {
            Ok((1.., _)) => MACHINES.get(usize::from(rest[0])).copied().flatten(),
            _ => declaration::load_for_any_export(&socket::own_path(qemu.as_fd())?),
        };
        Ok(Self { id: u64::from_be_bytes(id), read_only: read_only != 0, machine, qemu, listener })
    }
}

/// The process must have no other thread.
pub fn run() -> ExitCode {
    let started = start();
    let answer = match &started {
        Ok(warning) => format!("{STARTED}{warning}"),
        Err(error) => error.to_string(),
    };
    if socket::send(io::stdin(), answer.as_bytes(), &[]).is_err() {
        eprintln!(
            "{PROGRAM_NAME} is started by a node, for each vhost-user device; see `kelpie disk attach --help`"
        );
    }
    if started.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

/// Returns only in the process that was started, which exits. So nobody has to wait for the relay, or can stop it by mistake.
fn start() -> io::Result<String> {
    let assignment = Assignment::receive(io::stdin())?;
    rustix::thread::set_name(&std::ffi::CString::new(PROGRAM_NAME)?)?;
    // Before it loses the right to look at other users' processes.
    let qemu = Peer::of(&assignment.qemu)?;
    let warning = qemu.join_control_groups().err().map(|error| error.to_string());
    let mappings = Mappings::of(qemu.pid)?;
    qemu.drop_rights()?;
    if fork()?.is_some() {
        return Ok(warning.unwrap_or_default());
    }
    // A failure from here on finds nobody listening when the node connects, and is reported then.
    std::process::exit(detach().and_then(|()| split(assignment, &qemu, mappings)).is_err().into())
}

fn detach() -> io::Result<()> {
    rustix::process::setsid()?;
    std::env::set_current_dir("/")?;
    let null = File::options().read(true).write(true).open("/dev/null")?;
    rustix::stdio::dup2_stdin(&null)?;
    rustix::stdio::dup2_stdout(&null)?;
    rustix::stdio::dup2_stderr(&null)?;
    // These go to a VM's whole control group, and QEMU needs its disk in order to stop. The relay ends when QEMU does.
    for signal in [libc::SIGTERM, libc::SIGINT, libc::SIGHUP] {
        // SAFETY: no handler is involved.
        unsafe { libc::signal(signal, libc::SIG_IGN) };
    }
    Ok(())
}

fn split(assignment: Assignment<OwnedFd>, qemu: &Peer, mappings: Mappings) -> io::Result<()> {
    let (last_words, mut mouth) = io::pipe()?;
    if let Some(worker) = fork()? {
        drop(mouth);
        return anchor::hold(&assignment, worker, last_words, qemu.pid);
    }
    let Assignment { id, read_only, machine, qemu, listener } = &assignment;
    let tell = move |state, cause: String| mouth.write_all(&[&[state as u8], cause.as_bytes()].concat());
    Device::serve(qemu.as_fd(), listener.as_fd(), *id, *read_only, *machine, mappings, tell)
}

/// The child's id, in the parent.
fn fork() -> io::Result<Option<Pid>> {
    // SAFETY: the process has one thread, so the child finds no lock held.
    let child = unsafe { libc::fork() };
    if child < 0 { Err(io::Error::last_os_error()) } else { Ok(Pid::from_raw(child)) }
}
