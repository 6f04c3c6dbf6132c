//! Plays QEMU and its guest's driver over vhost-user, with one ring, and sends whatever it is told to.

use std::fs::File;
use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Instant;

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use vm_memory::{FileOffset, MmapRegion};

use super::assert_may_fail;
use crate::harness::*;

const GET_FEATURES: u32 = 1;
const SET_FEATURES: u32 = 2;
const SET_MEM_TABLE: u32 = 5;
const SET_VRING_NUM: u32 = 8;
const SET_VRING_ADDR: u32 = 9;
const SET_VRING_KICK: u32 = 12;
const SET_VRING_CALL: u32 = 13;
const SET_PROTOCOL_FEATURES: u32 = 16;
const SET_VRING_ENABLE: u32 = 18;
pub const SET_BACKEND_REQ_FD: u32 = 21;
const GET_CONFIG: u32 = 24;
/// Version 1, protocol features, indirect tables, and flushes.
const FEATURES: u64 = 1 << 32 | 1 << 30 | 1 << 28 | 1 << 9;
/// The config space, and the channel for notices.
const PROTOCOL_FEATURES: u64 = 1 << 9 | 1 << 5;

pub const READ: u64 = 0;
pub const WRITE: u64 = 1;
pub const DISCARD: u64 = 11;

const NEXT: u64 = 1;
const WRITABLE: u64 = 2;
const INDIRECT: u64 = 4;
pub const RING_SIZE: usize = 64;

// Where things are in the guest's memory. The ring's descriptors come first, and all name the one chain.
const AVAILABLE: usize = 0x1000;
const USED: usize = 0x2000;
const HEADER: usize = 0x3000;
const STATUS: usize = 0x3010;
const CHAIN: usize = 0x4000;
pub const DATA: usize = 0x10_000;

pub struct Qemu {
    pub socket: UnixStream,
    pub memory: File,
    /// A relay serves only what its QEMU has mapped.
    _mapping: MmapRegion,
    pub call: OwnedFd,
    kick: OwnedFd,
    offered: u16,
}

pub fn send_with(
    socket: impl AsFd,
    bytes: &[u8],
    descriptor: BorrowedFd<'_>,
    flags: SendFlags,
) -> io::Result<usize> {
    let (mut space, descriptors) = ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [descriptor]);
    let mut attached = SendAncillaryBuffer::new(&mut space);
    assert!(attached.push(SendAncillaryMessage::ScmRights(&descriptors)));
    Ok(sendmsg(socket, &[IoSlice::new(bytes)], &mut attached, flags)?)
}

pub fn message(code: u32, body: &[u64]) -> Vec<u8> {
    let header = [code, 1, size_of_val(body) as u32].into_iter().flat_map(u32::to_ne_bytes);
    header.chain(body.iter().flat_map(|word| word.to_ne_bytes())).collect()
}

fn descriptor(address: usize, length: usize, flags: u64, next: usize) -> [u8; 16] {
    let rest = length as u64 | flags << 32 | (next as u64) << 48;
    (address as u128 | u128::from(rest) << 64).to_le_bytes()
}

impl Qemu {
    /// Waits for the socket to be free of the last one, and starts the ring.
    pub fn boot(path: impl AsRef<Path>, memory_size: usize) -> Self {
        eventually("a vhost-user socket to serve", || Self::try_boot(path.as_ref(), memory_size))
    }

