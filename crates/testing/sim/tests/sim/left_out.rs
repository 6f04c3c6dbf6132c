//! A whole cluster is restored but for one host, which starts on its later folder before any log has been recovered.

use kelpie_node_api::{ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, DriveImage, Machine};

use crate::rig::*;

const SLOTS: u64 = 8;
const OLDER: u64 = 1;
const NEWER: u64 = 2;

#[derive(Clone, Copy)]
struct Plan {
    is_written_back: bool,
    /// The undone history stores inode pages.
    has_snapshot: bool,
    /// The voters can't be confirmed without it, so it starts with the others.
    is_voter: bool,
    /// The restored hosts reboot while they wait for it, and so no longer look like copies.
    do_others_reboot: bool,
    /// Between the undone writes and the restore.
    last_wait: std::time::Duration,
    stop: fn(&Machine),
    put_back: fn(&Drive, &DriveImage),
}

const IN_THE_LOG: Plan = Plan {
    is_written_back: false,
    has_snapshot: false,
    is_voter: false,
    do_others_reboot: false,
    last_wait: secs(0),
    stop: Machine::power_cut,
    put_back: Drive::restore_files,
};
const WRITTEN_BACK: Plan = Plan { is_written_back: true, ..IN_THE_LOG };

struct LeftOut {
    node: usize,
    backups: Vec<DriveImage>,
}

/// Creates the disk, and has it written back. Gives one of its keepers.
async fn save_older(cluster: &Cluster, is_voter: bool) -> usize {
    let voters = cluster.server(0).status().await.unwrap().voters;
    loop {
        write_slots(&create(cluster, "disk", 0).await, SLOTS, OLDER).await;
        cluster.sleep(secs(60)).await;
        let mut keepers = locate(cluster, "disk").await.0.into_iter();
        if let Some(keeper) = keepers.find(|&it| voters.contains(&cluster.member(it).name) == is_voter) {
            return keeper;
        }
        execute(cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
    }
}

async fn confirm_if_asked(cluster: &Cluster) {
    cluster.sleep(secs(10)).await;
    if cluster.any_server().await.is_confirmation_advised().await {
        administer(cluster, ClusterCommand::ConfirmVoter).await;
    }
    cluster.sleep(secs(35)).await;
}

impl LeftOut {
    /// Ends with all the others running.
    async fn of_a_restore(cluster: &Cluster, plan: Plan) -> Self {
        Self::around(cluster, save_older(cluster, plan.is_voter).await, plan).await
    }

    async fn around(cluster: &Cluster, node: usize, plan: Plan) -> Self {
        let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
        let guest = cluster.server(node).open("disk").await.unwrap();
        write_slots(&guest, SLOTS, NEWER).await;
        if plan.has_snapshot {
            snapshot(cluster, "disk", "undone").await;
        }
        if plan.is_written_back {
            cluster.sleep(8 * QUIET).await;
        }
        cluster.sleep(plan.last_wait).await;
        let others = || cluster.nodes().filter(|&it| it != node);
        (plan.stop)(&cluster.machine(node));
        others().for_each(|it| cluster.machine(it).power_cut());
        others().for_each(|it| (plan.put_back)(&cluster.machine(it).drive(), &backups[it]));
        others().for_each(|it| cluster.start(it));
        if !plan.is_voter {
            confirm_if_asked(cluster).await;
        }
        if plan.do_others_reboot {
            others().for_each(|it| cluster.machine(it).power_cut());
            others().for_each(|it| cluster.start(it));
            cluster.sleep(secs(30)).await;
        }
        Self { node, backups }
    }

    async fn start(&self, cluster: &Cluster) {
        cluster.start(self.node);
        confirm_if_asked(cluster).await;
    }

    fn restore(&self, cluster: &Cluster) {
        cluster.machine(self.node).power_cut();
        cluster.machine(self.node).drive().restore_files(&self.backups[self.node]);
    }

    async fn expect_a_fork(&self, cluster: &Cluster) {
        let server = cluster.any_server().await;
        if let Ok(guest) = server.open("disk").await {
            for slot in 0..SLOTS {
                let read = guest.read(slot * SLOT, BLOCK).await;
                assert!(read.is_ok(), "a restored block is unreadable");
                assert!(read == Ok(block(OLDER)), "undone writes are back");
            }
        }
        let status = server.status().await.unwrap();
        let sides = format!("two histories: one on {}, and", cluster.member(self.node).name);
        assert!(status.problems.iter().any(|it| it.contains(&sides)), "{:?}", status.problems);
    }
}

async fn expect_whole(cluster: &Cluster, number: u64) {
    cluster.until_healthy(RECOVERY).await;
    expect_slots(&open(cluster, "disk").await, SLOTS, number).await;
    cluster.sleep(2 * QUIET).await;
    expect_three_copies(cluster, "disk").await;
}

fn after_a_fork(plan: Plan, way_out: impl AsyncFn(&Cluster, &LeftOut)) {
    after_forks(2, plan, way_out);
}

fn after_forks(seeds: u64, plan: Plan, way_out: impl AsyncFn(&Cluster, &LeftOut)) {
    for seed in 0..seeds {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let left_out = LeftOut::of_a_restore(&cluster, plan).await;
            left_out.start(&cluster).await;
            left_out.expect_a_fork(&cluster).await;
            way_out(&cluster, &left_out).await;
        });
    }
}

