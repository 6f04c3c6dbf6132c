//! More losses than promised: health and `check` must say so, and there must be a way back to ok.

use kelpie_env::Bounds;
use kelpie_node::StagingPolicy;
use kelpie_node_api::{
    CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand, Error, Health, Refusal,
};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const SLOTS: u64 = 40;
/// Of five nodes, the three that hold this slot also hold a part of the inode. Those of the next don't.
const BESIDE_INODE: u64 = 0;
const APART_FROM_INODE: u64 = 1;

async fn check(cluster: &Cluster) -> CheckReport {
    let report = cluster
        .any_server()
        .await
        .call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await)
        .await;
    report.unwrap().unwrap()
}

async fn holders(cluster: &Cluster, slot: u64) -> Vec<usize> {
    let found =
        cluster.any_server().await.call(async move |node| node.locate("disk", slot * SLOT).await).await;
    let mut holders: Vec<_> =
        found.unwrap().unwrap().holders.iter().map(|name| cluster.index_of(name)).collect();
    holders.sort();
    holders
}

/// Fills a disk, and gives the holders of one slot and all the slots that have just those.
async fn fill(cluster: &Cluster, slot: u64) -> (Vec<usize>, Vec<u64>) {
    write_slots(&create(cluster, "disk", 0).await, SLOTS, 1).await;
    cluster.sleep(2 * QUIET).await;
    let (doomed, mut slots) = (holders(cluster, slot).await, Vec::new());
    for slot in 0..SLOTS {
        slots.extend((holders(cluster, slot).await == doomed).then_some(slot));
    }
    (doomed, slots)
}

/// Destroys three hosts, adds one, and accepts the loss.
async fn lose(cluster: &Cluster, doomed: &[usize]) {
    doomed.iter().for_each(|&index| cluster.destroy(index));
    // Or an inode might outlive its holders in some survivor's cache.
    (0..cluster.size()).filter(|index| !doomed.contains(index)).for_each(|index| cluster.start(index));
    cluster.sleep(secs(10)).await;
    cluster.start(cluster.add(cluster.size()));
    let lost = doomed.iter().map(|&index| cluster.member(index).name.clone()).collect();
    administer(cluster, ClusterCommand::AcceptLoss { lost }).await;
}

/// Watches for two minutes that health is never ok, and that it ends up naming the disk.
async fn expect_named_as_harmed(cluster: &Cluster) {
    let mut problems = Vec::new();
    for _ in 0..240 {
        let status = cluster.any_server().await.status().await.unwrap();
        assert_ne!(status.health, Health::Ok);
        problems = status.problems;
        cluster.sleep(secs(1) / 2).await;
    }
    assert!(problems[0].contains("lost or out of reach in: disk;"), "{problems:?}");
}

#[test]
fn lost_data_counts_against_health_until_it_is_overwritten() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (doomed, slots) = fill(&cluster, APART_FROM_INODE).await;
        lose(&cluster, &doomed).await;
        expect_named_as_harmed(&cluster).await;
        assert_eq!(check(&cluster).await.lost, slots.len() as u64);

        let guest = open(&cluster, "disk").await;
        assert!(guest.read(slots[0] * SLOT, BLOCK).await.is_err());
        for slot in slots {
            guest.write(slot * SLOT, block(1)).await.unwrap();
        }
        drop(guest);
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
    });
}

