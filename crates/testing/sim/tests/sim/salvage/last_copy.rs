//! A host that rejoins may have the last good copy of a block that has rotted on the survivors.

use std::rc::Rc;

use futures::future::join_all;
use kelpie_node::Node;
use kelpie_node_api::ClusterCommand;
use kelpie_peers::Kind;
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::{Drive, Filter};
use kelpie_types::ObjectId;

use super::accept_loss;
use super::rejoining::{holders_of, image, rejoin};
use crate::rig::*;

#[derive(Clone, Copy, Default)]
struct Case {
    /// A read has found the rot before the hosts rejoin.
    is_known: bool,
    is_full: bool,
    /// No block gets to the survivor, though calls do.
    loses_blocks: bool,
    /// The survivor has also missed a write to the object.
    has_hole: bool,
    /// The block has rotted on the three as well.
    is_everywhere: bool,
    /// On the three, that is a bad sector.
    is_sector: bool,
    /// While they wait, the drives of the three have a spell of this, one after another.
    bad_reads: Option<fn(&Drive)>,
    /// The survivor's drive stops for a while as the three come back.
    stalls: bool,
}

/// Gives a slot that has a 7 in its first block, and the one of its holders that is `spared`.
async fn write_beside_one_survivor(cluster: &Cluster, spared: [usize; 2], has_hole: bool) -> (u64, usize) {
    let guest = create(cluster, "disk", 2).await;
    let mut slots = Vec::new();
    for slot in 0..40 {
        let holders = holders_of(cluster, slot).await;
        slots.extend((holders.contains(&spared[0]) && !holders.contains(&spared[1])).then_some(slot));
    }
    if has_hole {
        // Its stand-in must be among the three too.
        cluster.machine(spared[0]).kill();
        cluster.sleep(secs(20)).await;
        while holders_of(cluster, slots[0]).await.contains(&spared[1]) {
            slots.remove(0);
        }
        cluster.start(spared[0]);
        cluster.until_healthy(RECOVERY).await;
    }
    write_block(&guest, slots[0] * SLOT, 7).await;
    cluster.sleep(4 * QUIET).await;
    administer(cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
    if has_hole {
        cluster.machine(spared[0]).kill();
        cluster.sleep(secs(20)).await;
        write_block(&guest, slots[0] * SLOT + BLOCK as u64, 8).await;
        cluster.sleep(4 * QUIET).await;
    }
    (slots[0], spared[0])
}

/// Three hosts are given up, and a block rots on the one holder that is left. Then the three rejoin.
fn expect_the_good_copy_to_be_kept(case: Case) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (spared, lost) = ([0, 1], [2, 3, 4]);
        // This stands for a store so large that the scrubber, and recovery, are hours away.
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(0) }).await;
        let (slot, survivor) = write_beside_one_survivor(&cluster, spared, case.has_hole).await;
        let holders = holders_of(&cluster, slot).await;
        lost.iter().for_each(|&index| cluster.machine(index).power_cut());
        if case.has_hole {
            cluster.start(survivor);
        }
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        cluster.sleep(secs(30)).await;

        let rotting = if case.is_everywhere { holders } else { vec![survivor] };
        for node in rotting {
            let drive = cluster.machine(node).drive();
            let page = drive.read_file("store-data-0").unwrap().chunks(BLOCK).rposition(|it| it == block(7));
            if case.is_sector && node != survivor {
                drive.break_sector("store-data-0", (page.unwrap() * BLOCK) as u64);
            } else {
                rot_block(&cluster, node, 7);
            }
        }
        if case.is_known {
            assert_eq!(image(&cluster, survivor, "disk", &[slot * SLOT]).await, [None]);
        }
        let drive = cluster.machine(survivor).drive();
        if case.is_full {
            drive.set_capacity(drive.used_space());
        }
        cluster.machine(survivor).set_filter(case.loses_blocks.then_some(Filter::IncomingLarge));
        let stall = async {
            if case.stalls {
                cluster.sleep(secs(9)).await;
                drive.freeze();
                cluster.sleep(secs(80)).await;
                drive.mend();
            }
        };
        futures::join!(rejoin(&cluster, &lost), stall);
        if let Some(begin) = case.bad_reads {
            for drive in lost.map(|node| cluster.machine(node).drive()) {
                begin(&drive);
                cluster.sleep(secs(5)).await;
                drive.mend_reads();
                cluster.sleep(secs(10)).await;
            }
        }
        let problems = cluster.server(1).status().await.unwrap().problems.join("\n");
        cluster.machine(survivor).set_filter(None);
        drive.set_capacity(1 << 40);
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(RECOVERY).await;
        if case.is_everywhere {
            administer(&cluster, ClusterCommand::DismissLoss).await;
            cluster.until_healthy(RECOVERY).await;
            return;
        }
        let found = image(&cluster, 1, "disk", &[slot * SLOT, slot * SLOT + BLOCK as u64]).await;
        assert_eq!(
            found,
            [Some(7), Some(if case.has_hole { 8 } else { 0 })],
            "the last good copies were dropped"
        );
        let is_stuck = case.is_known && (case.is_full || case.loses_blocks);
        assert!(
            !is_stuck || problems.contains("damaged blocks") || problems.contains("down: "),
            "{problems}"
        );
        assert!(!problems.contains("no node has intact"), "it was written off: {problems}");
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn hosts_that_rejoin_mend_a_block_that_is_known_to_have_rotted() {
    expect_the_good_copy_to_be_kept(Case { is_known: true, ..Case::default() });
}

