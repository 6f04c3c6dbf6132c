//! Random schedules on drives that are full. The swarm's drives seldom stay so for long enough.

mod evacuations;
mod pieces;
mod rollbacks;
mod vm_writes;

use std::time::Duration;

use kelpie_sim::Cluster;
use kelpie_sim_env::Drive;

fn fill(drive: &Drive, room: u64) {
    drive.set_capacity(drive.used_space() + room);
}

async fn sleep_up_to(cluster: &Cluster, limit: Duration) {
    cluster.sleep(cluster.random().duration(&(Duration::ZERO..=limit))).await;
}

async fn restart(cluster: &Cluster, node: usize) {
    cluster.machine(node).kill();
    cluster.start(node);
    while cluster.try_server(node).is_none() {
        cluster.sleep(Duration::from_millis(100)).await;
    }
}
