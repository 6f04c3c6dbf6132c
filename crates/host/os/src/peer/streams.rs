//! What one end of a connection has to send, lane by lane, and whose bytes go next.
//!
//! On a shared connection each lane sends at most one short segment in each step, so a small message waits for
//! little bulk, and no lane starves. The server always reads such a connection, or a full lane would block the
//! others. It pushes back by withholding credit instead, as in HTTP/2. Replies need none: they were asked for.

use std::cell::Cell;
use std::task::{Context, Waker};

use kelpie_env::{Class, Lane, poll_again_later};

use super::Channel;
use super::outbox::Outbox;
use super::segment::{credit_header, data_header};
use super::writer::Plaintext;

/// The bytes of one lane that may be on their way over a shared connection, or waiting at its server.
pub const WINDOW: usize = 256 << 10;
/// A write of 64 KiB fits in one, with its envelope.
const SEGMENT_MAX: usize = 66 << 10;
/// What leaves a dedicated connection's queue at once, and so the most that another thread is given to send.
const BATCH_MAX: usize = 1280 << 10;

pub struct Streams {
    channel: Channel,
    first_credit: usize,
    /// Those that have been used, in the order of their lanes.
    streams: Vec<Stream>,
    writer: Option<Waker>,
    /// Present while the writer is running, and needs no waking: whether it has had cause to be woken.
    muted: Option<Cell<bool>>,
    /// Write-back or repair has asked for its turn among the thread's long work.
    has_yielded: bool,
}

struct Stream {
    lane: Lane,
    outbox: Outbox,
    /// How many more bytes the other end will take.
    credit: usize,
    /// Credit that the other end is to be told of.
    grant: Option<usize>,
}

impl Stream {
    fn sendable(&self) -> usize {
        self.outbox.unsent().min(self.credit)
    }

    fn is_background(&self) -> bool {
        self.lane.class() == Class::Background
    }
}

impl Streams {
    pub fn of_requests(channel: Channel) -> Self {
        let first_credit = if channel == Channel::Shared { WINDOW } else { usize::MAX };
        Self { first_credit, ..Self::of_replies(channel) }
    }

    pub fn of_replies(channel: Channel) -> Self {
        Self {
            channel,
            first_credit: usize::MAX,
            streams: Vec::new(),
            writer: None,
            muted: None,
            has_yielded: false,
        }
    }

    fn stream(&mut self, lane: Lane) -> &mut Stream {
        let index = self.streams.binary_search_by_key(&lane, |stream| stream.lane).unwrap_or_else(|index| {
            self.streams.reserve_exact(1);
            let stream = Stream { lane, outbox: Outbox::default(), credit: self.first_credit, grant: None };
            self.streams.insert(index, stream);
            index
        });
        &mut self.streams[index]
    }

    /// The lane's queue, to add to or withdraw from. Wakes the writer.
    pub fn outbox(&mut self, lane: Lane) -> &mut Outbox {
        self.wake_writer();
        &mut self.stream(lane).outbox
    }

    /// About how much memory the lane's queue holds.
    pub fn weight(&self, lane: Lane) -> usize {
        self.streams.iter().find(|stream| stream.lane == lane).map_or(0, |stream| stream.outbox.weight())
    }

    pub fn is_empty(&self) -> bool {
        self.streams.iter().all(|stream| stream.outbox.unsent() == 0)
    }

    pub fn wake_writer(&self) {
        match &self.muted {
            Some(has_news) => has_news.set(true),
            None => self.writer.iter().for_each(Waker::wake_by_ref),
        }
    }

    /// For the writer's own task, which is about to do what may queue messages.
    pub fn mute_writer(&mut self) {
        self.muted = Some(Cell::new(false));
    }

    /// Says whether it would have been woken meanwhile.
    pub fn unmute_writer(&mut self) -> bool {
        self.muted.take().is_some_and(Cell::into_inner)
    }

