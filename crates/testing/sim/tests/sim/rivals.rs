//! Two histories of one cluster meet, each with enough hosts to serve.

mod eraless;
mod given_up;
mod margins;
mod minorities;

use kelpie_node_api::{ClusterCommand, DiskCommand, Error, Health};
use kelpie_sim::{Cluster, Layout};

use crate::resuming::{cut_power, open_in_time, resume, resume_without_margin, start, status};
use crate::rig::*;

fn names(cluster: &Cluster, nodes: &[usize]) -> Vec<String> {
    nodes.iter().map(|&node| cluster.member(node).name.clone()).collect()
}

async fn read(cluster: &Cluster, via: usize) -> Option<u64> {
    Some(read_number(&open_in_time(cluster, "disk", via).await?, 0).await)
}

fn all_but(cluster: &Cluster, nodes: &[usize]) -> Vec<usize> {
    cluster.nodes().filter(|node| !nodes.contains(node)).collect()
}

async fn voters(cluster: &Cluster) -> Vec<usize> {
    status(cluster, 0).await.voters.iter().map(|name| cluster.index_of(name)).collect()
}

fn cut_off(cluster: &Cluster, side: &[usize]) {
    for other in all_but(cluster, side) {
        side.iter().for_each(|&one| cluster.world.cut(&cluster.machine(one), &cluster.machine(other)));
    }
}

/// Saves 1 on a disk whose log all of `keepers` keep. Gives its export at the first of them, which needs no catalog.
async fn save_on(cluster: &Cluster, keepers: &[usize]) -> String {
    loop {
        execute(cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let found = locate(cluster, "disk").await.0;
        if keepers.iter().all(|node| found.contains(node)) {
            break;
        }
        execute(cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
    }
    let export = reserve_at(cluster, "disk", keepers[0]).await;
    write_block(&cluster.server(keepers[0]).open(&export).await.unwrap(), 0, 1).await;
    cluster.sleep(2 * QUIET).await;
    export
}

async fn rejoin(cluster: &Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.machine(node).kill();
        cluster.prepare_to_rejoin(node).await;
        cluster.start(node);
    }
}

async fn expect_superseded(cluster: &Cluster, ghosts: &[usize]) {
    assert_eq!(read(cluster, ghosts[0]).await, None, "wrong answer: ghosts serve the disk");
    for &ghost in ghosts {
        let status = status(cluster, ghost).await;
        let says_why = status.problems.iter().any(|it| it.contains("supersedes its own"));
        assert!(status.health == Health::Unavailable && says_why, "{:?}", status.problems);
    }
}

/// Saves 1 on five hosts. n3 and n4 then stay off, n5 to n7 join, n2 stops, and 2 is saved. Then the power fails, and
/// the `rolled_back` go back to the first time.
async fn move_on(cluster: &Cluster, removed: &[usize], rolled_back: &[usize]) {
    write_block(&create(cluster, "disk", 0).await, 0, 1).await;
    cluster.sleep(2 * QUIET).await;
    let before = Vec::from_iter(cluster.nodes().map(|node| cluster.machine(node).drive().copy()));
    (3..5).for_each(|node| cluster.machine(node).power_cut());
    (5..8).for_each(|host| cluster.start(cluster.add(host)));
    cluster.sleep(secs(30)).await;
    cluster.until_healthy(RECOVERY).await;
    cluster.machine(2).power_cut();
    cluster.sleep(secs(30)).await;
    if !removed.is_empty() {
        administer(cluster, ClusterCommand::Remove { nodes: names(cluster, removed), yes: true }).await;
    }
    cluster.until_healthy(RECOVERY).await;
    write_block(&cluster.server(0).open("disk").await.unwrap(), 0, 2).await;
    cluster.sleep(2 * QUIET).await;
    cut_power(cluster);
    rolled_back.iter().for_each(|&node| cluster.machine(node).drive().restore(&before[node]));
}

fn five_hosts() -> Layout {
    Layout { repair_after: secs(10), ..Layout::of(5) }
}

/// Bug 1722.
#[test]
fn one_host_that_was_rolled_back_long_ago_does_not_resume_with_two_that_slept() {
    for trust_drives in [false, true] {
        Cluster::simulate(0, Layout { trust_drives, ..five_hosts() }, async |cluster| {
            move_on(&cluster, &[], &[2]).await;
            start(&cluster, &[2, 3, 4]).await;
            assert_eq!(resume(&cluster, 3).await, Ok(()));
            assert_eq!(read(&cluster, 3).await, None, "wrong answer: the disk is served");
            start(&cluster, &[0, 1, 5, 6, 7]).await;
            assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), 8);
            assert_eq!(read(&cluster, 3).await, Some(2));
        });
    }
}

