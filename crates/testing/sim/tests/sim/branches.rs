//! A log that may have gone back starts a branch. Nothing of another branch shows, and little of it stays.

use std::time::Duration;

use kelpie_node_api::{CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand, OutagePolicy};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::{Drive, DriveImage, Random};

use crate::reservations::{migrate_to, start_vm};
use crate::rig::*;
use crate::salvage::lost_shards::{keepers_of_shard, shard_of};
use crate::staggered::{HOSTS, NEW, OLD, UNDONE, back_up, expect_new, restore_all, save_anew, save_often};

const STAGED_BLOCKS: usize = 32;
const IDLE_SLOTS: u64 = 32;
const AUDITED: Duration = secs(90);

/// Merging copies only what one checkpoint has memory for, which in the simulator's usual cache is a quarter of a slot.
fn with_default_cache(nodes: usize) -> Layout {
    Layout { cache_size: 256 << 20, ..Layout::of(nodes) }
}

fn cut_power(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    cluster.nodes().for_each(|node| cluster.start(node));
}

/// No node can tell this from a power cut.
async fn restore_volumes(cluster: &Cluster, backups: &[DriveImage]) {
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    for node in cluster.nodes() {
        cluster.machine(node).drive().restore(&backups[node]);
        cluster.start(node);
    }
    cluster.sleep(secs(40)).await;
}

/// Later backups for all hosts but the `keepers`.
fn back_up_others(cluster: &Cluster, keepers: &[usize], backups: &mut [DriveImage]) {
    for node in cluster.nodes().filter(|node| !keepers.contains(node)) {
        backups[node] = cluster.machine(node).drive().copy();
    }
}

async fn leaks(cluster: &Cluster, repair: bool) -> CheckReport {
    cluster.any_server().await.call(async move |node| node.check_leaks(repair).await).await.unwrap().unwrap()
}

async fn check(cluster: &Cluster) -> CheckReport {
    let check = cluster.any_server().await;
    check.call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await).await.unwrap().unwrap()
}

/// Copies, and the bytes that they take.
async fn stored(cluster: &Cluster) -> (u64, u64) {
    let status = cluster.until_healthy(RECOVERY).await;
    status.nodes.iter().fold((0, 0), |(copies, bytes), node| (copies + node.objects, bytes + node.used_bytes))
}

async fn expect_blocks(guest: &Guest, offset: u64, count: usize, number: u64) {
    let bytes = guest.read(offset, count * BLOCK).await.expect("unreadable");
    assert!(bytes == block(number).repeat(count), "wrong answer at {offset}");
}

pub fn later_snapshots_of_holders() {
    Cluster::simulate(1, Layout::of(HOSTS), async |cluster| {
        save_often(&cluster, "disk", OLD).await;
        cluster.sleep(2 * QUIET).await;
        let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
        save_often(&cluster, "disk", UNDONE).await;
        cluster.sleep(2 * QUIET).await;
        back_up_others(&cluster, &keepers, &mut backups);
        restore_volumes(&cluster, &backups).await;
        save_anew(&cluster, "disk").await;
        cluster.sleep(secs(30)).await;
        expect_new(&cluster, "disk").await;
    });
}

#[test]
fn a_holder_with_a_later_snapshot_of_its_volume_than_the_keepers_overwrites_no_new_write() {
    later_snapshots_of_holders();
}

#[test]
fn check_and_status_name_a_disk_whose_blocks_a_later_snapshot_has_replaced() {
    Cluster::simulate(1, Layout::of(HOSTS).scattered(), async |cluster| {
        save_often(&cluster, "disk", OLD).await;
        cluster.sleep(2 * QUIET).await;
        let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
        // In many slots, so that one has none of its holders among the keepers.
        write_slots(&open(&cluster, "disk").await, 256, OLD).await;
        cluster.sleep(2 * QUIET).await;
        keepers.iter().for_each(|&node| backups[node] = cluster.machine(node).drive().copy());
        write_slots(&open(&cluster, "disk").await, 256, UNDONE).await;
        cluster.sleep(2 * QUIET).await;
        back_up_others(&cluster, &keepers, &mut backups);
        restore_volumes(&cluster, &backups).await;
        cluster.sleep(secs(60)).await;
        let status = cluster.any_server().await.status().await.unwrap();
        assert!(status.problems.iter().any(|it| it.contains("disk")), "{:?}", status.problems);
        assert!(check(&cluster).await.lost > 0);
        write_slots(&open(&cluster, "disk").await, 256, NEW).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 256, NEW).await;
    });
}