#[test]
fn hosts_that_rejoin_keep_a_block_that_a_full_survivor_cannot_mend_yet() {
    expect_the_good_copy_to_be_kept(Case { is_known: true, is_full: true, ..Case::default() });
}

#[test]
fn hosts_that_rejoin_keep_a_block_that_has_rotted_unread_on_the_survivor() {
    expect_the_good_copy_to_be_kept(Case::default());
}

#[test]
fn hosts_that_rejoin_keep_a_block_that_has_rotted_unread_on_a_full_survivor() {
    expect_the_good_copy_to_be_kept(Case { is_full: true, ..Case::default() });
}

#[test]
fn hosts_that_rejoin_keep_a_block_that_does_not_reach_the_survivor() {
    expect_the_good_copy_to_be_kept(Case { is_known: true, loses_blocks: true, ..Case::default() });
}

#[test]
fn hosts_that_rejoin_mend_a_rotted_block_of_a_copy_whose_holes_they_fill() {
    expect_the_good_copy_to_be_kept(Case { has_hole: true, ..Case::default() });
}

#[test]
fn hosts_that_rejoin_do_not_wait_for_a_block_that_they_lack_too() {
    for is_sector in [false, true] {
        expect_the_good_copy_to_be_kept(Case {
            is_known: true,
            is_everywhere: true,
            is_sector,
            ..Case::default()
        });
    }
}

#[test]
fn hosts_that_rejoin_keep_a_block_that_their_own_drives_misread_for_a_while() {
    let spells: [fn(&Drive); 3] = [|it| it.fail_reads(1.0), |it| it.garble_reads(1.0), Drive::blank_reads];
    for spell in spells {
        expect_the_good_copy_to_be_kept(Case { is_full: true, bad_reads: Some(spell), ..Case::default() });
    }
}

#[test]
fn hosts_that_rejoin_keep_a_block_that_has_rotted_unread_on_a_survivor_whose_drive_stalls() {
    expect_the_good_copy_to_be_kept(Case { stalls: true, ..Case::default() });
}

/// Bug 2603.
#[test]
fn a_block_whose_last_copy_is_in_a_cache_reads_the_same_after_its_gateway_restarts() {
    [1, 4].into_iter().for_each(lose_a_cached_block);
}

