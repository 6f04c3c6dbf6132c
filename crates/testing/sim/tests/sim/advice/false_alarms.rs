//! No advice gives up a host that is running, or names a loss or a cause that isn't there.

use std::time::Duration;

use super::histories::{back_up, roll_back};
use super::*;

fn expect_nobody_given_up(said: &str, context: impl std::fmt::Debug) {
    assert!(!said.contains("member remove") && !said.contains("accept-loss"), "{context:?}: {said}");
}

/// Bug 2422. They refuse its calls, but answer its greetings.
#[test]
fn a_host_of_another_history_does_not_call_the_others_silent() {
    for (hosts, restored) in [(3, &[0][..]), (4, &[0]), (3, &[0, 1]), (4, &[0, 1]), (5, &[0, 1, 2, 3])] {
        with_disk(0, Layout::of(hosts), async |cluster| {
            let (before, all) = (back_up(cluster), Vec::from_iter(cluster.nodes()));
            cut_power(cluster);
            start(cluster, &all).await;
            run(cluster, 0, ClusterCommand::ConfirmVoter).await;
            cluster.until_healthy(RECOVERY).await;
            cut_power(cluster);
            restored.iter().for_each(|&it| cluster.machine(it).drive().restore_files(&before[it]));
            start(cluster, &all).await;
            cluster.sleep(secs(20)).await;
            for node in cluster.nodes().filter(|&it| cluster.try_server(it).is_some()) {
                let said = said(cluster, node).await;
                expect_nobody_given_up(&said, (hosts, restored, node));
                assert!(!said.contains("not answering:"), "{said}");
            }
            if (hosts, restored) == (3, &[0]) {
                told(cluster, 0, Advice::EmptyContender { node: "n1" }).await;
                run(cluster, 1, ClusterCommand::ConfirmHistory).await;
                expect_ok_with(cluster, &image(1)).await;
            }
        });
    }
}

#[test]
fn two_losses_that_mend_by_themselves_bring_no_advice_to_give_anything_up() {
    for seed in 0..12 {
        with_disk(seed, Layout::of(5 + seed as usize % 4), async |cluster| {
            let (before, random) = (back_up(cluster), cluster.random());
            if random.chance(0.5) {
                cut_power(cluster);
                start(cluster, &Vec::from_iter(cluster.nodes())).await;
                cluster.until_healthy(RECOVERY).await;
            }
            save(cluster, 0, 11).await;
            let restored = random.below(cluster.size() as u64) as usize;
            roll_back(cluster, &[restored], &before);
            if random.chance(0.5) {
                cluster.machine(restored).drive().restore_files(&before[restored]);
            }
            cluster.destroy((restored + 1) % cluster.size());
            cluster.nodes().filter(|_| random.chance(0.8)).for_each(|it| cluster.machine(it).power_cut());
            for node in cluster.nodes().filter(|&it| cluster.machine(it).process().is_none()) {
                cluster.sleep(random.duration(&(Duration::ZERO..=secs(seed % 3 * 4)))).await;
                cluster.start(node);
            }
            for _ in 0..60 {
                cluster.sleep(secs(1) / 4).await;
                expect_nobody_given_up(&said(cluster, cluster.any_server().await.index).await, seed);
            }
            expect_ok_with(cluster, &image(11)).await;
        });
    }
}

/// Bug 2423.
#[test]
fn a_node_whose_only_drive_has_failed_is_not_called_full() {
    with_disk(0, Layout { drives: 1, ..Layout::of(5) }, async |cluster| {
        cluster.machine(1).mounted("/drives/0").unwrap().die();
        cluster.sleep(secs(60)).await;
        let said = said(cluster, 0).await;
        assert!(said.contains("drive /drives/0 of n1 is") && !said.contains("delete data"), "{said}");
    });
}

