//! A salvage that stores its roster and then fails is finished by an ordinary takeover.

use kelpie_node_api::{Control, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use crate::rig::*;

const DOOMED: [usize; 3] = [0, 2, 3];
const SPARED: [usize; 2] = [1, 4];
const SECRET: u64 = 0xa11ce;

/// A customer's disk is made and written, and the only three keepers of its name are destroyed.
async fn lose_a_name(cluster: &Cluster) {
    SPARED.iter().for_each(|&node| cluster.world.cut(&cluster.machine(0), &cluster.machine(node)));
    let create = DiskCommand::Create { size: SIZE };
    cluster.server(2).execute("alice", create).await.unwrap();
    cluster.machine(0).drive().set_latency(secs(1)..=secs(1));
    let guest = cluster.server(2).open("alice").await.unwrap();
    cluster.machine(0).kill();
    cluster.machine(0).drive().mend();
    cluster.world.heal();
    write_slots(&guest, 4, SECRET).await;
    DOOMED.iter().for_each(|&index| cluster.destroy(index));
    cluster.sleep(secs(10)).await;
}

/// Without a third host, the salvage can commit nothing until the others are reinstalled.
fn accept_loss_and_reinstall(seed: u64, has_third_host: bool) {
    Cluster::simulate(seed, Layout { racks: 3, ..Layout::of(5) }, async |cluster| {
        lose_a_name(&cluster).await;
        if has_third_host {
            cluster.start(cluster.add(cluster.size()));
        }
        let server = cluster.server(SPARED[0]);
        let outcome = server.administer(accept_loss(&cluster, &DOOMED)).await;
        assert_eq!(outcome, Some(Ok(())));
        DOOMED.iter().for_each(|&index| cluster.start(index));
        cluster.sleep(RECOVERY).await;

        let disks = server.call(async |node| node.disks().await).await.unwrap().unwrap();
        for number in 0..48 {
            let guest = create(&cluster, &format!("bob{number}"), SPARED[0]).await;
            assert_eq!(read_number(&guest, 0).await, 0, "wrong answer: a new disk has another's data");
        }
        let [recovered] = &disks[..] else { panic!("{disks:?}") };
        expect_slots(&open(&cluster, &recovered.name).await, 4, SECRET).await;
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn a_new_disk_is_blank_after_a_salvage_that_could_not_finish() {
    (1..=2).for_each(|seed| accept_loss_and_reinstall(seed, false));
}

#[test]
fn a_new_disk_is_blank_after_a_salvage_that_finished() {
    accept_loss_and_reinstall(1, true);
}
