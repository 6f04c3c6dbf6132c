//! Proving that copies are garbage, on any node, without disturbing the disk's writer.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use kelpie_catalog::Fate;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_holder::{AuditCost, CheckpointId, Garbage, LeftBehind};
use kelpie_inode::{
    Census, Checkpoint, Child, Directory, LostWrite, Meta, Page, Pages, Proof, Snapshot, Suspect, Unreadable,
    page_of,
};
use kelpie_log::Mark;
use kelpie_types::{Branch, DiskId, ObjectId, Position, codec};

use crate::{Gateway, Settle, timeouts};

/// A judgement takes up no further page of the inode after this many reads, so that its caller can pace them.
const READS_PER_JUDGEMENT: u64 = 64;
/// A keeper is picked at random, and most of them have the newest mark.
const MARKS_PASSED_OVER_MAX: usize = 8;

/// What an audit is to do about some copies.
#[derive(Default)]
pub struct Judgement {
    pub garbage: Vec<Garbage>,
    /// No garbage may be freed of these writes' old objects until their blocks have been passed on.
    pub left_behind: Vec<LeftBehind>,
    /// How many of the objects it is about.
    pub judged: usize,
    /// Among them is this root of the disk's newest deleted snapshot, whose holder is to free what no clone reads.
    pub deleted_root: Option<ObjectId>,
    /// The checkpoint that it follows from, unless it depends on anything else too.
    pub basis: Option<CheckpointId>,
}

/// The gateway's pages, with a count of what they cost.
struct Metered<'a> {
    gateway: &'a Gateway,
    cost: &'a Cell<AuditCost>,
}

impl Metered<'_> {
    async fn count<T>(
        &self,
        cached: Result<T, Unreadable>,
        read: impl AsyncFnOnce() -> Result<T, Unreadable>,
    ) -> Result<T, Unreadable> {
        let AuditCost { lookups, reads } = self.cost.get();
        self.cost.set(AuditCost { lookups: lookups + 1, reads: reads + u64::from(cached.is_err()) });
        if cached.is_ok() { cached } else { read().await }
    }
}

impl Pages for Metered<'_> {
    async fn read_directory(&self, id: ObjectId, length: u16) -> Result<Rc<Directory>, Unreadable> {
        let cached = self.gateway.cache.inodes.read_directory(id, length).await;
        self.count(cached, async || self.gateway.read_directory(id, length).await).await
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        let cached = self.gateway.cache.inodes.page(page).await;
        self.count(cached, async || self.gateway.page(page).await).await
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        let cached = self.gateway.cache.inodes.snapshots(list).await;
        self.count(cached, async || self.gateway.snapshots(list).await).await
    }
}

fn id_of(mark: &Mark) -> CheckpointId {
    CheckpointId(xxhash_rust::xxh3::xxh3_64_with_seed(&mark.state, mark.through().0))
}

async fn load(mark: &Mark, pages: &impl Pages) -> Option<Meta> {
    codec::decode::<Checkpoint>(&mark.state).ok()?.load(pages).await.ok()
}

/// Judges at least the first of `objects`, and says how many.
async fn judge_some(census: &Census<'_, Metered<'_>>, objects: &[ObjectId]) -> Option<(Vec<Proof>, usize)> {
    let (mut proofs, mut judged, mut pins_left) = (Vec::new(), 0, census.pages.gateway.rt().bounds().pins);
    for of_one_page in objects.chunk_by(|one, next| page_of(one.slot) == page_of(next.slot)) {
        let suspects: Vec<_> = of_one_page.iter().copied().map(Suspect::whole).collect();
        let (found, count) = census.judge(&suspects, pins_left).await.ok()?;
        pins_left = pins_left.saturating_sub(found.iter().map(|proof| proof.pins.len()).sum());
        proofs.extend(found);
        judged += count;
        if count < suspects.len() || pins_left == 0 || census.pages.cost.get().reads >= READS_PER_JUDGEMENT {
            break;
        }
    }
    Some((proofs, judged))
}

async fn is_dead(census: &Census<'_, impl Pages>, object: ObjectId) -> bool {
    let (proofs, _) = census.judge(&[Suspect::whole(object)], 1).await.unwrap_or_default();
    proofs.first().is_some_and(|proof| proof.pins.is_empty())
}

pub fn garbage(Proof { object, span, pins }: Proof) -> Garbage {
    Garbage::Blocks { object, after: span.after, as_of: span.until, pins }
}

/// The staged object dies with the one that it is for. Nobody would say that they need none of its blocks then, and
/// if it is damaged it would keep the survey from ever ending.
async fn judge_lost_write(census: &Census<'_, impl Pages>, write: &LostWrite) -> Garbage {
    let &LostWrite { staged, object, position, .. } = write;
    if is_dead(census, object).await {
        garbage(Proof { object: staged, span: Suspect::whole(staged).span, pins: Vec::new() })
    } else {
        Garbage::Unpromoted { staged, object, position }
    }
}

