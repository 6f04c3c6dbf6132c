//! What an I/O costs in calls, messages, syncs and bytes, and that it doesn't grow with the cluster.
//!
//! One host has guests. The figures are for the whole cluster, less what it spends with those guests idle, and
//! `--no-capture` shows them. They overstate a large cluster's totals: any node that holds an object also does
//! paced work, such as audits and timing its drive, which the guests of all hosts would share.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_node_api::Control;
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const DISKS: usize = 67;
const TOTALS: [&str; 4] = ["messages", "bytes", "syncs", "bytes to drives"];

/// By the names of [`TOTALS`], and of the kinds of call.
type Costs = BTreeMap<String, f64>;

struct Load {
    /// Between one guest's I/Os, on average.
    gap: Duration,
    warm_up: Duration,
    period: Duration,
    io: for<'a> fn(&'a Cluster, &'a Guest) -> kelpie_env::Local<'a, ()>,
}

async fn totals(cluster: &Cluster) -> Costs {
    let metrics = |index| async move { cluster.server(index).call(async |node| node.metrics().await).await };
    let mut totals = Costs::new();
    for metrics in join_all(cluster.nodes().map(metrics)).await {
        for (kind, count) in metrics.unwrap().peer_calls {
            *totals.entry(kind).or_default() += count as f64;
        }
    }
    for machine in cluster.nodes().map(|index| cluster.machine(index)) {
        let (sent, drive) = (machine.sent(), machine.drive().counters());
        let counts = [sent.messages, sent.total_bytes(), drive.syncs, drive.bytes_written];
        for (name, count) in TOTALS.into_iter().zip(counts) {
            *totals.entry(name.into()).or_default() += count as f64;
        }
    }
    totals
}

async fn spent_during<T>(cluster: &Cluster, work: impl Future<Output = T>) -> (Costs, T) {
    let before = totals(cluster).await;
    let outcome = work.await;
    let mut spent = totals(cluster).await;
    spent.iter_mut().for_each(|(name, count)| *count -= before.get(name).unwrap_or(&0.0));
    (spent, outcome)
}

fn costs_of_an_io(nodes: usize, load: &Load) -> Costs {
    const IDLE: Duration = secs(20);
    let layout = Layout { racks: nodes / 20 + 3, cache_size: 256 << 20, ..Layout::of(nodes) };
    let costs = Cluster::simulate(1, layout, async |cluster| {
        let names: Vec<_> = (0..DISKS).map(|number| format!("disk{number}")).collect();
        let guests = stream::iter(&names).map(|name| create(&cluster, name, 0));
        let guests: Vec<_> = guests.buffered(8).collect().await;
        let run_for = async |period| {
            let end = cluster.rt().now() + period;
            let run = async |guest: &Guest| {
                for count in 0_u64.. {
                    let due = cluster.rt().now() + load.gap * cluster.random().below(2000) as u32 / 1000;
                    cluster.rt().sleep_until(due.min(end)).await;
                    if due >= end {
                        return count;
                    }
                    (load.io)(&cluster, guest).await;
                }
                unreachable!()
            };
            join_all(guests.iter().map(run)).await.into_iter().sum::<u64>() as f64
        };
        // New nodes have their files to prepare.
        cluster.sleep(secs(40)).await;
        let (idle, ()) = spent_during(&cluster, cluster.sleep(IDLE)).await;
        run_for(load.warm_up).await;
        let (mut costs, ios) = spent_during(&cluster, run_for(load.period)).await;
        for (name, cost) in &mut costs {
            *cost = (*cost - idle.get(name).unwrap_or(&0.0) * load.period.div_duration_f64(IDLE)) / ios;
        }
        costs.retain(|_, cost| *cost >= 0.005);
        costs
    });
    println!("among {nodes}: {costs:.2?}");
    costs
}

fn calls(costs: &Costs, kinds: &[&str]) -> f64 {
    kinds.iter().filter_map(|&kind| costs.get(kind)).sum()
}

/// Anywhere in the first `slots`.
fn offset(cluster: &Cluster, slots: u64, length: usize) -> u64 {
    cluster.random().below(slots * SLOT / length as u64) * length as u64
}

#[test]
fn a_disk_that_is_written_every_few_seconds_pays_little_for_checkpoints() {
    let load = Load {
        gap: secs(3),
        warm_up: secs(60),
        period: secs(60),
        io: |cluster, guest| {
            Box::pin(async { guest.write(offset(cluster, SIZE / SLOT, BLOCK), block(1)).await.unwrap() })
        },
    };
    for nodes in [10, 100, 600] {
        let costs = costs_of_an_io(nodes, &load);
        assert!(costs["append"] <= 2.2 && costs["brief"] <= 0.25 && costs["merge"] <= 0.5);
        assert!(calls(&costs, &["append", "brief", "merge", "free", "ping", "iswriting"]) <= 3.0);
    }
}

#[test]
fn a_busy_hosts_ios_cost_little_more_among_600_hosts_than_among_10() {
    let load = Load {
        gap: Duration::from_millis(50),
        warm_up: secs(15),
        period: secs(15),
        io: |cluster, guest| {
            Box::pin(async {
                let length = if cluster.random().below(10) == 0 { 16 * BLOCK } else { BLOCK };
                let offset = offset(cluster, 16, length);
                match cluster.random().below(10) {
                    0..3 => drop(guest.read(offset, length).await.unwrap()),
                    _ => guest.write(offset, vec![1; length]).await.unwrap(),
                }
            })
        },
    };
    let [small, medium, large] = [10, 100, 600].map(|nodes| costs_of_an_io(nodes, &load));
    let calls =
        |costs| calls(costs, &["append", "confirm", "read", "stage", "merge", "brief", "free", "ping"]);
    assert!(calls(&small) <= 2.4 && small["syncs"] <= 3.0);
    for costs in [&medium, &large] {
        assert!(calls(costs) <= 1.2 * calls(&small) && costs["bytes"] <= 1.2 * small["bytes"]);
        assert!(costs["messages"] <= 1.3 * small["messages"] && costs["syncs"] <= 6.5);
    }
}

#[test]
fn a_round_goes_on_without_a_frozen_holder_and_a_snapshot_does_not_wait_for_one() {
    const SLOTS: u64 = 12;
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let is_dirty =
            async || cluster.server(0).call(async |node| node.metrics().await).await.unwrap().dirty_bytes > 0;
        let mut number = 0;
        let mut write_until_left_for_a_round = async || {
            for _ in 0..8 {
                number += 1;
                write_slots(&guest, SLOTS, number).await;
                cluster.sleep(QUIET).await;
                if is_dirty().await {
                    return number;
                }
            }
            panic!("every small write had a checkpoint of its own");
        };
        assert!(write_until_left_for_a_round().await > 3, "lone writes are written back at once");
        let began = cluster.rt().now();
        snapshot(&cluster, "disk", "now").await;
        cluster.sleep(secs(1)).await;
        assert!(!is_dirty().await && cluster.rt().now() - began < secs(2));

        let last = write_until_left_for_a_round().await;
        // So that it is still up in the epoch, and is sent its part, whenever the round comes.
        cluster.halt_agreement(true);
        let frozen = cluster.server(1).process;
        frozen.pause();
        cluster.sleep(secs(75)).await;
        assert!(!is_dirty().await);
        frozen.resume();
        cluster.halt_agreement(false);
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
        drop(guest);
        expect_slots(&cluster.server(2).open("disk").await.unwrap(), SLOTS, last).await;
    });
}
