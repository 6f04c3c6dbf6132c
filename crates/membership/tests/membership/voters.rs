//! Clusters with fewer than five voters: how they come to that, and the losses that they still ride out.

use std::time::Duration;

use kelpie_epoch::State;
use kelpie_membership::Request;

use crate::cluster::{Cluster, secs};

fn wipe(cluster: &Cluster, index: usize) {
    cluster.machine(index).kill();
    cluster.machine(index).drive().wipe();
}

/// Five nodes, of which 3 and 4 are switched off and out.
fn shrunk(seed: u64) -> Cluster {
    let cluster = Cluster::formed(seed, 5);
    [3, 4].into_iter().for_each(|index| cluster.machine(index).kill());
    cluster.until(secs(70), |cluster| cluster.voters().len() == 3);
    cluster.run_for(secs(1));
    assert_eq!(cluster.problems(), [""; 0]);
    cluster
}

#[test]
fn a_node_that_is_back_just_in_time_keeps_its_seat() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 5);
        cluster.machine(4).kill();
        cluster.settle(secs(5));
        let number = cluster.newest().number;
        cluster.run_for(secs(60) - Duration::from_millis(150));
        // Its request to be up is late, because it goes to the first voter.
        cluster.machine(cluster.voters()[0]).process().expect("it runs").pause();
        cluster.start(4);
        cluster.until(secs(10), |cluster| cluster.state(4) == Some(State::Up));
        let history = cluster.history.borrow();
        let mut later = history.epochs.values().filter(|seen| seen.view.number > number);
        assert!(later.all(|seen| seen.view.voters.len() == 5), "seed {seed}");
    }
}

#[test]
fn a_node_that_is_out_is_seated_as_soon_as_it_is_back_however_it_has_flapped() {
    let mut cluster = Cluster::new(1, 5, 1);
    cluster.hosts.iter_mut().for_each(|host| host.config.repair_after = secs(5));
    cluster.start_all();
    cluster.settle(secs(10));
    for _ in 0..6 {
        cluster.machine(4).kill();
        cluster.settle(secs(5));
        cluster.start(4);
        cluster.settle(secs(25));
    }
    cluster.machine(4).kill();
    cluster.until(secs(12), |cluster| cluster.state(4) == Some(State::Out));
    cluster.start(4);
    cluster.until(secs(2), |cluster| cluster.voters().len() == 5);
}

#[test]
fn two_of_four_voters_may_come_back_empty() {
    for seed in 0..20 {
        let mut cluster = Cluster::formed(seed, 4);
        [1, 2].into_iter().for_each(|index| wipe(&cluster, index));
        cluster.run_for(secs(seed / 2));
        [1, 2].into_iter().for_each(|index| cluster.start(index));
        cluster.settle(secs(10));
    }
}

#[test]
fn one_of_four_voters_may_come_back_empty_while_another_stays_away() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 4);
        cluster.machine(3).kill();
        wipe(&cluster, 2);
        cluster.start(2);
        assert!(cluster.settle(secs(25)) > secs(8));
    }
}

#[test]
fn the_last_of_three_voters_waits_for_an_operator() {
    for seed in 0..10 {
        let mut cluster = shrunk(seed);
        let (number, lost) = (cluster.newest().number, vec![cluster.id(1), cluster.id(2)]);
        [1, 2].into_iter().for_each(|index| wipe(&cluster, index));
        (1..5).for_each(|index| cluster.start(index));
        cluster.run_for(secs(30));
        assert_eq!(cluster.newest().number, number);
        assert_eq!(cluster.request(0, Request::AcceptLoss { lost }), Ok(()));
        cluster.settle(secs(10));
        assert_eq!(cluster.voters().len(), 5);
    }
}

