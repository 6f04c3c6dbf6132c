//! A node that isn't a home may drop its copy only once the three homes have it.

use kelpie_node_api::{CheckOptions, ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const SLOTS: u64 = 400;
const BLOCKS: usize = 7;
const LEAVING: usize = 3;
const LOST: [usize; 2] = [4, 5];

/// One node is being drained when two others are lost, so it has the last copy of some objects.
/// Gives the number of objects that have no copy in the end.
fn lost_after(seed: u64, drive_hangs: bool) -> u64 {
    Cluster::simulate(seed, Layout { drives: 2, ..Layout::of(6) }, async |cluster| {
        let create = DiskCommand::Create { size: SLOTS * SLOT };
        execute(&cluster, "disk", create).await;
        let guest = cluster.server(0).open("disk").await.unwrap();
        for slot in 0..SLOTS {
            guest.write(slot * SLOT, block(1).repeat(BLOCKS)).await.unwrap();
        }
        drop(guest);
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;

        // This only makes a few MiB take as long as a real host's data would.
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(128 << 10) }).await;
        let node = cluster.member(LEAVING).name.clone();
        administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
        LOST.into_iter().for_each(|index| cluster.destroy(index));
        // Without `--yes`: Kelpie itself finds that nothing is at stake.
        let nodes = LOST.map(|index| cluster.member(index).name.clone()).to_vec();
        administer(&cluster, ClusterCommand::Remove { nodes, yes: false }).await;
        cluster.sleep(secs(3)).await;
        if drive_hangs {
            // It loses nothing, and is back long before it would be given up.
            let drive = cluster.machine(LEAVING).mounted("/drives/1").unwrap();
            drive.freeze();
            cluster.sleep(secs(10)).await;
            drive.mend();
        }
        cluster.sleep(secs(600)).await;

        let server = cluster.server(0);
        let report = server.call(async |node| node.check_disk("disk", CheckOptions::PLAIN).await).await;
        let report = report.unwrap().unwrap();
        report.lost
    })
}

#[test]
fn a_drive_that_hangs_for_a_moment_does_not_make_a_node_drop_last_copies() {
    let lost: Vec<_> = (0..10).map(|seed| lost_after(seed, true)).collect();
    assert_eq!(lost, [0; 10], "saved writes are lost, though only two nodes were");
}

#[test]
fn control_with_no_drive_hanging() {
    let lost: Vec<_> = (0..10).map(|seed| lost_after(seed, false)).collect();
    assert_eq!(lost, [0; 10]);
}
