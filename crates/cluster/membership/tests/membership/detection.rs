//! Down, out and back up.

use std::time::Duration;

use kelpie_epoch::State;
use kelpie_sim_env::Conditions;

use crate::cluster::{Cluster, secs};

#[test]
fn any_two_that_fail_together_go_down_in_one_epoch_within_four_seconds() {
    for seed in 0..45 {
        let count = 5 + seed as usize % 3;
        let cluster = Cluster::formed(seed, count);
        cluster.run_for(secs(2));
        let number = cluster.newest().number;
        let (killed, frozen) =
            (seed as usize / 3 % count, (seed as usize / 3 + 1 + seed as usize / 15) % count);
        cluster.machine(killed).kill();
        cluster.machine(frozen).process().expect("it runs").pause();
        let took = cluster.settle(secs(4));
        assert!(took > secs(2));
        assert_eq!((cluster.newest().number, cluster.newest().mass_failure), (number + 1, false));
        assert_eq!(cluster.voters().iter().filter(|&&it| it != killed && it != frozen).count(), count - 2);

        cluster.machine(frozen).process().expect("it lives").resume();
        cluster.settle(secs(3));
        assert_eq!(cluster.newest().number, number + 2);
    }
}

#[test]
fn a_node_goes_out_after_the_wait_and_comes_back_up() {
    let mut cluster = Cluster::formed(1, 6);
    cluster.machine(0).kill();
    cluster.settle(secs(4));
    let took = cluster.until(secs(62), |cluster| cluster.state(0) == Some(State::Out));
    assert!(took > secs(59));
    cluster.run_for(secs(1));
    assert_eq!(cluster.problems(), [""; 0]);
    cluster.start(0);
    cluster.settle(secs(2));
}

#[test]
fn a_node_that_nobody_could_replace_stays_down() {
    // Two nodes to a host, so that there are voters enough to mark one down.
    let mut cluster = Cluster::new(1, 5, 1);
    (3..5).for_each(|index| cluster.hosts[index].config.host = format!("h{}", index - 2));
    cluster.start_all();
    cluster.settle(secs(10));
    cluster.machine(0).kill();
    cluster.run_for(secs(200));
    assert_eq!(cluster.state(0), Some(State::Down));
}

#[test]
fn one_broken_link_or_some_loss_marks_nobody_down() {
    for (seed, count) in (0..).zip([3, 4, 5, 7, 20]) {
        let cluster = Cluster::formed(seed, count);
        let number = cluster.newest().number;
        cluster.world.cut(cluster.machine(0), cluster.machine(1));
        cluster.run_for(secs(30));
        cluster.world.heal();
        cluster.world.set_conditions(Conditions::faulty(0.05));
        cluster.run_for(secs(120));
        assert_eq!(cluster.newest().number, number);
    }
}

#[test]
fn a_node_that_is_deaf_or_mute_goes_down_alone_and_stays_down() {
    for seed in 0..20 {
        let cluster = Cluster::formed(seed, 4 + seed as usize / 2);
        let number = cluster.newest().number;
        for other in &cluster.hosts[1..] {
            let (from, to) = (cluster.machine(0), &other.machine);
            let (from, to) = if seed % 2 == 0 { (from, to) } else { (to, from) };
            cluster.world.cut_one_way(from, to);
        }
        cluster.until(secs(5), |cluster| cluster.state(0) == Some(State::Down));
        cluster.run_for(secs(30));
        assert_eq!(cluster.newest().number, number + 1);
        cluster.world.heal();
        cluster.settle(secs(5));
        assert_eq!(cluster.newest().number, number + 2);
    }
}

#[test]
fn a_pause_of_the_whole_cluster_marks_nobody_down() {
    let cluster = Cluster::formed(1, 9);
    let number = cluster.newest().number;
    let processes: Vec<_> = cluster.hosts.iter().filter_map(|host| host.machine.process()).collect();
    processes.iter().for_each(|process| process.pause());
    cluster.run_for(secs(60));
    for process in processes {
        process.resume();
        cluster.run_for(Duration::from_millis(200));
    }
    cluster.run_for(secs(10));
    assert_eq!(cluster.newest().number, number);
}

#[test]
fn a_flapping_node_waits_longer_each_time_up_to_a_cap() {
    let mut cluster = Cluster::formed(1, 6);
    let mut waits = Vec::new();
    for _ in 0..9 {
        cluster.machine(4).kill();
        cluster.settle(secs(4));
        cluster.start(4);
        waits.push(cluster.settle(secs(23)));
    }
    assert!(waits[2] < secs(2) && waits[5] > secs(7) && waits[8] > secs(19), "{waits:?}");
}

#[test]
fn a_mass_failure_is_all_marked_down_but_nobody_goes_out() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 20);
        let voters = cluster.voters();
        let dead: Vec<_> = (0..20).filter(|index| !voters[..3].contains(index)).take(14).collect();
        dead.iter().for_each(|&index| cluster.machine(index).kill());
        cluster.settle(secs(25));
        cluster.run_for(secs(100));
        assert!(cluster.newest().mass_failure);
        assert!(dead.iter().all(|&index| cluster.state(index) == Some(State::Down)));

        dead[1..].iter().for_each(|&index| cluster.start(index));
        cluster.settle(secs(20));
        assert_eq!((cluster.newest().mass_failure, cluster.state(dead[0])), (false, Some(State::Down)));
        cluster.until(secs(62), |cluster| cluster.state(dead[0]) == Some(State::Out));
    }
}

