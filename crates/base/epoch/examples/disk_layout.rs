//! Prints the tables of `journal/disk-layout.md`, by the placement and the balancer that ship.
//!
//!     cargo run --release -p kelpie-epoch --example disk_layout

#[expect(dead_code, reason = "the tests use the rest")]
#[path = "../tests/common/mod.rs"]
mod common;

use kelpie_epoch::{Balancer, Epoch, Nodes, State, Usage, View, initial_weight};
use kelpie_types::{DiskId, DiskLayout, Map, NodeId, OBJECT_SIZE, ObjectId, Partition, Set, Slot};
use xxhash_rust::xxh3::xxh3_64;

const SLOTS_PER_GIB: u32 = 256;
const GB_PER_SLOT: f64 = OBJECT_SIZE as f64 / 1e9;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scheme {
    Scattered,
    /// Stripes hash into the partitions that scattered disks have.
    StripesShared,
    /// Each stripe is a partition, with a hash of its own.
    StripesApart,
    Striped,
}

const SCHEMES: [Scheme; 4] =
    [Scheme::Scattered, Scheme::StripesShared, Scheme::StripesApart, Scheme::Striped];

fn draw(words: [u64; 3]) -> u64 {
    xxh3_64(words.map(u64::to_le_bytes).as_flattened())
}

fn uniform(words: [u64; 3]) -> f64 {
    (draw(words) >> 11) as f64 / (1u64 << 53) as f64
}

impl Scheme {
    fn partition(self, disk: u64, slot: u32) -> Partition {
        let layout = if self == Self::Scattered { DiskLayout::Scattered } else { DiskLayout::Striped };
        let id = DiskId(((disk / 16 + 1) << 8) | layout.id_bits() | (disk % 16));
        let real = ObjectId::first_in(id, Slot(slot)).partition();
        let among = |count: u32| Partition((draw([real.0.into(), 0, 0]) % u64::from(count)) as u32);
        match self {
            Self::Scattered | Self::Striped => real,
            Self::StripesShared => among(Partition::COUNT),
            Self::StripesApart => among(1 << 31),
        }
    }

    /// How many slots each partition has, of disks that use so many of their first.
    fn fill(self, disks: impl Iterator<Item = (u64, u32)>) -> Vec<(Partition, f64)> {
        let mut slots: Map<Partition, f64> = Map::default();
        for (disk, used) in disks {
            (0..used).for_each(|slot| *slots.entry(self.partition(disk, slot)).or_default() += 1.0);
        }
        slots.into_iter().collect()
    }
}

/// 40,000 disks of 20 GiB to 2 TiB, each 10 to 100% full. Together they have about a billion slots in use.
fn uneven_disks() -> impl Iterator<Item = (u64, u32)> {
    let sizes = [(0.2, 20), (0.4, 50), (0.65, 100), (0.85, 200), (0.96, 500), (0.995, 1024), (1.0, 2048)];
    (0..40_000).map(move |disk| {
        let (_, gib) = sizes.iter().find(|(share, _)| uniform([disk, 1, 0]) < *share).expect("one has 1.0");
        (disk, (f64::from(gib * SLOTS_PER_GIB) * (0.1 + 0.9 * uniform([disk, 2, 0]))) as u32)
    })
}

fn place(epoch: &Epoch, data: &[(Partition, f64)]) -> Vec<Nodes> {
    let view = View::new(epoch.clone());
    data.iter().map(|&(partition, _)| view.homes(partition)).collect()
}

