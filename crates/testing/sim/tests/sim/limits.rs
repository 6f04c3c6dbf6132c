//! A disk's limits, across its attachments.

use std::time::Duration;

use kelpie_node_api::{DiskCommand, Limits};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const IOPS: u64 = 10;
const BURST: Duration = secs(30);
/// Long enough for an attachment to end.
const ABSENCE: Duration = secs(5);

async fn create_limited(cluster: &Cluster) {
    drop(create(cluster, "disk", 0).await);
    let limits = Limits { iops: Some(IOPS), bytes_per_second: None, burst_seconds: BURST.as_secs() as u32 };
    execute(cluster, "disk", DiskCommand::SetLimits { limits }).await;
    cluster.sleep(BURST).await;
}

/// Connects, makes as many requests as a whole burst allows, and leaves. Says how long they took.
async fn spend_burst(cluster: &Cluster, gateway: usize) -> Duration {
    let guest = cluster.server(gateway).open("disk").await.unwrap();
    let began = cluster.rt().now();
    for _ in 0..IOPS * BURST.as_secs() {
        guest.read(0, BLOCK).await.unwrap();
    }
    cluster.rt().now() - began
}

fn come_back_through(gateway: usize) {
    Cluster::simulate(1, Layout::of(5), async move |cluster| {
        create_limited(&cluster).await;
        assert!(spend_burst(&cluster, 0).await < secs(3));
        cluster.sleep(ABSENCE).await;
        let took = spend_burst(&cluster, gateway).await;
        assert!(took > BURST - 2 * ABSENCE, "the burst was refilled: it took {took:?}");
        cluster.sleep(BURST).await;
        assert!(spend_burst(&cluster, gateway).await < secs(3), "time away wasn't saved up");
    });
}

#[test]
fn reconnecting_does_not_refill_the_burst() {
    come_back_through(0);
}

// Known issue: bug 533.
#[test]
#[should_panic(expected = "the burst was refilled")]
fn moving_to_another_gateway_does_not_refill_the_burst() {
    come_back_through(1);
}
