//! A client that says exactly what a test tells it to. It spells the protocol out for itself, and so checks
//! the numbers in `kelpie-nbd-wire`.

use bytes::{Buf, BufMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
pub const DISC: u16 = 2;
pub const FLUSH: u16 = 3;
pub const TRIM: u16 = 4;
pub const CACHE: u16 = 5;
pub const ZEROES: u16 = 6;
pub const STATUS: u16 = 7;

pub const EPERM: u32 = 1;
pub const EIO: u32 = 5;
pub const EINVAL: u32 = 22;
pub const ENOSPC: u32 = 28;

pub const ACK: u32 = 1;

pub struct Client {
    pub stream: DuplexStream,
    pub structured: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Reply {
    pub cookie: u64,
    pub errno: u32,
    /// What was read, or the payload of any other kind of chunk.
    pub data: Vec<u8>,
    /// How many of them had data that was read.
    pub chunks: usize,
}

pub fn string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

pub fn go(export: &str) -> Vec<u8> {
    [string(export), vec![0, 0]].concat()
}

/// The cookie is the offset.
pub fn request(command: u16, flags: u16, offset: u64, length: u64) -> Vec<u8> {
    let mut out = Vec::new();
    out.put_u32(0x2560_9513);
    out.put_u16(flags);
    out.put_u16(command);
    out.put_u64(offset);
    out.put_u64(offset);
    out.put_u32(length.try_into().unwrap());
    out
}

/// A request that writes sevens.
pub fn write(offset: u64, length: u64) -> Vec<u8> {
    [request(WRITE, 0, offset, length), vec![7; length as usize]].concat()
}

impl Client {
    pub async fn greet(stream: DuplexStream) -> Self {
        let mut client = Self { stream, structured: false };
        assert_eq!(client.take(18).await, b"NBDMAGICIHAVEOPT\0\x03");
        client.send(&[0, 0, 0, 1]).await;
        client
    }

    pub async fn send(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    pub async fn take(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.stream.read_exact(&mut bytes).await.unwrap();
        bytes
    }

    /// Everything until the server closes.
    pub async fn rest(&mut self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.stream.read_to_end(&mut bytes).await.unwrap();
        bytes
    }

    pub async fn send_option(&mut self, code: u32, data: &[u8]) {
        self.send(&[b"IHAVEOPT", &code.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat())
            .await;
    }

    /// The kind and data of the final reply.
    pub async fn option(&mut self, code: u32, data: &[u8]) -> (u32, Vec<u8>) {
        self.send_option(code, data).await;
        loop {
            let mut header = &self.take(20).await[..];
            assert_eq!((header.get_u64(), header.get_u32()), (0x0003_e889_0455_65a9, code));
            let kind = header.get_u32();
            let data = self.take(header.get_u32() as usize).await;
            if kind == ACK || kind >> 31 == 1 {
                return (kind, data);
            }
        }
    }

    pub async fn open(&mut self, export: &str, structured: bool) {
        self.structured = structured;
        if structured {
            assert_eq!(self.option(8, &[]).await.0, ACK);
            let query = [string(export), vec![0, 0, 0, 1], string("base:allocation")].concat();
            assert_eq!(self.option(10, &query).await.0, ACK);
        }
        assert_eq!(self.option(7, &go(export)).await.0, ACK);
    }

    /// `read_length` is how much data follows a simple reply that reports success.
    pub async fn reply(&mut self, read_length: u64) -> Reply {
        let mut reply = Reply::default();
        loop {
            let mut header = &self.take(16).await[..];
            if header.get_u32() == 0x6744_6698 {
                assert!(!self.structured || read_length == 0, "a read needs a structured reply");
                (reply.errno, reply.cookie) = (header.get_u32(), header.get_u64());
                reply.data = self.take(if reply.errno == 0 { read_length as usize } else { 0 }).await;
                return reply;
            }
            assert!(self.structured);
            let (done, kind) = (header.get_u16() == 1, header.get_u16());
            reply.cookie = header.get_u64();
            let length = self.stream.read_u32().await.unwrap();
            let mut payload = &self.take(length as usize).await[..];
            match kind {
                0 => assert!(done && payload.is_empty()),
                1 => {
                    reply.chunks += 1;
                    let start = (payload.get_u64() - reply.cookie) as usize;
                    reply.data.resize(reply.data.len().max(start + payload.len()), 0);
                    reply.data[start..][..payload.len()].copy_from_slice(payload);
                }
                0x8001 => (reply.errno, reply.data) = (payload.get_u32(), payload[2..].to_vec()),
                _ => reply.data = payload.to_vec(),
            }
            if done {
                return reply;
            }
        }
    }

    /// Writes carry ones.
    pub async fn ask(&mut self, command: u16, flags: u16, offset: u64, length: u64) -> Reply {
        self.send(&request(command, flags, offset, length)).await;
        if command == WRITE {
            self.send(&vec![1; length as usize]).await;
        }
        let reply = self.reply(if command == READ { length } else { 0 }).await;
        assert_eq!(reply.cookie, offset);
        reply
    }
}

/// Takes one reply of either kind, or one chunk, and drops its data. Gives the cookie and error of a request that
/// is thereby answered. `data_length` says what follows a simple reply of success, by its cookie.
pub async fn skim_reply(
    input: &mut (impl AsyncReadExt + Unpin),
    data_length: impl Fn(u64) -> u64,
) -> Option<(u64, u32)> {
    let (magic, word) = (input.read_u32().await.unwrap(), input.read_u32().await.unwrap());
    let cookie = input.read_u64().await.unwrap();
    if magic == 0x6744_6698 {
        input
            .read_exact(&mut vec![0; if word == 0 { data_length(cookie) as usize } else { 0 }])
            .await
            .unwrap();
        return Some((cookie, word));
    }
    let mut payload = vec![0; input.read_u32().await.unwrap() as usize];
    input.read_exact(&mut payload).await.unwrap();
    let (is_last, is_error) = (word >> 16 == 1, word & 0x8000 != 0);
    assert!(is_last || !is_error, "an error that isn't a reply's last chunk");
    is_last.then(|| (cookie, if is_error { (&payload[..]).get_u32() } else { 0 }))
}
