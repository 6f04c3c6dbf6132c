//! Logs that follow their gateway: finding them after losses, and what they save.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_node_api::{ClusterCommand, Control, Health};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const NODES: usize = 20;

async fn keepers(cluster: &Cluster) -> BTreeSet<usize> {
    locate(cluster, "disk").await.0.into_iter().collect()
}

/// A disk whose next write will have its log moved, its homes, and its gateway, which is none of them.
async fn about_to_move(cluster: &Cluster) -> (Guest, BTreeSet<usize>, usize) {
    drop(create(cluster, "disk", 0).await);
    let homes = keepers(cluster).await;
    let gateway = cluster.nodes().rfind(|index| !homes.contains(index)).unwrap();
    let guest = cluster.server(gateway).open("disk").await.unwrap();
    cluster.sleep(STAY).await;
    (guest, homes, gateway)
}

async fn move_log(cluster: &Cluster, guest: &Guest, gateway: usize) -> BTreeSet<usize> {
    write_slots(guest, 2, 1).await;
    cluster.sleep(secs(1)).await;
    let near = keepers(cluster).await;
    assert!(near.contains(&gateway) && near.len() == 5, "{near:?} keep the log of n{gateway}");
    near
}

/// Of all logs, on all nodes.
async fn seats(cluster: &Cluster) -> u64 {
    let count =
        async |index| cluster.server(index).call(async |node| node.metrics().await.logs).await.unwrap();
    join_all(cluster.nodes().map(count)).await.into_iter().sum()
}

/// A node that has no hint of where the log is, unless it is among `known`.
fn stranger(cluster: &Cluster, known: &[&BTreeSet<usize>]) -> usize {
    cluster.nodes().find(|index| known.iter().all(|nodes| !nodes.contains(index))).unwrap()
}

#[test]
fn a_log_follows_a_guest_that_stays_and_goes_home_when_it_leaves() {
    Cluster::simulate(1, Layout::of(NODES), async |cluster| {
        let (guest, homes, gateway) = about_to_move(&cluster).await;
        expect_slots(&guest, 2, 0).await;
        snapshot(&cluster, "disk", "s").await;
        assert_eq!(keepers(&cluster).await, homes, "reads and commands have moved the log");
        let near = move_log(&cluster, &guest, gateway).await;
        cluster.sleep(secs(600)).await;
        assert_eq!(keepers(&cluster).await, near);
        assert_eq!(cluster.server(0).status().await.unwrap().problems, Vec::<String>::new());

        drop(guest);
        cluster.sleep(2 * QUIET).await;
        assert_eq!(keepers(&cluster).await, homes);
        let passing = cluster.server(gateway).open("disk").await.unwrap();
        write_slots(&passing, 2, 2).await;
        cluster.sleep(secs(1)).await;
        assert_eq!(keepers(&cluster).await, homes, "a short visit has moved the log");
    });
}

#[test]
fn the_log_of_a_dead_gateway_goes_home_even_with_nothing_to_write_back() {
    Cluster::simulate(1, Layout::of(NODES), async |cluster| {
        let (guest, homes, gateway) = about_to_move(&cluster).await;
        move_log(&cluster, &guest, gateway).await;
        cluster.sleep(secs(60)).await;
        cluster.machine(gateway).kill();
        cluster.sleep(secs(30)).await;
        assert_eq!(keepers(&cluster).await, homes);
    });
}

/// Each takeover fences its own node too, whether or not that has a seat.
#[test]
fn a_keeper_that_missed_its_retirement_retires_though_its_node_keeps_taking_the_log_over() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        drop(create(&cluster, "disk", 0).await);
        let leaver = *keepers(&cluster).await.last().unwrap();
        cluster.machine(leaver).kill();
        administer(&cluster, ClusterCommand::Drain { node: format!("n{leaver}"), on: true }).await;
        cluster.sleep(secs(30)).await;
        assert!(!keepers(&cluster).await.contains(&leaver));
        cluster.start(leaver);
        cluster.sleep(secs(1)).await;
        let take_turns = async {
            loop {
                for gateway in [leaver, 0] {
                    write_block(&cluster.server(gateway).open("disk").await.unwrap(), 0, 1).await;
                    cluster.sleep(secs(1)).await;
                }
            }
        };
        kelpie_env::race(cluster.until_healthy(RECOVERY), take_turns).await;
    });
}

