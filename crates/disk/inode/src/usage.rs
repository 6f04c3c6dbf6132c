//! Counting the blocks that only a disk's snapshots keep.
//!
//! Inodes say which blocks of an object each needs, and at which version. Only a holder knows whether a block changed
//! between two versions, and reads its map to tell. So a large disk is measured from a sample, unless all are asked for.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::yield_now;
use kelpie_types::{BlockMask, DiskId, ObjectId, Pin, Slot};

use crate::census::Versions;
use crate::inode::{distinct_pages, page_numbers_of};
use crate::{Inode, Meta, Pages, Undecided, Unreadable};

pub(crate) const COMPARISONS_AT_ONCE: usize = 8;

pub trait Comparer: Pages {
    /// Those of the blocks that are the same at the two versions.
    async fn unchanged(&self, undecided: &Undecided) -> BlockMask;
    /// Any that is committed, of another disk.
    async fn checkpoint(&self, disk: DiskId) -> Option<Meta>;
    fn random(&self) -> u64;
}

/// The most that one disk may cost.
#[derive(Clone, Copy)]
pub struct Sampling {
    pub pages: usize,
    pub comparisons: usize,
}

impl Sampling {
    pub const USUAL: Self = Self { pages: 256, comparisons: 512 };
    pub const NONE: Self = Self { pages: usize::MAX, comparisons: usize::MAX };
}

/// How many blocks the disk has written that a snapshot can read and the live disk can't, and whether that is exact.
pub async fn snapshot_blocks(
    meta: &Meta,
    source: &impl Comparer,
    sampling: Sampling,
) -> Result<(u64, bool), Unreadable> {
    let inodes: Vec<_> = meta.readable_inodes().collect();
    if inodes.iter().all(|inode| *inode == meta.inode) {
        return Ok((0, true));
    }
    let mut numbers = Vec::new();
    for number in page_numbers_of(&inodes[1..], source).await? {
        numbers.extend(differs(&inodes, number, source).await?.then_some(number));
    }
    let scale = keep_sample(&mut numbers, sampling.pages, source);
    let (mut total, mut is_exact, mut comparisons_left) = (0.0, scale.is_none(), sampling.comparisons);
    for (nth, &number) in numbers.iter().enumerate() {
        let (certain, mut undecided) = count_in_page(meta, &inodes, number, source).await?;
        let scale = keep_sample(&mut undecided, (comparisons_left / (numbers.len() - nth)).max(1), source);
        comparisons_left = comparisons_left.saturating_sub(undecided.len());
        let counts = stream::iter(&undecided)
            .map(async |it| it.blocks.len().saturating_sub(source.unchanged(it).await.len()));
        let changed =
            counts.buffer_unordered(COMPARISONS_AT_ONCE).fold(0, async |sum, count| sum + count).await;
        total += certain as f64 + changed as f64 * scale.unwrap_or(1.0);
        is_exact &= scale.is_none();
    }
    Ok(((total * scale.unwrap_or(1.0)) as u64, is_exact))
}

async fn differs(inodes: &[Inode], number: Slot, pages: &impl Pages) -> Result<bool, Unreadable> {
    let live = inodes[0].find(pages, number).await?;
    for inode in inodes {
        if inode.patch(number).is_some() || inode.find(pages, number).await? != live {
            return Ok(true);
        }
    }
    yield_now().await;
    Ok(false)
}

/// The blocks that the live disk has given up for holes or other objects, and those that it may have overwritten in place.
async fn count_in_page(
    meta: &Meta,
    inodes: &[Inode],
    number: Slot,
    pages: &impl Pages,
) -> Result<(usize, Vec<Undecided>), Unreadable> {
    let mut objects = BTreeMap::<ObjectId, Versions>::new();
    for page in distinct_pages(inodes, pages, number).await? {
        for layer in page.layers().filter(|layer| layer.object.disk == meta.disk) {
            objects.entry(layer.object).or_default().add(&layer);
        }
        yield_now().await;
    }
    let (mut stored, mut undecided) = (0, Vec::new());
    for (object, versions) in objects {
        stored += count_in_object(object, &versions.into_pins(), &mut undecided);
    }
    let live = meta.inode.page(pages, number).await?;
    let own: usize = live.layers().filter(|it| it.object.disk == meta.disk).map(|it| it.blocks.len()).sum();
    Ok((stored.saturating_sub(own), undecided))
}

/// Counts each block at the first version that has it, and compares it at each later one with the last that had it.
/// That needn't be the one before: after a rollback, the live disk gives up blocks of a version in the middle.
fn count_in_object(object: ObjectId, pins: &[Pin], undecided: &mut Vec<Undecided>) -> usize {
    let (mut stored, mut seen) = (0, BlockMask::default());
    for (nth, later) in pins.iter().enumerate() {
        let mut repeated = later.blocks.clone();
        repeated.intersect(&seen);
        stored += later.blocks.len() - repeated.len();
        for earlier in pins[..nth].iter().rev() {
            if repeated.is_empty() {
                break;
            }
            let mut blocks = repeated.clone();
            blocks.intersect(&earlier.blocks);
            repeated.subtract(&blocks);
            if !blocks.is_empty() {
                undecided.push(Undecided { object, earlier: earlier.version, later: later.version, blocks });
            }
        }
        if broken(Rule::CompareOnlyNeighbours) {
            seen = BlockMask::default();
        }
        seen.add(&later.blocks);
    }
    stored
}

/// If there are more than `count`, keeps that many at random, and says how many each stands for.
pub(crate) fn keep_sample<T>(all: &mut Vec<T>, count: usize, source: &impl Comparer) -> Option<f64> {
    let before = Some(all.len()).filter(|&before| before > count)?;
    for nth in 0..count {
        all.swap(nth, nth + source.random() as usize % (before - nth));
    }
    all.truncate(count);
    Some(before as f64 / count as f64)
}
