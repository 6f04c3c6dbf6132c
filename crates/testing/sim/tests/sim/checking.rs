//! What `kelpie check` reads, what it leaves alone, and what guests feel of it.

use std::time::Duration;

use futures::future::{join, join_all};
use kelpie_node_api::{CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const IMAGE_MIB: u64 = 16;
const CLONES: u64 = 12;
const QUICK: CheckOptions = CheckOptions { quick: true, ..CheckOptions::PLAIN };

/// All at once, as one run, through one node.
async fn check_all(cluster: &Cluster, options: CheckOptions) -> CheckReport {
    let options = CheckOptions { run: Some(cluster.random().u64()), ..options };
    let checks = async move |node: std::rc::Rc<kelpie_node::Node>| {
        let disks = node.disks().await.unwrap();
        join_all(disks.iter().map(|disk| node.check_disk(&disk.name, options))).await
    };
    let mut total = CheckReport::default();
    for report in cluster.server(0).call(checks).await.unwrap() {
        total.add(report.unwrap(), usize::MAX);
    }
    total
}

/// An image whose first block is the only one to hold 7, and clones that have each overwritten one other.
async fn make_clones(cluster: &Cluster) {
    administer(cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
    let image = create(cluster, "image", 0).await;
    fill_mebibytes(cluster, &image, IMAGE_MIB, 1).await;
    image.write(0, block(7)).await.unwrap();
    snapshot(cluster, "image", "gold").await;
    for nth in 0..CLONES {
        let (name, parent) = (format!("clone{nth}"), "image".into());
        execute(cluster, &name, DiskCommand::Clone { parent, snapshot: "gold".into() }).await;
        open(cluster, &name).await.write(SLOT, block(2)).await.unwrap();
    }
    cluster.sleep(2 * QUIET).await;
}

/// The bytes that all nodes have read from their drives, and sent.
fn read_and_sent(cluster: &Cluster) -> (u64, u64) {
    let machines = || cluster.nodes().map(|node| cluster.machine(node));
    let read = machines().map(|machine| machine.drive().counters().bytes_read).sum();
    (read, machines().map(|machine| machine.sent().total_bytes()).sum())
}

fn log_bytes(cluster: &Cluster) -> u64 {
    let logs = cluster.nodes().map(|node| cluster.machine(node).drive().read_file("store-log-a-0").unwrap());
    logs.map(|log| (log.chunks(BLOCK).filter(|page| *page != [0; BLOCK]).count() * BLOCK) as u64).sum()
}

#[test]
fn what_clones_share_is_read_once_and_where_it_lies() {
    for is_image_deleted in [false, true] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            make_clones(&cluster).await;
            if is_image_deleted {
                execute(&cluster, "image", DiskCommand::Delete { with_snapshots: true }).await;
            }
            let held = (3 * IMAGE_MIB) << 20;
            for (options, expected) in [(CheckOptions::PLAIN, held), (QUICK, 0), (CheckOptions::PLAIN, held)]
            {
                let before = read_and_sent(&cluster);
                let report = check_all(&cluster, options).await;
                let (read, sent) = read_and_sent(&cluster);
                assert_eq!(report.degraded + report.lost + report.unchecked, 0, "{report:?}");
                // A check that reads copies also reads the stores' logs, with half as much again to be sure of all.
                let most = expected + held / 20 + if options.quick { 0 } else { log_bytes(&cluster) * 3 / 2 };
                for read in [read - before.0, report.bytes_read] {
                    assert!((expected..most).contains(&read), "{read} read for {options:?}");
                }
                assert!(sent - before.1 < held / 50, "{} sent", sent - before.1);
            }
            let metrics = cluster.server(0).call(async |node| node.metrics().await).await.unwrap();
            assert!(metrics.peer_calls["checkregion"] > 0, "one node did it all");
        });
    }
}

#[test]
fn rot_is_reported_for_every_clone_and_left_until_repair_is_asked_for() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        make_clones(&cluster).await;
        rot_block(&cluster, 1, 7);
        let rotten = cluster.machine(1).drive().read_file("store-data-0");
        for _ in 0..2 {
            let report = check_all(&cluster, CheckOptions::PLAIN).await;
            assert_eq!((report.degraded, report.lost), (CLONES + 1, 0), "{report:?}");
            assert!(report.findings.iter().all(|it| it.ends_with("n1 has damaged blocks")), "{report:?}");
            cluster.sleep(2 * QUIET).await;
            assert!(cluster.machine(1).drive().read_file("store-data-0") == rotten, "the copy has changed");
        }
        let report = check_all(&cluster, CheckOptions::REPAIR).await;
        assert!(report.repaired > 0 && report.degraded == 0, "{report:?}");
        assert_eq!(check_all(&cluster, CheckOptions::PLAIN).await.degraded, 0);
    });
}