/// Bug 1722. The real hosts come at any moment of the ghosts' resume.
#[test]
fn the_real_cluster_takes_nothing_from_hosts_that_resumed_on_a_false_word() {
    for delay in 0..12 {
        Cluster::simulate(0, five_hosts(), async |cluster| {
            move_on(&cluster, &[], &[2]).await;
            start(&cluster, &[2, 3, 4]).await;
            assert_eq!(resume_without_margin(&cluster, 3).await, Ok(()));
            cluster.halt_agreement(delay == 0);
            let patience = if delay == 0 { secs(20) } else { delay * secs(1) / 2 };
            drop(cluster.rt().timeout(patience, open_in_time(&cluster, "disk", 3)).await);
            start(&cluster, &[0, 1, 5, 6, 7]).await;
            cluster.halt_agreement(false);
            cluster.sleep(secs(30)).await;
            assert_eq!(read(&cluster, 0).await, Some(2), "wrong answer, with a delay of {delay}");
            assert_ne!(read(&cluster, 3).await, Some(1), "wrong answer, with a delay of {delay}");
        });
    }
}

/// Bug 2236. Two rollbacks defeat the margin. The four have begun a branch, and no era, when the real hosts come.
#[test]
fn ghosts_that_have_begun_no_era_replace_none_of_the_real_clusters_logs() {
    for seed in 0..4 {
        Cluster::simulate(seed, five_hosts(), async |cluster| {
            move_on(&cluster, &[], &[1, 2]).await;
            start(&cluster, &[1, 2, 3, 4]).await;
            assert_eq!(resume(&cluster, 3).await, Ok(()));
            cluster.halt_agreement(true);
            assert_eq!(read(&cluster, 3).await, Some(1));
            cluster.sleep(2 * QUIET).await;
            // Or the four would still begin an era, which keeps the two sides apart.
            cluster.machine(4).kill();
            cluster.halt_agreement(false);
            start(&cluster, &[0, 5, 6, 7]).await;
            start(&cluster, &[4]).await;
            cluster.sleep(secs(30)).await;
            let found = read(&cluster, 0).await;
            assert_ne!(found, Some(1), "wrong answer: the real cluster has taken the ghosts' log");
            if found.is_none() {
                let advice = status(&cluster, 0).await.problems.join("\n");
                assert!(advice.contains("name the side that has no restored host"), "{advice}");
                let nodes = names(&cluster, &[0, 5, 6, 7]);
                administer(&cluster, ClusterCommand::KeepHistory { nodes }).await;
            }
            assert_eq!(
                read(&cluster, 0).await,
                Some(2),
                "seed {seed}: {:?}",
                status(&cluster, 0).await.problems
            );
        });
    }
}

async fn raise_ghosts_and_meet_them(cluster: &Cluster) {
    move_on(cluster, &[2, 3, 4], &[0, 1, 2]).await;
    start(cluster, &[0, 1, 2, 3, 4]).await;
    cluster.until_healthy(RECOVERY).await;
    start(cluster, &[5, 6]).await;
    cluster.sleep(secs(30)).await;
    assert_eq!(status(cluster, 0).await.health, Health::Ok, "two strays stop a cluster");
    start(cluster, &[7]).await;
    cluster.sleep(secs(15)).await;
}

/// Bug 1726.
#[test]
fn ghosts_stop_for_good_once_three_real_hosts_answer() {
    Cluster::simulate(0, five_hosts(), async |cluster| {
        raise_ghosts_and_meet_them(&cluster).await;
        expect_superseded(&cluster, &[3, 0, 1, 2, 4]).await;
        assert_ne!(status(&cluster, 5).await.health, Health::Ok);

        cut_power(&cluster);
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        expect_superseded(&cluster, &[0, 1, 2, 3, 4]).await;

        cut_power(&cluster);
        (0..2).for_each(|node| cluster.destroy(node));
        start(&cluster, &[0, 1, 5, 6, 7]).await;
        assert_eq!(cluster.server(5).administer(ClusterCommand::ConfirmVoter).await, Some(Ok(())));
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read(&cluster, 5).await, Some(2));
    });
}

/// The same bits are those of a cluster that was restored on purpose, and of three hosts that had joined since.
#[test]
fn an_operator_can_keep_a_superseded_history_once_the_other_is_stopped() {
    Cluster::simulate(0, five_hosts(), async |cluster| {
        raise_ghosts_and_meet_them(&cluster).await;
        let confirm = async || cluster.server(3).administer(ClusterCommand::ConfirmHistory).await.unwrap();
        assert!(matches!(confirm().await, Err(Error::Refused(_))));
        (5..8).for_each(|node| cluster.machine(node).power_cut());
        assert_eq!(confirm().await, Ok(()));
        for _ in 0..2 {
            cluster.until_healthy(RECOVERY).await;
            assert_eq!(read(&cluster, 0).await, Some(1));
            cut_power(&cluster);
            start(&cluster, &[0, 1, 2, 3, 4]).await;
        }
    });
}

