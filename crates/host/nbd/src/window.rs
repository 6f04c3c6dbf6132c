//! Whether a client may be keeping requests to itself, and since when.
//!
//! QEMU has at most 16 requests unanswered, and one flush. While it has that many, its guest may have made any number
//! more. While it has fewer, it has sent all that there are.

use std::collections::VecDeque;
use std::time::Duration;

use kelpie_event_loop::Outage;
use kelpie_nbd_wire::transmission::{Command, Request};
use kelpie_node_api::{IoError, PATIENCE};
use tokio::time::Instant;

use crate::backlog::QUIET_MIN;
use crate::read_ahead::STUCK_AFTER;

const QEMU_WINDOW: u64 = 16;
/// Successes that come closer together than this are those of a slow disk, and not of lifts in an outage.
pub const SERVICE_GAP_MAX: Duration = Duration::from_secs(3);
/// What is still held back after this much service would be late even if it failed after 25 s of outage.
const SERVICE_MAX: Duration = Duration::from_secs(5);
/// One of a guest's queues holds this many, by QEMU's default. After as many answers, an error would most likely be for
/// a new request.
const GUEST_QUEUE: u64 = 256;
/// A queue of 64 goes through the window in as many lifts. With more, a disk that takes seconds over each request
/// would seem to be out of service.
const STALLS_MAX: usize = 3;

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
    /// What had come when the client last had all its answers, and the flushes that have succeeded since.
    settled: Arrivals,
    answers: u64,
    is_empty: bool,
    is_wider_than_qemus: bool,
    held_back: Option<HeldBack>,
}

/// Whatever the client sends may have waited through the latest stalls since its window filled.
struct HeldBack {
    stalls: VecDeque<Stall>,
    in_service: Duration,
    /// At first, when the window filled.
    last_success: Instant,
    has_room_since: Option<Instant>,
}

/// A time without a success, and how far the connection had got by its end.
struct Stall {
    began: Instant,
    ended: Instant,
    answers: u64,
    in_service: Duration,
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
        self.answers = answers;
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

    pub fn note_success(&mut self, command: Command) {
        self.settled.flushes += u64::from(command == Command::Flush);
        self.held_back.take_if(|held_back| held_back.has_all_come());
        self.held_back.iter_mut().for_each(|held_back| held_back.note_success(self.answers));
    }

    /// Whether what the client sends next may have waited through an outage.
    pub fn has_stalled(&self) -> bool {
        let is_stalled =
            |it: &HeldBack| !it.stalls.is_empty() || it.last_success.elapsed() >= SERVICE_GAP_MAX;
        self.held_back.as_ref().is_some_and(|it| is_stalled(it) && !it.has_all_come())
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
        !self.is_empty
            && self.held_back.as_ref().is_some_and(|it| it.out_for(outage, self.answers) >= PATIENCE)
            && outage.standstill() >= STUCK_AFTER
    }
}

impl HeldBack {
    fn begin(now: Instant) -> Self {
        Self { stalls: VecDeque::new(), in_service: Duration::ZERO, last_success: now, has_room_since: None }
    }

    fn note_success(&mut self, answers: u64) {
        let ended = Instant::now();
        let began = std::mem::replace(&mut self.last_success, ended);
        if ended - began < SERVICE_GAP_MAX {
            self.in_service += ended - began;
            return;
        }
        if self.stalls.len() == STALLS_MAX {
            self.stalls.pop_front();
        }
        self.stalls.push_back(Stall { began, ended, answers, in_service: self.in_service });
    }

    fn out_for(&self, outage: &Outage<IoError>, answers: u64) -> Duration {
        let still_counts = |stall: &&Stall| {
            answers - stall.answers < GUEST_QUEUE && self.in_service - stall.in_service < SERVICE_MAX
        };
        let length = |stall: &Stall| outage.waited(stall.began).saturating_sub(outage.waited(stall.ended));
        outage.waited(self.last_success)
            + self.stalls.iter().filter(still_counts).map(length).sum::<Duration>()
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
