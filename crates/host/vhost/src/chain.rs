//! Descriptor chains, which come from the guest and can't be trusted. Each descriptor is read once.
//!
//! virtio-queue's walker can't start from a remembered head, and ends a bad chain as if it were whole.

use smallvec::SmallVec;
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Bytes, GuestAddress, GuestMemoryBackend, GuestMemoryMmap};

use crate::memory::Memory;

const DESCRIPTOR_SIZE: u32 = 16;
const DESCRIPTORS_MAX: usize = 1024;
/// No machine has memory beyond this.
const ADDRESS_MAX: u64 = 1 << 56;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("a descriptor's index is outside its table")]
    BadIndex,
    #[error("the chain loops, or is too long")]
    Endless,
    #[error("an indirect table is nested, or has a bad length")]
    BadIndirect,
    #[error("a buffer for the device to read follows one for it to write")]
    OutOfOrder,
    #[error("an address is outside the guest's memory")]
    OutsideMemory,
    #[error("the buffers don't suit the request")]
    BadLength,
}

/// Stretches of guest memory, consumed as one run of bytes.
#[derive(Default)]
pub struct Buffers {
    parts: SmallVec<[(u64, u32); 3]>,
    next: usize,
    length: u64,
}

impl Buffers {
    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn push(&mut self, address: u64, length: u32) {
        if length > 0 {
            self.parts.push((address, length));
            self.length += u64::from(length);
        }
    }

    fn take_last_byte(&mut self) -> Option<GuestAddress> {
        let (address, length) = self.parts.pop()?;
        self.length -= u64::from(length);
        self.push(address, length - 1);
        address.checked_add(u64::from(length - 1)).map(GuestAddress)
    }

    /// Consumes up to `at_most` adjacent bytes.
    fn take(&mut self, at_most: usize) -> Result<(GuestAddress, usize), Malformed> {
        let (address, length) = self.parts.get_mut(self.next).ok_or(Malformed::BadLength)?;
        let (start, count) = (GuestAddress(*address), at_most.min(*length as usize));
        *address += count as u64;
        *length -= count as u32;
        self.length -= count as u64;
        self.next += usize::from(*length == 0);
        Ok((start, count))
    }

    pub fn read_array<const N: usize>(&mut self, memory: &Memory) -> Result<[u8; N], Malformed> {
        let (mut array, mut filled) = ([0; N], 0);
        while filled < N {
            let (address, count) = self.take(N - filled)?;
            memory
                .guest
                .read_slice(&mut array[filled..][..count], address)
                .map_err(|_| Malformed::OutsideMemory)?;
            filled += count;
        }
        Ok(array)
    }

    /// The stretches that hold `length` bytes, from `skip` on. It consumes nothing, since they may have to be sent again.
    pub fn stretches(
        &self,
        mut skip: usize,
        mut length: usize,
    ) -> impl Iterator<Item = (GuestAddress, usize)> {
        let within = move |&(address, size): &(u64, u32)| {
            let skipped = skip.min(size as usize);
            let count = length.min(size as usize - skipped);
            let is_past_the_end = length == 0;
            (skip, length) = (skip - skipped, length - count);
            (!is_past_the_end).then_some((GuestAddress(address + skipped as u64), count))
        };
        self.parts[self.next..].iter().map_while(within).filter(|&(_, count)| count > 0)
    }

    pub fn skip(&mut self, mut length: usize) {
        while length > 0 {
            length -= self.take(length).expect("no more is skipped than there is").1;
        }
    }

    pub fn write(&mut self, memory: &Memory, mut data: &[u8]) -> Result<(), Malformed> {
        while !data.is_empty() {
            let (address, count) = self.take(data.len())?;
            memory.write(address, &data[..count]).map_err(|_| Malformed::OutsideMemory)?;
            data = &data[count..];
        }
        Ok(())
    }
}

#[derive(Default)]
pub struct Chain {
    pub readable: Buffers,
    /// Without the status byte.
    pub writable: Buffers,
    /// Found even in a malformed chain if it can be, so that the guest hears of the error.
    pub status: Option<GuestAddress>,
    pub flaw: Option<Malformed>,
    /// It may be a sound request, whose status or table is in memory that the relay doesn't have.
    pub is_unanswerable: bool,
}

fn may_be_unshared(memory: &GuestMemoryMmap, address: GuestAddress) -> bool {
    address.0 < ADDRESS_MAX && !memory.address_in_range(address)
}

impl Chain {
    pub fn read(memory: &GuestMemoryMmap, table: GuestAddress, table_length: u16, head: u16) -> Self {
        let mut chain = Self::default();
        if let Err(flaw) = chain.walk(memory, table, table_length.into(), head) {
            chain.flaw = Some(flaw);
        }
        chain.status = chain.writable.take_last_byte();
        if chain.status.is_none() {
            chain.flaw.get_or_insert(Malformed::BadLength);
        }
        chain
    }

    fn walk(
        &mut self,
        memory: &GuestMemoryMmap,
        mut table: GuestAddress,
        mut table_length: u32,
        mut index: u16,
    ) -> Result<(), Malformed> {
        let mut indirect = false;
        for _ in 0..=DESCRIPTORS_MAX {
            if u32::from(index) >= table_length {
                return Err(Malformed::BadIndex);
            }
            let address = table.0.checked_add(u64::from(u32::from(index) * DESCRIPTOR_SIZE));
            let descriptor: Descriptor = address
                .and_then(|at| memory.read_obj(GuestAddress(at)).ok())
                .ok_or(Malformed::OutsideMemory)?;
            if descriptor.refers_to_indirect_table() {
                if indirect || descriptor.has_next() || !descriptor.len().is_multiple_of(DESCRIPTOR_SIZE) {
                    return Err(Malformed::BadIndirect);
                }
                (indirect, table, table_length, index) =
                    (true, descriptor.addr(), descriptor.len() / DESCRIPTOR_SIZE, 0);
                self.is_unanswerable = may_be_unshared(memory, table);
                continue;
            }
            if !memory.check_range(descriptor.addr(), descriptor.len() as usize) {
                self.flaw = Some(Malformed::OutsideMemory);
            } else if !descriptor.is_write_only() && self.writable.length > 0 {
                self.flaw = Some(Malformed::OutOfOrder);
            }
            let buffers = if descriptor.is_write_only() { &mut self.writable } else { &mut self.readable };
            buffers.push(descriptor.addr().0, descriptor.len());
            if !descriptor.has_next() {
                let is_status = descriptor.is_write_only() && self.readable.length > 0;
                self.is_unanswerable =
                    self.flaw.is_some() && is_status && may_be_unshared(memory, descriptor.addr());
                return Ok(());
            }
            index = descriptor.next();
        }
        Err(Malformed::Endless)
    }
}
