//! Choosing the page for each block that a merge brings.
//!
//! A small write takes the page of the block that was the newest at its index, so that objects stay in order.
//! If a snapshot keeps that block, it is copied away first. A large write gets an extent of its own instead,
//! and so does a middling one, until its part of the object is in several pieces.

use std::ops::Range;

use bytes::Bytes;

use crate::batch::{Batch, Plan};
use crate::entry::{self, Entry, Kind};
use crate::map::Map;
use crate::pages::{MIB, Via};
use crate::root;
use crate::rules::{Difference, INCOMING};
use crate::space::Order;

/// This many consecutive blocks are worth an extent of their own. It is the smallest staged write.
const EXTENT_MIN: usize = 8;
/// And this many are, whatever that does to the object: pieces so long read as fast as a whole.
const LONG_RUN: usize = 32;
/// Shorter ones may cut each MiB up until it has this many breaks. A root can list about so many extents.
const BREAKS_ALLOWED: usize = 8;

/// A batch's merges, while some of their blocks have no page.
#[derive(Default)]
pub struct Placing {
    pub arrivals: Vec<Bytes>,
    plans: Vec<Plan>,
    /// Blocks that go to fresh pages together, since each alone would cost an operation.
    scattered: Vec<Edit>,
    /// Blocks that are to have the page of one that a snapshot keeps.
    displacing: Vec<(Edit, Entry)>,
}

/// A place in `plans`, and one in that plan's edits.
type Edit = (usize, usize);

/// The block that was the newest at an index until now.
#[derive(Clone, Copy)]
enum Predecessor {
    Replaced(Entry),
    /// By a snapshot.
    Kept(Entry),
}

impl Placing {
    fn edit(&mut self, (plan, edit): Edit) -> &mut Entry {
        &mut self.plans[plan].difference.edits[edit]
    }

    fn take_bytes(&mut self, edit: Edit) -> Bytes {
        let arrival = self.edit(edit).page & !INCOMING;
        std::mem::take(&mut self.arrivals[arrival as usize])
    }
}

impl Batch<'_> {
    /// Places those of a plan's blocks that don't depend on the other plans.
    pub async fn place(&mut self, plan: Plan, map: &Map, placing: &mut Placing) {
        let (number, runs) = (placing.plans.len(), incoming_runs(&plan.difference.edits));
        self.note_strays(&plan, map);
        placing.plans.push(plan);
        for run in runs {
            let difference = &placing.plans[number].difference;
            let predecessors: Vec<_> = run.clone().map(|at| predecessor(difference, at, map)).collect();
            let indices = difference.edits[run.start].index..difference.edits[run.end - 1].index + 1;
            if run.len() >= EXTENT_MIN
                && !is_one_replaced_extent(&predecessors)
                && !would_fragment(map, indices)
            {
                self.write_edits(run.map(|at| (number, at)).collect(), Order::Consecutive, placing).await;
                continue;
            }
            for (edit, predecessor) in run.map(|at| (number, at)).zip(predecessors) {
                match predecessor {
                    Some(Predecessor::Replaced(old)) => {
                        self.overwrite(edit, old.page, placing);
                        // Its page lives on.
                        let outdated = &mut placing.plans[number].difference.outdated;
                        let at = outdated.partition_point(|entry| entry.key() < old.key());
                        outdated[at] = old.emptied(Kind::Discarded);
                    }
                    Some(Predecessor::Kept(old)) => placing.displacing.push((edit, old)),
                    None => placing.scattered.push(edit),
                }
            }
        }
    }

    /// Tells the cleaner of the short runs that can't go where their neighbours are: first writes, and promotions.
    fn note_strays(&self, Plan { info, difference, .. }: &Plan, map: &Map) {
        let (mut cuts, mut strays, mut firsts) = (0, 0, 0);
        let is_first = |edit: &Entry| map.versions(edit.index).last().is_none_or(|old| !old.kind.has_page());
        for run in difference.edits.chunk_by(|a, b| a.index + 1 == b.index).filter(|run| run.len() < LONG_RUN)
        {
            let is_promoted = run[0].page & INCOMING == 0;
            if run[0].kind == Kind::Data && !info.object.is_staged() && (is_promoted || is_first(&run[0])) {
                (cuts, strays) = (cuts + 1, strays + run.len());
                firsts += run.iter().filter(|edit| is_first(edit)).count();
            }
        }
        self.shared.cleaning.earn(difference.edits.len(), strays, self.shared.gauge.used.get());
        if cuts > 0 {
            self.shared.cleaning.consider_leaves(info.object, map, cuts, firsts);
        }
    }

    /// Returns the plans, in which every edit has its page.
    pub async fn place_the_rest(&mut self, mut placing: Placing) -> Vec<Plan> {
        let moved = self.copy_away(&mut placing).await;
        self.write_edits(std::mem::take(&mut placing.scattered), Order::Any, &mut placing).await;
        for of_one in moved.chunk_by(|a, b| a.0 == b.0) {
            let edits = &mut placing.plans[of_one[0].0].difference.edits;
            edits.extend(of_one.iter().map(|(_, entry)| entry));
            edits.sort_by_key(Entry::key);
        }
        placing.plans
    }

    /// Copies the blocks that snapshots keep out of the way of their successors, and returns each one's plan
    /// and new entry. The copies lie together, so deleting the snapshot leaves long runs.
    async fn copy_away(&mut self, placing: &mut Placing) -> Vec<(usize, Entry)> {
        let displacing = std::mem::take(&mut placing.displacing);
        let pages: Vec<u64> = displacing.iter().map(|(_, old)| old.page).collect();
        let (mut moved, mut contents) = (Vec::new(), Vec::new());
        for ((edit, old), bytes) in
            displacing.into_iter().zip(self.shared.data.read_in_background(&pages, Via::PageCache).await)
        {
            if old.verified(placing.plans[edit.0].info.object, &bytes).is_some() {
                self.overwrite(edit, old.page, placing);
                moved.push((edit.0, old));
                contents.push(bytes);
            } else {
                // It may read well another time, so it stays where it is.
                placing.scattered.push(edit);
            }
            self.breath.spend(400).await;
        }
        let pages = self.write(contents, Order::Any).await;
        moved.iter_mut().zip(pages).for_each(|((_, entry), page)| entry.page = page);
        moved
    }

    fn overwrite(&mut self, edit: Edit, page: u64, placing: &mut Placing) {
        self.overwrites.push((page, placing.take_bytes(edit)));
        placing.edit(edit).page = page;
    }

    async fn write_edits(&mut self, edits: Vec<Edit>, order: Order, placing: &mut Placing) {
        let pages = self.write(edits.iter().map(|&edit| placing.take_bytes(edit)).collect(), order).await;
        edits.into_iter().zip(pages).for_each(|(edit, page)| placing.edit(edit).page = page);
    }
}