    /// Names the task to wake for every new message.
    pub fn set_writer(&mut self, writer: &Waker) {
        self.writer.get_or_insert_with(|| writer.clone()).clone_from(writer);
    }

    pub fn add_credit(&mut self, lane: Lane, bytes: usize) {
        let stream = self.stream(lane);
        stream.credit = stream.credit.saturating_add(bytes);
    }

    /// Lets the other end send this many more bytes.
    pub fn grant(&mut self, lane: Lane, bytes: usize) {
        *self.stream(lane).grant.get_or_insert(0) += bytes;
    }

    /// A lane without credit sends nothing, and so would never learn that the server's host has gone.
    pub fn probe_closed_windows(&mut self) {
        for stream in self.streams.iter_mut().filter(|stream| stream.credit == 0) {
            stream.grant.get_or_insert(0);
        }
    }

    pub fn shrink(&mut self) {
        self.streams.iter_mut().for_each(|stream| stream.outbox.shrink());
    }

    pub fn clear(&mut self) {
        self.streams = Vec::new();
    }

    /// Whether [`take_batch`](Self::take_batch) would take anything, or ask for a turn to.
    pub fn has_more(&self) -> bool {
        let is_due = |stream: &Stream| stream.sendable() > 0 && !(stream.is_background() && self.has_yielded);
        self.streams.iter().any(|stream| stream.grant.is_some() || is_due(stream))
    }

    /// A checkpoint may have a message for each of hundreds of peers. Were they all sent at once, a guest's
    /// request would wait for them all, so each connection first queues with the thread's other long work.
    fn may_send_background(&mut self, context: &mut Context) -> bool {
        let has_yielded = std::mem::take(&mut self.has_yielded);
        if !has_yielded && self.streams.iter().any(|stream| stream.is_background() && stream.sendable() > 0) {
            poll_again_later(context);
            self.has_yielded = true;
        }
        has_yielded
    }

    /// The writer was woken but couldn't write, so a turn that it had asked for may have passed.
    pub fn forget_turn(&mut self) {
        self.has_yielded = false;
    }

    /// Moves what is to be sent next to `plaintext`.
    pub fn take_batch(&mut self, context: &mut Context, plaintext: &mut Plaintext) {
        let is_shared = self.channel == Channel::Shared;
        let with_background = !is_shared || self.may_send_background(context);
        for stream in &mut self.streams {
            if let Some(bytes) = stream.grant.take() {
                plaintext.push_header(&credit_header(stream.lane, bytes));
            }
            let length = match is_shared {
                true if stream.is_background() && !with_background => 0,
                true => stream.sendable().min(SEGMENT_MAX),
                false => stream.sendable().min(BATCH_MAX),
            };
            if is_shared && length > 0 {
                plaintext.push_header(&data_header(stream.lane, length));
            }
            stream.outbox.take(length, plaintext);
            stream.credit -= length;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(streams: &mut Streams) -> Vec<u8> {
        let mut plaintext = Plaintext::default();
        streams.take_batch(&mut Context::from_waker(Waker::noop()), &mut plaintext);
        plaintext.into_vec()
    }

    #[test]
    fn a_small_message_overtakes_bulk_that_has_begun_or_has_no_credit() {
        let mut streams = Streams::of_requests(Channel::Shared);
        streams.outbox(Lane::HolderBulk).push(1, vec![0; 4 << 20].into()).unwrap();
        let mut bulk = step(&mut streams).len();
        assert!(bulk < 70 << 10);
        for call in 2..20 {
            streams.outbox(Lane::Control).push(call, "ping".into()).unwrap();
            let bytes = step(&mut streams);
            assert_eq!(&bytes[16..20], b"ping");
            bulk += bytes.len() - 20;
        }
        assert_eq!(bulk / 1024, WINDOW / 1024);
        assert!(!streams.has_more());
        streams.add_credit(Lane::HolderBulk, 100);
        assert_eq!(step(&mut streams).len(), 104);
    }
}
