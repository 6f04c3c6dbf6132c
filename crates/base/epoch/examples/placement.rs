//! Prints the table of `journal/placement.md`: 600 hosts in 30 racks, with several numbers of partitions.
//!
//!     cargo run --release -p kelpie-epoch --example placement

#[path = "../tests/common/mod.rs"]
mod common;

use std::hint::black_box;
use std::time::Instant;

use common::{epoch, fullest, loads, movement};
use kelpie_epoch::{Epoch, Nodes, View};
use kelpie_types::{NodeId, Partition, Set};
use xxhash_rust::xxh3::xxh3_64;

const HOSTS: u64 = 600;
const RACKS: u64 = 30;
const TRIALS: u64 = 1_000_000;

fn rendezvous(epoch: Epoch, partitions: u32) -> Vec<Nodes> {
    let view = View::new(epoch);
    (0..partitions).map(|partition| view.homes(Partition(partition))).collect()
}

/// The share of random groups of six hosts that contain a whole replica set.
fn loss_with_six(sets: &Set<[u64; 3]>) -> f64 {
    let mut draws = (0u64..).map(|draw| xxh3_64(&draw.to_le_bytes()) % HOSTS);
    let loses = |_: &u64| {
        let mut dead = Vec::new();
        while dead.len() < 6 {
            dead.extend(draws.next().filter(|host| !dead.contains(host)));
        }
        dead.sort_unstable();
        (0..6).any(|c| (0..c).any(|b| (0..b).any(|a| sets.contains(&[dead[a], dead[b], dead[c]]))))
    };
    (0..TRIALS).filter(loses).count() as f64 / TRIALS as f64
}

fn row(name: &str, place: impl Fn(Epoch) -> Vec<Nodes>) {
    let layout = place(epoch(HOSTS, RACKS));
    let join = movement(&layout, &place(epoch(HOSTS + 1, RACKS)), NodeId(HOSTS));
    let loss = movement(&layout, &place(epoch(HOSTS - 1, RACKS)), NodeId(HOSTS - 1));
    let sorted = |homes: &Nodes| {
        let mut set = [homes[0].0, homes[1].0, homes[2].0];
        set.sort_unstable();
        set
    };
    let sets: Set<_> = layout.iter().map(sorted).collect();
    let peers: Set<_> = sets.iter().filter(|set| set[0] == 0).flat_map(|set| [set[1], set[2]]).collect();
    let triples = HOSTS * (HOSTS - 1) * (HOSTS - 2) / 6;
    println!(
        "| {name} | {:+.1}% | {join:.3} | {loss:.3} | {} | {} | {:.2}% | {:.1}% |",
        (fullest(&loads(&layout, HOSTS)) - 1.0) * 100.0,
        peers.len(),
        sets.len(),
        sets.len() as f64 / triples as f64 * 100.0,
        loss_with_six(&sets) * 100.0,
    );
}

fn main() {
    println!("| Scheme | Fullest host | Join | Loss | Peers | Replica sets | 3 die | 6 die |");
    println!("|---|---|---|---|---|---|---|---|");
    for bits in [14, 16, 17, 18, 20] {
        row(&format!("Rendezvous, 2^{bits} partitions"), |epoch| rendezvous(epoch, 1 << bits));
    }
    for (hosts, racks, weights) in [(6, 1, 1), (600, 30, 1), (600, 30, 4), (600, 1, 1), (1000, 50, 1)] {
        let mut epoch = epoch(hosts, racks);
        epoch.members.iter_mut().for_each(|member| member.weight = 1 + member.id.0 as u32 % weights);
        let (view, start) = (View::new(epoch), Instant::now());
        (0..Partition::COUNT).for_each(|partition| drop(black_box(view.holders(Partition(partition)))));
        let each = start.elapsed() / Partition::COUNT;
        println!("A look-up among {hosts} hosts in {racks} racks, with {weights} weights: {each:?}");
    }
}
