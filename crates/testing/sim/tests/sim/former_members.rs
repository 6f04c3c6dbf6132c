//! Nodes that were removed or replaced, and that run again.

use std::time::Duration;

use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Health, Refusal};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

/// To n0, n1 and n2 this is just like a power cut on the day of the backup.
#[test]
fn a_removed_host_beside_two_that_were_rolled_back_serves_nothing_stale() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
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
        // Those two might be a drill's, but while they run, no word is taken for the old cluster.
        for server in (0..3).map(|node| cluster.server(node)) {
            assert!(!server.is_confirmation_advised().await);
            assert!(server.administer(ClusterCommand::ConfirmVoter).await.is_some_and(|it| it.is_err()));
        }
        assert!(cluster.server(3).is_history_disputed().await);
        let confirm = async || cluster.server(3).administer(ClusterCommand::ConfirmHistory).await;
        assert!(confirm().await.is_some_and(|it| it.is_err()), "the removed host is running");
        cluster.machine(2).kill();
        assert_eq!(confirm().await, Some(Ok(())));
        cluster.start(2);
        cluster.sleep(secs(20)).await;
        assert!(cluster.member(2).exit_reason().is_some_and(|reason| reason.contains("removed")));
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 2, 2).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn three_or_four_hosts_come_back_from_a_power_cut_on_the_operators_word() {
    for hosts in [3, 4] {
        Cluster::simulate(1, Layout::of(hosts), async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.confirm_voters().await;
            expect_slots(&open(&cluster, "disk").await, 2, 1).await;
            cluster.until_healthy(RECOVERY).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

/// Of three hosts one is removed, and then the only voter is emptied or dies. Gives that one, and the other.
async fn lose_the_sole_voter(cluster: &Cluster, is_emptied: bool) -> (String, usize) {
    write_slots(&create(cluster, "disk", 0).await, 2, 1).await;
    cluster.destroy(2);
    administer(cluster, ClusterCommand::Remove { nodes: vec!["n2".into()], yes: true }).await;
    cluster.sleep(secs(5)).await;
    let voter = cluster.any_server().await.status().await.unwrap().voters.remove(0);
    let emptied = cluster.index_of(&voter);
    cluster.destroy(emptied);
    is_emptied.then_some(emptied).into_iter().chain([cluster.add(3)]).for_each(|node| cluster.start(node));
    cluster.sleep(secs(20)).await;
    (voter, 1 - emptied)
}

#[test]
fn the_loss_of_an_emptied_sole_voter_can_be_accepted() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let (voter, _) = lose_the_sole_voter(&cluster, true).await;
        administer(&cluster, ClusterCommand::AcceptLoss { lost: vec![voter] }).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 2, 1).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// Gives the names in the `member remove` that the node's status advises.
async fn advised_removal(cluster: &Cluster, node: usize) -> Vec<String> {
    let problems = cluster.server(node).status().await.unwrap().problems.join("; ");
    assert!(!problems.contains("accept-loss"), "two losses need more than `member remove`: {problems}");
    let advice = problems.split_once("`kelpie member remove ").and_then(|(_, rest)| rest.split_once('`'));
    advice.expect("no removal is advised").0.split(' ').map(String::from).collect()
}

#[test]
fn one_removal_is_enough_for_a_sole_voter_that_is_emptied_or_dead() {
    for (is_emptied, is_survivor_rebooted) in [(true, false), (true, true), (false, false), (false, true)] {
        Cluster::simulate(1, Layout::of(3), async |cluster| {
            let (voter, intact) = lose_the_sole_voter(&cluster, is_emptied).await;
            if is_survivor_rebooted {
                cluster.machine(intact).power_cut();
                cluster.start(intact);
                cluster.sleep(secs(20)).await;
            }
            let nodes = advised_removal(&cluster, intact).await;
            assert_eq!(nodes, [voter]);
            let outcome =
                cluster.server(intact).administer(ClusterCommand::Remove { nodes, yes: true }).await;
            assert_eq!(outcome, Some(Ok(())), "two losses need more than `member remove`");
            cluster.start(cluster.add(4));
            cluster.sleep(secs(5)).await;
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&open(&cluster, "disk").await, 2, 1).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

/// Of three hosts one is removed, and others join. Then the voter of that time is switched off, and the other survivor
/// goes back to before the growth and hears nobody. An epoch that it forced would outrank the real one.
#[test]
fn a_survivor_that_may_be_behind_gives_up_the_sole_voter_only_with_yes() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
        cluster.sleep(2 * QUIET).await;
        cluster.destroy(2);
        administer(&cluster, ClusterCommand::Remove { nodes: vec!["n2".into()], yes: true }).await;
        cluster.sleep(secs(10)).await;
        let voter = cluster.index_of(&cluster.server(0).status().await.unwrap().voters[0]);
        let survivor = 1 - voter;
        let backup = cluster.machine(survivor).drive().copy();
        (3..12).for_each(|host| cluster.start(cluster.add(host)));
        cluster.sleep(secs(60)).await;
        write_slots(&cluster.server(voter).open("disk").await.unwrap(), 2, 2).await;
        cluster.sleep(secs(30)).await;

        [voter, survivor].into_iter().for_each(|node| cluster.machine(node).power_cut());
        cluster.machine(survivor).drive().restore(&backup);
        cluster.machine(survivor).set_isolated(true);
        cluster.start(survivor);
        cluster.sleep(secs(20)).await;
        let problems = cluster.server(survivor).status().await.unwrap().problems.join("; ");
        assert!(
            problems.contains("none that has joined is missing") && problems.contains("`--yes`"),
            "{problems}"
        );
        let remove = ClusterCommand::Remove { nodes: advised_removal(&cluster, survivor).await, yes: false };
        assert_eq!(cluster.server(survivor).administer(remove).await, Some(Err(Refusal::Unconfirmed.into())));

        cluster.machine(survivor).set_isolated(false);
        cluster.start(voter);
        cluster.sleep(secs(10)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 2, 2).await;
    });
}

/// Three hosts become twelve. The first then goes back to a snapshot of its volume from before that, and hears nobody.
#[test]
fn a_survivor_that_may_be_behind_gives_up_both_other_voters_only_with_yes() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
        cluster.sleep(2 * QUIET).await;
        let backup = cluster.machine(0).drive().copy();
        (3..12).for_each(|host| cluster.start(cluster.add(host)));
        cluster.sleep(secs(60)).await;
        write_slots(&open(&cluster, "disk").await, 2, 2).await;
        cluster.sleep(secs(30)).await;

        cluster.machine(0).power_cut();
        cluster.machine(0).drive().restore(&backup);
        cluster.machine(0).set_isolated(true);
        cluster.start(0);
        cluster.sleep(secs(20)).await;
        let remove = ClusterCommand::Remove { nodes: advised_removal(&cluster, 0).await, yes: false };
        assert_eq!(cluster.server(0).administer(remove).await, Some(Err(Refusal::Unconfirmed.into())));

        cluster.machine(0).set_isolated(false);
        cluster.sleep(secs(10)).await;
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 2, 2).await;
    });
}

