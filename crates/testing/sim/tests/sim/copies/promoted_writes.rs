//! A staged write that a dead writer has moved into its object is found there, wherever that object's copy now is.

use kelpie_node_api::{ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Drive;

use crate::rig::*;

/// Enough blocks to be staged.
const WIDE: usize = 32;
const OTHER_SLOTS: u64 = 30;

#[derive(Clone, Copy, PartialEq)]
enum Loss {
    TwoHolders,
    /// And enough keepers besides for the log to need a salvage.
    AndTheLog,
}

/// What befalls the holder that is left.
#[derive(Clone, Copy)]
enum Trouble {
    None,
    Drain,
    /// For as long as `accept-loss` runs.
    BadReads(fn(&Drive)),
    /// One of the write's blocks rots there, for good.
    Rot,
    /// The others are destroyed before any write-back, and a block may rot as above.
    StillStaged {
        rots: bool,
    },
    /// One of the write's blocks is on a bad sector there.
    BadSector,
}

/// A staged write is written back, but no checkpoint says so yet. Then its writer and another holder are destroyed.
/// Says whether it can be read from the third, unless this seed's placement doesn't allow for the `loss`.
fn is_readable(seed: u64, loss: Loss, trouble: Trouble) -> Option<bool> {
    Cluster::simulate(seed, Layout::of(9), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let (keepers, mut holders) = locate(&cluster, "disk").await;
        holders.sort_by_key(|holder| !keepers.contains(holder));
        let (mut lost, last) = (holders[..2].to_vec(), holders[2]);
        if loss == Loss::AndTheLog {
            lost.extend(keepers.iter().find(|keeper| !holders.contains(keeper)));
            if keepers.contains(&last) || !lost.iter().all(|node| keepers.contains(node)) {
                return None;
            }
        }
        let slow = cluster.nodes().find(|node| !holders.contains(node) && !keepers.contains(node))?;
        // A real drain takes hours to reach an object. This stands for that.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;

        // So that every record reaches a keeper that survives.
        lost[2..].iter().for_each(|&node| cluster.machine(node).kill());
        cluster.sleep(secs(10)).await;
        let guest = cluster.server(lost[0]).open("disk").await.unwrap();
        guest.write(0, block(1).repeat(WIDE)).await.unwrap();
        if !matches!(trouble, Trouble::StillStaged { .. }) {
            for slot in 1..=OTHER_SLOTS {
                write_block(&guest, slot * SLOT, 9).await;
            }
            // The first slot is written back, and another keeps the checkpoint waiting.
            cluster.machine(slow).drive().freeze();
            cluster.sleep(secs(3)).await;
        }
        if matches!(trouble, Trouble::Drain) {
            let command = ClusterCommand::Drain { node: cluster.member(last).name.clone(), on: true };
            assert_eq!(cluster.server(last).administer(command).await, Some(Ok(())));
        }
        lost.iter().for_each(|&node| cluster.destroy(node));
        cluster.machine(slow).drive().mend();
        cluster.sleep(secs(30)).await;

        if loss == Loss::AndTheLog {
            assert!(cluster.server(last).open("disk").await.is_err(), "the log needs no salvage");
            let destroyed = lost;
            let lost = destroyed.iter().map(|&node| cluster.member(node).name.clone()).collect();
            let drive = cluster.machine(last).drive();
            match trouble {
                Trouble::None | Trouble::Drain | Trouble::StillStaged { rots: false } => {}
                Trouble::BadReads(spoil) => spoil(&drive),
                Trouble::Rot | Trouble::StillStaged { rots: true } => rot_block(&cluster, last, 1),
                Trouble::BadSector => {
                    let file = drive.read_file("store-data-0").unwrap();
                    let page = file.chunks(BLOCK).rposition(|page| page == block(1)).unwrap();
                    drive.break_sector("store-data-0", (page * BLOCK) as u64);
                }
            }
            let outcome = cluster.server(last).administer(ClusterCommand::AcceptLoss { lost }).await;
            drive.mend_reads();
            assert_eq!(outcome, Some(Ok(())));
            administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
            cluster.sleep(RECOVERY).await;
            for node in cluster.nodes().filter(|node| !destroyed.contains(node)) {
                let dirty = cluster.server(node).call(async |node| node.metrics().await.dirty_bytes).await;
                assert_eq!(dirty, Some(0), "write-back still waits for a block");
            }
        }
        let guest = cluster.server(last).open("disk").await.unwrap();
        let outcome = guest.read(0, WIDE * BLOCK).await;
        assert!(outcome.iter().all(|bytes| *bytes == block(1).repeat(WIDE)), "wrong answer");
        if matches!(trouble, Trouble::Rot | Trouble::StillStaged { rots: true }) {
            expect_one_block_to_be_lost(&cluster, &guest).await;
        }
        Some(outcome.is_ok())
    })
}

