//! One virtqueue: takes chains from the guest, gives them back, and signals both ways.

use std::collections::{BTreeSet, VecDeque};
use std::fs::File;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use tokio::io::unix::AsyncFd;
use tokio::time::Instant;
use tracing::warn;
use virtio_queue::{Queue, QueueOwnedT, QueueT};
use vm_memory::{Bytes, GuestAddress};

use crate::chain::Chain;
use crate::config::QUEUE_SIZE_MAX;
use crate::inflight::Record;
use crate::interrupt::Interrupt;
use crate::memory::Memory;
use crate::queued::Queued;
use crate::{Hangup, watch};

pub struct Ring {
    pub queue: Queue,
    pub enabled: bool,
    /// Set from start to stop.
    kick: Option<AsyncFd<File>>,
    call: Option<Interrupt>,
    record: Option<Record>,
    /// Heads that an earlier life took and didn't answer.
    inherited: VecDeque<u16>,
    queued: Queued,
    running: usize,
    /// There are answers that the guest hasn't been told of.
    untold: bool,
    /// The guest corrupted it, and must reset the device.
    broken: bool,
}

/// A request that has been taken from a ring.
pub struct Taken {
    pub head: u16,
    pub chain: Chain,
    /// Unset if it never had to wait there for long.
    pub queued_since: Option<Instant>,
}

impl Ring {
    pub fn new() -> Self {
        Self {
            queue: Queue::new(QUEUE_SIZE_MAX).expect("the size is a power of two"),
            // QEMU before 7.2 never enables a block device's rings.
            enabled: true,
            kick: None,
            call: None,
            record: None,
            inherited: VecDeque::new(),
            queued: Queued::default(),
            running: 0,
            untold: false,
            broken: false,
        }
    }

    pub fn is_started(&self) -> bool {
        self.queue.ready()
    }

    pub fn is_idle(&self) -> bool {
        self.running == 0 && self.inherited.is_empty()
    }

    /// Whether a request has been answered on it, here or on another host, since the device was reset.
    pub fn has_been_used(&self, memory: &Memory) -> bool {
        // The index wraps round to zero, but an entry always has the length of a status byte at least.
        self.is_started() && (self.queue.next_used() != 0 || self.used_entry(memory, 0) != [0; 2])
    }

    /// Of how far it has got, and of its [stamp](Self::stamp). A device's is the sum of its rings'.
    pub fn digest(&self, memory: &Memory, index: usize) -> u64 {
        if !self.has_been_used(memory) {
            return 0;
        }
        let next = self.queue.next_used();
        let event = memory.guest.read_obj::<u16>(self.event_address()).map_or(0, u16::from_le);
        let words =
            [index as u32, next.into(), event.into()].into_iter().chain(self.used_entry(memory, next));
        // FNV-1a, which is the same in every release.
        let step = |hash: u64, byte: u8| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
        words.flat_map(u32::to_le_bytes).fold(0xcbf2_9ce4_8422_2325, step)
    }

