//! Whole runs against Kelpie's NBD and vhost-user servers over disks in memory, some of which misbehave.

use std::hash::{BuildHasher, RandomState};
use std::os::unix::net::UnixListener;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use kelpie_bench::{Action, Contents, Mix, Overrides, Pace, Plan, Report};
use kelpie_event_loop::GuardedListener;
use kelpie_nbd::{Listener, Options, Server};
use kelpie_node_api::OutagePolicy;
use kelpie_ramdisk::{RamDisk, RamDisks};
use kelpie_vhost::{Launcher, RelaySocket, Served, attend};
use tokio::task::{LocalSet, spawn_blocking};

/// Not a whole number of the largest requests.
const SIZE: u64 = (2 << 20) + 12288;
const EVERYWHERE: std::ops::Range<u64> = 0..SIZE;
const OPEN: Pace = Pace::Open { rate: 2000.0, disk_skew: 1.1, burst_max: 32 };

/// Serves two disks, and hands `test` the first of them and a plan for loading both.
async fn with_server(test: impl AsyncFnOnce(Rc<RamDisk>, Plan)) {
    with_both_servers(async |disk, over_nbd, _| test(disk, over_nbd).await).await;
}

/// The second plan reaches the same disks through vhost-user.
async fn with_both_servers(test: impl AsyncFnOnce(Rc<RamDisk>, Plan, Plan)) {
    let folder = tempfile::tempdir().unwrap();
    let socket = folder.path().join("nbd").display().to_string();
    let disks = Rc::new(RamDisks::default());
    let [first, _] = ["a", "b"].map(|name| disks.add(name, SIZE));
    let plan = Plan {
        uris: ["a", "b"].map(|name| format!("nbd+unix:///{name}?socket={socket}").parse().unwrap()).into(),
        mix: Mix::Small,
        overrides: Default::default(),
        pace: OPEN,
        depth: 16,
        drops_excess: false,
        backlog_max: None,
        rate_changes: Vec::new(),
        reconnects: false,
        skew: 1.1,
        span: None,
        contents: Contents::Sparse,
        warm_up: Duration::ZERO,
        duration: Duration::from_millis(300),
        interval: Duration::from_secs(60),
        start_at: None,
        actions: Vec::new(),
        background: Vec::new(),
        mark_at: None,
        pids: vec![std::process::id()],
        threads: 2,
        seed: 1,
        patience: Duration::from_secs(60),
    };
    let serve_and_test = async {
        let listener = Listener::bind(&format!("unix:{socket}").parse().unwrap()).unwrap();
        let server = Server::new(disks.clone(), Options::default());
        tokio::task::spawn_local(server.serve(listener));
        let paths = ["a", "b"].map(|name| {
            let path = folder.path().join(name);
            let listener = UnixListener::bind(&path).unwrap();
            listener.set_nonblocking(true).unwrap();
            let listener = GuardedListener::new(listener).unwrap();
            tokio::task::spawn_local(serve_vhost(
                listener,
                path.clone(),
                name,
                disks.clone(),
                server.clone(),
            ));
            path
        });
        let uris = paths.map(|path| format!("vhost-user:{}", path.display()).parse().unwrap()).into();
        test(first, plan.clone(), Plan { uris, ..plan }).await;
    };
    LocalSet::new().run_until(serve_and_test).await;
}

/// Each client has a relay of its own, once the last one has left.
async fn serve_vhost(
    listener: GuardedListener,
    path: PathBuf,
    name: &str,
    disks: Rc<RamDisks>,
    nbd: Rc<Server<RamDisks>>,
) {
    loop {
        let (relay, client) =
            (RelaySocket::new(&path, RandomState::new().hash_one(())), listener.accept().await.unwrap());
        let client = Launcher::Thread.start(&relay, client, false, None).await.unwrap();
        let served = Served {
            exports: &*disks,
            nbd: &nbd,
            disk: name,
            export: name,
            serial: &|_, _| [0; 20],
            outage: &OutagePolicy::default,
            identity: &|| 1,
            is_qemu_running: &|| true,
        };
        attend(served, &relay, Some(client), drop).await;
    }
}

