//! One virtqueue: takes chains from the guest, gives them back, and signals both ways.

use std::collections::BTreeSet;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering;

use virtio_queue::{Queue, QueueOwnedT, QueueT};
use vm_memory::{Bytes, GuestAddress};

use crate::Fault;
use crate::chain::Chain;
use crate::config::QUEUE_SIZE_MAX;
use crate::memory::Memory;
use crate::stamp::Stamp;

/// No answer has this head.
const STAMP_HEAD: u32 = u32::MAX;

pub struct Ring {
    pub queue: Queue,
    pub enabled: bool,
    /// Set from start to stop. It is never read: each write to it is a new edge anyway, and that saves a system call.
    pub kick: Option<OwnedFd>,
    /// Where the log of pages has the used ring, if that isn't at its own address.
    pub log_address: Option<GuestAddress>,
    /// It has stopped while other rings run, which may yet write.
    pub awaits_stamp: bool,
    call: Option<OwnedFd>,
    running: usize,
    /// There are answers that the guest hasn't been told of.
    untold: bool,
    /// The guest corrupted it, and must reset the device.
    broken: bool,
}

impl Ring {
    pub fn new() -> Self {
        Self {
            queue: Queue::new(QUEUE_SIZE_MAX).expect("the size is a power of two"),
            enabled: false,
            kick: None,
            log_address: None,
            awaits_stamp: false,
            call: None,
            running: 0,
            untold: false,
            broken: false,
        }
    }

    pub fn is_started(&self) -> bool {
        self.queue.ready()
    }

    pub fn is_idle(&self) -> bool {
        self.running == 0
    }

    /// Whether a request has been answered on it, here or on another host, since the device was reset.
    pub fn has_been_used(&self, memory: &Memory) -> bool {
        // The index wraps round to zero, but an entry always has the length of a status byte at least.
        self.queue.next_used() != 0 || self.used_entry(memory, 0) != [0; 2]
    }

    /// A third of it goes in a field that asks for kicks, which is set again once the ring is served.
    /// The rest goes where the next answer will, unless the guest may have yet to read what is there.
    pub fn stamp(&self, memory: &Memory, stamp: Stamp) {
        let (next, size) = (self.queue.next_used(), self.queue.size());
        let [head, length] = self.used_entry(memory, next);
        // A guest reads answers in order, and doesn't use a head again until it has read that one's.
        let is_any_head_reused = || {
            let mut heads = BTreeSet::new();
            !(0..size).all(|index| heads.insert(self.used_entry(memory, index)[0]))
        };
        // Without EVENT_IDX a driver leaves that field blank. But SeaBIOS's largest ring lacks it, and has other data there.
        let has_field = self.queue.event_idx_enabled() || self.half_word(memory, self.event_address()) == 0;
        let address = if has_field { self.event_address() } else { self.flags_address() };
        // These fail only for a ring outside the guest's memory, which has no answers.
        let _ = memory.guest.write_obj(stamp.short.to_le(), address);
        if let Some(long) = stamp.long
            && (length == 0 || head >= size.into() || is_any_head_reused())
        {
            let _ = memory.guest.write_obj([STAMP_HEAD, long].map(u32::to_le), self.used_entry_address(next));
        }
        self.mark_used_ring(memory);
    }

    /// For a ring that has just started. One that is in use and was never stamped gives what fits no disk.
    pub fn take_stamp(&self, memory: &Memory) -> Option<Stamp> {
        let [head, long] = self.used_entry(memory, self.queue.next_used());
        let long = (head == STAMP_HEAD).then_some(long);
        if long.is_none() && self.queue.next_used() == 0 {
            return None;
        }
        let has_events = self.queue.event_idx_enabled();
        let is_in_flags = !has_events && self.half_word(memory, self.flags_address()) != 0;
        let address = if is_in_flags { self.flags_address() } else { self.event_address() };
        let short = self.half_word(memory, address);
        if !has_events {
            let _ = memory.guest.write_obj(0_u16, address);
        }
        Some(Stamp { short, long })
    }

    fn half_word(&self, memory: &Memory, address: GuestAddress) -> u16 {
        memory.guest.read_obj::<u16>(address).map_or(0, u16::from_le)
    }

    fn flags_address(&self) -> GuestAddress {
        GuestAddress(self.queue.used_ring())
    }

