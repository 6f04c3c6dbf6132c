//! Neighbouring releases in one cluster, and those that are too far from it.

use std::ops::RangeInclusive;
use std::time::Duration;

use kelpie_epoch::{Release, State};
use kelpie_membership::{Request, RequestError, StartError};

use crate::cluster::{ABANDONED, Cluster, secs};

const UPGRADE: Request = Request::Upgrade { format: 12 };
const OLD: RangeInclusive<u32> = 11..=11;
const NEW: RangeInclusive<u32> = 11..=12;
const NEWER: RangeInclusive<u32> = 12..=13;

fn install(cluster: &mut Cluster, index: usize, formats: RangeInclusive<u32>) {
    let (oldest_format, newest_format) = formats.into_inner();
    cluster.hosts[index].config.release =
        Release { version: format!("0.{newest_format}.0"), oldest_format, newest_format };
    cluster.start(index);
}

/// It was founded on the old release.
fn all_on_new_release(seed: u64, count: usize) -> Cluster {
    let mut cluster = Cluster::new(seed, count, 1);
    for formats in [OLD, NEW] {
        (0..count).for_each(|index| install(&mut cluster, index, formats.clone()));
        cluster.settle(secs(20));
    }
    cluster
}

#[track_caller]
fn assert_upgrade_is_refused(cluster: &Cluster, words: &str) {
    let outcome = cluster.request(0, UPGRADE);
    assert!(matches!(&outcome, Err(RequestError::Refused(why)) if why.contains(words)), "{outcome:?}");
    assert_eq!(cluster.newest().format, 11);
}

#[track_caller]
fn refused_start(cluster: &mut Cluster, index: usize, formats: RangeInclusive<u32>) -> StartError {
    install(cluster, index, formats);
    cluster.until(secs(10), |cluster| cluster.outcome(index).is_some());
    cluster.outcome(index).expect("it has one").expect_err("it is refused")
}

#[test]
fn a_release_can_be_taken_back_until_the_upgrade_and_not_after() {
    let mut cluster = all_on_new_release(1, 6);
    cluster.machine(4).kill();
    assert_upgrade_is_refused(&cluster, "on n4 isn't known");
    install(&mut cluster, 4, OLD);
    cluster.settle(secs(20));
    assert_eq!(cluster.newest().releases[&cluster.id(4)].version, "0.11.0");
    assert_upgrade_is_refused(&cluster, "on n4 lacks format 12");

    install(&mut cluster, 4, NEW);
    cluster.settle(secs(20));
    assert_eq!(cluster.request(0, UPGRADE), Ok(()));
    cluster.until(secs(10), |cluster| cluster.view(4).format == 12);
    assert_eq!(refused_start(&mut cluster, 4, OLD), StartError::NewerFormat { found: 12, known: 11 });
    install(&mut cluster, 4, NEWER);
    cluster.settle(secs(20));
    assert_eq!(cluster.newest().format, 12);
}

/// Bug 2602.
#[test]
fn an_emptied_founder_on_the_new_release_keeps_no_old_member_from_starting() {
    let mut cluster = Cluster::new(1, 5, 1);
    (0..5).for_each(|index| install(&mut cluster, index, OLD));
    cluster.settle(secs(20));
    cluster.hosts.iter().for_each(|host| host.machine.power_cut());
    cluster.machine(0).drive().wipe();
    install(&mut cluster, 0, NEW);
    cluster.run_for(secs(5));
    assert_eq!(cluster.view(0).format, 12);
    let mistaken = cluster.machine(0).process().expect("it runs");
    for index in 1..5 {
        cluster.start(index);
        cluster.run_for(secs(1));
        assert_eq!(cluster.outcome(index).and_then(Result::err), None, "n{index} was refused");
    }
    cluster.until(secs(20), |_| mistaken.halt_reason().as_deref() == Some(ABANDONED));
    cluster.start(0);
    cluster.settle(secs(20));
    assert_eq!((cluster.view(0).format, cluster.view(0).members.len()), (11, 5));
}

#[test]
fn a_new_cluster_tells_a_newcomer_that_is_too_old_so() {
    let mut cluster = Cluster::new(1, 2, 1);
    install(&mut cluster, 0, NEW);
    cluster.run_for(secs(5));
    let said = refused_start(&mut cluster, 1, OLD).to_string();
    assert!(said.contains("n1 runs kelpie 0.11.0, which is too old"), "{said}");
    assert_eq!(cluster.view(0).members.len(), 1);
}

#[test]
fn a_newcomer_that_is_too_new_or_too_old_is_told_so_and_founds_nothing() {
    let mut cluster = all_on_new_release(1, 5);
    let newcomer = cluster.add();
    cluster.hosts[newcomer].config.bootstrap = true;
    let said = refused_start(&mut cluster, newcomer, NEWER).to_string();
    assert!(said.contains("n5 runs kelpie 0.13.0, which is too new"), "{said}");
    assert!(
        (0..3)
            .any(|index| cluster.membership(index).recent_refusal().is_some_and(|it| it.to_string() == said))
    );

    assert_eq!(cluster.request(0, UPGRADE), Ok(()));
    cluster.settle(secs(10));
    let newcomer = cluster.add();
    let said = refused_start(&mut cluster, newcomer, OLD).to_string();
    assert!(said.contains("n6 runs kelpie 0.11.0, which is too old"), "{said}");
    cluster.settle(secs(10));
    assert_eq!((cluster.running().len(), cluster.history.borrow().foundings), (5, 1));
}

#[test]
fn a_member_that_was_out_for_the_upgrade_returns_only_on_the_new_release() {
    let mut cluster = all_on_new_release(1, 7);
    install(&mut cluster, 6, OLD);
    cluster.settle(secs(20));
    cluster.machine(6).process().expect("it runs").pause();
    cluster.until(secs(100), |cluster| cluster.state(6) == Some(State::Out));
    cluster.settle(secs(10));
    assert_eq!(cluster.request(0, UPGRADE), Ok(()));
    cluster.settle(secs(10));

    cluster.machine(6).process().expect("it is paused").resume();
    cluster.until(secs(30), |cluster| cluster.machine(6).process().is_none());
    assert!(matches!(refused_start(&mut cluster, 6, OLD), StartError::WrongRelease(_)));
    install(&mut cluster, 6, NEW);
    cluster.settle(secs(20));
    assert_eq!((cluster.running().len(), cluster.view(6).format), (7, 12));
}

#[test]
fn a_voter_that_is_taken_back_during_the_upgrade_never_sees_the_new_format() {
    let upgrades = (0..80).filter(|&step| {
        let mut cluster = all_on_new_release(step, 6);
        let [via, voter] = [step + 1, step].map(|seat| cluster.voters()[seat as usize % 5]);
        let (membership, process) =
            (cluster.membership(via), cluster.machine(via).process().expect("it runs"));
        drop(process.spawn(async move { membership.request(UPGRADE).await }));
        cluster.run_for(Duration::from_micros(step * step * 20));
        install(&mut cluster, voter, OLD);
        cluster.run_for(secs(30));
        let is_upgraded = cluster.newest().format == 12;
        let expected = (0..6).filter(|&index| index != voter || !is_upgraded);
        assert_eq!(cluster.running(), Vec::from_iter(expected), "step {step}");
        if cluster.outcome(voter) == Some(Ok(())) {
            assert_eq!(cluster.view(voter).format, 11, "step {step}");
        }
        install(&mut cluster, voter, NEW);
        cluster.settle(secs(30));
        is_upgraded
    });
    assert!((1..80).contains(&upgrades.count()), "the race always ended alike");
}
