//! Three hosts are lost, `accept-loss` is interrupted and repeated, and some of the three rejoin, all at random.
//!
//! That is beyond the two losses that the swarm's judge allows for, so this has its own. Errors are allowed, but:
//!
//! - The blocks that can be read are all from one moment, which is the last unless the disk was listed as at stake.
//! - A block that could be read once stays as it was.
//! - A disk that lost no record is whole once all three have rejoined.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use kelpie_node::StagingPolicy;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Error};
use kelpie_sim::{Cluster, Guest, Layout};

use super::{accept_loss, stakes};
use crate::rig::*;

const SLOTS: u64 = 8;
/// The blocks of each slot that are looked at.
const BLOCKS: u64 = 3;
/// Enough to be staged.
const WIDE: usize = 16;
const REPEATS_MAX: usize = 4;

type State = Vec<u64>;
/// `None` for a block that gives an error.
type Image = Vec<Option<u64>>;

/// What was done to the disk.
struct History {
    /// After each write. Once the hosts are lost, only those that the disk may be in.
    states: Vec<State>,
    /// All keepers had the writes up to this one.
    settled: usize,
    /// With those that were deleted, since a salvage may bring them back.
    snapshots: BTreeMap<String, State>,
    undeleted: Vec<String>,
}

fn offset(block: u64) -> u64 {
    block / BLOCKS * SLOT + block % BLOCKS * BLOCK as u64
}

fn shuffled(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) -> Vec<usize> {
    let mut nodes = Vec::from_iter(nodes);
    nodes.sort_by_cached_key(|_| cluster.random().u64());
    nodes
}

fn running(cluster: &Cluster) -> Vec<usize> {
    cluster.nodes().filter(|&node| cluster.machine(node).process().is_some()).collect()
}

/// As likely to be in any power of two as in another, from a millisecond to eight seconds.
fn moment(cluster: &Cluster) -> Duration {
    let least = Duration::from_millis(1 << cluster.random().below(13));
    cluster.random().duration(&(least..=2 * least))
}

impl History {
    async fn write(&mut self, cluster: &Cluster, guest: &Guest) {
        let (random, number) = (cluster.random(), self.states.len() as u64);
        let (mut state, first) = (self.states.last().unwrap().clone(), random.below(SLOTS * BLOCKS));
        match random.below(8) {
            0 => {
                guest.zero(offset(first), BLOCK as u64).await.unwrap();
                state[first as usize] = 0;
            }
            1 | 2 => {
                guest.write(offset(first), block(number).repeat(WIDE)).await.unwrap();
                state[first as usize..(first + 1).next_multiple_of(BLOCKS) as usize].fill(number);
            }
            _ => {
                write_block(guest, offset(first), number).await;
                state[first as usize] = number;
            }
        }
        self.states.push(state);
    }

    /// Some writes, and perhaps a snapshot or the deletion of one.
    async fn work(&mut self, cluster: &Cluster, guest: &Guest, gateway: usize) {
        for _ in 0..=cluster.random().below(16) {
            self.write(cluster, guest).await;
        }
        let command = match cluster.random().below(4) {
            0 if !self.undeleted.is_empty() => {
                DiskCommand::DeleteSnapshot { snapshot: self.undeleted.remove(0) }
            }
            1 => {
                let snapshot = format!("s{}", self.states.len());
                self.snapshots.insert(snapshot.clone(), self.states.last().unwrap().clone());
                self.undeleted.push(snapshot.clone());
                DiskCommand::CreateSnapshot { snapshot }
            }
            _ => return,
        };
        cluster.server(gateway).execute("disk", command).await.unwrap();
    }

    /// Overwrites some blocks of whichever state the disk is in. A write that fails may have been made.
    async fn write_after_loss(&mut self, cluster: &Cluster, seen: &mut Image) {
        let Ok(guest) = cluster.any_server().await.open("disk").await else { return };
        for _ in 0..cluster.random().below(4) {
            let (at, number) = (cluster.random().below(SLOTS * BLOCKS), cluster.random().u64());
            let is_saved = guest.write(offset(at), block(number)).await.is_ok();
            let unchanged = if is_saved { Vec::new() } else { self.states.clone() };
            self.states.iter_mut().for_each(|state| state[at as usize] = number);
            self.states.extend(unchanged);
            seen[at as usize] = is_saved.then_some(number);
        }
    }

