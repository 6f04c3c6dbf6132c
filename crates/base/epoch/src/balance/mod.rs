//! Choosing weights that make all nodes equally full. `docs/internals/objects.md` gives the rules.
//!
//! Weights in proportion to size don't do that: a large host is often picked already when it would win again, racks
//! take turns whatever their size, and hashing is uneven. But what any weights would do can be counted beforehand,
//! since placement is a pure function of the epoch. So they are fitted first, and data moves once.

mod targets;

use kelpie_env::YieldBudget;
use kelpie_types::{Map, NodeId, OBJECT_SIZE, Partition};

use crate::placement::{LOOK_UP_COST, Layout};
use crate::{Epoch, Feature, Member, View};

/// A node may be off its target by this much of its capacity, so any two are within twice that of each other.
const TOLERANCE: f64 = 0.02;
/// Data moves in whole objects, so aiming closer than a few of them would never end.
const TOLERANCE_BYTES_MIN: f64 = (3 * OBJECT_SIZE) as f64;
/// For the same data on the same nodes. Each further plan doubles those bytes.
const PLANS_EXPECTED: u32 = 2;
/// A node that is within this many partitions of its share is left alone. New weights would only swap some for others
/// at random, which is costly where those are a few disks' stripes.
const NOISE_PARTITIONS: f64 = 5.0;
/// A fit goes on until every node is within this part of its tolerance, so that the next is long in coming.
const FIT_PRECISION: f64 = 0.25;
const FIT_ROUNDS_MAX: usize = 24;
/// Every node's step changes the others' shares too, so whole steps would overshoot.
const FIT_DAMPING: f64 = 0.8;
/// Some targets can't be met by any weights. After so many fits in vain, only one in `FIT_BACKOFF` is tried in an epoch.
const FUTILE_FITS_MAX: u32 = 16;
const FIT_BACKOFF: u32 = 16;
const FIT_STEP_MAX: f64 = 16.0;
/// A node that is, or would become, this full sheds data without waiting for repairs to end.
const NEARLY_FULL: f64 = 0.85;
/// A node's partitions are taken to be no further than this from the mean size.
const DENSITY_MAX: f64 = 4.0 / 3.0;
/// Counting this many partitions for each node gives its share to within 0.6%.
const SAMPLES_PER_NODE: usize = 8192;

/// A new member's automatic weight: its capacity in MiB. Only five bits are kept, so that like hosts weigh alike.
pub fn initial_weight(capacity: u64) -> u32 {
    let mib = u32::try_from(capacity >> 20).unwrap_or(u32::MAX).max(1);
    let dropped_bits = mib.ilog2().saturating_sub(4);
    mib >> dropped_bits << dropped_bits
}

/// The bytes of objects that a node has, and could have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    pub used: u64,
    pub capacity: u64,
}

impl Usage {
    pub fn new(used: u64, free: u64) -> Self {
        Self { used, capacity: used.saturating_add(free) }
    }

    /// Whether recovery may add to it.
    pub fn has_room(&self) -> bool {
        self.capacity - self.used >= self.left_for_guests()
    }

    /// The most that it would hold once recovery had added all it may.
    pub fn recovery_limit(&self) -> u64 {
        self.capacity.saturating_sub(self.left_for_guests()).max(self.used)
    }

    /// Every overwrite takes new room before it frees the old, so guests need some even if their disks don't grow.
    fn left_for_guests(&self) -> u64 {
        (self.capacity / 20).max(1 << 20)
    }

    pub fn is_nearly_full(&self) -> bool {
        self.fullness() >= NEARLY_FULL
    }

    pub fn fullness(&self) -> f64 {
        if self.capacity == 0 { 1.0 } else { self.used as f64 / self.capacity as f64 }
    }
}

/// New automatic weights.
pub type Plan = Vec<(NodeId, u32)>;

#[derive(Default)]
pub struct Balancer {
    /// The size of each node's partitions over that of all, as measured when no data was on its way.
    densities: Map<NodeId, f64>,
    partition_bytes: f64,
    /// How many fits have been called for since the last that gave a plan, and the epoch of the last that was tried.
    futile_fits: u32,
    fitted_in: u64,
    /// The nodes at the first of a run of plans that only moved the same data about, and how many those are.
    run_began_with: Map<NodeId, (Usage, u64)>,
    plans_in_run: u32,
    /// The shares that were last counted. Most rounds are of the same nodes and weights as the one before.
    counted: Option<(Layout, Vec<f64>)>,
}

/// What is wanted of one node, in shares of all partitions.
struct Goal {
    target: f64,
    tolerance: f64,
}

