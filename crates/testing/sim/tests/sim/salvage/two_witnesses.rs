//! A block that takes two of the hosts that rejoin to vouch for: one has it, and the other shows that nothing followed it.

use kelpie_node_api::ClusterCommand;
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use super::rejoining::{holders_of, image, rejoin};
use crate::rig::*;

const SPARED: [usize; 2] = [0, 1];
/// It has both writes, and a lost record's block over the first.
const AHEAD: usize = 2;
/// It has only the first write.
const BEHIND: usize = 3;
/// It has only the second, which is to another block.
const PATCH: usize = 4;
const LOST: [usize; 3] = [AHEAD, BEHIND, PATCH];

fn expect_the_block_to_return(order: [usize; 3]) {
    lose_and_rejoin(order, false);
}

fn lose_and_rejoin(order: [usize; 3], a_survivor_has_a_patch: bool) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", AHEAD).await;
        let mut slot = 0;
        while holders_of(&cluster, slot).await.iter().any(|it| SPARED.contains(it)) {
            slot += 1;
        }
        let offsets = [slot * SLOT, slot * SLOT + BLOCK as u64];
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        let drive = |node| cluster.machine(node).drive();
        let empty = drive(PATCH).copy();
        write_block(&guest, offsets[0], 1).await;
        cluster.sleep(4 * QUIET).await;
        let behind = drive(BEHIND).copy();
        cluster.machine(PATCH).power_cut();
        drive(PATCH).restore(&empty);
        cluster.start(PATCH);
        cluster.sleep(secs(20)).await;
        write_block(&guest, offsets[1], 2).await;
        cluster.sleep(4 * QUIET).await;
        let patch = drive(PATCH).copy();
        if a_survivor_has_a_patch {
            cluster.machine(BEHIND).kill();
            write_block(&guest, offsets[1] + BLOCK as u64, 4).await;
            cluster.sleep(4 * QUIET).await;
            cluster.start(BEHIND);
            cluster.sleep(secs(20)).await;
        }

        SPARED.iter().for_each(|&node| cluster.machine(node).kill());
        write_block(&guest, offsets[0], 3).await;
        cluster.sleep(4 * QUIET).await;
        LOST.iter().for_each(|&node| cluster.machine(node).power_cut());
        drive(BEHIND).restore(&behind);
        drive(PATCH).restore(&patch);
        SPARED.iter().for_each(|&node| cluster.start(node));
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert_eq!(cluster.server(0).administer(accept_loss(&cluster, &LOST)).await, Some(Ok(())));
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        cluster.sleep(secs(30)).await;
        assert_eq!(image(&cluster, 0, "disk", &offsets).await, [None; 2]);

        for node in order {
            rejoin(&cluster, &[node]).await;
        }
        let found = image(&cluster, 1, "disk", &offsets).await;
        assert!(found != [None, Some(2)], "a block that two hosts vouch for stays lost: {order:?}");
        assert_eq!(found, [1, 2].map(Some));
    });
}

#[test]
fn a_block_that_two_hosts_vouch_for_returns_if_the_patch_comes_before_the_lost_record() {
    let orders = [[PATCH, AHEAD, BEHIND], [PATCH, BEHIND, AHEAD], [BEHIND, PATCH, AHEAD]];
    orders.into_iter().for_each(expect_the_block_to_return);
}

#[test]
fn a_block_that_two_hosts_vouch_for_returns_if_the_patch_comes_last() {
    [[AHEAD, BEHIND, PATCH], [BEHIND, AHEAD, PATCH]].into_iter().for_each(expect_the_block_to_return);
}

#[test]
fn a_block_that_two_hosts_vouch_for_returns_if_the_patch_comes_between_the_lost_record_and_the_block() {
    expect_the_block_to_return([AHEAD, PATCH, BEHIND]);
}

/// The lost record's host then leaves a stand-in for the block, at the end of the stretch that the patch vouches for.
#[test]
fn a_block_that_two_hosts_vouch_for_returns_from_below_a_survivors_patch() {
    for order in [[AHEAD, PATCH, BEHIND], [AHEAD, BEHIND, PATCH], [BEHIND, AHEAD, PATCH]] {
        lose_and_rejoin(order, true);
    }
}
