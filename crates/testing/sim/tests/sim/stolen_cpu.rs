//! The main job on hosts that are short of CPU and keep losing their cores, as on an overcommitted hypervisor.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::race;
use kelpie_node_api::{IoError, PATIENCE};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::CpuCosts;

use crate::rig::*;

const HOSTS: usize = 6;
const FROZEN: usize = HOSTS - 1;

#[derive(Clone, Copy, Debug)]
struct Hardship {
    /// Each node has one part in so many of a core.
    shares: u32,
    /// It is stopped for half of the time, in spells of up to this.
    theft_max: Duration,
    link_mbit: u64,
    disks_per_host: usize,
    depth: usize,
}

/// One host freezes under guests that never rest. Gives the longest that a request took to fail, which each does only after all its time.
fn freeze_a_host(seed: u64, hardship: Hardship) -> Duration {
    let Hardship { shares, theft_max, link_mbit, disks_per_host, depth } = hardship;
    let layout = Layout { repair_after: secs(10), cache_size: 32 << 20, ..Layout::of(HOSTS) };
    Cluster::simulate(seed, layout, async |cluster| {
        let (rt, random, mut guests) = (cluster.rt(), cluster.random(), Vec::new());
        for disk in 0..FROZEN * disks_per_host {
            guests.push(create_reserved(&cluster, &format!("vm{disk}"), disk % FROZEN).await);
        }
        for machine in cluster.nodes().map(|node| cluster.machine(node)) {
            let micros = |count| shares * Duration::from_micros(count);
            machine.set_cpu_costs(CpuCosts { poll: micros(5), message: micros(40) });
            machine.set_bandwidth(Some(link_mbit * 125_000));
        }
        let (freeze_at, end) = (rt.now() + secs(15), rt.now() + secs(60));
        let steal = async |node| {
            let process = cluster.server(node).process;
            let spell = || cluster.sleep(theft_max * (1 + random.below(100) as u32) / 100);
            process.pause();
            while node != FROZEN || rt.now() < freeze_at {
                process.resume();
                spell().await;
                process.pause();
                spell().await;
            }
        };
        let longest = Cell::new(Duration::ZERO);
        let load = async |guest: &Guest| {
            while rt.now() < end {
                let length = BLOCK * *random.pick(&[1, 1, 1, 1, 1, 1, 2, 4, 16, 64]);
                let (offset, began) = (random.below(4 * SLOT / 512) * 512, rt.now());
                let outcome = match random.chance(0.3) {
                    true => guest.read(offset, length).await.map(drop),
                    false => guest.write(offset, vec![1; length]).await,
                };
                if let Err(error) = outcome {
                    let waited = rt.now() - began;
                    assert!(error == IoError::TimedOut && waited >= PATIENCE, "{error:?} after {waited:?}");
                    longest.update(|longest| longest.max(waited));
                }
            }
        };
        let loads = join_all(guests.iter().cycle().take(guests.len() * depth).map(load));
        race(loads, join_all(cluster.nodes().map(steal))).await;
        longest.get()
    })
}

const OVERWHELMING: Hardship = Hardship {
    shares: 300,
    theft_max: Duration::from_nanos(333_333_333),
    link_mbit: 3000,
    disks_per_host: 4,
    depth: 32,
};

/// Bug 1384.
#[test]
fn an_overwhelmed_cluster_fails_no_request_before_its_time() {
    assert!(!freeze_a_host(0, OVERWHELMING).is_zero(), "the load was too light to show anything");
}

// Known issue: bug 1384.
#[test]
#[should_panic(expected = "an answer took")]
fn an_overwhelmed_cluster_answers_every_request_in_thirty_seconds() {
    let longest = freeze_a_host(0, OVERWHELMING);
    assert!(longest <= secs(30), "an answer took {longest:?}");
}
