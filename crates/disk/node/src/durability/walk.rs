//! Reading the inodes of a disk that is in use.
//!
//! Its checkpoints free pages that a long walk has yet to read. The walk then takes up a later checkpoint where it had got
//! to, so it gets on however many snapshots there are. [`PageIndex`] says why that is sound.

use std::ops::RangeInclusive;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_gateway::Settle;
use kelpie_inode::{Meta, PageIndex, Pinned, Region, Unreadable};
use kelpie_node_api::Error;
use kelpie_types::{DiskId, ObjectId, Position, Slot};

use crate::durability::inventory::Named;
use crate::wiring::context::Context;

const WRITE_BACK_TIMEOUT: Duration = Duration::from_secs(20);

/// A committed checkpoint, and how far the log is ahead of it.
pub(super) struct Basis {
    /// Without its deleted snapshots. Their clones name what is left of those.
    pub meta: Meta,
    pub has_clones: bool,
    pub as_of: Position,
    /// Some changes are only in the log, or in staged objects, and write-back isn't getting them out.
    pub is_behind: bool,
    pub dirty_slots: Vec<RangeInclusive<Slot>>,
}

/// What write-back is to catch up with, and until when that is waited for.
struct Goal {
    position: Option<Position>,
    give_up: Instant,
}

pub(super) struct Walk<'a> {
    cx: &'a Context,
    pub basis: Basis,
    goal: Goal,
    index: PageIndex,
    is_indexed: bool,
}

/// An outcome that may be a page which two checkpoints in a row name, and which can't be read.
type Read<T> = Result<Result<T, Unreadable>, Error>;

impl Goal {
    async fn reach(&mut self, cx: &Context, disk: DiskId) -> Result<Basis, Error> {
        loop {
            let mut description = cx.gateway.describe(disk, Settle::IfPossible, cx.deadline()).await?;
            let (as_of, due) = (description.settled, *self.position.get_or_insert(description.pending));
            // The root is the checkpoint's, and the one that was rolled back to may be named nowhere.
            let is_behind = as_of < due.max(description.meta.rolled_back);
            if is_behind && cx.rt().now() < self.give_up {
                continue;
            }
            let dirty_slots = std::mem::take(&mut description.dirty_slots);
            let has_clones = description.meta.snapshots.iter().any(|snapshot| !snapshot.holds.is_empty());
            let meta = description.stored().without_deleted_snapshots();
            return Ok(Basis { meta, has_clones, as_of, is_behind, dirty_slots });
        }
    }
}

impl<'a> Walk<'a> {
    /// It begins once write-back has caught up with this moment, or has had its time.
    pub async fn begin(cx: &'a Context, disk: DiskId, region: &Region) -> Result<Self, Error> {
        let mut goal = Goal { position: None, give_up: cx.rt().now() + WRITE_BACK_TIMEOUT };
        let basis = goal.reach(cx, disk).await?;
        Ok(Self { cx, basis, goal, index: PageIndex::new(region.clone()), is_indexed: false })
    }

    /// Goes on by a checkpoint that has caught up with this moment.
    pub async fn catch_up(&mut self) -> Result<(), Error> {
        self.goal.position = None;
        self.take_later_checkpoint().await
    }

    async fn take_later_checkpoint(&mut self) -> Result<(), Error> {
        // Write-back that has had its time in vain isn't given more.
        if !self.basis.is_behind {
            self.goal.give_up = self.cx.rt().now() + WRITE_BACK_TIMEOUT;
        }
        (self.basis, self.is_indexed) = (self.goal.reach(self.cx, self.basis.meta.disk).await?, false);
        Ok(())
    }

    async fn read<T>(&mut self, mut read: impl AsyncFnMut(&PageIndex) -> Result<T, Unreadable>) -> Read<T> {
        let mut unreadable = None;
        loop {
            let attempt = async {
                if !self.is_indexed {
                    self.index.update(&self.basis.meta, &*self.cx.gateway).await?;
                    self.is_indexed = true;
                }
                read(&self.index).await
            };
            match attempt.await {
                // A newer checkpoint may have freed it, but then it isn't named a second time.
                Err(page) if unreadable.replace(page) != Some(page) => self.take_later_checkpoint().await?,
                outcome => return Ok(outcome),
            }
        }
    }

    /// The inodes' own objects, and those under the page numbers that are wanted. Each is as some checkpoint has it that
    /// is no older than the walk.
    pub async fn named(&mut self, is_wanted: impl Fn(Slot) -> bool) -> Read<Named> {
        let (mut named, mut from, pages) = (Named::new(), Slot::FIRST_PAGE, &*self.cx.gateway);
        loop {
            let behind_at = self.basis.is_behind.then_some(self.basis.as_of);
            let step = async |index: &PageIndex| {
                let mut numbers =
                    std::iter::successors(index.number_from(from), |it| index.number_from(Slot(it.0 + 1)));
                let Some(number) = numbers.find(|&number| is_wanted(number)) else {
                    index.name_nodes(&mut named).await;
                    return Ok(None);
                };
                index.name_objects(number, &mut named, pages).await.map(|()| Some(number))
            };
            match self.read(step).await? {
                Err(page) => return Ok(Err(page)),
                // One that is behind names what its writer may have freed, and the next doesn't say which that was.
                Ok(_) if behind_at.is_some_and(|it| it != self.basis.as_of) => {
                    (named, from) = (Named::new(), Slot::FIRST_PAGE);
                }
                Ok(Some(number)) => from = Slot(number.0 + 1),
                Ok(None) => return Ok(Ok(named)),
            }
        }
    }

    /// Takes objects from the front of `objects`, which are in the order of their pages, until they have about `pins_max`
    /// pins. Those that are no longer named are left out.
    pub async fn pins_on_first(&mut self, objects: &mut &[ObjectId], pins_max: usize) -> Read<Vec<Pinned>> {
        let (mut found, mut pins, pages) = (Vec::new(), 0, &*self.cx.gateway);
        while !objects.is_empty() && pins < pins_max {
            let rest = *objects;
            let more = match self.read(async |index| index.pins_on_first(rest, pins_max, pages).await).await?
            {
                Ok(more) => more,
                Err(page) => return Ok(Err(page)),
            };
            *objects = &rest[more.len()..];
            pins += more.iter().map(|it| it.by_all.len()).sum::<usize>();
            found.extend(more.into_iter().filter(|it| !it.by_all.is_empty()));
        }
        Ok(Ok(found))
    }
}