/// Bug 2233. The real hosts never call n3, which they have removed.
#[test]
fn a_ghost_that_was_restarted_is_not_confirmed_while_the_real_hosts_run() {
    Cluster::simulate(0, five_hosts(), async |cluster| {
        raise_ghosts_and_meet_them(&cluster).await;
        (0..5).for_each(|node| cluster.machine(node).power_cut());
        cut_off(&cluster, &[3]);
        start(&cluster, &[3]).await;
        cluster.sleep(secs(20)).await;
        cluster.world.heal();
        let outcome = cluster.server(3).administer(ClusterCommand::ConfirmHistory).await.unwrap();
        assert!(matches!(outcome, Err(Error::Refused(_))), "a ghost is revived: {outcome:?}");
        expect_superseded(&cluster, &[3]).await;
    });
}

// Known issue: bug 1726.
#[test]
#[should_panic(expected = "a drill has stopped the real cluster")]
fn a_drill_with_three_hosts_of_its_own_does_not_stop_the_real_cluster() {
    Cluster::simulate(0, five_hosts(), async |cluster| {
        // Here all that follows the backup is the drill, and the five go back to the folders that they really have.
        move_on(&cluster, &[2, 3, 4], &[0, 1, 2, 3, 4]).await;
        start(&cluster, &[0, 1, 2, 3, 4]).await;
        cluster.until_healthy(RECOVERY).await;
        start(&cluster, &[5, 6, 7]).await;
        cluster.sleep(secs(15)).await;
        let found = read(&cluster, 0).await;
        (5..8).for_each(|node| cluster.machine(node).power_cut());
        administer(&cluster, ClusterCommand::ConfirmHistory).await;
        assert_eq!(read(&cluster, 0).await, Some(1));
        assert_eq!(found, Some(1), "a drill has stopped the real cluster");
    });
}

/// Bug 2115. Three of the voters that n4 knows are silent, and might have begun an era.
#[test]
fn the_status_leads_a_voter_that_declines_the_newest_epoch_out_of_its_wait() {
    Cluster::simulate(0, five_hosts(), async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        let before = cluster.machine(4).drive().copy();
        (2..4).for_each(|node| cluster.destroy(node));
        cluster.sleep(secs(30)).await;
        cluster.until_healthy(RECOVERY).await;
        write_block(&cluster.server(0).open("disk").await.unwrap(), 0, 2).await;
        cluster.machine(4).power_cut();
        cluster.machine(4).drive().restore(&before);
        cluster.destroy(1);
        start(&cluster, &[0, 1, 4]).await;
        cluster.sleep(secs(20)).await;

        for (node, advice) in
            [(0, "here with `kelpie cluster confirm-history`"), (4, "confirm-history` there")]
        {
            let problems = status(&cluster, node).await.problems;
            assert!(problems.iter().any(|it| it.contains(advice)), "no way out: {problems:?}");
        }
        assert_eq!(cluster.server(0).administer(ClusterCommand::ConfirmHistory).await, Some(Ok(())));
        cluster.sleep(secs(20)).await;
        administer(&cluster, ClusterCommand::Remove { nodes: names(&cluster, &[2, 3]), yes: true }).await;
        cluster.until_healthy(RECOVERY).await;
        assert_eq!(read(&cluster, 4).await, Some(2));
    });
}

/// Bug 1725.
#[test]
fn hosts_that_were_given_up_do_not_resume_unasked_and_stop_on_learning_of_it() {
    Cluster::simulate(0, Layout { trust_drives: true, ..Layout::of(6) }, async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        let (voters, mut lost) = (status(&cluster, 0).await.voters, locate(&cluster, "disk").await.0);
        lost.retain(|&node| voters.contains(&cluster.member(node).name));
        lost.truncate(3);
        let left = Vec::from_iter(cluster.nodes().filter(|node| !lost.contains(node)));
        let export = reserve_at(&cluster, "disk", lost[0]).await;
        lost.iter().for_each(|&node| cluster.machine(node).power_cut_losing_all());
        cluster.sleep(secs(10)).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: names(&cluster, &lost) }).await;
        let guest = open_reserved(&cluster, "disk", left[0]).await;
        write_block(&guest, 0, 2).await;

        cut_off(&cluster, &lost);
        start(&cluster, &lost).await;
        assert!(
            open_in_time(&cluster, &export, lost[0]).await.is_none(),
            "wrong answer: they resume unasked"
        );
        assert_eq!(resume_without_margin(&cluster, lost[0]).await, Ok(()));
        write_block(&open_in_time(&cluster, &export, lost[0]).await.unwrap(), 0, 3).await;

        cluster.world.heal();
        cluster.sleep(secs(20)).await;
        assert!(open_in_time(&cluster, &export, lost[0]).await.is_none(), "wrong answer: ghosts serve it");
        expect_superseded(&cluster, &lost).await;
        let problems = status(&cluster, left[0]).await.problems;
        assert!(problems.iter().any(|it| it.contains("another history")), "{problems:?}");
        assert_eq!(read_number(&guest, 0).await, 2);

        rejoin(&cluster, &lost).await;
        cluster.sleep(secs(30)).await;
        assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), 6);
        assert_eq!(read_number(&open_reserved(&cluster, "disk", lost[0]).await, 0).await, 2);
    });
}
