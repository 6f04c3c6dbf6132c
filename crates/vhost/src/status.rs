//! The device-status messages, which the `vhost` crate doesn't decode.
//!
//! They are offered for one reason. QEMU asks for the status once it has started the rings, and runs its guest only
//! when it has the answer. So a guest that may have arrived without some of its pages can be kept from running.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use vhost::vhost_user::message::{FrontendReq, VhostUserHeaderFlag};
use vhost::vhost_user::{Error, Result};

const PROTOCOL_VERSION: u32 = 1;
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
                while !may_run()? {
                    pause_unless_hung_up(stream)?;
                }
                reply(stream, code, self.0)
            }
            (false, 8) => {
                self.0 = u64::from_ne_bytes(read(stream)?);
                let wants_reply = flags & VhostUserHeaderFlag::NEED_REPLY.bits() != 0;
                if wants_reply { reply(stream, code, 0) } else { Ok(()) }
            }
            _ => Err(Error::InvalidMessage),
        }
    }
}

fn read<const N: usize>(mut stream: &UnixStream) -> Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes).map_err(Error::SocketBroken)
}

fn reply(mut stream: &UnixStream, code: u32, value: u64) -> Result<()> {
    let header = [code, PROTOCOL_VERSION | VhostUserHeaderFlag::REPLY.bits(), 8].map(u32::to_ne_bytes);
    stream.write_all(&[header.as_flattened(), &value.to_ne_bytes()].concat()).map_err(Error::SocketBroken)
}

fn pause_unless_hung_up(stream: &UnixStream) -> Result<()> {
    let wait = || poll(&mut [PollFd::new(stream, PollFlags::RDHUP)], Some(&ASK_AGAIN_AFTER));
    match rustix::io::retry_on_intr(wait) {
        Ok(0) => Ok(()),
        Ok(_) => Err(Error::Disconnected),
        Err(errno) => Err(Error::SocketError(io::Error::from(errno))),
    }
}
