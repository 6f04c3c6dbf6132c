//! Clusters with fewer than five voters: how they come to that, and the losses that they still ride out.

use std::time::Duration;

use kelpie_env::Bounds;
use kelpie_epoch::State;
use kelpie_membership::{Awaited, Request, RequestError};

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
        cluster.settle_once_confirmed(0, secs(10));
    }
}

#[test]
fn two_of_three_voters_may_come_back_empty_and_nothing_decided_is_lost() {
    for seed in 0..20 {
        let mut cluster = if seed % 2 == 0 { shrunk(seed) } else { Cluster::formed(seed, 3) };
        assert_eq!(cluster.request(1, Request::ScrubRate(Some(7))), Ok(()));
        // The last voter has accepted that epoch, but may never have heard that it was decided.
        cluster.machine(0).power_cut_losing_all();
        [1, 2].into_iter().for_each(|index| wipe(&cluster, index));
        cluster.start_all();
        cluster.settle_once_confirmed(0, secs(10));
        assert_eq!(cluster.newest().settings.scrub_rate, Some(7));
    }
}

#[test]
fn empty_folders_may_replace_voters_from_other_addresses() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 3 + seed as usize % 2);
        for index in [1, 2] {
            wipe(&cluster, index);
            cluster.machine(index).set_address(format!("moved{index}:1").as_str());
            cluster.start(index);
        }
        cluster.settle_once_confirmed(0, secs(20));
    }
}

/// The two that answer can't tell whether the silent one is deciding epochs with the emptied one's old folder.
#[test]
fn two_of_four_voters_wait_for_a_silent_one_when_the_other_is_emptied() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 4);
        let (number, silent) = (cluster.newest().number, vec![cluster.id(3)]);
        cluster.machine(3).kill();
        wipe(&cluster, 2);
        cluster.start(2);
        cluster.run_for(secs(60));
        assert_eq!(cluster.newest().number, number);
        assert_eq!(
            cluster.awaited_voters(0),
            Some(Awaited {
                voters: silent.clone(),
                can_be_removed: true,
                unconfirmed: None,
                behind: Vec::new()
            })
        );
        if seed % 2 == 0 {
            cluster.start(3);
        } else {
            assert_eq!(cluster.request(0, Request::Remove { nodes: silent }), Ok(()));
        }
        cluster.settle(secs(10));
    }
}

/// If two could, and were then emptied, the third would go on without the nodes that they had seated.
#[test]
fn two_of_three_voters_decide_nothing_behind_the_back_of_the_third() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 3);
        let (number, silent) = (cluster.newest().number, vec![cluster.id(0)]);
        cluster.machine(0).set_isolated(true);
        for _ in 0..3 {
            let newcomer = cluster.add();
            cluster.start(newcomer);
        }
        cluster.run_for(secs(60));
        assert_eq!(cluster.request(1, Request::ScrubRate(Some(7))), Err(RequestError::Unavailable));
        assert_eq!(cluster.newest().number, number);
        if seed % 2 == 0 {
            [1, 2].into_iter().for_each(|index| wipe(&cluster, index));
            cluster.world.heal();
            [1, 2].into_iter().for_each(|index| cluster.start(index));
            cluster.settle_once_confirmed(0, secs(15));
        } else {
            assert_eq!(cluster.request(1, Request::Remove { nodes: silent }), Ok(()));
            cluster.machine(0).kill();
        }
        cluster.settle(secs(15));
        assert_eq!(cluster.voters().len(), 5);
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

/// The only way between the two that remember is through a node that isn't a member yet.
#[test]
fn three_voters_admit_an_emptied_one_across_a_broken_link() {
    for seed in 0..12 {
        let mut cluster = Cluster::formed(seed, 3);
        let [emptied, one, other] = [0, 1, 2].map(|offset| (seed as usize + offset) % 3);
        cluster.world.cut_one_way(cluster.machine(one), cluster.machine(other));
        wipe(&cluster, emptied);
        cluster.run_for(secs(seed));
        if seed % 2 == 0 {
            cluster.machine(emptied).set_address("elsewhere:1");
        }
        cluster.start(emptied);
        cluster.settle_once_confirmed([one, other][seed as usize / 6], secs(5));
        assert_eq!(cluster.voters().len(), 3);
    }
}

/// Bug 3270.
#[test]
fn a_lost_call_does_not_keep_the_only_relay_s_place() {
    for seed in 0..8 {
        let mut cluster = Cluster::formed(seed, 3);
        cluster.world.set_bounds(Bounds { requests_per_peer: 8, long_calls: 1, ..Bounds::STANDARD });
        cluster.world.cut(cluster.machine(0), cluster.machine(1));
        wipe(&cluster, 2);
        cluster.start(2);
        cluster.run_for(secs(20));
        cluster.world.cut_one_way(cluster.machine(2), cluster.machine(1));
        cluster.awaited_voters(0);
        cluster.world.mend(cluster.machine(2), cluster.machine(1));
        assert_eq!(cluster.confirm_voters(0), Some(Ok(())), "seed {seed}");
    }
}

/// The newcomer behind the link moves too, so nobody can call it, and it has to learn the address from the other.
#[test]
fn a_voter_that_moves_twice_is_found_across_a_broken_link() {
    for seed in 0..8 {
        let mut cluster = Cluster::formed(seed, 3);
        cluster.world.cut(cluster.machine(0), cluster.machine(2));
        [1, 2].into_iter().for_each(|index| wipe(&cluster, index));
        [1, 2].into_iter().for_each(|index| cluster.start(index));
        for (index, address) in [(0, "first:1"), (2, "elsewhere:1"), (0, "second:1")] {
            cluster.run_for(secs(20));
            cluster.machine(index).kill();
            cluster.machine(index).set_address(address);
            cluster.start(index);
        }
        cluster.run_for(secs(1));
        cluster
            .until(secs(30), |cluster| cluster.awaited_voters(0).is_some_and(|it| it.unconfirmed.is_some()));
        assert_eq!(cluster.confirm_voters(0), Some(Ok(())), "seed {seed}");
        cluster.settle(secs(30));
    }
}

/// The two ends of the link accuse each other for as long as it is broken.
#[test]
fn a_dead_voter_goes_out_although_a_link_between_two_others_is_broken() {
    for seed in 0..8 {
        let cluster = Cluster::formed(seed, 4 + seed as usize % 2);
        cluster.world.cut(cluster.machine(0), cluster.machine(1));
        cluster.machine(3).kill();
        cluster.until(secs(75), |cluster| cluster.state(3) == Some(State::Out));
    }
}

/// The others ask the emptied voter to pass their calls on to the dead one, and its link swallows them.
#[test]
fn calls_that_a_voter_relays_in_vain_leave_room_for_those_to_itself() {
    for seed in 0..8 {
        let mut cluster = Cluster::formed(seed, 4);
        cluster.world.set_bounds(Bounds { requests_per_peer: 8, long_calls: 1, ..Bounds::STANDARD });
        let dead = vec![cluster.id(2)];
        cluster.world.cut_one_way(cluster.machine(1), cluster.machine(2));
        [1, 2].into_iter().for_each(|index| wipe(&cluster, index));
        cluster.start(1);
        for _ in 0..20 {
            cluster.run_for(secs(1));
            assert_eq!(cluster.awaited_voters(0).map(|awaited| awaited.voters), Some(dead.clone()));
        }
        assert_eq!(cluster.request(0, Request::Remove { nodes: dead }), Ok(()));
        cluster.settle(secs(10));
    }
}
