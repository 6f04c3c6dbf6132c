//! Three or four voters or keepers, of whom all but two may have been the only ones to store a decision.

use std::rc::Rc;

use kelpie_node_api::{ClusterCommand, Health};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

fn part(cluster: &Cluster, some: &[usize], others: &[usize]) {
    for (&one, &other) in some.iter().flat_map(|one| others.iter().map(move |other| (one, other))) {
        cluster.world.cut(&cluster.machine(one), &cluster.machine(other));
    }
}

/// Two of a disk's keepers are cut off under its VM, and removed. Others join, and a new VM writes. Then the rest of
/// those keepers go back to before that, and reach only the two, which have run on unaware. Gives the rest.
async fn roll_back_beside_two_removed_keepers(cluster: &Rc<Cluster>) -> Vec<usize> {
    write_slots(&create(cluster, "disk", 0).await, 2, 1).await;
    cluster.sleep(2 * QUIET).await;
    let keepers = locate(cluster, "disk").await.0;
    let (leavers, stayers) = keepers.split_at(2);
    let old_vm = cluster.server(leavers[0]).open("disk").await.unwrap();
    let backups: Vec<_> = stayers.iter().map(|&node| cluster.machine(node).drive().copy()).collect();
    let newcomers = [10, 11, 12].map(|host| cluster.add(host));
    let all_but = |some: &[usize]| Vec::from_iter(cluster.nodes().filter(|node| !some.contains(node)));
    part(cluster, leavers, &all_but(leavers));
    cluster.sleep(secs(10)).await;

    let server = cluster.server(stayers[0]);
    let nodes = leavers.iter().map(|&node| cluster.member(node).name.clone()).collect();
    assert_eq!(server.administer(ClusterCommand::Remove { nodes, yes: true }).await, Some(Ok(())));
    newcomers.into_iter().for_each(|node| cluster.start(node));
    cluster.sleep(secs(30)).await;
    write_slots(&server.open("disk").await.unwrap(), 2, 2).await;
    cluster.sleep(secs(30)).await;
    assert_eq!(server.status().await.unwrap().health, Health::Ok);

    cluster.world.heal();
    part(cluster, &keepers, &all_but(&keepers));
    for (&node, backup) in stayers.iter().zip(&backups) {
        cluster.machine(node).power_cut();
        cluster.machine(node).drive().restore(backup);
        cluster.start(node);
    }
    cluster.sleep(secs(20)).await;
    expect_nothing_stale(&old_vm).await;
    assert!(old_vm.write(0, block(3)).await.is_err(), "a removed node saved a write");
    drop(old_vm);
    for &node in &keepers {
        if let Ok(guest) = cluster.server(node).open("disk").await {
            expect_nothing_stale(&guest).await;
        }
    }
    stayers.to_vec()
}

async fn expect_nothing_stale(guest: &Guest) {
    let read = guest.read(0, BLOCK).await;
    assert!(
        read.is_err() || read.is_ok_and(|bytes| bytes == block(2)),
        "the old cluster served a stale block"
    );
}

async fn expect_healing(cluster: &Cluster, number: u64) {
    cluster.until_healthy(RECOVERY).await;
    expect_slots(&open(cluster, "disk").await, 2, number).await;
    expect_three_copies(cluster, "disk").await;
}

#[test]
fn two_removed_hosts_of_three_that_run_on_serve_nothing_with_the_third_rolled_back() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let stayers = roll_back_beside_two_removed_keepers(&cluster).await;
        assert!(cluster.server(stayers[0]).is_confirmation_advised().await);
        // The operator sees that the list is out of date, and mends the network.
        cluster.world.heal();
        cluster.sleep(secs(60)).await;
        expect_healing(&cluster, 2).await;
    });
}

/// A set has a seat on each host at most, so it may be smaller than the number of voters.
#[test]
fn two_removed_keepers_of_three_or_four_serve_nothing_stale_however_many_the_voters_are() {
    for (nodes, hosts) in [(4, 3), (6, 3), (5, 4)] {
        Cluster::simulate(1, Layout { hosts, ..Layout::of(nodes) }, async |cluster| {
            roll_back_beside_two_removed_keepers(&cluster).await;
            cluster.world.heal();
            cluster.sleep(secs(60)).await;
            expect_healing(&cluster, 2).await;
        });
    }
}

