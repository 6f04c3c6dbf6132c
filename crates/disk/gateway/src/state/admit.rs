//! Whether data may go into the log now, and the only way in for it.
//!
//! A [`Permit`] borrows the state, which is lent only to code that can't wait. So what was checked still holds at the
//! append, and no snapshot or checkpoint can fall between the records of one write.

use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_holder::Staging;
use kelpie_inode::Op;
use kelpie_types::{BLOCK_SIZE, Position};

use super::DiskState;
use crate::ownership::attachment::Attachment;

/// Longer writes are split, so that no record holds up a connection for long.
const RECORD_BYTES: usize = 256 << 10;

#[must_use]
pub(crate) enum Admit<'a> {
    Go(Permit<'a>),
    Wait(Lack),
    /// This node is no longer the writer, or the guest's attachment has ended.
    Deposed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lack {
    /// The keepers' drives are full.
    LogSpace,
    /// The tail has its share of memory.
    Memory,
}

/// A guest's write or trim.
pub(crate) struct GuestChange<'a> {
    pub attachment: &'a Attachment,
    /// At most so many bytes go to the keepers.
    pub logged: u64,
    pub is_trim: bool,
    /// The blocks of a trim that may pass withheld writes to others.
    pub passing: Option<&'a Range<u64>>,
}

/// Where a change is among those that wait for memory.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    BehindOthers,
    First,
    /// It has also asked for a checkpoint.
    FirstAfterWaiting,
}

/// Why the writer changes blocks that no guest has asked it to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    Flatten,
    Shrink,
    /// These only go along with a guest's writes, and so mustn't keep the disk from going quiet.
    Merge,
}

#[derive(Clone, Copy)]
enum Author<'a> {
    Guest(&'a Attachment),
    Writer(Purpose),
}

/// The right to append one change, at once.
pub(crate) struct Permit<'a> {
    state: &'a mut DiskState,
    author: Author<'a>,
}

/// Whole blocks.
pub(crate) enum Record {
    Data {
        block: u64,
        bytes: Bytes,
    },
    Zeros(Range<u64>),
    /// Three holders have the bytes, so the log gets a pointer.
    Staged {
        block: u64,
        bytes: Bytes,
        staging: Rc<Staging>,
    },
}

/// Where a change is in the log.
pub(crate) struct Receipt {
    pub last: Position,
    /// Zero for the writer's own copies.
    pub serials: RangeInclusive<u64>,
}

impl DiskState {
    pub fn admit<'a>(&'a mut self, change: &GuestChange<'a>, standing: Standing) -> Admit<'a> {
        let has_memory = match standing {
            Standing::BehindOthers => false,
            Standing::First => self.has_memory(),
            Standing::FirstAfterWaiting => self.has_memory() || (change.is_trim && self.may_overdraw()),
        };
        if change.attachment.fenced.get() {
            return Admit::Deposed;
        }
        self.admit_as(Author::Guest(change.attachment), change.logged, change.passing, has_memory)
    }

    /// A copy is made from bytes that are in memory already, so its maker looks at the memory before it reads them.
    pub fn admit_copy(&mut self, purpose: Purpose, bytes: u64) -> Admit<'_> {
        self.admit_as(Author::Writer(purpose), bytes, None, true)
    }

    fn admit_as<'a>(
        &'a mut self,
        author: Author<'a>,
        logged: u64,
        passing: Option<&Range<u64>>,
        has_memory: bool,
    ) -> Admit<'a> {
        if self.log.is_deposed() {
            Admit::Deposed
        } else if !self.has_log_space(logged, passing) {
            Admit::Wait(Lack::LogSpace)
        } else if !has_memory {
            Admit::Wait(Lack::Memory)
        } else {
            self.shortage.spend(logged);
            Admit::Go(Permit { state: self, author })
        }
    }
}

impl Permit<'_> {
    /// `None` if there were no records.
    pub fn append(self, records: impl IntoIterator<Item = Record>) -> Option<Receipt> {
        let Self { state, author } = self;
        if let Author::Guest(attachment) = author {
            let attached = state.head.attached.map(|attached| attached.id);
            assert_eq!(attached, Some(attachment.id), "only the attachment that the log names may write");
        }
        let (last_append, mut receipt) = (state.schedule.last_append, None::<Receipt>);
        let mut append = |state: &mut DiskState, op: Op, body| {
            let (serial, last) = (op.serial(), state.append(op, body));
            let first = receipt.as_ref().map_or(serial, |so_far| *so_far.serials.start());
            receipt = Some(Receipt { last, serials: first..=serial });
            last
        };
        for record in records {
            match record {
                Record::Data { mut block, mut bytes } => loop {
                    let part = bytes.split_to(bytes.len().min(RECORD_BYTES));
                    let op = Op::Write { serial: author.next_serial(state), block };
                    block += (part.len() / BLOCK_SIZE) as u64;
                    append(state, op, part);
                    if bytes.is_empty() {
                        break;
                    }
                },
                Record::Zeros(Range { start, end }) => {
                    let op = Op::Zero { serial: author.next_serial(state), block: start, count: end - start };
                    append(state, op, Bytes::new());
                }
                Record::Staged { block, bytes, staging } => {
                    let fingerprints = staging.fingerprints().into();
                    let (serial, origin) = (author.next_serial(state), staging.object.origin());
                    let length = bytes.len() as u64;
                    let position = append(state, Op::Staged { serial, block, origin, fingerprints }, bytes);
                    state.note_pointer(position, staging, length);
                }
            }
        }
        if let Author::Writer(Purpose::Merge) = author {
            state.schedule.last_append = last_append;
        }
        receipt
    }
}

impl Author<'_> {
    fn next_serial(self, state: &DiskState) -> u64 {
        match (self, state.serials_before_withheld()) {
            (Self::Writer(_), _) => 0,
            (Self::Guest(attachment), None) => attachment.next_serial(),
            (Self::Guest(_), Some(mut gap)) => {
                gap.next().expect("a trim passes only while there are serials for it")
            }
        }
    }
}