#[test]
fn a_loss_can_be_dismissed_until_a_check_finds_it_and_ends_with_its_disk() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (doomed, _) = fill(&cluster, BESIDE_INODE).await;
        store_inode(&cluster).await;
        lose(&cluster, &doomed).await;
        expect_named_as_harmed(&cluster).await;
        administer(&cluster, ClusterCommand::DismissLoss).await;
        cluster.until_healthy(RECOVERY).await;
        let report = check(&cluster).await;
        assert_eq!((report.objects, report.lost), (1, 1), "{report:?}");
        cluster.sleep(secs(1)).await;
        expect_named_as_harmed(&cluster).await;
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_disk_that_has_lost_a_list_of_its_snapshots_is_stopped_and_can_be_deleted() {
    let bounds = Bounds { snapshots_per_object: 1, ..Bounds::STANDARD };
    Cluster::simulate(1, Layout { bounds, ..Layout::of(5) }, async |cluster| {
        let (doomed, _) = fill(&cluster, 0).await;
        for number in 0..60 {
            snapshot(&cluster, "disk", &format!("s{number}")).await;
        }
        cluster.sleep(2 * QUIET).await;
        lose(&cluster, &doomed).await;
        cluster.sleep(RECOVERY).await;
        let refusal = cluster.any_server().await.open("disk").await.err();
        assert!(matches!(refusal, Some(Error::Refused(Refusal::Stopped { .. }))), "{refusal:?}");
        execute(&cluster, "disk", DiskCommand::ForceDelete { with_snapshots: true }).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn the_third_of_three_drives_replaced_faster_than_recovery_waits_and_the_loss_is_noticed() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (doomed, slots) = fill(&cluster, 0).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        for &index in &doomed {
            cluster.destroy(index);
            cluster.start(index);
            cluster.sleep(secs(30)).await;
        }
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        let third = cluster.member(doomed[2]).name.clone();
        for _ in 0..240 {
            let status = cluster.any_server().await.status().await.unwrap();
            let is_advice = |it: &String| it.contains(&format!("`kelpie member remove {third}` lets"));
            assert!(status.health != Health::Ok && status.problems.iter().any(is_advice), "{status:?}");
            cluster.sleep(secs(1) / 2).await;
        }
        assert!(cluster.try_server(doomed[2]).is_none(), "it was admitted");

        administer(&cluster, ClusterCommand::Remove { nodes: vec![third], yes: true }).await;
        expect_named_as_harmed(&cluster).await;
        let guest = cluster.server(doomed[2]).open("disk").await.unwrap();
        let reads = (0..SLOTS).map(async |slot| {
            let expected = (!slots.contains(&slot)).then(|| block(1));
            let found = guest.read(slot * SLOT, BLOCK).await.ok();
            assert!(found.as_deref() == expected.as_deref(), "slot {slot}");
        });
        futures::future::join_all(reads).await;
    });
}

#[test]
fn three_holders_that_keep_their_identities_but_lose_their_objects_are_noticed() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let (doomed, _) = fill(&cluster, 0).await;
        for &index in &doomed {
            cluster.machine(index).kill();
            let drive = cluster.machine(index).drive();
            let store = drive.files().into_iter().filter(|name| name.starts_with("store"));
            store.for_each(|name| drive.remove_file(&name));
        }
        doomed.iter().for_each(|&index| cluster.start(index));
        cluster.sleep(secs(3)).await;
        expect_named_as_harmed(&cluster).await;
    });
}

#[test]
fn three_holders_that_find_their_block_maps_ruined_while_they_run_are_noticed() {
    Cluster::simulate(1, with_maps_on_drives(7), async |cluster| {
        let (doomed, _) = fill(&cluster, 0).await;
        widen_slot(&open(&cluster, "disk").await, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        for drive in doomed.iter().map(|&index| cluster.machine(index).drive()) {
            leaves(&drive, 1).into_iter().for_each(|offset| drive.flip_bit_at("store-data-0", offset));
        }
        // The scrubbers come upon it.
        cluster.sleep(secs(90)).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        expect_named_as_harmed(&cluster).await;
    });
}

#[test]
fn losses_with_recovery_between_them_never_raise_the_alarm() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        fill(&cluster, 0).await;
        for index in 1..6 {
            cluster.destroy(index);
            cluster.start(index);
            for _ in 0..300 {
                let problems = cluster.server(0).status().await.unwrap().problems;
                assert!(problems.iter().all(|problem| !problem.contains("no copy left")), "{problems:?}");
                cluster.sleep(secs(1) / 10).await;
            }
            cluster.until_healthy(secs(1)).await;
        }
    });
}

#[test]
fn a_check_waits_for_slow_write_back_and_does_not_pass_without_it() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let set_bandwidth =
            |rate| (0..5).for_each(|index| cluster.machine(index).drive().set_bandwidth(rate));
        for slot in 0..SLOTS {
            guest.write(slot * SLOT, block(1).repeat(4)).await.unwrap();
        }
        set_bandwidth(200 << 10);
        let report = check(&cluster).await;
        assert!(report.objects == SLOTS && report.unchecked == 0, "{report:?}");

        set_bandwidth(1 << 30);
        for drive in (0..5).map(|index| cluster.machine(index).drive()) {
            drive.set_capacity(drive.used_space());
        }
        for number in 0.. {
            if guest.write(number * 8 * BLOCK as u64, block(2).repeat(8)).await.is_err() {
                break;
            }
        }
        assert_eq!(check(&cluster).await.unchecked, 1);
    });
}

