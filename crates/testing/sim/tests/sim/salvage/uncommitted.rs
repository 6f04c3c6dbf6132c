//! A salvage from keepers that the log had left, and that may have records which never committed.

use std::time::Duration;

use futures::future::join_all;
use kelpie_node::StagingPolicy;
use kelpie_node_api::{Control, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use super::rejoining::{holders_of, rejoin};
use crate::rig::*;

/// Enough blocks to be staged.
const WIDE: usize = 32;
/// How many writes the first gateway has under way when it dies.
const UNANSWERED: usize = 8;

/// What becomes of the last write.
#[derive(Clone, Copy, PartialEq)]
enum Sequel {
    SameBlocks,
    /// It goes to other blocks of the same slot.
    OtherBlocks,
    /// Its holders are given up too, and rejoin after the salvage.
    HoldersRejoin,
}

async fn slot_apart_from(cluster: &Cluster, nodes: &[usize]) -> u64 {
    for slot in 1..SIZE / SLOT {
        let found = cluster.server(0).call(async move |node| node.locate("disk", slot * SLOT).await).await;
        if !found.unwrap().unwrap().holders.iter().any(|name| nodes.contains(&cluster.index_of(name))) {
            return slot;
        }
    }
    panic!("every slot has a holder among {nodes:?}");
}

/// A gateway is cut off from three keepers, and stages writes of 2 over 1 for `writing`. Then it dies, with the other
/// keeper that it reached. The log goes on without those two, and saves 3 in the disk's first block, and then 4 in the
/// blocks of all those writes. Then all its keepers are lost, and the two return.
fn salvage_from_former_keepers(seed: u64, writing: Option<Duration>) {
    salvage_after_later_writes(seed, writing, Sequel::SameBlocks);
}

fn salvage_after_later_writes(seed: u64, writing: Option<Duration>, sequel: Sequel) {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(seed, Layout { staging, ..Layout::of(12) }, async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let (keepers, _) = locate(&cluster, "disk").await;
        let slot = slot_apart_from(&cluster, &keepers).await;
        let start = |nth: usize| slot * SLOT + (nth * WIDE * BLOCK) as u64;
        let (former, mut lost) = (&keepers[..2], keepers[2..].to_vec());
        let guest = cluster.server(former[0]).open("disk").await.unwrap();
        guest.write(start(0), block(1).repeat(UNANSWERED * WIDE)).await.unwrap();
        write_block(&guest, 0, 1).await;
        cluster.sleep(2 * QUIET).await;

        lost.iter().for_each(|&node| cluster.world.cut(&cluster.machine(former[0]), &cluster.machine(node)));
        if let Some(writing) = writing {
            let writes = join_all((0..UNANSWERED).map(|nth| guest.write(start(nth), block(2).repeat(WIDE))));
            assert!(cluster.rt().timeout(writing, writes).await.is_err());
        }
        former.iter().for_each(|&node| cluster.machine(node).kill());
        cluster.world.heal();

        let guest = cluster.server(lost[0]).open("disk").await.unwrap();
        write_block(&guest, 0, 3).await;
        let shift = if sequel == Sequel::OtherBlocks { UNANSWERED } else { 0 };
        guest.write(start(shift), block(4).repeat(UNANSWERED * WIDE)).await.unwrap();
        // Long enough for write-back, and for audits to free what the first gateway staged.
        cluster.sleep(2 * QUIET + secs(60)).await;
        lost.extend(locate(&cluster, "disk").await.0.iter().filter(|node| !keepers.contains(node)));
        let mut away =
            if sequel == Sequel::HoldersRejoin { holders_of(&cluster, slot).await } else { Vec::new() };
        away.retain(|node| !lost.contains(node));
        lost.iter().for_each(|&node| cluster.destroy(node));
        away.iter().for_each(|&node| cluster.machine(node).power_cut());
        lost.extend(&away);
        former.iter().for_each(|&node| cluster.start(node));
        cluster.sleep(secs(20)).await;

        let (server, command) = (cluster.server(former[0]), accept_loss(&cluster, &lost));
        assert_eq!(server.administer(command).await, Some(Ok(())), "no command ends the wait for a log");
        if !away.is_empty() {
            cluster.sleep(secs(30)).await;
            rejoin(&cluster, &away).await;
        }
        let server = cluster.server(former[0]);
        let guest = server.open("disk").await.unwrap();
        let reads_as =
            async |offset, number| guest.read(offset, BLOCK).await.is_ok_and(|it| it == block(number));
        let has_later = join_all((0..UNANSWERED).map(|nth| reads_as(start(nth), 4))).await.contains(&true);
        assert!(
            !(has_later && reads_as(0, 1).await),
            "a lost write shows, and one that was saved before it doesn't"
        );
        let write = guest.write(start(0), block(5).repeat(UNANSWERED * WIDE)).await;
        write.expect("the salvage still waits for the blocks of a pointer");
        assert!(reads_as(start(0), 5).await);
        drop(guest);
        server.execute("disk", DiskCommand::Delete { with_snapshots: true }).await.unwrap();
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_salvage_from_former_keepers_shows_no_write_out_of_order() {
    (0..4).for_each(|seed| salvage_from_former_keepers(seed, None));
}

#[test]
fn a_salvage_takes_no_lost_write_for_that_of_an_uncommitted_pointer() {
    (0..8).for_each(|seed| salvage_from_former_keepers(seed, Some(Duration::from_millis(3))));
}

#[test]
fn a_salvage_does_not_wait_for_a_pointer_whose_position_went_to_other_blocks() {
    (0..4).for_each(|seed| {
        salvage_after_later_writes(seed, Some(Duration::from_millis(3)), Sequel::OtherBlocks)
    });
}

#[test]
fn hosts_that_rejoin_bring_back_no_lost_write_for_that_of_an_uncommitted_pointer() {
    salvage_after_later_writes(0, Some(Duration::from_millis(3)), Sequel::HoldersRejoin);
}

#[test]
fn a_log_whose_newest_keepers_are_all_lost_can_be_salvaged_or_deleted() {
    (0..4).for_each(|seed| salvage_from_former_keepers(seed, Some(Duration::from_millis(100))));
}
