//! TLS 1.3's records (RFC 8446, section 5), sealed and opened in place.
//!
//! Rustls does the handshake and derives every key. Its own record layer copies each byte four times, and allocates
//! for each record. This one is the same on the wire, and its tests talk to rustls.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use aws_lc_rs::aead::{self, Aad, LessSafeKey, UnboundKey};
use rustls::crypto::cipher::{Iv, Nonce};
use rustls::kernel::KernelConnection;
use rustls::{ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage};

pub const HEADER_SIZE: usize = 5;
pub const PLAINTEXT_SIZE_MAX: usize = 16 << 10;
/// What sealing adds: the header, the content's type and the tag.
pub const OVERHEAD: usize = HEADER_SIZE + 1 + TAG_SIZE;
/// With its header, and any padding that the standard allows.
pub const RECORD_SIZE_MAX: usize = HEADER_SIZE + PLAINTEXT_SIZE_MAX + 256;
const TAG_SIZE: usize = 16;

const CHANGE_CIPHER_SPEC: u8 = 20;
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
/// Asks the other end to change its key as well.
const KEY_UPDATE_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];
/// Half of what rustls allows an AES-GCM key.
const RECORDS_PER_KEY: u64 = 1 << 23;

/// The number of the first record, and the key.
type Secrets = (u64, ConnectionTrafficSecrets);

#[derive(Clone, Copy)]
pub enum Direction {
    Sending,
    Receiving,
}

/// What a connection's two directions share, though they may be on different threads.
struct KeySchedule {
    derive: Mutex<Box<dyn FnMut(Direction) -> NextSecrets + Send>>,
    is_update_requested: AtomicBool,
}

type NextSecrets = Result<Secrets, Error>;

impl KeySchedule {
    fn next_key(&self, direction: Direction) -> Result<TrafficKey, Error> {
        TrafficKey::new(self.derive.lock().expect("nothing panics under this lock")(direction)?)
    }
}

struct TrafficKey {
    key: LessSafeKey,
    iv: Iv,
    sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secrets): Secrets) -> Result<Self, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(Error::General("the cipher isn't one that was offered".into())),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("a key has its cipher's length");
        Ok(Self { key: LessSafeKey::new(key), iv, sequence })
    }

    /// Never the same twice.
    fn next_nonce(&mut self) -> aead::Nonce {
        let Nonce(nonce) = Nonce::new(&self.iv, self.sequence);
        self.sequence = self.sequence.strict_add(1);
        aead::Nonce::assume_unique_for_key(nonce)
    }
}

pub struct Sealer {
    key: TrafficKey,
    schedule: Arc<KeySchedule>,
    records_per_key: u64,
}

pub struct Opener {
    key: TrafficKey,
    schedule: Arc<KeySchedule>,
}

pub fn ciphers<Data: Send + 'static>(
    secrets: ExtractedSecrets,
    mut connection: KernelConnection<Data>,
) -> Result<(Sealer, Opener), Error> {
    ciphers_deriving(secrets, move |direction| match direction {
        Direction::Sending => connection.update_tx_secret(),
        Direction::Receiving => connection.update_rx_secret(),
    })
}

/// `derive` gives a direction's next key. The fuzzer has no handshake to take that from.
pub fn ciphers_deriving(
    secrets: ExtractedSecrets,
    derive: impl FnMut(Direction) -> NextSecrets + Send + 'static,
) -> Result<(Sealer, Opener), Error> {
    let schedule =
        Arc::new(KeySchedule { derive: Mutex::new(Box::new(derive)), is_update_requested: false.into() });
    let opener = Opener { key: TrafficKey::new(secrets.rx)?, schedule: schedule.clone() };
    Ok((Sealer { key: TrafficKey::new(secrets.tx)?, schedule, records_per_key: RECORDS_PER_KEY }, opener))
}

/// How many bytes follow this header.
pub fn body_length(&[kind, major_version, _, high, low]: &[u8; HEADER_SIZE]) -> Result<usize, Error> {
    let length = usize::from(u16::from_be_bytes([high, low]));
    if !(CHANGE_CIPHER_SPEC..=APPLICATION_DATA).contains(&kind) || major_version != 3 {
        return Err(InvalidMessage::InvalidContentType.into());
    }
    if HEADER_SIZE + length > RECORD_SIZE_MAX { Err(Error::PeerSentOversizedRecord) } else { Ok(length) }
}

/// Writes the header of a record with `length` bytes of data.
fn begin_record(buffer: &mut [u8], length: usize) -> [u8; HEADER_SIZE] {
    assert!(length <= PLAINTEXT_SIZE_MAX, "{length} bytes don't fit in a record");
    let [high, low] = ((length + 1 + TAG_SIZE) as u16).to_be_bytes();
    let header = [APPLICATION_DATA, 3, 3, high, low];
    buffer[..HEADER_SIZE].copy_from_slice(&header);
    header
}