impl Goal {
    /// How far off the share is, in tolerances.
    fn error(&self, share: f64) -> f64 {
        (share - self.target).abs() / self.tolerance
    }
}

fn placed(epoch: &Epoch) -> Vec<&Member> {
    epoch.members.iter().filter(|member| member.takes_data()).collect()
}

impl Balancer {
    /// Takes the size of a partition from any one node's.
    pub fn note_partitions(&mut self, count: usize, usage: Usage) {
        self.partition_bytes = usage.used as f64 / count.max(1) as f64;
    }

    /// The weights to change, if any. A node without a `usage` keeps its share.
    ///
    /// Unless the cluster `is_settled`, usage counts copies that are about to be dropped and lacks others, and repair
    /// has better things to do. So then only a node that is nearly full is reason enough.
    pub async fn plan(&mut self, view: &View, usages: &Map<NodeId, Usage>, is_settled: bool) -> Plan {
        let (members, shares) = (placed(view), self.shares(view).await);
        let known =
            || members.iter().zip(&shares).filter_map(|(it, share)| Some((it, share, usages.get(&it.id)?)));
        let known_share: f64 = known().map(|(_, share, _)| share).sum();
        if known_share == 0.0 {
            return Plan::new();
        }
        // What a node would hold if it had every partition.
        let all_data = known().map(|(.., usage)| usage.used as f64).sum::<f64>() / known_share;
        let nodes = known().map(|(member, _, &usage)| (member.id, (usage, member.weight.into()))).collect();
        if is_settled && !is_same_task(&self.run_began_with, &nodes) {
            (self.run_began_with, self.plans_in_run) = (nodes, 0);
        }
        // A slot's versions share a partition, so that may be of any size. Plans that undo each other show a large one.
        let lump = TOLERANCE_BYTES_MIN * f64::from(self.plans_in_run.saturating_sub(PLANS_EXPECTED)).exp2();
        self.densities.retain(|&node, _| view.member(node).is_some());
        if is_settled {
            let noise = if view.allows(Feature::StripedDisks) {
                NOISE_PARTITIONS * self.partition_bytes
            } else {
                0.0
            };
            let densities = known()
                .map(|(member, share, usage)| (member.id, density(usage, share * all_data, lump, noise)));
            self.densities = densities.collect();
        }
        let density = |member: &Member| self.densities.get(&member.id).copied().unwrap_or(1.0);
        let size = |member: &Member, usage: &Usage| {
            (usage.capacity as f64 * f64::from(member.weight) / density(member)).max(1.0)
        };
        let size_per_share = known().map(|(member, _, usage)| size(member, usage)).sum::<f64>() / known_share;
        let sizes = members.iter().zip(&shares).map(|(member, share)| match usages.get(&member.id) {
            Some(usage) => size(member, usage),
            None => (share * size_per_share).max(1.0),
        });
        let targets = targets::targets(&members, &sizes.collect::<Vec<_>>());

        let mean_share = known_share / known().count() as f64;
        let (mut goals, mut is_pressing) = (Vec::new(), false);
        for ((member, &share), target) in members.iter().zip(&shares).zip(targets) {
            let Some(usage) = usages.get(&member.id) else {
                goals.push(Goal { target, tolerance: f64::INFINITY });
                continue;
            };
            let (capacity, bytes_per_share) = (usage.capacity as f64, all_data * density(member));
            let by_fullness = (TOLERANCE * capacity).max(if is_settled { lump } else { TOLERANCE_BYTES_MIN })
                / bytes_per_share;
            // Shares are also shares of the guests' load, so even empty nodes may not be far off.
            let by_load = (target / 2.0).max(mean_share / 4.0);
            let goal = Goal { target, tolerance: by_fullness.min(by_load) };
            let is_over_target = share > target && goal.error(share) > 1.0;
            is_pressing |= is_over_target && share * bytes_per_share >= NEARLY_FULL * capacity;
            goals.push(goal);
        }
        let is_off_target = goals.iter().zip(&shares).any(|(goal, &share)| goal.error(share) > 1.0);
        if !(is_settled || is_pressing) || !is_off_target {
            return Plan::new();
        }
        self.futile_fits += 1;
        let is_backing_off = self.futile_fits > FUTILE_FITS_MAX && self.fitted_in == view.number;
        if is_backing_off && !self.futile_fits.is_multiple_of(FIT_BACKOFF) {
            return Plan::new();
        }
        self.fitted_in = view.number;
        let plan = fit(view, shares, &goals).await;
        if !plan.is_empty() {
            self.futile_fits = 0;
            self.plans_in_run += u32::from(is_settled);
        }
        plan
    }