/// They are born at positions that the idle disk never reaches, in branch zero and in one that it has never heard of.
#[test]
fn the_objects_of_undone_branches_are_freed() {
    Cluster::simulate(1, Layout::of(HOSTS), async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, OLD).await;
        cluster.sleep(2 * QUIET).await;
        let before = stored(&cluster).await;
        let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
        for first in [1, 65] {
            let guest = open(&cluster, "disk").await;
            for slot in first..first + 64 {
                write_block(&guest, slot * SLOT, UNDONE).await;
            }
            snapshot(&cluster, "disk", &format!("s{first}")).await;
            cluster.sleep(2 * QUIET).await;
            back_up_others(&cluster, &keepers, &mut backups);
            cut_power(&cluster);
            cluster.until_healthy(RECOVERY).await;
        }
        restore_volumes(&cluster, &backups).await;
        // The later hosts can show that the others have lost the ends of the catalog's logs.
        let nodes = cluster.nodes().map(|node| cluster.member(node).name.clone()).collect();
        administer(&cluster, ClusterCommand::KeepHistory { nodes }).await;
        cluster.sleep(AUDITED).await;
        assert_eq!(stored(&cluster).await.0, before.0, "undone objects are left");
        let guest = open(&cluster, "disk").await;
        assert_eq!((read_number(&guest, 0).await, read_number(&guest, 70 * SLOT).await), (OLD, 0));
    });
}

/// Both histories go on from one backup by the same `step`, given the keepers. Then a drive of the first turns up.
fn take_a_step_twice(step: impl AsyncFn(&Cluster, &[usize])) {
    Cluster::simulate(1, Layout { drives: 1, ..Layout::of(HOSTS) }, async |cluster| {
        let drive = |node| cluster.machine(node).mounted("/drives/0").unwrap();
        save_often(&cluster, "disk", OLD).await;
        cluster.sleep(2 * QUIET).await;
        let (keepers, _) = locate(&cluster, "disk").await;
        let late = cluster.nodes().find(|node| !keepers.contains(node)).unwrap();
        let (folders, drives) =
            (back_up(&cluster), Vec::from_iter(cluster.nodes().map(|it| drive(it).copy())));
        step(&cluster, &keepers).await;
        for _ in 0..5 {
            write_slots(&open(&cluster, "disk").await, 64, UNDONE).await;
        }
        cluster.sleep(2 * QUIET).await;
        let later = drive(late).copy();
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| drive(node).restore(&drives[node]));
        restore_volumes(&cluster, &folders).await;
        step(&cluster, &keepers).await;
        let guest = open(&cluster, "disk").await;
        write_slots(&guest, 64, NEW).await;
        for index in 0..6 * 64 {
            write_block(&guest, index % 64 * SLOT + BLOCK as u64, NEW).await;
        }
        drop(guest);
        cluster.sleep(2 * QUIET).await;
        cluster.machine(late).power_cut();
        drive(late).restore(&later);
        cluster.start(late);
        cluster.sleep(secs(60)).await;
        expect_slots(&open(&cluster, "disk").await, 64, NEW).await;
    });
}

#[test]
fn a_later_drive_overwrites_nothing_though_the_folders_were_moved_between_the_backups() {
    take_a_step_twice(async |cluster, _| restore_all(cluster, &back_up(cluster)).await);
}

