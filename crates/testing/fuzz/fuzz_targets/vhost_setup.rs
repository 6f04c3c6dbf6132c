//! QEMU's messages, edited and in any order, into a relay's device. It may refuse them, but must neither crash nor hang.

#![no_main]

use std::fs::File;
use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};

use arbitrary::Arbitrary;
use kelpie_fuzz::Splice;
use kelpie_vhost::wire::{Disk, Hello, State, Verdict, Version, greeting};
use kelpie_vhost::{Device, Mappings};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use vhost::vhost_user::message::FrontendReq;

const MEMORY_SIZE: u64 = 8192;
const HOST_ADDRESS: u64 = 1 << 40;
// In the guest's memory, after the descriptors.
const AVAILABLE: u64 = 128;
const USED: u64 = 160;
const REQUEST: u64 = 256;
const FILES_MAX: usize = 4;
/// So that they and their replies fit in the socket, which nobody reads.
const STEPS_MAX: usize = 48;

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Shared {
    Memory,
    Log,
    Event,
    Notices,
}

#[derive(Arbitrary, Debug)]
struct Step {
    /// Which of the script's messages to start from.
    example: u8,
    files: Option<Vec<Shared>>,
    /// The header is made to fit the edited body, unless `edits_header`.
    splices: Vec<Splice>,
    edits_header: bool,
}

#[derive(Arbitrary, Debug)]
struct Input {
    is_read_only: bool,
    is_declared: bool,
    /// How many of the script's messages come first, as they are.
    honest: u8,
    steps: Vec<Step>,
    memory: Vec<Splice>,
}

fn words(values: &[u64]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_ne_bytes()).collect()
}

fn halves(values: &[u32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_ne_bytes()).collect()
}

/// A device's start, and a migration.
fn script() -> Vec<(FrontendReq, Vec<u8>, &'static [Shared])> {
    use FrontendReq::*;
    let (features, log_all) = (1 << 32 | 1 << 30 | 1 << 29 | 1 << 28, 1 << 26);
    let region = |start| words(&[start, MEMORY_SIZE, HOST_ADDRESS + start, 0]);
    let addresses = words(&[HOST_ADDRESS, HOST_ADDRESS + USED, HOST_ADDRESS + AVAILABLE, USED]);
    let table = [halves(&[2, 0]), region(0), region(MEMORY_SIZE)].concat();
    vec![
        (GET_FEATURES, vec![], &[]),
        (GET_PROTOCOL_FEATURES, vec![], &[]),
        (SET_PROTOCOL_FEATURES, words(&[0x22b]), &[]),
        (GET_QUEUE_NUM, vec![], &[]),
        (SET_BACKEND_REQ_FD, vec![], &[Shared::Notices]),
        (SET_OWNER, vec![], &[]),
        (GET_CONFIG, halves(&[0, 8, 0, 0, 0]), &[]),
        (SET_FEATURES, words(&[features]), &[]),
        (SET_MEM_TABLE, table, &[Shared::Memory, Shared::Log]),
        (SET_VRING_NUM, halves(&[0, 8]), &[]),
        (SET_VRING_BASE, halves(&[0, 0]), &[]),
        (SET_VRING_ADDR, [halves(&[0, 0]), addresses.clone()].concat(), &[]),
        (SET_VRING_CALL, words(&[0]), &[Shared::Event]),
        (SET_VRING_KICK, words(&[0]), &[Shared::Event]),
        (SET_VRING_ENABLE, halves(&[0, 1]), &[]),
        (SET_LOG_BASE, words(&[8, 0]), &[Shared::Log]),
        (SET_FEATURES, words(&[features | log_all]), &[]),
        (SET_VRING_ADDR, [halves(&[0, 1]), addresses].concat(), &[]),
        (GET_VRING_BASE, halves(&[0, 0]), &[]),
    ]
}

/// Its ring offers one read.
fn guest_memory() -> Vec<u8> {
    let descriptor =
        |address, length: u64, flags: u64, next: u64| words(&[address, length | flags << 32 | next << 48]);
    let mut image =
        [descriptor(REQUEST, 16, 1, 1), descriptor(1024, 512, 3, 2), descriptor(REQUEST + 16, 1, 2, 0)]
            .concat();
    image.resize(REQUEST as usize + 32, 0);
    image[AVAILABLE as usize + 2] = 1;
    image
}