async fn run(plan: Plan) -> Report {
    spawn_blocking(move || kelpie_bench::run(&plan)).await.unwrap().unwrap()
}

/// Serves the plan's disks through a proxy that hangs up in mid-reply, once for each, and then calls `after_hang_up`.
fn hang_up_once(plan: Plan, after_hang_up: impl Fn() + Clone + 'static) -> Plan {
    let server = plan.uris[0].to_string().split_once("socket=").unwrap().1.to_owned();
    let listener = tokio::net::UnixListener::bind(format!("{server}-proxy")).unwrap();
    tokio::task::spawn_local(async move {
        for limit in [100_000, 100_000, u64::MAX, u64::MAX] {
            let mut client = listener.accept().await.unwrap().0;
            let mut server = tokio::net::UnixStream::connect(&server).await.unwrap();
            let after_hang_up = after_hang_up.clone();
            tokio::task::spawn_local(async move {
                let ((mut requests, mut to_client), (replies, mut to_server)) =
                    (client.split(), server.split());
                let mut replies = tokio::io::AsyncReadExt::take(replies, limit);
                tokio::select! {
                    _ = tokio::io::copy(&mut requests, &mut to_server) => {}
                    _ = tokio::io::copy(&mut replies, &mut to_client) => after_hang_up(),
                }
            });
        }
    });
    let uris = plan.uris.iter().map(|uri| format!("{uri}-proxy").parse().unwrap()).collect();
    Plan { uris, pace: Pace::Batch { requests: 2000 }, ..plan }
}

#[tokio::test]
async fn a_hang_up_voids_a_run_unless_it_reconnects() {
    for reconnects in [false, true] {
        with_server(async |_, plan| {
            let report = run(hang_up_once(Plan { reconnects, ..plan }, || {})).await;
            assert_eq!(report.void.is_none(), reconnects, "{:?}", report.void);
            assert_eq!(report.totals.ios == 4000, reconnects);
        })
        .await;
    }
}

#[tokio::test]
async fn writes_that_are_lost_between_connections_are_noticed() {
    with_server(async |disk, plan| {
        let erase = move || disk.store(0, &vec![0; SIZE as usize]);
        assert_void(&run(hang_up_once(Plan { reconnects: true, ..plan }, erase)).await, "zeros");
    })
    .await;
}

fn assert_void(report: &Report, why: &str) {
    assert!(report.void.as_ref().is_some_and(|void| void.contains(why)), "{:?}", report.void);
}

#[tokio::test]
async fn every_mix_passes_on_an_honest_server() {
    with_server(async |_, plan| {
        assert_eq!(run(Plan { contents: Contents::Prefill, ..plan.clone() }).await.void, None);
        for name in [
            "4k",
            "mixed",
            "commit",
            "boot",
            "write",
            "write-flush",
            "read",
            "seq-write",
            "seq-read",
            "append",
        ] {
            let plan = Plan { mix: name.parse().unwrap(), contents: Contents::Prefilled, ..plan.clone() };
            assert_eq!(run(Plan { pace: Pace::Closed, ..plan.clone() }).await.void, None, "{name}");
            let report = run(plan).await;
            assert_eq!(report.void, None, "{name}");
            assert!(report.before.read.count() + report.before.write.count() > 300, "{name}");
        }
    })
    .await;
}

#[tokio::test]
async fn a_scattered_load_fills_only_its_own_blocks_and_finds_them_under_another_seed() {
    with_server(async |_, plan| {
        let overrides = Overrides { scattered_blocks: Some(1000), ..Overrides::default() };
        let reads = Plan { mix: Mix::Read, contents: Contents::Prefilled, ..plan };
        let scattered = Plan { overrides, ..reads.clone() };
        assert_eq!(run(Plan { contents: Contents::Prefill, ..scattered.clone() }).await.void, None);
        let report = run(Plan { seed: 2, ..scattered.clone() }).await;
        assert_eq!(report.void, None);
        assert!((300..=report.before.read.count()).contains(&report.before.calm_read.count()));
        assert_void(&run(reads).await, "zeros");
        assert!(kelpie_bench::run(&Plan { mix: Mix::Mixed, ..scattered }).is_err());
    })
    .await;
}

