//! Epochs and proposals that only one voter has, which may be the real cluster's or undone ones.

use std::time::Duration;

use kelpie_membership::Request;
use kelpie_sim_env::DriveImage;
use kelpie_types::NodeId;

use crate::cluster::{Cluster, secs};

/// Six hosts, of which one that doesn't vote is off and down. Gives that one, and a backup of all.
fn with_one_down(seed: u64) -> (Cluster, usize, NodeId, Vec<DriveImage>) {
    let cluster = Cluster::formed(seed, 6);
    let down = (0..6).find(|index| !cluster.voters().contains(index)).expect("five vote");
    let id = cluster.id(down);
    cluster.machine(down).power_cut();
    cluster.settle(secs(20));
    cluster.run_for(secs(1));
    let backup = cluster.hosts.iter().map(|host| host.machine.drive().copy()).collect();
    (cluster, down, id, backup)
}

fn restore_all_but(cluster: &Cluster, spared: usize, backup: &[DriveImage]) {
    for (index, image) in backup.iter().enumerate() {
        cluster.machine(index).power_cut();
        if index != spared {
            cluster.machine(index).drive().restore(image);
        }
    }
}

/// Only the first voter remembers that the node was removed. These are also the bits of a removal that three voters
/// decided, two of which were then rolled back.
fn with_a_forgotten_removal(seed: u64) -> (Cluster, usize, NodeId) {
    let (mut cluster, down, id, backup) = with_one_down(seed);
    let voter = cluster.voters()[0];
    assert_eq!(cluster.request(voter, Request::Remove { nodes: vec![id] }), Ok(()));
    cluster.run_for(secs(1));
    restore_all_but(&cluster, voter, &backup);
    cluster.start_all();
    (cluster, down, id)
}

/// Bug 1000 takes hosts that go back whole.
#[test]
fn a_removal_needs_no_operator_after_two_of_its_three_voters_volumes_go_back() {
    let (mut cluster, down, id, backup) = with_one_down(1);
    let voters = cluster.voters();
    voters[3..].iter().for_each(|&index| cluster.machine(index).power_cut());
    assert_eq!(cluster.request(voters[0], Request::Remove { nodes: vec![id] }), Ok(()));
    cluster.run_for(secs(1));
    voters.iter().for_each(|&index| cluster.machine(index).power_cut());
    voters[1..3].iter().for_each(|&index| cluster.machine(index).drive().restore_volume(&backup[index]));
    cluster.start_all();
    cluster.machine(down).kill();
    cluster.settle(secs(60));
    assert!(cluster.newest().is_removed(id));
}

// Known issue: bug 1000.
#[test]
#[should_panic(expected = "two rollbacks need an operator")]
fn a_removal_that_one_voter_remembers_needs_no_operator() {
    let (cluster, down, _) = with_a_forgotten_removal(1);
    cluster.machine(down).kill();
    cluster.run_for(secs(60));
    assert!(cluster.is_settled(), "two rollbacks need an operator");
}

#[test]
fn a_removal_that_one_voter_remembers_is_taken_on_only_at_an_operators_word() {
    for seed in 0..8 {
        let (cluster, down, id) = with_a_forgotten_removal(seed);
        let voters = cluster.voters();
        cluster.run_for(secs(30));
        assert_eq!(cluster.awaited_voters(voters[0]).map(|it| it.behind.len()), Some(4), "seed {seed}");
        assert!(cluster.confirm_history(voters[0]).is_err(), "seed {seed}: the removed node is running");
        for &index in &voters[1..] {
            assert!(!cluster.view(index).is_removed(id) && !cluster.membership(index).is_contested());
        }
        cluster.machine(down).kill();
        assert_eq!(cluster.confirm_history(voters[0]), Ok(()), "seed {seed}");
        cluster.settle(secs(20));
        assert!(cluster.newest().is_removed(id));
    }
}

/// The power fails at every moment of the round in turn, until the voter is left with the proposal and not the epoch.
#[test]
fn a_proposal_that_one_voter_remembers_removes_no_running_node() {
    let is_held_back =
        |cluster: &Cluster| cluster.problems().iter().any(|it| it.contains("unfinished order"));
    let attempt = |millis| {
        let (mut cluster, down, id, backup) = with_one_down(1);
        let voter = cluster.voters()[0];
        let latency = Duration::from_millis(10);
        cluster.hosts.iter().for_each(|host| host.machine.drive().set_latency(latency..=latency));
        let (membership, process) = (cluster.membership(voter), cluster.machine(voter).process().unwrap());
        drop(process.spawn(async move { membership.request(Request::Remove { nodes: vec![id] }).await }));
        cluster.run_for(Duration::from_millis(millis));
        restore_all_but(&cluster, voter, &backup);
        cluster.forks_allowed = true;
        cluster.start_all();
        cluster.run_for(secs(10));
        assert!(!cluster.view(down).is_removed(id), "a running node is removed, after a cut at {millis} ms");
        is_held_back(&cluster).then_some((cluster, down, id))
    };
    let (cluster, down, id) = (0..4000).step_by(10).find_map(attempt).expect("no cut leaves the proposal");
    cluster.machine(down).kill();
    cluster.settle(secs(20));
    assert!(cluster.newest().is_removed(id) && !is_held_back(&cluster));
}

#[test]
fn one_of_three_that_goes_back_follows_the_other_two_only_if_those_have_run_throughout() {
    for (seed, are_rebooted) in (0..8).zip([false, true].into_iter().cycle()) {
        let mut cluster = Cluster::formed(seed, 3);
        cluster.run_for(secs(1));
        let copy = cluster.machine(2).drive().copy();
        cluster.machine(2).reboot();
        cluster.start(2);
        cluster.settle_once_confirmed(0, secs(10));
        cluster.run_for(secs(1));
        (0..3).filter(|&index| are_rebooted || index == 2).for_each(|index| cluster.machine(index).reboot());
        cluster.machine(2).drive().restore(&copy);
        cluster.start_all();
        cluster.run_for(secs(20));
        assert_eq!(cluster.stored_era(2) != cluster.stored_era(0), are_rebooted, "seed {seed}");
        if are_rebooted {
            assert!(cluster.confirm_history(2).is_err(), "seed {seed}: the older side takes no word");
            assert_eq!(cluster.confirm_history(0), Ok(()), "seed {seed}");
        }
        cluster.settle_once_confirmed(2, secs(20));
    }
}