#[test]
fn a_later_drive_overwrites_nothing_though_the_log_was_salvaged_between_the_backups() {
    take_a_step_twice(async |cluster, keepers| {
        keepers[..3].iter().for_each(|&node| cluster.machine(node).power_cut());
        cluster.sleep(secs(20)).await;
        let lost = keepers[..3].iter().map(|&node| cluster.member(node).name.clone()).collect();
        administer(cluster, ClusterCommand::AcceptLoss { lost }).await;
        cluster.sleep(secs(20)).await;
    });
}

/// Each cut comes a little later after the last start, so some fall before, in and after the branch's first write-back.
#[test]
fn a_second_power_cut_at_any_moment_loses_no_staged_write_or_snapshot() {
    for (seed, step) in [(1, 3), (2, 17), (3, 90)] {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            drop(create(&cluster, "disk", 0).await);
            for round in 1..=12 {
                let guest = open(&cluster, "disk").await;
                for slot in 0..4 {
                    guest.write(slot * SLOT, block(round).repeat(STAGED_BLOCKS)).await.unwrap();
                }
                snapshot(&cluster, "disk", &format!("s{round}")).await;
                guest.write(0, block(100 + round).repeat(STAGED_BLOCKS)).await.unwrap();
                write_block(&guest, SLOT, 100 + round).await;
                for delay in [round - 1, round] {
                    cut_power(&cluster);
                    drop(open(&cluster, "disk").await);
                    cluster.sleep(Duration::from_millis(delay * step) / 8).await;
                }
                cut_power(&cluster);
                let guest = open(&cluster, "disk").await;
                expect_blocks(&guest, 0, STAGED_BLOCKS, 100 + round).await;
                expect_blocks(&guest, SLOT, 1, 100 + round).await;
                expect_blocks(&guest, SLOT + BLOCK as u64, STAGED_BLOCKS - 1, round).await;
            }
            cluster.until_healthy(RECOVERY).await;
            for round in 1..=12 {
                let guest = open(&cluster, &format!("disk@s{round}")).await;
                for slot in 0..4 {
                    expect_blocks(&guest, slot * SLOT, STAGED_BLOCKS, round).await;
                }
            }
            expect_three_copies(&cluster, "disk").await;
            cluster.sleep(AUDITED).await;
            assert_eq!(leaks(&cluster, false).await.leaked, 0);
        });
    }
}

/// The last checkpoint is still the old branch's, and only the staged object has the write.
pub fn audit_before_a_branch_s_first_checkpoint() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, SLOT, OLD).await;
        cluster.sleep(2 * QUIET).await;
        cut_power(&cluster);
        let guest = cluster.any_server().await.open("disk").await.unwrap();
        guest.write(0, block(NEW).repeat(STAGED_BLOCKS)).await.unwrap();
        leaks(&cluster, true).await;
        cluster.sleep(secs(1) / 4).await;
        cut_power(&cluster);
        expect_blocks(&open(&cluster, "disk").await, 0, STAGED_BLOCKS, NEW).await;
    });
}

#[test]
fn an_audit_by_the_checkpoint_before_a_branch_frees_nothing_of_that_branch() {
    audit_before_a_branch_s_first_checkpoint();
}

/// Its hold and its snapshot were in records that the restore has undone.
#[test]
fn a_clone_that_only_the_later_backups_have_keeps_its_parent_s_blocks() {
    let outcomes = (0..6).map(|seed| {
        Cluster::simulate(seed, Layout::of(12), async |cluster| {
            write_block(&create(&cluster, "disk", 0).await, 0, OLD).await;
            cluster.sleep(2 * QUIET).await;
            let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
            snapshot(&cluster, "disk", "s").await;
            execute(&cluster, "clone", DiskCommand::Clone { parent: "disk".into(), snapshot: "s".into() })
                .await;
            cluster.sleep(2 * QUIET).await;
            back_up_others(&cluster, &keepers, &mut backups);
            restore_volumes(&cluster, &backups).await;
            let read =
                async || cluster.any_server().await.open("clone").await.ok()?.read(0, BLOCK).await.ok();
            // The backups may hold too little of it.
            let Some(before) = read().await else { return false };
            write_block(&open(&cluster, "disk").await, 0, NEW).await;
            cluster.sleep(AUDITED).await;
            assert!(before == block(OLD) && read().await == Some(before), "the clone has lost its block");
            true
        })
    });
    assert!(outcomes.filter(|&was_readable| was_readable).count() >= 3);
}

