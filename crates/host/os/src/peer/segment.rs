//! How lanes share a connection. Each lane has a stream of [frames](super::frame) of its own, and the streams
//! are cut into segments, anywhere, and interleaved.
//!
//! A segment begins with a length (3 bytes, little-endian) and its lane (1 byte). If the lane has [`CREDIT`]
//! added, no bytes follow, and the length is how many more the other end may send on that lane.

use kelpie_env::Lane;

use super::{Channel, LANES};

pub const HEADER_SIZE: usize = 4;
const CREDIT: u8 = 1 << 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("there is no lane {0}")]
pub struct UnknownLane(u8);

/// As much of a segment as has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Piece<'a> {
    Data(Lane, &'a [u8]),
    Credit(Lane, usize),
}

pub fn data_header(lane: Lane, length: usize) -> [u8; HEADER_SIZE] {
    header(lane as u8, length)
}

pub fn credit_header(lane: Lane, bytes: usize) -> [u8; HEADER_SIZE] {
    header(lane as u8 | CREDIT, bytes)
}

fn header(tag: u8, length: usize) -> [u8; HEADER_SIZE] {
    assert!(length < 1 << 24, "a segment's length has three bytes");
    let [a, b, c, _] = (length as u32).to_le_bytes();
    [a, b, c, tag]
}

/// Tells the lanes apart in bytes that arrive in pieces of any size.
pub struct Demultiplexer {
    header: [u8; HEADER_SIZE],
    header_filled: usize,
    lane: Lane,
    /// Of the segment in hand.
    missing: usize,
}

impl Demultiplexer {
    pub fn new(channel: Channel) -> Self {
        let (lane, missing) = match channel {
            Channel::Shared => (Lane::Control, 0),
            // It is one endless segment, without a header.
            Channel::Dedicated(lane) => (lane, usize::MAX),
        };
        Self { header: [0; HEADER_SIZE], header_filled: 0, lane, missing }
    }

    /// Consumes `input` up to the end of the next piece, or all of it if there is none.
    pub fn next<'a>(&mut self, input: &mut &'a [u8]) -> Result<Option<Piece<'a>>, UnknownLane> {
        while self.missing == 0 {
            let Some(&byte) = input.split_off_first() else { return Ok(None) };
            self.header[self.header_filled] = byte;
            self.header_filled = (self.header_filled + 1) % HEADER_SIZE;
            if self.header_filled == 0 {
                let [a, b, c, tag] = self.header;
                let length = u32::from_le_bytes([a, b, c, 0]) as usize;
                self.lane = *LANES.get(usize::from(tag & !CREDIT)).ok_or(UnknownLane(tag))?;
                if tag & CREDIT != 0 {
                    return Ok(Some(Piece::Credit(self.lane, length)));
                }
                self.missing = length;
            }
        }
        let (data, rest) = input.split_at(self.missing.min(input.len()));
        *input = rest;
        self.missing -= data.len();
        Ok((!data.is_empty()).then_some(Piece::Data(self.lane, data)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn lanes_survive_any_cutting(sent in vec((0..LANES.len(), vec(any::<u8>(), 0..40)), 0..8), cut in 1..64usize) {
            let (mut stream, mut expected) = (Vec::new(), LANES.map(|_| (Vec::<u8>::new(), 0)));
            for (lane, data) in &sent {
                stream.extend([&data_header(LANES[*lane], data.len())[..], data].concat());
                stream.extend(credit_header(LANES[*lane], 70_000));
                expected[*lane].0.extend(data);
                expected[*lane].1 += 70_000;
            }
            let (mut segments, mut received) = (Demultiplexer::new(Channel::Shared), LANES.map(|_| (Vec::new(), 0)));
            for mut input in stream.chunks(cut) {
                while let Some(piece) = segments.next(&mut input).unwrap() {
                    match piece {
                        Piece::Data(lane, data) => received[lane as usize].0.extend(data),
                        Piece::Credit(lane, bytes) => received[lane as usize].1 += bytes,
                    }
                }
            }
            prop_assert_eq!(received, expected);
        }
    }
}