    /// Of `avail_event`, which follows the entries.
    fn event_address(&self) -> GuestAddress {
        GuestAddress(self.queue.used_ring().wrapping_add(4 + 8 * u64::from(self.queue.size())))
    }

    /// A head and a length.
    fn used_entry(&self, memory: &Memory, index: u16) -> [u32; 2] {
        memory
            .guest
            .read_obj::<[u32; 2]>(self.used_entry_address(index))
            .unwrap_or_default()
            .map(u32::from_le)
    }

    fn used_entry_address(&self, index: u16) -> GuestAddress {
        GuestAddress(self.queue.used_ring().wrapping_add(4 + 8 * u64::from(index % self.queue.size())))
    }

    pub fn start(&mut self, memory: &Memory, event_index: bool) -> Result<(), Fault> {
        self.queue.set_ready(true);
        self.queue.set_event_idx(event_index);
        self.broken = !self.queue.is_valid(&memory.guest);
        let used_index = self.queue.used_idx(&memory.guest, Ordering::Acquire);
        let used_index = used_index.map_err(|_| Fault::Protocol("a ring is outside the guest's memory"))?.0;
        self.queue.set_next_used(used_index);
        self.interrupt();
        Ok(())
    }

    /// Returns where to carry on from.
    pub fn stop(&mut self) -> u16 {
        assert!(self.is_idle(), "a ring is drained before it stops");
        self.awaits_stamp |= self.is_started();
        self.queue.set_ready(false);
        self.queue.next_avail()
    }

    pub fn set_call(&mut self, call: Option<OwnedFd>) {
        self.call = call;
        // Answers may have been signalled on the old one, which nobody hears any more.
        if self.is_started() {
            self.interrupt();
        }
    }

    /// A head and its chain. Once this returns nothing, the guest will kick for its next request.
    pub fn take(&mut self, memory: &Memory) -> Option<(u16, Chain)> {
        if !self.is_started() || !self.enabled || self.broken {
            return None;
        }
        let head = self.next_head(memory).inspect_err(|_| self.broken = true).ok()??;
        self.running += 1;
        Some((
            head,
            Chain::read(&memory.guest, GuestAddress(self.queue.desc_table()), self.queue.size(), head),
        ))
    }

    /// Undoes the last [`Self::take`].
    pub fn put_back(&mut self) {
        self.running -= 1;
        self.queue.go_to_previous_position();
    }

    /// Nothing more is taken until it starts again.
    pub fn halt(&mut self) {
        self.broken = true;
    }

    pub fn is_halted(&self) -> bool {
        self.broken
    }

    fn next_head(&mut self, memory: &Memory) -> Result<Option<u16>, virtio_queue::Error> {
        let mut chain = self.queue.iter(&memory.guest)?.next();
        if chain.is_none() {
            let raced = self.queue.enable_notification(&memory.guest)?;
            self.mark_used_ring(memory);
            if raced {
                chain = self.queue.iter(&memory.guest)?.next();
            }
        }
        match chain.map(|chain| chain.head_index()) {
            Some(head) if head >= self.queue.size() => Err(virtio_queue::Error::InvalidDescriptorIndex),
            head => Ok(head),
        }
    }

    /// Says whether it is the first answer since [`Self::tell_guest`].
    pub fn answer(&mut self, memory: &Memory, head: u16, written: u32) -> bool {
        self.running -= 1;
        self.broken |= self.queue.add_used(&memory.guest, head, written).is_err();
        !std::mem::replace(&mut self.untold, true)
    }

    /// One interrupt at most, for all the answers since the last call.
    pub fn tell_guest(&mut self, memory: &Memory) {
        self.untold = false;
        self.mark_used_ring(memory);
        if self.queue.needs_notification(&memory.guest).unwrap_or(true) {
            self.interrupt();
        }
    }

    fn mark_used_ring(&self, memory: &Memory) {
        // Three 16-bit fields, and two 32-bit ones for each entry.
        let length = 6 + 8 * u64::from(self.queue.size());
        memory.mark_written(self.log_address.unwrap_or(GuestAddress(self.queue.used_ring())), length);
    }

    fn interrupt(&self) {
        // It fails only if the counter is full, and so an interrupt is pending, or if QEMU gave no eventfd.
        let _ = self.call.as_ref().map(|call| rustix::io::write(call, &1_u64.to_ne_bytes()));
    }
}
