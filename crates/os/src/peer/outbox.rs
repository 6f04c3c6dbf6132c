//! The messages that wait for their turn on a connection.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::iter::once;
use std::task::Waker;

use kelpie_env::{MESSAGE_OVERHEAD, MESSAGE_SIZE_MAX, Message};

use super::frame::{self, ABORT, HEADER_SIZE, Oversized};

struct Queued {
    /// The number of the latest call when it was queued, and whether it aborts a call. A caller's queue
    /// is in this order.
    place: (u64, bool),
    header: [u8; HEADER_SIZE],
    body: Message,
    length: usize,
}

#[derive(Default)]
pub struct Outbox {
    queue: VecDeque<Queued>,
    /// How much of the first message, header included, has been written.
    written: usize,
    weight: usize,
    writer: Option<Waker>,
}

impl Outbox {
    pub fn push(&mut self, call: u64, body: Message) -> Result<(), Oversized> {
        let length = body.size();
        if length > MESSAGE_SIZE_MAX {
            return Err(Oversized(length));
        }
        self.enqueue(Queued {
            place: (call, false),
            header: frame::header(call, length as u32),
            body,
            length,
        });
        Ok(())
    }

    /// Tells the other end that the call is over, without a reply.
    pub fn push_abort(&mut self, call: u64) {
        let latest = self.queue.back().map_or(0, |queued| queued.place.0);
        let header = frame::header(call | ABORT, 0);
        self.enqueue(Queued { place: (latest, true), header, body: "".into(), length: 0 });
    }

    fn enqueue(&mut self, queued: Queued) {
        self.weight += queued.length + MESSAGE_OVERHEAD;
        self.queue.push_back(queued);
        self.wake_writer();
    }

    pub fn wake_writer(&self) {
        if let Some(writer) = &self.writer {
            writer.wake_by_ref();
        }
    }

    /// Names the task to wake for every new message.
    pub fn set_writer(&mut self, writer: &Waker) {
        self.writer.get_or_insert_with(|| writer.clone()).clone_from(writer);
    }

    /// Drops a message unless part of it has left, and says whether it did. Messages must have been
    /// pushed in call order.
    pub fn withdraw(&mut self, call: u64) -> bool {
        let found = self.queue.binary_search_by_key(&(call, false), |queued| queued.place).ok();
        let untouched = found.filter(|&index| index > 0 || self.written == 0);
        untouched.inspect(|&index| self.remove(index)).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// About how much memory the queue holds.
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn shrink(&mut self) {
        self.queue.shrink_to_fit();
    }

    /// Gives `sink` up to `limit` bytes in a single call.
    pub fn write_to(&mut self, sink: &mut impl Write, limit: usize) -> io::Result<()> {
        let mut slices = Vec::with_capacity(2 * self.queue.len().min(64));
        let (mut skip, mut room) = (self.written, limit);
        for part in self.queue.iter().flat_map(|queued| once(&queued.header[..]).chain(queued.body.parts())) {
            let start = skip.min(part.len());
            let length = room.min(part.len() - start);
            slices.extend((length > 0).then(|| IoSlice::new(&part[start..][..length])));
            (skip, room) = (skip - start, room - length);
            if room == 0 {
                break;
            }
        }
        self.written += sink.write_vectored(&slices)?;
        while let Some(first) = self.queue.front()
            && let Some(beyond) = self.written.checked_sub(HEADER_SIZE + first.length)
        {
            self.written = beyond;
            self.remove(0);
        }
        Ok(())
    }

    fn remove(&mut self, index: usize) {
        if let Some(queued) = self.queue.remove(index) {
            self.weight -= queued.length + MESSAGE_OVERHEAD;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_untouched_messages_can_be_withdrawn() {
        let (mut outbox, mut stream) = (Outbox::default(), Vec::new());
        outbox.push(1, Message(vec!["be".into(), "".into(), "gun".into()].into())).unwrap();
        outbox.push(2, "withdrawn".into()).unwrap();
        outbox.push(3, "".into()).unwrap();
        outbox.write_to(&mut stream, 5).unwrap();
        assert!(!outbox.withdraw(1));
        outbox.push_abort(1);
        assert!(outbox.withdraw(2));
        while !outbox.is_empty() {
            outbox.write_to(&mut stream, 5).unwrap();
        }
        assert_eq!(
            stream,
            [&frame::header(1, 5)[..], b"begun", &frame::header(3, 0), &frame::header(1 | ABORT, 0)].concat()
        );
        assert_eq!(outbox.weight(), 0);
    }
}
