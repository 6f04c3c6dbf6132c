//! How long requests wait when they have to queue.

use std::collections::BTreeSet;
use std::time::Duration;

use kelpie_nbd::Options;
use kelpie_ramdisk::Call;
use tokio::time::Instant;

use crate::client::*;
use crate::{MIB, SIZE, run};

/// The whole seconds since `sent` at which each of the next `count` replies comes. All must be errors.
async fn failure_times(client: &mut Client, count: usize, sent: Instant) -> BTreeSet<u64> {
    let mut times = BTreeSet::new();
    for _ in 0..count {
        assert_eq!(client.reply(0).await.errno, EIO);
        times.insert(sent.elapsed().as_secs());
    }
    times
}

#[test]
fn in_an_outage_queued_requests_are_timed_from_when_they_were_sent() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.begin_outage();
        let began = Instant::now();
        let write = [request(WRITE, 0, 0, 4096), vec![1; 4096]].concat();
        client.send(&write.repeat(1000)).await;
        tokio::time::sleep_until(began + Duration::from_secs(10)).await;
        client.send(&request(READ, 0, 0, MIB).repeat(100)).await;
        assert_eq!(failure_times(&mut client, 1000, began).await, [25, 26].into());
        assert_eq!(failure_times(&mut client, 100, began).await, [35].into());

        // What is sent afterwards gets its full time.
        let later = Instant::now();
        client.send(&request(FLUSH, 0, 0, 0)).await;
        assert_eq!(failure_times(&mut client, 1, later).await, [25].into());
    });
}

#[test]
fn in_an_outage_a_long_write_fails_as_soon_as_a_short_one() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.begin_outage();
        let began = Instant::now();
        assert_eq!(client.ask(WRITE, 0, 0, 32 * MIB).await.errno, EIO);
        assert!((25..=26).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    });
}

#[test]
fn requests_that_are_only_held_back_never_fail_and_keep_their_order() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        let write = |block: u64| [request(WRITE, 0, block * 4096, 4096), vec![block as u8; 4096]].concat();
        client.send(&(0..1000).flat_map(write).collect::<Vec<_>>()).await;
        tokio::time::sleep(Duration::from_secs(100)).await;
        rig.disk.hold(0..0);
        for _ in 0..1000 {
            assert_eq!(client.reply(0).await.errno, 0);
        }
        let call = |block: u64| Call::Write { offset: block * 4096, length: 4096, fua: false };
        assert_eq!(rig.disk.calls(), (0..1000).map(call).collect::<Vec<_>>());
        assert!((0..1000).all(|block| rig.disk.contents(block * 4096, 4096) == [block as u8; 4096]));
    });
}

#[test]
fn an_outage_that_lifts_for_a_moment_does_not_restart_the_queues_time() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        let began = Instant::now();
        let write = |offset| [request(WRITE, 0, offset, 4096), vec![1; 4096]].concat();
        client.send(&[write(0).repeat(256), write(MIB).repeat(1000)].concat()).await;
        tokio::time::sleep_until(began + Duration::from_secs(20)).await;
        rig.disk.hold(MIB..SIZE);
        for _ in 0..256 {
            assert_eq!(client.reply(0).await.errno, 0);
        }
        assert_eq!(failure_times(&mut client, 1000, began).await, [26].into());
    });
}