/// What a disk costs.
#[derive(Debug)]
struct Wear {
    /// To read it all in requests of 1 MiB, and to read single blocks at random.
    times: [Duration; 2],
    copies: u64,
    bytes: u64,
}

impl Wear {
    async fn measure(cluster: &Cluster, expected: &[u64]) -> Self {
        cluster.sleep(AUDITED).await;
        let ((copies, bytes), guest) = (stored(cluster).await, cluster.server(1).open("disk").await.unwrap());
        let (began, random) = (cluster.rt().now(), Random::new(1));
        for (nth, numbers) in (0..).zip(expected.chunks(256)).cycle().take(160) {
            let bytes = guest.read(nth << 20, 1 << 20).await.unwrap();
            assert!(bytes.chunks(BLOCK).zip(numbers).all(|(read, &it)| read == block(it)), "wrong answer");
        }
        let halfway = cluster.rt().now();
        for index in (0..500).map(|_| random.below(expected.len() as u64)) {
            assert_eq!(read_number(&guest, index * BLOCK as u64).await, expected[index as usize]);
        }
        Self { times: [halfway - began, cluster.rt().now() - halfway], copies, bytes }
    }

    fn assert_like(&self, plain: &Self) {
        let is_as_quick = self.times.iter().zip(plain.times).all(|(&time, plain)| time <= plain.mul_f64(1.2));
        let is_as_small = self.copies <= plain.copies + 9 && self.bytes <= plain.bytes + plain.bytes / 20;
        assert!(is_as_quick && is_as_small, "{self:?} against {plain:?}");
    }
}

/// Fills a disk, and then overwrites 2% of it at random, fifty times. Measures it with its last snapshots, and without.
fn wear(layout: Layout, has_power_cuts: bool, snapshots_kept: u64) -> [Wear; 2] {
    const BLOCKS: u64 = 4096;
    const ROUNDS: std::ops::Range<u64> = 10..60;
    Cluster::simulate(1, layout.scattered(), async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, BLOCKS / 256, OLD).await;
        let (random, mut expected) = (Random::new(7), vec![OLD; BLOCKS as usize]);
        let delete =
            |round| execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: format!("s{round}") });
        for round in ROUNDS {
            if has_power_cuts {
                cut_power(&cluster);
            }
            let guest = open(&cluster, "disk").await;
            for index in (0..BLOCKS / 50).map(|_| random.below(BLOCKS)) {
                write_block(&guest, index * BLOCK as u64, round).await;
                expected[index as usize] = round;
            }
            cluster.sleep(secs(3)).await;
            if snapshots_kept > 0 {
                snapshot(&cluster, "disk", &format!("s{round}")).await;
            }
            if snapshots_kept > 0 && round >= ROUNDS.start + snapshots_kept {
                delete(round - snapshots_kept).await;
            }
        }
        let with_snapshots = Wear::measure(&cluster, &expected).await;
        for round in ROUNDS.end - snapshots_kept..ROUNDS.end {
            delete(round).await;
        }
        // Only a slot that is written is merged.
        if has_power_cuts {
            cut_power(&cluster);
        }
        let guest = open(&cluster, "disk").await;
        for index in (0..BLOCKS).step_by(SLOT as usize / BLOCK) {
            write_block(&guest, index * BLOCK as u64, expected[index as usize]).await;
        }
        drop(guest);
        let wear = [with_snapshots, Wear::measure(&cluster, &expected).await];
        println!("power cuts: {has_power_cuts}; {wear:?}");
        wear
    })
}

#[test]
fn fifty_power_cuts_leave_a_disk_as_quick_and_as_small() {
    let [cut, plain] = [true, false].map(|has_power_cuts| wear(with_default_cache(5), has_power_cuts, 0));
    cut[0].assert_like(&plain[0]);
}

