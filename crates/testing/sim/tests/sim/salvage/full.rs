//! The checkpoint before a leap needs room, which a cluster that has just lost three hosts may not have.

use kelpie_node_api::DiskCommand;
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use crate::rig::*;

const WIDE: u64 = 512;

/// Gives what the tail's first block reads as, before any room is made. The command comes before that too.
fn salvage(is_full: bool, meanwhile: Option<DiskCommand>) -> Option<Vec<u8>> {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        cluster.sleep(4 * QUIET).await;
        let (keepers, holders) = locate(&cluster, "disk").await;
        let (mut spared, mut lost): (Vec<_>, Vec<_>) = keepers.iter().partition(|it| holders.contains(it));
        lost.push(spared.remove(0));
        let guest = cluster.server(lost[0]).open("disk").await.unwrap();
        // Until a checkpoint, the survivors may lack the ATTACH record, and a salvage stops at a hole.
        cluster.sleep(QUIET).await;
        lost[1..].iter().for_each(|&node| cluster.machine(node).kill());
        for index in 1..=WIDE {
            write_block(&guest, index * BLOCK as u64, 2).await;
        }
        lost.iter().for_each(|&index| cluster.destroy(index));
        cluster.start(cluster.add(cluster.size()));
        cluster.sleep(secs(10)).await;
        let drive = cluster.machine(spared[0]).drive();
        if is_full {
            drive.set_capacity(drive.used_space());
        }
        let server = cluster.server(spared[1]);
        let outcome = cluster.rt().timeout(RECOVERY, server.administer(accept_loss(&cluster, &lost))).await;
        assert_eq!(outcome.ok(), Some(Some(Ok(()))), "accept-loss waited for room");
        cluster.sleep(secs(10)).await;
        let problems = server.status().await.unwrap().problems.join("\n");
        assert_eq!(problems.contains(&format!("out of space: n{}", spared[0])), is_full, "{problems}");
        let early = async { server.open("disk").await.ok()?.read(BLOCK as u64, BLOCK).await.ok() }.await;
        if let Some(command) = meanwhile.clone() {
            execute(&cluster, "disk", command).await;
        }
        if matches!(meanwhile, Some(DiskCommand::Delete { .. })) {
            drive.set_capacity(1 << 40);
            cluster.until_empty(2 * RECOVERY).await;
            return early;
        }

        drive.set_capacity(1 << 40);
        cluster.until_healthy(RECOVERY).await;
        let guest = open(&cluster, "disk").await;
        assert_eq!(read_number(&guest, 0).await, 1);
        for index in 1..=WIDE {
            assert_eq!(read_number(&guest, index * BLOCK as u64).await, 2);
        }
        write_block(&guest, 0, 3).await;
        drop(guest);
        expect_three_copies(&cluster, "disk").await;
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(2 * RECOVERY).await;
        early
    })
}

#[test]
fn a_disk_that_is_salvaged_with_room_for_its_tail_can_be_read() {
    assert!(salvage(false, None) == Some(block(2)));
}

#[test]
fn a_salvage_with_no_room_for_its_tail_finishes_once_there_is_some() {
    assert!(salvage(true, None).is_none_or(|early| early == block(2)));
}

#[test]
fn a_disk_that_is_salvaged_with_no_room_for_its_tail_can_be_read() {
    assert!(salvage(true, None).is_some(), "a salvaged disk is out of service for want of room");
}

#[test]
fn a_disk_that_is_salvaged_with_no_room_for_its_tail_can_be_resized_or_deleted() {
    for command in [DiskCommand::Resize { size: 2 * SIZE }, DiskCommand::Delete { with_snapshots: false }] {
        assert!(salvage(true, Some(command)) == Some(block(2)));
    }
}
