//! What a host that was given up brings back may fill a hole, and never replaces anything.

use std::collections::BTreeSet;

use kelpie_node::StagingPolicy;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use super::{accept_loss, cut_off, with_a_seed_that_fits};
use crate::rig::*;

const BLOCKS: u64 = 8;
const SLOTS: u64 = 20;
const BEHIND: usize = 4;

/// What each block reads as through a node, if it can be read.
pub(super) async fn image(cluster: &Cluster, node: usize, export: &str, offsets: &[u64]) -> Vec<Option<u64>> {
    let guest = cluster.server(node).open(export).await.unwrap();
    let reads = offsets.iter().map(async |&offset| guest.read(offset, BLOCK).await.ok());
    let blocks = futures::future::join_all(reads).await.into_iter();
    blocks.map(|bytes| Some(u64::from_le_bytes(bytes?.as_chunks().0[0]))).collect()
}

/// Also restarts the others, so that no cache answers for the copies.
pub(super) async fn rejoin(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&index| cluster.start(index));
    cluster.sleep(secs(10)).await;
    for &index in nodes {
        assert!(cluster.member(index).exit_reason().is_some_and(|reason| reason.contains("removed")));
        cluster.prepare_to_rejoin(index).await;
    }
    nodes.iter().for_each(|&index| cluster.start(index));
    cluster.sleep(RECOVERY).await;
    cluster.nodes().filter(|&node| cluster.try_server(node).is_some()).for_each(|node| cluster.start(node));
    cluster.sleep(secs(10)).await;
}

pub(super) async fn holders_of(cluster: &Cluster, slot: u64) -> Vec<usize> {
    let found =
        cluster.any_server().await.call(async move |node| node.locate("disk", slot * SLOT).await).await;
    found.unwrap().unwrap().holders.iter().map(|name| cluster.index_of(name)).collect()
}

/// Every slot saves a 1. Then two hosts are away while it saves a 2, and the other three are lost.
#[test]
fn hosts_that_rejoin_replace_no_block_that_survived_and_bring_back_those_that_did_not() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (spared, lost) = ([0, 1], [2, 3, 4]);
        let guest = create(&cluster, "disk", lost[0]).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(4 * QUIET).await;
        let mut survivors = Vec::new();
        for slot in 0..SLOTS {
            survivors.extend(
                (holders_of(&cluster, slot).await.iter().any(|it| spared.contains(it))).then_some(slot),
            );
        }
        assert!(survivors.len() < SLOTS as usize, "some slot has its only copies on the three");
        spared.iter().for_each(|&index| cluster.machine(index).kill());
        for slot in &survivors {
            guest.write(slot * SLOT, block(2)).await.unwrap();
        }
        cluster.sleep(4 * QUIET).await;
        lost.iter().for_each(|&index| cluster.machine(index).power_cut());
        spared.iter().for_each(|&index| cluster.start(index));
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        cluster.sleep(secs(30)).await;

        let offsets: Vec<_> = (0..SLOTS).map(|slot| slot * SLOT).collect();
        let before: Vec<_> = (0..SLOTS).map(|slot| survivors.contains(&slot).then_some(1)).collect();
        assert_eq!(image(&cluster, 0, "disk", &offsets).await, before);
        rejoin(&cluster, &lost).await;
        assert_eq!(
            image(&cluster, 1, "disk", &offsets).await,
            [Some(1); SLOTS as usize],
            "blocks were destroyed"
        );
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// The survivors have one write to a slot, whose older part is only on the three.
fn expect_the_older_part_to_return(is_written_back: bool) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (spared, lost) = ([0, 1], [2, 3, 4]);
        let guest = create(&cluster, "disk", lost[0]).await;
        let mut slot = 0;
        while holders_of(&cluster, slot).await.iter().any(|it| spared.contains(it)) {
            slot += 1;
        }
        let offsets: Vec<_> = (0..3).map(|index| slot * SLOT + index * BLOCK as u64).collect();
        guest.write(offsets[0], block(7)).await.unwrap();
        snapshot(&cluster, "disk", "old").await;
        guest.write(offsets[0], block(1).repeat(2)).await.unwrap();
        cluster.sleep(4 * QUIET).await;
        if is_written_back {
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        }
        // With two of the three cut off from the gateway, this goes to the spared nodes.
        lost[1..]
            .iter()
            .for_each(|&node| cluster.world.cut(&cluster.machine(lost[0]), &cluster.machine(node)));
        guest.write(offsets[2], block(2)).await.unwrap();
        if is_written_back {
            cluster.sleep(QUIET).await;
        }
        spared.iter().for_each(|&index| cluster.machine(index).kill());
        cluster.world.heal();
        for offset in [offsets[0], offsets[2]] {
            guest.write(offset, block(3)).await.unwrap();
        }
        cluster.sleep(4 * QUIET).await;
        lost.iter().for_each(|&index| cluster.machine(index).power_cut());
        spared.iter().for_each(|&index| cluster.start(index));
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(30)).await;
        let before = image(&cluster, 0, "disk", &offsets).await;
        assert_eq!(before, [None, None, Some(2)]);

        rejoin(&cluster, &lost).await;
        // The first block's 1 was replaced, and neither the 3 nor the snapshot's 7 may stand in for it.
        assert_eq!(image(&cluster, 1, "disk", &offsets).await, [None, Some(1), Some(2)]);
        assert_eq!(image(&cluster, 1, "disk@old", &offsets[..1]).await, [Some(7)]);
    });
}

