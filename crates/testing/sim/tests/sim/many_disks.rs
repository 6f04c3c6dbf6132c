//! What grows with the number of disks.

use futures::future::join_all;
use kelpie_env::Bounds;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, DiskFilter, DiskSummary};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

#[test]
fn a_dead_host_is_removed_unforced_although_no_message_can_list_a_nodes_logs() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        for nth in 0..600 {
            execute(&cluster, &format!("d{nth}"), DiskCommand::Create { size: SIZE }).await;
        }
        cluster.destroy(4);
        cluster.sleep(secs(30)).await;
        cluster.world.set_bounds(Bounds { message_bytes: 64 << 10, ..Bounds::STANDARD });
        administer(&cluster, ClusterCommand::Remove { nodes: vec!["n4".into()], yes: false }).await;
    });
}

// Known issue: bug 1886.
#[test]
#[should_panic(expected = "listings at once outgrow the node's memory")]
fn listings_take_turns() {
    const CALLS_MAX: usize = 256;
    const DISKS_MAX: usize = 131_072;
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        cluster.machine(0).set_extra_latency(secs(1) / 50);
        let list = async |_| {
            let began = cluster.rt().now();
            cluster
                .server(0)
                .call(async |node| node.find_disks(&DiskFilter::default()).await)
                .await
                .unwrap()
                .unwrap();
            cluster.rt().now() - began
        };
        let alone = list(0).await;
        let at_once =
            join_all((0..CALLS_MAX).map(list)).await.into_iter().filter(|&it| it < 2 * alone).count();
        let bytes = at_once * DISKS_MAX * size_of::<DiskSummary>();
        assert!(
            bytes <= 512 << 20,
            "with the most disks, {at_once} listings at once outgrow the node's memory"
        );
    });
}
