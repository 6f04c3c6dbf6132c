//! What grows with the number of disks.

use kelpie_env::Bounds;
use kelpie_node_api::{ClusterCommand, DiskCommand};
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
