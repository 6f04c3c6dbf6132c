//! The stream that carries a disk's contents, once a request has upgraded a connection.
//!
//! Each frame is a length and one message. Replies come in the order of the requests.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use kelpie_types::{BLOCK_SIZE, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadHalf, WriteHalf};

/// The value of the `Upgrade` header.
pub const PROTOCOL: &str = "kelpie-transfer/2";
/// The most that one request reads or writes.
pub const CHUNK_SIZE: usize = 1 << 20;
/// Without it, TLS reads its socket 4 KiB at a time.
pub const SOCKET_BUFFER_SIZE: usize = 32 << 10;
const FRAME_SIZE_MAX: usize = CHUNK_SIZE + (64 << 10);

/// Bytes and their place on the disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub offset: u64,
    pub data: Bytes,
}

/// The longest stretches of blocks that aren't all zeros.
pub fn nonzero_ranges(bytes: &[u8]) -> Vec<Range<usize>> {
    let mut ranges: Vec<Range<usize>> = Vec::new();
    for (start, block) in (0..).step_by(BLOCK_SIZE).zip(bytes.chunks(BLOCK_SIZE)) {
        match ranges.last_mut() {
            _ if *block == [0; BLOCK_SIZE][..block.len()] => {}
            Some(last) if last.end == start => last.end += block.len(),
            _ => ranges.push(start..start + block.len()),
        }
    }
    ranges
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
pub type Outcome = Result<Reply, String>;

pub type Stream = hyper_util::rt::TokioIo<hyper::upgrade::Upgraded>;

pub struct Sender<S>(WriteHalf<S>);

pub struct Receiver<S>(ReadHalf<S>);

pub fn split<S: AsyncRead + AsyncWrite>(stream: S) -> (Sender<S>, Receiver<S>) {
    let (reader, writer) = tokio::io::split(stream);
    (Sender(writer), Receiver(reader))
}

impl<S: AsyncWrite> Sender<S> {
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let frame = codec::encode(message);
        self.0.write_u32(u32::try_from(frame.len()).map_err(io::Error::other)?).await?;
        self.0.write_all(&frame).await?;
        self.0.flush().await
    }

    pub async fn close(&mut self) -> io::Result<()> {
        self.0.shutdown().await
    }
}

impl<S: AsyncRead> Receiver<S> {
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let invalid = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
        let length = self.0.read_u32().await? as usize;
        if length > FRAME_SIZE_MAX {
            return Err(invalid("a frame is too long"));
        }
        let mut frame = vec![0; length];
        self.0.read_exact(&mut frame).await?;
        codec::decode(&frame).map_err(|_| invalid("a frame is malformed"))
    }
}