#[tokio::test]
async fn misaligned_writes_begin_past_a_block_and_are_read_back_by_the_sector() {
    with_both_servers(async |_, over_nbd, over_vhost| {
        let overrides =
            Overrides { request_size: Some(4096), misalignment: Some(3584), ..Overrides::default() };
        let (pace, duration) = (Pace::Batch { requests: 400 }, Duration::from_secs(3600));
        for plan in [over_nbd, over_vhost] {
            let report = run(Plan {
                mix: Mix::Append,
                contents: Contents::Prefill,
                overrides,
                pace,
                duration,
                ..plan
            })
            .await;
            assert_eq!(report.void, None);
            assert!(report.before.read.count() > 0);
            // Each disk's first write ends at byte 3584.
            assert_eq!(report.totals.bytes_written, 4096 * report.before.write.count() - 2 * 512);
        }
    })
    .await;
}

/// No two runs' threads take equally long to start, and at this rate that would show.
#[tokio::test]
async fn an_open_loop_offers_the_same_requests_however_late_its_threads_start() {
    with_server(async |_, plan| {
        let pace = Pace::Open { rate: 500_000.0, disk_skew: 1.1, burst_max: 1 };
        let plan = Plan { pace, mix: Mix::Read, duration: Duration::from_millis(5), ..plan };
        let offered = run(plan.clone()).await.totals.ios;
        assert!(offered > 2000, "{offered}");
        for _ in 0..3 {
            assert_eq!(run(plan.clone()).await.totals.ios, offered);
        }
    })
    .await;
}

#[tokio::test]
async fn a_flush_follows_every_eighth_write() {
    with_server(async |_, plan| {
        let phase = run(Plan { uris: plan.uris[..1].into(), ..plan }).await.before;
        assert!(phase.flush.count() > 0);
        assert_eq!(phase.flush.count(), phase.write.count() / 8);
        assert_eq!(phase.durable_write.count(), phase.flush.count() * 8);
    })
    .await;
}

#[tokio::test]
async fn requests_that_fall_due_during_a_stall_are_charged_for_it() {
    with_server(async |disk, plan| {
        disk.hold(EVERYWHERE);
        let stall = async {
            disk.until_calls(|calls| !calls.is_empty()).await;
            tokio::time::sleep(Duration::from_millis(1500)).await;
            disk.hold(0..0);
        };
        let (report, ()) = tokio::join!(run(Plan { uris: plan.uris[..1].into(), depth: 1, ..plan }), stall);
        // Only one request was ever sent to the stalled disk, yet all of them waited.
        assert!(report.before.durable_write.summary().p50_ms > 1000.0);
        assert_eq!(report.before.share_of_disks_over_1s, 1.0);
    })
    .await;
}

#[tokio::test]
async fn requests_beyond_a_stalled_disks_depth_can_be_dropped() {
    with_server(async |disk, plan| {
        let plan = Plan { uris: plan.uris[..1].into(), mix: Mix::Read, ..plan };
        let offered = run(plan.clone()).await.totals.ios;
        let calls_before = disk.calls().len();
        disk.hold(EVERYWHERE);
        let stall = async {
            disk.until_calls(|calls| calls.len() > calls_before).await;
            tokio::time::sleep(Duration::from_millis(1500)).await;
            disk.hold(0..0);
        };
        let (report, ()) = tokio::join!(run(Plan { drops_excess: true, ..plan }), stall);
        assert_eq!((report.void, report.totals.ios), (None, 16));
        assert!(report.before.dropped.abs_diff(offered - 16) < offered / 10, "{}", report.before.dropped);
    })
    .await;
}