    fn try_boot(path: &Path, memory_size: usize) -> io::Result<Self> {
        let mut socket = UnixStream::connect(path)?;
        socket.set_read_timeout(Some(GIVE_UP))?;
        let memory = File::from(memfd_create("guest", MemfdFlags::CLOEXEC)?);
        memory.set_len(memory_size as u64)?;
        let (kick, call) = (eventfd(0, EventfdFlags::CLOEXEC)?, eventfd(0, EventfdFlags::CLOEXEC)?);
        socket.write_all(&message(GET_FEATURES, &[]))?;
        socket.read_exact(&mut [0; 20])?;
        socket.write_all(&message(SET_PROTOCOL_FEATURES, &[PROTOCOL_FEATURES]))?;
        // Its offset, size and flags take 12 bytes, and it asks for 12.
        socket.write_all(&message(GET_CONFIG, &[12 << 32, 0, 0]))?;
        socket.read_exact(&mut [0; 36])?;
        socket.write_all(&message(SET_FEATURES, &[FEATURES]))?;
        let mapping = MmapRegion::from_file(FileOffset::new(memory.try_clone()?, 0), memory_size).unwrap();
        let base = mapping.as_ptr() as u64;
        let table = message(SET_MEM_TABLE, &[1, 0, memory_size as u64, base, 0]);
        send_with(&socket, &table, memory.as_fd(), SendFlags::empty())?;
        socket.write_all(&message(SET_VRING_NUM, &[(RING_SIZE as u64) << 32]))?;
        socket.write_all(&message(
            SET_VRING_ADDR,
            &[0, base, base + USED as u64, base + AVAILABLE as u64, 0],
        ))?;
        send_with(&socket, &message(SET_VRING_CALL, &[0]), call.as_fd(), SendFlags::empty())?;
        send_with(&socket, &message(SET_VRING_KICK, &[0]), kick.as_fd(), SendFlags::empty())?;
        socket.write_all(&message(SET_VRING_ENABLE, &[1 << 32]))?;
        let qemu = Self { socket, memory, _mapping: mapping, call, kick, offered: 0 };
        qemu.await_obedience().map(|()| qemu)
    }

    pub fn await_obedience(&self) -> io::Result<()> {
        (&self.socket).write_all(&message(GET_FEATURES, &[]))?;
        (&self.socket).read_exact(&mut [0; 20])
    }

    pub fn put(&self, address: usize, bytes: &[u8]) {
        self.memory.write_all_at(bytes, address as u64).unwrap();
    }

    pub fn get<const N: usize>(&self, address: usize) -> [u8; N] {
        let mut bytes = [0; N];
        self.memory.read_exact_at(&mut bytes, address as u64).map(|()| bytes).unwrap()
    }

    /// Offers the same request, at the disk's start, `copies` times. Each buffer is an address and a length.
    pub fn offer(&mut self, kind: u64, buffers: &[(usize, usize)], copies: usize) {
        let access = if kind == READ { WRITABLE } else { 0 };
        let mut chain = vec![descriptor(HEADER, 16, NEXT, 1)];
        for &(address, length) in buffers {
            chain.push(descriptor(address, length, NEXT | access, chain.len() + 1));
        }
        chain.push(descriptor(STATUS, 1, WRITABLE, 0));
        self.put(CHAIN, chain.as_flattened());
        self.put(HEADER, &kind.to_le_bytes());
        self.put(STATUS, &[0xff]);
        for head in 0..copies {
            self.put(head * 16, &descriptor(CHAIN, size_of_val(&chain[..]), INDIRECT, 0));
            self.put(AVAILABLE + 4 + usize::from(self.offered) % RING_SIZE * 2, &(head as u16).to_le_bytes());
            self.offered += 1;
        }
        // A file's bytes aren't written atomically, so only the index's low byte may ever change.
        self.put(AVAILABLE + 2, &[u8::try_from(self.offered).unwrap()]);
        rustix::io::write(&self.kick, &1_u64.to_ne_bytes()).unwrap();
    }

    pub fn answered(&self) -> u16 {
        u16::from_le_bytes(self.get(USED + 2))
    }

    /// Offers it, and waits for every answer.
    #[track_caller]
    pub fn ask(&mut self, kind: u64, buffers: &[(usize, usize)], copies: usize) {
        let began = Instant::now();
        self.offer(kind, buffers, copies);
        until("a guest's requests to be answered", || self.answered(), |&answered| answered == self.offered);
        if self.get(STATUS) != [0] {
            assert_may_fail(began);
        }
    }
}