#[test]
fn a_quick_check_finds_copies_that_are_missing_or_behind() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 1).await;
        cluster.sleep(2 * QUIET).await;
        let older = cluster.machine(2).drive().copy();
        write_slots(&guest, 2, 2).await;
        cluster.sleep(2 * QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster.machine(2).reboot();
        cluster.machine(2).drive().restore(&older);
        cluster.start(2);
        cluster.confirm_voters().await;
        cluster.sleep(2 * QUIET).await;
        let report = check_all(&cluster, QUICK).await;
        assert_eq!((report.degraded, report.bytes_read), (2, 0), "{report:?}");
        assert!(
            report.findings[0].ends_with("n2 is behind") && report.findings[1].ends_with("n2 has no copy")
        );
        drop(guest);
        expect_slots(&open(&cluster, "disk").await, 2, 2).await;
    });
}

#[test]
fn the_far_end_of_a_snapshot_is_checked_though_the_disk_has_shrunk() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        snapshot(&cluster, "disk", "small").await;
        let size = (1 << 40) + SLOT;
        execute(&cluster, "disk", DiskCommand::Resize { size }).await;
        let guest = open(&cluster, "disk").await;
        for (offset, number) in [(0, 1), ((256 << 30) - SLOT, 2), (256 << 30, 3), (size - SLOT, 4)] {
            guest.write(offset, block(number)).await.unwrap();
        }
        drop(guest);
        snapshot(&cluster, "disk", "large").await;
        cluster.sleep(QUIET).await;
        execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "small".into() }).await;
        (1..=4).for_each(|number| rot_block(&cluster, 1, number));
        let report = check_all(&cluster, CheckOptions::PLAIN).await;
        // Each slot has a page and a directory of its own, and they share a root.
        assert_eq!((report.objects, report.degraded), (3 * 4 + 1, 4), "{report:?}");
    });
}

/// How long each of a guest's uncached reads takes, sorted.
async fn time_reads(cluster: &Cluster, guest: &Guest, mebibytes: u64) -> Vec<Duration> {
    let mut waits = Vec::new();
    for _ in 0..1000 {
        let began = cluster.rt().now();
        guest.read(cluster.random().below(mebibytes << 8) * BLOCK as u64, BLOCK).await.unwrap();
        waits.push(cluster.rt().now() - began);
        cluster.sleep(Duration::from_millis(2)).await;
    }
    waits.sort();
    waits
}

#[test]
fn a_guest_waits_behind_a_check_seldom_and_for_one_short_read() {
    Cluster::simulate(1, Layout { cache_size: 1 << 20, ..Layout::of(3) }, async |cluster| {
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        let guest = create(&cluster, "disk", 0).await;
        fill_mebibytes(&cluster, &guest, 64, 1).await;
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_bandwidth(200 << 20));
        let alone = time_reads(&cluster, &guest, 64).await;
        let (beside, report) =
            join(time_reads(&cluster, &guest, 64), check_all(&cluster, CheckOptions::PLAIN)).await;
        assert!(report.bytes_read >= (3 * 64) << 20);
        let one_read = Duration::from_secs_f64(128.0 / (200 << 10) as f64);
        assert!(beside[500] < alone[500] * 11 / 10, "median: {:?}, alone {:?}", beside[500], alone[500]);
        assert!(beside[990] < alone[990] + one_read, "p99: {:?}, alone {:?}", beside[990], alone[990]);
    });
}

#[test]
fn beside_a_guest_a_check_is_quicker_with_more_drives() {
    let [one, twelve] = [1, 12].map(|drives| {
        Cluster::simulate(1, Layout { drives, ..Layout::of(3) }, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            fill_mebibytes(&cluster, &guest, 64, 1).await;
            let began = cluster.rt().now();
            assert!(check_all(&cluster, CheckOptions::PLAIN).await.bytes_read >= (3 * 64) << 20);
            cluster.rt().now() - began
        })
    });
    assert!(twelve < one / 5, "{twelve:?} against {one:?}");
}

#[test]
fn a_check_does_not_fail_because_its_own_write_back_went_round_a_holder() {
    for pause_ms in [300, 450, 600] {
        Cluster::simulate(0, Layout::of(6), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            let (holders, _) = locate(&cluster, "disk").await;
            let late =
                cluster.machine(holders.into_iter().find(|&holder| holder != 0).unwrap()).process().unwrap();
            guest.write(0, block(1)).await.unwrap();
            late.pause();
            let resume = async {
                cluster.sleep(Duration::from_millis(pause_ms)).await;
                late.resume();
            };
            let (report, ()) = join(check_all(&cluster, CheckOptions::PLAIN), resume).await;
            assert_eq!((report.degraded, report.lost, report.repaired), (0, 0, 0), "{:?}", report.findings);
        });
    }
}