#[test]
fn the_last_of_three_hosts_needs_yes_to_remove_the_others_only_if_it_was_rebooted() {
    for is_rebooted in [false, true] {
        Cluster::simulate(1, Layout::of(3), async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
            cluster.sleep(2 * QUIET).await;
            (1..3).for_each(|node| cluster.destroy(node));
            if is_rebooted {
                cluster.machine(0).power_cut();
            }
            cluster.start(0);
            cluster.sleep(secs(20)).await;
            let nodes = advised_removal(&cluster, 0).await;
            administer(&cluster, ClusterCommand::Remove { nodes, yes: is_rebooted }).await;
            (3..5).for_each(|host| cluster.start(cluster.add(host)));
            cluster.sleep(secs(10)).await;
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&open(&cluster, "disk").await, 2, 1).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

// Known issue: bug 382.
#[test]
#[should_panic(expected = "a removal that loses nothing needs --yes")]
fn the_last_of_three_hosts_removes_the_others_without_yes_after_a_power_cut() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
        cluster.sleep(2 * QUIET).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.start(0);
        cluster.sleep(secs(20)).await;
        let remove = ClusterCommand::Remove { nodes: advised_removal(&cluster, 0).await, yes: false };
        let outcome = cluster.server(0).administer(remove).await;
        assert_ne!(
            outcome,
            Some(Err(Refusal::Unconfirmed.into())),
            "a removal that loses nothing needs --yes"
        );
        assert_eq!(outcome, Some(Ok(())));
    });
}

