//! What one seed is made of. Each leaves out some faults and commands, so that the rest come often
//! enough to meet each other.

use std::time::Duration;

use kelpie_env::Bounds;
use kelpie_node::{Balancing, StagingPolicy};
use kelpie_sim_env::{Conditions, Random};
use strum::VariantArray;

use super::nemesis::{Chore, DriveFault, Fault, Filling};
use super::scaled_bounds;
use super::tenant::Deed;
use crate::Layout;
use crate::judge::{Area, SECTOR};

const SLOT: u64 = (4 << 20) / SECTOR;
/// What one page of an inode maps.
const PAGE: u64 = 128 * SLOT;
/// Disks start out this long, which ends them in the middle of a block and of a window.
pub const FIRST_SIZE: u64 = (2 * PAGE + 13) * SECTOR;

#[derive(Debug)]
pub struct Plan {
    pub layout: Layout,
    pub area: Area,
    pub tenants: usize,
    /// One more tenant reserves its disk for a VM.
    pub has_vm: bool,
    /// So do these further ones.
    pub more_vms: usize,
    /// The most requests that a client has under way.
    pub depth: u64,
    /// The mean wait between a client's bursts, and between a tenant's deeds.
    pub burst_gap: Duration,
    pub deed_gap: Duration,
    /// How many of a tenant's deeds come in a lull, when its client has been idle for long enough to rest.
    pub lull_share: f64,
    /// How many further VMs there are for each plain tenant.
    pub vm_share: f64,
    pub flush_share: f64,
    pub deeds: Vec<Deed>,
    pub faults: Vec<Fault>,
    /// None unless the nodes have drives for objects.
    pub drive_faults: Vec<DriveFault>,
    /// They come between the faults, and only when asked for.
    pub chores: Vec<Chore>,
    /// Episodes may begin with a power cut that some hosts stay away from, and a `cluster resume`.
    pub resumes: bool,
    /// Most writes are followed at once by others that carry on from them.
    pub runs: bool,
    /// Tenants also do what only drivers ask for.
    pub drivers: bool,
    /// A further VM has several disks, whose snapshots are taken in groups, and a further disk uses the trash.
    pub groups: bool,
    /// Log devices die under running nodes.
    pub log_devices: bool,
    pub episodes: u64,
    /// It comes after the last episode.
    pub filling: Option<Filling>,
    pub lasting_cut: Option<LastingCut>,
    /// How the network is between faults.
    pub weather: Conditions,
    /// In parts per million, either way.
    pub drift_max: u64,
}

/// One link that breaks in the first episode, and stays broken to the end.
#[derive(Clone, Copy, Debug)]
pub struct LastingCut {
    pub from: usize,
    pub to: usize,
    pub one_way: bool,
}

impl LastingCut {
    /// Drawn apart, so that it leaves the rest of a seed's plan as it is.
    fn draw(seed: u64, nodes: usize) -> Option<Self> {
        let random = Random::new(seed.rotate_left(32) ^ 1);
        let from = random.below(nodes as u64) as usize;
        let to = (from + 1 + random.below(nodes as u64 - 1) as usize) % nodes;
        random.chance(0.15).then(|| Self { from, to, one_way: random.chance(0.5) })
    }
}

/// Leaves each item out with the chance `rarity`, and has the rest up to three times.
fn some_of<T: Copy>(random: &Random, all: &[T], rarity: f64) -> Vec<T> {
    let mut chosen = vec![*random.pick(all)];
    for &item in all.iter().filter(|_| !random.chance(rarity)) {
        chosen.extend(std::iter::repeat_n(item, *random.pick(&[1, 1, 3])));
    }
    chosen
}

/// Drawn apart, so that it leaves the rest of a seed's plan as it is.
pub fn draw_chores(seed: u64, nodes: usize) -> Vec<Chore> {
    let random = Random::new(seed.rotate_left(24) ^ 7);
    let mut chores = some_of(&random, Chore::VARIANTS, 0.6);
    // Small clusters grow and shrink, which changes how many voters they have.
    if nodes < 5 && random.chance(0.7) {
        chores.extend([Chore::Add, Chore::Add, Chore::Retire, Chore::Evict, Chore::Return]);
    }
    chores
}

/// What a seed has that takes pressure off elsewhere: lulls keep faults away from busy disks, and a
/// lasting cut slows the guests behind it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extras {
    pub lulls: bool,
    pub lasting_cut: bool,
}

impl Extras {
    pub const NONE: Self = Self { lulls: false, lasting_cut: false };

    pub fn of(seed: u64) -> Self {
        let plan = Plan::draw(seed);
        Self { lulls: plan.has_lulls(), lasting_cut: plan.lasting_cut.is_some() }
    }
}

impl Plan {
    /// The plain tenants come first.
    pub fn all_tenants(&self) -> usize {
        self.tenants + usize::from(self.has_vm) + self.more_vms
    }

    pub fn has_lulls(&self) -> bool {
        self.lull_share > 0.0
    }

    /// Its disks are opened again and again while drives are full, and too many opens stop one, which is bug 166.
    pub fn with_filling(mut self, seed: u64) -> Self {
        let attachments = &mut self.layout.bounds.pending_attachments;
        *attachments = 1024.max(*attachments);
        Self { filling: Some(Filling::draw(seed)), ..self }
    }

