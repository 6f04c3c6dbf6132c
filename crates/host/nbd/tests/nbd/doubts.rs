//! Writes that the volume holds back until their client is seen, as in a migration.

use std::time::Duration;

use kelpie_nbd::Options;
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use crate::client::*;
use crate::link::greet_on_a_late_link;
use crate::{MIB, run};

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