/// The survivors stood in for holders, and so have a patch.
#[test]
fn hosts_that_rejoin_complete_a_patch_without_their_later_writes() {
    expect_the_older_part_to_return(true);
}

#[test]
fn hosts_that_rejoin_complete_a_slot_that_the_tail_wrote_to_without_their_later_writes() {
    expect_the_older_part_to_return(false);
}

/// Two keepers, one of them the gateway, are cut off while the guest writes 2s, which are never answered. The VM is
/// started among the other three, and saves 3s. Then those three are lost, and the loss is accepted.
/// Gives the different things that a snapshot, taken after that, reads as.
fn readings(
    seed: u64,
    nodes: usize,
    writes_while_cut_off: bool,
    they_rejoin: bool,
) -> BTreeSet<Vec<Option<u64>>> {
    Cluster::simulate(seed, Layout::of(nodes), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        guest.write(BLOCKS * BLOCK as u64, block(1)).await.unwrap();
        drop(guest);
        cluster.sleep(4 * QUIET).await;
        let (mut keepers, holders) = locate(&cluster, "disk").await;
        keepers.sort_by_key(|index| holders.contains(index));
        keepers.swap(1, 4);
        let (spared, lost) = keepers.split_at(2);

        // As if it had much else to do.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let old = cluster.server(spared[0]).open("disk").await.unwrap();
        // Or the log would move to other nodes, once the two were marked down.
        cluster.halt_agreement(nodes > 5);
        cut_off(&cluster, spared);
        let blocks = (0..BLOCKS).chain([BLOCKS + 1; 8]).filter(|_| writes_while_cut_off);
        let writes = futures::future::join_all(blocks.map(|index| old.write(index * BLOCK as u64, block(2))));
        let _ = cluster.rt().timeout(secs(1), writes).await;
        cluster.start(spared[0]);

        let new = cluster.server(lost[0]).open("disk").await.unwrap();
        for index in 0..BLOCKS {
            new.write(index * BLOCK as u64, block(3)).await.unwrap();
        }
        cluster.sleep(QUIET).await;
        lost.iter().for_each(|&index| cluster.machine(index).power_cut());
        cluster.world.heal();
        cluster.halt_agreement(false);
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(30)).await;
        assert_eq!(cluster.server(spared[0]).administer(accept_loss(&cluster, lost)).await, Some(Ok(())));
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.until_healthy(RECOVERY).await;
        snapshot(&cluster, "disk", "after").await;
        let offsets: Vec<_> = (0..BLOCKS).map(|index| index * BLOCK as u64).collect();
        let mut readings = BTreeSet::from([image(&cluster, spared[0], "disk@after", &offsets).await]);

        if they_rejoin {
            rejoin(&cluster, lost).await;
        }
        cluster.until_healthy(RECOVERY).await;
        for node in cluster.nodes().filter(|&node| cluster.try_server(node).is_some()) {
            readings.insert(image(&cluster, node, "disk@after", &offsets).await);
        }
        // Reads have their favourite copy.
        for holder in holders_of(&cluster, 0).await {
            let reader = spared[usize::from(spared[0] == holder)];
            cluster.machine(holder).kill();
            cluster.start(reader);
            cluster.sleep(secs(10)).await;
            if cluster.nodes().filter(|&node| cluster.try_server(node).is_some()).count() >= 3 {
                readings.insert(image(&cluster, reader, "disk@after", &offsets).await);
            }
            cluster.start(holder);
            cluster.until_healthy(RECOVERY).await;
        }
        readings
    })
}

