//! Decodes QEMU's messages. The `vhost` crate blocks, so this has a thread; no guest request crosses it.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::thread::JoinHandle;
use std::time::Duration;

use kelpie_turns::{Guarded, GuardedStream};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tokio::sync::{mpsc, oneshot};
use tracing::warn;
use vhost::vhost_user::message::*;
use vhost::vhost_user::{BackendReqHandler, Error, GpuBackend, Result, VhostUserBackendReqHandler};

use crate::config::{self, PROTOCOL_FEATURES, QUEUES_MAX};
use crate::handshake;
use crate::inflight;
use crate::mapping::{AddressSpace, Mapper, Mapping};
use crate::shared::{Unsafe, check_eventfd, check_table, check_unix_socket};
use crate::status::Status;
use crate::tether;

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// Of those that may bring a descriptor. It is about what fits in a socket's usual buffer.
const UNREAD_ANSWERS_MAX: u64 = 256;

thread_local! {
    /// Every socket is served on the node's thread.
    static ADDRESS_SPACE: AddressSpace = AddressSpace::default();
}

pub enum Command {
    /// The connection has begun with a handshake.
    Greeting,
    Features(u64),
    MemoryTable(Vec<(VhostUserMemoryRegion, Mapping)>),
    Log(Mapping),
    Inflight(VhostUserInflight, Mapping),
    /// The socket on which QEMU hears of changes to the config space.
    Notices(Guarded<OwnedFd>),
    /// Answered with the disk's size.
    GetSize,
    /// Answered with one if the guest may run.
    MayRun,
    /// Answered with one if QEMU is to be given a tether.
    NeedsTether {
        asks_for_status: bool,
    },
    /// A QEMU that has a tether is starting the device. This is the node's end of the connection.
    ExtendTether(Guarded<UnixStream>),
    Ring(usize, RingCommand),
}

pub enum RingCommand {
    Size(u32),
    Addresses {
        descriptors: u64,
        available: u64,
        used: u64,
    },
    Base(u32),
    Call(Option<File>),
    /// Starts the ring.
    Kick(File),
    Enable(bool),
    /// Answered, once no request is under way, with the index to carry on from.
    Stop,
}

/// A session that dislikes a command hangs up instead of answering.
pub type Message = (Command, oneshot::Sender<u64>);

/// Dropping it ends the thread.
pub struct Control {
    messages: mpsc::Receiver<Message>,
    stream: Rc<Guarded<UnixStream>>,
    /// Set until it is dropped.
    thread: Option<JoinHandle<()>>,
    closing: Shutdown,
    is_left_tethered: Arc<AtomicBool>,
}

impl Control {
    pub fn start(stream: GuardedStream, features: u64) -> io::Result<Self> {
        let (user, stream) = (stream.peer_cred()?.uid(), stream.into_std()?);
        let mapper =
            Mapper { space: ADDRESS_SPACE.with(Clone::clone), user, closer: stream.closer().clone() };
        stream.set_nonblocking(false)?;
        let (session, messages) = mpsc::channel(1);
        let is_left_tethered = Arc::<AtomicBool>::default();
        let relay = Arc::new(Relay {
            is_left_tethered: is_left_tethered.clone(),
            session,
            features,
            mapper,
            asks_for_status: false.into(),
        });
        let (decoded, peeked) = (stream.try_clone()?, stream.try_clone()?);
        let thread = std::thread::Builder::new().name("vhost-control".into()).spawn(move || {
            let mut notices = Notices::default();
            let Err(end) = relay.decode(decoded, &peeked, &mut notices);
            if !matches!(end, Error::Disconnected | Error::SocketBroken(_)) && !relay.session.is_closed() {
                warn!(error = %end, "refused a vhost-user client");
            }
            drop(relay);
            wait_until_read(&peeked);
            drop(notices);
        })?;
        Ok(Self {
            messages,
            stream: stream.into(),
            closing: Shutdown::Both,
            is_left_tethered,
            thread: Some(thread),
        })
    }