async fn empty(cluster: &Cluster, left_out: &LeftOut) {
    cluster.destroy(left_out.node);
    left_out.start(cluster).await;
    expect_whole(cluster, OLDER).await;
}

async fn keep(cluster: &Cluster, nodes: impl Iterator<Item = usize>) {
    let nodes = nodes.map(|it| cluster.member(it).name.clone()).collect();
    administer(cluster, ClusterCommand::KeepHistory { nodes }).await;
}

#[test]
fn a_later_folder_brings_no_undone_write_back() {
    after_forks(32, IN_THE_LOG, empty);
}

#[test]
fn a_later_folder_destroys_no_restored_block() {
    after_forks(32, WRITTEN_BACK, empty);
}

#[test]
fn a_later_folder_that_starts_before_the_confirmation_is_told_too() {
    after_a_fork(Plan { is_voter: true, ..WRITTEN_BACK }, empty);
}

#[test]
fn a_later_folder_is_told_after_the_restored_hosts_have_rebooted() {
    after_a_fork(Plan { do_others_reboot: true, ..WRITTEN_BACK }, empty);
}

#[test]
fn a_later_folder_is_told_though_its_host_has_not_rebooted() {
    after_a_fork(Plan { stop: Machine::kill, ..IN_THE_LOG }, empty);
}

#[test]
fn the_checkpoint_of_a_host_that_has_not_rebooted_frees_no_restored_block() {
    after_a_fork(Plan { stop: Machine::kill, ..WRITTEN_BACK }, empty);
    after_a_fork(Plan { stop: Machine::kill, ..BY_VOLUMES }, empty);
}

#[test]
fn restoring_the_last_host_too_ends_the_fork() {
    after_a_fork(WRITTEN_BACK, async |cluster, left_out| {
        left_out.restore(cluster);
        left_out.start(cluster).await;
        expect_whole(cluster, OLDER).await;
    });
}

#[test]
fn an_operator_can_keep_the_backup_beside_the_later_folder() {
    after_a_fork(WRITTEN_BACK, async |cluster, left_out| {
        keep(cluster, cluster.nodes().filter(|&it| it != left_out.node)).await;
        expect_whole(cluster, OLDER).await;
    });
}

#[test]
fn an_operator_can_keep_the_writes_of_the_later_folder() {
    after_a_fork(IN_THE_LOG, async |cluster, _| {
        keep(cluster, cluster.nodes()).await;
        expect_whole(cluster, NEWER).await;
    });
}

#[test]
fn a_host_that_is_restored_and_starts_after_the_confirmation_leaves_the_backup_whole() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        let late = LeftOut::of_a_restore(&cluster, WRITTEN_BACK).await;
        late.restore(&cluster);
        late.start(&cluster).await;
        expect_whole(&cluster, OLDER).await;
    });
}

const BY_VOLUMES: Plan = Plan { put_back: Drive::restore, ..WRITTEN_BACK };

#[test]
fn a_later_folder_destroys_no_block_that_snapshots_of_volumes_restored() {
    after_a_fork(BY_VOLUMES, empty);
    after_a_fork(Plan { has_snapshot: true, ..BY_VOLUMES }, empty);
    after_a_fork(Plan { is_voter: true, ..BY_VOLUMES }, empty);
}

/// Bug 2406.
#[test]
fn a_later_checkpoint_that_changes_no_data_forks_no_disk_that_had_lost_some() {
    Cluster::simulate(0, Layout { drives: 1, ..Layout::of(5) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let mut stores = Vec::new();
        for slot in 0..2 {
            stores = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drives()[1].copy()));
            write_block(&guest, slot * SLOT, OLDER).await;
            cluster.sleep(2 * QUIET).await;
        }
        drop(guest);
        cluster.sleep(secs(90)).await;
        let folders = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
        drop(open(&cluster, "disk").await);
        cluster.sleep(secs(90)).await;
        for node in cluster.nodes() {
            cluster.machine(node).power_cut();
            cluster.machine(node).drives()[1].restore(&stores[node]);
        }
        (1..5).for_each(|node| cluster.machine(node).drive().restore(&folders[node]));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(20)).await;
        let guest = cluster.server(1).open("disk").await.expect("the disk waits for a choice");
        assert_eq!(read_number(&guest, 0).await, OLDER);
        assert!(guest.read(SLOT, BLOCK).await.is_err(), "wrong answer: a lost block is read");
    });
}

const BESIDE_ANCHORS: Plan =
    Plan { last_wait: std::time::Duration::from_millis(1100), put_back: Drive::restore_volume, ..IN_THE_LOG };

/// The disk waits for a salvage, and that for a choice.
#[test]
fn a_later_folder_brings_nothing_back_beside_hosts_whose_anchors_stayed() {
    for stop in [Machine::power_cut, Machine::kill] {
        for is_written_back in [false, true] {
            after_forks(1, Plan { stop, is_written_back, ..BESIDE_ANCHORS }, async |cluster, left_out| {
                keep(cluster, cluster.nodes().filter(|&it| it != left_out.node)).await;
                expect_whole(cluster, OLDER).await;
            });
        }
    }
}

