//! How long requests wait when they have to queue.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use kelpie_nbd::{Options, SpoolDirectory};
use kelpie_node_api::IoError;
use kelpie_ramdisk::{Call, RamDisk};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::client::*;
use crate::{MIB, Rig, SIZE, run};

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
        let call = |block: u64| Call::Write { offset: block * 4096, length: 4096 };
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

/// Offers all of `requests` at once, however long the server takes to read them. Returns the error
/// and the whole seconds of waiting of each of the `count` replies, which must have no data.
async fn flood(client: &mut Client, requests: &[u8], count: usize) -> Vec<(u32, u64)> {
    let (began, (mut input, mut output)) = (Instant::now(), tokio::io::split(&mut client.stream));
    tokio::join!(receive(&mut input, count, began), async { output.write_all(requests).await.unwrap() }).0
}

async fn receive(input: &mut (impl AsyncReadExt + Unpin), count: usize, began: Instant) -> Vec<(u32, u64)> {
    let mut replies = Vec::new();
    for _ in 0..count {
        let mut reply = [0; 16];
        input.read_exact(&mut reply).await.unwrap();
        replies.push((u32::from_be_bytes(reply[4..8].try_into().unwrap()), began.elapsed().as_secs()));
    }
    replies
}

pub fn spooling() -> Options {
    spooling_down_to(0)
}

pub fn spooling_down_to(free_space_min: u64) -> Options {
    let directory = SpoolDirectory { path: Path::new(env!("CARGO_TARGET_TMPDIR")).into(), free_space_min };
    Options { spool_directory: Some(directory), ..Options::default() }
}

#[track_caller]
fn assert_fail_on_time(replies: &[(u32, u64)]) {
    let kinds: BTreeSet<_> = replies.iter().collect();
    assert!(kinds.iter().all(|&&(errno, waited)| errno == EIO && (25..30).contains(&waited)), "{kinds:?}");
}

#[test]
fn a_queue_too_deep_to_read_ahead_fails_on_time() {
    let long_read_among_writes = [write(0, MIB).repeat(20), request(READ, 0, 0, 32 * MIB)].concat();
    let loads = [
        (write(0, MIB).repeat(64), 64),
        (write(0, 4096).repeat(10_000), 10_000),
        (write(0, 32 * MIB).repeat(4), 4),
        (long_read_among_writes.repeat(3), 63),
        ([request(READ, 0, 0, 32 * MIB), write(0, MIB)].concat().repeat(20), 40),
    ];
    let scant = |options| Options { memory: 0, ..options };
    for options in [scant(Options::default()), Options::default(), scant(spooling()), spooling()] {
        for (requests, count) in &loads {
            run(options.clone(), async |rig| {
                let mut client = rig.open("disk", false).await;
                rig.disk.begin_outage();
                for _ in 0..2 {
                    assert_fail_on_time(&flood(&mut client, requests, *count).await);
                }
            });
        }
    }
}

#[test]
fn a_deep_queue_fails_on_time_though_the_outage_lifts_for_a_moment() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        let requests = [write(0, MIB).repeat(30), write(MIB, MIB).repeat(64)].concat();
        let lift = async {
            sleep(Duration::from_secs(20)).await;
            rig.disk.hold(MIB..SIZE);
        };
        let replies = tokio::join!(flood(&mut client, &requests, 94), lift).0;
        assert_eq!(replies[..30], [(0, 20); 30]);
        assert_fail_on_time(&replies[30..]);
    });
}

/// Outages of 20 s, the first at once. After each, the next 40 MiB of the disk are served in two seconds.
pub async fn serve_between_outages(disk: &RamDisk, mebibytes: u64) {
    for served in 0..=mebibytes {
        disk.hold(served * MIB..SIZE);
        sleep(Duration::from_millis(if served % 40 == 0 { 20_000 } else { 50 })).await;
    }
}

/// Writes the first `count` MiB of the disk in turn, with its number, and sends the next whenever fewer than `depth` are
/// unanswered. Returns the error of each reply, and the whole seconds since its request was queued.
pub async fn keep_queued(client: &mut Client, count: u64, depth: usize) -> Vec<(u32, u64)> {
    let (mut input, mut output) = tokio::io::split(&mut client.stream);
    let (room, queued) = (Semaphore::new(depth), RefCell::new(vec![Instant::now(); depth]));
    let sending = async {
        for index in 0..count {
            room.acquire().await.unwrap().forget();
            let payload = vec![index as u8; MIB as usize];
            output.write_all(&[request(WRITE, 0, index * MIB, MIB), payload].concat()).await.unwrap();
        }
    };
    let receiving = async {
        let mut replies = Vec::new();
        for _ in 0..count {
            input.read_u32().await.unwrap();
            let (errno, offset) = (input.read_u32().await.unwrap(), input.read_u64().await.unwrap());
            replies.push((errno, queued.borrow()[(offset / MIB) as usize].elapsed().as_secs()));
            queued.borrow_mut().push(Instant::now());
            room.add_permits(1);
        }
        replies
    };
    tokio::join!(receiving, sending).0
}

