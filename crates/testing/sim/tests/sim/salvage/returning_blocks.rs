//! Blocks that a host which rejoins has intact, and that only a snapshot, a clone or a salvaged tail names.

use kelpie_node::StagingPolicy;
use kelpie_node_api::DiskCommand;
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::DriveImage;

use super::rejoining::{holders_of, image, rejoin};
use super::{accept_loss, with_a_seed_that_fits};
use crate::rig::*;

const SPARED: [usize; 2] = [0, 1];
const LOST: [usize; 3] = [2, 3, 4];
const BEHIND: usize = 4;
/// The groups in which the three rejoin.
const ORDERS: [&[&[usize]]; 3] = [&[&[BEHIND], &[2, 3]], &[&[2, 3], &[BEHIND]], &[&LOST]];

/// Where a slot begins that has all its copies on the hosts that will be lost.
/// The disk has only 32 stripes, so one id in 30 has no such slot.
async fn doomed_offset(cluster: &Cluster) -> Option<u64> {
    for slot in 0..SIZE / SLOT {
        if !holders_of(cluster, slot).await.iter().any(|it| SPARED.contains(it)) {
            return Some(slot * SLOT);
        }
    }
    None
}

/// Creates the disk, with another id if need be, and gives its [`doomed_offset`].
async fn create_doomed(cluster: &Cluster) -> (Guest, u64) {
    for _ in 0..10 {
        let guest = create(cluster, "disk", LOST[0]).await;
        if let Some(offset) = doomed_offset(cluster).await {
            return (guest, offset);
        }
        drop(guest);
        cluster.sleep(QUIET).await;
        execute(cluster, "disk", DiskCommand::Delete { with_snapshots: true }).await;
    }
    panic!("no disk has a slot on just the three");
}

/// Only the three have the records of `unseen`. They are given up, and `BEHIND` is put back to `earlier`.
async fn lose_records(cluster: &Cluster, earlier: Option<DriveImage>, unseen: impl Future<Output = ()>) {
    SPARED.iter().for_each(|&node| cluster.machine(node).kill());
    unseen.await;
    LOST.iter().for_each(|&node| cluster.machine(node).power_cut());
    earlier.iter().for_each(|earlier| cluster.machine(BEHIND).drive().restore(earlier));
    SPARED.iter().for_each(|&node| cluster.start(node));
    cluster.start(cluster.add(cluster.size()));
    cluster.sleep(secs(10)).await;
    assert_eq!(cluster.server(0).administer(accept_loss(cluster, &LOST)).await, Some(Ok(())));
    cluster.sleep(secs(30)).await;
}

/// The first block of a clone was written by a lost record, and its second before those.
fn expect_a_whole_clone_of_a_lost_snapshot(groups: &[&[usize]]) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (guest, first) = create_doomed(&cluster).await;
        let offsets = [first, first + BLOCK as u64];
        guest.write(first, block(1).repeat(2)).await.unwrap();
        cluster.sleep(4 * QUIET).await;
        let earlier = cluster.machine(BEHIND).drive().copy();
        cluster.halt_agreement(true);
        SPARED.iter().for_each(|&node| cluster.machine(node).kill());
        write_block(&guest, first, 2).await;
        let writer = cluster.server(LOST[0]);
        writer.execute("disk", DiskCommand::CreateSnapshot { snapshot: "base".into() }).await.unwrap();
        cluster.sleep(secs(10)).await;
        // The catalog and the clone's log reach the spared hosts, and the disk's log doesn't.
        for node in SPARED {
            cluster.world.cut(&cluster.machine(LOST[0]), &cluster.machine(node));
            cluster.start(node);
        }
        [LOST[0], BEHIND].iter().for_each(|&node| cluster.machine(node).set_extra_latency(secs(1) / 1000));
        // Long enough to reconnect, and too short to find a way round the cut.
        cluster.sleep(secs(7) / 4).await;
        let clone = DiskCommand::Clone { parent: "disk".into(), snapshot: "base".into() };
        cluster.server(LOST[1]).execute("vm", clone).await.unwrap();
        cluster.sleep(secs(1) / 2).await;
        lose_records(&cluster, Some(earlier), async {
            cluster.world.heal();
            cluster.halt_agreement(false);
        })
        .await;
        assert!(cluster.server(0).open("disk@base").await.is_err(), "the snapshot wasn't lost");

        for group in groups {
            rejoin(&cluster, group).await;
        }
        assert_eq!(image(&cluster, 1, "disk", &offsets).await, [Some(1); 2]);
        let clone = image(&cluster, 1, "vm", &offsets).await;
        assert!(clone != [None; 2], "the clone's last copies were dropped: {groups:?}");
        assert_eq!(clone, [2, 1].map(Some));
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn a_clone_of_a_lost_snapshot_is_whole_if_hosts_that_have_its_blocks_rejoin_first() {
    expect_a_whole_clone_of_a_lost_snapshot(&[&[2, 3], &[BEHIND]]);
}

#[test]
fn a_clone_of_a_lost_snapshot_is_whole_in_whatever_order_its_hosts_rejoin() {
    ORDERS.into_iter().for_each(expect_a_whole_clone_of_a_lost_snapshot);
}

