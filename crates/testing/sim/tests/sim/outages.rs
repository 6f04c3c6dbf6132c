//! Trouble that all hosts share, and what is left of it a second after it has ended.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use kelpie_env::{Instant, race};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const MS: Duration = Duration::from_millis(1);
const GATEWAY: usize = 0;
const SLOTS: u64 = 24;
/// At the start of each slot. They are only read, and none twice.
const COLD_BLOCKS: u64 = 32;

#[derive(Clone, Copy, Debug)]
enum Outage {
    None,
    StalledDrives,
    /// For long enough to be taken for the way things are.
    SlowDrives,
    /// Messages arrive late, as they do over TCP.
    Blip,
    /// The same, and each host's connections take another while to notice that it is over.
    RaggedBlip,
    PausedGateway,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Freeze,
    HungDrive,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Request {
    SmallWrite,
    /// More than a log hedges without a thought for queues.
    Burst,
    StagedWrite,
    Read,
}

const REQUESTS: [Request; 4] = [Request::SmallWrite, Request::Burst, Request::StagedWrite, Request::Read];

impl Outage {
    /// From the end of [`suffer`](Self::suffer) until a second after the outage.
    fn respite(self) -> Duration {
        if matches!(self, Self::RaggedBlip) { 300 * MS } else { secs(1) }
    }

    async fn suffer(self, cluster: &Cluster) {
        let machines = || cluster.nodes().map(|node| cluster.machine(node));
        match self {
            Self::None => {}
            Self::StalledDrives => {
                machines().for_each(|machine| machine.drive().freeze());
                cluster.sleep(2500 * MS).await;
                machines().for_each(|machine| machine.drive().mend());
            }
            Self::SlowDrives => {
                machines().for_each(|machine| machine.drive().set_latency(100 * MS..=150 * MS));
                cluster.sleep(secs(3)).await;
                machines().for_each(|machine| machine.drive().mend());
                cluster.sleep(150 * MS).await;
            }
            Self::Blip => {
                for left in (0..800).rev() {
                    machines().for_each(|machine| machine.set_extra_latency(MS * left / 2));
                    cluster.sleep(MS).await;
                }
            }
            Self::RaggedBlip => {
                // The last of them is back 700 ms after the first.
                for passed in 0..=1700 {
                    for (node, machine) in (0..).zip(machines()).skip(1) {
                        machine
                            .set_extra_latency((MS * (1000 + 175 * (node - 1))).saturating_sub(MS * passed));
                    }
                    cluster.sleep(MS).await;
                }
            }
            Self::PausedGateway => {
                let gateway = cluster.server(GATEWAY).process;
                // Some calls are always under way then.
                machines().for_each(|machine| machine.set_extra_latency(5 * MS));
                cluster.sleep(30 * MS).await;
                gateway.pause();
                machines().for_each(|machine| machine.set_extra_latency(Duration::ZERO));
                cluster.sleep(secs(1)).await;
                gateway.resume();
            }
        }
    }
}

impl Request {
    async fn make(self, guest: &Guest, number: u64) {
        let offset = |index: u64| number % SLOTS * SLOT + index * BLOCK as u64;
        let write = async |index, blocks| guest.write(offset(index), block(1).repeat(blocks)).await.unwrap();
        match self {
            Self::SmallWrite => write(COLD_BLOCKS + number % 29, 1).await,
            Self::Burst => drop(join_all((0..12).map(|index| write(64 + 2 * index, 1))).await),
            Self::StagedWrite => write(128 + number % 7 * 32, 32).await,
            Self::Read => {
                let offset = offset(number / SLOTS % COLD_BLOCKS);
                assert_eq!(read_number(guest, offset).await, offset);
            }
        }
    }
}

/// A disk for each kind of request.
struct Load {
    cluster: Rc<Cluster>,
    guests: Vec<Guest>,
    /// Each request's kind, when it began, and how long it took.
    waits: RefCell<Vec<(Request, Instant, Duration)>>,
}

impl Load {
    async fn new(cluster: &Rc<Cluster>) -> Self {
        let mut guests = Vec::new();
        for request in REQUESTS {
            guests.push(create(cluster, &format!("{request:?}").to_lowercase(), GATEWAY).await);
        }
        // Another gateway writes what is to be read, so that this one's cache hasn't got it.
        guests.pop();
        let writer = cluster.server(1).open("read").await.unwrap();
        for slot in 0..SLOTS {
            let offsets = (0..COLD_BLOCKS).map(|index| slot * SLOT + index * BLOCK as u64);
            writer.write(slot * SLOT, offsets.flat_map(block).collect()).await.unwrap();
        }
        cluster.sleep(QUIET).await;
        drop(writer);
        guests.push(cluster.server(GATEWAY).open("read").await.unwrap());
        cluster.sleep(QUIET).await;
        Self { cluster: cluster.clone(), guests, waits: RefCell::default() }
    }

    /// Begins one request of each kind every 20 ms while `work` lasts, and then waits for them.
    async fn during(&self, work: impl Future<Output = ()>) {
        let (rt, mut under_way) = (self.cluster.rt(), FuturesUnordered::new());
        let timed = async |request: Request, number| {
            let began = rt.now();
            request.make(&self.guests[request as usize], number).await;
            self.waits.borrow_mut().push((request, began, rt.now() - began));
        };
        let offer = async {
            let first = (self.waits.borrow().len() / REQUESTS.len()) as u64;
            for number in first.. {
                under_way.extend(REQUESTS.map(|request| timed(request, number)));
                let next = rt.now() + 20 * MS;
                while rt.deadline(next, under_way.next()).await.is_ok_and(|ended| ended.is_some()) {}
                rt.sleep_until(next).await;
            }
        };
        race(work, offer).await;
        under_way.count().await;
    }

