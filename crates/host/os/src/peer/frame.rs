//! Messages in a lane's stream: the body's length (4 bytes), the call's number (8), and the body.
//! Numbers are little-endian. A reply repeats its request's number. See also [`ABORT`].

use bytes::Bytes;
use kelpie_env::MESSAGE_SIZE_MAX;

use super::body::Body;

pub const HEADER_SIZE: usize = 12;
/// Added to a call's number in an empty frame, to end the call without a reply. From the caller it says
/// that nobody waits any more, and from the server that the reply is too large to send.
pub const ABORT: u64 = 1 << 63;
/// Added to a request's number, and not to its reply's: the caller expects to send another at once.
pub const POLL: u64 = 1 << 62;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    pub call: u64,
    pub body: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a message of {0} bytes is over the limit")]
pub struct Oversized(pub usize);

pub fn header(call: u64, length: u32) -> [u8; HEADER_SIZE] {
    let mut header = [0; HEADER_SIZE];
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&call.to_le_bytes());
    header
}

/// Puts frames together from a stream that arrives in pieces of any size.
///
/// Each body gets an allocation of its own, so keeping a small one never pins a large buffer.
#[derive(Default)]
pub struct Decoder {
    header: [u8; HEADER_SIZE],
    header_filled: usize,
    body: Body,
    is_for_drive: bool,
}

/// A frame of which only a part has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unfinished {
    pub call: u64,
    pub length: usize,
    pub received: usize,
}

impl Decoder {
    /// For messages that end with blocks which go straight to a drive.
    pub(super) fn for_drive() -> Self {
        Self { is_for_drive: true, ..Self::default() }
    }

    pub fn has_begun(&self) -> bool {
        self.header_filled > 0
    }

    /// The frame in hand, once its header is whole.
    pub fn unfinished(&self) -> Option<Unfinished> {
        let [a, b, c, d, call @ ..] = self.header;
        (self.header_filled == HEADER_SIZE).then(|| Unfinished {
            call: u64::from_le_bytes(call),
            length: u32::from_le_bytes([a, b, c, d]) as usize,
            received: self.body.received(),
        })
    }

    /// Consumes `input` up to the end of the next frame, or all of it if no frame ends there.
    pub fn decode(&mut self, input: &mut &[u8]) -> Result<Option<Frame>, Oversized> {
        let piece = take(input, HEADER_SIZE - self.header_filled);
        self.header[self.header_filled..][..piece.len()].copy_from_slice(piece);
        self.header_filled += piece.len();
        let Some(Unfinished { call, length, received }) = self.unfinished() else { return Ok(None) };
        if length > MESSAGE_SIZE_MAX {
            return Err(Oversized(length));
        }
        if !self.body.has_room() {
            self.body = Body::new(length, self.is_for_drive);
        }
        self.body.extend(take(input, length - received));
        if self.body.received() < length {
            return Ok(None);
        }
        self.header_filled = 0;
        Ok(Some(Frame { call, body: std::mem::take(&mut self.body).into() }))
    }

    /// The body in hand, if so many more bytes wouldn't end it. Only [`decode`](Self::decode) may do that.
    pub(super) fn body_beyond(&mut self, length: usize) -> Option<&mut Body> {
        self.unfinished().filter(|frame| frame.received + length < frame.length).map(|_| &mut self.body)
    }
}

fn take<'a>(input: &mut &'a [u8], at_most: usize) -> &'a [u8] {
    let (piece, rest) = input.split_at(at_most.min(input.len()));
    *input = rest;
    piece
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_long_body_for_a_drive_ends_on_a_page_boundary() {
        let body: Vec<u8> = (0..(64 << 10) + 77).map(|at| at as u8).collect();
        let (stream, mut decoder) =
            ([&header(1, body.len() as u32)[..], &body].concat().repeat(2), Decoder::for_drive());
        let frames: Vec<_> =
            stream.chunks(1).filter_map(|mut byte| decoder.decode(&mut byte).unwrap()).collect();
        assert_eq!(frames.len(), 2);
        for frame in frames {
            assert!(
                frame.body == body
                    && frame.body.as_ptr_range().end.addr().is_multiple_of(kelpie_env::ALIGNMENT)
            );
        }
    }

    proptest! {
        #[test]
        fn frames_survive_any_cutting(sent in vec((any::<u64>(), vec(any::<u8>(), 0..40)), 0..8), cut in 1..64usize) {
            let stream: Vec<u8> =
                sent.iter().flat_map(|(call, body)| [&header(*call, body.len() as u32)[..], body].concat()).collect();
            let (mut decoder, mut received) = (Decoder::default(), Vec::new());
            for mut piece in stream.chunks(cut) {
                while let Some(frame) = decoder.decode(&mut piece).unwrap() {
                    received.push((frame.call, frame.body.to_vec()));
                }
            }
            prop_assert_eq!(received, sent);
        }
    }

    #[test]
    fn the_size_limit_is_exact() {
        let decode = |length: usize| Decoder::default().decode(&mut &header(1, length as u32)[..]);
        assert_eq!(decode(MESSAGE_SIZE_MAX), Ok(None));
        assert_eq!(decode(MESSAGE_SIZE_MAX + 1), Err(Oversized(MESSAGE_SIZE_MAX + 1)));
    }
}
