//! The recorded host's load, against Kelpie's NBD server over disks in memory, some of which misbehave.

use std::io::{Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use kelpie_bench::host::{self, Site};
use kelpie_bench::{Contents, Mix, Pace, Plan, Report};
use kelpie_nbd::{Listener, Options, Server};
use kelpie_ramdisk::{Call, RamDisk, RamDisks};
use tokio::task::{LocalSet, spawn_blocking};

const SIZE: u64 = 1 << 20;

/// Hands `test` the host's disks, filled, and a plan for loading them.
async fn with_host(test: impl AsyncFnOnce(Vec<Rc<RamDisk>>, Plan)) {
    with_host_at(&tempfile::tempdir().unwrap().path().join("nbd"), test).await;
}

async fn with_host_at(socket: &Path, test: impl AsyncFnOnce(Vec<Rc<RamDisk>>, Plan)) {
    let socket = socket.display();
    let uri = Some(format!("nbd+unix:///{{}}?socket={socket}"));
    let site = Site { uri, name: "vm".into(), manage: None, age: 1 };
    let served = Rc::new(RamDisks::default());
    let disks = site.names_and_sizes(Some(SIZE)).iter().map(|(name, size)| served.add(name, *size)).collect();
    let mut plan = Plan {
        uris: Vec::new(),
        mix: Mix::Small,
        overrides: Default::default(),
        pace: Pace::Host { speed: 1.0 },
        depth: 128,
        drops_excess: false,
        backlog_max: None,
        rate_changes: Vec::new(),
        reconnects: false,
        skew: 0.0,
        span: Some(SIZE),
        contents: Contents::Sparse,
        warm_up: Duration::ZERO,
        duration: Duration::from_secs(2),
        interval: Duration::from_secs(60),
        start_at: None,
        actions: Vec::new(),
        background: Vec::new(),
        mark_at: None,
        pids: Vec::new(),
        threads: 3,
        seed: 1,
        patience: Duration::from_secs(60),
    };
    let serve_and_test = async {
        let listener = Listener::bind(&format!("unix:{socket}").parse().unwrap()).unwrap();
        tokio::task::spawn_local(Server::new(served, Options::default()).serve(listener));
        let set_up = spawn_blocking(move || host::set_up(&site, &mut plan).map(|()| plan));
        test(disks, set_up.await.unwrap().unwrap()).await;
    };
    LocalSet::new().run_until(serve_and_test).await;
}

/// Takes the server's place at `socket`, and passes everything on. A disk isn't told of the flag, so only the wire shows it.
fn count_fua_writes(socket: &Path) -> Arc<AtomicU64> {
    /// A request's magic number, flags and command.
    const FUA_WRITE: u64 = 0x2560_9513_0001_0001;
    let (moved, count) = (socket.with_extension("moved"), Arc::new(AtomicU64::new(0)));
    std::fs::rename(socket, &moved).unwrap();
    let (listener, total) = (UnixListener::bind(socket).unwrap(), count.clone());
    let tap = move |mut client: UnixStream| {
        let (mut server, count) = (UnixStream::connect(&moved).unwrap(), count.clone());
        let [mut from, mut to] = [&server, &client].map(|end| end.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut from, &mut to));
        std::thread::spawn(move || {
            let (mut buffer, mut window) = (vec![0; 1 << 16], 0);
            while let Ok(size @ 1..) = client.read(&mut buffer) {
                for &byte in &buffer[..size] {
                    window = window << 8 | u64::from(byte);
                    if window == FUA_WRITE {
                        count.fetch_add(1, SeqCst);
                    }
                }
                server.write_all(&buffer[..size])?;
            }
            server.shutdown(std::net::Shutdown::Both)
        });
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(tap));
    total
}

async fn run(plan: Plan) -> Report {
    spawn_blocking(move || kelpie_bench::run(&plan)).await.unwrap().unwrap()
}

