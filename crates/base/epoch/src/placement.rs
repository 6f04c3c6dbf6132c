//! Weighted rendezvous hashing, spread over hosts and racks.
//!
//! Each partition ranks all nodes by a hash. Nodes are picked in that order, skipping hosts that are
//! taken, and racks that have had their turn while another rack hasn't.
//!
//! The winners are nearly always among the few highest hashes, so a look-up first tries a shortlist of
//! those, and ranks everybody only if that can't prove its answer.
//!
//! A node that is out stays in the ranking, only to be passed over: where it would have been picked, its rack-mates
//! are handicapped, or they would inherit far more of its data than other hosts do.
//!
//! The keepers near a gateway are picked in the same way, but in the order of a hash ring that starts at it.
//! There are only as many such sets as nodes, and random ones would give some nodes twice their share.

use std::cell::RefCell;

use kelpie_types::{COPIES, DiskLayout, KEEPERS, Map, NodeId, Partition, Set};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Epoch, State, View};

/// A short list of nodes, best first.
pub type Nodes = SmallVec<[NodeId; 8]>;

/// A look-up among hundreds of nodes, in the units of a [`kelpie_env::YieldBudget`].
pub const LOOK_UP_COST: usize = 12;
/// The mean length of a shortlist.
const SHORTLIST: f64 = 14.0;

struct Candidate {
    id: NodeId,
    weight: f64,
    host: u32,
    rack: u32,
    state: State,
}

impl Candidate {
    fn is(&self, among: Among) -> bool {
        match among {
            Among::All => self.state != State::Out,
            Among::Up => self.state == State::Up,
            Among::UpExcept(nodes) => self.state == State::Up && !nodes.contains(&self.id),
        }
    }
}

/// The little that a look-up reads of every candidate.
struct Ticket {
    seed: u64,
    /// A hash of at least this makes the shortlist. It stands for the same score whatever the weight.
    bar: u64,
}

impl Ticket {
    /// Two rounds of SplitMix64's mixing. Every node must compute exactly this.
    ///
    /// The stripes of a span share one hash, but for its top five bits, which take each value once, in an order of
    /// the node's own. That is a Latin hypercube: any one stripe is placed as by a hash of its own, but no node is
    /// lucky in many. So 32 partitions fill six hosts about as evenly as 100 would.
    fn hash(&self, partition: Partition) -> u64 {
        let (span, stripe) = partition.split();
        let mut hash = self.seed ^ u64::from(span.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        let step = u64::from(stripe) << (u64::BITS - DiskLayout::STRIPES.ilog2());
        hash ^ step.wrapping_mul(hash | 1)
    }
}

/// The nodes that aren't draining.
pub(crate) struct Table {
    candidates: Vec<Candidate>,
    tickets: Vec<Ticket>,
    /// The racks that can be placed on, and those together with the ones whose nodes are all out.
    racks: usize,
    listed_racks: usize,
    /// The least score that makes the shortlist.
    shortlist_bar: f64,
    equal_weights: bool,
    all_up: bool,
    /// The answers of [`View::keepers_near`] so far, since each takes a look at every node.
    near: RefCell<Map<NodeId, Nodes>>,
}

/// All that [`View::homes`] depends on: each candidate's id, seed, weight, host and rack, and whether it is out.
#[derive(PartialEq)]
pub(crate) struct Layout(Vec<(NodeId, u64, f64, u32, u32, bool)>);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Among<'a> {
    All,
    Up,
    UpExcept(&'a [NodeId]),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Field {
    Shortlist,
    Everybody,
}

type Picked<'a> = SmallVec<[&'a Candidate; 8]>;
type Scored<'a> = SmallVec<[(f64, &'a Candidate); 32]>;

/// How many of the picked are in this rack.
fn crowd(picked: &Picked, rack: u32) -> usize {
    picked.iter().filter(|taken| taken.rack == rack).count()
}

/// Numbers labels in the order in which they first come.
fn number<'a>(labels: &mut Map<&'a str, u32>, label: &'a str) -> u32 {
    let next = labels.len() as u32;
    *labels.entry(label).or_insert(next)
}