    async fn shares(&mut self, view: &View) -> Vec<f64> {
        let layout = view.table.layout();
        let Some((_, known)) = self.counted.as_ref().filter(|(counted, _)| *counted == layout) else {
            return self.counted.insert((layout, shares(view).await)).1.clone();
        };
        // A round takes the same steps either way, so that no schedule depends on what is remembered.
        let mut budget = YieldBudget::default();
        for _ in 0..samples(known.len()) {
            budget.spend(LOOK_UP_COST).await;
        }
        known.clone()
    }
}

/// Whether the nodes, their operators' weights and sizes, and the sum of their data are much the same.
fn is_same_task(before: &Map<NodeId, (Usage, u64)>, now: &Map<NodeId, (Usage, u64)>) -> bool {
    let is_close = |one: u128, other: u128| one.abs_diff(other) <= one / 16;
    let used = |nodes: &Map<_, (Usage, _)>| nodes.values().map(|(usage, _)| u128::from(usage.used)).sum();
    let is_alike = |(node, (usage, weight)): (&NodeId, &(Usage, u64))| {
        before
            .get(node)
            .is_some_and(|old| old.1 == *weight && is_close(old.0.capacity.into(), usage.capacity.into()))
    };
    before.len() == now.len() && now.iter().all(is_alike) && is_close(used(before), used(now))
}

/// A few objects say little, so this leans towards 1 while there are no more. `noise` is passed over, unless the node
/// is short of room.
fn density(usage: &Usage, expected: f64, lump: f64, noise: f64) -> f64 {
    let excess = usage.used as f64 - expected;
    let excused = if usage.is_nearly_full() { 0.0 } else { excess.clamp(-noise, noise) };
    let ratio = (usage.used as f64 - excused + lump) / (expected + lump);
    ratio.clamp(1.0 / DENSITY_MAX, DENSITY_MAX)
}

fn samples(nodes: usize) -> u32 {
    (nodes * SAMPLES_PER_NODE).min(Partition::COUNT as usize) as u32
}

/// The share of the partitions that each placed member is a home of.
async fn shares(view: &View) -> Vec<f64> {
    let (members, mut budget) = (placed(view), YieldBudget::default());
    let samples = samples(members.len());
    let mut counts: Map<NodeId, u32> = Map::default();
    for partition in (0..samples).map(Partition) {
        view.homes(partition).into_iter().for_each(|home| *counts.entry(home).or_default() += 1);
        budget.spend(LOOK_UP_COST).await;
    }
    let share =
        |member: &&Member| f64::from(counts.get(&member.id).copied().unwrap_or(0)) / f64::from(samples);
    members.iter().map(share).collect()
}

/// Iterative proportional fitting. It gives nothing unless some node is beyond its tolerance, and the excess can be halved.
async fn fit(view: &View, mut current: Vec<f64>, goals: &[Goal]) -> Plan {
    let excess = |shares: &[f64]| -> f64 {
        goals.iter().zip(shares).map(|(goal, &share)| (goal.error(share) - 1.0).max(0.0)).sum()
    };
    let excess_before = excess(&current);
    if excess_before == 0.0 {
        return Plan::new();
    }
    let (members, mut epoch) = (placed(view), Epoch::clone(view));
    let mut weights: Map<NodeId, u32> = Map::default();
    for _ in 0..FIT_ROUNDS_MAX {
        let all = members.iter().zip(goals).zip(&current);
        let mut off = all.filter(|((_, goal), share)| goal.error(**share) > FIT_PRECISION).peekable();
        if off.peek().is_none() {
            break;
        }
        for ((member, goal), &share) in off {
            let weight = weights.entry(member.id).or_insert(member.auto_weight);
            *weight = ((f64::from(*weight) * step(share, goal.target)).round() as u32).max(1);
        }
        for member in &mut epoch.members {
            member.auto_weight = weights.get(&member.id).copied().unwrap_or(member.auto_weight);
        }
        current = shares(&View::new(epoch.clone())).await;
    }
    if excess(&current) > excess_before / 2.0 {
        return Plan::new();
    }
    members.iter().filter_map(|member| Some((member.id, *weights.get(&member.id)?))).collect()
}

/// The factor on a weight that takes a share towards its target. A share is about 1 - e^(-k × weight).
fn step(share: f64, target: f64) -> f64 {
    let weight_for = |share: f64| -(1.0 - share.clamp(1e-9, 0.999)).ln();
    (weight_for(target) / weight_for(share)).powf(FIT_DAMPING).clamp(1.0 / FIT_STEP_MAX, FIT_STEP_MAX)
}
