//! Descriptors that are slow to close, wherever a QEMU can leave them, and those that it leaves unread.
//!
//! The back end shares the test's thread, and so does nothing until the test has closed its own copy, and waits.

use std::io::{IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::{Duration, Instant};

use kelpie_front::OutagePolicy;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::{set_socket_linger, set_socket_send_buffer_size};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use vhost::vhost_user::message::{FrontendReq, VhostUserProtocolFeatures};

use crate::driver::*;
use crate::{Node, SIZE, reserved, run, until};

const LINGER: Duration = Duration::from_secs(60);

fn message(code: FrontendReq, body: &[u8]) -> Vec<u8> {
    [[code.into(), 1, body.len() as u32].map(u32::to_ne_bytes).as_flattened(), body].concat()
}

fn send_with(socket: impl AsFd, bytes: &[u8], descriptor: impl Into<OwnedFd>) {
    let descriptor = descriptor.into();
    let (mut space, descriptors) =
        ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [descriptor.as_fd()]);
    let mut attached = SendAncillaryBuffer::new(&mut space);
    assert!(attached.push(SendAncillaryMessage::ScmRights(&descriptors)));
    sendmsg(socket, &[IoSlice::new(bytes)], &mut attached, SendFlags::empty()).unwrap();
}

/// Closing the socket takes until the listener has gone.
fn lingering(deaf: &TcpListener) -> TcpStream {
    let mut socket = TcpStream::connect(deaf.local_addr().unwrap()).unwrap();
    socket.set_nonblocking(true).unwrap();
    while socket.write(&[0; 1 << 16]).is_ok() {}
    set_socket_linger(&socket, Some(LINGER)).unwrap();
    socket
}

/// Says whether the back end answers, which shows that it has dealt with all that came before.
fn is_answered(qemu: &UnixStream) -> impl Future<Output = bool> + use<> {
    let mut qemu = qemu.try_clone().unwrap();
    let question = message(FrontendReq::GET_FEATURES, &[]);
    let talk = spawn_blocking(move || qemu.write_all(&question).and_then(|()| qemu.read_exact(&mut [0; 20])));
    async { talk.await.unwrap().is_ok() }
}

fn offer_notices(mut qemu: &UnixStream, channel: impl Into<OwnedFd>) {
    let features = VhostUserProtocolFeatures::BACKEND_REQ.bits().to_ne_bytes();
    qemu.write_all(&message(FrontendReq::SET_PROTOCOL_FEATURES, &features)).unwrap();
    send_with(qemu, &message(FrontendReq::SET_BACKEND_REQ_FD, &[]), channel);
}

/// `attack` is given a connection, and a socket that lingers. Meanwhile another disk must be served.
fn assert_harmless(attack: impl AsyncFnOnce(&Node, UnixStream, TcpStream)) {
    run(async |node, _| {
        node.disks.add("other", SIZE);
        let (socket, other) = (node.socket("disk").await, node.socket("other").await);
        let (deaf, began) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
        attack(&node, UnixStream::connect(&socket).unwrap(), lingering(&deaf)).await;
        sleep(Duration::from_millis(100)).await;
        assert_eq!(Driver::boot(&other).await.ask(FLUSH, 0, 0).await, OK);
        assert!(began.elapsed() < LINGER / 2, "closing a client's descriptor held the thread");
    });
}

fn connect(node: &Node) -> UnixStream {
    UnixStream::connect(kelpie_vhost::socket_path(node.folder.path(), "disk")).unwrap()
}

#[test]
fn one_that_is_queued_in_the_channel_for_notices_does_not_stop_the_node() {
    for is_replaced in [false, true] {
        assert_harmless(async |_, qemu, gift| {
            let (ours, theirs) = UnixStream::pair().unwrap();
            send_with(&ours, &[0], gift);
            offer_notices(&qemu, theirs);
            assert!(is_answered(&qemu).await);
            if is_replaced {
                offer_notices(&qemu, UnixStream::pair().unwrap().0);
            }
        });
    }
}

#[test]
fn one_that_a_refused_client_has_sent_does_not_stop_the_node() {
    assert_harmless(async |node, first, gift| {
        assert!(is_answered(&first).await);
        send_with(connect(node), &[0], gift);
        sleep(Duration::from_millis(100)).await;
    });
}