#[test]
fn one_confirmation_admits_a_host_that_replaces_a_dead_one_at_another_address() {
    for seed in 0..12 {
        Cluster::simulate(seed, Layout::of(3), async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
            cluster.machine(2).set_isolated(true);
            cluster.destroy(2);
            cluster.sleep(secs(10)).await;
            cluster.start(cluster.add_named("n2".into(), 3));
            cluster.confirm_voters().await;
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&open(&cluster, "disk").await, 2, 1).await;
        });
    }
}

// Known issue: bug 135.
#[test]
#[should_panic(expected = "three hosts wait for an operator after a power cut")]
fn three_hosts_come_back_from_a_power_cut_by_themselves() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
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
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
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

/// The keepers would refuse the old node, but they were out of reach while its name changed hands, and get no epochs.
#[test]
fn a_replaced_node_writes_nothing_to_its_successors_disk_though_the_keepers_lack_the_epoch() {
    assert!((1..8).any(replace_a_gateway_behind_its_keepers_backs), "no seed has the case");
}

/// Says whether placement gave the disk three keepers that aren't voters, without which there is nothing to try.
fn replace_a_gateway_behind_its_keepers_backs(seed: u64) -> bool {
    Cluster::simulate(seed, Layout::of(20), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let (keepers, voters) =
            (locate(&cluster, "disk").await.0, cluster.server(0).status().await.unwrap().voters);
        let is_voter = |node: usize| voters.contains(&cluster.member(node).name);
        let old = (3..20).find(|node| !keepers.contains(node) && !is_voter(*node)).unwrap();
        let export = reserve_at(&cluster, "disk", old).await;
        write_block(&cluster.server(old).open(&export).await.unwrap(), 0, 1).await;
        cluster.sleep(secs(60)).await;
        let frozen = cluster.machine(old).process().unwrap();
        frozen.pause();

        let unaware: Vec<_> = keepers.into_iter().filter(|&node| !is_voter(node)).collect();
        if unaware.len() < 3 {
            return false;
        }
        unaware.iter().for_each(|&node| cluster.machine(node).set_isolated(true));
        let successor = cluster.add_named(cluster.member(old).name.clone(), 20);
        cluster.start(successor);
        cluster.sleep(secs(10)).await;
        cluster.halt_agreement(true);
        unaware.iter().for_each(|&node| cluster.machine(node).set_isolated(false));
        write_block(&cluster.server(successor).open(&export).await.unwrap(), 0, 2).await;

        frozen.resume();
        if let Ok(reconnected) = cluster.server(old).open(&export).await {
            assert!(
                reconnected.write(0, block(3)).await.is_err(),
                "a former node wrote to its successor's disk"
            );
        }
        cluster.halt_agreement(false);
        cluster.sleep(secs(60)).await;
        assert!(cluster.member(old).exit_reason().is_some());
        assert_eq!(read_number(&cluster.server(successor).open(&export).await.unwrap(), 0).await, 2);
        true
    })
}

#[test]
fn folders_that_are_mixed_up_during_a_power_cut_lose_nothing() {
    Cluster::simulate(0, Layout::of(6), async |cluster| {
        let disks = ["a", "b", "c", "d"];
        for name in disks {
            write_slots(&create(&cluster, name, 0).await, 2, 1).await;
        }
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        let swap_folders = || {
            for pair in [[0, 1], [2, 3], [4, 5]] {
                let [one, other] = pair.map(|node| cluster.machine(node).drive().copy());
                cluster.machine(pair[0]).drive().restore(&other);
                cluster.machine(pair[1]).drive().restore(&one);
            }
        };
        swap_folders();
        for nodes in [[0, 2, 4], [1, 3, 5]] {
            nodes.into_iter().for_each(|node| cluster.start(node));
            cluster.sleep(secs(10)).await;
        }
        for node in cluster.nodes() {
            let reason = cluster.member(node).exit_reason();
            assert!(
                reason.as_ref().is_some_and(|it| it.contains("is another member")),
                "n{node}: {reason:?}"
            );
        }

        swap_folders();
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        for name in disks {
            expect_slots(&cluster.server(0).open(name).await.unwrap(), 2, 1).await;
        }
    });
}

