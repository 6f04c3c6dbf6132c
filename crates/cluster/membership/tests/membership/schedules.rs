//! Schedules that a random seed once found. A seed shifts with any change, so each is forced here.

use std::time::Duration;

use kelpie_epoch::State;
use kelpie_membership::Request;

use crate::cluster::{Cluster, secs};

/// Every copy of the first voter's requests for votes is lost, and it would wait four seconds for the answers.
#[test]
fn a_voter_whose_round_was_overtaken_proposes_the_next_epoch_at_once() {
    for seed in 0..10 {
        let cluster = Cluster::formed(seed, 5);
        cluster.run_for(secs(1));
        let (first, second) = (cluster.voters()[0], cluster.voters()[1]);
        let (machine, membership) = (cluster.machine(first), cluster.membership(second));
        let drives = || (0..5).map(|node| cluster.machine(node).drive());
        drives().for_each(|it| it.set_latency(Duration::from_millis(300)..=Duration::from_millis(300)));
        let process = cluster.machine(second).process().expect("it runs");
        let order = process.spawn(async move { membership.request(Request::ScrubRate(Some(1))).await });
        // It has had answers to its probe by now, and the voters are storing their promises.
        cluster.run_for(Duration::from_millis(200));
        machine.set_isolated(true);
        drives().for_each(|it| it.mend());
        cluster.run_for(Duration::from_millis(1700));
        machine.set_isolated(false);
        assert_eq!(cluster.world.run(order), Some(Ok(())));
        cluster.settle(secs(2));

        let began = cluster.world.elapsed();
        assert_eq!(cluster.request(second, Request::ScrubRate(Some(2))), Ok(()));
        let took = cluster.world.elapsed() - began;
        // The second voter's turn would come after 300 ms.
        assert!(took < Duration::from_millis(250), "seed {seed}: the next order took {took:?}");
    }
}

/// Bug 138.
#[test]
fn a_voter_that_missed_a_nodes_return_does_not_put_it_out_by_its_earlier_fall() {
    const REPAIR_AFTER: Duration = Duration::from_secs(60);
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, 5, 1);
        cluster.hosts.iter_mut().for_each(|host| host.config.repair_after = REPAIR_AFTER);
        cluster.start_all();
        cluster.settle(secs(30));
        cluster.run_for(secs(5));
        let (first, node) = (cluster.voters()[0], cluster.voters()[4]);
        let await_state =
            |cluster: &Cluster, state| cluster.until(secs(20), |it| it.state(node) == Some(state));
        cluster.machine(node).kill();
        await_state(&cluster, State::Down);
        cluster.run_for(REPAIR_AFTER / 2);

        cluster.machine(first).set_isolated(true);
        cluster.start(node);
        await_state(&cluster, State::Up);
        cluster.machine(node).kill();
        await_state(&cluster, State::Down);
        cluster.machine(first).set_isolated(false);
        let waited = cluster.until(2 * REPAIR_AFTER, |it| it.state(node) == Some(State::Out));
        assert!(waited >= REPAIR_AFTER - secs(1), "seed {seed}: it was out after {waited:?}");
    }
}

/// Bug 960.
#[test]
fn a_voter_that_went_back_to_before_the_era_is_found_at_a_new_address() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 4);
        cluster.run_for(secs(5));
        let backups = [2, 3].map(|node| (node, cluster.machine(node).drive().copy()));
        (0..4).for_each(|node| cluster.machine(node).power_cut());
        cluster.start_all();
        cluster.settle_once_confirmed(0, secs(20));

        for (node, backup) in &backups {
            cluster.machine(*node).power_cut();
            cluster.machine(*node).drive().restore(backup);
        }
        cluster.start(2);
        cluster.machine(3).set_address("elsewhere:1");
        cluster.start(3);
        let number = cluster.newest().number;
        cluster.run_for(secs(25));
        assert_eq!(cluster.newest().number, number, "seed {seed}: the voters went on unconfirmed");
        assert_eq!(cluster.awaited_voters(0).map(|it| it.behind.len()), Some(2), "seed {seed}");
        assert_eq!(cluster.confirm_history(0), Ok(()), "seed {seed}");
        cluster.settle_once_confirmed(0, secs(20));
    }
}
