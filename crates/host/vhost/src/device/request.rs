//! One virtio-blk request: what it asks for, and the pieces in which it goes to the node.

use std::ops::Range;
use std::time::Instant;

use bytes::Buf;
use kelpie_nbd_wire::transmission::{self, Command};
use kelpie_node_api::{BLOCK_SIZE, SECTOR_SIZE};
use virtio_bindings::virtio_blk::*;

use super::requests::Cookie;
use crate::chain::{Buffers, Chain, Malformed};
use crate::config::ZERO_RANGES_ACCEPTED;
use crate::memory::Memory;
use crate::wire::Disk;

/// Longer reads and writes go a piece at a time, since NBD allows no more. The node cuts them finer, to suit its memory.
pub const PIECE_SIZE_MAX: u64 = 32 << 20;
/// NBD's lengths have 32 bits.
const ZERO_PIECE_SIZE_MAX: u64 = (1 << 32) - BLOCK_SIZE;
const HEADER_SIZE: usize = 16;
const ZERO_RANGE_SIZE: u64 = 16;

#[derive(Clone, Copy)]
pub enum Failure {
    Error,
    Unsupported,
}

impl From<Malformed> for Failure {
    fn from(_: Malformed) -> Self {
        Self::Error
    }
}

pub struct Request {
    pub ring: usize,
    pub head: u16,
    pub taken_at: Instant,
    /// When its piece began to be held behind others on the present link, and for how long it was.
    pub held_since: Instant,
    pub held_ms: u32,
    /// Its place in the order of arrival. The time doesn't tell that, since all that are taken together share one.
    pub number: u64,
    chain: Chain,
    /// How much the chain had for the device to write, at first.
    room: u64,
    pub command: Command,
    /// The bytes of the disk that have yet to be answered for. The present piece is at their start.
    rest: Range<u64>,
    /// More to zero afterwards, last first.
    later: Vec<Range<u64>>,
    /// The later writes that it stands for too, since they overlapped it when a link closed.
    pub merged: Vec<Cookie>,
}

impl Request {
    pub fn new(ring: usize, head: u16, chain: Chain, taken_at: Instant) -> Self {
        let room = chain.writable.length();
        Self {
            ring,
            head,
            taken_at,
            held_since: taken_at,
            held_ms: 0,
            number: 0,
            chain,
            room,
            command: Command::Unknown,
            rest: 0..0,
            later: Vec::new(),
            merged: Vec::new(),
        }
    }

    /// Checks the whole request, so that a refused one changes nothing. Says whether it needs the node.
    pub fn begin(&mut self, memory: &Memory, disk: &Disk) -> Result<bool, Failure> {
        if let Some(flaw) = self.chain.flaw {
            return Err(flaw.into());
        }
        let header: [u8; HEADER_SIZE] = self.chain.readable.read_array(memory)?;
        let (kind, sector) = ((&header[..4]).get_u32_le(), (&header[8..]).get_u64_le());
        let (readable, writable) = (self.chain.readable.length(), self.chain.writable.length());
        match kind {
            VIRTIO_BLK_T_IN if readable == 0 => {
                (self.command, self.rest) = (Command::Read, locate(disk, sector, writable)?)
            }
            VIRTIO_BLK_T_OUT if writable == 0 => {
                (self.command, self.rest) = (Command::Write, locate(disk, sector, readable)?)
            }
            VIRTIO_BLK_T_IN | VIRTIO_BLK_T_OUT => return Err(Malformed::BadLength.into()),
            // Every write that has been answered is saved.
            VIRTIO_BLK_T_FLUSH => {}
            VIRTIO_BLK_T_GET_ID => {
                self.chain.writable.write(memory, &disk.serial[..disk.serial.len().min(writable as usize)])?
            }
            VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES => self.begin_zeroing(memory, disk, kind)?,
            _ => return Err(Failure::Unsupported),
        }
        Ok(!self.rest.is_empty())
    }

    fn begin_zeroing(&mut self, memory: &Memory, disk: &Disk, kind: u32) -> Result<(), Failure> {
        let encoded = &mut self.chain.readable;
        let count = encoded.length() / ZERO_RANGE_SIZE;
        if !encoded.length().is_multiple_of(ZERO_RANGE_SIZE)
            || !(1..=ZERO_RANGES_ACCEPTED.into()).contains(&count)
        {
            return Err(Malformed::BadLength.into());
        }
        let ranges = (0..count).map(|_| zero_range(disk, kind, encoded.read_array(memory)?));
        self.later = ranges.collect::<Result<_, _>>()?;
        self.later.retain(|range| !range.is_empty());
        // They go one after another, so those that touch are joined.
        self.later.sort_by_key(|range| range.start);
        self.later.dedup_by(|next, joined| {
            let touches = next.start <= joined.end;
            if touches {
                joined.end = joined.end.max(next.end);
            }
            touches
        });
        self.later.reverse();
        (self.command, self.rest) = (Command::WriteZeroes, self.later.pop().unwrap_or_default());
        Ok(())
    }

    pub fn is_change(&self) -> bool {
        self.command != Command::Read
    }

    /// Whether it is a write with one piece to go.
    pub fn is_mergeable(&self) -> bool {
        self.command == Command::Write && self.piece() == self.rest
    }