fn lose_a_cached_block(gateway_threads: usize) {
    Cluster::simulate(1, Layout { gateway_threads, ..Layout::of(12) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let keepers = draw_log(&cluster, "disk", &guest, 0).await;
        let mut slot = 1;
        while holders_of(&cluster, slot).await.iter().any(|it| *it == 0 || keepers.contains(it)) {
            slot += 1;
        }
        write_block(&guest, slot * SLOT, 7).await;
        cluster.sleep(4 * QUIET).await;
        let lost = holders_of(&cluster, slot).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        for &node in &lost {
            cluster.destroy(node);
            cluster.sleep(secs(20)).await;
            assert_eq!(guest.read(slot * SLOT, BLOCK as _).await, Ok(block(7)));
        }
        administer(&cluster, accept_loss(&cluster, &lost)).await;
        let before = guest.read(slot * SLOT, BLOCK as _).await.ok();
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.start(0);
        cluster.sleep(secs(20)).await;
        let after = open(&cluster, "disk").await.read(slot * SLOT, BLOCK as _).await.ok();
        assert!(after == before, "a block that was read after `accept-loss` has become an error");
    });
}

/// Loses every holder of the root, the directory or the page of a disk's inode, all of which its gateway has cached. Gives
/// whether each block that has a copy can be read once `accept-loss` has returned, and again after that gateway restarts.
fn lose_a_cached_page(nodes: usize, nth: usize, is_write_back_lost: bool) -> [bool; 2] {
    const SLOTS: u64 = 16;
    // A gateway that stores objects could always store the page itself.
    let gateways = usize::from(is_write_back_lost);
    Cluster::simulate(
        1,
        Layout { gateways, gateway_threads: 1 + nth, ..Layout::of(nodes) },
        async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, SLOTS, 7).await;
            store_inode(&cluster).await;
            let look = async |node: Rc<Node>| (node.view(), node.needed_versions("disk").await.unwrap());
            let (view, named) = cluster.server(0).call(look).await.unwrap();
            let holders = |object: &ObjectId| {
                Vec::from_iter(
                    view.holders(object.partition()).iter().map(|&it| cluster.index_of(&view.name_of(it))),
                )
            };
            let (pages, data): (Vec<_>, Vec<_>) = named.into_keys().partition(|it| it.slot.is_inode());
            let lost = holders(&pages[nth]);
            let left =
                Vec::from_iter(data.iter().filter(|it| holders(it).iter().any(|it| !lost.contains(it))));
            let gateway = cluster.nodes().skip(gateways * nodes).find(|node| !lost.contains(node)).unwrap();
            let reads_all = async || {
                let guest = cluster.server(gateway).open("disk").await.unwrap();
                let reads = left.iter().map(|it| guest.read(u64::from(it.slot.0) * SLOT, BLOCK));
                join_all(reads).await.iter().all(|it| *it == Ok(block(7)))
            };
            assert!(!left.is_empty() && reads_all().await);

            lost.iter().for_each(|&node| cluster.destroy(node));
            if is_write_back_lost {
                cluster.world.lose_calls_to(Some(Kind::Merge as u8));
            }
            cluster.sleep(secs(20)).await;
            administer(&cluster, accept_loss(&cluster, &lost)).await;
            cluster.world.lose_calls_to(None);
            cluster.start(cluster.add(cluster.size()));
            cluster.sleep(secs(20)).await;
            let before = reads_all().await;
            cluster.start(gateway);
            cluster.sleep(secs(20)).await;
            [before, reads_all().await]
        },
    )
}

/// Bug 4244. Of five hosts, too few are left for three copies.
#[test]
fn an_inode_page_whose_last_copy_is_in_a_cache_outlives_accept_loss() {
    for (nodes, nth) in [(6, 0), (6, 1), (6, 2), (5, 0)] {
        assert_eq!(
            lose_a_cached_page(nodes, nth, false),
            [true; 2],
            "with {nodes} nodes, part {nth} is lost"
        );
    }
}

#[test]
fn a_cached_page_that_cannot_be_stored_again_holds_up_no_salvage_and_is_not_read_afterwards() {
    assert_eq!(lose_a_cached_page(6, 0, true), [false; 2]);
}
