//! Hundreds of nodes. The times are the fake world's.

use std::collections::BTreeSet;
use std::time::Duration;

use kelpie_env::Lane;
use kelpie_epoch::State;
use kelpie_membership::Request;
use kelpie_sim_env::{Conditions, Traffic};

use crate::cluster::{Cluster, secs};

/// Started over ten seconds, 2 ms apart.
fn large(count: usize) -> Cluster {
    let mut cluster = Cluster::new(1, count, 30);
    let latency = Duration::from_micros(800)..=Duration::from_micros(1200);
    cluster.world.set_conditions(Conditions { latency, ..Conditions::default() });
    for index in 0..count {
        cluster.start(index);
        cluster.run_for(secs(10) / count as u32);
    }
    let took = secs(10) + cluster.settle(secs(20));
    println!("{count} nodes formed a cluster in {took:?} and {} epochs", cluster.newest().number);
    assert!(cluster.newest().number < 40);
    cluster
}

/// The most messages that any node sends in ten idle seconds.
fn idle_messages(cluster: &Cluster) -> u64 {
    cluster.run_for(secs(3));
    let sent = || cluster.hosts.iter().map(|host| host.machine.sent()).collect::<Vec<_>>();
    let before = sent();
    cluster.run_for(secs(10));
    let idle = sent().into_iter().zip(before).map(|(after, before)| {
        let probes = |traffic: Traffic| traffic.lane_bytes(Lane::Probe);
        let other_calls = |traffic: Traffic| traffic.total_bytes() - traffic.datagram_bytes - probes(traffic);
        assert_eq!(other_calls(after), other_calls(before));
        assert!(probes(after) - probes(before) < 300_000);
        after.messages - before.messages
    });
    idle.max().expect("there are nodes")
}

#[test]
fn a_thousand_nodes_get_an_epoch_quickly_and_idle_as_cheaply_as_ten() {
    let cluster = large(1000);
    let (small, large) = (idle_messages(&Cluster::formed(1, 10)), idle_messages(&cluster));
    println!("idle messages in 10 s: {small} with 10 nodes, {large} with 1,000");
    assert!(large <= small + small / 10);

    assert_eq!(cluster.request(999, Request::ScrubRate(Some(1))), Ok(()));
    cluster.settle(secs(2));
    let history = cluster.history.borrow();
    let seen = history.epochs.values().last().expect("there are epochs");
    println!("an epoch reached all 1,000 in {:?}", seen.last - seen.first);
    assert!(seen.last - seen.first < secs(1));
}

#[test]
fn a_rack_of_600_nodes_goes_down_in_two_epochs_at_most_and_then_out() {
    let mut cluster = large(600);
    let racks: BTreeSet<_> = cluster.voters().iter().map(|index| index % 30).collect();
    assert_eq!(racks.len(), 5);
    let rack: Vec<_> = (cluster.voters()[0] % 30..600).step_by(30).collect();
    let number = cluster.newest().number;
    rack.iter().for_each(|&index| cluster.machine(index).kill());
    let took = cluster.settle(secs(8));
    println!("a rack went down in {took:?} and {} epochs", cluster.newest().number - number);
    assert!(cluster.newest().number <= number + 2);
    cluster.until(secs(65), |cluster| rack.iter().all(|&index| cluster.state(index) == Some(State::Out)));

    cluster.hosts.iter().for_each(|host| host.machine.power_cut());
    let number = cluster.newest().number;
    cluster.start_all();
    let took = cluster.settle(secs(20));
    println!("a power cut ended in {took:?} and {} epochs", cluster.newest().number - number);
}

/// Prints how long `work` took, and what it had the busiest of the present voters send and receive. Gives its epochs.
fn epochs_of(cluster: &mut Cluster, what: &str, work: impl FnOnce(&mut Cluster)) -> u64 {
    let (voters, number, began) = (cluster.voters(), cluster.newest().number, cluster.world.elapsed());
    let totals = |cluster: &Cluster, voter| {
        let (sent, received) = (cluster.machine(voter).sent(), cluster.machine(voter).received());
        (sent.messages + received.messages, sent.total_bytes() + received.total_bytes())
    };
    let before = Vec::from_iter(voters.iter().map(|&voter| totals(cluster, voter)));
    work(cluster);
    let costs = voters.iter().zip(before).map(|(&voter, before)| {
        let after = totals(cluster, voter);
        (after.0 - before.0, after.1 - before.1)
    });
    let ((messages, bytes), epochs) = (costs.max().unwrap(), cluster.newest().number - number);
    let took = cluster.world.elapsed() - began;
    println!("{what}: {took:.1?}, {epochs} epochs, {messages} messages and {} KiB at a voter", bytes >> 10);
    epochs
}

/// With `KELPIE_SIM_GATEWAYS=1000` it takes over a minute, and prints the figures of `docs/gateway-only.md`.
#[test]
fn gateways_come_and_go_in_batches_and_no_power_cut_waits_for_them() {
    let count: usize =
        std::env::var("KELPIE_SIM_GATEWAYS").map_or(100, |it| it.parse().expect("it is a number"));
    let storage = count / 10;
    let (mut cluster, gateways) = (large(storage), storage..storage + count);
    let (voters, losses) = (cluster.voters(), cluster.newest().losses.clone());
    let idle = |cluster: &mut Cluster| cluster.run_for(secs(10));
    epochs_of(&mut cluster, "idle, with no gateway", idle);
    for index in gateways.clone() {
        cluster.add();
        cluster.hosts[index].config.gateway_only = true;
    }
    let start = |cluster: &mut Cluster| {
        for index in gateways.clone() {
            cluster.start(index);
            cluster.run_for(Duration::from_millis(10));
        }
        cluster.settle(secs(20));
    };
    assert!(epochs_of(&mut cluster, "they join, 10 ms apart", start) < 20);
    assert_eq!(epochs_of(&mut cluster, "idle, with them", idle), 0);
    epochs_of(&mut cluster, "an order reaches all", |cluster| {
        assert_eq!(cluster.request(gateways.start, Request::ScrubRate(Some(1))), Ok(()));
        cluster.settle(secs(2));
    });
    let die = |cluster: &mut Cluster| {
        gateways.clone().for_each(|index| cluster.machine(index).power_cut());
        cluster.settle(secs(10));
    };
    assert!(epochs_of(&mut cluster, "all die", die) <= 2);
    assert!(!cluster.newest().mass_failure);
    assert!(epochs_of(&mut cluster, "they return, 10 ms apart", start) < 20);
    assert_eq!((cluster.voters(), &cluster.newest().losses), (voters, &losses));

    epochs_of(&mut cluster, "a power cut that no gateway returns from", |cluster| {
        cluster.hosts.iter().for_each(|host| host.machine.power_cut());
        (0..storage).for_each(|index| cluster.start(index));
        cluster.settle(secs(20));
    });
}
