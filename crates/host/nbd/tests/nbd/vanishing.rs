//! Clients that vanish with writes still queued. They lose the disk, and those that are in doubt never land.

use std::time::Duration;

use kelpie_nbd::{Options, Tls};
use kelpie_ramdisk::Call;
use socket2::{SockFilter, SockRef};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::{sleep, timeout};

use crate::client::*;
use crate::link::{on_the_real_clock, open_bare, over_tcp, tls};
use crate::{MIB, Rig, SIZE, run};

#[test]
fn a_write_that_is_held_up_in_the_network_does_not_land_once_its_client_has_gone_on() {
    on_the_real_clock(Options::default(), async |rig| {
        let mut old = TcpStream::connect(rig.listen("127.0.0.1:0")).await.unwrap();
        open_bare(&mut old).await;
        // As if a migration's other node had written the byte.
        rig.disk.store(0, &[1]);
        rig.disk.doubt_writes(1);
        // To the server this is a write that was sent before that one, by a socket that was closed before it
        // too: the write comes late, the end of the stream later, and nothing that is sent back is taken.
        ignore_all_packets(&old);
        old.write_all(&write(0, 1)).await.unwrap();
        sleep(Duration::from_millis(300)).await;
        assert_eq!(rig.disk.contents(0, 1), [1]);
    });
}

fn ignore_all_packets(socket: &TcpStream) {
    let accept_nothing = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    SockRef::from(socket).attach_filter(&[accept_nothing]).unwrap();
}