// Known issue: bug 2485.
#[test]
#[should_panic(expected = "a dead node never went out")]
fn three_dead_hosts_of_eight_go_out() {
    let cluster = Cluster::formed(1, 8);
    let voters = cluster.voters();
    let dead = Vec::from_iter((0..8).filter(|index| !voters.contains(index)));
    dead.iter().for_each(|&index| cluster.machine(index).kill());
    cluster.run_for(secs(300));
    assert!(dead.iter().all(|&index| cluster.state(index) == Some(State::Out)), "a dead node never went out");
}

#[test]
fn an_unfit_node_is_down_while_three_hosts_stay_up() {
    let cluster = Cluster::formed(1, 4);
    cluster.membership(0).set_fit(false);
    cluster.run_for(secs(2));
    cluster.membership(1).set_fit(false);
    cluster.run_for(secs(20));
    assert_eq!([0, 1].map(|index| cluster.state(index)), [Some(State::Down), Some(State::Up)]);
    (0..2).for_each(|index| cluster.membership(index).set_fit(true));
    cluster.settle(secs(3));
}

/// How many epochs ten minutes bring, while one host's round trips go round these, each for so long.
fn epochs_beside_a_slow_host(seed: u64, spells: &[(Duration, Duration)]) -> u64 {
    let cluster = Cluster::formed(seed, 12);
    let (number, end) = (cluster.newest().number, cluster.world.elapsed() + secs(600));
    for &(round_trip, length) in spells.iter().cycle().take_while(|_| cluster.world.elapsed() < end) {
        cluster.machine(7).set_extra_latency(round_trip / 2);
        cluster.run_for(length);
    }
    let epochs = cluster.newest().number - number;
    cluster.machine(7).set_extra_latency(Duration::ZERO);
    cluster.settle(secs(65));
    epochs
}

/// Bug 3701.
#[test]
fn a_host_that_stays_slow_goes_down_once_and_then_out() {
    let epochs =
        [3, 4, 5].map(|round_trip| epochs_beside_a_slow_host(round_trip, &[(secs(round_trip), secs(600))]));
    assert_eq!(epochs, [2; 3]);
}

/// Bug 3701.
#[test]
fn a_slow_host_with_quick_moments_soon_stays_down() {
    let spells = [(secs(5), secs(8)), (Duration::from_millis(200), secs(12))];
    let epochs = [1, 2, 3].map(|seed| epochs_beside_a_slow_host(seed, &spells));
    assert!(epochs.iter().all(|count| (3..=6).contains(count)), "{epochs:?}");
}

/// Pauses a node until it is down.
fn fall(cluster: &Cluster, node: usize) {
    let process = cluster.machine(node).process().expect("it runs");
    process.pause();
    cluster.settle(secs(5));
    process.resume();
}

/// Gives how long it then takes to be up.
fn fall_and_return(cluster: &Cluster, node: usize) -> Duration {
    fall(cluster, node);
    cluster.settle(secs(65))
}

#[test]
fn a_node_that_keeps_falling_waits_up_to_a_minute_unless_it_restarts() {
    let mut cluster = Cluster::formed(1, 8);
    let waits = [(); 6].map(|()| fall_and_return(&cluster, 4).as_secs());
    assert!(waits[0] < 2 && (9..13).contains(&waits[1]) && (59..63).contains(&waits[5]), "{waits:?}");
    cluster.machine(4).kill();
    cluster.settle(secs(4));
    cluster.start(4);
    cluster.settle(secs(2));
}

#[test]
fn a_node_that_keeps_falling_is_up_at_once_when_hosts_are_short() {
    let cluster = Cluster::formed(1, 5);
    (0..2).for_each(|_| _ = fall_and_return(&cluster, 4));
    let process = cluster.machine(4).process().expect("it runs");
    process.pause();
    cluster.settle(secs(5));
    process.resume();
    cluster.machine(3).kill();
    cluster.settle(secs(6));
}

/// Bug 4160.
#[test]
fn a_node_that_keeps_falling_is_up_at_once_unless_five_other_hosts_are() {
    let cluster = Cluster::formed(1, 5);
    let waits = [(); 3].map(|()| fall_and_return(&cluster, 4).as_secs());
    assert!(waits.iter().all(|&wait| wait < 2), "{waits:?}");
}

/// Bug 4160.
#[test]
fn a_node_that_is_well_again_is_not_kept_down_until_it_goes_out() {
    let mut cluster = Cluster::new(1, 8, 1);
    cluster.hosts.iter_mut().for_each(|host| host.config.repair_after = secs(8));
    cluster.start_all();
    cluster.settle(secs(10));
    (0..2).for_each(|_| _ = fall_and_return(&cluster, 4));
    fall(&cluster, 4);
    cluster.until(secs(65), |cluster| cluster.state(4) != Some(State::Down));
    assert_eq!(cluster.state(4), Some(State::Up));
}

/// Bug 4282.
#[test]
fn hiccups_that_would_mark_no_node_down_keep_none_down() {
    let cluster = Cluster::formed(1, 8);
    (0..3).for_each(|_| _ = fall_and_return(&cluster, 4));
    fall(&cluster, 4);
    let process = cluster.machine(4).process().expect("it runs");
    for _ in 0..3 {
        cluster.run_for(secs(15));
        process.pause();
        cluster.run_for(Duration::from_millis(1500));
        process.resume();
    }
    assert_eq!(cluster.state(4), Some(State::Up));
}