#[test]
fn a_staged_write_that_is_gone_for_good_is_an_error_until_it_is_overwritten() {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(1, Layout { staging, ..Layout::of(7) }, async |cluster| {
        let (doomed, slots) = fill(&cluster, APART_FROM_INODE).await;
        // One slot that had data before, and one that is new.
        let mut fresh = SLOTS;
        while holders(&cluster, fresh).await != doomed {
            fresh += 1;
        }
        let guest = cluster.server(doomed[0]).open("disk").await.unwrap();
        for slot in [slots[0], fresh] {
            guest.write(slot * SLOT, block(2).repeat(64)).await.unwrap();
        }
        lose(&cluster, &doomed).await;
        expect_named_as_harmed(&cluster).await;

        let guest = open(&cluster, "disk").await;
        for slot in [slots[0], fresh] {
            assert!(guest.read(slot * SLOT + BLOCK as u64, BLOCK).await.is_err());
            guest.write(slot * SLOT, block(3)).await.unwrap();
            cluster.sleep(QUIET).await;
            assert!(guest.read(slot * SLOT + BLOCK as u64, BLOCK).await.is_err());
        }
        for &slot in slots.iter().chain([&fresh]) {
            guest.write(slot * SLOT, block(4).repeat(64)).await.unwrap();
        }
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        assert_eq!(read_number(&guest, fresh * SLOT + BLOCK as u64).await, 4);
    });
}

/// Cuts the gateway `from` off from some keepers, so that the write is on the others.
async fn write_apart(cluster: &Cluster, guest: &Guest, from: usize, cut_off: &[usize], offset: u64) {
    cut_off.iter().for_each(|&node| cluster.world.cut(&cluster.machine(from), &cluster.machine(node)));
    guest.write(offset, block(2)).await.unwrap();
}

/// What the last checkpoint that survives has, beyond the snapshot.
#[derive(Clone, Copy, PartialEq)]
enum Checkpointed {
    Nothing,
    AnEarlierWrite,
    TheSavedWrite,
}

fn store_files(cluster: &Cluster, node: usize) -> Vec<(String, Vec<u8>)> {
    let drive = cluster.machine(node).drive();
    let names = drive.files().into_iter().filter(|name| name.starts_with("store-"));
    names.map(|name| (name.clone(), drive.read_file(&name).unwrap().to_vec())).collect()
}

/// Block 1 is saved, and then block 0 by a record that is lost. A snapshot keeps the older inode alive.
/// Some holder misses the lost write. Unless it `is_spared`, its store goes back to the snapshot too.
async fn lose_a_write_that_was_written_back(cluster: &Cluster, checkpointed: Checkpointed, is_spared: bool) {
    let guest = create(cluster, "disk", 0).await;
    guest.write(0, block(1)).await.unwrap();
    let mut keepers = draw_log(cluster, "disk", &guest, 2 * BLOCK as u64).await;
    snapshot(cluster, "disk", "old").await;
    let (_, holders) = locate(cluster, "disk").await;
    keepers.sort_by_key(|&keeper| (keeper != 0, holders.contains(&keeper)));
    let (doomed, unaware) = keepers.split_at(3);
    let behind = Vec::from_iter(unaware.iter().copied().filter(|node| holders.contains(node)));
    assert!(!behind.is_empty(), "every holder gets the lost write");
    let earlier = Vec::from_iter(behind.iter().map(|&node| store_files(cluster, node)));
    if checkpointed == Checkpointed::AnEarlierWrite {
        write_block(&guest, 3 * BLOCK as u64, 2).await;
    }
    cluster.sleep(QUIET).await;
    write_apart(cluster, &guest, doomed[0], &doomed[1..], BLOCK as u64).await;
    cluster.world.heal();
    if checkpointed == Checkpointed::TheSavedWrite {
        cluster.sleep(QUIET).await;
    }
    write_apart(cluster, &guest, doomed[0], unaware, 0).await;
    cluster.sleep(QUIET).await;
    cluster.machine(doomed[0]).kill();
    cluster.world.heal();
    if !is_spared {
        for (&node, files) in behind.iter().zip(earlier) {
            cluster.machine(node).kill();
            files
                .into_iter()
                .for_each(|(name, bytes)| cluster.machine(node).drive().write_file(&name, bytes));
        }
    }
    lose(cluster, doomed).await;
}

