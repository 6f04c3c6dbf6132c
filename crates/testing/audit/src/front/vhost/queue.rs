//! A split virtqueue of block requests, from the driver's side.
//!
//! Each queue has a region of guest memory to itself: the three rings, and then a slot for each request
//! that may be in flight. The memory is sparse, so a slot costs only what has been put in it.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::fence;

use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vm_memory::{Bytes, FileOffset, MmapRegion, VolatileMemory};

use crate::front::{Answer, UNFILLED, invalid};
use crate::history::{Id, Kind, Op};
use crate::sector::{Pattern, SECTOR};

pub const ENTRIES: u16 = 1024;
/// The header, the data in up to two pieces, and the status.
const CHAIN: u16 = 4;
pub const SLOTS: u16 = ENTRIES / CHAIN;

// Within a region, whose first bytes are the descriptor table.
pub const AVAILABLE: u64 = 16 << 10;
pub const USED: u64 = 20 << 10;
const USED_EVENT: u64 = AVAILABLE + 4 + 2 * ENTRIES as u64;
const AVAILABLE_EVENT: u64 = USED + 4 + 8 * ENTRIES as u64;
const FIRST_SLOT: u64 = 32 << 10;
const SLOT_BYTES: u64 = 5 << 20;
pub const REGION_BYTES: u64 = FIRST_SLOT + SLOTS as u64 * SLOT_BYTES;

// Within a slot, whose first bytes are the request's header.
const STATUS: u64 = 16;
const INDIRECT_TABLE: u64 = 64;
const DATA: u64 = 4096;

const NEXT: u16 = 1;
const DEVICE_WRITES: u16 = 2;
const INDIRECT: u16 = 4;
const NO_NOTIFY: u16 = 1;
const NO_STATUS: u8 = 0xff;
const MAY_UNMAP: u32 = 1;

/// The choices that virtio leaves to a driver.
#[derive(Clone, Copy)]
pub struct Dialect {
    pub indirect: bool,
    pub event_index: bool,
}

pub struct Queue {
    pub file: File,
    /// The region's address in the guest.
    pub base: u64,
    pub kick: OwnedFd,
    memory: MmapRegion,
    dialect: Dialect,
    /// By slot: the request, and how many bytes it reads.
    in_flight: Vec<Option<(Id, usize)>>,
    offered: u16,
    reaped: u16,
}

