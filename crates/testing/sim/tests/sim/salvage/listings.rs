//! `disk list` agrees with a disk whose log has lost a change that the catalog kept.

use kelpie_node_api::{Control, DiskCommand, DiskDetails, DiskSummary};
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use super::lost_shards::keepers_of_shard;
use crate::rig::*;

async fn listed(cluster: &Cluster, disk: &str) -> DiskSummary {
    let disks = cluster.any_server().await.call(async |node| node.disks().await).await.unwrap().unwrap();
    disks.into_iter().find(|it| it.name == disk).unwrap()
}

/// `change` reaches the catalog and three of the disk's keepers, which are lost. It is given one of those.
/// Gives what `disk list` and `disk show` say long after.
async fn lose_a_change(
    cluster: &Cluster,
    change: impl AsyncFnOnce(&str, usize),
) -> (DiskSummary, DiskDetails) {
    let mut names = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l"].into_iter();
    let (disk, keepers) = loop {
        let disk = names.next().expect("some disk shares few keepers with its shard");
        execute(cluster, disk, DiskCommand::Create { size: SIZE }).await;
        let of_shard =
            keepers_of_shard(cluster, listed(cluster, disk).await.id % kelpie_catalog::SHARDS).await;
        let keepers = locate(cluster, disk).await.0;
        if keepers.iter().filter(|it| of_shard.contains(it)).count() <= 2 {
            break (disk, keepers);
        }
    };
    let (lost, spared) = keepers.split_at(3);
    cluster.halt_agreement(true);
    spared.iter().for_each(|&node| cluster.machine(node).kill());
    change(disk, lost[0]).await;
    lost.iter().for_each(|&node| cluster.machine(node).power_cut());
    cluster.halt_agreement(false);
    cluster.nodes().filter(|node| !lost.contains(node)).for_each(|node| cluster.start(node));
    cluster.sleep(secs(20)).await;
    administer(cluster, accept_loss(cluster, lost)).await;
    cluster.sleep(RECOVERY).await;
    let shown = cluster.any_server().await.call(async |node| node.disk(disk).await).await.unwrap().unwrap();
    (listed(cluster, disk).await, shown)
}

#[test]
fn an_attach_that_a_disks_log_has_lost_is_not_listed() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        let attach = async |disk: &str, node| drop(reserve_at(&cluster, disk, node).await);
        let (listed, shown) = lose_a_change(&cluster, attach).await;
        assert_eq!(shown.reservation, None, "the attach has survived");
        assert!(listed.reserved_at.is_empty(), "the list keeps a lost reservation");
    });
}

#[test]
fn a_resize_that_a_disks_log_has_lost_is_not_listed() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        let resize =
            async |disk: &str, _| execute(&cluster, disk, DiskCommand::Resize { size: 2 * SIZE }).await;
        let (listed, shown) = lose_a_change(&cluster, resize).await;
        assert_eq!(shown.size, SIZE, "the resize has survived");
        assert_eq!(listed.size, SIZE, "the list keeps a lost size");
    });
}
