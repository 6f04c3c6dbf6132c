//! Listing what has changed between two snapshots of a disk, without reading their data.
//!
//! The inodes say which slots differ, and a holder of each says which blocks. A block is left out only on proof that it
//! is the same write in both, so trouble can make a diff longer but never shorter.

use std::cell::RefCell;
use std::ops::Range;

use futures::{StreamExt, stream};
use kelpie_env::{Instant, yield_now};
use kelpie_inode::{SlotDiff, Snapshot, Undecided, Unreadable, blocks_of_page, next_differences};
use kelpie_node_api::{ChangedRange, DiffPage, Error, IoError, PATIENCE, Refusal};
use kelpie_types::{DiskId, Slot};

use crate::io::image::{BLOCK, Mapped, blocks_of};
use crate::snapshot::OpenSnapshot;
use crate::url::Target;
use crate::{Gateway, Settle, Url, timeouts};

/// A look ends with the slot that brings it to this many ranges.
const LOOK_RANGES_MAX: usize = 4096;
const SLOTS_AT_ONCE: usize = 8;

/// Two snapshots. They stay the same two, whatever becomes of their names.
pub(crate) struct Comparison {
    disk: DiskId,
    /// `None` stands for an empty disk.
    old: Option<Snapshot>,
    new: Snapshot,
    /// Set if `new` has found no room in objects, and `old` is an empty disk. Its extents are then the diff.
    unstored: Option<OpenSnapshot>,
    /// QEMU asks for one range at a time.
    last_look: RefCell<Look>,
}

/// All the changes in some whole blocks.
#[derive(Default)]
struct Look {
    bytes: Range<u64>,
    changes: Vec<ChangedRange>,
}

impl Look {
    fn of_extents(first: u64, Mapped { stretches, end }: Mapped) -> Self {
        let (mut changes, mut done) = (Vec::new(), first);
        // They may overlap.
        for stretch in stretches {
            let (from, to) = (stretch.start.max(done), stretch.end.min(end));
            if from < to {
                ChangedRange { offset: from * BLOCK, length: (to - from) * BLOCK, zero: false }
                    .append_to(&mut changes);
                done = to;
            }
        }
        Self { bytes: first * BLOCK..end * BLOCK, changes }
    }
}

impl Comparison {
    pub async fn new(gateway: &Gateway, url: &Url, old: Option<&str>) -> Result<Self, Error> {
        let Target::Snapshot { name, id } = &url.target else { return Err(Refusal::NoSuchSnapshot.into()) };
        let deadline = gateway.rt().now() + PATIENCE;
        loop {
            // Both come from one description, and so from one history of the disk.
            let has_old = |meta: &kelpie_inode::Meta| old.is_none_or(|old| meta.snapshot(old).is_some());
            let description = gateway.describe_snapshots(url.disk, has_old, deadline).await?;
            let find = |name: &str| description.meta.snapshot(name).cloned().ok_or(Refusal::NoSuchSnapshot);
            let (old, new) = (old.map(find).transpose()?, find(name)?);
            if new.id() != *id {
                return Err(Refusal::NoSuchSnapshot.into());
            }
            let unstored = old.iter().chain([&new]).find(|it| it.position > description.settled);
            match (unstored, &old) {
                (Some(unstored), Some(_)) => {
                    drop(gateway.stored_snapshot(url.disk, &unstored.name, deadline).await?)
                }
                (Some(_), None) if !description.is_out_of_space => {
                    drop(gateway.readable_snapshot(url.disk, name, deadline).await?)
                }
                _ => {
                    let unstored = unstored.map(|new| OpenSnapshot::new(url.disk, new.clone(), false, None));
                    return Ok(Self { disk: url.disk, old, new, unstored, last_look: RefCell::default() });
                }
            }
        }
    }

    pub async fn page(&self, gateway: &Gateway, offset: u64, length: u64) -> Result<DiffPage, IoError> {
        let end = offset.checked_add(length).filter(|&end| offset < end && end <= self.new.size);
        let end = end.ok_or(IoError::OutOfRange)?;
        if !self.last_look.borrow().bytes.contains(&offset) {
            let look = gateway.rt().timeout(PATIENCE, self.look_until_readable(gateway, offset..end)).await;
            self.last_look.replace(look.map_err(|_| IoError::TimedOut)??);
        }
        let look = self.last_look.borrow();
        let end = end.min(look.bytes.end);
        let clip = |range: &ChangedRange| {
            let (from, to) = (range.offset.max(offset), range.end().min(end));
            (from < to).then(|| ChangedRange { offset: from, length: to - from, zero: range.zero })
        };
        Ok(DiffPage {
            changes: look.changes.iter().filter_map(clip).collect(),
            end,
            size: self.new.size,
            old_id: self.old.as_ref().map(Snapshot::content_id),
            new_id: self.new.content_id(),
        })
    }

