//! Clusters that were founded by mistake, by a node whose folder was emptied, or brought back by a rollback.

use kelpie_membership::Request;
use kelpie_sim_env::Process;

use crate::cluster::{ABANDONED, Cluster, LOG_FILE, secs};

/// Every host loses power, and the first `emptied` their folders too. Those then start, and found a cluster.
fn refounded(seed: u64, count: usize, emptied: usize) -> (Cluster, Vec<Process>) {
    let mut cluster = Cluster::formed(seed, count);
    cluster.run_for(secs(1));
    for host in &mut cluster.hosts {
        host.machine.power_cut();
        host.config.join.truncate(1 + seed as usize % 3);
    }
    for index in 0..emptied {
        cluster.machine(index).drive().wipe();
        cluster.start(index);
    }
    cluster.run_for(secs(5));
    assert_eq!((cluster.history.borrow().foundings, cluster.view(0).members.len()), (2, emptied));
    let processes = (0..emptied).map(|index| cluster.machine(index).process().expect("it runs")).collect();
    (cluster, processes)
}

#[test]
fn emptied_nodes_that_founded_a_cluster_give_it_up_for_the_real_one() {
    for seed in 0..30 {
        let (count, emptied) = (3 + seed as usize % 5, 1 + seed as usize % 2);
        let (mut cluster, mistaken) = refounded(seed, count, emptied);
        (0..emptied).for_each(|index| cluster.machine(index).drive().write_file(LOG_FILE, vec![1; 4096]));
        for index in emptied..count {
            cluster.start(index);
            cluster.run_for(secs(seed % 4));
            assert!(!matches!(cluster.outcome(index), Some(Err(_))), "seed {seed}: n{index} was refused");
        }
        let gave_up = |process: &Process| process.halt_reason().as_deref() == Some(ABANDONED);
        cluster.until(secs(20), |_| mistaken.iter().all(gave_up));

        // However often it fails to start, and although nobody answers, it founds nothing again.
        cluster.machine(0).set_isolated(true);
        for _ in 0..3 {
            cluster.start(0);
            cluster.run_for(secs(3));
        }
        cluster.world.heal();
        (0..emptied).for_each(|index| cluster.start(index));
        let view = cluster.view(emptied);
        let votes = |index| view.voters.iter().any(|&voter| view.name_of(voter) == format!("n{index}"));
        if count < 5 || (emptied == 2 && (0..2).all(votes)) {
            cluster.settle_once_confirmed(emptied, secs(15));
        }
        cluster.settle(secs(15));
        assert_eq!((cluster.history.borrow().foundings, cluster.view(0).members.len()), (2, count));
        assert_eq!(cluster.machine(0).drive().read_file(LOG_FILE), None);
    }
}

/// n1 has the epoch of a cluster that n0 founded by mistake, and n0 gives that up before admitting it.
#[test]
fn a_node_that_a_mistaken_founder_never_admitted_finds_the_real_cluster() {
    let (mut cluster, _) = refounded(2, 5, 1);
    cluster.machine(1).drive().wipe();
    cluster.machine(0).drive().freeze();
    cluster.start(1);
    cluster.run_for(secs(2));
    assert_eq!(cluster.outcome(1), None);
    cluster.machine(0).kill();
    cluster.machine(0).drive().mend();
    cluster.machine(0).drive().wipe();
    cluster.hosts[0].config.bootstrap = false;

    // n0 hears only n1 at first, so it too takes the epoch whose one voter is no more.
    cluster.start(0);
    cluster.run_for(secs(2));
    (2..5).for_each(|index| cluster.start(index));
    for _ in 0..10 {
        cluster.run_for(secs(1));
        cluster.restart_as_new();
    }
    cluster.settle_once_confirmed(2, secs(15));
    assert_eq!(cluster.view(0).members.len(), 5);
}

#[test]
fn a_mistaken_cluster_of_three_hosts_stays_apart_and_stops_nobody() {
    for seed in 0..6 {
        let (mut cluster, mistaken) = refounded(seed, 8, 3);
        (3..8).for_each(|index| cluster.start(index));
        cluster.run_for(secs(60));
        assert!(mistaken.iter().all(Process::is_alive));
        assert!((3..8).all(|index| cluster.outcome(index) == Some(Ok(()))));
        assert_ne!(cluster.view(0).cluster, cluster.view(3).cluster);
        assert_eq!(cluster.view(0).members.len(), 3);
    }
}

/// Alone in its epoch, it is the only voter, and each restart makes another epoch.
#[test]
fn a_founder_rolled_back_to_when_it_was_alone_does_not_replace_the_real_epoch() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(seed, 7, 1);
        cluster.start(0);
        cluster.settle(secs(10));
        let alone = cluster.machine(0).drive().copy();
        (1..7).for_each(|index| cluster.start(index));
        cluster.settle(secs(10));
        assert_eq!(cluster.request(1, Request::ScrubRate(Some(7))), Ok(()));

        cluster.forks_allowed = true;
        cluster.machine(0).power_cut();
        cluster.machine(0).drive().restore(&alone);
        cluster.machine(0).set_isolated(true);
        for _ in 0..2 * seed {
            cluster.start(0);
            cluster.run_for(secs(3));
        }
        cluster.start(0);
        cluster.world.heal();
        cluster.settle(secs(120));
        assert_eq!(cluster.view(0).settings.scrub_rate, Some(7), "seed {seed}: a decision was undone");
    }
}

/// To the founder this is just like a reboot on its first day, so it can't refuse the newcomers.
#[test]
fn a_rolled_back_founder_that_finds_two_new_hosts_makes_a_cluster_apart() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(seed, 8, 1);
        cluster.start(0);
        cluster.settle(secs(10));
        let alone = cluster.machine(0).drive().copy();
        (1..6).for_each(|index| cluster.start(index));
        cluster.settle(secs(10));
        assert_eq!(cluster.request(1, Request::ScrubRate(Some(7))), Ok(()));

        cluster.forks_allowed = true;
        cluster.machine(0).power_cut();
        cluster.machine(0).drive().restore(&alone);
        let (apart, real) = ([0, 6, 7], 1..6);
        for (one, other) in apart.into_iter().flat_map(|one| real.clone().map(move |other| (one, other))) {
            cluster.world.cut(cluster.machine(one), cluster.machine(other));
        }
        for _ in 0..=seed {
            apart.into_iter().for_each(|index| cluster.start(index));
            cluster.run_for(secs(5));
        }
        assert_eq!(cluster.view(0).members.len(), 3);
        cluster.world.heal();
        cluster.run_for(secs(60));
        for view in real.map(|index| cluster.view(index)) {
            assert_eq!(view.settings.scrub_rate, Some(7), "seed {seed}: a decision was undone");
            assert_ne!(view.cluster, cluster.view(0).cluster, "seed {seed}");
            assert!(!view.is_up(cluster.id(0)));
        }
    }
}
