//! An operator's requests.

use kelpie_epoch::State;
use kelpie_membership::{Request, RequestError, StartError};

use crate::cluster::{Cluster, secs};

#[test]
fn a_request_returns_with_its_epoch_even_if_the_first_voter_is_frozen() {
    let cluster = Cluster::formed(1, 7);
    let frozen = cluster.voters()[0];
    cluster.machine(frozen).process().expect("it runs").pause();
    for index in cluster.running() {
        let change = || cluster.request(index, Request::RecoveryRate(Some(index as u64)));
        // A node that has yet to hear of the last change is superseded by it, and a client then asks again.
        let is_behind = cluster.view(index).number < cluster.newest().number;
        let outcome = match change() {
            Err(RequestError::Superseded) if is_behind => {
                assert_ne!(cluster.newest().settings.recovery_rate, Some(index as u64), "it was carried out");
                change()
            }
            outcome => outcome,
        };
        assert_eq!(outcome, Ok(()));
        assert_eq!(cluster.view(index).settings.recovery_rate, Some(index as u64));
    }
}

#[test]
fn a_node_in_maintenance_never_goes_out() {
    let cluster = Cluster::formed(1, 6);
    let node = cluster.id(5);
    assert_eq!(cluster.request(0, Request::Maintenance { node, on: true }), Ok(()));
    cluster.machine(5).kill();
    cluster.run_for(secs(200));
    assert_eq!(cluster.state(5), Some(State::Down));
    assert_eq!(cluster.request(0, Request::Maintenance { node, on: false }), Ok(()));
    assert!(cluster.until(secs(62), |cluster| cluster.state(5) == Some(State::Out)) > secs(59));
}

#[test]
fn a_removed_node_stays_removed_until_its_folder_is_emptied() {
    let mut cluster = Cluster::formed(1, 5);
    let node = cluster.id(1);
    assert!(matches!(
        cluster.request(0, Request::Remove { nodes: vec![node] }),
        Err(RequestError::Refused(_))
    ));
    assert_eq!(cluster.request(0, Request::Drain { node, on: true }), Ok(()));
    assert_eq!(cluster.request(0, Request::Remove { nodes: vec![node] }), Ok(()));
    cluster.run_for(secs(10));
    assert_eq!((cluster.state(1), cluster.voters().len()), (None, 4));
    cluster.start(1);
    cluster.run_for(secs(2));
    assert_eq!(cluster.outcome(1), Some(Err(StartError::Removed)));
    cluster.machine(1).drive().wipe();
    cluster.start(1);
    cluster.settle(secs(2));
}

#[test]
fn a_lost_majority_halts_agreement_until_the_loss_is_accepted() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 5 + seed as usize);
        let gone = cluster.voters()[..3].to_vec();
        let lost: Vec<_> = gone.iter().map(|&index| cluster.id(index)).collect();
        gone.iter().for_each(|&index| cluster.machine(index).kill());
        let (survivor, number) = (*cluster.running().last().expect("some survive"), cluster.newest().number);
        cluster.start(survivor);
        cluster.run_for(secs(30));
        assert_eq!((cluster.view(survivor).number, cluster.newest().number), (number, number));
        assert!(!cluster.problems().is_empty());
        assert_eq!(cluster.request(survivor, Request::ScrubRate(None)), Err(RequestError::Unavailable));

        for wrong in [lost[..2].to_vec(), [lost.clone(), vec![cluster.id(survivor)]].concat()] {
            let outcome = cluster.request(survivor, Request::AcceptLoss { lost: wrong });
            assert!(matches!(outcome, Err(RequestError::Refused(_))), "{outcome:?}");
        }
        assert_eq!(cluster.request(survivor, Request::AcceptLoss { lost: lost.clone() }), Ok(()));
        cluster.settle(secs(8));
        assert_eq!(cluster.newest().removed, lost.iter().copied().collect());

        // One of them wasn't lost after all, but it stays removed. Then they all get new drives.
        cluster.hosts[gone[0]].config.join = vec![cluster.machine(survivor).address()];
        cluster.start(gone[0]);
        cluster.run_for(secs(8));
        assert!(cluster.view(survivor).member(lost[0]).is_none());
        cluster.machine(gone[0]).kill();
        gone.iter().for_each(|&index| cluster.machine(index).drive().wipe());
        for &index in &gone {
            cluster.hosts[index].config.join = vec![cluster.machine(survivor).address()];
            cluster.start(index);
        }
        cluster.settle(secs(8));
        assert_eq!(cluster.voters().len(), 5);
    }
}

#[test]
fn sides_that_have_given_each_other_up_stay_apart() {
    for seed in 0..10 {
        let mut cluster = Cluster::formed(seed, 9);
        cluster.forks_allowed = true;
        // On each side of a three-way partition, an operator gives up on the other two.
        let voters = cluster.voters();
        let side = |index: usize| voters.iter().position(|&voter| voter == index).unwrap_or(index) % 3;
        for (one, other) in (0..9).flat_map(|one| (0..one).map(move |other| (one, other))) {
            if side(one) != side(other) {
                cluster.world.cut(cluster.machine(one), cluster.machine(other));
            }
        }
        for &operator in &voters[..3] {
            let lost =
                (0..9).filter(|&index| side(index) != side(operator)).map(|it| cluster.id(it)).collect();
            assert_eq!(cluster.request(operator, Request::AcceptLoss { lost }), Ok(()));
        }
        cluster.run_for(secs(10));
        assert!(!cluster.history.borrow().forks.is_empty());
        let before: Vec<_> = (0..9).map(|index| cluster.view(index)).collect();
        cluster.world.heal();
        cluster.run_for(secs(30));
        // Each has saved writes of its own, so none may replace another. The operator stops those that aren't wanted.
        for (index, view) in before.iter().enumerate() {
            assert_eq!(**cluster.view(index), ***view, "seed {seed}");
            let is_kept = |other: usize| !view.is_removed(cluster.id(other));
            assert!((0..9).all(|other| is_kept(other) == (side(other) == side(index))));
        }
        assert_eq!(cluster.running().len(), 9, "seed {seed}");
        (0..9).filter(|&index| side(index) != 0).for_each(|index| cluster.machine(index).kill());
        cluster.settle(secs(0));
    }
}