    /// Only for asking whether QEMU has hung up. The thread can't tell while it awaits an answer.
    pub fn stream(&self) -> Rc<Guarded<UnixStream>> {
        self.stream.clone()
    }

    /// A command may replace what an earlier one brought, so it waits until all that was replaced has been closed.
    pub fn poll_message(&mut self, cx: &mut Context<'_>) -> Poll<Option<Message>> {
        ready!(self.stream.closer().poll_idle(cx));
        self.messages.poll_recv(cx)
    }

    /// For a node that is stopping: a QEMU whose guest is being kept from running must see no hang-up.
    pub fn leave_waiting(&mut self) {
        self.closing = Shutdown::Read;
    }

    /// The same, for a QEMU that has yet to ask: it mustn't even fail to send. The thread ends with the process.
    pub fn leave_tethered(&mut self) {
        self.is_left_tethered.store(true, Ordering::SeqCst);
    }
}

impl Drop for Control {
    fn drop(&mut self) {
        if self.is_left_tethered.load(Ordering::SeqCst) {
            return;
        }
        // It fails only if the client has gone, and then so has the thread.
        let _ = self.stream.shutdown(self.closing);
        // The thread may be closing something, or waiting for its replies to be read. Until it ends, the socket takes no QEMU.
        let thread = self.thread.take();
        self.stream.closer().run(move || drop(thread.map(JoinHandle::join)));
    }
}

/// Until the client has read all that it was sent, or has closed its end.
///
/// Some replies carry a descriptor, and Linux limits how many the node's user may have unread, over all its sockets.
/// A client that left them in one old connection after another would leave none for other guests.
fn wait_until_read(stream: &impl AsRawFd) {
    let has_unread = || {
        let mut bytes: libc::c_int = 0;
        // SAFETY: it writes one int, and `bytes` is one.
        unsafe { libc::ioctl(stream.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) == 0 && bytes > 0 }
    };
    while has_unread() {
        std::thread::sleep(LOOK_AGAIN_AFTER);
    }
}

/// The thread's copy of the socket for notices. A tether in it is an unread descriptor like any other.
#[derive(Default)]
struct Notices {
    socket: Option<OwnedFd>,
    has_carried_tether: bool,
}

impl Notices {
    fn wait_until_read(&self) {
        self.socket.iter().filter(|_| self.has_carried_tether).for_each(wait_until_read);
    }
}

impl Drop for Notices {
    fn drop(&mut self) {
        self.wait_until_read();
    }
}

struct Relay {
    session: mpsc::Sender<Message>,
    /// Those that are offered.
    features: u64,
    mapper: Mapper,
    asks_for_status: AtomicBool,
    is_left_tethered: Arc<AtomicBool>,
}

impl Relay {
    /// The two streams are the same connection.
    fn decode(
        self: &Arc<Self>,
        decoded: UnixStream,
        peeked: &UnixStream,
        notices: &mut Notices,
    ) -> Result<Infallible> {
        let mut code = self.peek(peeked, notices)?;
        let mut handler = if handshake::begins_with(code) {
            self.tell(Command::Greeting)?;
            BackendReqHandler::from_stream(decoded, self.clone())
        } else {
            handshake::assume(&decoded, self.clone())?
        };
        let mut status = Status::default();
        let (mut is_tethered, mut questions) = (false, 0u64);
        loop {
            // The client can enlarge both sockets' buffers, having the node's ends, so those are no limit.
            if [FrontendReq::GET_CONFIG, FrontendReq::GET_INFLIGHT_FD].map(u32::from).contains(&code) {
                questions += 1;
                if questions.is_multiple_of(UNREAD_ANSWERS_MAX) {
                    wait_until_read(peeked);
                    notices.wait_until_read();
                }
            }
            if Status::is_about(code) {
                status.handle(peeked, || Ok(self.ask(Command::MayRun)? == 1))?;
            } else if code == u32::from(FrontendReq::GET_CONFIG) && self.needs_tether()? {
                tether::tie(peeked, self.ask(Command::GetSize)?)?;
                is_tethered = true;
            } else {
                if code == u32::from(FrontendReq::GET_INFLIGHT_FD) && std::mem::take(&mut is_tethered) {
                    let stream = peeked.try_clone().map_err(Error::SocketError)?;
                    notices.has_carried_tether = true;
                    self.tell(Command::ExtendTether(self.mapper.closer.guard(stream)))?;
                }
                handler.handle_request()?;
            }
            code = self.peek(peeked, notices)?;
        }
    }