#[tokio::test]
async fn a_whole_period_passes_on_an_honest_server_which_sees_every_kind_of_request() {
    let folder = tempfile::tempdir().unwrap();
    let socket = folder.path().join("nbd");
    with_host_at(&socket, async |disks, plan| {
        let fua_writes = count_fua_writes(&socket);
        let report = run(Plan { pace: Pace::Host { speed: 15.0 }, ..plan }).await;
        assert_eq!(report.void, None);
        let (phase, load) = (report.before, host::Statistics::of(1));
        let in_period = |rate: f64| (30.0 * rate).round() as u64;
        assert_eq!(phase.read.count() + phase.write.count(), in_period(load.ios_per_second));
        assert_eq!(phase.flush.count(), in_period(load.flushes_per_second));
        assert_eq!(phase.trim.count(), in_period(load.trims_per_second));

        let calls: Vec<_> = disks.iter().flat_map(|disk| disk.calls()).collect();
        assert!(fua_writes.load(SeqCst) >= in_period(load.fua_writes_per_second));
        assert!(calls.iter().any(|call| matches!(call, Call::Write { offset, .. } if offset % 4096 == 3584)));
    })
    .await;
}

/// Keeps spoiling every disk while the load runs. `spoil` is given what the disk and its neighbour began with.
async fn assert_caught(why: &str, spoil: fn(&RamDisk, &[u8], &[u8])) {
    with_host(async |disks, plan| {
        let originals: Vec<_> = disks.iter().map(|disk| disk.contents(0, SIZE as usize)).collect();
        let keep_spoiling = async {
            loop {
                for (index, disk) in disks.iter().enumerate() {
                    spoil(disk, &originals[index], &originals[(index + 1) % disks.len()]);
                }
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        // The first wrong answer ends it.
        let plan = Plan { duration: Duration::from_secs(30), ..plan };
        let void = tokio::select! { report = run(plan) => report.void, () = keep_spoiling => None };
        assert!(void.as_ref().is_some_and(|void| void.contains(why)), "{void:?}");
    })
    .await;
}

#[tokio::test]
async fn one_wrong_byte_is_caught() {
    assert_caught("damaged", |disk, _, _| disk.store(700_001, b"??")).await;
}

#[tokio::test]
async fn one_sector_of_zeros_is_caught() {
    assert_caught("at byte 512: zeros", |disk, _, _| disk.store(512, &[0; 512])).await;
}

#[tokio::test]
async fn a_lost_write_is_caught() {
    assert_caught("overwritten", |disk, original, _| disk.store(0, original)).await;
}

#[tokio::test]
async fn another_disks_data_is_caught() {
    assert_caught("another disk", |disk, _, neighbours| disk.store(0, neighbours)).await;
}

#[tokio::test]
async fn a_stalled_disk_is_charged_for_all_that_fell_due_and_is_named_as_the_worst() {
    with_host(async |disks, plan| {
        let (busiest, calls_before) = (&disks[0], disks[0].calls().len());
        let name = plan.uris[0].to_string();
        busiest.hold(0..SIZE);
        let stall = async {
            busiest
                .until_calls(|calls| {
                    calls[calls_before..].iter().any(|call| matches!(call, Call::Write { .. }))
                })
                .await;
            tokio::time::sleep(Duration::from_secs(4)).await;
            let held = busiest.calls().split_off(calls_before);
            busiest.hold(0..0);
            held
        };
        let (report, held) = tokio::join!(run(plan), stall);
        let since_first_write = held.iter().skip_while(|call| !matches!(call, Call::Write { .. }));
        assert!(
            !since_first_write.into_iter().any(|call| *call == Call::Flush),
            "a flush overtook its writes"
        );
        assert_eq!(report.void, None);
        let worst = report.before.worst_disk.unwrap();
        assert_eq!(worst.uri, name);
        assert!(worst.durable_writes > 1000 && worst.waits.p50_ms > 2000.0, "{worst:?}");
    })
    .await;
}
