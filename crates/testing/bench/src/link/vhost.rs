//! A vhost-user-blk connection: this plays both QEMU and the guest's driver, with one split virtqueue.
//!
//! As Linux does, it suppresses needless kicks and interrupts with event indices. Each cookie has three
//! descriptors and a buffer of its own, which takes memory only as far as it has been used.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{Ordering, fence};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vhost::vhost_user::message::{
    VhostUserConfigFlags, VhostUserInflight, VhostUserProtocolFeatures as Protocol, VhostUserVirtioFeatures,
};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE};
use vm_memory::{Bytes, FileOffset, MmapRegion, VolatileMemory};
use vmm_sys_util::eventfd::{EFD_CLOEXEC, EFD_NONBLOCK, EventFd};

use super::{Awaited, Command, Device, Part, UNASKED, Unsent, make_data};
use crate::Fault;
use crate::block::SECTOR_SIZE;

const RING_SIZE: usize = 1024;
/// The header, the data and the status.
const DESCRIPTORS_PER_REQUEST: usize = 3;
const REQUESTS_MAX: usize = RING_SIZE / DESCRIPTORS_PER_REQUEST;
/// No recorded request is longer.
const BUFFER_SIZE: usize = 4 << 20;
/// Of a descriptor, a request's header, and a range to discard.
const RECORD_SIZE: usize = 16;

// Where things are in the guest's memory.
const DESCRIPTORS: usize = 0;
const AVAILABLE_INDEX: usize = 0x4002;
const AVAILABLE_ENTRIES: usize = AVAILABLE_INDEX + 2;
const USED_EVENT: usize = AVAILABLE_ENTRIES + 2 * RING_SIZE;
const USED_INDEX: usize = 0x5002;
const USED_ENTRIES: usize = USED_INDEX + 2;
const AVAILABLE_EVENT: usize = USED_ENTRIES + 8 * RING_SIZE;
const HEADERS: usize = 0x8000;
const STATUSES: usize = 0xa000;
const BUFFERS: usize = 0x10_000;
const MEMORY_SIZE: usize = BUFFERS + REQUESTS_MAX * BUFFER_SIZE;
const IN_BOUNDS: &str = "the layout fits the memory";

const NEEDED_FEATURES: u64 = 1 << VIRTIO_F_VERSION_1
    | 1 << VIRTIO_RING_F_EVENT_IDX
    | 1 << VIRTIO_BLK_F_FLUSH
    | VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits();
const DISCARD: u64 = 1 << VIRTIO_BLK_F_DISCARD;

pub struct Ring {
    /// The device lives for as long as this is open.
    _control: Frontend,
    memory: MmapRegion,
    kick: EventFd,
    interrupt: OwnedFd,
    awaited: Awaited,
    offered: u16,
    /// The used index as last received, and how far those answers have been gone through.
    used: u16,
    seen: u16,
    /// The cookie of the answer that is being gone through, and which of its blocks are left.
    arriving: Option<(usize, std::ops::Range<usize>)>,
    block: Vec<u8>,
}

impl Ring {
    pub fn connect(path: &Path, patience: Duration) -> Result<(Self, Device), Fault> {
        let stream = UnixStream::connect(path)?;
        // The library retries a read that times out, but not one whose socket has been shut down.
        let (watched, (_set_up, outcome)) = (stream.try_clone()?, channel::<()>());
        std::thread::spawn(move || {
            if outcome.recv_timeout(patience) == Err(RecvTimeoutError::Timeout) {
                let _ = watched.shutdown(std::net::Shutdown::Both);
            }
        });

        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(memfd_create("guest", flags).map_err(std::io::Error::from)?);
        file.set_len(MEMORY_SIZE as u64)?;
        fcntl_add_seals(&file, SealFlags::SHRINK).map_err(std::io::Error::from)?;
        let memory = MmapRegion::from_file(FileOffset::new(file.try_clone()?, 0), MEMORY_SIZE);
        let memory = memory.map_err(std::io::Error::other)?;
        let (kick, call) =
            (EventFd::new(EFD_NONBLOCK | EFD_CLOEXEC)?, EventFd::new(EFD_NONBLOCK | EFD_CLOEXEC)?);
        let mut control = Frontend::from_stream(stream, 1);
        let device = set_up(&mut control, (&file, memory.as_ptr() as u64), &kick, &call)?;
        // SAFETY: `call` owns the descriptor, and outlives this borrow.
        let interrupt = unsafe { BorrowedFd::borrow_raw(call.as_raw_fd()) }.try_clone_to_owned()?;
        let (awaited, offered, used, seen, arriving, block) = Default::default();
        let ring = Self {
            _control: control,
            memory,
            kick,
            interrupt,
            awaited,
            offered,
            used,
            seen,
            arriving,
            block,
        };
        Ok((ring, device))
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.interrupt.as_fd()
    }