/// The lost records delete a snapshot, and so free its block on all but `BEHIND`. Gives that block after the rejoins.
fn block_of_a_snapshot_whose_deletion_was_lost(groups: &[&[usize]]) -> Option<u64> {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (guest, offset) = create_doomed(&cluster).await;
        write_block(&guest, offset, 1).await;
        snapshot(&cluster, "disk", "old").await;
        write_block(&guest, offset, 2).await;
        cluster.sleep(4 * QUIET).await;
        let earlier = cluster.machine(BEHIND).drive().copy();
        lose_records(&cluster, Some(earlier), async {
            cluster.sleep(secs(10)).await;
            execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "old".into() }).await;
            cluster.sleep(RECOVERY).await;
        })
        .await;
        for group in groups {
            rejoin(&cluster, group).await;
        }
        assert_eq!(image(&cluster, 1, "disk", &[offset]).await, [Some(2)]);
        image(&cluster, 1, "disk@old", &[offset]).await[0]
    })
}

#[test]
fn a_snapshot_whose_deletion_was_lost_is_whole_if_one_of_the_hosts_that_rejoin_missed_that() {
    for groups in ORDERS {
        assert_eq!(block_of_a_snapshot_whose_deletion_was_lost(groups), Some(1), "{groups:?}");
    }
}

/// The record that points to a staged write survives. The three hosts had written it back, and that checkpoint is lost.
/// If one `is_behind`, it comes back without the write.
fn expect_a_write_that_was_written_back(groups: &[&[usize]], is_behind: bool) {
    with_a_seed_that_fits(|seed| try_a_write_that_was_written_back(seed, groups, is_behind));
}

fn try_a_write_that_was_written_back(seed: u64, groups: &[&[usize]], is_behind: bool) -> Option<()> {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(seed, Layout { staging, ..Layout::of(5) }, async |cluster| {
        let (guest, offset) = create_doomed(&cluster).await;
        write_block(&guest, offset, 1).await;
        cluster.sleep(4 * QUIET).await;
        // A record goes to the three keepers that answer soonest.
        LOST[1..].iter().for_each(|&node| cluster.machine(node).set_extra_latency(secs(1) / 2000));
        write_slots(&guest, 20, 1).await;
        cluster.sleep(4 * QUIET).await;
        let earlier = is_behind.then(|| cluster.machine(BEHIND).drive().copy());
        guest.write(offset, block(2).repeat(32)).await.unwrap();
        lose_records(&cluster, earlier, cluster.sleep(4 * QUIET)).await;
        if let [Some(found)] = image(&cluster, 0, "disk", &[offset + BLOCK as u64]).await[..] {
            assert_eq!(found, 0, "wrong answer");
            // The record was lost too.
            return None;
        }

        for group in groups {
            rejoin(&cluster, group).await;
        }
        cluster.sleep(RECOVERY).await;
        let read = open(&cluster, "disk").await.read(offset, 32 * BLOCK).await;
        let read = read.expect("a write that its hosts had written back stays lost");
        assert!(read == block(2).repeat(32), "wrong answer");
        cluster.until_healthy(RECOVERY).await;
        Some(())
    })
}

#[test]
fn a_staged_write_that_its_hosts_had_written_back_is_read_again_once_they_have_rejoined() {
    expect_a_write_that_was_written_back(&[&LOST], false);
}

#[test]
fn a_staged_write_that_was_written_back_returns_in_whatever_order_its_hosts_rejoin() {
    ORDERS.into_iter().for_each(|groups| expect_a_write_that_was_written_back(groups, true));
}

/// The same hosts have a part of the inode, so no checkpoint lists the write before they rejoin. `BEHIND` comes first,
/// without the write. Says whether that is so for the id that the disk gets after this many `namesakes`.
fn expect_a_write_that_no_checkpoint_lists(namesakes: usize) -> bool {
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(1, Layout { staging, ..Layout::of(5) }, async |cluster| {
        for _ in 0..namesakes {
            execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
            execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: true }).await;
        }
        let (guest, offset) = create_doomed(&cluster).await;
        write_block(&guest, offset, 1).await;
        cluster.sleep(4 * QUIET).await;
        LOST[1..].iter().for_each(|&node| cluster.machine(node).set_extra_latency(secs(1) / 2000));
        write_slots(&guest, 20, 1).await;
        snapshot(&cluster, "disk", "stored").await;
        cluster.sleep(4 * QUIET).await;
        let earlier = cluster.machine(BEHIND).drive().copy();
        guest.write(offset, block(2).repeat(32)).await.unwrap();
        write_block(&guest, 21 * SLOT, 3).await;
        lose_records(&cluster, Some(earlier), cluster.sleep(4 * QUIET)).await;
        // The record after the pointer shows that the salvage has that.
        let found = image(&cluster, 0, "disk", &[20 * SLOT, 21 * SLOT]).await;
        assert!(matches!(found[..], [None | Some(0), None | Some(0 | 3)]), "wrong answer: {found:?}");
        if found != [None, Some(3)] {
            return false;
        }
        for group in ORDERS[0] {
            rejoin(&cluster, group).await;
        }
        let read = open(&cluster, "disk").await.read(offset, 32 * BLOCK).await;
        assert!(
            read.expect("a write that no checkpoint listed stays lost") == block(2).repeat(32),
            "wrong answer"
        );
        cluster.until_healthy(RECOVERY).await;
        true
    })
}

#[test]
fn a_staged_write_that_was_written_back_returns_although_the_salvage_had_to_wait_for_the_inode() {
    assert!((0..40).any(expect_a_write_that_no_checkpoint_lists));
}