#[test]
fn health_returns_after_a_restart_of_every_node_while_a_guest_writes_all_over_a_large_disk() {
    const GIBS: u64 = 4096;
    Cluster::simulate(1, Layout { cache_size: 1 << 20, ..Layout::of(5) }, async |cluster| {
        let create = DiskCommand::Create { size: GIBS << 30 };
        execute(&cluster, "disk", create).await;
        let guest = open(&cluster, "disk").await;
        for gib in 0..GIBS {
            guest.write(gib << 30, block(1)).await.unwrap();
        }
        cluster.sleep(4 * QUIET).await;
        cluster.nodes().for_each(|node| cluster.machine(node).kill());
        let latency = Duration::from_millis(8);
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(latency..=latency));
        cluster.nodes().for_each(|node| cluster.start(node));

        let guest = open(&cluster, "disk").await;
        let writer = async |_| loop {
            guest.write(cluster.random().below(GIBS) << 30, block(2)).await.unwrap();
        };
        let writing = async { drop::<Vec<()>>(join_all((0..8).map(writer)).await) };
        kelpie_env::race(writing, async { drop(cluster.until_healthy(secs(120)).await) }).await;
    });
}

fn expect_moving_data_not_to_be_called_lost(is_written_meanwhile: bool) {
    const SLOTS: u64 = 20;
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(4 * QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        (5..15).for_each(|host| cluster.start(cluster.add(host)));
        cluster.sleep(secs(30)).await;
        for slot in (0..SLOTS).filter(|_| is_written_meanwhile) {
            guest.write(slot * SLOT + SLOT / 2, block(2)).await.unwrap();
        }
        for options in [QUICK, CheckOptions::PLAIN] {
            let report = check_all(&cluster, options).await;
            assert_eq!(report.lost, 0, "intact data is called lost: {:?}", report.findings);
            assert!(report.findings.iter().any(|it| it.contains("yet to reach its homes")), "{report:?}");
        }
        let problems = cluster.server(0).status().await.unwrap().problems;
        assert!(!problems.iter().any(|it| it.contains("no copy")), "{problems:?}");

        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        expect_slots(&guest, SLOTS, 1).await;
    });
}

#[test]
fn data_that_has_yet_to_move_to_new_hosts_is_not_called_lost() {
    expect_moving_data_not_to_be_called_lost(false);
}

#[test]
fn data_whose_new_hosts_have_only_its_latest_writes_is_not_called_lost() {
    expect_moving_data_not_to_be_called_lost(true);
}

#[test]
fn data_whose_former_homes_are_paused_is_not_called_lost() {
    const SLOTS: u64 = 60;
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(4 * QUIET).await;
        (5..15).for_each(|host| cluster.start(cluster.add(host)));
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let homes_of = async |slot: u64| {
            let locate =
                async move |node: std::rc::Rc<kelpie_node::Node>| node.locate("disk", slot * SLOT).await;
            let names = cluster.server(0).call(locate).await.unwrap().unwrap().holders;
            names.iter().map(|name| cluster.index_of(name)).collect::<Vec<_>>()
        };
        let before = join_all((0..SLOTS).map(homes_of)).await;
        (15..32).for_each(|host| cluster.start(cluster.add(host)));
        cluster.sleep(secs(30)).await;
        let after = join_all((0..SLOTS).map(homes_of)).await;
        // The gateway and the voters are among the first five.
        let has_moved = |&slot: &usize| before[slot].iter().all(|it| *it >= 5 && !after[slot].contains(it));
        let slot = (0..before.len()).find(has_moved).expect("no object has three new homes");
        let (former, offset) = (&before[slot], slot as u64 * SLOT);
        // A check lists only its first few findings.
        for other in (0..SLOTS).filter(|other| other * SLOT != offset) {
            guest.zero(other * SLOT, SLOT).await.unwrap();
        }
        cluster.sleep(4 * QUIET).await;
        let expected = read_number(&guest, offset).await;

        former.iter().for_each(|&node| cluster.server(node).process.pause());
        cluster.sleep(secs(10)).await;
        let findings = check_all(&cluster, QUICK).await.findings;
        assert!(
            !findings.iter().any(|it| it.contains("has lost")),
            "intact data is called lost: {findings:?}"
        );
        assert!(findings.iter().any(|it| it.contains("one of 3 other nodes may have it")), "{findings:?}");

        former.iter().for_each(|&node| cluster.server(node).process.resume());
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        assert_eq!(read_number(&guest, offset).await, expected);
    });
}

/// Bug 961. The check's own write-back goes round the home, which gets its copy only when its drive is done.
#[test]
fn a_check_waits_for_a_copy_that_is_behind_a_slow_write() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout { drives: 1, ..Layout::of(5) }, async |cluster| {
            let guest = create(&cluster, "vm", 0).await;
            write_block(&guest, 0, 1).await;
            cluster.sleep(2 * QUIET).await;
            let home = locate(&cluster, "vm").await.1.into_iter().find(|&node| node != 0).unwrap();
            let drive = cluster.machine(home).drives().pop().unwrap();
            drive.set_latency(secs(5)..=secs(5));
            write_slots(&guest, 8, 2).await;
            let recovery = async {
                cluster.sleep(secs(1)).await;
                drive.mend();
            };
            let (report, ()) = join(check_all(&cluster, QUICK), recovery).await;
            assert!(report.objects >= 8, "{report:?}");
            assert_eq!(report.degraded + report.lost + report.unchecked, 0, "seed {seed}: {report:?}");
        });
    }
}