/// The kernel's timers can't be paused, so the cases share one wait.
#[test]
fn a_paused_client_keeps_its_disk_and_one_whose_host_is_silent_for_30_seconds_loses_it() {
    const READS: u64 = 32;
    on_the_real_clock(Options::default(), async |rig| {
        let address = rig.listen("127.0.0.1:0");
        let mut clients = Vec::new();
        for _ in 0..4 {
            clients.push(TcpStream::connect(&address).await.unwrap());
            open_bare(clients.last_mut().unwrap()).await;
        }
        let [paused, idle, window_shut, window_open] = &mut clients[..] else { unreachable!() };
        for client in [&mut *paused, window_shut] {
            client.write_all(&request(READ, 0, 0, MIB).repeat(READS as usize)).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        rig.disk.hold(SIZE - MIB..SIZE);
        let last = Call::Read { offset: SIZE - MIB, length: 512 };
        window_open.write_all(&request(READ, 0, SIZE - MIB, 512)).await.unwrap();
        rig.disk.until_calls(|calls| calls.contains(&last)).await;
        [&*idle, window_shut, window_open].into_iter().for_each(ignore_all_packets);
        rig.disk.hold(0..0);

        sleep(Duration::from_secs(20)).await;
        assert_eq!(rig.disk.clients(), 4, "a short silence cost a client its disk");
        sleep(Duration::from_secs(15)).await;
        assert_ne!(rig.disk.clients(), 0, "the paused client lost its disk");
        assert_eq!(rig.disk.clients(), 1, "a silent host kept its disk");
        let mut reply = vec![0; 16 + MIB as usize];
        for _ in 0..READS {
            paused.read_exact(&mut reply).await.unwrap();
            assert_eq!(reply[4..8], [0; 4]);
        }
    });
}

#[test]
fn a_stuck_connection_drops_its_backlog_if_its_client_vanishes_but_not_if_it_says_goodbye() {
    for (farewell, landed) in [(vec![], 0), (request(DISC, 0, 0, 0), 7)] {
        run(Options::default(), async |rig| {
            let mut old = rig.open("disk", false).await;
            rig.disk.hold(0..1);
            let crowd = [request(WRITE, 0, 0, 512), vec![7; 512]].concat().repeat(1000);
            old.send(&[crowd.clone(), request(WRITE, 0, MIB, 1), vec![7], crowd, farewell].concat()).await;
            old.stream.shutdown().await.unwrap();
            sleep(Duration::from_secs(2)).await;
            rig.disk.hold(0..0);
            old.rest().await;
            assert_eq!(rig.disk.contents(MIB, 1), [landed]);
        });
    }
}

/// A client queues more than can be read ahead during a stall, and then leaves or stays. Says whether a
/// write from the queue ran, though its volume doubted it.
fn long_queue_runs(tls: Option<Tls>, client_stays: bool) -> bool {
    over_tcp(Options { memory: 0, tls, ..Options::default() }, async |rig, mut client, link| {
        rig.disk.hold(0..1);
        // Twelve fit in the allowance.
        client.send(&[write(0, 4096).repeat(12), write(MIB, 4096), write(0, 4096).repeat(60)].concat()).await;
        rig.disk.until_calls(|calls| calls.len() == 12).await;
        sleep(Duration::from_secs(2)).await;
        rig.disk.doubt_writes(1);
        if client_stays {
            rig.disk.hold(0..0);
            for _ in 0..73 {
                assert_eq!(client.reply(0).await.errno, 0);
            }
        } else {
            link.close().await;
            rig.disk.hold(0..0);
            rig.disk.until_clients(0).await;
        }
        rig.disk.contents(MIB, 1) == [7]
    })
}

#[test]
fn after_a_stall_a_queue_too_long_to_see_the_end_of_runs_only_if_its_client_is_there() {
    assert_eq!([long_queue_runs(None, true), long_queue_runs(None, false)], [true, false]);
}

#[test]
fn a_client_is_challenged_over_tls_too() {
    assert_eq!([long_queue_runs(Some(tls()), true), long_queue_runs(Some(tls()), false)], [true, false]);
}

#[test]
fn one_piece_of_a_long_write_does_not_call_a_challenge_off() {
    for size in [MIB, 2 * MIB, 4 * MIB] {
        over_tcp(Options::default(), async |rig, mut client, link| {
            rig.disk.hold(0..SIZE);
            for offset in (0..32 * MIB).step_by(size as usize) {
                client.send(&write(offset, size)).await;
            }
            rig.disk.until_calls(|calls| calls.len() == 7).await;
            sleep(Duration::from_secs(3)).await;
            rig.disk.doubt_writes(1);
            link.close().await;
            // The first piece comes back a little before the others.
            rig.disk.hold(MIB..SIZE);
            sleep(Duration::from_millis(20)).await;
            rig.disk.hold(7 * MIB..8 * MIB);
            sleep(Duration::from_millis(500)).await;
            rig.disk.hold(0..0);
            rig.disk.until_clients(0).await;
            // From 8 MiB on, no request had begun.
            assert!((8..32).all(|index| rig.disk.contents(index * MIB, 1) == [0]), "writes of {size} ran");
        });
    }
}

/// Sends more than the server and a socket hold, to a disk whose requests wait for ever, and stays until the
/// connection has long been stuck.
async fn queue_out_of_sight(rig: &Rig, stream: &mut (impl AsyncWriteExt + Unpin)) {
    rig.disk.claim_to_wait();
    rig.disk.hold(0..SIZE);
    timeout(Duration::from_secs(3), stream.write_all(&write(0, MIB).repeat(96))).await.unwrap_err();
    assert_eq!(rig.disk.clients(), 1, "a live client lost its disk");
}

async fn expect_the_disk_to_be_free(rig: &Rig) {
    timeout(Duration::from_secs(30), rig.disk.until_clients(0)).await.expect("a dead client keeps its disk");
}

#[test]
fn a_client_that_closes_a_unix_socket_behind_writes_that_wait_for_ever_loses_its_disk() {
    on_the_real_clock(Options::default(), async |rig| {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("nbd");
        rig.listen(&format!("unix:{}", path.display()));
        let mut client = UnixStream::connect(path).await.unwrap();
        open_bare(&mut client).await;
        queue_out_of_sight(&rig, &mut client).await;
        drop(client);
        expect_the_disk_to_be_free(&rig).await;
    });
}

#[test]
fn a_client_whose_connection_is_reset_behind_writes_that_wait_for_ever_loses_its_disk() {
    on_the_real_clock(Options::default(), async |rig| {
        let mut client = TcpStream::connect(rig.listen("127.0.0.1:0")).await.unwrap();
        open_bare(&mut client).await;
        queue_out_of_sight(&rig, &mut client).await;
        SockRef::from(&client).set_linger(Some(Duration::ZERO)).unwrap();
        drop(client);
        expect_the_disk_to_be_free(&rig).await;
    });
}

#[test]
fn a_stuck_client_whose_host_goes_silent_is_not_taken_to_have_left() {
    on_the_real_clock(Options::default(), async |rig| {
        rig.disk.claim_to_wait();
        rig.disk.hold(0..SIZE);
        let mut client = TcpStream::connect(rig.listen("127.0.0.1:0")).await.unwrap();
        open_bare(&mut client).await;
        // More than run at once, and few enough to be read ahead.
        client.write_all(&write(0, 512).repeat(400)).await.unwrap();
        sleep(Duration::from_secs(3)).await;
        ignore_all_packets(&client);
        timeout(Duration::from_secs(90), rig.disk.until_clients(0)).await.unwrap();

        let mut control = TcpStream::connect(rig.listen("127.0.0.1:0")).await.unwrap();
        open_bare(&mut control).await;
        drop(control);
        expect_the_disk_to_be_free(&rig).await;
    });
}

/// The pipe stands for TCP, where the only news of an ordinary close comes after all that was sent.
// Known issue: bug 633.
#[test]
#[should_panic(expected = "a dead client keeps its disk")]
fn a_client_whose_stream_ends_behind_writes_that_wait_for_ever_loses_its_disk() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        queue_out_of_sight(&rig, &mut client.stream).await;
        drop(client);
        expect_the_disk_to_be_free(&rig).await;
    });
}
