//! vhost-user's set-up messages, as QEMU would send them.

use std::io::{self, IoSlice, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, recvmsg, sendmsg,
};

use crate::front::invalid;

const VERSION: u32 = 1;
const MOST_FILES: usize = 8;
const LARGEST_REPLY: usize = 4096;

#[derive(Clone, Copy)]
pub enum Message {
    GetFeatures = 1,
    SetFeatures = 2,
    SetOwner = 3,
    SetMemTable = 5,
    SetLogBase = 6,
    SetVringNum = 8,
    SetVringAddr = 9,
    SetVringBase = 10,
    GetVringBase = 11,
    SetVringKick = 12,
    SetVringCall = 13,
    GetProtocolFeatures = 15,
    SetProtocolFeatures = 16,
    GetQueueNum = 17,
    SetVringEnable = 18,
    SetBackendReqFd = 21,
    GetConfig = 24,
}

pub struct Control(pub UnixStream);

impl Control {
    /// Every payload that we send is a whole number of 64-bit words.
    pub fn tell(&self, message: Message, words: &[u64], files: &[BorrowedFd]) -> io::Result<()> {
        let header = [message as u32, VERSION, size_of_val(words) as u32];
        let header = header.into_iter().flat_map(u32::to_le_bytes);
        let bytes: Vec<u8> = header.chain(words.iter().flat_map(|word| word.to_le_bytes())).collect();
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MOST_FILES))];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if !files.is_empty() {
            ancillary.push(SendAncillaryMessage::ScmRights(files));
        }
        let sent = sendmsg(&self.0, &[IoSlice::new(&bytes)], &mut ancillary, SendFlags::NOSIGNAL)?;
        if sent == bytes.len() { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) }
    }

    pub fn ask(&self, message: Message, words: &[u64]) -> io::Result<(Vec<u64>, Option<OwnedFd>)> {
        self.tell(message, words, &[])?;
        self.reply(message)
    }

    pub fn reply(&self, message: Message) -> io::Result<(Vec<u64>, Option<OwnedFd>)> {
        let mut header = [0; 12];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(&mut header)];
        let received = recvmsg(&self.0, buffers, &mut ancillary, RecvFlags::CMSG_CLOEXEC)?.bytes;
        (&self.0).read_exact(&mut header[received..])?;
        let file = ancillary.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        let [about, _, length] = [0, 1, 2].map(|field| u32::from_le_bytes(header.as_chunks().0[field]));
        if about != message as u32 || length as usize > LARGEST_REPLY {
            return Err(invalid("a reply to another message"));
        }
        let mut payload = vec![0; (length as usize).next_multiple_of(8)];
        (&self.0).read_exact(&mut payload[..length as usize])?;
        Ok((payload.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect(), file))
    }

    pub fn ask_number(&self, message: Message) -> io::Result<u64> {
        self.ask(message, &[])?.0.first().copied().ok_or_else(|| invalid("an empty reply"))
    }
}

/// Two 32-bit fields, as one word of a payload.
pub fn pair(first: u32, second: u32) -> u64 {
    u64::from(first) | u64::from(second) << 32
}