    async fn look_until_readable(&self, gateway: &Gateway, bytes: Range<u64>) -> Result<Look, IoError> {
        if let Some(snapshot) = &self.unstored {
            let first = bytes.start / BLOCK;
            return Ok(Look::of_extents(first, Box::pin(snapshot.mapped(gateway, blocks_of(&bytes))).await?));
        }
        loop {
            match Box::pin(self.look(gateway, bytes.clone(), gateway.rt().now() + timeouts::DIFF_LOOK_MAX))
                .await
            {
                Ok(look) => return Ok(look),
                Err(_) if self.has_lost_a_snapshot(gateway).await => return Err(IoError::Fenced),
                Err(_) => gateway.rt().sleep(timeouts::DIFF_RETRY).await,
            }
        }
    }

    /// It covers at least the first of `bytes`.
    async fn look(&self, gateway: &Gateway, bytes: Range<u64>, stop: Instant) -> Result<Look, Unreadable> {
        let slot_at = |offset| Slot::of_block(offset / BLOCK);
        let end_of = |slot: Slot| Slot(slot.0 + 1).block(0) * BLOCK;
        let roots = [self.old.as_ref().and_then(|old| old.root), self.new.root];
        let last = slot_at(bytes.end - 1);
        let start = slot_at(bytes.start).block(0) * BLOCK;
        let mut look = Look { bytes: start..start, changes: Vec::new() };
        let is_enough = |look: &Look| look.changes.len() >= LOOK_RANGES_MAX || gateway.rt().now() >= stop;
        while let Some((page, slots)) =
            next_differences(gateway, roots, slot_at(look.bytes.end)..=last).await?
        {
            let mut slots = stream::iter(slots).map(|slot| changes_in(gateway, slot)).buffered(SLOTS_AT_ONCE);
            while let Some((slot, changes)) = slots.next().await {
                changes.into_iter().for_each(|range| range.append_to(&mut look.changes));
                look.bytes.end = end_of(slot);
                if is_enough(&look) {
                    return Ok(look);
                }
            }
            look.bytes.end = end_of(last).min(blocks_of_page(page).end * BLOCK);
            if look.bytes.end == end_of(last) || is_enough(&look) {
                return Ok(look);
            }
            // With every page cached, nothing above need have waited.
            yield_now().await;
        }
        look.bytes.end = end_of(last);
        Ok(look)
    }

    /// Whether one has been deleted, or a salvage has lost the checkpoint that stored it.
    async fn has_lost_a_snapshot(&self, gateway: &Gateway) -> bool {
        match gateway.describe(self.disk, Settle::No, gateway.rt().now() + timeouts::DIFF_DESCRIBE).await {
            Ok(now) => self.old.iter().chain([&self.new]).any(|snapshot| {
                let found = now.meta.snapshot_taken(snapshot.position, snapshot.created);
                found.is_none_or(|found| found.root != snapshot.root)
            }),
            Err(error) => error == Refusal::NoSuchDisk.into(),
        }
    }
}

/// In order.
async fn changes_in(gateway: &Gateway, diff: SlotDiff) -> (Slot, Vec<ChangedRange>) {
    let SlotDiff { slot, mut written, trimmed, undecided } = diff;
    for Undecided { object, earlier, later, mut blocks } in undecided {
        let unchanged = gateway.objects.unchanged(object, earlier, later, &blocks).await;
        blocks.subtract(&unchanged);
        written.add(&blocks);
    }
    let runs = written.runs().map(|run| (run, false)).chain(trimmed.runs().map(|run| (run, true)));
    let in_bytes = |(run, zero): (Range<u16>, bool)| ChangedRange {
        offset: slot.block(run.start) * BLOCK,
        length: run.len() as u64 * BLOCK,
        zero,
    };
    let mut changes: Vec<_> = runs.map(in_bytes).collect();
    changes.sort_unstable_by_key(|range| range.offset);
    (slot, changes)
}