    /// Looks at the disk and its snapshots, which are judged by what was written and by how they last looked.
    async fn look(&self, cluster: &Cluster, seen: &mut BTreeMap<String, Image>) {
        // So that no cache answers for the copies.
        for node in running(cluster) {
            cluster.start(node);
        }
        settle(cluster).await;
        let snapshots = self.snapshots.iter().map(|(name, state)| (format!("disk@{name}"), vec![state]));
        for (export, states) in snapshots.chain([("disk".into(), self.states.iter().collect())]) {
            let now = image(cluster, &export).await;
            let fits =
                |state: &&State| now.iter().zip(*state).all(|(it, due)| it.is_none_or(|it| it == *due));
            assert!(states.iter().any(fits), "wrong answer: {export} is {now:?}, and was {states:?}");
            let before = seen.insert(export.clone(), now.clone()).unwrap_or_default();
            let is_kept = before.iter().zip(&now).all(|(before, now)| before.is_none() || before == now);
            assert!(is_kept, "further loss: {export} was {before:?}, and is {now:?}");
        }
    }
}

async fn image(cluster: &Cluster, export: &str) -> Image {
    let guest = cluster.any_server().await.open(export).await.ok();
    let read = async |number| {
        let bytes = guest.as_ref()?.read(offset(number), BLOCK).await.ok()?;
        let found = u64::from_le_bytes(bytes.as_chunks().0[0]);
        assert!(bytes == block(found), "wrong answer: garbage in {export}");
        Some(found)
    };
    join_all((0..SLOTS * BLOCKS).map(read)).await
}

/// Waits for nodes that have restarted, and gives the operator's word on the voters if the status asks for it.
async fn settle(cluster: &Cluster) {
    cluster.sleep(secs(20)).await;
    for _ in 0..2 {
        let server = cluster.any_server().await;
        if !server.is_confirmation_advised().await {
            return;
        }
        let epoch = async || server.call(async |node| node.metrics().await.epoch).await;
        let (before, outcome) = (epoch().await, server.administer(ClusterCommand::ConfirmVoter).await);
        // The word may first finish an interrupted decision, which seats a voter that it didn't cover.
        let has_helped = outcome == Some(Err(Error::Unknown)) && epoch().await > before;
        assert!(outcome == Some(Ok(())) || has_helped, "{outcome:?}");
        cluster.sleep(secs(10)).await;
    }
    assert!(!cluster.any_server().await.is_confirmation_advised().await, "the advice doesn't work");
}

async fn crash_and_restart(cluster: &Cluster, nodes: &[usize]) {
    for &node in nodes {
        match cluster.random().chance(0.3) {
            true => cluster.machine(node).power_cut(),
            false => cluster.machine(node).kill(),
        }
    }
    cluster.sleep(moment(cluster)).await;
    nodes.iter().for_each(|&node| cluster.start(node));
}

/// The guest works on while two hosts that will survive are away. One that will be lost may be put back to an earlier
/// moment of that time, as if it had fallen behind. Gives the history, and whether that was done.
async fn work_and_lose(cluster: &Cluster, lost: &[usize], away: &[usize]) -> (History, bool) {
    let (random, gateway) = (cluster.random(), lost[0]);
    let blank = vec![0; (SLOTS * BLOCKS) as usize];
    let mut history =
        History { states: vec![blank], settled: 0, snapshots: BTreeMap::new(), undeleted: Vec::new() };
    let guest = create(cluster, "disk", gateway).await;
    for _ in 0..4 {
        history.work(cluster, &guest, gateway).await;
    }
    cluster.sleep(4 * QUIET).await;
    history.settled = history.states.len() - 1;

    // Or the log would move to other nodes, once the two were marked down.
    cluster.halt_agreement(true);
    let (rounds, mut earlier) = (1 + random.below(3), None);
    let leave_in: Vec<_> = away.iter().map(|_| random.below(rounds + 1)).collect();
    for round in 0..rounds {
        away.iter().zip(&leave_in).filter(|it| *it.1 == round).for_each(|it| cluster.machine(*it.0).kill());
        if random.chance(0.3) {
            earlier = Some(cluster.machine(lost[2]).drive().copy());
        }
        history.work(cluster, &guest, gateway).await;
        cluster.sleep(*random.pick(&[Duration::ZERO, QUIET / 2, 3 * QUIET])).await;
    }
    lost.iter().for_each(|&node| cluster.machine(node).power_cut());
    earlier.iter().for_each(|earlier| cluster.machine(lost[2]).drive().restore(earlier));
    cluster.halt_agreement(false);
    away.iter().for_each(|&node| cluster.start(node));
    (history, earlier.is_some())
}