impl Gateway {
    /// Some keeper's, with its position. It may not be the newest.
    pub async fn committed_checkpoint(&self, disk: DiskId) -> Option<(Meta, Position)> {
        let mark = self.logs.read_mark(disk.into()).await.ok()?;
        Some((load(&mark, self).await?, mark.through()))
    }

    /// Tells some keeper's checkpoint from others, without reading anything that it names.
    pub async fn checkpoint_id(&self, disk: DiskId) -> Option<CheckpointId> {
        Some(id_of(&self.logs.read_mark(disk.into()).await.ok()?))
    }

    async fn mark_to_judge_by(&self, disk: DiskId) -> Option<Mark> {
        let mut passed_over = 0;
        loop {
            let mark = self.logs.read_mark(disk.into()).await.ok()?;
            let is_outdated = self.outdated_marks.includes(disk, mark.through(), self.rt().now());
            if !is_outdated || passed_over == MARKS_PASSED_OVER_MAX {
                return Some(mark);
            }
            passed_over += 1;
        }
    }

    /// Whether the disk's writer confirms that no branch has followed this one. A branch is on record before it has
    /// any object, so any other that has been seen by now has ended, or was undone.
    async fn is_still_in(&self, disk: DiskId, branch: Branch) -> bool {
        let description = self.describe_log(disk, Settle::No, self.rt().now() + timeouts::AUDIT / 2);
        broken(Rule::FreeUnknownBranches) || description.await.is_ok_and(|it| it.meta.branch() == branch)
    }

    /// What can be proved of these objects of one disk, if a proof can be had just now. With many
    /// snapshots it is only of the first few, so it also says how many it has judged.
    ///
    /// Any committed checkpoint will do, however old: what it doesn't name of the branches that it knows, no later
    /// one can.
    pub async fn judge(
        &self,
        disk: DiskId,
        objects: &[ObjectId],
        cost: &Cell<AuditCost>,
    ) -> Option<Judgement> {
        let (deadline, through) = (self.peers.deadline(timeouts::AUDIT), Cell::new(None));
        let by_checkpoint = async {
            let (mark, pages) = (self.mark_to_judge_by(disk).await?, Metered { gateway: self, cost });
            through.set(Some(mark.through()));
            let mut meta = load(&mark, &pages).await?;
            let lost_writes = meta.lost_writes.clone();
            meta.lost_writes.iter_mut().for_each(|write| write.promoted = None);
            // Judged as if they had ended, which is made sure of if anything hangs on it.
            let unknown: BTreeSet<_> =
                objects.iter().map(|it| it.branch).filter(|&it| !meta.branches.knows(it)).collect();
            meta.branches.past.extend(&unknown);
            let census = Census { meta: &meta, as_of: mark.through(), pages: &pages };
            let (mut proofs, judged) = judge_some(&census, objects).await?;
            // An object that has a pin is named, so its branch is an earlier one.
            let may_be_later =
                |proof: &Proof| proof.pins.is_empty() && unknown.contains(&proof.object.branch);
            if proofs.iter().any(may_be_later) && !self.is_still_in(disk, meta.branch()).await {
                proofs.retain(|proof| !may_be_later(proof));
            }
            let mut all: Vec<_> = proofs.into_iter().map(garbage).collect();
            for write in meta.lost_writes.iter().filter(|write| objects[..judged].contains(&write.staged)) {
                all.push(judge_lost_write(&census, write).await);
            }
            let mut left_behind = Vec::new();
            for write @ &LostWrite { object, position, .. } in &lost_writes {
                let olds: Vec<_> =
                    objects[..judged].iter().filter_map(|&it| write.promoted_into(it)).collect();
                if !olds.is_empty() && !is_dead(&census, object).await {
                    left_behind.extend(olds.into_iter().map(|old| LeftBehind { old, object, position }));
                }
            }
            let deleted_root = meta.deleted_snapshots().filter_map(|it| it.root).rfind(|it| it.disk == disk);
            let deleted_root = deleted_root.filter(|root| objects[..judged].contains(root));
            let is_settled = lost_writes.is_empty() && unknown.is_empty() && deleted_root.is_none();
            let basis = is_settled.then(|| id_of(&mark));
            Some(Judgement { garbage: all, left_behind, judged, deleted_root, basis })
        };
        match (self.rt().deadline(deadline, by_checkpoint).await, through.get()) {
            (Ok(Some(judged)), Some(through)) => {
                self.outdated_marks.note_readable(disk, through, self.rt().now());
                return Some(judged);
            }
            (_, Some(through)) => self.outdated_marks.note_unreadable(disk, through),
            (_, None) => {}
        }
        let fate = self.catalog.fate(disk, self.peers.deadline(timeouts::AUDIT)).await;
        (fate == Ok(Fate::Dead)).then(|| Judgement {
            garbage: vec![Garbage::Disk(disk)],
            judged: objects.len(),
            ..Judgement::default()
        })
    }
}