/// Each runs while the other is paused, so a seat that a writer has given up comes back.
#[test]
fn logs_settle_after_a_node_and_a_copy_of_its_folder_have_taken_turns() {
    for seed in 0..24 {
        Cluster::simulate(seed, Layout::of(5), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            write_slots(&guest, 2, 1).await;
            let mut paused = cluster.machine(4).process().unwrap();
            paused.pause();
            let copy = cluster.add_named("n4".into(), 4);
            cluster.machine(copy).drive().restore(&cluster.machine(4).drive().copy());
            cluster.start(copy);
            let mut running = cluster.machine(copy).process().unwrap();
            for turn in 0..3 + seed as usize % 2 {
                let node = [copy, 4][turn % 2];
                // From the moment that it is listed, it answers from memory but can't take a seat.
                let epoch = async || cluster.server(0).call(async |node| node.metrics().await.epoch).await;
                let before = epoch().await;
                while epoch().await == before {
                    cluster.sleep(Duration::from_millis(1)).await;
                }
                cluster.sleep(seed as u32 / 2 * Duration::from_micros(500)).await;
                cluster.machine(node).drive().freeze();
                write_slots(&guest, 2, 2).await;
                cluster.sleep(secs(1)).await;
                running.pause();
                cluster.machine(node).drive().mend();
                paused.resume();
                std::mem::swap(&mut running, &mut paused);
            }
            paused.kill();
            cluster.sleep(secs(10)).await;
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&guest, 2, 2).await;
        });
    }
}

/// After a power cut n2 is gone for good, and n1 runs with an empty folder. Gives what n0 says is wrong.
async fn empty_one_host_and_lose_another(cluster: &Cluster) -> Vec<String> {
    write_slots(&create(cluster, "disk", 0).await, 2, 1).await;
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

#[test]
fn status_advises_removing_only_the_dead_host_beside_an_emptied_one() {
    // Among twenty, the emptied one may be a keeper of some log without being a voter.
    for hosts in [3, 4, 5, 20] {
        Cluster::simulate(1, Layout::of(hosts), async |cluster| {
            let problems = empty_one_host_and_lose_another(&cluster).await.join("; ");
            assert!(!problems.contains("not answering: n1"), "{hosts}: {problems}");
            let nodes = advised_removal(&cluster, 0).await;
            assert_eq!(nodes, ["n2"], "status advises removing a node that runs");
            let remove = ClusterCommand::Remove { nodes, yes: false };
            assert_eq!(cluster.server(0).administer(remove).await, Some(Ok(())));
            cluster.start(cluster.add(hosts));
            cluster.sleep(secs(5)).await;
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&open(&cluster, "disk").await, 2, 1).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

// Known issue: bug 723.
#[test]
#[should_panic(expected = "it needs another command line")]
fn a_backup_from_before_a_removal_and_a_rejoin_rejoins_unasked() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 8, 1).await;
        cluster.sleep(2 * QUIET).await;
        let machine = cluster.machine(5);
        machine.kill();
        let backup = machine.drive().copy();
        cluster.sleep(secs(10)).await;
        administer(&cluster, ClusterCommand::Remove { nodes: vec!["n5".into()], yes: false }).await;
        // With nobody in its place, it stays removed.
        for _ in 0..2 {
            cluster.start(5);
            cluster.sleep(secs(20)).await;
            assert!(cluster.member(5).exit_reason().is_some_and(|it| it.contains("removed")));
        }
        cluster.prepare_to_rejoin(5).await;
        cluster.start(5);
        cluster.sleep(secs(20)).await;
        cluster.until_healthy(RECOVERY).await;
        write_slots(&open(&cluster, "disk").await, 8, 2).await;

        machine.kill();
        machine.drive().restore_files(&backup);
        // The binary starts again by itself once it has given up its identity.
        for _ in 0..2 {
            cluster.start(5);
            cluster.sleep(secs(20)).await;
        }
        let reason = cluster.member(5).exit_reason();
        assert!(!reason.as_ref().is_some_and(|it| it.contains("--rejoin")), "it needs another command line");
        assert_eq!(reason, None);
        assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), 6);
        expect_slots(&open(&cluster, "disk").await, 8, 2).await;
    });
}