/// One node runs on while the other hosts' volumes go back, and the operator keeps their side. Gives the backups.
async fn restore_around_a_running_node(cluster: &Cluster) -> Vec<DriveImage> {
    let left_out = LeftOut::of_a_restore(cluster, Plan { stop: |_| {}, ..BESIDE_ANCHORS }).await;
    left_out.expect_a_fork(cluster).await;
    keep(cluster, cluster.nodes().filter(|&it| it != left_out.node)).await;
    cluster.sleep(RECOVERY).await;
    left_out.backups
}

#[test]
fn a_node_that_never_stopped_brings_nothing_back_and_a_second_restore_is_whole() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        let backups = restore_around_a_running_node(&cluster).await;
        let guest = open(&cluster, "disk").await;
        for slot in 0..SLOTS {
            let read = guest.read(slot * SLOT, BLOCK).await;
            assert!(read.is_err() || read == Ok(block(OLDER)), "undone writes are back");
        }
        cluster.nodes().for_each(|it| cluster.machine(it).power_cut());
        cluster.nodes().for_each(|it| cluster.machine(it).drive().restore_volume(&backups[it]));
        cluster.nodes().for_each(|it| cluster.start(it));
        confirm_if_asked(&cluster).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        expect_whole(&cluster, OLDER).await;
    });
}

/// Bug 1728.
#[test]
fn a_node_that_never_stopped_overwrites_no_restored_block() {
    for seed in 0..8 {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            restore_around_a_running_node(&cluster).await;
            expect_whole(&cluster, OLDER).await;
        });
    }
}

/// What makes the writer of a node that runs on offer seats to the restored hosts that start first.
#[derive(Clone, Copy)]
enum Vacancy {
    /// Its client reads, and two keepers no longer answer as their seats.
    TwoKeepers,
    /// It was waiting for a newcomer, to replace a keeper that is draining.
    Drain,
}

/// The disk's gateway runs on, with its client, while all other hosts' volumes go back. Two start before the rest.
async fn restore_around_a_writer_unconfirmed(
    cluster: &Cluster,
    vacancy: Vacancy,
    last_wait: std::time::Duration,
) -> LeftOut {
    let node = save_older(cluster, false).await;
    let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
    let guest = cluster.server(node).open("disk").await.unwrap();
    write_slots(&guest, SLOTS, NEWER).await;
    cluster.sleep(last_wait).await;
    let keepers = locate(cluster, "disk").await.0;
    let (keepers, spares): (Vec<_>, Vec<_>) =
        cluster.nodes().filter(|&it| it != node).partition(|it| keepers.contains(it));
    let (first, rest) = match vacancy {
        Vacancy::TwoKeepers => (keepers[..2].to_vec(), [&keepers[2..], &spares].concat()),
        Vacancy::Drain => (spares, keepers),
    };
    first.iter().for_each(|&it| cluster.machine(it).power_cut());
    if let Vacancy::Drain = vacancy {
        let drain = ClusterCommand::Drain { node: cluster.member(rest[0]).name.clone(), on: true };
        administer(cluster, drain).await;
    }
    rest.iter().for_each(|&it| cluster.machine(it).power_cut());
    first.iter().chain(&rest).for_each(|&it| cluster.machine(it).drive().restore_volume(&backups[it]));
    first.iter().for_each(|&it| cluster.start(it));
    cluster.sleep(secs(1)).await;
    match vacancy {
        Vacancy::TwoKeepers => assert!(cluster.rt().timeout(secs(3), guest.read(0, BLOCK)).await.is_err()),
        Vacancy::Drain => cluster.sleep(secs(3)).await,
    }
    drop(guest);
    rest.iter().for_each(|&it| cluster.start(it));
    LeftOut { node, backups }
}

async fn restore_around_a_writer(
    cluster: &Cluster,
    vacancy: Vacancy,
    last_wait: std::time::Duration,
) -> LeftOut {
    let left_out = restore_around_a_writer_unconfirmed(cluster, vacancy, last_wait).await;
    if let Vacancy::Drain = vacancy {
        // In a quarter of the seeds the first confirmation only finishes the drain's epoch, which is bug 3523.
        cluster.sleep(secs(10)).await;
        let server = cluster.any_server().await;
        if server.is_confirmation_advised().await {
            let outcome = server.administer(ClusterCommand::ConfirmVoter).await;
            assert!(matches!(outcome, Some(Ok(()) | Err(kelpie_node_api::Error::Unknown))), "{outcome:?}");
        }
    }
    confirm_if_asked(cluster).await;
    left_out
}

fn keep_the_backup_beside_a_writer(vacancy: Vacancy, last_wait: std::time::Duration) {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let left_out = restore_around_a_writer(&cluster, vacancy, last_wait).await;
            keep(&cluster, cluster.nodes().filter(|&it| it != left_out.node)).await;
            expect_whole(&cluster, OLDER).await;
        });
    }
}

/// Bug 3520.
#[test]
fn a_writer_that_never_stopped_hides_no_fork_by_seating_restored_keepers() {
    keep_the_backup_beside_a_writer(Vacancy::TwoKeepers, BESIDE_ANCHORS.last_wait);
}

/// Bug 3520.
#[test]
fn a_writer_that_never_stopped_gives_its_mark_to_no_restored_keeper() {
    keep_the_backup_beside_a_writer(Vacancy::TwoKeepers, 8 * QUIET);
}

/// Bug 3520.
#[test]
fn a_writer_that_never_stopped_gives_its_mark_to_no_restored_newcomer() {
    keep_the_backup_beside_a_writer(Vacancy::Drain, 8 * QUIET);
}

