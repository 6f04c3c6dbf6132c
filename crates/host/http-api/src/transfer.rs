//! The stream that carries a disk's contents, once a signed request has upgraded a connection.
//!
//! Each frame is a length and one message under AES-256-GCM. Frames are numbered by their place in the
//! stream, so none can be dropped, repeated or moved. Replies come in the order of the requests.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use kelpie_types::codec;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use ring::hmac::Tag;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};

/// The value of the `Upgrade` header.
pub(crate) const PROTOCOL: &str = "kelpie-transfer/1";
/// The most that one request reads or writes.
pub const CHUNK_SIZE: usize = 1 << 20;
const LENGTH_SIZE: usize = size_of::<u32>();
const FRAME_SIZE_MAX: usize = CHUNK_SIZE + (64 << 10);

/// Bytes and their place on the disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub offset: u64,
    pub data: Bytes,
}

/// Several requests run at once, so one that depends on another must wait for its reply.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Size,
    Read { offset: u64, length: u32 },
    Write { runs: Vec<Run> },
    Zero { offset: u64, length: u64 },
    Extents { offset: u64, length: u64 },
    Flush,
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Size(u64),
    Data(Run),
    /// Up to `end`, everything outside these ranges is a hole.
    Extents {
        data: Vec<Range<u64>>,
        end: u64,
    },
    /// No reply, but word that the disk's limits are holding the next one back. A `Session` passes over it.
    Throttled,
}

/// A reply, or in words why there is none.
pub(crate) type Outcome = Result<Reply, String>;

pub(crate) type Stream = hyper_util::rt::TokioIo<hyper::upgrade::Upgraded>;

pub(crate) struct Sender<S> {
    writer: WriteHalf<S>,
    cipher: Cipher,
}

pub(crate) struct Receiver<S> {
    reader: ReadHalf<S>,
    cipher: Cipher,
}

pub(crate) fn split<S: AsyncRead + AsyncWrite>(
    stream: S,
    send: Tag,
    receive: Tag,
) -> (Sender<S>, Receiver<S>) {
    let (reader, writer) = tokio::io::split(stream);
    (Sender { writer, cipher: Cipher::new(send) }, Receiver { reader, cipher: Cipher::new(receive) })
}

struct Cipher {
    key: LessSafeKey,
    frames: u64,
}

impl Cipher {
    fn new(key: Tag) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, key.as_ref()).expect("an HMAC-SHA256 tag is 32 bytes");
        Self { key: LessSafeKey::new(key), frames: 0 }
    }

    fn next_nonce(&mut self) -> Nonce {
        self.frames += 1;
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&self.frames.to_be_bytes());
        Nonce::assume_unique_for_key(nonce)
    }
}

impl<S: AsyncWrite> Sender<S> {
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let plain = codec::encode(message);
        let length = plain.len() + AES_256_GCM.tag_len();
        let mut frame = Vec::with_capacity(LENGTH_SIZE + length);
        frame.extend(u32::try_from(length).map_err(io::Error::other)?.to_be_bytes());
        frame.extend_from_slice(&plain);
        drop(plain);
        let nonce = self.cipher.next_nonce();
        let tag = self.cipher.key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut frame[LENGTH_SIZE..]);
        frame.extend_from_slice(tag.expect("frames are far below GCM's limit").as_ref());
        self.writer.write_all(&frame).await?;
        self.writer.flush().await
    }

    pub async fn close(&mut self) -> io::Result<()> {
        self.writer.shutdown().await
    }
}

impl<S: AsyncRead> Receiver<S> {
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let invalid = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
        let length = self.reader.read_u32().await? as usize;
        if length > FRAME_SIZE_MAX {
            return Err(invalid("a frame is too long"));
        }
        let mut frame = vec![0; length];
        self.reader.read_exact(&mut frame).await?;
        let nonce = self.cipher.next_nonce();
        let plain = self.cipher.key.open_in_place(nonce, Aad::empty(), &mut frame);
        codec::decode(plain.map_err(|_| invalid("a frame was altered on the way"))?)
            .map_err(|_| invalid("a frame is malformed"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    #[tokio::test]
    async fn frames_are_secret_and_cannot_be_repeated() {
        let key = Key::new(b"secret");
        let tag = key.transfer_key(&key.sign_request("00", "POST", "/", b""), "client");
        let (near, mut wire) = tokio::io::duplex(1024);
        split(near, tag, tag).0.send(&"a guest's password").await.unwrap();
        let mut frame = Vec::new();
        wire.read_to_end(&mut frame).await.unwrap();
        assert!(!String::from_utf8_lossy(&frame).contains("password"));

        let (far, mut wire) = tokio::io::duplex(1024);
        wire.write_all(&frame.repeat(2)).await.unwrap();
        let mut receiver = split(far, tag, tag).1;
        assert_eq!(receiver.receive::<String>().await.unwrap(), "a guest's password");
        assert_eq!(receiver.receive::<String>().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