/// Each checkpoint has memory for a sixteenth of what there is to merge.
#[test]
fn fifty_power_cuts_cost_only_long_reads_if_merging_never_catches_up() {
    let [[cut, _], [plain, _]] = [true, false].map(|has_power_cuts| wear(Layout::of(5), has_power_cuts, 0));
    let is_as_quick = cut.times[0] <= 2 * plain.times[0] && cut.times[1] <= plain.times[1].mul_f64(1.2);
    assert!(is_as_quick && cut.bytes <= plain.bytes + plain.bytes / 20, "{cut:?} against {plain:?}");
}

#[test]
fn layers_that_snapshots_keep_take_little_room_and_are_merged_by_a_write_once_those_are_deleted() {
    let [cut, plain] = [true, false].map(|has_power_cuts| wear(with_default_cache(5), has_power_cuts, 7));
    assert!(cut[0].bytes <= plain[0].bytes + plain[0].bytes / 3 && cut[0].copies <= 3 * plain[0].copies);
    cut[1].assert_like(&plain[1]);
}

#[test]
fn merging_undoes_no_write_that_overtakes_it() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, 16, OLD).await;
        let before = stored(&cluster).await.0;
        cut_power(&cluster);
        let (guest, random, mut expected) = (open(&cluster, "disk").await, Random::new(1), vec![OLD; 4096]);
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(secs(0)..=secs(1) / 200));
        for number in 10..2000 {
            let (index, number) = (random.below(4096), if number % 4 == 0 { 0 } else { number });
            match number {
                0 => guest.zero(index * BLOCK as u64, BLOCK as u64).await.unwrap(),
                _ => write_block(&guest, index * BLOCK as u64, number).await,
            }
            expected[index as usize] = number;
            cluster.sleep(secs(1) / 100).await;
        }
        drop(guest);
        assert!(Wear::measure(&cluster, &expected).await.copies <= before + 9, "it wasn't merged");
    });
}

#[test]
fn a_full_cluster_takes_overwrites_after_a_power_cut() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(5) }, async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, 64, OLD).await;
        let drives = Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).drive()));
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space() + (12 << 20)));
        cut_power(&cluster);
        let guest = open(&cluster, "disk").await;
        for nth in 0..64 {
            assert_eq!(guest.write(nth << 20, block(NEW).repeat(256)).await, Ok(()), "at MiB {nth}");
            cluster.sleep(secs(1)).await;
        }
        cluster.sleep(2 * QUIET).await;
        expect_blocks(&guest, 63 << 20, 256, NEW).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// Leaves 24 MiB in the log of a disk whose first 16 MiB are `OLD`, on drives that have no room for them.
async fn stall_write_back(cluster: &Cluster) -> Vec<Drive> {
    let guest = create(cluster, "disk", 0).await;
    fill_mebibytes(cluster, &guest, 16, OLD).await;
    let drives =
        Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).mounted("/drives/0").unwrap()));
    drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
    for nth in 0..64 * 24 {
        guest.write(100 * SLOT + nth * 4 * BLOCK as u64, block(NEW).repeat(4)).await.unwrap();
    }
    drives
}

/// The branch gives such a snapshot another root.
#[test]
fn the_url_of_a_snapshot_that_is_only_in_the_log_outlasts_a_branch() {
    Cluster::simulate(1, Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(5) }, async |cluster| {
        let drives = stall_write_back(&cluster).await;
        snapshot(&cluster, "disk", "s").await;
        let export = cluster.server(0).url("disk@s").await.unwrap();
        assert_eq!(read_number(&cluster.server(0).open(&export).await.unwrap(), 100 * SLOT).await, NEW);
        (1..5).for_each(|node| cluster.machine(node).power_cut());
        drives.iter().for_each(|drive| drive.mend());
        (1..5).for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        let guest = cluster.server(0).open(&export).await.expect("the snapshot is said to be gone");
        assert_eq!(read_number(&guest, 100 * SLOT).await, NEW);
    });
}

