//! Whether a client may be keeping requests to itself, and since when.
//!
//! QEMU has at most 16 requests unanswered, and one flush. While it has that many, its guest may have made any number
//! more. While it has fewer, it has sent all that there are.

use std::time::Duration;

use kelpie_front::{IoError, PATIENCE};
use kelpie_nbd_wire::transmission::{Command, Request};
use kelpie_turns::Outage;
use tokio::time::Instant;

use crate::backlog::QUIET_MIN;
use crate::read_ahead::STUCK_AFTER;

const QEMU_WINDOW: u64 = 16;
/// Successes that come closer together than this are those of a slow disk, and not of lifts in an outage.
pub const SERVICE_GAP_MAX: Duration = Duration::from_secs(3);
/// What is still held back after this much service would be late even if it failed after 25 s of outage.
const SERVICE_MAX: Duration = Duration::from_secs(5);

/// Counts requests as their headers come, which may be long before they are taken in.
#[derive(Default)]
pub struct Counter {
    pub arrivals: Arrivals,
    header: [u8; Request::SIZE],
    header_length: usize,
    payload_left: usize,
}

#[derive(Clone, Copy, Default)]
pub struct Arrivals {
    requests: u64,
    flushes: u64,
}

pub struct Counts {
    pub arrivals: Arrivals,
    pub answers: u64,
    /// Otherwise more may have come than have been counted.
    pub has_read_all: bool,
}

#[derive(Default)]
pub struct Window {
    /// What had come when the client last had all its answers.
    settled: Arrivals,
    is_empty: bool,
    is_wider_than_qemus: bool,
    held_back: Option<HeldBack>,
}

/// Whatever the client sends may be as old as the moment when its window filled.
struct HeldBack {
    since: Instant,
    in_service: Duration,
    last_success: Instant,
    has_room_since: Option<Instant>,
}

impl Counter {
    pub fn extend(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let skipped = self.payload_left.min(bytes.len());
            self.payload_left -= skipped;
            let missing = &mut self.header[self.header_length..];
            let (part, rest) = bytes[skipped..].split_at(missing.len().min(bytes.len() - skipped));
            missing[..part.len()].copy_from_slice(part);
            (self.header_length, bytes) = ((self.header_length + part.len()) % Request::SIZE, rest);
            let is_complete = self.header_length == 0 && !part.is_empty();
            // Garbage ends the connection when its turn comes.
            if is_complete && let Some(request) = Request::decode(&self.header) {
                self.arrivals.requests += 1;
                self.arrivals.flushes += u64::from(request.command == Command::Flush);
                if request.command == Command::Write {
                    self.payload_left = request.length as usize;
                }
            }
        }
    }
}

impl Window {
    /// For the end of each turn. `is_timed` says whether what is held back through a lift needs a time limit.
    pub fn note_counts(&mut self, counts: Counts, is_out_of_sight: bool, is_timed: impl FnOnce() -> bool) {
        let Counts { arrivals, answers, has_read_all } = counts;
        let unanswered = arrivals.requests - answers;
        let was_empty = std::mem::replace(&mut self.is_empty, unanswered == 0);
        if self.is_empty {
            self.settled = arrivals;
        }
        self.is_wider_than_qemus |= unanswered > QEMU_WINDOW;
        self.held_back.take_if(|it| self.is_wider_than_qemus || (was_empty && it.has_all_come()));
        let is_full = (unanswered == QEMU_WINDOW || is_out_of_sight) && !self.is_wider_than_qemus;
        match &mut self.held_back {
            Some(held_back) if is_full || !has_read_all => held_back.has_room_since = None,
            Some(held_back) => drop(held_back.has_room_since.get_or_insert_with(Instant::now)),
            None if is_full && is_timed() => self.held_back = Some(HeldBack::begin(Instant::now())),
            None => {}
        }
    }

    pub fn note_success(&mut self) {
        self.held_back.take_if(|held_back| {
            let now = Instant::now();
            let gap = now - std::mem::replace(&mut held_back.last_success, now);
            held_back.in_service += if gap < SERVICE_GAP_MAX { gap } else { Duration::ZERO };
            held_back.has_all_come() || held_back.in_service >= SERVICE_MAX
        });
    }

    pub fn note_drained(&mut self) {
        self.held_back = None;
    }

    /// QEMU 7.2 frees no place while an earlier request is unanswered, so answered ones count too.
    pub fn may_have_filled(&self, arrivals: Arrivals) -> bool {
        arrivals.requests - self.settled.requests >= QEMU_WINDOW || arrivals.flushes > self.settled.flushes
    }

    /// Whether a request that the client has held back may have waited through 25 s of outages.
    pub fn is_due(&self, outage: &Outage<IoError>) -> bool {
        let out_for =
            |held_back: &HeldBack| outage.waited(held_back.since).saturating_sub(held_back.in_service);
        !self.is_empty
            && self.held_back.as_ref().is_some_and(|held_back| out_for(held_back) >= PATIENCE)
            && outage.standstill() >= STUCK_AFTER
    }
}

impl HeldBack {
    fn begin(now: Instant) -> Self {
        Self { since: now, in_service: Duration::ZERO, last_success: now, has_room_since: None }
    }

    fn has_all_come(&self) -> bool {
        self.has_room_since.is_some_and(|since| since.elapsed() >= QUIET_MIN)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_counted_however_the_stream_is_cut() {
        let header = |command, length| Request { flags: 0, command, cookie: 0, offset: 0, length }.encode();
        let flush = header(Command::Flush, 0);
        // The write's payload looks like two flushes.
        let stream = [header(Command::Write, 56), flush, flush, header(Command::Read, 28), flush].concat();
        for size in 1..=stream.len() {
            let mut counter = Counter::default();
            stream.chunks(size).for_each(|chunk| counter.extend(chunk));
            assert_eq!((counter.arrivals.requests, counter.arrivals.flushes), (3, 1));
        }
    }
}