/// As QEMU makes it.
pub fn sealed_memory(name: &str, size: u64) -> io::Result<File> {
    let file = File::from(memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.set_len(size)?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(file)
}

impl Queue {
    pub fn new(base: u64, dialect: Dialect) -> io::Result<Queue> {
        let file = sealed_memory("guest", REGION_BYTES)?;
        let memory = MmapRegion::from_file(FileOffset::new(file.try_clone()?, 0), REGION_BYTES as usize)
            .map_err(io::Error::other)?;
        let kick = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let in_flight = vec![None; SLOTS.into()];
        Ok(Queue { file, base, kick, memory, dialect, in_flight, offered: 0, reaped: 0 })
    }

    /// Where this process has the region.
    pub fn host_address(&self) -> u64 {
        self.memory.as_ptr() as u64
    }

    /// Returns false if the queue is full.
    pub fn offer(&mut self, id: Id, op: Op, pattern: Pattern) -> bool {
        let Some(slot) = self.in_flight.iter().position(Option::is_none) else { return false };
        let (at, head) = (slot_start(slot), slot as u16 * CHAIN);
        let (header, data) = encode(id, op, pattern);
        assert!(DATA + data.len() as u64 <= SLOT_BYTES, "no workload makes a request that large");
        self.put(at, &header);
        self.put(at + STATUS, &[NO_STATUS]);
        self.put(at + DATA, &data);
        let reads = op.kind == Kind::Read;
        self.in_flight[slot] = Some((id, if reads { data.len() } else { 0 }));

        let direction = if reads { DEVICE_WRITES } else { 0 };
        let split = id as usize % (data.len() / SECTOR).max(1) * SECTOR;
        let mut buffers = vec![
            (at, header.len(), 0),
            (at + DATA, split, direction),
            (at + DATA + split as u64, data.len() - split, direction),
            (at + STATUS, 1, DEVICE_WRITES),
        ];
        buffers.retain(|(_, length, _)| *length > 0);
        if self.dialect.indirect {
            self.chain(at + INDIRECT_TABLE, 0, &buffers);
            self.chain(0, head, &[(at + INDIRECT_TABLE, 16 * buffers.len(), INDIRECT)]);
        } else {
            self.chain(0, head, &buffers);
        }
        self.publish(head);
        true
    }

    /// Those whose answers haven't been reaped.
    pub fn in_flight(&self) -> impl Iterator<Item = Id> {
        self.in_flight.iter().flatten().map(|&(id, _)| id)
    }

    fn chain(&self, table: u64, first: u16, buffers: &[(u64, usize, u16)]) {
        let last = first + buffers.len() as u16 - 1;
        for (index, &(at, length, flags)) in (first..).zip(buffers) {
            let flags = if index == last { flags } else { flags | NEXT };
            let fields: [&[u8]; 4] = [
                &(self.base + at).to_le_bytes(),
                &(length as u32).to_le_bytes(),
                &flags.to_le_bytes(),
                &(index + 1).to_le_bytes(),
            ];
            self.put(table + 16 * u64::from(index), &fields.concat());
        }
    }

    /// Kicks only if the device has asked for it, so that a wake-up which it loses shows as a stall.
    fn publish(&mut self, head: u16) {
        let position = self.offered;
        self.offered = position.wrapping_add(1);
        self.store(AVAILABLE + 4 + 2 * u64::from(position % ENTRIES), head);
        self.store(AVAILABLE + 2, self.offered);
        let wanted = if self.dialect.event_index {
            self.load(AVAILABLE_EVENT) == position
        } else {
            self.load(USED) & NO_NOTIFY == 0
        };
        if wanted {
            self.notify();
        }
    }

    pub fn notify(&self) {
        rustix::io::write(&self.kick, &1u64.to_ne_bytes()).expect("an eventfd takes 2^64 kicks");
    }

    pub fn used_index(&self) -> u16 {
        self.load(USED + 2)
    }

    /// The next answer. With none, the device has been asked to call when there is one.
    pub fn reap(&mut self) -> io::Result<Option<Answer>> {
        self.store(USED_EVENT, self.reaped);
        if self.used_index() == self.reaped {
            return Ok(None);
        }
        let head = self.load(USED + 4 + 8 * u64::from(self.reaped % ENTRIES));
        self.reaped = self.reaped.wrapping_add(1);
        let slot = usize::from(head / CHAIN);
        let asked =
            self.in_flight.get_mut(slot).filter(|_| head.is_multiple_of(CHAIN)).and_then(Option::take);
        let (id, length) = asked.ok_or_else(|| invalid("an answer to no request"))?;
        match self.get(slot_start(slot) + STATUS, 1)[0] {
            NO_STATUS => Err(invalid("an answer with no status")),
            status => {
                Ok(Some(Answer { id, error: status.into(), data: self.get(slot_start(slot) + DATA, length) }))
            }
        }
    }

    fn put(&self, at: u64, bytes: &[u8]) {
        self.memory.as_volatile_slice().write_slice(bytes, at as usize).expect("it is within the region");
    }

    fn get(&self, at: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.memory.as_volatile_slice().read_slice(&mut bytes, at as usize).expect("it is within the region");
        bytes
    }

    fn store(&self, at: u64, value: u16) {
        self.memory.as_volatile_slice().store(value.to_le(), at as usize, SeqCst).expect("it is aligned");
        fence(SeqCst);
    }

    fn load(&self, at: u64) -> u16 {
        u16::from_le(self.memory.as_volatile_slice().load(at as usize, SeqCst).expect("it is aligned"))
    }
}

fn slot_start(slot: usize) -> u64 {
    FIRST_SLOT + slot as u64 * SLOT_BYTES
}

/// A request's header, and what its data buffer starts out as.
fn encode(id: Id, op: Op, pattern: Pattern) -> (Vec<u8>, Vec<u8>) {
    let first = u64::from(op.first);
    let range =
        |flags: u32| [&first.to_le_bytes()[..], &op.count.to_le_bytes(), &flags.to_le_bytes()].concat();
    let buffer = || vec![UNFILLED; op.count as usize * SECTOR];
    let (kind, sector, mut data): (u64, u64, _) = match op.kind {
        Kind::Read => (0, first, buffer()),
        Kind::Write => (1, first, buffer()),
        Kind::Flush => (4, 0, Vec::new()),
        Kind::Trim => (11, 0, range(0)),
        Kind::WriteZeroes => (13, 0, range(id & MAY_UNMAP)),
    };
    if op.kind == Kind::Write {
        pattern.fill(id, op.first, &mut data);
    }
    ([kind.to_le_bytes(), sector.to_le_bytes()].concat(), data)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sector::Value;

    const PATTERN: Pattern = Pattern { salt: 1 };

    fn queue(event_index: bool) -> Queue {
        Queue::new(0, Dialect { indirect: false, event_index }).unwrap()
    }

    /// Does what a device would, but for filling in the data.
    fn answer(queue: &Queue, slot: u16, status: u8) {
        let index = queue.used_index();
        queue.put(slot_start(slot.into()) + STATUS, &[status]);
        queue.store(USED + 4 + 8 * u64::from(index), slot * CHAIN);
        queue.store(USED + 2, index + 1);
    }

    fn kicked(queue: &Queue) -> bool {
        rustix::io::read(&queue.kick, &mut [0; 8]).is_ok()
    }

    #[test]
    fn answers_come_in_any_order_and_an_unfilled_read_is_garbage() {
        let mut queue = queue(false);
        assert!(queue.offer(7, Op::read(0, 2), PATTERN) && queue.offer(8, Op::FLUSH, PATTERN));
        assert!(queue.reap().unwrap().is_none());
        answer(&queue, 1, 1);
        answer(&queue, 0, 0);
        let (flush, read) = (queue.reap().unwrap().unwrap(), queue.reap().unwrap().unwrap());
        assert_eq!((flush.id, flush.error, read.id, read.error), (8, 1, 7, 0));
        assert_eq!(PATTERN.recognise(0, &read.data), [(2, Value::Garbage)]);
    }

    #[test]
    fn a_second_answer_or_one_with_no_status_breaks_the_protocol() {
        let mut queue = queue(false);
        queue.offer(7, Op::FLUSH, PATTERN);
        answer(&queue, 0, 0);
        answer(&queue, 0, 0);
        assert!(queue.reap().is_ok());
        assert!(queue.reap().is_err());
        queue.offer(8, Op::FLUSH, PATTERN);
        answer(&queue, 0, NO_STATUS);
        assert!(queue.reap().is_err());
    }

    #[test]
    fn the_device_is_kicked_only_when_it_has_asked() {
        let mut queue = queue(true);
        queue.store(AVAILABLE_EVENT, 1);
        let kicks = [1, 2, 3].map(|id| queue.offer(id, Op::FLUSH, PATTERN) && kicked(&queue));
        assert_eq!(kicks, [false, true, false]);
    }
}