/// The destination takes the log over, with the copies that it has so far, unless the source is in use.
fn migrate_while_merging(is_source_in_use: bool) {
    Cluster::simulate(1, with_default_cache(5), async |cluster| {
        let (source, guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        fill_mebibytes(&cluster, &guest, 32, OLD).await;
        let before = stored(&cluster).await.0;
        cut_power(&cluster);
        cluster.until_healthy(RECOVERY).await;
        let connect =
            async |node, export| cluster.server(node).open(export).await.expect("its part has ended");
        let destination = migrate_to(&cluster, 1).await;
        write_slots(&connect(0, &source).await, 8, NEW).await;
        let guest = connect(0, &source).await;
        let stamp = guest.last_writer().await;
        expect_slots(&guest, 8, NEW).await;
        let guest = is_source_in_use.then_some(guest);
        cluster.sleep(secs(1) / 2).await;
        let arrival = connect(1, &destination).await;
        expect_slots(&arrival, 8, NEW).await;
        cluster.sleep(AUDITED).await;
        let slots_left = if is_source_in_use { 3 } else { 6 };
        assert!(stored(&cluster).await.0 <= before + 3 * slots_left, "it wasn't merged");
        drop((guest, arrival));
        let guest = connect(0, &source).await;
        assert_eq!(guest.last_writer().await, stamp);
        write_block(&guest, 0, UNDONE).await;
    });
}

#[test]
fn merging_ends_no_migration_and_outdates_no_saved_guest() {
    migrate_while_merging(true);
    migrate_while_merging(false);
}

/// Freeing waits for the catalog, whose shards must first branch on the same full drives.
#[test]
fn a_cluster_that_is_full_to_the_brim_can_still_be_emptied_after_many_power_cuts() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "spare", 0).await, 32, OLD).await;
        let guest = create(&cluster, "disk", 0).await;
        let drives = Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).drive()));
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        let mut count = 0;
        let write = |nth: u64| guest.write(nth << 14, block(NEW).repeat(4));
        while cluster.rt().timeout(secs(10), write(count)).await == Ok(Ok(())) {
            count += 1;
        }
        drop(guest);
        for _ in 0..10 {
            cut_power(&cluster);
            cluster.sleep(secs(20)).await;
        }
        execute(&cluster, "spare", DiskCommand::Delete { with_snapshots: true }).await;
        cluster.sleep(AUDITED).await;
        let guest = open(&cluster, "disk").await;
        for nth in 0..count {
            expect_blocks(&guest, nth << 14, 4, NEW).await;
        }
        write_block(&guest, 0, OLD).await;
    });
}

/// The absent host keeps some shard of the catalog, but nothing of the disk's log.
fn trim_while_a_host_stays_away(resumes: bool) {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, 32, OLD).await;
        let export = reserve_at(&cluster, "disk", 0).await;
        let (keepers, _) = locate(&cluster, "disk").await;
        let voters = cluster.until_healthy(RECOVERY).await.voters;
        let is_bystander =
            |&node: &usize| !keepers.contains(&node) && !voters.contains(&cluster.member(node).name);
        let away = (1..12).find(is_bystander).unwrap();
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().filter(|&node| node != away).for_each(|node| cluster.start(node));
        cluster.sleep(secs(30)).await;
        let guest = cluster.server(0).open(&export).await.unwrap();
        guest.zero(0, 32 << 20).await.unwrap();
        assert!(cluster.server(0).is_resume_advised().await);
        if resumes {
            cluster.server(0).administer(ClusterCommand::Resume).await.unwrap().unwrap();
        }
        cluster.sleep(AUDITED).await;
        let status = cluster.server(0).status().await.unwrap();
        let copies: u64 = status.nodes.iter().filter(|node| node.reporting).map(|node| node.objects).sum();
        cluster.start(away);
        cluster.sleep(AUDITED).await;
        assert!(stored(&cluster).await.0 < 8, "even the host's return frees no slot");
        assert!(copies < 8, "nothing is freed: {copies} copies are left");
    });
}

// Known issue: bug 881.
#[test]
#[should_panic(expected = "nothing is freed")]
fn a_disk_frees_what_it_trims_while_another_host_stays_away_from_a_power_cut() {
    trim_while_a_host_stays_away(false);
}

