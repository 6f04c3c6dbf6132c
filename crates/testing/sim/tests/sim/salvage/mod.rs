//! `accept-loss` and its aftermath. Beyond two losses there may be errors, but no wrong data and no further loss.

mod early_returns;
mod full;
mod given_up;
mod holds;
mod last_copy;
mod late_writers;
mod listings;
pub(crate) mod lost_shards;
mod old_logs;
mod random_schedules;
mod rejoining;
mod returning_blocks;
mod stray_drives;
mod tail;
mod tools;
mod two_witnesses;
mod uncommitted;
mod unfinished;

use kelpie_node_api::{ClusterCommand, Control, Stakes};
use kelpie_sim::Cluster;

/// Which nodes get a record or a write-back is a matter of timing. `run` gives `None` if its seed hasn't led to the
/// case that it is for.
fn with_a_seed_that_fits<T>(run: impl FnMut(u64) -> Option<T>) -> T {
    (1..=20).find_map(run).expect("no seed leads to the case")
}

fn names(cluster: &Cluster, nodes: &[usize]) -> Vec<String> {
    nodes.iter().map(|&index| cluster.member(index).name.clone()).collect()
}

fn accept_loss(cluster: &Cluster, lost: &[usize]) -> ClusterCommand {
    ClusterCommand::AcceptLoss { lost: names(cluster, lost) }
}

async fn stakes(cluster: &Cluster, asked: usize, nodes: &[usize]) -> Stakes {
    let names = names(cluster, nodes);
    cluster.server(asked).call(async move |node| node.stakes(&names).await).await.unwrap().unwrap()
}

/// Cuts every link between `group` and the other nodes.
fn cut_off(cluster: &Cluster, group: &[usize]) {
    for other in cluster.nodes().filter(|other| !group.contains(other)) {
        group.iter().for_each(|&one| cluster.world.cut(&cluster.machine(one), &cluster.machine(other)));
    }
}