fn expect_one_reading(nodes: usize, writes_while_cut_off: bool, they_rejoin: bool) {
    for seed in 0..3 {
        let readings = readings(seed, nodes, writes_while_cut_off, they_rejoin);
        assert_eq!(readings.len(), 1, "wrong answer: one snapshot reads as {readings:?}");
    }
}

#[test]
fn a_snapshot_taken_after_a_salvage_is_not_changed_by_hosts_that_rejoin_with_another_history() {
    expect_one_reading(5, true, true);
}

#[test]
fn a_snapshot_taken_after_a_salvage_is_not_changed_by_hosts_that_rejoin_with_the_same_history() {
    expect_one_reading(5, false, true);
}

#[test]
fn a_snapshot_taken_after_a_salvage_is_not_changed_while_the_hosts_stay_away() {
    expect_one_reading(5, true, false);
}

/// Among more than five nodes, a holder that is no keeper survives with the 3s.
#[test]
fn a_snapshot_taken_after_a_salvage_reads_alike_on_a_holder_that_survived_with_another_history() {
    expect_one_reading(9, true, false);
}

#[test]
fn a_snapshot_taken_after_a_salvage_reads_alike_on_a_holder_that_survived_with_the_only_history() {
    expect_one_reading(9, false, false);
}

/// Three hosts had all the copies of a staged write, and of some slots of another disk. They are given up, and
/// rejoin. `then` is told the write's slot and a host that stayed. If it `rots` on all three, it can't come back.
fn lose_a_staged_write_and_rejoin(rots: bool, then: impl AsyncFnOnce(&Cluster, u64, usize)) {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(1, Layout { staging, ..Layout::of(7) }.scattered(), async |cluster| {
        write_slots(&create(&cluster, "whole", 0).await, 100, 1).await;
        drop(create(&cluster, "disk", 0).await);
        cluster.sleep(4 * QUIET).await;
        let (keepers, mut slot) = (locate(&cluster, "disk").await.0, 0);
        while holders_of(&cluster, slot).await.iter().all(|holder| keepers.contains(holder)) {
            slot += 1;
        }
        let lost = holders_of(&cluster, slot).await;
        let rest: Vec<_> = cluster.nodes().filter(|node| !lost.contains(node)).collect();
        let guest = cluster.server(rest[0]).open("disk").await.unwrap();
        guest.write(slot * SLOT, block(2).repeat(32)).await.unwrap();
        cluster.nodes().for_each(|index| cluster.machine(index).kill());
        rest.iter().for_each(|&index| cluster.start(index));
        cluster.sleep(secs(10)).await;
        administer(&cluster, accept_loss(&cluster, &lost)).await;
        cluster.sleep(RECOVERY).await;
        let loss = async || cluster.server(rest[0]).status().await.unwrap().problems.remove(0);
        assert!(loss().await.contains("in: disk, whole;"), "{}", loss().await);

        lost.iter().filter(|_| rots).for_each(|&node| rot_block(&cluster, node, 2));
        rejoin(&cluster, &lost).await;
        cluster.sleep(RECOVERY).await;
        then(&cluster, slot, rest[0]).await;
    });
}

#[test]
fn a_staged_write_is_read_again_once_its_hosts_have_rejoined() {
    lose_a_staged_write_and_rejoin(false, async |cluster, slot, _| {
        let read = open(cluster, "disk").await.read(slot * SLOT, 32 * BLOCK).await;
        let read = read.expect("a write that came back with its hosts stays lost");
        assert!(read == block(2).repeat(32), "wrong answer");
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(cluster, "disk").await;
        expect_slots(&open(cluster, "whole").await, 100, 1).await;
    });
}