/// Bug 3520.
#[cfg(feature = "sabotage")]
#[test]
fn restored_hosts_take_no_seat_from_a_writer_that_would_brief_them_at_once() {
    use kelpie_env::sabotage::{self, Rule};
    sabotage::set(&[Rule::BriefNewcomersAtOnce]);
    keep_the_backup_beside_a_writer(Vacancy::TwoKeepers, BESIDE_ANCHORS.last_wait);
    keep_the_backup_beside_a_writer(Vacancy::TwoKeepers, 8 * QUIET);
    sabotage::set(&[]);
}

/// Bug 3520.
#[test]
fn emptying_a_writer_that_never_stopped_ends_the_fork() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        let left_out = restore_around_a_writer(&cluster, Vacancy::TwoKeepers, 8 * QUIET).await;
        left_out.expect_a_fork(&cluster).await;
        cluster.destroy(left_out.node);
        left_out.start(&cluster).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        expect_whole(&cluster, OLDER).await;
    });
}

/// Every host has clients at the cut, so the logs follow their gateways, and the survivor writes some and keeps most.
#[test]
fn no_seat_is_left_waiting_once_a_survivor_with_busy_disks_is_emptied() {
    const DISKS: usize = 6;
    for seed in 0..2 {
        Cluster::simulate(seed, Layout::of(6), async |cluster| {
            let name = |disk| format!("disk{disk}");
            for disk in 0..DISKS {
                write_slots(&create(&cluster, &name(disk), disk).await, 2, OLDER).await;
            }
            cluster.sleep(secs(30)).await;
            let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
            let mut guests = Vec::new();
            for disk in 0..DISKS {
                guests.push(cluster.server(disk).open(&name(disk)).await.unwrap());
            }
            let survivor = seed as usize % 6;
            guests.push(create(&cluster, "undone", survivor).await);
            let cut_after = secs(2 + seed % 11);
            let write = futures::future::join_all(guests.iter().enumerate().map(async |(disk, guest)| {
                let writes = async {
                    while guest.write(0, block(NEWER)).await.is_ok() {
                        cluster.sleep(secs(1) / 4).await;
                    }
                };
                let runs_on = disk == survivor || disk == DISKS;
                _ = cluster.rt().timeout(if runs_on { secs(45) } else { cut_after }, writes).await;
            }));
            let others = || cluster.nodes().filter(|&it| it != survivor);
            let restore = async {
                cluster.sleep(cut_after + secs(1) / 100).await;
                others().for_each(|it| cluster.machine(it).power_cut());
                others().for_each(|it| cluster.machine(it).drive().restore_volume(&backups[it]));
                for node in others() {
                    cluster.start(node);
                    cluster.sleep(secs(seed % 4) / 2).await;
                }
            };
            futures::join!(write, restore);
            drop(guests);
            confirm_if_asked(&cluster).await;
            cluster.destroy(survivor);
            cluster.start(survivor);
            confirm_if_asked(&cluster).await;
            administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
            cluster.until_healthy(secs(60)).await;
            for disk in 0..DISKS {
                expect_slots(&open(&cluster, &name(disk)).await, 2, OLDER).await;
            }
        });
    }
}

/// Bug 3522.
#[test]
fn the_checkpoint_of_a_node_that_never_stopped_frees_no_restored_block() {
    for do_others_reboot in [false, true] {
        let plan = Plan { stop: |_| {}, is_written_back: true, do_others_reboot, ..BESIDE_ANCHORS };
        after_forks(4, plan, async |cluster, left_out| {
            keep(cluster, cluster.nodes().filter(|&it| it != left_out.node)).await;
            expect_whole(cluster, OLDER).await;
        });
    }
}

/// Bug 4001. The restored keepers have noted the log as stranded, and no longer look like copies.
#[test]
fn a_reboot_just_after_the_confirmation_hides_no_fork_beside_a_node_that_never_stopped() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let node = save_older(&cluster, false).await;
            let plan = Plan { stop: |_| {}, is_written_back: true, is_voter: true, ..BESIDE_ANCHORS };
            let left_out = LeftOut::around(&cluster, node, plan).await;
            cluster.sleep(secs(30)).await;
            cluster.server((node + 1) % 7).administer(ClusterCommand::ConfirmVoter).await.unwrap().unwrap();
            cluster.sleep(secs(2)).await;
            let others = || cluster.nodes().filter(|&it| it != node);
            others().for_each(|it| cluster.machine(it).power_cut());
            others().for_each(|it| cluster.start(it));
            confirm_if_asked(&cluster).await;
            left_out.expect_a_fork(&cluster).await;
            keep(&cluster, others()).await;
            expect_whole(&cluster, OLDER).await;
        });
    }
}

// Known issue: bug 3523.
#[test]
#[should_panic(expected = "Some(Err(Unknown))")]
fn one_confirmation_is_enough_beside_a_node_that_never_stopped() {
    for seed in 7..20 {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            restore_around_a_writer_unconfirmed(&cluster, Vacancy::Drain, 8 * QUIET).await;
            confirm_if_asked(&cluster).await;
        });
    }
}

/// Bug 3521.
#[test]
fn a_writer_that_never_stopped_erases_no_restored_log_of_an_earlier_branch() {
    restore_an_earlier_branch_around_a_writer(Layout::of(5));
}