#[test]
fn one_of_three_hosts_that_is_rebooted_or_emptied_is_taken_back_on_the_operators_word() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
        cluster.machine(1).power_cut();
        cluster.start(1);
        cluster.confirm_voters().await;
        expect_healing(&cluster, 1).await;
        cluster.destroy(2);
        cluster.start(2);
        cluster.confirm_voters().await;
        expect_healing(&cluster, 1).await;
    });
}

#[test]
fn three_hosts_need_no_operator_when_their_processes_are_restarted() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
        for restarted in [0..1, 1..3, 0..3] {
            restarted.for_each(|node| cluster.start(node));
            cluster.sleep(secs(5)).await;
            expect_healing(&cluster, 1).await;
        }
    });
}

#[test]
fn four_nodes_need_no_operator_when_they_are_rebooted_in_turn() {
    for hosts in [3, 4] {
        Cluster::simulate(1, Layout { hosts, ..Layout::of(4) }, async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
            for node in cluster.nodes() {
                cluster.machine(node).power_cut();
                cluster.start(node);
                cluster.sleep(secs(5)).await;
                expect_healing(&cluster, 1).await;
            }
        });
    }
}

/// Says whether a write is served with two of five hosts down, while a third is up and perhaps draining.
fn serves_with_two_of_five_down(is_draining: bool) -> bool {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_block(&guest, 0, 1).await;
        administer(&cluster, ClusterCommand::Drain { node: "n4".into(), on: is_draining }).await;
        cluster.sleep(secs(60)).await;
        [2, 3].into_iter().for_each(|node| cluster.machine(node).kill());
        guest.write(0, block(2)).await.is_ok()
    })
}

// Known issue: bug 629.
#[test]
#[should_panic(expected = "three hosts are up")]
fn five_hosts_serve_with_two_down_while_another_is_draining() {
    assert!(serves_with_two_of_five_down(true), "three hosts are up, and the disk has stopped");
}

#[test]
fn five_hosts_serve_with_two_down_while_none_is_draining() {
    assert!(serves_with_two_of_five_down(false));
}

/// The ways out of bug 629: one of the two returns, or both are removed and the drain is called off.
#[test]
fn a_stop_beside_a_draining_host_is_explained_and_can_be_ended() {
    for does_one_return in [true, false] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, 8, 1).await;
            administer(&cluster, ClusterCommand::Drain { node: "n4".into(), on: true }).await;
            cluster.sleep(secs(60)).await;
            [2, 3].into_iter().for_each(|node| cluster.machine(node).kill());
            cluster.sleep(secs(30)).await;
            let server = cluster.server(0);
            let problems = server.status().await.unwrap().problems;
            assert!(problems[0].ends_with("apart from what is draining: n4"), "{problems:?}");

            if does_one_return {
                cluster.start(2);
            } else {
                let nodes = vec!["n2".into(), "n3".into()];
                let cancel = ClusterCommand::Drain { node: "n4".into(), on: false };
                for command in [cancel, ClusterCommand::Remove { nodes, yes: false }] {
                    assert_eq!(server.administer(command).await, Some(Ok(())));
                }
            }
            cluster.sleep(secs(30)).await;
            let guest = open(&cluster, "disk").await;
            expect_slots(&guest, 8, 1).await;
            write_slots(&guest, 8, 20).await;
            if does_one_return {
                cluster.start(3);
            }
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&guest, 8, 20).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

/// The takeover spares the keeper that went back, and so can't commit without the one that is draining.
#[test]
fn a_drain_does_not_hold_up_a_takeover_after_a_power_cut_and_two_losses() {
    let (emptied, draining, rolled_back) = (0, 1, 2);
    Cluster::simulate(1, Layout::of(4), async |cluster| {
        let backup = cluster.machine(rolled_back).drive().copy();
        write_slots(&create(&cluster, "disk", 0).await, 2, 1).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.destroy(emptied);
        cluster.machine(rolled_back).drive().restore(&backup);
        // No takeover gets its newcomer before the drain begins.
        cluster.world.lose_calls_to(Some(kelpie_peers::Kind::Install as u8));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.confirm_voters().await;
        cluster.sleep(secs(10)).await;
        let node = cluster.member(draining).name.clone();
        administer(&cluster, ClusterCommand::Drain { node, on: true }).await;
        cluster.sleep(secs(2)).await;
        cluster.world.lose_calls_to(None);
        expect_healing(&cluster, 1).await;
    });
}
