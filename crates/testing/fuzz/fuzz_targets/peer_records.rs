//! TLS records with any contents, sealed here by the standard's rules, then edited and cut anyhow.
//! What is opened must begin the data that was sealed, and be all of it if nothing was edited.

#![no_main]

// It is private to its crate, so it is compiled in.
#[path = "../../../host/os/src/peer/record.rs"]
#[expect(dead_code, reason = "there is no handshake here, and nothing is sent")]
mod record;

use arbitrary::Arbitrary;
use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use kelpie_fuzz::Splice;
use rustls::{ConnectionTrafficSecrets, ExtractedSecrets};

const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const TAG_SIZE: usize = 16;
/// RFC 8446, section 5.2.
const BODY_SIZE_MAX: usize = (1 << 14) + 256;

#[derive(Arbitrary, Debug)]
enum Content {
    Data(Vec<u8>),
    KeyUpdate {
        wants_ours: bool,
    },
    /// It ends with its type.
    Any(Vec<u8>),
}

#[derive(Arbitrary, Debug)]
struct Input {
    cut: u16,
    /// Each with its length of padding.
    records: Vec<(Content, u16)>,
    splices: Vec<Splice>,
}

fn secrets(generation: u8) -> (u64, ConnectionTrafficSecrets) {
    (0, ConnectionTrafficSecrets::Chacha20Poly1305 { key: [generation; 32].into(), iv: [0; 12].into() })
}

fn seal(generation: u8, sequence: u128, mut body: Vec<u8>) -> Vec<u8> {
    let [high, low] = ((body.len() + TAG_SIZE) as u16).to_be_bytes();
    let header = [APPLICATION_DATA, 3, 3, high, low];
    let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &[generation; 32]).unwrap());
    let nonce = Nonce::assume_unique_for_key(*sequence.to_be_bytes().last_chunk().unwrap());
    key.seal_in_place_append_tag(nonce, Aad::from(header), &mut body).unwrap();
    [&header[..], &body].concat()
}

/// The stream, the data before its first record that must be refused, and whether it has one.
fn send(records: Vec<(Content, u16)>) -> (Vec<u8>, Vec<u8>, bool) {
    let (mut stream, mut data, mut is_bad, mut generation, mut sequence) =
        (Vec::new(), Vec::new(), false, 0, 0);
    for (content, padding) in records.into_iter().take(16) {
        let inner = match content {
            Content::Data(bytes) => [bytes, vec![APPLICATION_DATA]].concat(),
            Content::KeyUpdate { wants_ours } => vec![24, 0, 0, 1, wants_ours.into(), HANDSHAKE],
            Content::Any(bytes) => bytes,
        };
        let body = [&inner[..], &vec![0; usize::from(padding) % (BODY_SIZE_MAX + 1)]].concat();
        is_bad |= body.len() + TAG_SIZE > BODY_SIZE_MAX;
        stream.extend(seal(generation, sequence, body));
        sequence += 1;
        match &inner[..inner.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)] {
            [bytes @ .., APPLICATION_DATA] if !is_bad => data.extend(bytes),
            [24, 0, 0, 1, 0 | 1, HANDSHAKE] => (generation, sequence) = (generation + 1, 0),
            _ => is_bad = true,
        }
    }
    (stream, data, is_bad)
}

fn receive(stream: &[u8], cut: usize) -> (Vec<u8>, bool) {
    let mut generation = 0;
    let derive = move |_| {
        generation += 1;
        Ok(secrets(generation))
    };
    let first = ExtractedSecrets { tx: secrets(0), rx: secrets(0) };
    let (_, mut opener) = record::ciphers_deriving(first, derive).unwrap();
    let (mut unfinished, mut data) = (Vec::new(), Vec::new());
    for piece in stream.chunks(cut) {
        unfinished.extend(piece);
        let mut rest = &mut unfinished[..];
        while let Some(opened) = opener.open(&mut rest).transpose() {
            let Ok(plaintext) = opened else { return (data, true) };
            data.extend(plaintext);
        }
        let left = rest.len();
        assert!(left < record::RECORD_SIZE_MAX, "a connection has no room for so long a record");
        unfinished.drain(..unfinished.len() - left);
    }
    (data, false)
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (stream, sent, is_bad) = send(input.records);
    let mut edited = stream.clone();
    input.splices.iter().for_each(|splice| splice.apply(&mut edited));
    let (data, is_refused) = receive(&edited, 1 + usize::from(input.cut));
    assert!(sent.starts_with(&data), "it gave data that wasn't sent");
    if edited == stream {
        assert_eq!((data, is_refused), (sent, is_bad));
    }
});
