//! Choosing the one disk that is billed for a block which only clones keep.
//!
//! A block is billed to the first disk of its family that can read it, by its live inode or a snapshot. A parent comes
//! before its clones, and those go by their snapshots' order and then by id, each followed by its own clones. So a
//! block is its writer's for as long as that can read it. After that it is an *orphan*, and passes to one clone.
//!
//! Whatever a clone of a living snapshot inherits, its parent can read. So only clones of deleted snapshots have
//! orphans, and only those need be asked whether they come first.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::yield_now;
use kelpie_types::{BlockMask, DiskId, ObjectId, Position, Slot};

use crate::census::Versions;
use crate::inode::{distinct_pages, page_numbers_of};
use crate::page::page_of;
use crate::unread::PAGES_AT_ONCE;
use crate::usage::{COMPARISONS_AT_ONCE, keep_sample};
use crate::{Comparer, Inode, Meta, Sampling, Undecided};

/// The orphans that are one disk's, in blocks.
#[derive(Clone, Copy, Default)]
pub struct Orphans {
    /// Its live inode reads these.
    pub live: u64,
    /// Only its snapshots do.
    pub in_snapshots: u64,
    pub is_estimate: bool,
}

/// Inherited blocks of one object, which no earlier disk has yet been found to read.
struct Candidate {
    object: ObjectId,
    version: Position,
    blocks: BlockMask,
    /// What the live inode has of the object.
    live: BlockMask,
}

/// The clones of its deleted snapshots, in the order in which they are billed.
fn heirs(meta: &Meta) -> impl DoubleEndedIterator<Item = DiskId> {
    meta.deleted_snapshots().flat_map(|snapshot| snapshot.holds.iter().copied())
}

/// If so, its bill can change though the disk doesn't. `None` if its parent can't be read.
pub async fn may_have_orphans(meta: &Meta, source: &impl Comparer) -> Option<bool> {
    // A parent that it no longer needs may have gone, log and all.
    let parent = meta.parent.filter(|_| meta.needs_parent() || broken(Rule::AskReleasedParents));
    let Some(parent) = parent else { return Some(false) };
    Some(heirs(&source.checkpoint(parent).await?).any(|heir| heir == meta.disk))
}

/// `None` if a relative or a page can't be read, since a guess would bill a block twice or not at all.
pub async fn orphaned_blocks(meta: &Meta, source: &impl Comparer, sampling: Sampling) -> Option<Orphans> {
    if !may_have_orphans(meta, source).await? {
        return Some(Orphans::default());
    }
    let inodes = Vec::from_iter(meta.readable_inodes());
    let mut numbers = page_numbers_of(&inodes, source).await.ok()?;
    let page_scale = keep_sample(&mut numbers, sampling.pages, source);
    let objects_max = (sampling.comparisons / numbers.len().div_ceil(PAGES_AT_ONCE).max(1)).max(1);
    let (mut live, mut all, mut is_estimate) = (0.0, 0.0, page_scale.is_some());
    for numbers in numbers.chunks(PAGES_AT_ONCE) {
        let mut candidates = candidates_in(meta, &inodes, numbers, source).await?;
        let object_scale = keep_sample(&mut candidates, objects_max, source);
        is_estimate |= object_scale.is_some();
        let scale = page_scale.unwrap_or(1.0) * object_scale.unwrap_or(1.0);
        for mut orphan in strike_out_for_earlier_disks(meta, candidates, source).await? {
            all += orphan.blocks.len() as f64 * scale;
            orphan.blocks.intersect(&orphan.live);
            live += orphan.blocks.len() as f64 * scale;
        }
    }
    Some(Orphans { live: live as u64, in_snapshots: (all - live) as u64, is_estimate })
}

/// What the inodes need of the objects in one page that are `wanted`.
async fn needs_in(
    inodes: &[Inode],
    number: Slot,
    is_wanted: impl Fn(ObjectId) -> bool,
    source: &impl Comparer,
) -> Option<BTreeMap<ObjectId, Versions>> {
    let mut needs = BTreeMap::<ObjectId, Versions>::new();
    for page in distinct_pages(inodes, source, number).await.ok()? {
        for layer in page.layers().filter(|layer| is_wanted(layer.object)) {
            needs.entry(layer.object).or_default().add(&layer);
        }
        yield_now().await;
    }
    Some(needs)
}

