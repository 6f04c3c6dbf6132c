//! A cluster that has had three hosts, and has shrunk to one voter.

use kelpie_epoch::State;
use kelpie_membership::{Request, RequestError};

use crate::cluster::{Cluster, secs};

/// Three nodes, of which all but the first `left` have been removed. Gives the voter too.
fn shrunk(seed: u64, left: usize) -> (Cluster, usize) {
    let cluster = Cluster::formed(seed, 3);
    let nodes = (left..3).map(|index| cluster.id(index)).collect();
    (left..3).for_each(|index| cluster.machine(index).kill());
    assert_eq!(cluster.request(0, Request::Remove { nodes }), Ok(()));
    cluster.settle(secs(5));
    cluster.run_for(secs(1));
    let [voter] = cluster.voters()[..] else { panic!("there is one voter") };
    (cluster, voter)
}

/// Starts new nodes, which know only of the node `via`.
fn add_nodes(cluster: &mut Cluster, count: usize, via: usize) -> Vec<usize> {
    let add = |_| {
        let index = cluster.add();
        cluster.hosts[index].config.join = vec![cluster.machine(via).address()];
        cluster.start(index);
        index
    };
    (0..count).map(add).collect()
}

#[test]
fn a_voter_rolled_back_to_when_it_was_the_only_one_decides_nothing() {
    for seed in 0..16 {
        let (mut cluster, voter) = shrunk(seed, 1 + seed as usize % 2);
        let copy = cluster.machine(voter).drive().copy();
        add_nodes(&mut cluster, 4, voter);
        cluster.settle(secs(10));
        assert_eq!(cluster.request(voter, Request::ScrubRate(Some(7))), Ok(()));

        if seed % 4 < 2 {
            cluster.machine(voter).kill()
        } else {
            cluster.machine(voter).reboot()
        }
        cluster.machine(voter).drive().restore(&copy);
        let others = cluster.running();
        others.iter().for_each(|&other| cluster.world.cut(cluster.machine(voter), cluster.machine(other)));
        for _ in 0..=seed {
            cluster.start(voter);
            cluster.run_for(secs(3));
        }
        // To the voter, this is just like a reboot after which the cluster grows for the first time.
        for newcomer in add_nodes(&mut cluster, 2, voter) {
            others.iter().for_each(|&it| cluster.world.cut(cluster.machine(newcomer), cluster.machine(it)));
        }
        cluster.run_for(secs(60));
        cluster.world.heal();
        cluster.settle(secs(30));
        assert_eq!(cluster.view(voter).settings.scrub_rate, Some(7), "seed {seed}: a decision was undone");
    }
}

#[test]
fn a_sole_voter_needs_no_operator_after_a_crash() {
    for seed in 0..6 {
        let (mut cluster, voter) = shrunk(seed, 1 + seed as usize % 2);
        cluster.start(voter);
        add_nodes(&mut cluster, 2, voter);
        cluster.settle(secs(5));
    }
}

#[test]
fn a_founder_needs_no_operator_after_a_reboot() {
    let mut cluster = Cluster::formed(1, 2);
    cluster.hosts.iter().for_each(|host| host.machine.power_cut());
    cluster.start_all();
    add_nodes(&mut cluster, 2, 0);
    cluster.settle(secs(5));
}

#[test]
fn a_sole_voter_that_was_rebooted_goes_on_once_that_incarnation_is_confirmed() {
    for seed in 0..6 {
        let left = 1 + seed as usize % 2;
        let (mut cluster, voter) = shrunk(seed, left);
        let via = (voter + 1) % left;
        let mut reboot = || {
            cluster.machine(voter).reboot();
            cluster.start(voter);
            cluster.run_for(secs(10));
            let incarnations = cluster.awaited_voters(via).and_then(|awaited| awaited.unconfirmed);
            Request::ConfirmVoters { incarnations: incarnations.expect("agreement waits") }
        };
        let (outdated, confirmation) = (reboot(), reboot());
        add_nodes(&mut cluster, 2, voter);
        for refused in [outdated, Request::ScrubRate(None), Request::AcceptLoss { lost: Vec::new() }] {
            let outcome = cluster.request(via, refused);
            let names_remedy =
                matches!(&outcome, Err(RequestError::Refused(why)) if why.contains("confirm-voter"));
            assert!(names_remedy, "{outcome:?}");
        }
        assert_eq!(cluster.request(via, confirmation), Ok(()));
        cluster.settle(secs(5));
        assert_eq!(cluster.voters().len(), left + 2);
    }
}

#[test]
fn the_loss_of_a_sole_voter_can_be_accepted_after_a_power_cut() {
    let (mut cluster, voter) = shrunk(1, 2);
    let (survivor, lost) = (1 - voter, vec![cluster.id(voter)]);
    cluster.hosts.iter().for_each(|host| host.machine.power_cut());
    cluster.start(survivor);
    cluster.run_for(secs(5));
    assert_eq!(cluster.request(survivor, Request::AcceptLoss { lost }), Ok(()));
    add_nodes(&mut cluster, 2, survivor);
    cluster.settle(secs(5));
}

#[test]
fn a_sole_voter_that_was_removed_while_cut_off_is_outranked_when_it_returns() {
    let (cluster, voter) = shrunk(1, 2);
    let (survivor, removed) = (1 - voter, cluster.id(voter));
    cluster.machine(voter).set_isolated(true);
    (0..5).for_each(|rate| assert_eq!(cluster.request(voter, Request::ScrubRate(Some(rate))), Ok(())));
    assert_eq!(cluster.request(survivor, Request::Remove { nodes: vec![removed] }), Ok(()));
    cluster.world.heal();
    cluster.run_for(secs(30));
    assert!([voter, survivor].iter().all(|&index| cluster.view(index).is_removed(removed)));
}

/// The one that is out may have come back, and have the only record of the voter's last epochs.
#[test]
fn a_sole_voter_is_not_done_without_unless_every_other_member_answers_or_is_named() {
    let cluster = Cluster::formed(1, 4);
    cluster.machine(3).kill();
    cluster.until(secs(75), |cluster| cluster.state(3) == Some(State::Out));
    cluster.machine(2).kill();
    assert_eq!(cluster.request(0, Request::Remove { nodes: vec![cluster.id(2)] }), Ok(()));
    cluster.settle(secs(5));
    let [voter] = cluster.voters()[..] else { panic!("there is one voter") };
    cluster.machine(voter).kill();
    let remove = |nodes: &[usize]| {
        cluster
            .request(1 - voter, Request::Remove { nodes: nodes.iter().map(|&it| cluster.id(it)).collect() })
    };
    assert!(matches!(remove(&[voter]), Err(RequestError::Refused(why)) if why.contains("n3 must answer")));
    assert_eq!(remove(&[voter, 3]), Ok(()));
    assert_eq!(cluster.voters(), [1 - voter]);
}
