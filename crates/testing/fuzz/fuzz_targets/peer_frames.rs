//! Any stream of peer frames, cut anyhow. The frames that come out must spell the stream again.

#![no_main]

use kelpie_env::MESSAGE_SIZE_MAX;
use kelpie_fuzz as _;
use kelpie_os::frame::{Decoder, HEADER_SIZE, header};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&cut, stream)) = input.split_first() else { return };
    let (mut decoder, mut rest, mut refused) = (Decoder::default(), stream, false);
    'stream: for mut piece in stream.chunks(1 + usize::from(cut)) {
        while !piece.is_empty() {
            match decoder.decode(&mut piece) {
                Ok(Some(frame)) => {
                    let again = [&header(frame.call, frame.body.len() as u32)[..], &frame.body].concat();
                    rest = rest.strip_prefix(&again[..]).expect("a frame differs from what was sent");
                }
                Ok(None) => assert!(piece.is_empty()),
                Err(_) => {
                    refused = true;
                    break 'stream;
                }
            }
        }
    }
    let claimed = rest.first_chunk::<HEADER_SIZE>().map(|&[a, b, c, d, ..]| u32::from_le_bytes([a, b, c, d]));
    assert_eq!(refused, claimed.is_some_and(|length| length as usize > MESSAGE_SIZE_MAX));
    assert!(claimed.is_none_or(|length| rest.len() < HEADER_SIZE + length as usize), "a frame was held back");
});
