//! A limit of `20`, where `20M` was meant, holds no longer than it is set.

use kelpie_node_api::{ClusterCommand, Control, Health};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

/// How many minutes after the limit is lifted health is ok, up to 10.
fn minutes_to_recover(rate: u64) -> u64 {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        fill_mebibytes(&cluster, &guest, 200, 1).await;
        drop(guest);
        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(4 << 20) }).await;
        cluster.destroy(4);
        cluster.start(4);
        cluster.sleep(secs(5)).await;

        administer(&cluster, ClusterCommand::RecoveryRate { rate: Some(rate) }).await;
        cluster.sleep(secs(10)).await;
        administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
        let mut minutes = 0;
        while minutes < 10 && cluster.server(0).status().await.unwrap().health != Health::Ok {
            cluster.sleep(secs(60)).await;
            minutes += 1;
        }
        minutes
    })
}

#[test]
fn lifting_a_low_limit_lets_recovery_go_on() {
    assert!(minutes_to_recover(20) <= 2, "recovery stays stopped after `recovery resume`");
}

#[test]
fn control_with_the_limit_that_was_meant() {
    assert!(minutes_to_recover(20 << 20) <= 2);
}

#[test]
fn lifting_a_low_limit_lets_scrubbing_go_on() {
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        let scrubbed =
            async || cluster.server(0).call(async |node| node.metrics().await.scrubbed_bytes).await.unwrap();
        administer(&cluster, ClusterCommand::ScrubRate { rate: Some(20) }).await;
        fill_mebibytes(&cluster, &create(&cluster, "disk", 0).await, 16, 1).await;
        cluster.sleep(secs(60)).await;
        let before = scrubbed().await;
        administer(&cluster, ClusterCommand::ScrubRate { rate: None }).await;
        cluster.sleep(secs(60)).await;
        assert!(scrubbed().await - before >= 16 << 20, "scrubbing stays stopped after `scrub resume`");
    });
}