#[test]
fn disks_that_a_rejoin_makes_whole_are_no_longer_named_beside_one_that_stays_damaged() {
    lose_a_staged_write_and_rejoin(true, async |cluster, slot, survivor| {
        let loss = cluster.server(survivor).status().await.unwrap().problems.remove(0);
        assert!(loss.contains("in: disk;"), "{loss}");
        assert_eq!(cluster.server(survivor).status().await.unwrap().recovery.objects_left, 0);
        open(cluster, "disk").await.write(slot * SLOT, block(3).repeat(32)).await.unwrap();
        cluster.until_healthy(2 * RECOVERY).await;
        expect_slots(&open(cluster, "whole").await, 100, 1).await;
    });
}

/// Recovery is paused, so some slots' only copies are on one survivor. It is out when the three rejoin.
#[test]
fn hosts_that_rejoin_replace_no_block_whose_only_copy_is_on_a_node_that_is_out() {
    Cluster::simulate(1, Layout { repair_after: secs(60), ..Layout::of(5) }, async |cluster| {
        let (spared, lost) = ([0, 1], [2, 3, 4]);
        let guest = create(&cluster, "disk", lost[0]).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(4 * QUIET).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        spared.iter().for_each(|&index| cluster.machine(index).kill());
        write_slots(&guest, SLOTS, 2).await;
        cluster.sleep(4 * QUIET).await;
        lost.iter().for_each(|&index| cluster.machine(index).power_cut());
        spared.iter().for_each(|&index| cluster.start(index));
        (0..3).for_each(|_| cluster.start(cluster.add(cluster.size())));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        cluster.sleep(secs(30)).await;
        let offsets: Vec<_> = (0..SLOTS).map(|slot| slot * SLOT).collect();
        let before = image(&cluster, 1, "disk", &offsets).await;
        assert!(before.contains(&Some(1)));

        cluster.machine(0).kill();
        cluster.sleep(RECOVERY).await;
        rejoin(&cluster, &lost).await;
        let problems = cluster.server(1).status().await.unwrap().problems.join("\n");
        cluster.start(0);
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(RECOVERY).await;
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(RECOVERY).await;
        assert_eq!(image(&cluster, 1, "disk", &offsets).await, before, "blocks were destroyed");
        assert!(!problems.contains("no node has intact"), "{problems}");
    });
}

fn has_stored(cluster: &Cluster, node: usize, number: u64) -> bool {
    let data = cluster.machine(node).drive().read_file("store-data-0").unwrap_or_default();
    data.chunks(BLOCK).any(|page| page == block(number))
}

/// The survivors have only a slot's third block. The three have its first two, and then the lost records overwrite the
/// first and add a fourth, on all but `BEHIND`. Gives the four blocks as they are when `groups` have rejoined in turn.
fn blocks_after_rejoins(groups: &[&[usize]], is_written_back: bool) -> Vec<Option<u64>> {
    blocks_after_rejoins_with(groups, is_written_back, None)
}

/// `missed` is saved in the first block before any record is lost, but `BEHIND` lacks that too.
fn blocks_after_rejoins_with(
    groups: &[&[usize]],
    is_written_back: bool,
    missed: Option<u64>,
) -> Vec<Option<u64>> {
    with_a_seed_that_fits(|seed| try_rejoins(seed, groups, is_written_back, missed))
}