/// Bug 2424.
#[test]
fn the_voters_are_not_to_be_confirmed_again_while_a_third_empty_folder_waits() {
    harmlessly(Layout::of(3), async |cluster| {
        run(cluster, 0, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
        for node in [0, 1] {
            empty(cluster, &[node]).await;
            cluster.confirm_voters().await;
            cluster.sleep(secs(20)).await;
        }
        cluster.machine(2).kill();
        let folders = back_up(cluster);
        empty(cluster, &[2]).await;
        told(cluster, 0, Advice::MountOldFolder { nodes: "n2" }).await;
        let _ = cluster.server(0).administer(ClusterCommand::ConfirmVoter).await;
        cluster.sleep(secs(20)).await;
        assert!(!cluster.server(0).is_confirmation_advised().await, "{}", said(cluster, 0).await);
        roll_back(cluster, &[2], &folders);
        start(cluster, &[2]).await;
        cluster.confirm_voters().await;
        run(cluster, 0, ClusterCommand::RecoveryRate { rate: None }).await;
    });
}

/// Bug 2422.
#[test]
fn advice_is_steady_while_an_emptied_voter_is_behind_a_broken_link() {
    for seed in 0..4 {
        with_disk(seed, Layout::of(3), async |cluster| {
            cluster.world.cut(&cluster.machine(0), &cluster.machine(2));
            empty(cluster, &[2, 1][..1 + seed as usize % 2]).await;
            cluster.sleep(secs(20)).await;
            for second in 0..60 {
                cluster.sleep(secs(1)).await;
                let said = said(cluster, 0).await;
                assert!(
                    said.contains("confirm-voter") && !said.contains("not answering:"),
                    "{seed} {second}: {said}"
                );
                expect_nobody_given_up(&said, (seed, second));
            }
            run(cluster, 0, ClusterCommand::ConfirmVoter).await;
            cluster.world.heal();
            expect_ok_with(cluster, &image(1)).await;
        });
    }
}

/// Polls the status while a disk is created, whose keepers are briefed that late.
fn expect_health_to_stay_ok_in_a_creation(delay: Duration) {
    with_disk(0, Layout::of(5), async |cluster| {
        cluster.world.delay_calls_to(Some((kelpie_peers::Kind::Brief as u8, delay)));
        let watch = async {
            for _ in 0..20 {
                cluster.sleep(secs(1) / 20).await;
                let asked = cluster.rt().now();
                let problems = status(cluster, 0).await.problems;
                assert!(cluster.rt().now() - asked < secs(2), "the status is late");
                assert_eq!(problems, [""; 0]);
            }
        };
        futures::join!(execute(cluster, "new", DiskCommand::Create { size: SIZE }), watch);
    });
}

#[test]
fn health_stays_ok_while_a_disk_is_created() {
    expect_health_to_stay_ok_in_a_creation(secs(1) / 5);
}

// Known issue: bug 2425.
#[test]
#[should_panic(expected = "keeper seats wait")]
fn health_stays_ok_while_a_disk_is_created_slowly() {
    expect_health_to_stay_ok_in_a_creation(secs(9) / 10);
}

/// The way out of bug 2278.
#[test]
fn an_undone_disk_that_a_salvage_has_listed_can_be_deleted() {
    harmlessly(Layout::of(5), async |cluster| {
        cluster.sleep(secs(60)).await;
        let backup = back_up(cluster);
        write_slots(&create(cluster, "undone", 0).await, 8, 7).await;
        save(cluster, 0, 11).await;
        cluster.sleep(secs(30)).await;
        cut_power(cluster);
        (1..5).for_each(|node| cluster.machine(node).drive().restore_files(&backup[node]));
        start(cluster, &[0, 1, 2, 3, 4]).await;
        told(cluster, 1, Advice::ConfirmVoters).await;
        run(cluster, 1, ClusterCommand::ConfirmVoter).await;
        told(cluster, 1, Advice::KeepHistory).await;
        cluster.sleep(secs(30)).await;
        run(cluster, 1, ClusterCommand::KeepHistory { nodes: arguments("n1 n2 n3 n4") }).await;
        cluster.sleep(secs(60)).await;
        let disks = cluster.server(1).call(async |node| node.disks().await).await.unwrap().unwrap();
        for disk in disks.iter().filter(|it| it.name != "disk") {
            execute(cluster, &disk.name, DiskCommand::Delete { with_snapshots: true }).await;
        }
    });
}