impl Sealer {
    /// Changes the key if that is due, with a record at the start of `buffer` that says so. Gives its length, or zero.
    pub fn update_key_if_due(&mut self, buffer: &mut [u8]) -> Result<usize, Error> {
        if self.key.sequence < self.records_per_key && !self.schedule.is_update_requested.load(Relaxed) {
            return Ok(0);
        }
        self.schedule.is_update_requested.store(false, Relaxed);
        buffer[HEADER_SIZE..][..KEY_UPDATE.len()].copy_from_slice(&KEY_UPDATE);
        let length = self.seal_as(HANDSHAKE, buffer, KEY_UPDATE.len());
        self.key = self.schedule.next_key(Direction::Sending)?;
        Ok(length)
    }

    /// Makes a record of the `length` bytes that follow the room for a header in `buffer`. Gives the record's length.
    pub fn seal(&mut self, buffer: &mut [u8], length: usize) -> usize {
        self.seal_as(APPLICATION_DATA, buffer, length)
    }

    /// Like [`seal`](Self::seal), for bytes that are elsewhere, and so needn't be copied first.
    pub fn seal_from(&mut self, plaintext: &[u8], buffer: &mut [u8]) -> usize {
        let (header, nonce) = (begin_record(buffer, plaintext.len()), self.key.next_nonce());
        let (content, rest) = buffer[HEADER_SIZE..].split_at_mut(plaintext.len());
        let (kind, end) = (&[APPLICATION_DATA], &mut rest[..1 + TAG_SIZE]);
        let sealed =
            self.key.key.seal_out_of_place_scatter(nonce, Aad::from(header), plaintext, content, kind, end);
        sealed.expect("a record isn't too long to encrypt");
        plaintext.len() + OVERHEAD
    }

    fn seal_as(&mut self, kind: u8, buffer: &mut [u8], length: usize) -> usize {
        let header = begin_record(buffer, length);
        let (content, rest) = buffer[HEADER_SIZE..].split_at_mut(length + 1);
        content[length] = kind;
        let nonce = self.key.next_nonce();
        let tag = self.key.key.seal_in_place_separate_tag(nonce, Aad::from(header), content);
        rest[..TAG_SIZE].copy_from_slice(tag.expect("a record isn't too long to encrypt").as_ref());
        length + OVERHEAD
    }
}