fn file_with(contents: &[u8]) -> File {
    let file = File::from(memfd_create("guest", MemfdFlags::CLOEXEC).unwrap());
    file.write_all_at(contents, 0).and_then(|()| file.set_len(MEMORY_SIZE)).unwrap();
    file
}

/// As the script's table has them.
fn mappings_of(files: [&File; 2]) -> Mappings {
    let line = |(nth, file): (u64, &File)| {
        let start = HOST_ADDRESS + nth * MEMORY_SIZE;
        format!("{start:x}-{:x} rw-s 0 0:0 {}\n", start + MEMORY_SIZE, file.metadata().unwrap().ino())
    };
    Mappings(file_with(String::from_iter((0..).zip(files).map(line)).as_bytes()))
}

fn send(qemu: &UnixStream, bytes: &[u8], files: &[BorrowedFd]) {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES_MAX))];
    let mut attached = SendAncillaryBuffer::new(&mut space);
    assert!(files.is_empty() || attached.push(SendAncillaryMessage::ScmRights(files)));
    sendmsg(qemu, &[IoSlice::new(bytes)], &mut attached, SendFlags::DONTWAIT).unwrap();
}

/// Opens the disk until it is sent a request, and ends the relay from then on. So no request waits for ever.
fn act_as_node(relay: &SocketAddr) -> io::Result<std::convert::Infallible> {
    let version = Version { writer: 1, writes: 0 };
    let mut verdict =
        Verdict::Opened(Disk { size: 1 << 20, version, id: 1, serial: [0; 20], identity: Some(1) });
    loop {
        let (mut link, mut header) = (UnixStream::connect_addr(relay)?, [0; Hello::HEADER_SIZE]);
        link.read_exact(&mut header)?;
        let mut body = vec![0; Hello::body_size(&header).unwrap()];
        link.read_exact(&mut body)?;
        if Hello::decode(&body).unwrap().state == State::Serving {
            // The relay may have closed this link already, and then wants another.
            let _ = link.write_all(&[greeting(), verdict.encode()].concat());
        }
        if link.read_exact(&mut [0]).is_ok() {
            verdict = Verdict::Ended;
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let mut image = guest_memory();
    input.memory.iter().for_each(|splice| splice.apply(&mut image));
    let (memory, log) = (file_with(&image), file_with(&[]));
    let (event, notices) = (eventfd(0, EventfdFlags::NONBLOCK).unwrap(), UnixStream::pair().unwrap());
    let shared = [memory.as_fd(), log.as_fd(), event.as_fd(), notices.0.as_fd()];

    let (script, (qemu, connection)) = (script(), UnixStream::pair().unwrap());
    let honest = (0..input.honest % (script.len() as u8 + 1)).map(|example| Step {
        example,
        files: None,
        splices: Vec::new(),
        edits_header: false,
    });
    for Step { example, files, splices, edits_header } in honest.chain(input.steps).take(STEPS_MAX) {
        let (request, body, usual_files) = &script[usize::from(example) % script.len()];
        let edit = |mut bytes, is_due: bool| {
            splices.iter().filter(|_| is_due).for_each(|splice| splice.apply(&mut bytes));
            bytes
        };
        let body = edit(body.clone(), !edits_header);
        let message = edit([halves(&[(*request).into(), 1, body.len() as u32]), body].concat(), edits_header);
        let files = files.as_deref().unwrap_or(usual_files).iter().take(FILES_MAX);
        send(&qemu, &message, &Vec::from_iter(files.map(|&file| shared[file as usize])));
    }
    qemu.shutdown(Shutdown::Write).unwrap();

    let address = SocketAddr::from_abstract_name(format!("kelpie-fuzz-{}", std::process::id())).unwrap();
    let listener = UnixListener::bind_addr(&address).unwrap();
    listener.set_nonblocking(true).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| act_as_node(&address));
        let mappings = mappings_of([&memory, &log]);
        let machine = input.is_declared.then_some(kelpie_node_api::Machine::Other);
        Device::serve(
            connection.as_fd(),
            listener.as_fd(),
            1,
            input.is_read_only,
            machine,
            mappings,
            |_, _| (),
        );
        drop(listener);
    });
});