/// Bug 3521.
#[test]
fn a_writer_that_never_stopped_erases_no_restored_log_of_format_11() {
    restore_an_earlier_branch_around_a_writer(Layout { newest_format: 11, ..Layout::of(5) });
}

/// Bug 3521.
#[cfg(feature = "sabotage")]
#[test]
fn a_writer_that_never_stopped_erases_no_log_of_keepers_that_ask_nobody() {
    use kelpie_env::sabotage::{self, Rule};
    sabotage::set(&[Rule::TrustLateWriters]);
    restore_an_earlier_branch_around_a_writer(Layout { newest_format: 11, ..Layout::of(5) });
    sabotage::set(&[]);
}

fn restore_an_earlier_branch_around_a_writer(layout: Layout) {
    Cluster::simulate(0, layout, async |cluster| {
        save_older(&cluster, true).await;
        let guest = cluster.server(0).open("disk").await.unwrap();
        (3..5).for_each(|it| cluster.machine(it).power_cut());
        write_block(&guest, SLOTS * SLOT, OLDER).await;
        (0..3).for_each(|it| cluster.machine(it).power_cut());
        let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
        cluster.nodes().for_each(|it| cluster.start(it));
        cluster.sleep(secs(30)).await;

        let guest = cluster.server(0).open("disk").await.unwrap();
        write_slots(&guest, SLOTS, NEWER).await;
        cluster.sleep(8 * QUIET).await;
        (1..5).for_each(|it| cluster.machine(it).power_cut());
        (1..5).for_each(|it| cluster.machine(it).drive().restore_volume(&backups[it]));
        (1..3).for_each(|it| cluster.start(it));
        cluster.sleep(secs(1)).await;
        assert!(cluster.rt().timeout(secs(3), guest.read(0, BLOCK)).await.is_err());
        drop(guest);
        (3..5).for_each(|it| cluster.start(it));
        confirm_if_asked(&cluster).await;
        keep(&cluster, 1..5).await;
        let guest = open(&cluster, "disk").await;
        expect_slots(&guest, SLOTS, OLDER).await;
        assert!(guest.read(SLOTS * SLOT, BLOCK).await == Ok(block(OLDER)), "a write of the backup is lost");
    });
}

// Known issue: bug 3000.
#[test]
#[should_panic(expected = "undone writes are back")]
fn a_later_folder_brings_back_no_write_that_snapshots_of_volumes_undid() {
    after_a_fork(Plan { is_written_back: false, ..BY_VOLUMES }, empty);
}

/// Bug 2276.
#[test]
fn a_removal_does_not_warn_of_the_undone_disks_on_a_later_folder() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        cluster.sleep(secs(30)).await;
        let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
        for nth in 0..8 {
            write_slots(&create(&cluster, &format!("undone{nth}"), 0).await, 1, NEWER).await;
        }
        let later = cluster.machine(0).drive().copy();
        cluster.nodes().for_each(|it| cluster.machine(it).power_cut());
        cluster.nodes().for_each(|it| cluster.machine(it).drive().restore(&backups[it]));
        cluster.nodes().for_each(|it| cluster.start(it));
        cluster.until_healthy(RECOVERY).await;
        cluster.machine(0).power_cut();
        cluster.machine(0).drive().restore(&later);
        cluster.start(0);
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;

        cluster.nodes().for_each(|it| cluster.machine(it).power_cut());
        (0..5).for_each(|it| cluster.start(it));
        cluster.sleep(secs(15)).await;
        let gone = [5, 6].map(|it| cluster.member(it).name.clone());
        let stakes =
            cluster.server(1).call(async move |node| node.stakes(&gone).await).await.unwrap().unwrap();
        assert_eq!([stakes.last_copies, stakes.latest_writes].concat(), [], "undone disks are at stake");
    });
}

#[test]
fn one_rollback_forks_no_disk_whose_data_is_in_patches() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 4 * SLOTS, OLDER).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        cluster.sleep(secs(30)).await;
        let backup = cluster.machine(2).drive().copy();
        (3..5).for_each(|it| cluster.machine(it).power_cut());
        let guest = cluster.server(0).open("disk").await.unwrap();
        for slot in 0..4 * SLOTS {
            write_block(&guest, slot * SLOT + BLOCK as u64, NEWER).await;
        }
        cluster.sleep(secs(30)).await;
        cluster.nodes().for_each(|it| cluster.machine(it).power_cut());
        cluster.machine(2).drive().restore(&backup);
        cluster.nodes().for_each(|it| cluster.start(it));
        cluster.sleep(secs(20)).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        let guest = open(&cluster, "disk").await;
        for slot in 0..4 * SLOTS {
            assert!(
                guest.read(slot * SLOT, 2 * BLOCK).await.unwrap() == [block(OLDER), block(NEWER)].concat()
            );
        }
    });
}

/// Backs five hosts up, lives what is `undone`, and restores those from `first` on.
async fn restore_the_last_hosts(cluster: &Cluster, first: usize, undone: impl AsyncFnOnce()) {
    save_older(cluster, true).await;
    let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
    undone().await;
    write_slots(&open(cluster, "disk").await, SLOTS, NEWER).await;
    cluster.sleep(secs(30)).await;
    cluster.nodes().for_each(|it| cluster.machine(it).power_cut());
    (first..5).for_each(|it| cluster.machine(it).drive().restore_files(&backups[it]));
    cluster.nodes().for_each(|it| cluster.start(it));
    confirm_if_asked(cluster).await;
}