async fn accept_loss_with_interruptions(cluster: &Cluster, lost: &[usize]) {
    let random = cluster.random();
    for _ in 0..=random.below(3) {
        let (server, mut victims) = (cluster.any_server().await, shuffled(cluster, running(cluster)));
        victims.truncate(1 + random.below(victims.len() as u64) as usize);
        let latency = Duration::from_millis(*random.pick(&[0, 5, 40]));
        cluster.nodes().for_each(|node| cluster.machine(node).drive().set_latency(latency / 2..=latency));
        let interrupt = async {
            cluster.sleep(moment(cluster)).await;
            crash_and_restart(cluster, &victims).await;
        };
        futures::join!(server.administer(accept_loss(cluster, lost)), interrupt);
        cluster.nodes().for_each(|node| cluster.machine(node).drive().mend());
        cluster.sleep(moment(cluster)).await;
    }
    let mut outcomes = Vec::new();
    while outcomes.last() != Some(&Some(Ok(()))) {
        assert!(outcomes.len() < REPEATS_MAX, "accept-loss never ends: {outcomes:?}");
        settle(cluster).await;
        outcomes.push(cluster.any_server().await.administer(accept_loss(cluster, lost)).await);
    }
    cluster.sleep(secs(30)).await;
}

async fn rejoin_with_interruptions(cluster: &Cluster, group: &[usize]) {
    group.iter().for_each(|&node| cluster.start(node));
    cluster.sleep(secs(10)).await;
    for &node in group {
        assert!(cluster.member(node).exit_reason().is_some_and(|reason| reason.contains("removed")));
        cluster.prepare_to_rejoin(node).await;
    }
    group.iter().for_each(|&node| cluster.start(node));
    if cluster.random().chance(0.5) {
        cluster.sleep(moment(cluster)).await;
        crash_and_restart(cluster, &shuffled(cluster, running(cluster))[..1]).await;
    }
    cluster.sleep(RECOVERY).await;
    let problems = cluster.any_server().await.status().await.unwrap().problems;
    assert!(
        problems.iter().all(|it| !it.contains("partitions to compare")),
        "the rejoin never ends: {problems:?}"
    );
}

fn run(seed: u64) {
    println!("seed {seed}");
    let staging = StagingPolicy { logged_rate: 0, ..StagingPolicy::default() };
    Cluster::simulate(seed, Layout { staging, ..Layout::of(5 + seed as usize % 3) }, async |cluster| {
        let (random, nodes) = (cluster.random(), shuffled(&cluster, cluster.nodes()));
        let (lost, away) = (&nodes[..3], &nodes[3..5]);
        let (mut history, is_one_behind) = work_and_lose(&cluster, lost, away).await;
        if nodes.len() == 5 {
            cluster.start(cluster.add(cluster.size()));
        }
        cluster.sleep(secs(20)).await;
        let stakes = stakes(&cluster, away[0], lost).await;
        let keeps_records = stakes.latest_writes.is_empty() && stakes.unexamined.is_empty();
        history.states.drain(..if keeps_records { history.states.len() - 1 } else { history.settled });
        accept_loss_with_interruptions(&cluster, lost).await;

        let mut seen = BTreeMap::new();
        history.look(&cluster, &mut seen).await;
        assert!(stakes.risks_data() || !seen["disk"].contains(&None), "data was lost without a warning");
        let mut absent = shuffled(&cluster, lost.iter().copied());
        while !absent.is_empty() && random.chance(0.9) {
            let group = absent.split_off(random.below(absent.len() as u64) as usize);
            history.write_after_loss(&cluster, seen.get_mut("disk").unwrap()).await;
            rejoin_with_interruptions(&cluster, &group).await;
            history.look(&cluster, &mut seen).await;
        }
        if absent.is_empty() && keeps_records && !is_one_behind {
            assert!(!seen["disk"].contains(&None), "all have rejoined, and the disk is {:?}", seen["disk"]);
            cluster.until_healthy(RECOVERY).await;
        }
    });
}

#[test]
fn an_interrupted_accept_loss_and_the_rejoins_after_it_give_no_wrong_data_and_lose_nothing_more() {
    (0..20).for_each(run);
}