/// The block is lost only if every copy that is left has had the lost write.
fn expect_an_error_that_counts_as_lost(checkpointed: Checkpointed) {
    [true, false].into_iter().for_each(|is_spared| read_a_replaced_block(checkpointed, is_spared));
}

fn read_a_replaced_block(checkpointed: Checkpointed, is_spared: bool) {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        lose_a_write_that_was_written_back(&cluster, checkpointed, is_spared).await;
        // In the same object, this would make the lost write look like part of the disk.
        write_and_settle(&cluster, BLOCK as u64, 3).await;
        let read = open(&cluster, "disk").await.read(0, BLOCK).await;
        if is_spared {
            assert!(read == Ok(block(1)), "the holder that missed the lost write has lost the block");
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
        } else {
            assert!(read.is_err(), "wrong answer");
            expect_named_as_harmed(&cluster).await;
            let report = check(&cluster).await;
            assert_eq!(report.lost, 1);
            let is_named = |finding: &String| finding.ends_with("the disk has lost 4096 bytes at 0");
            assert!(report.findings.iter().any(is_named), "{:?}", report.findings);
        }

        write_and_settle(&cluster, 0, 4).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 1, 4).await;
        expect_slots(&open(&cluster, "disk@old").await, 1, 1).await;
    });
}

/// The saved write is still in the tail, as it is when nothing waits between it and the lost one.
#[test]
fn a_block_that_a_lost_write_replaced_is_an_error_and_counts_as_lost() {
    expect_an_error_that_counts_as_lost(Checkpointed::AnEarlierWrite);
}

#[test]
fn a_block_that_a_lost_write_replaced_just_after_a_checkpoint_is_an_error_and_counts_as_lost() {
    expect_an_error_that_counts_as_lost(Checkpointed::TheSavedWrite);
}

/// The salvage leaves the object at the snapshot's version, where no later write replaces anything.
#[test]
fn a_block_that_a_snapshot_kept_from_a_lost_write_reads_as_before_it() {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        lose_a_write_that_was_written_back(&cluster, Checkpointed::Nothing, true).await;
        expect_slots(&open(&cluster, "disk").await, 1, 1).await;
        assert_eq!(read_number(&open(&cluster, "disk").await, BLOCK as u64).await, 2);
        write_and_settle(&cluster, BLOCK as u64, 3).await;
        expect_slots(&open(&cluster, "disk").await, 1, 1).await;
        // Every block can be read, so none may count as lost.
        for _ in 0..240 {
            let problems = cluster.any_server().await.status().await.unwrap().problems;
            assert!(problems.iter().all(|it| !it.contains("lost or out of reach in:")), "{problems:?}");
            cluster.sleep(secs(1) / 2).await;
        }
        cluster.until_healthy(secs(1)).await;
        assert_eq!(check(&cluster).await.lost, 0);
        expect_three_copies(&cluster, "disk").await;
        expect_slots(&open(&cluster, "disk").await, 1, 1).await;

        write_and_settle(&cluster, 0, 4).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 1, 4).await;
        expect_slots(&open(&cluster, "disk@old").await, 1, 1).await;
    });
}

/// A record survives, but not the inode that it must be folded into.
#[test]
fn a_salvaged_disk_that_cannot_be_written_back_keeps_writes_in_its_log_and_can_be_deleted() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (doomed, _) = fill(&cluster, BESIDE_INODE).await;
        store_inode(&cluster).await;
        let guest = cluster.server(doomed[0]).open("disk").await.unwrap();
        // Until a checkpoint, the survivors may lack the ATTACH record, and a salvage stops at a hole.
        cluster.sleep(QUIET).await;
        write_apart(&cluster, &guest, doomed[0], &doomed[1..], SLOT).await;
        lose(&cluster, &doomed).await;
        expect_named_as_harmed(&cluster).await;
        let guest = open(&cluster, "disk").await;
        assert_eq!(read_number(&guest, SLOT).await, 2);
        assert!(guest.read(0, BLOCK).await.is_err());
        write_block(&guest, 0, 4).await;
        drop(guest);
        cluster.nodes().filter(|node| !doomed.contains(node)).for_each(|node| cluster.start(node));
        cluster.sleep(secs(20)).await;
        let guest = open(&cluster, "disk").await;
        assert_eq!((read_number(&guest, 0).await, read_number(&guest, SLOT).await), (4, 2));
        drop(guest);
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(RECOVERY).await;
    });
}

