//! Hosts whose every answer takes up to seconds, as when they are short of CPU, among hosts that are well.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_env::race;
use kelpie_node_api::{Control, NodeMetrics};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const MS: Duration = Duration::from_millis(1);
const GATEWAY: usize = 0;
const DISKS: [&str; 8] = ["d0", "d1", "d2", "d3", "d4", "d5", "d6", "d7"];
const SLOTS: u64 = 32;
const PLACES_PER_SLOT: u64 = 4;
const BLOCKS: usize = 4;
/// As many as a guest's queue holds.
const DEPTH: usize = 32;
/// Few hosts that are slower than this stay up.
const ROUND_TRIP_MAX: Duration = secs(2);

/// One gateway's guests, and the hosts that become slow.
#[derive(Clone, Copy)]
struct Scene {
    seed: u64,
    nodes: usize,
    /// Between hosts that are well.
    usual_round_trip: Duration,
    slow_holders: usize,
    /// These keep the gateway's logs as well.
    slow_keepers: usize,
    /// Each slow host draws another round trip every five seconds, from 200 ms up to this.
    round_trip_max: Duration,
    cache_size: u64,
    /// Between one disk's writes.
    interval: Duration,
    has_reads: bool,
    time: Duration,
}

const SCENE: Scene = Scene {
    seed: 0,
    nodes: 16,
    usual_round_trip: Duration::ZERO,
    slow_holders: 0,
    slow_keepers: 0,
    round_trip_max: ROUND_TRIP_MAX,
    cache_size: 32 << 20,
    interval: Duration::from_millis(40),
    has_reads: false,
    time: secs(30),
};

/// What the guests saw.
#[derive(Default)]
struct Waits {
    /// Each write's, and the time into the load at which it was made.
    writes: Vec<(Duration, Duration)>,
    errors: usize,
}

impl Waits {
    /// Of the writes that were made `from` then on.
    fn percentile(&self, percent: usize, from: Duration) -> Duration {
        let mut waits: Vec<_> =
            self.writes.iter().filter(|(_, at)| *at >= from).map(|(wait, _)| *wait).collect();
        waits.sort();
        waits[(waits.len() - 1) * percent / 100]
    }
}

/// Writes to each disk at its interval, as far as its queue has room. Checks the last writes afterwards.
async fn load(cluster: &Cluster, disks: &[(Guest, Duration)], time: Duration, has_reads: bool) -> Waits {
    let (rt, began, waits) = (cluster.rt(), cluster.rt().now(), RefCell::new(Waits::default()));
    let one_disk = async |(guest, interval): &(Guest, Duration)| {
        let saved = RefCell::new(BTreeMap::new());
        let write = async |number: u64| {
            let place = number % (SLOTS * PLACES_PER_SLOT);
            let offset = place % SLOTS * SLOT + place / SLOTS * (BLOCKS * BLOCK) as u64;
            let sent_at = rt.now();
            saved.borrow_mut().remove(&offset);
            match guest.write(offset, block(number).repeat(BLOCKS)).await {
                Ok(()) => _ = saved.borrow_mut().insert(offset, number),
                Err(_) => waits.borrow_mut().errors += 1,
            }
            waits.borrow_mut().writes.push((rt.now() - sent_at, sent_at - began));
            if has_reads && number.is_multiple_of(2) {
                assert_eq!(read_number(guest, offset).await, number, "wrong answer");
            }
        };
        let pause = async |number: u64| {
            rt.sleep(rt.jitter(*interval)).await;
            (rt.now() - began < time).then_some((number, number + 1))
        };
        stream::unfold(1, pause).for_each_concurrent(DEPTH, write).await;
        let check =
            async |(offset, number)| assert_eq!(read_number(guest, offset).await, number, "wrong answer");
        join_all(saved.take().into_iter().map(check)).await;
    };
    join_all(disks.iter().map(one_disk)).await;
    waits.into_inner()
}

async fn create_disks(cluster: &Cluster, interval: Duration) -> Vec<(Guest, Duration)> {
    join_all(DISKS.map(async |disk| (create(cluster, disk, GATEWAY).await, interval))).await
}

async fn metrics(cluster: &Cluster, node: usize) -> NodeMetrics {
    cluster.server(node).call(async |node| node.metrics().await).await.unwrap()
}