fn try_rejoins(
    seed: u64,
    groups: &[&[usize]],
    is_written_back: bool,
    missed: Option<u64>,
) -> Option<Vec<Option<u64>>> {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        let (spared, lost) = ([0, 1], [2, 3, 4]);
        let guest = create(&cluster, "disk", lost[0]).await;
        let mut slot = 0;
        while holders_of(&cluster, slot).await.iter().any(|it| spared.contains(it)) {
            slot += 1;
        }
        let offsets: Vec<_> = (0..4).map(|index| slot * SLOT + index * BLOCK as u64).collect();
        guest.write(offsets[0], block(1).repeat(2)).await.unwrap();
        cluster.sleep(4 * QUIET).await;
        let earliest = missed.map(|_| cluster.machine(BEHIND).drive().copy());
        if let Some(value) = missed {
            write_block(&guest, offsets[0], value).await;
            cluster.sleep(4 * QUIET).await;
        }
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        lost[1..]
            .iter()
            .for_each(|&node| cluster.world.cut(&cluster.machine(lost[0]), &cluster.machine(node)));
        write_block(&guest, offsets[2], 2).await;
        if is_written_back {
            cluster.sleep(4 * QUIET).await;
        }
        // The write-back may have found a way round the cuts instead.
        let has_stood_in = !is_written_back || spared.iter().any(|&node| has_stored(&cluster, node, 2));
        spared.iter().for_each(|&index| cluster.machine(index).kill());
        cluster.world.heal();
        let earlier = earliest.unwrap_or_else(|| cluster.machine(BEHIND).drive().copy());
        for offset in [offsets[0], offsets[3]] {
            write_block(&guest, offset, 3).await;
        }
        cluster.sleep(4 * QUIET).await;
        lost.iter().for_each(|&index| cluster.machine(index).power_cut());
        cluster.machine(BEHIND).drive().restore(&earlier);
        spared.iter().for_each(|&index| cluster.start(index));
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(30)).await;
        let before = image(&cluster, 0, "disk", &offsets).await;
        if !has_stood_in {
            let is_right =
                matches!(before[..], [None | Some(1), None | Some(1), None | Some(2), None | Some(0)]);
            assert!(is_right, "wrong answer: {before:?}");
            return None;
        }
        assert_eq!(before, [None, None, Some(2), Some(0)]);

        for group in groups {
            rejoin(&cluster, group).await;
        }
        let found = image(&cluster, 1, "disk", &offsets).await;
        if found[0].is_none() {
            write_block(&cluster.server(1).open("disk").await.unwrap(), offsets[0], 4).await;
        }
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        Some(found)
    })
}

#[test]
fn a_block_that_only_one_of_the_hosts_that_rejoin_has_intact_returns_if_that_one_comes_first() {
    assert_eq!(blocks_after_rejoins(&[&[BEHIND], &[2, 3]], true), [1, 1, 2, 0].map(Some));
}

#[test]
fn a_block_that_only_one_of_the_hosts_that_rejoin_has_intact_returns_in_whatever_order_they_come() {
    let orders: [&[&[usize]]; 3] = [&[&[BEHIND], &[2, 3]], &[&[2, 3], &[BEHIND]], &[&[2, 3, BEHIND]]];
    for groups in orders {
        let found = blocks_after_rejoins(groups, true);
        assert_eq!(found[1..], [1, 2, 0].map(Some));
        assert!(found[0].is_some(), "it was written off before its host came: {groups:?}");
        assert_eq!(found[0], Some(1));
    }
}

#[test]
fn a_host_that_rejoins_with_an_overwritten_block_does_not_bring_that_back() {
    let orders: [&[&[usize]]; 3] = [&[&[BEHIND], &[2, 3]], &[&[2, 3], &[BEHIND]], &[&[2, 3, BEHIND]]];
    for groups in orders {
        let found = blocks_after_rejoins_with(groups, true, Some(5));
        assert_eq!(found, [None, Some(1), Some(2), Some(0)], "wrong answer: {groups:?}");
    }
}

#[test]
fn health_returns_when_a_block_that_no_rejoin_brought_back_is_overwritten() {
    assert_eq!(blocks_after_rejoins(&[&[2, 3]], true), [None, Some(1), Some(2), Some(0)]);
}

#[test]
fn a_block_of_an_object_with_no_other_copy_returns_if_the_host_that_has_it_intact_rejoins_first() {
    assert_eq!(blocks_after_rejoins(&[&[BEHIND], &[2, 3]], false), [1, 1, 2, 0].map(Some));
}

#[test]
fn a_block_of_an_object_with_no_other_copy_returns_if_the_host_that_has_it_intact_rejoins_last() {
    let found = blocks_after_rejoins(&[&[2, 3], &[BEHIND]], false);
    assert_eq!(found[1..], [1, 2, 0].map(Some));
    assert!(found[0].is_some(), "a lost record's block has replaced the last good copy");
    assert_eq!(found[0], Some(1));
}

