//! Nodes that were removed or replaced, and that run again.

use kelpie_front::{CacheMode, ClusterCommand, DiskCommand, Health};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

/// To n0, n1 and n2 this is just like a power cut on the day of the backup.
#[test]
fn a_removed_host_beside_two_that_were_rolled_back_serves_nothing_stale() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", CacheMode::Writethrough, 0).await, 2, 1).await;
        cluster.sleep(2 * QUIET).await;
        let backups = [0, 1].map(|node| cluster.machine(node).drive().copy());
        cluster.machine(2).power_cut();
        administer(&cluster, ClusterCommand::Remove { nodes: vec!["n2".into()], yes: true }).await;
        (3..5).for_each(|host| cluster.start(cluster.add(host)));
        cluster.until_healthy(RECOVERY).await;
        write_slots(&open(&cluster, "disk").await, 2, 2).await;
        cluster.sleep(2 * QUIET).await;
        cluster.until_healthy(RECOVERY).await;

        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        (0..2).for_each(|node| cluster.machine(node).drive().restore(&backups[node]));
        (0..3).for_each(|node| cluster.start(node));
        cluster.sleep(secs(30)).await;
        for server in (0..3).map(|node| cluster.server(node)) {
            if let Ok(guest) = server.open("disk").await {
                expect_slots(&guest, 2, 2).await;
            }
            assert_eq!(server.status().await.unwrap().health, Health::Unavailable);
            assert!(server.is_confirmation_advised().await);
        }

        // The operator sees that n2 is listed and that two are missing, and starts those.
        (3..5).for_each(|node| cluster.start(node));
        cluster.sleep(secs(20)).await;
        assert!(cluster.member(2).exit_reason().is_some_and(|reason| reason.contains("removed")));
        cluster.confirm_voters().await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 2, 2).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn three_or_four_hosts_come_back_from_a_power_cut_on_the_operators_word() {
    for hosts in [3, 4] {
        Cluster::simulate(1, Layout::of(hosts), async |cluster| {
            write_slots(&create(&cluster, "disk", CacheMode::Writethrough, 0).await, 2, 1).await;
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.confirm_voters().await;
            expect_slots(&open(&cluster, "disk").await, 2, 1).await;
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

/// Of three hosts one is removed, and then the only voter is emptied. Gives that one, and the other.
async fn empty_the_sole_voter(cluster: &Cluster) -> (String, usize) {
    write_slots(&create(cluster, "disk", CacheMode::Writethrough, 0).await, 2, 1).await;
    cluster.destroy(2);
    administer(cluster, ClusterCommand::Remove { nodes: vec!["n2".into()], yes: true }).await;
    cluster.sleep(secs(5)).await;
    let voter = cluster.any_server().await.status().await.unwrap().voters.remove(0);
    let emptied = cluster.index_of(&voter);
    cluster.destroy(emptied);
    [emptied, cluster.add(3)].into_iter().for_each(|node| cluster.start(node));
    cluster.sleep(secs(20)).await;
    (voter, 1 - emptied)
}

#[test]
fn the_advice_on_an_emptied_sole_voter_works() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let (voter, intact) = empty_the_sole_voter(&cluster).await;
        let problems = cluster.server(intact).status().await.unwrap().problems.join("; ");
        assert!(
            problems.contains("cluster accept-loss") && !problems.contains("member remove"),
            "{problems}"
        );
        administer(&cluster, ClusterCommand::AcceptLoss { lost: vec![voter] }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 2, 1).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

// Known issue: bug 65.
#[test]
#[should_panic(expected = "two losses need more than `member remove`")]
fn one_removal_is_enough_for_an_emptied_sole_voter() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let (voter, intact) = empty_the_sole_voter(&cluster).await;
        let outcome =
            cluster.server(intact).administer(ClusterCommand::Remove { nodes: vec![voter], yes: true }).await;
        assert_eq!(outcome, Some(Ok(())), "two losses need more than `member remove`");
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 2, 1).await;
    });
}