#[test]
fn one_that_follows_a_bad_message_does_not_stop_the_node() {
    assert_harmless(async |_, mut qemu, gift| {
        qemu.write_all(&[0xff; 12]).unwrap();
        send_with(qemu, &[0], gift);
    });
}

#[test]
fn one_that_is_in_the_backlog_of_a_withdrawn_socket_does_not_stop_the_node() {
    let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
    assert_harmless(async |node, mut qemu, gift| {
        // The first keeps the second from being accepted.
        qemu.write_all(&[0xff; 12]).unwrap();
        send_with(qemu, &[0], lingering(&deaf));
        sleep(Duration::from_millis(100)).await;
        send_with(connect(node), &[0], gift);
        std::fs::remove_file(kelpie_vhost::socket_path(node.folder.path(), "disk")).unwrap();
    });
}

#[test]
fn a_socket_takes_no_more_clients_until_what_the_last_one_left_is_closed() {
    run(async |node, _| {
        node.socket("disk").await;
        let (deaf, mut first) = (TcpListener::bind("127.0.0.1:0").unwrap(), connect(&node));
        first.write_all(&[0xff; 12]).unwrap();
        send_with(&first, &[0], lingering(&deaf));
        assert!(!is_answered(&first).await);

        let mut second = Box::pin(is_answered(&connect(&node)));
        assert!(timeout(Duration::from_millis(500), &mut second).await.is_err());
        drop(deaf);
        assert!(second.await);
    });
}

#[test]
fn a_socket_takes_no_more_clients_while_the_last_one_leaves_descriptors_unread() {
    run(async |node, _| {
        node.socket("disk").await;
        let mut first = connect(&node);
        assert!(is_answered(&first).await);
        let features = VhostUserProtocolFeatures::INFLIGHT_SHMFD.bits().to_ne_bytes();
        first.write_all(&message(FrontendReq::SET_PROTOCOL_FEATURES, &features)).unwrap();
        // No size or offset, and one queue.
        let shape = [0, 0, 1 | u64::from(RING_SIZE) << 16].map(u64::to_ne_bytes);
        first.write_all(&message(FrontendReq::GET_INFLIGHT_FD, shape.as_flattened())).unwrap();
        first.shutdown(Shutdown::Write).unwrap();
        let mut hang_up = [PollFd::new(&first, PollFlags::RDHUP)];
        until(|| poll(&mut hang_up, Some(&Timespec::default())) == Ok(1)).await;
        assert_ne!(rustix::io::ioctl_fionread(&first), Ok(0), "no descriptor was sent");

        let mut second = Box::pin(is_answered(&connect(&node)));
        assert!(timeout(Duration::from_millis(500), &mut second).await.is_err(), "descriptors can pile up");
        drop(first);
        assert!(second.await);
    });
}

/// As a migration's destination that starts its device. Returns its end of the channel for notices, with a tether in it.
async fn leave_a_tether_unread(qemu: &UnixStream) -> UnixStream {
    let (ours, theirs) = UnixStream::pair().unwrap();
    offer_notices(qemu, theirs);
    let features = VhostUserProtocolFeatures::INFLIGHT_SHMFD | VhostUserProtocolFeatures::STATUS;
    let shape = [0, 0, 1 | u64::from(RING_SIZE) << 16].map(u64::to_ne_bytes);
    let questions = [
        message(FrontendReq::SET_PROTOCOL_FEATURES, &features.bits().to_ne_bytes()),
        // None of the config space.
        message(FrontendReq::GET_CONFIG, &[0; 12]),
        message(FrontendReq::GET_INFLIGHT_FD, shape.as_flattened()),
    ];
    let mut qemu = qemu.try_clone().unwrap();
    let talk = move || qemu.write_all(&questions.concat()).and_then(|()| qemu.read_exact(&mut [0; 24 + 36]));
    spawn_blocking(talk).await.unwrap().unwrap();
    assert_ne!(rustix::io::ioctl_fionread(&ours), Ok(0), "no tether was sent");
    ours
}

