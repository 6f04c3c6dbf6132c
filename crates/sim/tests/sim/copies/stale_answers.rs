//! Write-back counts a holder's answer only for as long as that holder has lost nothing.

use kelpie_front::{CacheMode, ClusterCommand};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const SLOTS: u64 = 8;

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    DriveDies,
    /// And no epoch is agreed until write-back has ended.
    DriveDiesWithoutEpochs,
    /// And recovery is paused once the loss has been repaired, so that only write-back can make the third copy.
    DriveDiesAndRecoveryPauses,
}

/// Three hosts. Node 0 is the gateway, and for a minute its large packets don't reach the others, so only its own
/// store has taken a write-back when it loses a drive. Later the other two are emptied.
/// Gives the slots that then can't be read.
fn lost_slots(seed: u64, fault: Fault) -> Vec<u64> {
    Cluster::simulate(seed, Layout { drives: 2, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(secs(30)).await;
        write_slots(&guest, SLOTS, 2).await;

        cluster.halt_agreement(fault == Fault::DriveDiesWithoutEpochs);
        for other in 1..3 {
            cluster.world.cut_large_messages(&cluster.machine(0), &cluster.machine(other));
        }
        cluster.sleep(secs(4)).await;
        if fault != Fault::None {
            cluster.machine(0).mounted("/drives/0").unwrap().die();
        }
        cluster.sleep(secs(60)).await;
        if fault == Fault::DriveDiesAndRecoveryPauses {
            administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        }
        cluster.world.heal();
        cluster.sleep(secs(30)).await;
        cluster.halt_agreement(false);
        drop(guest);
        cluster.until_healthy(RECOVERY).await;

        // So any two more nodes may be lost.
        for index in 1..3 {
            cluster.destroy(index);
            cluster.start(index);
        }
        cluster.confirm_voters().await;
        cluster.sleep(secs(60)).await;
        let (guest, mut lost) = (cluster.server(1).open("disk").await.unwrap(), Vec::new());
        for slot in 0..SLOTS {
            if guest.read(slot * SLOT, BLOCK).await.ok() != Some(block(2)) {
                lost.push(slot);
            }
        }
        lost
    })
}

fn expect_no_loss(fault: Fault) {
    for seed in 0..10 {
        assert_eq!(lost_slots(seed, fault), [0; 0], "seed {seed}: two losses after `ok` lost saved writes");
    }
}

#[test]
fn a_checkpoint_does_not_rest_on_a_copy_that_was_lost_before_it() {
    expect_no_loss(Fault::DriveDies);
}

#[test]
fn a_checkpoint_does_not_rest_on_a_lost_drive_while_no_epoch_can_be_agreed() {
    expect_no_loss(Fault::DriveDiesWithoutEpochs);
}

#[test]
fn write_back_itself_replaces_a_copy_that_is_known_to_be_lost() {
    expect_no_loss(Fault::DriveDiesAndRecoveryPauses);
}

#[test]
fn control_with_no_drive_lost() {
    expect_no_loss(Fault::None);
}