#[test]
fn a_write_survives_its_gateway_dying_at_any_point_of_the_move_and_two_rollbacks() {
    let mut sizes = BTreeSet::new();
    for seed in 0..30 {
        Cluster::simulate(seed, Layout::of(12), async |cluster| {
            let (guest, homes, gateway) = about_to_move(&cluster).await;
            let victims = homes.iter().cycle().skip(seed as usize).take(2);
            let images: Vec<_> =
                victims.map(|&index| (index, cluster.machine(index).drive().copy())).collect();
            let (mut saved, end) = (0, cluster.rt().now() + Duration::from_micros(400 * seed));
            while saved == 0 || cluster.rt().now() < end {
                guest.write(0, block(saved + 1)).await.unwrap();
                saved += 1;
            }
            sizes.insert(seats(&cluster).await - 5 * kelpie_catalog::SHARDS);
            cluster.machine(gateway).power_cut();
            for (index, image) in &images {
                cluster.machine(*index).power_cut();
                cluster.machine(*index).drive().restore(image);
                cluster.start(*index);
            }
            cluster.start(gateway);
            let successor = cluster.server(stranger(&cluster, &[&homes, &[gateway].into()]));
            let found = read_number(&successor.open("disk").await.unwrap(), 0).await;
            assert_eq!(found, saved, "wrong answer with seed {seed}");
            cluster.until_healthy(RECOVERY).await;
        });
    }
    assert!(sizes.contains(&5) && sizes.len() > 1, "the gateway never died in the middle: {sizes:?}");
}

/// Each of the first homes is replaced in its turn, so only the writer can have told the present ones.
#[test]
fn new_homes_lead_to_the_log_without_a_search_of_the_cluster() {
    Cluster::simulate(1, Layout::of(40), async |cluster| {
        let (guest, homes, gateway) = about_to_move(&cluster).await;
        let near = move_log(&cluster, &guest, gateway).await;
        for &home in homes.difference(&near) {
            cluster.destroy(home);
            cluster.start(home);
            cluster.sleep(secs(5)).await;
            cluster.until_healthy(RECOVERY).await;
        }
        let emptied = cluster.server(*homes.difference(&near).next().unwrap());
        let asks = async || {
            let calls = emptied.call(async |node| node.metrics().await).await.unwrap().peer_calls;
            calls.get("ask").copied().unwrap_or(0)
        };
        let locate = async || emptied.call(async |node| node.locate("disk", 0).await).await.unwrap().unwrap();
        assert!(homes.is_disjoint(&near), "a home that keeps the log needs no pointer");
        emptied.call(async |node| node.disks().await).await.unwrap().unwrap();
        let before = asks().await;
        assert!(locate().await.log_keepers.contains(&cluster.member(gateway).name));
        assert!(asks().await - before <= 20, "{} nodes were asked", asks().await - before);
    });
}

#[test]
fn after_a_power_cut_a_log_waits_for_its_homes_too_and_status_says_so() {
    Cluster::simulate(1, Layout::of(NODES), async |cluster| {
        let (guest, homes, gateway) = about_to_move(&cluster).await;
        let near = move_log(&cluster, &guest, gateway).await;
        let absent = *homes.difference(&near).next().unwrap();
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.nodes().filter(|&index| index != absent).for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        let successor = cluster.server(stranger(&cluster, &[&homes, &near]));
        assert!(successor.open("disk").await.is_err(), "a weak takeover did without a home");
        let (status, name) = (successor.status().await.unwrap(), cluster.member(absent).name.clone());
        assert_eq!(status.health, Health::Unavailable);
        assert!(status.stranded.iter().any(|log| log.starts_with("disk")), "{:?}", status.stranded);
        let advice = format!("member remove {name}`");
        assert!(status.problems.iter().any(|it| it.contains(&advice)), "{:?}", status.problems);
        administer(&cluster, ClusterCommand::Remove { nodes: vec![name], yes: true }).await;
        expect_slots(&successor.open("disk").await.unwrap(), 2, 1).await;
    });
}

/// For each durable write, in the whole cluster, beyond what it spends when idle.
#[derive(Debug)]
struct Costs {
    append_calls: f64,
    messages: f64,
    syncs: f64,
}