#[tokio::test]
async fn a_stalled_disk_queues_only_as_much_as_its_backlog_allows() {
    with_server(async |disk, plan| {
        let plan = Plan { uris: plan.uris[..1].into(), mix: Mix::Read, ..plan };
        let offered = run(plan.clone()).await.totals.ios;
        let calls_before = disk.calls().len();
        disk.hold(EVERYWHERE);
        let stall = async {
            disk.until_calls(|calls| calls.len() > calls_before).await;
            tokio::time::sleep(Duration::from_millis(1500)).await;
            disk.hold(0..0);
        };
        let backlog_max = Some(plan.duration / 4);
        let (report, ()) = tokio::join!(run(Plan { backlog_max, ..plan }), stall);
        assert_eq!(report.void, None);
        assert!((17..offered / 2).contains(&report.totals.ios), "{} of {offered}", report.totals.ios);
        let dropped = report.intervals.iter().map(|interval| interval.dropped).sum::<u64>();
        assert!(dropped == report.before.dropped && dropped > offered / 3, "{dropped} of {offered}");
    })
    .await;
}

#[tokio::test]
async fn wrong_data_errors_silence_and_failed_commands_void_the_run() {
    with_server(async |disk, plan| {
        let actions = vec![Action { at: Duration::ZERO, command: "exit 7".into() }];
        assert_void(&run(Plan { actions, ..plan.clone() }).await, "exit status: 7");
        let reads = Plan { mix: Mix::SeqRead, ..plan.clone() };
        assert_void(&run(Plan { contents: Contents::Prefilled, ..reads.clone() }).await, "zeros");
        disk.store(8200, b"?");
        assert_void(&run(reads).await, "wrong answer at byte 8192");

        let writes = Plan { mix: Mix::WriteFlush, ..plan };
        disk.fail(EVERYWHERE, kelpie_node_api::IoError::Fenced);
        assert_void(&run(writes.clone()).await, "NBD error");
        disk.hold(EVERYWHERE);
        assert_void(&run(Plan { patience: Duration::from_millis(200), ..writes }).await, "no answer");
    })
    .await;
}

#[tokio::test]
async fn vhost_user_reads_what_nbd_wrote_and_notices_wrong_data_and_errors() {
    with_both_servers(async |disk, nbd, vhost| {
        assert_eq!(run(Plan { contents: Contents::Prefill, ..nbd.clone() }).await.void, None);
        let vhost = Plan { contents: Contents::Prefilled, pace: Pace::Closed, depth: 128, ..vhost };
        // Enough for the ring's indices to wrap round.
        let report = run(Plan {
            pace: Pace::Batch { requests: 70_000 },
            uris: vhost.uris[..1].into(),
            ..vhost.clone()
        })
        .await;
        assert_eq!((report.void, report.totals.ios), (None, 70_000));
        assert!(report.before.flush.count() > 0);
        assert_eq!(run(Plan { mix: Mix::Mixed, ..vhost.clone() }).await.void, None);
        assert_eq!(run(Plan { mix: Mix::SeqRead, contents: Contents::Prefilled, ..nbd }).await.void, None);

        // The first wrong answer ends these. A closed loop that began late might otherwise make no request.
        let vhost = Plan { duration: Duration::from_secs(30), ..vhost };
        disk.store(8200, b"?");
        assert_void(&run(Plan { mix: Mix::SeqRead, ..vhost.clone() }).await, "wrong answer at byte 8192");
        // A relay takes a fence for a reason to ask again, and this disk would let it in for ever.
        disk.fail(EVERYWHERE, kelpie_node_api::IoError::ReadOnly);
        assert_void(&run(vhost).await, "virtio status 1");
    })
    .await;
}

#[tokio::test]
async fn a_batch_makes_exactly_its_requests_in_the_size_asked_for() {
    with_server(async |_, plan| {
        let overrides = Overrides { request_size: Some(32 << 10), no_flushes: true, ..Overrides::default() };
        let (pace, duration) = (Pace::Batch { requests: 50 }, Duration::from_secs(3600));
        let report = run(Plan { mix: Mix::Write, overrides, pace, duration, ..plan }).await;
        assert_eq!((report.totals.ios, report.totals.bytes_written), (100, 100 * (32 << 10)));
        assert_eq!((report.void, report.before.flush.count()), (None, 0));
        assert!(report.before.seconds < duration.as_secs_f64());
    })
    .await;
}
