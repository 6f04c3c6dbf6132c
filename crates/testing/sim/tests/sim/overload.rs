//! Too much to do: guests that ask for far more than the cluster can give, and a host with too little CPU.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use kelpie_env::race;
use kelpie_node_api::Control;
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::CpuCosts;

use crate::rig::*;

const NODES: usize = 6;
const DISKS_PER_NODE: usize = 4;
/// Enough to keep the cluster busy, and as many as a guest's queue holds.
const SHALLOW: u64 = 4;
const DEEP: u64 = 128;
/// Every eighth write is large enough to be staged.
const SIZES: [usize; 8] = [1, 6, 6, 6, 2, 6, 6, 16];
const SLOTS: u64 = 8;
const WARM_UP: Duration = secs(10);

/// Keeps `depth` writes outstanding on every disk, and gives the bytes a second that are answered once queues have filled.
async fn goodput(cluster: &Cluster, guests: &[Guest], depth: u64, time: Duration) -> f64 {
    let (rt, bytes) = (cluster.rt(), Cell::new(0));
    let (steady, end) = (rt.now() + WARM_UP, rt.now() + WARM_UP + time);
    let writer = async |(guest, first): (&Guest, u64)| {
        for number in (first..).step_by(depth as usize).take_while(|_| rt.now() < end) {
            let blocks = SIZES[cluster.random().below(8) as usize];
            let offset = cluster.random().below(SLOTS * SLOT / (16 * BLOCK) as u64) * (16 * BLOCK) as u64;
            guest.write(offset, block(number).repeat(blocks)).await.expect("a write failed");
            bytes.update(|bytes| bytes + if (steady..end).contains(&rt.now()) { blocks * BLOCK } else { 0 });
        }
    };
    join_all(guests.iter().flat_map(|guest| (0..depth).map(move |first| (guest, first))).map(writer)).await;
    bytes.get() as f64 / time.as_secs_f64()
}

/// Collects all that the status complains of, until `work` ends.
async fn complaints_during<T>(cluster: &Cluster, work: impl Future<Output = T>) -> (T, BTreeSet<String>) {
    let mut complaints = BTreeSet::new();
    let watch = async {
        loop {
            let status = cluster.server(0).status().await.unwrap();
            complaints.extend(status.problems);
            cluster.sleep(secs(1) / 2).await;
        }
    };
    (race(work, watch).await, complaints)
}

async fn create_guests(cluster: &Cluster) -> Vec<Guest> {
    let mut guests = Vec::new();
    for disk in 0..NODES * DISKS_PER_NODE {
        guests.push(create(cluster, &format!("disk{disk}"), disk % NODES).await);
    }
    guests
}

async fn expect_no_collapse(cluster: Rc<Cluster>, restrict: impl Fn(usize)) {
    let guests = create_guests(&cluster).await;
    let epoch = cluster.until_healthy(RECOVERY).await.epoch;
    cluster.nodes().for_each(restrict);
    let best = goodput(&cluster, &guests, SHALLOW, secs(15)).await;
    let (overloaded, complaints) =
        complaints_during(&cluster, goodput(&cluster, &guests, DEEP, secs(25))).await;
    assert!(overloaded >= 0.8 * best, "{overloaded:.0} bytes a second, after {best:.0}");
    assert_eq!(complaints, BTreeSet::new());
    assert_eq!(cluster.until_healthy(secs(10)).await.epoch, epoch);
}

#[test]
fn full_links_cost_only_time() {
    Cluster::simulate(0, Layout { cache_size: 32 << 20, ..Layout::of(NODES) }, async |cluster| {
        expect_no_collapse(cluster.clone(), |node| cluster.machine(node).set_bandwidth(Some(8 << 20))).await;
    });
}

#[test]
fn busy_drives_cost_only_time() {
    Cluster::simulate(0, Layout { cache_size: 32 << 20, ..Layout::of(NODES) }, async |cluster| {
        expect_no_collapse(cluster.clone(), |node| cluster.machine(node).drive().set_bandwidth(12 << 20))
            .await;
    });
}

// Known issue: bug 1582.
#[test]
#[should_panic(expected = "a write failed")]
fn no_write_fails_while_the_cluster_could_serve_every_queue_in_time() {
    Cluster::simulate(0, Layout { cache_size: 32 << 20, ..Layout::of(NODES) }, async |cluster| {
        let guests = create_guests(&cluster).await;
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_bandwidth(12 << 20));
        let best = goodput(&cluster, &guests, SHALLOW, secs(5)).await;
        let one_write_each = guests.len() * SIZES.iter().sum::<usize>() * BLOCK / SIZES.len();
        let depth_of_22_seconds = (22.0 * best) as u64 / one_write_each as u64;
        goodput(&cluster, &guests, depth_of_22_seconds, secs(25)).await;
    });
}

/// Bug 2333. The queues take the cluster about 11 s.
#[test]
fn a_surge_that_fills_every_gateways_memory_at_once_fails_no_write() {
    Cluster::simulate(0, Layout { cache_size: 32 << 20, ..Layout::of(NODES) }, async |cluster| {
        let mut guests = Vec::new();
        for disk in 0..NODES * 16 {
            guests.push(create(&cluster, &format!("disk{disk}"), disk % NODES).await);
        }
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_bandwidth(12 << 20));
        goodput(&cluster, &guests, 48, secs(10)).await;
    });
}

