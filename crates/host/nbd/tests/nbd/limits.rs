//! Clients that stall or flood.

use std::io::{IoSlice, Write};
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use kelpie_nbd::Options;
use kelpie_ramdisk::Call;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, send, sendmsg};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use crate::client::*;
use crate::link::open_bare;
use crate::link::{TellTale, on_the_real_clock};
use crate::{MIB, SIZE, pattern, run, settle};

#[test]
fn clients_that_never_read_hold_bounded_memory_and_starve_nobody() {
    run(Options::default(), async |rig| {
        let mut stalled = Vec::new();
        for index in 0..100 {
            let mut client = rig.open("disk", index % 2 == 0).await;
            client.send(&request(READ, 0, 0, 32 * MIB).repeat(100)).await;
            stalled.push(client);
        }
        settle().await;
        let length = |call| if let Call::Read { length, .. } = call { length } else { 0 };
        let read: u64 = rig.disk.calls().into_iter().map(length).sum();
        // Each has its floor, and what its pipe holds.
        assert!(read <= 64 * MIB + 100 * (65_536 + 100_000), "{read}");

        rig.disks.add("other", SIZE);
        let mut client = rig.open("other", false).await;
        assert_eq!(client.ask(WRITE, 0, 0, 32 * MIB).await.errno, 0);
        assert!(client.ask(READ, 0, 0, 32 * MIB).await.data == vec![1; 32 << 20]);
    });
}

#[test]
fn replies_that_wait_for_their_client_keep_none_of_the_disks_buffers_alive() {
    run(Options::default(), async |rig| {
        let (mut client, data) = (rig.open("disk", false).await, pattern(MIB));
        rig.disk.store(0, &data);
        // This fills the pipe.
        client.send(&request(READ, 0, 0, MIB)).await;
        for offset in 0..1000 {
            client.send(&request(READ, 0, offset, 1)).await;
            settle().await;
        }
        assert_eq!((rig.disk.calls().len(), rig.disk.buffers_lent()), (1001, 0));
        assert!(client.reply(MIB).await.data == data);
        for &byte in &data[..1000] {
            assert_eq!(client.reply(1).await.data, [byte]);
        }
    });
}

#[test]
fn a_flood_waits_in_the_socket() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        client.send(&request(FLUSH, 0, 0, 0).repeat(3000)).await;
        settle().await;
        assert_eq!(rig.disk.calls().len(), 256);
        rig.disk.hold(0..0);
        for _ in 0..3000 {
            assert_eq!(client.reply(0).await.errno, 0);
        }
    });
}

#[test]
fn a_dawdling_handshake_is_cut_off() {
    let options = Options::default();
    let pause = options.handshake_time_max * 2 / 5;
    run(options, async |rig| {
        let mut client = rig.greeted().await;
        for _ in 0..2 {
            tokio::time::sleep(pause).await;
            assert_eq!(client.option(3, &[]).await.0, ACK);
        }
        assert_eq!(tokio::time::timeout(pause, client.rest()).await, Ok(vec![]));
    });
}

#[test]
fn a_full_server_drops_its_oldest_handshake() {
    run(Options { connections_max: 3, ..Options::default() }, async |rig| {
        let mut first = rig.open("disk", false).await;
        let (mut oldest, mut younger) = (rig.greeted().await, rig.greeted().await);
        let _second = rig.open("disk", false).await;
        assert_eq!(tokio::time::timeout(Duration::from_secs(1), oldest.rest()).await, Ok(vec![]));
        younger.open("disk", false).await;

        let (mut ours, theirs) = tokio::io::duplex(100);
        rig.server.serve_stream(theirs).await;
        assert_eq!(tokio::io::copy(&mut ours, &mut tokio::io::sink()).await.unwrap(), 0);
        assert_eq!(first.ask(FLUSH, 0, 0, 0).await.errno, 0);
    });
}

/// Sends a flush over a Unix socket, and with it a TCP socket that has unsent data, and takes `linger` to close.
/// With `SendFlags::OOB`, only the request's last byte has it, and goes out of band.
fn flush_with_a_descriptor(linger: Option<Duration>, before: &[u8], flags: SendFlags) {
    on_the_real_clock(Options::default(), async |rig| {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("nbd");
        rig.listen(&format!("unix:{}", path.display()));
        let mut client = UnixStream::connect(&path).await.unwrap();
        open_bare(&mut client).await;

        let (tell_tale, deaf) = (TellTale::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        let mut gift = TcpStream::connect(deaf.local_addr().unwrap()).unwrap();
        gift.set_nonblocking(true).unwrap();
        while gift.write(&[0; 1 << 16]).is_ok() {}
        socket2::SockRef::from(&gift).set_linger(linger).unwrap();
        let (mut space, descriptors) =
            ([MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))], [gift.as_fd()]);
        let mut attached = SendAncillaryBuffer::new(&mut space);
        assert!(attached.push(SendAncillaryMessage::ScmRights(&descriptors)));
        let flush = request(FLUSH, 0, 0, 0);
        let (plain, rest) = flush.split_at(if flags.is_empty() { 0 } else { flush.len() - 1 });
        send(&client, &[before, plain].concat(), SendFlags::empty()).unwrap();
        sendmsg(&client, &[IoSlice::new(rest)], &mut attached, flags).unwrap();
        drop(gift);
        tell_tale.wait();

        // The server shares this thread, and so has yet to read it.
        let began = Instant::now();
        let answer = client.read_exact(&mut [0; 16]).await;
        assert!(began.elapsed() < Duration::from_secs(8), "closing a client's descriptor held the thread");
        assert_eq!(answer.is_ok(), before.is_empty());
        if answer.is_ok() {
            // Once it is closed, the stream carries on from the right place.
            drop(deaf);
            client.write_all(&flush).await.unwrap();
            assert_eq!(
                (client.read_u32().await.unwrap(), client.read_u32().await.unwrap()),
                (0x6744_6698, 0)
            );
        }
    });
}

#[test]
fn a_descriptor_that_comes_with_a_request_is_ignored() {
    flush_with_a_descriptor(None, &[], SendFlags::empty());
}

#[test]
fn a_descriptor_that_is_slow_to_close_does_not_stop_the_node() {
    flush_with_a_descriptor(Some(Duration::from_secs(10)), &[], SendFlags::empty());
}

#[test]
fn nor_does_one_that_is_sent_out_of_band() {
    flush_with_a_descriptor(Some(Duration::from_secs(10)), &[], SendFlags::OOB);
}

#[test]
fn nor_does_one_that_is_still_unread_when_the_server_hangs_up() {
    flush_with_a_descriptor(Some(Duration::from_secs(10)), &[0xff; 150_000], SendFlags::empty());
}
