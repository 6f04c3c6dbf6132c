//! Weighted rendezvous hashing, spread over hosts and racks.
//!
//! Each partition ranks all nodes by a hash. Nodes are picked in that order, skipping hosts that are
//! taken, and racks that have had their turn while another rack hasn't.

use kelpie_types::{COPIES, KEEPERS, Map, NodeId, Partition};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Epoch, State, View};

/// A short list of nodes, best first.
pub type Nodes = SmallVec<[NodeId; 8]>;

struct Candidate {
    id: NodeId,
    seed: u64,
    weight: f64,
    host: u32,
    rack: u32,
    up: bool,
}

/// The nodes that can be placed on.
pub(crate) struct Table {
    candidates: Vec<Candidate>,
    equal_weights: bool,
}

impl Table {
    pub(crate) fn new(epoch: &Epoch) -> Self {
        let mut labels: Map<&str, u32> = Map::default();
        let mut number = |label| {
            let next = labels.len() as u32;
            *labels.entry(label).or_insert(next)
        };
        let candidates: Vec<_> = (epoch.members.iter())
            .filter(|member| member.state != State::Out && !member.draining)
            .map(|member| Candidate {
                id: member.id,
                seed: xxh3_64(member.name.as_bytes()),
                weight: f64::from(member.weight.max(1)),
                host: number(&member.host),
                rack: number(&member.rack),
                up: member.state == State::Up,
            })
            .collect();
        let equal_weights = candidates.windows(2).all(|pair| pair[0].weight == pair[1].weight);
        Self { candidates, equal_weights }
    }

    /// Higher is better.
    fn score(&self, candidate: &Candidate, partition: Partition) -> f64 {
        let mut hash = candidate.seed ^ u64::from(partition.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        let uniform = ((hash >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
        // The logarithm keeps the order, so it is only needed to compare different weights.
        if self.equal_weights { uniform } else { uniform.ln() / candidate.weight }
    }

    fn pick(&self, partition: Partition, count: usize, only_up: bool) -> Nodes {
        let scored: Vec<_> = (self.candidates.iter())
            .filter(|candidate| candidate.up || !only_up)
            .map(|candidate| (self.score(candidate, partition), candidate))
            .collect();
        let mut picked: SmallVec<[&Candidate; 8]> = SmallVec::new();
        while picked.len() < count {
            let mut best: Option<(usize, f64, &Candidate)> = None;
            for &(score, candidate) in &scored {
                if best.is_some_and(|(crowd, top, _)| crowd == 0 && score <= top)
                    || picked.iter().any(|taken| taken.host == candidate.host)
                {
                    continue;
                }
                let crowd = picked.iter().filter(|taken| taken.rack == candidate.rack).count();
                if best.is_none_or(|(least, top, _)| crowd < least || (crowd == least && score > top)) {
                    best = Some((crowd, score, candidate));
                }
            }
            let Some((_, _, candidate)) = best else { break };
            picked.push(candidate);
        }
        picked.iter().map(|candidate| candidate.id).collect()
    }
}

impl View {
    /// Where a partition's three full copies belong, whether or not those nodes are up.
    pub fn homes(&self, partition: Partition) -> Nodes {
        self.table.pick(partition, COPIES, false)
    }

    /// Where write-back goes now: the homes that are up, and stand-ins for the others.
    pub fn holders(&self, partition: Partition) -> Nodes {
        self.first_up(partition, COPIES)
    }

    /// The first `count` nodes that are up, each on its own host. Begins with the holders.
    pub fn first_up(&self, partition: Partition, count: usize) -> Nodes {
        self.table.pick(partition, count, true)
    }

    /// Who should keep a log. One keeper that is down keeps its seat; two or more give theirs up,
    /// as far as there are other hosts to take them.
    pub fn keepers(&self, partition: Partition) -> Nodes {
        let usual = self.table.pick(partition, KEEPERS, false);
        let down: Nodes = usual.iter().copied().filter(|&node| !self.is_up(node)).collect();
        if down.len() < 2 {
            return usual;
        }
        let mut keepers = self.first_up(partition, KEEPERS);
        for node in down {
            if keepers.len() < usual.len() && !keepers.iter().any(|&other| self.same_host(node, other)) {
                keepers.push(node);
            }
        }
        keepers
    }

    pub fn same_host(&self, a: NodeId, b: NodeId) -> bool {
        a == b || self.member(a).zip(self.member(b)).is_some_and(|(a, b)| a.host == b.host)
    }
}