#[test]
fn a_disk_frees_what_it_trims_once_the_cluster_has_resumed_without_another_host() {
    trim_while_a_host_stays_away(true);
}

/// As above, but the clone's entry is in a shard that waits for the absent host, and its parent's log has lost its hold.
#[test]
fn a_clone_that_only_a_waiting_shard_knows_of_keeps_its_parent_s_blocks() {
    let has_waited = |&seed: &u64| {
        Cluster::simulate(seed, Layout::of(12), async |cluster| {
            write_block(&create(&cluster, "disk", 0).await, 0, OLD).await;
            cluster.sleep(2 * QUIET).await;
            let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
            snapshot(&cluster, "disk", "s").await;
            execute(&cluster, "clone", DiskCommand::Clone { parent: "disk".into(), snapshot: "s".into() })
                .await;
            cluster.sleep(2 * QUIET).await;
            back_up_others(&cluster, &keepers, &mut backups);
            let (own_keepers, _) = locate(&cluster, "clone").await;
            let server = || cluster.server(keepers[0]);
            // Otherwise the backups hold too little of the clone's log.
            let is_whole = own_keepers.iter().filter(|it| keepers.contains(it)).count() < 3;
            for away in cluster.nodes().filter(|it| is_whole && !keepers.contains(it)) {
                cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
                cluster.nodes().for_each(|node| cluster.machine(node).drive().restore(&backups[node]));
                cluster.nodes().filter(|&node| node != away).for_each(|node| cluster.start(node));
                cluster.sleep(secs(10)).await;
                let ticket = server().call(async |node| node.ticket("clone").await).await.unwrap();
                let (Err(_), Ok(guest)) = (ticket, server().open("disk").await) else { continue };
                write_block(&guest, 0, NEW).await;
                cluster.sleep(AUDITED).await;
                cluster.start(away);
                cluster.sleep(AUDITED).await;
                assert_eq!(read_number(&open(&cluster, "clone").await, 0).await, OLD);
                return true;
            }
            false
        })
    };
    assert_eq!((0..50).filter(has_waited).take(3).count(), 3);
}

/// Bug 1380.
#[test]
fn a_clone_that_only_late_hosts_know_of_keeps_its_parent_s_blocks() {
    write_while_a_clones_hosts_are_late(20);
}

#[test]
fn so_it_does_if_they_are_over_a_tenth_and_the_rest_are_resumed() {
    write_while_a_clones_hosts_are_late(12);
}

/// Three of the shard's keepers have backups from before the clone, and the other two start late.
fn write_while_a_clones_hosts_are_late(hosts: usize) {
    let has_waited = |&seed: &u64| {
        Cluster::simulate(seed, Layout::of(hosts), async |cluster| {
            write_block(&create(&cluster, "disk", 0).await, 0, OLD).await;
            let export = reserve_at(&cluster, "disk", 0).await;
            cluster.sleep(2 * QUIET).await;
            let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
            let name: &str = format!("clone{seed}").leak();
            snapshot(&cluster, "disk", "s").await;
            execute(&cluster, name, DiskCommand::Clone { parent: "disk".into(), snapshot: "s".into() }).await;
            let voters = cluster.until_healthy(RECOVERY).await.voters;
            let disks = cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
            let shard = shard_of(disks.iter().find(|it| it.name == name).unwrap());
            let mut late = keepers_of_shard(&cluster, shard).await;
            late.retain(|node| !keepers.contains(node));
            let is_needed = |&node: &usize| node == 0 || voters.contains(&cluster.member(node).name);
            let (own_keepers, _) = locate(&cluster, name).await;
            let is_whole = own_keepers.iter().filter(|it| keepers.contains(it)).count() < 3;
            if late.len() > 2 || late.is_empty() || late.iter().any(is_needed) || !is_whole {
                return false;
            }
            cluster.sleep(2 * QUIET).await;
            back_up_others(&cluster, &keepers, &mut backups);
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            cluster.nodes().for_each(|node| cluster.machine(node).drive().restore(&backups[node]));
            cluster.nodes().filter(|node| !late.contains(node)).for_each(|node| cluster.start(node));
            cluster.sleep(secs(30)).await;
            if late.len() > hosts / 10 {
                assert_eq!(crate::resuming::resume(&cluster, 0).await, Ok(()));
            }
            write_block(&cluster.server(0).open(&export).await.unwrap(), 0, NEW).await;
            cluster.sleep(AUDITED).await;
            late.iter().for_each(|&node| cluster.start(node));
            cluster.sleep(AUDITED).await;
            assert_eq!(read_number(&open(&cluster, name).await, 0).await, OLD);
            true
        })
    };
    assert_eq!((0..1000).filter(has_waited).take(2).count(), 2);
}