#[test]
fn two_later_folders_are_told_though_their_logs_have_left_a_restored_host() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let drain = async || {
            administer(&cluster, ClusterCommand::Drain { node: "n4".into(), on: true }).await;
            cluster.sleep(secs(30)).await;
        };
        restore_the_last_hosts(&cluster, 2, drain).await;
        (0..2).for_each(|it| cluster.destroy(it));
        (0..2).for_each(|it| cluster.start(it));
        confirm_if_asked(&cluster).await;
        expect_whole(&cluster, OLDER).await;
    });
}

// Known issue: bug 2278.
#[test]
#[should_panic(expected = "an undone disk is back")]
fn keeping_the_backup_brings_back_no_disk_that_only_a_later_folder_has() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let undone = async || write_slots(&create(&cluster, "undone", 0).await, SLOTS, NEWER).await;
        restore_the_last_hosts(&cluster, 1, undone).await;
        keep(&cluster, 1..5).await;
        cluster.sleep(secs(60)).await;
        let disks = cluster.server(1).call(async |node| node.disks().await).await.unwrap().unwrap();
        assert_eq!(Vec::from_iter(disks.iter().map(|it| &it.name)), ["disk"], "an undone disk is back");
    });
}

// Known issue: bug 2279.
#[test]
#[should_panic(expected = "two histories")]
fn moving_three_folders_after_an_unanswered_write_needs_no_choice() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        save_older(&cluster, true).await;
        let guest = cluster.server(0).open("disk").await.unwrap();
        (2..5).for_each(|it| cluster.machine(it).power_cut());
        assert!(cluster.rt().timeout(secs(1), guest.write(SLOTS * SLOT, block(NEWER))).await.is_err());
        (0..2).for_each(|it| cluster.machine(it).power_cut());
        (2..5).map(|it| cluster.machine(it).drive()).for_each(|drive| drive.restore_files(&drive.copy()));
        cluster.nodes().for_each(|it| cluster.start(it));
        confirm_if_asked(&cluster).await;
        expect_whole(&cluster, OLDER).await;
    });
}

/// The host that is left out still runs 0.3.0, and never stops.
#[cfg(feature = "sabotage")]
mod older_survivor {
    use kelpie_env::sabotage::{self, Rule};
    use kelpie_membership::Release;
    use kelpie_peers::Kind;

    use super::*;

    const UNSTOPPED: Plan = Plan { stop: |_| {}, ..BESIDE_ANCHORS };

    fn simulate(seed: u64, script: impl AsyncFn(&Cluster, usize)) {
        sabotage::set(&[Rule::OlderNodesVoidCopies]);
        Cluster::simulate(seed, Layout { newest_format: 11, ..Layout::of(7) }, async |cluster| {
            let older = save_older(&cluster, false).await;
            cluster.newest_format.set(Release::this().newest_format);
            for node in cluster.nodes().filter(|&it| it != older) {
                upgrade(&cluster, node).await;
                cluster.until_healthy(RECOVERY).await;
            }
            cluster.sleep(secs(60)).await;
            script(&cluster, older).await;
        });
        sabotage::set(&[]);
    }

    async fn upgrade(cluster: &Cluster, node: usize) {
        cluster.machine(node).kill();
        cluster.start(node);
        cluster.sleep(secs(20)).await;
    }

    fn keep_the_backup(cluster: &Cluster, older: usize) -> ClusterCommand {
        let restored = cluster.nodes().filter(|&it| it != older);
        ClusterCommand::KeepHistory { nodes: restored.map(|it| cluster.member(it).name.clone()).collect() }
    }

    async fn expect_refusal(cluster: &Cluster, through: usize, command: ClusterCommand, words: &str) {
        let outcome = format!("{:?}", cluster.server(through).administer(command).await);
        assert!(outcome.contains(words), "{outcome}");
    }

    /// Bug 3822.
    #[test]
    fn it_hides_no_fork_and_the_backup_can_be_kept_once_it_is_upgraded() {
        for seed in 0..4 {
            let plan = Plan { is_written_back: seed & 1 > 0, do_others_reboot: seed & 2 > 0, ..UNSTOPPED };
            simulate(seed, async |cluster, older| {
                let left_out = LeftOut::around(cluster, older, plan).await;
                confirm_if_asked(cluster).await;
                left_out.expect_a_fork(cluster).await;
                let newer = (older + 1) % 7;
                for through in [older, newer] {
                    let plain = ClusterCommand::AcceptLoss { lost: Vec::new() };
                    expect_refusal(cluster, through, plain, "two histories").await;
                }
                expect_refusal(cluster, newer, keep_the_backup(cluster, older), "older release").await;
                upgrade(cluster, older).await;
                left_out.expect_a_fork(cluster).await;
                administer(cluster, keep_the_backup(cluster, older)).await;
                expect_whole(cluster, OLDER).await;
            });
        }
    }

    /// Bug 3822.
    #[test]
    fn emptying_it_ends_the_fork() {
        simulate(0, async |cluster, older| {
            let left_out = LeftOut::around(cluster, older, Plan { is_written_back: true, ..UNSTOPPED }).await;
            left_out.expect_a_fork(cluster).await;
            cluster.destroy(older);
            cluster.newest_format.set(11);
            left_out.start(cluster).await;
            let plain = ClusterCommand::AcceptLoss { lost: Vec::new() };
            assert_eq!(cluster.server((older + 1) % 7).administer(plain).await, Some(Ok(())));
            expect_whole(cluster, OLDER).await;
        });
    }

