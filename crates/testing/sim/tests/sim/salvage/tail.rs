//! What a salvage takes up is stored past the leap, whatever it holds and wherever that is interrupted.

use std::time::Duration;

use kelpie_env::race;
use kelpie_node::StagingPolicy;
use kelpie_node_api::{Control, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use super::{accept_loss, stakes, with_a_seed_that_fits};
use crate::rig::*;

/// Enough blocks to be staged.
const WIDE: usize = 32;
/// Of every drive, so that each step of a checkpoint or a salvage takes at least this long.
const LATENCY: Duration = Duration::from_millis(40);

fn at(index: u64) -> u64 {
    index * BLOCK as u64
}

async fn first_blocks(cluster: &Cluster, export: &str) -> Vec<u64> {
    let (guest, mut found) = (open(cluster, export).await, Vec::new());
    for index in 0..5 {
        found.push(read_number(&guest, at(index)).await);
    }
    found
}

/// Saves a staged write, a write, a trim, a snapshot and another write, all numbered from `round`. Then destroys three
/// of the five hosts before any checkpoint, and accepts that. The other two are restarted `moment` into the command.
/// Gives how long that ran, unless the three had the only copies of an older snapshot's inode.
async fn salvage_a_tail(cluster: &Cluster, round: u64, moment: Duration) -> Option<Duration> {
    let (keepers, holders) = locate(cluster, "disk").await;
    let (mut spared, mut lost): (Vec<_>, Vec<_>) = keepers.iter().partition(|it| holders.contains(it));
    lost.push(spared.remove(0));
    let writer = cluster.server(lost[0]);
    let guest = writer.open("disk").await.unwrap();
    // Until a checkpoint, the survivors may lack the ATTACH record, and a salvage stops at a hole.
    cluster.sleep(QUIET).await;
    lost[1..].iter().for_each(|&node| cluster.machine(node).kill());
    let ticket = writer.call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
    guest.write(at(1), block(round + 1).repeat(WIDE)).await.unwrap();
    guest.write(at(2), block(round + 2)).await.unwrap();
    guest.zero(at(3), at(1)).await.unwrap();
    let slow_down =
        || cluster.nodes().for_each(|it| cluster.machine(it).drive().set_latency(LATENCY..=LATENCY));
    slow_down();
    let command = DiskCommand::CreateSnapshot { snapshot: format!("round{round}") };
    let snapshot =
        async { drop(writer.call(async move |node| node.execute("disk", command, ticket).await).await) };
    let write = async {
        cluster.sleep(LATENCY / 2).await;
        guest.write(at(4), block(round + 3)).await.unwrap();
    };
    race(snapshot, write).await;
    lost.iter().for_each(|&index| cluster.destroy(index));
    (0..3).for_each(|_| cluster.start(cluster.add(cluster.size())));
    slow_down();
    cluster.sleep(secs(10)).await;
    if !stakes(cluster, spared[0], &lost).await.last_copies.is_empty() {
        return None;
    }

    let (command, began) = (accept_loss(cluster, &lost), cluster.rt().now());
    let _ = cluster.rt().timeout(moment, cluster.server(spared[0]).administer(command.clone())).await;
    let took = cluster.rt().now() - began;
    spared.iter().for_each(|&index| cluster.start(index));
    cluster.nodes().for_each(|node| cluster.machine(node).drive().mend());
    cluster.sleep(secs(20)).await;
    assert_eq!(cluster.server(spared[0]).administer(command).await, Some(Ok(())));
    cluster.until_healthy(RECOVERY).await;
    Some(took)
}

fn salvage_tails(seed: u64, rounds: &[u64], moment: Duration) -> Option<Duration> {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(seed, Layout { staging, ..Layout::of(5) }, async |cluster| {
        create(&cluster, "disk", 0).await.write(0, block(1).repeat(5)).await.unwrap();
        let mut took = None;
        for &round in rounds {
            cluster.sleep(4 * QUIET).await;
            took = Some(salvage_a_tail(&cluster, round, moment).await?);
            assert_eq!(first_blocks(&cluster, "disk").await, [1, round + 1, round + 2, 0, round + 3]);
        }
        open(&cluster, "disk").await.write(0, block(9).repeat(5)).await.unwrap();
        // Long enough for whatever no inode needs to be freed.
        cluster.sleep(RECOVERY).await;
        assert_eq!(first_blocks(&cluster, "disk").await, [9; 5]);
        for round in rounds {
            let found = first_blocks(&cluster, &format!("disk@round{round}")).await;
            assert_eq!(found, [1, round + 1, round + 2, 0, round + 1]);
        }
        expect_three_copies(&cluster, "disk").await;
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: true }).await;
        cluster.until_empty(4 * RECOVERY).await;
        took
    })
}

#[test]
fn two_salvages_keep_the_writes_trims_and_snapshots_of_their_tails() {
    assert_eq!((0..10).filter_map(|seed| salvage_tails(seed, &[10, 20], RECOVERY)).take(3).count(), 3);
}

/// The command's last steps are the disk's takeover, its checkpoint and its leap.
#[test]
fn a_salvage_keeps_its_tail_wherever_it_is_interrupted() {
    let took = salvage_tails(1, &[10], RECOVERY).unwrap();
    for step in 1..=14 {
        salvage_tails(1, &[10], took - LATENCY * step).unwrap();
    }
}

/// Saves a write on the three keepers that are then lost, and a second on the two others. Gives what the disk has of each.
fn salvage_past_a_hole(seed: u64) -> [u64; 2] {
    Cluster::simulate(seed, Layout::of(5), async |cluster| {
        let (lost, spared) = ([0, 1, 2], [3, 4]);
        let guest = create(&cluster, "disk", lost[0]).await;
        // A write goes to the three keepers that answer soonest.
        spared.iter().for_each(|&index| cluster.machine(index).set_extra_latency(LATENCY / 2));
        for _ in 0..20 {
            guest.zero(at(2), at(1)).await.unwrap();
        }
        cluster.sleep(2 * QUIET).await;
        write_block(&guest, at(0), 1).await;
        lost[1..].iter().for_each(|&index| cluster.destroy(index));
        write_block(&guest, at(1), 2).await;
        cluster.destroy(lost[0]);
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        assert!(stakes(&cluster, spared[0], &lost).await.risks_data(), "the preview warns of nothing");
        assert_eq!(cluster.server(spared[0]).administer(accept_loss(&cluster, &lost)).await, Some(Ok(())));
        cluster.sleep(secs(20)).await;
        let guest = open(&cluster, "disk").await;
        [read_number(&guest, at(0)).await, read_number(&guest, at(1)).await]
    })
}

/// With the second write alone, the disk would be in a state that it never had.
#[test]
fn a_salvage_gives_up_a_write_that_both_survivors_have_if_the_one_before_is_lost() {
    with_a_seed_that_fits(|seed| match salvage_past_a_hole(seed) {
        [0, 0] => Some(()),
        [1, 2] => None,
        found => panic!("wrong answer: {found:?}"),
    });
}