#[test]
fn a_block_of_an_object_with_no_other_copy_returns_if_all_its_hosts_rejoin_together() {
    assert_eq!(blocks_after_rejoins(&[&[2, 3, BEHIND]], false), [1, 1, 2, 0].map(Some));
}

#[test]
fn an_overwritten_block_of_an_object_with_no_other_copy_does_not_come_back() {
    let orders: [&[&[usize]]; 3] = [&[&[BEHIND], &[2, 3]], &[&[2, 3], &[BEHIND]], &[&[2, 3, BEHIND]]];
    for groups in orders {
        let found = blocks_after_rejoins_with(groups, false, Some(5));
        assert_eq!(found, [None, Some(1), Some(2), Some(0)], "wrong answer: {groups:?}");
    }
}

/// The lost records delete a snapshot, and so free its blocks on the three. The salvaged disk still has it.
#[test]
fn hosts_that_rejoin_free_no_block_of_a_snapshot_whose_deletion_was_lost() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (spared, lost) = ([0, 1], [2, 3, 4]);
        let guest = create(&cluster, "disk", lost[0]).await;
        write_slots(&guest, SLOTS, 1).await;
        snapshot(&cluster, "disk", "old").await;
        write_slots(&guest, SLOTS, 2).await;
        // So the old objects end before the last checkpoint does, and the three seem to have a hole to fill.
        write_block(&guest, SLOTS * SLOT, 2).await;
        cluster.sleep(4 * QUIET).await;
        spared.iter().for_each(|&index| cluster.machine(index).kill());
        for slot in 0..SLOTS {
            write_block(&guest, slot * SLOT + BLOCK as u64, 3).await;
        }
        cluster.sleep(secs(10)).await;
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "old".into() }).await;
        cluster.sleep(RECOVERY).await;
        lost.iter().for_each(|&index| cluster.machine(index).power_cut());
        spared.iter().for_each(|&index| cluster.start(index));
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        cluster.sleep(secs(30)).await;

        let offsets: Vec<_> = (0..SLOTS).map(|slot| slot * SLOT).collect();
        let before = image(&cluster, 0, "disk@old", &offsets).await;
        assert!(before.contains(&Some(1)));
        rejoin(&cluster, &lost).await;
        assert_eq!(image(&cluster, 1, "disk@old", &offsets).await, before, "blocks were destroyed");
        assert_eq!(image(&cluster, 1, "disk", &offsets).await, [Some(2); SLOTS as usize]);
    });
}

/// The record that points to a staged write survives, in a log that has to be salvaged.
#[test]
fn a_staged_write_in_a_salvaged_tail_is_read_again_once_one_of_its_hosts_has_rejoined() {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(1, Layout { staging, ..Layout::of(5) }, async |cluster| {
        let (spared, lost) = ([0, 1], [2, 3, 4]);
        let guest = create(&cluster, "disk", spared[0]).await;
        let mut slot = 0;
        while holders_of(&cluster, slot).await.iter().any(|it| spared.contains(it)) {
            slot += 1;
        }
        // A record goes to the three keepers that answer soonest.
        lost.iter().for_each(|&node| cluster.machine(node).set_extra_latency(secs(1) / 4000));
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(4 * QUIET).await;
        guest.write(slot * SLOT, block(2).repeat(32)).await.unwrap();
        cluster.nodes().for_each(|index| cluster.machine(index).kill());
        spared.iter().for_each(|&index| cluster.start(index));
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        cluster.sleep(secs(30)).await;
        let offsets: Vec<_> = (0..3).map(|index| slot * SLOT + index * BLOCK as u64).collect();
        write_block(&cluster.server(0).open("disk").await.unwrap(), offsets[1], 3).await;
        cluster.sleep(RECOVERY).await;
        assert_eq!(image(&cluster, 0, "disk", &offsets).await, [None, Some(3), None]);

        rejoin(&cluster, &lost[..1]).await;
        assert_eq!(image(&cluster, 1, "disk", &offsets).await, [2, 3, 2].map(Some));
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}