    #[test]
    fn an_ordinary_loss_is_accepted_beside_it() {
        simulate(0, async |cluster, older| {
            let guest = cluster.server(older).open("disk").await.unwrap();
            write_slots(&guest, SLOTS, NEWER).await;
            let keepers = locate(cluster, "disk").await.0;
            drop(guest);
            let lost = Vec::from_iter(keepers.into_iter().filter(|&it| it != older).take(3));
            lost.iter().for_each(|&it| cluster.destroy(it));
            cluster.sleep(secs(30)).await;
            let newer = cluster.nodes().find(|it| *it != older && !lost.contains(it)).unwrap();
            let lost = lost.iter().map(|&it| cluster.member(it).name.clone()).collect();
            let outcome = cluster.server(newer).administer(ClusterCommand::AcceptLoss { lost }).await;
            assert_eq!(outcome, Some(Ok(())));
            let guest = open(cluster, "disk").await;
            write_slots(&guest, SLOTS, NEWER + 1).await;
            expect_slots(&guest, SLOTS, NEWER + 1).await;
        });
    }

    /// Bug 3822. That release refuses nothing, and has the nodes salvage in the order of the epoch.
    #[test]
    fn it_salvages_no_forked_log_even_if_the_choice_is_sent_through_it() {
        for seed in 0..8 {
            simulate(seed, async |cluster, older| {
                let left_out = LeftOut::around(cluster, older, UNSTOPPED).await;
                left_out.expect_a_fork(cluster).await;
                let outcome = cluster.server(older).administer(keep_the_backup(cluster, older)).await;
                assert_eq!(outcome, Some(Ok(())));
                expect_whole(cluster, OLDER).await;
            });
        }
    }

    async fn keep_the_backup_once_upgraded(cluster: &Cluster, left_out: &LeftOut) {
        left_out.expect_a_fork(cluster).await;
        upgrade(cluster, left_out.node).await;
        administer(cluster, keep_the_backup(cluster, left_out.node)).await;
        expect_whole(cluster, OLDER).await;
    }

    /// Bug 3890. After the reboot nothing tells the holders of their restore.
    #[test]
    fn its_checkpoint_frees_no_restored_block_once_the_holders_have_rebooted() {
        const STAGED: u64 = SLOT * SLOTS;
        for seed in 0..4 {
            simulate(seed, async |cluster, older| {
                let (guest, staged) =
                    (cluster.server(older).open("disk").await.unwrap(), block(OLDER).repeat(32));
                guest.write(STAGED, staged.clone()).await.unwrap();
                let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
                guest.write(STAGED, block(NEWER).repeat(21)).await.unwrap();
                write_slots(&guest, SLOTS, NEWER).await;
                cluster.sleep(8 * QUIET).await;
                let others = || cluster.nodes().filter(|&it| it != older);
                for is_restored in [true, false] {
                    others().for_each(|it| cluster.machine(it).power_cut());
                    for node in others().filter(|_| is_restored) {
                        cluster.machine(node).drive().restore_volume(&backups[node]);
                    }
                    others().for_each(|it| cluster.start(it));
                    confirm_if_asked(cluster).await;
                }
                drop(guest);
                cluster.sleep(secs(300)).await;
                upgrade(cluster, older).await;
                administer(cluster, keep_the_backup(cluster, older)).await;
                let read = open(cluster, "disk").await.read(STAGED, staged.len()).await;
                assert!(read == Ok(staged), "the backup's last write is lost");
                expect_whole(cluster, OLDER).await;
            });
        }
    }

    /// Bug 4000. Its writer is idle and its confirmations are lost, so nothing deposes it before the holders are listed.
    #[test]
    fn its_write_back_replaces_no_restored_block() {
        for seed in 0..4 {
            simulate(seed, async |cluster, older| {
                let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
                let guest = cluster.server(older).open("disk").await.unwrap();
                write_slots(&guest, SLOTS, NEWER).await;
                cluster.sleep(UNSTOPPED.last_wait).await;
                cluster.world.lose_calls_to(Some(Kind::Confirm as u8));
                let others = || cluster.nodes().filter(|&it| it != older);
                others().for_each(|it| cluster.machine(it).power_cut());
                others().for_each(|it| cluster.machine(it).drive().restore_volume(&backups[it]));
                others().for_each(|it| cluster.start(it));
                cluster.sleep(secs(2)).await;
                let confirmed =
                    cluster.server((older + 1) % 7).administer(ClusterCommand::ConfirmVoter).await;
                assert_eq!(confirmed, Some(Ok(())));
                cluster.sleep(secs(30)).await;
                cluster.world.lose_calls_to(None);
                drop(guest);
                cluster.sleep(secs(30)).await;
                let left_out = LeftOut { node: older, backups };
                keep_the_backup_once_upgraded(cluster, &left_out).await;
            });
        }
    }