impl Table {
    pub(crate) fn new(epoch: &Epoch) -> Self {
        let members = || epoch.members.iter().filter(|member| !member.draining);
        let (mut hosts, mut racks) = (Map::default(), Map::default());
        let candidates: Vec<_> = members()
            .map(|member| Candidate {
                id: member.id,
                weight: f64::from(member.weight.max(1)) * f64::from(member.auto_weight.max(1)),
                host: number(&mut hosts, &member.host),
                rack: number(&mut racks, &member.rack),
                state: member.state,
            })
            .collect();
        let placed = || candidates.iter().filter(|candidate| candidate.is(Among::All));
        let shortlist_bar = -SHORTLIST / placed().map(|candidate| candidate.weight).sum::<f64>();
        let tickets = (members().zip(&candidates))
            .map(|(member, candidate)| Ticket {
                seed: xxh3_64(member.name.as_bytes()),
                bar: ((shortlist_bar * candidate.weight).exp() * u64::MAX as f64) as u64,
            })
            .collect();
        Self {
            racks: placed().map(|candidate| candidate.rack).collect::<Set<_>>().len(),
            listed_racks: racks.len(),
            shortlist_bar,
            equal_weights: candidates.windows(2).all(|pair| pair[0].weight == pair[1].weight),
            all_up: placed().all(|candidate| candidate.is(Among::Up)),
            near: RefCell::default(),
            candidates,
            tickets,
        }
    }

    pub(crate) fn layout(&self) -> Layout {
        let describe = |(&Candidate { id, weight, host, rack, state }, ticket): (_, &Ticket)| {
            (id, ticket.seed, weight, host, rack, state == State::Out)
        };
        Layout(self.candidates.iter().zip(&self.tickets).map(describe).collect())
    }