#[test]
fn disks_share_their_search_for_clones_after_a_power_cut() {
    const DISKS: u64 = 300;
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        for nth in 0..DISKS {
            execute(&cluster, &format!("d{nth}"), DiskCommand::Create { size: SLOT }).await;
        }
        cut_power(&cluster);
        cluster.until_healthy(RECOVERY).await;
        let mut calls = 0;
        for node in cluster.nodes() {
            let metrics = cluster.server(node).call(async |node| node.metrics().await).await.unwrap();
            calls += metrics.peer_calls.get("catalog").unwrap_or(&0);
        }
        println!("{calls} calls to the catalog for {DISKS} disks");
        assert!((1..6 * DISKS).contains(&calls));
    });
}

/// No guest writes between the backups, though one has just given merging more work than it can do in a few seconds.
fn back_up_an_idle_disk(layout: Layout, are_keepers_first: bool, prepare: impl AsyncFnOnce(&Cluster)) {
    Cluster::simulate(1, layout, async |cluster| {
        fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, 4 * IDLE_SLOTS, OLD).await;
        prepare(&cluster).await;
        cluster.sleep(QUIET).await;
        let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
        cluster.sleep(secs(60)).await;
        let first = Vec::from_iter(cluster.nodes().filter(|it| keepers.contains(it) == are_keepers_first));
        back_up_others(&cluster, &first, &mut backups);
        restore_volumes(&cluster, &backups).await;
        let guest = open(&cluster, "disk").await;
        let reads = (0..IDLE_SLOTS).map(|slot| guest.read(slot * SLOT + BLOCK as u64, BLOCK));
        let reads = futures::future::join_all(reads).await;
        assert!(reads.iter().flatten().all(|bytes| *bytes == block(OLD)), "wrong answer");
        let lost = reads.iter().filter(|read| read.is_err()).count();
        assert!(lost == 0, "merging has cost {lost} slots");
        assert_eq!(check(&cluster).await.lost, 0, "the check disagrees");
    });
}

async fn write_idle_slots(cluster: &Cluster) {
    write_slots(&open(cluster, "disk").await, IDLE_SLOTS, NEW).await;
}

async fn write_after_a_power_cut(cluster: &Cluster) {
    cut_power(cluster);
    cluster.until_healthy(RECOVERY).await;
    write_idle_slots(cluster).await;
}

#[test]
fn backups_of_an_idle_disk_that_are_made_in_turn_have_every_block() {
    back_up_an_idle_disk(Layout::of(12), true, write_idle_slots);
}

#[test]
fn backups_of_an_idle_disk_that_are_made_in_turn_have_every_block_though_it_has_layers_to_merge() {
    back_up_an_idle_disk(Layout::of(12), true, write_after_a_power_cut);
    for are_keepers_first in [true, false] {
        back_up_an_idle_disk(with_default_cache(12), are_keepers_first, write_after_a_power_cut);
    }
}

#[test]
fn backups_of_an_idle_disk_that_are_made_in_turn_have_every_block_after_a_snapshot_s_deletion() {
    back_up_an_idle_disk(with_default_cache(12), true, async |cluster| {
        snapshot(cluster, "disk", "s").await;
        write_after_a_power_cut(cluster).await;
        cluster.sleep(QUIET).await;
        execute(cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "s".into() }).await;
    });
}