/// Whether new blocks at these indices should have the pages of the old, since their leaf is in enough pieces, and
/// an extent of their own would make more.
pub fn would_fragment(map: &Map, indices: Range<u16>) -> bool {
    let has_page = |index| map.versions(index).last().is_some_and(|old| old.kind == Kind::Data);
    if indices.len() >= LONG_RUN || !indices.clone().all(has_page) {
        return false;
    }
    let (span, leaf) = map.leaf_with(indices.start);
    let before = |index: u16| leaf.partition_point(|entry| entry.index < index);
    let with_neighbours = &leaf[before(indices.start.saturating_sub(1))..before(indices.end + 1)];
    let adds_breaks = root::count_breaks(entry::newest(with_neighbours)) < 2;
    adds_breaks && root::count_breaks(entry::newest(leaf)) * MIB as usize >= BREAKS_ALLOWED * span.len()
}

/// The stretches of `edits` that bring bytes for consecutive blocks.
fn incoming_runs(edits: &[Entry]) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    for (at, edit) in edits.iter().enumerate().filter(|(_, edit)| edit.page & INCOMING != 0) {
        match runs.last_mut() {
            Some(run) if run.end == at && edits[at - 1].index + 1 == edit.index => run.end += 1,
            _ => runs.push(at..at + 1),
        }
    }
    runs
}

/// `None` unless this edit becomes the newest block at its index, in place of one with a sound page.
fn predecessor(difference: &Difference, at: usize, map: &Map) -> Option<Predecessor> {
    let edit = difference.edits[at];
    let old = *map.versions(edit.index).last()?;
    let is_newest = old.position < edit.position
        && difference.edits.get(at + 1).is_none_or(|next| next.index != edit.index);
    let is_edited = entry::find(&difference.edits, old.key()).is_some();
    if !is_newest || is_edited || old.kind != Kind::Data {
        return None;
    }
    let is_replaced = entry::find(&difference.outdated, old.key()).is_some();
    Some(if is_replaced { Predecessor::Replaced(old) } else { Predecessor::Kept(old) })
}

fn is_one_replaced_extent(predecessors: &[Option<Predecessor>]) -> bool {
    predecessors.windows(2).all(|pair| match *pair {
        [Some(Predecessor::Replaced(one)), Some(Predecessor::Replaced(next))] => one.page + 1 == next.page,
        _ => false,
    })
}