    /// Puts `nonce` where the next answer will go, unless the guest may have yet to read what is there. Failing that,
    /// half of it goes in the field that asks for the next kick, which is set again once the ring is served.
    pub fn stamp(&self, memory: &Memory, nonce: u32) {
        let (next, size) = (self.queue.next_used(), self.queue.size());
        let [head, length] = self.used_entry(memory, next);
        // A guest reads answers in order, and doesn't use a head again until it has read that one's.
        let is_any_head_reused = || {
            let mut heads = BTreeSet::new();
            !(0..size).all(|index| heads.insert(self.used_entry(memory, index)[0]))
        };
        if self.broken {
            return;
        }
        // It fails only for a ring outside the guest's memory, which has no answers.
        let _ = if length == 0 || head >= size.into() || is_any_head_reused() {
            let entry = [u32::MAX, nonce].map(u32::to_le_bytes);
            memory.write(self.used_entry_address(next), entry.as_flattened())
        } else {
            memory.write(self.event_address(), &(nonce as u16).to_le_bytes())
        };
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

    pub fn start(
        &mut self,
        memory: &Memory,
        event_index: bool,
        mut record: Option<Record>,
    ) -> Result<(), Hangup> {
        self.queue.set_ready(true);
        self.queue.set_event_idx(event_index);
        self.broken = !self.queue.is_valid(&memory.guest);
        let used_index = self.queue.used_idx(&memory.guest, Ordering::Acquire);
        let used_index = used_index.map_err(|_| Hangup::Protocol("a ring is outside the guest's memory"))?.0;
        self.queue.set_next_used(used_index);
        if let Some(record) = &mut record {
            self.inherited = record.recover(used_index).into();
            self.queue.set_next_avail(used_index.wrapping_add(self.inherited.len() as u16));
        }
        (self.record, self.queued) = (record, Queued::default());
        // The last life may have died between an answer and its interrupt.
        self.interrupt();
        Ok(())
    }

    /// Only when idle. Returns where to carry on from.
    pub fn stop(&mut self) -> u16 {
        self.queue.set_ready(false);
        (self.kick, self.record, self.enabled) = (None, None, true);
        self.queue.next_avail()
    }

    pub fn set_kick(&mut self, kick: File) -> Result<(), Hangup> {
        self.kick = None;
        self.kick = Some(watch(kick)?);
        Ok(())
    }

    pub fn set_call(&mut self, call: Option<File>) -> Result<(), Hangup> {
        self.call = call.map(Interrupt::new).transpose()?;
        // Answers may have been signalled on the old one, which nobody hears any more.
        if self.is_started() {
            self.interrupt();
        }
        Ok(())
    }

    /// Has the task woken by the next kick. The eventfd is never read: each write to it is a new edge
    /// anyway, and that saves a system call for each kick.
    pub fn await_kick(&mut self, cx: &mut Context<'_>) -> Result<(), Hangup> {
        let Some(kick) = &self.kick else { return Ok(()) };
        while let Poll::Ready(mut guard) = kick.poll_read_ready(cx)? {
            if guard.ready().is_read_closed() {
                return Err(Hangup::Protocol("a kick descriptor was closed"));
            }
            guard.clear_ready();
        }
        Ok(())
    }

    /// Once this returns nothing, the guest will kick for its next request.
    pub fn take(&mut self, memory: &Memory) -> Option<Taken> {
        let Some(head) = self.inherited.pop_front().or_else(|| self.take_new(memory)) else {
            // The ring has been stopped, or its guest took the requests back.
            self.queued = Queued::default();
            return None;
        };
        self.running += 1;
        let chain =
            Chain::read(&memory.guest, GuestAddress(self.queue.desc_table()), self.queue.size(), head);
        Some(Taken { head, chain, queued_since: self.queued.take() })
    }

    /// When its first request was seen waiting, if it has been.
    pub fn queued_since(&self) -> Option<Instant> {
        self.queued.oldest()
    }

    /// Notes the time for the requests that are waiting to be taken.
    pub fn note_queue(&mut self, memory: &Memory, now: Instant) {
        if self.is_started()
            && let Ok(offered) = self.queue.avail_idx(&memory.guest, Ordering::Acquire)
        {
            let new = offered.0.wrapping_sub(self.queue.next_avail()).min(self.queue.size());
            self.queued.note(self.inherited.len() + usize::from(new), now);
        }
    }

    fn take_new(&mut self, memory: &Memory) -> Option<u16> {
        if !self.is_started() || !self.enabled || self.broken {
            return None;
        }
        let head = self.next_head(memory).unwrap_or_else(|error| self.break_down(&error))?;
        if memory.is_lost() {
            // The head may be no request's, and the next session must not inherit it.
            return None;
        }
        if let Some(record) = &mut self.record {
            record.taken(head);
        }
        Some(head)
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

    pub fn answer(&mut self, memory: &Memory, head: u16, written: u32) {
        self.running -= 1;
        self.untold = true;
        if let Some(record) = &self.record {
            record.answering(head, self.queue.next_used());
        }
        if let Err(error) = self.queue.add_used(&memory.guest, head, written) {
            self.break_down(&error);
        }
        if let Some(record) = &self.record {
            record.answered(head);
        }
    }

    /// One interrupt at most, for all the answers since the last call.
    pub fn tell_guest(&mut self, memory: &Memory) {
        if std::mem::take(&mut self.untold) {
            self.mark_used_ring(memory);
            if self.queue.needs_notification(&memory.guest).unwrap_or(true) {
                self.interrupt();
            }
        }
    }

    fn mark_used_ring(&self, memory: &Memory) {
        // Three 16-bit fields, and two 32-bit ones for each entry.
        let length = 6 + 8 * u64::from(self.queue.size());
        memory.mark_written(GuestAddress(self.queue.used_ring()), length);
    }

    fn interrupt(&self) {
        if let Some(Err(error)) = self.call.as_ref().map(Interrupt::signal) {
            warn!(%error, "cannot interrupt a guest");
        }
    }

    fn break_down(&mut self, error: &virtio_queue::Error) -> Option<u16> {
        if !std::mem::replace(&mut self.broken, true) {
            warn!(%error, "a guest corrupted its ring, which is ignored until the device is reset");
        }
        None
    }
}