/// The small write, whose bytes are in the log, is the control.
#[test]
fn a_staged_write_to_a_disk_that_has_lost_its_inode_is_read_after_a_restart() {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(1, Layout { staging, ..Layout::of(5) }, async |cluster| {
        let (doomed, _) = fill(&cluster, BESIDE_INODE).await;
        store_inode(&cluster).await;
        lose(&cluster, &doomed).await;
        expect_named_as_harmed(&cluster).await;
        let guest = open(&cluster, "disk").await;
        write_block(&guest, 0, 2).await;
        guest.write(SLOT, block(3).repeat(32)).await.unwrap();
        cluster.nodes().filter(|node| !doomed.contains(node)).for_each(|node| cluster.start(node));
        cluster.sleep(secs(20)).await;

        let guest = open(&cluster, "disk").await;
        assert_eq!(read_number(&guest, 0).await, 2);
        let read = guest.read(SLOT, 32 * BLOCK).await.expect("a saved write can't be read without the inode");
        assert!(read == block(3).repeat(32), "wrong answer");
    });
}

/// The staged object is gone by then, and only the inode would say which object has its blocks.
#[test]
fn a_staged_write_that_was_half_written_back_is_read_without_the_inode() {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(1, Layout { staging, ..Layout::of(5) }, async |cluster| {
        let (doomed, slots) = fill(&cluster, BESIDE_INODE).await;
        store_inode(&cluster).await;
        // So that every record reaches a keeper that survives.
        cluster.machine(doomed[1]).kill();
        cluster.sleep(secs(10)).await;
        let guest = cluster.server(doomed[0]).open("disk").await.unwrap();
        guest.write(APART_FROM_INODE * SLOT, block(3).repeat(32)).await.unwrap();
        write_block(&guest, slots[0] * SLOT, 2).await;
        // With only two drives that store anything, no checkpoint is made.
        doomed.iter().for_each(|&node| cluster.machine(node).drive().freeze());
        cluster.sleep(2 * QUIET).await;
        lose(&cluster, &doomed).await;

        let guest = open(&cluster, "disk").await;
        let read = guest.read(APART_FROM_INODE * SLOT, 32 * BLOCK).await;
        assert!(read.expect("a saved write can't be read without the inode") == block(3).repeat(32));
        assert!(guest.read(2 * SLOT, BLOCK).await.is_err(), "the inode wasn't lost");
    });
}

/// Makes a disk and writes to it, and loses the only three keepers that had the records of its name.
/// Gives the name that it has once health is ok.
async fn make_and_lose_name(cluster: &Cluster, command: DiskCommand) -> String {
    let doomed = make_with_name_on_three(cluster, command).await;
    lose(cluster, &doomed).await;
    recovered_name(cluster).await
}

/// Gives those three.
async fn make_with_name_on_three(cluster: &Cluster, command: DiskCommand) -> [usize; 3] {
    // Every object has a copy in the spared rack. The founder owns the catalog's shards.
    let (doomed, spared) = ([0, 2, 3], [1, 4]);
    spared.iter().for_each(|&node| cluster.world.cut(&cluster.machine(0), &cluster.machine(node)));
    cluster.server(2).execute("disk", command).await.unwrap();
    // A salvage stops at a hole, so the disk's first records must be on a spared keeper too.
    cluster.machine(0).drive().set_latency(secs(1)..=secs(1));
    let guest = cluster.server(2).open("disk").await.unwrap();
    cluster.machine(0).kill();
    cluster.machine(0).drive().mend();
    cluster.world.heal();
    // With the founder gone, each of these is on a spared keeper.
    write_slots(&guest, SLOTS / 2, 2).await;
    doomed
}

