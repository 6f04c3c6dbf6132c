//! Writes that the volume holds back until their client is seen, as in a migration.

use std::time::Duration;

use kelpie_nbd::Options;
use tokio::io::AsyncReadExt;
use tokio::time::{sleep, timeout};

use crate::client::*;
use crate::link::greet_on_a_late_link;
use crate::{MIB, Rig, run, settle};

/// It must be a simple one, and report success.
async fn expect_reply(client: &mut Client) {
    let mut reply = [0; 16];
    client.stream.read_exact(&mut reply).await.expect("the server hung up on a live client");
    assert_eq!(reply[4..8], [0; 4]);
}

#[test]
fn a_slow_write_succeeds_though_each_of_its_pieces_is_doubted() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.doubt_writes(1);
        for part in write(0, 32 * MIB).chunks(MIB as usize) {
            client.send(part).await;
            sleep(Duration::from_millis(500)).await;
        }
        expect_reply(&mut client).await;
        assert!(rig.disk.contents(0, 32 * MIB as usize).iter().all(|&byte| byte == 7));
    });
}

#[test]
fn a_doubted_write_waits_for_a_client_that_is_out_of_reach_for_a_while() {
    run(Options::default(), async |rig| {
        let (mut client, delay) = greet_on_a_late_link(&rig).await;
        client.open("disk", false).await;
        sleep(Duration::from_secs(1)).await;
        rig.disk.doubt_writes(1);
        delay.send_replace(Duration::from_secs(20));
        client.send(&write(0, 1)).await;
        sleep(Duration::from_secs(19)).await;
        assert_eq!(rig.disk.contents(0, 1), [0]);
        expect_reply(&mut client).await;
        assert_eq!(rig.disk.contents(0, 1), [7]);
    });
}

/// Sends a doubted write of the first byte, behind a read whose reply just fills the pipe and isn't taken.
async fn write_and_go_quiet(rig: &Rig) -> Client {
    let mut client = rig.open("disk", false).await;
    client.send(&request(READ, 0, MIB, 100_000 - 16)).await;
    settle().await;
    rig.disk.doubt_writes(1);
    client.send(&write(0, 1)).await;
    settle().await;
    client
}

#[test]
fn a_write_waits_for_a_client_that_is_not_reading() {
    run(Options::default(), async |rig| {
        let mut client = write_and_go_quiet(&rig).await;
        sleep(Duration::from_secs(24)).await;
        assert_eq!(rig.disk.contents(0, 1), [0]);
        assert_eq!([client.reply(100_000 - 16).await.errno, client.reply(0).await.errno], [0, 0]);
        assert_eq!(rig.disk.contents(0, 1), [7]);
    });
}

#[test]
fn a_stopping_server_lets_no_write_land_without_evidence() {
    run(Options::default(), async |rig| {
        let _client = write_and_go_quiet(&rig).await;
        rig.server.stop().await;
        settle().await;
        assert_eq!(rig.disk.contents(0, 1), [0]);
    });
}

#[test]
fn the_write_of_a_client_that_never_acknowledges_never_lands() {
    run(Options::default(), async |rig| {
        let (mut client, delay) = greet_on_a_late_link(&rig).await;
        client.open("disk", false).await;
        sleep(Duration::from_secs(1)).await;
        rig.disk.doubt_writes(1);
        delay.send_replace(Duration::from_secs(1000));
        client.send(&write(0, 1)).await;
        sleep(Duration::from_secs(300)).await;
        assert_eq!(rig.disk.contents(0, 1), [0]);
    });
}

#[test]
fn clients_that_stall_in_long_doubted_writes_do_not_stop_anothers() {
    run(Options::default(), async |rig| {
        let (long, mut stalled) = (write(0, 32 * MIB), Vec::new());
        for name in ["a", "b", "c", "d"] {
            rig.disks.add(name, 32 * MIB).doubt_writes(1);
            let mut client = rig.open(name, false).await;
            client.send(&long[..long.len() - 1]).await;
            stalled.push(client);
        }
        rig.disk.doubt_writes(1);
        let mut live = rig.open("disk", false).await;
        let reply = timeout(Duration::from_secs(25), live.ask(WRITE, 0, 64 * MIB, 128 << 10)).await;
        assert_eq!(reply.unwrap().errno, 0);
    });
}

fn write_without_a_time_limit(doubts: u32) {
    run(Options::default(), async |rig| {
        rig.disk.claim_to_wait();
        rig.disk.doubt_writes(doubts);
        let mut client = rig.open("disk", false).await;
        client.send(&write(0, 1)).await;
        expect_reply(&mut client).await;
    });
}

#[test]
fn a_write_that_is_doubted_three_times_succeeds() {
    write_without_a_time_limit(3);
}

// Known issue: bug 591.
#[test]
#[should_panic(expected = "the server hung up on a live client")]
fn a_write_that_is_doubted_five_times_succeeds() {
    write_without_a_time_limit(5);
}
