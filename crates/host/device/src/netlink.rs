//! The NBD driver's generic netlink family. The numbers are those of `linux/nbd-netlink.h`.

use std::fmt::Display;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use neli::consts::nl::NlmF;
use neli::consts::socket::NlFamily;
use neli::genl::{AttrTypeBuilder, Genlmsghdr, GenlmsghdrBuilder, Nlattr, NlattrBuilder};
use neli::nl::{NlPayload, NlmsghdrBuilder};
use neli::router::synchronous::NlRouter;
use neli::socket::synchronous::NlSocketHandle;
use neli::types::Buffer;
use neli::utils::Groups;

use crate::{Error, Result};

const FAMILY: &str = "nbd";
const VERSION: u8 = 1;
const EVENTS: &str = "nbd_mc_group";
const LINK_DEAD: u8 = 4;
const INDEX: u16 = 1;
const DESTROY_ON_DISCONNECT: u64 = 1 << 0;
const DISCONNECT_ON_CLOSE: u64 = 1 << 1;

#[derive(Clone, Copy)]
pub enum Command {
    Connect = 1,
    Reconfigure = 3,
}

#[derive(Clone, Copy)]
pub enum Setting<'a> {
    Size(u64),
    BlockSize(u64),
    /// In seconds. A request that is this late ends its connection. With 0 it is sent again only on a new one.
    RequestTimeout(u64),
    /// In seconds: how long requests wait for a new connection before they fail.
    ReconnectTimeout(u64),
    ServerFlags(u16),
    /// Whether the device goes when whoever has it open last closes it.
    RemoveOnClose(bool),
    /// The driver takes it only if the device has no connection, and doesn't say whether it did.
    Socket(BorrowedFd<'a>),
}

type Attribute = Nlattr<u16, Buffer>;

fn attribute(kind: u16, payload: &[u8]) -> Attribute {
    let kind = AttrTypeBuilder::default().nla_type(kind).build().expect("it has its type");
    NlattrBuilder::default().nla_type(kind).nla_payload(payload).build().expect("it has its payload")
}

fn nest(kind: u16, inner: &Attribute) -> Attribute {
    attribute(kind, &[]).nest(inner).expect("it is written to memory")
}

impl Setting<'_> {
    fn attribute(self) -> Attribute {
        let number = |kind, value: u64| attribute(kind, &value.to_ne_bytes());
        match self {
            Self::Size(bytes) => number(2, bytes),
            Self::BlockSize(bytes) => number(3, bytes),
            Self::RequestTimeout(seconds) => number(4, seconds),
            Self::ServerFlags(flags) => number(5, flags.into()),
            Self::RemoveOnClose(false) => number(6, DESTROY_ON_DISCONNECT),
            Self::RemoveOnClose(true) => number(6, DESTROY_ON_DISCONNECT | DISCONNECT_ON_CLOSE),
            Self::Socket(socket) => nest(7, &nest(1, &attribute(1, &socket.as_raw_fd().to_ne_bytes()))),
            Self::ReconnectTimeout(seconds) => number(8, seconds),
        }
    }
}

fn backend_attribute(identifier: &str) -> Attribute {
    attribute(10, &[identifier.as_bytes(), &[0]].concat())
}

fn failure(cause: impl Display) -> Error {
    Error::Netlink(cause.to_string())
}

fn open_socket() -> Result<NlSocketHandle> {
    NlSocketHandle::connect(NlFamily::Generic, None, Groups::empty()).map_err(failure)
}

#[derive(Clone, Copy)]
pub struct Driver {
    family: u16,
    events: u32,
}

impl Driver {
    pub fn find() -> Result<Self> {
        let (router, _) = NlRouter::connect(NlFamily::Generic, None, Groups::empty()).map_err(failure)?;
        let family = router.resolve_genl_family(FAMILY).map_err(|cause| {
            Error::Refused(format!("the kernel has no NBD driver ({cause}); run `modprobe nbd max_part=0`"))
        })?;
        Ok(Self { family, events: router.resolve_nl_mcast_group(FAMILY, EVENTS).map_err(failure)? })
    }

    /// The driver refuses to change a device whose back end has another `identifier`.
    pub fn send(self, command: Command, number: u32, identifier: &str, settings: &[Setting]) -> Result {
        let subject = [attribute(INDEX, &number.to_ne_bytes()), backend_attribute(identifier)];
        let attributes = subject.into_iter().chain(settings.iter().map(|setting| setting.attribute()));
        let body =
            GenlmsghdrBuilder::default().cmd(command as u8).version(VERSION).attrs(attributes.collect());
        let message = NlmsghdrBuilder::default()
            .nl_type(self.family)
            .nl_flags(NlmF::REQUEST | NlmF::ACK)
            .nl_payload(NlPayload::Payload(body.build().map_err(failure)?));
        let socket = open_socket()?;
        socket.send(&message.build().map_err(failure)?).map_err(failure)?;
        loop {
            for reply in socket.recv::<u16, Buffer>().map_err(failure)?.0 {
                match reply.map_err(failure)?.nl_payload() {
                    NlPayload::Ack(_) => return Ok(()),
                    NlPayload::Err(error) => return Err(io::Error::from_raw_os_error(-error.error()).into()),
                    _ => {}
                }
            }
        }
    }

    pub fn subscribe(self) -> Result<DeadLinks> {
        let socket = open_socket()?;
        socket.add_mcast_membership(Groups::new_groups(&[self.events])).map_err(failure)?;
        Ok(DeadLinks(socket))
    }
}

/// The driver's notices that a device has lost its connection.
pub struct DeadLinks(NlSocketHandle);

impl DeadLinks {
    /// Waits for some, and gives their devices' numbers. After an error, some may have been missed.
    pub fn next(&self) -> Result<Vec<u32>> {
        let mut numbers = Vec::new();
        for message in self.0.recv::<u16, Genlmsghdr<u8, u16>>().map_err(failure)?.0 {
            if let Some(notice) = message.map_err(failure)?.get_payload().filter(|it| *it.cmd() == LINK_DEAD)
            {
                numbers.push(notice.attrs().get_attr_handle().get_attr_payload_as(INDEX).map_err(failure)?);
            }
        }
        Ok(numbers)
    }
}
