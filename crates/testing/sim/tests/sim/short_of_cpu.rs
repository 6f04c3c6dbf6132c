//! Clusters whose nodes are short of CPU, which the simulator charges for only here.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::race;
use kelpie_node_api::{Control, DiskCommand, NodeState};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::{CpuCosts, Filter};

use crate::rig::*;

/// What a node pays when it has one part in `shares` of a core.
fn costs(shares: u32) -> CpuCosts {
    CpuCosts { poll: shares * Duration::from_micros(5), message: shares * Duration::from_micros(40) }
}

fn starve(cluster: &Cluster, shares: u32) {
    cluster.nodes().for_each(|node| cluster.machine(node).set_cpu_costs(costs(shares)));
}

/// Gives the node tasks that never rest, so that any other waits this long for each of its steps.
fn hog(cluster: &Cluster, node: usize, wait: Duration) {
    const HOGS: u32 = 100;
    cluster.machine(node).set_cpu_costs(CpuCosts { poll: wait / HOGS, message: Duration::ZERO });
    for _ in 0..HOGS {
        cluster.machine(node).process().unwrap().rt().spawn(std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            std::task::Poll::Pending
        }));
    }
}

/// Runs `work`, and meanwhile expects the status to blame no host, since all are running.
async fn without_blame<T>(cluster: &Cluster, work: impl Future<Output = T>) -> T {
    let watch = async {
        loop {
            cluster.sleep(secs(2)).await;
            let Some(server) = cluster.try_server(0) else { continue };
            let status = server.status().await.unwrap();
            let is_advice = |it: &String| it.contains("member remove") || it.contains("accept-loss");
            assert!(!status.problems.iter().any(is_advice), "bad advice: {:?}", status.problems);
            let are_all_up = status.nodes.iter().all(|node| node.state == NodeState::Up);
            assert!(are_all_up, "a healthy node is marked down: {:?}", status.problems);
        }
    };
    race(work, watch).await
}

/// Gives how many disks were served within `limit` of the power's return, how long that took, and how many
/// messages. Guests that make `rewrites` before the cut have their logs follow them.
fn power_cut(
    seed: u64,
    nodes: usize,
    disks: usize,
    shares: u32,
    rewrites: usize,
    limit: Duration,
) -> (usize, Duration, u64) {
    Cluster::simulate(seed, Layout::of(nodes), async |cluster| {
        let mut exports = Vec::new();
        for disk in 0..disks {
            let (name, gateway) = (format!("vm{disk}"), disk % nodes);
            execute(&cluster, &name, DiskCommand::Create { size: SIZE }).await;
            let export = reserve_at(&cluster, &name, gateway).await;
            let guest = cluster.server(gateway).open(&export).await.unwrap();
            exports.push((gateway, export, guest));
        }
        join_all(exports.iter().map(|(.., guest)| write_block(guest, 0, 1))).await;
        for _ in 0..rewrites {
            cluster.sleep(secs(4)).await;
            join_all(exports.iter().map(|(.., guest)| write_block(guest, 0, 1))).await;
        }
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        starve(&cluster, shares);
        cluster.nodes().for_each(|node| cluster.start(node));

        let (rt, served) = (cluster.rt(), Cell::new(0));
        let wake = async |(gateway, export, _): &(usize, String, _)| loop {
            if let Some(server) = cluster.try_server(*gateway)
                && let Ok(guest) = server.open(export).await
            {
                assert_eq!(read_number(&guest, 0).await, 1);
                write_block(&guest, 0, 2).await;
                served.update(|count| count + 1);
                return guest;
            }
            cluster.sleep(secs(1)).await;
        };
        let sent = || cluster.nodes().map(|node| cluster.machine(node).sent().messages).sum::<u64>();
        let (began, before) = (rt.now(), sent());
        let all = join_all(exports.iter().map(wake));
        let _ = rt.timeout(limit, without_blame(&cluster, all)).await;
        (served.get(), rt.now() - began, sent() - before)
    })
}

#[test]
fn a_starved_cluster_serves_every_disk_after_a_power_cut() {
    let (served, time, messages) = power_cut(0, 12, 240, 30, 0, secs(60));
    assert_eq!(served, 240, "after {time:?} and {messages} messages");
}

/// Bug 2332.
#[test]
fn no_node_stays_swamped_once_most_disks_are_served_after_a_power_cut() {
    let (served, time, messages) = power_cut(0, 16, 320, 100, 3, secs(100));
    assert_eq!(served, 320, "after {time:?} and {messages} messages");
}