    /// Higher is better.
    fn score(&self, candidate: &Candidate, hash: u64) -> f64 {
        let uniform = ((hash >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
        // The logarithm keeps the order, so it is only needed to compare different weights.
        if self.equal_weights { uniform } else { uniform.ln() / candidate.weight }
    }

    fn pick(&self, partition: Partition, count: usize, among: Among) -> Nodes {
        // Fewer picks wouldn't show that no winner is absent, whose handicap can change even the first.
        let worth_a_try = count >= COPIES && self.candidates.len() as f64 > SHORTLIST;
        let quick = worth_a_try.then(|| self.rank(partition, count, among, Field::Shortlist));
        let picked = match quick {
            Some((picked, true)) => picked,
            _ => self.rank(partition, count, among, Field::Everybody).0,
        };
        picked.iter().map(|candidate| candidate.id).collect()
    }

    /// Also says whether nodes with lower scores than those ranked could have changed nothing.
    fn rank(&self, partition: Partition, count: usize, among: Among, field: Field) -> (Picked<'_>, bool) {
        let mut scored = Scored::new();
        for (ticket, candidate) in self.tickets.iter().zip(&self.candidates) {
            let hash = ticket.hash(partition);
            if hash >= ticket.bar || field == Field::Everybody {
                scored.push((self.score(candidate, hash), candidate));
            }
        }
        if scored.iter().all(|(_, candidate)| candidate.is(among)) {
            return self.spread(&scored, count);
        }
        // With three racks or fewer, a copy has no choice of rack.
        let is_handicap_certain = self.listed_racks <= COPIES || self.handicap(&mut scored, among, field);
        scored.retain(|(_, candidate)| candidate.is(among));
        let (picked, is_certain) = self.spread(&scored, count);
        (picked, is_certain && is_handicap_certain)
    }

    /// Lowers the scores of an absent winner's rack-mates, so that each is as likely to replace it as any other host.
    /// Says whether `scored` was enough to tell the winners.
    ///
    /// Rendezvous hashing is a race in which a node's time, minus its score, is exponentially distributed. Hosts in
    /// free racks are known to be slower than the third winner, but rack-mates only than the absent one, and that
    /// difference is a head start. Besides, they can take every one of its partitions, while other racks often have a
    /// copy already. So they start level with the others, and run slower by that ratio.
    fn handicap(&self, scored: &mut Scored<'_>, among: Among, field: Field) -> bool {
        let (winners, _) = self.spread(scored, COPIES);
        if winners.len() < COPIES || winners.iter().any(|winner| crowd(&winners, winner.rack) > 1) {
            return false;
        }
        if winners.iter().all(|winner| winner.is(among)) {
            return true;
        }
        if self.equal_weights {
            scored.iter_mut().for_each(|(score, candidate)| *score = score.ln() / candidate.weight);
        }
        let is_winner = |(_, candidate): &(f64, &Candidate)| winners.iter().any(|it| it.id == candidate.id);
        let winners: Scored = scored.iter().copied().filter(is_winner).collect();
        let last = winners.iter().map(|&(score, _)| score).fold(0.0, f64::min);
        let slowness = (self.listed_racks - 1) as f64 / (self.listed_racks - COPIES) as f64;
        for &(absent_score, absent) in winners.iter().filter(|(_, winner)| !winner.is(among)) {
            for (score, _) in scored.iter_mut().filter(|(_, candidate)| candidate.rack == absent.rack) {
                *score = last + (*score - absent_score) * slowness;
            }
        }
        scored.retain(|(score, _)| field == Field::Everybody || *score >= self.shortlist_bar);
        true
    }

    /// The first nodes round the ring from `origin`. Weights are for capacity, which logs hardly need.
    ///
    /// One that is passed over for its rack or host is replaced by a hash. Going on round the ring would have
    /// every gateway in a stretch of rack-mates turn to the same node.
    fn pick_from_ring(&self, origin: u64, count: usize, among: Among) -> Nodes {
        let mut ring: Vec<_> = (self.tickets.iter().zip(&self.candidates))
            .filter(|(_, candidate)| candidate.is(among))
            .collect();
        ring.sort_by_key(|(ticket, _)| ticket.seed.wrapping_sub(origin));
        let rank = |place: usize, seed: u64| {
            if place < count { place as u64 } else { xxh3_64(&(seed ^ origin).to_le_bytes()) | 1 << 63 }
        };
        let scored: Vec<_> = (ring.into_iter().enumerate())
            .map(|(place, (ticket, candidate))| (-(rank(place, ticket.seed) as f64), candidate))
            .collect();
        self.spread(&scored, count).0.iter().map(|candidate| candidate.id).collect()
    }

    /// The seed of the storage node whose keepers a gateway-only node shares. Going round the ring from the gateway's own
    /// seed would crowd the nodes that follow the longest gaps.
    fn partner_of(&self, gateway: u64) -> u64 {
        let placed = self.tickets.iter().zip(&self.candidates).filter(|(_, it)| it.is(Among::All));
        let seeds = placed.map(|(ticket, _)| ticket.seed);
        seeds.max_by_key(|seed| xxh3_64(&(seed ^ gateway).to_le_bytes())).unwrap_or(gateway)
    }

    fn spread<'a>(&self, scored: &[(f64, &'a Candidate)], count: usize) -> (Picked<'a>, bool) {
        const HOST_TAKEN: usize = usize::MAX;
        let (mut picked, mut certain) = (Picked::new(), true);
        // How many of the picked are in each one's rack. Counting anew for each pick would be cubic in a long list.
        let mut crowds: SmallVec<[usize; 32]> = smallvec::smallvec![0; scored.len()];
        while picked.len() < count {
            // The emptiest rack has no more than this, and has exactly this if no pick has done worse.
            let least_possible = picked.len() / self.racks.max(1);
            // The least crowded rack wins, and then the highest score.
            let mut best: Option<(usize, f64, &Candidate)> = None;
            for (&(score, candidate), &crowd) in scored.iter().zip(&crowds) {
                let is_better = |(least, top, _)| crowd < least || (crowd == least && score > top);
                if crowd != HOST_TAKEN && best.is_none_or(is_better) {
                    best = Some((crowd, score, candidate));
                }
            }
            let Some((crowd, _, winner)) = best else { return (picked, false) };
            certain &= crowd == least_possible;
            picked.push(winner);
            for ((_, candidate), crowd) in scored.iter().zip(&mut crowds) {
                let is_mate = usize::from(candidate.rack == winner.rack);
                *crowd =
                    if candidate.host == winner.host { HOST_TAKEN } else { crowd.saturating_add(is_mate) };
            }
        }
        (picked, certain)
    }
}

impl View {
    /// Where a partition's three full copies belong, whether or not those nodes are up.
    pub fn homes(&self, partition: Partition) -> Nodes {
        self.table.pick(partition, COPIES, Among::All)
    }

    /// Where write-back goes now: the homes that are up, and stand-ins for the others.
    pub fn holders(&self, partition: Partition) -> Nodes {
        self.first_up(partition, COPIES)
    }

    /// Who the holders would be if these nodes were down too.
    pub fn holders_without(&self, partition: Partition, nodes: &[NodeId]) -> Nodes {
        self.table.pick(partition, COPIES, Among::UpExcept(nodes))
    }

    /// The first `count` nodes that are up, each on its own host. Begins with the holders.
    pub fn first_up(&self, partition: Partition, count: usize) -> Nodes {
        self.table.pick(partition, count, Among::Up)
    }

    /// A log's homes: who should keep it, unless it follows a gateway.
    pub fn keepers(&self, partition: Partition) -> Nodes {
        self.keepers_by(|among| self.table.pick(partition, KEEPERS, among))
    }