    /// The bytes that `writes` cover, which must leave no gap, and the data of the last to cover each.
    pub fn overlay(writes: &[&Self]) -> (Range<u64>, Buffers) {
        assert!(writes.iter().all(|write| write.is_mergeable()), "no others are sent together");
        let start = writes.iter().map(|write| write.rest.start).min().expect("there are some");
        let (mut at, mut data) = (start, Buffers::default());
        while let Some(newest) = writes.iter().rposition(|write| write.rest.contains(&at)) {
            let Self { rest, chain, .. } = writes[newest];
            let later_starts = writes[newest + 1..].iter().map(|later| later.rest.start);
            let end = later_starts.filter(|&start| start > at).fold(rest.end, u64::min);
            for (address, length) in chain.readable.stretches((at - rest.start) as usize, (end - at) as usize)
            {
                data.push(address.0, length as u32);
            }
            at = end;
        }
        assert!(writes.iter().all(|write| write.rest.end <= at), "writes that are merged leave no gap");
        (start..at, data)
    }

    pub fn replace_data(&mut self, bytes: Range<u64>, data: Buffers) {
        (self.rest, self.chain.readable) = (bytes, data);
        assert!(
            self.is_mergeable(),
            "a merged write is one piece, so that no later one can pass a part of it"
        );
    }

    /// Cuts fall between blocks, which are the unit of atomicity.
    pub fn piece(&self) -> Range<u64> {
        let size_max =
            if self.command == Command::WriteZeroes { ZERO_PIECE_SIZE_MAX } else { PIECE_SIZE_MAX };
        let Range { start, end } = self.rest;
        start..if end - start <= size_max { end } else { start + size_max - start % BLOCK_SIZE }
    }

    fn piece_size(&self) -> usize {
        (self.piece().end - self.rest.start) as usize
    }

    pub fn header(&self, cookie: usize) -> [u8; transmission::Request::SIZE] {
        let (offset, length) = (self.rest.start, self.piece_size() as u32);
        let cookie = u64::from(self.held_ms) << transmission::Request::RELAY_COOKIE_BITS | cookie as u64;
        transmission::Request { flags: 0, command: self.command, cookie, offset, length }.encode()
    }

    /// The piece's data is this many bytes at the start of these, if it has any that goes with `command`.
    pub fn data(&self, command: Command) -> (&Buffers, usize) {
        let buffers = if command == Command::Read { &self.chain.writable } else { &self.chain.readable };
        (buffers, if self.command == command { self.piece_size() } else { 0 })
    }

    fn mark_filled(&self, memory: &Memory) {
        let (buffers, size) = self.data(Command::Read);
        buffers.stretches(0, size).for_each(|(address, count)| memory.mark_written(address, count as u64));
    }

    /// The piece has succeeded. Says whether there is another.
    pub fn advance(&mut self, memory: &Memory) -> bool {
        let size = self.piece_size();
        match self.command {
            Command::Read => {
                self.mark_filled(memory);
                self.chain.writable.skip(size);
            }
            Command::Write => self.chain.readable.skip(size),
            _ => {}
        }
        self.rest.start += size as u64;
        if self.rest.is_empty() {
            self.rest = self.later.pop().unwrap_or_default();
        }
        !self.rest.is_empty()
    }

    /// Gives the guest its status, and returns how many bytes it has been given in all.
    pub fn finish(&self, memory: &Memory, outcome: Result<(), Failure>) -> u32 {
        if outcome.is_err() {
            // Part of a read's data may have come before its link broke.
            self.mark_filled(memory);
        }
        let status = match outcome {
            Ok(()) => VIRTIO_BLK_S_OK,
            Err(Failure::Error) => VIRTIO_BLK_S_IOERR,
            Err(Failure::Unsupported) => VIRTIO_BLK_S_UNSUPP,
        };
        let told = self.chain.status.is_some_and(|at| memory.write(at, &[status as u8]).is_ok());
        (self.room - self.chain.writable.length() + u64::from(told)).try_into().unwrap_or(u32::MAX)
    }
}

fn locate(disk: &Disk, sector: u64, length: u64) -> Result<Range<u64>, Failure> {
    if !length.is_multiple_of(SECTOR_SIZE) {
        return Err(Malformed::BadLength.into());
    }
    let start = sector.checked_mul(SECTOR_SIZE).ok_or(Failure::Error)?;
    Ok(start..start.checked_add(length).filter(|&end| end <= disk.size).ok_or(Failure::Error)?)
}

fn zero_range(
    disk: &Disk,
    kind: u32,
    encoded: [u8; ZERO_RANGE_SIZE as usize],
) -> Result<Range<u64>, Failure> {
    let mut encoded = &encoded[..];
    let (sector, sectors, flags) = (encoded.get_u64_le(), encoded.get_u32_le(), encoded.get_u32_le());
    let known_flags = if kind == VIRTIO_BLK_T_WRITE_ZEROES { VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP } else { 0 };
    if flags & !known_flags != 0 {
        return Err(Failure::Unsupported);
    }
    locate(disk, sector, u64::from(sectors) * SECTOR_SIZE)
}
