//! What a QEMU can do with the memory and the descriptors that it shares.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use rustix::net::SendFlags;
use rustix::net::sockopt::{set_socket_linger, set_socket_recv_buffer_size, set_socket_send_buffer_size};

use super::device::{DATA, Qemu, READ, SET_BACKEND_REQ_FD, WRITE, message, send_with};
use crate::harness::*;

pub fn fill_the_interrupt_counter(path: &str) {
    let mut qemu = Qemu::boot(path, MIB);
    // Starting the ring gave an interrupt. The eventfd is a blocking one.
    rustix::io::read(&qemu.call, &mut [0; 8]).unwrap();
    rustix::io::write(&qemu.call, &(u64::MAX - 1).to_ne_bytes()).unwrap();
    // Its own relay is stuck from then on.
    qemu.ask(READ, &[(DATA, BLOCK)], 1);
}

pub fn take_memory_away(path: &str) {
    for kind in [READ, WRITE] {
        let mut qemu = Qemu::boot(path, MIB);
        qemu.memory.set_len(DATA as u64).unwrap();
        qemu.offer(kind, &[(DATA, BLOCK)], 1);
        // Its relay dies without a hang-up.
        std::thread::sleep(Duration::from_millis(500));
        assert_eq!(qemu.answered(), 0);
    }
}

/// Reads the disk into memory that it has never touched itself, and says how much of that there is then.
pub fn have_holes_filled(path: &Path, size: usize) -> (Qemu, usize) {
    let mut qemu = Qemu::boot(path, DATA + size);
    qemu.ask(READ, &[(DATA, size)], 1);
    let allocated = qemu.memory.metadata().unwrap().blocks() as usize * SECTOR;
    (qemu, allocated)
}

/// Where sockets that linger are connected to. Closing one takes until this has gone.
struct Deaf(TcpListener);

/// A program that is being started has a copy of every socket. It could be stuck on one that lingers, with this still open.
impl Drop for Deaf {
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(&self.0, rustix::net::Shutdown::Both);
    }
}

impl Deaf {
    fn new() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        // It must take far less than a socket holds, or that would soon have sent everything, and not linger.
        set_socket_recv_buffer_size(&listener, BLOCK).unwrap();
        Self(listener)
    }

    fn give(&self, to: &UnixStream, flags: SendFlags) -> std::io::Result<usize> {
        let mut socket = TcpStream::connect(self.0.local_addr().unwrap()).unwrap();
        set_socket_send_buffer_size(&socket, 16 * BLOCK).unwrap();
        socket.set_nonblocking(true).unwrap();
        while socket.write(&[0; 1 << 16]).is_ok() {}
        set_socket_linger(&socket, Some(2 * GIVE_UP)).unwrap();
        let (to, (report, sent)) = (to.try_clone().unwrap(), std::sync::mpsc::channel());
        // This copy must be closed before the node's, so at once. If the node is still quicker, closing it lingers.
        std::thread::spawn(move || {
            let sent = send_with(to, &[0], socket.as_fd(), flags | SendFlags::DONTWAIT);
            report.send(sent).unwrap();
            drop(socket);
        });
        sent.recv().unwrap()
    }

    /// Keeps them lingering until the node has greeted a client at another socket.
    fn outlast(self, path: &str) {
        let neighbour = Path::new(path).with_file_name("neighbour");
        std::thread::sleep(Duration::from_millis(500));
        let mut probe = UnixStream::connect(neighbour).unwrap();
        probe.set_read_timeout(Some(GIVE_UP)).unwrap();
        probe.read_exact(&mut [0; 8]).expect("a lingering socket held the node's thread");
    }
}

/// Some are read, in band or out of it, and the rest are still queued when the node hangs up.
pub fn send_lingering_sockets_with_bytes(path: &str) {
    for flags in [SendFlags::empty(), SendFlags::OOB] {
        let (deaf, socket) = (Deaf::new(), UnixStream::connect(path).unwrap());
        (0..20).for_each(|_| _ = deaf.give(&socket, flags));
        drop(socket);
        deaf.outlast(path);
    }
}

pub fn queue_a_lingering_socket_among_notices(path: &str) {
    let (deaf, qemu, (ours, theirs)) = (Deaf::new(), Qemu::boot(path, MIB), UnixStream::pair().unwrap());
    deaf.give(&ours, SendFlags::empty()).unwrap();
    send_with(&qemu.socket, &message(SET_BACKEND_REQ_FD, &[]), theirs.as_fd(), SendFlags::empty()).unwrap();
    qemu.await_obedience().unwrap();
    drop((theirs, qemu));
    deaf.outlast(path);
}

/// The socket takes one client, and refuses the rest.
pub fn send_lingering_sockets_from_a_crowd(path: &str) {
    let (deaf, _qemu) = (Deaf::new(), Qemu::boot(path, MIB));
    for _ in 0..4 {
        _ = deaf.give(&UnixStream::connect(path).unwrap(), SendFlags::empty());
    }
    deaf.outlast(path);
}