/// Bug 2332.
#[test]
fn a_large_clusters_founder_does_not_keep_every_shard_of_the_catalog() {
    Cluster::simulate(0, Layout::of(30), async |cluster| {
        let list_everywhere = async || {
            let list = async |node| cluster.server(node).call(async |node| node.disks().await).await;
            assert!(join_all((1..30).map(list)).await.into_iter().all(|disks| disks.unwrap().is_ok()));
        };
        for _ in 0..10 {
            list_everywhere().await;
            cluster.sleep(secs(1)).await;
        }
        let before = cluster.machine(0).received().messages;
        list_everywhere().await;
        let received = cluster.machine(0).received().messages - before;
        assert!(received < 29 * 16, "the founder got {received} messages");
    });
}

// Known issue: bug 1060.
#[test]
#[should_panic(expected = "disks are still waiting")]
fn the_disks_of_a_starved_owner_of_shards_are_served_within_a_minute_of_a_power_cut() {
    let (served, ..) = power_cut(0, 60, 600, 200, 3, secs(60));
    assert!(served == 600, "{} disks are still waiting", 600 - served);
}

#[test]
fn hosts_that_are_too_busy_to_report_are_not_to_be_given_up() {
    Cluster::simulate(0, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "disk", 0).await, 0, 1).await;
        (2..5).for_each(|node| hog(&cluster, node, secs(3)));
        without_blame(&cluster, cluster.sleep(secs(9))).await;
        let status = cluster.server(0).status().await.unwrap();
        assert_eq!(status.nodes.iter().filter(|node| node.reporting).count(), 2, "{:?}", status.problems);
    });
}

#[test]
fn hosts_that_join_a_large_cluster_one_by_one_share_epochs() {
    Cluster::simulate(0, Layout::of(60), async |cluster| {
        let mut sizes = BTreeSet::new();
        for tick in 0..200 {
            if tick % 8 == 0 && cluster.size() < 70 {
                cluster.start(cluster.add(cluster.size()));
            }
            cluster.sleep(secs(1) / 20).await;
            sizes.insert(cluster.server(0).call(async |node| node.metrics().await.nodes_up).await.unwrap());
        }
        assert!(sizes.last() == Some(&70) && sizes.len() <= 4, "it had these sizes: {sizes:?}");
    });
}

#[test]
fn a_starved_node_is_not_blamed_for_its_drive() {
    for drives in [0, 2] {
        Cluster::simulate(0, Layout { drives, ..Layout::of(5) }, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            // Any write of a few steps is then overdue.
            hog(&cluster, 4, secs(1));
            let load = async {
                for number in 1.. {
                    write_slots(&guest, 20, number).await;
                    cluster.sleep(secs(1)).await;
                }
            };
            let _ = cluster.rt().timeout(secs(60), without_blame(&cluster, load)).await;
        });
    }
}

/// Bug 2330.
#[test]
fn a_node_that_is_far_busier_than_the_others_is_not_blamed_for_its_network() {
    Cluster::simulate(0, Layout::of(12), async |cluster| {
        hog(&cluster, 4, secs(5));
        without_blame(&cluster, cluster.sleep(secs(60))).await;
    });
}

#[test]
fn a_busy_node_that_takes_no_data_is_still_marked_down() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        hog(&cluster, 4, secs(2));
        cluster.machine(4).set_filter(Some(Filter::ALL[0]));
        cluster.sleep(secs(100)).await;
        let status = cluster.server(0).status().await.unwrap();
        let down = status.nodes.iter().filter(|node| node.state != NodeState::Up);
        assert_eq!(Vec::from_iter(down.map(|node| node.name.clone())), [cluster.member(4).name.clone()]);
    });
}

/// Bug 2331.
#[test]
fn overloaded_hosts_do_not_spend_their_cpu_on_pings() {
    const NODES: usize = 12;
    Cluster::simulate(0, Layout::of(NODES), async |cluster| {
        let (rt, random, mut guests) = (cluster.rt(), cluster.random(), Vec::new());
        for disk in 0..30 * NODES {
            guests.push(create(&cluster, &format!("disk{disk}"), disk % NODES).await);
        }
        starve(&cluster, 100);
        let (end, writes) = (rt.now() + secs(40), Cell::new(0));
        let write_on = async |guest: &Guest| {
            while rt.now() < end {
                guest.write(random.below(8) * SLOT, block(1)).await.unwrap();
                writes.update(|count| count + 1);
            }
        };
        join_all(guests.iter().map(write_on)).await;
        let pings_of = async |node| {
            let metrics = cluster.server(node).call(async |node| node.metrics().await).await.unwrap();
            metrics.peer_calls.get("ping").copied().unwrap_or(0)
        };
        let pings: u64 = join_all(cluster.nodes().map(pings_of)).await.into_iter().sum();
        assert!(pings < writes.get() / 2, "{pings} pings for {} writes", writes.get());
    });
}