#[test]
fn a_deep_queue_survives_outages_that_only_add_up_to_the_limit() {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", false).await;
        let service = serve_between_outages(&rig.disk, SIZE / MIB);
        let replies = tokio::join!(biased; service, keep_queued(&mut client, SIZE / MIB, 32)).1;
        assert!(replies.iter().all(|&(errno, _)| errno == 0), "{replies:?}");
        let is_intact =
            |index| rig.disk.contents(index * MIB, MIB as usize) == vec![index as u8; MIB as usize];
        assert!((0..SIZE / MIB).all(is_intact));
    });
}

#[test]
fn when_an_outage_lifts_for_seconds_each_request_is_timed_from_when_it_was_sent() {
    run(spooling(), async |rig| {
        let mut client = rig.open("disk", false).await;
        let replies =
            tokio::join!(biased; serve_between_outages(&rig.disk, 40), keep_queued(&mut client, 120, 80)).1;
        assert!(replies[..40].iter().all(|&(errno, _)| errno == 0), "{replies:?}");
        assert_fail_on_time(&replies[40..]);
    });
}

/// Serves writes of the disk's MiBs in turn, one in each `gap`, and passes over those that have been given up.
async fn crawl(disk: &RamDisk, gap: Duration) {
    const RUNNING: u64 = 7;
    let mut next = 0;
    while next < SIZE / MIB {
        disk.hold(next * MIB..SIZE);
        sleep(gap).await;
        let last_started = disk.calls().last().map_or(0, |call| match call {
            Call::Write { offset, .. } => offset / MIB,
            other => panic!("{other:?} is no write"),
        });
        next = next.max((last_started + 1).saturating_sub(RUNNING)) + 1;
    }
    disk.hold(0..0);
}

#[test]
fn a_deep_queue_that_crawls_is_answered_on_time() {
    for (gap, depth) in [(300, 128), (900, 128), (900, 48), (2000, 128), (2000, 24), (2900, 48)] {
        run(spooling(), async |rig| {
            let mut client = rig.open("disk", false).await;
            let service = crawl(&rig.disk, Duration::from_millis(gap));
            let replies = tokio::join!(biased; service, keep_queued(&mut client, 128, depth)).1;
            let (served, failed): (Vec<_>, Vec<_>) = replies.iter().partition(|(errno, _)| *errno == 0);
            assert!(served.iter().all(|&(_, waited)| waited < 30), "{gap} ms, {depth} deep: {served:?}");
            assert_fail_on_time(&failed);
        });
    }
}

#[test]
fn a_deep_queue_is_not_read_ahead_while_it_flows_or_only_the_limits_slow_it() {
    for (gap, is_throttled) in [(20, false), (900, true)] {
        run(spooling(), async |rig| {
            let mut client = rig.open("disk", false).await;
            if is_throttled {
                rig.disk.claim_throttled();
            }
            let sending = async {
                for index in 0..128 {
                    client.send(&write(index * MIB, MIB)).await;
                    assert!(index <= rig.disk.calls().len() as u64, "write {index} was read ahead");
                }
                for _ in 0..128 {
                    assert_eq!(client.reply(0).await.errno, 0);
                }
            };
            tokio::join!(biased; crawl(&rig.disk, Duration::from_millis(gap)), sending);
        });
    }
}

/// Nothing says when most of these were sent, so it is the disk's 25 s out of service that count.
#[test]
fn a_queue_too_deep_to_spool_fails_on_time_though_the_outage_lifts_for_seconds() {
    for options in
        [Options::default(), Options { spool_size: 32 << 20, ..spooling() }, spooling_down_to(u64::MAX)]
    {
        run(options, async |rig| {
            let mut client = rig.open("disk", false).await;
            let service = serve_between_outages(&rig.disk, 40);
            let replies = tokio::join!(biased; service, keep_queued(&mut client, 128, 128)).1;
            assert!(replies[..40].iter().all(|&(errno, _)| errno == 0), "{replies:?}");
            assert_fail_on_time(&replies[40..]);
        });
    }
}