/// Prints what it cost, for the journal.
async fn report(cluster: &Cluster, waits: &Waits, before: &NodeMetrics) {
    let after = metrics(cluster, GATEWAY).await;
    let all = join_all(cluster.nodes().map(|node| metrics(cluster, node))).await;
    let repaired = all.iter().map(|it| it.recovery_bytes_copied).sum::<u64>() >> 20;
    let waited = |wait: &str| {
        let of = |metrics: &NodeMetrics| metrics.request_micros.get(wait).copied().unwrap_or_default();
        (of(&after) - of(before)) / 1_000_000
    };
    let [p50, p99, longest] = [50, 99, 100].map(|it| waits.percentile(it, Duration::ZERO).as_millis());
    let slow = waits.writes.iter().filter(|(wait, _)| *wait > 250 * MS).count();
    println!(
        "{} writes, {} errors, {slow} over 250 ms; p50 {p50}, p99 {p99}, longest {longest} ms; waited {} s for commits and {} s for memory; {repaired} MiB repaired; {} epochs",
        waits.writes.len(),
        waits.errors,
        waited("commit"),
        waited("dirty_memory"),
        after.epoch - before.epoch,
    );
}

impl Scene {
    fn play(self) -> Waits {
        let layout = Layout { cache_size: self.cache_size, ..Layout::of(self.nodes) };
        Cluster::simulate(self.seed, layout, async |cluster| {
            let usual = self.usual_round_trip / 4;
            cluster.nodes().for_each(|node| cluster.machine(node).set_extra_latency(usual));
            let disks = create_disks(&cluster, self.interval).await;
            load(&cluster, &disks, 2 * STAY, self.has_reads).await;
            let keepers = locate(&cluster, DISKS[0]).await.0;
            assert!(keepers.contains(&GATEWAY));
            let slow_keepers =
                keepers.iter().copied().filter(|&node| node != GATEWAY).take(self.slow_keepers);
            let slow_holders = cluster.nodes().rev().filter(|node| !keepers.contains(node));
            let slow: Vec<_> = slow_keepers.chain(slow_holders.take(self.slow_holders)).collect();
            // They have their own numbers, so that a change to the nodes leaves the round trips as they were.
            let random = kelpie_sim_env::Random::new(self.seed);
            let vary = async {
                loop {
                    for &node in &slow {
                        let range = self.round_trip_max.div_duration_f64(200 * MS);
                        let round_trip = (200 * MS).mul_f64(range.powf(random.below(101) as f64 / 100.0));
                        cluster.machine(node).set_extra_latency(round_trip / 2);
                    }
                    cluster.sleep(secs(5)).await;
                }
            };
            let before = metrics(&cluster, GATEWAY).await;
            let waits = race(load(&cluster, &disks, self.time, self.has_reads), vary).await;
            assert_eq!(waits.errors, 0);

            cluster.nodes().for_each(|node| cluster.machine(node).set_extra_latency(Duration::ZERO));
            cluster.sleep(QUIET).await;
            cluster.until_healthy(RECOVERY).await;
            report(&cluster, &waits, &before).await;
            expect_three_copies(&cluster, DISKS[0]).await;
            if self.slow_keepers > 2 {
                cluster.sleep(secs(60)).await;
                for disk in DISKS {
                    assert_eq!(locate(&cluster, disk).await.0, keepers, "{disk}'s log hasn't come back");
                }
            }
            waits
        })
    }
}

