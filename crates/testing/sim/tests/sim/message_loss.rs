//! A network that never stops losing, repeating, resetting and delaying a few of its messages.

use kelpie_node_api::{Control, DiskCommand, Health};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Conditions;

use crate::rig::*;

const ONE_PERCENT: f64 = 0.01;

/// Health needs a report from every node, so one try at each would hardly ever be enough.
async fn expect_ok_nearly_every_time(cluster: &Cluster) {
    let epoch = cluster.until_healthy(RECOVERY).await.epoch;
    cluster.world.set_conditions(Conditions::faulty(ONE_PERCENT));
    let mut complaints = Vec::new();
    for _ in 0..50 {
        let status = cluster.any_server().await.status().await.unwrap();
        assert_eq!(status.epoch, epoch, "a node was marked down");
        complaints.extend((status.health != Health::Ok).then_some(status.problems));
    }
    assert!(complaints.len() <= 2, "{complaints:?}");
}

#[test]
fn a_large_cluster_reports_ok_nearly_every_time() {
    Cluster::simulate(1, Layout::of(100), async |cluster| {
        // The founder gives up the catalog's shards within two seconds of the first `ok`.
        cluster.sleep(QUIET).await;
        expect_ok_nearly_every_time(&cluster).await;
    });
}

// Known issue: bug 3870. About three seeds in eight show it, and which ones depends on their schedules.
#[test]
#[should_panic(expected = "shards have no owner")]
fn a_large_cluster_that_has_just_formed_reports_ok_nearly_every_time() {
    for seed in 0..16 {
        Cluster::simulate(seed, Layout::of(100), async |cluster| expect_ok_nearly_every_time(&cluster).await);
    }
}

// Known issue: bug 3870.
#[test]
#[should_panic(expected = "shards have no owner")]
fn a_new_cluster_that_loses_no_message_stays_ok() {
    Cluster::simulate(0, Layout::of(12), async |cluster| {
        for _ in 0..100 {
            let status = cluster.any_server().await.status().await.unwrap();
            assert_eq!(status.health, Health::Ok, "{:?}", status.problems);
            cluster.sleep(secs(1) / 20).await;
        }
    });
}

#[test]
fn repair_finishes_and_every_check_passes() {
    for seed in 0..4 {
        Cluster::simulate(seed, Layout { repair_after: secs(5), ..Layout::of(12) }, async |cluster| {
            cluster.world.set_conditions(Conditions::faulty(ONE_PERCENT));
            write_slots(&create(&cluster, "disk", 0).await, 200, 1).await;
            cluster.sleep(QUIET).await;
            cluster.destroy(11);
            cluster.sleep(secs(10)).await;
            cluster.until_healthy(RECOVERY).await;
            for _ in 0..3 {
                expect_three_copies(&cluster, "disk").await;
                let disks = cluster.any_server().await.call(async |node| node.disks().await).await;
                assert_eq!(disks.unwrap().unwrap().len(), 1);
            }
            expect_slots(&open(&cluster, "disk").await, 200, 1).await;
        });
    }
}

/// On three hosts one lost message fails a try at a creation, and the next try has another id.
#[test]
fn failed_tries_at_creating_disks_do_not_keep_health_from_being_ok() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        cluster.world.set_conditions(Conditions::faulty(ONE_PERCENT));
        let mut complaints = 0;
        for nth in 0..600 {
            let create = DiskCommand::Create { size: SIZE };
            execute(&cluster, &format!("disk{nth}"), create).await;
            cluster.sleep(secs(1) / 2).await;
            // A status would give the seats more time.
            let ask =
                async |node| cluster.server(node).call(async |node| node.metrics().await).await.unwrap();
            let metrics = futures::future::join_all(cluster.nodes().map(ask)).await;
            complaints += u32::from(metrics.iter().any(|it| it.logs_unsettled > 0));
        }
        assert!(complaints < 150, "seats were waiting after {complaints} creations of 600");
    });
}