/// QEMU before 7.2 doesn't ask for the status, and so runs whatever arrives. The driver can't show this, since it takes
/// an answer that carries a tether for none.
#[test]
fn a_qemu_that_cannot_be_held_is_refused_only_at_a_migrations_destination() {
    for (is_destination, asks_for_status) in [(false, false), (true, true), (true, false)] {
        run(async |node, _| {
            let (socket, disk) = reserved::listen(&node, OutagePolicy::Fail);
            if is_destination {
                disk.await_guest();
            }
            let mut features = VhostUserProtocolFeatures::CONFIG;
            features.set(VhostUserProtocolFeatures::STATUS, asks_for_status);
            // Eight bytes from the start, with no flags, and room for them.
            let range = [0u32, 8, 0, 0, 0].map(u32::to_ne_bytes);
            let questions = [
                message(FrontendReq::GET_FEATURES, &[]),
                message(FrontendReq::SET_PROTOCOL_FEATURES, &features.bits().to_ne_bytes()),
                message(FrontendReq::GET_CONFIG, range.as_flattened()),
            ];
            let mut qemu = UnixStream::connect(&socket).unwrap();
            let talk =
                move || qemu.write_all(&questions.concat()).and_then(|()| qemu.read_exact(&mut [0; 20 + 32]));
            let is_answered = spawn_blocking(talk).await.unwrap().is_ok();
            assert_eq!(
                is_answered,
                asks_for_status || !is_destination,
                "it could run a guest that lacks pages"
            );
        });
    }
}

#[test]
fn a_migrations_destination_gets_no_further_while_it_leaves_a_tether_unread() {
    for reconnects in [false, true] {
        run(async |node, _| {
            let (socket, disk) = reserved::listen(&node, OutagePolicy::Fail);
            disk.await_guest();
            let mut qemu = UnixStream::connect(&socket).unwrap();
            let unread = leave_a_tether_unread(&qemu).await;
            if reconnects {
                qemu.shutdown(Shutdown::Write).unwrap();
                let mut hang_up = [PollFd::new(&qemu, PollFlags::RDHUP)];
                until(|| poll(&mut hang_up, Some(&Timespec::default())) == Ok(1)).await;
                qemu = UnixStream::connect(&socket).unwrap();
            } else {
                offer_notices(&qemu, UnixStream::pair().unwrap().0);
            }
            let mut next = Box::pin(is_answered(&qemu));
            assert!(timeout(Duration::from_millis(500), &mut next).await.is_err(), "tethers can pile up");
            drop(unread);
            assert!(next.await);
        });
    }
}

#[test]
fn a_migrations_destination_cannot_make_room_for_more_tethers_by_enlarging_a_socket() {
    const ROUNDS: usize = 400;
    run(async |node, _| {
        let (socket, disk) = reserved::listen(&node, OutagePolicy::Fail);
        disk.await_guest();
        let (mut qemu, (unread, theirs)) =
            (UnixStream::connect(&socket).unwrap(), UnixStream::pair().unwrap());
        set_socket_send_buffer_size(&theirs, 4 << 20).unwrap();
        offer_notices(&qemu, theirs);
        let features = VhostUserProtocolFeatures::INFLIGHT_SHMFD | VhostUserProtocolFeatures::STATUS;
        qemu.write_all(&message(FrontendReq::SET_PROTOCOL_FEATURES, &features.bits().to_ne_bytes())).unwrap();
        let shape = [0, 0, 1 | u64::from(RING_SIZE) << 16].map(u64::to_ne_bytes);
        let config = message(FrontendReq::GET_CONFIG, &[0; 12]);
        let questions = [config, message(FrontendReq::GET_INFLIGHT_FD, shape.as_flattened())].concat();
        let mut talk = spawn_blocking(move || {
            (0..ROUNDS).try_for_each(|_| {
                qemu.write_all(&questions).and_then(|()| qemu.read_exact(&mut [0; 24 + 36]))
            })
        });
        let tethers = || rustix::io::ioctl_fionread(&unread).unwrap() / 12;
        until(|| tethers() > 100).await;
        let has_stopped = timeout(Duration::from_millis(500), &mut talk).await.is_err();
        assert!(has_stopped && tethers() <= 128, "{} tethers have piled up", tethers());

        let mut reader = unread.try_clone().unwrap();
        let read = spawn_blocking(move || reader.read_exact(&mut [0; 12 * ROUNDS]));
        talk.await.unwrap().unwrap();
        read.await.unwrap().unwrap();
    });
}

#[test]
fn a_datagram_socket_is_not_taken_for_notices() {
    run(async |node, _| {
        node.socket("disk").await;
        let qemu = connect(&node);
        offer_notices(&qemu, UnixDatagram::pair().unwrap().0);
        assert!(!is_answered(&qemu).await);
    });
}