    /// Who should keep the logs that follow a gateway, if that is a member: itself first, unless it is leaving.
    /// A gateway-only node shares a storage node's keepers.
    pub fn keepers_near(&self, gateway: NodeId) -> Option<Nodes> {
        let member = self.member(gateway)?;
        let pick = |among| {
            let seed = xxh3_64(member.name.as_bytes());
            let origin = if member.is_gateway_only() { self.table.partner_of(seed) } else { seed };
            self.table.pick_from_ring(origin, KEEPERS, among)
        };
        Some(self.table.near.borrow_mut().entry(gateway).or_insert_with(|| self.keepers_by(pick)).clone())
    }

    /// One keeper that is down keeps its seat; two or more give theirs up, as far as there are other hosts
    /// to take them.
    fn keepers_by(&self, pick: impl Fn(Among<'static>) -> Nodes) -> Nodes {
        let usual = pick(Among::All);
        let down: Nodes = usual.iter().copied().filter(|&node| !self.is_up(node)).collect();
        if down.len() < 2 {
            return usual;
        }
        let mut keepers = pick(Among::Up);
        for node in down {
            if keepers.len() < usual.len() && !keepers.iter().any(|&other| self.same_host(node, other)) {
                keepers.push(node);
            }
        }
        keepers
    }

    /// Whether no node is down, so that homes and holders are the same.
    pub fn all_up(&self) -> bool {
        self.table.all_up
    }

    pub fn spans_racks(&self) -> bool {
        self.table.racks > 1
    }

    /// A node that was removed or replaced keeps its host, until everything has been moved off it.
    pub fn same_host(&self, a: NodeId, b: NodeId) -> bool {
        let host = |id| self.member(id).map(|member| &member.host).or_else(|| self.losses.folders.get(&id));
        a == b || host(a).zip(host(b)).is_some_and(|(a, b)| a == b)
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::Life;
    use proptest::prelude::*;

    use super::*;
    use crate::Member;

    /// Each node is its host, rack, weight and state.
    fn table_of(nodes: impl Iterator<Item = (u32, u32, u32, State)>) -> Table {
        let members = nodes.zip(0..).map(|((host, rack, weight, state), index)| Member {
            id: NodeId(index),
            life: Life(1),
            keeper_incarnation: Default::default(),
            name: format!("n{index}"),
            address: "unused:1".into(),
            host: host.to_string(),
            rack: rack.to_string(),
            weight,
            auto_weight: 1,
            voter_incarnation: Default::default(),
            state,
            draining: false,
            maintenance: false,
            sickness: None,
            damage_reports: 0,
            nbd_hash: 0,
            placed_in: 0,
        });
        Table::new(&Epoch { members: members.collect(), ..Epoch::default() })
    }

    fn matches_full_ranking(table: &Table, partition: Partition, count: usize, among: Among) -> bool {
        let (everybody, _) = table.rank(partition, count, among, Field::Everybody);
        table.pick(partition, count, among).iter().eq(everybody.iter().map(|it| &it.id))
    }

    /// The first winner's host is in several racks, and the third winner is often out, and far down the ranking.
    #[test]
    fn the_shortlist_changes_no_answer_of_fewer_nodes_than_there_are_copies() {
        let one_host = (0..40).map(|node| (0, node % 4, 1, State::Up));
        let table = table_of(one_host.chain((1..5).map(|host| (host, host % 4, 1, State::Out))));
        for count in 1..COPIES {
            assert!((0..100).all(|at| matches_full_ranking(&table, Partition(at), count, Among::All)));
        }
    }

    proptest! {
        #[test]
        fn the_shortlist_changes_no_answer(
            nodes in prop::collection::vec((0..60u32, 0..60u32, 0..60u32, 0..10u32), 0..120),
            (racks, weights, count, only_up) in (1..9u32, 1..9u32, 1..9usize, any::<bool>()),
        ) {
            let table = table_of(nodes.into_iter().map(|(host, rack, weight, state)| {
                let state = match state { 0 => State::Out, 1 | 2 => State::Down, _ => State::Up };
                (host, rack % racks, 1 + weight % weights, state)
            }));
            let among = if only_up { Among::Up } else { Among::All };
            let stripes = kelpie_types::DiskId(0x110).partitions(1).unwrap();
            for partition in (0..70).map(Partition).chain(stripes) {
                prop_assert!(matches_full_ranking(&table, partition, count, among));
            }
        }
    }
}
