//! Clients that vanish with writes still queued, which mustn't land on later ones.

use std::pin::Pin;
use std::time::Duration;

use kelpie_nbd::{Options, Tls};
use kelpie_ramdisk::Call;
use openssl::ssl::{Ssl, SslContext, SslMethod};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{sleep, timeout};
use tokio_openssl::SslStream;

use crate::client::*;
use crate::{MIB, Rig, SIZE, run, settle};

const KEY: [u8; 32] = [0x77; 32];

fn replace_a_vanished_client(stall: Duration) {
    const PIECE: u64 = 64 << 10;
    run(Options { memory: 0, ..Options::default() }, async |rig| {
        let mut old = rig.open("disk", false).await;
        rig.disk.hold(0..1);
        old.send(&[request(WRITE, 0, 0, 2 * PIECE), vec![7; 2 * PIECE as usize]].concat()).await;
        old.send(&request(FLUSH, 0, 0, 0)).await;
        drop(old);
        settle().await;

        let mut new = rig.open("disk", false).await;
        new.send(&[request(WRITE, 0, PIECE, 1), vec![9]].concat()).await;
        sleep(stall).await;
        rig.disk.hold(0..0);
        assert_eq!(new.reply(0).await.errno, 0);
        rig.disk.until_clients(1).await;
        assert_eq!(rig.disk.contents(PIECE, 1), [9]);
    });
}

#[test]
fn a_vanished_clients_backlog_never_lands_on_its_successors_writes() {
    // The shorter stall ends before the old connection reads ahead.
    [Duration::from_millis(500), Duration::from_secs(10)].into_iter().for_each(replace_a_vanished_client);
}

#[test]
fn a_backlog_that_was_read_ahead_still_holds_a_newcomer_up() {
    run(Options::default(), async |rig| {
        let mut old = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        // Nothing from outside tells this client from a dead one whose FIN is stuck behind its data.
        let write = |index| [request(WRITE, 0, index * MIB, MIB), vec![7; MIB as usize]].concat();
        old.send(&(0..12).flat_map(write).collect::<Vec<_>>()).await;
        let mut new = rig.open("disk", false).await;
        new.send(&[request(WRITE, 0, 11 * MIB, 1), vec![9]].concat()).await;
        rig.disk.hold(0..0);
        assert_eq!(new.reply(0).await.errno, 0);
        settle().await;
        assert_eq!(rig.disk.contents(11 * MIB, 2), [9, 7]);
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

#[test]
fn a_backlog_holds_a_newcomer_up_only_until_its_client_proves_to_be_there() {
    run(Options { memory: 0, ..Options::default() }, async |rig| {
        let mut busy = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        // Each takes the connection's whole allowance.
        for index in 0..4 {
            busy.send(&request(CACHE, 0, index * MIB, 64 << 10)).await;
        }
        settle().await;
        assert_eq!(rig.open("disk@snap", false).await.ask(READ, 0, 0, 512).await.errno, 0);

        let mut new = rig.open("disk", false).await;
        new.send(&request(FLUSH, 0, 0, 0)).await;
        for replies in 1..=2 {
            sleep(Duration::from_secs(1)).await;
            assert!(!rig.disk.calls().contains(&Call::Flush));
            rig.disk.hold(replies * MIB..SIZE);
        }
        assert_eq!(new.reply(0).await.errno, 0);
    });
}

#[test]
fn a_challenge_that_waits_for_the_socket_holds_no_newcomer_up() {
    run(Options::default(), async |rig| {
        let mut old = rig.open("disk", false).await;
        // Its reply just fills the pipe, and is never read.
        old.send(&request(READ, 0, 0, 100_000 - 16)).await;
        settle().await;
        rig.disk.hold(0..SIZE);
        timeout(Duration::from_secs(3), old.send(&write(0, MIB).repeat(32))).await.unwrap_err();
        rig.disk.hold(0..0);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(rig.open("disk", false).await.ask(FLUSH, 0, 0, 0).await.errno, 0);
    });
}

fn write(offset: u64, length: u64) -> Vec<u8> {
    [request(WRITE, 0, offset, length), vec![7; length as usize]].concat()
}

/// A client's connection over TCP. A pipe won't do, since it refuses the very first write to a closed end.
struct Link(JoinHandle<()>);

impl Link {
    async fn close(self) {
        self.0.abort();
        self.0.await.unwrap_err();
    }
}

/// Runs on the real clock, with a client that can queue any amount.
fn over_tcp<T>(options: Options, test: impl AsyncFnOnce(Rig, Client, Link) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        let (is_encrypted, rig) = (options.tls.is_some(), Rig::new(options));
        let mut socket = TcpStream::connect(rig.listen("127.0.0.1:0")).await.unwrap();
        let (near, mut far) = tokio::io::duplex(64 << 20);
        let link = spawn_local(async move {
            let _ = if is_encrypted {
                let mut socket = start_tls(socket, &mut far).await;
                copy_bidirectional(&mut far, &mut socket).await
            } else {
                copy_bidirectional(&mut far, &mut socket).await
            };
        });
        let mut client = Client::greet(near).await;
        client.open("disk", false).await;
        test(rig, client, Link(link)).await
    })
}

/// Does so on the client's behalf, which sees only the greeting.
async fn start_tls(mut socket: TcpStream, client: &mut DuplexStream) -> SslStream<TcpStream> {
    let mut greeting = [0; 18];
    socket.read_exact(&mut greeting).await.unwrap();
    client.write_all(&greeting).await.unwrap();
    socket.write_u32(client.read_u32().await.unwrap()).await.unwrap();
    socket.write_all(b"IHAVEOPT\0\0\0\x05\0\0\0\0").await.unwrap();
    socket.read_exact(&mut [0; 20]).await.unwrap();
    let mut context = SslContext::builder(SslMethod::tls_client()).unwrap();
    context.set_psk_client_callback(|_, _, name, key| {
        name[..2].copy_from_slice(b"a\0");
        key[..KEY.len()].copy_from_slice(&KEY);
        Ok(KEY.len())
    });
    let mut socket = SslStream::new(Ssl::new(&context.build()).unwrap(), socket).unwrap();
    Pin::new(&mut socket).connect().await.unwrap();
    socket
}

fn tls() -> Tls {
    let keys = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&keys, format!("a:{}", KEY.map(|byte| format!("{byte:02x}")).concat())).unwrap();
    Tls::from_psk_file(keys.path()).unwrap()
}

/// A client queues more than can be read ahead during a stall, and then leaves or stays. Says whether a
/// write from the queue ran.
fn long_queue_runs(tls: Option<Tls>, client_stays: bool) -> bool {
    over_tcp(Options { memory: 0, tls, ..Options::default() }, async |rig, mut client, link| {
        rig.disk.hold(0..1);
        // Twelve fit in the allowance.
        client.send(&[write(0, 4096).repeat(12), write(MIB, 4096), write(0, 4096).repeat(60)].concat()).await;
        rig.disk.until_calls(|calls| calls.len() == 12).await;
        sleep(Duration::from_secs(2)).await;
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