/// Sends 128 MiB in about that many seconds, if the server takes them. Returns the error of each reply, and the whole
/// seconds since all were queued.
pub async fn flood_over_a_slow_link(rig: &Rig, seconds: u64) -> Vec<(u32, u64)> {
    let mut client = rig.open("disk", false).await;
    let (began, (mut input, mut output)) = (Instant::now(), tokio::io::split(&mut client.stream));
    let sending = async {
        for part in write(0, MIB).repeat(128).chunks(128 << 10) {
            output.write_all(part).await.unwrap();
            sleep(Duration::from_millis(seconds)).await;
        }
    };
    tokio::join!(receive(&mut input, 128, began), sending).0
}

#[test]
fn a_queue_that_takes_long_to_transmit_fails_on_time() {
    run(spooling(), async |rig| {
        rig.disk.begin_outage();
        assert_fail_on_time(&flood_over_a_slow_link(&rig, 10).await);
    });
}

#[test]
fn a_queue_too_deep_to_spool_that_takes_long_to_transmit_fails_on_time() {
    for seconds in [1, 3, 5, 10] {
        run(Options::default(), async |rig| {
            rig.disk.begin_outage();
            assert_fail_on_time(&flood_over_a_slow_link(&rig, seconds).await);
        });
    }
}

#[test]
fn refusals_stop_as_soon_as_the_disk_is_back() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(0..SIZE);
        let requests = write(0, MIB).repeat(64);
        let recovery = async {
            sleep(Duration::from_secs(27)).await;
            rig.disk.hold(0..0);
        };
        let replies = tokio::join!(flood(&mut client, &requests, 64), recovery).0;
        assert_eq!(replies.last(), Some(&(0, 27)));
        assert_eq!(flood(&mut client, &requests, 64).await, [(0, 0); 64]);
    });
}

#[test]
fn a_deep_queue_waits_for_as_long_as_the_operator_has_asked() {
    for ask in [RamDisk::claim_throttled, RamDisk::claim_to_wait] {
        run(Options::default(), async |rig| {
            let mut client = rig.open("disk", false).await;
            ask(&rig.disk);
            rig.disk.hold(0..SIZE);
            let release = async {
                sleep(Duration::from_secs(1000)).await;
                rig.disk.hold(0..0);
            };
            let requests = write(0, MIB).repeat(64);
            assert_eq!(tokio::join!(flood(&mut client, &requests, 64), release).0, [(0, 1000); 64]);
        });
    }
}

/// Bug 1874.
#[test]
fn a_misaligned_change_is_charged_for_the_blocks_that_must_be_completed() {
    for (command, payload) in [(WRITE, 1024), (TRIM, 0)] {
        run(Options { memory: MIB as usize, ..Options::default() }, async move |rig| {
            let mut client = rig.open("disk", false).await;
            rig.disk.hold(0..SIZE);
            let change = |nth: u64| [request(command, 0, nth * 8192 + 3584, 1024), vec![1; payload]].concat();
            client.send(&(0..50).flat_map(change).collect::<Vec<_>>()).await;
            sleep(Duration::from_secs(1)).await;
            let held = rig.disk.calls().len() as u64 * 8192;
            assert!((1..=MIB / 8).contains(&held), "the gateway would hold {held} bytes");
        });
    }
}

#[test]
fn on_full_drives_a_write_that_is_timed_here_fails_for_lack_of_space() {
    run(Options::default(), async |rig| {
        let mut client = rig.open("disk", false).await;
        rig.disk.claim_to_lack_space();
        rig.disk.fail(0..SIZE, IoError::NoSpace);
        assert_eq!(client.ask(WRITE, 0, 0, 4096).await.errno, ENOSPC);
        rig.disk.hold(0..SIZE);
        sleep(Duration::from_secs(15)).await;
        assert_eq!(client.ask(WRITE, 0, 0, 4096).await.errno, ENOSPC);
    });
}

/// Whether a read is answered within 20 s, when it follows this many writes of other blocks that wait for room.
fn is_read_answered_behind(writes: u64) -> bool {
    let is_answered = std::cell::Cell::new(false);
    run(Options::default(), async |rig| {
        rig.disk.claim_to_wait();
        rig.disk.claim_to_lack_space();
        let mut client = rig.open("disk", false).await;
        rig.disk.hold(0..writes * MIB);
        let ask = async {
            for nth in 0..writes {
                client.send(&write(nth * MIB, MIB)).await;
            }
            client.ask(READ, 0, writes * MIB, 4096).await.errno
        };
        is_answered.set(tokio::time::timeout(Duration::from_secs(20), ask).await == Ok(0));
    });
    is_answered.get()
}

#[test]
fn a_read_passes_a_few_writes_that_wait_for_room() {
    assert!(is_read_answered_behind(3));
}

// Known issue: bug 2661.
#[test]
#[should_panic(expected = "a read waits behind writes to other blocks")]
fn a_read_passes_many_writes_that_wait_for_room() {
    assert!(is_read_answered_behind(12), "a read waits behind writes to other blocks");
}
