//! Which requests have been taken from a ring and not answered, in memory that QEMU keeps for us
//! across a restart. Requests finish out of order, so the ring's own indices can't tell.
//!
//! A queue's record is a row of 64-bit words. The first says which answer is being published; the
//! rest hold, for each chain head, the number of its request in order of arrival, or zero. The process
//! may die between any two stores:
//!
//! | Dies after            | Found on restart                   | So the request is       |
//! |-----------------------|------------------------------------|-------------------------|
//! | reading the ring      | no number                          | read from the ring anew |
//! | `taken`               | a number                           | run again               |
//! | `answering`           | an intent, and the same used index | run again               |
//! | moving the used index | an intent, and another used index  | forgotten               |
//! | `answered`            | no number                          | forgotten               |
//!
//! After the last queue's record comes the device's `mark`.

use std::fs::File;
use std::io;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Release};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};
use vhost::vhost_user::message::VhostUserInflight;
use vm_memory::VolatileMemory;

use crate::Hangup;
use crate::mapping::Mapping;
use crate::mark::{MARK_SIZE, Mark};

const WORD_SIZE: usize = size_of::<u64>();
/// Set in a first word whose lower half holds the used index as it was, and the head being answered.
const INTENT: u64 = 1 << 32;

fn size_for(shape: &VhostUserInflight) -> u64 {
    u64::from(shape.num_queues) * (1 + u64::from(shape.queue_size)) * WORD_SIZE as u64 + MARK_SIZE as u64
}

pub fn create(shape: &VhostUserInflight) -> io::Result<(VhostUserInflight, File)> {
    let file = File::from(memfd_create("kelpie-inflight", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
    file.set_len(size_for(shape))?;
    fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::SEAL)?;
    Ok((VhostUserInflight { mmap_size: size_for(shape), mmap_offset: 0, ..*shape }, file))
}

pub struct Records {
    region: Rc<Mapping>,
    shape: VhostUserInflight,
}

impl Records {
    pub fn new(shape: VhostUserInflight, mapping: Mapping) -> Result<Self, Hangup> {
        if shape.mmap_size != size_for(&shape) {
            return Err(Hangup::Protocol("the in-flight records were made by another kind of back end"));
        }
        Ok(Self { region: Rc::new(mapping), shape })
    }

    pub fn is_lost(&self) -> bool {
        self.region.is_lost()
    }

    pub fn mark(&self) -> Mark {
        Mark::at_end_of(self.region.clone())
    }

    pub fn of_queue(&self, index: usize, size: u16) -> Result<Record, Hangup> {
        if index >= self.shape.num_queues.into() || size > self.shape.queue_size {
            return Err(Hangup::Protocol("a ring doesn't fit the in-flight records"));
        }
        let start = index * (1 + usize::from(self.shape.queue_size));
        Ok(Record { region: self.region.clone(), start, size, last_number: 0 })
    }
}

/// Heads given to it must be below the ring's size.
pub struct Record {
    region: Rc<Mapping>,
    start: usize,
    size: u16,
    last_number: u64,
}

impl Record {
    /// The heads left unanswered, oldest first.
    pub fn recover(&mut self, used_index: u16) -> Vec<u16> {
        let intent = self.word(0).load(Acquire);
        let (index_then, head) = ((intent >> 16) as u16, intent as u16);
        if intent & INTENT != 0 && index_then != used_index && head < self.size {
            self.number(head).store(0, Release);
        }
        self.word(0).store(0, Release);

        let numbered = (0..self.size).map(|head| (self.number(head).load(Acquire), head));
        let mut unanswered: Vec<_> = numbered.filter(|&(number, _)| number != 0).collect();
        unanswered.sort_unstable();
        self.last_number = unanswered.last().map_or(0, |&(number, _)| number);
        unanswered.into_iter().map(|(_, head)| head).collect()
    }

    pub fn taken(&mut self, head: u16) {
        self.last_number = self.last_number.saturating_add(1);
        self.number(head).store(self.last_number, Release);
    }

    pub fn answering(&self, head: u16, used_index: u16) {
        self.word(0).store(INTENT | u64::from(used_index) << 16 | u64::from(head), Release);
    }

    pub fn answered(&self, head: u16) {
        self.number(head).store(0, Release);
        self.word(0).store(0, Release);
    }

    fn number(&self, head: u16) -> &AtomicU64 {
        self.word(1 + usize::from(head))
    }

    fn word(&self, index: usize) -> &AtomicU64 {
        self.region.get_atomic_ref((self.start + index) * WORD_SIZE).expect("the region's size was checked")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mapping::Mapper;

    #[test]
    fn dying_at_any_step_neither_loses_nor_repeats_an_answer() {
        for steps in 0..=3 {
            let (shape, file) = create(&VhostUserInflight::new(0, 0, 2, 8)).unwrap();
            let mapper = Mapper { space: Default::default(), user: 0, closer: Default::default() };
            let records = Records::new(shape, mapper.map(file, 0, shape.mmap_size).unwrap()).unwrap();
            let mut record = records.of_queue(1, 8).unwrap();
            let mut used_index = u16::MAX;
            [7, 0, 3].into_iter().for_each(|head| record.taken(head));
            if steps >= 1 {
                record.answering(0, used_index);
            }
            if steps >= 2 {
                used_index = used_index.wrapping_add(1);
            }
            if steps >= 3 {
                record.answered(0);
            }

            let mut expected = if steps >= 2 { vec![7, 3] } else { vec![7, 0, 3] };
            let mut second_life = records.of_queue(1, 8).unwrap();
            assert_eq!(second_life.recover(used_index), expected);
            second_life.taken(1);
            expected.push(1);
            assert_eq!(records.of_queue(1, 8).unwrap().recover(used_index), expected);
            assert!(records.of_queue(0, 8).unwrap().recover(0).is_empty());
        }
    }
}
