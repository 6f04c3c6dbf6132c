//! What a voter can prove after a restart, and what the others do when it can't.

use std::time::Duration;

use kelpie_membership::{Awaited, Request, RequestError};
use kelpie_types::Incarnation;

use crate::cluster::{Cluster, secs};

fn restart(cluster: &mut Cluster, index: usize) -> Incarnation {
    cluster.start(index);
    cluster.settle(secs(5));
    cluster.run_for(secs(1));
    cluster.newest().member(cluster.id(index)).expect("it is listed").voter_incarnation
}

#[test]
fn an_incarnation_ends_with_a_reboot_or_a_lost_record_and_not_with_the_process() {
    let mut cluster = Cluster::formed(1, 5);
    let first = restart(&mut cluster, 1);
    let copy = cluster.machine(1).drive().copy();
    assert_eq!(restart(&mut cluster, 1), first);
    cluster.machine(1).kill();
    cluster.machine(1).drive().flip_bit_at("member-a", 25);
    assert_eq!(restart(&mut cluster, 1), first, "the other file had the record");

    cluster.machine(1).kill();
    cluster.machine(1).drive().restore(&copy);
    let second = restart(&mut cluster, 1);
    cluster.machine(1).reboot();
    let third = restart(&mut cluster, 1);
    assert!(first != second && second != third && third != first);
}

/// The starts are cut short at every point of writing the record, and two voters stay away throughout.
#[test]
fn a_hundred_failed_starts_cost_a_voter_nothing() {
    let mut cluster = Cluster::formed(1, 5);
    [3, 4].into_iter().for_each(|index| cluster.machine(index).kill());
    for start in 0..100 {
        for index in 0..3 {
            cluster.machine(index).drive().set_latency(Duration::from_millis(1)..=Duration::from_millis(2));
            cluster.start(index);
        }
        cluster.run_for(Duration::from_micros(300) * start);
    }
    (0..3).for_each(|index| cluster.start(index));
    cluster.settle(secs(5));
}

/// Three voters decide an epoch, two of them forget it, and the third is slow to be heard.
#[test]
fn rolled_back_voters_wait_for_the_one_that_remembers() {
    for seed in 0..20 {
        let mut cluster = Cluster::formed(seed, 5);
        cluster.run_for(secs(1));
        let [a, b, c, d, e] = cluster.voters()[..] else { panic!("there are five voters") };
        let copies = [a, b].map(|index| cluster.machine(index).drive().copy());
        [d, e].iter().for_each(|&index| cluster.machine(index).set_isolated(true));
        assert_eq!(cluster.request(a, Request::ScrubRate(Some(7))), Ok(()));
        cluster.machine(c).set_isolated(true);
        for (index, copy) in [a, b].into_iter().zip(copies) {
            if seed % 2 == 0 {
                cluster.machine(index).kill()
            } else {
                cluster.machine(index).reboot()
            }
            cluster.machine(index).drive().restore(&copy);
            cluster.start(index);
        }
        [d, e].iter().for_each(|&index| cluster.machine(index).set_isolated(false));
        cluster.run_for(secs(300));
        cluster.world.heal();
        cluster.settle(secs(10));
        assert_eq!(cluster.newest().settings.scrub_rate, Some(7));
    }
}

/// A cluster that has lost power, and is back but for these of its voters.
fn after_power_cut(seed: u64, count: usize, missing: usize) -> (Cluster, Vec<usize>) {
    let mut cluster = Cluster::formed(seed, count);
    cluster.run_for(secs(1));
    let (number, mut voters) = (cluster.newest().number, cluster.voters());
    voters.rotate_left(seed as usize % 3);
    voters.truncate(missing);
    cluster.hosts.iter().for_each(|host| host.machine.power_cut());
    (0..count).filter(|index| !voters.contains(index)).for_each(|index| cluster.start(index));
    cluster.run_for(secs(120));
    assert!(cluster.running().iter().all(|&index| cluster.view(index).number == number));
    assert!(!cluster.problems().is_empty());
    (cluster, voters)
}

#[test]
fn voters_that_are_rebooted_or_emptied_in_turn_need_an_operator_if_they_are_three_and_not_if_four() {
    for count in [3, 4] {
        let mut cluster = Cluster::formed(1, count);
        for turn in 0..2 * count {
            cluster.machine(turn % count).power_cut();
            if turn >= count {
                cluster.machine(turn % count).drive().wipe();
            }
            cluster.start(turn % count);
            match count {
                3 => cluster.settle_once_confirmed((turn + 1) % count, secs(5)),
                _ => _ = cluster.settle(secs(5)),
            }
            cluster.record_repair();
        }
    }
}

#[test]
fn a_power_cut_ends_when_the_last_voter_is_back_and_by_itself_if_there_are_five() {
    for seed in 0..20 {
        let (mut cluster, missing) = after_power_cut(seed, 3 + seed as usize % 5, 1);
        let settle = |cluster: &Cluster| match cluster.hosts.len() {
            ..5 => cluster.settle_once_confirmed(0, secs(4)),
            5.. => _ = cluster.settle(secs(4)),
        };
        cluster.start(missing[0]);
        settle(&cluster);

        cluster.hosts.iter().for_each(|host| host.machine.power_cut());
        cluster.start_all();
        settle(&cluster);
    }
}