    fn longest_since(&self, since: Instant) -> [Duration; 4] {
        let waits = self.waits.borrow();
        REQUESTS.map(|request| {
            let waits = waits.iter().filter(|&&(kind, began, _)| kind == request && began >= since);
            waits.map(|&(.., wait)| wait).max().expect("some were made")
        })
    }
}

/// The longest wait of each kind, if the fault comes a second after the outage.
fn cost(nodes: usize, outage: Outage, rests: bool, fault: Fault, victim: usize) -> [Duration; 4] {
    Cluster::simulate(1, Layout { cache_size: 64 << 20, ..Layout::of(nodes) }, async |cluster| {
        let (load, mut harmed_at) = (Load::new(&cluster).await, Instant::default());
        let trouble = async {
            cluster.sleep(secs(1)).await;
            outage.suffer(&cluster).await;
        };
        let harm = async {
            cluster.sleep(outage.respite()).await;
            harmed_at = cluster.rt().now();
            match fault {
                Fault::Freeze => cluster.server(victim).process.pause(),
                Fault::HungDrive => cluster.machine(victim).drive().freeze(),
            }
            cluster.sleep(secs(1)).await;
        };
        if rests {
            load.during(trouble).await;
            let rest = async {
                cluster.sleep(outage.respite() + MS).await;
                load.during(cluster.sleep(secs(1))).await;
            };
            join(harm, rest).await;
        } else {
            load.during(async { (trouble.await, harm.await).1 }).await;
        }
        load.longest_since(harmed_at)
    })
}

/// Any of five hosts freezes under a load that has gone on, or its drive hangs as one that has rested resumes.
fn expect_faults_to_cost_a_hedge(nodes: usize, outage: Outage) {
    for (rests, fault) in [(false, Fault::Freeze), (true, Fault::HungDrive)] {
        for victim in 1..=5 {
            for (request, wait) in REQUESTS.into_iter().zip(cost(nodes, outage, rests, fault, victim)) {
                assert!(wait < 15 * MS, "{fault:?} of n{victim} held a {request:?} up for {wait:?}");
            }
        }
    }
}

#[test]
fn a_silent_host_costs_milliseconds_on_a_calm_day() {
    expect_faults_to_cost_a_hedge(6, Outage::None);
}

#[test]
fn so_it_does_a_second_after_all_drives_have_stalled() {
    expect_faults_to_cost_a_hedge(6, Outage::StalledDrives);
}

#[test]
fn so_it_does_a_second_after_all_drives_have_been_slow() {
    expect_faults_to_cost_a_hedge(6, Outage::SlowDrives);
}

#[test]
fn so_it_does_a_second_after_the_gateway_was_paused() {
    expect_faults_to_cost_a_hedge(6, Outage::PausedGateway);
}

#[test]
fn so_it_does_a_second_after_a_blip_that_tcp_has_drawn_out() {
    expect_faults_to_cost_a_hedge(6, Outage::RaggedBlip);
}

/// With enough hosts for slack that would last.
#[test]
fn so_it_does_a_second_after_a_blip_of_the_network() {
    expect_faults_to_cost_a_hedge(12, Outage::Blip);
}

/// The longest that a disk waits once its network is back.
fn wait_after_a_cut(seed: u64, nodes: usize, outage: Duration) -> Duration {
    Cluster::simulate(seed, Layout::of(nodes), async |cluster| {
        let mut guests = Vec::new();
        for disk in 0..3 * nodes {
            guests.push(create(&cluster, &format!("disk{disk}"), disk % nodes).await);
        }
        let (rt, back_at) = (cluster.rt(), cluster.rt().now() + secs(2) + outage);
        let keep_writing = async |guest: &Guest| {
            let mut longest = Duration::ZERO;
            while rt.now() < back_at + secs(6) {
                let began = rt.now();
                write_block(guest, 0, 1).await;
                longest = longest.max(rt.now().max(back_at) - began.max(back_at));
                cluster.sleep(rt.jitter(200 * MS)).await;
            }
            longest
        };
        let cut = async {
            let machines = || cluster.nodes().map(|node| cluster.machine(node));
            cluster.sleep(secs(2)).await;
            while rt.now() < back_at {
                // What is sent in the last second waits for its connection, and isn't lost.
                let left = back_at - rt.now();
                let waits = left <= secs(1);
                machines().for_each(|machine| machine.set_isolated(!waits));
                machines().for_each(|machine| machine.set_extra_latency(left / 2 * waits.into()));
                cluster.sleep(10 * MS).await;
            }
            machines().for_each(|machine| machine.set_isolated(false));
            machines().for_each(|machine| machine.set_extra_latency(Duration::ZERO));
        };
        join(join_all(guests.iter().map(keep_writing)), cut).await.0.into_iter().max().unwrap()
    })
}

#[test]
fn disks_are_back_within_a_second_of_their_network() {
    for (nodes, millis) in [(5, 8700), (5, 13_300), (12, 20_000)] {
        let wait = wait_after_a_cut(millis.into(), nodes, millis * MS);
        assert!(wait < secs(1), "after {millis} ms without a network, a disk waited {wait:?} more");
    }
}
