//! A VM goes on with its disk while keepers fill, get room again, restart and lose touch with it.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;

use futures::future::{join, join_all};
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, IoError};
use kelpie_sim::{Cluster, Guest, Layout};

use super::{fill, restart, sleep_up_to};
use crate::rig::*;

const SECTOR: usize = 512;
/// Odd, so that neighbouring lanes share a block.
const LANE_SECTORS: usize = 1027;
const LANES: usize = 4;

/// Makes one request at a time, on sectors of its own.
#[derive(Clone)]
struct Lane {
    first: usize,
    /// What each sector may hold: more than one number after a write that failed.
    possible: Vec<Vec<u64>>,
}

impl Lane {
    fn offset(&self, sectors: &Range<usize>) -> u64 {
        ((self.first + sectors.start) * SECTOR) as u64
    }

    async fn check(&mut self, guest: &Guest, sectors: Range<usize>) -> Result<(), IoError> {
        let bytes = guest.read(self.offset(&sectors), sectors.len() * SECTOR).await?;
        for (sector, bytes) in sectors.zip(bytes.chunks(SECTOR)) {
            let (number, possible) = (u64::from_le_bytes(bytes.as_chunks().0[0]), &mut self.possible[sector]);
            assert!(bytes == number.to_le_bytes().repeat(SECTOR / 8), "wrong answer: garbage");
            assert!(possible.contains(&number), "wrong answer: {number}, and not one of {possible:?}");
            *possible = vec![number];
        }
        Ok(())
    }

    fn note(&mut self, sectors: Range<usize>, number: u64, outcome: &Result<(), IoError>) {
        for possible in &mut self.possible[sectors] {
            possible.retain(|_| outcome.is_err());
            possible.push(number);
        }
    }

    /// Gives the snapshots that it took, each with what it must hold.
    async fn run(&mut self, cluster: &Cluster, guest: &Guest, is_over: &Cell<bool>) -> Vec<(String, Self)> {
        let (random, mut snapshots) = (cluster.random(), Vec::new());
        while !is_over.get() {
            let mut ends = [0; 2].map(|_| self.first + random.below(LANE_SECTORS as u64) as usize);
            ends.sort_unstable();
            let whole = ends.map(|end| end / 8 * 8);
            let is_aligned = whole[0] >= self.first && random.chance(0.8);
            let [start, end] = if is_aligned { whole } else { ends }.map(|end| end - self.first);
            let (sectors, number) = (start..end, random.u64());
            let (offset, data) =
                (self.offset(&sectors), number.to_le_bytes().repeat(sectors.len() * SECTOR / 8));
            let outcome = match random.below(40) {
                _ if sectors.is_empty() => continue,
                0 => guest.flush().await,
                1 => {
                    let snapshot = format!("s{number}");
                    let command = DiskCommand::CreateSnapshot { snapshot: snapshot.clone() };
                    let take =
                        async |node: Rc<Node>| node.execute("vm", command, node.ticket("vm").await?).await;
                    if cluster.any_server().await.call(take).await == Some(Ok(())) {
                        snapshots.push((snapshot, self.clone()));
                    }
                    continue;
                }
                2..12 => self.check(guest, sectors).await,
                kind => {
                    let (number, outcome) = match kind {
                        12 => (number, guest.write(offset, data).await),
                        13..22 => (0, guest.zero(offset, data.len() as u64).await),
                        _ => (number, guest.write(offset, data).await),
                    };
                    self.note(sectors, number, &outcome);
                    outcome
                }
            };
            assert!(matches!(outcome, Ok(()) | Err(IoError::NoSpace | IoError::TimedOut)), "{outcome:?}");
            sleep_up_to(cluster, secs(1) / 2).await;
        }
        snapshots
    }
}

fn make_room(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.machine(node).drive().mend());
}

async fn disturb(cluster: &Cluster) {
    let random = cluster.random();
    for _ in 0..6 {
        for node in cluster.nodes().filter(|_| random.chance(0.8)) {
            fill(&cluster.machine(node).drive(), *random.pick(&[0, 0, 1 << 20]));
        }
        sleep_up_to(cluster, *random.pick(&[secs(5), secs(20), secs(60)])).await;
        match random.below(4) {
            0 => restart(cluster, 1 + random.below(cluster.size() as u64 - 1) as usize).await,
            1 => {
                cluster.machine(0).set_isolated(true);
                sleep_up_to(cluster, secs(12)).await;
                cluster.machine(0).set_isolated(false);
            }
            2 => {
                make_room(cluster);
                sleep_up_to(cluster, secs(2)).await;
            }
            _ => {}
        }
    }
}

fn run(seed: u64) {
    let layout = Layout { cache_size: 256 << 20, ..Layout::of([3, 5, 6][seed as usize % 3]) };
    Cluster::simulate(seed, layout, async |cluster| {
        let guest = create_reserved(&cluster, "vm", 0).await;
        let lane = |index| Lane { first: index * LANE_SECTORS, possible: vec![vec![0]; LANE_SECTORS] };
        let (mut lanes, is_over) = ((0..LANES).map(lane).collect::<Vec<_>>(), Cell::new(false));
        let trouble = async {
            disturb(&cluster).await;
            is_over.set(true);
        };
        let work = join_all(lanes.iter_mut().map(|lane| lane.run(&cluster, &guest, &is_over)));
        let (snapshots, ()) = join(work, trouble).await;

        // Every answered write is saved, with no flush and no clean stop.
        cluster.machine(0).kill();
        make_room(&cluster);
        restart(&cluster, 0).await;
        cluster.until_healthy(RECOVERY).await;
        let guest = open_reserved(&cluster, "vm", 0).await;
        for lane in &mut lanes {
            lane.check(&guest, 0..LANE_SECTORS).await.unwrap();
        }
        for (name, mut lane) in snapshots.into_iter().flatten() {
            lane.check(&open(&cluster, &format!("vm@{name}")).await, 0..LANE_SECTORS).await.unwrap();
        }
    });
}

#[test]
fn no_read_snapshot_or_crash_misses_an_answered_write_that_waited_for_room() {
    [1, 5, 13].into_iter().for_each(run);
}