#[test]
fn after_a_power_cut_one_order_removes_the_voters_that_never_return() {
    for seed in 0..30 {
        let count = 3 + seed as usize % 6;
        let (cluster, missing) = after_power_cut(seed, count, if count < 5 { 1 } else { 2 });
        let mut nodes: Vec<_> = missing.iter().map(|&index| cluster.id(index)).collect();
        let via = *cluster.running().last().expect("some are back");
        let mut awaited = cluster.awaited_voters(via).expect("agreement waits");
        [&mut nodes, &mut awaited.voters].into_iter().for_each(|ids| ids.sort());
        assert_eq!(
            awaited,
            Awaited { voters: nodes.clone(), can_be_removed: true, unconfirmed: None, behind: Vec::new() }
        );
        if let [one, other] = nodes[..] {
            let refusal = cluster.request(via, Request::Remove { nodes: vec![one] });
            let name = cluster.newest().name_of(other);
            assert!(
                matches!(&refusal, Err(RequestError::Refused(why)) if why.contains(&name)),
                "{refusal:?}"
            );
        }

        assert_eq!(cluster.request(via, Request::Remove { nodes: nodes.clone() }), Ok(()));
        cluster.settle(secs(5));
        assert!(nodes.iter().all(|&node| cluster.newest().is_removed(node)));
        assert_eq!(cluster.awaited_voters(via), None);
    }
}

#[test]
fn three_voters_are_too_many_to_remove() {
    let (cluster, missing) = after_power_cut(1, 8, 3);
    let (via, number) = (cluster.running()[0], cluster.newest().number);
    assert!(cluster.awaited_voters(via).is_some_and(|awaited| !awaited.can_be_removed));
    let nodes = missing.iter().map(|&index| cluster.id(index)).collect();
    let refusal = cluster.request(via, Request::Remove { nodes });
    assert!(
        matches!(&refusal, Err(RequestError::Refused(why)) if why.contains("accept-loss")),
        "{refusal:?}"
    );
    cluster.run_for(secs(10));
    assert_eq!(cluster.newest().number, number);
}

/// Three hosts that have begun an era, with n1 at a new address. n2 is off, and on a folder from before both.
fn with_a_voter_from_before_the_era(seed: u64) -> Cluster {
    let mut cluster = Cluster::formed(seed, 3);
    cluster.run_for(secs(1));
    let copy = cluster.machine(2).drive().copy();
    cluster.machine(1).reboot();
    cluster.machine(1).set_address("moved:1");
    cluster.start(1);
    cluster.settle_once_confirmed(0, secs(10));
    cluster.machine(2).reboot();
    cluster.machine(2).drive().restore(&copy);
    cluster
}

#[test]
fn a_voter_from_before_the_era_asks_across_a_broken_link_by_way_of_one_that_has_moved() {
    for seed in 0..8 {
        let mut cluster = with_a_voter_from_before_the_era(seed);
        cluster.world.cut(cluster.machine(0), cluster.machine(2));
        cluster.start(2);
        // A voter at another address may be a drill's copy.
        cluster
            .until(secs(20), |cluster| cluster.outcome(2).is_some() && cluster.membership(2).is_contested());
        assert_eq!(cluster.confirm_history(1), Ok(()));
        cluster.until(secs(1), |cluster| cluster.stored_era(2) == cluster.stored_era(1));
        cluster.settle_once_confirmed(1, secs(20));
    }
}

#[test]
fn a_voter_from_before_the_era_is_not_taken_for_silent_while_it_waits_for_one_that_is() {
    for seed in 0..8 {
        let mut cluster = with_a_voter_from_before_the_era(seed);
        let silent = vec![cluster.id(0)];
        cluster.machine(0).set_isolated(true);
        cluster.start(2);
        cluster.run_for(secs(20));
        assert_eq!(cluster.awaited_voters(1).map(|awaited| awaited.behind), Some(vec![cluster.id(2)]));
        assert_eq!(cluster.confirm_history(1), Ok(()));
        assert_eq!(cluster.awaited_voters(1).map(|awaited| awaited.voters), Some(silent.clone()));
        assert_eq!(cluster.request(1, Request::Remove { nodes: silent }), Ok(()));
        cluster.until(secs(20), |cluster| cluster.view(2).number == cluster.view(1).number);
    }
}

#[test]
fn members_that_missed_an_era_of_three_voters_take_it_on_though_some_of_those_are_emptied() {
    for (seed, emptied) in (0..8).zip([&[2][..], &[1, 2]].into_iter().cycle()) {
        let mut cluster = Cluster::formed(seed, 5);
        let empty = |cluster: &mut Cluster, index: usize| {
            cluster.machine(index).kill();
            cluster.machine(index).drive().wipe();
            cluster.start(index);
        };
        // They stop one at a time, so that the second has an epoch whose voters leave out the first.
        for (index, voters) in [(4, 4), (3, 3)] {
            cluster.machine(index).kill();
            cluster.until(secs(120), |cluster| cluster.is_settled() && cluster.voters().len() == voters);
        }
        empty(&mut cluster, 1);
        cluster.settle_once_confirmed(0, secs(20));
        emptied.iter().for_each(|&index| empty(&mut cluster, index));
        cluster.start(3);
        cluster.start(4);
        cluster.run_for(secs(10));
        // The era may be a drill's, some of whose folders have been emptied, and these two the last of the real cluster.
        assert!(
            [3, 4].iter().all(|&index| cluster.stored_era(index) != cluster.stored_era(0)),
            "seed {seed}"
        );
        assert_eq!(cluster.confirm_history(0), Ok(()));
        cluster.run_for(secs(5));
        assert_eq!([3, 4].map(|index| cluster.stored_era(index)), [cluster.stored_era(0); 2], "seed {seed}");
        cluster.settle_once_confirmed(3, secs(20));
    }
}
