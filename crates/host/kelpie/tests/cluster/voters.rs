//! Agreement on epochs through restarts, power cuts, rollbacks and emptied drives.

use std::time::Duration;

use crate::harness::*;

/// Longer than any timeout in agreement, past or present.
const LONG_SILENCE: Duration = Duration::from_secs(15);

fn await_problem(cluster: &Cluster, words: &str) {
    cluster.await_status(words, |status| status["problems"].to_string().contains(words));
}

/// A command is answered once the voters have agreed, which may be before this shows it.
fn epoch(cluster: &Cluster, node: usize) -> usize {
    cluster.metric(node, "epoch")
}

#[test]
fn voters_that_were_rolled_back_wait_for_the_one_that_remembers() {
    let mut cluster = Cluster::start(5);
    cluster.freeze(&[0, 1, 3, 4]);
    cluster.shell("mkdir old && cp --parents n[01]/member-? old");
    (0..2).for_each(|node| cluster.back_up_anchor(node));
    cluster.thaw(&[0, 1]);
    let before = epoch(&cluster, 0);
    cluster.via(0, "scrub pause");
    let decided = until("n0 to have the new epoch", || epoch(&cluster, 0), |&now| now > before);
    cluster.cut_power(&cluster.all());
    // Writing over the files keeps their inodes, as restoring a block device does.
    cluster.shell("for file in n[01]/member-?; do cat old/$file > $file; done");
    (0..2).for_each(|node| cluster.restore_anchor(node));

    cluster.revive(&[0, 1, 3, 4]);
    std::thread::sleep(LONG_SILENCE);
    assert!(epoch(&cluster, 0) < decided, "the voters went on without the one that remembers");
    await_problem(&cluster, "agreement on epochs waits for n2");
    cluster.revive(&[2]);
    assert_eq!(cluster.await_ok()["recovery"]["scrub_rate_limit"], 0);
}

#[test]
fn voters_that_crash_a_hundred_times_go_on_without_two_that_are_dead() {
    let mut cluster = Cluster::start(5);
    cluster.kill(&cluster.all());
    for start in 0..100 {
        (0..3).for_each(|node| cluster.spawn(node));
        std::thread::sleep(Duration::from_millis(start));
        cluster.kill(&[0, 1, 2]);
    }
    let before = cluster.log(0).len();
    cluster.revive(&[0, 1, 2]);
    cluster.await_state(4, "down");
    cluster.run("scrub pause");
    assert!(!cluster.log(0)[before..].contains("rolled back"));
}

#[test]
fn one_command_removes_the_voters_that_a_power_cut_took() {
    let mut cluster = Cluster::start(7);
    let image = cluster.fill("vm", 8 * MIB);
    let mut lost = cluster.voters()[..2].to_vec();
    lost.sort_unstable();
    let names = format!("n{} n{}", lost[0], lost[1]);
    cluster.cut_power(&cluster.all());
    let rest: Vec<_> = cluster.all().into_iter().filter(|node| !lost.contains(node)).collect();
    cluster.revive(&rest);

    await_problem(&cluster, &format!("`kelpie member remove {names}`"));
    cluster.try_run("scrub pause").exits(3).says("too few nodes");
    cluster.try_run(&format!("member remove n{} --yes", lost[0])).exits(1).says(&format!("n{}", lost[1]));
    cluster.run(&format!("member remove {names} --yes"));
    assert_eq!(cluster.names("member list").len(), 5);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_dead_host_of_three_is_shown_down_and_can_be_replaced() {
    let mut cluster = Cluster::start(3);
    let image = cluster.fill("vm", 8 * MIB);
    cluster.destroy(&[1]);
    let newcomer = cluster.plan_node();
    cluster.spawn(newcomer);
    cluster.await_state(1, "down");
    await_problem(&cluster, "`kelpie member remove n1`");
    cluster.run("member remove n1 --yes");
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn two_emptied_voters_of_three_or_four_are_admitted_on_the_operators_word() {
    for size in [3, 4] {
        let mut cluster = Cluster::start(size);
        let image = cluster.fill("vm", 8 * MIB);
        cluster.run("scrub pause");
        let status = || cluster.via(2, "status");
        until("n2 to have the new epoch", status, |it| it["recovery"]["scrub_rate_limit"] == 0);
        cluster.destroy(&[0, 1]);
        let epoch_before = epoch(&cluster, 2);
        [0, 1].into_iter().for_each(|node| cluster.spawn(node));
        cluster.await_unconfirmed();
        cluster.try_via(2, "scrub resume").exits(1).says("kelpie cluster confirm-voter");
        assert_eq!(epoch(&cluster, 2), epoch_before, "it made an epoch, though it may have been removed");
        cluster.confirm_voters();
        cluster.assert_heals(&[("vm", &image)]);
        assert_eq!(cluster.run("status")["recovery"]["scrub_rate_limit"], 0);
    }
}

#[test]
fn the_voter_of_a_cluster_that_has_shrunk_to_one_node_is_confirmed_after_a_reboot() {
    let mut cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    cluster.destroy(&[1, 2]);
    cluster.run("member remove n1 n2 --yes");
    until("n0 to have the new epoch", || cluster.names("member list"), |names| names == &["n0"]);
    let shrunk = epoch(&cluster, 0);
    cluster.cut_power(&[0]);
    cluster.revive(&[0]);
    let newcomers = [cluster.plan_node(), cluster.plan_node()];
    newcomers.into_iter().for_each(|node| cluster.spawn(node));

    await_problem(&cluster, "kelpie cluster confirm-voter");
    cluster.try_via(0, "scrub pause").exits(1).says("kelpie cluster confirm-voter");
    assert_eq!(epoch(&cluster, 0), shrunk, "it made an epoch, though it may have been rolled back");
    cluster.via(0, "cluster confirm-voter");
    cluster.assert_heals(&[("vm", &image)]);
}