impl Opener {
    /// Takes a record off the front of `input`, if a whole one is there, and gives its data.
    pub fn open<'a>(&mut self, input: &mut &'a mut [u8]) -> Result<Option<&'a [u8]>, Error> {
        let Some(&header) = input.first_chunk() else { return Ok(None) };
        let Some(record) = input.split_off_mut(..HEADER_SIZE + body_length(&header)?) else {
            return Ok(None);
        };
        let nonce = self.key.next_nonce();
        let padded = self.key.key.open_in_place(nonce, Aad::from(header), &mut record[HEADER_SIZE..]);
        self.unwrap_content(padded.map_err(|_| Error::DecryptError)?).map(Some)
    }

    /// The room that [`open_into`](Self::open_into) needs, if a whole record is at the front of `input`.
    pub fn room_needed(input: &[u8]) -> Option<usize> {
        let length = body_length(input.first_chunk()?).ok()?;
        length.checked_sub(TAG_SIZE).filter(|_| input.len() >= HEADER_SIZE + length)
    }

    /// Takes that record off, and puts its data at the start of `room`, which is only written to before it is filled.
    /// Gives the data's length.
    pub fn open_into(&mut self, input: &mut &mut [u8], room: &mut [u8]) -> Result<usize, Error> {
        assert_eq!(Self::room_needed(input), Some(room.len()));
        let record = input.split_off_mut(..HEADER_SIZE + room.len() + TAG_SIZE).expect("it is whole");
        let (header, rest) = record.split_at(HEADER_SIZE);
        let ((sealed, tag), nonce) = (rest.split_at(room.len()), self.key.next_nonce());
        let opened = self.key.key.open_separate_gather(nonce, Aad::from(header), sealed, tag, room);
        opened.map_err(|_| Error::DecryptError)?;
        self.unwrap_content(room).map(<[u8]>::len)
    }

    /// The data at the start of a record's plaintext. It acts on anything else.
    fn unwrap_content<'a>(&mut self, padded: &'a [u8]) -> Result<&'a [u8], Error> {
        let end = padded.iter().rposition(|&byte| byte != 0).ok_or(InvalidMessage::InvalidContentType)?;
        match (padded[end], &padded[..end]) {
            (APPLICATION_DATA, data) => Ok(data),
            (HANDSHAKE, message) if message == KEY_UPDATE || message == KEY_UPDATE_REQUEST => {
                self.schedule.is_update_requested.fetch_or(message == KEY_UPDATE_REQUEST, Relaxed);
                self.key = self.schedule.next_key(Direction::Receiving)?;
                Ok(&[])
            }
            (ALERT, &[_, description]) => Err(Error::AlertReceived(description.into())),
            _ => Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::cipher_suite::{TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio_rustls::TlsConnector;
    use tokio_rustls::client::TlsStream;

    use super::*;
    use crate::Keyring;
    use crate::peer::handshake::{self, Session};

    /// Our end of a connection, whose other end is rustls's own.
    async fn connected() -> (TcpStream, Session, TlsStream<TcpStream>) {
        let secret = Keyring::generate();
        let (mut client, mut server) = (secret.tls_client(), secret.tls_server());
        (client.alpn_protocols, server.alpn_protocols) = (vec!["a".into()], vec!["a".into()]);
        server.enable_secret_extraction = true;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let theirs = TcpStream::connect(address).await.unwrap();
        let (mut ours, _) = listener.accept().await.unwrap();
        let connect = TlsConnector::from(Arc::new(client)).connect(address.ip().into(), theirs);
        let (session, theirs) = futures::join!(handshake::accept(&mut ours, server.into()), connect);
        (ours, session.unwrap(), theirs.unwrap())
    }

    async fn read_record(socket: &mut TcpStream) -> Vec<u8> {
        let mut header = [0; HEADER_SIZE];
        socket.read_exact(&mut header).await.unwrap();
        let mut body = vec![0; body_length(&header).unwrap()];
        socket.read_exact(&mut body).await.unwrap();
        [&header[..], &body].concat()
    }

    #[test]
    fn a_key_is_replaced_well_within_its_ciphers_limit() {
        for suite in [TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256] {
            assert!(RECORDS_PER_KEY <= suite.tls13().unwrap().common.confidentiality_limit / 2);
        }
    }

    #[test]
    fn rustls_reads_our_records_across_key_updates() {
        crate::run(async |_| {
            let (mut socket, Session { mut sealer, .. }, mut theirs) = connected().await;
            sealer.records_per_key = 6;
            let mut updates = 0;
            for length in [1, 2, 100, PLAINTEXT_SIZE_MAX].repeat(4) {
                let mut buffer = vec![7; 2 * RECORD_SIZE_MAX];
                let start = sealer.update_key_if_due(&mut buffer).unwrap();
                updates += usize::from(start > 0);
                let middle = start + sealer.seal(&mut buffer[start..], length);
                let end = middle + sealer.seal_from(&vec![8; length], &mut buffer[middle..]);
                socket.write_all(&buffer[..end]).await.unwrap();
                let mut received = vec![0; 2 * length];
                theirs.read_exact(&mut received).await.unwrap();
                assert_eq!(received, [vec![7; length], vec![8; length]].concat());
            }
            assert_eq!(updates, 5);
        });
    }

    #[test]
    fn a_key_update_from_rustls_is_followed_and_answered() {
        crate::run(async |_| {
            let (mut socket, Session { mut sealer, mut opener, .. }, mut theirs) = connected().await;
            theirs.get_mut().1.refresh_traffic_keys().unwrap();
            theirs.write_all(b"ends in zeros\0\0").await.unwrap();
            for expected in [&b""[..], b"ends in zeros\0\0"] {
                let mut record = read_record(&mut socket).await;
                assert_eq!(opener.open(&mut &mut record[..]), Ok(Some(expected)));
            }
            let lengths = [(); 2].map(|()| sealer.update_key_if_due(&mut [0; 100]).unwrap());
            assert_eq!(lengths, [KEY_UPDATE.len() + OVERHEAD, 0]);
        });
    }

    #[test]
    fn a_record_opens_only_whole_unaltered_and_in_its_place() {
        crate::run(async |_| {
            let (mut socket, Session { mut opener, .. }, mut theirs) = connected().await;
            theirs.write_all(b"once").await.unwrap();
            let record = read_record(&mut socket).await;
            for index in 0..record.len() {
                assert_eq!(opener.open(&mut &mut record.clone()[..index]), Ok(None));
                let mut altered = [&record[..], &[0; 300]].concat();
                altered[index] ^= 1;
                assert!(opener.open(&mut &mut altered[..]).is_err(), "byte {index} may be altered");
                opener.key.sequence = 0;
            }
            assert_eq!(opener.open(&mut &mut record.clone()[..]), Ok(Some(&b"once"[..])));
            assert_eq!(opener.open(&mut &mut record.clone()[..]), Err(Error::DecryptError));
        });
    }

    /// The two ends of one direction, with fixed keys. The key changes after every second record.
    fn ends() -> (Sealer, Opener) {
        let [sending, receiving] = [(); 2].map(|()| {
            let mut count = 0;
            let derive = move |_| {
                count += 1;
                let (key, iv) = ([count; 32].into(), [count; 12].into());
                Ok((0, ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv }))
            };
            Arc::new(KeySchedule { derive: Mutex::new(Box::new(derive)), is_update_requested: false.into() })
        });
        let opener = Opener { key: receiving.next_key(Direction::Receiving).unwrap(), schedule: receiving };
        let key = sending.next_key(Direction::Sending).unwrap();
        (Sealer { key, schedule: sending, records_per_key: 2 }, opener)
    }

    const MESSAGES: [&[u8]; 5] = [b"first", b"", &[0; 40], &KEY_UPDATE, b"last"];

    fn sealed_stream() -> Vec<u8> {
        let (mut sealer, mut buffer) = (ends().0, [0; 100]);
        let seal = |message: &[u8]| {
            let start = sealer.update_key_if_due(&mut buffer).unwrap();
            buffer[start + HEADER_SIZE..][..message.len()].copy_from_slice(message);
            let end = start + sealer.seal(&mut buffer[start..], message.len());
            buffer[..end].to_vec()
        };
        MESSAGES.map(seal).concat()
    }

    /// What a stream gives when it arrives in pieces of `size`, and the error that ends it.
    fn open_in_pieces(stream: &[u8], size: usize) -> (Vec<u8>, Option<Error>) {
        let (mut opener, mut unfinished, mut data) = (ends().1, Vec::new(), Vec::new());
        for piece in stream.chunks(size) {
            let mut input = &mut [&unfinished, piece].concat()[..];
            while let Some(opened) = opener.open(&mut input).transpose() {
                match opened {
                    Ok(plaintext) => data.extend(plaintext),
                    Err(error) => return (data, Some(error)),
                }
            }
            unfinished = input.to_vec();
        }
        (data, None)
    }

    #[test]
    fn a_stream_may_be_split_or_cut_short_anywhere() {
        let (stream, sent) = (sealed_stream(), MESSAGES.concat());
        for size in 1..stream.len() {
            assert_eq!(open_in_pieces(&stream, size), (sent.clone(), None));
            let (data, error) = open_in_pieces(&stream[..size], 7);
            assert!(error.is_none() && sent.starts_with(&data) && data != sent, "cut at {size}");
        }
    }

    #[test]
    fn any_flipped_bit_or_missing_byte_ends_a_stream_with_no_wrong_data() {
        let (stream, sent) = (sealed_stream(), MESSAGES.concat());
        for index in 0..stream.len() {
            let flips = (0..8).map(|bit| vec![stream[index] ^ 1 << bit]);
            for replacement in flips.chain([Vec::new()]) {
                // A length that has grown shows only once that much has come.
                let parts = [&stream[..index], &replacement, &stream[index + 1..], &[0; RECORD_SIZE_MAX]];
                let (data, error) = open_in_pieces(&parts.concat(), 4096);
                assert!(error.is_some() && sent.starts_with(&data) && data != sent, "byte {index}");
            }
        }
    }

    #[test]
    fn a_record_that_is_too_short_or_too_long_is_refused() {
        let longest = RECORD_SIZE_MAX - HEADER_SIZE;
        for length in (0..=TAG_SIZE + 1).chain([longest, longest + 1, u16::MAX.into()]) {
            let record =
                [&[APPLICATION_DATA, 3, 3], &(length as u16).to_be_bytes()[..], &vec![0; length]].concat();
            let error = if length > longest { Error::PeerSentOversizedRecord } else { Error::DecryptError };
            assert_eq!(open_in_pieces(&record, 4096), (Vec::new(), Some(error)));
        }
    }

    #[test]
    fn a_sealed_record_that_is_neither_data_nor_a_key_update_is_refused() {
        for kind in [0, CHANGE_CIPHER_SPEC, ALERT, HANDSHAKE, u8::MAX] {
            for content in [&[][..], &[0; 3], &[1, 0], &KEY_UPDATE[..4], &[24, 0, 0, 1, 2]] {
                let mut record = [&[0; HEADER_SIZE], content, &[0; 1 + TAG_SIZE]].concat();
                ends().0.seal_as(kind, &mut record, content.len());
                let (data, error) = open_in_pieces(&record, 1);
                assert!(
                    data.is_empty() && error.is_some_and(|it| it != Error::DecryptError),
                    "{kind}: {content:?}"
                );
            }
        }
    }
}
