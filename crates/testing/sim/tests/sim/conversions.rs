//! This release meets a cluster, or a folder, that is still of format 10. The older releases here only claim their formats.

use kelpie_membership::{Config, Release};
use kelpie_node_api::ClusterCommand;
use kelpie_sim::{Cluster, Layout};

use crate::resuming::{cut_power, status};
use crate::rig::*;

fn last_release(config: &mut Config) {
    config.release = Release { version: "0.3.0".into(), oldest_format: 10, newest_format: 11 };
}

fn this_release(config: &mut Config) {
    config.release = Release::this();
}

fn converting(config: &mut Config) {
    (config.release, config.convert) = (Release::this(), true);
}

async fn restart(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>, install: fn(&mut Config)) {
    for node in nodes {
        cluster.machine(node).kill();
        cluster.start_with(node, install);
    }
    cluster.sleep(secs(20)).await;
}

/// Runs the script on six hosts of the last release, and then wants this one on all, with the disk whole.
fn from_format_10(script: impl AsyncFnOnce(&Cluster) + 'static) {
    Cluster::simulate(0, Layout { newest_format: 10, ..Layout::of(6) }, async |cluster| {
        write_block(&create(&cluster, "disk", 1).await, 0, 7).await;
        restart(&cluster, 0..6, last_release).await;
        script(&cluster).await;
        cluster.until_healthy(RECOVERY).await;
        administer(&cluster, ClusterCommand::Upgrade).await;
        assert_eq!(status(&cluster, 0).await.format, Release::this().newest_format);
        assert_eq!(read_number(&open(&cluster, "disk").await, 0).await, 7);
    });
}

async fn expect_refusal(cluster: &Cluster, node: usize, install: fn(&mut Config), words: &str) {
    cluster.machine(node).kill();
    cluster.sleep(secs(1)).await;
    let written = || cluster.machine(node).drive().counters().bytes_written;
    let before = written();
    cluster.start_with(node, install);
    let process = cluster.machine(node).process().unwrap();
    cluster.sleep(secs(10)).await;
    let said = process.halt_reason().expect("it has started");
    assert!(said.contains(words) && said.contains("`kelpie cluster upgrade`"), "{said}");
    assert_eq!(written(), before, "the folder was changed");
}

#[test]
fn a_rolling_upgrade_from_format_10_strands_no_host() {
    from_format_10(async |cluster| {
        for install in [this_release, converting] {
            expect_refusal(cluster, 5, install, "runs this cluster on format 10").await;
        }
        cluster.machine(5).set_isolated(true);
        expect_refusal(cluster, 5, this_release, "--convert").await;
        cluster.machine(5).set_isolated(false);
        restart(cluster, [5], last_release).await;
        administer(cluster, ClusterCommand::Upgrade).await;
        for node in 0..6 {
            restart(cluster, [node], this_release).await;
        }
    });
}

#[test]
fn a_host_that_was_out_for_the_upgrade_is_converted_on_a_peers_word() {
    from_format_10(async |cluster| {
        cluster.machine(5).kill();
        cluster.sleep(cluster.layout.repair_after + secs(60)).await;
        administer(cluster, ClusterCommand::Upgrade).await;
        restart(cluster, 0..6, this_release).await;
    });
}

#[test]
fn a_host_that_is_left_on_the_last_release_follows_a_conversion() {
    from_format_10(async |cluster| {
        cluster.nodes().for_each(|node| cluster.machine(node).kill());
        restart(cluster, [0], converting).await;
        restart(cluster, 1..5, this_release).await;
        restart(cluster, [5], last_release).await;
        assert_eq!(status(cluster, 5).await.format, 11);
        restart(cluster, [5], this_release).await;
    });
}

#[test]
fn a_host_that_is_converted_on_a_false_word_never_serves_beside_format_10() {
    from_format_10(async |cluster| {
        cluster.machine(5).set_isolated(true);
        restart(cluster, [5], converting).await;
        let process = cluster.machine(5).process().unwrap();
        cluster.machine(5).set_isolated(false);
        cluster.sleep(secs(30)).await;
        assert!(process.halt_reason().is_some_and(|it| it.contains("uses format 10")), "it runs on");
        assert_eq!(status(cluster, 0).await.format, 10);
        restart(cluster, [5], last_release).await;
        // The converted host would find nothing to raise.
        assert_eq!(cluster.server(0).administer(ClusterCommand::Upgrade).await, Some(Ok(())));
        restart(cluster, 0..6, this_release).await;
    });
}

/// Bug 3223.
#[test]
fn a_host_that_is_gone_after_a_power_cut_which_began_the_upgrade_can_be_removed() {
    Cluster::simulate(0, Layout { newest_format: 11, ..Layout::of(6) }, async |cluster| {
        restart(&cluster, 0..6, last_release).await;
        let voters = cluster.until_healthy(RECOVERY).await.voters;
        let (early, gone): (Vec<_>, Vec<_>) =
            cluster.nodes().partition(|&node| voters.contains(&cluster.member(node).name));
        cut_power(&cluster);
        restart(&cluster, early.clone(), this_release).await;
        let nodes = vec![cluster.member(gone[0]).name.clone()];
        let outcome = cluster.server(early[0]).administer(ClusterCommand::Remove { nodes, yes: true }).await;
        assert_eq!(outcome, Some(Ok(())), "one removal isn't enough");
    });
}
