//! The messages that wait for their turn on one lane of a connection.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::iter::once;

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
    /// Of all the messages, without their headers.
    bytes: usize,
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
        self.bytes += queued.length;
        self.queue.push_back(queued);
    }

    /// Drops a message unless part of it has left, and says whether it did. Messages must have been
    /// pushed in call order.
    pub fn withdraw(&mut self, call: u64) -> bool {
        let found = self.queue.binary_search_by_key(&(call, false), |queued| queued.place).ok();
        let untouched = found.filter(|&index| index > 0 || self.written == 0);
        untouched.inspect(|&index| self.remove(index)).is_some()
    }

    /// The bytes that are still to be written.
    pub fn unsent(&self) -> usize {
        self.bytes + self.queue.len() * HEADER_SIZE - self.written
    }

    /// About how much memory the queue holds.
    pub fn weight(&self) -> usize {
        self.bytes + self.queue.len() * MESSAGE_OVERHEAD
    }

    pub fn shrink(&mut self) {
        self.queue.shrink_to_fit();
    }

    /// Adds the next `limit` bytes to `slices`.
    pub fn gather<'a>(&'a self, limit: usize, slices: &mut Vec<IoSlice<'a>>) {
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
    }

    /// That many have been written.
    pub fn advance(&mut self, bytes: usize) {
        self.written += bytes;
        while let Some(first) = self.queue.front()
            && let Some(beyond) = self.written.checked_sub(HEADER_SIZE + first.length)
        {
            self.written = beyond;
            self.remove(0);
        }
    }

    fn remove(&mut self, index: usize) {
        if let Some(queued) = self.queue.remove(index) {
            self.bytes -= queued.length;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write_a_little(outbox: &mut Outbox, stream: &mut Vec<u8>) {
        let (length, mut slices) = (outbox.unsent().min(5), Vec::new());
        outbox.gather(length, &mut slices);
        slices.iter().for_each(|slice| stream.extend_from_slice(slice));
        outbox.advance(length);
    }

    #[test]
    fn only_untouched_messages_can_be_withdrawn() {
        let (mut outbox, mut stream) = (Outbox::default(), Vec::new());
        outbox.push(1, Message(vec!["be".into(), "".into(), "gun".into()].into())).unwrap();
        outbox.push(2, "withdrawn".into()).unwrap();
        outbox.push(3, "".into()).unwrap();
        write_a_little(&mut outbox, &mut stream);
        assert!(!outbox.withdraw(1));
        outbox.push_abort(1);
        assert!(outbox.withdraw(2));
        while outbox.unsent() > 0 {
            write_a_little(&mut outbox, &mut stream);
        }
        assert_eq!(
            stream,
            [&frame::header(1, 5)[..], b"begun", &frame::header(3, 0), &frame::header(1 | ABORT, 0)].concat()
        );
        assert_eq!(outbox.weight(), 0);
    }
}