async fn recovered_name(cluster: &Cluster) -> String {
    cluster.until_healthy(RECOVERY).await;
    let mut disks = cluster.any_server().await.call(async |node| node.disks().await).await.unwrap().unwrap();
    disks.retain(|disk| disk.name != "image");
    let [disk] = &disks[..] else { panic!("health is ok, with these disks: {disks:?}") };
    assert!(disk.name.starts_with("recovered-") && disk.size == SIZE, "{disk:?}");
    expect_slots(&open(cluster, &disk.name).await, SLOTS / 2, 2).await;
    disk.name.clone()
}

#[test]
fn a_disk_whose_name_went_with_the_end_of_the_catalogs_log_is_listed_under_another() {
    Cluster::simulate(1, Layout { racks: 3, ..Layout::of(5) }, async |cluster| {
        let command = DiskCommand::Create { size: SIZE };
        let name = make_and_lose_name(&cluster, command).await;
        let guest = open(&cluster, &name).await;
        write_slots(&guest, SLOTS, 3).await;
        expect_slots(&guest, SLOTS, 3).await;
        drop(guest);
        execute(&cluster, &name, DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_clone_whose_name_went_still_reads_from_its_parent_and_lets_go_of_it() {
    Cluster::simulate(1, Layout { racks: 3, ..Layout::of(5) }, async |cluster| {
        let image = create(&cluster, "image", 1).await;
        write_slots(&image, SLOTS, 1).await;
        snapshot(&cluster, "image", "old").await;
        cluster.sleep(QUIET).await;
        let command = DiskCommand::Clone { parent: "image".into(), snapshot: "old".into() };
        let name = make_and_lose_name(&cluster, command).await;
        execute(&cluster, "image", DiskCommand::Delete { with_snapshots: true }).await;
        cluster.sleep(2 * QUIET).await;
        assert_eq!(read_number(&open(&cluster, &name).await, (SLOTS - 1) * SLOT).await, 1);
        execute(&cluster, &name, DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(RECOVERY).await;
    });
}

/// The image's holds can't be read, and the catalog doesn't know of the clone.
#[cfg(feature = "sabotage")]
#[test]
fn a_stopped_image_is_not_deleted_from_under_a_clone_whose_name_went() {
    use kelpie_env::sabotage::{self, Rule};

    Cluster::simulate(1, Layout { racks: 3, ..Layout::of(5) }, async |cluster| {
        write_slots(&create(&cluster, "image", 1).await, SLOTS, 1).await;
        snapshot(&cluster, "image", "old").await;
        cluster.sleep(4 * QUIET).await;
        let command = DiskCommand::Clone { parent: "image".into(), snapshot: "old".into() };
        let doomed = make_with_name_on_three(&cluster, command).await;
        sabotage::set(&[Rule::MisreadDiskLogs]);
        lose(&cluster, &doomed).await;
        let server = cluster.any_server().await;
        let resize = server.execute("image", DiskCommand::Resize { size: 2 * SIZE }).await;
        assert!(matches!(resize, Err(Error::Refused(Refusal::Stopped { .. }))), "{resize:?}");
        assert_ne!(server.execute("image", DiskCommand::Delete { with_snapshots: true }).await, Ok(()));

        sabotage::set(&[]);
        let running = cluster.nodes().filter(|&node| cluster.try_server(node).is_some());
        running.for_each(|node| cluster.start(node));
        cluster.sleep(secs(10)).await;
        let name = recovered_name(&cluster).await;
        assert_eq!(read_number(&open(&cluster, &name).await, (SLOTS - 1) * SLOT).await, 1);
    });
}

/// Deletes a disk, and loses the only three keepers that had the catalog's records of that.
async fn delete_and_lose_the_record(cluster: &Cluster, name: &str) {
    let (doomed, spared) = ([0, 2, 3], [1, 4]);
    spared.iter().for_each(|&node| cluster.world.cut(&cluster.machine(0), &cluster.machine(node)));
    let delete = DiskCommand::Delete { with_snapshots: true };
    drop(cluster.server(2).open(name).await.unwrap());
    cluster.server(2).execute(name, delete).await.unwrap();
    cluster.sleep(secs(1) / 4).await;
    cluster.machine(0).kill();
    cluster.world.heal();
    cluster.sleep(secs(1) / 4).await;
    lose(cluster, &doomed).await;
}

async fn names(cluster: &Cluster) -> Vec<String> {
    let disks = cluster.any_server().await.call(async |node| node.disks().await).await.unwrap().unwrap();
    disks.into_iter().map(|disk| disk.name).collect()
}

#[test]
fn a_deleted_disk_that_is_listed_again_without_its_log_can_be_deleted_and_created() {
    Cluster::simulate(1, Layout { racks: 3, ..Layout::of(5) }, async |cluster| {
        write_slots(&create(&cluster, "disk", 2).await, SLOTS, 1).await;
        cluster.sleep(2 * QUIET).await;
        delete_and_lose_the_record(&cluster, "disk").await;
        assert_eq!(names(&cluster).await, ["disk"]);
        expect_named_as_harmed(&cluster).await;
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(RECOVERY).await;
        expect_slots(&create(&cluster, "disk", 1).await, SLOTS, 0).await;
    });
}

async fn make_image_and_clone(cluster: &Cluster) {
    write_slots(&create(cluster, "image", 2).await, SLOTS, 1).await;
    snapshot(cluster, "image", "old").await;
    let command = DiskCommand::Clone { parent: "image".into(), snapshot: "old".into() };
    execute(cluster, "disk", command).await;
}

#[test]
fn a_deleted_image_that_is_listed_again_loses_its_name_by_itself() {
    Cluster::simulate(1, Layout { racks: 3, ..Layout::of(5) }, async |cluster| {
        make_image_and_clone(&cluster).await;
        cluster.sleep(2 * QUIET).await;
        delete_and_lose_the_record(&cluster, "image").await;
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(names(&cluster).await, ["disk"]);
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
    });
}

#[test]
fn a_deleted_image_that_the_catalog_forgot_moves_to_new_keepers_and_goes_with_its_clone() {
    Cluster::simulate(1, Layout { racks: 3, ..Layout::of(5) }, async |cluster| {
        let (doomed, spared) = ([0, 2, 3], [1, 4]);
        spared.iter().for_each(|&node| cluster.world.cut(&cluster.machine(0), &cluster.machine(node)));
        let server = cluster.server(2);
        let clone = DiskCommand::Clone { parent: "image".into(), snapshot: "old".into() };
        let create = DiskCommand::Create { size: SIZE };
        server.execute("image", create).await.unwrap();
        write_slots(&server.open("image").await.unwrap(), 2, 1).await;
        server.execute("image", DiskCommand::CreateSnapshot { snapshot: "old".into() }).await.unwrap();
        server.execute("disk", clone).await.unwrap();
        server.execute("image", DiskCommand::Delete { with_snapshots: true }).await.unwrap();
        cluster.sleep(secs(1) / 4).await;
        lose(&cluster, &doomed).await;
        cluster.world.heal();
        cluster.until_healthy(RECOVERY).await;

        // Until the writer that the survey gave it has gone.
        cluster.sleep(secs(20)).await;
        (0..2).for_each(|_| cluster.start(cluster.add(cluster.size())));
        cluster.sleep(secs(10)).await;
        cluster.until_healthy(RECOVERY).await;
        let [clone] = &names(&cluster).await[..] else { panic!("the image is listed") };
        assert!(clone.starts_with("recovered-"), "the catalog lost nothing");
        expect_slots(&open(&cluster, clone).await, 2, 1).await;
        execute(&cluster, clone, DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(RECOVERY).await;
    });
}

async fn write_and_settle(cluster: &Cluster, offset: u64, number: u64) {
    open(cluster, "disk").await.write(offset, block(number)).await.unwrap();
    cluster.sleep(2 * QUIET).await;
}

/// Loses the holders of a saved write that is staged, and not yet written back. The log that names it survives.
async fn lose_a_large_write(cluster: &Cluster) {
    let guest = create(cluster, "disk", 0).await;
    write_slots(&guest, 2, 1).await;
    cluster.sleep(2 * QUIET).await;
    let doomed = holders(cluster, APART_FROM_INODE).await;
    guest.write(APART_FROM_INODE * SLOT, block(2).repeat(64)).await.unwrap();
    // So that every keeper has the large one's record.
    for _ in 0..4 {
        write_block(&guest, 0, 3).await;
    }
    lose(cluster, &doomed).await;
    cluster.sleep(RECOVERY).await;
}

#[test]
fn a_check_names_the_bytes_of_a_large_write_that_was_lost() {
    for layout in [Layout::of(5), Layout::of(5).scattered()] {
        Cluster::simulate(1, layout, async |cluster| {
            lose_a_large_write(&cluster).await;
            let findings = check(&cluster).await.findings;
            let finding = findings.iter().find(|it| it.contains("/s1@") && it.contains("has damaged blocks"));
            let finding = finding.unwrap_or_else(|| panic!("the write survived: {findings:?}"));
            assert!(finding.contains(&format!("bytes at {SLOT}")), "the lost bytes aren't named: {finding}");
        });
    }
}

#[test]
fn the_loss_of_a_large_write_can_be_dismissed() {
    for layout in [Layout::of(5), Layout::of(5).scattered()] {
        Cluster::simulate(1, layout, async |cluster| {
            lose_a_large_write(&cluster).await;
            administer(&cluster, ClusterCommand::DismissLoss).await;
            cluster.until_healthy(RECOVERY).await;
        });
    }
}

async fn check_and_repair(cluster: &Cluster) -> CheckReport {
    let options = CheckOptions { repair: true, ..CheckOptions::PLAIN };
    cluster.server(0).call(async move |node| node.check_disk("disk", options).await).await.unwrap().unwrap()
}

/// The first three blocks hold 1, 2 and 3. Gives their holders.
async fn write_three_blocks(cluster: &Cluster) -> Vec<usize> {
    administer(cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
    create(cluster, "disk", 0).await.write(0, [1, 2, 3].map(block).concat()).await.unwrap();
    cluster.sleep(2 * QUIET).await;
    holders(cluster, 0).await
}

#[test]
fn a_block_that_has_rotted_in_every_copy_is_named_and_can_be_dismissed() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let first = write_three_blocks(&cluster).await;
        first.iter().for_each(|&node| rot_block(&cluster, node, 2));
        let findings = check(&cluster).await.findings;
        assert!(findings[0].ends_with("run `kelpie check --repair`"), "{findings:?}");
        let findings = check_and_repair(&cluster).await.findings;
        assert!(findings[0].ends_with("the disk has lost 4096 bytes at 4096"), "{findings:?}");
        expect_named_as_harmed(&cluster).await;
        administer(&cluster, ClusterCommand::DismissLoss).await;
        cluster.until_healthy(RECOVERY).await;

        // The object moves, damage and all, and its former homes are rid of it.
        while holders(&cluster, 0).await == first {
            cluster.start(cluster.add(cluster.size()));
            cluster.sleep(secs(10)).await;
        }
        cluster.sleep(RECOVERY).await;
        if cluster.server(0).status().await.unwrap().health != Health::Ok {
            administer(&cluster, ClusterCommand::DismissLoss).await;
        }
        cluster.until_healthy(RECOVERY).await;

        // The dismissal doesn't cover the next loss, which only a guest finds.
        holders(&cluster, 0).await.iter().for_each(|&node| rot_block(&cluster, node, 3));
        let guest = cluster.server(cluster.size() - 1).open("disk").await.unwrap();
        assert!(guest.read(2 * BLOCK as u64, BLOCK).await.is_err());
        expect_named_as_harmed(&cluster).await;
        guest.zero(BLOCK as u64, 2 * BLOCK as u64).await.unwrap();
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read_number(&guest, 0).await, 1);
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn blocks_that_have_rotted_in_different_copies_are_not_named_as_lost() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        for (node, number) in write_three_blocks(&cluster).await.into_iter().zip(1..) {
            rot_block(&cluster, node, number);
        }
        let findings = check(&cluster).await.findings;
        assert!(findings.len() == 1 && !findings[0].contains("has lost"), "{findings:?}");
        assert_eq!(check_and_repair(&cluster).await.findings, [""; 0]);
        cluster.until_healthy(RECOVERY).await;
        assert!(
            open(&cluster, "disk").await.read(0, 3 * BLOCK).await.unwrap() == [1, 2, 3].map(block).concat()
        );
    });
}
