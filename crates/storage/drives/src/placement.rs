//! Which drive a copy should be on: the first that has room, in an order found by rendezvous hashing.
//!
//! So drives fill in proportion to their size, one that comes or goes moves only its own share, and a look-up
//! usually tries one store. Only the disk and the slot are hashed, because a staged object must be on the same drive
//! as the object that its blocks are promoted into.

use std::cmp::Reverse;
use std::rc::Rc;

use kelpie_store::{CopyInfo, Usage};
use kelpie_types::{ObjectId, Position};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Drives;
use crate::drive::Volume;
use crate::timeouts::FULL_MEMORY;

/// A drive with less than this free can't be counted on for one more object.
const FREE_BYTES_MIN: u64 = 4 << 20;
/// Drives that are less full than this are left to the hash, however uneven they are.
const UNEVEN_FROM: f64 = 0.75;
/// By how much a drive must be fuller than the node to shed copies, to stop shedding, and to take none back.
/// The gaps keep a copy from going to and fro.
const EXCESS_TO_SHED: f64 = 0.05;
const EXCESS_TO_STOP: f64 = 0.03;
const EXCESS_TO_REFUSE: f64 = 0.01;

pub type Volumes = SmallVec<[Rc<Volume>; 16]>;

/// Which slots a drive is preferred for. It is fixed when the drive is first used.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    seed: u64,
    capacity_bytes: u64,
}

/// How full a drive is beside the node's others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fullness {
    /// It takes copies from drives that they fit less well on.
    #[default]
    Roomy,
    /// It takes new copies.
    Even,
    /// It sheds copies.
    Crowded,
    /// Even changes to its own copies go elsewhere.
    Full,
}

impl Share {
    pub fn of(seed: u64, usage: Usage) -> Self {
        Self { seed, capacity_bytes: usage.used_bytes + usage.free_bytes }
    }

    /// Tells a node's drives apart. It is zero for the data directory.
    pub fn id(self) -> u64 {
        self.seed
    }

    /// Lower is better.
    fn rank(self, object: ObjectId) -> f64 {
        let key = [object.disk.0, object.slot.0.into()].map(u64::to_le_bytes);
        let uniform =
            ((xxh3_64_with_seed(key.as_flattened(), self.seed) >> 11) + 1) as f64 / (1u64 << 53) as f64;
        -uniform.ln() / self.capacity_bytes.max(1) as f64
    }
}

impl Volume {
    pub fn is_shedding(&self) -> bool {
        self.is_draining.get() || self.fullness.get() >= Fullness::Crowded
    }

    fn has_slot_of(&self, object: ObjectId) -> bool {
        let first = self.store.scan(ObjectId { birth: Position::ZERO, ..object }, 1).pop();
        first.is_some_and(|copy| (copy.object.disk, copy.object.slot) == (object.disk, object.slot))
    }
}

impl Drives {
    /// The serving drives, the preferred one first.
    pub(crate) fn order(&self, object: ObjectId) -> Volumes {
        let serving = self.serving.borrow();
        if serving.len() == 1 {
            return serving.iter().cloned().collect();
        }
        let mut ranked: SmallVec<[_; 16]> =
            serving.iter().map(|it| (it.share.get().rank(object), it)).collect();
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        ranked.into_iter().map(|(_, volume)| volume.clone()).collect()
    }

    /// The copy that stands for this node. That depends only on the copies, and on the order of the drives.
    pub(crate) fn best(&self, object: ObjectId) -> Option<(Rc<Volume>, CopyInfo)> {
        let serving = self.serving.borrow();
        let copies = serving.iter().filter_map(|volume| Some((volume, volume.store.info(object)?)));
        let (volume, copy) =
            copies.min_by_key(|(volume, copy)| (Reverse(merit(copy)), volume.is_shedding()))?;
        Some((volume.clone(), copy))
    }

    /// Where the first blocks of an object go.
    pub(crate) fn place_new(&self, object: ObjectId) -> Option<Rc<Volume>> {
        let order = self.order(object);
        if order.len() == 1 {
            return order.into_iter().next();
        }
        let willing = || order.iter().filter(|volume| !volume.is_shedding());
        let last_resort = || order.iter().min_by_key(|it| (it.fullness.get(), it.is_draining.get()));
        let beside_its_kin = willing().find(|volume| volume.has_slot_of(object));
        beside_its_kin.or_else(|| willing().next()).or_else(last_resort).cloned()
    }

    /// Where the copy that is on `current` should end up.
    pub(crate) fn destination(&self, object: ObjectId, current: &Rc<Volume>) -> Rc<Volume> {
        let accepts = |volume: &Rc<Volume>| {
            let is_worth_it = Rc::ptr_eq(volume, current)
                || current.is_shedding()
                || volume.fullness.get() == Fullness::Roomy;
            is_worth_it && !volume.is_shedding()
        };
        self.order(object).into_iter().find(accepts).unwrap_or_else(|| current.clone())
    }

    /// Judges each drive's fullness afresh, and has the mover act on any change.
    pub(crate) fn review_fullness(&self) {
        let serving = self.serving();
        let usages: SmallVec<[Usage; 16]> = serving.iter().map(|volume| volume.store.usage()).collect();
        let is_full = |volume: &Volume, usage: &Usage| {
            let has_refused = volume.refused_at.get().is_some_and(|at| self.rt.now() - at < FULL_MEMORY);
            has_refused || usage.free_bytes < FREE_BYTES_MIN
        };
        let all = || serving.iter().zip(&usages);
        let staying = || all().filter(|(volume, _)| !volume.is_draining.get());
        let some_has_room = staying().any(|(volume, usage)| !is_full(volume, usage));
        let used = staying().map(|(_, usage)| usage.used_bytes).sum();
        let mean = fraction(used, staying().map(|(_, usage)| usage.free_bytes).sum());
        for (volume, usage) in all() {
            let old = volume.fullness.get();
            let new = match is_full(volume, usage) {
                true if some_has_room => Fullness::Full,
                true => Fullness::Even,
                false => judge(old, fraction(usage.used_bytes, usage.free_bytes), mean),
            };
            volume.fullness.set(new);
            if new != old && new != Fullness::Even {
                self.request_pass();
            }
        }
    }
}

/// Higher is better: the version, then the patches beyond it, then soundness.
fn merit(copy: &CopyInfo) -> impl Ord + use<> {
    let covered: u64 = copy.coverage.spans().iter().map(|(from, to)| to.0 - from.0).sum();
    (copy.coverage.version(), covered, !copy.damaged)
}

fn fraction(used: u64, free: u64) -> f64 {
    used as f64 / (used + free).max(1) as f64
}

fn judge(old: Fullness, fraction: f64, mean: f64) -> Fullness {
    // Measured from this, a drive's excess has no jump where unevenness begins to matter.
    let excess = fraction - mean.max(UNEVEN_FROM);
    let shed_above = if old >= Fullness::Crowded { EXCESS_TO_STOP } else { EXCESS_TO_SHED };
    match excess {
        _ if excess > shed_above => Fullness::Crowded,
        _ if excess > if old == Fullness::Roomy { EXCESS_TO_REFUSE } else { 0.0 } => Fullness::Even,
        _ => Fullness::Roomy,
    }
}