/// Two voters decide an epoch without the third, and are wiped. Its number isn't used again, and its
/// order stands if any member has heard of it.
#[test]
fn what_two_wiped_voters_decided_is_kept_or_outranked() {
    for seed in 0..20 {
        let (mut cluster, witnessed) = (shrunk(seed), seed % 2 == 0);
        let lost = vec![cluster.id(1), cluster.id(2)];
        cluster.machine(0).set_isolated(true);
        assert_eq!(cluster.request(1, Request::ScrubRate(Some(7))), Ok(()));
        if witnessed {
            // It fetches the epoch as it starts, but with one voter left it gets no seat.
            let number = cluster.newest().number;
            cluster.machine(2).kill();
            cluster.start(4);
            cluster.run_for(secs(1));
            assert_eq!((cluster.view(4).number, cluster.newest().number), (number, number));
            cluster.machine(4).kill();
        }
        [1, 2].into_iter().for_each(|index| wipe(&cluster, index));
        cluster.world.heal();
        (1..4).for_each(|index| cluster.start(index));
        cluster.run_for(secs(seed));
        cluster.start(4);
        cluster.run_for(secs(1));
        assert_eq!(cluster.request(0, Request::AcceptLoss { lost }), Ok(()));
        cluster.settle(secs(10));
        assert_eq!(cluster.newest().settings.scrub_rate, witnessed.then_some(7));
    }
}

/// The last of three voters hears from every member that it knows of, and still mustn't go on.
#[test]
fn nodes_that_joined_behind_a_voters_back_are_not_split_from_it() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 3);
        let number = cluster.newest().number;
        cluster.machine(0).set_isolated(true);
        let newcomers = [(); 3].map(|()| cluster.add());
        newcomers.into_iter().for_each(|index| cluster.start(index));
        cluster.until(secs(20), |cluster| cluster.voters().len() == 5 && !cluster.voters().contains(&0));
        cluster.run_for(secs(2));
        [1, 2].into_iter().for_each(|index| wipe(&cluster, index));
        cluster.world.heal();
        for (old, new) in (0..3).flat_map(|old| newcomers.map(|new| (old, new))) {
            cluster.world.cut(cluster.machine(old), cluster.machine(new));
        }
        [1, 2].into_iter().for_each(|index| cluster.start(index));
        cluster.run_for(secs(20));
        assert_eq!(cluster.request(newcomers[0], Request::ScrubRate(Some(7))), Ok(()));
        assert_eq!(cluster.view(0).number, number, "seed {seed}: both sides make epochs");
        cluster.world.heal();
        cluster.settle(secs(30));
        assert_eq!(cluster.newest().settings.scrub_rate, Some(7));
    }
}

#[test]
fn a_restarted_voter_complains_until_its_new_life_would_outlast_a_power_cut() {
    let mut cluster = Cluster::formed(1, 5);
    cluster.machine(4).drive().set_latency(Duration::from_millis(200)..=Duration::from_millis(200));
    cluster.start(4);
    cluster.settle(secs(10));
    cluster.until(secs(5), |cluster| cluster.problems().is_empty());
    let number = cluster.view(4).number;
    cluster.machine(4).power_cut_losing_all();
    cluster.machine(4).set_isolated(true);
    cluster.start(4);
    cluster.until(secs(10), |cluster| cluster.outcome(4).is_some());
    assert_eq!(cluster.view(4).number, number);
}

/// The first voter's requests for votes are lost, and it would wait four seconds for the answers.
#[test]
fn a_voter_gives_up_its_round_once_another_has_decided_the_epoch() {
    for seed in 0..10 {
        let cluster = Cluster::formed(seed, 5);
        cluster.run_for(secs(1));
        let (first, second) = (cluster.voters()[0], cluster.voters()[1]);
        let (machine, membership) = (cluster.machine(first), cluster.membership(second));
        machine.drive().set_latency(Duration::from_millis(300)..=Duration::from_millis(300));
        let process = cluster.machine(second).process().expect("it runs");
        let order = process.spawn(async move { membership.request(Request::ScrubRate(Some(1))).await });
        // It has had its pre-votes by now, and is storing its own vote.
        cluster.run_for(Duration::from_millis(200));
        machine.set_isolated(true);
        machine.drive().mend();
        cluster.run_for(Duration::from_millis(500));
        machine.set_isolated(false);
        assert_eq!(cluster.world.run(order), Some(Ok(())));
        cluster.settle(secs(1));

        let began = cluster.world.elapsed();
        assert_eq!(cluster.request(second, Request::ScrubRate(Some(2))), Ok(()));
        let took = cluster.world.elapsed() - began;
        assert!(took < Duration::from_millis(500), "seed {seed}: the next order took {took:?}");
    }
}
