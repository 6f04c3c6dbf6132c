//! Write-back counts a holder's answer only for as long as that holder has lost nothing.

use std::time::Duration;

use kelpie_node_api::{ClusterCommand, Control, DriveAction, Health};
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
    /// Under the running node, and the operator then has it serve again.
    DriveIsRolledBack,
}

/// Three hosts. Node 0 is the gateway, and for a minute its large packets don't reach the others, so only its own
/// store has taken a write-back when it loses a drive. Later the other two are emptied.
/// Gives the slots that then can't be read.
fn lost_slots(seed: u64, fault: Fault) -> Vec<u64> {
    Cluster::simulate(seed, Layout { drives: 2, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, 1).await;
        cluster.sleep(secs(30)).await;
        let drive = cluster.machine(0).mounted("/drives/0").unwrap();
        let backup = drive.copy();
        write_slots(&guest, SLOTS, 2).await;

        cluster.halt_agreement(fault == Fault::DriveDiesWithoutEpochs);
        for other in 1..3 {
            cluster.world.cut_large_messages(&cluster.machine(0), &cluster.machine(other));
        }
        cluster.sleep(secs(4)).await;
        if fault == Fault::DriveIsRolledBack {
            drive.restore(&backup);
            cluster.sleep(secs(5)).await;
            assert_eq!(cluster.change_drive(0, "/drives/0", DriveAction::Add).await, Some(Ok(())));
        } else if fault != Fault::None {
            drive.die();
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
fn a_checkpoint_does_not_rest_on_a_drive_that_was_rolled_back() {
    expect_no_loss(Fault::DriveIsRolledBack);
}

#[test]
fn control_with_no_drive_lost() {
    expect_no_loss(Fault::None);
}

/// Write-back has ended on a stale answer while no epoch could be agreed. So health can't be ok in that epoch, not
/// even when the next has been agreed and the holders' threads have yet to hear of it. Few seeds hit that instant.
#[test]
fn health_is_not_ok_between_the_report_of_a_loss_and_the_comparing() {
    for seed in 0..60 {
        let layout = Layout { drives: 2, thread_stall_max: Duration::from_millis(200), ..Layout::of(3) };
        Cluster::simulate(seed, layout, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            write_slots(&guest, SLOTS, 1).await;
            cluster.sleep(secs(30)).await;
            write_slots(&guest, SLOTS, 2).await;
            cluster.halt_agreement(true);
            for other in 1..3 {
                cluster.world.cut_large_messages(&cluster.machine(0), &cluster.machine(other));
            }
            cluster.sleep(secs(4)).await;
            cluster.machine(0).mounted("/drives/0").unwrap().die();
            cluster.sleep(secs(60)).await;
            cluster.world.heal();
            cluster.sleep(secs(30)).await;
            let before = cluster.server(1).status().await.unwrap().epoch;
            cluster.halt_agreement(false);
            let statuses = (0..400).map(async |nth| {
                cluster.sleep(nth * Duration::from_millis(1)).await;
                let status = cluster.server(1).status().await.unwrap();
                assert!(
                    status.health != Health::Ok || status.epoch > before,
                    "seed {seed}: ok with two copies"
                );
            });
            futures::future::join_all(statuses).await;
        });
    }
}

/// A node that lacks the epoch can leave others with work to do, by ending a write-back on a stale answer. It may do
/// so after they have reported, and have the epoch by the time that it is asked itself. A crash stands for that work.
#[test]
fn health_is_not_ok_on_reports_from_before_every_node_had_the_epoch() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
        cluster.sleep(secs(30)).await;
        cluster.machine(4).set_isolated(true);
        assert_eq!(
            cluster.server(1).administer(ClusterCommand::ScrubRate { rate: None }).await,
            Some(Ok(()))
        );
        cluster.sleep(Duration::from_millis(100)).await;
        let meanwhile = async {
            cluster.sleep(Duration::from_millis(20)).await;
            cluster.machine(2).kill();
            cluster.machine(4).set_isolated(false);
            cluster.world.cut(&cluster.machine(1), &cluster.machine(4));
            cluster.sleep(Duration::from_millis(700)).await;
            cluster.world.heal();
        };
        let server = cluster.server(1);
        let status = futures::join!(server.status(), meanwhile).0.unwrap();
        assert_ne!(status.health, Health::Ok, "ok on reports that were out of date");
    });
}

/// The first status of an epoch asks everybody twice, in the time that others have for asking once.
#[test]
fn a_slow_node_is_not_called_silent_for_want_of_time_to_ask_it_again() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        administer(&cluster, ClusterCommand::ScrubRate { rate: None }).await;
        cluster.sleep(secs(2)).await;
        cluster.machine(2).set_extra_latency(Duration::from_millis(450));
        let status = cluster.server(1).status().await.unwrap();
        assert!(status.nodes.iter().all(|node| node.reporting), "{:?}", status.problems);
        assert_eq!(status.health, Health::Degraded, "{:?}", status.problems);
    });
}

/// Whether a large write is staged when one holder takes 100 ms to answer. Another, which has answered, may restart
/// meanwhile, and so may have lost the write.
fn is_staged(seed: u64, restarts: bool) -> bool {
    Cluster::simulate(seed, Layout { drives: 1, ..Layout::of(3) }, async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 1).await;
        cluster.sleep(2 * QUIET).await;
        let slow = cluster.machine(2).mounted("/drives/0").unwrap();
        slow.freeze();
        let faults = async {
            cluster.sleep(Duration::from_millis(20)).await;
            if restarts {
                cluster.machine(1).kill();
                cluster.start(1);
            }
            cluster.sleep(Duration::from_millis(200)).await;
            slow.mend();
        };
        futures::join!(guest.write(0, block(2).repeat(64)), faults).0.unwrap();
        assert!(guest.read(0, 64 * BLOCK).await.unwrap() == block(2).repeat(64));
        cluster.server(0).call(async |node| node.metrics().await.staged_bytes).await.unwrap() > 0
    })
}

#[test]
fn a_write_goes_through_the_log_if_a_holder_restarts_while_it_is_staged() {
    assert!(
        (0..5).all(|seed| !is_staged(seed, true)),
        "a staged write rests on an answer from before a restart"
    );
}

#[test]
fn control_with_no_restart() {
    assert!((0..5).all(|seed| is_staged(seed, false)));
}