async fn candidates_in(
    meta: &Meta,
    inodes: &[Inode],
    numbers: &[Slot],
    source: &impl Comparer,
) -> Option<Vec<Candidate>> {
    let (mut candidates, is_inherited) = (Vec::new(), |object: ObjectId| object.disk != meta.disk);
    for &number in numbers {
        let mut live_needs =
            needs_in(std::slice::from_ref(&meta.inode), number, is_inherited, source).await?;
        for (object, versions) in needs_in(inodes, number, is_inherited, source).await? {
            let mut live = BlockMask::default();
            live_needs
                .remove(&object)
                .unwrap_or_default()
                .into_pins()
                .iter()
                .for_each(|pin| live.add(&pin.blocks));
            // All its inodes come from one snapshot, so no block is among them at two versions.
            let pins = versions.into_pins().into_iter();
            candidates.extend(pins.map(|pin| Candidate {
                object,
                version: pin.version,
                blocks: pin.blocks,
                live: live.clone(),
            }));
        }
    }
    Some(candidates)
}

/// Goes up the family, and at each ancestor through the clones that come before this line. It stops once nothing is
/// left, so that of a template's thousands of clones most look at only the first few.
async fn strike_out_for_earlier_disks(
    meta: &Meta,
    mut candidates: Vec<Candidate>,
    source: &impl Comparer,
) -> Option<Vec<Candidate>> {
    let (mut orphans, mut line, mut above) = (Vec::new(), meta.disk, meta.parent);
    while let Some(id) = above.filter(|_| !candidates.is_empty()) {
        let ancestor = source.checkpoint(id).await?;
        strike_out(&ancestor, &mut candidates, source).await?;
        let mut due =
            Vec::from_iter(heirs(&ancestor).take_while(|&heir| heir != line).map(|heir| (heir, id)));
        due.reverse();
        while let Some((clone, parent)) = due.pop().filter(|_| !candidates.is_empty()) {
            let relative = source.checkpoint(clone).await?;
            // A hold outlasts its clone's flattening for a while.
            if relative.parent == Some(parent) {
                strike_out(&relative, &mut candidates, source).await?;
                due.extend(heirs(&relative).rev().map(|heir| (heir, clone)));
            }
        }
        // No disk further up can read what this one wrote.
        orphans.extend(candidates.extract_if(.., |it| it.object.disk == id));
        (line, above) = (id, ancestor.parent);
    }
    orphans.extend(candidates);
    Some(orphans)
}

/// Takes out the blocks that this relative reads too.
async fn strike_out(relative: &Meta, candidates: &mut Vec<Candidate>, source: &impl Comparer) -> Option<()> {
    let inodes = Vec::from_iter(relative.readable_inodes());
    let page = |candidate: &Candidate| page_of(candidate.object.slot);
    candidates.sort_by_key(|it| (page(it), it.object));
    for in_page in candidates.chunk_by_mut(|one, next| page(one) == page(next)) {
        let is_wanted = |object| in_page.binary_search_by_key(&object, |it| it.object).is_ok();
        let needs = needs_in(&inodes, page(&in_page[0]), is_wanted, source).await?;
        let pins: BTreeMap<_, _> = needs.into_iter().map(|(object, it)| (object, it.into_pins())).collect();
        let strike = async |candidate: &mut Candidate| {
            let &mut Candidate { object, version, .. } = candidate;
            for pin in pins.get(&object).into_iter().flatten() {
                let mut blocks = pin.blocks.clone();
                blocks.intersect(&candidate.blocks);
                if pin.version != version && !blocks.is_empty() {
                    let (earlier, later) = (version.min(pin.version), version.max(pin.version));
                    blocks = source.unchanged(&Undecided { object, earlier, later, blocks }).await;
                }
                candidate.blocks.subtract(&blocks);
            }
        };
        stream::iter(in_page).map(strike).buffer_unordered(COMPARISONS_AT_ONCE).count().await;
    }
    candidates.retain(|it| !it.blocks.is_empty());
    Some(())
}