// Known issue: bug 135.
#[test]
#[should_panic(expected = "three hosts wait for an operator after a power cut")]
fn three_hosts_come_back_from_a_power_cut_by_themselves() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", CacheMode::Writethrough, 0).await, 2, 1).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(60)).await;
        let waits = cluster.server(0).is_confirmation_advised().await;
        assert!(!waits, "three hosts wait for an operator after a power cut");
        expect_slots(&open(&cluster, "disk").await, 2, 1).await;
    });
}

/// n5 freezes under a VM. A new host takes its name, and with it the reservation, and the VM is started there. Then
/// the old n5 wakes, and its VM writes.
fn wake_beside_successor(seed: u64, is_removed_first: bool) {
    Cluster::simulate(seed, Layout::of(6), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE, cache: CacheMode::Writethrough }).await;
        let export = reserve_at(&cluster, "disk", 5).await;
        let old_vm = cluster.server(5).open(&export).await.unwrap();
        write_block(&old_vm, 0, 1).await;
        let frozen = cluster.machine(5).process().unwrap();
        frozen.pause();
        cluster.sleep(secs(10)).await;
        if is_removed_first {
            let removal = ClusterCommand::Remove { nodes: vec!["n5".into()], yes: true };
            assert_eq!(cluster.server(0).administer(removal).await, Some(Ok(())));
        }
        let successor = cluster.add_named("n5".into(), 6);
        cluster.start(successor);
        cluster.sleep(secs(10)).await;
        let new_vm = cluster.server(successor).open(&export).await.unwrap();
        write_block(&new_vm, 0, 2).await;
        if seed.is_multiple_of(2) {
            drop(new_vm);
        }

        // The news is slow to reach it.
        cluster.halt_agreement(true);
        frozen.resume();
        let mut is_acknowledged = old_vm.write(0, block(3)).await.is_ok();
        drop(old_vm);
        if let Some(server) = cluster.try_server(5)
            && let Ok(reconnected) = server.open(&export).await
        {
            is_acknowledged |= reconnected.write(0, block(3)).await.is_ok();
        }
        cluster.halt_agreement(false);
        cluster.sleep(secs(60)).await;
        assert!(!is_acknowledged, "seed {seed}: a former node wrote to its successor's disk");
        assert!(cluster.member(5).exit_reason().is_some());
    });
}

#[test]
fn a_replaced_node_that_wakes_writes_nothing_to_its_successors_disk() {
    (0..4).for_each(|seed| wake_beside_successor(seed, false));
}

#[test]
fn a_removed_node_that_wakes_writes_nothing_to_the_disk_of_one_that_took_its_name() {
    (0..4).for_each(|seed| wake_beside_successor(seed, true));
}

/// After a power cut n2 is gone for good, and n1 runs with an empty folder. Gives what n0 says is wrong.
async fn empty_one_host_and_lose_another(cluster: &Cluster) -> Vec<String> {
    write_slots(&create(cluster, "disk", CacheMode::Writethrough, 0).await, 2, 1).await;
    cluster.sleep(QUIET).await;
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    cluster.destroy(1);
    cluster.nodes().filter(|&node| node != 2).for_each(|node| cluster.start(node));
    cluster.sleep(secs(30)).await;
    assert_eq!(cluster.member(1).exit_reason(), None);
    cluster.server(0).status().await.unwrap().problems
}

#[test]
fn removing_only_the_dead_host_is_enough_beside_an_emptied_one() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        empty_one_host_and_lose_another(&cluster).await;
        let remove = ClusterCommand::Remove { nodes: vec!["n2".into()], yes: false };
        assert_eq!(cluster.server(0).administer(remove).await, Some(Ok(())));
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 2, 1).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

// Known issue: bug 140.
#[test]
#[should_panic(expected = "status advises removing a node that runs")]
fn status_advises_removing_only_the_dead_host_beside_an_emptied_one() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let problems = empty_one_host_and_lose_another(&cluster).await;
        let says = |words| problems.iter().any(|problem| problem.contains(words));
        assert!(
            !says("`kelpie member remove n1 n2`"),
            "status advises removing a node that runs: {problems:?}"
        );
        assert!(says("`kelpie member remove n2`") && !says("not answering: n1"), "{problems:?}");
    });
}