/// Bug 1873.
#[test]
fn writes_that_wait_for_a_gateways_memory_cost_it_no_cpu() {
    Cluster::simulate(0, Layout { cache_size: 8 << 20, ..Layout::of(NODES) }, async |cluster| {
        let mut guests = Vec::new();
        for disk in 0..32 {
            guests.push(create(&cluster, &format!("disk{disk}"), 0).await);
        }
        let costs = CpuCosts { poll: Duration::from_micros(20), message: Duration::from_micros(40) };
        cluster.machine(0).set_cpu_costs(costs);
        let best = goodput(&cluster, &guests, SHALLOW, secs(5)).await;
        let overloaded = goodput(&cluster, &guests, DEEP, secs(10)).await;
        assert!(overloaded >= 0.8 * best, "{overloaded:.0} bytes a second, after {best:.0}");
    });
}

/// The queues on two of twelve hosts' links grow until a ping takes over 3.6 s, while the others' have the `usual`
/// delay. Says whether any is marked down.
fn are_late_hosts_marked_down(usual: Duration) -> bool {
    Cluster::simulate(0, Layout::of(12), async |cluster| {
        let guests =
            join_all(cluster.nodes().map(async |it| create(&cluster, &format!("d{it}"), it).await)).await;
        let epoch = cluster.until_healthy(RECOVERY).await.epoch;
        cluster.nodes().for_each(|node| cluster.machine(node).set_extra_latency(usual));
        let read_on = async |guest| {
            loop {
                read_number(guest, 0).await;
                cluster.sleep(secs(1) / 4).await;
            }
        };
        let swell = async {
            for step in (0..=36).chain([36; 30]).chain((0..36).rev()) {
                let delay = usual.max(step * Duration::from_millis(50));
                (10..12).for_each(|node| cluster.machine(node).set_extra_latency(delay));
                cluster.sleep(secs(1) / 2).await;
            }
        };
        race(swell, join_all(guests[..10].iter().map(read_on)).map(|_: Vec<()>| ())).await;
        cluster.nodes().for_each(|node| cluster.machine(node).set_extra_latency(Duration::ZERO));
        cluster.until_healthy(RECOVERY).await.epoch != epoch
    })
}

/// Bug 1582.
#[test]
fn in_a_congested_cluster_hosts_whose_answers_keep_coming_late_stay_up() {
    assert!(!are_late_hosts_marked_down(Duration::from_millis(150)));
}

/// Bug 2056.
#[test]
fn in_a_calm_cluster_hosts_that_are_too_slow_for_calls_are_marked_down() {
    assert!(are_late_hosts_marked_down(Duration::ZERO));
}

#[test]
fn a_node_that_is_short_of_cpu_is_named_for_as_long_as_it_is() {
    Cluster::simulate(0, Layout::of(NODES), async |cluster| {
        cluster.until_healthy(RECOVERY).await;
        for node in cluster.nodes() {
            cluster.rt().spawn({
                let server = cluster.server(node);
                async move { _ = server.call(|node| node.watch_event_loop()).await }
            });
        }
        let victim = cluster.machine(3).process().unwrap();
        let warnings_after = async |pauses: u32, length: Duration| {
            for _ in 0..pauses {
                victim.pause();
                cluster.sleep(length).await;
                victim.resume();
                cluster.sleep(length / 10).await;
            }
            cluster.server(0).status().await.unwrap().warnings
        };
        cluster.sleep(secs(5)).await;
        assert_eq!(warnings_after(1, secs(1)).await, [""; 0]);
        let warnings = warnings_after(60, secs(1) / 10).await;
        let naming = format!("{} on host h3 is short of CPU", cluster.member(3).name);
        assert!(warnings.len() == 1 && warnings[0].starts_with(&naming), "{warnings:?}");
        cluster.sleep(secs(3)).await;
        assert_eq!(cluster.server(0).status().await.unwrap().warnings, [""; 0]);
    });
}

/// Memory is given back a checkpoint at a time, and a write that has just come can take some before those that wait.
#[test]
fn no_write_starves_while_many_wait_for_memory() {
    const WRITERS: u64 = 64;
    for seed in 0..4 {
        Cluster::simulate(seed, Layout { cache_size: 1 << 20, ..Layout::of(3) }, async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            cluster.nodes().for_each(|node| cluster.machine(node).drive().set_bandwidth(4 << 20));
            let answered = Cell::new(0);
            let writer = async |index: u64| {
                while answered.get() < 30 * WRITERS {
                    let before = answered.get();
                    guest.write(index * (8 * BLOCK) as u64, block(index).repeat(6)).await.unwrap();
                    let meanwhile = answered.replace(answered.get() + 1) - before;
                    assert!(meanwhile <= 2 * WRITERS, "{meanwhile} writes were answered while one waited");
                }
            };
            join_all((0..WRITERS).map(writer)).await;
            let metrics = cluster.server(0).call(async |node| node.metrics().await).await.unwrap();
            assert!(metrics.throttled_writes > 10 * WRITERS, "too few writes waited for memory");
        });
    }
}
