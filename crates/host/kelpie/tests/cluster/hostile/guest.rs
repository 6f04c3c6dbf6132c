//! Requests that are small to send, and were once costly to serve, to fold or to replay.
//!
//! Each must succeed, unless its guest has queued more than the cluster can do in 25 s, as docs/internals/bounds.md says.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use kelpie_nbd_wire::transmission::{CHUNK_BLOCK_STATUS, CHUNK_ERROR, CHUNK_MAGIC, Request};

use super::device::{DATA, DISCARD, Qemu, READ, RING_SIZE};
use super::{DISK_SIZE, GIB, assert_may_fail};
use crate::harness::nbd::{Client, Command, EIO};
use crate::harness::*;

/// Of an NBD request, which counts in 32 bits.
const LENGTH_MAX: usize = 4 * GIB - BLOCK;

fn connect(path: &str) -> Client {
    eventually("a VM's socket to serve", || Client::connect_unix(Path::new(path), ""))
}

fn request(command: Command, offset: usize, length: usize) -> [u8; Request::SIZE] {
    Request { flags: 0, command, cookie: 0, offset: offset as u64, length: length as u32 }.encode()
}

pub fn trim_written_slots_again_and_again(path: &str) {
    const DEPTH: usize = 128;
    let mut client = connect(path);
    let writes = (0..1024).map(|slot| (Command::Write, slot * OBJECT, BLOCK, &[1; BLOCK][..]));
    let trims = std::iter::repeat_n((Command::Trim, 0, LENGTH_MAX, &[][..]), 10_000);
    // After an error the disk may be out of service, and then the next batch needn't wait.
    let mut served_at = Instant::now();
    for batch in writes.chain(trims).collect::<Vec<_>>().chunks(DEPTH) {
        for &(command, offset, length, data) in batch {
            client.send(command, offset, length, data).unwrap();
        }
        let errors = batch.iter().filter_map(|_| client.receive().err()).inspect(|error| {
            assert_eq!(*error, EIO);
            assert_may_fail(served_at);
        });
        if errors.count() == 0 {
            served_at = Instant::now();
        }
    }
}

/// Each reply is one byte of a large write.
pub fn leave_replies_unread(path: &str) {
    let (mut client, data) = (connect(path), pattern(MIB));
    // This fills the socket, so that later replies stay in the node.
    client.send(Command::Read, 32 * MIB, MIB, &[]).unwrap();
    for _ in 0..600 {
        client.send(Command::Write, 0, MIB, &data).unwrap();
        client.send(Command::Read, 0, 1, &[]).unwrap();
    }
}

pub fn ask_for_many_extents(path: &str) {
    let option = |code: u32, data: &[u8]| {
        [b"IHAVEOPT", &code.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
    };
    let (structured_replies, set_meta_context, export_name) = (8, 10, 1);
    let mut bytes = [
        3_u32.to_be_bytes().into(),
        option(structured_replies, &[]),
        option(set_meta_context, b"\0\0\0\0\0\0\0\x01\0\0\0\x0fbase:allocation"),
        option(export_name, &[]),
    ]
    .concat();
    bytes.extend((0..20_000).flat_map(|number| request(Command::Trim, 2 * number * BLOCK, BLOCK)));
    bytes.extend(request(Command::BlockStatus, 0, LENGTH_MAX).repeat(256));
    bytes.extend(request(Command::Disconnect, 0, 0));

    let (socket, mut replies) = (UnixStream::connect(path).unwrap(), Vec::new());
    socket.set_read_timeout(Some(GIVE_UP)).and(socket.set_write_timeout(Some(GIVE_UP))).unwrap();
    let began = Instant::now();
    std::thread::scope(|scope| {
        scope.spawn(|| (&socket).write_all(&bytes).unwrap());
        (&socket).read_to_end(&mut replies).unwrap();
    });
    // A chunk's magic number, the flag of a last one, and its type.
    let count = |kind: u16| {
        let start = [&CHUNK_MAGIC.to_be_bytes()[..], &[0, 1], &kind.to_be_bytes()].concat();
        replies.windows(start.len()).filter(|window| *window == start).count()
    };
    if (count(CHUNK_BLOCK_STATUS), count(CHUNK_ERROR)) != (256, 0) {
        assert_may_fail(began);
        assert!(count(CHUNK_BLOCK_STATUS) + count(CHUNK_ERROR) >= 256);
    }
}

pub fn discard_the_whole_disk(path: &str) {
    let mut qemu = Qemu::boot(path, MIB);
    let ranges = [0, (DISK_SIZE / SECTOR) as u64].map(u64::to_le_bytes).as_flattened().repeat(32);
    qemu.put(DATA, &ranges);
    for copies in [1, RING_SIZE] {
        qemu.ask(DISCARD, &[(DATA, ranges.len())], copies);
    }
}

/// All its buffers are the same memory. It doesn't wait for the end.
pub fn read_a_sparse_snapshot_at_one_go(path: &str) {
    const BUFFER_SIZE: usize = 16 * MIB;
    let mut qemu = Qemu::boot(path, DATA + BUFFER_SIZE);
    qemu.put(DATA, &[1]);
    qemu.offer(READ, &[(DATA, BUFFER_SIZE); 1000], RING_SIZE);
    until("the read to begin", || qemu.get(DATA), |byte| *byte == [0]);
    std::thread::sleep(Duration::from_secs(1));
}