/// One disk writes ten times as much as each of the others, and then its gateway's host becomes slow.
fn starve_gateway(seed: u64, round_trip: Duration, bandwidth: Option<u64>) -> Waits {
    Cluster::simulate(seed, Layout { cache_size: 64 << 20, ..Layout::of(12) }, async |cluster| {
        let mut disks = create_disks(&cluster, 200 * MS).await;
        let busy = async |guest: &Guest, first: u64, waits: &RefCell<Waits>, time: Duration| {
            let (rt, began) = (cluster.rt(), cluster.rt().now());
            for number in (first..).step_by(DEPTH).take_while(|_| rt.now() - began < time) {
                let (sent_at, offset) =
                    (rt.now(), number % SLOTS * SLOT + number / SLOTS % 64 * (7 * BLOCK) as u64);
                let outcome = guest.write(offset, block(number).repeat(7)).await;
                waits.borrow_mut().errors += usize::from(outcome.is_err());
                waits.borrow_mut().writes.push((rt.now() - sent_at, sent_at - began));
                rt.sleep(rt.jitter(500 * MS)).await;
            }
        };
        let (guest, of_busy_disk) = (disks.pop().unwrap().0, RefCell::default());
        let both = async |time| {
            let queue = join_all((0..DEPTH as u64).map(|first| busy(&guest, first, &of_busy_disk, time)));
            let (mut waits, _) = futures::join!(load(&cluster, &disks, time, false), queue);
            let Waits { writes, errors } = of_busy_disk.take();
            waits.writes.extend(writes);
            waits.errors += errors;
            waits
        };
        both(2 * STAY).await;
        let before = metrics(&cluster, GATEWAY).await;
        cluster.machine(GATEWAY).set_extra_latency(round_trip / 2);
        cluster.machine(GATEWAY).set_bandwidth(bandwidth);
        let waits = both(secs(90)).await;
        report(&cluster, &waits, &before).await;
        waits
    })
}

/// Bug 3702.
#[test]
fn slow_holders_do_not_fill_a_gateways_memory() {
    let waits = Scene { slow_holders: 3, cache_size: 16 << 20, ..SCENE }.play();
    let longest = waits.percentile(100, Duration::ZERO);
    assert!(longest <= 100 * MS, "a write waited {longest:?}");
}

/// Bug 3702. Most of the holders that a gateway pings are then slow ones.
#[test]
fn slow_holders_in_a_busy_fleet_delay_few_writes() {
    let fleet = Scene { nodes: 60, usual_round_trip: 30 * MS, has_reads: true, time: secs(20), ..SCENE };
    let waits = Scene { seed: 1, slow_holders: 8, cache_size: 16 << 20, ..fleet }.play();
    let p99 = waits.percentile(99, Duration::ZERO);
    assert!(p99 <= 500 * MS, "p99 is {p99:?}");
}

/// Bug 3702.
#[test]
fn two_slow_keepers_do_not_pass_for_an_overload() {
    let busy = Scene { nodes: 20, usual_round_trip: 30 * MS, cache_size: 16 << 20, time: secs(20), ..SCENE };
    let p99 = Scene { slow_holders: 4, slow_keepers: 2, ..busy }.play().percentile(99, Duration::ZERO);
    assert!(p99 <= 500 * MS, "p99 is {p99:?}");
}

/// Bug 3702.
#[test]
fn logs_leave_three_slow_keepers_and_come_back_when_they_are_well() {
    let longest = Scene { slow_keepers: 3, ..SCENE }.play().percentile(100, secs(10));
    assert!(longest <= 100 * MS, "a write waited {longest:?}");
}

// Known issue: bug 3702.
#[test]
#[should_panic(expected = "a write waited")]
fn no_write_waits_for_three_keepers_that_have_just_become_slow() {
    let longest = Scene { slow_keepers: 3, time: secs(5), ..SCENE }.play().percentile(100, Duration::ZERO);
    assert!(longest <= 250 * MS, "a write waited {longest:?}");
}

/// Bug 3703.
#[test]
fn a_gateway_that_is_a_second_from_every_other_host_fails_no_write() {
    let waits = starve_gateway(0, secs(1), None);
    let p95 = waits.percentile(95, Duration::ZERO);
    assert!(waits.errors == 0 && p95 <= secs(2), "{} writes failed, and p95 is {p95:?}", waits.errors);
}

// Known issue: bug 3703.
#[test]
#[should_panic(expected = "writes failed, while the typical one")]
fn a_starved_gateway_fails_no_write_while_the_typical_one_takes_seconds() {
    for (round_trip, bandwidth) in [(secs(2), None), (secs(2), Some(2 << 20)), (secs(1), Some(2 << 20))] {
        let waits = starve_gateway(0, round_trip, bandwidth);
        let (errors, median) = (waits.errors, waits.percentile(50, Duration::ZERO));
        assert!(
            errors == 0 || median > secs(5),
            "{errors} writes failed, while the typical one took {median:?}"
        );
    }
}
