//! Starting a relay, and the socket at which every later process of the node finds it.

use std::fs::{self, File};
use std::future::poll_fn;
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{SocketAddr, UnixStream};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use kelpie_event_loop::{Closer, Guarded, GuardedStream};
use kelpie_node_api::Machine;
use rustix::fs::Mode;
use rustix::io::Errno;
use rustix::net::{AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use tokio::sync::oneshot;
use tracing::warn;

use crate::device::Device;
use crate::process::{Assignment, PROGRAM_NAME, Peer, STARTED};
use crate::sharing::Mappings;
use crate::wire::Hello;

/// Only the node's user may connect, since a relay hands over QEMU's socket and believes what it is told.
const MODE: u32 = 0o600;
const BACKLOG: i32 = 16;

#[derive(Clone, Debug)]
pub enum Launcher {
    /// The node runs this program, so its user must be root or QEMU's. Unless it is root, the relay stays in its control group.
    Program(PathBuf),
    /// systemd runs one as root for each connection to this socket, outside the node's unit.
    Service(PathBuf),
    /// A thread of this process, with no anchor. It is for the tests of vhost-user clients.
    Thread,
}

/// Beside the VM's own socket.
#[derive(Clone)]
pub struct RelaySocket {
    id: u64,
    path: PathBuf,
}

impl Launcher {
    /// Returns the node's end of QEMU's connection, once a relay has it too.
    pub async fn start(
        &self,
        relay: &RelaySocket,
        qemu: GuardedStream,
        read_only: bool,
        machine: Option<Machine>,
    ) -> io::Result<Guarded<OwnedFd>> {
        let qemu = qemu.into_descriptor()?;
        let (launcher, RelaySocket { id, path }, listener) = (self.clone(), relay.clone(), relay.listen()?);
        let (done, outcome) = oneshot::channel();
        qemu.closer().clone().run(move || {
            let assignment =
                Assignment { id, read_only, machine, qemu: qemu.as_fd(), listener: listener.as_fd() };
            let _ = done.send(launcher.run(&assignment, &path).map(|()| qemu));
        });
        outcome.await.expect("the job answers").inspect_err(|_| relay.remove())
    }

    fn run(&self, assignment: &Assignment<BorrowedFd>, path: &Path) -> io::Result<()> {
        match self {
            Self::Service(socket) => assign(UnixStream::connect(socket)?, assignment),
            Self::Program(program) => {
                let (own, theirs) = UnixStream::pair()?;
                let mut child = Command::new(program)
                    .arg0(PROGRAM_NAME)
                    // Only so that `ps` shows whose it is.
                    .arg(path)
                    .env_clear()
                    .stdin(OwnedFd::from(theirs))
                    .stdout(Stdio::null())
                    .process_group(0)
                    .spawn()?;
                let assigned = assign(own, assignment);
                child.wait().and(assigned)
            }
            Self::Thread => {
                let Assignment { id, read_only, machine, .. } = *assignment;
                let (qemu, listener) =
                    (assignment.qemu.try_clone_to_owned()?, assignment.listener.try_clone_to_owned()?);
                let mappings = Mappings::of(Peer::of(&qemu)?.pid)?;
                std::thread::Builder::new().spawn(move || {
                    Device::serve(
                        qemu.as_fd(),
                        listener.as_fd(),
                        id,
                        read_only,
                        machine,
                        mappings,
                        |state, cause| {
                            let hello = Hello { state, is_new: false, writer: 0, cause };
                            crate::process::take_leave(&qemu, &listener, &hello, None)
                        },
                    )
                })?;
                Ok(())
            }
        }
    }
}

fn assign(mut relay: UnixStream, assignment: &Assignment<BorrowedFd>) -> io::Result<()> {
    assignment.send(&relay)?;
    let mut answer = String::new();
    match relay.read_to_string(&mut answer) {
        // An earlier release's relay leaves the last fields unread, so its answer ends in this.
        Err(error) if error.kind() == io::ErrorKind::ConnectionReset && !answer.is_empty() => {}
        outcome => drop(outcome?),
    }
    match answer.strip_prefix(STARTED) {
        Some("") => {}
        Some(cause) => warn!(cause, "a VM's relay has started, but its memory isn't charged to that VM"),
        None => return Err(io::Error::other(format!("the relay didn't start: {answer}"))),
    }
    Ok(())
}

impl RelaySocket {
    /// `id` is random, and names the relay in its disk's log.
    pub fn new(vm_socket: &Path, id: u64) -> Self {
        Self { id, path: vm_socket.with_file_name(format!(".relay-{id:016x}")) }
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    /// The path may be too long for an address, although the VM's own is not.
    fn with_address<T>(&self, using: impl FnOnce(&SocketAddrUnix) -> rustix::io::Result<T>) -> io::Result<T> {
        if SocketAddr::from_pathname(&self.path).is_ok() {
            return Ok(using(&SocketAddrUnix::new(&self.path)?)?);
        }
        let (folder, name) = self.path.parent().zip(self.path.file_name()).expect("it was made so");
        let folder = File::open(folder)?;
        Ok(using(&SocketAddrUnix::new(format!("/proc/self/fd/{}/{}", folder.as_raw_fd(), name.display()))?)?)
    }

    fn listen(&self) -> io::Result<OwnedFd> {
        let socket = new_socket()?;
        // The file starts with the socket's mode, less the umask.
        rustix::fs::fchmod(&socket, Mode::from_raw_mode(MODE))?;
        self.with_address(|address| rustix::net::bind(&socket, address))?;
        rustix::net::listen(&socket, BACKLOG)?;
        Ok(socket)
    }

    /// `None` if the relay has gone. It first waits for whatever the last link brought to be closed.
    pub(super) async fn connect(&self, closer: &Closer) -> io::Result<Option<GuardedStream>> {
        poll_fn(|cx| closer.poll_idle(cx)).await;
        let socket = new_socket()?;
        match self.with_address(|address| rustix::net::connect(&socket, address)) {
            Ok(()) => GuardedStream::new(socket.into(), closer).map(Some),
            Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::CONNREFUSED | Errno::NOENT)) => {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    pub(super) fn remove(&self) {
        // One that is left behind is only litter.
        let _ = fs::remove_file(&self.path);
    }
}

fn new_socket() -> io::Result<OwnedFd> {
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(rustix::net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?)
}