    fn ask(&self, command: Command) -> Result<u64> {
        let (reply, answer) = oneshot::channel();
        let answer =
            self.session.blocking_send((command, reply)).ok().and_then(|()| answer.blocking_recv().ok());
        // The `vhost` crate would tell QEMU of the failure, and QEMU would run its guest.
        while answer.is_none() && self.is_left_tethered.load(Ordering::SeqCst) {
            std::thread::park();
        }
        answer.ok_or(Error::Disconnected)
    }

    fn needs_tether(&self) -> Result<bool> {
        let asks_for_status = self.asks_for_status.load(Ordering::Relaxed);
        Ok(self.ask(Command::NeedsTether { asks_for_status })? == 1)
    }

    fn tell(&self, command: Command) -> Result<()> {
        self.ask(command).map(drop)
    }

    fn map(&self, file: File, offset: u64, size: u64) -> Result<Mapping> {
        Ok(self.mapper.map(file, offset, size).map_err(Unsafe::from)?)
    }

    fn ring(&self, index: impl Into<u32>, command: RingCommand) -> Result<()> {
        self.tell(Command::Ring(index.into() as usize, command))
    }

    /// Returns the next message's code.
    ///
    /// The `vhost` crate hides the notice socket in a type that can't announce a new config, so take a
    /// copy while its message is still waiting to be read.
    fn peek(&self, stream: &UnixStream, notices: &mut Notices) -> Result<u32> {
        let mut code = [0; 4];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut attached = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::PEEK | RecvFlags::CMSG_CLOEXEC;
        rustix::io::retry_on_intr(|| {
            recvmsg(stream, &mut [IoSliceMut::new(&mut code)], &mut attached, flags)
        })
        .map_err(|_| Error::Disconnected)?;
        if u32::from_ne_bytes(code) == u32::from(FrontendReq::SET_BACKEND_REQ_FD)
            && let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = attached.drain().next()
            && let Some(socket) = sockets.next()
        {
            check_unix_socket(&socket)?;
            let copy = socket.try_clone().map_err(Error::SocketError)?;
            *notices = Notices { socket: Some(copy), has_carried_tether: false };
            self.tell(Command::Notices(self.mapper.closer.guard(socket)))?;
        }
        Ok(u32::from_ne_bytes(code))
    }
}

fn not_offered<T>() -> Result<T> {
    Err(Error::InvalidOperation("that feature was not offered"))
}

impl VhostUserBackendReqHandler for Relay {
    fn set_owner(&self) -> Result<()> {
        Ok(())
    }

    /// The specification recommends ignoring it.
    fn reset_owner(&self) -> Result<()> {
        Ok(())
    }

    fn get_features(&self) -> Result<u64> {
        Ok(self.features)
    }

    fn set_features(&self, features: u64) -> Result<()> {
        self.tell(Command::Features(features))
    }

    fn get_protocol_features(&self) -> Result<VhostUserProtocolFeatures> {
        Ok(PROTOCOL_FEATURES)
    }

    fn set_protocol_features(&self, features: u64) -> Result<()> {
        self.asks_for_status
            .store(features & VhostUserProtocolFeatures::STATUS.bits() != 0, Ordering::Relaxed);
        Ok(())
    }

    fn get_queue_num(&self) -> Result<u64> {
        Ok(QUEUES_MAX.into())
    }

    fn get_config(&self, offset: u32, size: u32, _: VhostUserConfigFlags) -> Result<Vec<u8>> {
        Ok(config::part(self.ask(Command::GetSize)?, offset, size))
    }