    #[test]
    fn with_no_restore_the_holders_take_its_write_back_and_free_what_it_deletes() {
        simulate(0, async |cluster, older| {
            let guest = cluster.server(older).open("disk").await.unwrap();
            write_slots(&guest, SLOTS, NEWER).await;
            cluster.sleep(8 * QUIET).await;
            expect_three_copies(cluster, "disk").await;
            expect_slots(&guest, SLOTS, NEWER).await;
            drop(guest);
            let delete = DiskCommand::Delete { with_snapshots: false };
            cluster.server(older).execute("disk", delete).await.unwrap();
            cluster.until_empty(secs(10)).await;
        });
    }

    /// Bug 3822. No look is answered in between, so it still has the note that 0.3.0 made.
    #[test]
    fn raising_the_format_hides_no_fork() {
        for seed in 0..2 {
            simulate(seed, async |cluster, older| {
                let left_out = LeftOut::around(cluster, older, UNSTOPPED).await;
                cluster.world.lose_calls_to(Some(Kind::AskWithEnd as u8));
                upgrade(cluster, older).await;
                administer(cluster, ClusterCommand::Upgrade).await;
                cluster.sleep(secs(5)).await;
                cluster.world.lose_calls_to(None);
                cluster.sleep(secs(30)).await;
                left_out.expect_a_fork(cluster).await;
                administer(cluster, keep_the_backup(cluster, older)).await;
                expect_whole(cluster, OLDER).await;
            });
        }
    }

    /// Bug 3822. Each node that tries stores the salvage's roster on its own keeper alone.
    #[test]
    fn a_salvage_that_is_cut_short_is_not_finished_from_its_history() {
        for seed in 0..4 {
            simulate(seed, async |cluster, older| {
                let left_out = LeftOut::around(cluster, older, UNSTOPPED).await;
                cluster.world.lose_calls_to(Some(Kind::Brief as u8));
                let outcome = cluster.server(older).administer(keep_the_backup(cluster, older)).await;
                cluster.world.lose_calls_to(None);
                cluster.sleep(secs(60)).await;
                left_out.expect_a_fork(cluster).await;
                assert_eq!(outcome, Some(Err(kelpie_node_api::Error::Unknown)));
                keep_the_backup_once_upgraded(cluster, &left_out).await;
            });
        }
    }

    /// Restores all but one of the `older` nodes that `choose` picks from the disk's keepers and its first slot's homes.
    /// Those go back with their anchors, since 0.3.0 has none. Then every host is rebooted into this release.
    fn restore_older_hosts_too(is_written_back: bool, choose: fn(&[usize], &[usize]) -> Option<Vec<usize>>) {
        sabotage::set(&[Rule::OlderNodesVoidCopies]);
        Cluster::simulate(0, Layout { newest_format: 11, ..Layout::of(7) }, async |cluster| {
            let (survivor, older) = loop {
                let survivor = save_older(&cluster, false).await;
                let (keepers, homes) = locate(&cluster, "disk").await;
                if let Some(older) = choose(&keepers, &homes).filter(|it| it.contains(&survivor)) {
                    break (survivor, older);
                }
                execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
            };
            let start = |node| {
                cluster.newest_format.set(if older.contains(&node) {
                    11
                } else {
                    Release::this().newest_format
                });
                cluster.start(node);
            };
            for node in cluster.nodes().filter(|it| !older.contains(it)) {
                cluster.machine(node).kill();
                start(node);
                cluster.sleep(secs(20)).await;
            }
            cluster.until_healthy(RECOVERY).await;
            let backups = Vec::from_iter(cluster.nodes().map(|it| cluster.machine(it).drive().copy()));
            let guest = cluster.server(survivor).open("disk").await.unwrap();
            write_slots(&guest, SLOTS, NEWER).await;
            cluster.sleep(if is_written_back { 8 * QUIET } else { UNSTOPPED.last_wait }).await;
            drop(guest);
            let others = || cluster.nodes().filter(|&it| it != survivor);
            others().for_each(|it| cluster.machine(it).power_cut());
            for node in others() {
                let put_back = if older.contains(&node) { Drive::restore } else { Drive::restore_volume };
                put_back(&cluster.machine(node).drive(), &backups[node]);
                start(node);
            }
            confirm_if_asked(&cluster).await;
            cluster.sleep(secs(300)).await;
            cluster.newest_format.set(Release::this().newest_format);
            for &node in &older {
                upgrade(&cluster, node).await;
            }
            if cluster.server(survivor).open("disk").await.is_err() {
                administer(&cluster, keep_the_backup(&cluster, survivor)).await;
            }
            let read = open(&cluster, "disk").await.read(0, BLOCK).await;
            assert!(read.is_ok(), "a restored block is unreadable");
            assert!(read == Ok(block(OLDER)), "undone writes are back");
        });
        sabotage::set(&[]);
    }

    // Known issue: bug 3822.
    #[test]
    #[should_panic(expected = "undone writes are back")]
    fn it_brings_nothing_back_beside_two_restored_keepers_of_its_release() {
        restore_older_hosts_too(false, |keepers, _| Some(keepers[..3].to_vec()));
    }

    // Known issue: bug 3822. Three keepers show the fork.
    #[test]
    #[should_panic(expected = "a restored block is unreadable")]
    fn it_costs_no_block_whose_restored_homes_run_its_release() {
        restore_older_hosts_too(true, |keepers, homes| {
            (keepers.iter().filter(|it| !homes.contains(it)).count() >= 3).then(|| homes.to_vec())
        });
    }
}
