//! Descriptors that are slow to close, wherever a QEMU can leave them, and those that it leaves unread.

use std::io::{IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::time::{Duration, Instant};

use rustix::net::sockopt::set_socket_linger;
use rustix::net::{
    RecvAncillaryBuffer, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use vhost::vhost_user::message::{FrontendReq, VhostUserProtocolFeatures};

use crate::driver::*;
use crate::{Node, SIZE, run, until};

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
        let (socket, other) = (node.socket("disk"), node.socket("other"));
        let (deaf, began) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
        attack(&node, UnixStream::connect(&socket).unwrap(), lingering(&deaf)).await;
        sleep(Duration::from_millis(100)).await;
        assert_eq!(Driver::boot(&other).await.ask(IN, 0, 512).await, OK);
        assert!(began.elapsed() < LINGER / 2, "closing a client's descriptor held the thread");
    });
}

fn connect(node: &Node) -> UnixStream {
    UnixStream::connect(node.socket("disk")).unwrap()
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
fn one_that_is_queued_in_a_datagram_socket_for_notices_does_not_stop_the_node() {
    assert_harmless(async |_, qemu, gift| {
        let (ours, theirs) = UnixDatagram::pair().unwrap();
        send_with(ours, &[0], gift);
        offer_notices(&qemu, theirs);
    });
}

#[test]
fn one_that_a_second_client_has_sent_does_not_stop_the_node() {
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
        std::fs::remove_file(node.socket("disk")).unwrap();
    });
}

#[test]
fn a_front_end_that_can_migrate_gets_one_tether_however_often_it_asks() {
    for (features, tethers) in
        [(VhostUserProtocolFeatures::CONFIG, 0), (VhostUserProtocolFeatures::LOG_SHMFD, 1)]
    {
        run(async |node, _| {
            let mut qemu = connect(&node);
            let talk = move || {
                qemu.write_all(&message(FrontendReq::SET_PROTOCOL_FEATURES, &features.bits().to_ne_bytes()))
                    .unwrap();
                let descriptors = (0..400).map(|_| {
                    // None of the config space.
                    qemu.write_all(&message(FrontendReq::GET_CONFIG, &[0; 12])).unwrap();
                    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
                    let mut attached = RecvAncillaryBuffer::new(&mut space);
                    recvmsg(&qemu, &mut [IoSliceMut::new(&mut [0; 24])], &mut attached, RecvFlags::WAITALL)
                        .unwrap();
                    attached.drain().count()
                });
                descriptors.sum::<usize>()
            };
            assert_eq!(spawn_blocking(talk).await.unwrap(), tethers);
        });
    }
}

#[test]
fn a_bad_message_gets_a_hang_up_only_before_the_device_has_started() {
    run(async |node, _| {
        let mut early = connect(&node);
        early.write_all(&[0xff; 12]).unwrap();
        assert!(!is_answered(&early).await);

        let running = Driver::boot(&node.socket("disk")).await;
        running.socket().write_all(&[0xff; 12]).unwrap();
        until(|| node.relay_processes().len() == 1).await;
        sleep(Duration::from_secs(3)).await;
        assert!(node.relay_processes().len() == 1 && !running.sees_hang_up());
    });
}