fn loads(epoch: &Epoch, data: &[(Partition, f64)], homes: &[Nodes]) -> Vec<f64> {
    let mut loads = vec![0.0; epoch.members.len()];
    for ((_, slots), homes) in data.iter().zip(homes) {
        homes.iter().for_each(|home| loads[home.0 as usize] += slots);
    }
    loads
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

fn most(values: &[f64]) -> f64 {
    values.iter().copied().fold(0.0, f64::max)
}

fn percent_over_mean(loads: &[f64]) -> f64 {
    100.0 * (most(loads) / mean(loads) - 1.0)
}

/// Balances like hosts that are 70% full. Gives the fullest before and after, the plans, and the percent moved.
fn balance(epoch: &mut Epoch, data: &[(Partition, f64)]) -> [f64; 4] {
    let slots: f64 = data.iter().map(|(_, slots)| 3.0 * slots).sum();
    let capacity = (slots * OBJECT_SIZE as f64 / 0.7) as u64 / epoch.members.len() as u64;
    epoch.format = kelpie_epoch::NEWEST_FORMAT;
    epoch.members.iter_mut().for_each(|member| member.auto_weight = initial_weight(capacity));
    let runtime = tokio::runtime::Builder::new_current_thread().build().expect("it needs nothing");
    let (mut balancer, mut homes, mut plans, mut moved) = (Balancer::default(), place(epoch, data), 0.0, 0.0);
    let before = percent_over_mean(&loads(epoch, data, &homes));
    loop {
        let loads = loads(epoch, data, &homes);
        let usage =
            |slots: &f64| Usage { used: (*slots as u64 * OBJECT_SIZE as u64).min(capacity), capacity };
        let usages = (0..).map(NodeId).zip(loads.iter().map(usage)).collect();
        let first_hosts = homes.iter().filter(|homes| homes.contains(&NodeId(0))).count();
        balancer.note_partitions(first_hosts, usage(&loads[0]));
        let plan = runtime.block_on(balancer.plan(&View::new(epoch.clone()), &usages, true));
        if plan.is_empty() {
            return [before, percent_over_mean(&loads), plans, 100.0 * moved / slots];
        }
        plan.iter().for_each(|&(node, weight)| epoch.members[node.0 as usize].auto_weight = weight);
        let old = std::mem::replace(&mut homes, place(epoch, data));
        for (((_, slots), old), new) in data.iter().zip(&old).zip(&homes) {
            moved += slots * new.iter().filter(|node| !old.contains(node)).count() as f64;
        }
        plans += 1.0;
    }
}

/// What each of ten hosts in turn leaves to its unluckiest heir, in GB and scaled to a host of 20 TB.
fn unluckiest_heirs(epoch: &Epoch, data: &[(Partition, f64)], homes: &[Nodes]) -> Vec<f64> {
    let of_host = |lost: usize| {
        let mut after = epoch.clone();
        after.members[lost].state = State::Out;
        let (view, mut shares) = (View::new(after), vec![0.0; epoch.members.len()]);
        for ((partition, slots), old) in
            data.iter().zip(homes).filter(|it| it.1.contains(&NodeId(lost as u64)))
        {
            let heirs = view.homes(*partition).into_iter().filter(|node| !old.contains(node));
            heirs.for_each(|heir| shares[heir.0 as usize] += slots);
        }
        most(&shares) / shares.iter().sum::<f64>() * 20_000.0
    };
    (0..10).map(|nth| of_host(nth * 59)).collect()
}

/// Over 400 draws of so many destroyed hosts: how often anything is lost, and the mean and most disks with a hole.
fn holes(scheme: Scheme, data: &[(Partition, f64)], homes: &[Nodes], destroyed: usize) -> [f64; 3] {
    let lost_in = |trial: u64| {
        let mut is_dead = vec![false; 600];
        let mut hosts = (0..).map(|nth| (draw([trial, nth, 3]) % 600) as usize);
        for _ in 0..destroyed {
            let host = hosts.find(|&host| !is_dead[host]).expect("the draws never end");
            is_dead[host] = true;
        }
        let lost = data.iter().zip(homes).filter(|(_, homes)| homes.iter().all(|it| is_dead[it.0 as usize]));
        Vec::from_iter(lost.map(|((partition, _), _)| *partition))
    };
    let trials = Vec::from_iter((0..400).map(lost_in));
    let mut disks_in: Map<Partition, Set<u64>> =
        trials.iter().flatten().map(|&it| (it, Set::default())).collect();
    for (disk, used) in uneven_disks() {
        for slot in 0..used {
            disks_in.get_mut(&scheme.partition(disk, slot)).map(|disks| disks.insert(disk));
        }
    }
    let harmed =
        |lost: &Vec<Partition>| Set::from_iter(lost.iter().flat_map(|it| &disks_in[it])).len() as f64;
    let harmed = Vec::from_iter(trials.iter().map(harmed));
    [100.0 * harmed.iter().filter(|&&disks| disks > 0.0).count() as f64 / 400.0, mean(&harmed), most(&harmed)]
}

fn fleet(scheme: Scheme) {
    let (mut epoch, data) = (common::epoch(600, 30), scheme.fill(uneven_disks()));
    let [before, after, plans, moved] = balance(&mut epoch, &data);
    let homes = place(&epoch, &data);
    let heirs = unluckiest_heirs(&epoch, &data, &homes);
    let [chance, harmed, worst] = holes(scheme, &data, &homes, 12);
    let sets = Set::from_iter(homes.iter().map(|it| {
        let mut set = [it[0], it[1], it[2]];
        set.sort();
        set
    }));
    println!(
        "| {scheme:?} | {:.1} TB, {} | +{before:.1}%, +{after:.1}% | {plans}, {moved:.1}% | {:.0}, {:.0} | {chance:.0}% | \
         {harmed:.1}, {worst} | {:.1}% |",
        mean(&loads(&epoch, &data, &homes)) * GB_PER_SLOT / 1e3,
        data.len() * 3 / 600,
        mean(&heirs),
        most(&heirs),
        100.0 * sets.len() as f64 / (600.0 * 599.0 * 598.0 / 6.0),
    );
}

/// The means of 40 clusters.
fn six_hosts(scheme: Scheme, disks: u64) -> String {
    let one = |trial: u64| {
        let data = scheme.fill((0..disks).map(|disk| (trial * 100 + disk, 100 * SLOTS_PER_GIB)));
        balance(&mut common::epoch(6, 1), &data)
    };
    let trials = Vec::from_iter((0..40).map(one));
    let [before, after, plans, moved] =
        [0, 1, 2, 3].map(|at| mean(&Vec::from_iter(trials.iter().map(|it| it[at]))));
    format!("+{before:.1}%, +{after:.1}%; {plans:.1}, {moved:.1}%")
}

/// The busiest host's percent of the bytes, in the mean of 200 disks, when a disk's slots have these weights.
fn busiest(scheme: Scheme, hosts: u64, slots: impl Fn(u64) -> Vec<(u32, f64)>) -> f64 {
    let epoch = common::epoch(hosts, if hosts > 6 { 30 } else { 1 });
    let one = |disk: u64| {
        let data =
            Vec::from_iter(slots(disk).into_iter().map(|(slot, it)| (scheme.partition(disk, slot), it)));
        let loads = loads(&epoch, &data, &place(&epoch, &data));
        100.0 * most(&loads) / loads.iter().sum::<f64>()
    };
    mean(&Vec::from_iter((0..200).map(one)))
}

fn main() {
    println!(
        "| Scheme | Six hosts, with 1 disk | 4 | 16 | A stream's busiest host, of 6 | of 600 | An image's |"
    );
    for scheme in SCHEMES {
        let stream = |_| Vec::from_iter((0..SLOTS_PER_GIB).map(|slot| (slot, 1.0)));
        // A boot reads 30 runs of 1 to 8 slots, from the first 4 GiB, and of each slot any part.
        let boot = |disk| {
            let run = |nth| (0..=draw([disk, nth, 4]) % 8).map(move |at| draw([disk, nth, 5]) % 1024 + at);
            Vec::from_iter((0..30).flat_map(run).map(|slot| (slot as u32, uniform([disk, slot, 6]))))
        };
        let [one, four, sixteen] = [1, 4, 16].map(|disks| six_hosts(scheme, disks));
        let [few, many] = [6, 600].map(|hosts| busiest(scheme, hosts, stream));
        let image = busiest(scheme, 600, boot);
        println!("| {scheme:?} | {one} | {four} | {sixteen} | {few:.1}% | {many:.2}% | {image:.2}% |");
    }
    println!(
        "\n| Scheme | A host's data, partitions | Fullest: hashed, balanced | Plans, moved | Unluckiest heir, GB: mean, \
         worst | 12 destroyed: any loss | Disks with a hole: mean, worst | 3 destroyed: any loss |"
    );
    SCHEMES.into_iter().for_each(fleet);
}