    /// No field is writable. The guest is behind this message, so it is no reason to hang up.
    fn set_config(&self, _: u32, _: &[u8], _: VhostUserConfigFlags) -> Result<()> {
        Ok(())
    }

    fn set_mem_table(
        &self,
        regions: &[VhostUserMemoryRegion],
        files: Vec<File>,
        _: Option<bool>,
    ) -> Result<Option<Vec<u64>>> {
        check_table(regions)?;
        let table = regions
            .iter()
            .zip(files)
            .map(|(&at, file)| Ok((at, self.map(file, at.mmap_offset, at.memory_size)?)));
        self.tell(Command::MemoryTable(table.collect::<Result<_>>()?)).map(|()| None)
    }

    fn set_log_base(&self, log: &VhostUserLog, file: File) -> Result<()> {
        self.tell(Command::Log(self.map(file, log.mmap_offset, log.mmap_size)?))
    }

    fn get_inflight_fd(&self, shape: &VhostUserInflight) -> Result<(VhostUserInflight, File)> {
        inflight::create(shape).map_err(Error::ReqHandlerError)
    }

    fn set_inflight_fd(&self, shape: &VhostUserInflight, file: File) -> Result<()> {
        self.tell(Command::Inflight(*shape, self.map(file, shape.mmap_offset, shape.mmap_size)?))
    }

    fn set_vring_num(&self, index: u32, size: u32) -> Result<()> {
        self.ring(index, RingCommand::Size(size))
    }

    /// The address for logging is always the used ring's own, so it isn't needed.
    fn set_vring_addr(
        &self,
        index: u32,
        _: VhostUserVringAddrFlags,
        descriptors: u64,
        used: u64,
        available: u64,
        _: u64,
    ) -> Result<()> {
        self.ring(index, RingCommand::Addresses { descriptors, available, used })
    }

    fn set_vring_base(&self, index: u32, base: u32) -> Result<()> {
        self.ring(index, RingCommand::Base(base))
    }

    fn get_vring_base(&self, index: u32) -> Result<VhostUserVringState> {
        Ok(VhostUserVringState::new(
            index,
            self.ask(Command::Ring(index as usize, RingCommand::Stop))? as u32,
        ))
    }

    fn set_vring_kick(&self, index: u8, kick: Option<File>) -> Result<()> {
        kick.iter().try_for_each(check_eventfd)?;
        self.ring(index, RingCommand::Kick(kick.ok_or(Error::InvalidOperation("rings aren't polled"))?))
    }

    fn set_vring_call(&self, index: u8, call: Option<File>) -> Result<()> {
        call.iter().try_for_each(check_eventfd)?;
        self.ring(index, RingCommand::Call(call))
    }

    /// QEMU would only log what is signalled there, and the node logs it already.
    fn set_vring_err(&self, _: u8, _: Option<File>) -> Result<()> {
        Ok(())
    }

    fn set_vring_enable(&self, index: u32, enable: bool) -> Result<()> {
        self.ring(index, RingCommand::Enable(enable))
    }

    fn reset_device(&self) -> Result<()> {
        not_offered()
    }

    fn set_gpu_socket(&self, _: GpuBackend) -> Result<()> {
        not_offered()
    }

    fn get_shared_object(&self, _: VhostUserSharedMsg) -> Result<File> {
        not_offered()
    }

    fn get_max_mem_slots(&self) -> Result<u64> {
        not_offered()
    }

    fn add_mem_region(
        &self,
        _: &VhostUserSingleMemoryRegion,
        _: File,
        _: Option<bool>,
    ) -> Result<Option<u64>> {
        not_offered()
    }

    fn remove_mem_region(&self, _: &VhostUserSingleMemoryRegion) -> Result<()> {
        not_offered()
    }

    fn set_device_state_fd(
        &self,
        _: VhostTransferStateDirection,
        _: VhostTransferStatePhase,
        _: File,
    ) -> Result<Option<File>> {
        not_offered()
    }

    fn check_device_state(&self) -> Result<()> {
        not_offered()
    }

    fn get_shmem_config(&self) -> Result<VhostUserShMemConfig> {
        not_offered()
    }
}