    pub fn send(
        &mut self,
        unsent: &mut Unsent,
        block_size: usize,
        scratch: &mut Vec<u8>,
    ) -> Result<(), Fault> {
        while let Some((cookie, command)) = unsent.pop_front() {
            if cookie >= REQUESTS_MAX {
                return Err(Fault::TooDeep(REQUESTS_MAX));
            }
            self.awaited.insert(cookie, &command);
            self.describe(cookie, command, block_size, scratch);
            self.offer(cookie)?;
        }
        Ok(())
    }

    /// Fills in the cookie's header, buffer and descriptors.
    fn describe(&self, cookie: usize, command: Command, block_size: usize, data: &mut Vec<u8>) {
        let sector_of = |block: u64| block * (block_size / SECTOR_SIZE) as u64;
        data.clear();
        let (kind, sector, read_length) = match command {
            Command::Read(blocks) => {
                (VIRTIO_BLK_T_IN, sector_of(blocks.start), (blocks.end - blocks.start) as usize * block_size)
            }
            Command::Write { blocks, stamp, fua } => {
                assert!(!fua, "virtio-blk has no FUA");
                make_data(blocks.clone(), stamp, block_size, data);
                (VIRTIO_BLK_T_OUT, sector_of(blocks.start), 0)
            }
            Command::Trim(blocks) => {
                // The count has 32 bits, and flags of zero follow it.
                data.extend(
                    [blocks.start, blocks.end - blocks.start].map(sector_of).map(u64::to_le_bytes).concat(),
                );
                (VIRTIO_BLK_T_DISCARD, 0, 0)
            }
            Command::Flush => (VIRTIO_BLK_T_FLUSH, 0, 0),
        };
        let (header, buffer, status) = (HEADERS + cookie * RECORD_SIZE, buffer_of(cookie), STATUSES + cookie);
        let length = data.len() + read_length;
        assert!(length <= BUFFER_SIZE, "no load has so long a request");
        self.put(header, [u64::from(kind), sector].map(u64::to_le_bytes).as_flattened());
        self.put(buffer, data);
        self.put(status, &[VIRTIO_BLK_S_IOERR as u8]);

        let head = cookie * DESCRIPTORS_PER_REQUEST;
        let access = if read_length > 0 { VRING_DESC_F_WRITE } else { 0 };
        let after_header = if length > 0 { head + 1 } else { head + 2 };
        self.put_descriptor(head, header, RECORD_SIZE, VRING_DESC_F_NEXT, after_header);
        self.put_descriptor(head + 1, buffer, length, VRING_DESC_F_NEXT | access, head + 2);
        self.put_descriptor(head + 2, status, 1, VRING_DESC_F_WRITE, 0);
    }

    /// Each request is offered by itself, so that the server needn't wait while the next one's data is made.
    fn offer(&mut self, cookie: usize) -> Result<(), Fault> {
        let (place, head) = (self.offered, (cookie * DESCRIPTORS_PER_REQUEST) as u16);
        self.put(AVAILABLE_ENTRIES + usize::from(place) % RING_SIZE * 2, &head.to_le_bytes());
        self.offered = place.wrapping_add(1);
        self.publish(AVAILABLE_INDEX, self.offered);
        if self.index(AVAILABLE_EVENT) == place {
            self.kick.write(1)?;
        }
        Ok(())
    }

    pub fn receive(&mut self) -> Result<(), Fault> {
        match rustix::io::read(&self.interrupt, &mut [0; 8]) {
            Ok(_) | Err(rustix::io::Errno::AGAIN) => {}
            Err(errno) => return Err(Fault::Io(errno.into())),
        }
        // An answer that came before the server saw the new event index would bring no interrupt.
        while self.index(USED_INDEX) != self.used {
            self.used = self.index(USED_INDEX);
            self.publish(USED_EVENT, self.used);
        }
        Ok(())
    }