/// One host's 67 disks make 2,300 small writes a second between them, at random times.
fn costs_of_a_busy_host(nodes: usize) -> Costs {
    const DISKS: usize = 67;
    const MEAN_GAP: Duration = Duration::from_millis(28);
    const PERIOD: Duration = secs(4);
    let layout = Layout { racks: nodes / 20 + 3, cache_size: 256 << 20, ..Layout::of(nodes) };
    Cluster::simulate(1, layout, async |cluster| {
        let names: Vec<_> = (0..DISKS).map(|number| format!("disk{number}")).collect();
        let guests = stream::iter(&names).map(|name| create(&cluster, name, 0));
        let guests: Vec<_> = guests.buffered(8).collect().await;
        let totals = async || {
            let calls = cluster.server(0).call(async |node| node.metrics().await).await.unwrap().peer_calls;
            let machines = || cluster.nodes().map(|index| cluster.machine(index));
            let messages = machines().map(|machine| machine.sent().messages).sum();
            let syncs = machines().map(|machine| machine.drive().counters().syncs).sum();
            [calls["append"], messages, syncs].map(|total: u64| total as f64)
        };
        let write_for = async |period| {
            let end = cluster.rt().now() + period;
            let write = async |guest: &Guest| {
                let mut writes = 0;
                while cluster.rt().now() < end {
                    cluster.sleep(MEAN_GAP * cluster.random().below(2000) as u32 / 1000).await;
                    guest.write(writes % 16 * BLOCK as u64, block(writes)).await.unwrap();
                    writes += 1;
                }
                writes
            };
            join_all(guests.iter().map(write)).await.into_iter().sum::<u64>() as f64
        };
        cluster.sleep(QUIET).await;
        let start = totals().await;
        cluster.sleep(PERIOD).await;
        let idle = totals().await;
        write_for(secs(2)).await;
        let before = totals().await;
        let writes = write_for(PERIOD).await;
        let after = totals().await;
        let [append_calls, messages, syncs] =
            [0, 1, 2].map(|it| (after[it] - before[it] - (idle[it] - start[it])) / writes);
        Costs { append_calls, messages, syncs }
    })
}

#[test]
fn a_write_costs_no_more_among_600_hosts_than_among_10() {
    let (small, large) = (costs_of_a_busy_host(10), costs_of_a_busy_host(600));
    println!("among 10: {small:.2?}\namong 600: {large:.2?}");
    assert!(large.append_calls <= 1.1 * small.append_calls && large.append_calls <= 1.8);
    assert!(large.messages <= 1.2 * small.messages && large.messages <= 4.2);
    assert!(large.syncs <= 1.2 * small.syncs && large.syncs <= 2.8);
}

/// All of a host's disks have the same keepers, so one that stops touches them all.
#[test]
fn a_keeper_that_freezes_or_slows_costs_a_few_writes_a_few_milliseconds() {
    freeze_or_slow_each_keeper(1);
}

#[test]
fn such_a_keeper_costs_a_gateway_on_several_threads_no_more() {
    freeze_or_slow_each_keeper(4);
}

fn freeze_or_slow_each_keeper(gateway_threads: usize) {
    const DISKS: usize = 8;
    // The gateway is n0. Only its drive can stop, or there would be no guests.
    for (victim, only_drive) in (0..6).map(|node| (node, true)).chain((1..6).map(|node| (node, false))) {
        Cluster::simulate(
            victim as u64,
            Layout { cache_size: 1 << 30, gateway_threads, ..Layout::of(6) },
            async |cluster| {
                cluster.server(0).process.set_busy_share(kelpie_sim::STEADY_BUSY_SHARE);
                let names: Vec<_> = (0..DISKS).map(|number| format!("disk{number}")).collect();
                let guests = join_all(names.iter().map(|name| create(&cluster, name, 0))).await;
                let waits_during = async |period| {
                    let end = cluster.rt().now() + period;
                    let write = async |guest: &Guest| {
                        let mut waits = Vec::new();
                        while cluster.rt().now() < end {
                            cluster.sleep(cluster.rt().jitter(Duration::from_millis(40))).await;
                            let began = cluster.rt().now();
                            guest.write(0, block(1)).await.unwrap();
                            waits.push(cluster.rt().now() - began);
                        }
                        waits
                    };
                    join_all(guests.iter().map(write)).await.concat()
                };
                let hedges = async || {
                    cluster.server(0).call(async |node| node.metrics().await).await.unwrap().hedged_appends
                };
                waits_during(2 * STAY).await;
                let before = hedges().await;
                match only_drive {
                    true => cluster.machine(victim).drive().set_latency(secs(1)..=secs(1)),
                    false => cluster.server(victim).process.pause(),
                }
                let longest = waits_during(secs(40)).await.into_iter().max().unwrap();
                let hedges = hedges().await - before;
                // A drive that is slow may recover, so it is tried again every quarter of a minute.
                assert!(hedges <= if only_drive { 6 } else { 3 }, "{hedges} hedges round n{victim}");
                assert!(longest < Duration::from_millis(6), "a write waited {longest:?} for n{victim}");
            },
        );
    }
}