/// The rest of the write is read, and the loss ends with the block.
async fn expect_one_block_to_be_lost(cluster: &Cluster, guest: &Guest) {
    let mut intact = 0;
    for nth in 0..WIDE {
        let outcome = guest.read((nth * BLOCK) as u64, BLOCK).await;
        assert!(outcome.iter().all(|bytes| *bytes == block(1)), "wrong answer");
        intact += usize::from(outcome.is_ok());
    }
    assert_eq!(intact, WIDE - 1);
    guest.write(0, block(2).repeat(WIDE)).await.unwrap();
    cluster.until_healthy(RECOVERY).await;
    assert!(guest.read(0, WIDE * BLOCK).await.unwrap() == block(2).repeat(WIDE));
}

fn count_failures(loss: Loss, trouble: Trouble) -> usize {
    let outcomes: Vec<_> = (0..100).filter_map(|seed| is_readable(seed, loss, trouble)).take(4).collect();
    assert_eq!(outcomes.len(), 4);
    outcomes.into_iter().filter(|is_readable| !is_readable).count()
}

#[test]
fn a_takeover_finds_a_promoted_write_on_a_draining_node() {
    assert_eq!(
        count_failures(Loss::TwoHolders, Trouble::Drain),
        0,
        "a read failed although a running node has the block"
    );
}

#[test]
fn a_salvage_does_not_write_off_a_promoted_write_on_a_draining_node() {
    assert_eq!(
        count_failures(Loss::AndTheLog, Trouble::Drain),
        0,
        "a salvage lost a write that a running node has"
    );
}

#[test]
fn a_salvage_does_not_write_off_a_promoted_write_after_bad_reads() {
    let failures = count_failures(Loss::AndTheLog, Trouble::BadReads(|drive| drive.fail_reads(1.0)));
    assert_eq!(failures, 0, "a salvage lost a write because of a few bad reads");
}

#[test]
fn a_salvage_does_not_write_off_a_promoted_write_after_garbled_or_blank_reads() {
    let troubles =
        [Trouble::BadReads(|drive| drive.garble_reads(1.0)), Trouble::BadReads(Drive::blank_reads)];
    assert_eq!(troubles.map(|trouble| count_failures(Loss::AndTheLog, trouble)), [0, 0]);
}

#[test]
fn a_salvage_does_not_wait_for_a_promoted_block_on_a_bad_sector() {
    assert_eq!(count_failures(Loss::AndTheLog, Trouble::BadSector), 4);
}

#[test]
fn a_salvage_does_not_wait_for_a_staged_block_that_has_rotted() {
    assert_eq!(count_failures(Loss::AndTheLog, Trouble::StillStaged { rots: true }), 4);
}

#[test]
fn control_with_a_staged_write_that_is_intact() {
    assert_eq!(count_failures(Loss::AndTheLog, Trouble::StillStaged { rots: false }), 0);
}

#[test]
fn a_salvage_does_not_wait_for_a_promoted_block_that_has_rotted() {
    assert_eq!(count_failures(Loss::AndTheLog, Trouble::Rot), 4);
}

#[test]
fn control_with_no_trouble() {
    assert_eq!([Loss::TwoHolders, Loss::AndTheLog].map(|loss| count_failures(loss, Trouble::None)), [0, 0]);
}