    /// They can join only a cluster that has been upgraded.
    pub fn with_gateways(mut self, seed: u64) -> Self {
        self.log_devices = true;
        self.layout.gateways = 2 + seed as usize % 4;
        self.layout.newest_format = kelpie_membership::Release::this().newest_format;
        self
    }

    pub fn draw(seed: u64) -> Self {
        Self::draw_among(seed, &[3, 4, 5, 5, 5, 6, 6, 7, 7, 8, 9])
    }

    /// Enough members for the rules about hot spots, and slow links to make some.
    pub fn draw_fleet(seed: u64) -> Self {
        let mut plan = Self::draw_among(seed, &[12, 12, 13, 14, 16]);
        plan.faults.extend(vec![Fault::SlowLink; plan.faults.len().div_ceil(2)]);
        plan
    }

    fn draw_among(seed: u64, node_counts: &[usize]) -> Self {
        let random = Random::new(!seed);
        let nodes = *random.pick(node_counts);
        // Drawn apart, so that the seeds without drives stay as they are.
        let for_drives = Random::new(seed.rotate_left(48) ^ 5);
        let drives = *for_drives.pick(&[0, 0, 0, 0, 0, 0, 1, 2, 3, 4]);
        let layout = Layout {
            // One seed in three makes its first disks before an upgrade. Drawn apart too.
            newest_format: match Random::new(seed.rotate_left(40) ^ 9).chance(1.0 / 3.0) {
                true => kelpie_membership::Release::this().oldest_format,
                false => kelpie_membership::Release::this().newest_format,
            },
            older_nodes: 0,
            gateways: 0,
            drives,
            thread_stall_max: Duration::from_millis([0, 1, 8, 50][seed as usize % 4]),
            gateway_threads: [1, 2, 4][seed as usize / 4 % 3],
            balancing: [Balancing::AtRandom, Balancing::ByLoad][seed as usize / 12 % 4 / 3],
            // Far larger than a seed's data, so they matter only to the weights.
            drive_sizes: match seed % 5 {
                0 => (0..nodes as u64).map(|node| 1 << (37 + (seed / 5 + node) % 4)).collect(),
                _ => Vec::new(),
            },
            nodes,
            hosts: if random.chance(0.2) { 3 + random.below(nodes as u64 - 2) as usize } else { nodes },
            racks: *random.pick(&[1, 1, 2, 3]),
            cache_size: *random.pick(&[1 << 20, 1 << 20, 4 << 20]),
            // Drawn apart, so that it leaves the rest of a seed's plan as it is.
            staging: StagingPolicy {
                bytes_min: *Random::new(seed).pick(&[4096, 8192, 1 << 20]),
                logged_rate: 0,
            },
            repair_after: Duration::from_secs(*random.pick(&[3, 8, 600])),
            scrub_period: if seed.is_multiple_of(5) {
                Duration::from_secs(30)
            } else {
                kelpie_node::SCRUB_PERIOD_DEFAULT
            },
            trust_drives: false,
            bounds: scaled_bounds(seed).unwrap_or(Bounds::STANDARD),
        };
        let reach = *random.pick(&[16, 32, 64]);
        let around = |sector: u64| sector - reach..sector + reach;
        // The longest window holds writes that take more than one record.
        let first = 0..*random.pick(&[reach, reach, reach, reach, reach, 640]);
        let mut windows = vec![first, around(SLOT), around(PAGE), around(2 * PAGE)];
        windows.extend((2..2 + random.below(4)).map(|slot| around(slot * SLOT)));
        windows.sort_by_key(|window| window.start);
        let rarity = *random.pick(&[0.5, 0.75, 0.9]);
        let millis = |choices: &[u64]| Duration::from_millis(*random.pick(choices));
        let plan = Self {
            layout,
            area: Area(windows),
            tenants: 1 + random.below(3) as usize,
            // Drawn apart, from the limits too.
            has_vm: Random::new(seed.rotate_left(16) ^ 3).chance(0.4),
            more_vms: 0,
            depth: *random.pick(&[4, 8, 16, 32]),
            burst_gap: millis(&[700, 1500, 4000]),
            deed_gap: millis(&[300, 1000, 2500]),
            // Drawn apart too. Half the seeds have none, and are as busy as can be.
            lull_share: *Random::new(seed.rotate_left(32) ^ 1).pick(&[0.0, 0.0, 0.2, 0.7]),
            vm_share: *random.pick(&[0.0, 0.5, 1.0]),
            flush_share: *random.pick(&[0.01, 0.1, 0.2]),
            deeds: [&Deed::USUAL[..], &some_of(&random, Deed::VARIANTS, 0.5)].concat(),
            faults: some_of(&random, Fault::VARIANTS, rarity),
            drive_faults: if drives > 0 {
                some_of(&for_drives, DriveFault::VARIANTS, 0.5)
            } else {
                Vec::new()
            },
            filling: None,
            chores: Vec::new(),
            resumes: false,
            runs: false,
            drivers: false,
            log_devices: false,
            groups: false,
            lasting_cut: LastingCut::draw(seed, nodes),
            episodes: 2 + random.below(4),
            weather: Conditions::faulty(*random.pick(&[0.0, 0.0, 0.0, 0.001, 0.01])),
            drift_max: *random.pick(&[0, 100, 30_000]),
        };
        Self { more_vms: (plan.tenants as f64 * plan.vm_share).ceil() as usize, ..plan }
    }
}
