//! Proving that copies are garbage, on any node, without disturbing the disk's writer.

use std::collections::BTreeSet;

use kelpie_catalog::Fate;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_holder::{Garbage, LeftBehind};
use kelpie_inode::{Census, Checkpoint, LostWrite, Meta, Proof, Suspect};
use kelpie_types::{Branch, DiskId, ObjectId, Position, codec};

use crate::{Gateway, Settle, timeouts};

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
}

async fn is_dead(census: &Census<'_, Gateway>, object: ObjectId) -> bool {
    let (proofs, _) = census.judge(&[Suspect::whole(object)], 1).await.unwrap_or_default();
    proofs.first().is_some_and(|proof| proof.pins.is_empty())
}

pub fn garbage(Proof { object, span, pins }: Proof) -> Garbage {
    Garbage::Blocks { object, after: span.after, as_of: span.until, pins }
}

/// The staged object dies with the one that it is for. Nobody would say that they need none of its blocks then, and
/// if it is damaged it would keep the survey from ever ending.
async fn judge_lost_write(census: &Census<'_, Gateway>, write: &LostWrite) -> Garbage {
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
        let meta = codec::decode::<Checkpoint>(&mark.state).ok()?.load(self).await.ok()?;
        Some((meta, mark.through()))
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
    pub async fn judge(&self, disk: DiskId, objects: &[ObjectId]) -> Option<Judgement> {
        let deadline = self.peers.deadline(timeouts::AUDIT);
        let by_checkpoint = async {
            let (mut meta, as_of) = self.committed_checkpoint(disk).await?;
            let lost_writes = meta.lost_writes.clone();
            meta.lost_writes.iter_mut().for_each(|write| write.promoted = None);
            // Judged as if they had ended, which is made sure of if anything hangs on it.
            let unknown: BTreeSet<_> =
                objects.iter().map(|it| it.branch).filter(|&it| !meta.branches.knows(it)).collect();
            meta.branches.past.extend(&unknown);
            let census = Census { meta: &meta, as_of, pages: self };
            let suspects: Vec<_> = objects.iter().copied().map(Suspect::whole).collect();
            let (mut proofs, judged) = census.judge(&suspects, self.rt().bounds().pins).await.ok()?;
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
            Some(Judgement { garbage: all, left_behind, judged, deleted_root })
        };
        if let Ok(Some(judged)) = self.rt().deadline(deadline, by_checkpoint).await {
            return Some(judged);
        }
        let fate = self.catalog.fate(disk, self.peers.deadline(timeouts::AUDIT)).await;
        (fate == Ok(Fate::Dead)).then(|| Judgement {
            garbage: vec![Garbage::Disk(disk)],
            judged: objects.len(),
            ..Judgement::default()
        })
    }
}
