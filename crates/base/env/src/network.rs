//! Talking to other nodes. Everything that arrives has proved that its sender knows the secret.

use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Local, Posted, ReplyTo, ReturnAddress, Role, Rt};

/// The largest request or reply.
pub const MESSAGE_SIZE_MAX: usize = 16 << 20;

/// Padding that fills a packet, even on a network with jumbo frames.
pub static FULL_PACKET: [u8; 9000] = [0; 9000];

/// `HOST:PORT`, where a node takes calls and datagrams.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(pub Arc<str>);

impl From<&str> for Address {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Each lane to a peer has its own queue and flow control, so none waits for more than a moment behind another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Small messages that keep things alive: epochs, confirmations, management.
    Control,
    /// Small messages that are answered only after a sync: fences, rosters and votes. Behind a slow drive they fill
    /// their lane, and if that were the control lane, the node would seem silent.
    Synced,
    /// What a guest is waiting for: appends and reads.
    Guest,
    /// The same, where the request or its reply is large.
    GuestBulk,
    /// A guest's read, from a holder.
    Read,
    /// A guest's large read, or staged write.
    HolderBulk,
    /// Write-back.
    Bulk,
    /// Recovery and scrubbing.
    Repair,
    /// Tests of the path itself, which must not wait behind anything, nor hold anything up if they fail.
    Probe,
    /// What a keeper answers from memory, so that it needn't queue behind appends: confirmations, and probes of logs.
    Confirm,
    /// The staged writes of a disk that has many on their way, which other disks' may pass.
    Surge,
}

/// Whose packets go first where a link is full, the most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Class {
    /// Control, appends and small reads.
    Urgent,
    /// Guests' large reads and staged writes.
    Guest,
    /// Surges, and what no guest waits for.
    Background,
}

/// From this size on, a message would hold up the small ones behind it for longer than they take themselves.
const GUEST_BULK_SIZE_MIN: usize = 32 << 10;

impl Lane {
    pub fn class(self) -> Class {
        match self {
            Self::Control | Self::Synced | Self::Probe => Class::Urgent,
            Self::Guest | Self::GuestBulk | Self::Confirm | Self::Read => Class::Urgent,
            Self::HolderBulk => Class::Guest,
            Self::Surge | Self::Bulk | Self::Repair => Class::Background,
        }
    }

    /// The thread that its calls go to. Any thread passes on calls that are for another.
    pub fn role(self) -> Role {
        match self {
            Self::Control | Self::Probe => Role::Node,
            Self::Synced | Self::Guest | Self::GuestBulk | Self::Confirm => Role::Keeper,
            Self::Read | Self::HolderBulk | Self::Surge | Self::Bulk | Self::Repair => Role::Holder,
        }
    }

    /// Like [`for_guest`](Self::for_guest), for a call to a holder.
    pub fn for_holder(bytes: usize) -> Self {
        if bytes < GUEST_BULK_SIZE_MIN { Self::Read } else { Self::HolderBulk }
    }

    /// For a call that a guest is waiting for, and that moves this many bytes.
    pub fn for_guest(bytes: usize) -> Self {
        if bytes < GUEST_BULK_SIZE_MIN { Self::Guest } else { Self::GuestBulk }
    }

    /// See [`Bounds::work_bytes`](crate::Bounds::work_bytes).
    pub(crate) fn work_limit(self) -> usize {
        match self {
            Self::Guest | Self::GuestBulk | Self::Read => 8 << 20,
            Self::Control
            | Self::Synced
            | Self::HolderBulk
            | Self::Surge
            | Self::Bulk
            | Self::Repair
            | Self::Probe
            | Self::Confirm => 16 << 20,
        }
    }

    /// See [`Bounds::queue_bytes`](crate::Bounds::queue_bytes). A frozen peer can hold the sum of these.
    pub(crate) fn queue_limit(self) -> usize {
        match self {
            Self::Control | Self::Synced | Self::Confirm => 4 << 20,
            Self::Read | Self::HolderBulk | Self::Surge | Self::Guest | Self::GuestBulk => 32 << 20,
            Self::Bulk => 16 << 20,
            Self::Repair | Self::Probe => 8 << 20,
        }
    }
}

/// Bytes to send, as parts that go end to end, so that bulk data needn't be copied into one buffer.
/// Most messages have a single part, which takes no allocation.
pub struct Message(pub SmallVec<[Bytes; 1]>);

impl<T: Into<Bytes>> From<T> for Message {
    fn from(whole: T) -> Self {
        Self([whole.into()].into())
    }
}

impl Message {
    pub fn parts(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(|part| &part[..])
    }

    pub fn size(&self) -> usize {
        self.parts().map(<[u8]>::len).sum()
    }

    /// The bytes as they will arrive. This copies them, unless there is only one part.
    pub fn joined(mut self) -> Bytes {
        match &mut self.0[..] {
            [whole] => std::mem::take(whole),
            parts => parts.concat().into(),
        }
    }
}

/// After any of these, the request may or may not have been carried out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetError {
    #[error("the peer can't be reached")]
    Unreachable,
    #[error("too much is already queued for the peer")]
    Congested,
    #[error("the peer has another secret")]
    Rejected,
    #[error("the peer speaks another protocol version")]
    WrongProtocol,
    #[error("the request or its reply is over the size limit")]
    TooLarge,
}

pub trait Network {
    /// Queues `request` now, and waits for the reply.
    ///
    /// The wait may be endless, so callers set their own time limit. Requests may be lost,
    /// repeated, reordered, or delivered long after the future was dropped.
    fn call(&self, to: &Address, lane: Lane, request: Message) -> Local<'static, Result<Bytes, NetError>>;

    /// The same, but the outcome is handed to an inbox, though never from within this call.
    fn post(&self, rt: &Rt, to: &Address, lane: Lane, request: Message, back: ReturnAddress) -> Posted {
        Posted::awaiting(rt, self.call(to, lane, request), back)
    }
}

/// The receiving end of [`Network::call`].
pub trait Service {
    /// The future is run to its end even if the peer has gone, unless the request is cancellable.
    fn handle(&self, request: Bytes) -> Local<'static, Message>;

    /// Takes on a request that needs no task, and may answer it at once. Otherwise it gives `reply_to` back, and the
    /// request is for [`handle`](Self::handle). A network need not ask.
    fn take(&self, _request: &Bytes, reply_to: ReplyTo) -> Result<(), ReplyTo> {
        Err(reply_to)
    }

    /// Whether the request's future is to be dropped once its caller has stopped waiting.
    fn is_cancellable(&self, _request: &[u8]) -> bool {
        false
    }
}

/// The heartbeat socket. Datagrams may be lost or reordered, but not forged.
///
/// Somebody on the path can send an old one again, so the protocol on top must not be fooled by that.
pub trait Datagrams {
    /// At most 1,200 bytes.
    fn send(&self, to: &Address, datagram: &[u8]);
    /// Cancelling this loses nothing.
    fn receive(&self) -> Local<'_, Bytes>;
}