    pub fn next_part(&mut self, block_size: usize) -> Result<Option<Part<'_>>, Fault> {
        if self.arriving.is_none() && self.seen != self.used {
            let cookie = self.take_answer()?;
            self.arriving = Some((cookie, 0..self.awaited.remove(cookie)? as usize));
        }
        let Some((cookie, blocks_left)) = &mut self.arriving else { return Ok(None) };
        let cookie = *cookie;
        let Some(index) = blocks_left.next() else {
            self.arriving = None;
            return Ok(Some(Part::End { cookie }));
        };
        self.block.resize(block_size, 0);
        let address = buffer_of(cookie) + index * block_size;
        self.memory.as_volatile_slice().read_slice(&mut self.block, address).expect(IN_BOUNDS);
        // Or an answer that brought no data could pass for the last one that did.
        self.put(address, &u64::MAX.to_le_bytes());
        Ok(Some(Part::Block { cookie, data: self.block.as_slice().into() }))
    }

    /// Returns the cookie of the next answer, if that is a success.
    fn take_answer(&mut self) -> Result<usize, Fault> {
        let memory = self.memory.as_volatile_slice();
        let entry = USED_ENTRIES + usize::from(self.seen) % RING_SIZE * 8;
        self.seen = self.seen.wrapping_add(1);
        let head = u32::from_le(memory.read_obj(entry).expect(IN_BOUNDS)) as usize;
        let cookie = head / DESCRIPTORS_PER_REQUEST;
        if !head.is_multiple_of(DESCRIPTORS_PER_REQUEST) || cookie >= REQUESTS_MAX {
            return Err(UNASKED);
        }
        match memory.read_obj::<u8>(STATUSES + cookie).expect(IN_BOUNDS).into() {
            VIRTIO_BLK_S_OK => Ok(cookie),
            status => Err(Fault::VirtioFailed(status)),
        }
    }

    fn put(&self, address: usize, bytes: &[u8]) {
        self.memory.as_volatile_slice().write_slice(bytes, address).expect(IN_BOUNDS);
    }

    fn put_descriptor(&self, index: usize, address: usize, length: usize, flags: u32, next: usize) {
        let words = [address as u64, length as u64 | u64::from(flags) << 32 | (next as u64) << 48];
        self.put(DESCRIPTORS + index * RECORD_SIZE, words.map(u64::to_le_bytes).as_flattened());
    }

    fn index(&self, address: usize) -> u16 {
        u16::from_le(self.memory.as_volatile_slice().load(address, Ordering::Acquire).expect(IN_BOUNDS))
    }

    /// Each side stores its index and then loads the other's, so one of them must see the other's store.
    fn publish(&self, address: usize, index: u16) {
        self.memory.as_volatile_slice().store(index.to_le(), address, Ordering::Release).expect(IN_BOUNDS);
        fence(Ordering::SeqCst);
    }
}

fn buffer_of(cookie: usize) -> usize {
    BUFFERS + cookie * BUFFER_SIZE
}

/// What QEMU says to a back end, up to starting the ring. The memory comes with where it is mapped, which a relay checks.
fn set_up(
    control: &mut Frontend,
    (memory, host_base): (&File, u64),
    kick: &EventFd,
    call: &EventFd,
) -> Result<Device, Fault> {
    let features = control.get_features()? & (NEEDED_FEATURES | DISCARD);
    if features & NEEDED_FEATURES != NEEDED_FEATURES {
        return Err(Fault::Protocol("it lacks a feature that the benchmark needs"));
    }
    let protocol = control.get_protocol_features()? & (Protocol::CONFIG | Protocol::INFLIGHT_SHMFD);
    control.set_protocol_features(protocol)?;
    control.set_owner()?;
    let (_, capacity) = control.get_config(0, 8, VhostUserConfigFlags::empty(), &[0; 8])?;
    let sectors = capacity.try_into().map_err(|_| Fault::Protocol("a configuration of the wrong size"))?;
    // Keeping these records is part of what a request costs the server.
    if protocol.contains(Protocol::INFLIGHT_SHMFD) {
        let (shape, records) = control.get_inflight_fd(&VhostUserInflight::new(0, 0, 1, RING_SIZE as u16))?;
        control.set_inflight_fd(&shape, records.as_raw_fd())?;
    }
    control.set_features(features)?;
    control.set_mem_table(&[VhostUserMemoryRegionInfo {
        guest_phys_addr: 0,
        memory_size: MEMORY_SIZE as u64,
        userspace_addr: host_base,
        mmap_offset: 0,
        mmap_handle: memory.as_raw_fd(),
    }])?;
    control.set_vring_num(0, RING_SIZE as u16)?;
    control.set_vring_base(0, 0)?;
    // Each ring's flags come before its index.
    let addresses = VringConfigData {
        queue_max_size: RING_SIZE as u16,
        queue_size: RING_SIZE as u16,
        desc_table_addr: host_base + DESCRIPTORS as u64,
        avail_ring_addr: host_base + AVAILABLE_INDEX as u64 - 2,
        used_ring_addr: host_base + USED_INDEX as u64 - 2,
        ..VringConfigData::default()
    };
    control.set_vring_addr(0, &addresses)?;
    control.set_vring_call(0, call)?;
    control.set_vring_kick(0, kick)?;
    control.set_vring_enable(0, true)?;
    // None of those is answered, so this waits until they have been obeyed.
    control.get_features()?;
    let size = u64::from_le_bytes(sectors) * SECTOR_SIZE as u64;
    Ok(Device { size, has_fua: false, has_trim: features & DISCARD != 0 })
}
