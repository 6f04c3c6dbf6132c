//! The device-status messages, which the `vhost` crate doesn't decode.
//!
//! They are offered for one reason. QEMU asks for the status once it has started the rings, and runs its guest only
//! when it has the answer. So a guest that may have arrived without some of its pages can be kept from running.
//!
//! QEMU also runs it on a hang-up. So an answer that has to wait is begun at once, and its first bytes carry the node's
//! own end of the connection. QEMU keeps the descriptors that it was last sent, so the connection then outlives the node.
//! The rest of the answer carries another descriptor, which takes that one's place.

use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use vhost::vhost_user::message::{FrontendReq, VhostUserHeaderFlag};
use vhost::vhost_user::{Error, Result};

pub const PROTOCOL_VERSION: u32 = 1;
/// The guest is stopped meanwhile, in every migration.
const ASK_AGAIN_AFTER: Timespec = Timespec { tv_sec: 0, tv_nsec: 2_000_000 };

/// It means nothing to the node, and is only given back.
#[derive(Default)]
pub struct Status(u64);

impl Status {
    pub fn is_about(code: u32) -> bool {
        [FrontendReq::GET_STATUS, FrontendReq::SET_STATUS].map(u32::from).contains(&code)
    }

    /// Reads the message that is waiting. A question is answered once `may_run` says so, unless QEMU has gone by then.
    pub fn handle(&mut self, stream: &UnixStream, may_run: impl Fn() -> Result<bool>) -> Result<()> {
        let word = || read(stream).map(u32::from_ne_bytes);
        let (code, flags, size) = (word()?, word()?, word()?);
        match (code == u32::from(FrontendReq::GET_STATUS), size) {
            (true, 0) => {
                let answer = encode_reply(code, &self.0.to_ne_bytes());
                if may_run()? {
                    return write(stream, &answer);
                }
                let (first, rest) = answer.split_at(size_of::<u32>());
                send_with(stream, first, stream.as_fd())?;
                while !may_run()? {
                    pause_unless_hung_up(stream)?;
                }
                send_with(stream, rest, eventfd(0, EventfdFlags::CLOEXEC).map_err(socket_error)?.as_fd())
            }
            (false, 8) => {
                self.0 = u64::from_ne_bytes(read(stream)?);
                let wants_reply = flags & VhostUserHeaderFlag::NEED_REPLY.bits() != 0;
                if wants_reply { write(stream, &encode_reply(code, &[0; 8])) } else { Ok(()) }
            }
            _ => Err(Error::InvalidMessage),
        }
    }
}

pub fn read<const N: usize>(stream: &UnixStream) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    read_into(stream, &mut bytes).map(|()| bytes)
}

pub fn read_into(mut stream: &UnixStream, bytes: &mut [u8]) -> Result<()> {
    stream.read_exact(bytes).map_err(Error::SocketBroken)
}

pub fn encode_reply(code: u32, body: &[u8]) -> Vec<u8> {
    let header =
        [code, PROTOCOL_VERSION | VhostUserHeaderFlag::REPLY.bits(), body.len() as u32].map(u32::to_ne_bytes);
    [header.as_flattened(), body].concat()
}

fn write(mut stream: &UnixStream, bytes: &[u8]) -> Result<()> {
    stream.write_all(bytes).map_err(Error::SocketBroken)
}

pub fn send_with(stream: &UnixStream, bytes: &[u8], file: BorrowedFd) -> Result<()> {
    let sent = send_start(stream.as_fd(), bytes, file, SendFlags::empty()).map_err(socket_error)?;
    write(stream, &bytes[sent..])
}

/// Returns how many of the bytes went with the file.
pub fn send_start(
    socket: BorrowedFd,
    bytes: &[u8],
    file: BorrowedFd,
    flags: SendFlags,
) -> rustix::io::Result<usize> {
    let (files, mut space) = ([file], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut attached = SendAncillaryBuffer::new(&mut space);
    attached.push(SendAncillaryMessage::ScmRights(&files));
    let send = || sendmsg(socket, &[IoSlice::new(bytes)], &mut attached, flags | SendFlags::NOSIGNAL);
    rustix::io::retry_on_intr(send)
}

fn socket_error(errno: rustix::io::Errno) -> Error {
    Error::SocketError(io::Error::from(errno))
}

fn pause_unless_hung_up(stream: &UnixStream) -> Result<()> {
    let wait = || poll(&mut [PollFd::new(stream, PollFlags::RDHUP)], Some(&ASK_AGAIN_AFTER));
    match rustix::io::retry_on_intr(wait) {
        Ok(0) => Ok(()),
        Ok(_) => Err(Error::Disconnected),
        Err(errno) => Err(socket_error(errno)),
    }
}
